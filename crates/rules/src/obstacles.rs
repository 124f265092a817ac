//! Why the rules give no tuple that matches a pattern: one level of a why-not answer.

mod furthest;
mod premises;
mod ways;

use std::cmp::Ordering;

use foldhash::HashSet;
use inquest_roster::{NodeId, Position};

pub use self::premises::Needs;
pub use self::ways::Way;
use crate::evaluate::Reader;
use crate::expr::{Env, Expr, Slots};
use crate::plan::{Goal, Plan, Probe, Start, Step};
use crate::rule::{Check, Filter, Rule};
use crate::solve::{Outcome, Scratch, Solver, Source};
use crate::value::read_int;
use crate::{Derivation, Facts, Kind, MAX_SUPPORT, Pattern, Program, RuleId, Support, Value};

/// What stops one way of deriving a tuple.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Obstacle {
    /// A rule needs a tuple that matches, and there is none.
    Missing(Pattern),
    /// The same for an input or a choice, where the rule has the thing that it would pass on. Only
    /// [`Program::ways`] tells this from `Missing`.
    Unmet(Pattern),
    /// A count wants more tuples that match than there are. Only [`Program::ways`] gives this, for
    /// a table that no rule writes.
    TooFew(Pattern),
    /// The rule needs the record `by` to be absent.
    Blocked { rule: RuleId, by: Position },
    /// The rule's condition `text` is false of the records `on`, which give it these `values`. If it
    /// compares two numbers, `order` is that of its left side to its right one.
    Condition {
        rule: RuleId,
        text: String,
        on: Support,
        values: Vec<(String, Value)>,
        order: Option<Ordering>,
    },
    /// With the count or the `every` in `text`, the rule would cite too many records.
    TooWide { rule: RuleId, text: String },
    /// The rules give a tuple that matches, but prefer another for its key.
    Outranked { candidate: Derivation, winner: Derivation },
    /// The rules give this tuple, and the node does not hold it. A send is owed until the next
    /// flush; anything else that is owed at the end of a step is the node's fault.
    Owed(Derivation),
}

impl Program {
    /// Why no matching tuple holds at one instant: the first obstacle of each way of deriving one.
    ///
    /// Where a count is too low, they include what keeps more tuples from being counted.
    ///
    /// For a choice these are its unmet requirements, so none means that the application could
    /// have made it and did not. Inputs and received messages have none.
    pub fn obstacles<F: Facts>(
        &self,
        me: NodeId,
        pattern: &Pattern,
        facts: &mut F,
    ) -> Result<Vec<Obstacle>, F::Error> {
        let reader = Reader::new(self, facts);
        let (mut obstacles, mut short) = (Vec::new(), Vec::new());
        let search = |pattern: &Pattern, into: &mut Vec<_>, short: &mut Vec<_>| {
            for way in self.search(me, pattern, &reader, false) {
                into.extend(way.obstacles);
                short.extend(way.short);
            }
        };
        search(pattern, &mut obstacles, &mut short);
        let mut searched = HashSet::default();
        while let Some(counted) = short.pop() {
            if !searched.insert(counted.clone()) {
                continue;
            }
            if self.table_at(counted.space()).kind == Kind::Derived {
                search(&counted, &mut obstacles, &mut short);
            } else if reader.list(counted.clone()).is_empty() {
                obstacles.push(Obstacle::Missing(counted));
            }
        }
        let mut seen = HashSet::default();
        obstacles.retain(|obstacle| seen.insert(obstacle.clone()));
        reader.finish(obstacles)
    }

    /// The ways that give nothing that is held. Unless it `goes_on`, each stops at its first obstacle.
    fn search<F: Facts>(
        &self,
        me: NodeId,
        pattern: &Pattern,
        reader: &Reader<F>,
        goes_on: bool,
    ) -> Vec<Way> {
        let Some(table) = self.table_of(pattern) else { return Vec::new() };
        let mut scratch = Scratch::default();
        let (mut failed, mut candidates, mut allowed) = (Vec::new(), Vec::new(), None);
        for rule in self.writers_of(pattern.space()) {
            let mut solver = Solver::new(rule, me, reader, &mut scratch);
            let env = &mut solver.scratch.env;
            let Some(bound) = rule.suppose(pattern, env) else {
                continue;
            };
            for (index, plan) in plans(rule, bound).iter().enumerate() {
                solver.search(plan, &mut |solver, outcome| match outcome {
                    Outcome::Solved if table.kind == Kind::Choice => {
                        allowed = Some(Way::new(rule.id, bound, solver.partial_support()));
                    }
                    Outcome::Solved if index == 0 => candidates.push((solver.derivation(), bound)),
                    Outcome::Failed(step) if index == 0 || is_near_miss(solver, step) => {
                        let mut way = Way::new(rule.id, bound, solver.partial_support());
                        self.note_failure(solver, plan, step, &mut way);
                        if goes_on {
                            self.go_on(solver, plan, step, &mut way);
                        }
                        failed.push(way);
                    }
                    _ => {}
                });
            }
        }
        if let Some(allowed) = allowed {
            return vec![allowed];
        }
        let unheld = candidates.into_iter().filter_map(|(candidate, bound)| {
            let way = Way::new(candidate.rule, bound, candidate.support.clone());
            Some(Way { obstacles: vec![self.unheld(me, pattern, candidate, reader)?], ..way })
        });
        unheld.chain(failed).collect()
    }

    fn note_failure<S: Source>(
        &self,
        solver: &mut Solver<S>,
        plan: &[Step],
        step: &Step,
        way: &mut Way,
    ) {
        way.obstacles.extend(self.blame(solver, step));
        // The other checks can be run again only if none was left out.
        if !way.is_partial && !way.is_too_wide() {
            let counts = short_counts(solver, plan, step);
            way.short.extend(counts.into_iter().map(|rows| self.wanted(rows, &solver.scratch.env)));
        }
    }

