//! The time that a node gives its machines.

use std::time::{Duration, Instant};

use inquest_proto::{Boot, Now};
use inquest_roster::{Hash, Time};
use rustix::time::{ClockId, clock_gettime};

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

    /// Where the system does not name its boots, each process is taken to follow one.
    pub fn boot(&self) -> Boot {
        let name = std::fs::read("/proc/sys/kernel/random/boot_id");
        let id = name.map_or_else(|_| Hash(rand::random()), |name| Hash::of("boot", &name));
        Boot { id, began: self.wall_at_start.minus_ms(self.started.as_millis() as u64) }
    }

    /// When the steady clock shows `time`, unless that is never.
    pub fn instant(&self, time: Time) -> Option<Instant> {
        let due =
            self.started.checked_add(Duration::from_millis(time.ms_since(self.wall_at_start)))?;
        let left = due.saturating_sub(uptime());
        Instant::now().checked_add(left)
    }
}

pub(crate) fn uptime_ms() -> u64 {
    uptime().as_millis() as u64
}

/// How far a time daemon has moved the uptime ahead of the machine's oscillator. It slews the wall
/// clock and the uptime alike, so neither shows a slew against the other.
#[cfg(target_os = "linux")]
pub(crate) fn slewed_us() -> i64 {
    // The thread can be preempted between two readings, so take the quickest of a few tries.
    let clocks = [ClockId::Monotonic, ClockId::MonotonicRaw, ClockId::Monotonic];
    let tries = (0..3).map(|_| clocks.map(read));
    let [before, raw, after] = tries.min_by_key(|it| it[2] - it[0]).unwrap_or_default();
    ((before + after) / 2).as_micros() as i64 - raw.as_micros() as i64
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn slewed_us() -> i64 {
    0
}

/// Unlike an [`Instant`], this goes on while the machine is suspended, so waking is no clock step.
fn uptime() -> Duration {
    #[cfg(target_os = "linux")]
    let clock = ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    let clock = ClockId::Monotonic;
    read(clock)
}

fn read(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}
