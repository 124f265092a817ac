//! The values that an input might have had: those that the rules compare it with.

use foldhash::HashMap;
use inquest_roster::NodeId;
use inquest_rules::{Column, Obstacle, Pattern, Program, TableId, Tuple, Type, Value};
use itertools::Itertools;

use super::super::runner::{Edit, Runner};

/// How many values are taken from the columns of one name, from those of one type, and from the rules.
const MAX_VALUES: usize = 4;
/// Comparisons and selections mostly turn one way, so the extremes and a few small numbers speak for the rest.
const NUMBERS: [u64; 5] = [0, 1 << 20, 1, 2, 1 << 62];
/// How many tuples are tried for one that was never given.
const MAX_FILLS: usize = 16;

pub(super) struct Values<'w> {
    program: &'w Program,
    /// By type, and by type and name of column.
    met: HashMap<(Type, Option<&'w str>), Vec<Value>>,
    /// Some of the fleet.
    nodes: Vec<Value>,
    /// Numbers near those of the condition that failed last.
    near: Vec<Value>,
    /// By how much each number that is asked for differs from the one that its key has.
    shifts: Vec<i64>,
}

impl<'w> Values<'w> {
    pub fn met_by(runner: &mut Runner<'_, 'w>, asked: &Pattern) -> Self {
        let program = runner.program();
        let mut met = HashMap::<_, Vec<_>>::default();
        let rows = runner.tuples().into_iter().map(|row| (row.table(), program.values(&row)));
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
        let fleet = runner.graph.why_not.outset.map(|outset| outset.fleet.clone());
        let fleet = fleet
            .unwrap_or_else(|| runner.graph.cluster.roster().members().map(|it| it.0).collect());
        let nodes = fleet.into_iter().map(Value::Node).take(MAX_VALUES + 1).collect();
        let held = runner.asked().unwrap_or_default();
        let pairs = held
            .iter()
            .flat_map(|it| program.values(it).into_iter().zip(program.pattern_values(asked)));
        let shifts = pairs.filter_map(|pair| match pair {
            (Some(Value::Int(held)), Some(Value::Int(wanted))) => {
                wanted.checked_signed_diff(held).filter(|&it| it != 0)
            }
            _ => None,
        });
        let shifts = shifts.unique().take(MAX_VALUES).collect();
        Self { program, met, nodes, near: Vec::new(), shifts }
    }

    /// Adds the numbers on which the nearest conditions fail. A count is in no tuple.
    pub fn with_operands(mut self, runner: &Runner) -> Self {
        let tested = runner.graph.why_not.refusals.iter().flat_map(|it| &it.2);
        let numbers = tested.filter(|it| it.ty() == Type::Int).unique();
        self.near.extend(numbers.take(MAX_VALUES).cloned());
        self
    }

    /// A difference below zero gives no tuple, and so no shift. This adds the numbers from which it would give
    /// one that is `asked` for.
    pub fn with_minuends(mut self, runner: &mut Runner, asked: &Pattern) -> Self {
        let has_number =
            self.program.pattern_values(asked).iter().flatten().any(|it| it.ty() == Type::Int);
        let may_be_negative = has_number && runner.asked().is_some_and(|held| held.is_empty());
        let ways = may_be_negative.then(|| runner.ways(runner.node(), asked, false)).flatten();
        let operands =
            ways.iter().flatten().flat_map(|way| &way.obstacles).flat_map(|it| match it {
                Obstacle::Condition { values, .. } => &values[..],
                _ => &[],
            });
        for pair in operands.cartesian_product(self.program.pattern_values(asked)) {
            if let (&(_, Value::Int(operand)), Some(Value::Int(wanted))) = pair {
                self.near.extend(wanted.checked_add(operand).map(Value::Int));
            }
        }
        self
    }

    /// Puts first the nodes that a question names, and then some others.
    pub fn with_nodes(mut self, asked: &Pattern, others: Vec<NodeId>) -> Self {
        let named = self.program.pattern_values(asked).into_iter().flat_map(|value| match value {
            Some(Value::Node(node)) => vec![node],
            Some(Value::Path(path)) => path,
            _ => Vec::new(),
        });
        let nodes = named.chain(others).map(Value::Node).chain(self.nodes).unique();
        self.nodes = nodes.take(2 * MAX_VALUES).collect();
        self
    }

    pub fn has_node(&self, node: NodeId) -> bool {
        self.nodes.contains(&Value::Node(node))
    }

