//! `why-late`: the waits along the triggers, and those of what was held up before.

use inquest_log::Key;
use inquest_lookups::{Observation, RACE_MS};
use inquest_proof::Id;
use inquest_roster::NodeId;
use inquest_rules::Pattern;
use inquest_sealed::answer::Basis;

use super::Inquiry;
use super::reading::NodeObservation;
use super::trials::share;

/// How many later changes of a key are passed over, back to the one that is explained.
const MAX_PASSED: usize = 16;

/// A wait between two vertices.
pub(super) struct Delay {
    pub from: usize,
    pub to: usize,
    /// The vertex that was held up meanwhile, unless `from` set `to` off.
    pub held: Option<usize>,
}

impl<'w> Inquiry<'_, 'w> {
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
        // Nothing says since when a change was due if nothing that was seen set it off.
        let basis = trail.last().and_then(|end| self.found.bases.get(end));
        self.found.more_waits |= matches!(basis, Some((Basis::Unprompted | Basis::Unexplained, _)));
        self.admit_last_ground(&trail);
    }

    /// Without a window, nothing says whether the ground that came last was awaited. So where nothing else took
    /// time, the answer must not say that nothing did.
    fn admit_last_ground(&mut self, trail: &[usize]) -> Option<()> {
        let [root, cause] = [trail.first()?, trail.last()?].map(|&at| self.observation(at));
        let (root, began) = (root?, cause?.it.seen());
        (self.scope.is_instant() && root.it.seen().ms_since(began) < RACE_MS).then_some(())?;
        let supports = trail.iter().filter_map(|at| self.found.supports.get(at));
        let carriers = supports.flat_map(|it| it.carriers(self.program));
        let ready = carriers.filter(|it| {
            !it.it.stamp.is_found
                && share(self.program, &root.it.tuple, &it.it.tuple).contains(&true)
        });
        let since =
            ready.map(|it| it.it.seen()).filter(|&it| began.ms_since(it) >= RACE_MS).max()?;
        self.previous(root).is_none_or(|it| it.it.seen() < since).then_some(())?;
        self.graph.note_last_input(since);
        self.found.more_waits = true;
        Some(())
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
        let (at, attempt) = trail.iter().rev().find_map(|&at| {
            let mut step = self.observation(at)?;
            loop {
                step = self.goes_on_from(step)?;
                if began.ms_since(step.it.seen()) >= RACE_MS {
                    return Some((at, step));
                } else if self
                    .graph
                    .index_of(&Id::Record(step.node, step.it.position))
                    .is_some_and(|it| trail.contains(&it))
                {
                    return None;
                }
            }
        })?;
        let from = self.vertex(attempt, Some(at));
        self.found.delays.push(Delay { from, to, held: Some(at) });
        self.follow_wait(from);
        Some(from)
    }

    /// The previous change of a key, if this one cites it.
    fn goes_on_from(&mut self, change: NodeObservation<'w>) -> Option<NodeObservation<'w>> {
        change.it.stamp.cites.iter().find(|it| is_own_key(change, it))?;
        self.previous(change)
    }

    /// The change to explain, if that is not the window's `last`. A question that names a value is about when
    /// that came. Any other is about the work of a key that has only been put away since, as a task is.
    pub fn late_change(
        &mut self,
        last: NodeObservation<'w>,
        asked: &Pattern,
    ) -> Option<NodeObservation<'w>> {
        let has_value = asked.keys_only() != *asked && !asked.address();
        let cites = self.program.table(asked.table())?.cites;
        (has_value || cites).then_some(())?;
        let from = if self.scope.is_instant() { self.scope.cutoff() } else { self.scope.from };
        let (mut change, mut states) = (last, Vec::new());
        for _ in 0..MAX_PASSED {
            let Observation { tuple, present, before, stamp, .. } = change.it;
            let comes = *present
                && asked.matches(tuple)
                && (!cites || before.as_ref().is_none_or(|it| !asked.matches(it)));
            if has_value && comes {
                return Some(change);
            }
            let previous =
                self.previous(change).filter(|it| it.it.seen() >= from && before.is_some());
            let is_prompt = previous.is_some_and(|it| stamp.seen.ms_since(it.it.seen()) < RACE_MS);
            let is_idle =
                stamp.cites.iter().all(|it| is_prompt && !present && is_own_key(change, it));
            if !has_value && !is_idle {
                states.retain(|it| *it != self.state(tuple));
                return (states.len() == 1 || states.is_empty() && !last.it.present)
                    .then_some(change);
            }
            states.extend(Some(self.state(tuple)).filter(|it| *present && !states.contains(it)));
            change = previous?;
        }
        None
    }
}

fn is_own_key(change: NodeObservation, (node, key): &(NodeId, Key)) -> bool {
    *node == change.node && key[..] == *change.it.tuple.key()
}
