//! Which notaries run and yet do not vote.
//!
//! No seal shows that: its certificate has only the quickest quorum, and such a notary's log is still sealed.
//! So it tells the others, for their metrics alone.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use inquest_roster::NodeId;

/// Several times as long as a notary waits before it tries to save again, or repeats its word.
const REMEMBERED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Voters {
    failed_save: Option<Instant>,
    abstentions: BTreeMap<NodeId, Instant>,
}

impl Voters {
    pub fn note_failed_save(&mut self, now: Instant) {
        self.failed_save = Some(now);
    }

    /// Whether this node's own notary cannot save its votes.
    pub fn cannot_save(&self, now: Instant) -> bool {
        self.failed_save.is_some_and(|at| now < at + REMEMBERED)
    }

    pub fn note_abstention(&mut self, notary: NodeId, now: Instant) {
        self.abstentions.insert(notary, now);
    }

    pub fn abstains(&self, notary: NodeId, now: Instant) -> bool {
        self.abstentions.get(&notary).is_some_and(|&at| now < at + REMEMBERED)
    }
}
