//! Which tuples and peers an order to lie covers.

use inquest_roster::NodeId;
use inquest_rules::{Kind, Program, TableId, Tuple, Value};

use super::Lie;

pub(super) struct Aim {
    pub table: Option<TableId>,
    pub to: Option<NodeId>,
    pub slight: bool,
    /// The columns that the order gives, by name.
    given: Vec<(String, Value)>,
}

impl Aim {
    pub fn of(program: &Program, lie: &Lie) -> Self {
        let table = lie.about.as_ref().and_then(|about| program.table(about.table()));
        let columns = table.iter().flat_map(|table| &table.columns);
        let values = lie.about.iter().flat_map(|about| program.pattern_values(about));
        let given =
            columns.zip(values).filter_map(|(column, value)| Some((column.name.clone(), value?)));
        let to = lie.to.or(lie.about.as_ref().and_then(|about| about.peer()));
        Self { table: table.map(|table| table.id), to, slight: lie.slight, given: given.collect() }
    }

    pub fn is_about_anything(&self) -> bool {
        self.table.is_none()
    }

    pub fn given(&self, column: &str) -> Option<&Value> {
        self.given.iter().find(|(name, _)| name == column).map(|(_, value)| value)
    }

    pub fn reaches(&self, peer: NodeId) -> bool {
        self.to.is_none_or(|to| to == peer)
    }

    /// An order about `route(P)` is about every tuple with `P` in it: the lie may have to be told
    /// in a message, an input or a derivation. One about `link(N)` is about all that names `N`.
    pub fn concerns(&self, program: &Program, tuple: &Tuple) -> bool {
        let is_message = program.table(tuple.table()).is_some_and(|t| t.kind == Kind::Message);
        if is_message && !self.reaches(tuple.peer()) {
            return false;
        }
        if self.is_about_anything() {
            return true;
        }
        let values = program.values(tuple);
        let all_of = |wanted: fn(&Value) -> bool| {
            let mut given = self.given.iter().map(|(_, value)| value).filter(|v| wanted(v));
            let any = given.clone().next().is_some();
            any.then(|| given.all(|value| values.iter().flatten().any(|own| own == value)))
        };
        all_of(|value| matches!(value, Value::Prefix(_) | Value::Text(_)))
            .or_else(|| all_of(|value| matches!(value, Value::Node(_))))
            .unwrap_or(true)
    }
}
