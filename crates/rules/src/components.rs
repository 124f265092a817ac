//! Which tables the rules join, at one node or across messages.

use std::collections::BTreeSet;

use crate::{Kind, Program, TableId};

impl Program {
    /// These tables, and all that any chain of rules joins with one of them.
    pub fn joined_with(&self, tables: impl IntoIterator<Item = TableId>) -> BTreeSet<TableId> {
        let mut joined = BTreeSet::from_iter(tables);
        loop {
            let known = joined.len();
            for rule in &self.rules {
                let atoms = rule.body.reads().map(|(_, atom)| atom).chain([&rule.head]);
                let tables = Vec::from_iter(atoms.map(|atom| TableId(atom.space / 2)));
                if tables.iter().any(|table| joined.contains(table)) {
                    joined.extend(tables);
                }
            }
            if joined.len() == known {
                return joined;
            }
        }
    }

    /// The tables that are joined with a message and with no choice. What a fleet settles on there
    /// follows from its inputs and resets, which nodes therefore list in their notes.
    pub fn noted_tables(&self) -> BTreeSet<TableId> {
        self.noted().clone()
    }

    pub fn is_noted(&self, table: TableId) -> bool {
        self.noted().contains(&table)
    }

    fn noted(&self) -> &BTreeSet<TableId> {
        let joined_with = |kind| {
            self.joined_with(self.tables.iter().filter(|it| it.kind == kind).map(|it| it.id))
        };
        self.noted.get_or_init(|| &joined_with(Kind::Message) - &joined_with(Kind::Choice))
    }
}

#[cfg(test)]
mod tests {
    use crate::{Program, STANDARD};

    #[test]
    fn routing_is_noted_and_jobs_are_not() {
        let program = Program::parse(STANDARD).unwrap();
        let name = |table| program.table(table).unwrap().name.as_str();
        let names = Vec::from_iter(program.noted_tables().into_iter().map(name));
        assert_eq!(names, ["link", "originate", "deny", "advert", "route"]);
    }
}
