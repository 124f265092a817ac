//! Why the rules give no tuple that matches a pattern: one level of a why-not answer.

use foldhash::HashSet;
use inquest_roster::{NodeId, Position};

use crate::evaluate::Reader;
use crate::expr::Slots;
use crate::plan::{Goal, Plan, Probe, Start, Step};
use crate::rule::{Check, Rule};
use crate::solve::{Outcome, Scratch, Solver, Source};
use crate::{Derivation, Facts, Kind, Pattern, Program, RuleId, Support};

/// What stops one way of deriving a tuple.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Obstacle {
    /// A rule needs a tuple that matches, and there is none.
    Missing(Pattern),
    /// The rule needs the record `by` to be absent.
    Blocked { rule: RuleId, by: Position },
    /// The rule's condition `text` is false of the records `on`.
    Condition { rule: RuleId, text: String, on: Support },
    /// The rules give a tuple that matches, but prefer another for its key.
    Outranked { candidate: Derivation, winner: Derivation },
    /// The rules give this tuple, and the node does not hold it. A send is owed until the next
    /// flush; anything else that is owed at the end of a step is the node's fault.
    Owed(Derivation),
}

impl Program {
    /// Why no matching tuple holds at one instant: an obstacle for each way of deriving one.
    ///
    /// For a choice these are its unmet requirements, so none means that the application could
    /// have made it and did not. Inputs and received messages have none.
    pub fn obstacles<F: Facts>(
        &self,
        me: NodeId,
        pattern: &Pattern,
        facts: &mut F,
    ) -> Result<Vec<Obstacle>, F::Error> {
        let Some(table) = self.table_of(pattern) else { return Ok(Vec::new()) };
        let is_choice = table.kind == Kind::Choice;
        let reader = Reader::new(self, facts);
        let mut scratch = Scratch::default();
        let (mut obstacles, mut solved) = (Vec::new(), Vec::new());
        for rule in self.writers_of(pattern.space) {
            let mut solver = Solver::new(rule, me, &reader, &mut scratch);
            let env = &mut solver.scratch.env;
            let Some(bound) = rule.head.assume(pattern.given(), rule.body.known, env) else {
                continue;
            };
            let height = env.height();
            for (index, plan) in plans(rule, bound).iter().enumerate() {
                solver.search(plan, &mut |solver, outcome| match outcome {
                    Outcome::Solved if is_choice => solved.push(None),
                    Outcome::Solved if index == 0 => solved.push(Some(solver.derivation())),
                    Outcome::Failed(step) if index == 0 || is_near_miss(solver, step) => {
                        self.blame(solver, step, &mut obstacles);
                    }
                    _ => {}
                });
                solver.scratch.env.cut(height);
            }
        }
        if is_choice && !solved.is_empty() {
            obstacles.clear();
        }
        let unheld =
            solved.into_iter().flatten().filter_map(|it| self.unheld(me, pattern, it, &reader));
        let mut seen = HashSet::default();
        let obstacles = unheld.chain(obstacles).filter(|it| seen.insert(it.clone())).collect();
        reader.finish(obstacles)
    }

    fn blame<S: Source>(&self, solver: &mut Solver<S>, step: &Step, into: &mut Vec<Obstacle>) {
        let rule = solver.rule.id;
        let missing = |probe: &Probe, solver: &Solver<S>| {
            let table = self.table_at(probe.atom.space);
            Obstacle::Missing(probe.atom.pattern(table, probe.given, &solver.scratch.env))
        };
        let filter = match step {
            Step::Join(probe) => return into.push(missing(probe, solver)),
            Step::Filter { filter, .. } => &solver.rule.body.filters[*filter],
        };
        let (before, mut on) = (into.len(), solver.partial_support());
        match &filter.check {
            Check::Not(rows) => solver.each(rows, |_, row| {
                into.push(Obstacle::Blocked { rule, by: row.position });
                true
            }),
            Check::Every { rows, has } => solver.each(rows, |solver, _| {
                if solver.first(has).is_none() {
                    into.push(missing(has, solver));
                }
                true
            }),
            Check::Count { rows, .. } => solver.each(rows, |_, counted| {
                on.push(counted.position);
                true
            }),
            Check::Let { .. } | Check::Test { .. } => {}
        }
        if into.len() == before {
            into.push(Obstacle::Condition { rule, text: filter.text.clone(), on });
        }
    }

    /// Why a candidate that matches is not what the node holds, if it is not.
    fn unheld<F: Facts>(
        &self,
        me: NodeId,
        pattern: &Pattern,
        candidate: Derivation,
        reader: &Reader<F>,
    ) -> Option<Obstacle> {
        let key = self.pattern_of_key(candidate.tuple.key())?;
        let winner = self.candidates(me, &key, reader).into_iter().next()?;
        if !pattern.matches(&winner.tuple) {
            return Some(Obstacle::Outranked { candidate, winner });
        }
        let is_held = reader.list(key).iter().any(|(_, held)| pattern.matches(held));
        (!is_held).then_some(Obstacle::Owed(winner))
    }
}

/// The first plan accounts for every way to fail. But if it starts by listing one table, such as a
/// node's links, it cannot name a row that is missing there, such as the link to a peer that does
/// offer the prefix. The others start from the other atoms to find those.
fn plans(rule: &Rule, bound: Slots) -> Vec<Plan> {
    let mut plans = vec![rule.body.plan(bound, Start::Anywhere, Goal::Obstacles)];
    let first = plans[0].iter().find_map(Step::probe);
    if let Some(listed) = first.filter(|probe| !probe.is_exact()).and_then(|probe| probe.place) {
        for (place, atom) in rule.body.atoms.iter().enumerate() {
            if place != listed && atom.given(bound) & atom.key_mask() & 1 == 1 {
                plans.push(rule.body.plan(bound, Start::With(place), Goal::Obstacles));
            }
        }
    }
    plans
}

fn is_near_miss<S: Source>(solver: &Solver<S>, step: &Step) -> bool {
    matches!(step, Step::Join(_)) && !solver.partial_support().is_empty()
}
