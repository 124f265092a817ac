//! What the rules give on somebody else's state, found top-down.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use foldhash::HashMap;
use inquest_roster::{NodeId, Position};

use crate::expr::Env;
use crate::plan::{Goal, Probe, Start};
use crate::rule::{Occurrence, Role, Rule};
use crate::solve::{Row, Rows, Scratch, Solver, Source};
use crate::{Derivation, Event, Kind, Pattern, Program, Tuple};

/// When an `every` ranges over more rows than this, their partners are listed in one lookup.
const FEW_LOOKUPS: usize = 16;

/// One evaluation may pass over this many rows, and so many more for each that it has read.
const FREE_ROWS: usize = 1 << 20;
const PASSES_PER_ROW: usize = 8;

/// A node's state at one instant.
///
/// All that an evaluation reads comes through here, so an implementation bounds the work by
/// returning an error.
pub trait Facts {
    type Error;

    /// The live tuples that match, in key order. The rules ignore any that are invalid.
    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Self::Error>;

    /// The same, for a plain atom of a rule. A row left out here can only lose a derivation,
    /// whereas one that is negated or counted can make a false one.
    fn joining(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Self::Error> {
        self.matching(pattern)
    }

    /// The rules are about to pass over so many rows that they have been given, perhaps not for the
    /// first time.
    fn pass_over(&mut self, _rows: usize) -> Result<(), Self::Error> {
        Ok(())
    }

    /// The error, if any, with which to end a join that grows much faster than what it reads.
    fn too_costly(&self) -> Option<Self::Error> {
        None
    }

    /// Whether a key such as `N + 1` may be solved for `N`, in place of trying every row. That gives the same
    /// candidates by other lookups, for which evidence and older proofs may lack the pages.
    fn solves_sums(&self) -> bool {
        false
    }
}

impl Program {
    /// Every candidate for the derived or outgoing keys that match, by key and then best first. The
    /// first for a key is what a correct node holds. The pattern's value columns are ignored.
    ///
    /// It looks one level down: the derived tuples that the rules read come from `facts`.
    pub fn evaluate<F: Facts>(
        &self,
        me: NodeId,
        pattern: &Pattern,
        facts: &mut F,
    ) -> Result<Vec<Derivation>, F::Error> {
        self.evaluate_without(me, pattern, &[], facts)
    }

    /// The same. It reads less if an `every` fails for want of one of some tuples that have `gone`.
    pub fn evaluate_without<F: Facts>(
        &self,
        me: NodeId,
        pattern: &Pattern,
        gone: &[Tuple],
        facts: &mut F,
    ) -> Result<Vec<Derivation>, F::Error> {
        let reader = Reader::new(self, facts);
        let candidates = self.candidates(me, pattern, gone, &reader);
        reader.finish(candidates)
    }

    /// Brings the `candidates` for one key up to date after a change, at a cost that goes by that alone. The change
    /// is an event at a position, and the position of the row that it ended. None unless it names the key, and only
    /// plain atoms read it.
    pub fn amend<F: Facts>(
        &self,
        (me, key): (NodeId, &Pattern),
        mut candidates: Vec<Derivation>,
        (change, position, ended): (&Event, Position, Option<Position>),
        facts: &mut F,
    ) -> Result<Option<Vec<Derivation>>, F::Error> {
        let rule_of = |it: &Occurrence| &self.rules[usize::from(it.rule.0)];
        let readers = self.readers.get(usize::from(change.tuple.space())).into_iter().flatten();
        let seeds =
            readers.filter(|it| rule_of(it).head.space == key.space()).map(|it| match it.role {
                Role::Plain(place) if it.names_key && !rule_of(it).body.gathers() => {
                    Some((it, place))
                }
                _ => None,
            });
        let table = self.table_of(key).filter(|it| it.kind != Kind::Choice && key.is_exact());
        let Some((table, seeds)) = table.zip(seeds.collect::<Option<Vec<_>>>()) else {
            return Ok(None);
        };
        candidates.retain(|it| ended.is_none_or(|ended| !it.support.contains(&ended)));
        let (reader, mut scratch) = (Reader::new(self, facts), Scratch::default());
        let has_come = change.present && self.validate(&change.tuple, true).is_ok();
        for (seed, place) in seeds.into_iter().filter(|_| has_come) {
            let mut solver = Solver::new(rule_of(seed), me, &reader, &mut scratch);
            if !seed.seed.unify(&change.tuple, &mut solver.scratch.env) {
                continue;
            }
            solver.set_matched(place, position);
            solver.solve(&seed.plan, |solver| {
                let new = solver.derivation();
                if key.matches_key(new.tuple.key())
                    && let Err(at) = candidates.binary_search_by(|it| table.rank(it, &new))
                {
                    candidates.insert(at, new);
                }
            });
        }
        reader.finish(Some(candidates))
    }

