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

use inquest_lookups::{Finding, LogQuery};
use inquest_roster::{NodeId, Time};

use crate::gaps::{Gap, GapReason};
use crate::prover::Prover;

#[derive(Clone, Default)]
pub struct CutOffs {
    /// Those whose ends an earlier build has needed. They count as any other node.
    pub needed: BTreeSet<NodeId>,
    pub is_wary: bool,
    /// The gaps of earlier builds that may yet fill.
    pub inherited: Vec<Gap>,
    /// Those that would have been gaps.
    pub spared: BTreeSet<NodeId>,
}

impl CutOffs {
    /// For another graph of the same build.
    pub(crate) fn blank(&self) -> Self {
        Self { spared: BTreeSet::new(), ..self.clone() }
    }

    pub fn has_spared(&self, node: NodeId) -> bool {
        self.spared.contains(&node)
    }

    pub fn is_wary(&self) -> bool {
        self.is_wary
    }
}

impl<'w> Prover<'w> {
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

    /// As [`Prover::query`], for what a why-not asks about the end of the window. At a node that counts as cut
    /// off, that is the same gap after its return as before.
    pub(crate) fn query_unless_cut_off(
        &mut self,
        node: NodeId,
        query: LogQuery,
        under: Option<usize>,
    ) -> Option<&'w Finding> {
        let scope = self.question.scope;
        let is_back = self.seal.row(node).is_some_and(|row| row.head.body.closed >= scope.to);
        if is_back && self.cut_off_since(node).is_some() && query.reads_to_the_end(&scope) {
            self.unsealed(node, under);
            return None;
        }
        self.query(node, query, under)
    }

    /// Leaves a wary build with true gaps alone. One that has not come to them stays partial.
    pub fn finish_cut_offs(&mut self) {
        self.gaps.0.retain(|gap| gap.reason != GapReason::CutOff);
        let listed =
            BTreeSet::from_iter(self.gaps.iter().filter(|it| it.retry()).map(|it| it.node));
        let inherited = std::mem::take(&mut self.cut_offs.inherited);
        self.gaps.extend(inherited.into_iter().filter(|gap| !listed.contains(&gap.node)));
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
