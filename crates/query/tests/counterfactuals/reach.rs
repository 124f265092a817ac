//! The keys that the rules could read for some tuples, at any node. Searches leave out all others.

use itertools::Itertools;

use crate::events::is_event;
use crate::facts::{Given, Key, Pattern};
use crate::syntax::{Atom, Kind, Program, Term};

pub struct Reach(Vec<Pattern>);

impl Reach {
    pub fn of(program: &Program, patterns: impl IntoIterator<Item = Pattern>) -> Self {
        let (mut found, mut queue) = (Vec::new(), patterns.into_iter().collect_vec());
        while let Some(mut pattern) = queue.pop() {
            let table = program.table(&pattern.table);
            pattern.columns.truncate(table.keys);
            // A body has the sender there, and a head the receiver.
            if let (Kind::Message, Some(peer)) = (table.kind, pattern.columns.first_mut()) {
                *peer = None;
            }
            if !found.contains(&pattern) {
                for rule in program.rules_for(&pattern.table) {
                    queue.extend(rule.atoms().map(|atom| carry(&pattern, &rule.head, atom)));
                }
                found.push(pattern);
            }
        }
        found.retain(|pattern| program.table(&pattern.table).is_given());
        Self(found)
    }

    pub fn has(&self, key: &Key) -> bool {
        is_event(&key.table)
            || self
                .0
                .iter()
                .any(|pattern| pattern.table == key.table && pattern.matches(&key.columns))
    }

    pub fn part_of(&self, given: &Given) -> Given {
        given
            .iter()
            .filter(|it| self.has(it.0))
            .map(|(key, row)| (key.clone(), row.clone()))
            .collect()
    }
}

/// The heads of the rules that read a key.
pub fn readers(program: &Program, key: &Key) -> Vec<Pattern> {
    let heads = program.rules.iter().flat_map(|rule| {
        let atoms = rule.atoms().filter(|atom| atom.table == key.table);
        atoms.map(|atom| carry(&key.pattern(), atom, &rule.head))
    });
    heads.collect()
}

/// What a pattern for one atom of a rule fixes in another.
fn carry(pattern: &Pattern, from: &Atom, to: &Atom) -> Pattern {
    let column = |term: &Term| match term {
        Term::Constant(value) => Some(value.clone()),
        Term::Variable(_) => from
            .terms
            .iter()
            .zip(&pattern.columns)
            .find_map(|(it, value)| value.clone().filter(|_| it == term)),
        _ => None,
    };
    Pattern {
        node: pattern.node,
        table: to.table.clone(),
        columns: to.terms.iter().map(column).collect(),
    }
}
