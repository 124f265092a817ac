//! When a spare is to copy the whole log, and when it may go.
//!
//! Most witnesses that fall silent are back within minutes, with their copies. Until then a spare
//! needs only the recent blocks.

use inquest_roster::Time;

use super::Replicator;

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
    /// Whether enough of those ahead of this candidate keep up, with as much of the log as it has. So a
    /// change of witness never leaves fewer whole copies.
    pub(super) fn is_surplus(&self, rank: usize) -> bool {
        let whole = self.candidates[rank].has_whole_log();
        let ahead = self.candidates[..rank].iter().filter(|candidate| candidate.keeps_up());
        ahead.filter(|candidate| candidate.has_whole_log() || !whole).count() >= self.wanted()
    }

    pub(super) fn note_shortage(&mut self, now: Time) {
        let whole = self.candidates.iter().filter(|candidate| candidate.is_settled()).count();
        self.shortage.note(now, self.wanted().saturating_sub(whole));
    }
}
