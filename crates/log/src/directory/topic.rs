//! What a directory lists a key under.
//!
//! A *lane* is a space, or one kind of link record. A *group* is the keys of one job or one prefix,
//! whatever their tables: those that start with the same column. The log knows no types, so a key is
//! in a group for each length that its first byte can stand for.

use smallvec::SmallVec;

use crate::LinkKey;
use crate::filing::{filed, leading, space, unfiled};

pub(crate) type Lane = u16;
pub(crate) type Fingerprint = u32;

/// Link records have the lanes below this, by the second byte of their keys. Spaces follow.
const LINK_LANES: Lane = 8;
pub(crate) const LANES: Lane = LINK_LANES + 256;
/// A reset is listed under its own key, and as if the second byte were this too.
const RESETS: u8 = 4;

/// The lane and the group that all the keys of a search are in, if there are such.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Topic {
    pub lane: Option<Lane>,
    pub group: Option<Fingerprint>,
}

/// All that one record is listed under.
#[derive(Clone, Debug, Default)]
pub(crate) struct Listed {
    pub lanes: SmallVec<[Lane; 2]>,
    pub groups: SmallVec<[Fingerprint; 2]>,
}

impl Topic {
    pub fn of_prefix(prefix: &[u8]) -> Self {
        match *prefix {
            [] | [0] => Self { lane: None, group: None },
            [0, kind, ref rest @ ..] => {
                let group = rest.first_chunk().map(|&peer| link_group(kind, peer));
                Self { lane: Some(Lane::from(kind).min(LINK_LANES - 1)), group }
            }
            [space, ref columns @ ..] => {
                let group = first_columns(columns).last().map(fingerprint);
                Self { lane: Some(LINK_LANES + Lane::from(space)), group }
            }
        }
    }

    /// `prefix` is that of keys of [`LinkKey::Incoming`].
    pub fn of_resets(prefix: &[u8]) -> Self {
        Self::of_prefix(&[&[0, RESETS], &prefix[2..]].concat())
    }

    /// Whether nearly every block has it, if any does.
    pub fn is_busy(&self) -> bool {
        self.lane == Some(LinkKey::Incoming as Lane)
    }
}

impl Listed {
    pub fn under(key: &[u8], live: bool) -> Self {
        Self::under_filed(&filed(key), live)
    }

    #[inline]
    pub fn under_filed(filed: &[u8], live: bool) -> Self {
        let mut listed = Self::default();
        match space(filed) {
            None => {}
            Some(0) => {
                let key = unfiled(filed);
                let is_reset = !live && key.starts_with(&LinkKey::Incoming.prefix());
                let reset = is_reset.then(|| Topic::of_resets(&key));
                for Topic { lane, group } in [Topic::of_prefix(&key)].into_iter().chain(reset) {
                    listed.lanes.extend(lane);
                    listed.groups.extend(group);
                }
            }
            Some(space) => {
                listed.lanes.push(LINK_LANES + Lane::from(space));
                listed.groups.extend(first_columns(leading(filed)).map(fingerprint));
            }
        }
        listed
    }
}

/// The lane of a filed key that is not a link record's, and how many of its leading bytes decide its
/// groups. Every key that starts with those bytes and has no other [`leading`] ones shares them.
#[inline]
pub(crate) fn table_lane(filed: &[u8]) -> Option<(Lane, &[u8])> {
    let lane = LINK_LANES + Lane::from(space(filed).filter(|&space| space > 0)?);
    Some((lane, first_columns(leading(filed)).last().unwrap_or_default()))
}

/// What the first column would be as a prefix or a large integer, and as text. Shortest first.
#[inline]
fn first_columns(columns: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    let first = columns.first().map_or(0, |&first| usize::from(first));
    let short = match first {
        2..=32 => Some(first.div_ceil(8)),
        64..=192 => Some((first - 64).div_ceil(8)),
        248.. => Some(first - 247),
        _ => None,
    };
    short.into_iter().chain([first]).filter_map(|length| columns.get(..=length))
}

fn link_group(kind: u8, [high, low]: [u8; 2]) -> Fingerprint {
    fingerprint(&[0, kind, high, low])
}

/// FNV-1a, mixed. A collision costs a reader one more look, and nothing else.
#[inline]
fn fingerprint(group: &[u8]) -> Fingerprint {
    let mix = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    let hash = group.iter().fold(0xcbf2_9ce4_8422_2325, mix);
    (hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_key_is_listed_under_the_topic_of_each_of_its_prefixes() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let bytes = [0, 0, 1, 2, 3, 4, 7, 8, 9, 17, 32, 33, 64, 65, 96, 192, 247, 248, 249, 255];
        for _ in 0..20_000 {
            let length = rng.random_range(0..14);
            let key: Vec<u8> = (0..length).map(|_| *bytes.choose(&mut rng).unwrap()).collect();
            let listed = Listed::under(&key, true);
            for Topic { lane, group } in (0..=length).map(|end| Topic::of_prefix(&key[..end])) {
                assert!(lane.is_none_or(|lane| listed.lanes.contains(&lane)), "{key:?}");
                assert!(group.is_none_or(|group| listed.groups.contains(&group)), "{key:?}");
            }
        }
    }
}
