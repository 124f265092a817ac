//! The earlier seals that a notary keeps beside its latest, in case it was restored.
//!
//! | it keeps | because |
//! |---|---|
//! | The tables that it has started with | It may take a later table whose heads no restored copy reaches. Under a former key, only the earlier one then vouches for those copies. |
//! | The table that it leaves for an era | Sealing may have gone on after the survey. |
//! | The first seal after each pause | A seal that was lost in the pause is higher and yet earlier. The latest seal no longer shows that, once it is higher too. |

use std::sync::Arc;

use inquest_check::seal::{Excerpt, Seal};
use inquest_roster::{Rosters, Time};
use itertools::Itertools;

use crate::Conflict;
use crate::saved::Entry;

const MAX_TABLES: usize = 8;
/// This many heads of each log are kept. A log that cannot go on stands still, so restarts displace none of its.
const LAST_HEADS: usize = 3;
const MAX_RESUMPTIONS: usize = 16;

#[derive(Default)]
pub(super) struct EarlierSeals {
    /// The oldest comes first, in both.
    pub tables: Vec<Arc<Seal>>,
    resumptions: Vec<Arc<Excerpt>>,
}

impl EarlierSeals {
    pub fn keep_table(&mut self, seal: Arc<Seal>) {
        if self.tables.iter().all(|it| it.header != seal.header) {
            self.tables.push(seal);
        }
    }

    /// Call it once the latest table is kept.
    pub fn prune_tables(&mut self) {
        for at in (0..self.tables.len().saturating_sub(1)).rev() {
            if !has_a_last_head(&self.tables[at..]) {
                self.tables.remove(at);
            }
        }
        self.tables.drain(..self.tables.len().saturating_sub(MAX_TABLES));
    }

    pub fn keep_resumption(&mut self, excerpt: Arc<Excerpt>) {
        if !self.resumptions.contains(&excerpt) {
            self.resumptions.push(excerpt);
            self.resumptions.drain(..self.resumptions.len().saturating_sub(MAX_RESUMPTIONS));
        }
    }

    /// Signatures are not checked.
    pub fn conflict_with(&self, excerpt: &Arc<Excerpt>) -> Option<Conflict> {
        self.resumptions.iter().rev().find_map(|it| Conflict::between(it, excerpt))
    }

    /// A row that was sealed after the survey of the present era, and that the `latest` seal lacks without a
    /// doubt. A node that runs gets its row back by itself.
    pub fn row_after_survey(&self, latest: &Seal, rosters: &Rosters) -> Option<Arc<Excerpt>> {
        let (_, era) = rosters.era().filter(|_| !latest.header.is_superseded(rosters))?;
        let left = self.tables.iter().rfind(|it| it.header.is_superseded(rosters))?;
        let row = left.table.rows().find(|row| {
            let (node, closed) = (row.head.signer, row.head.body.closed);
            let present = latest.table.row(node).map_or(Time(0), |it| it.head.body.closed);
            left.header.time >= era.time
                && present < closed.min(latest.header.horizon)
                && rosters.doubt_about(node, closed).is_none()
        })?;
        Some(Arc::new(left.excerpt(row.head.signer)))
    }

    pub fn review(&mut self, rosters: &Rosters) {
        self.resumptions.retain(|it| !it.header.is_superseded(rosters));
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let tables = self.tables.iter().cloned().map(Entry::Earlier);
        tables.chain(self.resumptions.iter().cloned().map(Entry::Resumed))
    }
}

/// Whether the first of `tables` is the last to have one of the latest heads of some log.
fn has_a_last_head(tables: &[Arc<Seal>]) -> bool {
    let [first, next, .., last] = tables else { return true };
    last.table.rows().any(|row| {
        let head = |seal: &Arc<Seal>| seal.table.row(row.head.signer).map(|it| it.head.body);
        head(first).is_some()
            && head(first) != head(next)
            && tables.iter().map(head).dedup().count() <= LAST_HEADS
    })
}
