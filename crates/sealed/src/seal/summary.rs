//! What a seal says about the whole fleet, from roster format 5 on.

use inquest_log::PageRef;
use inquest_roster::{Format, Hash, Rosters, Time};
use serde::{Deserialize, Serialize};

use super::{Header, Outline, Row, Table};

/// Every notary works it out for itself before it votes, so no leader can alter it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The latest page of the fleet's notes.
    pub notes: Option<PageRef>,
    /// The hash of the table's [`Outline`].
    pub outline: Hash,
    /// See [`Summary::sealing_since`].
    pub sealing_since: Time,
}

impl Summary {
    /// That of a seal at `time`, without notes.
    pub fn of(table: &Table, time: Time, last: Option<&Header>) -> Self {
        let sealing_since = last.map_or(time, |last| Self::sealing_since(last, time));
        Self { notes: None, outline: Outline::of(table, time).hash(), sealing_since }
    }

    /// Whether the notaries of this roster version sign one.
    pub fn is_signed_under(version: u32, rosters: &Rosters) -> bool {
        rosters.has_format(version, Format::Fifth)
    }

    /// Since when seals have followed one another without an outage, if the one after `last` is at `time`.
    pub fn sealing_since(last: &Header, time: Time) -> Time {
        let unbroken = last.summary.as_ref().filter(|_| time.ms_since(last.time) <= Row::LATE_MS);
        unbroken.map_or(time, |summary| summary.sealing_since)
    }
}
