//! Where only a clock keeps a tuple away, the cause is what did so until the deadline passed.

use inquest_lookups::rise;
use inquest_roster::NodeId;
use inquest_rules::explain::{Branch, Explanation, Observations};
use inquest_rules::{Pattern, Tuple, Value};
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::Inquiry;
use super::reading::{Lifetime, NodeObservation};

/// One key has another value than was seen.
struct SetBack<'a, 'w, O> {
    seen: &'a mut O,
    clock: NodeObservation<'w>,
    value: &'a Tuple,
}

impl<'w> Inquiry<'_, 'w> {
    /// For a tuple that never stood. None unless one of the rows that conditions have `failed` on is a clock.
    pub fn missed_deadline(
        &mut self,
        at: usize,
        node: NodeId,
        asked: &Pattern,
        failed: &[Lifetime<'w>],
    ) -> Option<Vec<(Outcome, Option<usize>)>> {
        // A number that belongs to the tuple, such as its limit, is no clock.
        let (program, own) = (self.program, self.program.pattern_values(asked));
        let is_own = |it: &NodeObservation| {
            program
                .values(&it.it.tuple)
                .iter()
                .any(|it| it.is_some() && own.contains(it) && !matches!(it, Some(Value::Int(_))))
        };
        let clocks = failed.iter().map(|it| it.start).filter(|it| !is_own(it));
        let clocks = clocks.filter(|&it| self.has_risen_twice(it));
        let clocks =
            clocks.collect_vec().into_iter().cartesian_product(self.grounding(asked).collect_vec());
        let passed = clocks.filter_map(|(clock, rule)| {
            Some((self.crossing(at, (node, rule, asked), clock)?, rule))
        });
        let (tick, rule) = passed.max_by_key(|it| it.0.order())?;
        let (mut causes, mut was_due, to) = (Vec::new(), false, self.scope.to);
        for branch in self.hindrances(rule, node, asked, tick.it.seen().minus_ms(1), Some(at)) {
            match branch {
                Branch::Holds { .. } => was_due = true,
                Branch::Blocked { by } => causes.extend(by.iter().map(|it| it.start)),
                // A clock that jumps over all the time that there was is the cause itself.
                Branch::Fails { on } if on.iter().any(|it| it.start.has_key_of(&tick)) => {
                    return None;
                }
                Branch::Fails { on } => causes.extend(on.iter().map(|it| it.start)),
                Branch::Lacks { node, pattern, .. } => {
                    let came = self.standing(node, &pattern.keys_only(), to).into_iter();
                    causes
                        .extend(came.map(|it| it.start).filter(|it| pattern.matches(&it.it.tuple)));
                }
                Branch::TooLarge => return None,
            }
        }
        let mut note = format!("its time ran out at {}", tick.it.seen());
        let mut obstacles = Vec::new();
        if was_due {
            note += ", and until then it had all its grounds";
            obstacles.push((Outcome::NotChosen, Some(at)));
        }
        for cause in causes.into_iter().filter(|_| !was_due) {
            let cause = self.whole(cause);
            obstacles.push((Outcome::Filtered, self.cause_of(at, cause)));
        }
        obstacles.first()?;
        self.graph.vertices[at].add_note(note);
        Some(obstacles)
    }

    fn has_risen_twice(&mut self, row: NodeObservation<'w>) -> bool {
        let program = self.program;
        let rises = |it: &NodeObservation| {
            it.it.before.as_ref().is_some_and(|old| rise(program, old, &it.it.tuple).is_some())
        };
        let last = self.whole(row);
        rises(&last) && self.previous(last).as_ref().is_some_and(rises)
    }

    /// The tick since which no value of a clock would have passed a rule's conditions.
    fn crossing(
        &mut self,
        at: usize,
        (node, rule, asked): (NodeId, &Explanation, &Pattern),
        clock: NodeObservation<'w>,
    ) -> Option<NodeObservation<'w>> {
        let (ticks, mut last) = (self.history(at, clock), None);
        self.search(node, self.scope.to, Some(at), |program, seen| {
            let fails_on_it = |it: &Branch<Lifetime>| {
                matches!(it, Branch::Fails { on } if on.iter().any(|it| it.start.is(&clock)))
            };
            last = ticks.iter().rposition(|tick| {
                let seen = &mut SetBack { seen, clock, value: &tick.it.tuple };
                tick.it.present && !program.hindrances(rule, node, asked, seen).iter().any(fails_on_it)
            });
            Vec::new()
        });
        ticks.get(last? + 1).copied()
    }
}

impl<'w, O: Observations<Row = Lifetime<'w>>> Observations for SetBack<'_, 'w, O> {
    type Row = Lifetime<'w>;

    fn rows(&mut self, node: NodeId, keys: &Pattern, changed: bool) -> Vec<(Lifetime<'w>, Tuple)> {
        let mut rows = self.seen.rows(node, keys, changed);
        for (_, tuple) in rows.iter_mut().filter(|it| it.0.start.is(&self.clock)) {
            tuple.clone_from(self.value);
        }
        rows
    }

    fn blockers(&mut self, node: NodeId, pattern: &Pattern) -> Vec<Lifetime<'w>> {
        self.seen.blockers(node, pattern)
    }
}
