//! The cluster's time: the median of the notaries' clocks.
//!
//! A notary judges a proposed time by this median and not by its own clock, so one whose clock is
//! an hour off still votes, and a minority of wrong or lying clocks cannot move a seal's time.
//!
//! Time that has been sealed cannot be taken back. So a notary's clock is not the machine's wall
//! clock, but slews toward it: a step on every machine at once moves the cluster's time by a tenth
//! of the time for which it lasts. The wall clock is taken as it is only after a reboot, or once a
//! quorum's wall clocks have stayed ahead for a minute, and then only if the rest of the fleet does
//! not vouch against it.

use std::collections::BTreeMap;

use inquest_roster::{NodeId, Time};

use crate::committee::Committee;

/// Both of the machine's clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// Never steps.
    pub steady: Time,
    /// May be wrong, and may step.
    pub wall: Time,
}

pub(crate) struct Clocks {
    own: Reading,
    /// When `own` was last slewed, on the steady clock.
    slewed: Time,
    others: BTreeMap<NodeId, Reading>,
    /// When this notary next says that its wall clock has stepped ahead, if it stays there.
    tell_step_at: Option<Time>,
    /// When to tell it without that hold, if the notaries' clocks stay apart and nothing is sealed.
    rejoin_at: Option<Time>,
    /// The wall clocks that are said to have stayed ahead, this notary's included.
    steps: BTreeMap<NodeId, Reading>,
    /// The time that most nodes vouch for, and until when it counts in place of a later wall clock.
    limit: Option<(Reading, Time)>,
}

/// What a clock said, and the steady time then.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub clock: Time,
    pub at: Time,
}

/// A slower reply says too little about when the clock was read.
const MAX_ROUND_TRIP_MS: u64 = 1_000;
/// A notary's clock gains or loses a millisecond in this many, at most.
const SLEW_PERIOD_MS: u64 = 10;
/// Of a pause, only this much counts: the wall clock may have stepped at its very end.
const MAX_UNSEEN_MS: u64 = 2_000;
/// A notary keeps its clock this near the median, so that wrong ones cannot add up to a majority.
const MAX_OFFSET_MS: u64 = 1_000;
/// No leader can date a seal this far ahead of a correct clock.
const MAX_SEAL_LEAD_MS: u64 = 10_000;
/// How long a wall clock must stay ahead. Slewing makes up a step of 6 s in that time.
const HOLD_MS: u64 = 60_000;
/// The same for a step that is found at a start, and so has stood for some time already.
const HOLD_AT_START_MS: u64 = 20_000;
/// The same while some correct notaries have made the step, and nothing is sealed.
const HOLD_APART_MS: u64 = 2_000;
/// A step is told this often, and counts for three times as long.
const TELL_STEP_MS: u64 = 2_000;
/// A smaller step is left to slewing.
pub(crate) const MIN_STEP_MS: u64 = 3_000;
/// An outage of this length is believed, however short the retention.
const MIN_OUTAGE_LIMIT_MS: u64 = 14 * 86_400_000;

impl Clocks {
    /// After a reboot nothing tells an outage from a clock that is ahead, so the wall clock is believed
    /// unless that would put all history past retention.
    pub fn start(now: Now, last_seal: Option<Time>, retention_ms: u64) -> Self {
        let limit_ms = retention_ms.max(MIN_OUTAGE_LIMIT_MS);
        let clock = match last_seal {
            Some(sealed) if now.wall < sealed || now.wall.ms_since(sealed) > limit_ms => sealed,
            _ => now.wall,
        };
        Self {
            own: Reading { clock, at: now.steady },
            slewed: now.steady,
            others: BTreeMap::new(),
            tell_step_at: Some(now.steady.plus_ms(HOLD_AT_START_MS)),
            rejoin_at: None,
            steps: BTreeMap::new(),
            limit: None,
        }
    }

    /// Takes what an earlier run's clock would read by now. A wall clock that has been stepped ahead
    /// since is then not taken for an outage, and one that is behind counts only as far as that run
    /// could have slewed toward it.
    pub fn continue_from(&mut self, continued: Time, last_seal: Time, now: Now) {
        let slewed = continued.minus_ms(continued.ms_since(last_seal) / SLEW_PERIOD_MS);
        self.set(self.own(now).max(slewed), now);
        self.set_back_to(continued, last_seal, now);
    }

    pub fn set_back_to(&mut self, latest: Time, last_seal: Time, now: Now) {
        self.set(self.own(now).min(latest.max(last_seal)), now);
    }

    pub fn own(&self, now: Now) -> Time {
        self.own.advanced_to(now)
    }

    /// Moves this notary's clock toward the wall clock, as far as the time since the last call allows.
    pub fn slew(&mut self, now: Now) {
        self.slewed = self.slewed.max(now.steady.minus_ms(MAX_UNSEEN_MS));
        let step_ms = now.steady.ms_since(self.slewed) / SLEW_PERIOD_MS;
        self.slewed = self.slewed.plus_ms(step_ms * SLEW_PERIOD_MS);
        let wall = self.limited_wall(now);
        self.set(within(wall, self.own(now), step_ms), now);
        let is_ahead = self.is_wall_ahead(Now { wall, ..now });
        self.tell_step_at =
            is_ahead.then(|| self.tell_step_at.unwrap_or(now.steady.plus_ms(HOLD_MS)));
    }

    pub fn is_slewing(&self, now: Now) -> bool {
        now.wall.0.abs_diff(self.own(now).0) > MAX_OFFSET_MS
    }

    pub fn is_wall_ahead(&self, now: Now) -> bool {
        now.wall.ms_since(self.own(now)) > MIN_STEP_MS
    }

