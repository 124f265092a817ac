//! Asking several sources in turn, without waiting out a slow one.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

/// Calls that are started one by one, each after the last has had its time or has failed.
pub(crate) struct Race<F> {
    calls: FuturesUnordered<F>,
    next_start: Instant,
    deadline: Instant,
}

pub(crate) enum Turn<T> {
    /// Time to [`Race::start`] another call, if there is anyone left to ask.
    Start,
    Reply(T),
    /// Every call has ended, or has had its full patience.
    Over,
}

impl<F: Future> Race<F> {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { calls: FuturesUnordered::new(), next_start: now, deadline: now }
    }

    /// The call has `head_start` before the next is started, and `patience` in all.
    pub fn start(&mut self, call: F, head_start: Duration, patience: Duration) {
        let now = Instant::now();
        self.calls.push(call);
        self.next_start = now + head_start;
        self.deadline = self.deadline.max(now + patience);
    }

    /// Gives the calls that have been started this much more patience.
    pub fn extend(&mut self, patience: Duration) {
        self.deadline = Instant::now() + patience;
    }

    /// Cuts short the patience with the calls that have been started.
    pub fn end_within(&mut self, grace: Duration) {
        self.deadline = self.deadline.min(Instant::now() + grace);
    }

    /// A reply that does not end the race is a failure, so the next call is due at once.
    pub async fn turn(&mut self, more_sources: bool) -> Turn<F::Output> {
        if self.calls.is_empty() {
            return if more_sources { Turn::Start } else { Turn::Over };
        }
        let wake = if more_sources { self.next_start } else { self.deadline };
        tokio::select! {
            biased;
            Some(reply) = self.calls.next() => {
                self.next_start = Instant::now();
                Turn::Reply(reply)
            }
            () = sleep_until(wake) => if more_sources { Turn::Start } else { Turn::Over },
        }
    }
}
