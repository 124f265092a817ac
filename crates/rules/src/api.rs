#![allow(unused_variables, clippy::todo)]
use std::convert::Infallible;
use std::sync::Arc;

use inquest_roster::{NodeId, Position, Roster};
use serde::{Deserialize, Serialize};

use crate::{Event, IpNet, RuleId, Support, TableId, Tuple};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Type {
    Int,
    Node,
    Text,
    Prefix,
    Path,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    Int(u64),
    Node(NodeId),
    Text(String),
    Prefix(IpNet),
    Path(Vec<NodeId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Input,
    Choice,
    Message,
    Derived,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    pub is_key: bool,
}

#[derive(Clone, Debug)]
pub struct Table {
    pub id: TableId,
    pub name: String,
    pub kind: Kind,
    /** In declared order. */
    pub columns: Vec<Column>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}, column {column}: {message}")]
pub struct ParseError {
    pub line: usize,
    pub column: usize,
    pub message: String,
    pub hint: Option<String>,
}

/// Bytes or values that are not a tuple of this program.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Invalid {
    #[error("no such table")]
    UnknownTable,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Refused {
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Misstep {
    /// `record` gave `None` for a position in the support or for `replaces`.
    #[error("it cites record {0}, which is not an event")]
    NotAnEvent(Position),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Pattern {}

impl Pattern {
    pub fn table(&self) -> TableId {
        todo!()
    }
    pub fn is_outgoing(&self) -> bool {
        todo!()
    }
    /// The bytes that every matching key starts with.
    pub fn prefix(&self) -> Vec<u8> {
        todo!()
    }
    /// The one key that matches, if every key column is given.
    pub fn exact_key(&self) -> Option<Vec<u8>> {
        todo!()
    }
    pub fn matches_key(&self, key: &[u8]) -> bool {
        todo!()
    }
    pub fn matches(&self, tuple: &Tuple) -> bool {
        todo!()
    }
    pub fn keys_only(&self) -> Self {
        todo!()
    }
    pub fn is_message(&self) -> bool {
        todo!()
    }
    pub fn peer(&self) -> Option<NodeId> {
        todo!()
    }
    pub fn with_peer(&self, peer: NodeId) -> Self {
        todo!()
    }
    pub fn mirrored(&self, holder: NodeId) -> Self {
        todo!()
    }
    pub fn outgoing(&self) -> Self {
        todo!()
    }
    pub fn address(&self) -> bool {
        todo!()
    }
    pub fn covering(&self) -> Vec<Self> {
        todo!()
    }
}

/// A node's state at one instant.
pub trait Facts {
    type Error;
    /// The live tuples that match, in key order.
    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Self::Error>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Derivation {
    pub tuple: Tuple,
    pub rule: RuleId,
    pub support: Support,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    Missing(Pattern),
    Blocked { rule: RuleId, by: Position },
    Condition { rule: RuleId, text: String, on: Support },
    Outranked { candidate: Derivation, winner: Derivation },
    Owed(Derivation),
}

#[derive(Debug)]
pub struct Program {}

impl Program {
    pub fn parse(text: &str) -> Result<Self, ParseError> {
        todo!()
    }
    pub fn tables(&self) -> &[Table] {
        todo!()
    }
    pub fn table(&self, id: TableId) -> Option<&Table> {
        todo!()
    }
    pub fn table_named(&self, name: &str) -> Option<&Table> {
        todo!()
    }
    pub fn rule_name(&self, rule: RuleId) -> Option<&str> {
        todo!()
    }
    /// Whether this program may replace `earlier`; if not, why.
    pub fn check_upgrade_from(&self, earlier: &Self) -> Result<(), String> {
        todo!()
    }
    pub fn validate(&self, tuple: &Tuple, present: bool) -> Result<(), Invalid> {
        todo!()
    }
    /// Values in declared order: all columns, or the key columns alone.
    pub fn tuple(&self, table: TableId, values: &[Value]) -> Result<Tuple, Invalid> {
        todo!()
    }
    /// Declared order. `None` for the value columns of a key alone; empty if the tuple is invalid.
    pub fn values(&self, tuple: &Tuple) -> Vec<Option<Value>> {
        todo!()
    }
    /// Values in declared order; columns left off the end match anything.
    pub fn pattern(&self, table: TableId, values: &[Option<Value>]) -> Result<Pattern, Invalid> {
        todo!()
    }
    pub fn parse_tuple(&self, text: &str, roster: &Roster) -> Result<Tuple, ParseError> {
        todo!()
    }
    pub fn parse_key(&self, text: &str, roster: &Roster) -> Result<Tuple, ParseError> {
        todo!()
    }
    pub fn parse_pattern(&self, text: &str, roster: &Roster) -> Result<Pattern, ParseError> {
        todo!()
    }
    pub fn show(&self, tuple: &Tuple, roster: &Roster) -> String {
        todo!()
    }
    pub fn show_pattern(&self, pattern: &Pattern, roster: &Roster) -> String {
        todo!()
    }
    pub fn sentence(&self, tuple: &Tuple, roster: &Roster) -> Option<String> {
        todo!()
    }
    pub fn pattern_of_key(&self, key: &[u8]) -> Option<Pattern> {
        todo!()
    }
    pub fn evaluate<F: Facts>(
        &self,
        me: NodeId,
        pattern: &Pattern,
        facts: &mut F,
    ) -> Result<Vec<Derivation>, F::Error> {
        todo!()
    }
    pub fn decided_by(&self, winner: &Derivation, runner_up: &Derivation) -> String {
        todo!()
    }
    pub fn obstacles<F: Facts>(
        &self,
        me: NodeId,
        pattern: &Pattern,
        facts: &mut F,
    ) -> Result<Vec<Obstacle>, F::Error> {
        todo!()
    }
    pub fn follows<'a>(
        &self,
        me: NodeId,
        event: &Event,
        record: impl Fn(Position) -> Option<&'a Event>,
    ) -> Result<(), Misstep> {
        todo!()
    }
    pub fn affected(&self, me: NodeId, event: &Event) -> Vec<Pattern> {
        todo!()
    }
}

pub struct Engine {}

impl Engine {
    pub fn new(program: Arc<Program>, me: NodeId) -> Self {
        todo!()
    }
    pub fn program(&self) -> &Arc<Program> {
        todo!()
    }
    pub fn restore(&mut self, at: Position, event: &Event) {
        todo!()
    }
    /// Takes a logged Flush, as `restore` takes an event: nothing is pending afterwards.
    pub fn restore_flush(&mut self) {
        todo!()
    }
    /// Takes a logged Upgrade: changes the program and evaluates nothing.
    pub fn restore_program(&mut self, program: Arc<Program>) {
        todo!()
    }
    pub fn input(
        &mut self,
        at: Position,
        tuple: Tuple,
        present: bool,
        out: &mut Vec<Event>,
    ) -> Result<(), Refused> {
        todo!()
    }
    pub fn choose(
        &mut self,
        at: Position,
        tuple: Tuple,
        present: bool,
        out: &mut Vec<Event>,
    ) -> Result<(), Refused> {
        todo!()
    }
    /// Always appends the receive, even if it changes nothing.
    pub fn receive(
        &mut self,
        at: Position,
        tuple: Tuple,
        present: bool,
        sent_at: Position,
        out: &mut Vec<Event>,
    ) {
        todo!()
    }
    pub fn reset(&mut self, at: Position, peer: NodeId, reset: Position, out: &mut Vec<Event>) {
        todo!()
    }
    pub fn upgrade(
        &mut self,
        at: Position,
        program: Arc<Program>,
        upgrade: Position,
        out: &mut Vec<Event>,
    ) {
        todo!()
    }
    pub fn has_pending(&self) -> bool {
        todo!()
    }
    /// The peers that the next flush may send to, ascending.
    pub fn pending_peers(&self) -> Vec<NodeId> {
        todo!()
    }
    pub fn reopen(&mut self, peer: NodeId, open: Position) {
        todo!()
    }
    pub fn flush(&mut self, at: Position, out: &mut Vec<Event>) {
        todo!()
    }
    pub fn has_beliefs(&self, peer: NodeId) -> bool {
        todo!()
    }
    pub fn has_sends(&self, peer: NodeId) -> bool {
        todo!()
    }
    /// The live tuple under a key.
    pub fn get(&self, key: &[u8]) -> Option<(Position, &Tuple)> {
        todo!()
    }
    /// How many keys are live.
    pub fn live_keys(&self) -> usize {
        todo!()
    }
}

impl Facts for Engine {
    type Error = Infallible;
    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Infallible> {
        todo!()
    }
}
