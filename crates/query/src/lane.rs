//! Where checking runs, so that a large question does not hold up small ones.
//!
//! A question starts on the async threads. Once it has used its allowance there, or has a larger
//! piece of work, it goes to a pool. That serves the question that has had the fewest whole seconds, and of
//! those the oldest: to share the cores evenly would have all finish late.
//! Work cannot be interrupted, so long pieces have a pool of their own, which the system interrupts.

mod in_place;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rayon::{ThreadPool, ThreadPoolBuilder};

use self::in_place::in_place;
use crate::stopwatch::{Phase, Stopwatch};

const INLINE_ALLOWANCE: Duration = Duration::from_millis(100);
/// Work on more than this does not run on an async thread.
const INLINE_ITEMS: usize = 2_000;
const INLINE_BYTES: usize = 256 << 10;
/// Work on so many times more is long.
const LONG: usize = 14;
const STACK_BYTES: usize = 32 << 20;
/// Enough to let the other threads go first, and little enough to make progress on a busy machine.
const NICENESS: i32 = 8;

static PROMPT: LazyLock<Pool> = LazyLock::new(|| Pool::new("checking", 0));
static PATIENT: LazyLock<Pool> = LazyLock::new(|| Pool::new("checking-large", NICENESS));
static WANTING: AtomicUsize = AtomicUsize::new(0);

/// The parallel loops of its work stay on its own threads. Half of those take work from the queue, and the
/// others only help with loops. Left to `rayon`, a thread that waits inside one question's loop would begin
/// other questions' work on the same stack, and keep the first waiting for all of it.
struct Pool {
    _threads: ThreadPool,
    queue: Arc<Mutex<Queue>>,
}

#[derive(Default)]
struct Queue {
    /// By rank, and then by arrival.
    work: BTreeMap<(Rank, u64), Box<dyn FnOnce() + Send>>,
    arrivals: u64,
    /// The last has the warmest caches.
    idle: Vec<Arc<Condvar>>,
}

/// The seconds that a question has used, and when it began. Work that ends a question has none, and goes first.
type Rank = (u64, Option<Instant>);

/// One question's share of the machine. Clones count together.
#[derive(Clone, Default)]
pub(crate) struct Lane(Arc<Used>);

#[derive(Default)]
struct Used {
    began: Option<Instant>,
    microseconds: AtomicU64,
    is_large: AtomicBool,
    /// How many of its [`Piece`]s there are.
    pieces: Mutex<usize>,
    stopwatch: Stopwatch,
}

/// Work that runs or waits for a core, and gives way to no other.
struct Piece<'a>(&'a Used);

/// How much one piece of work has to go through.
#[derive(Clone, Copy)]
pub enum Size {
    Findings(usize),
    Pages(usize),
    Bytes(usize),
}

impl Size {
    pub(crate) fn is_long(self) -> bool {
        self.is_over(LONG)
    }

    fn is_over(self, times_inline: usize) -> bool {
        match self {
            Self::Findings(items) | Self::Pages(items) => items > times_inline * INLINE_ITEMS,
            Self::Bytes(bytes) => bytes > times_inline * INLINE_BYTES,
        }
    }
}

/// Runs work that is no part of a walk, such as writing or checking a proof, where its size belongs.
pub async fn in_lane<T: Send + 'static>(
    size: Size,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    Lane::default().run(size, (), |()| work()).await.1
}

/// Runs work that is all that its process waits for. It gives way to nothing, and leaves the caller
/// free to stop waiting.
pub async fn in_front<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    PROMPT.run(Rank::default(), work).await
}

/// Runs work that gives way to all small questions of its process.
pub async fn behind<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    PATIENT.run(Rank::default(), work).await
}

/// How many of this process's questions run on a core or wait for one, large ones apart.
pub fn wanting_cores() -> usize {
    WANTING.load(Relaxed)
}

impl<'a> Piece<'a> {
    fn new(used: &'a Used) -> Self {
        let pieces = &mut *used.pieces.lock();
        WANTING.fetch_add(usize::from(*pieces == 0 && !used.is_large.load(Relaxed)), Relaxed);
        *pieces += 1;
        Self(used)
    }
}

