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

/// How far ahead the cluster's time was at some real time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    pub ms: u64,
    /// Whether the cluster leapt over that time, so that it is not also a date.
    pub is_skipped: bool,
    /// The least and the most that it can be for a time that is counted back from the asker's clock.
    pub relative_ms: [u64; 2],
    /// Whether there has been a lead at any time.
    pub has_led: bool,
}

impl Shifts {
    /// Works back from a lead of `present_ms` now.
    pub fn lead_at(&self, real: Time, present_ms: i64) -> Lead {
        let is_skipped = self.shifts.iter().any(|shift| shift.skips(real));
        let lead = |ms: i64| Lead { ms: ms.try_into().unwrap_or(0), is_skipped, ..Lead::default() };
        let mut after_ms = present_ms;
        for shift in self.shifts.iter().rev() {
            let before_ms = shift.lead_before_ms(after_ms);
            let since_end_ms = real.ms_after(shift.until).saturating_add(after_ms) as f64;
            let since_start_ms = real.ms_after(shift.from).saturating_add(before_ms) as f64;
            if since_end_ms >= 0.0 {
                return lead(after_ms);
            } else if since_start_ms >= 0.0 {
                let share = since_start_ms / (since_start_ms - since_end_ms);
                let share = if shift.kind == ShiftKind::Slew { share } else { 0.0 };
                return lead((before_ms as f64 + share * shift.gained_ms as f64) as i64);
            }
            after_ms = before_ms;
        }
        lead(if self.since.ms_after(real) <= after_ms { after_ms } else { 0 })
    }

    pub fn greatest_lead_ms(&self, present_ms: i64) -> i64 {
        self.leads_before(present_ms).map(|(_, lead_ms)| lead_ms).fold(present_ms, i64::max)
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
