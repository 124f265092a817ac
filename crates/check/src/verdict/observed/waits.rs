//! `why-late`: the waits along the triggers, and those of what was held up before.

use super::Inquiry;
use super::reading::Sighting;
use crate::queries::RACE_MS;

/// A wait between two vertices.
pub(super) struct Delay {
    pub from: usize,
    pub to: usize,
    /// The vertex that was held up meanwhile, unless `from` set `to` off.
    pub held: Option<usize>,
}

impl Inquiry<'_, '_> {
    pub fn follow_waits(&mut self, root: usize) {
        let (mut next, mut trail) = (Some(root), Vec::new());
        while let Some(at) = next.filter(|at| !trail.contains(at)) {
            trail.push(at);
            let Some(trigger) = self.graph.vertices[at].trigger else {
                next = self.earlier_attempt(&trail);
                continue;
            };
            self.found.delays.push(Delay { from: trigger, to: at, held: None });
            let mut to = trigger;
            for from in self.longest_holds(at) {
                self.found.delays.push(Delay { from, to, held: Some(at) });
                let cause = self.follow_wait(from);
                self.found.causes.extend(cause);
                to = from;
            }
            next = Some(to);
        }
    }

    /// What was held up on its way to a vertex, unless the trigger had itself been held up for longer.
    fn longest_holds(&self, at: usize) -> Vec<usize> {
        let since = |at| Some(self.observation(*self.found.holds.get(&at)?.last()?)?.it.seen());
        let Some(own) = since(at) else { return Vec::new() };
        let triggers = std::iter::successors(Some(at), |&at| self.graph.vertices[at].trigger);
        let is_longest =
            triggers.take(self.graph.vertices.len()).filter_map(since).all(|it| own <= it);
        if is_longest { self.found.holds[&at].clone() } else { Vec::new() }
    }

    fn follow_wait(&mut self, from: usize) -> Option<usize> {
        let change = self.whole(self.observation(from)?);
        let cause = self.follow_trail(from, change);
        self.found.more_waits |= cause.is_none();
        cause
    }

    /// A change that cites its own key goes on from there. If that was before a trail began, it was
    /// under way and waited. Gives the vertex of that earlier change.
    fn earlier_attempt(&mut self, trail: &[usize]) -> Option<usize> {
        let to = *trail.last()?;
        let began = self.observation(to)?.it.seen();
        let (at, from) = trail.iter().rev().find_map(|&at| {
            let step = self.observation(at).filter(|it| !it.it.stamp.cites.is_empty())?;
            let is_attempt =
                |it: Sighting| it.has_key_of(&step) && began.ms_since(it.it.seen()) >= RACE_MS;
            let mut cited = self.graph.vertices[at].next.iter().copied();
            Some((at, cited.find(|&it| self.observation(it).is_some_and(is_attempt))?))
        })?;
        self.found.delays.push(Delay { from, to, held: Some(at) });
        self.follow_wait(from);
        Some(from)
    }
}
