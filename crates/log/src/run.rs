//! The leaves of runs: keys in order, each with a position and a live flag.

use std::cmp::Ordering;

use inquest_roster::Position;
use inquest_roster::short::{order, shared_prefix};

use crate::filing::space_bit;
use crate::page::Kind;
use crate::rows::{Row, Rows};
use crate::tree::{Extent, Rises, Separator};
use crate::wire::{Input, Put};

/// How many entries we write in a leaf, and how many we read.
const FULL_ENTRIES: usize = 64;
const MAX_ENTRIES: usize = 1024;
/// A leaf takes no more entries once its keys add up to this.
const FULL_KEY_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct Encoder {
    columns: [Vec<u8>; 3],
    content: Vec<u8>,
}

impl Encoder {
    /// The first entry, spaces and content of one leaf from `rows`, or None if there are none.
    pub fn next<'a>(
        &mut self,
        rows: &mut impl Iterator<Item = Row<'a>>,
    ) -> Option<(Separator, u64, &[u8])> {
        let Self { columns, content } = self;
        let [shapes, suffixes, positions] = columns;
        let (mut first, mut count, mut key_bytes, mut spaces) = (None, 0, 0, 0);
        let (mut key, mut position): (&[u8], _) = (&[], 0);
        for row in rows.take(FULL_ENTRIES) {
            first.get_or_insert_with(|| Separator::of_key(row.key, row.position));
            let shared = shared_prefix(key, row.key);
            shapes.varint((key.len() - shared) as u64);
            shapes.varint(((row.key.len() - shared) as u64) << 1 | u64::from(row.live));
            suffixes.extend_from_slice(&row.key[shared..]);
            positions.delta(row.position, position);
            (key, position) = (row.key, row.position);
            spaces |= space_bit(key);
            count += 1;
            key_bytes += key.len();
            if key_bytes >= FULL_KEY_BYTES {
                break;
            }
        }
        content.clear();
        content.push(Kind::Run as u8);
        content.varint(count);
        for column in columns {
            content.sized(column);
            column.clear();
        }
        Some((first?, spaces, content))
    }
}

/// Appends the leaf's entries to `rows`.
pub(crate) fn decode(input: Input, rows: &mut Rows) -> Option<Extent> {
    let (start, full) = (rows.len(), rows.byte_len() + FULL_KEY_BYTES);
    let (mut least, mut most, mut spaces) = (u64::MAX, 0, 0);
    scan(input, &mut Vec::new(), |key, _, position, live| {
        spaces |= space_bit(key);
        (least, most) = (least.min(position), most.max(position));
        (rows.byte_len() < full).then(|| rows.push(key, position, live, |_| {}))
    })?;
    let [first, last] =
        [start, rows.len() - 1].map(|at| Separator::of_key(rows.at(at).key, rows.at(at).position));
    Some(Extent {
        first,
        last,
        least,
        most,
        count: rows.len() - start,
        spaces,
        rises: Rises::new(),
    })
}

/// Visits each entry of a leaf: its key, whether that differs from the one before, its position,
/// and whether it is live. `key` is scratch space.
#[inline(always)]
pub(crate) fn scan(
    mut input: Input,
    key: &mut Vec<u8>,
    mut visit: impl FnMut(&[u8], bool, Position, bool) -> Option<()>,
) -> Option<()> {
    let count = input.number().filter(|count| (1..=MAX_ENTRIES).contains(count))?;
    let mut columns = input.columns()?;
    let ([shapes, suffixes, positions], mut position) = (&mut columns, 0);
    key.clear();
    for index in 0..count {
        let shared = key.len().checked_sub(shapes.number()?)?;
        let shape: usize = shapes.number()?;
        let (suffix, next) = (suffixes.take(shape >> 1)?, positions.delta(position)?);
        let is_unchanged = suffix.is_empty() && shared == key.len();
        let by_key = if is_unchanged { Ordering::Equal } else { order(suffix, &key[shared..]) };
        let ascends = index == 0 || by_key.then(next.cmp(&position)).is_gt();
        if !ascends || shared + suffix.len() > u16::MAX.into() {
            return None;
        }
        if !is_unchanged {
            key.truncate(shared);
            key.extend_from_slice(suffix);
        }
        position = next;
        visit(key, index == 0 || by_key.is_ne(), position, shape & 1 == 1)?;
    }
    columns.iter().all(Input::is_empty).then_some(())
}
