//! What holds of the graph as a whole: connection, root causes and the outcome of a why-not.

use inquest_log::Entry;
use inquest_roster::NodeId;
use inquest_rules::Cause;
use itertools::Itertools;

use super::graph::{Body, Graph, Id, Trust};
use crate::Subject;
use crate::answer::Outcome;

impl Graph<'_> {
    /// "Connected": a true event that only a false step cites is authentic, but not a cause.
    pub fn demand_connection(&mut self) {
        let mut connected = vec![false; self.vertices.len()];
        let mut queue: Vec<_> = self.root.iter().chain(&self.starts).copied().collect();
        while let Some(at) = queue.pop() {
            if !std::mem::replace(&mut connected[at], true) && self.is_verified(at) {
                queue.extend(&self.vertices[at].next);
            }
        }
        for (vertex, _) in self.vertices.iter_mut().zip(connected).filter(|(_, linked)| !linked) {
            let reason = "authentic, but only steps that are not verified link it to the question";
            vertex.trust.lower_to(Trust::unverified(reason));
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
        for start in self.ranked_obstacles().map(|(_, at)| at).chain(self.root) {
            let chain = std::iter::successors(Some(start), |&at| self.vertices[at].trigger);
            path.extend(chain.take_while(|&at| !std::mem::replace(&mut seen[at], true)));
        }
        path
    }

    /// What set the change off or stood in its way, among `trigger_paths`.
    pub fn root_causes(&self, trigger_paths: &[usize]) -> Vec<usize> {
        let is_cause = |&at: &usize| {
            let vertex = &self.vertices[at];
            match (&vertex.id, &vertex.body) {
                (_, Body::Step(step)) => step.standing || is_self_reported(&step.record.entry),
                (Id::InFlight(..), _) => true,
                (Id::Absent(..), _) => self.root != Some(at) || vertex.next.is_empty(),
                _ => false,
            }
        };
        trigger_paths.iter().copied().filter(|&at| self.is_verified(at)).filter(is_cause).collect()
    }

    pub fn outcome(&self) -> Option<Outcome> {
        if !matches!(self.question.subject, Subject::WhyNot { .. } | Subject::WhyStill { .. }) {
            return None;
        }
        let trusted = |&(outcome, at): &(Outcome, usize)| {
            matches!(outcome, Outcome::NeverSent | Outcome::Happened) || self.is_verified(at)
        };
        let doubted =
            !self.gaps.is_empty() || (0..self.vertices.len()).any(|at| !self.is_verified(at));
        let not_given =
            self.unsearched.map_or(Outcome::NeverOriginated, |_| Outcome::NotOriginated);
        Some(match self.ranked_obstacles().find(trusted).map(|(outcome, _)| outcome) {
            // That nobody originated it is known only if everybody was heard.
            None | Some(Outcome::NeverOriginated) if doubted => Outcome::Unknown,
            Some(Outcome::NeverOriginated) => not_given,
            Some(outcome) => outcome,
            None if self.vertices.iter().any(|vertex| vertex.note.is_some()) => Outcome::Filtered,
            None => not_given,
        })
    }

    /// Whatever kept back something that existed comes first. Inputs that were never given are
    /// everywhere in a why-not, so they count only if nothing did.
    fn ranked_obstacles(&self) -> impl Iterator<Item = (Outcome, usize)> {
        // While a prefix flaps, the last route can go in the wake of the last announcement. Then
        // the retraction of that announcement is what keeps it away.
        let mut obstacles = self.obstacles.iter();
        let removal =
            obstacles.find(|&&(o, at)| o == Outcome::Withdrawn && self.vertices[at].depth <= 1);
        let triggers =
            std::iter::successors(removal.map(|&(_, at)| at), |&at| self.vertices[at].trigger);
        let origin = triggers.take(self.vertices.len()).last();
        let undoes_origin = move |at| {
            origin.is_some_and(|origin| {
                origin != at && self.key_of(origin).is_some_and(|key| Some(key) == self.key_of(at))
            })
        };
        let rank = move |&(outcome, at): &(Outcome, usize)| match outcome {
            Outcome::NeverOriginated => 3,
            Outcome::Withdrawn if undoes_origin(at) => 0,
            Outcome::Withdrawn if self.vertices[at].depth > 1 => 2,
            Outcome::Withdrawn => 1,
            _ => 0,
        };
        let kept_back = self.obstacles.iter().any(|obstacle| rank(obstacle) <= 1);
        let worst = if kept_back { 1 } else { 3 };
        self.obstacles.iter().copied().filter(move |o| rank(o) <= worst).sorted_by_key(rank)
    }

    fn key_of(&self, at: usize) -> Option<(NodeId, &[u8])> {
        let Body::Step(step) = self.vertices[at].body else { return None };
        Some((self.vertices[at].id.node(), step.record.entry.event()?.tuple.key()))
    }

    fn is_verified(&self, at: usize) -> bool {
        self.vertices[at].trust == Trust::Verified
    }
}

/// For each vertex, whether it is on a circle of `edges` or can be reached from one.
fn under_circles<'a>(count: usize, edges: impl Fn(usize) -> &'a [usize]) -> Vec<bool> {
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
