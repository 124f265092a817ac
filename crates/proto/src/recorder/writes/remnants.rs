//! Gives the inputs and choices again that a node has left after an accepted loss.
//!
//! They go in the block that admits the loss, as far as that has room. The rest follow once the node records,
//! and [`Salvage`](crate::salvage::Salvage) keeps that time a gap.

use std::collections::VecDeque;

use inquest_log::{Entry, Note, Unchanged};
use inquest_roster::Position;
use inquest_rules::Tuple;

use super::note_of;
use crate::Author;
use crate::recorder::reasons::bytes_of;
use crate::recorder::{Moment, Recorder};
use crate::salvage::Reading;

/// How many of the rest are given before the node turns to its other work.
const GIVEN_IN_A_TURN: usize = 4_096;
/// The copies of the operator's reason take at most one part in so many of a block.
const REASONS_SHARE: usize = 32;

#[derive(Default)]
pub(super) struct Remnants {
    /// In the order in which they were first given.
    rest: VecDeque<Tuple>,
    note: Option<Box<Note>>,
    /// How many more can bear the note.
    copies_left: usize,
    /// Whether a liar has written the log. Then a choice stands again only if the rules allow it.
    is_false: bool,
}

impl Recorder {
    /// Gives back those that the rules refuse, in whatever order.
    pub(in crate::recorder) fn admit_loss(
        &mut self,
        now: Moment,
        mut given: Vec<Tuple>,
        (operator, is_false): (Author, bool),
    ) -> Vec<Tuple> {
        self.scribe.date(now.clock);
        self.scribe.has_admitted_loss = self.scribe.append(Entry::Lost) > 0;
        let note = note_of(operator);
        let copies_left = self.scribe.room.block_bytes() / REASONS_SHARE / bytes_of(&note);
        self.writes.remnants =
            Remnants { rest: VecDeque::new(), note: Some(note), copies_left, is_false };
        given.retain(|tuple| !self.end_lost_run(tuple));
        // What allows a choice may have been changed since, and so come after it.
        loop {
            let before = given.len();
            given.retain(|tuple| !(self.has_room_for_remnants() && self.give_remnant(tuple)));
            if given.len() == before {
                break;
            }
        }
        let (mut rest, mut refused) = (VecDeque::from(given), Vec::new());
        while let Some(tuple) = rest.pop_front_if(|_| self.has_room_for_remnants()) {
            self.insist_on_remnant(tuple.clone());
            refused.push(tuple);
        }
        self.trace_writes(!rest.is_empty());
        self.writes.remnants.rest = rest;
        refused
    }

    /// Notes in the block of a total loss what the node has read of its log, so that no part which turns up later
    /// undoes any of that.
    pub(crate) fn note_reading(&mut self, Reading { end, marks }: Reading) {
        let mut is_marked = marks.is_some();
        for mark in marks.into_iter().flatten() {
            is_marked &= self.has_room_for_remnants();
            if is_marked {
                self.log_pieces(&mark);
            }
        }
        self.log_pieces(&Unchanged::read_until(if is_marked { 0 } else { end }));
    }

    /// Whether some have had no room in the block of the loss, and are still to be given.
    pub(crate) fn has_remnants(&self) -> bool {
        !self.writes.remnants.rest.is_empty()
    }

    /// Gives some of those, unless a client has written their keys. After the last, gives where their records end.
    pub(crate) fn give_remnants(&mut self, now: Moment) -> Option<Position> {
        self.keep_time(now);
        let logged_before = self.scribe.block_bytes();
        for _ in 0..GIVEN_IN_A_TURN {
            let has_room = !self.is_halted() && self.has_room();
            let Some(tuple) = self.writes.remnants.rest.pop_front_if(|_| has_room) else { break };
            if !self.has_traced(tuple.key()) {
                self.insist_on_remnant(tuple);
            }
        }
        self.writes
            .pace
            .charge(now.steady, self.scribe.block_bytes().saturating_sub(logged_before));
        self.want(now.steady);
        (!self.has_remnants()).then(|| {
            self.writes.remnants = Remnants::default();
            self.trace_writes(false)
        })
    }

    /// The other half is for the step that passes this, and for a snapshot.
    fn has_room_for_remnants(&self) -> bool {
        self.scribe.block_bytes() < self.scribe.room.block_bytes() / 2
    }

    fn give_remnant(&mut self, tuple: &Tuple) -> bool {
        let is_taken = self.give(tuple, true, self.writes.remnants.note()).is_ok();
        self.writes.remnants.spend(usize::from(is_taken));
        is_taken
    }

    /// If the rules refuse it, it is kept without causes, or else owed.
    fn insist_on_remnant(&mut self, tuple: Tuple) {
        let (note, may_keep) = (self.writes.remnants.note(), !self.writes.remnants.is_false);
        self.writes.remnants.spend(1);
        if self.give_again(&tuple, true, note.clone(), may_keep).is_err() {
            let (first_given, origin) = (Some(self.scribe.time), Some(self.next_origin()));
            let choice = Unchanged { first_given, origin, ..Unchanged::by_client(tuple, true) };
            self.owe(choice, note.unwrap_or_default());
        }
    }
}

impl Remnants {
    fn note(&self) -> Option<Box<Note>> {
        self.note.as_ref().filter(|_| self.copies_left > 0).cloned()
    }

    fn spend(&mut self, copies: usize) {
        self.copies_left = self.copies_left.saturating_sub(copies);
    }
}