    pub(crate) fn wanted(&self, probe: &Probe, env: &Env) -> Pattern {
        probe.atom.pattern(self.table_at(probe.atom.space), probe.given, env)
    }

    fn blame<S: Source>(&self, solver: &mut Solver<S>, step: &Step) -> Vec<Obstacle> {
        let rule = solver.rule.id;
        let missing =
            |probe, solver: &Solver<S>| Obstacle::Missing(self.wanted(probe, &solver.scratch.env));
        let (filter, binds) = match step {
            Step::Join(probe) => return vec![missing(probe, solver)],
            Step::Filter { filter, binds } => (&solver.rule.body.filters[*filter], *binds),
        };
        if is_too_wide(solver, &filter.check, binds) {
            let limit = format!("within the limit of {MAX_SUPPORT} causes for one record");
            return vec![Obstacle::TooWide { rule, text: format!("{}, {limit}", filter.text) }];
        }
        let (mut into, mut on) = (Vec::new(), solver.partial_support());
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
        if into.is_empty() {
            let values = values_in(solver, filter, binds);
            let order = (!binds).then(|| order_in(solver, &filter.check)).flatten();
            into.push(Obstacle::Condition { rule, text: filter.text.clone(), on, values, order });
        }
        into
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
        let winner = self.candidates(me, &key, &[], reader).into_iter().next()?;
        if !pattern.matches(&winner.tuple) {
            return Some(Obstacle::Outranked { candidate, winner });
        }
        let is_held = reader.list(key).iter().any(|(_, held)| pattern.matches(held));
        (!is_held).then_some(Obstacle::Owed(winner))
    }
}

/// The values on which a filter has failed, by name.
fn values_in<S: Source>(
    solver: &mut Solver<S>,
    filter: &Filter,
    binds: bool,
) -> Vec<(String, Value)> {
    let known = filter.variables.iter().filter(|it| !binds || filter.needs >> it.1 & 1 == 1);
    let mut values = Vec::from_iter(known.filter_map(|(name, slot, ty)| {
        Some((name.clone(), Value::decode(*ty, solver.scratch.env.get(*slot))?))
    }));
    if let Check::Count { rows, of, .. } = &filter.check {
        let name = if of.is_some() { "sum" } else { "count" };
        values.extend(solver.total(rows, *of).1.map(|total| (name.to_owned(), Value::Int(total))));
    }
    values
}

fn order_in<S: Source>(solver: &mut Solver<S>, check: &Check) -> Option<Ordering> {
    let env = &mut solver.scratch.env;
    let mut number = |side: &Expr| side.eval(env).map(|it| read_int(env.at(it)));
    let sides = match check {
        Check::Test { left, right, .. } => [number(left), number(right)],
        Check::Let { slot, value } => [number(value), number(&Expr::Slot(*slot))],
        Check::Count { slot, rows, of } => [number(&Expr::Slot(*slot)), solver.total(rows, *of).1],
        Check::Not(_) | Check::Every { .. } => return None,
    };
    Some(sides[0]?.cmp(&sides[1]?))
}

/// Whether a check that has stopped a rule did so for its size, or would once it passed.
fn is_too_wide<S: Source>(solver: &mut Solver<S>, check: &Check, binds: bool) -> bool {
    let cited = match check {
        Check::Count { rows, .. } => solver.count(rows),
        Check::Every { rows, .. } => 2 * solver.count(rows),
        _ => return false,
    };
    // One that passes was too much together with the others.
    cited + solver.rule.body.atoms.len() > MAX_SUPPORT || solver.run(check, binds).is_some()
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

/// The counts on the way to the `failed` step that would pass it if they were higher. A condition can
/// be any arithmetic, so this tries some higher numbers.
fn short_counts<'a, S: Source>(
    solver: &mut Solver<'a, S>,
    plan: &[Step],
    failed: &Step,
) -> Vec<&'a Probe> {
    let end = end_of(plan, failed);
    let filters = &solver.rule.body.filters;
    let check = |step: &Step| match *step {
        Step::Filter { filter, binds } => Some((&filters[filter].check, binds)),
        Step::Join(_) => None,
    };
    let Some((failed, _)) = check(failed) else { return Vec::new() };
    let checks: Vec<_> = plan[..end].iter().filter_map(check).collect();
    let mut short = Vec::new();
    for (at, &(check, binds)) in checks.iter().enumerate() {
        let Check::Count { slot, rows, of } = check else { continue };
        let (Some(count), later) = (solver.total(rows, *of).1, &checks[at + 1..]) else { continue };
        let passes = |more: u64| {
            let mut env = solver.scratch.env.clone();
            let higher = env.push_int(count.saturating_add(more));
            env.settle(*slot, higher, true)
                && later.iter().all(|(check, binds)| check.computes(&mut env, *binds))
        };
        let is_short = match failed {
            Check::Let { .. } | Check::Test { .. } => {
                binds
                    && (1..64)
                        .chain((6..if of.is_some() { 64 } else { 20 }).map(|bit| 1 << bit))
                        .any(passes)
            }
            _ => later.is_empty() && !binds && count < read_int(solver.scratch.env.get(*slot)),
        };
        short.extend(is_short.then_some(rows));
    }
    short
}

/// How many steps of a plan lead up to one of them, and include it.
fn end_of(plan: &[Step], last: &Step) -> usize {
    plan.iter().position(|step| std::ptr::eq(step, last)).map_or(0, |at| at + 1)
}

fn is_near_miss<S: Source>(solver: &Solver<S>, step: &Step) -> bool {
    matches!(step, Step::Join(_)) && !solver.partial_support().is_empty()
}
