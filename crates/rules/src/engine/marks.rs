//! The keys that may have to change, each with the changes that touched it.

use inquest_roster::short::{self, same};
use inquest_roster::{NodeId, Position};
use smallvec::SmallVec;

use super::PREFETCHED_KEYS;
use super::step::State;
use crate::follows::Trigger;
use crate::{Derivation, Tuple};

/// Keys to evaluate again: those of one derived table in this step, or the sends of this tick.
#[derive(Default)]
pub(super) struct Marks {
    marks: Vec<Mark>,
    keys: Vec<u8>,
    derivations: Vec<Option<Derivation>>,
    /// Whether the state has changed behind the marks' back, so that what they saw may not hold.
    pub is_stale: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Mark {
    /// The leading bytes of the sort key, which settle most comparisons.
    order: u64,
    start: usize,
    len: u32,
    /// An index into the engine's changes.
    pub change: u32,
    pub seen: Seen<u32>,
}

/// What became of a derivation of the key. A [`Mark`] has the number of the derivation.
#[derive(Clone, Copy)]
pub(super) enum Seen<D> {
    Ended,
    Began(D),
    /// Only evaluating the key can tell.
    Something,
}

/// A record that left marks.
pub(super) struct Change {
    pub position: Position,
    /// `None` for a record that is not an event.
    pub key: Option<Tuple>,
    pub present: bool,
}

impl Marks {
    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    pub fn len(&self) -> usize {
        self.marks.len()
    }

    pub fn push_began(&mut self, derivation: Derivation, change: u32) {
        self.push(derivation.tuple.key(), change, Seen::Began(self.derivations.len() as u32));
        self.derivations.push(Some(derivation));
    }

    #[inline]
    pub fn push(&mut self, key: &[u8], change: u32, seen: Seen<u32>) {
        let mut order = [0; 8];
        let leading = match key {
            [space, .., high, low] if space % 2 == 1 => {
                [order[0], order[1]] = [*high, *low];
                &mut order[2..]
            }
            _ => &mut order[..],
        };
        leading.iter_mut().zip(key).for_each(|(place, &byte)| *place = byte);
        let (start, len) = (self.keys.len(), key.len() as u32);
        self.marks.push(Mark { order: u64::from_be_bytes(order), start, len, change, seen });
        self.keys.extend_from_slice(key);
    }

    /// The peers of marked sends, ascending.
    pub fn peers(&self) -> Vec<NodeId> {
        let mut peers = Vec::new();
        for peer in self.marks.iter().map(Mark::peer) {
            if let Err(at) = peers.binary_search(&peer) {
                peers.insert(at, peer);
            }
        }
        peers
    }

    /// Visits each key once, with its marks from the oldest on and what the last one saw, and forgets
    /// them. Sends come by peer and then by key; others by key.
    pub fn drain(
        &mut self,
        state: &mut State,
        mut visit: impl FnMut(&mut State, &[u8], &[Mark], Seen<Derivation>),
    ) {
        let key = |mark: &Mark| &self.keys[mark.start..][..mark.len as usize];
        self.marks.sort_unstable_by(|a, b| {
            let by_key = || short::order(key(a), key(b)).then(a.start.cmp(&b.start));
            a.order.cmp(&b.order).then_with(by_key)
        });
        let mut groups = self.marks.chunk_by(|a, b| a.order == b.order && same(key(a), key(b)));
        let mut coming = SmallVec::<[&[Mark]; PREFETCHED_KEYS]>::new();
        loop {
            coming.clear();
            coming.extend(groups.by_ref().take(PREFETCHED_KEYS));
            match coming.len() {
                0 => break,
                1..4 => {}
                _ => state.store.prefetch(coming.iter().map(|marks| key(&marks[0]))),
            }
            for &marks in &coming {
                let last = marks[marks.len() - 1];
                let seen = match last.seen {
                    _ if self.is_stale => Seen::Something,
                    Seen::Ended => Seen::Ended,
                    Seen::Began(at) => {
                        self.derivations[at as usize].take().map_or(Seen::Something, Seen::Began)
                    }
                    Seen::Something => Seen::Something,
                };
                visit(state, key(&last), marks, seen);
            }
        }
        drop(coming);
        self.clear();
    }

    pub fn clear(&mut self) {
        release(&mut self.marks);
        release(&mut self.keys);
        release(&mut self.derivations);
        self.is_stale = false;
    }
}

impl Mark {
    /// For a send.
    pub fn peer(&self) -> NodeId {
        NodeId((self.order >> 48) as u16)
    }
}

impl Change {
    pub fn trigger(&self) -> Option<Trigger<'_>> {
        Some(Trigger {
            position: self.position,
            key: self.key.as_ref()?.key(),
            present: self.present,
        })
    }
}

/// Empties a buffer, and gives back the memory that one huge step took.
pub(super) fn release<T>(buffer: &mut Vec<T>) {
    const KEPT_BYTES: usize = 1 << 18;
    buffer.clear();
    buffer.shrink_to(KEPT_BYTES / size_of::<T>());
}
