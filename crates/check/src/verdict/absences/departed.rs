//! The inputs of nodes that the roster has excluded. No absence leads to those nodes.

use inquest_roster::NodeId;
use inquest_rules::Pattern;

use super::Reason;
use crate::WhyNotQuery;
use crate::queries::{Left, Outset, WhyNotFinding};
use crate::verdict::graph::Graph;

impl Graph<'_> {
    /// The excluded nodes whose logs reach into the lookback.
    pub(super) fn departed(&self, outset: &Outset) -> Vec<NodeId> {
        let cutoff = self.question.scope.cutoff();
        let reaches = |node| self.seal.row(node).is_some_and(|row| row.head.body.closed >= cutoff);
        outset.departed.iter().copied().filter(|&node| reaches(node)).collect()
    }

    /// Gives the absence `at` the last record that an excluded node has of an input as a cause.
    pub(super) fn left_at(
        &mut self,
        node: NodeId,
        input: &Pattern,
        at: usize,
    ) -> Option<(Reason, usize)> {
        let query = WhyNotQuery::Left(Box::new(input.clone()));
        let WhyNotFinding::Left(left) = self.why_not_query(node, query, Some(at))? else {
            return None;
        };
        let (reason, position) = match *left {
            Left::Standing(position) => (Reason::Unreachable, position),
            Left::Withdrawn(position) => (Reason::Withdrawn, position),
            Left::Nothing(cut) => {
                self.unsearched = self.unsearched.max(cut);
                return None;
            }
            Left::Lost(loss) => {
                self.gap(node, Some(at), &loss.describe(), false);
                return None;
            }
        };
        let cause = self.record(node, position, Some(at))?;
        // A record from before the lookback is checked at this time, which its log has to reach.
        self.vertices[cause].cited_at = self.question.scope.cutoff();
        self.vertices[at].next.push(cause);
        Some((reason, cause))
    }
}
