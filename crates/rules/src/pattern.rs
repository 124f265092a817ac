//! Sets of tuples, described by some of their columns.

use std::hash::{Hash, Hasher};

use inquest_roster::NodeId;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Kind, Table, TableId, Tuple, Type, Value};

/// The tuples of one table and direction that have the given values in some columns.
///
/// A pattern carries its columns' types, so it matches without the program. One from a peer may be
/// nonsense; no method panics.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pattern {
    pub(crate) space: u8,
    /// In stored order.
    pub(crate) columns: Vec<(Type, Option<Given>)>,
    key_columns: u8,
    is_message: bool,
    /// The prefix column for which the user typed an address.
    pub(crate) address_column: Option<u8>,
}

pub(crate) type Given = SmallVec<[u8; 16]>;

/// The derived one copies a byte at a time, and a checker clones patterns by the million.
impl Clone for Pattern {
    fn clone(&self) -> Self {
        let column =
            |(ty, given): &(Type, Option<Given>)| (*ty, given.as_deref().map(Given::from_slice));
        Self { columns: self.columns.iter().map(column).collect(), ..*self }
    }
}

/// Leaves out what follows from the table.
impl Hash for Pattern {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u8(self.space);
        for given in self.given() {
            match given {
                Some(bytes) => state.write(bytes),
                None => state.write_u8(0),
            }
        }
    }
}

impl Pattern {
    pub fn table(&self) -> TableId {
        TableId(self.space / 2)
    }

    pub fn is_message(&self) -> bool {
        self.is_message
    }

    /// Whether it matches messages as their sender holds them.
    pub fn is_outgoing(&self) -> bool {
        self.space % 2 == 1
    }

    /// The bytes that every matching key starts with.
    pub fn prefix(&self) -> Vec<u8> {
        let given = || self.key().iter().map_while(|(_, given)| given.as_deref());
        let mut prefix = Vec::with_capacity(1 + given().map(<[u8]>::len).sum::<usize>());
        prefix.push(self.space);
        given().for_each(|given| prefix.extend_from_slice(given));
        prefix
    }

    /// The one key that matches, if every key column is given.
    pub fn exact_key(&self) -> Option<Vec<u8>> {
        self.is_exact().then(|| self.prefix())
    }

    pub fn matches_key(&self, key: &[u8]) -> bool {
        matches!(key, [space, rest @ ..] if *space == self.space && all_match(self.key(), rest))
    }

    /// A key alone matches only a pattern that gives no value column.
    pub fn matches(&self, tuple: &Tuple) -> bool {
        let values = &self.columns[self.key().len()..];
        self.matches_key(tuple.key())
            && (values.iter().all(|(_, given)| given.is_none()) || all_match(values, tuple.value()))
    }

    /// The same keys, with any values.
    pub fn keys_only(&self) -> Self {
        let mut pattern = self.clone();
        pattern.columns[self.key().len()..].iter_mut().for_each(|(_, given)| *given = None);
        pattern.address_column.take_if(|column| *column >= self.key_columns);
        pattern
    }

    /// Every key that has the same first column, from or to any peer.
    pub fn by_first_column(&self) -> Self {
        let mut pattern = self.keys_only();
        let kept = usize::from(self.key().len() > usize::from(self.is_message));
        pattern.columns.iter_mut().skip(kept).for_each(|(_, given)| *given = None);
        pattern
    }

    /// The other end, if this is a message and names one.
    pub fn peer(&self) -> Option<NodeId> {
        let (_, given) = self.key().last().filter(|_| self.is_message)?;
        Some(NodeId(u16::from_be_bytes(given.as_deref()?.try_into().ok()?)))
    }

    /// The same messages, from or to `peer`. Other patterns are unchanged.
    pub fn with_peer(&self, peer: NodeId) -> Self {
        let mut pattern = self.clone();
        if let [.., (_, given)] = &mut pattern.columns[..self.key().len()]
            && self.is_message
        {
            *given = Some(Given::from_slice(&peer.0.to_be_bytes()));
        }
        pattern
    }

