//! The replay of one copy, as it grows.
//!
//! When the states of all replays outgrow their memory, one is dropped and rests. It then starts
//! again from a snapshot, and makes up the blocks that it has missed.

use std::mem::replace;
use std::ops::Range;
use std::sync::Weak;

use inquest_check::{Cluster, Evidence};
use inquest_log::{Head, Log, PageSet};
use inquest_roster::{NodeId, Time};
use inquest_store::LogStore;

use super::replay_block;
use crate::auditor::Auditor;

/// How far the owner may get past a gap in the copy before the replay jumps over it.
const MAX_WAIT_BLOCKS: u64 = 256;
/// How far back a new replay starts, if the copy reaches that far. This node may have been away, or
/// have stopped before it had replayed all that it stored.
const LOOK_BACK_BLOCKS: u64 = 128;
/// The state of a replay is dropped once its copy has not grown for this long.
const IDLE_MS: u64 = 30_000;
/// How long a replay waits after its state has been dropped for want of memory.
const REST_MS: u64 = 60_000;

/// A witness's word that a copy has grown.
#[derive(Clone, Debug)]
pub struct Grown {
    pub(in crate::copies) owner: NodeId,
    /// See [`Offer::base`](crate::copies::Offer::base).
    pub(in crate::copies) base: u64,
    /// Whether there is no older block left to fetch.
    pub(in crate::copies) complete: bool,
    /// The last block's pages, which the witness has unpacked already. It holds them only until
    /// the next block, so a replay that lags reads from the disk, and no memory piles up.
    pub(in crate::copies) unpacked: Weak<PageSet>,
}

pub(super) struct LiveReplay {
    auditor: Auditor,
    store: LogStore,
    grown: Grown,
    heard: Time,
    max_bytes: usize,
    /// It has replayed all from `first` to `next`, and goes no further than `until`.
    first: u64,
    next: u64,
    until: u64,
    /// The recent blocks before the first one that was replayed.
    skipped: Range<u64>,
    /// Where the whole part of the copy began when those were last looked for.
    whole_from: u64,
    /// The head that ends with the block last replayed.
    last: Option<Head>,
    rests_until: Option<Time>,
    /// Whether it is working off what it missed during a rest.
    is_making_up: bool,
    /// Whether only a later snapshot is worth a try, as when its state alone was too large.
    seeks_snapshot: bool,
    /// Whether the next block could not be replayed while the copy was damaged.
    needs_repair: bool,
}

impl Grown {
    /// The snapshot in the base gives an auditor its state for the block after it.
    fn start(&self) -> u64 {
        if self.base == 0 { 0 } else { self.base.saturating_add(1) }
    }
}

impl LiveReplay {
    pub fn new(store: LogStore, grown: Grown, max_bytes: usize, now: Time) -> Self {
        let blocks = store.head().map_or(0, |head| head.body.blocks);
        Self {
            auditor: Auditor::new(grown.owner).with_limit(max_bytes),
            store,
            max_bytes,
            first: grown.start(),
            next: grown.start(),
            until: u64::MAX,
            skipped: blocks.saturating_sub(LOOK_BACK_BLOCKS)..grown.start(),
            whole_from: u64::MAX,
            grown,
            heard: now,
            last: None,
            rests_until: None,
            is_making_up: false,
            seeks_snapshot: false,
            needs_repair: false,
        }
    }

    pub fn grown(&mut self, now: Time, grown: Grown) {
        let rolled_back = self.last.take_if(|last| !self.store.has(last)).is_some();
        let stuck = self.next < self.store.whole_from()
            && self.next.saturating_add(MAX_WAIT_BLOCKS) < grown.start();
        if rolled_back || stuck {
            (self.first, self.next) = (grown.start(), grown.start());
        }
        if replace(&mut self.whole_from, self.store.whole_from()) > self.whole_from
            && let Some(start) = self.skipped.clone().find(|&number| self.can_start_at(number))
        {
            (self.first, self.next, self.skipped.end) = (start, start, start);
        }
        (self.grown, self.heard) = (grown, now);
    }

    pub fn covered(&self) -> Range<u64> {
        self.first..self.next
    }

    /// A replay of the blocks from `from` to this one's first, or of those that have not expired,
    /// once the copy has them or all that is to be had of them.
    pub fn passed_over(&self, from: u64) -> Option<Self> {
        // The oldest block that is kept has the snapshot for the next.
        let tries = 1 + usize::from(from <= self.store.floor());
        let owed = from.max(self.store.floor())..self.first;
        let start = owed.clone().take(tries).find(|&number| self.can_start_at(number));
        let oldest = self.oldest_to_be_had().map(|oldest| oldest.max(owed.start));
        let first = start.or(oldest.filter(|oldest| owed.contains(oldest)))?;
        let seeks_snapshot = !self.can_start_at(first);
        let grown = Grown { base: first, unpacked: Weak::new(), ..self.grown };
        let replay = Self::new(self.store.clone(), grown, self.max_bytes, self.heard);
        Some(Self { first, next: first, until: self.first, seeks_snapshot, ..replay })
    }

