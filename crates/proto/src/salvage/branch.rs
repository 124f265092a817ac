//! Reads one abandoned branch from its keeper, newest block first, back to where it left the log.
//!
//! A hole in the keeper's copy costs only its own writes. Not even those are lost if they stand in a snapshot above it, or
//! if the node's own store has their pages.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::sync::Arc;

use inquest_check::LostSpan;
use inquest_log::{Head, Key, Log, Origin};
use inquest_roster::{Hash, Incarnation, NodeId, Position, Rosters, Signed, Standing, Time};
use inquest_rules::Tuple;
use inquest_store::{LogStore, SignedBlock};
use itertools::Itertools;

use super::damaged::sound_writes;
use super::order::{Lineages, last_heads};
use super::remnants::standing_in;
use super::runs::{Stream, Workspace};
use super::stranded::{Kind, ManyLastWrites, Stranded, writes_in};
use super::verdict::{place_in, writer};
use crate::copies::branches::is_noted;
use crate::copies::{CopyMessage, Fetch, Outbox, leads_to};

/// A question is repeated after this long, and then after twice as long each time.
const FETCH_TIMEOUT_MS: u64 = 1_000;
const MAX_TIMEOUTS: u32 = 6;

pub(super) struct Branch {
    pub end: Head,
    /// The head of the next block to read.
    wanted: Head,
    /// Whether the block after it names that head by hash, or the node's own disk has it. Then it may
    /// be under a former key.
    is_linked: bool,
    /// The last head that the branch shares with the log, once that is known.
    pub fork: Option<Head>,
    /// The head that an accepted loss follows, if this is the log before that, or a part of it.
    pub lost_end: Option<Head>,
    /// Whether that is read from the node's own store, whose holes the loss has covered.
    pub is_regathered: bool,
    /// The head that the first hole ends in which has been passed.
    pub hole_end: Option<Head>,
    /// The earliest block with a snapshot that has been read since the last hole.
    snapshot: Option<SignedBlock>,
    /// The last block that was read, and its writes. They wait until the one before it shows who took them.
    lowest: Option<(SignedBlock, Vec<Stranded>)>,
    /// The snapshot that stands in for the blocks of a hole.
    bridge: Option<Bridge>,
    /// Its keeper has no earlier block of it.
    is_broken: bool,
    /// The store lacks the block that would tell whether this is the fork, as it does for a while
    /// after a lost disk. The keeper will show the branch again.
    is_premature: bool,
    /// Of the blocks that were read since the last hole.
    pub roots: Vec<Hash>,
    /// Of the blocks that were read, the latest first.
    incarnations: Vec<Incarnation>,
    writes: ManyLastWrites,
    next_ask: Time,
    timeouts: u32,
}

struct Bridge {
    end: Origin,
    /// The keys that stand in the snapshot. None if others may have gone in an accepted loss.
    keys: Option<BTreeSet<Key>>,
}

/// Where a branch has left the log, as closely as the blocks of both show it.
#[derive(Clone, Copy)]
pub(super) struct Fork {
    /// The last head that both are proven to have.
    pub shared: Head,
    /// They have no record in common from here on.
    pub parted: Position,
}

/// What the node knows of its own log.
#[derive(Clone)]
pub(super) struct Own {
    pub rosters: Rosters,
    pub store: LogStore,
    /// The root of each abandoned block that has been dealt with, and the head where its branch began.
    pub settled: Arc<BTreeMap<Hash, Head>>,
    pub workspace: Workspace,
}

/// None while the store lacks the block that would tell.
pub(super) fn is_abandoned(store: &LogStore, head: &Head) -> Option<bool> {
    let Some(number) = head.blocks.checked_sub(1) else { return Some(false) };
    let tail = store.head()?.body;
    if head.blocks > tail.blocks {
        return Some(true);
    }
    if number < store.archived_until() {
        let pages = store.in_passing();
        let log = Log::new(&tail, &pages);
        // Nothing leads back over a total loss.
        (log.loss_before(tail.closed).ok()? < Some(head.closed)).then_some(())?;
        return log.begins_with(head).ok().map(|is_in| !is_in);
    }
    Some(store.label(number)?.head.body.root != head.root)
}

