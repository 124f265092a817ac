//! The leaves of runs: keys in order, each with a position and a live flag.

use std::cmp::Ordering;

use inquest_roster::Position;
use inquest_roster::short::{order, shared_prefix};

use crate::filing::{space, space_bit};
use crate::rows::{Row, Rows};
use crate::tree::{Extent, Rises, Separator};
use crate::wire::{Input, Put};

/// How many entries we write in a leaf, and how many we read.
pub(crate) const FULL_ENTRIES: usize = 64;
const MAX_ENTRIES: usize = 1024;
/// A leaf takes no more entries once its keys add up to this.
const FULL_KEY_BYTES: usize = 32 << 10;

/// What each entry's position is coded against.
#[derive(Clone, Copy)]
pub(crate) struct Positions {
    last: Position,
    /// If these are kept: the first position of the last key in each space, modulo their number.
    firsts: Option<[Position; 16]>,
}

impl Positions {
    pub const BY_LAST: Self = Self { last: 0, firsts: None };
    /// A prefix's sends to its peers are logged one after another, and its receives are filed between them.
    pub const BY_SPACE: Self = Self { last: 0, firsts: Some([0; 16]) };

    /// `code` gives an entry's position from its base.
    #[inline(always)]
    fn next(
        &mut self,
        (key, is_new): (&[u8], bool),
        code: impl FnOnce(Position) -> Option<Position>,
    ) -> Option<Position> {
        match self.firsts.as_mut().filter(|_| is_new) {
            Some(firsts) => {
                let first = &mut firsts[usize::from(space(key).unwrap_or(0)) % 16];
                *first = code(if *first == 0 { self.last } else { *first })?;
                self.last = *first;
            }
            None => self.last = code(self.last)?,
        }
        Some(self.last)
    }
}

#[derive(Default)]
pub(crate) struct Encoder {
    columns: [Vec<u8>; 3],
}

impl Encoder {
    /// Appends the entries of one leaf from `rows` to its `content`. Gives the first and their spaces, or None
    /// if there are none.
    pub fn append<'a>(
        &mut self,
        rows: impl Iterator<Item = Row<'a>>,
        mut bases: Positions,
        content: &mut Vec<u8>,
    ) -> Option<(Separator, u64)> {
        let [shapes, suffixes, positions] = &mut self.columns;
        let (mut first, mut count, mut key_bytes, mut spaces) = (None, 0, 0, 0);
        let mut key: &[u8] = &[];
        for row in rows.take(FULL_ENTRIES) {
            first.get_or_insert_with(|| Separator::of_key(row.key, row.position));
            let shared = shared_prefix(key, row.key);
            shapes.varint((key.len() - shared) as u64);
            shapes.varint(((row.key.len() - shared) as u64) << 1 | u64::from(row.live));
            suffixes.extend_from_slice(&row.key[shared..]);
            let is_new = count == 0 || shared < key.len().max(row.key.len());
            bases.next((row.key, is_new), |base| {
                positions.delta(row.position, base);
                Some(row.position)
            });
            key = row.key;
            spaces |= space_bit(key);
            count += 1;
            key_bytes += key.len();
            if key_bytes >= FULL_KEY_BYTES {
                break;
            }
        }
        content.varint(count);
        for column in &mut self.columns {
            content.sized(column);
            column.clear();
        }
        Some((first?, spaces))
    }
}

/// Appends the leaf's entries to `rows`. Also gives what follows them.
pub(crate) fn decode<'a>(
    input: Input<'a>,
    bases: Positions,
    rows: &mut Rows,
) -> Option<(Extent, Input<'a>)> {
    let (start, full) = (rows.len(), rows.byte_len() + FULL_KEY_BYTES);
    let (mut least, mut most, mut spaces) = (u64::MAX, 0, 0);
    let rest = scan(input, bases, &mut Vec::new(), |key, _, position, live| {
        spaces |= space_bit(key);
        (least, most) = (least.min(position), most.max(position));
        (rows.byte_len() < full).then(|| rows.push(key, position, live, |_| {}))
    })?;
    let [first, last] =
        [start, rows.len() - 1].map(|at| Separator::of_key(rows.at(at).key, rows.at(at).position));
    let extent =
        Extent { first, last, least, most, count: rows.len() - start, spaces, rises: Rises::new() };
    Some((extent, rest))
}

/// Visits each entry of a leaf: its key, whether that differs from the one before, its position,
/// and whether it is live. `key` is scratch space. Gives what follows the entries.
#[inline(always)]
pub(crate) fn scan<'a>(
    mut input: Input<'a>,
    mut bases: Positions,
    key: &mut Vec<u8>,
    mut visit: impl FnMut(&[u8], bool, Position, bool) -> Option<()>,
) -> Option<Input<'a>> {
    let count = input.number().filter(|count| (1..=MAX_ENTRIES).contains(count))?;
    let mut columns = [Input(input.sized()?), Input(input.sized()?), Input(input.sized()?)];
    let ([shapes, suffixes, positions], mut position) = (&mut columns, 0);
    key.clear();
    for index in 0..count {
        let shared = key.len().checked_sub(shapes.number()?)?;
        let shape: usize = shapes.number()?;
        let suffix = suffixes.take(shape >> 1)?;
        let is_unchanged = suffix.is_empty() && shared == key.len();
        let by_key = if is_unchanged { Ordering::Equal } else { order(suffix, &key[shared..]) };
        if shared + suffix.len() > u16::MAX.into() {
            return None;
        }
        if !is_unchanged {
            key.truncate(shared);
            key.extend_from_slice(suffix);
        }
        let is_new = index == 0 || by_key.is_ne();
        let next = bases.next((key, is_new), |base| positions.delta(base))?;
        (index == 0 || by_key.then(next.cmp(&position)).is_gt()).then_some(())?;
        position = next;
        visit(key, is_new, position, shape & 1 == 1)?;
    }
    columns.iter().all(Input::is_empty).then_some(input)
}
