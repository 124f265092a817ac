//! The time that a node writes in its log.
//!
//! A seal's time cannot be skewed by `f` liars, and is a little old when a node hears of it. So
//! the last seal's time plus the time elapsed since is a floor under the true time. The machine's
//! wall clock only fills in how old the seal was, so a wrong one moves log time very little.

use inquest_roster::Time;

use crate::Now;

/// How far the wall clock may lie above the floor and still be believed.
pub const WALL_LEAD_MS: u64 = 3_000;
/// How far above the floor a node dates its own records, at most. Peers take that without waiting.
const DATE_LEAD_MS: u64 = 500;

/// The floor sinks by a millisecond in this many, in case the monotonic clock runs fast.
const DRIFT_PERIOD_MS: u64 = 5_000;
/// And by one in this many while it is above both the seals and the wall clock, as when the
/// cluster's time is ahead and slews back.
const SLEW_PERIOD_MS: u64 = 5;

/// A seal that comes this soon after the one before cannot be much older than that.
const PROMPT_SEAL_MS: u64 = 5_000;
/// If seals stay slow for this long, it is better to date records early than to record nothing.
const MAX_DOUBT_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    /// A floor, and the steady time then.
    anchor: Option<(Time, Time)>,
    /// When the first seal was heard, and when the last.
    heard: Option<(Time, Time)>,
    is_set: bool,
}

impl Clock {
    pub(crate) fn observe_seal(&mut self, now: Now, seal_time: Time) {
        self.follow(now, seal_time);
        let is_prompt = self.heard.is_some_and(|(first, last)| {
            now.steady.ms_since(last) <= PROMPT_SEAL_MS || now.steady.ms_since(first) > MAX_DOUBT_MS
        });
        self.is_set |= is_prompt || now.wall <= self.upper_bound(now);
        self.heard = Some((self.heard.map_or(now.steady, |(first, _)| first), now.steady));
    }

    /// False while every seal may have been old when it came, and the wall clock says so. A seal
    /// keeps the time of its first proposal, however many rounds it then takes.
    pub(crate) fn is_set(&self) -> bool {
        self.is_set
    }

    fn follow(&mut self, now: Now, seal_time: Time) {
        let Some((floor, (_, heard))) = self.floor(now).zip(self.anchor) else {
            self.anchor = Some((seal_time, now.steady));
            return;
        };
        if seal_time > floor || now.wall < floor {
            let lowest = floor.minus_ms(now.steady.ms_since(heard) / SLEW_PERIOD_MS);
            self.anchor = Some((seal_time.max(lowest).max(now.wall.min(floor)), now.steady));
        }
    }

    /// May step back. The recorder never dates a record before the last one.
    pub fn read(&self, now: Now) -> Time {
        let latest = self.floor(now).map_or(now.wall, |floor| floor.plus_ms(DATE_LEAD_MS));
        self.upper_bound(now).min(latest)
    }

    /// The latest that the true time can well be. This is above [`Clock::read`] if the wall clock is
    /// fast, or if every seal has been slow to arrive, and the node cannot tell which.
    pub fn upper_bound(&self, now: Now) -> Time {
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
        let wall = SEALED.plus_ms(1_300);
        assert_eq!(after_one_seal().read(at(1_000, wall)), wall);
    }

    #[test]
    fn a_wall_clock_that_is_seconds_fast_dates_records_half_a_second_ahead() {
        let now = at(1_000, SEALED.plus_ms(3_500));
        assert_eq!(after_one_seal().read(now), SEALED.plus_ms(1_500));
        assert_eq!(after_one_seal().upper_bound(now), now.wall);
    }

    #[test]
    fn it_follows_seals_that_slew_back_toward_the_wall_clock() {
        let mut clock = after_one_seal();
        for second in 1..=600 {
            let now = at(second * 1_000, SEALED.minus_ms(HOUR_MS).plus_ms(second * 1_000));
            clock.observe_seal(now, SEALED.plus_ms(second * 900));
            assert_eq!(clock.read(now), SEALED.plus_ms(second * 900));
        }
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
        clock.observe_seal(at(4_000, SEALED.plus_ms(4_000)), SEALED.plus_ms(1_000));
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
