//! Evidence that the fleet held before the question was asked.

use std::sync::Arc;

use foldhash::HashSet;
use inquest_roster::NodeId;
use itertools::Itertools;

use super::graph::{Graph, Id};
use crate::{Fault, FaultKind, KnownLie};

impl<'w> Graph<'w> {
    /// A lie that disproves a record of the answer is a fault of the answer.
    pub fn admit_known(&mut self) {
        for lie in self.known {
            let Fault { node, disproves, .. } = lie.fault();
            let Some(position) = disproves.clone().next() else { continue };
            let is_listed = self.changes.is_some_and(|(owner, changes)| {
                owner == *node && changes.latest.iter().any(|change| change.position == position)
            });
            let under = self.index_of(&Id::Record(*node, position));
            if under.is_some() || is_listed {
                self.admit_fault(lie.fault().clone(), lie.evidence(), under);
            }
        }
    }

    /// The nodes whose records the answer shows.
    pub fn owners(&self) -> HashSet<NodeId> {
        let vertices = self.vertices.iter().map(|vertex| vertex.id.node());
        let listed = self.held.iter().map(|(node, _)| *node);
        vertices.chain(listed).chain(self.changes.map(|(node, _)| node)).collect()
    }

    /// One lie for each of `owners` that the answer does not name as a liar anyway.
    pub fn known_liars(&self, owners: &HashSet<NodeId>) -> Vec<&'w Arc<KnownLie>> {
        let is_named =
            |node| self.faults.iter().any(|(it, ..)| (it.node, it.kind) == (node, FaultKind::Lied));
        let is_news = |node| owners.contains(&node) && !is_named(node);
        let lies = self.known.iter().filter(|lie| lie.fault().kind == FaultKind::Lied);
        let lies = lies.filter(|lie| is_news(lie.fault().node));
        lies.unique_by(|lie| lie.fault().node).collect()
    }
}
