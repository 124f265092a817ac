//! The notaries of one height: who leads each round, and who relays for a leader.
//!
//! Liars can be 30% of the notaries, but only 5% of the fleet. So a leader's first successors are
//! drawn from all nodes. Those that are no notaries are *guests*: they follow each seal, and can
//! propose and collect votes, but have no vote.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_check::seal::Seal;
use inquest_roster::{Duties, Hash, NodeId, Roster};

pub(crate) struct Committee {
    /// In ascending order.
    pub notaries: Arc<[NodeId]>,
    pub guests: Vec<NodeId>,
    pub quorum: usize,
    pub max_liars: usize,
    /// The leader of each round in turn.
    succession: Vec<NodeId>,
    passed_over: Vec<NodeId>,
}

/// A leader sends everything itself to this many notaries, or to the square root of their number.
const MIN_RELAYS: usize = 16;
/// After this many successors only notaries follow, since they alone may be up.
const DRAWN_FROM_ALL: usize = 3;
/// With fewer liars than this, the horizon outlasts a turn of each.
const MIN_LIARS_FOR_GUESTS: usize = 3;
/// Longer than a lying leader can keep a node's head out of the seal.
const ALIVE_MS: u64 = 15_000;

impl Committee {
    /// The committee for the seal after `last`. Its leader stays until it fails. Then others follow
    /// in an order drawn from its lot, and those that failed before come after all the rest.
    pub fn after(last: &Seal, roster: &Roster, duties: &Duties) -> Self {
        let header = &last.header;
        let failed: BTreeMap<_, _> = header.passed_over.iter().zip(0..).collect();
        let rank = |node: &NodeId| {
            (failed.get(node).copied(), Hash::of_value("succession", &(header.lot, node)))
        };
        let open = duties.max_liars() >= MIN_LIARS_FOR_GUESTS && header.height > 0;
        let may_lead = |node| duties.is_notary(node) || (open && roster.is_active(node));
        let mut succession = Vec::from_iter(Some(header.leader).filter(|&node| may_lead(node)));
        if open {
            let alive = last.table.rows().map(|row| &row.head);
            let alive = alive.filter(|head| header.time.ms_since(head.body.closed) <= ALIVE_MS);
            let mut drawn: Vec<_> = alive.map(|head| head.signer).collect();
            drawn.retain(|&node| may_lead(node) && node != header.leader);
            drawn.sort_by_cached_key(rank);
            succession.extend(drawn.into_iter().take(DRAWN_FROM_ALL));
        }
        let guests = succession.iter().copied().filter(|&node| !duties.is_notary(node)).collect();
        let mut rest = duties.notaries().to_vec();
        rest.retain(|notary| !succession.contains(notary));
        rest.sort_by_cached_key(rank);
        succession.append(&mut rest);
        Self {
            notaries: duties.notaries().into(),
            guests,
            quorum: duties.quorum(),
            max_liars: duties.max_liars(),
            succession,
            passed_over: header.passed_over.iter().copied().filter(|&it| may_lead(it)).collect(),
        }
    }

    pub fn seats(&self, node: NodeId) -> bool {
        self.notaries.binary_search(&node).is_ok()
    }

    /// Whether it is a notary or a guest.
    pub fn includes(&self, node: NodeId) -> bool {
        self.seats(node) || self.guests.contains(&node)
    }

    pub fn members(&self) -> Vec<NodeId> {
        [&self.notaries, &self.guests[..]].concat()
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
        all.retain(|&notary| notary != self.leader(round));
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
