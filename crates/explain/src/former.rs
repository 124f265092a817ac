//! In a large fleet, a why-not shows one path to each cause, and not the trail of the change that ended its
//! tuple. Both ends of each link on such a path are read anyway, so they are compared for that time too.

use inquest_proof::Id;
use inquest_sealed::{FaultKind, Subject};
use itertools::Itertools;

use crate::graph::Graph;

/// For how long before the tuple went.
const COMPARED_MS: u64 = 10_000;

impl Graph<'_> {
    /// No vertex rests on that time, so only a lie counts, or a page that may show one.
    pub fn compare_former_beliefs(&mut self) -> Option<()> {
        let is_why_not = matches!(self.question.subject, Subject::WhyNot { .. });
        let outset = self.why_not.outset.filter(|_| is_why_not)?;
        let (scope, to) = (self.question.scope, outset.stood.and(outset.ended)?);
        let from = Some(to.minus_ms(COMPARED_MS).max(scope.cutoff()));
        let from = from.filter(|&from| from < to.min(scope.from) && to <= scope.to)?;
        let belief = |at: usize| match &self.vertices[at].id {
            Id::Absent(node, keys) if keys.is_exact() && !keys.is_outgoing() => {
                let mut causes =
                    self.vertices[at].next.iter().map(|&it| self.vertices[it].id.node());
                causes.contains(&keys.peer()?).then_some((*node, keys))
            }
            _ => None,
        };
        let mut aside = self.blank();
        for (node, keys) in (0..self.vertices.len()).filter_map(belief) {
            aside.verify_span(node, keys, from, to, None);
        }
        self.want_as(&mut aside);
        self.gaps.extend(aside.gaps.iter().filter(|it| it.lacks_pages()).cloned());
        for &(ref fault, evidence, under) in aside.faults.iter() {
            if fault.kind == FaultKind::Lied && !self.has_lied(fault.node) {
                self.admit(evidence, under);
            }
        }
        Some(())
    }
}
