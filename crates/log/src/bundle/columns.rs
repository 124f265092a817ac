//! A bundle stored by column: each column of all its leaves together, under a compressor of its own.
//!
//! Lengths, pointers and signatures have nothing in common, and one code for all of them wastes a
//! tenth. This changes no page and no hash.

use crate::page::Kind;
use crate::wire::{Input, Put};
use crate::{filed, sequence};

/// No other bundle starts so, since a leaf is never empty.
pub(crate) const MARK: &[u8] = &[Kind::Bundle as u8, 0, 0];
/// Those of a chunk. If the leaves have another number, the mark is followed by 0 and that number.
const CHUNK_COLUMNS: usize = 8;
const MAX_COLUMNS: usize = 16;
/// A shorter part does not repay the tables that a frame starts with, so it shares the next one's.
const MIN_FRAME_BYTES: usize = 400;

/// The content of a bundle that we wrote, by column, and where each part to compress ends. None
/// unless its leaves are chunks, filed or of a sequence.
pub(crate) fn transposed(bundle: &[u8]) -> Option<(Vec<u8>, Vec<usize>)> {
    let (mut input, mut outline) = (Input(bundle.get(1..)?), Vec::with_capacity(1 << 10));
    let mut columns: Vec<Vec<&[u8]>> = Vec::new();
    while !input.is_empty() {
        let (children, rest) = (input.varint()?, input.sized()?);
        outline.varint(children);
        if children > 0 {
            outline.sized(rest);
            continue;
        }
        // A leaf starts with its kind and a few numbers.
        let mut body = Input(rest);
        let (numbers, count) = match body.byte()? {
            kind if kind == Kind::Records as u8 || kind == Kind::Copies as u8 => (3, CHUNK_COLUMNS),
            kind if kind == Kind::Filed as u8 => (2, filed::COLUMNS),
            kind if kind == Kind::Sequence as u8 => (3, sequence::COLUMNS),
            _ => return None,
        };
        columns.resize_with(count, Vec::new);
        (0..numbers).try_for_each(|_| body.varint().map(drop))?;
        outline.sized(&rest[..rest.len() - body.0.len()]);
        for column in &mut columns {
            column.push(body.sized()?);
            outline.varint(column.last()?.len() as u64);
        }
    }
    let mut content = Vec::with_capacity(bundle.len() + 256);
    content.extend_from_slice(MARK);
    if columns.len() != CHUNK_COLUMNS {
        content.extend([0, columns.len() as u8]);
    }
    columns.iter().for_each(|it| content.varint(it.iter().map(|it| it.len() as u64).sum()));
    content.sized(&outline);
    let mut ends = Vec::new();
    for column in columns {
        if content.len() >= ends.last().unwrap_or(&0) + MIN_FRAME_BYTES
            && column.iter().any(|it| !it.is_empty())
        {
            ends.push(content.len());
        }
        column.into_iter().for_each(|bytes| content.extend_from_slice(bytes));
    }
    ends.push(content.len());
    Some((content, ends))
}

/// The content of the bundle itself, which is not much longer.
pub(crate) fn restored(content: &[u8]) -> Option<Vec<u8>> {
    let (count, mut input) = match *content.strip_prefix(MARK)? {
        [0, count, ref rest @ ..] => (count.into(), Input(rest)),
        ref rest => (CHUNK_COLUMNS, Input(rest)),
    };
    let (mut lengths, mut columns) = ([0; MAX_COLUMNS], [Input::default(); MAX_COLUMNS]);
    let (lengths, columns) = (lengths.get_mut(..count)?, columns.get_mut(..count)?);
    lengths.iter_mut().try_for_each(|length| input.number().map(|it| *length = it))?;
    let mut outline = Input(input.sized()?);
    for (column, &mut length) in columns.iter_mut().zip(lengths) {
        *column = Input(input.take(length)?);
    }
    let (mut bundle, mut rest) = (Vec::with_capacity(content.len() + 64), Vec::new());
    bundle.push(Kind::Bundle as u8);
    while !outline.is_empty() {
        let children = outline.varint()?;
        bundle.varint(children);
        rest.clear();
        rest.extend_from_slice(outline.sized()?);
        for column in columns.iter_mut().filter(|_| children == 0) {
            rest.sized(column.take(outline.number()?)?);
        }
        bundle.sized(&rest);
    }
    (input.is_empty() && columns.iter().all(Input::is_empty)).then_some(bundle)
}