impl Drop for Piece<'_> {
    fn drop(&mut self) {
        let pieces = &mut *self.0.pieces.lock();
        *pieces -= 1;
        WANTING.fetch_sub(usize::from(*pieces == 0 && !self.0.is_large.load(Relaxed)), Relaxed);
    }
}

impl Lane {
    pub fn starting_now(stopwatch: Stopwatch) -> Self {
        Self(Arc::new(Used { began: Some(Instant::now()), stopwatch, ..Used::default() }))
    }

    pub fn stopwatch(&self) -> &Stopwatch {
        &self.0.stopwatch
    }

    /// Whether the nodes should let other questions go first.
    pub fn is_large(&self) -> bool {
        self.0.is_large.load(Relaxed)
    }

    pub fn set_large(&self) {
        let pieces = self.0.pieces.lock();
        let was_large = self.0.is_large.swap(true, Relaxed);
        WANTING.fetch_sub(usize::from(*pieces > 0 && !was_large), Relaxed);
    }

    /// Runs `work` on `state`, and gives both back. Work that has not begun ends with the future.
    pub async fn run<S: Send + 'static, T: Send + 'static>(
        &self,
        size: Size,
        mut state: S,
        work: impl FnOnce(&mut S) -> T + Send + 'static,
    ) -> (S, T) {
        let (lane, used) = (self.clone(), Duration::from_micros(self.0.microseconds.load(Relaxed)));
        let _queued = self.stopwatch().during(Phase::Queued);
        let run = move || {
            let (started, _running) = (Instant::now(), lane.stopwatch().during(Phase::Checking));
            let result = work(&mut state);
            lane.0.microseconds.fetch_add(started.elapsed().as_micros() as u64, Relaxed);
            (state, result)
        };
        let gives_way = self.is_large() || size.is_long();
        let _piece = (!gives_way).then(|| Piece::new(&self.0));
        let pool = if gives_way {
            &*PATIENT
        } else if size.is_over(1) || used > INLINE_ALLOWANCE {
            &*PROMPT
        } else {
            return in_place(run).await;
        };
        pool.run((used.as_secs(), self.0.began), run).await
    }
}

/// Frees a value without making the caller wait.
pub(crate) fn discard(value: impl Send + 'static) {
    PATIENT.submit(Rank::default(), move || drop(value));
}

impl Pool {
    fn new(name: &'static str, niceness: i32) -> Self {
        let (cores, queue) = (cores(), Arc::<Mutex<Queue>>::default());
        let shared = queue.clone();
        let start = move |index| {
            // On Linux a priority belongs to one thread.
            if cfg!(target_os = "linux") {
                let _best_effort = rustix::process::nice(niceness);
            }
            if index >= cores {
                work_off(&shared);
            }
        };
        let threads = ThreadPoolBuilder::new().thread_name(|_| name.into()).start_handler(start);
        let threads = threads.num_threads(2 * cores).stack_size(STACK_BYTES).build();
        Self { _threads: threads.expect("the system can start threads"), queue }
    }

    async fn run<T: Send + 'static>(
        &'static self,
        rank: Rank,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (done, outcome) = tokio::sync::oneshot::channel();
        self.submit(rank, move || {
            if !done.is_closed() {
                drop(done.send(catch_unwind(AssertUnwindSafe(work))));
            }
        });
        let outcome = outcome.await.expect("the pool runs all that is awaited");
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    }

    fn submit(&'static self, rank: Rank, work: impl FnOnce() + Send + 'static) {
        let queue = &mut *self.queue.lock();
        queue.arrivals += 1;
        queue.work.insert((rank, queue.arrivals), Box::new(work));
        queue.idle.pop().inspect(|thread| _ = thread.notify_one());
    }
}

