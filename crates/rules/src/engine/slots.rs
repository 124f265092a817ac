//! A hash table of numbers, whose keys are kept elsewhere.
//!
//! A slot holds a hash and a number, so a lookup reads one cache line, and a caller that knows the
//! hash can read that line ahead. A library table offers neither.

pub(super) const NONE: u32 = u32::MAX;

const EMPTY: Slot = Slot { hash: 0, number: NONE };
const MIN_SLOTS: usize = 8;

/// Probes linearly. Its length is a power of two, and at most 5 slots in 8 are taken.
pub(super) struct Slots {
    slots: Box<[Slot]>,
    len: usize,
}

#[derive(Clone, Copy)]
struct Slot {
    hash: u32,
    number: u32,
}

impl Default for Slots {
    fn default() -> Self {
        Self { slots: [EMPTY; MIN_SLOTS].into(), len: 0 }
    }
}

impl Slots {
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    /// The number with this hash that `is_it` accepts, or `NONE`.
    #[inline(always)]
    pub fn find(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> u32 {
        self.slots[self.search(hash, is_it)].number
    }

    /// Reads the slot where a search for `hash` starts.
    #[inline(always)]
    pub fn touch(&self, hash: u32) -> u32 {
        self.slots[hash as usize & self.mask()].number
    }

    pub fn insert(&mut self, hash: u32, number: u32) {
        if 8 * self.len >= 5 * self.slots.len() {
            self.rebuild(2 * self.slots.len(), |_| true);
        }
        self.slots[self.search(hash, |_| false)] = Slot { hash, number };
        self.len += 1;
    }

    /// Puts `new` in the place of `old`, which is there under `hash`.
    pub fn replace(&mut self, hash: u32, old: u32, new: u32) {
        self.slots[self.search(hash, |number| number == old)].number = new;
    }

    /// For a number that is there under `hash`. Later slots move up, so no tombstone is left.
    pub fn remove(&mut self, hash: u32, number: u32) {
        let (mask, mut hole) = (self.mask(), self.search(hash, |other| other == number));
        let mut at = (hole + 1) & mask;
        while self.slots[at].number != NONE {
            let travelled = at.wrapping_sub(self.slots[at].hash as usize) & mask;
            if travelled >= at.wrapping_sub(hole) & mask {
                self.slots[hole] = self.slots[at];
                hole = at;
            }
            at = (at + 1) & mask;
        }
        self.slots[hole] = EMPTY;
        self.len -= 1;
    }

    /// Drops the numbers that `keeps` refuses, and the memory that they took.
    pub fn retain(&mut self, keeps: impl Fn(u32) -> bool) {
        let kept = self.slots.iter().filter(|slot| slot.number != NONE && keeps(slot.number));
        self.rebuild((2 * kept.count()).next_power_of_two().max(MIN_SLOTS), keeps);
    }

    #[cold]
    fn rebuild(&mut self, slots: usize, keeps: impl Fn(u32) -> bool) {
        let old = std::mem::replace(self, Self { slots: vec![EMPTY; slots].into(), len: 0 });
        for slot in old.slots.iter().filter(|slot| slot.number != NONE && keeps(slot.number)) {
            self.slots[self.search(slot.hash, |_| false)] = *slot;
            self.len += 1;
        }
    }

    /// The slot that `is_it` accepts, or else the empty one that ends the search.
    #[inline(always)]
    fn search(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> usize {
        let mut at = hash as usize;
        loop {
            at &= self.mask();
            let slot = self.slots[at];
            if slot.number == NONE || slot.hash == hash && is_it(slot.number) {
                return at;
            }
            at += 1;
        }
    }

    #[inline(always)]
    fn mask(&self) -> usize {
        self.slots.len() - 1
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_holds_what_a_set_would_when_hashes_collide_and_wrap() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut slots, mut set) = (Slots::default(), BTreeSet::new());
        let hash = |number: u32| (number / 3).wrapping_sub(8);
        for round in 0..5_000 {
            let number = rng.random_range(0..60);
            match set.insert(number) {
                true => slots.insert(hash(number), number),
                false => slots.remove(hash(number), set.take(&number).unwrap()),
            }
            if round % 100 == 0 {
                set.retain(|&kept| kept < number);
                slots.retain(|kept| kept < number);
            }
            let found = (0..60).filter(|&it| slots.find(hash(it), |other| other == it) == it);
            assert_eq!((BTreeSet::from_iter(found), slots.len()), (set.clone(), set.len()));
        }
    }
}
