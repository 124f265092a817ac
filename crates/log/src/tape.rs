//! Rows in order of key, each key once, for the index that a writer or a witness keeps in memory.
//!
//! They are only ever read from the start, so they are packed end to end, in small pieces. A merge
//! frees each piece as it passes, and the allocator can hand that straight back for the result.
//!
//! ```text
//! row = length of key, 2 * length of the rest + live, key, position, payload
//! ```

use std::cmp::Ordering;

use inquest_roster::{Position, short};

use crate::rows::Row;
use crate::wire::{Input, Put};

const PIECE_BYTES: usize = 16 << 10;
const MAX_FRAMING_BYTES: usize = 18;

#[derive(Clone, Debug, Default)]
pub(crate) struct Tape {
    /// No row spans two pieces, and none is empty.
    pieces: Vec<Vec<u8>>,
    rows: usize,
    bytes: usize,
}

/// Reads a tape, and frees what it has read.
struct Reel {
    pieces: std::vec::IntoIter<Vec<u8>>,
    piece: Vec<u8>,
    at: usize,
}

impl Tape {
    pub fn len(&self) -> usize {
        self.rows
    }

    /// Bytes of memory.
    pub fn weight(&self) -> usize {
        self.bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> + Clone {
        self.pieces.iter().flat_map(|piece| {
            let mut input = Input(piece);
            std::iter::from_fn(move || read(&mut input))
        })
    }

    pub fn live_by_position(&self) -> impl Iterator<Item = Row<'_>> {
        let mut live: Vec<(Position, u32, u32)> = Vec::with_capacity(self.rows);
        for (piece, number) in self.pieces.iter().zip(0..) {
            let (mut input, mut start) = (Input(piece), 0);
            while let Some(row) = read(&mut input) {
                live.extend(row.live.then_some((row.position, number, start)));
                start = (piece.len() - input.0.len()) as u32;
            }
        }
        live.sort_unstable_by_key(|&(position, ..)| position);
        live.into_iter().filter_map(|(_, piece, start)| {
            read(&mut Input(&self.pieces[piece as usize][start as usize..]))
        })
    }

    #[inline]
    pub fn push(&mut self, key: &[u8], position: Position, live: bool, payload: &[u8]) {
        let piece = self.room_for(MAX_FRAMING_BYTES + key.len() + payload.len());
        let position_bytes = u64::from((position | 1).ilog2() / 7 + 1);
        piece.varint(key.len() as u64);
        piece.varint((position_bytes + payload.len() as u64) << 1 | u64::from(live));
        piece.extend_from_slice(key);
        piece.varint(position);
        piece.extend_from_slice(payload);
    }

    /// Where both have a key, `newer` wins.
    pub fn overlaid(self, newer: Self) -> Self {
        let (mut old, mut new, mut merged) = (Reel::new(self), Reel::new(newer), Self::default());
        while let (mut olds, mut news) = (old.rest(), new.rest())
            && let (Some(mut a), Some(mut b)) = (peek(olds), peek(news))
        {
            // Until one of the two pieces ends.
            loop {
                let order = short::order(a.0, b.0);
                merged.push_encoded(if order == Ordering::Less { a.1 } else { b.1 });
                if order.is_le() {
                    olds = &olds[a.1.len()..];
                }
                if order.is_ge() {
                    news = &news[b.1.len()..];
                }
                let next_a = if order.is_le() { peek(olds) } else { Some(a) };
                let next_b = if order.is_ge() { peek(news) } else { Some(b) };
                let Some(next) = next_a.zip(next_b) else { break };
                (a, b) = next;
            }
            let (olds, news) = (olds.len(), news.len());
            (old.at, new.at) = (old.piece.len() - olds, new.piece.len() - news);
        }
        merged.take_from(old, |_| true);
        merged.take_from(new, |_| true);
        merged
    }

    pub fn without_tombstones(self) -> Self {
        let mut live = Self::default();
        live.take_from(Reel::new(self), |row| row.live);
        live
    }

