//! What a question must know of every row, even if it reads no page of that log.

use inquest_roster::{Hash, NodeId, Time};
use serde::{Deserialize, Serialize};

use super::{CutOff, SealedLoss, Table};

/// Who has a row, and who is overdue, was cut off or has lost data. It takes about six bytes a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline(Vec<Entry>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    /// How many nodes without a row come between this one and the one before.
    skipped: u16,
    roster_version: u32,
    /// How long before the seal's time its log ends.
    behind_ms: i64,
    lost: Vec<SealedLoss>,
    cut_off: Vec<CutOff>,
}

impl Outline {
    /// Of the table of a seal at `time`.
    pub fn of(table: &Table, time: Time) -> Self {
        let mut next = 0;
        let entries = table.rows().map(|row| {
            let NodeId(node) = row.head.signer;
            Entry {
                skipped: node - std::mem::replace(&mut next, node.saturating_add(1)),
                roster_version: row.head.roster_version,
                behind_ms: time.0.wrapping_sub(row.head.body.closed.0).cast_signed(),
                lost: row.lost.clone(),
                cut_off: row.cut_off.clone(),
            }
        });
        Self(entries.collect())
    }

    pub fn hash(&self) -> Hash {
        Hash::of_value("seal outline", self)
    }
}
