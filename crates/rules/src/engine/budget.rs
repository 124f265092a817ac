//! Bounds the work of steps, and takes back those that go past the bound.
//!
//! A rule can give the product of whole tables, so one small change may call for more than any
//! machine has. Steps that keep within their budget give exactly what they would give without one.

use super::Engine;
use super::code::SENDS;
use super::fact::{Fact, Row};
use super::family::Place;
use super::marks::{Extent, release};
use super::origin::Origin;
use super::store::Store;
use super::word::Word;
use crate::RuleId;

/// A budget allows joins to visit one row for this many of its bytes.
const BYTES_PER_VISIT: usize = 8;

/// What steps may take. Once any part is spent, no visits are left.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// Bytes, for their events and for the keys that wait to be evaluated or sent.
    pub memory: usize,
    /// Rows that joins may visit.
    pub visits: usize,
    /// Bytes of a block, by [`Event::logged_bytes`](crate::Event::logged_bytes), with their sends.
    pub logged: usize,
}

/// A point in an attempt to go back to.
#[derive(Clone, Copy)]
pub(super) struct Savepoint {
    sends: Extent,
    changes: usize,
}

/// What each key held before each change since [`Engine::begin`].
#[derive(Default)]
pub(super) struct Undo {
    /// How far the pending sends went then. None outside an attempt.
    sends: Option<Extent>,
    changes: Vec<Before>,
    /// For each change: the stem, and then the position, values and support of any old row.
    words: Vec<Word>,
}

struct Before {
    space: u8,
    peer: u16,
    stood: bool,
    rule: RuleId,
    start: usize,
}

impl Engine {
    /// From now on, steps may take `budget` in all. One that goes past that stops short, with events
    /// that are wrong. The engine is then of no use, unless it can [roll back](Self::roll_back).
    pub fn limit(&mut self, budget: Budget) {
        self.state.scratch.meter = budget;
    }

    /// What is left of it.
    pub fn budget(&self) -> Budget {
        self.state.scratch.meter
    }

    pub fn is_over_budget(&self) -> bool {
        self.state.scratch.meter.is_spent()
    }

    /// Whether, since [`Self::begin`], an `every` has had more rows than one record can cite.
    pub fn has_met_wide_group(&self) -> bool {
        self.state.scratch.has_met_wide_group
    }

    /// Starts inputs, choices or receives that can be taken back, up to [`Self::commit`].
    pub fn begin(&mut self, budget: Budget) {
        self.tidy();
        self.limit(budget);
        self.note_joins();
        self.state.scratch.has_met_wide_group = false;
        self.state.undo.sends = Some(self.marks[SENDS].extent());
    }

    /// Keeps all since [`Self::begin`], and lifts the limit.
    #[inline]
    pub fn commit(&mut self) {
        let Undo { sends, changes, words } = &mut self.state.undo;
        *sends = None;
        release(changes);
        release(words);
        self.limit(Budget::UNLIMITED);
    }

    /// Goes back to the state at [`Self::begin`], and lifts the limit.
    pub fn roll_back(&mut self) {
        let sends = self.state.undo.sends.expect("an attempt has begun");
        self.undo_to(Savepoint { sends, changes: 0 });
        self.commit();
    }

    pub(super) fn savepoint(&self) -> Savepoint {
        assert!(self.state.undo.is_open(), "an attempt has begun");
        Savepoint { sends: self.marks[SENDS].extent(), changes: self.state.undo.changes.len() }
    }

    pub(super) fn undo_to(&mut self, savepoint: Savepoint) {
        let (Undo { changes, words, .. }, store) = (&mut self.state.undo, &mut self.state.store);
        self.marks[SENDS].truncate(savepoint.sends);
        let (mut fact, mut end) = (Fact::default(), words.len());
        for before in changes.drain(savepoint.changes..).rev() {
            let shape = *store.rows(before.space).shape();
            let (stem, old) = words[before.start..end].split_at(shape.stem());
            end = before.start;
            let mut origin = None;
            fact.set(stem, before.peer, &[]);
            if before.stood {
                let (values, support) = old[1..].split_at(shape.values());
                fact.set_values(values);
                fact.set_position(old[0]);
                origin = shape.is_derived().then_some(Origin { rule: before.rule, support });
            }
            let place = store.rows(before.space).place_of(fact.row());
            store.set(before.space, place, before.stood.then(|| fact.row()), origin);
        }
        words.truncate(end);
    }
}

impl Budget {
    pub const UNLIMITED: Self = Self::of(usize::MAX);

    /// So many bytes of memory, and the visits that go with them.
    pub const fn of(memory: usize) -> Self {
        Self { memory, visits: memory / BYTES_PER_VISIT, logged: usize::MAX }
    }

    #[inline(always)]
    pub(super) fn is_spent(&self) -> bool {
        self.visits == 0
    }

    /// Whether one more row may be visited.
    #[inline(always)]
    pub(super) fn visit(&mut self) -> bool {
        self.visits = self.visits.saturating_sub(1);
        self.visits > 0
    }

    #[inline(always)]
    pub(super) fn take(&mut self, memory: usize, logged: usize) {
        match self.memory.checked_sub(memory).zip(self.logged.checked_sub(logged)) {
            Some(left) => (self.memory, self.logged) = left,
            None => self.visits = 0,
        }
    }
}

impl Undo {
    pub fn is_open(&self) -> bool {
        self.sends.is_some()
    }

    /// Before `key`, which is at `place`, changes.
    #[inline(always)]
    pub fn note(&mut self, store: &Store, space: u8, place: Place, key: Row) {
        if !self.is_open() {
            return;
        }
        let (rows, start) = (store.rows(space), self.words.len());
        let mut before = Before { space, peer: key.peer(), stood: false, rule: RuleId(0), start };
        key.stem.iter().for_each(|&word| self.words.push(word));
        if let Some(old) = rows.at(place) {
            before.stood = true;
            self.words.push(old.position());
            rows.shape().values_of(old).iter().for_each(|&word| self.words.push(word));
            if rows.shape().is_derived() {
                let Origin { rule, support } = rows.origin(old);
                before.rule = rule;
                support.iter().for_each(|&position| self.words.push(position));
            }
        }
        self.changes.push(before);
    }
}
