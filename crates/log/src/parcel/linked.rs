//! The linked form of a parcel, which leaves out each hash that its reader computes anyway.
//!
//! Every page of a proof but the root has its hash in its parent. So children come first, and a parent
//! has a *link* back to the child in place of those 32 bytes.

use bytes::BytesMut;
use foldhash::HashMap;
use inquest_roster::Hash;

use super::{Parcel, SHARED_BYTES, read_id, write_id};
use crate::history::Fork;
use crate::page::{Kind, hash_of};
use crate::wire::{Input, Put};
use crate::{Hashed, Packed, branch};

const HASH_BYTES: usize = size_of::<Hash>();
/// A root has no more peaks, and any other page fewer children.
const MAX_LINKS: usize = 65;
const USUAL_BYTES: usize = 320;

/// The pages so far that no link leads to.
struct Unlinked {
    /// By the first bytes of each hash.
    places: HashMap<u64, (Hash, usize)>,
    /// A bit for the start of each hash, which rules out nearly every other run of bytes.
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
        let mut taken = 0;
        let mut link = |at: usize| {
            let bytes = page.bytes.get(at..).and_then(<[u8]>::first_chunk);
            let bytes = bytes.filter(|_| at >= taken && links.len() < MAX_LINKS);
            if let Some(child) = bytes.and_then(|bytes| unlinked.take(bytes)) {
                links.push((&page.bytes[taken..at], place - child));
                taken = at + HASH_BYTES;
            }
        };
        match page.plain().filter(|content| !Kind::is_leaf(content[0])) {
            Some(content) if content[0] == Kind::Branch as u8 => {
                branch::hash_offsets(content).for_each(|at| link(1 + at));
            }
            Some(content) if content[0] == Kind::Fork as u8 => {
                Fork::hash_offsets(content).for_each(|at| link(1 + at));
            }
            Some(content) => (1..content.len()).for_each(link),
            None => {}
        }
        let rest = &page.bytes[taken..];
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
    let (mut bytes, mut shared) = (Vec::with_capacity(USUAL_BYTES), BytesMut::new());
    let likely = most.min(input.0.len() / (USUAL_BYTES / 2));
    parcel.pages.reserve(likely);
    parcel.hashes.reserve(likely);
    is_linked.reserve(likely);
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
        Self { places, starts: vec![0; pages.next_power_of_two().min(1 << 10)] }
    }

    fn add(&mut self, hash: Hash, place: usize) {
        let (start, word, bit) = self.start_of(&hash.0);
        self.starts[word] |= bit;
        self.places.insert(start, (hash, place));
    }

    #[inline]
    fn take(&mut self, bytes: &[u8; HASH_BYTES]) -> Option<usize> {
        let (start, word, bit) = self.start_of(bytes);
        (self.starts[word] & bit != 0).then_some(())?;
        self.places.remove(&start).filter(|(hash, _)| hash.0 == *bytes).map(|(_, place)| place)
    }

    #[inline]
    fn start_of(&self, bytes: &[u8; HASH_BYTES]) -> (u64, usize, u64) {
        let start = u64::from_le_bytes(bytes.as_chunks().0[0]);
        (start, (start / 64) as usize & (self.starts.len() - 1), 1 << (start % 64))
    }
}
