//! Heads of excluded nodes that leader after leader fails to seal.
//!
//! Whether such a head is admitted rests on proofs that not every notary may have, or believe. Some
//! would then insist for good on what others refuse. So a notary stops proposing it and asking for
//! it for a while. It still votes for it.

use inquest_roster::Time;

use super::Notary;

/// If the notaries agree, the first correct leader seals the head.
const MAX_LEADERS: u32 = 8;
/// A dispute is forgotten this long after it began, and keepers then offer the head again.
const DISPUTE_MS: u64 = 300_000;

pub(super) struct Dispute {
    began: Time,
    failed_leaders: u32,
}

impl Notary {
    /// A leader has failed.
    pub(super) fn count_disputes(&mut self) {
        let roster = self.rosters.version(self.height.roster_version);
        let mut waiting = self.reports.signers();
        waiting.extend(self.offers.signers());
        for node in waiting.into_iter().filter(|&it| roster.is_some_and(|all| !all.is_active(it))) {
            let new = Dispute { began: self.now.steady, failed_leaders: 0 };
            self.disputes.entry(node).or_insert(new).failed_leaders += 1;
        }
        self.review_disputes();
        if !self.tip.disputed.is_empty() {
            self.offers.sealed(&self.tip);
        }
    }

    pub(super) fn review_disputes(&mut self) {
        self.disputes.retain(|_, it| self.now.steady.ms_since(it.began) < DISPUTE_MS);
        let lasting = self.disputes.iter().filter(|(_, it)| it.failed_leaders >= MAX_LEADERS);
        self.tip.disputed = lasting.map(|(&node, _)| node).collect();
    }
}
