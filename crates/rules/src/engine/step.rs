//! How one change spreads.
//!
//! Changes apply one at a time. Just before one, the engine lists the derivations that it will end,
//! and just after, those that it began, and marks their keys. Then it evaluates each marked key
//! afresh, table by table in dependency order. So a key changes at most once in a step, and what it
//! holds never depends on how the state came about. In two common cases the last mark already shows
//! what an evaluation would give; see [`Step::told`].

use std::cell::RefCell;

use inquest_roster::{NodeId, Position};

use super::PREFETCHED_KEYS;
use super::budget::Undo;
use super::code::{Code, SENDS};
use super::fact::{Fact, Row, same};
use super::family::Place;
use super::machine::{Machine, Scratch};
use super::marks::{Derived, Mark, Marks, Seen, Stem, release};
use super::origin::Origin;
use super::size::Size;
use super::spread::{Marker, Phase, write_solution};
use super::store::Store;
use super::trigger::Changes;
use super::values::Values;
use super::word::Word;
use crate::expr::Env;
use crate::{Cause, Event, Program, Support, Tuple};

const MIN_PREFETCHED_STEMS: usize = 4;
/// The buckets of so many stems fit in a core's own cache.
const CACHED_STEMS: usize = 512;
/// An event, its row, and what it takes to undo it.
pub(super) const EVENT_BYTES: usize = size_of::<Event>() + 64;

/// Everything of an engine but its program and its marks.
pub(super) struct State {
    pub me: NodeId,
    pub store: Store,
    pub values: Values,
    pub changes: Changes,
    pub env: RefCell<Env>,
    /// The levels that have marks, one bit each.
    pub dirty: u128,
    pub undo: Undo,
    pub scratch: Box<Scratch>,
    /// For [`Step::best`].
    best: Vec<Word>,
}

/// A step under way.
pub(super) struct Step<'a> {
    pub program: &'a Program,
    pub code: &'a Code,
    pub state: &'a mut State,
    /// By level. While one level is drained, it and those above are left out.
    pub marks: &'a mut [Marks],
    pub out: &'a mut Vec<Event>,
    /// The position of the next event.
    pub next: Position,
}

impl State {
    pub fn new(me: NodeId, store: Store, values: Values) -> Self {
        let (changes, env, undo, best) = Default::default();
        Self { me, store, values, changes, env, dirty: 0, undo, scratch: Scratch::new(me), best }
    }

    #[inline]
    fn machine(&mut self) -> Machine<'_> {
        Machine {
            store: &self.store,
            values: &mut self.values,
            scratch: &mut self.scratch,
            bar: None,
        }
    }
}

