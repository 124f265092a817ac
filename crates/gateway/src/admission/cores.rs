//! Starts only as many small questions as keep the cores busy. More would only all finish later.
//!
//! How many that is depends on the part of its time in which a question wants a core, which is sampled. The
//! others queue. As in CoDel, a burst may wait its turn, but a queue that stands is kept short.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// With so many questions that want a core for each that there is, hardly any is idle.
const WANTING_PER_CORE: f64 = 1.5;
/// So many may always run, so that a few slow questions hold up no others.
const MIN_RUNNING: usize = 8;
const AVERAGED_OVER: Duration = Duration::from_millis(250);
const SAMPLE_EVERY: Duration = Duration::from_millis(2);
/// A queue stands once it has lasted so long. A question that comes later waits only briefly.
const BURST: Duration = Duration::from_secs(1);
const BRIEF_WAIT: Duration = Duration::from_millis(250);

pub(super) struct Cores {
    count: usize,
    /// How many of the running questions want one.
    wanting: Box<dyn Fn() -> usize + Send + Sync>,
    running: Running,
    /// Whoever holds this is first in the queue.
    front: tokio::sync::Mutex<Demand>,
    /// Since when every question has had to wait.
    full_since: Mutex<Option<Instant>>,
}

/// Each question that runs holds a clone.
pub(super) type Running = Arc<()>;

/// Moving averages.
struct Demand {
    wanting: f64,
    running: f64,
    sampled: Instant,
}

impl Cores {
    pub fn new(count: usize, wanting: impl Fn() -> usize + Send + Sync + 'static) -> Self {
        let front = Demand { wanting: 0.0, running: 0.0, sampled: Instant::now() }.into();
        Self {
            count,
            wanting: Box::new(wanting),
            running: Arc::default(),
            front,
            full_since: None.into(),
        }
    }

    pub fn running(&self) -> usize {
        Arc::strong_count(&self.running) - 1
    }

    /// First come, first served. None if the queue stands, and the turn does not come soon.
    pub async fn start(&self) -> Option<Running> {
        let came = Instant::now();
        let mut turn = pin!(self.await_turn(came));
        loop {
            if let Ok(running) = timeout(BRIEF_WAIT, &mut turn).await {
                return Some(running);
            } else if self.full_since.lock().is_some_and(|since| since + BURST < came) {
                return None;
            }
        }
    }

    /// A question has turned out large. The queue that it has caused must get no small one refused.
    pub fn excuse_queue(&self) {
        *self.full_since.lock() = None;
    }

    async fn await_turn(&self, came: Instant) -> Running {
        let mut demand = self.front.lock().await;
        while !self.has_room(&mut demand) {
            self.full_since.lock().get_or_insert_with(Instant::now);
            sleep(SAMPLE_EVERY).await;
        }
        self.full_since.lock().take_if(|_| came.elapsed() < SAMPLE_EVERY);
        self.running.clone()
    }

    fn has_room(&self, demand: &mut Demand) -> bool {
        let (now, running) = (Instant::now(), self.running());
        let weight = 1.0 - (-(now - demand.sampled).div_duration_f64(AVERAGED_OVER)).exp();
        demand.wanting += weight * ((self.wanting)().min(running) as f64 - demand.wanting);
        demand.running += weight * (running as f64 - demand.running);
        demand.sampled = now;
        let most_wanting = WANTING_PER_CORE * self.count as f64;
        running < MIN_RUNNING || running as f64 * demand.wanting <= most_wanting * demand.running
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures_util::future::join_all;
    use tokio::sync::Semaphore;

    use super::*;

    const CORES: usize = 8;
    const ROUNDS: u32 = 10;

    /// Asks `count` questions, `gap_ms` apart. Each takes turns on a core and on the network, for so
    /// long in all. Gives the waits of those that are answered, and of those that are refused.
    async fn waits_ms(count: u64, gap_ms: u64, cpu_ms: u64, network_ms: u64) -> [Vec<u128>; 2] {
        let (wanting, free) = (Arc::new(AtomicUsize::new(0)), &Semaphore::new(CORES));
        let counted = wanting.clone();
        let (cores, wanting) = (&Cores::new(CORES, move || counted.load(Relaxed)), &wanting);
        let ask = async |number| {
            sleep(Duration::from_millis(number * gap_ms)).await;
            let came = Instant::now();
            let Some(_running) = cores.start().await else { return (false, came.elapsed()) };
            for _ in 0..ROUNDS {
                sleep(Duration::from_millis(network_ms) / ROUNDS).await;
                wanting.fetch_add(1, Relaxed);
                let _core = free.acquire().await;
                sleep(Duration::from_millis(cpu_ms) / ROUNDS).await;
                wanting.fetch_sub(1, Relaxed);
            }
            (true, came.elapsed())
        };
        let all = join_all((0..count).map(ask)).await;
        let waits = |kind| all.iter().filter(move |it| it.0 == kind).map(|it| it.1.as_millis());
        [true, false].map(|is_answered| waits(is_answered).collect())
    }

    #[tokio::test(start_paused = true)]
    async fn past_its_cores_a_gateway_refuses_promptly_and_answers_the_rest_quickly() {
        // The cores have time for 400 of them.
        let [answered, refused] = waits_ms(750, 40, 600, 200).await;
        assert!(answered.len() >= 390, "{}", answered.len());
        assert!(answered.iter().all(|&ms| ms < 2_500), "{answered:?}");
        assert!(answered[100..].iter().all(|&ms| ms < 1_500), "{answered:?}");
        assert!(!refused.is_empty() && refused.iter().all(|&ms| ms <= 250), "{refused:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_or_a_load_that_the_cores_hold_is_answered() {
        for (count, gap_ms, cpu_ms) in [(300, 3, 100), (300, 80, 600)] {
            assert_eq!(waits_ms(count, gap_ms, cpu_ms, 200).await[1], [0; 0]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn questions_that_wait_for_slow_nodes_hold_up_no_others() {
        assert_eq!(waits_ms(500, 20, 20, 6_000).await, [vec![6_020; 500], vec![]]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_large_questions_cause_gets_no_small_one_refused() {
        let cores = Cores::new(CORES, || usize::MAX);
        let large = async |number| {
            sleep(SAMPLE_EVERY * number).await;
            let _running = cores.start().await.unwrap();
            sleep(BURST).await;
            cores.excuse_queue();
        };
        let small = async {
            sleep(2 * BURST).await;
            let came = Instant::now();
            assert!(cores.start().await.is_some() && came.elapsed() > BURST);
        };
        tokio::join!(join_all((0..60).map(large)), small);
    }
}
