//! The values that an input might have had: those that the rules compare it with.

use foldhash::HashMap;
use inquest_roster::NodeId;
use inquest_rules::{Column, Pattern, Program, TableId, Type, Value};
use itertools::Itertools;

use super::super::replica::{Edit, Replica};
use crate::queries::LastChange;

/// How many values are taken from the columns of one name, from those of one type, and from the rules.
const MAX_VALUES: usize = 4;
/// Comparisons and selections mostly turn one way, so the extremes speak for the rest.
const EXTREMES: [u64; 3] = [0, 1 << 20, 1 << 62];

pub(super) struct Values<'w> {
    program: &'w Program,
    /// By type, and by type and name of column.
    met: HashMap<(Type, Option<&'w str>), Vec<Value>>,
}

impl<'w> Values<'w> {
    pub fn met_by(replica: &mut Replica<'_, 'w>, asked: &Pattern) -> Self {
        let program = replica.program_of(0).unwrap_or(replica.graph.cluster.latest_program());
        let mut met = HashMap::<_, Vec<_>>::default();
        let rows = replica.tuples().map(|row| (row.table(), program.values(row)));
        let rows = [(asked.table(), program.pattern_values(asked))].into_iter().chain(rows);
        let cells = rows.flat_map(|(table, values)| columns(program, table).iter().zip(values));
        // A key says what a tuple is about, and is seldom what a value is compared with.
        for (column, value) in cells.sorted_by_key(|(column, _)| column.is_key) {
            for name in [Some(&*column.name), None] {
                let known = met.entry((column.ty, name)).or_default();
                let is_new = |it: &Value| known.len() < MAX_VALUES && !known.contains(it);
                known.extend(value.clone().filter(is_new));
            }
        }
        Self { program, met }
    }

    /// The edits that give one value column of a standing input another value.
    pub fn instead_of(&self, node: NodeId, change: &LastChange) -> Vec<Edit> {
        let Some(now) = &change.now else { return Vec::new() };
        let (held, mut edits) = (self.program.values(now), Vec::new());
        for (place, column) in columns(self.program, now.table()).iter().enumerate() {
            for value in self.of(column).filter(|_| !column.is_key) {
                let mut values = held.clone();
                if values.get_mut(place).is_some_and(|it| it.replace(value.clone()) != Some(value))
                {
                    edits.extend(self.edit(node, now.table(), values));
                }
            }
        }
        edits
    }

    /// An edit that gives a key which has no tuple some value.
    pub fn fill(&self, node: NodeId, key: &Pattern) -> Option<Edit> {
        let given = self.program.pattern_values(key).into_iter();
        let values = given.zip(columns(self.program, key.table()));
        self.edit(
            node,
            key.table(),
            values.map(|(it, column)| it.or_else(|| self.of(column).next())),
        )
    }

    fn of(&self, column: &'w Column) -> impl Iterator<Item = Value> {
        let met = |name| self.met.get(&(column.ty, name)).into_iter().flatten().cloned();
        let extremes = EXTREMES.map(Value::Int).into_iter().filter(|_| column.ty == Type::Int);
        let constants = self.program.constants(column.ty).unique().take(MAX_VALUES);
        met(Some(&*column.name)).chain(extremes).chain(constants).chain(met(None)).unique()
    }

    fn edit(
        &self,
        node: NodeId,
        table: TableId,
        values: impl IntoIterator<Item = Option<Value>>,
    ) -> Option<Edit> {
        let values: Vec<_> = values.into_iter().collect::<Option<_>>()?;
        let tuple = self.program.tuple(table, &values).ok()?;
        Some(Edit { node, key: tuple.key_only(), to: Some(tuple) })
    }
}

fn columns(program: &Program, table: TableId) -> &[Column] {
    program.table(table).map_or(&[], |table| &table.columns)
}
