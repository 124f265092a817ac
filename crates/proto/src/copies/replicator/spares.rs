//! When a spare is to copy the whole log, and when it may go.
//!
//! Most witnesses that fall silent are back within minutes, with their copies. Until then a spare
//! needs only the recent blocks.

use inquest_roster::Time;

use super::{Candidate, Replicator};

/// How long to wait for one missing copy to come back, and for more than one.
const ONE_MISSING_MS: u64 = 300_000;
const MORE_MISSING_MS: u64 = 30_000;

/// Since when one whole copy has been missing, and since when two.
#[derive(Default)]
pub(super) struct Shortage([Option<Time>; 2]);

impl Shortage {
    pub fn note(&mut self, now: Time, missing: usize) {
        for (since, count) in self.0.iter_mut().zip(1..) {
            *since = (missing >= count).then(|| since.unwrap_or(now));
        }
    }

    pub fn is_lasting(&self, now: Time) -> bool {
        let mut spells = self.0.iter().zip([ONE_MISSING_MS, MORE_MISSING_MS]);
        spells.any(|(since, patience_ms)| since.is_some_and(|at| now.ms_since(at) >= patience_ms))
    }
}

impl Replicator {
    /// Whether others are chosen before this candidate, which keep up with as much of the log as it has.
    /// So a change of witness never leaves fewer whole copies, nor all in one rack.
    pub(super) fn is_surplus(&self, rank: usize) -> bool {
        let this = &self.candidates[rank];
        let is_as_good = |it: &Candidate| {
            it.keeps_up()
                && (it.has_whole_log() || !this.has_whole_log())
                && (!it.is_cramped() || this.is_cramped())
        };
        let able = self.candidates.iter().filter(|it| it.node == this.node || is_as_good(it));
        !self.choose(able).contains(&this.node) || self.is_relieved(this)
    }

    /// Whether a spare is to copy the whole log.
    pub(super) fn wants_backfill(&self, now: Time) -> bool {
        self.shortage.is_lasting(now) || self.candidates.iter().any(Candidate::needs_relief)
    }

    pub(super) fn note_shortage(&mut self, now: Time) {
        let whole = || self.candidates.iter().filter(|candidate| candidate.is_settled());
        // Copies that all fail with the owner's are as good as none.
        let count = if whole().any(|it| it.is_apart) { whole().count() } else { 0 };
        self.shortage.note(now, self.wanted().saturating_sub(count));
    }
}