fn work_off(queue: &Mutex<Queue>) -> ! {
    let (called, mut queue) = (Arc::new(Condvar::new()), queue.lock());
    loop {
        match queue.work.pop_first() {
            Some((_, work)) => MutexGuard::unlocked(&mut queue, work),
            None => {
                queue.idle.push(called.clone());
                called.wait(&mut queue);
            }
        }
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures_util::FutureExt;
    use parking_lot::RwLock;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn small_work_that_turns_out_long_holds_up_no_other_task() {
        let (begin, begun) = tokio::sync::oneshot::channel();
        let (end, ended) = std::sync::mpsc::channel();
        let long = tokio::spawn(in_lane(Size::Bytes(1), move || {
            begin.send(()).unwrap();
            ended.recv_timeout(Duration::from_secs(60))
        }));
        begun.await.unwrap();
        tokio::spawn(async move { end.send(()) });
        assert_eq!(long.await.unwrap(), Ok(()));
    }

    #[test]
    fn small_work_that_turns_out_long_holds_up_no_timer() {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(4).enable_time().build().unwrap();
        for pieces in [1, 3, 4, 9] {
            let (gate, moment) = (Arc::new(RwLock::new(())), Duration::from_millis(20));
            let (shut, (ring, rung)) = (gate.write(), std::sync::mpsc::channel());
            for gate in vec![gate.clone(); pieces] {
                let ring = ring.clone();
                runtime.spawn(async move {
                    tokio::time::sleep(moment).await;
                    let timer = tokio::time::sleep(moment).map(move |()| ring.send(()));
                    tokio::spawn(timer);
                    in_lane(Size::Bytes(1), move || drop(gate.read())).await;
                });
            }
            assert!((0..pieces).all(|_| rung.recv_timeout(Duration::from_secs(60)).is_ok()));
            drop(shut);
        }
    }

    #[tokio::test]
    async fn work_in_front_keeps_its_priority_and_need_not_be_awaited() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        assert_eq!(in_front(niceness).await, niceness());
        let (_end, ended) = std::sync::mpsc::channel::<()>();
        assert!(in_front(move || ended.recv()).now_or_never().is_none());
    }

    #[test]
    fn work_that_waits_inside_a_parallel_loop_is_not_held_up_by_later_work() {
        let pool: &Pool = Box::leak(Box::new(Pool::new("testing", 0)));
        let [loop_gate, later_gate]: [Arc<RwLock<()>>; 2] = Default::default();
        let (loop_shut, _later_shut) = (loop_gate.write(), later_gate.write());
        let (split, (end, ended)) = (Arc::new(Barrier::new(3)), std::sync::mpsc::channel());
        let (halves, gate) = (split.clone(), loop_gate.clone());
        pool.submit(Rank::default(), move || {
            rayon::join(|| halves.wait(), || drop((halves.wait(), gate.read())));
            end.send(()).unwrap();
        });
        split.wait();
        let (begin, begun) = std::sync::mpsc::channel();
        for (gate, begin) in vec![(later_gate.clone(), begin); cores() - 1] {
            pool.submit(Rank::default(), move || drop((begin.send(()), gate.read())));
            begun.recv().unwrap();
        }
        drop(loop_shut);
        assert_eq!(ended.recv_timeout(Duration::from_secs(60)), Ok(()));
    }

    #[tokio::test]
    async fn work_of_any_smaller_size_runs_while_long_work_holds_every_thread() {
        let gate = Arc::new(RwLock::new(()));
        let (shut, long) = (gate.write(), Size::Bytes(LONG * INLINE_BYTES + 1));
        let hold = |_| {
            let gate = gate.clone();
            let mut held = in_lane(long, move || drop(gate.read())).boxed();
            assert!((&mut held).now_or_never().is_none());
            held
        };
        let held: Vec<_> = (0..2 * cores()).map(hold).collect();
        let sum = || rayon::join(|| 1, || 2);
        let small = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            [1, LONG * INLINE_BYTES].map(|bytes| runtime.block_on(in_lane(Size::Bytes(bytes), sum)))
        });
        assert_eq!(small.join().unwrap(), [(1, 2); 2]);
        drop(shut);
        futures_util::future::join_all(held).await;
    }
}
