//! Many pages compressed together, for `#[serde(with)]`: in a reply, a saved answer or evidence.
//!
//! The pieces of bundles are too small to compress alone, and those of one log have much in common.

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::page::{compress_quickly, decompress};
use crate::wire::{Input, Put};
use crate::{Packed, PageId};

/// A parcel may hold this many bytes for each of its own.
const MAX_RATIO: usize = 8;
/// And this many pages, plus one for every so many bytes. A page's hash alone takes twice that.
const FREE_PAGES: usize = 1024;
const BYTES_PER_PAGE: usize = 16;
/// Below this, compression saves less time than it takes.
const MIN_COMPRESSED_BYTES: usize = 32 << 10;
/// Small pages share buffers of this size. So one that is kept holds on to little else.
pub(crate) const SHARED_BYTES: usize = 2 << 10;

/// Pages in the same form, for a sender that has more bandwidth than time to compress them.
pub struct Plain<'a>(pub &'a [Packed]);

impl Serialize for Plain<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (0_usize, Bytes::from(write(self.0))).serialize(serializer)
    }
}

pub fn serialize<S: Serializer>(pages: &[Packed], serializer: S) -> Result<S::Ok, S::Error> {
    let plain = write(pages);
    let frame = (plain.len() >= MIN_COMPRESSED_BYTES).then(|| compress_quickly(&plain)).flatten();
    let is_allowed = |frame: &Vec<u8>| {
        plain.len() <= MAX_RATIO * frame.len() && pages.len() <= most_pages(frame)
    };
    match frame.filter(is_allowed) {
        Some(frame) => (plain.len(), Bytes::from(frame)),
        None => (0, Bytes::from(plain)),
    }
    .serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Packed>, D::Error> {
    let (length, bytes) = <(usize, Bytes)>::deserialize(deserializer)?;
    let pages = match length {
        0 => read(Input(&bytes), most_pages(&bytes)),
        _ if length / MAX_RATIO > bytes.len() => None,
        _ => decompress(&bytes, length).and_then(|plain| read(Input(&plain), most_pages(&bytes))),
    };
    pages.ok_or_else(|| D::Error::custom("the pages are damaged"))
}

fn most_pages(parcel: &[u8]) -> usize {
    FREE_PAGES + parcel.len() / BYTES_PER_PAGE
}

fn write(pages: &[Packed]) -> Vec<u8> {
    let mut plain = Vec::with_capacity(pages.iter().map(|page| page.bytes.len() + 8).sum());
    let mut last = 0;
    for Packed { id, bytes } in pages {
        plain.delta(id.block, std::mem::replace(&mut last, id.block));
        plain.varint(id.index.into());
        plain.push(id.piece);
        plain.sized(bytes);
    }
    plain
}

fn read(mut input: Input, most: usize) -> Option<Vec<Packed>> {
    let (mut pages, mut block) = (Vec::with_capacity(input.0.len() / 256), 0);
    let (all, mut shared, mut start) = (input.0, Bytes::new(), 0);
    while !input.is_empty() && pages.len() < most {
        block = input.delta(block)?;
        let id = PageId { block, index: input.number()?, piece: input.byte()? };
        let (length, end) = (input.sized()?.len(), all.len() - input.0.len());
        if end > start + shared.len() {
            start = end - length;
            shared =
                Bytes::copy_from_slice(&all[start..(start + SHARED_BYTES).clamp(end, all.len())]);
        }
        pages.push(Packed { id, bytes: shared.slice(end - length - start..end - start) });
    }
    input.is_empty().then_some(pages)
}

#[cfg(test)]
mod tests {
    use inquest_roster::{decode, encode};
    use rand::{Rng, SeedableRng};

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Parcel(#[serde(with = "super")] Vec<Packed>);

    fn parcel(count: u32, mut content: impl FnMut() -> Vec<u8>) -> Parcel {
        let page = |index| Packed {
            id: PageId::new(u64::from(index / 9), index),
            bytes: content().into(),
        };
        Parcel((0..count).map(page).collect())
    }

    #[test]
    fn pages_come_back_and_are_compressed_only_within_the_limits() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let usual = parcel(100, || (0..400).map(|_| rng.random_range(0..16)).collect());
        assert!(encode(&usual).len() < 25_000);
        for parcel in [usual, parcel(0, Vec::new), parcel(9, || vec![0; 9_000])] {
            assert_eq!(decode(&encode(&parcel)), Ok(parcel));
        }
    }

    #[test]
    fn a_bomb_is_refused() {
        let zeros = vec![0; 1 << 20];
        let bomb = (zeros.len(), Bytes::from(compress_quickly(&zeros).unwrap()));
        assert!(decode::<Parcel>(&encode(&bomb)).is_err());
        assert!(decode::<Parcel>(&encode(&parcel(9_000, Vec::new))).is_err());
    }
}
