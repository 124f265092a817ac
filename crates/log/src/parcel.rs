//! Many pages compressed together: in a reply, a saved answer or evidence.
//!
//! The pieces of bundles are too small to compress alone, and those of one log have much in common.

mod linked;

use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use inquest_roster::Hash;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::page::{compress_quickly, decompress};
use crate::wire::{Input, Put};
use crate::{Damaged, Hashed, Packed, PageId, PageRef, Unvouched};

/// A parcel may hold this many bytes for each of its own.
const MAX_RATIO: usize = 8;
/// And this many pages, plus one for every so many bytes. A page's hash alone takes twice that.
const FREE_PAGES: usize = 1024;
const BYTES_PER_PAGE: usize = 16;
/// Below this, compression saves less time than it takes.
const MIN_COMPRESSED_BYTES: usize = 2 << 10;
/// Small pages share buffers of this size. So one that is kept holds on to little else.
pub(crate) const SHARED_BYTES: usize = 2 << 10;
/// In place of a length, which is never so small, it marks the [`linked`] form.
const LINKED: usize = 1;

/// Pages of one log. If they were collected with their hashes, they are sent in the linked form, which no
/// release up to 0.3.0 reads.
#[derive(Clone, Debug, Default)]
pub struct Parcel {
    pages: Vec<Packed>,
    /// Empty, or for each page its hash, if that has been computed.
    hashes: Vec<Option<Hash>>,
}

impl Parcel {
    /// The pages whose hashes are known, in order.
    pub fn hashed(&self) -> impl Iterator<Item = PageRef> {
        self.iter()
            .zip(&self.hashes)
            .filter_map(|(it, &hash)| Some(PageRef { id: it.id, hash: hash? }))
    }

    /// It is then sent in the form that every release reads.
    pub fn forget_hashes(&mut self) {
        self.hashes.clear();
    }

    /// Unpacks the page at a place, without hashing it again.
    pub fn unpack(&self, place: usize) -> Result<Unvouched, Damaged> {
        Unvouched::open(self.pages[place].clone(), self.hashes.get(place).copied().flatten())
    }
}

impl Deref for Parcel {
    type Target = Vec<Packed>;

    fn deref(&self) -> &Vec<Packed> {
        &self.pages
    }
}

impl DerefMut for Parcel {
    fn deref_mut(&mut self) -> &mut Vec<Packed> {
        self.forget_hashes();
        &mut self.pages
    }
}

impl From<Vec<Packed>> for Parcel {
    fn from(pages: Vec<Packed>) -> Self {
        Self { pages, hashes: Vec::new() }
    }
}

/// Takes each page once, children before their parents.
impl<'a> FromIterator<&'a Hashed> for Parcel {
    fn from_iter<I: IntoIterator<Item = &'a Hashed>>(pages: I) -> Self {
        let mut ranked = Vec::from_iter(pages.into_iter().map(|page| (linked::rank(page), page)));
        let by_hash = |a: &Hashed, b: &Hashed| a.reference().cmp(&b.reference());
        ranked.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| by_hash(a.1, b.1)));
        ranked.dedup_by(|a, b| a.0 == b.0 && by_hash(a.1, b.1).is_eq());
        let pages = ranked.iter().map(|(_, it)| (it.packed().clone(), Some(it.reference().hash)));
        let (pages, hashes) = pages.unzip();
        Self { pages, hashes }
    }
}