    /// Whether `one` wins over `other`, a candidate for the same key.
    pub fn outranks(&self, one: &Derivation, other: &Derivation) -> bool {
        self.table(one.tuple.table()).is_some_and(|table| table.rank(one, other).is_lt())
    }

    /// What made `winner` better than `runner_up`, such as "cost" or "path length".
    pub fn decided_by(&self, winner: &Derivation, runner_up: &Derivation) -> String {
        let preferred = self.table(winner.tuple.table()).and_then(|table| {
            let (preference, _) = table.deciding(winner.tuple.value(), runner_up.tuple.value())?;
            let name = table.columns[preference.column].name.replace('_', " ");
            Some(if preference.by_length { name + " length" } else { name })
        });
        preferred.unwrap_or_else(|| {
            let tie_break = match (winner.tuple == runner_up.tuple, winner.rule == runner_up.rule) {
                (false, _) => "the order of values",
                (true, false) => "the order of rules",
                (true, true) => "age",
            };
            tie_break.to_owned()
        })
    }

    pub(crate) fn candidates(
        &self,
        me: NodeId,
        pattern: &Pattern,
        gone: &[Tuple],
        source: &impl Source,
    ) -> Vec<Derivation> {
        let mut candidates = Vec::new();
        let Some(table) = self.table_of(pattern).filter(|table| table.kind != Kind::Choice) else {
            return candidates;
        };
        let mut scratch = Scratch::default();
        for rule in self.writers_of(pattern.space()) {
            let mut solver = Solver { gone, ..Solver::new(rule, me, source, &mut scratch) };
            let key = pattern.given().take(table.key_columns);
            let Some(bound) = rule.head.assume(key, rule.body.known, &mut solver.scratch.env)
            else {
                continue;
            };
            let solved = match source.solves_sums() {
                true => rule.body.solve_sums(bound, &mut solver.scratch.env),
                false => Some(bound),
            };
            let Some(solved) = solved else { continue };
            let own_plan = (!pattern.is_exact() || solved != bound)
                .then(|| rule.body.plan(solved, Start::Anywhere, Goal::Log));
            let plan = own_plan.as_ref().unwrap_or(&rule.by_key_in_log);
            solver.solve(plan, |solver| candidates.push(solver.derivation()));
        }
        candidates.sort_by(|a, b| a.tuple.key().cmp(b.tuple.key()).then_with(|| table.rank(a, b)));
        candidates
    }
}

/// Gives [`Facts`] to the solver, asking for each pattern once. After an error it gives no rows,
/// and [`Self::finish`] discards the result.
pub(crate) struct Reader<'a, F: Facts> {
    program: &'a Program,
    facts: RefCell<Result<&'a mut F, F::Error>>,
    answers: RefCell<HashMap<(Pattern, bool), Listing>>,
    /// A listing that answers the exact lookups within its pattern.
    wide: RefCell<Option<(Pattern, Listing)>>,
    rows_left: Cell<usize>,
}

type Listing = Rc<[(Position, Tuple)]>;

pub(crate) struct Listed {
    listing: Listing,
    unread: Range<usize>,
}

