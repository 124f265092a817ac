//! The inner pages of a tree. Each child is coded against the one before it.

use inquest_roster::short::{Short, shared_prefix};
use inquest_roster::{Hash, Time};

use crate::page::Kind;
use crate::tree::{Link, Separator};
use crate::wire::{Input, Put};

const MAX_CHILDREN: usize = 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct Child {
    pub first: Separator,
    /// The union of the space bits of the keys under it. Chunks have none.
    pub spaces: u64,
    pub link: Link,
}

pub(crate) fn spaces(children: &[Child]) -> u64 {
    children.iter().fold(0, |spaces, child| spaces | child.spaces)
}

/// Bytes of memory.
pub(crate) fn weight(children: &[Child]) -> usize {
    children.iter().map(|child| size_of::<Child>() + child.first.key.len()).sum()
}

/// The content of a branch, which it leaves in `out`.
pub(crate) fn assemble<'a>(
    links: impl ExactSizeIterator<Item = Link>,
    separators: &[u8],
    out: &'a mut Vec<u8>,
) -> &'a [u8] {
    out.clear();
    out.reserve(most_bytes(links.len(), separators));
    append(links, separators, out);
    out
}

/// Of a branch whose children are pieces of one bundle.
pub(crate) fn most_bytes(children: usize, separators: &[u8]) -> usize {
    8 + 33 * children + separators.len()
}

/// Where each child's hash starts in the content of a branch, as far as that decodes.
pub(crate) fn hash_offsets(content: &[u8]) -> impl Iterator<Item = usize> {
    let mut input = Input(content.get(1..).unwrap_or_default());
    (0..input.number().unwrap_or(0).min(MAX_CHILDREN)).map_while(move |_| {
        input.varint()?;
        input.take(size_of::<Hash>())?;
        Some(content.len() - input.0.len() - size_of::<Hash>())
    })
}

pub(crate) fn append(
    links: impl ExactSizeIterator<Item = Link>,
    separators: &[u8],
    out: &mut Vec<u8>,
) {
    out.push(Kind::Branch as u8);
    out.varint(links.len() as u64);
    let mut last = 0;
    for Link { index, piece, hash } in links {
        let number = u64::from(index) << 8 | u64::from(piece);
        out.delta(number, std::mem::replace(&mut last, number));
        out.extend_from_slice(&hash.0);
    }
    out.extend_from_slice(separators);
}

/// What a branch says of its children besides their links. They are chunks if they have no spaces.
pub(crate) fn separators(children: &[Child]) -> Vec<u8> {
    let (mut out, all) = (Vec::with_capacity(64), spaces(children));
    out.varint(all);
    let mut last = &Child::default();
    for child @ Child { first, .. } in children {
        out.delta(first.position, last.first.position);
        if all == 0 {
            out.delta(first.time.0, last.first.time.0);
            out.delta(first.step, first.position);
        } else {
            let shared = shared_prefix(&first.key, &last.first.key);
            out.varint(child.spaces ^ last.spaces);
            out.varint(shared as u64);
            out.sized(&first.key[shared..]);
        }
        last = child;
    }
    // Filed leaves are numbered from 1.
    if all != 0 && last.first.step != 0 {
        let numbers = children.iter().map(|child| child.first.step);
        numbers.fold(0, |last, number| {
            out.delta(number, last);
            number
        });
    }
    out
}

pub(crate) fn decode(mut input: Input) -> Option<Vec<Child>> {
    let count = input.number().filter(|count| (1..=MAX_CHILDREN).contains(count))?;
    let (mut children, mut number) = (vec![Child::default(); count], 0);
    for Child { link, .. } in &mut children {
        number = input.delta(number)?;
        let hash = Hash(input.take(32)?.try_into().ok()?);
        *link = Link { index: (number >> 8).try_into().ok()?, piece: number as u8, hash };
    }
    let (all, mut last) = (input.varint()?, &Child::default());
    for (index, child) in children.iter_mut().enumerate() {
        let first = &mut child.first;
        first.position = input.delta(last.first.position)?;
        if all == 0 {
            first.time = Time(input.delta(last.first.time.0)?);
            first.step = input.delta(first.position)?;
        } else {
            child.spaces = input.varint()? ^ last.spaces;
            first.key = Short::joined(last.first.key.get(..input.number()?)?, input.sized()?);
        }
        let ascends = index == 0 || !first.is_at_most(&last.first.key, last.first.position);
        (ascends && first.key.len() <= u16::MAX.into()).then_some(())?;
        last = child;
    }
    if all != 0 && !input.is_empty() {
        let mut number = 0;
        for child in &mut children {
            number = input.delta(number).filter(|&number| number > 0)?;
            child.first.step = number;
        }
    }
    (input.is_empty() && spaces(&children) == all).then_some(children)
}
