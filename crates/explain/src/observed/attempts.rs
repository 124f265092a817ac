//! Why a key that goes from state to state, as a task does, never got to the asked one.
//!
//! Its changes cite what led to them, and most of that is progress: an input that finished, a worker that took
//! it. So the trail of its last change leads to a cause only if it shows something that went wrong.

use foldhash::HashSet;
use inquest_lookups::RACE_MS;
use inquest_roster::NodeId;
use inquest_rules::explain::Branch;
use inquest_rules::{Pattern, Tuple, Value};
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::Inquiry;
use super::absences::Obstacle;
use super::reading::NodeObservation;

impl<'w> Inquiry<'_, 'w> {
    /// None unless the key has had a value in a table that cites, and the rules show nothing else in its way.
    pub fn end_of_attempt(
        &mut self,
        at: usize,
        node: NodeId,
        asked: &Pattern,
        has_matched: bool,
    ) -> Option<Vec<Obstacle>> {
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
                    Branch::Blocked { by } if by.iter().any(|it| it.start.is(&last)) => {}
                    _ => return None,
                }
            }
        }
        let state = self.vertex(last, Some(at));
        let root = self.follow_trail(state, last);
        if is_under_way {
            return Some(vec![(Outcome::NotChosen, Some(state))]);
        }
        let cause = self.setback(state, root).unwrap_or(state);
        let is_gone = !last.it.present || self.observation(cause).is_some_and(|it| !it.it.present);
        let outcome = if is_gone || has_matched { Outcome::Withdrawn } else { Outcome::Filtered };
        let causes = [Some(cause)].into_iter().chain(self.further_setbacks(state));
        Some(causes.map(|cause| (outcome, cause)).collect())
    }

    /// The causes of all else that keeps a key in its `state`, such as each input that has failed too.
    fn further_setbacks(&mut self, state: usize) -> Vec<Option<usize>> {
        let (mut open, mut met, mut causes) = (vec![state], HashSet::default(), Vec::new());
        while let Some(at) = open.pop() {
            let own = self.observation(at).filter(|it| it.it.present && met.insert(at));
            let Some(own) = own.filter(|_| self.has_room(at)) else { continue };
            for block in self.blocks_beside(at, own) {
                let vertex = self.vertex(block, Some(at));
                let account = self.account_for_change(block, block.it.seen(), &[block], vertex);
                let is_peer = |it: &NodeObservation| it.it.tuple.table() == own.it.tuple.table();
                let Some(input) = account.trigger.filter(is_peer) else {
                    causes.push(self.cause_of_obstacle(at, block));
                    continue;
                };
                self.link(vertex, account, block.it.seen());
                let next = self.vertex(input, Some(vertex));
                if self.graph.vertices[at].trigger != Some(next) && !met.contains(&next) {
                    let root = self.follow_trail(next, input);
                    causes.push(self.setback(next, root).or(Some(next)));
                }
                open.push(next);
            }
        }
        causes
    }

    /// What keeps a key from another state, beside the one that it is in.
    fn blocks_beside(&mut self, at: usize, own: NodeObservation) -> Vec<NodeObservation<'w>> {
        let Some(key) = self.program.pattern_of_key(own.it.tuple.key()) else { return Vec::new() };
        let rules = self.grounding(&key);
        let branches =
            rules.flat_map(|it| self.hindrances(it, own.node, &key, self.scope.to, Some(at)));
        let blocks = branches.flat_map(|it| match it {
            Branch::Blocked { by } if by.iter().any(|it| it.start.is(&own)) => by,
            _ => Vec::new(),
        });
        blocks.map(|it| it.start).filter(|it| !it.is(&own)).collect()
    }

    /// `why`: if a rule says that the root's state needs no cause, the key's progress up to then is none.
    pub fn end_at_setback(&mut self) -> Option<()> {
        let root = self.graph.root?;
        let change = self.observation(root).filter(|it| !it.it.stamp.cites.is_empty())?;
        // A key is put away in the state that it had.
        let at = if change.it.present { root } else { self.graph.vertices[root].trigger? };
        let state = self.observation(at).filter(|it| it.has_key_of(&change) && it.it.present)?;
        let origins = self.rules(state.it.tuple.table()).filter(|it| it.1.is_origin());
        let mut states = origins.filter_map(|it| self.program.state_of(it.1));
        states.find(|it| it.matches(&state.it.tuple))?;
        let end = self.follow_trail(at, state);
        let found = vec![self.setback(at, end).unwrap_or(at)];
        let last = self.found.bursts.first_mut();
        last.into_iter().chain(&mut self.found.net_change).for_each(|it| it.1 = found.clone());
        self.found.causes = found;
        Some(())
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