    /// Takes in the numbers that a condition has failed on, those next to them, and what each lacks of
    /// one that is `wanted`.
    pub fn meet<'v>(&mut self, values: impl Iterator<Item = &'v Value>, wanted: &Pattern) {
        let number = |value: &Value| if let &Value::Int(it) = value { Some(it) } else { None };
        let wanted = self.program.pattern_values(wanted);
        self.near.clear();
        for it in values.filter_map(number) {
            let lacking = wanted.iter().flatten().filter_map(|sum| number(sum)?.checked_sub(it));
            let near = [it, it.saturating_add(1), it.saturating_sub(1)].into_iter();
            self.near.extend(near.chain(lacking).map(Value::Int));
        }
    }

    /// The edits that give one value column of a standing input another value.
    pub fn instead_of(&self, node: NodeId, now: &Tuple) -> Vec<Edit> {
        let (held, mut edits) = (self.program.values(now), Vec::new());
        for (place, column) in columns(self.program, now.table()).iter().enumerate() {
            let shifted = self.shifts.iter().filter_map(|&shift| match held.get(place)? {
                Some(Value::Int(number)) => number.checked_add_signed(shift).map(Value::Int),
                _ => None,
            });
            for value in self.of(column).chain(shifted).filter(|_| !column.is_key) {
                let mut values = held.clone();
                if values.get_mut(place).is_some_and(|it| it.replace(value.clone()) != Some(value))
                {
                    edits.extend(self.edit(node, now.table(), values));
                }
            }
        }
        edits
    }

    /// Edits that give a match of a pattern.
    pub fn fills(&self, node: NodeId, pattern: &Pattern) -> impl Iterator<Item = Edit> {
        self.fills_from(node, pattern, &[])
    }

    /// The same, with some values tried `first`.
    pub fn fills_from(
        &self,
        node: NodeId,
        pattern: &Pattern,
        first: &[Value],
    ) -> impl Iterator<Item = Edit> + use<'_, 'w> {
        let of = |column: &'w Column| {
            let first = first.iter().filter(|it| it.ty() == column.ty).cloned();
            first.chain(self.of(column)).unique()
        };
        let (table, given) = (pattern.table(), self.program.pattern_values(pattern).into_iter());
        let values = given.zip(columns(self.program, table)).map(|(given, column)| match given {
            Some(value) => vec![value],
            None if column.is_key && column.ty != Type::Node => {
                of(column).take(MAX_VALUES).collect()
            }
            None => of(column).collect(),
        });
        // A few values of each column come before all of one.
        let rows = values
            .map(|it| it.into_iter().enumerate())
            .multi_cartesian_product()
            .take(MAX_FILLS.pow(2));
        let rows =
            rows.sorted_by_key(|row| row.iter().map(|it| it.0).sum::<usize>()).take(MAX_FILLS);
        rows.filter_map(move |row| self.edit(node, table, row.into_iter().map(|it| Some(it.1))))
    }

    /// The same, and then so many more with other numbers in the key.
    pub fn new_members(
        &self,
        node: NodeId,
        keys: &Pattern,
        more: usize,
    ) -> impl Iterator<Item = Edit> {
        let (table, given) = (keys.table(), self.program.pattern_values(keys));
        let is_open = |(value, column): (&Option<_>, &Column)| {
            value.is_none() && column.is_key && column.ty == Type::Int
        };
        let open = given.iter().zip(columns(self.program, table)).position(is_open);
        let numbered = (0..=more as u64).map_while(move |number| {
            let mut values = given.clone();
            values[open?] = Some(Value::Int(number));
            self.fills(node, &self.program.pattern(table, &values).ok()?).next()
        });
        self.fills(node, keys).chain(numbered)
    }

    fn of(&self, column: &'w Column) -> impl Iterator<Item = Value> {
        let met = |name| self.met.get(&(column.ty, name)).into_iter().flatten().cloned();
        let usual = match column.ty {
            Type::Int if column.is_key => (0..).map(Value::Int).take(MAX_VALUES).collect(),
            Type::Int => self.near.iter().cloned().chain(NUMBERS.map(Value::Int)).collect(),
            Type::Node => self.nodes.clone(),
            _ => Vec::new(),
        };
        let constants = self.program.constants(column.ty).unique().take(MAX_VALUES);
        met(Some(&*column.name)).chain(usual).chain(constants).chain(met(None)).unique()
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

/// A number that only stands for "more than enough".
pub(super) fn is_huge_guess(value: &Value) -> bool {
    NUMBERS.into_iter().any(|it| it >= 1 << 20 && *value == Value::Int(it))
}

fn columns(program: &Program, table: TableId) -> &[Column] {
    program.table(table).map_or(&[], |table| &table.columns)
}
