//! How many questions a gateway takes on. Past that it says "busy" at once, so that overload
//! costs a retry and not everyone's latency.

mod cores;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use self::cores::{Cores, Running};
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
    cores: Cores,
}

/// A question that is let in. Dropping it frees all that it holds.
pub(crate) struct Place {
    _place: OwnedSemaphorePermit,
    _turn: Option<(OwnedSemaphorePermit, Running)>,
}

impl Limits {
    fn places(self) -> usize {
        usize::from(self.running) + usize::from(self.waiting)
    }
}

impl Admission {
    pub fn new(limits: Limits) -> Self {
        let (places, turns) =
            (Semaphore::new(limits.places()), Semaphore::new(limits.running.into()));
        Self {
            limits,
            places: places.into(),
            turns: turns.into(),
            large: Semaphore::new(MAX_LARGE).into(),
            cores: Cores::of_this_process(),
        }
    }

    pub fn enter(&self) -> Result<Place, Problem> {
        let place = self.places.clone().try_acquire_owned().map_err(|_| busy("is full"))?;
        Ok(Place { _place: place, _turn: None })
    }

    pub fn enter_large(&self) -> Result<Place, Problem> {
        self.cores.excuse_queue();
        let place = self.large.clone().try_acquire_owned();
        Ok(Place { _place: place.map_err(|_| busy("of large questions is full"))?, _turn: None })
    }

    pub fn large(&self) -> usize {
        MAX_LARGE - self.large.available_permits()
    }

    /// First come, first served. Large questions slow the nodes too, and with them the queue. So a wait
    /// beside one is no ground for a refusal.
    pub async fn take_turn(&self, place: Place) -> Result<Place, Problem> {
        let mut turn = pin!(async {
            let turn = self.turns.clone().acquire_owned().await.ok()?;
            Some((turn, self.cores.start().await?))
        });
        let mut since = Instant::now();
        while since.elapsed() < MAX_QUEUED {
            if self.large() > 0 {
                self.cores.excuse_queue();
                since = Instant::now();
            }
            match timeout(LOOK_AGAIN, &mut turn).await {
                Ok(Some(turn)) => return Ok(Place { _turn: Some(turn), ..place }),
                Ok(None) => break,
                Err(_) => {}
            }
        }
        Err(busy("moves too slowly"))
    }

    pub fn running(&self) -> usize {
        self.cores.running()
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
        let first = admission.take_turn(admission.enter().unwrap()).await.unwrap();
        let second = admission.enter().unwrap();
        assert_eq!((admission.running(), admission.waiting()), (1, 1));
        assert_eq!(admission.enter().err().unwrap().cause, Cause::Busy);

        assert_eq!(admission.take_turn(second).await.err().unwrap().cause, Cause::Busy);
        let third = admission.take_turn(admission.enter().unwrap());
        let (third, ()) = tokio::join!(third, async { drop(first) });
        assert_eq!((admission.running(), admission.waiting()), (1, 0));
        drop(third.unwrap());
        assert_eq!(admission.running(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn the_wait_for_a_turn_counts_only_once_the_large_questions_have_ended() {
        let admission = Admission::new(Limits { running: 1, waiting: 1 });
        let _first = admission.take_turn(admission.enter().unwrap()).await.unwrap();
        let (large, came) = (admission.enter_large().unwrap(), Instant::now());
        let small = async {
            let refusal = admission.take_turn(admission.enter().unwrap()).await.err().unwrap();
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
