//! The leaves of a directory's table: buckets in order, each with a mask.

use crate::page::Kind;
use crate::tree::{Extent, Rises, Separator};
use crate::wire::{Input, Put};

/// How many buckets we write in a leaf, and how many we read.
pub(crate) const FULL_BUCKETS: usize = 64;
const MAX_BUCKETS: usize = 1024;

/// Its number, and the mask of the spans that have it.
pub(crate) type Bucket = (u32, u32);

/// The first entry of a leaf with these buckets, of which there is at least one.
pub(crate) fn encode(buckets: &[Bucket], content: &mut Vec<u8>) -> Separator {
    content.clear();
    content.push(Kind::Buckets as u8);
    content.varint(buckets.len() as u64);
    let mut next = 0;
    for &(bucket, _) in buckets {
        content.varint(u64::from(bucket) - next);
        next = u64::from(bucket) + 1;
    }
    buckets.iter().for_each(|&(_, mask)| content.varint(mask.into()));
    separator(buckets[0])
}

pub(crate) fn decode(mut input: Input) -> Option<(Vec<Bucket>, Extent)> {
    let count = input.number().filter(|count| (1..=MAX_BUCKETS).contains(count))?;
    let (mut buckets, mut next) = (Vec::with_capacity(count), 0_u64);
    for _ in 0..count {
        let bucket = u32::try_from(next.checked_add(input.varint()?)?).ok()?;
        buckets.push((bucket, 0));
        next = u64::from(bucket) + 1;
    }
    for (_, mask) in &mut buckets {
        *mask = input.number()?;
    }
    let [first, last] = [buckets[0], buckets[count - 1]].map(separator);
    let (least, most) = (first.position, last.position);
    let extent = Extent { first, last, least, most, count, spaces: 0, rises: Rises::new() };
    input.is_empty().then_some((buckets, extent))
}

/// A branch codes the step against the position.
fn separator((bucket, _): Bucket) -> Separator {
    Separator { position: bucket.into(), step: bucket.into(), ..Separator::default() }
}