pub(super) fn is_within(spans: &[LostSpan], head: &Head) -> bool {
    spans.iter().any(|span| span.from < head.closed && head.closed <= span.until)
}

/// Whether the node has signed `head`. Whoever holds a replaced key can sign any branch with it, so then
/// the roster must say so.
pub(super) fn is_genuine(rosters: &Rosters, me: NodeId, head: &Signed<Head>) -> bool {
    let is_former = rosters.is_rotated(me, head.roster_version, rosters.latest().version);
    head.signer == me && (!is_former || is_noted(rosters, head)) && head.verify(rosters).is_ok()
}

/// Whether the node was ever quarantined with the key that signed `head`.
pub(super) fn was_quarantined(rosters: &Rosters, head: &Signed<Head>) -> bool {
    let member = |version| rosters.version(version)?.member(head.signer);
    let key = member(head.roster_version).map(|it| it.key);
    let listings = (head.roster_version..).map_while(member);
    listings.take_while(|it| Some(it.key) == key).any(|it| it.standing == Standing::Quarantined)
}

impl Branch {
    /// `end` must be genuine if it `is_linked`.
    pub fn new(end: Head, is_linked: bool, own: &Own) -> Self {
        Self {
            end,
            wanted: end,
            is_linked,
            fork: None,
            lost_end: None,
            is_regathered: false,
            hole_end: None,
            snapshot: None,
            lowest: None,
            bridge: None,
            is_broken: false,
            is_premature: false,
            roots: Vec::new(),
            incarnations: Vec::new(),
            writes: ManyLastWrites::new(own.workspace.clone()),
            next_ask: Time(0),
            timeouts: 0,
        }
    }

    /// The block of an accepted loss follows `lost_end`. Any other `end` must be genuine.
    pub fn of_lost_log(end: Head, lost_end: Head, own: &Own) -> Self {
        Self { lost_end: Some(lost_end), ..Self::new(end, true, own) }
    }

    pub fn regathered(end: Head, own: &Own) -> Self {
        Self { is_regathered: true, ..Self::of_lost_log(end, end, own) }
    }

    pub fn is_lost_log(&self) -> bool {
        self.lost_end.is_some()
    }

    /// Whether it is a lost log that a keeper has given, down to a block that needs no earlier one.
    pub fn has_whole_state(&self) -> bool {
        self.is_lost_log() && !self.is_regathered && self.fork.is_some()
    }

    /// Finds the fork, and notes which incarnations have gone on from which.
    pub fn locate(&self, store: &LogStore, lineages: &mut Lineages) -> Fork {
        let heads = last_heads(store);
        let own = self.incarnations.iter().rev().copied();
        // An incarnation writes one branch, so the log has left this one where it has left that.
        let ran_on = heads.iter().rfind(|it| self.incarnations.contains(&it.incarnation));
        let ran_on = ran_on.map(|it| it.body).filter(|it| it.blocks < self.wanted.blocks);
        let exact = self.fork.or(self.lost_end);
        let shared = exact.or(ran_on).unwrap_or_else(|| self.last_shared_peak(store));
        let (before, after) =
            heads.split_at(heads.partition_point(|it| it.body.blocks <= shared.blocks));
        let [before, after] = [before, after].map(|it| it.iter().map(|head| head.incarnation));
        lineages.add(before.clone().chain(after.clone()));
        match self.is_lost_log() {
            true => lineages.add(own.chain(after)),
            false => {
                let at_fork = store.label_of(&shared).map(|it| it.head.incarnation);
                lineages.add(before.chain(at_fork).chain(own))
            }
        }
        Fork { shared, parted: exact.or(ran_on).unwrap_or(self.wanted).end }
    }

    /// A block has the hashes of a few earlier heads, ever further apart.
    fn last_shared_peak(&self, store: &LogStore) -> Head {
        let Some((block, _)) = &self.lowest else { return Head::EMPTY };
        let pages = block.page_set();
        let log = Log::new(block.head(), &pages);
        let earlier = |head: &Head| {
            let earlier = log.head_beside(block.number(), head.blocks).ok().flatten();
            earlier.filter(|it| it.blocks < head.blocks)
        };
        let is_shared =
            |head: &Head| store.label(head.blocks).is_some_and(|it| it.previous.root == head.root);
        let mut heads = successors(Some(block.label.previous), earlier);
        heads.find(|head| store.has(head) || is_shared(head)).unwrap_or(Head::EMPTY)
    }

