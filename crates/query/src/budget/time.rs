//! What one question may spend. Past that, all that it has not checked is a gap.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use inquest_check::Cut;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::cpu::CpuTimes;

const MAX_BYTES: u64 = 1 << 30;
/// For the checks of one attempt. A question makes another for more memory or under a newer seal.
const ATTEMPT_TIME: Duration = Duration::from_secs(60);
/// From the start of a question: until its last attempt may begin, and until all checks end.
const LAST_START: Duration = Duration::from_secs(50);
const QUESTION_TIME: Duration = Duration::from_secs(90);
/// Until when one that has kept its work waits for memory. A wide answer takes only seconds after that.
const LAST_TURN: Duration = Duration::from_secs(75);
/// Less, so that one log that is huge or served drop by drop leaves time for the others.
const JOB_TIME: Duration = Duration::from_secs(40);
/// Checks that have run freely for this much of their time may make up for the rest. Only then
/// would a lack of time come again.
const FREE_SHARE: f64 = 0.75;
const SAMPLE_EVERY: Duration = Duration::from_millis(500);

/// What all attempts at one question and the waits between them have to fit in.
#[derive(Clone, Copy)]
pub(crate) struct Deadlines {
    pub last_start: Instant,
    pub last_turn: Instant,
    end: Instant,
}

/// For one attempt. Clones are spent together.
#[derive(Clone)]
pub(crate) struct Allowance {
    attempt: Arc<Term>,
    /// Of the question.
    end: Instant,
    is_ended: Arc<AtomicBool>,
    /// The time that the question has used itself: on free cores, or at sources that were prompt.
    free_ms: Arc<AtomicU64>,
    /// How long it has waited for memory.
    queued_ms: Arc<AtomicU64>,
    /// When each sample ended, and how much of it went to waits that are not counted so.
    idle: Arc<Mutex<Vec<(Instant, Duration)>>>,
}

/// The time of an attempt or a job.
struct Term {
    /// On a clock that stands still while the question waits for memory.
    began: Instant,
    allowed: Duration,
    free_before_ms: u64,
    cut: OnceLock<Cut>,
}

/// See [`Allowance::until_dropped`].
pub(crate) struct Ending(Arc<AtomicBool>);

impl Deadlines {
    pub fn starting_now() -> Self {
        let now = Instant::now();
        Self { last_start: now + LAST_START, last_turn: now + LAST_TURN, end: now + QUESTION_TIME }
    }

    pub fn allow_another_attempt(self) -> bool {
        Instant::now() <= self.last_start
    }

    pub fn attempt(self) -> Allowance {
        let attempt = Arc::new(Term::new(Instant::now(), ATTEMPT_TIME, 0));
        let (is_ended, free_ms, queued_ms, idle) = Default::default();
        Allowance { attempt, end: self.end, is_ended, free_ms, queued_ms, idle }
    }
}

impl Term {
    fn new(began: Instant, allowed: Duration, free_before_ms: u64) -> Self {
        Self { began, allowed, free_before_ms, cut: OnceLock::new() }
    }
}

impl Allowance {
    /// Counts the time in which the checks run freely. Never returns. `cpu` gives None while other
    /// questions share the process.
    pub async fn time_checks(self, cpu: impl Fn() -> Option<CpuTimes>) {
        let mut last = (Instant::now(), None);
        loop {
            sleep(SAMPLE_EVERY).await;
            let (now, times) = (Instant::now(), cpu());
            if let Some((times, earlier)) = times.zip(last.1) {
                // A late sample may follow a pause of the whole process.
                let span = (now - last.0).min(2 * SAMPLE_EVERY);
                self.free_ms.fetch_add(times.free_time(earlier, span).as_millis() as u64, Relaxed);
                self.idle.lock().push((now, times.idle_time(earlier, span)));
            }
            last = (now, times);
        }
    }

    /// Until this is dropped, only the question's own deadline comes nearer. Never returns.
    pub async fn stand_still(&self) {
        loop {
            sleep(SAMPLE_EVERY).await;
            self.queued_ms.fetch_add(SAMPLE_EVERY.as_millis() as u64, Relaxed);
        }
    }

    /// A source has promptly served a request that was sent at `asked`. The wait for it would come
    /// again, so it is the question's own time.
    pub fn note_prompt_reply(&self, asked: Instant) {
        let idle = &mut *self.idle.lock();
        let first = idle.partition_point(|&(ended, _)| ended + SAMPLE_EVERY < asked);
        let waited: Duration = idle.drain(first..).map(|(_, waited)| waited).sum();
        self.free_ms.fetch_add(waited.as_millis() as u64, Relaxed);
    }

    /// None until it is spent. Time that went to other work, a pause or slow sources says nothing
    /// about the question's size.
    pub fn cut(&self) -> Option<Cut> {
        let is_late = || self.late(&self.attempt);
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
        let job = Term::new(Instant::now() - self.queued(), JOB_TIME, self.free_ms.load(Relaxed));
        let whole = self.clone();
        move || whole.cut().or_else(|| whole.late(&job))
    }

