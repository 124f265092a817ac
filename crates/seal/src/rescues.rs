//! Rows that a rollback has taken back from nodes that are gone.
//!
//! Only a node's witnesses can offer its head again. One of them may hold a branch that the node had
//! abandoned, so a notary waits a little for the others, and passes on the head that was closed last.
//! Every keeper of a log offers it to the [same notaries](rescuers).

use inquest_roster::{NodeId, Rosters};

const RESCUERS: usize = 10;

/// The notaries to which the head of `owner` is offered.
pub fn rescuers(rosters: &Rosters, owner: NodeId) -> impl Iterator<Item = NodeId> {
    let notaries = rosters.duties().notaries();
    let (seats, count) = (notaries.len(), RESCUERS.min(notaries.len()));
    (0..count).map(move |it| notaries[(owner.index() + it * seats / count) % seats])
}
