//! Tuples at nodes, as stories give them and answers print them.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;

use crate::syntax::{Name, Program, Row, Value, call, node_number, split};

/// The inputs and choices that stand in a fleet. A row has its key columns too.
pub type Given = BTreeMap<Key, Row>;
/// Gives a tuple, or takes one away.
pub type Edit = (Key, Option<Row>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    pub node: usize,
    pub table: Name,
    pub columns: Row,
}

/// Columns that are left out at the end match anything.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pattern {
    pub node: usize,
    pub table: Name,
    pub columns: Vec<Option<Value>>,
}

impl Key {
    pub fn of(program: &Program, node: usize, table: &Name, row: &[Value]) -> Self {
        Self { node, table: table.clone(), columns: row[..program.table(table).keys].into() }
    }

    pub fn pattern(&self) -> Pattern {
        self.with(&self.columns)
    }

    pub fn with(&self, row: &[Value]) -> Pattern {
        let columns = row.iter().cloned().map(Some).collect();
        Pattern { node: self.node, table: self.table.clone(), columns }
    }
}

impl Pattern {
    pub fn parse(node: &str, tuple: &str) -> Option<Self> {
        let (table, columns) = call(tuple)?;
        let columns =
            split(columns, ",").into_iter().map(|it| (it != "_").then(|| Value::parse(it)));
        Some(Self { node: node_number(node)?, table: table.into(), columns: columns.collect() })
    }

    pub fn matches(&self, row: &[Value]) -> bool {
        self.columns
            .iter()
            .zip(row)
            .all(|(wanted, it)| wanted.as_ref().is_none_or(|w| w == it || it.covering(w).is_some()))
    }

    /// The address in its first column.
    pub fn address(&self) -> Option<&Value> {
        self.columns.first()?.as_ref().filter(|it| it.address().is_some())
    }

    /// Of its matches, an address means the one with the longest prefix.
    pub fn longest(&self, matches: Vec<Row>) -> Vec<Row> {
        let Some(address) = self.address() else { return matches };
        matches.into_iter().max_set_by_key(|row| row[0].covering(address))
    }

    pub fn covers(&self, key: &Key) -> bool {
        (self.node, &self.table) == (key.node, &key.table) && self.matches(&key.columns)
    }

    /// The columns up to the first that is open.
    pub fn row(&self) -> Row {
        self.columns.iter().cloned().while_some().collect()
    }
}

impl fmt::Display for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let show = |it: &Option<Value>| it.as_ref().map_or("_".to_owned(), Value::to_string);
        write!(f, "{}({})", self.table, self.columns.iter().map(show).join(", "))
    }
}

pub fn edited<'a>(given: &Given, edits: impl IntoIterator<Item = &'a Edit>) -> Given {
    let mut given = given.clone();
    for (key, row) in edits {
        match row {
            Some(row) => given.insert(key.clone(), row.clone()),
            None => given.remove(key),
        };
    }
    given
}

pub fn show((key, row): &Edit) -> String {
    match row {
        Some(row) => format!("put r-{} {}", key.node, key.with(row)),
        None => format!("drop r-{} {}", key.node, key.pattern()),
    }
}
