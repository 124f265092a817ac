//! What a system does under some writes, and why.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::system::{Cell, KEYS, Kind, Rule, State, System, Table};

pub type Write = (Cell, Option<usize>);

/// Other changes are named by their numbers.
pub struct Change {
    pub cell: Cell,
    pub before: Option<usize>,
    pub value: Option<usize>,
    /// The number of the write that set it off.
    pub write: usize,
    pub trigger: Option<usize>,
    /// The change since which only gates kept it away.
    pub due_by: Option<usize>,
    /// The last change of each key that its rule read.
    pub read: Vec<usize>,
}

#[derive(Default)]
pub struct Run {
    pub state: State,
    pub changes: Vec<Change>,
    /// What each copy would be with its own gates open, and by which change.
    due: BTreeMap<Cell, (Option<usize>, Option<usize>)>,
}

impl Run {
    pub fn of<'a>(system: &System, writes: impl IntoIterator<Item = &'a Write>) -> Self {
        let mut run = Self::default();
        for (write, (cell, value)) in writes.into_iter().cloned().enumerate() {
            let (before, read) = (run.value(&cell), Vec::new());
            run.make(Change { cell, before, value, write, trigger: None, due_by: None, read });
            for (&(node, rule), key) in system.copies.iter().cartesian_product(KEYS) {
                run.update(&system.rules[rule], node, key, write);
            }
        }
        run
    }

    pub fn value(&self, cell: &Cell) -> Option<usize> {
        self.state.get(cell).copied()
    }

    pub fn last(&self, cell: &Cell) -> Option<usize> {
        self.changes.iter().rposition(|it| it.cell == *cell)
    }

    /// Some changes, and all that `links` lead to from them.
    pub fn reach<I: IntoIterator<Item = usize>>(
        &self,
        from: impl IntoIterator<Item = usize>,
        links: impl Fn(&Change) -> I,
    ) -> BTreeSet<usize> {
        let mut all = BTreeSet::from_iter(from);
        for (number, change) in self.changes.iter().enumerate().rev() {
            if all.contains(&number) {
                all.extend(links(change));
            }
        }
        all
    }

    fn update(&mut self, rule: &Rule, node: usize, key: &'static str, write: usize) {
        let value_of = |table: Table| self.value(&table.at(node, key));
        let from = rule.source().map_or(Some(node), value_of).map(|it| rule.from.at(it, key));
        let passes = |&it: &usize| {
            rule.limit().is_none_or(|limit| value_of(limit).is_some_and(|limit| it > limit))
        };
        let due = from.as_ref().and_then(|it| self.value(it)).filter(passes);
        let due = due.filter(|_| rule.ban.and_then(value_of).is_none());
        let due = due.map(|it| if rule.head.0 == Kind::Mark { 1 } else { it });
        let is_open = rule.gates.iter().all(|&it| it.0.is_open(value_of(it)));
        let local = [rule.source(), rule.limit(), rule.ban].into_iter().flatten();
        let read = local.chain(rule.gates.clone()).map(|it| it.at(node, key)).chain(from);
        let read = read.filter_map(|it| self.last(&it)).collect_vec();
        let (cell, trigger) = (rule.head.at(node, key), read.iter().copied().max());
        if self.due.get(&cell).is_none_or(|it| it.0 != due) {
            self.due.insert(cell.clone(), (due, trigger));
        }
        let (before, due_by) = (self.value(&cell), self.due[&cell].1);
        let value = if is_open { due } else { before.filter(|_| rule.freezes) };
        let due_by = due_by.filter(|_| is_open && due_by > self.last(&cell)).or(trigger);
        self.make(Change { cell, before, value, write, trigger, due_by, read });
    }

    fn make(&mut self, change: Change) {
        match change.value {
            value if value == change.before => return,
            Some(value) => self.state.insert(change.cell.clone(), value),
            None => self.state.remove(&change.cell),
        };
        self.changes.push(change);
    }
}
