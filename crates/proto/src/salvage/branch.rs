//! Reads one abandoned branch from its keeper, newest block first, back to where it left the log.
//!
//! A hole in the keeper's copy costs only its own writes. Not even those are lost if they stand in a snapshot above it.

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::LostSpan;
use inquest_log::{Entry, Head, Key, Log, Records, Unchanged, UnchangedReader};
use inquest_roster::{Hash, Incarnation, NodeId, Rosters, Signed, Standing, Time};
use inquest_rules::{Cause, Tuple};
use inquest_store::{LogStore, SignedBlock};

use super::Stranded;
use super::remnants::standing_in;
use super::verdict::LastWrites;
use crate::copies::branches::is_noted;
use crate::copies::{CopyMessage, Fetch, Outbox, leads_to};

/// A question is repeated after this long, and then after twice as long each time.
const FETCH_TIMEOUT_MS: u64 = 1_000;
const MAX_TIMEOUTS: u32 = 6;
/// A branch with more keys than this is restored in parts.
const MAX_KEYS: usize = 1 << 18;

pub(super) struct Branch {
    pub end: Head,
    /// The head of the next block to read.
    wanted: Head,
    /// Whether the block after it names that head by hash, or the node's own disk has it. Then it may
    /// be under a former key.
    is_linked: bool,
    /// The last head that the branch shares with the log, once that is known.
    pub fork: Option<Head>,
    /// Whether it is the whole log before an accepted loss.
    pub is_lost_log: bool,
    /// The earliest block with a snapshot that has been read since the last hole.
    snapshot: Option<SignedBlock>,
    /// The snapshot that stands in for the blocks of a hole.
    bridge: Option<Bridge>,
    /// Its keeper has no earlier block of it.
    is_broken: bool,
    is_full: bool,
    /// The store lacks the block that would tell whether this is the fork, as it does for a while
    /// after a lost disk. The keeper will show the branch again.
    is_premature: bool,
    pub roots: Vec<Hash>,
    pub incarnations: BTreeSet<Incarnation>,
    /// When the two earliest blocks that were read closed. An incarnation's first may bear an old time.
    pub earliest: [Time; 2],
    writes: LastWrites,
    next_ask: Time,
    timeouts: u32,
}

struct Bridge {
    /// The branch is the log up to this time at least.
    shared_until: Time,
    /// The keys that stand in the snapshot. None if others may have gone in an accepted loss.
    keys: Option<BTreeSet<Key>>,
}

/// What the node knows of its own log.
pub(super) struct Own<'a> {
    pub rosters: &'a Rosters,
    pub store: &'a LogStore,
    pub spans: &'a [LostSpan],
    pub settled: &'a BTreeMap<Hash, Head>,
}

