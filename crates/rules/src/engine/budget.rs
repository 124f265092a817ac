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

/// What is left of a budget. Once either part is spent, no rows are left.
#[derive(Clone, Copy)]
pub(super) struct Meter {
    bytes: usize,
    rows: usize,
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
    /// From now on, steps may take about `bytes` in all, for their events and for the keys that wait
    /// to be evaluated or sent. One that goes past that stops short, with events that are wrong. The
    /// engine is then of no use, unless it can [roll back](Self::roll_back).
    pub fn limit(&mut self, bytes: usize) {
        self.state.scratch.meter = Meter::of(bytes);
    }

    pub fn is_over_budget(&self) -> bool {
        self.state.scratch.meter.is_spent()
    }

    /// Starts inputs, choices or receives that can be taken back, up to [`Self::commit`].
    pub fn begin(&mut self, bytes: usize) {
        self.tidy();
        self.limit(bytes);
        self.state.undo.sends = Some(self.marks[SENDS].extent());
    }

    /// Keeps all since [`Self::begin`], and lifts the limit.
    #[inline]
    pub fn commit(&mut self) {
        let Undo { sends, changes, words } = &mut self.state.undo;
        *sends = None;
        release(changes);
        release(words);
        self.limit(usize::MAX);
    }

    /// Goes back to the state at [`Self::begin`], and lifts the limit.
    pub fn roll_back(&mut self) {
        let (Undo { sends, changes, words }, store) = (&mut self.state.undo, &mut self.state.store);
        self.marks[SENDS].truncate(sends.expect("an attempt has begun"));
        let (mut fact, mut end) = (Fact::default(), words.len());
        for before in changes.iter().rev() {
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
        self.commit();
    }
}

impl Meter {
    pub fn of(bytes: usize) -> Self {
        Self { bytes, rows: bytes / BYTES_PER_VISIT }
    }

    #[inline(always)]
    pub fn is_spent(&self) -> bool {
        self.rows == 0
    }

    /// Whether one more row may be visited.
    #[inline(always)]
    pub fn visit(&mut self) -> bool {
        self.rows = self.rows.saturating_sub(1);
        self.rows > 0
    }

    #[inline(always)]
    pub fn take(&mut self, bytes: usize) {
        match self.bytes.checked_sub(bytes) {
            Some(left) => self.bytes = left,
            None => self.rows = 0,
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