impl<'a, F: Facts> Reader<'a, F> {
    pub fn new(program: &'a Program, facts: &'a mut F) -> Self {
        let (answers, wide) = Default::default();
        Self {
            program,
            facts: RefCell::new(Ok(facts)),
            answers,
            wide,
            rows_left: Cell::new(FREE_ROWS),
        }
    }

    pub fn finish<T>(self, result: T) -> Result<T, F::Error> {
        self.facts.into_inner().map(|_| result)
    }

    pub fn list(&self, pattern: Pattern) -> Listing {
        self.list_as(pattern, false)
    }

    fn list_as(&self, pattern: Pattern, is_plain: bool) -> Listing {
        let mut answers = self.answers.borrow_mut();
        let answer = answers.entry((pattern, is_plain));
        answer.or_insert_with_key(|(pattern, _)| self.ask(pattern, is_plain).into()).clone()
    }

    fn ask(&self, pattern: &Pattern, is_plain: bool) -> Vec<(Position, Tuple)> {
        let mut state = self.facts.borrow_mut();
        let Ok(facts) = &mut *state else { return Vec::new() };
        let rows = if is_plain { facts.joining(pattern) } else { facts.matching(pattern) };
        let mut rows = rows.unwrap_or_else(|error| {
            *state = Err(error);
            Vec::new()
        });
        rows.retain(|(_, row)| pattern.matches(row) && self.program.validate(row, true).is_ok());
        self.rows_left.update(|left| left.saturating_add(PASSES_PER_ROW * (1 + rows.len())));
        rows
    }

    /// Whether the solver may go on to pass over that many rows.
    fn spend(&self, rows: usize) -> bool {
        self.rows_left.update(|left| left.saturating_sub(rows));
        let mut state = self.facts.borrow_mut();
        if let Ok(Err(error)) = state.as_mut().map(|facts| facts.pass_over(rows)) {
            *state = Err(error);
        }
        if self.rows_left.get() == 0
            && let Some(error) = state.as_ref().ok().and_then(|facts| facts.too_costly())
        {
            *state = Err(error);
        }
        state.is_ok()
    }

    fn pattern(&self, probe: &Probe, given: u32, env: &Env) -> Pattern {
        let table = self.program.table_at(probe.atom.space);
        probe.atom.pattern(table, given & probe.atom.key_mask(), env)
    }

    fn within_wide(&self, pattern: &Pattern) -> Option<Listed> {
        let wide = self.wide.borrow();
        let (wide_pattern, listing) = wide.as_ref()?;
        let key = pattern.exact_key().filter(|key| wide_pattern.matches_key(key))?;
        let found = listing.binary_search_by(|(_, row)| row.key().cmp(key));
        Some(Listed { listing: listing.clone(), unread: found.map_or(0..0, |at| at..at + 1) })
    }
}

impl<F: Facts> Source for Reader<'_, F> {
    type Rows<'a>
        = Listed
    where
        Self: 'a;

    fn rows(&self, probe: &Probe, env: &Env) -> Listed {
        let pattern = self.pattern(probe, probe.given, env);
        self.within_wide(&pattern).unwrap_or_else(|| {
            let listing = self.list_as(pattern, probe.place.is_some());
            let end = if self.spend(listing.len()) { listing.len() } else { 0 };
            Listed { unread: 0..end, listing }
        })
    }

    fn solves_sums(&self) -> bool {
        self.facts.borrow().as_ref().is_ok_and(|facts| facts.solves_sums())
    }

    fn expect(&self, rows: &Probe, has: &Probe, rule: &Rule, env: &Env) {
        if !has.atom.is_message && self.rows(rows, env).unread.len() > FEW_LOOKUPS {
            let pattern = self.pattern(has, has.atom.given(!rule.body.locals), env);
            *self.wide.borrow_mut() = Some((pattern.clone(), self.list(pattern)));
        }
    }
}

impl Rows for Listed {
    fn next_row(&mut self) -> Option<Row<'_>> {
        self.unread
            .next()
            .map(|at| Row { position: self.listing[at].0, tuple: &self.listing[at].1 })
    }
}
