//! What stands in for a record in a witness's memory.
//!
//! These hashes are universal, under secret random keys: Polymur for bytes, and multiply-shift for
//! numbers. None ever leaves the process, so a liar cannot aim for a collision, and each try that
//! misses convicts it. No result depends on the keys otherwise.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use inquest_rules::Cause;
use polymur_hash::PolymurHash;

use crate::codec::{put_body, tag_of};
use crate::filing::filed;
use crate::wire::Put;
use crate::{Entry, Record};

static SECRET: LazyLock<PolymurHash> = LazyLock::new(|| {
    let random = RandomState::new();
    PolymurHash::from_u64x2_seed(random.hash_one(0), random.hash_one(1))
});

/// A usual event is this many numbers.
const WORDS: usize = 9;

/// A factor for each, and a term to add.
static FACTORS: LazyLock<[u128; WORDS + 1]> = LazyLock::new(|| {
    let random = RandomState::new();
    let half = |index, half| u128::from(random.hash_one((index, half))) << (64 * half);
    std::array::from_fn(|index| half(index, 0) | half(index, 1))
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

    /// The same, for a record that no run has to list.
    #[inline]
    pub fn of_filed(record: &Record, scratch: &mut Vec<u8>) -> Self {
        match record.entry.event() {
            Some(event) if event.present => {
                Self { listing: 0, content: content(event.tuple.key(), record, scratch) }
            }
            Some(_) => Self { listing: 0, content: [0; 4] },
            None => Self { listing: 0, ..Self::of(record, scratch) },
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
    if let Some(words) = words(record) {
        let [factors @ .., offset] = &*FACTORS;
        let products = factors.iter().zip(words).map(|(it, word)| it.wrapping_mul(word.into()));
        return ((products.fold(*offset, u128::wrapping_add) >> 96) as u32).to_le_bytes();
    }
    let start = scratch.len();
    scratch.sized(key);
    put_body(record, scratch);
    let hash = SECRET.hash(&scratch[start..]);
    scratch.truncate(start);
    (hash as u32).to_le_bytes()
}

/// All of an event but its position, unless it has a note or a long support. Encoding it takes longer.
#[inline(always)]
fn words(Record { time, step, entry, position: _ }: &Record) -> Option<[u64; WORDS]> {
    let Entry::Event { event, note: None } = entry else { return None };
    let (rule, support, pointer, replaced) = match &event.cause {
        Cause::Input => (0, &[][..], 0, 0),
        Cause::Choice { rule, support } => (rule.0, &support[..], 0, 0),
        &(Cause::Receive { sent_at: at } | Cause::Reset { reset: at }) => (0, &[][..], at, 0),
        Cause::Rule { rule, trigger, support, replaces } => {
            (rule.0, &support[..], *trigger, replaces.unwrap_or(0))
        }
    };
    let [a, b, c] = match *support {
        [] => [0; 3],
        [a] => [a, 0, 0],
        [a, b] => [a, b, 0],
        [a, b, c] => [a, b, c],
        _ => return None,
    };
    let lengths = (event.tuple.key().len() as u64) << 8 | support.len() as u64;
    let shape = lengths << 24 | u64::from(rule) << 8 | u64::from(tag_of(entry));
    Some([SECRET.hash(event.tuple.bytes()), shape, time.0, *step, pointer, replaced, a, b, c])
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use inquest_roster::Time;
    use inquest_rules::{Event, RuleId, Support, Tuple};

    use super::*;

    #[test]
    fn events_that_differ_in_anything_differ_in_their_words() {
        let mut causes = vec![Cause::Input];
        for at in [0, 1] {
            causes.extend([Cause::Receive { sent_at: at }, Cause::Reset { reset: at }]);
        }
        for support in [&[][..], &[0], &[1], &[0, 0], &[0, 1], &[0, 0, 0], &[0, 0, 1]] {
            for rule in [RuleId(0), RuleId(u16::MAX)] {
                let support = || Support::from_slice(support);
                causes.push(Cause::Choice { rule, support: support() });
                for (trigger, replaces) in [(0, None), (1, None), (0, Some(0)), (0, Some(1))] {
                    causes.push(Cause::Rule { rule, trigger, support: support(), replaces });
                }
            }
        }
        let mut seen = HashSet::new();
        for (cause, bits) in causes.iter().flat_map(|it| (0..32).map(move |bits| (it, bits))) {
            let [time, step, present, split, byte] = std::array::from_fn(|at| bits >> at & 1_u8);
            let bytes = [2, 0, byte];
            let (key, value) = bytes.split_at(1 + usize::from(split));
            let (tuple, cause) = (Tuple::new(key, value), cause.clone());
            let entry =
                Entry::Event { event: Event { tuple, present: present == 1, cause }, note: None };
            let record = Record { position: 9, time: Time(time.into()), step: step.into(), entry };
            assert!(seen.insert(words(&record).unwrap()), "{record:?}");
        }
    }
}
