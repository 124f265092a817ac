//! What rows and events take in a log, so that a node can refuse what it could not store.
//!
//! A key counts twice, since the index repeats it. The figures are for data that does not compress.

use inquest_roster::NodeId;

use super::Engine;
use super::code::SENDS;
use super::fact::Shape;
use super::step::EVENT_BYTES;
use super::word::{self, Word};
use crate::{Cause, Event, Table};

/// A record's position and first causes, beyond what sorting saves on its key.
const RECORD_BYTES: usize = 4;
const SHORT_SUPPORT: usize = 2;
const POINTER_BYTES: usize = 3;
/// Short values repeat, so a snapshot of them takes far less than their length.
const SHORT_VALUE_BYTES: usize = 16;
/// The marks of a key that changes.
const MARK_BYTES: usize = 96;

/// The lengths of a tuple's two parts.
#[derive(Clone, Copy)]
pub(super) struct Size {
    key: usize,
    value: usize,
}

/// Sums over the live rows.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    stored_bytes: usize,
    derived: usize,
    sends: usize,
}

impl Size {
    #[inline]
    pub fn of(
        shape: &Shape,
        stem: impl Iterator<Item = Word>,
        values: impl Iterator<Item = Word>,
    ) -> Self {
        let space_and_peer = if shape.is_message() { 3 } else { 1 };
        let key = space_and_peer + stem.map(word::len).sum::<usize>();
        Self { key, value: values.map(word::len).sum() }
    }

    /// As a row of the state.
    #[inline]
    pub fn stored(self) -> usize {
        self.retracted() + self.value.saturating_sub(SHORT_VALUE_BYTES)
    }

    /// As a record that gives it, and cites so many others.
    #[inline]
    pub fn given(self, support: usize) -> usize {
        let causes = POINTER_BYTES * support.saturating_sub(SHORT_SUPPORT);
        self.retracted() + self.value + RECORD_BYTES + causes
    }

    /// As a record that takes it back.
    #[inline]
    pub fn retracted(self) -> usize {
        2 * self.key
    }

    /// The memory of an event's tuple, beyond what a short one takes.
    #[inline]
    pub fn in_memory(self) -> usize {
        2 * (self.key + self.value).saturating_sub(2 * SHORT_VALUE_BYTES)
    }
}

impl Totals {
    /// A row has changed from the `old` size to the `new`.
    #[inline]
    pub fn change(&mut self, shape: &Shape, old: Option<Size>, new: Option<Size>) {
        self.stored_bytes += new.map_or(0, Size::stored);
        self.stored_bytes -= old.map_or(0, Size::stored);
        let count = match shape.is_derived() {
            true if shape.is_message() => &mut self.sends,
            true => &mut self.derived,
            false => return,
        };
        *count = *count + usize::from(new.is_some()) - usize::from(old.is_some());
    }
}

impl Event {
    /// Whether what its value adds to a snapshot depends on how well that compresses.
    pub fn has_long_value(&self) -> bool {
        self.present && self.tuple.value().len() > SHORT_VALUE_BYTES
    }

    /// About the most that its record adds to a block.
    pub fn logged_bytes(&self) -> usize {
        let size = Size { key: self.tuple.key().len(), value: self.tuple.value().len() };
        match &self.cause {
            _ if !self.present => size.retracted(),
            Cause::Rule { support, .. } | Cause::Choice { support, .. } => {
                size.given(support.len())
            }
            _ => size.given(0),
        }
    }
}

impl Engine {
    /// About what a snapshot takes after the next flush, and the most that retracting it all takes.
    pub fn stored_bytes(&self) -> usize {
        self.state.store.totals.stored_bytes + self.marks[SENDS].sizes.growth
    }

    /// About the most that the next flush adds to a block.
    pub fn pending_logged_bytes(&self) -> usize {
        self.marks[SENDS].sizes.logged
    }

    /// The budget of memory that a step needs to retract so many `beliefs` and all that is derived.
    pub fn retraction_bytes(&self, beliefs: usize) -> usize {
        let Totals { stored_bytes, derived, sends } = self.state.store.totals;
        let sends = sends + self.marks[SENDS].sizes.new_keys;
        (beliefs + derived) * (EVENT_BYTES + MARK_BYTES) + sends * MARK_BYTES + stored_bytes
    }

    /// The bytes of the inputs and choices that stand, counted as by [`Self::weight_of_beliefs`].
    pub fn weight_of_inputs(&self) -> usize {
        let spaces = self.state.store.spaces();
        let given = spaces.filter(|rows| !rows.shape().is_derived() && !rows.shape().is_message());
        given.map(|rows| rows.space.weight_of(NodeId(0))).sum()
    }

    pub fn count_beliefs(&self, peer: NodeId) -> usize {
        self.count_messages(peer, Table::space)
    }

    /// As of the last flush.
    pub fn count_sends(&self, peer: NodeId) -> usize {
        self.count_messages(peer, Table::head_space)
    }

    fn count_messages(&self, peer: NodeId, space: fn(&Table) -> u8) -> usize {
        let count = |table: &Table| self.state.store.space(space(table)).rows_of(peer);
        self.program.messages().map(count).sum()
    }
}

/// What the pending sends will take.
#[derive(Clone, Copy, Default)]
pub(super) struct PendingSizes {
    pub logged: usize,
    /// Withdrawals are not taken off.
    pub growth: usize,
    pub new_keys: usize,
}
