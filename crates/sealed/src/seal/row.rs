//! What is sealed of one node.
//!
//! A row without losses is encoded as its first four fields. Any other has [`HAS_LOSSES`] as its last
//! late span, and then the losses. So rows from before there were losses keep their hashes. A row
//! with notes has [`HAS_NOTES`] there, and then its losses, if any, and its notes. One with cut-offs
//! has [`HAS_CUT_OFFS`], and then all its other fields.

use std::fmt;

use inquest_log::Head;
use inquest_log::notes::SealedNotes;
use inquest_roster::{NodeId, Signed, Time};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{CutOff, SealedLoss, next_field};

/// No late span is empty.
const HAS_LOSSES: (Time, Time) = (Time(0), Time(0));
const HAS_NOTES: (Time, Time) = (Time(1), Time(0));
const HAS_CUT_OFFS: (Time, Time) = (Time(2), Time(0));

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub head: Signed<Head>,
    /// Who keeps a copy of the log, on the owner's word: its witnesses, then recent earlier ones.
    pub holders: Vec<NodeId>,
    /// How many blocks the log had when the owner last named its holders.
    pub holders_since: u64,
    /// The latest spans `(after, until)` that the node sealed more than 10 s late, oldest first.
    pub late: Vec<(Time, Time)>,
    /// By kind, and then by time. It only grows.
    pub lost: Vec<SealedLoss>,
    pub notes: Option<SealedNotes>,
    /// Oldest first. Only the last can be open.
    pub cut_off: Vec<CutOff>,
}

impl Row {
    /// Time that is sealed more than this after it has passed is marked as late.
    pub const LATE_MS: u64 = 10_000;

    pub fn new(head: Signed<Head>, holders: Vec<NodeId>) -> Self {
        let (holders_since, late, lost, notes, cut_off) = Default::default();
        Self { head, holders, holders_since, late, lost, notes, cut_off }
    }

    /// Whether any of the time from `from` to `to` was sealed late.
    pub fn was_late(&self, from: Time, to: Time) -> bool {
        self.late.iter().any(|&(after, until)| after < to && from <= until)
    }

    /// Whether its node is cut off, and has not been heard from since.
    pub fn is_silent(&self) -> bool {
        self.cut_off.last().is_some_and(|last| last.until.is_none())
    }

    pub fn shows(&self, loss: &SealedLoss) -> bool {
        self.lost.iter().any(|it| it.covers(loss))
    }

    pub fn admit(&mut self, loss: SealedLoss) {
        loss.merge_into(&mut self.lost);
    }
}

impl Serialize for Row {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { head, holders, holders_since, late, lost, notes, cut_off } = self;
        if !cut_off.is_empty() {
            let late = [late, &[HAS_CUT_OFFS][..]].concat();
            return (head, holders, holders_since, late, lost, notes, cut_off)
                .serialize(serializer);
        }
        if let Some(notes) = notes {
            let late = [late, &[HAS_NOTES][..]].concat();
            return (head, holders, holders_since, late, lost, notes).serialize(serializer);
        }
        if lost.is_empty() {
            return (head, holders, holders_since, late).serialize(serializer);
        }
        let late = [late, &[HAS_LOSSES][..]].concat();
        (head, holders, holders_since, late, lost).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Row {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(7, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Row;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a row of a seal")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Row, A::Error> {
        let mut row = Row::new(next_field(&mut fields)?, next_field(&mut fields)?);
        (row.holders_since, row.late) = (next_field(&mut fields)?, next_field(&mut fields)?);
        if row.late.pop_if(|last| *last == HAS_CUT_OFFS).is_some() {
            (row.lost, row.notes) = (next_field(&mut fields)?, next_field(&mut fields)?);
            row.cut_off = next_field(&mut fields)?;
            if row.cut_off.is_empty() {
                return Err(A::Error::custom("a row announces cut-offs and has none"));
            }
        } else if row.late.pop_if(|last| *last == HAS_NOTES).is_some() {
            (row.lost, row.notes) = (next_field(&mut fields)?, Some(next_field(&mut fields)?));
        } else if row.late.pop_if(|last| *last == HAS_LOSSES).is_some() {
            row.lost = next_field(&mut fields)?;
            if row.lost.is_empty() {
                return Err(A::Error::custom("a row announces losses and has none"));
            }
        }
        Ok(row)
    }
}