    fn take_from(&mut self, mut reel: Reel, wanted: impl Fn(Row) -> bool) {
        while let mut input @ Input([_, ..]) = Input(reel.rest()) {
            let mut before = input.0;
            while let Some(row) = read(&mut input) {
                if wanted(row) {
                    self.push_encoded(&before[..before.len() - input.0.len()]);
                }
                before = input.0;
            }
            reel.at = reel.piece.len();
        }
    }

    #[inline]
    fn push_encoded(&mut self, row: &[u8]) {
        self.room_for(row.len()).extend_from_slice(row);
    }

    #[inline]
    fn room_for(&mut self, row_bytes: usize) -> &mut Vec<u8> {
        if self.pieces.last().is_none_or(|last| last.capacity() - last.len() < row_bytes) {
            self.pieces.push(Vec::with_capacity(row_bytes.max(PIECE_BYTES)));
            self.bytes += row_bytes.max(PIECE_BYTES);
        }
        self.rows += 1;
        self.pieces.last_mut().expect("there is one by now")
    }
}

impl<'a> FromIterator<Row<'a>> for Tape {
    fn from_iter<I: IntoIterator<Item = Row<'a>>>(rows: I) -> Self {
        let mut tape = Self::default();
        rows.into_iter().for_each(|row| tape.push(row.key, row.position, row.live, row.payload));
        tape
    }
}

impl Reel {
    fn new(tape: Tape) -> Self {
        Self { pieces: tape.pieces.into_iter(), piece: Vec::new(), at: 0 }
    }

    /// What is left of the piece, which is empty only at the end of the tape.
    fn rest(&mut self) -> &[u8] {
        if self.at == self.piece.len() {
            (self.piece, self.at) = (self.pieces.next().unwrap_or_default(), 0);
        }
        &self.piece[self.at..]
    }
}

#[inline(always)]
fn read<'a>(input: &mut Input<'a>) -> Option<Row<'a>> {
    let (key, live, mut rest) = split(input)?;
    Some(Row { key, position: rest.varint()?, live, payload: rest.0 })
}

/// The next row's key, whether it is live, and the rest.
#[inline(always)]
fn split<'a>(input: &mut Input<'a>) -> Option<(&'a [u8], bool, Input<'a>)> {
    let (key_len, shape) = (input.number()?, input.number::<usize>()?);
    Some((input.take(key_len)?, shape & 1 == 1, Input(input.take(shape >> 1)?)))
}

/// The key of the first row, and all its bytes.
#[inline(always)]
fn peek(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut input = Input(bytes);
    let (key, ..) = split(&mut input)?;
    Some((key, &bytes[..bytes.len() - input.0.len()]))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn merges_give_what_a_map_holds() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut all, mut tape) = (BTreeMap::new(), Tape::default());
        for round in 0..40u64 {
            let mut layer = BTreeMap::new();
            for index in 0..rng.random_range(0..3u64).pow(10) {
                let length = if rng.random_ratio(1, 200) { 2 * PIECE_BYTES } else { 40 };
                let row = (round << 20 | index, rng.random::<bool>(), vec![round as u8; length]);
                layer.insert(rng.random_range(0..3_000u32).to_string().into_bytes(), row);
            }
            let mut newer = Tape::default();
            layer
                .iter()
                .for_each(|(key, (at, live, payload))| newer.push(key, *at, *live, payload));
            all.extend(layer);
            tape = tape.overlaid(newer);
            if round % 8 == 7 {
                all.retain(|_, (_, live, _)| *live);
                tape = tape.without_tombstones();
            }
            let owned =
                |row: Row| (row.key.to_vec(), (row.position, row.live, row.payload.to_vec()));
            assert!(tape.len() == all.len() && tape.iter().map(owned).eq(all.clone()));
            let mut live: Vec<_> = all.clone().into_iter().filter(|(_, row)| row.1).collect();
            live.sort_by_key(|(_, row)| row.0);
            assert!(tape.live_by_position().map(owned).eq(live));
        }
    }
}
