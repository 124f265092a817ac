//! What a replica has read, and so what a trial could edit.

use foldhash::HashSet;
use inquest_roster::NodeId;
use inquest_rules::{Pattern, Tuple, Way};
use itertools::Itertools;

use super::{Cell, Replica};
use crate::queries::{LastChange, Premises};

impl<'w> Replica<'_, 'w> {
    /// How many cells there are so far.
    pub fn size(&self) -> usize {
        self.cells.len()
    }

    pub fn is_read(&self) -> bool {
        self.cells.iter().all(|cell| cell.rows.is_some())
    }

    /// What stops a match of a pattern: as it is, or after the last trial.
    pub fn ways(&mut self, node: NodeId, pattern: &Pattern, is_trial: bool) -> Option<Vec<Way>> {
        let at = self.cell(node, pattern);
        let ways =
            self.read(at, is_trial, |program, node, facts| program.ways(node, pattern, facts));
        self.hear_senders();
        Some(ways?.0)
    }

    /// For beliefs, the nodes that could send them.
    pub fn senders(&mut self, node: NodeId, keys: &Pattern) -> Vec<NodeId> {
        let at = self.cell(node, keys);
        self.hear_senders();
        self.cells[at].sends.iter().map(|&send| self.cells[send].node).collect()
    }

    /// The keys of the inputs and choices that have been read for some keys, the nearest first.
    pub fn given_under(&mut self, node: NodeId, keys: &Pattern) -> Vec<(NodeId, Pattern)> {
        let first = self.cell(node, keys);
        let reads = self.cells.iter().enumerate();
        let reads =
            reads.flat_map(|(at, it)| it.readers.iter().map(move |&by| (by, at))).into_group_map();
        let (mut under, mut seen, mut next) = (vec![first], HashSet::from_iter([first]), 0);
        while let Some(read) = under.get(next).map(|at| reads.get(at)) {
            under.extend(read.into_iter().flatten().filter(|&&at| seen.insert(at)));
            next += 1;
        }
        let cells = under.into_iter().map(|at| &self.cells[at]);
        let given = cells.filter(|cell| matches!(cell.premises, Some(Premises::Given { .. })));
        given.map(|cell| (cell.node, cell.keys.clone())).collect()
    }

    /// The tuples that have been read, as they are, from the question outwards.
    pub fn tuples(&self) -> impl Iterator<Item = &Tuple> {
        self.cells.iter().flat_map(|cell| cell.rows.as_deref().unwrap_or_default())
    }

    /// The keys of inputs and choices that a rule has looked up in vain.
    pub fn vacancies(&self) -> Vec<(NodeId, Pattern)> {
        let is_vacant = |cell: &&Cell| matches!(cell.premises, Some(Premises::Given { rows, .. }) if rows.is_empty());
        self.cells.iter().filter(is_vacant).map(|cell| (cell.node, cell.keys.clone())).collect()
    }

    /// The last change of each input that has been read. Before any trial, no other can matter by
    /// itself.
    pub fn last_changes(&self) -> Vec<(NodeId, &'w LastChange)> {
        let changes = self.cells.iter().flat_map(|cell| match cell.premises {
            Some(Premises::Given { changes, .. }) => {
                changes.iter().map(|it| (cell.node, it)).collect()
            }
            _ => Vec::new(),
        });
        changes.unique_by(|(node, change)| (*node, change.position)).collect()
    }

    /// The last change of each of some inputs or choices.
    pub fn changes_of(&mut self, node: NodeId, keys: &Pattern) -> &'w [LastChange] {
        let cell = self.cell(node, keys);
        match self.cells[cell].premises {
            Some(Premises::Given { changes, .. }) => changes,
            _ => &[],
        }
    }

    pub fn last_change(&mut self, node: NodeId, key: &Pattern) -> Option<&'w LastChange> {
        self.changes_of(node, key).first()
    }
}
