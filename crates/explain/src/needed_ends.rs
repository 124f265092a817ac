//! Whether a search has needed the unsealed end of a node that is cut off.

use std::collections::BTreeSet;

use inquest_proof::{CutOffs, Gap, GapReason, Prover};
use inquest_roster::{NodeId, Time};
use itertools::Itertools;

use crate::graph::Graph;

impl<'w> Graph<'w> {
    /// A blank prover, if this whole graph must be built again.
    pub fn with_needed_ends(&mut self) -> Option<Prover<'w>> {
        let (needed, to) = (self.needed_ends(), self.question.scope.to);
        let closed = |node| self.seal.row(node).map(|row| row.head.body.closed);
        let has_more = needed.iter().any(|&node| closed(node) > self.cut_off_since(node));
        let is_filled = |gap: &Gap| {
            matches!(gap.reason, GapReason::Unsealed { .. })
                && needed.contains(&gap.node)
                && closed(gap.node) >= Some(to)
        };
        let all = self.gaps.iter().chain(&self.cut_offs.inherited);
        let open =
            all.filter(|gap| gap.retry() && gap.reason != GapReason::CutOff && !is_filled(gap));
        let open = open.map(|gap| Gap { under: None, ..gap.clone() }).collect_vec();
        self.cut_offs.needed.extend(&needed);
        let is_doubted = !(self.cut_offs.is_wary || needed.is_empty() && open.is_empty());
        (has_more || is_doubted && !self.cut_offs.spared.is_empty()).then(|| {
            let mut blank = self.blank();
            blank.cut_offs.is_wary = !open.is_empty();
            blank.cut_offs.inherited = open;
            blank
        })
    }

    /// The nodes that count as cut off, and whose ends this graph cannot do without.
    fn needed_ends(&mut self) -> BTreeSet<NodeId> {
        if self.seal.cut_off_at(self.question.scope.to).next().is_none() {
            return BTreeSet::new();
        }
        if self.has_found_no_cause() {
            self.cut_offs.spared.clone().into_iter().for_each(|node| self.unsealed(node, None));
        }
        let gaps = self.gaps.iter().filter(|gap| matches!(gap.reason, GapReason::Unsealed { .. }));
        let shown = self.vertices.iter().filter(|it| {
            self.cut_off_since(it.id.node()).is_some_and(|since| since < self.date(it))
        });
        let asked = self.members.iter().copied().chain(self.question.subject.about().0);
        let all = gaps.map(|gap| gap.node).chain(shown.map(|it| it.id.node())).chain(asked);
        all.filter(|&node| self.cut_off_since(node).is_some()).collect()
    }

    /// The members that the answer has done without, each with the time since which it was silent.
    pub fn cut_off_members(&self) -> impl Iterator<Item = (NodeId, Time)> {
        let CutOffs { needed, spared, .. } = &self.cut_offs;
        self.seal.cut_off_at(self.question.scope.to).filter(|(node, _)| {
            (self.cluster.roster().is_active(*node) || spared.contains(node))
                && !needed.contains(node)
                && self.gaps.iter().all(|gap| gap.node != *node)
        })
    }
}
