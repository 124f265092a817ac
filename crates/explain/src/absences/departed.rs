//! What the nodes that the roster has excluded had, and would send. No absence leads to those nodes.

use foldhash::{HashMap, HashSet};
use inquest_lookups::{Left, WhyNotFinding, WhyNotQuery, WhyNotStart};
use inquest_proof::{GapReason, Id};
use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;

use super::Reason;
use super::cures::{Goal, Leaf};
use super::runner::Runner;
use crate::graph::Graph;

impl Graph<'_> {
    /// The excluded nodes whose logs reach into the lookback, and where they end.
    pub(super) fn departed(&mut self, outset: &WhyNotStart) -> Vec<(NodeId, Time)> {
        let cutoff = self.question.scope.cutoff();
        let end = |&node| (node, self.end_of_excluded(node, outset.roster_version, cutoff));
        let ends = outset.departed.iter().map(end);
        ends.filter(|&(_, end)| end >= cutoff.max(Time(1))).collect()
    }

    /// The absent messages that an excluded node would send if it were back, unless one of the
    /// `causes` stands for that already.
    pub(super) fn held_up_by_exclusion(&mut self, causes: &[Leaf]) -> HashSet<Goal> {
        let named: HashSet<_> = causes.iter().map(|&(.., at)| at).collect();
        let outset = self.why_not.outset.filter(|_| !self.why_not.excluded.is_empty());
        let departed = HashMap::from_iter(outset.map(|it| self.departed(it)).unwrap_or_default());
        // No earlier change is looked for here, so no search for one has stopped short.
        let (mut held_up, unsearched) = (HashSet::default(), self.unsearched);
        for (at, leaf) in std::mem::take(&mut self.why_not.excluded) {
            let Id::Absent(node, belief) = &self.vertices[at].id else { continue };
            let sender =
                belief.peer().filter(|it| departed.contains_key(it) && !named.contains(&leaf));
            let (Some(sender), sent) = (sender, belief.mirrored(*node)) else { continue };
            let (node, keys) = (*node, belief.keys_only());
            let sends = Runner::readmitted(self, at, sender, &sent, departed.clone()).trial(&[]);
            match sends.map(|sends| sends.iter().any(|it| sent.matches(it))) {
                Ok(true) => _ = held_up.insert(Goal::Vertex(at)),
                Ok(false) => self.why_not.unmissed.push((node, keys)),
                Err(_) => {}
            }
        }
        self.unsearched = unsearched;
        held_up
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
                self.gap(node, Some(at), GapReason::LoggedLoss(loss));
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
