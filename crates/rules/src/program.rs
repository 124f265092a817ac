//! A compiled rule file, and the tuples that it admits.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use inquest_roster::NodeId;

use crate::explain::Explanation;
use crate::plan::{Probe, Step};
use crate::rule::{Occurrence, Rule};
use crate::{Kind, ParseError, Pattern, RuleId, Table, TableId, Tuple, Type, Value};

#[derive(Debug)]
pub struct Program {
    pub(crate) tables: Vec<Table>,
    pub(crate) rules: Vec<Rule>,
    /// The spaces of the derived tables, each after all that it reads.
    pub(crate) strata: Vec<u8>,
    /// By space: the rules whose head is there.
    pub(crate) writers: Vec<Vec<RuleId>>,
    /// By space: where bodies read it, other than those of choices.
    pub(crate) readers: Vec<Vec<Occurrence>>,
    pub(crate) explanations: Vec<Explanation>,
    pub(crate) noted: OnceLock<BTreeSet<TableId>>,
    pub(crate) recursive: OnceLock<BTreeSet<TableId>>,
    pub(crate) tried: OnceLock<BTreeSet<TableId>>,
}

/// Bytes or values that are not a tuple of this program.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Invalid {
    #[error("the program has no such table")]
    UnknownTable,
    #[error("only a message can be outgoing")]
    NotAMessage,
    #[error("the tuple has too many or too few columns")]
    Columns,
    #[error("a column does not hold a valid {0}{limit}", limit = limit_of(*.0))]
    Value(Type),
}

fn limit_of(ty: Type) -> &'static str {
    match ty {
        Type::Text => ", which has at most 255 bytes and no control characters",
        Type::Path => ", which has at most 255 nodes",
        Type::AsPath => ", which has at most 127 numbers",
        Type::Communities => ", which has at most 126, a large one counting as three",
        _ => "",
    }
}

impl Program {
    pub fn parse(text: &str) -> Result<Self, ParseError> {
        crate::compile::compile(text)
    }

    pub fn tables(&self) -> &[Table] {
        &self.tables
    }

    pub fn table(&self, id: TableId) -> Option<&Table> {
        self.tables.get(usize::from(id.0).checked_sub(1)?)
    }

