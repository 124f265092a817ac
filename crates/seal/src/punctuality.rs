//! Ends the term of a leader that is often late, and yet always within the timeouts.

#[derive(Default)]
pub(crate) struct Punctuality {
    debt: u32,
    /// How many leaders have gone while they were in debt. If all are late, it is not their fault.
    evictions: u32,
}

/// A punctual seal pays back 1, so a leader may be late with one seal in eleven.
const LATE_SEAL_DEBT: u32 = 10;
const MAX_DEBT: u32 = 10 * LATE_SEAL_DEBT;
const MAX_DOUBLINGS: u32 = 10;

impl Punctuality {
    pub fn sealed(&mut self, late: bool) {
        self.debt = match late {
            true => self.debt.saturating_add(LATE_SEAL_DEBT),
            false => self.debt.saturating_sub(1),
        };
        if self.debt == 0 {
            self.evictions = 0;
        }
    }

    pub fn has_run_out(&self) -> bool {
        self.debt >= MAX_DEBT << self.evictions.min(MAX_DOUBLINGS)
    }

    pub fn leader_changed(&mut self) {
        self.evictions = self.evictions.saturating_add(self.has_run_out().into());
        self.debt = if self.evictions > 0 { LATE_SEAL_DEBT } else { 0 };
    }
}
