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
const RANKS: usize = 3;

/// One sender's backlog delays another's item by one turn, and never takes its room.
pub(crate) struct FairQueue<T> {
    state: Mutex<State<T>>,
    /// One for each rank of waiting thread.
    filled: [Condvar; RANKS],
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
        Self { state: Mutex::new(state), filled: Default::default() }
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
        self.wait_in_rank(0, deadline)
    }

    /// The same, but an item wakes this thread only if none of a lower rank is waiting.
    pub fn wait_in_rank(&self, rank: usize, deadline: Option<Instant>) -> bool {
        let (mut state, filled) = (self.state.lock(), &self.filled[rank.min(RANKS - 1)]);
        let idle = |state: &mut State<T>| state.turns.is_empty() && !state.roused && !state.closed;
        match deadline {
            Some(deadline) => drop(filled.wait_while_until(&mut state, idle, deadline)),
            None => filled.wait_while(&mut state, idle),
        }
        state.roused = false;
        !state.closed
    }

    /// Ends a wait, because there is work elsewhere.
    pub fn rouse(&self) {
        self.state.lock().roused = true;
        self.wake_one();
    }

    pub fn close(&self) {
        self.state.lock().closed = true;
        self.filled.iter().for_each(|it| _ = it.notify_all());
    }

    fn wake_one(&self) {
        self.filled.iter().any(Condvar::notify_one);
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
        self.wake_one();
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
    fn an_item_wakes_the_waiting_thread_of_the_lowest_rank() {
        let (queue, woken) = (&FairQueue::default(), &Mutex::new(Vec::new()));
        std::thread::scope(|scope| {
            for rank in [2, 0, 1] {
                let (started, has_started) = std::sync::mpsc::channel();
                scope.spawn(move || {
                    // It holds the lock until it sleeps.
                    let mut state = queue.state.lock();
                    started.send(()).unwrap();
                    queue.filled[rank].wait(&mut state);
                    woken.lock().push(rank);
                });
                has_started.recv().unwrap();
            }
            for count in 1..=3 {
                queue.push_own(());
                while woken.lock().len() < count {
                    std::thread::yield_now();
                }
            }
        });
        assert_eq!(*woken.lock(), [0, 1, 2]);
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
