//! The time that a node writes in its log.
//!
//! A seal's time cannot be skewed by `f` liars, and is a little old when a node hears of it. So
//! the last seal's time plus the time elapsed since is a floor under the true time. The machine's
//! wall clock only fills in how old the seal was, so a wrong one moves log time very little.

use std::collections::VecDeque;

use inquest_roster::Time;
use itertools::Itertools;

use crate::Now;

/// How far the wall clock may lie above the floor and still be believed.
pub const WALL_LEAD_MS: u64 = 3_000;
/// How far above the floor a node dates its own records, at most. Peers take that without waiting.
const DATE_LEAD_MS: u64 = 500;

/// While seals come, the floor sinks by a millisecond in this many, in case the monotonic clock runs fast.
const DRIFT_PERIOD_MS: u64 = 5_000;
/// And by one in this many while it is above both the seals and the wall clock, as when the
/// cluster's time is ahead and slews back.
const SLEW_PERIOD_MS: u64 = 5;
/// For this long after its log was ahead of a seal, the floor sinks whatever the wall clock says.
const AHEAD_MS: u64 = 60_000;
/// Seals that slew back lose a millisecond in this many.
const SEAL_SLEW_PERIOD_MS: u64 = 10;
/// The pace of the seals is judged by so many of the last, which lie at least this far apart.
const PACE_SEALS: usize = 16;
const PACE_STEP_MS: u64 = 500;

/// A seal that comes this soon after the one before cannot be much older than that.
const PROMPT_SEAL_MS: u64 = 5_000;
/// If seals stay slow for this long, it is better to date records early than to record nothing.
const MAX_DOUBT_MS: u64 = 60_000;

/// A node that has not run for this long was paused, and the seals may have lost more than [`DATE_LEAD_MS`].
const PAUSE_MS: u64 = DATE_LEAD_MS * SEAL_SLEW_PERIOD_MS;
/// How long it then waits for a seal. Its peers wait longer for it, if they were paused too.
const WAKING_MS: u64 = 2_000;
/// A seal that it hears this soon after it wakes may have lain in the socket.
const BACKLOG_MS: u64 = 500;
/// A seal that is late looks like a cluster that has begun to slew. Alone, it counts as this much time of that.
const ONE_SEAL_MS: u64 = 1_000;

#[derive(Clone, Debug, Default)]
pub struct Clock {
    /// A floor, and the steady time then.
    anchor: Option<(Time, Time)>,
    /// When the first seal was heard, and when the last.
    heard: Option<(Time, Time)>,
    /// The time of the last.
    last_seal: Time,
    is_set: bool,
    /// The times of recent seals, each with the steady time at which it was heard.
    recent: VecDeque<(Time, Time)>,
    /// Whether those slew back. They are then taken to go on so until they meet the wall clock.
    is_slewing: bool,
    /// Until then, on the steady clock, the wall clock is known to be ahead of the cluster's time.
    ahead_until: Time,
    /// When the node last ran.
    awake: Time,
    waits_until: Option<Time>,
}

impl Clock {
    /// Comes first whenever the node runs.
    pub(crate) fn wake(&mut self, now: Now) {
        let gap_ms = now.steady.ms_since(std::mem::replace(&mut self.awake, now.steady));
        self.waits_until.take_if(|until| *until <= now.steady);
        if gap_ms > PAUSE_MS
            && self.floor(now).is_some_and(|floor| floor.ms_since(now.wall) > DATE_LEAD_MS)
        {
            self.waits_until = Some(now.steady.plus_ms(WAKING_MS));
        }
    }

    /// Until when, on the steady clock, nothing is to be dated unless a new seal comes. A node that wakes
    /// with its wall clock behind cannot tell how far the cluster's time has slewed meanwhile.
    pub(crate) fn waits_until(&self) -> Option<Time> {
        self.waits_until
    }

    pub(crate) fn observe_seal(&mut self, now: Now, seal_time: Time) {
        let mut may_have_slewed = self.is_slewing || now.steady < self.ahead_until;
        if let Some(((anchor, heard), until)) = self.anchor.zip(self.waits_until) {
            let elapsed_ms = now.steady.ms_since(heard);
            let slowest = anchor.plus_ms(elapsed_ms - elapsed_ms / SEAL_SLEW_PERIOD_MS);
            let is_low = self.floor(now).is_some_and(|it| it.ms_since(seal_time) > DATE_LEAD_MS);
            let is_backlog = is_low && until.ms_since(now.steady) > WAKING_MS - BACKLOG_MS;
            if is_backlog || slowest.ms_since(seal_time) > WALL_LEAD_MS {
                // It has lain in the socket.
                return;
            }
            self.waits_until = None;
            may_have_slewed |= is_low;
        }
        let least = self.heard.filter(|_| !may_have_slewed).map_or(seal_time, |(_, heard)| {
            let elapsed_ms = now.steady.ms_since(heard);
            self.last_seal.plus_ms(elapsed_ms - elapsed_ms.min(ONE_SEAL_MS) / SEAL_SLEW_PERIOD_MS)
        });
        self.last_seal = seal_time;
        let is_prompt = self.heard.is_some_and(|(first, last)| {
            now.steady.ms_since(last) <= PROMPT_SEAL_MS || now.steady.ms_since(first) > MAX_DOUBT_MS
        });
        self.heard = Some((self.heard.map_or(now.steady, |(first, _)| first), now.steady));
        self.follow(now, seal_time, least);
        self.judge_pace(now, seal_time);
        self.is_set |= is_prompt || now.wall <= self.upper_bound(now);
    }