impl Serialize for Parcel {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let linked = (!self.hashes.is_empty()).then(|| framed(linked::write(self), self.len()));
        let Some((length, frame)) = linked.filter(|it| self.len() <= most_pages(&it.1)) else {
            return serialize(self, serializer);
        };
        let mut bytes = Vec::with_capacity(frame.len() + 10);
        bytes.varint(length as u64);
        bytes.extend_from_slice(&frame);
        (LINKED, Bytes::from(bytes)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Parcel {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (length, bytes) = <(usize, Bytes)>::deserialize(deserializer)?;
        let mut input = Input(&bytes);
        let parcel = match length {
            LINKED => input.number().and_then(|length| unframed(length, input.0, linked::read)),
            _ => unframed(length, &bytes, read),
        };
        parcel.ok_or_else(|| D::Error::custom("the pages are damaged"))
    }
}

/// For `#[serde(with)]`, in the form that every release reads.
pub fn serialize<S: Serializer>(pages: &[Packed], serializer: S) -> Result<S::Ok, S::Error> {
    framed(write(pages), pages.len()).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Packed>, D::Error> {
    Parcel::deserialize(deserializer).map(|parcel| parcel.pages)
}

/// Compresses so many pages, if a reader will allow that.
fn framed(plain: Vec<u8>, pages: usize) -> (usize, Bytes) {
    let frame = (plain.len() >= MIN_COMPRESSED_BYTES).then(|| compress_quickly(&plain)).flatten();
    let is_allowed =
        |frame: &Vec<u8>| plain.len() <= MAX_RATIO * frame.len() && pages <= most_pages(frame);
    match frame.filter(is_allowed) {
        Some(frame) => (plain.len(), frame.into()),
        None => (0, plain.into()),
    }
}

fn unframed(
    length: usize,
    frame: &[u8],
    read: fn(Input, usize) -> Option<Parcel>,
) -> Option<Parcel> {
    match length {
        0 => read(Input(frame), most_pages(frame)),
        _ if length / MAX_RATIO > frame.len() => None,
        _ => read(Input(&decompress(frame, length)?), most_pages(frame)),
    }
}

fn most_pages(parcel: &[u8]) -> usize {
    FREE_PAGES + parcel.len() / BYTES_PER_PAGE
}

fn write(pages: &[Packed]) -> Vec<u8> {
    let mut plain = Vec::with_capacity(pages.iter().map(|page| page.bytes.len() + 8).sum());
    let mut last = 0;
    for Packed { id, bytes } in pages {
        write_id(*id, &mut last, &mut plain);
        plain.sized(bytes);
    }
    plain
}

fn read(mut input: Input, most: usize) -> Option<Parcel> {
    let (mut pages, mut block) = (Vec::with_capacity(input.0.len() / 256), 0);
    let (all, mut shared, mut start) = (input.0, Bytes::new(), 0);
    while !input.is_empty() && pages.len() < most {
        let id = read_id(&mut input, &mut block)?;
        let (length, end) = (input.sized()?.len(), all.len() - input.0.len());
        if end > start + shared.len() {
            start = end - length;
            shared =
                Bytes::copy_from_slice(&all[start..(start + SHARED_BYTES).clamp(end, all.len())]);
        }
        pages.push(Packed { id, bytes: shared.slice(end - length - start..end - start) });
    }
    input.is_empty().then_some(pages.into())
}

fn write_id(id: PageId, last_block: &mut u64, out: &mut Vec<u8>) {
    out.delta(id.block, std::mem::replace(last_block, id.block));
    out.varint(id.index.into());
    out.push(id.piece);
}

fn read_id(input: &mut Input, last_block: &mut u64) -> Option<PageId> {
    *last_block = input.delta(*last_block)?;
    Some(PageId { block: *last_block, index: input.number()?, piece: input.byte()? })
}

#[cfg(test)]
mod tests {
    use inquest_roster::{Incarnation, Time, decode, encode};
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::{Entry, Log, Packer, Page, PageSet, Record, Touched};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Listed(#[serde(with = "super")] Vec<Packed>);

    fn parcel(count: u32, mut content: impl FnMut() -> Vec<u8>) -> Listed {
        let page = |index| Packed {
            id: PageId::new(u64::from(index / 9), index),
            bytes: content().into(),
        };
        Listed((0..count).map(page).collect())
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

    /// The proof of one record in each of some blocks.
    fn proof() -> Vec<Hashed> {
        let (mut packer, mut pages) = (Packer::new(), PageSet::new());
        for time in (1..24).map(Time) {
            let record = Record { position: 0, time, step: 0, entry: Entry::Flush };
            (0..1_000).for_each(|_| packer.push(&record));
            pages.extend(packer.close(time, Incarnation::default(), 0).pages);
        }
        let touched = Touched::new(&pages);
        let log = Log::new(&packer.head(), &touched);
        (0..23_000).step_by(4_567).for_each(|position| _ = log.record(position).unwrap());
        touched.pages().iter().map(|page| Hashed::of(page)).collect()
    }

    fn has_true_hashes(parcel: &Parcel) -> bool {
        (0..parcel.len()).all(|at| {
            parcel.unpack(at).map(|it| it.reference())
                == Page::unpack(&parcel[at]).map(|it| it.reference())
        })
    }

    #[test]
    fn the_linked_form_leaves_out_the_hash_of_every_child() {
        let sent = Parcel::from_iter(&proof());
        let bytes = linked::write(&sent);
        assert!(sent.hashed().all(|page| bytes.windows(32).all(|it| it != page.hash.0)));
        let came: Parcel = decode(&encode(&sent)).unwrap();
        assert_eq!((came.pages, came.hashes), (sent.pages, sent.hashes));
    }

    #[test]
    fn a_parent_keeps_its_hash_of_a_page_that_was_swapped_for_another() {
        let true_ones = proof();
        for place in 0..true_ones.len() {
            let mut pages = true_ones.clone();
            let other = Packed::new(pages[place].packed().id, &[4, 1]);
            pages[place] = Hashed::of(&Page::unpack(&other).unwrap());
            let sent = Parcel::from_iter(&pages);
            assert_eq!(decode::<Parcel>(&encode(&sent)).unwrap().pages, sent.pages);
        }
    }

    #[test]
    fn a_damaged_linked_parcel_is_refused_or_has_true_hashes() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (whole, mut accepted) = (linked::write(&Parcel::from_iter(&proof())), 0);
        for _ in 0..3_000 {
            let mut bytes = whole.clone();
            for _ in 0..rng.random_range(1..4) {
                bytes[rng.random_range(0..whole.len())] =
                    rng.random::<u8>() >> rng.random_range(0..8);
            }
            bytes.truncate(rng.random_range(0..4 * whole.len()));
            let Some(parcel) = linked::read(Input(&bytes), usize::MAX) else { continue };
            let size: usize = parcel.iter().map(|page| page.bytes.len()).sum();
            assert!(has_true_hashes(&parcel) && size <= bytes.len() + 32 * parcel.len());
            accepted += 1;
        }
        assert!((500..2_500).contains(&accepted), "{accepted}");
    }

    #[test]
    fn a_link_leads_to_an_earlier_page_that_has_no_other() {
        let with_links = |backs: &[u8]| {
            let links = Vec::from_iter(backs.iter().flat_map(|&back| [back, 0]));
            let bytes =
                [&[0, 2, 0, 0, 2, 0, 4, 0, 3, 0, backs.len() as u8], &links[..], &[0]].concat();
            linked::read(Input(&bytes), 2).is_some()
        };
        assert!(with_links(&[1]));
        assert!(!with_links(&[0]) && !with_links(&[2]) && !with_links(&[1, 1]));
    }

    #[test]
    fn a_bomb_is_refused() {
        let zeros = vec![0; 1 << 20];
        let bomb = (zeros.len(), Bytes::from(compress_quickly(&zeros).unwrap()));
        assert!(decode::<Parcel>(&encode(&bomb)).is_err());
        assert!(decode::<Parcel>(&encode(&parcel(9_000, Vec::new))).is_err());
    }
}
