//! The offers that a model and its clones have worked out.
//!
//! A watched link makes a search drop the same values and derive them again, many times in one trial and once more in
//! the next. To look an offer up takes a tenth of the time of running the rules at both ends of its link.

use foldhash::HashMap;
use inquest_roster::NodeId;

use crate::Tuple;

/// Most models settle once or twice, so nothing is kept of so many offers for each node.
const UNKEPT_PER_NODE: usize = 2;
/// With more, all are forgotten.
const MOST_PER_NODE: usize = 16;

#[derive(Default)]
pub(in crate::model) struct Offers {
    known: HashMap<Grounds, Option<Tuple>>,
    pub(super) worked_out: usize,
}

/// All that an offer depends on.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct Grounds {
    /// The sender and the receiver, each with the fingerprint of its [`Links`](super::links::Links).
    pub ends: [(NodeId, u64); 2],
    pub senders_value: Option<Tuple>,
}

impl Offers {
    pub(super) fn get(&self, grounds: &Grounds) -> Option<&Option<Tuple>> {
        self.known.get(grounds)
    }

    /// For a fleet of so many `nodes`.
    pub(super) fn keep(&mut self, grounds: Grounds, offer: &Option<Tuple>, nodes: usize) {
        self.worked_out += 1;
        if self.known.len() >= MOST_PER_NODE * nodes {
            self.known.clear();
        }
        if self.worked_out > UNKEPT_PER_NODE * nodes {
            self.known.insert(grounds, offer.clone());
        }
    }
}
