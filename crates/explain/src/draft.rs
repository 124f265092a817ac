//! The graph as a whole: what it puts to the kernel, and its root causes.

use foldhash::HashSet;
use inquest_log::Entry;
use inquest_proof::{Body, Draft, Id, Trust};
use inquest_rules::Cause;
use itertools::Itertools;

use crate::graph::Graph;

impl Graph<'_> {
    /// What the search has found, beside the vertices and their edges.
    pub fn draft(&self) -> Draft {
        if let Some(claimed) = &self.claimed {
            return claimed.draft.clone();
        }
        let trails = &self.trails;
        let is_undelivered = |at: &usize| trails.undelivered.iter().any(|it| it.1 == *at);
        let (undelivered, mut starts): (Vec<_>, Vec<_>) =
            self.starts.iter().copied().partition(is_undelivered);
        starts.extend(self.root);
        // Other prefixes bear on an address only if its own did go.
        if self.root.is_some_and(|root| !self.is_verified(root)) {
            let others = self.ends_of_other_prefixes();
            starts.retain(|at| !others.contains(at));
        }
        let unshown =
            trails.unshown.iter().flat_map(|(&at, all)| all.iter().map(move |&it| (at, it)));
        let behind_resets = undelivered.iter().flat_map(|send| {
            let trail = trails
                .behind
                .get(send)
                .into_iter()
                .chain(trails.from.get(send).into_iter().flatten());
            trail.copied().tuple_windows()
        });
        let mut loose = self.why_not.tentative.clone();
        for (&at, &added) in trails.passed.iter().filter(|_| !self.gaps.is_empty()) {
            let (added, own) = self.vertices[at].next.split_at(added);
            loose.extend(added.iter().filter(|it| !own.contains(it)).map(|&it| (at, it)));
        }
        let behind = unshown.chain(behind_resets).collect();
        Draft {
            starts,
            behind,
            loose,
            stood: self.why_not.stood,
            dead_ends: trails.dead_ends.clone(),
        }
    }

    pub fn demand_connection(&mut self) {
        let (draft, mut checked) = (self.draft(), std::mem::take(&mut self.checked));
        let connected = checked.connect(self, &draft);
        self.keep_as_leads(connected);
        checked.doubt_unconnected(self);
        self.checked = checked;
    }

    /// The chains of triggers from the root and from each obstacle, the most direct first.
    pub fn trigger_paths(&self) -> Vec<usize> {
        if self.forward {
            return Vec::from_iter(self.root);
        }
        let mut seen = vec![false; self.vertices.len()];
        let mut path = Vec::new();
        let reasons = self.telling_reasons().into_iter();
        for start in reasons.chain(self.root).chain(self.open_absences()) {
            let trigger = |&at: &usize| self.vertices[at].trigger.filter(|_| !self.ends_reason(at));
            let chain = std::iter::successors(Some(start), trigger);
            path.extend(chain.take_while(|&at| !std::mem::replace(&mut seen[at], true)));
        }
        path
    }

    /// What set the change off or stood in its way, among `trigger_paths`.
    pub fn root_causes(&self, trigger_paths: &[usize]) -> Vec<usize> {
        let reasons: HashSet<_> = self.reasons().into_iter().map(|(_, at)| at).collect();
        let is_cause = |&at: &usize| {
            let vertex = &self.vertices[at];
            match (&vertex.id, &vertex.body) {
                (_, Body::Step(step)) => step.standing || is_self_reported(&step.record.entry),
                (Id::InFlight(..), _) => true,
                (Id::Absent(..) | Id::Still(..), _) => reasons.contains(&at),
                _ => false,
            }
        };
        let verified = trigger_paths.iter().copied().filter(|&at| self.is_verified(at));
        self.with_overdue(verified.filter(is_cause).collect())
    }

    fn is_verified(&self, at: usize) -> bool {
        self.vertices[at].trust == Trust::Verified
    }
}

/// Whether the record is the node's own word, which nobody can check.
pub(crate) fn is_self_reported(entry: &Entry) -> bool {
    entry.event().is_none_or(|event| matches!(event.cause, Cause::Input | Cause::Choice { .. }))
}
