//! Which blocks of a log are owed, and whether a copy has them.
//!
//! A block is *owed* if the sealed head proves it, a question within the retention may need it, and no
//! accepted loss covers it. Keepers fetch every unexpired block that the head proves, and give up a hole
//! only if nobody can fill it. Such a copy is *complete*, which is what `/ready` waits for. It is *whole*
//! if none of its holes is owed, which is what `COPIES`, the metrics and `accept-loss` go by.

use std::ops::Range;

use inquest_check::Row;
use inquest_check::seal::{LossKind, SealedLoss};
use inquest_log::{Head, Log, Unread};
use inquest_roster::{NodeId, Rosters, Time, Timing};
use inquest_store::LogStore;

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
    /// When the last of them closed.
    pub until: Time,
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
        if !is_complete(store, head) {
            return Self::Partial;
        }
        let mut ends = retained_holes(store, head, rosters, now).into_iter().map(|it| it.until);
        ends.find(|&until| !is_accepted(until, accepted)).map_or(Self::Whole, Self::HoleUntil)
    }
}

impl Hole {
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
pub(super) fn is_complete(store: &LogStore, head: &Head) -> bool {
    while store.survey() {}
    store.has(head) && store.is_complete()
}

/// Whether any of the row's log is owed. An active node needs its last state, however old that is.
pub(super) fn is_retained(row: &Row, rosters: &Rosters, now: Time) -> bool {
    let owner = row.head.signer;
    !rosters.latest().is_retired(owner) || row.head.body.closed >= kept_since(owner, rosters, now)
}

/// The holes that are given up and are owed unless their loss is accepted, the newest first.
pub(super) fn retained_holes(
    store: &LogStore,
    head: &Head,
    rosters: &Rosters,
    now: Time,
) -> Vec<Hole> {
    let dated = |blocks: Range<u64>| {
        let until = store.label(blocks.end).map_or(head.closed, |next| next.previous.closed);
        Hole { blocks, until }
    };
    let mut holes: Vec<_> = store.given_up().into_iter().map(dated).collect();
    if holes.is_empty() {
        return holes;
    }
    let (pages, since) = (store.in_passing(), kept_since(store.owner(), rosters, now));
    let log = Log::new(head, &pages);
    let oldest_needed = match log.oldest_needed(since) {
        Ok(number) => number,
        Err(Unread::Missing(page) | Unread::Wrong(page)) => page.id.block,
        Err(_) => 0,
    };
    // The log itself says where the loss of all before was accepted.
    let began = log.loss_before(head.closed).ok().flatten();
    holes.retain(|hole| {
        (hole.until >= since || hole.blocks.end > oldest_needed) && Some(hole.until) > began
    });
    holes
}

/// Whether one of the `losses` has the block that `closed` at that time.
pub(crate) fn is_accepted(closed: Time, losses: &[SealedLoss]) -> bool {
    losses.iter().any(|loss| {
        loss.until == closed
            || loss.kind == LossKind::Blocks && loss.from < closed && closed < loss.until
    })
}

/// The first of the blocks to which the only way leads through the page that is `unread`.
pub(super) fn first_hidden(unread: Unread) -> u64 {
    let (Unread::Missing(page) | Unread::Wrong(page)) = unread else { return 0 };
    // Page 0 is a root, and page `1 + level` is over `2^level` blocks.
    let blocks = page.id.index.checked_sub(1).and_then(|level| 1u64.checked_shl(level));
    blocks.map_or(0, |blocks| page.id.block.saturating_sub(blocks - 1))
}

/// The earliest time that a question may read. A longer retention brings back nothing that had expired.
fn kept_since(owner: NodeId, rosters: &Rosters, now: Time) -> Time {
    let reach_ms = |timing: Timing| timing.retention_ms.saturating_add(timing.lookback_ms);
    let changes = rosters.versions().zip(rosters.versions().skip(1));
    let raises = changes.filter(|(old, new)| reach_ms(old.timing) < reach_ms(new.timing));
    let expired = raises.filter_map(|(old, new)| {
        let ends = rosters.duties_at(old.version)?.keepers(owner);
        let raised = ends.filter_map(|node| rosters.noted_end(node, new.version)).max()?;
        Some(raised.minus_ms(reach_ms(old.timing)))
    });
    expired.fold(now.minus_ms(reach_ms(rosters.latest().timing)), Time::max)
}
