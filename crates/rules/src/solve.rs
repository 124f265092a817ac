//! Runs a plan over some rows. This is the only place that says what a rule means.

use std::hash::BuildHasher;

use foldhash::HashMap;
use inquest_roster::short::Short;
use inquest_roster::{NodeId, Position};

use crate::expr::Env;
use crate::plan::{Probe, Step};
use crate::row::Row;
use crate::rule::{Check, Rule};
use crate::{Derivation, MAX_SUPPORT, Support, Tuple};

/// In a group larger than this, `every` remembers what it found missing.
const SMALL_GROUP: usize = 32;
const MAX_REMEMBERED_GROUPS: usize = 4096;

/// Where rows come from: the engine's tables, a log, or the records that an event cites.
pub(crate) trait Source {
    type Rows<'a>: Rows
    where
        Self: 'a;

    /// Valid tuples of the probe's table, in any order, among them all that match.
    fn rows(&self, probe: &Probe, env: &Env) -> Self::Rows<'_>;

    /// How many rows have the probe's index columns, if that is known without reading them.
    fn size(&self, _probe: &Probe, _env: &Env) -> Option<Size> {
        None
    }

    /// The row under a key. Only a source that knows sizes is asked.
    fn get(&self, _key: &[u8]) -> Option<Row<'_>> {
        None
    }

    /// Says that `has` is about to be looked up for each of `rows`.
    fn expect(&self, _rows: &Probe, _has: &Probe, _rule: &Rule, _env: &Env) {}
}

pub(crate) trait Rows {
    fn next_row(&mut self) -> Option<Row<'_>>;
}

pub(crate) struct Size {
    pub rows: usize,
    pub is_exact: bool,
}

/// Memory that outlasts one solution. It never affects a result.
#[derive(Default)]
pub(crate) struct Scratch {
    pub env: Env,
    /// The record of each plain atom, or `UNMATCHED`.
    matched: Vec<Position>,
    /// For large groups, the keys that failed an `every` when it last ran. While one of them
    /// still fails there is no need to read the group, so filling it takes linear time.
    suspects: HashMap<u64, Vec<Tuple>>,
}

const UNMATCHED: Position = Position::MAX;

pub(crate) struct Solver<'a, S> {
    pub rule: &'a Rule,
    pub source: &'a S,
    pub scratch: &'a mut Scratch,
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
        Self { rule, source, scratch }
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

    /// The part of a solution's support that tells it from the rule's other solutions.
    pub fn plain_support(&self) -> &[Position] {
        &self.scratch.matched
    }

    /// The records matched so far on a branch that failed.
    pub fn partial_support(&self) -> Support {
        self.scratch.matched.iter().copied().filter(|&position| position != UNMATCHED).collect()
    }

    pub fn head(&self) -> Tuple {
        self.rule.head.tuple(&self.scratch.env)
    }

    pub fn head_key(&self) -> Tuple {
        self.rule.head.key(&self.scratch.env)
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
                gathered.push((row.key(), row.position, partner));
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
            let go_on = !probe.unify(row, &mut self.scratch.env) || visit(self, row);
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
    fn run(&mut self, check: &Check, binds: bool) -> Option<usize> {
        match check {
            Check::Let { .. } | Check::Test { .. } => {
                check.computes(&mut self.scratch.env, binds).then_some(0)
            }
            Check::Not(rows) => self.first(rows).is_none().then_some(0),
            Check::Count { slot, rows } => {
                let count = self.count(rows);
                let value = self.scratch.env.push_int(count as u64);
                self.scratch.env.settle(*slot, value, binds).then_some(count)
            }
            Check::Every { rows, has } => self.every(rows, has).map(|count| 2 * count),
        }
    }

    pub fn count(&mut self, rows: &Probe) -> usize {
        if rows.takes_whole_group()
            && let Some(Size { rows, is_exact: true }) = self.source.size(rows, &self.scratch.env)
        {
            return rows;
        }
        let mut count = 0;
        self.each(rows, |_, _| {
            count += 1;
            true
        });
        count
    }

    /// The number of rows, if each has its partner.
    fn every(&mut self, rows: &Probe, has: &Probe) -> Option<usize> {
        let size = self.source.size(rows, &self.scratch.env);
        let group = size.filter(|size| size.rows > SMALL_GROUP).map(|_| self.group_id(rows));
        let remembered = group.and_then(|group| self.scratch.suspects.remove(&group));
        let mut suspects = remembered.unwrap_or_default();
        while suspects.pop_if(|key| !self.still_fails(key, rows, has)).is_some() {}

        let (mut count, mut holds) = (0, suspects.is_empty());
        if holds {
            self.source.expect(rows, has, self.rule, &self.scratch.env);
            self.each(rows, |solver, row| {
                count += 1;
                if solver.first(has).is_none() {
                    holds = false;
                    suspects.extend(group.map(|_| row.key()));
                }
                holds || group.is_some()
            });
        }
        if let Some(group) = group.filter(|_| !holds) {
            if self.scratch.suspects.len() >= MAX_REMEMBERED_GROUPS {
                self.scratch.suspects.clear();
            }
            self.scratch.suspects.insert(group, suspects);
        }
        holds.then_some(count)
    }

    /// Two groups may share an id, because a suspect is checked in full before it counts.
    fn group_id(&self, rows: &Probe) -> u64 {
        let mut columns = Short::new();
        rows.atom.project(rows.given, &self.scratch.env, &mut columns);
        self.scratch.suspects.hasher().hash_one((self.rule.id, columns))
    }

    fn still_fails(&mut self, key: &Tuple, rows: &Probe, has: &Probe) -> bool {
        let (source, height) = (self.source, self.scratch.env.height());
        let row = source.get(key.key()).filter(|row| row.stem[0] == rows.atom.space);
        let is_member = row.is_some_and(|row| rows.unify(row, &mut self.scratch.env));
        let fails = is_member && self.first(has).is_none();
        self.scratch.env.cut(height);
        fails
    }
}
