//! When a node admits the spans in which it lacked writes.
//!
//! Other nodes keep only so many spans of each node. A keeper could use those up by showing a branch
//! one block at a time, and any time at that node would then be a gap. So after the first
//! few, each admission waits four times as long as the last, and spans that overlap go as one.

use inquest_check::LostSpan;
use inquest_roster::Time;

const PROMPT_ADMISSIONS: u32 = 2;
/// The tenth pause is over a month.
const FIRST_PAUSE_MS: u64 = 16_000;

#[derive(Default)]
pub(super) struct Admissions {
    /// Each waits until the log is saved past its time. Until then, another process with this key
    /// may be the one whose log goes on.
    waiting: Vec<(Time, LostSpan)>,
    made: u32,
    paused_until: Time,
}

impl Admissions {
    pub fn add(&mut self, now: Time, span: LostSpan) {
        self.waiting.push((now, span));
    }

    /// The spans to admit, now that the log is saved up to that time.
    pub fn take_due(&mut self, saved: Time) -> Vec<LostSpan> {
        if saved < self.paused_until {
            return Vec::new();
        }
        let due = self.waiting.extract_if(.., |(after, _)| *after <= saved).map(|(_, span)| span);
        let mut due: Vec<_> = due.collect();
        due.sort_unstable();
        due.dedup_by(|next, one| {
            let overlaps = next.from <= one.until;
            if overlaps {
                one.until = one.until.max(next.until);
            }
            overlaps
        });
        if !due.is_empty() {
            self.made += 1;
            if let Some(pauses) = self.made.checked_sub(PROMPT_ADMISSIONS + 1) {
                self.paused_until = saved.plus_ms(FIRST_PAUSE_MS << (2 * pauses.min(16)));
            }
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_branch_that_is_shown_a_block_at_a_time_is_admitted_whole_in_a_few_spans() {
        let (mut admissions, mut admitted) = (Admissions::default(), Vec::new());
        for second in 0..600 {
            let now = Time(100_000 + second * 1_000);
            if second < 100 {
                admissions.add(now, LostSpan { from: Time(99_000 - second * 1_000), until: now });
            }
            admitted.extend(admissions.take_due(now));
        }
        assert_eq!(admitted.len(), 6);
        assert_eq!(admitted[5], LostSpan { from: Time(0), until: Time(199_000) });
    }
}
