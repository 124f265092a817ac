//! What stands in for a record in a witness's memory.
//!
//! These hashes are SipHash-1-3 under a secret random key, so a liar cannot aim for a collision,
//! and each try that misses convicts it. No result depends on the key otherwise.

use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::sync::LazyLock;

use inquest_roster::encode;
use inquest_rules::{Cause, Event};

use crate::filing::filed;
use crate::{Entry, Record};

static SECRET: LazyLock<RandomState> = LazyLock::new(RandomState::default);

#[derive(Clone, Copy)]
pub(super) struct Print {
    /// Of the key and whether it is live. Zero if there is no key, or once a run has listed it.
    listing: u32,
    /// Of the whole record, if it leaves its key live.
    pub content: [u8; 4],
}

impl Print {
    #[inline]
    pub fn of(record: &Record) -> Self {
        let print = |key: &[u8], live: bool| {
            let listing = listing(&filed(key), live);
            Self {
                listing: listing as u32,
                content: if live { content(listing, record) } else { [0; 4] },
            }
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
        let is_right = self.listing == listing(key, live) as u32;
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
    out.extend(Print::of(record).content);
}

/// Its lower half is never zero.
#[inline]
fn listing(key: &[u8], live: bool) -> u64 {
    let mut hasher = SECRET.build_hasher();
    hasher.write(key);
    hasher.write_u8(u8::from(live));
    let hash = hasher.finish();
    hash | u64::from(hash as u32 == 0)
}

#[inline]
fn content(listing: u64, Record { position: _, time, step, entry }: &Record) -> [u8; 4] {
    let hasher = &mut SECRET.build_hasher();
    Hash::hash_slice(&[listing, time.0, *step], hasher);
    match entry {
        Entry::Event { event: Event { tuple, present: _, cause }, note: None } => {
            tuple.value().hash(hasher);
            match cause {
                Cause::Input => 0u8.hash(hasher),
                Cause::Choice { rule, support } => (1u8, rule, &support[..]).hash(hasher),
                Cause::Receive { sent_at } => (2u8, sent_at).hash(hasher),
                Cause::Reset { reset } => (3u8, reset).hash(hasher),
                Cause::Rule { rule, trigger, support, replaces } => {
                    (4u8, rule, trigger, replaces, &support[..]).hash(hasher);
                }
            }
        }
        rare => (encode(rare), 5u8).hash(hasher),
    }
    // The hash of a key ends in another byte.
    hasher.write_u8(2);
    (hasher.finish() as u32).to_le_bytes()
}
