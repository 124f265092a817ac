//! A long read is sent in parts, so that the asker sees it get on.
//!
//! The next request starts its unfinished tasks again. So a part goes on for at least as long as it took to get back to
//! where the last one ended, or a long task on a busy node would never get further.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

const LEAST_TIME: Duration = Duration::from_secs(3);
const LEAST_BYTES: usize = 16 << 10;

pub(crate) struct Part {
    began: Instant,
    due: OnceLock<Instant>,
}

impl Part {
    pub fn begin(now: Instant) -> Self {
        Self { began: now, due: OnceLock::new() }
    }

    /// Whether to send the `bytes` that there are.
    pub fn is_due(&self, bytes: usize, now: Instant) -> bool {
        let due = || self.began + LEAST_TIME.max(2 * (now - self.began));
        bytes > LEAST_BYTES && now > *self.due.get_or_init(due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many seconds a node spends on a task of so many, which needs 20 KB of pages in each.
    fn seconds_to_serve(length: u64) -> u64 {
        let (began, mut served, mut spent) = (Instant::now(), 0, 0);
        while served < length {
            let part = Part::begin(began);
            let is_due = |&second: &u64| {
                let bytes = 20_000 * second.saturating_sub(served) as usize;
                part.is_due(bytes, began + Duration::from_secs(second))
            };
            served = (1..length).find(is_due).unwrap_or(length);
            spent += served;
        }
        spent
    }

    #[test]
    fn a_task_that_starts_again_for_each_part_takes_at_most_three_times_as_long() {
        assert_eq!(seconds_to_serve(3), 3);
        for length in 4..100 {
            assert!((length..=3 * length).contains(&seconds_to_serve(length)), "{length}");
        }
        assert!(seconds_to_serve(10) > 10, "it was sent in parts");
    }
}
