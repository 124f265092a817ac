//! When leader after leader proposes and then runs out of time, the timeouts are too short for these machines.
//!
//! Timeouts grow from round to round, but begin afresh with each seal. Without a memory, a fleet whose
//! leaders are all a little too slow would replace each one again, which costs more than the seal itself.

/// This many in a row may be liars. Of three, one is almost surely correct.
const SUSPECT_LEADERS: u32 = 2;
const STEP_MS: u64 = 1_000;
const MAX_ALLOWANCE_MS: u64 = 8_000;
/// Each punctual seal takes back this share.
const DECAY: u64 = 16;

#[derive(Default)]
pub(crate) struct Patience {
    /// The leaders that have failed after proposing, since the last punctual seal.
    failed: u32,
    /// How much longer a round may take.
    pub allowance_ms: u64,
}

impl Patience {
    pub fn leader_ran_out_of_time(&mut self) {
        self.failed = self.failed.saturating_add(1);
        if self.failed > SUSPECT_LEADERS {
            self.allowance_ms = (self.allowance_ms + STEP_MS).min(MAX_ALLOWANCE_MS);
        }
    }

    pub fn sealed_in_time(&mut self) {
        self.failed = 0;
        self.allowance_ms -= self.allowance_ms.div_ceil(DECAY);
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
            patience.sealed_in_time();
        }
    }

    #[test]
    fn the_allowance_is_bounded_and_wears_off() {
        let mut patience = Patience::default();
        (0..100).for_each(|_| patience.leader_ran_out_of_time());
        assert_eq!(patience.allowance_ms, MAX_ALLOWANCE_MS);
        (0..120).for_each(|_| patience.sealed_in_time());
        assert_eq!(patience.allowance_ms, 0);
    }
}
