//! Which columns the rules hold against one another, so that just one value of many may pass.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use crate::expr::{Relation, Slot, Slots};
use crate::rule::{Atom, Body, Check};
use crate::{Program, TableId};

impl Program {
    /// The other columns that a column's values may have to equal or contain, through any number of rules.
    /// Each is a table and a declared place.
    pub fn equated_with(&self, column: (TableId, usize)) -> BTreeSet<(TableId, usize)> {
        let (mut found, mut queue) = (BTreeSet::from([column]), vec![column]);
        while let Some(next) = queue.pop() {
            for rule in &self.rules {
                let atoms = rule.body.reads().map(|it| it.1).chain([&rule.head]);
                let columns = Vec::from_iter(atoms.flat_map(|atom| self.columns_of(atom)));
                let own = columns.iter().filter(|it| it.0 == next);
                let slots = rule.body.equated_with(own.fold(0, |all, it| all | 1 << it.1));
                let others = columns.iter().filter(|it| slots >> it.1 & 1 == 1);
                queue.extend(others.map(|it| it.0).filter(|&it| found.insert(it)));
            }
        }
        found.remove(&column);
        found
    }

    fn columns_of(&self, atom: &Atom) -> impl Iterator<Item = ((TableId, usize), Slot)> {
        let (table, mut terms) = (self.table_at(atom.space), atom.terms.clone());
        table.to_declared(&mut terms);
        terms.into_iter().enumerate().filter_map(|(place, it)| Some(((table.id, place), it.1?)))
    }
}

impl Body {
    /// Some slots, and those that share a test with one of them. Tests of order are left out.
    fn equated_with(&self, slots: Slots) -> Slots {
        let tests = self.filters.iter().filter_map(|filter| match &filter.check {
            Check::Test {
                relation: Relation::Order(Ordering::Less | Ordering::Greater), ..
            } => None,
            Check::Test { left, right, .. } => Some(left.slots() | right.slots()),
            Check::Let { slot, value } => Some(1 << slot | 1 << value.open_slot(0)?),
            _ => None,
        });
        tests.filter(|it| it & slots != 0).fold(slots, |all, it| all | it) & !self.known
    }
}
