//! A node's word on how the cluster's time has moved against real time.

use inquest_roster::Time;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shifts {
    /// The node knows nothing of earlier dates.
    pub since: Time,
    /// The oldest first.
    pub shifts: Vec<Shift>,
    /// What it would date a record now, unless it has yet to hear a seal.
    pub date: Option<Time>,
    /// How far its last date was ahead of its own wall clock.
    pub lead_ms: i64,
}

/// A span of dates that took more or less real time than it shows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shift {
    pub from: Time,
    pub until: Time,
    /// The span, less the time that passed.
    pub gained_ms: i64,
    pub kind: ShiftKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShiftKind {
    Slew,
    /// No record has a date in the span.
    Leap,
    /// Likewise, and nothing has measured how long it took.
    Reboot {
        lead_before_ms: i64,
    },
}

/// How far ahead the cluster's time was at some real time, or how far behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    pub ms: u64,
    /// Whether the cluster leapt over that time, so that it is not also a date.
    pub is_skipped: bool,
    /// The least and the most that it can be for a time that is counted back from the asker's clock.
    pub relative_ms: [u64; 2],
    /// Whether there has been a lead or a lag at any time.
    pub has_led: bool,
    /// The least and the most by which it was behind. A gateway sends this apart, to those who ask for it.
    #[serde(skip)]
    pub lag_ms: [u64; 2],
}

impl Shifts {
    /// Works back from a lead of `present_ms` now.
    pub fn lead_at(&self, real: Time, present_ms: i64) -> Lead {
        let is_skipped = self.shifts.iter().any(|shift| shift.skips(real));
        let ms = self.offset_at(real, present_ms);
        // A machine that was frozen also seems to have been behind before. So only what it has seen lost counts.
        let earlier = self.leads_before(present_ms);
        let earlier =
            earlier.skip_while(|(shift, ms)| real.ms_after(shift.from).saturating_add(*ms) < 0);
        let peak_ms = earlier.take_while(|(shift, _)| !shift.is_reboot()).map(|(_, ms)| ms).max();
        let lag_ms = peak_ms.map_or(0, |peak_ms| peak_ms.min(0).saturating_sub(ms));
        let [ms, lag_ms] = [ms, lag_ms].map(|ms| ms.try_into().unwrap_or(0));
        Lead { ms, is_skipped, lag_ms: [lag_ms; 2], ..Lead::default() }
    }

    fn offset_at(&self, real: Time, present_ms: i64) -> i64 {
        let mut after_ms = present_ms;
        for shift in self.shifts.iter().rev() {
            let before_ms = shift.lead_before_ms(after_ms);
            let since_end_ms = real.ms_after(shift.until).saturating_add(after_ms) as f64;
            let since_start_ms = real.ms_after(shift.from).saturating_add(before_ms) as f64;
            if since_end_ms >= 0.0 {
                return after_ms;
            } else if since_start_ms >= 0.0 {
                let share = since_start_ms / (since_start_ms - since_end_ms);
                let share = if shift.kind == ShiftKind::Slew { share } else { 0.0 };
                return (before_ms as f64 + share * shift.gained_ms as f64) as i64;
            }
            after_ms = before_ms;
        }
        if self.since.ms_after(real) <= after_ms { after_ms } else { 0 }
    }

    pub fn greatest_lead_ms(&self, present_ms: i64) -> i64 {
        self.leads_before(present_ms).map(|(_, lead_ms)| lead_ms).fold(present_ms, i64::max)
    }

    /// No [`Lead::lag_ms`] is greater.
    pub fn greatest_lag_ms(&self, present_ms: i64) -> i64 {
        let (mut lowest_ms, mut greatest_ms) = (present_ms, 0);
        for (shift, before_ms) in self.leads_before(present_ms) {
            lowest_ms = if shift.is_reboot() { before_ms } else { lowest_ms.min(before_ms) };
            greatest_ms = before_ms.min(0).saturating_sub(lowest_ms).max(greatest_ms);
        }
        greatest_ms
    }

    /// The lead just before the cluster leapt over a time, if it did.
    pub fn lead_before_skipping(&self, real: Time, present_ms: i64) -> Option<i64> {
        self.leads_before(present_ms).find(|(shift, _)| shift.skips(real)).map(|(_, ms)| ms)
    }

    /// The latest first.
    fn leads_before(&self, present_ms: i64) -> impl Iterator<Item = (&Shift, i64)> {
        self.shifts.iter().rev().scan(present_ms, |lead_ms, shift| {
            *lead_ms = shift.lead_before_ms(*lead_ms);
            Some((shift, *lead_ms))
        })
    }
}

impl Shift {
    fn is_reboot(&self) -> bool {
        matches!(self.kind, ShiftKind::Reboot { .. })
    }

    fn skips(&self, time: Time) -> bool {
        self.kind != ShiftKind::Slew && self.from < time && time < self.until
    }

    /// A reboot is taken to have caused as much of the lead after it as it can.
    fn lead_before_ms(&self, after_ms: i64) -> i64 {
        match self.kind {
            ShiftKind::Reboot { lead_before_ms } => {
                after_ms.saturating_sub(self.until.ms_after(self.from)).max(lead_before_ms)
            }
            ShiftKind::Slew | ShiftKind::Leap => after_ms.saturating_sub(self.gained_ms),
        }
    }
}