    /// For a while, the wall clock is taken to read no later than a clock that reads this now.
    pub fn limit(&mut self, clock: Option<Time>, for_ms: u64, now: Now) {
        let until = now.steady.plus_ms(for_ms);
        self.limit = clock.map(|clock| (Reading { clock, at: now.steady }, until));
    }

    /// The wall clock, whenever it is time to say that it has stayed ahead.
    pub fn held_step(&mut self, now: Now) -> Option<Time> {
        let at = self.tell_step_at.as_mut().filter(|at| **at <= now.steady)?;
        *at = now.steady.plus_ms(TELL_STEP_MS);
        Some(self.limited_wall(now))
    }

    /// Liars can give each of two groups of clocks a median of its own, and then neither seals. So a
    /// notary that is behind its wall clock, and behind a correct notary too, soon tells that step.
    pub fn review_apart(&mut self, committee: &Committee, now: Now) {
        let read = committee.notaries.iter().filter_map(|notary| self.others.get(notary));
        let is_ahead = |it: &&Reading| it.advanced_to(now).ms_since(self.own(now)) > MIN_STEP_MS;
        let is_apart = self.tell_step_at.is_some()
            && read.clone().count() + 1 >= committee.quorum
            && read.filter(is_ahead).count() > committee.max_liars;
        if self.rejoin_at.take_if(|at| is_apart && *at <= now.steady).is_some() {
            self.tell_step_at = Some(now.steady);
        }
        self.rejoin_at =
            is_apart.then(|| self.rejoin_at.unwrap_or(now.steady.plus_ms(HOLD_APART_MS)));
    }

    /// Meanwhile no old reading may count.
    pub fn is_apart(&self) -> bool {
        self.rejoin_at.is_some()
    }

    /// Follows the steps as far as a quorum has gone, so liars and a minority of wrong clocks
    /// cannot. A notary whose clock is there already has no step to tell, and counts by that clock.
    /// Returns whether it did, and then all readings are old.
    pub fn hear_step(&mut self, from: NodeId, wall: Time, committee: &Committee, now: Now) -> bool {
        self.steps.insert(from, Reading { clock: wall, at: now.steady });
        self.steps.retain(|&notary, step| {
            committee.seats(notary) && now.steady.ms_since(step.at) <= 3 * TELL_STEP_MS
        });
        let told = committee.notaries.iter();
        let told = told.filter_map(|notary| self.steps.get(notary).or(self.others.get(notary)));
        let mut walls: Vec<_> = told.map(|reading| reading.advanced_to(now)).collect();
        walls.sort_unstable_by(|a, b| b.cmp(a));
        let agreed = walls.get(committee.quorum - 1);
        let Some(&wall) = agreed.filter(|it| it.ms_since(self.own(now)) > MIN_STEP_MS) else {
            return false;
        };
        self.set(wall, now);
        self.others.clear();
        true
    }

    pub fn read(&mut self, notary: NodeId, clock: Time, asked: Time, now: Now) {
        let round_trip_ms = now.steady.ms_since(asked);
        if round_trip_ms <= MAX_ROUND_TRIP_MS {
            let at = now.steady.minus_ms(round_trip_ms / 2);
            self.others.insert(notary, Reading { clock, at });
        }
    }

    pub fn has_read(&self, notary: NodeId) -> bool {
        self.others.contains_key(&notary)
    }

    /// Brings this notary's clock near the median, once liars cannot be half of the readings.
    pub fn keep_near_median(&mut self, committee: &Committee, now: Now) {
        let read = committee.notaries.iter().filter(|&&notary| self.has_read(notary));
        if read.count() + 1 >= committee.quorum {
            let median = self.median(&committee.notaries, now);
            self.set(within(self.own(now), median, MAX_OFFSET_MS), now);
        }
    }

    /// A seal from the future shows that the cluster's time has jumped, and all readings are old.
    pub fn observe_seal(&mut self, sealed: Time, now: Now) {
        self.rejoin_at = None;
        if sealed.ms_since(self.own(now)) > MAX_SEAL_LEAD_MS {
            self.set(sealed, now);
            self.others.clear();
        }
    }

    pub fn median(&self, notaries: &[NodeId], now: Now) -> Time {
        let others = notaries.iter().filter_map(|notary| self.others.get(notary));
        let mut clocks: Vec<_> = others.chain([&self.own]).map(|it| it.advanced_to(now)).collect();
        let middle = (clocks.len() - 1) / 2;
        *clocks.select_nth_unstable(middle).1
    }

    fn limited_wall(&self, now: Now) -> Time {
        let limit = self.limit.filter(|&(_, until)| now.steady < until);
        limit.map_or(now.wall, |(limit, _)| now.wall.min(limit.advanced_to(now)))
    }

    fn set(&mut self, clock: Time, now: Now) {
        self.own = Reading { clock, at: now.steady };
    }
}

impl Reading {
    pub fn advanced_to(self, now: Now) -> Time {
        self.clock.plus_ms(now.steady.ms_since(self.at))
    }
}

/// The time nearest to `wanted` that is at most `reach_ms` from `centre`.
fn within(wanted: Time, centre: Time, reach_ms: u64) -> Time {
    wanted.clamp(centre.minus_ms(reach_ms), centre.plus_ms(reach_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_at_the_end_of_a_long_pause_moves_the_clock_little() {
        let mut clocks = Clocks::start(Now { steady: Time(0), wall: Time(0) }, None, 0);
        let woken = Now { steady: Time(600_000), wall: Time(3_600_000) };
        clocks.slew(woken);
        assert_eq!(clocks.own(woken), Time(600_200));
    }
}
