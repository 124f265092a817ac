//! Evidence that the fleet held before the question was asked.

use std::sync::Arc;

use foldhash::HashSet;
use inquest_log::Head;
use inquest_roster::NodeId;
use itertools::Itertools;

use super::graph::{Graph, Id};
use crate::queries::Finding;
use crate::{Fault, FaultKind, KnownLie, LogQuery, LostSpan};

impl<'w> Graph<'w> {
    /// A lie that disproves a record of the answer is a fault of the answer.
    pub fn admit_known(&mut self) {
        self.admit_lost_spans();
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

    /// A span in which a node lacked writes is a gap in each answer about that time, and about that
    /// node or the whole fleet.
    fn admit_lost_spans(&mut self) {
        let (scope, mut owners) = (self.question.scope, None);
        for loss in self.known {
            let Some(LostSpan { from, until }) = loss.evidence().lost_span() else { continue };
            let node = loss.fault().node;
            if from < scope.to && scope.from <= until && self.is_about(node, &mut owners) {
                self.admit_fault(loss.fault().clone(), loss.evidence(), None);
                self.gap(node, None, &format!("it lacked writes from {from} to {until}"), false);
            }
        }
    }

    /// It is a gap if a log lacks what a witness had of it before a rollback.
    pub fn look_for_kept_heads(&mut self) {
        let mut owners = None;
        for kept in self.known.iter().filter_map(|it| it.evidence().kept()) {
            let (node, mut heads) = (kept.heads.body.owner, kept.heads_for(&self.question.scope));
            if let Some(first @ Head { blocks, closed, .. }) = heads.next()
                && self.is_about(node, &mut owners)
                && self.lacks_head(node, first)
                // Counted, so that they are all asked for at once.
                && heads.filter(|&later| !self.lacks_head(node, later)).count() == 0
            {
                let may_return = self.seal.row(node).is_none_or(|row| {
                    row.head.body.blocks < blocks && row.head.body.closed < closed
                });
                let reason = "its sealed log lacks blocks that it had signed before the notaries were restored";
                self.gap(node, None, reason, may_return);
            }
        }
    }

    fn lacks_head(&mut self, node: NodeId, Head { blocks, root, .. }: Head) -> bool {
        let finding = self.query(node, LogQuery::Extends { blocks, root }, None);
        matches!(finding, Some(Finding::Extends(false)))
    }

    /// Whether the question is about that node or the whole fleet, or the answer shows its records.
    fn is_about(&self, node: NodeId, owners: &mut Option<HashSet<NodeId>>) -> bool {
        self.question.subject.about().0.is_none_or(|asked| asked == node)
            || owners.get_or_insert_with(|| self.owners()).contains(&node)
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
