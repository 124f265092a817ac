//! Which obstacles tell where a tuple got furthest, and which tables can spread through a fleet.

use foldhash::HashSet;
use inquest_roster::NodeId;

use super::{Branch, Obstacle};
use crate::evaluate::Reader;
use crate::expr::Slots;
use crate::plan::Probe;
use crate::rule::{Role, Rule};
use crate::solve::{Scratch, Solver};
use crate::{Facts, Kind, Pattern, Program, Table, TableId, Type};

impl Program {
    /// Whether the table's tuples can rest on a chain of messages that no choice breaks and that
    /// the rules do not bound, as routes do. Their absence can then take in the whole fleet.
    pub fn is_recursive(&self, table: TableId) -> bool {
        // Whatever is left after as many steps back as there are tables lies on a circle.
        let mut reached = 1_u128 << (table.0 % 128);
        for _ in 0..self.tables.len() {
            let tables = self.tables.iter().filter(|table| reached >> table.id.0 & 1 == 1);
            let derived = tables.filter(|table| table.kind != Kind::Choice);
            let rules = derived.flat_map(|table| self.writers_of(table.head_space()));
            let reads = rules.flat_map(|rule| rule.body.reads());
            let next = reads.fold(0, |set, (_, atom)| set | 1 << (atom.space / 2));
            if std::mem::replace(&mut reached, next) == next {
                break;
            }
        }
        reached != 0
    }

    /// Whether some rule needs a tuple of this table to be absent.
    pub fn is_negated(&self, table: TableId) -> bool {
        let mut reads = self.rules.iter().flat_map(|rule| rule.body.reads());
        reads.any(|(role, atom)| role == Role::Negated && atom.space / 2 == table.0)
    }

    pub(super) fn keep_furthest<F: Facts>(
        &self,
        me: NodeId,
        pattern: &Pattern,
        reader: &Reader<F>,
        branches: &mut Vec<Branch>,
    ) {
        drop_turned_away(me, reader, branches);
        for branch in branches {
            if let Obstacle::Missing(missing) = &branch.obstacle
                && matches!(self.table_at(missing.space).kind, Kind::Input | Kind::Choice)
                && self.has_subject(me, pattern, reader, branch)
            {
                branch.obstacle = Obstacle::Unmet(missing.clone());
            }
        }
    }

    /// Whether a branch's rule has a tuple about the pattern's subject, in whichever atom.
    fn has_subject<F: Facts>(
        &self,
        me: NodeId,
        pattern: &Pattern,
        reader: &Reader<F>,
        branch: &Branch,
    ) -> bool {
        let Some(rule) = self.rule(branch.rule) else { return false };
        let (subject, peer) = subject_and_peer(rule, self.table_at(pattern.space), branch.bound);
        let is_about = |slots| if subject == 0 { slots & peer == 0 } else { slots & subject != 0 };
        rule.body.atoms.iter().enumerate().filter(|(_, it)| is_about(it.slots())).any(|(at, it)| {
            let mut scratch = Scratch::default();
            let mut solver = Solver::new(rule, me, reader, &mut scratch);
            rule.head.assume(pattern.given(), rule.body.known, &mut solver.scratch.env);
            solver.first(&Probe::new(it, Some(at), branch.bound)).is_some()
        })
    }
}

/// Rules often come in pairs, such as one for a local tuple and one for a remote one. A rule that
/// wants another value of a tuple is beside the point if a second rule has taken that tuple up. So
/// is one that waits for a message from the node itself.
fn drop_turned_away<F: Facts>(me: NodeId, reader: &Reader<F>, branches: &mut Vec<Branch>) {
    if branches.iter().all(|branch| branch.rule == branches[0].rule) {
        return;
    }
    let is_from_me = |branch: &Branch| matches!(&branch.obstacle, Obstacle::Missing(it) if it.peer() == Some(me));
    if !branches.iter().all(is_from_me) {
        branches.retain(|branch| !is_from_me(branch));
    }
    let other_values = |branch: &Branch| match &branch.obstacle {
        Obstacle::Missing(wanted) if wanted.keys_only() != *wanted => {
            reader.list(wanted.keys_only()).iter().map(|(position, _)| *position).collect()
        }
        _ => Vec::new(),
    };
    let others: Vec<_> = branches.iter().map(other_values).collect();
    let went_on = branches.iter().zip(&others).filter(|(_, others)| others.is_empty());
    let taken: HashSet<_> = went_on.flat_map(|(branch, _)| branch.on.iter().copied()).collect();
    let mut is_taken = others.iter().map(|others| others.iter().any(|it| taken.contains(it)));
    branches.retain(|_| is_taken.next() != Some(true));
}

/// The variables of the head that say what a question is about, and the one that names a message's
/// peer. A prefix or a job is a subject. A node is one only if nothing else is.
fn subject_and_peer(rule: &Rule, table: &Table, bound: Slots) -> (Slots, Slots) {
    let (mut things, mut nodes, mut peer) = (0, 0, 0);
    for (column, &(ty, slot)) in rule.head.terms.iter().enumerate() {
        let slot = slot.map_or(0, |slot| 1 << slot) & bound & !rule.body.known;
        match ty {
            _ if table.kind == Kind::Message && column + 1 == table.key_columns => peer = slot,
            Type::Node => nodes |= slot,
            _ if column < table.key_columns => things |= slot,
            _ => {}
        }
    }
    (if things == 0 { nodes } else { things }, peer)
}