    /// A seal is dated after the blocks that it covers were closed, however late it arrives. So one
    /// that is earlier than the end of this node's log shows that the node runs ahead.
    pub(crate) fn observe_own_row(&mut self, now: Now, closed: Time, seal_time: Time) {
        if closed.ms_since(seal_time) > DATE_LEAD_MS {
            self.ahead_until = now.steady.plus_ms(AHEAD_MS);
        }
    }

    /// Each pair of seals has a vote, so a few that came late change nothing.
    fn judge_pace(&mut self, now: Now, seal_time: Time) {
        if self.recent.back().is_some_and(|&(_, last)| now.steady.ms_since(last) < PACE_STEP_MS) {
            return;
        }
        if self.recent.len() == PACE_SEALS {
            self.recent.pop_front();
        }
        self.recent.push_back((seal_time, now.steady));
        let votes = self.recent.iter().tuple_combinations().map(|(earlier, later)| {
            let (sealed_ms, steady_ms) = (later.0.ms_since(earlier.0), later.1.ms_since(earlier.1));
            if sealed_ms < steady_ms - steady_ms / SEAL_SLEW_PERIOD_MS / 2 { 1 } else { -1 }
        });
        self.is_slewing = votes.sum::<i32>() > 1;
    }

    /// False while every seal may have been old when it came, and the wall clock says so. A seal
    /// keeps the time of its first proposal, however many rounds it then takes.
    pub(crate) fn is_set(&self) -> bool {
        self.is_set
    }

    /// The floor does not sink below the `least` that the seal before says.
    fn follow(&mut self, now: Now, seal_time: Time, least: Time) {
        let Some((floor, (_, heard))) = self.floor(now).zip(self.anchor) else {
            self.anchor = Some((seal_time, now.steady));
            return;
        };
        let wall = if now.steady < self.ahead_until { now.wall.min(seal_time) } else { now.wall };
        if seal_time > floor || wall < floor {
            let lowest = floor.minus_ms(now.steady.ms_since(heard) / SLEW_PERIOD_MS);
            let lowest = lowest.max(least.min(floor));
            self.anchor = Some((seal_time.max(lowest).max(wall.min(floor)), now.steady));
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
        let drift_ms = self.heard?.1.min(now.steady).ms_since(heard) / DRIFT_PERIOD_MS;
        let slew_ms = if self.is_slewing { elapsed_ms / SEAL_SLEW_PERIOD_MS } else { 0 };
        let counted = seal_time.plus_ms(elapsed_ms - drift_ms);
        Some(now.wall.clamp(counted.minus_ms(slew_ms), counted))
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

    /// The wall clock is `lag_ms` behind the first seal.
    fn behind(steady_ms: u64, lag_ms: u64) -> Now {
        at(steady_ms, SEALED.minus_ms(lag_ms).plus_ms(steady_ms))
    }

    /// Seals that gain `pace_ms` a second, and take a while to arrive.
    fn after_seals(pace_ms: u64, lag_ms: u64) -> Clock {
        let mut clock = Clock::default();
        for (second, delay_ms) in (0..).zip([20, 90, 10, 700, 40, 120, 30, 60, 900, 20]) {
            let now = behind(second * 1_000 + delay_ms, lag_ms);
            clock.observe_seal(now, SEALED.plus_ms(second * pace_ms));
        }
        clock
    }

    #[test]
    fn without_seals_it_keeps_the_pace_of_the_last() {
        for pace_ms in [900, 1_000] {
            let read = after_seals(pace_ms, HOUR_MS).read(behind(HOUR_MS, HOUR_MS));
            let error_ms = read.0.abs_diff(SEALED.plus_ms(3_600 * pace_ms).0);
            assert!(error_ms < 200, "{error_ms} ms at a pace of {pace_ms}");
        }
    }

    #[test]
    fn without_seals_it_stops_slewing_at_the_wall_clock() {
        let now = behind(HOUR_MS, 60_000);
        assert_eq!(after_seals(900, 60_000).read(now), now.wall);
    }

    #[test]
    fn a_day_without_seals_costs_a_right_clock_no_time() {
        let now = behind(24 * HOUR_MS, 0);
        assert_eq!(after_seals(1_000, 0).read(now), now.wall);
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
    fn the_seals_that_lay_in_the_socket_do_not_set_a_slow_clock_back() {
        for pause_ms in [1_500, 4_500, 8_700, 30_900] {
            let (mut clock, woke) = (after_seals(1_000, 3_000), 9_020 + pause_ms);
            clock.awake = Time(9_020);
            for sealed in (10_000..woke + 2_000).step_by(1_000) {
                let now = behind(woke.max(sealed + 20), 3_000);
                clock.wake(now);
                clock.observe_seal(now, SEALED.plus_ms(sealed));
                let early_ms = SEALED.plus_ms(now.steady.0).ms_since(clock.read(now));
                assert!(early_ms <= 150, "{early_ms} ms after a pause of {pause_ms}");
            }
            assert_eq!(clock.waits_until(), None);
        }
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
