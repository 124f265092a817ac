//! Why a key that goes from state to state, as a task does, never got to the asked one.
//!
//! Its changes cite what led to them, and most of that is progress: an input that finished, a worker that took
//! it. So the trail of its last change leads to a cause only if it shows something that went wrong.

use inquest_lookups::RACE_MS;
use inquest_roster::NodeId;
use inquest_rules::explain::Branch;
use inquest_rules::{Pattern, Tuple, Value};
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::Inquiry;
use super::reading::NodeObservation;

impl<'w> Inquiry<'_, 'w> {
    /// None unless the key has had a value in a table that cites, and the rules show nothing else in its way.
    pub fn end_of_attempt(
        &mut self,
        at: usize,
        node: NodeId,
        asked: &Pattern,
        has_matched: bool,
    ) -> Option<(Outcome, Option<usize>)> {
        let keys = asked.keys_only();
        self.program
            .table(keys.table())
            .filter(|it| it.cites && keys.is_exact() && keys != *asked)?;
        let last = self.last(node, &keys, self.scope.to, Some(at)).pop()?;
        (!last.it.stamp.is_found && !last.it.standing).then_some(())?;
        let mut is_under_way = false;
        for rule in self.grounding(&keys).filter(|_| last.it.present) {
            for branch in self.hindrances(rule, node, asked, self.scope.to, Some(at)) {
                match branch {
                    Branch::Holds { rows, negated, .. } => {
                        is_under_way |= !(rows.is_empty() && negated.is_empty())
                    }
                    Branch::Blocked { by } if by.iter().all(|it| it.start.is(&last)) => {}
                    _ => return None,
                }
            }
        }
        let state = self.vertex(last, Some(at));
        let root = self.follow_trail(state, last);
        if is_under_way {
            return Some((Outcome::NotChosen, Some(state)));
        }
        let cause = self.setback(state, root).unwrap_or(state);
        let is_gone = !last.it.present || self.observation(cause).is_some_and(|it| !it.it.present);
        let outcome = if is_gone || has_matched { Outcome::Withdrawn } else { Outcome::Filtered };
        Some((outcome, Some(cause)))
    }

    /// What put a key into a state, if that is news from another table or the same state of another key.
    fn setback(&self, state: usize, root: Option<usize>) -> Option<usize> {
        let triggers = std::iter::successors(Some(state), |&at| self.graph.vertices[at].trigger);
        let trail = triggers
            .take(self.graph.vertices.len())
            .map_while(|at| Some((at, self.observation(at)?)));
        let trail = trail.collect_vec();
        let (_, last) = *trail.first()?;
        let is_prompt = |[(_, new), (_, old)]: &[(usize, NodeObservation); 2]| {
            new.it.seen().ms_since(old.it.seen()) < RACE_MS || !new.has_key_of(old)
        };
        let prompt = &trail[..=trail.array_windows().take_while(|it| is_prompt(it)).count()];
        let is_foreign = |it: &NodeObservation| it.it.tuple.table() != last.it.tuple.table();
        if let Some(place) = prompt.iter().position(|it| is_foreign(&it.1))
            && (place == 1 || !prompt[place].1.it.present)
        {
            return root;
        }
        let is_alike = |it: &NodeObservation| {
            it.it.present && self.state(&it.it.tuple) == self.state(&last.it.tuple)
        };
        prompt.iter().rfind(|it| is_alike(&it.1)).map(|it| it.0)
    }

    /// The first column of a tuple's value.
    pub fn state(&self, tuple: &Tuple) -> Option<Value> {
        let keys = self.program.table(tuple.table())?.columns.iter().filter(|it| it.is_key).count();
        self.program.values(tuple).into_iter().nth(keys)?
    }
}
