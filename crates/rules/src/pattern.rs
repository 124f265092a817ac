//! Sets of tuples, described by some of their columns.

mod set;
mod shape;

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};

use inquest_roster::NodeId;
use inquest_roster::short::{Short, same};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

pub use self::set::{Layout, Patterns};
pub(crate) use self::shape::Shape;
use crate::{Table, TableId, Tuple, Type, Value};

/// The tuples of one table and direction that have the given values in some columns.
///
/// A pattern carries its columns' types, so it matches without the program. One from a peer may be
/// nonsense; no method panics. A checker makes and compares patterns by the million, so a short one
/// takes no allocation.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Spelled", try_from = "Spelled")]
pub struct Pattern {
    /// The space, and then each given value, in stored order.
    bytes: Short,
    shape: Shape,
    /// One bit for each column that is given.
    given: u16,
    /// How many of the bytes come before the first open column of the key, and before the values.
    prefix_len: u16,
    key_len: u16,
    /// The prefix column for which the user typed an address.
    pub(crate) address_column: Option<u8>,
}

/// A pattern as it is encoded, in questions, digests and evidence.
#[derive(Debug, Serialize, Deserialize)]
struct Spelled {
    space: u8,
    columns: Vec<(Type, Option<Short>)>,
    key_columns: u8,
    is_message: bool,
    address_column: Option<u8>,
}

impl Pattern {
    pub fn table(&self) -> TableId {
        TableId(self.space() / 2)
    }

    /// Whether it gives no column.
    pub fn is_whole_table(&self) -> bool {
        self.given().all(|column| column.is_none())
    }

    pub fn is_message(&self) -> bool {
        self.shape.is_message()
    }

    /// Whether it matches messages as their sender holds them.
    pub fn is_outgoing(&self) -> bool {
        self.space() % 2 == 1
    }

    /// The bytes that every matching key starts with.
    #[inline]
    pub fn prefix(&self) -> &[u8] {
        &self.bytes[..self.prefix_len.into()]
    }

    /// The one key that matches, if every key column is given.
    #[inline]
    pub fn exact_key(&self) -> Option<&[u8]> {
        self.is_exact().then(|| self.prefix())
    }

    #[inline]
    pub fn is_exact(&self) -> bool {
        self.given & self.shape.key_mask() == self.shape.key_mask()
    }

    #[inline]
    pub fn matches_key(&self, key: &[u8]) -> bool {
        match self.exact_key() {
            Some(own) => same(own, key),
            None => {
                key.starts_with(self.prefix())
                    && all_match(self.columns().take(self.shape.key_columns()), &key[1..])
            }
        }
    }

    /// A key alone matches only a pattern that gives no value column.
    #[inline]
    pub fn matches(&self, tuple: &Tuple) -> bool {
        self.matches_key(tuple.key())
            && (self.given & !self.shape.key_mask() == 0
                || all_match(self.columns().skip(self.shape.key_columns()), tuple.value()))
    }

    /// The same keys, with any values.
    pub fn keys_only(&self) -> Self {
        let is_key = |&column: &u8| usize::from(column) < self.shape.key_columns();
        Self {
            bytes: Short::from(&self.bytes[..self.key_len.into()]),
            given: self.given & self.shape.key_mask(),
            address_column: self.address_column.filter(is_key),
            ..*self
        }
    }

    /// The keys that both match, if there can be any.
    pub fn common_keys(&self, other: &Self) -> Option<Self> {
        let pairs = self.given().zip(other.given()).take(self.shape.key_columns());
        let agree = (self.space(), self.shape) == (other.space(), other.shape)
            && pairs.clone().all(|(own, other)| own.zip(other).is_none_or(|(a, b)| a == b));
        agree.then(|| Self::new(self.shape, self.space(), pairs.map(|(own, other)| own.or(other))))
    }

    /// Every key that has the same first column, from or to any peer.
    pub fn by_first_column(&self) -> Self {
        let kept = usize::from(self.shape.key_columns() > usize::from(self.is_message()));
        self.keys_only().with_columns(self.given().take(kept))
    }

    /// The same keys, with every column open that names a node.
    pub fn at_any_node(&self) -> Self {
        let keys = self.columns().take(self.shape.key_columns());
        Self::new(self.shape, self.space(), keys.map(|(ty, it)| it.filter(|_| ty != Type::Node)))
    }

    /// The other end, if this is a message and names one.
    #[inline]
    pub fn peer(&self) -> Option<NodeId> {
        let key = &self.bytes[..self.key_len.into()];
        (self.given & self.shape.peer_mask() != 0)
            .then(|| key.last_chunk().map(|&peer| NodeId(u16::from_be_bytes(peer))))?
    }

    /// The same messages, from or to `peer`. Other patterns are unchanged.
    pub fn with_peer(&self, peer: NodeId) -> Self {
        let (mut pattern, peer) = (self.clone(), peer.0.to_be_bytes());
        let key_len = usize::from(self.key_len);
        if self.peer().is_some() {
            pattern.bytes[key_len - peer.len()..key_len].copy_from_slice(&peer);
        } else if self.is_message() {
            pattern = self.with_column(self.shape.key_columns() - 1, Some(&peer));
        }
        pattern
    }

