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

    /// Whether nodes list a table's inputs in their notes, or the resets that take its messages away.
    /// Those are the tables that are joined with a message and with no choice, since what a fleet
    /// settles on there follows from its inputs.
    pub fn is_noted(&self, table: TableId) -> bool {
        let joined = self.joined_with([table]);
        let has = |kind| joined.iter().any(|&it| self.table(it).is_some_and(|it| it.kind == kind));
        has(Kind::Message) && !has(Kind::Choice)
    }
}

#[cfg(test)]
mod tests {
    use crate::{Program, STANDARD};

    #[test]
    fn routing_is_noted_and_jobs_are_not() {
        let program = Program::parse(STANDARD).unwrap();
        let noted = program.tables().iter().filter(|table| program.is_noted(table.id));
        let names = Vec::from_iter(noted.map(|table| table.name.as_str()));
        assert_eq!(names, ["link", "originate", "deny", "advert", "route"]);
    }
}
