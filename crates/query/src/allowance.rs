//! What one question may spend. Past that, all that it has not checked is a gap.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use inquest_check::Cut;
use tokio::time::Instant;

const MAX_BYTES: u64 = 1 << 30;
/// For the checks of one attempt. A question makes another for more memory or under a newer seal.
const ATTEMPT_TIME: Duration = Duration::from_secs(60);
/// From the start of a question: until its last attempt may begin, and until all checks end.
const LAST_START: Duration = Duration::from_secs(50);
const QUESTION_TIME: Duration = Duration::from_secs(90);
/// Less, so that one log that is huge or served drop by drop leaves time for the others.
const JOB_TIME: Duration = Duration::from_secs(40);

/// What all attempts at one question and the waits between them have to fit in.
#[derive(Clone, Copy)]
pub(crate) struct Deadlines {
    pub last_start: Instant,
    end: Instant,
}

/// For one attempt. Clones are spent together.
#[derive(Clone)]
pub(crate) struct Allowance {
    deadline: Instant,
    is_ended: Arc<AtomicBool>,
    is_large: Arc<AtomicBool>,
}

/// See [`Allowance::until_dropped`].
pub(crate) struct Ending(Arc<AtomicBool>);

impl Deadlines {
    pub fn starting_now() -> Self {
        let now = Instant::now();
        Self { last_start: now + LAST_START, end: now + QUESTION_TIME }
    }

    pub fn allow_another_attempt(self) -> bool {
        Instant::now() <= self.last_start
    }

    pub fn attempt(self) -> Allowance {
        let deadline = self.end.min(Instant::now() + ATTEMPT_TIME);
        Allowance { deadline, is_ended: Arc::default(), is_large: Arc::default() }
    }
}

impl Allowance {
    /// The question has outgrown a small one's memory.
    pub fn note_large(&self) {
        self.is_large.store(true, Relaxed);
    }

    /// None until it is spent. Only a small question can blame a lack of time on a busy asker.
    pub fn cut(&self) -> Option<Cut> {
        let late = if self.is_large.load(Relaxed) { Cut::TooLarge } else { Cut::OutOfTime };
        let is_late = || (Instant::now() > self.deadline).then_some(late);
        self.is_ended.load(Relaxed).then_some(Cut::TooLarge).or_else(is_late)
    }

    /// Ends it when the result is dropped, so that a question that nobody awaits stops its work.
    pub fn until_dropped(&self) -> Ending {
        Ending(self.is_ended.clone())
    }

    /// The question has moved so many bytes in all.
    pub fn note_moved(&self, bytes: u64) {
        self.is_ended.fetch_or(bytes > MAX_BYTES, Relaxed);
    }

    /// The same for a job that starts now.
    pub fn for_job(&self) -> impl Fn() -> Option<Cut> + Send + Sync + use<> {
        let deadline = self.deadline.min(Instant::now() + JOB_TIME);
        let part = Self { deadline, ..self.clone() };
        move || part.cut()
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
        let (allowance, moment) = (Deadlines::starting_now().attempt(), Duration::from_millis(1));
        let first = allowance.for_job();
        advance(JOB_TIME).await;
        assert_eq!(first(), None);
        advance(moment).await;
        let second = allowance.for_job();
        assert_eq!([first(), second()], [Some(Cut::OutOfTime), None]);
        advance(ATTEMPT_TIME - JOB_TIME).await;
        assert_eq!([second(), allowance.for_job()()], [Some(Cut::OutOfTime); 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_later_attempt_gets_only_what_is_left_of_its_question() {
        let (deadlines, moment) = (Deadlines::starting_now(), Duration::from_millis(1));
        advance(LAST_START).await;
        assert!(deadlines.allow_another_attempt());
        let last = deadlines.attempt();
        advance(moment).await;
        assert!(!deadlines.allow_another_attempt());
        advance(QUESTION_TIME - LAST_START - moment).await;
        assert_eq!(last.cut(), None);
        advance(moment).await;
        assert_eq!(last.cut(), Some(Cut::OutOfTime));
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_question_that_runs_out_of_time_is_too_large() {
        let allowance = Deadlines::starting_now().attempt();
        let job = allowance.for_job();
        allowance.note_large();
        assert_eq!(job(), None);
        advance(QUESTION_TIME).await;
        assert_eq!([job(), allowance.cut()], [Some(Cut::TooLarge); 2]);
    }

    #[test]
    fn bytes_past_the_limit_or_a_caller_that_leaves_end_every_job() {
        let deadlines = Deadlines::starting_now();
        let (moving, left) = (deadlines.attempt(), deadlines.attempt());
        let jobs = [moving.for_job(), left.for_job()];
        moving.note_moved(MAX_BYTES);
        let caller = left.until_dropped();
        assert!(jobs.iter().all(|limit| limit().is_none()));
        moving.note_moved(MAX_BYTES + 1);
        drop(caller);
        assert!(jobs.iter().all(|limit| limit() == Some(Cut::TooLarge)));
    }
}
