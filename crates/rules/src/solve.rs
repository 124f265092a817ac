//! Runs a plan over rows of bytes, for a checker. This is the definition of what a rule means; the
//! engine's [machine](crate::engine) is tested against it.

use inquest_roster::{NodeId, Position};
use smallvec::SmallVec;

use crate::expr::{Env, Slot};
use crate::plan::{Probe, Step};
use crate::rule::{Check, Rule};
use crate::value::read_int;
use crate::{Derivation, MAX_SUPPORT, Support, Tuple};

/// Where rows come from: a log, or the records that an event cites.
pub(crate) trait Source {
    type Rows<'a>: Rows
    where
        Self: 'a;

    /// Valid tuples of the probe's table, in any order, among them all that match.
    fn rows(&self, probe: &Probe, env: &Env) -> Self::Rows<'_>;

    /// Says that `has` is about to be looked up for each of `rows`.
    fn expect(&self, _rows: &Probe, _has: &Probe, _rule: &Rule, _env: &Env) {}

    /// See [`crate::Facts::solves_sums`].
    fn solves_sums(&self) -> bool {
        false
    }
}

pub(crate) trait Rows {
    fn next_row(&mut self) -> Option<Row<'_>>;
}

/// A live tuple, wherever it is kept.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub position: Position,
    pub tuple: &'a Tuple,
}

/// Memory that outlasts one solution. It never affects a result.
#[derive(Clone, Default)]
pub(crate) struct Scratch {
    pub env: Env,
    /// The record of each plain atom, or `UNMATCHED`.
    matched: SmallVec<[Position; 4]>,
}

const UNMATCHED: Position = Position::MAX;

pub(crate) struct Solver<'a, S> {
    pub rule: &'a Rule,
    pub source: &'a S,
    pub scratch: &'a mut Scratch,
    /// Tuples that have just gone. An `every` that needed one then fails without a pass over its group.
    pub gone: &'a [Tuple],
}

/// How one branch of the search ended.
pub(crate) enum Outcome<'a> {
    Solved,
    Failed(&'a Step),
}

impl<'a, S: Source> Solver<'a, S> {
    pub fn new(rule: &'a Rule, me: NodeId, source: &'a S, scratch: &'a mut Scratch) -> Self {
        scratch.env.start(me, &rule.body.constants);
        scratch.matched.clear();
        scratch.matched.resize(rule.body.atoms.len(), UNMATCHED);
        Self { rule, source, scratch, gone: &[] }
    }

    pub fn set_matched(&mut self, place: usize, position: Position) {
        self.scratch.matched[place] = position;
    }

    /// Calls `found` for each solution, with its variables bound.
    pub fn solve(&mut self, plan: &[Step], mut found: impl FnMut(&mut Self)) {
        self.search(plan, &mut |solver, outcome| {
            if matches!(outcome, Outcome::Solved) {
                found(solver);
            }
        });
    }

