//! Makes replays rest while their node is overdue on a machine that has too little CPU.
//!
//! A low priority should see to that. But on some virtual machines it has no effect, and replays go on
//! taking two fifths of the cores. An overdue node spoils others' answers, while a replay can catch up.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// A machine's nodes are overdue in turns, and one that stopped resting at once would be so again.
const WARY: Duration = Duration::from_secs(30);
/// So a liar that makes this node overdue can slow its replays by a factor of four at most.
const REST_PER_WORK: u32 = 3;
/// The thread has requests to answer too.
const MAX_REST: Duration = Duration::from_millis(250);

/// What a thread spent on some work.
#[derive(Clone, Copy)]
pub(crate) struct Effort {
    elapsed: Duration,
    on_core: Duration,
}

impl Effort {
    pub fn of(work: impl FnOnce()) -> Self {
        let on_core =
            || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (began, before) = (Instant::now(), on_core());
        work();
        Self { elapsed: began.elapsed(), on_core: on_core().saturating_sub(before) }
    }
}

#[derive(Default)]
pub(crate) struct Respite {
    wary_until: Option<Instant>,
}

impl Respite {
    /// How long to rest after `effort`.
    pub fn after(&mut self, now: Instant, is_overdue: bool, effort: Effort) -> Duration {
        if is_overdue {
            self.wary_until = Some(now + WARY);
        }
        let is_starved = effort.elapsed > 2 * effort.on_core;
        if is_starved && self.wary_until.is_some_and(|until| now < until) {
            (REST_PER_WORK * effort.elapsed).min(MAX_REST)
        } else {
            Duration::ZERO
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replays_rest_only_when_starved_and_lately_overdue_and_never_for_long() {
        let (start, mut respite, ms) = (Instant::now(), Respite::default(), Duration::from_millis);
        let mut rest_ms = |at_ms, is_overdue, elapsed_ms| {
            let effort = Effort { elapsed: ms(elapsed_ms), on_core: ms(5) };
            respite.after(start + ms(at_ms), is_overdue, effort).as_millis()
        };
        assert_eq!(rest_ms(0, false, 40), 0);
        assert_eq!(rest_ms(1_000, true, 6), 0);
        assert_eq!(rest_ms(2_000, true, 40), 120);
        assert_eq!(rest_ms(31_000, false, 5_000), 250);
        assert_eq!(rest_ms(32_000, false, 40), 0);
    }
}
