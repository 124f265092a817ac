//! Which blocks of a log are owed, and whether a copy has them.
//!
//! A block is *owed* if the sealed head proves it, a question within the retention may need it, and no
//! accepted loss covers it. So is one of a branch that the roster lists. Keepers fetch every unexpired block that the head proves, and give up a hole
//! only if nobody can fill it. Such a copy is *complete*, which is what `/ready` waits for. It is *whole*
//! if none of its holes is owed, which is what `COPIES`, the metrics and `accept-loss` go by.

use std::ops::Range;

use inquest_check::seal::{LossKind, SealedLoss};
use inquest_check::{Certified, Row};
use inquest_log::{Head, Log, Unread};
use inquest_roster::{LeftBranch, NodeId, Rosters, Signed, Time, Timing, decode};
use inquest_store::LogStore;

use super::branches::partition_point;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wholeness {
    Whole,
    /// It has all that is to be had, but nobody has the owed block that closed at this time.
    HoleUntil(Time),
    Partial,
}

/// Blocks that nobody has.
pub(crate) struct Hole {
    blocks: Range<u64>,
    /// When the block before them closed. Zero if that is not stored.
    from: Time,
    /// When the last of them closed.
    pub until: Time,
    retained: Retained,
}

/// The part of a log that a question may need.
#[derive(Clone, Copy)]
struct Retained {
    since: Time,
    oldest_needed: u64,
    /// Where the log itself says that the loss of all before was accepted.
    began: Option<Time>,
}

impl Retained {
    /// Whether it has the block before `end`, which `closed` at that time.
    fn has(&self, end: u64, closed: Time) -> bool {
        (closed >= self.since || end > self.oldest_needed) && Some(closed) > self.began
    }
}

impl Wholeness {
    /// Of the log up to `head`, at the cluster's time `now`.
    pub fn of(
        store: &LogStore,
        head: &Head,
        rosters: &Rosters,
        now: Time,
        accepted: &[SealedLoss],
    ) -> Self {
        if !is_complete(store, head, rosters, now) {
            return Self::Partial;
        }
        let holes = retained_holes(store, head, rosters, now);
        holes.iter().find_map(|it| it.owed_until(accepted)).map_or(Self::Whole, Self::HoleUntil)
    }
}

impl Hole {
    /// When the last of its blocks closed that is owed in spite of the `accepted` losses.
    pub fn owed_until(&self, accepted: &[SealedLoss]) -> Option<Time> {
        let (mut until, mut end) = (self.until, self.blocks.end);
        loop {
            let starts = accepted.iter().filter_map(|loss| match loss.kind {
                LossKind::Blocks => (loss.from..=loss.until)
                    .contains(&until)
                    .then_some((loss.from, loss.blocks.0.min(end))),
                // Releases up to 0.3.0 saved the loss of blocks with no kind and no numbers.
                LossKind::Writes => (loss.until == until).then_some((loss.from, end)),
            });
            match starts.min().filter(|&start| start < (until, end)) {
                Some(start) => (until, end) = start,
                None => return Some(until),
            }
            if end <= self.blocks.start || until <= self.from || !self.retained.has(end, until) {
                return None;
            }
        }
    }

    /// What the log up to `head` loses with it. A block holds part of the way to those before it, so
    /// the loss takes in the stored blocks that can no longer be reached.
    pub fn loss(&self, store: &LogStore, head: &Head) -> SealedLoss {
        let (pages, mut first) = (store.in_passing(), self.blocks.start);
        let kept = loop {
            let Some(last) = store.last_before(first) else { break Head::EMPTY };
            let label = store.label(last).map(|label| label.head.body);
            first = match label.map(|it| (it, Log::new(head, &pages).begins_with(&it))) {
                Some((kept, Ok(true))) => break kept,
                Some((_, Err(unread))) => first_hidden(unread).min(last),
                _ => last,
            };
        };
        let blocks = (kept.blocks, self.blocks.end);
        SealedLoss { kind: LossKind::Blocks, from: kept.closed, until: self.until, blocks }
    }
}

/// Whether the store has all that is to be had of the log up to `head`.
pub(super) fn is_complete(store: &LogStore, head: &Head, rosters: &Rosters, now: Time) -> bool {
    store.is_complete_up_to(head) && has_left_branches(store, rosters, now)
}

/// The same for the branches that recoveries have left. Their time is in doubt, which covers any hole.
pub(super) fn has_left_branches(store: &LogStore, rosters: &Rosters, now: Time) -> bool {
    let mut owed = left_branches(store.owner(), rosters, now);
    owed.all(|(head, _)| store.branch(&head).is_some_and(|it| it.is_complete_up_to(&head)))
}

/// Those that a question may still read, each with its head.
pub(super) fn left_branches(
    owner: NodeId,
    rosters: &Rosters,
    now: Time,
) -> impl Iterator<Item = (Head, &LeftBranch)> {
    let listed = rosters.left_branches(owner);
    let listed = listed.filter_map(|it| Some((decode::<Signed<Head>>(&it.head).ok()?.body, it)));
    listed.filter(move |(head, _)| head.closed >= kept_since(owner, None, rosters, now))
}

