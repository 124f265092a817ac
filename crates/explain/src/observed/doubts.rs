//! What the `doubt` rules say that a feed may have missed. The reader asks them about all that it gives.

use inquest_proof::GapReason;
use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;
use inquest_rules::explain::Claim;
use inquest_sealed::observed::AFTER_MS;

use super::Inquiry;
use super::reading::{Around, Lookup, NodeObservation};
use super::ways::Way;

impl<'w> Inquiry<'_, 'w> {
    /// For a search that tries more than it will rely on, and has [`Self::rely_on`] check the rest.
    pub fn without_doubts<T>(&mut self, look: impl FnOnce(&mut Self) -> T) -> T {
        let heeded = std::mem::replace(&mut self.heeds_doubts, false);
        let found = look(self);
        self.heeds_doubts = heeded;
        found
    }

    /// Lists a gap for each `doubt` rule by which these tuples may be missing or stale in a span.
    pub fn doubt(
        &mut self,
        node: NodeId,
        tuples: &Pattern,
        span: (Time, Time),
        under: Option<usize>,
    ) {
        for way in self.doubts(node, tuples, span, under) {
            self.note_doubt(node, &way, under);
        }
    }

    /// Lists a gap if one of the `grounds` may have been stale `at` some time, or if a match of a `not`
    /// may be missing. A change that a feed has just seen in spite of a doubt is not stale.
    pub fn rely_on(
        &mut self,
        grounds: impl IntoIterator<Item = NodeObservation<'w>>,
        (node, negated): (NodeId, &[Pattern]),
        at: Time,
        under: Option<usize>,
    ) {
        for ground in grounds {
            let Some(tuple) = self.program.pattern_of(ground.it.subject()) else { continue };
            let is_fresh = !ground.it.stamp.is_found && at.ms_since(ground.it.seen()) <= AFTER_MS;
            for way in self.doubts(ground.node, &tuple, (at, at), under) {
                if !is_fresh || way.start().is_some_and(|it| it.order() > ground.order()) {
                    self.note_doubt(ground.node, &way, under);
                }
            }
        }
        negated.iter().for_each(|not| self.doubt(node, not, (at, at), under));
    }

    fn doubts(
        &mut self,
        node: NodeId,
        tuples: &Pattern,
        span: (Time, Time),
        under: Option<usize>,
    ) -> Vec<Way<'w>> {
        let (mut ways, mut lookups, heeds) = (Vec::new(), Vec::new(), self.heeds_doubts);
        for rule in self.rules(tuples.table()).filter(|it| heeds && it.1.claim == Claim::Doubt) {
            let mut around = Around { inquiry: self, span, under, lookups: &mut lookups };
            ways.extend(around.ways(rule, node, tuples, span.1).into_iter().filter(Way::has_stood));
        }
        for Lookup { node, keys, seen, .. } in lookups {
            self.note_unseen(node, &keys, seen, span, under);
        }
        ways
    }

    fn note_doubt(&mut self, node: NodeId, way: &Way, under: Option<usize>) {
        let (program, roster) = (self.program, self.graph.cluster.roster());
        let reason = match way.rows.last().map(|it| &it.start.it.tuple) {
            Some(it) => program.sentence(it, roster).unwrap_or_else(|| program.show(it, roster)),
            None => format!("rule `{}` puts it in doubt", way.rule.name),
        };
        self.graph.gap(node, under, GapReason::Doubt { reason, retry: false });
    }
}
