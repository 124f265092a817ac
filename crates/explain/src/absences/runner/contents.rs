//! What a runner has read, and so what a trial could edit.

use std::sync::Arc;

use foldhash::HashSet;
use inquest_lookups::{LastChange, Premises};
use inquest_roster::NodeId;
use inquest_rules::{Pattern, Program, Tuple, Way};
use inquest_sealed::notes::{Note, Noted};
use itertools::Itertools;

use super::super::fleet::change_in;
use super::{Cell, Edit, Runner};

const FEW_SHARED: usize = 64;

/// The last change of one key, and its node.
pub(in super::super) type Change = (NodeId, Arc<LastChange>);

impl<'w> Runner<'_, 'w> {
    pub fn is_read(&self) -> bool {
        self.unread.is_empty() && (self.fleet.is_none() || self.graph.gaps.is_empty())
    }

    /// Whether a trial that is no cure proves anything. A change might also have allowed a choice.
    pub fn is_whole(&self) -> bool {
        self.is_read() && !self.cells.iter().any(|cell| self.graph.is_choice_table(&cell.keys))
    }

    pub fn has_shortest_paths(&self) -> bool {
        self.model.slice().has_shortest_paths()
    }

    /// The rules of the node that was asked.
    pub fn program(&self) -> &'w Program {
        self.model.rules(self.cells[0].node).unwrap_or(self.graph.cluster.latest_program())
    }

    /// What stops a match of a pattern: as it is, or after the last trial.
    pub fn ways(&mut self, node: NodeId, pattern: &Pattern, is_trial: bool) -> Option<Vec<Way>> {
        let at = self.cell(node, pattern);
        Some(self.read(at, is_trial, |program, facts| program.ways(node, pattern, facts))?.0)
    }

    /// The same after the last trial, with the tuples that their positions stand for.
    pub fn ways_with_rows(
        &mut self,
        node: NodeId,
        pattern: &Pattern,
    ) -> Option<(Vec<Way>, Vec<Tuple>)> {
        let at = self.cell(node, pattern);
        self.read(at, true, |program, facts| program.ways(node, pattern, facts))
    }

    /// Whether there is a match after the last trial.
    pub fn holds(&mut self, node: NodeId, pattern: &Pattern) -> bool {
        if self.loaded_cell(node, pattern) == 0 && self.staying().is_some() {
            return self.asked_now().iter().any(|it| pattern.matches(it));
        }
        self.settled().select(node, pattern).next().is_some()
    }

    /// Whether the last trial has changed a tuple's key.
    pub fn is_changed(&self, node: NodeId, tuple: &Tuple) -> bool {
        let key = self.graph.cluster.latest_program().pattern_of_key(tuple.key());
        key.is_some_and(|key| !self.changes_at(node, &key).is_empty())
    }

    /// For beliefs, the nodes that could send them.
    pub fn senders(&mut self, node: NodeId, keys: &Pattern) -> Vec<NodeId> {
        if !keys.is_message() || keys.is_outgoing() {
            return Vec::new();
        }
        let at = self.loaded_cell(node, keys);
        let mut senders = match (&self.fleet, keys.peer()) {
            (None, _) => self.cells[at].reads.iter().map(|&it| self.cells[it].node).collect_vec(),
            (Some(_), Some(peer)) => vec![peer],
            (Some(fleet), None) => fleet.roster.active().collect(),
        };
        senders.retain(|&sender| sender != node && self.model.rules(sender).is_some());
        senders
    }

    /// For each belief that is not what its sender's rules give, the edit that would make it so. A
    /// sender that cannot say is taken to stand by what was dropped in a reset.
    pub fn undelivered(&self) -> Vec<Edit> {
        let shown = self.fleet.as_ref().map(|_| self.graph.owners());
        let is_read = |sender| shown.as_ref().is_none_or(|it| it.contains(&sender));
        let lagging = self.lagging.iter().filter(|(_, key)| is_read(key.peer()));
        let edit = |(node, key): &(NodeId, Tuple)| {
            let sent =
                self.graph.cluster.latest_program().pattern_of_key(key.mirrored(*node).key());
            let sent = sent.and_then(|it| self.rows(key.peer(), &it, false).pop());
            Edit { node: *node, key: key.clone(), to: sent.map(|it| it.mirrored(key.peer())) }
        };
        let mut edits = lagging.map(edit).collect_vec();
        for &Cell { node, premises, .. } in &self.cells {
            let Some(Premises::Believed { dropped, .. }) = premises else { continue };
            let unheard = dropped.iter().filter(|it| self.model.rules(it.peer()).is_none());
            edits.extend(unheard.map(|it| Edit { node, key: it.key_only(), to: Some(it.clone()) }));
        }
        edits.into_iter().unique().collect()
    }

    /// For each belief whose sender could not be read, the edit that takes it away.
    pub fn hearsay(&self) -> Vec<Edit> {
        let mut edits = Vec::new();
        for &Cell { node, premises, .. } in &self.cells {
            let Some(Premises::Believed { rows, .. }) = premises else { continue };
            let unheard = rows.iter().filter(|it| self.model.rules(it.peer()).is_none());
            edits.extend(unheard.map(|it| Edit { node, key: it.key_only(), to: None }));
        }
        edits
    }

    /// The keys of the inputs and choices that have been read for some keys, the nearest first.
    pub fn given_under(&mut self, node: NodeId, keys: &Pattern) -> Vec<(NodeId, Pattern)> {
        let first = self.loaded_cell(node, keys);
        let (mut under, mut seen, mut next) = (vec![first], HashSet::from_iter([first]), 0);
        while let Some(&at) = under.get(next) {
            under.extend(self.cells[at].reads.iter().filter(|&&at| seen.insert(at)));
            next += 1;
        }
        let cells = under.into_iter().map(|at| &self.cells[at]);
        let given = cells.filter(|cell| self.graph.is_given(&cell.keys));
        given.map(|cell| (cell.node, cell.keys.clone())).collect()
    }

    /// The tuples that have been read, as they are, from the question outwards.
    pub fn tuples(&self) -> Vec<Tuple> {
        let read = self.cells.iter().flat_map(|cell| self.rows(cell.node, &cell.keys, false));
        let noted = self.noted_changes().filter_map(|(_, change)| change.now.clone());
        read.chain(noted).collect()
    }

    /// The keys of inputs and choices that a rule has looked up in vain.
    pub fn vacancies(&self) -> Vec<(NodeId, Pattern)> {
        let is_vacant = |&&Cell { node, ref keys, .. }: &&Cell| {
            self.graph.is_given(keys)
                && !self.unread.contains(&node)
                && self.rows(node, keys, false).is_empty()
        };
        self.cells.iter().filter(is_vacant).map(|cell| (cell.node, cell.keys.clone())).collect()
    }

    /// The last change of each input that has been read. Before any trial, no other can matter by
    /// itself.
    pub fn last_changes(&self) -> Vec<Change> {
        let read = self.cells.iter().flat_map(Cell::changes);
        read.chain(self.noted_changes()).unique_by(|(node, it)| (*node, it.position)).collect()
    }

    /// The last change of each of some inputs or choices.
    pub fn changes_of(&mut self, node: NodeId, keys: &Pattern) -> Vec<Change> {
        let at = self.loaded_cell(node, keys);
        let is_meant = |it: &&Noted| matches!(&it.what, Note::Input { tuple, .. } if keys.matches_key(tuple.key()));
        let noted = self
            .fleet
            .iter()
            .flat_map(|it| it.own.by(node).chain(it.shared.by(node)))
            .filter(is_meant);
        let noted = noted.filter_map(|it| Some((node, Arc::new(change_in(it)?))));
        self.cells[at].changes().chain(noted).collect()
    }

    pub fn last_change(&mut self, node: NodeId, key: &Pattern) -> Option<Change> {
        self.changes_of(node, key).into_iter().next()
    }

    /// Whether [`Self::last_changes`] has every input that bears on the question. A fleet mostly has far
    /// too many of those that all questions share, such as links. The first value of one then counts only
    /// at the nodes of the answer, unless it forbids something.
    pub fn has_all_inputs(&self) -> bool {
        self.fleet.as_ref().is_none_or(|fleet| fleet.shared.earlier.len() <= FEW_SHARED)
    }

    fn noted_changes(&self) -> impl Iterator<Item = Change> {
        self.fleet.iter().flat_map(|fleet| {
            let (shown, program) = (self.graph.owners(), self.program());
            let nodes = match self.has_all_inputs() {
                true => fleet.shared.earlier.iter().map(|it| it.node).collect(),
                false => shown,
            };
            let mut noted = fleet.changes(program).collect_vec();
            noted.extend(nodes.into_iter().flat_map(|node| fleet.shared.by(node)));
            noted[fleet.own.earlier.len()..].sort_by_key(|it| (it.node, it.position));
            let noted = noted.into_iter().dedup();
            let noted = noted.filter(|it| fleet.roster.is_active(it.node));
            noted.filter_map(|it| Some((it.node, Arc::new(change_in(it)?))))
        })
    }

    fn loaded_cell(&mut self, node: NodeId, keys: &Pattern) -> usize {
        let at = self.cell(node, keys);
        self.read(at, true, |_, _| Ok(()));
        at
    }
}

impl Cell<'_> {
    fn changes(&self) -> impl Iterator<Item = Change> {
        let changes = match self.premises {
            Some(Premises::Given { changes, .. }) => &changes[..],
            _ => &[],
        };
        changes.iter().map(|it| (self.node, it.clone()))
    }
}