    /// The messages that `holder` holds as `self`, as the other end holds them.
    pub fn mirrored(&self, holder: NodeId) -> Self {
        let mut pattern = self.with_peer(holder);
        pattern.bytes[0] ^= u8::from(self.is_message());
        pattern
    }

    /// The same columns, as messages sent. Other patterns are unchanged.
    pub fn outgoing(&self) -> Self {
        let mut pattern = self.clone();
        pattern.bytes[0] |= u8::from(self.is_message());
        pattern
    }

    /// Whether an address stands where a prefix is expected. As it is, the pattern then matches
    /// only the host route; see [`Self::covering`].
    pub fn address(&self) -> bool {
        self.host().is_some()
    }

    /// A pattern for each prefix that holds the address, longest first. Without an address, itself.
    pub fn covering(&self) -> Vec<Self> {
        let Some((column, host)) = self.host() else { return vec![self.clone()] };
        let narrowed = |net: IpNet| Self {
            address_column: None,
            ..self.with_column(column, Value::Prefix(net).encode().as_deref())
        };
        std::iter::successors(Some(host), IpNet::supernet).map(narrowed).collect()
    }

    /// The same with `address`'s address in place of `prefix`, which is one of those that cover it.
    /// None unless exactly one column has that prefix.
    pub fn with_address_for(&self, prefix: &Self, address: &Self) -> Option<Self> {
        let at = usize::from(address.address_column?);
        let (prefix, (ty, host)) = (prefix.columns().nth(at)?, address.columns().nth(at)?);
        let mut places = self.columns().enumerate().filter(|(_, column)| *column == prefix);
        let (place, _) = places.next().filter(|_| ty == prefix.0 && places.next().is_none())?;
        Some(Self { address_column: u8::try_from(place).ok(), ..self.with_column(place, host) })
    }

    /// `given` has one value of its type for each column, in stored order. Those left off the end
    /// match anything.
    #[inline]
    pub(crate) fn new<'a>(
        shape: Shape,
        space: u8,
        given: impl IntoIterator<Item = Option<&'a [u8]>>,
    ) -> Self {
        let (bytes, address_column) = (Short::from(&[space][..]), None);
        let mut pattern =
            Self { bytes, shape, given: 0, prefix_len: 1, key_len: 1, address_column };
        for (column, value) in given.into_iter().take(shape.columns()).enumerate() {
            let Some(value) = value else { continue };
            pattern.bytes.append(value);
            pattern.given |= 1 << column;
            if column < shape.key_columns() {
                pattern.key_len = pattern.bytes.len() as u16;
                if pattern.given.trailing_ones() as usize > column {
                    pattern.prefix_len = pattern.key_len;
                }
            }
        }
        pattern
    }

    #[inline]
    pub(crate) fn space(&self) -> u8 {
        self.bytes[0]
    }

    /// Whether this has the table's shape, and only valid values.
    pub(crate) fn fits(&self, table: &Table) -> bool {
        self.shape == table.shape
            && self.columns().all(|(ty, given)| given.is_none_or(|bytes| ty.is_canonical(bytes)))
            && (self.is_message() || !self.is_outgoing())
    }

    #[inline]
    pub(crate) fn given(&self) -> impl Iterator<Item = Option<&[u8]>> + Clone {
        self.columns().map(|(_, given)| given)
    }

    #[inline]
    fn columns(&self) -> impl Iterator<Item = (Type, Option<&[u8]>)> + Clone {
        let mut rest = &self.bytes[1..];
        self.shape.types().enumerate().map(move |(column, ty)| {
            (ty, if self.given >> column & 1 == 1 { ty.take(&mut rest) } else { None })
        })
    }

    fn with_columns<'a>(&self, given: impl IntoIterator<Item = Option<&'a [u8]>>) -> Self {
        Self { address_column: self.address_column, ..Self::new(self.shape, self.space(), given) }
    }

    fn with_column(&self, column: usize, value: Option<&[u8]>) -> Self {
        let given = self.given().enumerate();
        self.with_columns(given.map(|(at, old)| if at == column { value } else { old }))
    }

    fn host(&self) -> Option<(usize, IpNet)> {
        let column = usize::from(self.address_column?);
        let (Type::Prefix, Some(given)) = self.columns().nth(column)? else { return None };
        match Value::decode(Type::Prefix, given)? {
            Value::Prefix(host) => Some((column, host)),
            _ => None,
        }
    }
}

impl Hash for Pattern {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u16(self.given);
        state.write(&self.bytes);
    }
}

