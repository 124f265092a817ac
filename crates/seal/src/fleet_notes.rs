//! The notaries' part in the log of the fleet's notes: its next head, and how its builder travels with a seal.

use std::sync::Arc;

use inquest_check::seal::{CutOff, Header, Row, Seal, Summary, next_field};
use inquest_log::notes::fleet::{Arrival, Builder, Limits, Round, Volume};
use inquest_log::notes::{NotesPage, NotesProof, SealedNotes, SealedRow};
use inquest_log::{Extension, Head};
use inquest_roster::{Format, Rosters, Signed, Time};
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Ledger;
use crate::ledger::Tip;

/// A node that is cut off lags, so its notes stay as they were.
const _: () = assert!(Limits::LATE_MS <= CutOff::AFTER_MS);

/// The log of the fleet's notes as of one seal.
#[derive(Clone, Debug)]
pub struct FleetLog {
    pub builder: Builder,
    /// If that seal has closed a segment, and this notary has followed it.
    pub volume: Option<Volume>,
}

/// A head on its way into a row.
pub(crate) struct NewHead<'a> {
    head: &'a Head,
    row: Option<SealedRow<'a>>,
    must_bind: bool,
}

/// A row's new notes, and whether all new headers [name them](NotesProof::binds).
type Taken = (SealedNotes, bool);

impl<'a> NewHead<'a> {
    pub fn of(head: &'a Signed<Head>, row: Option<&'a Row>, rosters: &Rosters) -> Self {
        let row = row.map(|row| (&row.head.body, row.notes.as_ref()));
        let must_bind = rosters.has_format(head.roster_version, Format::Fifth);
        Self { head: &head.body, row, must_bind }
    }

    /// Its notes, and their pages. Notes that are not bound speak only from its end on. None if they could have
    /// been, so that no leader can unbind them.
    pub fn take(
        &self,
        proof: &NotesProof,
        extension: &Extension,
    ) -> Option<(Taken, Vec<Arc<NotesPage>>)> {
        let Self { head, row, must_bind } = *self;
        let (sealed, pages) = proof.check(row.and_then(|it| it.1), head, extension)?;
        if !must_bind || proof.binds(row, head, extension, &pages) {
            return Some(((sealed, true), pages));
        }
        let is_excused = row.is_none_or(|row| !NotesProof::can_bind(row, head));
        is_excused.then_some(((SealedNotes { since: head.closed, ..sealed }, false), pages))
    }
}

impl FleetLog {
    /// The outer None if the ledger does not have what its seal names.
    pub(crate) fn of(ledger: &Ledger) -> Option<Option<Self>> {
        let builder = ledger.seal.header.notes().map(|it| Builder::checked(it, &ledger.notes));
        Some(builder.transpose().ok()?.map(|builder| Self { builder, volume: None }))
    }

    /// As of a seal at `time` that follows the tip. None before roster format 5. The first seal in that
    /// format, and the first of an era, begin a new log.
    pub(crate) fn after(tip: &Tip, time: Time, arrivals: &[Arrival]) -> Option<Self> {
        let Header { height, horizon, next_roster_version: version, .. } = *tip.header();
        Summary::is_signed_under(version, &tip.rosters).then_some(())?;
        let round = Round {
            height: height + 1,
            time,
            elapsed_ms: time.ms_since(tip.header().time),
            horizon,
            limits: Limits::of(tip.rosters.version(version)?),
        };
        let ends = tip.table().rows().map(|row| (row.head.signer, row.head.body.closed));
        let first = Builder::new(horizon);
        let last = tip.fleet_log.as_ref().map_or(&first, |log| &log.builder);
        let (builder, volume) = last.next(&round, ends, arrivals);
        Some(Self { builder, volume })
    }
}

/// It has notes only if its seal names some.
impl Serialize for Ledger {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.seal.header.notes() {
            Some(_) => (&self.seal, &self.peaks, &self.notes).serialize(serializer),
            None => (&self.seal, &self.peaks).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Ledger {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Ledger;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a ledger")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Ledger, A::Error> {
        let (seal, peaks): (Arc<Seal>, _) = (next_field(&mut fields)?, next_field(&mut fields)?);
        let notes = seal.header.notes().map(|_| next_field(&mut fields)).transpose()?;
        Ok(Ledger { seal, peaks, notes: notes.unwrap_or_default() })
    }
}
