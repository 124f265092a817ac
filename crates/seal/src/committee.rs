//! The notaries of one height: who leads each round, and who relays for a leader.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_check::seal::Header;
use inquest_roster::{Duties, Hash, NodeId};

pub(crate) struct Committee {
    /// In ascending order.
    pub notaries: Arc<[NodeId]>,
    pub quorum: usize,
    pub max_liars: usize,
    /// The leader of each round in turn.
    succession: Vec<NodeId>,
    passed_over: Vec<NodeId>,
}

/// A leader sends everything itself to this many notaries, or to the square root of their number.
const MIN_RELAYS: usize = 16;

impl Committee {
    /// The committee for the seal after `last`. Its leader stays until it fails. Then the others
    /// follow in an order drawn from `last`, and those that failed before come after all the rest.
    pub fn after(last: &Header, duties: &Duties) -> Self {
        let seed = last.hash();
        let failed: BTreeMap<_, _> = last.passed_over.iter().zip(0..).collect();
        let mut succession = duties.notaries().to_vec();
        succession.sort_by_cached_key(|notary| {
            let lot = Hash::of_value("succession", &(seed, notary));
            (*notary != last.leader, failed.get(notary).copied(), lot)
        });
        Self {
            notaries: duties.notaries().into(),
            quorum: duties.quorum(),
            max_liars: duties.max_liars(),
            succession,
            passed_over: last.passed_over.clone(),
        }
    }

    pub fn seats(&self, node: NodeId) -> bool {
        self.notaries.binary_search(&node).is_ok()
    }

    /// How many notaries leave no quorum without them. One of them is correct.
    pub fn blocking(&self) -> usize {
        self.notaries.len() - self.quorum + 1
    }

    pub fn leader(&self, round: u32) -> NodeId {
        self.succession[round as usize % self.succession.len()]
    }

    /// Who has failed as leader by the time that `round` proposes, at most half of the committee.
    pub fn passed_over(&self, round: u32) -> Vec<NodeId> {
        let failed = &self.succession[..(round as usize).min(self.succession.len())];
        let earlier = self.passed_over.iter().filter(|notary| !failed.contains(notary));
        let mut all: Vec<_> = earlier.chain(failed).copied().collect();
        all.retain(|&notary| notary != self.leader(round) && self.seats(notary));
        all.split_off(all.len().saturating_sub(self.notaries.len() / 2))
    }

    /// The same for as long as `leader` leads, so that connections and favourites last.
    pub fn relays(&self, leader: NodeId) -> Vec<NodeId> {
        let mut relays: Vec<_> = self.notaries.iter().copied().filter(|&n| n != leader).collect();
        relays.sort_by_cached_key(|notary| Hash::of_value("relay", &(leader, notary)));
        relays.truncate(MIN_RELAYS.max(self.notaries.len().isqrt()));
        relays
    }
}
