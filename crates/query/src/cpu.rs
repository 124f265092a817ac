//! What the system's scheduler has given this process, and what it has kept it waiting for.

use std::fs;
use std::time::Duration;

/// Sums over the process's threads.
#[derive(Clone, Copy, Default)]
pub(crate) struct CpuTimes {
    pub running: Duration,
    /// Ready to run, with no core free.
    pub waiting: Duration,
}

impl CpuTimes {
    /// Zero where the system does not say.
    pub fn now() -> Self {
        let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let times = threads.filter_map(|thread| {
            let text = fs::read_to_string(thread.path().join("schedstat")).ok()?;
            let mut fields = text.split_whitespace().map(|it| it.parse().map(Duration::from_nanos));
            Some((fields.next()?.ok()?, fields.next()?.ok()?))
        });
        times.fold(Self::default(), |sum, (running, waiting)| Self {
            running: sum.running + running,
            waiting: sum.waiting + waiting,
        })
    }

    /// How much of the `span` since `earlier` its work would have taken with nothing to wait for.
    pub fn free_time(self, earlier: Self, span: Duration) -> Duration {
        let running = self.running.saturating_sub(earlier.running);
        running.mul_f64(span.div_duration_f64(self.ready_time(earlier)).min(1.0))
    }

    /// How much of the `span` since `earlier` it had nothing to run, as far as the system says.
    pub fn idle_time(self, earlier: Self, span: Duration) -> Duration {
        if self.running.is_zero() {
            Duration::ZERO
        } else {
            span.saturating_sub(self.ready_time(earlier))
        }
    }

    fn ready_time(self, earlier: Self) -> Duration {
        self.running.saturating_sub(earlier.running) + self.waiting.saturating_sub(earlier.waiting)
    }

    /// Whether it waited for a core for half of the `span` since `earlier`, and for longer than it ran.
    pub fn was_starved(self, earlier: Self, span: Duration) -> bool {
        let waiting = self.waiting.saturating_sub(earlier.waiting);
        2 * waiting >= span && waiting > self.running.saturating_sub(earlier.running)
    }
}
