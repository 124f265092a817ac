//! The pages that a request names, so that they are not sent again.
//!
//! A job stops at the first page that it lacks, so it does not know which of the asker's cached pages lie beyond.
//! Its request names them all. An id proves nothing: the page may be another branch's, or be evicted before it is
//! needed. The job then lacks it, and from there on names only the pages that it holds itself.

use inquest_log::PageId;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Job;
use crate::sample::SAMPLED_TASKS;

/// Only those of the latest blocks are named beyond this: by a job that only confirms, and by any other.
const MAX_CACHED: [usize; 2] = [1_024, 4_096];

/// An id is written as its step from the one before, with one of these in the lowest two bits. What that leaves
/// open follows. The step to another block is a number of its own.
const NEXT_PIECE: u64 = 0;
const NEXT_PAGE: u64 = 1;
const NEXT_BLOCK: u64 = 2;

impl Job {
    /// Adds cached pages to those that the job `holds`, and keeps them in order.
    pub(crate) fn with_cached(&self, mut holds: Vec<PageId>) -> Vec<PageId> {
        // A node makes whole the blocks of which a dense request has much.
        let is_sparse = self.breadth < SAMPLED_TASKS && self.families.is_empty();
        let Some(cache) = self.pages.cache().filter(|_| is_sparse && self.names_cached) else {
            return holds;
        };
        let mut cached = cache.latest_ids(self.node(), MAX_CACHED[usize::from(self.breadth > 0)]);
        for page in self.check.lacking() {
            _ = cached.binary_search(&page.id).map(|at| cached.remove(at));
        }
        holds.retain(|id| cached.binary_search(id).is_err());
        if !holds.is_empty() {
            holds.dedup();
            cached.append(&mut holds);
            cached.sort();
        }
        cached
    }
}

pub(crate) fn serialize<S: Serializer>(ids: &[PageId], serializer: S) -> Result<S::Ok, S::Error> {
    let (mut numbers, mut last) = (Vec::with_capacity(2 * ids.len()), PageId::new(0, 0));
    for &id in ids {
        let (index, piece) = (u64::from(id.index), u64::from(id.piece));
        if id < last || id.block != last.block {
            numbers.extend([index << 2 | NEXT_BLOCK, id.block.wrapping_sub(last.block), piece]);
        } else if id.index != last.index {
            numbers.extend([(index - u64::from(last.index)) << 2 | NEXT_PAGE, piece]);
        } else {
            numbers.push((piece - u64::from(last.piece)) << 2 | NEXT_PIECE);
        }
        last = id;
    }
    numbers.serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<PageId>, D::Error> {
    let (mut numbers, mut ids) = (Vec::<u64>::deserialize(from)?.into_iter(), Vec::new());
    while let Some(step) = numbers.next() {
        let last = ids.last().copied().unwrap_or(PageId::new(0, 0));
        ids.push(
            after(last, step, &mut numbers).ok_or(D::Error::custom("a page's id is damaged"))?,
        );
    }
    Ok(ids)
}

fn after(last: PageId, step: u64, rest: &mut impl Iterator<Item = u64>) -> Option<PageId> {
    let (block, index, piece) = match step & 3 {
        NEXT_PIECE => (last.block, last.index.into(), u64::from(last.piece) + (step >> 2)),
        NEXT_PAGE => (last.block, u64::from(last.index) + (step >> 2), rest.next()?),
        NEXT_BLOCK => (last.block.wrapping_add(rest.next()?), step >> 2, rest.next()?),
        _ => return None,
    };
    Some(PageId { block, index: index.try_into().ok()?, piece: piece.try_into().ok()? })
}

#[cfg(test)]
mod tests {
    use inquest_roster::{decode, encode};
    use itertools::{Itertools, iproduct};

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Have(#[serde(with = "super")] Vec<PageId>);

    #[test]
    fn any_ids_come_back_and_neighbours_take_about_a_byte() {
        let id = |(block, index, piece)| PageId { block, index, piece };
        let extremes = iproduct!([0, 1, u64::MAX], [0, 1, u32::MAX], [0, 1, u8::MAX]).map(id);
        for ids in extremes.clone().cartesian_product(extremes).map(<[_; 2]>::from) {
            assert_eq!(decode(&encode(&Have(ids.into()))), Ok(Have(ids.into())));
        }
        let close = Have(iproduct!(70_000..70_010, 200..210, 0..10).map(id).collect());
        assert!(encode(&close).len() < 1_200);
        assert_eq!(encode(&Have(Vec::new())), [0], "as every release has it");
    }

    #[test]
    fn numbers_that_name_no_page_are_refused() {
        for numbers in
            [&[3][..], &[NEXT_PAGE], &[256 << 2], &[u64::MAX - 2, 0], &[NEXT_BLOCK, 0, 256]]
        {
            assert!(decode::<Have>(&encode(&numbers)).is_err(), "{numbers:?}");
        }
    }
}
