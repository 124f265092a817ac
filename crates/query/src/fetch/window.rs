//! How many jobs of an asker's small questions may be at the nodes at once.
//!
//! Past what the network carries, more requests only queue there, in order of arrival. Every round trip of every
//! question then takes as long as that queue, nodes seem late, and all questions hold their memory until the end.
//! So the rest wait here, and the oldest question goes first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Enough for 50,000 requests a second if each takes 10 ms, and for 6,000 between distant sites.
const JOBS: usize = 512;
/// A job that takes this long, and so many times as long as most, waits for a node and not for the network.
/// So it gives its turn back.
const LONGEST_TURN: Duration = Duration::from_secs(1);
const TIMES_USUAL: u32 = 4;

/// Clones count together.
#[derive(Clone, Default)]
pub(crate) struct Window(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    out: usize,
    /// By when their questions began, and then by arrival.
    waiting: BTreeMap<(Option<Instant>, u64), oneshot::Sender<Turn>>,
    arrivals: u64,
}

/// Passes to the next when it is dropped.
struct Turn(Option<Window>);

impl Window {
    /// Runs `job` in its turn, for a question that `began` then, or before all others. Most jobs take the
    /// `usual` time at most.
    pub async fn run<T>(
        &self,
        began: Option<Instant>,
        usual: Duration,
        job: impl Future<Output = T>,
    ) -> T {
        let turn = self.enter(began).await;
        let mut job = std::pin::pin!(job);
        if let Ok(done) =
            tokio::time::timeout(LONGEST_TURN.max(TIMES_USUAL * usual), &mut job).await
        {
            return done;
        }
        drop(turn);
        job.await
    }

    pub fn is_full(&self) -> bool {
        !self.0.lock().waiting.is_empty()
    }

    fn enter(&self, began: Option<Instant>) -> oneshot::Receiver<Turn> {
        let ((sender, turn), state) = (oneshot::channel(), &mut *self.0.lock());
        if state.out < JOBS {
            state.out += 1;
            let _is_awaited = sender.send(Turn(Some(self.clone())));
        } else {
            state.arrivals += 1;
            state.waiting.insert((began, state.arrivals), sender);
        }
        turn
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        while let Some(window) = self.0.take() {
            let mut state = window.0.lock();
            let Some((_, next)) = state.waiting.pop_first() else { return state.out -= 1 };
            drop(state);
            self.0 = next.send(Self(Some(window))).err().and_then(|mut unwanted| unwanted.0.take());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[test]
    fn the_oldest_question_that_still_waits_gets_the_next_turn() {
        let (window, now) = (Window::default(), Instant::now());
        let enter = |ms| window.enter(Some(now + Duration::from_millis(ms)));
        let mut out = Vec::from_iter((0..JOBS).map(|_| enter(9)));
        let [mut young, mut old] = [3, 2].map(enter);
        (0..100_000).for_each(|_| drop(enter(1)));
        assert!(old.try_recv().is_err() && window.is_full());
        out.pop();
        let turn = old.try_recv();
        assert!(turn.is_ok() && young.try_recv().is_err());
        drop(turn);
        assert!(young.try_recv().is_ok());
        drop(out);
        assert_eq!(window.0.lock().out, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn jobs_that_nodes_stall_hold_up_others_only_briefly() {
        let (window, began) = (Window::default(), tokio::time::Instant::now());
        let stalled =
            join_all((0..JOBS).map(|_| window.run(None, Duration::ZERO, sleep(60 * LONGEST_TURN))));
        let other = async {
            sleep(LONGEST_TURN / 2).await;
            window.run(None, Duration::ZERO, async { began.elapsed() }).await
        };
        assert_eq!(tokio::join!(stalled, other).1, LONGEST_TURN);
    }
}