    /// Calls `ended` at the end of each branch, with the variables bound so far.
    pub fn search(&mut self, plan: &[Step], ended: &mut impl FnMut(&mut Self, Outcome<'_>)) {
        self.descend(plan, MAX_SUPPORT - self.rule.body.atoms.len(), ended);
    }

    /// The records matched so far on a branch that failed.
    pub fn partial_support(&self) -> Support {
        self.scratch.matched.iter().copied().filter(|&position| position != UNMATCHED).collect()
    }

    pub fn head(&self) -> Tuple {
        self.rule.head.tuple(&self.scratch.env)
    }

    pub fn derivation(&mut self) -> Derivation {
        Derivation { tuple: self.head(), rule: self.rule.id, support: self.support() }
    }

    pub fn support(&mut self) -> Support {
        let mut support = Support::from_slice(&self.scratch.matched);
        for filter in &self.rule.body.filters {
            let (rows, has) = match &filter.check {
                Check::Count { rows, .. } => (rows, None),
                Check::Every { rows, has } => (rows, Some(has)),
                _ => continue,
            };
            let mut gathered = Vec::new();
            self.each(rows, |solver, row| {
                let partner = has.and_then(|has| solver.first(has));
                gathered.push((row.tuple.key_only(), row.position, partner));
                true
            });
            gathered.sort_unstable_by(|a, b| a.0.key().cmp(b.0.key()));
            for (_, position, partner) in gathered {
                support.push(position);
                support.extend(partner);
            }
        }
        support
    }

    /// Calls `visit` for each row that matches, with its variables bound, while it returns true.
    #[inline]
    pub fn each(&mut self, probe: &Probe, mut visit: impl FnMut(&mut Self, Row) -> bool) {
        let height = self.scratch.env.height();
        let source = self.source;
        let mut rows = source.rows(probe, &self.scratch.env);
        while let Some(row) = rows.next_row() {
            let go_on = !probe.unify(row.tuple, &mut self.scratch.env) || visit(self, row);
            self.scratch.env.cut(height);
            if !go_on {
                break;
            }
        }
    }

    /// Some record that matches.
    pub fn first(&mut self, probe: &Probe) -> Option<Position> {
        let mut first = None;
        self.each(probe, |_, row| {
            first = Some(row.position);
            false
        });
        first
    }

    /// `room` is how many more records the support may cite. Recurses once for each plain atom.
    fn descend(
        &mut self,
        plan: &[Step],
        mut room: usize,
        ended: &mut impl FnMut(&mut Self, Outcome<'_>),
    ) {
        if let Some(step) = plan.first().filter(|_| !self.gone.is_empty())
            && plan.iter().all(|it| it.probe().is_none())
            && self.lacks_a_partner()
        {
            return ended(self, Outcome::Failed(step));
        }
        for (done, step) in plan.iter().enumerate() {
            let probe = match step {
                Step::Join(probe) => probe,
                Step::Filter { filter, binds } => {
                    let cited = self.run(&self.rule.body.filters[*filter].check, *binds);
                    match cited.and_then(|cited| room.checked_sub(cited)) {
                        Some(left) => room = left,
                        None => return ended(self, Outcome::Failed(step)),
                    }
                    continue;
                }
            };
            let (place, mut any) = (probe.place.unwrap_or_default(), false);
            self.each(probe, |solver, row| {
                any = true;
                solver.set_matched(place, row.position);
                solver.descend(&plan[done + 1..], room, ended);
                true
            });
            self.set_matched(place, UNMATCHED);
            if !any {
                ended(self, Outcome::Failed(step));
            }
            return;
        }
        ended(self, Outcome::Solved);
    }

    /// How many records the filter cites, if it passes.
    pub fn run(&mut self, check: &Check, binds: bool) -> Option<usize> {
        match check {
            Check::Let { .. } | Check::Test { .. } => {
                check.computes(&mut self.scratch.env, binds).then_some(0)
            }
            Check::Not(rows) => self.first(rows).is_none().then_some(0),
            Check::Count { slot, rows, of } => {
                let (count, total) = self.total(rows, *of);
                let value = self.scratch.env.push_int(total?);
                self.scratch.env.settle(*slot, value, binds).then_some(count)
            }
            Check::Every { rows, has } => self.every(rows, has).map(|count| 2 * count),
        }
    }

    pub fn count(&mut self, rows: &Probe) -> usize {
        self.total(rows, None).0
    }

    /// The number of rows, and the value of their `count` or `sum` unless it overflows.
    pub fn total(&mut self, rows: &Probe, of: Option<Slot>) -> (usize, Option<u64>) {
        let (mut count, mut total) = (0, Some(0_u64));
        self.each(rows, |solver, _| {
            let weight = of.map_or(1, |slot| read_int(solver.scratch.env.get(slot)));
            (count, total) = (count + 1, total.and_then(|total| total.checked_add(weight)));
            true
        });
        (count, total)
    }

    /// With all plain atoms matched: whether an `every` has a row whose partner has gone, and that has no other.
    fn lacks_a_partner(&mut self) -> bool {
        let body = &self.rule.body;
        let bound = body.atoms.iter().fold(body.known, |slots, atom| slots | atom.slots());
        body.filters.iter().filter(|it| it.needs & !bound == 0).any(|filter| {
            let Check::Every { rows, has } = &filter.check else { return false };
            let partner = Probe::new(&has.atom, None, bound);
            let rows = Probe::new(&rows.atom, None, bound | has.atom.slots());
            self.gone.iter().filter(|it| it.space() == has.atom.space).any(|gone| {
                let (height, mut lacks) = (self.scratch.env.height(), false);
                if partner.unify(gone, &mut self.scratch.env) {
                    self.each(&rows, |solver, _| {
                        lacks = solver.first(has).is_none();
                        !lacks
                    });
                }
                self.scratch.env.cut(height);
                lacks
            })
        })
    }

    /// The number of rows, if each has its partner.
    fn every(&mut self, rows: &Probe, has: &Probe) -> Option<usize> {
        let (mut count, mut holds) = (0, true);
        self.source.expect(rows, has, self.rule, &self.scratch.env);
        self.each(rows, |solver, _| {
            count += 1;
            holds = solver.first(has).is_some();
            holds
        });
        holds.then_some(count)
    }
}
