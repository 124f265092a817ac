//! The keys that may have to change, each with the changes that touched it.

use inquest_roster::{NodeId, Position};

use crate::Tuple;
use crate::follows::Trigger;

/// Keys to evaluate again: those of one derived table in this step, or the sends of this tick.
#[derive(Default)]
pub(super) struct Marks {
    marks: Vec<Mark>,
    keys: Vec<u8>,
}

#[derive(Clone, Copy)]
pub(super) struct Mark {
    /// The leading bytes of the sort key, which settle most comparisons.
    order: u64,
    start: usize,
    len: u32,
    /// An index into the engine's changes.
    pub change: u32,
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

    pub fn push(&mut self, key: &[u8], change: u32) {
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
        self.marks.push(Mark { order: u64::from_be_bytes(order), start, len, change });
        self.keys.extend_from_slice(key);
    }

    /// The peers of marked sends, ascending.
    pub fn peers(&self) -> Vec<NodeId> {
        let mut peers: Vec<_> = self.marks.iter().map(Mark::peer).collect();
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    /// Visits each key once, with its marks from the oldest on, and forgets them. Sends come by
    /// peer and then by key; others by key.
    pub fn drain(&mut self, mut visit: impl FnMut(&[u8], &[Mark])) {
        let key = |mark: &Mark| &self.keys[mark.start..][..mark.len as usize];
        self.marks.sort_unstable_by(|a, b| {
            a.order.cmp(&b.order).then_with(|| (key(a), a.change).cmp(&(key(b), b.change)))
        });
        for marks in self.marks.chunk_by(|a, b| a.order == b.order && key(a) == key(b)) {
            visit(key(&marks[0]), marks);
        }
        self.clear();
    }

    pub fn clear(&mut self) {
        release(&mut self.marks);
        release(&mut self.keys);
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