    fn queued(&self) -> Duration {
        Duration::from_millis(self.queued_ms.load(Relaxed))
    }

    fn late(&self, term: &Term) -> Option<Cut> {
        let (now, began) = (Instant::now(), term.began + self.queued());
        if now > self.end.min(began + term.allowed) {
            let free = Duration::from_millis(self.free_ms.load(Relaxed) - term.free_before_ms);
            if free >= term.allowed {
                term.cut.get_or_init(|| Cut::TooLarge);
            } else if now > self.end || free < (now - began).mul_f64(FREE_SHARE) {
                term.cut.get_or_init(|| Cut::OutOfTime);
            }
        }
        term.cut.get().copied()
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
    async fn a_wait_for_memory_takes_none_of_a_jobs_time() {
        let (allowance, moment) = (Deadlines::starting_now().attempt(), Duration::from_millis(1));
        let job = allowance.for_job();
        tokio::time::timeout(JOB_TIME + moment, allowance.stand_still()).await.unwrap_err();
        advance(JOB_TIME - moment).await;
        assert_eq!(job(), None);
        advance(moment).await;
        assert_eq!([job(), allowance.cut()], [Some(Cut::OutOfTime), None]);
    }

    /// An attempt whose process runs and waits for so many seconds in each second.
    fn timed(deadlines: Deadlines, running: f64, waiting: f64, is_alone: bool) -> Allowance {
        let (allowance, started) = (deadlines.attempt(), Instant::now());
        tokio::spawn(allowance.clone().time_checks(move || {
            let [running, waiting] = [running, waiting].map(|it| started.elapsed().mul_f64(it));
            is_alone.then_some(CpuTimes { running, waiting })
        }));
        allowance
    }

    #[tokio::test(start_paused = true)]
    async fn a_lack_of_time_is_permanent_only_if_the_checks_ran_freely() {
        for (why, running, waiting, is_alone, cut) in [
            ("one free core", 1.0, 0.0, true, Cut::TooLarge),
            ("many free cores", 30.0, 1.0, true, Cut::TooLarge),
            ("starved", 0.1, 0.9, true, Cut::OutOfTime),
            ("starved on many cores", 8.0, 24.0, true, Cut::OutOfTime),
            ("slow sources", 0.3, 0.0, true, Cut::OutOfTime),
            ("other questions", 30.0, 1.0, false, Cut::OutOfTime),
        ] {
            let allowance = timed(Deadlines::starting_now(), running, waiting, is_alone);
            let job = allowance.for_job();
            // The first sample counts for nothing, and the many cores lose a 31st of their time.
            let made_up = if cut == Cut::TooLarge { 7 * SAMPLE_EVERY } else { SAMPLE_EVERY };
            sleep(JOB_TIME + made_up).await;
            assert_eq!([job(), allowance.cut()], [Some(cut), None], "{why}");
            sleep(ATTEMPT_TIME - JOB_TIME).await;
            assert_eq!([job(), allowance.cut()], [Some(cut); 2], "{why}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_lack_of_time_is_permanent_only_after_all_that_a_second_try_could_have() {
        for (running, waiting) in [(0.8, 0.0), (0.8, 0.2), (8.0, 2.0)] {
            let allowance = timed(Deadlines::starting_now(), running, waiting, true);
            sleep(ATTEMPT_TIME.div_f64(0.8)).await;
            assert_eq!(allowance.cut(), None);
            sleep(4 * SAMPLE_EVERY).await;
            assert_eq!(allowance.cut(), Some(Cut::TooLarge));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_wait_for_prompt_sources_is_the_questions_own_time() {
        let [quick, long] = [10, 3_000].map(Duration::from_millis);
        for (why, serving, stalled, waiting, cut) in [
            ("a long chain of round trips", quick, Duration::ZERO, 0.0, Cut::TooLarge),
            ("requests that take much work", long, Duration::ZERO, 0.0, Cut::TooLarge),
            ("sources that stall in between", long, long, 0.0, Cut::OutOfTime),
            ("busy cores", quick, Duration::ZERO, 0.6, Cut::OutOfTime),
        ] {
            let allowance = timed(Deadlines::starting_now(), 0.3, waiting, true);
            while allowance.cut().is_none() {
                let asked = Instant::now();
                sleep(serving).await;
                allowance.note_prompt_reply(asked);
                sleep(stalled).await;
            }
            assert_eq!(allowance.cut(), Some(cut), "{why}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn time_that_was_lost_to_a_pause_or_a_queue_may_be_had_next_time() {
        let paused = timed(Deadlines::starting_now(), 30.0, 0.0, true);
        sleep(ATTEMPT_TIME / 2).await;
        advance(ATTEMPT_TIME / 2).await;
        sleep(2 * SAMPLE_EVERY).await;
        assert_eq!(paused.cut(), Some(Cut::OutOfTime));

        let deadlines = Deadlines::starting_now();
        sleep(LAST_START).await;
        let queued = timed(deadlines, 30.0, 0.0, true);
        sleep(QUESTION_TIME - LAST_START + SAMPLE_EVERY).await;
        assert_eq!(queued.cut(), Some(Cut::OutOfTime));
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