/// None while the store lacks the block that would tell.
pub(super) fn is_abandoned(store: &LogStore, head: &Head) -> Option<bool> {
    let Some(number) = head.blocks.checked_sub(1) else { return Some(false) };
    if head.blocks > store.head()?.body.blocks {
        return Some(true);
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
    pub fn new(end: Head, is_linked: bool, now: Time) -> Self {
        Self {
            end,
            wanted: end,
            is_linked,
            fork: None,
            is_lost_log: false,
            snapshot: None,
            bridge: None,
            is_broken: false,
            is_full: false,
            is_premature: false,
            roots: Vec::new(),
            incarnations: BTreeSet::new(),
            earliest: [end.closed; 2],
            writes: LastWrites::default(),
            next_ask: now,
            timeouts: 0,
        }
    }

    /// `end` is the head that the block of an accepted loss follows.
    pub fn of_lost_log(end: Head, now: Time) -> Self {
        Self { is_lost_log: true, ..Self::new(end, true, now) }
    }

    /// The time of the fork, or else the earliest from which the branch has writes.
    pub fn start(&self) -> Time {
        let bridged = self.bridge.iter().map(|it| it.shared_until);
        self.left_at().map_or(bridged.fold(self.wanted.closed, Time::min), |fork| fork.closed)
    }

    /// The head after which the log went on without the branch, if that is known.
    pub fn left_at(&self) -> Option<Head> {
        self.fork.or(self.is_lost_log.then_some(self.end))
    }

    pub fn is_ready(&self) -> bool {
        self.fork.is_some() || self.is_broken || self.is_full
    }

    /// The part that there was no room for.
    pub fn rest(self, now: Time) -> Option<Self> {
        let Self { is_lost_log, snapshot, bridge, .. } = self;
        // The drops are given with the first part.
        let bridge = bridge.map(|it| Bridge { keys: None, ..it });
        let rest = Self::new(self.wanted, self.is_linked, now);
        self.is_full.then_some(Self { is_lost_log, snapshot, bridge, end: self.end, ..rest })
    }

    /// The latest first. `given` are the inputs and choices that the node has now.
    pub fn take_writes(&mut self, given: impl FnOnce() -> Vec<Tuple>) -> Vec<Stranded> {
        if let Some(Bridge { shared_until, keys: Some(keys) }) = &self.bridge {
            // They bear the earliest time that they can, so that any write since the fork wins.
            let dropped = given().into_iter().filter(|it| !keys.contains(it.key())).map(|tuple| {
                let drop = Unchanged { tuple, present: false, first_given: None, owed: None };
                Stranded::unchanged(0, shared_until.plus_ms(1), drop)
            });
            self.writes.add_earlier(dropped.collect());
        }
        let mut writes = std::mem::take(&mut self.writes).in_order();
        writes.reverse();
        writes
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

    pub fn fetched(&mut self, now: Time, fetch: Fetch, blocks: Vec<SignedBlock>, own: &Own) {
        let owner = own.store.owner();
        if self.is_ready() || self.is_premature || (fetch.owner, fetch.head) != (owner, self.wanted)
        {
            return;
        }
        (self.next_ask, self.timeouts) = (now, 0);
        if blocks.first().is_none_or(|first| first.head().root != fetch.head.root) {
            return self.cross_hole(&blocks, own);
        }
        for (block, mut writes) in fetch.verified(own.rosters, blocks, writes_in) {
            if !self.is_linked && !is_genuine(own.rosters, owner, &block.label.head) {
                break;
            }
            let info = block.outline();
            self.is_linked = info.is_some();
            let counts = self.is_lost_log || is_within(own.spans, block.head());
            writes.retain(|write| counts && !(write.present && self.bridge.is_some()));
            self.writes.add_earlier(writes);
            self.roots.push(block.head().root);
            self.incarnations.insert(block.label.head.incarnation);
            self.earliest = [block.head().closed, self.earliest[0]];
            self.wanted = block.label.previous;
            if counts && info.as_ref().is_some_and(|it| it.has_snapshot) {
                self.snapshot = Some(block);
            }
            if self.is_lost_log {
                if info.is_some_and(|it| it.is_self_contained()) {
                    self.take_snapshot(own);
                    self.fork = Some(self.end);
                }
            } else {
                let Some(goes_on) = is_abandoned(own.store, &self.wanted) else {
                    return self.is_premature = true;
                };
                let joined = (!goes_on).then_some(self.wanted);
                self.fork = own.settled.get(&self.wanted.root).copied().or(joined);
            }
            self.is_full = self.writes.count() >= MAX_KEYS;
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
        let is_next = |block: &&SignedBlock| {
            let head = block.head();
            head.blocks < self.wanted.blocks
                && head.closed <= self.wanted.closed
                && (leads_to(head, &self.end, &block.page_set())
                    || is_genuine(own.rosters, own.store.owner(), &block.label.head))
                && is_abandoned(own.store, head) == Some(true)
        };
        // Another keeper may have given the hole's writes when the loss was accepted.
        match shown.iter().take(2).rfind(is_next).filter(|_| !self.is_lost_log) {
            Some(next) => (self.wanted, self.is_linked) = (*next.head(), true),
            None => self.is_broken = true,
        }
    }

    /// Takes what stands in the last snapshot that was read, in place of all earlier puts.
    fn take_snapshot(&mut self, own: &Own) {
        let Some(block) = self.snapshot.take().filter(|_| self.bridge.is_none()) else { return };
        let Some(mut writes) = standing_in(&block, None) else { return };
        let spans = own.spans.iter().filter(|&it| is_within(&[*it], block.head()));
        let from = spans.map(|it| it.from).min().filter(|_| !self.is_lost_log);
        let has_all = from.is_some() && block.outline().is_some_and(|it| it.origin == 0);
        let keys = writes.iter().map(|it| Key::from_slice(it.tuple.key()));
        let (shared_until, keys) = (from.unwrap_or_default(), has_all.then(|| keys.collect()));
        writes.retain(|write| write.time > shared_until);
        self.writes.add_earlier(writes);
        self.bridge = Some(Bridge { shared_until, keys });
    }
}

/// The writes in a block, in order. None unless the pages are those of its head.
pub(super) fn writes_in(block: &SignedBlock) -> Option<Vec<Stranded>> {
    let pages = block.page_set();
    // An outline would refuse a block that is too large to copy, whose writes count all the same.
    let log = Log::new(block.head(), &pages);
    let positions = log.block(block.number()).ok()?.positions;
    writes_among(log.records(positions), Some(UnchangedReader::default()))
}

/// Those that changed nothing count only with a `reader`.
pub(super) fn writes_among(
    records: Records,
    mut reader: Option<UnchangedReader>,
) -> Option<Vec<Stranded>> {
    let mut writes = Vec::new();
    for record in records {
        let record = record.ok()?;
        if let Some((write, _)) = reader.as_mut().and_then(|it| it.read(&record.entry)) {
            writes.push(Stranded::unchanged(record.position, record.time, write));
        } else if let Entry::Event { event, note } = record.entry
            && matches!(event.cause, Cause::Input | Cause::Choice { .. })
        {
            writes.push(Stranded::new(record.position, record.time, event, note));
        }
    }
    Some(writes)
}