    pub fn table_named(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.name == name)
    }

    pub fn rule_name(&self, rule: RuleId) -> Option<&str> {
        self.rule(rule).map(|rule| rule.name.as_str())
    }

    /// The names of the rules that give, allow or explain a table's tuples.
    pub fn rules_for(&self, table: &Table) -> impl Iterator<Item = &str> {
        let explaining = self.explanations.iter().filter(|rule| rule.table() == table.id);
        let names = self.writers_of(table.head_space()).map(|rule| &rule.name);
        names.chain(explaining.map(|rule| &rule.name)).map(String::as_str)
    }

    /// Whether this program may replace `earlier`, whose records must keep their meaning.
    pub fn check_upgrade_from(&self, earlier: &Self) -> Result<(), String> {
        let kept = |old: &Table, new: &Table| {
            (&old.name, old.kind, &old.columns) == (&new.name, new.kind, &new.columns)
                && old.observed == new.observed
        };
        let is_lost = |old: &&Table| self.table(old.id).is_none_or(|new| !kept(old, new));
        match earlier.tables.iter().find(is_lost) {
            None => Ok(()),
            Some(Table { name, id, .. }) => Err(format!(
                "table `{name}` must stay declaration number {}, with the same kind and columns; \
                 declare new tables after the old ones",
                id.0
            )),
        }
    }

    /// Whether an earlier or later version has the same rules and preferences for a table.
    pub(crate) fn derives_alike(&self, other: &Self, table: TableId) -> bool {
        let Some((ours, theirs)) = self.table(table).zip(other.table(table)) else { return false };
        let [our_rules, their_rules] = [self, other]
            .map(|it| it.writers_of(ours.head_space()).map(|rule| (&rule.head, &rule.body)));
        ours.preferences == theirs.preferences && our_rules.eq(their_rules)
    }

    /// Whether the two have the same rules for each choice.
    pub fn allows_alike(&self, other: &Self) -> bool {
        let mut choices = self.tables().iter().filter(|it| it.kind == Kind::Choice);
        choices.all(|it| self.derives_alike(other, it.id))
    }

    /// Checks that `tuple` is canonical: a whole tuple if `present`, and otherwise a key alone.
    pub fn validate(&self, tuple: &Tuple, present: bool) -> Result<(), Invalid> {
        let table = self.table(tuple.table()).ok_or(Invalid::UnknownTable)?;
        if tuple.is_outgoing() && table.kind != Kind::Message {
            return Err(Invalid::NotAMessage);
        }
        if !tuple.is_well_split() {
            return Err(Invalid::Columns);
        }
        let (key, value) = table.types.split_at(table.key_columns);
        validate_columns(key, &tuple.key()[1..])?;
        validate_columns(if present { value } else { &[] }, tuple.value())
    }

    /// Builds a tuple from all of its columns, or a key from the key columns, in declared order.
    /// A message comes out as received.
    pub fn tuple(&self, table: TableId, values: &[Value]) -> Result<Tuple, Invalid> {
        let table = self.table(table).ok_or(Invalid::UnknownTable)?;
        if values.len() != table.columns.len() && values.len() != table.key_columns {
            return Err(Invalid::Columns);
        }
        let encoded = values.iter().zip(&table.columns).map(|(value, it)| encode(it.ty, value));
        let mut columns = encoded.collect::<Result<Vec<_>, _>>()?;
        table.to_stored(&mut columns);
        columns.insert(0, vec![table.space()]);
        let (key, value) = columns.split_at(1 + table.key_columns);
        Ok(Tuple::new(&key.concat(), &value.concat()))
    }

    /// The columns in declared order, with `None` for the value columns of a key alone. Empty if
    /// the tuple is invalid.
    pub fn values(&self, tuple: &Tuple) -> Vec<Option<Value>> {
        self.pattern_of(tuple).map(|pattern| self.pattern_values(&pattern)).unwrap_or_default()
    }

    /// The nodes in a tuple's columns of that type, in stored order.
    pub fn nodes_named<'a>(&'a self, tuple: &'a Tuple) -> impl Iterator<Item = NodeId> + 'a {
        let types = self.table(tuple.table()).map_or(&[][..], |table| &table.types);
        let columns = types.iter().scan(tuple.columns(), |rest, &ty| Some((ty, ty.take(rest)?)));
        let nodes = columns.filter(|&(ty, _)| ty == Type::Node);
        nodes.filter_map(|(_, bytes)| Some(NodeId(u16::from_be_bytes(*bytes.first_chunk()?))))
    }

    /// Builds a pattern from columns in declared order. Those left off the end match anything.
    pub fn pattern(&self, table: TableId, values: &[Option<Value>]) -> Result<Pattern, Invalid> {
        let table = self.table(table).ok_or(Invalid::UnknownTable)?;
        if values.len() > table.columns.len() {
            return Err(Invalid::Columns);
        }
        let mut columns = vec![None; table.columns.len()];
        for ((bytes, value), column) in columns.iter_mut().zip(values).zip(&table.columns) {
            *bytes = value.as_ref().map(|value| encode(column.ty, value)).transpose()?;
        }
        table.to_stored(&mut columns);
        Ok(Pattern::new(table.shape, table.space(), columns.iter().map(Option::as_deref)))
    }

    /// The columns that a pattern gives, in declared order. Empty if it is not of this program.
    pub fn pattern_values(&self, pattern: &Pattern) -> Vec<Option<Value>> {
        let Some(table) = self.table_of(pattern) else { return Vec::new() };
        let columns = table.types.iter().zip(pattern.given());
        let mut values: Vec<_> = columns.map(|(&ty, given)| Value::decode(ty, given?)).collect();
        table.to_declared(&mut values);
        values
    }

    /// The pattern that matches this key, with any value.
    pub fn pattern_of_key(&self, key: &[u8]) -> Option<Pattern> {
        self.pattern_of(&Tuple::new(key, &[]))
    }

    /// The pattern that gives every column that `tuple` has.
    pub fn pattern_of(&self, tuple: &Tuple) -> Option<Pattern> {
        self.validate(tuple, !tuple.value().is_empty()).ok()?;
        let table = self.table(tuple.table())?;
        let mut rest = tuple.columns();
        Some(Pattern::new(
            table.shape,
            tuple.space(),
            table.types.iter().map(|ty| ty.take(&mut rest)),
        ))
    }

    pub(crate) fn table_of(&self, pattern: &Pattern) -> Option<&Table> {
        self.table(pattern.table()).filter(|table| pattern.fits(table))
    }

    /// For a space that the program itself names.
    pub(crate) fn table_at(&self, space: u8) -> &Table {
        &self.tables[usize::from(space / 2) - 1]
    }

    pub(crate) fn messages(&self) -> impl Iterator<Item = &Table> {
        self.tables.iter().filter(|table| table.kind == Kind::Message)
    }

    pub(crate) fn rule(&self, id: RuleId) -> Option<&Rule> {
        self.rules.get(usize::from(id.0))
    }

    /// Whether a key of this rule's head can have at most one derivation.
    pub(crate) fn is_functional(&self, rule: &Rule) -> bool {
        self.writers[usize::from(rule.head.space)].len() == 1
            && rule.by_key.iter().filter_map(Step::probe).all(Probe::is_exact)
    }

    pub(crate) fn writers_of(&self, space: u8) -> impl Iterator<Item = &Rule> {
        let ids = self.writers.get(usize::from(space)).into_iter().flatten();
        ids.map(|id| &self.rules[usize::from(id.0)])
    }
}

fn encode(ty: Type, value: &Value) -> Result<Vec<u8>, Invalid> {
    value.encode().filter(|_| value.ty() == ty).ok_or(Invalid::Value(ty))
}

fn validate_columns(types: &[Type], mut rest: &[u8]) -> Result<(), Invalid> {
    for &ty in types {
        if !ty.is_canonical(ty.take(&mut rest).ok_or(Invalid::Columns)?) {
            return Err(Invalid::Value(ty));
        }
    }
    rest.is_empty().then_some(()).ok_or(Invalid::Columns)
}