/// Whether any of the row's log is owed. An active node needs its last state, however old that is.
pub(super) fn is_retained(row: &Row, rosters: &Rosters, now: Time) -> bool {
    let owner = row.head.signer;
    !rosters.latest().is_retired(owner)
        || row.head.body.closed >= kept_since(owner, None, rosters, now)
}

/// The holes that are given up and are owed unless their loss is accepted, the newest first.
pub(super) fn retained_holes(
    store: &LogStore,
    head: &Head,
    rosters: &Rosters,
    now: Time,
) -> Vec<Hole> {
    let kept = store.head().map_or(0, |tail| tail.body.blocks);
    let end = store.has_given_up_end(head).then(|| kept.min(head.blocks - 1)..head.blocks);
    retained_among(end.into_iter().chain(store.given_up()).collect(), store, head, rosters, now)
}

/// What must be accepted for a copy of the row's log to be whole. None until all that is to be had is there.
pub fn owed_losses(
    store: &LogStore,
    row: &Row,
    rosters: &Rosters,
    now: Time,
) -> Option<Vec<SealedLoss>> {
    let head = &row.head.body;
    let holes = is_complete(store, head, rosters, now)
        .then(|| retained_holes(store, head, rosters, now))?;
    let mut merged = Row::new(row.head.clone(), Vec::new());
    for hole in holes.iter().filter(|hole| hole.owed_until(&row.lost).is_some()) {
        merged.admit(hole.loss(store, head));
    }
    Some(merged.lost)
}

/// Whether the copy would not be whole without the blocks of `gap`.
pub(super) fn is_owed(
    gap: Range<u64>,
    store: &LogStore,
    rosters: &Rosters,
    seal: &Certified,
) -> bool {
    let Some(tail) = store.head() else { return true };
    let accepted = seal.row(store.owner()).map_or(&[][..], |row| &row.lost);
    let holes = retained_among(vec![gap], store, &tail.body, rosters, seal.time());
    holes.iter().any(|hole| hole.owed_until(accepted).is_some())
}

fn retained_among(
    gaps: Vec<Range<u64>>,
    store: &LogStore,
    head: &Head,
    rosters: &Rosters,
    now: Time,
) -> Vec<Hole> {
    if gaps.is_empty() {
        return Vec::new();
    }
    let (pages, since) = (store.in_passing(), kept_since(store.owner(), Some(store), rosters, now));
    let log = Log::new(head, &pages);
    let oldest_needed = match log.oldest_needed(since) {
        Ok(number) => number,
        Err(Unread::Missing(page) | Unread::Wrong(page)) => page.id.block,
        Err(_) => 0,
    };
    let began = log.loss_before(head.closed).ok().flatten();
    let retained = Retained { since, oldest_needed, began };
    let dated = |blocks: Range<u64>| {
        let before = blocks.start.checked_sub(1).and_then(|last| store.label(last));
        let from = before.map_or(Time(0), |label| label.head.body.closed);
        let until = store.label(blocks.end).map_or(head.closed, |next| next.previous.closed);
        Hole { blocks, from, until, retained }
    };
    gaps.into_iter().map(dated).filter(|hole| retained.has(hole.blocks.end, hole.until)).collect()
}

/// The first of the blocks to which the only way leads through the page that is `unread`.
pub(crate) fn first_hidden(unread: Unread) -> u64 {
    let (Unread::Missing(page) | Unread::Wrong(page)) = unread else { return 0 };
    // Page 0 is a root, and page `1 + level` is over `2^level` blocks.
    let blocks = page.id.index.checked_sub(1).and_then(|level| 1u64.checked_shl(level));
    blocks.map_or(0, |blocks| page.id.block.saturating_sub(blocks - 1))
}

/// When the log took up a roster version, or else ended. One that was signed offline notes no time.
fn moved_to(version: u32, copy: &LogStore) -> Option<Time> {
    let last_before = |number| Some(copy.label(copy.last_before(number)?)?.head);
    let first = partition_point(0..copy.head()?.body.blocks, |number| {
        last_before(number + 1).is_none_or(|head| head.roster_version < version)
    });
    Some(last_before(first + 1)?.body.closed)
}

/// The earliest time that a question may read. A longer retention brings back nothing that had expired.
pub(super) fn kept_since(
    owner: NodeId,
    copy: Option<&LogStore>,
    rosters: &Rosters,
    now: Time,
) -> Time {
    let reach_ms = |timing: Timing| timing.retention_ms.saturating_add(timing.lookback_ms);
    let changes = rosters.versions().zip(rosters.versions().skip(1));
    let raises = changes.filter(|(old, new)| reach_ms(old.timing) < reach_ms(new.timing));
    let expired = raises.filter_map(|(old, new)| {
        let ends = rosters.duties_at(old.version)?.keepers(owner);
        let raised = ends.filter_map(|node| rosters.noted_end(node, new.version)).max();
        let raised = raised.or_else(|| moved_to(new.version, copy?))?;
        Some(raised.minus_ms(reach_ms(old.timing)))
    });
    expired.fold(now.minus_ms(reach_ms(rosters.latest().timing)), Time::max)
}
