//! What the `who` and `why` of the standing inputs and choices take. The engine has none of that, and a snapshot has all.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use inquest_log::Note;
use inquest_rules::{Cause, Event};

/// The lengths of a note and of its two parts.
const LENGTH_BYTES: usize = 3;

#[derive(Default)]
pub(super) struct Reasons {
    /// By a hash of the key. Two keys that share one count once.
    each: HashMap<u64, u32>,
    bytes: usize,
}

/// What a key's note took before an event.
pub(super) struct Replaced(u64, u32);

impl Reasons {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Counts a record. None if that changes nothing.
    pub fn count(&mut self, event: &Event, note: Option<&Note>) -> Option<Replaced> {
        let is_given = matches!(event.cause, Cause::Input | Cause::Choice { .. });
        (is_given && (note.is_some() || self.bytes > 0)).then(|| {
            let key = BuildHasherDefault::<DefaultHasher>::default().hash_one(event.tuple.key());
            let bytes = note.filter(|_| event.present).map_or(0, bytes_of);
            Replaced(key, self.set(key, bytes as u32))
        })
    }

    pub fn take_back(&mut self, Replaced(key, bytes): Replaced) {
        self.set(key, bytes);
    }

    fn set(&mut self, key: u64, bytes: u32) -> u32 {
        let old = if bytes == 0 { self.each.remove(&key) } else { self.each.insert(key, bytes) };
        let old = old.unwrap_or(0);
        self.bytes = self.bytes + bytes as usize - old as usize;
        old
    }
}

pub(super) fn bytes_of(note: &Note) -> usize {
    note.who.len() + note.why.len() + LENGTH_BYTES
}
