//! The time that a node writes in its log.
//!
//! A seal's time cannot be skewed by `f` liars, and is a little old when a node hears of it. So
//! the last seal's time plus the time elapsed since is a floor under the true time. The machine's
//! wall clock is used while it lies just above that floor, and the floor itself otherwise.

use inquest_roster::Time;

use crate::Now;

/// How far the wall clock may lie above the floor and still be believed.
pub const WALL_LEAD_MS: u64 = 3_000;

/// The floor sinks by a millisecond in this many, in case the monotonic clock runs fast.
const DRIFT_PERIOD_MS: u64 = 5_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    /// The seal that gives the highest floor, and when it was heard on the steady clock.
    anchor: Option<(Time, Time)>,
}

impl Clock {
    pub(crate) fn observe_seal(&mut self, now: Now, seal_time: Time) {
        if self.floor(now).is_none_or(|floor| seal_time > floor) {
            self.anchor = Some((seal_time, now.steady));
        }
    }

    /// May step back. The recorder never dates a record before the last one.
    pub fn read(&self, now: Now) -> Time {
        match self.floor(now) {
            Some(floor) if !(floor..=floor.plus_ms(WALL_LEAD_MS)).contains(&now.wall) => floor,
            _ => now.wall,
        }
    }

    fn floor(&self, now: Now) -> Option<Time> {
        let (seal_time, heard) = self.anchor?;
        let elapsed_ms = now.steady.ms_since(heard);
        Some(seal_time.plus_ms(elapsed_ms - elapsed_ms / DRIFT_PERIOD_MS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;
    const SEALED: Time = Time(10 * HOUR_MS);

    fn at(steady_ms: u64, wall: Time) -> Now {
        Now { steady: Time(steady_ms), wall }
    }

    fn after_one_seal() -> Clock {
        let mut clock = Clock::default();
        clock.observe_seal(at(0, Time(0)), SEALED);
        clock
    }

    #[test]
    fn a_plausible_wall_clock_is_used_as_it_is() {
        let wall = SEALED.plus_ms(1_700);
        assert_eq!(after_one_seal().read(at(1_000, wall)), wall);
    }

    #[test]
    fn a_wall_clock_that_is_an_hour_off_is_ignored() {
        for wall in [SEALED.plus_ms(HOUR_MS), SEALED.minus_ms(HOUR_MS)] {
            assert_eq!(after_one_seal().read(at(1_000, wall)), SEALED.plus_ms(1_000));
        }
    }

    #[test]
    fn a_seal_that_arrives_late_does_not_lower_the_floor() {
        let mut clock = after_one_seal();
        clock.observe_seal(at(4_000, Time(0)), SEALED.plus_ms(1_000));
        assert_eq!(clock.read(at(4_000, Time(0))), SEALED.plus_ms(4_000));
    }

    #[test]
    fn seals_rein_in_a_monotonic_clock_that_runs_fast() {
        let mut clock = after_one_seal();
        for hour in 1..=24 {
            let (truth, now) =
                (SEALED.plus_ms(hour * HOUR_MS), at(hour * (HOUR_MS + 360), Time(0)));
            clock.observe_seal(now, truth);
            assert_eq!(clock.read(now), truth);
        }
    }
}
