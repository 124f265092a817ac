//! How much of a log a store has, for those who count its copies.

use std::io;

use inquest_check::seal::{LossKind, SealedLoss};
use inquest_log::{Head, Log};
use inquest_roster::{Time, Timing};
use inquest_store::LogStore;

use super::branches::partition_point;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wholeness {
    Whole,
    /// It has all that is to be had, but nobody has the block that closed at this time.
    HoleUntil(Time),
    Partial,
}

impl Wholeness {
    /// Of the log up to `head`.
    pub fn of(store: &LogStore, head: &Head, timing: &Timing) -> Self {
        while store.survey() {}
        match store.has(head) && store.is_complete() && store.last_damaged().is_none() {
            true => hole_until(store, head, timing).map_or(Self::Whole, Self::HoleUntil),
            false => Self::Partial,
        }
    }
}

/// When the last block closed that nobody has, if that is within the retention and the log up to
/// `head` admits no loss after it.
pub(super) fn hole_until(store: &LogStore, head: &Head, timing: &Timing) -> Option<Time> {
    let from = store.whole_from();
    (from > store.floor() && store.is_complete()).then_some(())?;
    let lost = store.label(from)?.previous;
    let last = Log::new(head, &store.in_passing()).block(head.blocks.checked_sub(1)?).ok()?;
    let age_ms = head.closed.ms_since(lost.closed);
    (age_ms < timing.retention_ms && last.origin < lost.end).then_some(lost.closed)
}

/// What the log up to `head` loses with the hole that ends at `until`. A block holds part of the way to
/// those before it, so the loss takes in the stored blocks that can no longer be reached.
pub(crate) fn lost_blocks(store: &LogStore, head: &Head, until: Time) -> io::Result<SealedLoss> {
    let (floor, end, pages) = (store.floor(), store.whole_from(), store.in_passing());
    let stored = store.reach_from(floor)?.map(|last| last.body.blocks).filter(|&it| it < end);
    let log = Log::new(head, &pages);
    let first = partition_point(floor..stored.unwrap_or(floor), |it| log.block(it).is_ok());
    let last_kept = first.checked_sub(1).and_then(|number| store.label(number));
    let from = last_kept.map_or(Time(0), |label| label.head.body.closed);
    Ok(SealedLoss { kind: LossKind::Blocks, from, until, blocks: (first, end) })
}
