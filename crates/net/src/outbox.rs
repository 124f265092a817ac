//! The messages that wait to go to one party.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::buf::Chain;
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::wire::{LANES, Lane};

/// A lane that holds this much takes no more, so it never holds more than this and one message.
const LANE_BYTES: usize = 8 << 20;
/// What a message costs beyond its bytes.
const OVERHEAD_BYTES: usize = 64;

/// In two parts, so that one that is passed on under a new header need not be copied.
pub(crate) type Message = Chain<Bytes, Bytes>;

#[derive(Default)]
pub(crate) struct Outbox {
    lanes: Mutex<[Queue; LANES]>,
    filled: Notify,
    closed: AtomicBool,
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<(Instant, Message)>,
    bytes: usize,
}

impl Outbox {
    /// Returns false, and drops the message, if its lane is full.
    pub fn push(&self, lane: Lane, message: Bytes) -> bool {
        self.push_below(LANE_BYTES, lane, message.chain(Bytes::new()))
    }

    /// For a caller that has its own limit on what waits here.
    pub fn push_counted_elsewhere(&self, lane: Lane, message: Message) {
        self.push_below(usize::MAX, lane, message);
    }

    fn push_below(&self, most_bytes: usize, lane: Lane, message: Message) -> bool {
        let mut lanes = self.lanes.lock();
        let queue = &mut lanes[lane as usize];
        if queue.bytes >= most_bytes {
            return false;
        }
        queue.bytes += message.remaining() + OVERHEAD_BYTES;
        queue.messages.push_back((Instant::now(), message));
        drop(lanes);
        self.filled.notify_one();
        true
    }

    pub fn pop(&self, lane: Lane) -> Option<Message> {
        self.lanes.lock()[lane as usize].pop()
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.lock().iter().all(|queue| queue.messages.is_empty())
    }

    /// Notes that nobody will read what is pushed from now on.
    pub fn close(&self) {
        self.closed.store(true, Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }

    pub fn drop_older_than(&self, age: Duration) {
        for queue in self.lanes.lock().iter_mut() {
            while queue.messages.front().is_some_and(|(queued, _)| queued.elapsed() >= age) {
                queue.pop();
            }
        }
    }

    /// Returns after the next push, or at once if there was one since the last call.
    pub async fn filled(&self) {
        self.filled.notified().await;
    }
}

impl Queue {
    fn pop(&mut self) -> Option<Message> {
        let (_, message) = self.messages.pop_front()?;
        self.bytes -= message.remaining() + OVERHEAD_BYTES;
        Some(message)
    }
}