    /// Since when the log has lacked its writes. If the fork is not known, the doubt that it ends in tells.
    pub fn start(&self, fork: &Fork, spans: &[LostSpan]) -> Time {
        if fork.shared.end == fork.parted {
            return fork.shared.closed;
        }
        let doubts =
            spans.iter().filter(|&&it| self.bridge.is_some() && is_within(&[it], &self.end));
        doubts.map(|it| it.from).fold(self.wanted.closed, Time::min).max(fork.shared.closed)
    }

    pub fn is_ready(&self) -> bool {
        self.fork.is_some() || self.is_broken
    }

    /// Who wrote the latest block that has been read.
    pub fn writer(&self) -> Option<Incarnation> {
        self.incarnations.first().copied()
    }

    /// Whether its keeper has given any of it.
    pub fn has_begun(&self) -> bool {
        !self.incarnations.is_empty() && !self.is_premature
    }

    /// The last write of each key, in the order of the keys. `given` are the inputs and choices that the node has now.
    pub fn take_writes(
        &mut self,
        &Fork { shared, .. }: &Fork,
        given: impl FnOnce() -> Vec<Tuple>,
    ) -> Stream<Stranded> {
        if let Some(Bridge { end, keys: Some(keys) }) = &self.bridge {
            let absent = given().into_iter().filter(|it| !keys.contains(it.key()));
            let absent = absent.map(|it| Stranded::absent(it, shared.closed.plus_ms(1), *end));
            self.writes.add_earlier(absent.collect());
        }
        let first = if self.is_lost_log() { 0 } else { shared.end };
        let is_own = move |it: &Stranded| it.kind == Kind::Absent || it.logged_at >= first;
        Box::new(self.writes.take().filter_ok(is_own))
    }

    /// False once the keeper has been silent for too long, or the branch has come too soon.
    pub fn ask(&mut self, now: Time, (keeper, owner): (NodeId, NodeId), out: &mut Outbox) -> bool {
        if self.is_premature {
            return false;
        }
        if self.is_ready() || now < self.next_ask {
            return true;
        }
        let fetch = Fetch { owner, head: self.wanted, down_to: 0, recovering: true };
        out.push((keeper, CopyMessage::Fetch(fetch)));
        self.next_ask = now.plus_ms(FETCH_TIMEOUT_MS << self.timeouts);
        self.timeouts += 1;
        self.timeouts <= MAX_TIMEOUTS
    }

    pub fn awaits(&self, fetch: &Fetch, owner: NodeId) -> bool {
        !self.is_ready() && !self.is_premature && (fetch.owner, fetch.head) == (owner, self.wanted)
    }

    /// Takes the reply that it [awaits](Self::awaits). That may be long work.
    pub fn fetched(&mut self, fetch: Fetch, blocks: Vec<SignedBlock>, own: &Own) {
        (self.next_ask, self.timeouts) = (Time(0), 0);
        self.read(fetch, blocks, own);
        if self.is_ready() {
            self.place_lowest(None, own);
        }
    }

    fn read(&mut self, fetch: Fetch, blocks: Vec<SignedBlock>, own: &Own) {
        let owner = own.store.owner();
        if blocks.first().is_none_or(|first| first.head().root != fetch.head.root) {
            return self.cross_hole(&blocks, own);
        }
        for (block, mut writes) in fetch.verified(&own.rosters, blocks, writes_in) {
            if !self.is_linked && !is_genuine(&own.rosters, owner, &block.label.head) {
                break;
            }
            let info = block.outline();
            self.is_linked = info.is_some();
            self.place_lowest(Some(&block.label.head), own);
            writes.retain(|write| !(write.present && self.bridge.is_some()));
            self.roots.push(block.head().root);
            self.note_incarnation(block.label.head.incarnation);
            self.wanted = block.label.previous;
            if info.as_ref().is_some_and(|it| it.has_snapshot) {
                self.snapshot = Some(block.clone());
            }
            self.lowest = Some((block, writes));
            if self.is_lost_log() {
                if info.is_some_and(|it| it.is_self_contained()) {
                    self.take_snapshot(own);
                    self.fork = self.lost_end;
                }
            } else {
                let Some(goes_on) = is_abandoned(&own.store, &self.wanted) else {
                    return self.is_premature = true;
                };
                let joined = (!goes_on).then_some(self.wanted);
                self.fork = own.settled.get(&self.wanted.root).copied().or(joined);
            }
            if self.is_ready() {
                return;
            }
        }
        if self.wanted == fetch.head {
            self.cross_hole(&[], own);
        }
    }

