//! The time that a node gives its machines.

use std::time::{Duration, Instant};

use inquest_proto::Now;
use inquest_roster::Time;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    started: Duration,
    wall_at_start: Time,
}

impl Clock {
    pub fn new() -> Self {
        Self { wall_at_start: Time::now(), started: uptime() }
    }

    pub fn now(&self) -> Now {
        let elapsed_ms = (uptime() - self.started).as_millis() as u64;
        Now { steady: self.wall_at_start.plus_ms(elapsed_ms), wall: Time::now() }
    }

    /// When the steady clock shows `time`, unless that is never.
    pub fn instant(&self, time: Time) -> Option<Instant> {
        let due =
            self.started.checked_add(Duration::from_millis(time.ms_since(self.wall_at_start)))?;
        let left = due.saturating_sub(uptime());
        Instant::now().checked_add(left)
    }
}

/// Unlike an [`Instant`], this goes on while the machine is suspended, so waking is no clock step.
fn uptime() -> Duration {
    use rustix::time::{ClockId, clock_gettime};
    #[cfg(target_os = "linux")]
    let time = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let time = clock_gettime(ClockId::Monotonic);
    Duration::try_from(time).unwrap_or_default()
}
