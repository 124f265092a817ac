//! A bounded queue between threads, in which senders take turns.

use std::collections::VecDeque;
use std::time::Instant;

use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};

/// A sender that has this much waiting gets no more in.
const SENDER_BYTES: usize = 8 << 20;
/// Above this, a sender gets no more in than its equal share.
const TOTAL_BYTES: usize = 32 << 20;
/// What an item costs beyond its bytes.
const OVERHEAD_BYTES: usize = 256;

/// One sender's backlog delays another's item by one turn, and never takes its room.
pub(crate) struct FairQueue<T> {
    state: Mutex<State<T>>,
    filled: Condvar,
}

struct State<T> {
    backlogs: HashMap<u64, Backlog<T>>,
    turns: VecDeque<u64>,
    bytes: usize,
    /// Set by [`FairQueue::rouse`], until a wait has ended for it.
    roused: bool,
    closed: bool,
}

struct Backlog<T> {
    items: VecDeque<(usize, T)>,
    bytes: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (backlogs, turns) = Default::default();
        let state = State { backlogs, turns, bytes: 0, roused: false, closed: false };
        Self { state: Mutex::new(state), filled: Condvar::new() }
    }
}

impl<T> FairQueue<T> {
    /// Gives the item back if its sender has no room.
    pub fn push(&self, sender: u64, bytes: usize, item: T) -> Result<(), T> {
        let state = self.state.lock();
        let waiting = state.backlogs.get(&sender).map_or(0, |backlog| backlog.bytes);
        let share = TOTAL_BYTES / state.backlogs.len().max(1);
        if waiting >= SENDER_BYTES || (state.bytes >= TOTAL_BYTES && waiting + bytes > share) {
            return Err(item);
        }
        self.append(state, sender, bytes + OVERHEAD_BYTES, item);
        Ok(())
    }

    /// Queues something from this process, which is never turned away.
    pub fn push_own(&self, item: T) {
        self.append(self.state.lock(), u64::MAX, 0, item);
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().turns.is_empty()
    }

    pub fn pop(&self) -> Option<T> {
        let state = &mut *self.state.lock();
        let sender = state.turns.pop_front()?;
        let backlog = state.backlogs.get_mut(&sender)?;
        let (bytes, item) = backlog.items.pop_front()?;
        backlog.bytes -= bytes;
        state.bytes -= bytes;
        if backlog.items.is_empty() {
            state.backlogs.remove(&sender);
        } else {
            state.turns.push_back(sender);
        }
        Some(item)
    }

    /// Sleeps until there is an item, the queue is roused or `deadline` comes. Returns whether the
    /// queue is still open.
    pub fn wait(&self, deadline: Option<Instant>) -> bool {
        let mut state = self.state.lock();
        let idle = |state: &mut State<T>| state.turns.is_empty() && !state.roused && !state.closed;
        match deadline {
            Some(deadline) => drop(self.filled.wait_while_until(&mut state, idle, deadline)),
            None => self.filled.wait_while(&mut state, idle),
        }
        state.roused = false;
        !state.closed
    }

    /// Ends a wait, because there is work elsewhere.
    pub fn rouse(&self) {
        self.state.lock().roused = true;
        self.filled.notify_one();
    }

    pub fn close(&self) {
        self.state.lock().closed = true;
        self.filled.notify_all();
    }

    fn append(
        &self,
        mut state: parking_lot::MutexGuard<'_, State<T>>,
        sender: u64,
        bytes: usize,
        item: T,
    ) {
        let State { backlogs, turns, .. } = &mut *state;
        let backlog = backlogs.entry(sender).or_insert_with(|| {
            turns.push_back(sender);
            Backlog { items: VecDeque::new(), bytes: 0 }
        });
        backlog.items.push_back((bytes, item));
        backlog.bytes += bytes;
        state.bytes += bytes;
        drop(state);
        self.filled.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_delays_another_sender_by_one_turn() {
        let queue = FairQueue::default();
        while queue.push(1, 1000, "flood").is_ok() {}
        queue.push(2, 1000, "vote").unwrap();
        assert_eq!([queue.pop(), queue.pop()], [Some("flood"), Some("vote")]);
    }

    #[test]
    fn many_floods_hold_bounded_memory_and_leave_room_for_others() {
        let queue = FairQueue::default();
        for _ in 0..1000 {
            (0..120).for_each(|liar| _ = queue.push(liar, 10_000, ()));
        }
        assert!(queue.state.lock().bytes < 2 * TOTAL_BYTES);
        assert!(queue.push(0, 10_000, ()).is_err());
        assert!((0..100).all(|_| queue.push(1000, 1000, ()).is_ok()));
        while queue.pop().is_some() {}
        assert_eq!(queue.state.lock().bytes, 0);
    }
}