    /// Where the whole part of the copy begins, once nobody has more of it to give.
    pub fn oldest_to_be_had(&self) -> Option<u64> {
        self.grown.complete.then(|| self.store.whole_from())
    }

    pub fn whole_from(&self) -> u64 {
        self.store.whole_from()
    }

    pub fn end_rest(&mut self) {
        self.rests_until = None;
    }

    pub fn weight(&self) -> usize {
        self.auditor.weight()
    }

    pub fn waiting_blocks(&self) -> u64 {
        self.stored_blocks().saturating_sub(self.next)
    }

    pub fn is_making_up(&self) -> bool {
        self.is_making_up
    }

    pub fn is_over(&self, now: Time) -> bool {
        !self.has_work() && self.rests_until.is_none() && now.ms_since(self.heard) >= IDLE_MS
    }

    pub fn has_work(&self) -> bool {
        let (from, blocks) = (self.store.whole_from(), self.stored_blocks());
        let awaits_repair = self.needs_repair
            && self.store.last_damaged().is_some()
            && self.waiting_blocks() <= MAX_WAIT_BLOCKS;
        self.rests_until.is_none()
            && !awaits_repair
            && (self.last.is_some() || from <= self.grown.base)
            && (from..blocks).contains(&self.next)
    }

    pub fn next_deadline(&self) -> Time {
        let idle = if self.has_work() { Time(0) } else { self.heard.plus_ms(IDLE_MS) };
        self.rests_until.unwrap_or(idle)
    }

    /// Ends a rest that is over. One replay at a time makes up, so it may have to wait.
    pub fn wake(&mut self, now: Time, may_make_up: bool) {
        if self.rests_until.is_some_and(|until| until <= now) {
            self.rests_until = (!may_make_up).then(|| now.plus_ms(REST_MS / 10));
            self.is_making_up = may_make_up;
        }
    }

    /// Replays the next block, if there is one.
    pub fn step(&mut self, now: Time, cluster: &Cluster, found: &mut Vec<Evidence>) {
        if self.has_work() {
            self.next += 1;
            self.replay(self.next - 1, now, cluster, found);
        }
        self.is_making_up &= self.has_work();
    }

    pub fn rest(&mut self, now: Time, cluster: &Cluster) {
        let owner = cluster.roster().name(self.store.owner());
        tracing::warn!("there is no memory to replay {owner} now; its log is still kept");
        self.auditor.forget();
        (self.rests_until, self.is_making_up) = (Some(now.plus_ms(REST_MS)), false);
    }

    fn replay(&mut self, number: u64, now: Time, cluster: &Cluster, found: &mut Vec<Evidence>) {
        let Some(head) = self.store.label(number).map(|label| label.head) else {
            return self.retry_after_repair(number, true);
        };
        self.last = Some(head.body);
        if self.seeks_snapshot {
            let info = Log::new(&head.body, &self.store.in_passing()).block(number);
            self.seeks_snapshot = !info.is_ok_and(|info| info.is_self_contained());
            return;
        }
        let unpacked = self.grown.unpacked.upgrade();
        let replayed = replay_block(&mut self.auditor, cluster, &self.store, &head, unpacked);
        self.retry_after_repair(number, replayed.is_none());
        found.extend(replayed.into_iter().flatten());
        if self.auditor.is_outgrown() {
            self.rest(now, cluster);
            self.seeks_snapshot = true;
        }
        // Or else a liar could have its whole state read again for each block.
        self.seeks_snapshot |= self.auditor.has_lost_track_of_liar() && !self.needs_repair;
    }

    fn retry_after_repair(&mut self, number: u64, has_failed: bool) {
        self.needs_repair = has_failed && self.store.last_damaged().is_some();
        if self.needs_repair && self.waiting_blocks() < MAX_WAIT_BLOCKS {
            self.next = number;
        }
    }

    /// Whether the copy has the block, and all since the snapshot before it.
    fn can_start_at(&self, number: u64) -> bool {
        let Some(head) = self.store.head().filter(|_| number >= self.whole_from) else {
            return false;
        };
        let pages = self.store.in_passing();
        let log = Log::new(&head.body, &pages);
        let snapshot = log.block(number).and_then(|it| log.snapshot_before(it.positions.start));
        snapshot.is_ok_and(|it| it.block.map_or(it.next_block, |it| it.number) >= self.whole_from)
    }

    fn stored_blocks(&self) -> u64 {
        self.store.head().map_or(0, |head| head.body.blocks).min(self.until)
    }
}
