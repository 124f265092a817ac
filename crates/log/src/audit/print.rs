//! What stands in for a record in a witness's memory.
//!
//! These hashes are Polymur, a universal hash, under a secret random key. None ever leaves the
//! process, so a liar cannot aim for a collision, and each try that misses convicts it. No result
//! depends on the key otherwise.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use polymur_hash::PolymurHash;

use crate::Record;
use crate::codec::put_body;
use crate::filing::filed;
use crate::wire::Put;

static SECRET: LazyLock<PolymurHash> = LazyLock::new(|| {
    let random = RandomState::new();
    PolymurHash::from_u64x2_seed(random.hash_one(0), random.hash_one(1))
});

#[derive(Clone, Copy)]
pub(super) struct Print {
    /// Of the key and whether it is live. Zero if there is no key, or once a run has listed it.
    listing: u32,
    /// Of the whole record, if it leaves its key live.
    pub content: [u8; 4],
}

impl Print {
    /// Leaves `scratch` as it was.
    #[inline]
    pub fn of(record: &Record, scratch: &mut Vec<u8>) -> Self {
        let mut print = |key: &[u8], live: bool| Self {
            listing: listing(&filed(key), live),
            content: if live { content(key, record, scratch) } else { [0; 4] },
        };
        match record.entry.event() {
            Some(event) => print(event.tuple.key(), event.present),
            None => (record.entry.key())
                .map_or(Self { listing: 0, content: [0; 4] }, |(key, live)| print(&key, live)),
        }
    }

    /// Takes a run's entry for the record. Whether it is the right one.
    #[inline]
    pub fn tick_off(&mut self, key: &[u8], live: bool) -> bool {
        let is_right = self.listing == listing(key, live);
        if is_right {
            self.listing = 0;
        }
        is_right
    }

    pub fn is_unlisted(&self) -> bool {
        self.listing != 0
    }
}

pub(super) fn put_content(record: &Record, out: &mut Vec<u8>) {
    let content = Print::of(record, out).content;
    out.extend(content);
}

/// Never zero.
#[inline]
fn listing(key: &[u8], live: bool) -> u32 {
    (SECRET.hash_with_tweak(key, live.into()) as u32).max(1)
}

#[inline]
fn content(key: &[u8], record: &Record, scratch: &mut Vec<u8>) -> [u8; 4] {
    let start = scratch.len();
    scratch.sized(key);
    put_body(record, scratch);
    let hash = SECRET.hash(&scratch[start..]);
    scratch.truncate(start);
    (hash as u32).to_le_bytes()
}