/// By table, and then column by column. Answers list absences in this order.
impl Ord for Pattern {
    fn cmp(&self, other: &Self) -> Ordering {
        let by_columns = || match (self.shape, self.given) == (other.shape, other.given) {
            // No value's bytes are a prefix of another's.
            true => self.bytes.cmp(&other.bytes),
            false => self.columns().cmp(other.columns()),
        };
        let rest = |it: &Self| (it.shape.key_columns(), it.is_message(), it.address_column);
        let by_rest = || rest(self).cmp(&rest(other));
        self.space().cmp(&other.space()).then_with(by_columns).then_with(by_rest)
    }
}

impl PartialOrd for Pattern {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Spelled::from(self.clone()).fmt(f)
    }
}

impl From<Pattern> for Spelled {
    fn from(pattern: Pattern) -> Self {
        Self {
            space: pattern.space(),
            columns: pattern.columns().map(|(ty, given)| (ty, given.map(Short::from))).collect(),
            key_columns: pattern.shape.key_columns() as u8,
            is_message: pattern.is_message(),
            address_column: pattern.address_column,
        }
    }
}

impl TryFrom<Spelled> for Pattern {
    type Error = &'static str;

    fn try_from(spelled: Spelled) -> Result<Self, Self::Error> {
        let Spelled { space, columns, key_columns, is_message, address_column } = spelled;
        let is_one_value = |(ty, given): &(Type, Option<Short>)| {
            given.as_deref().is_none_or(|mut rest| ty.take(&mut rest).is_some() && rest.is_empty())
        };
        let shape = Shape::new(columns.iter().map(|(ty, _)| *ty), key_columns.into(), is_message);
        let shape = shape.filter(|_| columns.iter().all(is_one_value));
        let given = columns.iter().map(|(_, given)| given.as_deref());
        let pattern = Self::new(shape.ok_or("no table has such a pattern")?, space, given);
        Ok(Self { address_column, ..pattern })
    }
}

fn all_match<'a>(
    mut columns: impl Iterator<Item = (Type, Option<&'a [u8]>)>,
    mut rest: &[u8],
) -> bool {
    let matches = |(ty, given): (Type, Option<&[u8]>)| {
        ty.take(&mut rest).is_some_and(|bytes| given.is_none_or(|given| same(given, bytes)))
    };
    columns.all(matches) && rest.is_empty()
}

#[cfg(test)]
mod tests {
    use inquest_roster::{decode, encode};
    use rand::{Rng, SeedableRng};

    use super::*;

    fn any_spelled(rng: &mut impl Rng) -> Spelled {
        let (key_columns, is_message) = (rng.random_range(1..=3), rng.random());
        let mut column = |at: u8| {
            let value = match at + 1 == key_columns {
                true => Value::Node(NodeId(rng.random_range(255..258))),
                false if rng.random_ratio(1, 8) => Value::Int(rng.random_range(246..250)),
                false => Value::Text("ab".repeat(rng.random_range(0..3) * 10)),
            };
            let bytes = Short::from(&value.encode().unwrap()[..]);
            (value.ty(), rng.random_ratio(3, 4).then_some(bytes))
        };
        let columns = (0..3).map(&mut column).collect();
        let space = rng.random_range(2..4);
        Spelled { space, columns, key_columns, is_message, address_column: None }
    }

    #[test]
    fn patterns_encode_and_sort_as_their_columns_do() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..20_000 {
            let spelled = [any_spelled(&mut rng), any_spelled(&mut rng)];
            let [one, other] = spelled.each_ref().map(|it| decode::<Pattern>(&encode(it)).unwrap());
            let [a, b] = spelled
                .each_ref()
                .map(|it| (it.space, it.columns.clone(), it.key_columns, it.is_message));
            assert_eq!(encode(&one), encode(&spelled[0]));
            assert_eq!((one.cmp(&other), one == other), (a.cmp(&b), a == b));
            for made in [one.keys_only(), one.mirrored(NodeId(7)), one.by_first_column()] {
                assert_eq!(decode(&encode(&made)), Ok(made));
            }
            assert_eq!(one.with_peer(NodeId(7)).peer(), one.is_message().then_some(NodeId(7)));
        }
    }

    #[test]
    fn a_set_has_the_keys_that_one_of_its_patterns_matches() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(3);
        let mut matched = 0;
        for _ in 0..5_000 {
            let all = [(); 4].map(|()| Pattern::try_from(any_spelled(&mut rng)).unwrap());
            let (set, key) = (Patterns::from_iter(all[1..].iter().cloned()), all[0].given_key());
            let is_matched = all[1..].iter().any(|it| it.matches_key(key));
            assert_eq!(set.has_key(key), is_matched, "{all:?}");
            matched += usize::from(is_matched);
        }
        assert!(matched > 100, "{matched}");
    }

    /// A search for an address searches for each of these in turn.
    #[test]
    fn nothing_that_covers_a_pattern_is_an_address() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(2);
        for column in 0..5 {
            let nonsense = Spelled { address_column: Some(column), ..any_spelled(&mut rng) };
            let pattern = Pattern::try_from(nonsense).unwrap();
            assert!(!pattern.covering().iter().any(Pattern::address));
        }
    }
}
