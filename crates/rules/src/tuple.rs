//! Tuples as bytes, which is how the engine, the log and the wire all hold them.
//!
//! ```text
//! tuple = key, value columns
//! key   = space, key columns            a table of the node's own
//!       | space, key columns, peer      a message; the peer is a big-endian u16
//! space = 2 * table + outgoing          table 0 is reserved for the log's link records
//! ```
//!
//! No column's encoding is a prefix of another's of the same type, so the keys that share leading
//! columns are exactly those that share leading bytes.

use inquest_roster::NodeId;
use inquest_roster::short::Short;
use serde::{Deserialize, Serialize};

pub const MAX_KEY_BYTES: usize = 1024;
pub const MAX_TUPLE_BYTES: usize = 4096;

/// A table's place among the program's declarations, from 1 to 127.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u8);

/// A key with its value columns, or a key alone where the tuple goes away.
///
/// Tuples from peers hold arbitrary bytes until the program has validated them; no method panics.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tuple {
    bytes: Short,
    key_len: u16,
}

impl Tuple {
    #[inline]
    pub fn new(key: &[u8], value: &[u8]) -> Self {
        Self { bytes: Short::joined(key, value), key_len: key.len().try_into().unwrap_or(u16::MAX) }
    }

    /// Makes it the tuple whose key is these parts, end to end. Moving bytes that were just written
    /// stalls the processor, so this is quicker than [`Self::new`].
    #[inline(always)]
    pub fn overwrite<const N: usize>(&mut self, key: [&[u8]; N], value: &[u8]) {
        *self = Self::EMPTY;
        for part in key {
            self.bytes.append(part);
        }
        self.end_key();
        self.bytes.append(value);
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.bytes[..self.split()]
    }

    #[inline]
    pub fn value(&self) -> &[u8] {
        &self.bytes[self.split()..]
    }

    #[inline]
    pub fn table(&self) -> TableId {
        TableId(self.space() / 2)
    }

    /// Whether this is a message as its sender holds it.
    #[inline]
    pub fn is_outgoing(&self) -> bool {
        self.space() % 2 == 1
    }

    /// The other end of a message. Meaningless for other tuples.
    #[inline]
    pub fn peer(&self) -> NodeId {
        NodeId(self.key().last_chunk().map_or(u16::MAX, |&peer| u16::from_be_bytes(peer)))
    }

    /// The message that `holder` holds as `self`, as the other end holds it.
    #[inline]
    pub fn mirrored(&self, holder: NodeId) -> Self {
        let (mut mirror, split) = (self.clone(), self.split());
        if let [space, .., high, low] = &mut mirror.bytes[..split] {
            *space ^= 1;
            [*high, *low] = holder.0.to_be_bytes();
        }
        mirror
    }

    #[inline]
    pub fn key_only(&self) -> Self {
        Self::new(self.key(), &[])
    }

    pub const EMPTY: Self = Self { bytes: Short::new(), key_len: 0 };

    #[inline]
    pub(crate) fn bytes_mut(&mut self) -> &mut Short {
        &mut self.bytes
    }

    /// Says that the bytes so far are the key.
    #[inline]
    pub(crate) fn end_key(&mut self) {
        self.key_len = u16::try_from(self.bytes.len()).unwrap_or(u16::MAX);
    }

    /// The key and the value.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Every column, in stored order.
    #[inline]
    pub(crate) fn columns(&self) -> &[u8] {
        self.bytes.get(1..).unwrap_or_default()
    }

    /// Whether the stated key length lies within the bytes, as it does unless a peer made it up.
    #[inline]
    pub(crate) fn is_well_split(&self) -> bool {
        usize::from(self.key_len) <= self.bytes.len()
    }

    #[inline]
    pub(crate) fn stated_key_len(&self) -> usize {
        self.key_len.into()
    }

    #[inline]
    pub(crate) fn space(&self) -> u8 {
        self.key().first().copied().unwrap_or(0)
    }

    #[inline]
    fn split(&self) -> usize {
        usize::from(self.key_len).min(self.bytes.len())
    }
}
