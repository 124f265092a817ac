//! A bundle stored by column: each column of all its leaves together, under a compressor of its own.
//!
//! Lengths, pointers and signatures have nothing in common, and one code for all of them wastes a
//! tenth. This changes no page and no hash.

use crate::page::Kind;
use crate::wire::{Input, Put};

/// No other bundle starts so, since a leaf is never empty.
pub(crate) const MARK: &[u8] = &[Kind::Bundle as u8, 0, 0];
const COLUMNS: usize = 8;
/// A shorter part does not repay the tables that a frame starts with, so it shares the next one's.
const MIN_FRAME_BYTES: usize = 400;

/// The content of a bundle that we wrote, by column, and where each part to compress ends. None
/// unless its leaves are chunks.
pub(crate) fn transposed(bundle: &[u8]) -> Option<(Vec<u8>, Vec<usize>)> {
    let (mut input, mut outline) = (Input(bundle.get(1..)?), Vec::with_capacity(1 << 10));
    let mut columns: [Vec<&[u8]>; COLUMNS] = Default::default();
    while !input.is_empty() {
        let (children, rest) = (input.varint()?, input.sized()?);
        outline.varint(children);
        if children > 0 {
            outline.sized(rest);
            continue;
        }
        // A chunk starts with its kind and three numbers.
        let mut body = Input(rest);
        body.byte().filter(|&kind| kind == Kind::Records as u8 || kind == Kind::Copies as u8)?;
        (0..3).try_for_each(|_| body.varint().map(drop))?;
        outline.sized(&rest[..rest.len() - body.0.len()]);
        for column in &mut columns {
            column.push(body.sized()?);
            outline.varint(column.last()?.len() as u64);
        }
    }
    let mut content = Vec::with_capacity(bundle.len() + 256);
    content.extend_from_slice(MARK);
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
    let (mut input, mut lengths) = (Input(content.strip_prefix(MARK)?), [0; COLUMNS]);
    lengths.iter_mut().try_for_each(|length| input.number().map(|it| *length = it))?;
    let (mut outline, mut columns) = (Input(input.sized()?), [Input::default(); COLUMNS]);
    for (column, length) in columns.iter_mut().zip(lengths) {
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
