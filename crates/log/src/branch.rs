//! The inner pages of a tree. Each child is coded against the one before it.

use inquest_roster::short::shared_prefix;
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

/// The content of a branch over run leaves, or over chunks if it has no spaces.
pub(crate) fn encode(children: &[Child]) -> Vec<u8> {
    let (mut out, all) = (vec![Kind::Branch as u8], spaces(children));
    out.varint(all);
    let mut last = &Child::default();
    for child @ Child { first, .. } in children {
        out.delta(child.link.index.into(), last.link.index.into());
        out.extend_from_slice(&child.link.hash.0);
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
    out
}

pub(crate) fn decode(mut input: Input) -> Option<Vec<Child>> {
    let (all, blank) = (input.varint()?, Child::default());
    let mut children = Vec::<Child>::with_capacity((input.0.len() / 36).min(MAX_CHILDREN));
    while !input.is_empty() && children.len() < MAX_CHILDREN {
        let (last, mut child) = (children.last().unwrap_or(&blank), Child::default());
        let first = &mut child.first;
        child.link.index = input.delta(last.link.index.into())?.try_into().ok()?;
        child.link.hash = Hash(input.take(32)?.try_into().ok()?);
        first.position = input.delta(last.first.position)?;
        if all == 0 {
            first.time = Time(input.delta(last.first.time.0)?);
            first.step = input.delta(first.position)?;
        } else {
            child.spaces = input.varint()? ^ last.spaces;
            first.key.append(last.first.key.get(..input.number()?)?);
            first.key.append(input.sized()?);
        }
        let ascends = children.is_empty() || last.first.order() < first.order();
        (ascends && first.key.len() <= u16::MAX.into()).then_some(())?;
        children.push(child);
    }
    (input.is_empty() && !children.is_empty() && spaces(&children) == all).then_some(children)
}
