//! How one seal follows from the last: a pure function of the leader's changes and time.

use std::sync::Arc;

use inquest_check::seal::{Certificate, Header, Row, Seal, Table, Tree};
use inquest_log::{Extension, Head};
use inquest_roster::{Hash, NodeId, Roster, Rosters, Signed, Time};
use serde::{Deserialize, Serialize};

use crate::pace::Pace;
use crate::{Holding, Report};

/// A row lists this many holders at most, present and earlier ones together.
pub(crate) const MAX_HOLDERS: usize = 9;
const MAX_LATE_SPANS: usize = 8;
const LATE_MS: u64 = 10_000;

/// The latest seal that a notary knows. Before the first, a seal of height 0 that nobody signed.
pub(crate) struct Tip {
    pub seal: Arc<Seal>,
    pub tree: Tree,
}

/// What a leader adds to the table. Both lists are by ascending signer.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    pub heads: Vec<(Signed<Head>, Extension)>,
    pub holdings: Vec<Signed<Holding>>,
}

/// The table with a leader's changes in it.
pub(crate) struct Draft {
    pub table: Table,
    pub tree: Tree,
}

impl Tip {
    pub fn genesis(rosters: &Rosters) -> Self {
        let header = Header {
            height: 0,
            time: Time(0),
            horizon: Time(0),
            roster_version: 0,
            next_roster_version: 0,
            table: Hash::default(),
            changes: rosters.cluster(),
            round: 0,
            leader: NodeId(0),
            passed_over: Vec::new(),
        };
        Self::of(Seal { header, certificate: Certificate::default(), table: Table::default() })
    }

    pub fn of(seal: Seal) -> Self {
        Self { tree: seal.table.tree(), seal: Arc::new(seal) }
    }

    pub fn drafted(header: Header, certificate: Certificate, draft: Draft) -> Self {
        Self { seal: Arc::new(Seal { header, certificate, table: draft.table }), tree: draft.tree }
    }

    pub fn header(&self) -> &Header {
        &self.seal.header
    }

    pub fn table(&self) -> &Table {
        &self.seal.table
    }

    /// Whether the next seal may have this head. Its signature is not checked.
    pub fn admits(&self, head: &Signed<Head>, extension: &Extension) -> bool {
        let old = self.table().row(head.signer).map(|row| &row.head);
        let versions = old.map_or(0, |old| old.roster_version)..=self.header().next_roster_version;
        versions.contains(&head.roster_version)
            && head.body.blocks > old.map_or(0, |old| old.body.blocks)
            && extension.proves(old.map(|old| &old.body), &head.body)
    }

    /// Whether the next seal could still take anything from this report.
    pub fn lacks(&self, report: &Report) -> bool {
        self.admits(&report.head, &report.extension) || lacks_holding(self.table(), report)
    }

    /// Whether every change is signed by its node, and every head extends the sealed one.
    pub fn accepts(&self, changes: &Changes, rosters: &Rosters) -> bool {
        let Changes { heads, holdings } = changes;
        heads.is_sorted_by(|(a, _), (b, _)| a.signer < b.signer)
            && holdings.is_sorted_by(|a, b| a.signer < b.signer)
            && heads.iter().all(|(head, extension)| self.admits(head, extension))
            && heads.iter().all(|(head, _)| head.verify(rosters).is_ok())
            && holdings.iter().all(|holding| self.accepts_holding(holding, rosters))
    }

    pub fn accepts_holding(&self, holding: &Signed<Holding>, rosters: &Rosters) -> bool {
        let row = self.table().row(holding.signer);
        let oldest = row.map_or(0, |row| row.head.roster_version);
        (oldest..=self.header().next_roster_version).contains(&holding.roster_version)
            && holding.body.holders.len() <= MAX_HOLDERS
            && holding.verify(rosters).is_ok()
    }

    /// The table of a seal at `time` with accepted `changes`.
    pub fn draft(&self, changes: &Changes, time: Time) -> Draft {
        let mut table = self.table().clone();
        // Time that the horizon has not passed is nobody's delay: no quorum was there to seal it.
        let late_until = time.minus_ms(LATE_MS).min(self.header().horizon);
        for (head, _) in &changes.heads {
            let row = match table.row(head.signer) {
                Some(old) => advanced(old, head, late_until),
                None => Row::new(head.clone(), Vec::new()),
            };
            table.insert(row);
        }
        for holding in &changes.holdings {
            if let Some(old) = table.row(holding.signer).filter(|row| takes(row, &holding.body)) {
                table.insert(reheld(old, &holding.body));
            }
        }
        Draft { tree: table.tree(), table }
    }

    /// The least time that an active node has closed, unless it is overdue.
    pub fn horizon(&self, table: &Table, time: Time, roster: &Roster) -> Time {
        let overdue = time.minus_ms(Pace::of(roster).grace_ms());
        let active = table.rows().filter(|row| roster.is_active(row.head.signer));
        let least = active.map(|row| row.head.body.closed).filter(|&at| at >= overdue).min();
        least.unwrap_or(overdue).min(time).max(self.header().horizon)
    }
}

/// Whether the report names holders that its node's row could take.
pub(crate) fn lacks_holding(table: &Table, report: &Report) -> bool {
    let both = table.row(report.head.signer).zip(report.holding.as_ref());
    both.is_some_and(|(row, holding)| {
        holding.roster_version >= row.head.roster_version && takes(row, &holding.body)
    })
}

pub(crate) fn sealed_blocks(table: &Table, node: NodeId) -> u64 {
    table.row(node).map_or(0, |row| row.head.body.blocks)
}

pub(crate) fn hash_changes(encoded: &[u8]) -> Hash {
    Hash::of("seal changes", encoded)
}

/// An old statement must not displace a newer one.
fn takes(row: &Row, holding: &Holding) -> bool {
    row.holders_since < holding.blocks && holding.blocks <= row.head.body.blocks
}

fn advanced(old: &Row, head: &Signed<Head>, late_until: Time) -> Row {
    let mut row = Row { head: head.clone(), ..old.clone() };
    let (after, until) = (old.head.body.closed, head.body.closed.min(late_until));
    if after < until {
        match row.late.last_mut() {
            Some(last) if last.1 == after => last.1 = until,
            _ => row.late.push((after, until)),
        }
        row.late.drain(..row.late.len().saturating_sub(MAX_LATE_SPANS));
    }
    row
}

fn reheld(old: &Row, holding: &Holding) -> Row {
    let mut holders = Vec::new();
    for holder in holding.holders.iter().chain(&old.holders) {
        if !holders.contains(holder) && holders.len() < MAX_HOLDERS {
            holders.push(*holder);
        }
    }
    Row { holders, holders_since: holding.blocks, ..old.clone() }
}
