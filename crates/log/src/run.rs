//! The leaves of runs: keys in order, each with a position and a live flag.

use inquest_roster::short::{order, shared_prefix};

use crate::filing::space_bit;
use crate::page::Kind;
use crate::rows::{Row, Rows};
use crate::tree::{Extent, Separator};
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
pub(crate) fn decode(mut input: Input, rows: &mut Rows) -> Option<Extent> {
    let count = input.number().filter(|count| (1..=MAX_ENTRIES).contains(count))?;
    let mut columns = input.columns()?;
    let [shapes, suffixes, positions] = &mut columns;
    let (start, full) = (rows.len(), rows.byte_len() + FULL_KEY_BYTES);
    let (mut key, mut position) = (Vec::new(), 0);
    let (mut least, mut most, mut spaces) = (u64::MAX, 0, 0);
    for index in 0..count {
        let shared = key.len().checked_sub(shapes.number()?)?;
        let shape: usize = shapes.number()?;
        let (suffix, next) = (suffixes.take(shape >> 1)?, positions.delta(position)?);
        let ascends = index == 0 || order(suffix, &key[shared..]).then(next.cmp(&position)).is_gt();
        let fits = shared + suffix.len() <= u16::MAX.into() && rows.byte_len() < full;
        if !ascends || !fits {
            return None;
        }
        key.truncate(shared);
        key.extend_from_slice(suffix);
        (position, spaces) = (next, spaces | space_bit(&key));
        (least, most) = (least.min(position), most.max(position));
        rows.push(&key, position, shape & 1 == 1, |_| {});
    }
    let first = Separator::of_key(rows.at(start).key, rows.at(start).position);
    let last = Separator::of_key(&key, position);
    let extent = Extent { first, last, least, most, count, spaces };
    columns.iter().all(Input::is_empty).then_some(extent)
}