    /// The messages that `holder` holds as `self`, as the other end holds them.
    pub fn mirrored(&self, holder: NodeId) -> Self {
        Self { space: self.space ^ u8::from(self.is_message), ..self.with_peer(holder) }
    }

    /// The same columns, as messages sent. Other patterns are unchanged.
    pub fn outgoing(&self) -> Self {
        Self { space: self.space | u8::from(self.is_message), ..self.clone() }
    }

    /// Whether an address stands where a prefix is expected. As it is, the pattern then matches
    /// only the host route; see [`Self::covering`].
    pub fn address(&self) -> bool {
        self.address_column.is_some()
    }

    /// A pattern for each prefix that holds the address, longest first. Without an address, itself.
    pub fn covering(&self) -> Vec<Self> {
        let Some((column, host)) = self.host() else { return vec![self.clone()] };
        let narrowed = |net: IpNet| {
            let mut pattern = Self { address_column: None, ..self.clone() };
            pattern.columns[column].1 = Value::Prefix(net).encode().map(Given::from_vec);
            pattern
        };
        std::iter::successors(Some(host), IpNet::supernet).map(narrowed).collect()
    }

    /// The same with `address`'s address in place of `prefix`, which is one of those that cover it.
    /// None unless exactly one column has that prefix.
    pub fn with_address_for(&self, prefix: &Self, address: &Self) -> Option<Self> {
        let at = usize::from(address.address_column?);
        let (prefix, host) = (prefix.columns.get(at)?, address.columns.get(at)?);
        let mut places = self.columns.iter().enumerate().filter(|(_, column)| *column == prefix);
        let (place, _) = places.next().filter(|_| places.next().is_none())?;
        let mut pattern = Self { address_column: u8::try_from(place).ok(), ..self.clone() };
        pattern.columns[place] = host.clone();
        Some(pattern)
    }

    /// `given` has the columns in stored order; those left off the end match anything.
    pub(crate) fn new<'a>(
        table: &Table,
        space: u8,
        given: impl IntoIterator<Item = Option<&'a [u8]>>,
    ) -> Self {
        let mut given = given.into_iter();
        let column = |&ty| (ty, given.next().flatten().map(Given::from_slice));
        Self {
            space,
            columns: table.types.iter().map(column).collect(),
            key_columns: table.key_columns as u8,
            is_message: table.kind == Kind::Message,
            address_column: None,
        }
    }

    /// Whether this has the table's shape, and only valid values.
    pub(crate) fn fits(&self, table: &Table) -> bool {
        let valid =
            |(ty, given): &(Type, Option<Given>)| given.iter().all(|bytes| ty.admits(bytes));
        self.columns.iter().map(|(ty, _)| ty).eq(&table.types)
            && self.columns.iter().all(valid)
            && usize::from(self.key_columns) == table.key_columns
            && self.is_message == (table.kind == Kind::Message)
            && (self.is_message || !self.is_outgoing())
    }

    pub fn is_exact(&self) -> bool {
        self.key().iter().all(|(_, given)| given.is_some())
    }

    pub(crate) fn given(&self) -> impl Iterator<Item = Option<&[u8]>> + Clone {
        self.columns.iter().map(|(_, given)| given.as_deref())
    }

    fn key(&self) -> &[(Type, Option<Given>)] {
        self.columns.get(..usize::from(self.key_columns)).unwrap_or(&self.columns)
    }

    fn host(&self) -> Option<(usize, IpNet)> {
        let column = usize::from(self.address_column?);
        match Value::decode(Type::Prefix, self.columns.get(column)?.1.as_ref()?)? {
            Value::Prefix(host) => Some((column, host)),
            _ => None,
        }
    }
}

fn all_match(columns: &[(Type, Option<Given>)], mut rest: &[u8]) -> bool {
    let matches = |(ty, given): &(Type, Option<Given>)| {
        ty.take(&mut rest).is_some_and(|bytes| given.as_deref().is_none_or(|given| given == bytes))
    };
    columns.iter().all(matches) && rest.is_empty()
}
