//! The linked form of a parcel, which leaves out each hash that its reader computes anyway.
//!
//! Every page of a proof but the root has its hash in its parent. So children come first, and a parent
//! has a *link* back to the child in place of those 32 bytes.

use bytes::BytesMut;
use foldhash::HashMap;
use inquest_roster::Hash;

use super::{Parcel, SHARED_BYTES, read_id, write_id};
use crate::page::{Kind, hash_of};
use crate::wire::{Input, Put};
use crate::{Hashed, Packed};

const HASH_BYTES: usize = size_of::<Hash>();
/// A root has no more peaks, and any other page fewer children.
const MAX_LINKS: usize = 65;

/// The pages so far that no link leads to.
struct Unlinked {
    places: HashMap<Hash, usize>,
    /// A bit for the first two bytes of each hash, which rules out nearly every other run of bytes.
    starts: Vec<u64>,
}

/// Sorts the pages of a log so that each comes after those that it points at.
pub(super) fn rank(page: &Hashed) -> impl Ord + use<> {
    let id = page.packed().id;
    let tier: u8 = match page.packed().plain().map(|content| content[0]) {
        Some(kind) if kind == Kind::Root as u8 => 2,
        Some(kind) if kind <= Kind::Header as u8 => 1,
        _ => 0,
    };
    (id.block, tier, id.index, id.piece.wrapping_sub(1))
}

pub(super) fn write(parcel: &Parcel) -> Vec<u8> {
    let mut out = Vec::with_capacity(parcel.iter().map(|page| page.bytes.len() + 8).sum());
    let (mut unlinked, mut block, mut links) = (Unlinked::new(parcel.len()), 0, Vec::new());
    for (place, (page, hash)) in parcel.iter().zip(&parcel.hashes).enumerate() {
        let (mut rest, mut at) = (&page.bytes[..], 0);
        let has_children = page.plain().is_some_and(|content| !Kind::is_leaf(content[0]));
        while has_children
            && links.len() < MAX_LINKS
            && let Some(bytes) = rest[at..].first_chunk()
        {
            match unlinked.take(bytes) {
                Some(child) => {
                    links.push((&rest[..at], place - child));
                    (rest, at) = (&rest[at + HASH_BYTES..], 0);
                }
                None => at += 1,
            }
        }
        write_id(page.id, &mut block, &mut out);
        out.varint(links.len() as u64);
        for (before, back) in links.drain(..) {
            out.varint(back as u64);
            out.sized(before);
        }
        out.sized(rest);
        page.plain().and(*hash).into_iter().for_each(|hash| unlinked.add(hash, place));
    }
    out
}

/// No two links lead to one page, so the pages grow by at most a hash each.
pub(super) fn read(mut input: Input, most: usize) -> Option<Parcel> {
    let (mut parcel, mut block, mut is_linked) = (Parcel::default(), 0, Vec::new());
    let (mut bytes, mut shared) = (Vec::new(), BytesMut::new());
    while !input.is_empty() && parcel.len() < most {
        let id = read_id(&mut input, &mut block)?;
        bytes.clear();
        for _ in 0..input.number::<usize>().filter(|&links| links <= MAX_LINKS)? {
            let child = parcel.len().checked_sub(input.number()?)?;
            let is_taken = std::mem::replace(is_linked.get_mut(child)?, true);
            bytes.extend_from_slice(input.sized()?);
            bytes.extend_from_slice(&parcel.hashes[child].filter(|_| !is_taken)?.0);
        }
        let rest = input.sized()?;
        if shared.capacity() < bytes.len() + rest.len() {
            shared = BytesMut::with_capacity(SHARED_BYTES.max(bytes.len() + rest.len()));
        }
        shared.extend_from_slice(&bytes);
        shared.extend_from_slice(rest);
        let page = Packed { id, bytes: shared.split().freeze() };
        parcel.hashes.push(page.plain().map(|content| hash_of(id, content)));
        parcel.pages.push(page);
        is_linked.push(false);
    }
    input.is_empty().then_some(parcel)
}

impl Unlinked {
    fn new(pages: usize) -> Self {
        let places = HashMap::with_capacity_and_hasher(pages.min(64), <_>::default());
        Self { places, starts: vec![0; (1 << 16) / 64] }
    }

    fn add(&mut self, hash: Hash, place: usize) {
        let (word, bit) = Self::start_of(&hash.0);
        self.starts[word] |= bit;
        self.places.insert(hash, place);
    }

    #[inline]
    fn take(&mut self, bytes: &[u8; HASH_BYTES]) -> Option<usize> {
        let (word, bit) = Self::start_of(bytes);
        if self.starts[word] & bit == 0 { None } else { self.places.remove(&Hash(*bytes)) }
    }

    #[inline]
    fn start_of(bytes: &[u8; HASH_BYTES]) -> (usize, u64) {
        let start = usize::from(u16::from_le_bytes([bytes[0], bytes[1]]));
        (start / 64, 1 << (start % 64))
    }
}
