//! The inputs and choices that an application might give: those over a case's own values, and a few more.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::case::{Case, Step};
use crate::facts::{Edit, Key, Pattern};
use crate::reach::Reach;
use crate::syntax::{Row, Table, Value};

#[derive(Clone)]
pub struct Universe(pub BTreeMap<Key, Vec<Row>>);

impl Universe {
    pub fn of(case: &Case) -> Self {
        let written = case.story.iter().filter_map(|step| match step {
            Step::Write((key, Some(row))) => Some(key.with(row)),
            _ => None,
        });
        let asked = case.questions.iter().map(|question| question.pattern.clone());
        let (seen, mut rows) = (written.chain(asked).collect_vec(), BTreeMap::<_, Vec<_>>::new());
        for table in case.program.tables.iter().filter(|table| table.is_given()) {
            let columns = (0..table.types.len()).map(|column| values(case, &seen, table, column));
            for (row, node) in columns.multi_cartesian_product().cartesian_product(0..case.nodes) {
                let key = Key::of(&case.program, node, &table.name, &row);
                rows.entry(key).or_default().push(row.into());
            }
        }
        Self(rows)
    }

    pub fn within(&self, reach: &Reach) -> Self {
        Self(self.0.clone().into_iter().filter(|(key, _)| reach.has(key)).collect())
    }

    /// With three more keys wherever a number is part of one, so that a count can get higher.
    pub fn widened(&self) -> Self {
        let mut wide = self.clone();
        for (key, number) in self.0.keys().cartesian_product(3..6) {
            let Some(at) = key.columns.iter().position(|it| matches!(it, Value::Int(_))) else {
                continue;
            };
            let numbered =
                |row: &Row| Row::from([&row[..at], &[Value::Int(number)], &row[at + 1..]].concat());
            wide.0.insert(
                Key { columns: numbered(&key.columns), ..key.clone() },
                self.0[key].iter().map(numbered).collect(),
            );
        }
        wide
    }

    /// For an address, the same pattern with each prefix that has it.
    pub fn prefixes_of(&self, pattern: &Pattern) -> Vec<Pattern> {
        let values = self.0.keys().flat_map(|key| key.columns.iter()).unique();
        let prefixes = values
            .filter(|it| pattern.address().and_then(|address| it.covering(address)).is_some());
        prefixes.map(|it| Pattern { columns: vec![Some(it.clone())], ..pattern.clone() }).collect()
    }

    /// Every state of a key.
    pub fn edits(&self, key: &Key) -> Vec<Edit> {
        let rows = self.0[key].iter().cloned().map(Some);
        [None].into_iter().chain(rows).map(|row| (key.clone(), row)).collect()
    }

    /// Every way to give a match.
    pub fn matching(&self, pattern: &Pattern) -> Vec<Edit> {
        let edits = self.0.keys().filter(|key| pattern.covers(key)).flat_map(|key| self.edits(key));
        edits.filter(|(_, row)| row.as_ref().is_some_and(|row| pattern.matches(row))).collect()
    }

    /// Fills, empties, shuffles or leaves each table, at all nodes alike or at each in its own way.
    /// That meets a rule's conditions far more often than edits that are drawn one by one.
    pub fn upheaval(&self, random: &mut StdRng) -> Vec<Edit> {
        const CHANCES: [(f64, f64); 6] =
            [(0.0, 0.0), (0.0, 0.0), (1.0, 1.0), (1.0, 0.0), (0.5, 1.0), (0.5, 0.5)];
        let (is_alike, mut chances) = (random.random(), BTreeMap::new());
        let common = random.random_bool(0.4).then(|| random.random_range(0..usize::MAX));
        let edits = self.0.iter().filter_map(|(key, rows)| {
            let group = chances.entry((&key.table, if is_alike { 0 } else { key.node }));
            let (touch, give) = *group.or_insert_with(|| *CHANCES.choose(random).unwrap());
            let row = common.map(|it| &rows[it % rows.len()]).or_else(|| rows.choose(random));
            let row = row.filter(|_| random.random_bool(give));
            random.random_bool(touch).then(|| (key.clone(), row.cloned()))
        });
        edits.collect()
    }
}

fn values(case: &Case, seen: &[Pattern], table: &Table, column: usize) -> Vec<Value> {
    let sort = |table: &Table, at: usize| {
        (table.types[at].clone(), &*table.types[at] == "int" && at < table.keys)
    };
    let (name, is_index) = sort(table, column);
    let usual: &[&str] = match &*name {
        "node" => return (0..case.nodes).map(Value::Node).collect(),
        "int" if is_index => &["0", "1", "2"],
        "int" => &["0", "1", "2", "3", "4", "20"],
        "text" => &["a", "b"],
        "prefix" if case.questions.iter().any(|it| it.pattern.address().is_some()) => {
            &["10.0.0.0/8", "10.1.0.0/16", "10.1.2.0/24"]
        }
        "prefix" => &["10.1.0.0/16"],
        _ => &[],
    };
    let mut values: BTreeSet<_> = usual.iter().copied().map(Value::parse).collect();
    for Pattern { table: other, columns, .. } in seen {
        let is_alike = |at: &usize| sort(case.program.table(other), *at) == sort(table, column);
        values.extend((0..columns.len()).filter(is_alike).filter_map(|at| columns[at].clone()));
    }
    values.retain(|it| it.address().is_none());
    // A story may have the highest of those numbers, which a user could still outbid.
    let is_seen = |it: &Value| seen.iter().any(|seen| seen.columns.contains(&Some(it.clone())));
    if let Some(&Value::Int(highest)) = values.last().filter(|it| !is_index && is_seen(it)) {
        values.insert(Value::Int(highest + 1));
    }
    values.into_iter().collect()
}
