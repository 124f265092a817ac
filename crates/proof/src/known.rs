//! Evidence that the fleet held before the question was asked.

use std::sync::Arc;

use foldhash::HashSet;
use inquest_roster::NodeId;
use inquest_sealed::{Fault, FaultKind, KnownLie};
use itertools::Itertools;

use crate::prover::{Id, Prover};

impl<'w> Prover<'w> {
    /// A lie that disproves a record of the answer is a fault of the answer.
    pub(crate) fn admit_known(&mut self) {
        for lie in self.known {
            if let Some(under) = self.disproved_by(lie) {
                self.admit_fault(lie.fault().clone(), lie.evidence(), under);
            }
        }
    }

    /// The known lies without which the answer could be another. Call it once the graph is whole.
    pub fn used_lies(&self) -> Vec<Arc<KnownLie>> {
        let shown = self.known_liars(&self.owners());
        let is_used = |lie: &&Arc<KnownLie>| {
            lie.fault().kind != FaultKind::Lied
                || self.disproved_by(lie).is_some()
                || shown.iter().any(|it| Arc::ptr_eq(it, lie))
        };
        self.known.iter().filter(is_used).cloned().collect()
    }

    /// The vertex that it disproves, or no vertex if that is only a listed change.
    fn disproved_by(&self, lie: &KnownLie) -> Option<Option<usize>> {
        let Fault { node, disproves, .. } = lie.fault();
        let position = disproves.clone().next()?;
        let is_listed = self.changes.is_some_and(|(owner, changes)| {
            owner == *node && changes.latest.iter().any(|change| change.position == position)
        });
        let under = self.index_of(&Id::Record(*node, position));
        (under.is_some() || is_listed).then_some(under)
    }

    /// The nodes whose records the answer shows, and the asked one.
    pub fn owners(&self) -> HashSet<NodeId> {
        let vertices = self.vertices.iter().map(|vertex| vertex.id.node());
        let listed = self.held.iter().map(|(node, _)| *node);
        // That the asked node holds nothing is its word too.
        let listed = listed.chain(self.question.subject.about().0);
        vertices.chain(listed).chain(self.changes.map(|(node, _)| node)).collect()
    }

    /// One lie for each of `owners`, and of the nodes that it relies on, unless the answer names that liar anyway.
    pub fn known_liars(&self, owners: &HashSet<NodeId>) -> Vec<&'w Arc<KnownLie>> {
        let is_named =
            |node| self.faults.iter().any(|(it, ..)| (it.node, it.kind) == (node, FaultKind::Lied));
        let is_relied_on = |node| self.relied_on.contains(&node);
        let is_news = |node| (owners.contains(&node) || is_relied_on(node)) && !is_named(node);
        let lies = self.known.iter().filter(|lie| lie.fault().kind == FaultKind::Lied);
        let lies = lies.filter(|lie| is_news(lie.fault().node));
        lies.unique_by(|lie| lie.fault().node).collect()
    }
}
