//! The inputs of nodes that the roster has excluded. No absence leads to those nodes.

use inquest_log::Entry;
use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;

use super::Reason;
use super::cures::{Cures, Leaf};
use crate::WhyNotQuery;
use crate::queries::{Left, Outset, WhyNotFinding};
use crate::verdict::graph::Graph;

impl Graph<'_> {
    /// The excluded nodes whose logs reach into the lookback, and where they end.
    pub(super) fn departed(&mut self, outset: &Outset) -> Vec<(NodeId, Time)> {
        let cutoff = self.question.scope.cutoff();
        let end = |&node| (node, self.end_of_excluded(node, outset.roster_version, cutoff));
        let ends = outset.departed.iter().map(end);
        ends.filter(|&(_, end)| end >= cutoff.max(Time(1))).collect()
    }

    /// The exclusion among some cures that ended the last match, if the excluded node still had the
    /// input that another took back with a `retraction`.
    pub(super) fn exclusion_that_ended(
        &mut self,
        cures: &Cures,
        retraction: usize,
    ) -> Option<Leaf> {
        let [(Reason::Expelled, ..)] = cures.leaves_of_one[..] else { return None };
        let reset = *self.trail_from(self.why_not.ending?).last()?;
        let leaf = *cures.leaves.iter().find(|it| it.0 == Reason::Expelled && it.2 == reset)?;
        let Entry::Reset { peer, .. } = self.step_at(reset)?.record.entry else { return None };
        let key = self.step_at(retraction)?.record.entry.event()?.tuple.key();
        let input = Box::new(self.cluster.latest_program().pattern_of_key(key)?);
        let (version, cutoff) = (self.why_not.outset?.roster_version, self.question.scope.cutoff());
        let end = self.end_of_excluded(peer, version, cutoff);
        let left = self.why_not_query(peer, WhyNotQuery::Left(input, end), Some(reset))?;
        matches!(left, WhyNotFinding::Left(Left::Standing(_))).then_some(leaf)
    }

    /// Gives the absence `at` the last record that an excluded node has of an input as a cause.
    pub(super) fn left_at(
        &mut self,
        (node, end): (NodeId, Time),
        input: &Pattern,
        at: usize,
    ) -> Option<(Reason, usize)> {
        let query = WhyNotQuery::Left(Box::new(input.clone()), end);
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