impl Step<'_> {
    /// Stores the change that has the next position, and marks the keys that it may change.
    #[inline]
    pub fn apply(
        &mut self,
        space: u8,
        place: Place,
        fact: &mut Fact,
        present: bool,
        origin: Option<Origin>,
    ) {
        fact.set_position(self.next);
        self.next = self.next.saturating_add(1);
        self.state.undo.note(&self.state.store, space, place, fact.row());
        let support = origin.map_or(&[][..], |origin| origin.support);
        let shape = self.state.store.rows(space).shape();
        let values = if present { shape.values_of(fact.row()) } else { &[] };
        let size = Size::of(shape, fact.row().stem.iter().copied(), values.iter().copied());
        let logged = if present { size.given(support.len()) } else { size.retracted() };
        let memory = EVENT_BYTES + size.in_memory() + 2 * size_of_val(support);
        self.state.scratch.meter.take(memory, logged);
        let (uses, new) = (self.code.uses(space), present.then(|| fact.row()));
        if uses.readers.is_empty() {
            return self.state.store.set(space, place, new, origin);
        }
        let mut marker = self.marker();
        let rows = marker.machine.store.rows(space);
        let old = rows.at(place);
        let mut marked = (old.is_some() || uses.is_read_indirectly)
            && marker.spread(&uses.readers, Phase::Before, old, new);
        let old = old.filter(|_| uses.is_read_indirectly).map(|row| {
            let mut old = Fact::default();
            old.set(row.stem, row.peer(), rows.shape().values_of(row));
            old
        });
        self.state.store.set(space, place, new, origin);
        if new.is_some() || old.is_some() {
            marked |=
                self.marker().spread(&uses.readers, Phase::After, new, old.as_ref().map(Fact::row));
        }
        if marked {
            self.state.changes.push(space, fact.row(), present);
        }
    }

    /// Marks for the change that comes next in `changes`.
    #[inline]
    pub fn marker(&mut self) -> Marker<'_> {
        let State { store, values, scratch, dirty, changes, .. } = &mut *self.state;
        let machine = Machine { store, values, scratch, bar: None };
        Marker { machine, code: self.code, marks: self.marks, dirty, change: changes.next() }
    }

    /// Brings the derived tables up to date.
    #[inline]
    pub fn settle(&mut self) {
        while self.state.dirty >> 1 != 0 {
            self.drain(self.state.dirty.ilog2() as usize);
        }
        if self.marks[SENDS].is_empty() {
            self.state.changes.clear();
        }
    }

    /// Makes each marked key of a level hold what the rules give, by peer and then by key.
    pub fn drain(&mut self, level: usize) {
        let Self { program, code, next, .. } = *self;
        let (lower, rest) = self.marks.split_at_mut(level);
        let mut step = Step { program, code, state: self.state, marks: lower, out: self.out, next };
        step.state.dirty &= !(1 << level);
        if step.state.scratch.meter.is_spent() {
            return rest[0].clear();
        }
        rest[0].sort(&step.state.values);
        let Marks { marks, stems, words, is_stale, .. } = &mut rest[0];
        // Sends visit a stem once for each peer. Unless they are many, it stays in the cache.
        if (MIN_PREFETCHED_STEMS..=CACHED_STEMS).contains(&stems.len()) {
            stems.chunks(PREFETCHED_KEYS).for_each(|stems| step.prefetch(stems.iter(), words));
        }
        let (mut done, mut expected, mut best) = (0, 0, std::mem::take(&mut step.state.best));
        let mut fact = Fact::default();
        for run in marks.chunk_by(|a, b| (a.stem, a.peer) == (b.stem, b.peer)) {
            if done >= expected && stems.len() > CACHED_STEMS {
                expected = marks.len().min(done + 2 * PREFETCHED_KEYS);
                step.prefetch(
                    marks[done..expected].iter().map(|it| &stems[it.stem as usize]),
                    words,
                );
            }
            done += run.len();
            let stem = &stems[run[0].stem as usize];
            fact.set(stem.words(words), run[0].peer, &[]);
            let told = if *is_stale { Seen::SOMETHING } else { step.told(run, level, next) };
            let derived = match told {
                Seen::SOMETHING => step.best(stem.space(), fact.row(), &mut best),
                seen => Marks::began(words, seen),
            };
            if step.state.scratch.meter.is_spent() {
                break;
            }
            step.revise(stem.space(), &mut fact, run, *is_stale, derived);
        }
        release(&mut best);
        step.state.best = best;
        self.next = step.next;
        rest[0].clear();
    }

    /// The best derivation of a key, or of the whole of a choice. It is kept in `words`.
    pub fn best<'w>(
        &mut self,
        space: u8,
        key: Row,
        words: &'w mut Vec<Word>,
    ) -> Option<Derived<'w>> {
        words.clear();
        let mut machine = self.state.machine();
        for rule in self.program.writers[usize::from(space)].iter().map(|&id| self.code.rule(id)) {
            if rule.needs & !machine.store.filled != 0 {
                continue;
            }
            machine.start(rule);
            if !rule.head.unify(key, &mut machine.scratch.registers) {
                continue;
            }
            Derived::read(words).inspect(|best| machine.raise_bar(rule, best.values));
            machine.solve(rule, &rule.by_key, &mut |machine| {
                if Derived::read(words)
                    .is_none_or(|it| machine.rank(rule, it.values, it.origin).is_lt())
                {
                    words.clear();
                    write_solution(machine, rule, words);
                    machine.raise_bar(rule, &words[1..]);
                    if !rule.gathers.is_empty() {
                        machine.gather(rule, words);
                        let support = words.len() - 1 - rule.values.len();
                        words[0] = Derived::header(rule.id, rule.values.len(), support);
                    }
                }
            });
        }
        Derived::read(words)
    }

    /// What the marks on a key say that it now holds. The level's first event has position `first`.
    ///
    /// A send with a telling mark has at most one derivation, so the last mark shows whether it has
    /// one. A derivation of any other key leaves a mark only if it is at least as good as the one
    /// held. So if just one has begun, and nothing has changed since, it is the best.
    #[inline]
    fn told(&self, marks: &[Mark], level: usize, first: Position) -> Seen {
        let (last, earlier) = marks.split_last().expect("a marked key has a mark");
        let is_best = || {
            last.seen != Seen::ENDED
                && earlier.iter().all(|mark| mark.seen == Seen::ENDED)
                && self.state.changes.position(last) == first.wrapping_sub(1)
        };
        if level == SENDS || is_best() { last.seen } else { Seen::SOMETHING }
    }

    /// Makes the key in `fact` hold its `best` derivation. If its session was opened in this tick, a
    /// send that stands is repeated.
    #[inline]
    fn revise(
        &mut self,
        space: u8,
        fact: &mut Fact,
        marks: &[Mark],
        is_stale: bool,
        best: Option<Derived>,
    ) {
        let (rows, peer) = (self.state.store.rows(space), marks[0].peer);
        let place = rows.place_of(fact.row());
        let old = rows.at(place);
        let (rule, stands) = match (best, old) {
            (None, None) => return,
            (None, Some(old)) => (rows.origin(old).rule, false),
            (Some(best), None) => (best.origin.rule, false),
            (Some(Derived { values, origin }), Some(old)) => {
                let held = rows.origin(old);
                let stands = (held.rule, held.support.len()) == (origin.rule, origin.support.len())
                    && same(origin.support.iter().copied(), held.support)
                    && self
                        .state
                        .values
                        .order_all(values.iter().copied(), rows.shape().values_of(old))
                        .is_eq();
                (origin.rule, stands)
            }
        };
        let opened = (stands && space % 2 == 1).then(|| self.state.changes.open(peer)).flatten();
        if stands && opened.is_none() {
            return;
        }
        let values = best.map_or(&[][..], |best| best.values);
        fact.set_values(values);
        let (replaces, origin) = (old.map(|row| row.position()), best.map(|best| best.origin));
        let new = origin.map(|origin| (fact.row(), origin));
        let trigger = opened.unwrap_or_else(|| self.trigger(marks, is_stale, rows, new, old));
        let support = support(origin.map_or(&[], |origin| origin.support));
        let cause = Cause::Rule { rule, trigger, support, replaces };
        let event =
            self.out.push_mut(Event { tuple: Tuple::EMPTY, present: best.is_some(), cause });
        rows.shape().write(fact.row().stem, peer, values, &self.state.values, &mut event.tuple);
        self.apply(space, place, fact, best.is_some(), origin);
    }

    fn prefetch<'s>(&mut self, stems: impl Iterator<Item = &'s Stem>, words: &[Word]) {
        stems.for_each(|stem| self.state.store.expect(stem.space(), stem.words(words)));
        self.state.store.prefetch();
    }
}

#[inline]
pub(super) fn support(positions: &[Position]) -> Support {
    match *positions {
        [] => Support::new(),
        [a] => Support::from_buf_and_len([a, 0, 0], 1),
        [a, b] => Support::from_buf_and_len([a, b, 0], 2),
        _ => Support::from_slice(positions),
    }
}
