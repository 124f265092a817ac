//! The sealed rows of the logs that a node witnesses.
//!
//! A signature proves nothing once its key is replaced or excluded, since a thief may have that key. And the
//! notaries may have been restored by then. So a witness keeps its own proof of how far each copy was sealed.

use std::sync::Arc;

use inquest_check::seal::{Excerpt, Row};
use inquest_roster::{COPIES, Hash, NodeId};
use serde::{Deserialize, Serialize};

use crate::ledger::Tip;

/// From one seal.
const MAX_ROWS: usize = 32;
/// The rows of this many incarnations of a log are kept, so that a second history does not displace the first.
const INCARNATIONS: usize = 3;

/// A row of a seal whose certificate the witness has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessedRow {
    row: Row,
    path: Vec<Hash>,
}

/// The last that has moved comes last.
#[derive(Default)]
pub(crate) struct WitnessedRows(pub Vec<Arc<Excerpt>>);

impl WitnessedRow {
    /// Those whose heads `witness` holds. A later row would prove nothing about the copy of a replaced one.
    pub(crate) fn all_in(tip: &Tip, witness: NodeId) -> Vec<Self> {
        let named = tip
            .seal()
            .table
            .rows()
            .filter(|row| row.holders.iter().take(COPIES).any(|&it| it == witness));
        let mut rows: Vec<_> = named.collect();
        if rows.len() > MAX_ROWS {
            // Liars can name any node.
            let line = |row: &Row| tip.rosters.duties().witness_line(row.head.signer);
            rows.sort_by_cached_key(|row| {
                line(row).take(MAX_ROWS).take_while(|&it| it != witness).count()
            });
        }
        let proven = |row: &Row| Self { row: row.clone(), path: tip.tree.path(row.head.signer) };
        rows.into_iter().take(MAX_ROWS).map(proven).collect()
    }
}

impl WitnessedRows {
    /// Takes those of `rows` that are in the seal of `seen` and have moved, and leaves only them.
    pub fn take(&mut self, seen: &Excerpt, rows: &mut Vec<WitnessedRow>) {
        rows.truncate(MAX_ROWS);
        rows.retain(|WitnessedRow { row, path }| {
            let (header, certificate) = (seen.header.clone(), seen.certificate.clone());
            let (node, row, path) = (row.head.signer, Some(row.clone()), path.clone());
            let excerpt = Excerpt { header, certificate, node, row, path };
            excerpt.is_in_table() && self.keep(Arc::new(excerpt))
        });
    }

    /// Whether it is news. A row that stands still is, once it has the signatures of other notaries.
    pub fn keep(&mut self, excerpt: Arc<Excerpt>) -> bool {
        let head = |it: &Excerpt| it.row.as_ref().map(|row| row.head.clone());
        let run = |it: &Excerpt| head(it).map(|head| (head.signer, head.incarnation));
        let rank = |it: &Excerpt| (head(it).map(|head| head.body.blocks), it.header.roster_version);
        if self.0.iter().any(|it| run(it) == run(&excerpt) && rank(it) >= rank(&excerpt)) {
            return false;
        }
        self.0.retain(|it| run(it) != run(&excerpt));
        let of_its_log = |it: &Arc<Excerpt>| it.node == excerpt.node;
        let oldest = match self.0.iter().filter(|it| of_its_log(it)).count() >= INCARNATIONS {
            true => self.0.iter().position(of_its_log),
            false => (self.0.len() >= MAX_ROWS * INCARNATIONS).then_some(0),
        };
        oldest.map(|at| self.0.remove(at));
        self.0.push(excerpt);
        true
    }
}
