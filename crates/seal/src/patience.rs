//! How much longer than usual a round may take, once the usual time has proved too short.
//!
//! After a stall, reports are large and late, and the machines are busy. That passes within a few seals,
//! so the time for it is halved with each. A liar that uses it all up leaves less of it for the next seal.
//!
//! But if leader after leader runs out of time, the machines are slow. To replace each one again would cost
//! more than the seal itself, so that time stays until seals are punctual.

use inquest_check::seal::Row;

use crate::intervals::Intervals;

/// This many in a row may be liars. Of three, one is almost surely correct.
const SUSPECT_LEADERS: u32 = 2;
const STEP_MS: u64 = 1_000;
const MAX_ALLOWANCE_MS: u64 = 8_000;
/// On slow machines, each punctual seal takes back this share.
const DECAY: u64 = 16;

#[derive(Default)]
pub(crate) struct Patience {
    /// The leaders that were up and have failed, since the last punctual seal.
    failed: u32,
    are_machines_slow: bool,
    pub allowance_ms: u64,
}

impl Patience {
    /// The horizon is `lag_ms` behind. Within its bound, no leader gets more time for that.
    pub fn round_begins(&mut self, lag_ms: u64, intervals: Intervals) {
        let stall_ms = lag_ms.saturating_sub(Row::LATE_MS).min(intervals.backlog_ms());
        self.allowance_ms = self.allowance_ms.max(stall_ms);
    }

    pub fn leader_ran_out_of_time(&mut self) {
        self.failed = self.failed.saturating_add(1);
        if self.failed > SUSPECT_LEADERS {
            self.are_machines_slow = true;
            self.allowance_ms = (self.allowance_ms + STEP_MS).min(MAX_ALLOWANCE_MS);
        }
    }

    pub fn sealed(&mut self, is_punctual: bool) {
        if is_punctual {
            self.failed = 0;
        }
        if !self.are_machines_slow {
            self.allowance_ms /= 2;
        } else if is_punctual {
            self.allowance_ms -= self.allowance_ms.div_ceil(DECAY);
            self.are_machines_slow = self.allowance_ms > 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn liars_that_lead_in_pairs_stretch_no_timeout() {
        let mut patience = Patience::default();
        for _ in 0..10 {
            patience.leader_ran_out_of_time();
            patience.leader_ran_out_of_time();
            assert_eq!(patience.allowance_ms, 0);
            patience.sealed(true);
        }
    }

    #[test]
    fn the_allowance_is_bounded_and_wears_off() {
        let mut patience = Patience::default();
        (0..100).for_each(|_| patience.leader_ran_out_of_time());
        assert_eq!(patience.allowance_ms, MAX_ALLOWANCE_MS);
        (0..120).for_each(|_| patience.sealed(true));
        assert_eq!(patience.allowance_ms, 0);
    }
}
