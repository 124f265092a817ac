//! What a question must know of every row, even if it reads no page of that log.

use inquest_log::Head;
use inquest_roster::{Hash, NodeId, Signed, Time};
use serde::{Deserialize, Serialize};

use super::{CutOff, Row, SealedLoss, Table};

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

    pub(crate) fn hash(&self) -> Hash {
        Hash::of_value("seal outline", self)
    }

    /// Rows that say as much as it does. Their heads are unsigned, have no end and name no page, so
    /// whatever is asked of such a log is a gap.
    pub(super) fn into_table(self, time: Time) -> Table {
        let mut next = 0_u16;
        let row = |Entry { skipped, roster_version, behind_ms, lost, cut_off }| {
            let signer = NodeId(next.saturating_add(skipped));
            next = signer.0.saturating_add(1);
            let closed = Time(time.0.wrapping_sub(behind_ms.cast_unsigned()));
            let body = Head { blocks: 1, end: u64::MAX, closed, ..Head::EMPTY };
            let (incarnation, signature) = Default::default();
            let head = Signed { signer, roster_version, incarnation, body, signature };
            Row { lost, cut_off, ..Row::new(head, Vec::new()) }
        };
        self.0.into_iter().map(row).collect()
    }
}