    /// A keeper that lacks the wanted block has `shown` the last one that it has before it.
    fn cross_hole(&mut self, shown: &[SignedBlock], own: &Own) {
        self.take_snapshot(own);
        self.hole_end.get_or_insert(self.wanted);
        self.roots.clear();
        let is_next = |block: &&SignedBlock| {
            let head = block.head();
            head.blocks < self.wanted.blocks
                && head.closed <= self.wanted.closed
                && (leads_to(head, &self.end, &block.page_set())
                    || is_genuine(&own.rosters, own.store.owner(), &block.label.head))
                && (self.is_regathered || is_abandoned(&own.store, head) == Some(true))
        };
        // Another keeper may have given the hole's writes when the loss was accepted.
        let may_cross = self.is_regathered || !self.is_lost_log();
        let next = shown.iter().take(2).rfind(is_next).filter(|_| may_cross).map(|it| *it.head());
        if may_cross {
            // Blocks further down in a hole may be the log's own.
            let unshared =
                if self.is_regathered { 0 } else { self.wanted.blocks.saturating_sub(1) };
            self.take_sound_pages(next.map_or(unshared, |it| it.blocks), own);
        }
        match next {
            Some(next) => (self.wanted, self.is_linked) = (next, true),
            None => self.is_broken = true,
        }
    }

    /// Of the blocks from `first` up to the wanted one.
    fn take_sound_pages(&mut self, first: u64, own: &Own) {
        let (heads, blocks) = ([self.end, self.wanted], first..self.wanted.blocks);
        for (block, mut writes) in sound_writes(&own.store.in_passing(), heads, blocks) {
            writes.retain(|write| !(write.present && self.bridge.is_some()));
            place_in(&block, &mut writes, &own.rosters);
            self.writes.add_earlier(writes);
            self.note_incarnation(block.incarnation);
        }
    }

    fn note_incarnation(&mut self, incarnation: Incarnation) {
        if self.incarnations.last() != Some(&incarnation) {
            self.incarnations.push(incarnation);
        }
    }

    /// `below` is the head of the next block that has been read, if there is one.
    fn place_lowest(&mut self, below: Option<&Signed<Head>>, own: &Own) {
        let Some((SignedBlock { label, .. }, writes)) = &mut self.lowest else { return };
        let previous = below.filter(|it| it.body == label.previous).cloned();
        let previous = previous.or_else(|| Some(own.store.label_of(&label.previous)?.head));
        let writer = writer(&label.head, previous.as_ref(), &own.rosters);
        writes.iter_mut().for_each(|write| write.place(writer));
        self.writes.add_earlier(std::mem::take(writes));
    }

    /// Takes what stands in the last snapshot that was read, in place of all earlier puts.
    fn take_snapshot(&mut self, own: &Own) {
        self.place_lowest(None, own);
        let Some(block) = self.snapshot.take().filter(|_| self.bridge.is_none()) else { return };
        let Some(mut writes) = standing_in(&block, None) else { return };
        let end = writer(&block.label.head, None, &own.rosters);
        writes.iter_mut().for_each(|write| write.place(end));
        let has_all = !self.is_regathered && block.outline().is_some_and(|it| it.origin == 0);
        let keys = has_all.then(|| writes.iter().map(|it| it.tuple.key().into()).collect());
        self.writes.add_earlier(writes);
        self.bridge = Some(Bridge { end, keys });
    }
}
