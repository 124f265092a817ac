//! Admits what a node's own log has lost in a rollback of the notaries.
//!
//! A seal vouches that every node that was not overdue had sealed its log up to the horizon. If that
//! seal is lost, and this node's log goes straight from before that horizon to a start after the
//! seal, then writes that were confirmed may be missing in between. A node that was merely down has
//! the same log, and no row is left to tell the two apart.
//!
//! If the clocks were behind after the restore, the log has other blocks with the lost times. So a
//! start at any time that the lost seals covered leaves the same doubt.

use std::collections::BTreeSet;
use std::sync::Arc;

use inquest_check::LostSpan;
use inquest_log::{Log, Read};
use inquest_roster::{Rosters, Time};
use inquest_seal::Rollback;
use inquest_store::LogStore;

/// How often the log is tried again, while it does not reach over a lost seal.
const RETRY_MS: u64 = 100;
/// How much later one node's row can end than another's in the same seal.
const KEPT_SLACK_MS: u64 = 2_000;

pub(super) struct Losses {
    store: LogStore,
    /// The times of the lost seals that the log has been held against.
    settled: BTreeSet<Time>,
    next_try: Time,
}

impl Losses {
    /// `store` is the node's own log.
    pub fn new(store: LogStore) -> Self {
        Self { store, settled: BTreeSet::new(), next_try: Time(0) }
    }

    /// The spans to admit, each once in a run.
    pub fn take(
        &mut self,
        now: Time,
        rollbacks: &[Arc<Rollback>],
        rosters: &Rosters,
    ) -> Vec<LostSpan> {
        let mut spans = Vec::new();
        if now < self.next_try {
            return spans;
        }
        for rollback in rollbacks {
            let lost = &rollback.lost.header;
            if !self.settled.contains(&lost.time) {
                self.next_try = now.plus_ms(RETRY_MS);
                if let Ok(span) = self.missing(rollback, rosters) {
                    self.settled.insert(lost.time);
                    spans.extend(span);
                }
            }
        }
        spans
    }

    fn missing(&self, rollback: &Rollback, rosters: &Rosters) -> Read<Option<LostSpan>> {
        let lost = &rollback.lost.header;
        let roster = rosters.version(lost.next_roster_version);
        if roster.is_some_and(|roster| !roster.is_active(self.store.owner())) {
            return Ok(None);
        }
        let head = self.store.head().map_or(inquest_log::Head::EMPTY, |head| head.body);
        let pages = self.store.in_passing();
        let log = Log::new(&head, &pages);
        let block = log.block_by_time(lost.horizon)?;
        let before = block.number.checked_sub(1).map(|number| log.block(number)).transpose()?;
        let is_start = before.is_none_or(|before| before.incarnation != block.incarnation);
        let span = LostSpan { from: block.opened, until: block.closed };
        if is_start && block.closed > lost.time {
            return Ok(Some(span));
        }
        let kept = rollback.later.row.as_ref().map(|row| row.head.body.closed);
        let Some(kept) = kept.filter(|&kept| kept < lost.horizon) else { return Ok(None) };
        let first = log.block_by_time(kept.minus_ms(KEPT_SLACK_MS))?;
        let span = LostSpan { from: first.opened, until: block.closed.max(lost.time) };
        Ok((first.incarnation != block.incarnation).then_some(span))
    }
}
