//! The nodes that the seal shows to be cut off at the end of the window.
//!
//! Searches of the whole fleet take such a node's inputs as they were when it fell silent, **even once
//! it is back**, and make no gap of it. So an answer that does without its unsealed end is computed from
//! the same data before and after its return. The answer *needs* that end if
//!
//! - a check, a trail or a trial's value comes to it, which shows as a gap or as a vertex there, or
//! - it is a why-not that finds no cause.
//!
//! Either way it was partial while the node was silent. It is built again with that node's true notes.
//!
//! Any gap that may fill can hide such a need. So a partial answer is built once more, *warily*: its
//! searches then verify only what they would beside a gap at each node that they have done without.

use std::collections::BTreeSet;

use foldhash::HashSet;
use inquest_roster::{NodeId, Time};
use itertools::Itertools;

use super::gaps::{Gap, GapReason};
use super::graph::{Graph, Prover};

#[derive(Clone, Default)]
pub(super) struct CutOffs {
    /// Those whose ends an earlier build has needed. They count as any other node.
    pub needed: BTreeSet<NodeId>,
    is_wary: bool,
    /// The gaps of earlier builds that may yet fill.
    inherited: Vec<Gap>,
    /// Those that would have been gaps.
    spared: BTreeSet<NodeId>,
}

impl CutOffs {
    /// For another graph of the same build.
    pub fn blank(&self) -> Self {
        Self { spared: BTreeSet::new(), ..self.clone() }
    }

    pub fn is_wary(&self) -> bool {
        self.is_wary
    }
}

impl Prover<'_> {
    /// Since when a node was silent, if the answer does without what it logged from then on.
    pub fn cut_off_since(&self, node: NodeId) -> Option<Time> {
        let since = self.seal.cut_off_since(node, self.question.scope.to)?;
        (!self.cut_offs.needed.contains(&node)).then_some(since)
    }

    /// How far a node's notes count.
    pub fn noted_until(&self, node: NodeId) -> Time {
        let closed = self.seal.row(node).map_or(Time(0), |row| row.head.body.closed);
        self.cut_off_since(node).map_or(closed, |since| since.min(closed))
    }

    /// Whether a search of the whole fleet may go on without a node's unsealed end, which it then does.
    pub fn spares(&mut self, node: NodeId, under: Option<usize>) -> bool {
        let is_cut_off = self.cut_off_since(node).is_some();
        if is_cut_off {
            self.cut_offs.spared.insert(node);
            if self.cut_offs.is_wary {
                self.gap(node, under, GapReason::CutOff);
            }
        }
        is_cut_off
    }
}

impl<'w> Graph<'w> {
    /// A blank prover, if this whole graph must be built again.
    pub fn with_needed_ends(&mut self) -> Option<Prover<'w>> {
        if self.cut_offs.is_wary {
            return None;
        }
        let (needed, to) = (self.needed_ends(), self.question.scope.to);
        let closed = |node| self.seal.row(node).map(|row| row.head.body.closed);
        let has_more = needed.iter().any(|&node| closed(node) > self.cut_off_since(node));
        let is_filled = |gap: &Gap| {
            matches!(gap.reason, GapReason::Unsealed { .. })
                && needed.contains(&gap.node)
                && closed(gap.node) >= Some(to)
        };
        let open = self.gaps.iter().filter(|gap| gap.retry() && !is_filled(gap));
        let open = open.map(|gap| Gap { under: None, ..gap.clone() }).collect_vec();
        self.cut_offs.needed.extend(&needed);
        let is_doubted = !(needed.is_empty() && open.is_empty());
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

    /// Leaves a wary build with true gaps alone. One that has not come to them stays partial.
    pub fn finish_cut_offs(&mut self) {
        self.gaps.retain(|gap| gap.reason != GapReason::CutOff);
        let listed: HashSet<_> =
            self.gaps.iter().filter(|it| it.retry()).map(|it| it.node).collect();
        let inherited = std::mem::take(&mut self.cut_offs.inherited);
        self.gaps.extend(inherited.into_iter().filter(|gap| !listed.contains(&gap.node)));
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
