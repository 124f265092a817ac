//! What holds of the graph as a whole: connection and root causes.

use std::collections::HashMap;

use foldhash::HashSet;
use inquest_log::Entry;
use inquest_rules::Cause;
use itertools::Itertools;

use super::graph::{Body, Graph, Id, Trust};

const DISCONNECTED: &str =
    "authentic, but only steps that are not verified link it to the question";

impl Graph<'_> {
    /// "Connected": a true event that only a false step cites is authentic, but not a cause.
    pub fn demand_connection(&mut self) {
        self.pass_doubts_up();
        let behind_resets = self.edges_behind_resets();
        let mut connected = vec![false; self.vertices.len()];
        let mut queue: Vec<_> = self.root.iter().chain(&self.starts).copied().collect();
        // Other prefixes bear on an address only if its own did go.
        if self.root.is_some_and(|root| !self.is_verified(root)) {
            let others = self.ends_of_other_prefixes();
            queue.retain(|at| !others.contains(at));
        }
        while let Some(at) = queue.pop() {
            if !std::mem::replace(&mut connected[at], true) && self.is_verified(at) {
                let added = self.trails.passed.get(&at).filter(|_| !self.gaps.is_empty());
                let next = self.vertices[at].next[*added.unwrap_or(&0)..].iter();
                queue.extend(next.filter(|&&next| !self.why_not.tentative.contains(&(at, next))));
                queue.extend(self.trails.unshown.get(&at).into_iter().flatten());
                queue.extend(behind_resets.get(&at).into_iter().flatten());
            }
        }
        self.keep_as_leads(&connected);
        for (vertex, _) in self.vertices.iter_mut().zip(connected).filter(|(_, linked)| !linked) {
            vertex.trust.lower_to(Trust::unverified(DISCONNECTED));
        }
    }

    /// A liar can sign a message first, and later log the reaction to it as its cause.
    pub fn doubt_circles(&mut self) {
        let below = under_circles(self.vertices.len(), |at| &self.vertices[at].next);
        if !below.contains(&true) {
            return;
        }
        let mut cited_by = vec![Vec::new(); below.len()];
        for (at, vertex) in self.vertices.iter().enumerate() {
            vertex.next.iter().for_each(|&next| cited_by[next].push(at));
        }
        let above = under_circles(below.len(), |at| &cited_by[at]);
        for at in (0..below.len()).filter(|&at| below[at] && above[at]) {
            self.vertices[at].trust.lower_to(Trust::unverified("its causes lead back to itself"));
        }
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

    /// The steps of the trails from undelivered sends, of those that still count as causes.
    fn edges_behind_resets(&self) -> HashMap<usize, Vec<usize>> {
        let sends = self.trails.undelivered.iter().filter(|(_, send)| self.starts.contains(send));
        let trails = sends.filter_map(|(_, send)| self.trails.from.get(send));
        trails.flat_map(|trail| trail.iter().copied().tuple_windows()).into_group_map()
    }

    fn is_verified(&self, at: usize) -> bool {
        self.vertices[at].trust == Trust::Verified
    }
}

/// For each vertex, whether it is on a circle of `edges` or can be reached from one.
pub(super) fn under_circles<'a>(count: usize, edges: impl Fn(usize) -> &'a [usize]) -> Vec<bool> {
    let mut incoming = vec![0_usize; count];
    (0..count).flat_map(&edges).for_each(|&to| incoming[to] += 1);
    let mut free: Vec<_> = (0..count).filter(|&at| incoming[at] == 0).collect();
    while let Some(at) = free.pop() {
        for &to in edges(at) {
            incoming[to] -= 1;
            free.extend((incoming[to] == 0).then_some(to));
        }
    }
    incoming.iter().map(|&left| left > 0).collect()
}

/// Whether the record is the node's own word, which nobody can check.
pub(super) fn is_self_reported(entry: &Entry) -> bool {
    entry.event().is_none_or(|event| matches!(event.cause, Cause::Input | Cause::Choice { .. }))
}
