//! The memory that a relay holds for requests that wait for a node, and replies that wait for a client.
//!
//! Each client has some room of its own, so that slow readers hold up no small question.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Enough for the longest reply to a read.
const OWN_BYTES: usize = 8 << 20;
/// What all clients may hold beyond that, and what one may.
const SHARED_BYTES: usize = 1 << 30;
const MAX_BORROWED_BYTES: usize = 256 << 20;
/// What a call or a message costs beyond its bytes.
const OVERHEAD_BYTES: usize = 1 << 10;

#[derive(Clone)]
pub(super) struct SharedRoom(Arc<Semaphore>);

/// One client's.
pub(super) struct Room {
    own: Arc<Semaphore>,
    borrowed: Arc<Semaphore>,
    shared: SharedRoom,
}

/// Gives the room back when it is dropped.
pub(super) struct Taken {
    _permits: (OwnedSemaphorePermit, Option<OwnedSemaphorePermit>),
}

impl Default for SharedRoom {
    fn default() -> Self {
        Self(Semaphore::new(SHARED_BYTES).into())
    }
}

impl Room {
    pub fn within(shared: SharedRoom) -> Self {
        let [own, borrowed] = [OWN_BYTES, MAX_BORROWED_BYTES].map(|it| Semaphore::new(it).into());
        Self { own, borrowed, shared }
    }

    pub fn take(&self, bytes: usize) -> Option<Taken> {
        let permits = u32::try_from(bytes + OVERHEAD_BYTES).ok()?;
        let from = |room: &Arc<Semaphore>| room.clone().try_acquire_many_owned(permits).ok();
        let borrow = || Some((from(&self.borrowed)?, Some(from(&self.shared.0)?)));
        Some(Taken { _permits: from(&self.own).map(|own| (own, None)).or_else(borrow)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_that_fill_the_shared_room_leave_another_its_own() {
        let (shared, reply) = (SharedRoom::default(), (4 << 20) - OVERHEAD_BYTES);
        let fill = || {
            let room = Room::within(shared.clone());
            Vec::from_iter(std::iter::from_fn(|| room.take(reply)))
        };
        let held = [(); 5].map(|()| fill());
        assert_eq!(held.each_ref().map(Vec::len), [66, 66, 66, 66, 2]);
        drop(held);
        assert_eq!(fill().len(), 66);
    }
}
