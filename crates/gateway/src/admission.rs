//! How many questions a gateway takes on. Past that it says "busy" at once, so that overload
//! costs a retry and not everyone's latency.

mod cores;
mod usage;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use inquest_check::Subject;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use self::cores::{Cores, Running};
use self::usage::Usage;
use crate::{Cause, Problem};

/// How long a question may wait for its turn, while no large one is about.
const MAX_QUEUED: Duration = Duration::from_secs(10);
const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// How many large questions may walk or wait. The asker decides how many of them walk.
const MAX_LARGE: usize = 1_024;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Small questions that walk at once.
    pub running: u16,
    /// Further questions, which wait for their seal or their turn.
    pub waiting: u16,
}

pub(crate) struct Admission {
    limits: Limits,
    places: Arc<Semaphore>,
    turns: Arc<Semaphore>,
    large: Arc<Semaphore>,
    /// A queue for each [`Kind`].
    cores: [Cores; 2],
    usage: Mutex<Usage>,
}

/// Whether a question may keep a core for a second before it turns out large. Those queue apart, so that a
/// burst of them holds up no others.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Pointed,
    Listing,
}

/// A question that is let in. Dropping it frees all that it holds.
pub(crate) struct Place {
    _place: OwnedSemaphorePermit,
    _turn: Option<(OwnedSemaphorePermit, Running)>,
}

impl Kind {
    pub fn of(subject: &Subject) -> Self {
        match subject {
            Subject::Get { pattern, .. } if !pattern.is_exact() => Self::Listing,
            Subject::Effects { .. } => Self::Listing,
            _ => Self::Pointed,
        }
    }
}

impl Limits {
    fn places(self) -> usize {
        usize::from(self.running) + usize::from(self.waiting)
    }
}

impl Admission {
    pub fn new(limits: Limits) -> Self {
        let count = std::thread::available_parallelism().map_or(1, usize::from);
        Self::on(
            limits,
            || Cores::new(count, inquest_query::wanting_cores),
            Usage::new(count, usage::at_full_priority),
        )
    }

    fn on(limits: Limits, cores: impl Fn() -> Cores, usage: Usage) -> Self {
        let (places, turns) =
            (Semaphore::new(limits.places()), Semaphore::new(limits.running.into()));
        Self {
            limits,
            places: places.into(),
            turns: turns.into(),
            large: Semaphore::new(MAX_LARGE).into(),
            cores: [cores(), cores()],
            usage: usage.into(),
        }
    }

    pub fn enter(&self) -> Result<Place, Problem> {
        let place = self.places.clone().try_acquire_owned().map_err(|_| busy("is full"))?;
        Ok(Place { _place: place, _turn: None })
    }

    pub fn enter_large(&self) -> Result<Place, Problem> {
        self.cores.iter().for_each(Cores::excuse_queue);
        self.usage.lock().note_large();
        let place = self.large.clone().try_acquire_owned();
        Ok(Place { _place: place.map_err(|_| busy("of large questions is full"))?, _turn: None })
    }

    pub fn large(&self) -> usize {
        MAX_LARGE - self.large.available_permits()
    }

    /// First come, first served within a kind. Large questions slow the nodes too, and with them the queue. So a wait
    /// beside one is no ground for a refusal, unless small questions fill the cores by themselves.
    pub async fn take_turn(&self, place: Place, kind: Kind) -> Result<Place, Problem> {
        let cores = &self.cores[kind as usize];
        let mut turn = pin!(async {
            let turn = self.turns.clone().acquire_owned().await.ok()?;
            Some((turn, cores.start().await?))
        });
        let mut since = Instant::now();
        while since.elapsed() < MAX_QUEUED {
            if self.large() > 0 && !self.usage.lock().is_full_of_small(self.running()) {
                cores.excuse_queue();
                since = Instant::now();
            }
            match timeout(LOOK_AGAIN, &mut turn).await {
                Ok(Some(turn)) => {
                    self.usage.lock().note_start();
                    return Ok(Place { _turn: Some(turn), ..place });
                }
                Ok(None) => break,
                Err(_) => {}
            }
        }
        Err(busy("moves too slowly"))
    }

    pub fn running(&self) -> usize {
        self.cores.iter().map(Cores::running).sum()
    }

    pub fn waiting(&self) -> usize {
        (self.limits.places() - self.places.available_permits()).saturating_sub(self.running())
    }
}

