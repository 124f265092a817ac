//! What one question may spend. Past that, all that it has not checked is a gap.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

const MAX_BYTES: u64 = 1 << 30;
const QUESTION_TIME: Duration = Duration::from_secs(60);
/// Less, so that one log that is huge or served drop by drop leaves time for the others.
const JOB_TIME: Duration = Duration::from_secs(40);

/// Clones are spent together.
#[derive(Clone)]
pub(crate) struct Allowance {
    deadline: Instant,
    is_ended: Arc<AtomicBool>,
}

/// See [`Allowance::until_dropped`].
pub(crate) struct Ending(Arc<AtomicBool>);

impl Allowance {
    pub fn starting_now() -> Self {
        Self { deadline: Instant::now() + QUESTION_TIME, is_ended: Arc::default() }
    }

    /// Ends it when the result is dropped, so that a question that nobody awaits stops its work.
    pub fn until_dropped(&self) -> Ending {
        Ending(self.is_ended.clone())
    }

    /// The question has moved so many bytes in all.
    pub fn note_moved(&self, bytes: u64) {
        self.is_ended.fetch_or(bytes > MAX_BYTES, Relaxed);
    }

    /// Whether a job that starts now has had all that it gets.
    pub fn for_job(&self) -> impl Fn() -> bool + Send + Sync + use<> {
        let deadline = self.deadline.min(Instant::now() + JOB_TIME);
        let is_ended = self.is_ended.clone();
        move || is_ended.load(Relaxed) || Instant::now() > deadline
    }
}

impl Drop for Ending {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_job_runs_out_before_its_question() {
        let (allowance, moment) = (Allowance::starting_now(), Duration::from_millis(1));
        let first = allowance.for_job();
        advance(JOB_TIME).await;
        assert!(!first());
        advance(moment).await;
        let second = allowance.for_job();
        assert!(first() && !second());
        advance(QUESTION_TIME - JOB_TIME).await;
        assert!(second() && allowance.for_job()());
    }

    #[test]
    fn bytes_past_the_limit_or_a_caller_that_leaves_end_every_job() {
        let (moving, left) = (Allowance::starting_now(), Allowance::starting_now());
        let jobs = [moving.for_job(), left.for_job()];
        moving.note_moved(MAX_BYTES);
        let caller = left.until_dropped();
        assert!(jobs.iter().all(|is_spent| !is_spent()));
        moving.note_moved(MAX_BYTES + 1);
        drop(caller);
        assert!(jobs.iter().all(|is_spent| is_spent()));
    }
}
