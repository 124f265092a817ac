//! Lists of keys, positions and payloads: runs and snapshots as they are in memory.

use inquest_roster::Position;
use inquest_roster::short::{self, same};

use crate::Record;
use crate::codec::read_body;
use crate::wire::Input;

/// A list of keys with positions, each perhaps with a payload, in two allocations.
#[derive(Clone, Debug, Default)]
pub(crate) struct Rows {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
}

#[derive(Clone, Copy, Debug)]
struct Slot {
    position: Position,
    start: usize,
    length: u32,
    key_length: u16,
    live: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Row<'a> {
    pub key: &'a [u8],
    pub position: Position,
    pub live: bool,
    pub payload: &'a [u8],
}

impl Row<'_> {
    /// The record, if the payload came from `put_body`.
    pub fn record(&self) -> Record {
        read_body(self.position, self.key, &mut Input(self.payload)).expect("we wrote this row")
    }
}

impl Rows {
    pub fn with_capacity(rows: usize, bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), slots: Vec::with_capacity(rows) }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn weight(&self) -> usize {
        self.bytes.capacity() + self.slots.capacity() * size_of::<Slot>()
    }

    pub fn byte_len(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn at(&self, index: usize) -> Row<'_> {
        self.row(&self.slots[index])
    }

    pub fn get(&self, index: usize) -> Option<Row<'_>> {
        self.slots.get(index).map(|slot| self.row(slot))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Row<'_>> + Clone {
        self.slots.iter().map(|slot| self.row(slot))
    }

    #[inline]
    pub fn position(&self, index: usize) -> Option<Position> {
        self.slots.get(index).map(|slot| slot.position)
    }

    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.slots.iter().map(|slot| slot.position)
    }

    /// How many rows at the front satisfy `test`, which the later ones all fail.
    pub fn partition_point(&self, test: impl Fn(Row) -> bool) -> usize {
        self.slots.partition_point(|slot| test(self.row(slot)))
    }

    /// Keys are at most 65,535 bytes long, as in a tuple.
    #[inline]
    pub fn push(
        &mut self,
        key: &[u8],
        position: Position,
        live: bool,
        payload: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        payload(&mut self.bytes);
        let (length, key_length) = ((self.bytes.len() - start) as u32, key.len() as u16);
        self.slots.push(Slot { position, start, length, key_length, live });
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.slots.clear();
    }

    /// Sorts by key, keeping the order of the rows of one key.
    pub fn sort_by_key(&mut self) {
        let mut order: Vec<u128> = (0..self.slots.len() as u128).collect();
        self.sort_past(0, &mut order);
        self.slots = order.iter().map(|&entry| self.slots[entry as u32 as usize]).collect();
    }

    /// Sorts rows whose keys start with the same `shared` bytes, once they are padded with zeros.
    /// Integers sort several times faster than slices: the next bytes of key, then the row's index.
    fn sort_past(&self, shared: usize, order: &mut [u128]) {
        const STRIDE: usize = 12;
        let key = |entry: &u128| self.at(*entry as u32 as usize).key;
        if shared >= 4 * STRIDE || order.iter().all(|entry| key(entry).len() <= shared) {
            return order.sort_by(|a, b| short::order(key(a), key(b)));
        }
        for entry in order.iter_mut() {
            let next = leading_bytes(key(entry).get(shared..).unwrap_or_default());
            *entry = next >> 32 << 32 | u128::from(*entry as u32);
        }
        order.sort_unstable();
        for tied in order.chunk_by_mut(|a, b| a >> 32 == b >> 32).filter(|tied| tied.len() > 1) {
            self.sort_past(shared + STRIDE, tied);
        }
    }

    /// The last row of each key, from rows sorted by key.
    pub fn lasts(&self) -> impl Iterator<Item = Row<'_>> {
        let keys = self.slots.chunk_by(|a, b| same(self.row(a).key, self.row(b).key));
        keys.map(|slots| self.row(&slots[slots.len() - 1]))
    }

    #[inline]
    fn row(&self, slot: &Slot) -> Row<'_> {
        let bytes = &self.bytes[slot.start..][..slot.length as usize];
        let (key, payload) = bytes.split_at(usize::from(slot.key_length));
        Row { key, position: slot.position, live: slot.live, payload }
    }
}

/// The first 16 bytes as a big-endian number, padded with zeros.
#[inline]
fn leading_bytes(key: &[u8]) -> u128 {
    let mut padded = [0; 16];
    let length = key.len().min(16);
    short::copy(&mut padded, &key[..length]);
    u128::from_be_bytes(padded)
}