fn busy(queue: &str) -> Problem {
    let error = format!("the gateway is busy, and its queue {queue}");
    Problem::new(Cause::Busy, error, "ask again in a second, or run another gateway")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_question_runs_waits_or_is_turned_away() {
        let admission = Admission::new(Limits { running: 1, waiting: 1 });
        let first = admission.take_turn(admission.enter().unwrap(), Kind::Pointed).await.unwrap();
        let second = admission.enter().unwrap();
        assert_eq!((admission.running(), admission.waiting()), (1, 1));
        assert_eq!(admission.enter().err().unwrap().cause, Cause::Busy);

        assert_eq!(
            admission.take_turn(second, Kind::Pointed).await.err().unwrap().cause,
            Cause::Busy
        );
        let third = admission.take_turn(admission.enter().unwrap(), Kind::Pointed);
        let (third, ()) = tokio::join!(third, async { drop(first) });
        assert_eq!((admission.running(), admission.waiting()), (1, 0));
        drop(third.unwrap());
        assert_eq!(admission.running(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_of_listings_holds_up_no_pointed_question() {
        let (limits, usage) =
            (Limits { running: 256, waiting: 1_024 }, Usage::new(4, || Duration::ZERO));
        let admission = &Admission::on(limits, || Cores::new(4, || usize::MAX), usage);
        let ask = async |kind, delay| {
            tokio::time::sleep(delay).await;
            let came = Instant::now();
            let _turn = admission.take_turn(admission.enter().unwrap(), kind).await.unwrap();
            let waited = came.elapsed();
            tokio::time::sleep(Duration::from_secs(1)).await;
            waited
        };
        let listings = futures_util::future::join_all(
            (0..50).map(|number| ask(Kind::Listing, number * Duration::from_millis(2))),
        );
        let (listings, pointed) = tokio::join!(listings, ask(Kind::Pointed, 2 * LOOK_AGAIN));
        assert!(
            listings[49] > Duration::from_secs(5) && pointed.is_zero(),
            "{listings:?}, {pointed:?}"
        );
    }

    /// Twice as many questions come as get a turn, and their threads have so many of eight cores. Gives the
    /// waits of those that are refused.
    async fn refusals_beside_a_large_question(used: u32, turn_large: bool) -> Vec<Duration> {
        let (began, limits) = (Instant::now(), Limits { running: 256, waiting: 1_024 });
        let usage = Usage::new(8, move || used * began.elapsed());
        let admission = &Admission::on(limits, || Cores::new(8, || usize::MAX), usage);
        let _large = admission.enter_large().unwrap();
        let ask = async |number: u32| {
            tokio::time::sleep(number * Duration::from_millis(20)).await;
            let came = Instant::now();
            let Ok(_turn) = admission.take_turn(admission.enter().unwrap(), Kind::Pointed).await
            else {
                return Some(came.elapsed());
            };
            tokio::time::sleep(Duration::from_millis(500)).await;
            drop(turn_large.then(|| admission.enter_large()));
            None
        };
        futures_util::future::join_all((0..1_000).map(ask)).await.into_iter().flatten().collect()
    }

    #[tokio::test(start_paused = true)]
    async fn small_questions_that_fill_the_cores_are_refused_promptly_beside_a_large_one() {
        let waits = refusals_beside_a_large_question(7, false).await;
        assert!(waits.len() > 300 && waits.iter().all(|it| it.as_millis() <= 250), "{waits:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_large_questions_may_have_caused_gets_none_refused() {
        assert_eq!(refusals_beside_a_large_question(3, false).await, []);
        assert_eq!(refusals_beside_a_large_question(8, true).await, []);
    }

    #[tokio::test(start_paused = true)]
    async fn the_wait_for_a_turn_counts_only_once_the_large_questions_have_ended() {
        let admission = Admission::new(Limits { running: 1, waiting: 1 });
        let _first = admission.take_turn(admission.enter().unwrap(), Kind::Pointed).await.unwrap();
        let (large, came) = (admission.enter_large().unwrap(), Instant::now());
        let small = async {
            let refusal =
                admission.take_turn(admission.enter().unwrap(), Kind::Pointed).await.err().unwrap();
            (refusal.cause, came.elapsed())
        };
        let ending = async {
            tokio::time::sleep(3 * MAX_QUEUED).await;
            drop(large);
        };
        let ((cause, waited), ()) = tokio::join!(small, ending);
        assert_eq!(cause, Cause::Busy);
        assert!(waited.abs_diff(4 * MAX_QUEUED) <= LOOK_AGAIN, "{waited:?}");
    }
}
