//! Which root causes have passed their test. `docs/causes.md` says what that is.
//!
//! Besides the marked ones, these are untested: an absence whose grounds all stood, with the edits since the tuple
//! last came; a change that was undone or replaced, or whose tuple a condition would refuse anyway; and a
//! backup that the key never held. The searches only nominate, and the passes here alone say what is tested.

use foldhash::HashSet;
use inquest_proof::{Body, Id};
use inquest_rules::explain::Claim;
use inquest_sealed::answer::Basis;

use super::Inquiry;

impl Inquiry<'_, '_> {
    /// An effect has passed if no link on the way to it is a guess. Each comes after its trigger.
    pub fn test_effects(&mut self) {
        let guesses = HashSet::from_iter(self.found.guesses.iter().copied());
        for at in 0..self.graph.vertices.len() {
            let is_sure = !guesses.contains(&at)
                && self.found.bases.get(&at).is_none_or(|it| it.0 != Basis::Possible);
            let trigger = self.graph.vertices[at].trigger;
            self.graph.vertices[at].tested =
                is_sure && trigger.is_none_or(|it| self.graph.vertices[it].tested);
        }
    }

    /// Beside a gap, what keeps a tuple away or holds it up may be over, if its feed has been blind since. And a change
    /// that was undone may have left no trace.
    fn doubt_obstacles(&mut self) {
        let is_absence = |it: usize| matches!(self.graph.vertices[it].body, Body::Absence);
        if self.graph.gaps.is_empty() || !self.graph.root.is_some_and(is_absence) {
            return;
        }
        for at in self.found.causes.clone() {
            let is_undone = self.was_undone(at, self.scope.to) == Some(true);
            self.found.failed.extend(is_undone.then_some(at));
        }
        let vertices = self.graph.vertices.iter().enumerate();
        let edges = vertices.flat_map(|(at, it)| it.next.iter().map(move |&next| (at, next)));
        for (at, next) in Vec::from_iter(edges) {
            let (Some(obstacle), to) = (self.observation(next), self.scope.to) else { continue };
            let doubts =
                self.quietly(|this| this.rely_on([obstacle], (obstacle.node, &[]), to, None)).1;
            self.found.unproven.extend((!doubts.is_empty()).then_some((at, next)));
        }
    }

    /// Whether the trigger of a vertex no longer stood at the window's end. That does not count if the feed cites
    /// it, or if its own effects ended it, as the end of a session does the leak that closed it.
    fn has_lifted_trigger(&mut self, at: usize) -> Option<bool> {
        let basis = self.found.bases.get(&at).filter(|it| it.0 != Basis::Cited);
        let trigger = basis.and(self.graph.vertices[at].trigger)?;
        let (effect, cause) = (self.observation(at)?, self.observation(trigger)?);
        let (key, to) = (self.program.pattern_of_key(cause.it.tuple.key())?, self.scope.to);
        let now = self.aside(|this| this.last(cause.node, &key, to, None)).pop()?;
        let [then, value] = [cause, now].map(|it| it.it.present.then_some(&it.it.tuple));
        (now.it.position > cause.it.position && value != then).then_some(())?;
        // A further value of a ground may do what the first did.
        let mut rules =
            self.rules(effect.it.tuple.table()).filter(|it| it.1.claim == Claim::RestsOn);
        let is_ground = rules.any(|it| it.1.reads(key.table(), cause.node != effect.node));
        let is_lifted = !is_ground || then.is_none() || value == cause.it.before.as_ref();
        Some(is_lifted && !self.follows_from(trigger, now))
    }

    /// Whether each trail from an absence to a `cause` has a trigger that was lifted.
    pub fn was_lifted_under(&mut self, absence: usize, cause: usize) -> bool {
        let mut trails = Vec::new();
        for &start in &self.graph.vertices[absence].next {
            let trail = std::iter::successors(Some(start), |&at| self.graph.vertices[at].trigger);
            let trail = Vec::from_iter(trail.take(self.graph.vertices.len()));
            trails
                .extend(trail.iter().position(|&at| at == cause).map(|end| trail[..end].to_vec()));
        }
        let is_lifted =
            |trail: &Vec<usize>| trail.iter().any(|&at| self.has_lifted_trigger(at) == Some(true));
        !trails.is_empty() && trails.iter().all(is_lifted)
    }

    /// An obstacle is one that stood at the time asked about.
    fn doubt_lifted(&mut self) {
        let is_absent = |it: usize| matches!(self.graph.vertices[it].id, Id::Absent(..));
        if self.graph.root.is_some_and(is_absent) {
            for at in 0..self.graph.vertices.len() {
                let is_lifted = self.has_lifted_trigger(at) == Some(true);
                let trigger = self.graph.vertices[at].trigger.filter(|_| is_lifted);
                self.found.unproven.extend(trigger.map(|it| (at, it)));
            }
        }
    }

    /// The vertices through which no cause passes: only time speaks for their triggers, or a gap hides those.
    pub fn guesses(&self) -> HashSet<usize> {
        let unknown = self.found.bases.iter().filter(|it| it.1.0 == Basis::Unknown).map(|it| it.0);
        self.found.guesses.iter().chain(unknown).copied().collect()
    }

    /// A cause has passed if it needs no cause itself, and if links that are no guesses lead to it.
    pub fn test_causes(&mut self) {
        self.doubt_obstacles();
        self.doubt_lifted();
        let found = &self.found;
        let guesses = self.guesses();
        let starts = self.graph.starts.iter().filter(|it| !found.passing.contains(it));
        let mut open = Vec::from_iter(self.graph.root.iter().chain(starts).copied());
        let mut reached = HashSet::from_iter(open.iter().copied());
        while let Some(at) = open.pop() {
            let next = self.graph.vertices[at].next.iter().filter(|_| !guesses.contains(&at));
            let next = next.filter(|&&next| !found.unproven.contains(&(at, next)));
            open.extend(next.filter(|&&it| reached.insert(it)));
        }
        let is_open = |at: &usize| match found.bases.get(at).map(|it| it.0) {
            Some(Basis::Unexplained) => found.outlived.iter().all(|it| it.0 != *at),
            // An origin is a cause, whatever set it off.
            Some(Basis::Unprompted) => !self.expects_trigger(found.bases[at].1),
            Some(Basis::Possible | Basis::Unknown) => true,
            _ => found.failed.contains(at),
        };
        for at in Vec::from_iter(reached.into_iter().filter(|at| !is_open(at))) {
            self.graph.vertices[at].tested = true;
        }
    }
}
