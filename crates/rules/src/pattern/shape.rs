//! A table's columns, in one word.

use crate::Type;
use crate::table::MAX_COLUMNS;

const TYPE_BITS: usize = 3;
/// Where the number of columns, that of key columns, and the mark of a message start.
const COLUMNS: usize = MAX_COLUMNS * TYPE_BITS;
const KEY_COLUMNS: usize = COLUMNS + 5;
const IS_MESSAGE: usize = KEY_COLUMNS + 5;

/// The types in stored order, how many of them are the key, and whether that ends in a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize)]
pub(crate) struct Shape(u64);

impl Shape {
    /// None if no table could have it.
    pub fn new(
        types: impl ExactSizeIterator<Item = Type>,
        key_columns: usize,
        is_message: bool,
    ) -> Option<Self> {
        let columns = types.len();
        (key_columns..=MAX_COLUMNS).contains(&columns).then_some(())?;
        let types = types.enumerate().map(|(column, ty)| (ty as u64) << (column * TYPE_BITS));
        let counts = (columns as u64) << COLUMNS | (key_columns as u64) << KEY_COLUMNS;
        let shape = Self(types.sum::<u64>() | counts | u64::from(is_message) << IS_MESSAGE);
        let ends_in_node = shape.types().take(key_columns).last() == Some(Type::Node);
        (ends_in_node || !is_message).then_some(shape)
    }

    #[inline]
    pub fn types(self) -> impl Iterator<Item = Type> + Clone {
        (0..self.columns()).map(move |column| Type::ALL[self.field(column * TYPE_BITS, TYPE_BITS)])
    }

    #[inline]
    pub fn columns(self) -> usize {
        self.field(COLUMNS, KEY_COLUMNS - COLUMNS)
    }

    #[inline]
    pub fn key_columns(self) -> usize {
        self.field(KEY_COLUMNS, IS_MESSAGE - KEY_COLUMNS)
    }

    #[inline]
    pub fn is_message(self) -> bool {
        self.field(IS_MESSAGE, 1) == 1
    }

    /// One bit for each column of the key.
    #[inline]
    pub fn key_mask(self) -> u16 {
        ((1_u32 << self.key_columns()) - 1) as u16
    }

    /// The bit of a message's peer, or else none.
    #[inline]
    pub fn peer_mask(self) -> u16 {
        if self.is_message() { self.key_mask() ^ (self.key_mask() >> 1) } else { 0 }
    }

    #[inline]
    fn field(self, start: usize, bits: usize) -> usize {
        (self.0 >> start & ((1 << bits) - 1)) as usize
    }
}
