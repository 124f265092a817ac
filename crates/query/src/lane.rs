//! Where questions run, so that a large one does not hold up small ones, and none holds up a socket or a timer.
//!
//! The async runtime only moves bytes and keeps time. A question's futures are polled by a pool of threads, which
//! serves the questions that have used the least, and of those the oldest: to share the cores evenly would have
//! all finish late. Work cannot be interrupted, so large questions have a pool of their own, which the system
//! interrupts.

mod pool;

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use async_task::{Builder, Runnable};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};
use tracing::Instrument;

pub(crate) use self::pool::cores;
use self::pool::{Pool, Rank};
use crate::stopwatch::{Phase, Stopwatch};

/// Work on no more than this may run on the only thread of a runtime.
const SMALL_ITEMS: usize = 2_000;
const SMALL_BYTES: usize = 256 << 10;
/// Work on so many times more is long.
const LONG: usize = 14;
/// A question leaves the first class once it has used this much, and each next one at so many times more.
const FIRST_CLASS_US: u64 = 64_000;
const CLASS_GROWTH: u64 = 8;
/// A question that has kept cores for this long is large, however little it holds.
const LARGE_US: u64 = 1_000_000;
/// Enough to let the other threads go first, and little enough to make progress on a busy machine.
const NICENESS: i32 = 8;

static PROMPT: LazyLock<Pool> = LazyLock::new(|| Pool::new("checking", 0));
static PATIENT: LazyLock<Pool> = LazyLock::new(|| Pool::new("checking-large", NICENESS));
static WANTING: AtomicUsize = AtomicUsize::new(0);

/// A future that runs by itself. Dropping this ends it, unless it has been detached.
pub(crate) type Spawned<T> = async_task::Task<T>;

/// One question's share of the machine. Clones count together.
#[derive(Clone, Default)]
pub(crate) struct Lane(Arc<Used>);

#[derive(Default)]
struct Used {
    /// Work that ends a question has none, and goes first.
    began: Option<Instant>,
    microseconds: AtomicU64,
    is_large: AtomicBool,
    /// How many of its [`Piece`]s there are.
    pieces: Mutex<usize>,
    stopwatch: Stopwatch,
}

/// Work that runs or waits for a core, and gives way to no other.
struct Piece(Arc<Used>);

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

    fn is_over(self, times_small: usize) -> bool {
        match self {
            Self::Findings(items) | Self::Pages(items) => items > times_small * SMALL_ITEMS,
            Self::Bytes(bytes) => bytes > times_small * SMALL_BYTES,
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
    spawn(async { work() }, |step| PROMPT.submit(Rank::default(), || _ = step.run())).await
}

/// Runs work that gives way to all small questions of its process.
pub async fn behind<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn(async { work() }, |step| PATIENT.submit(Rank::default(), || _ = step.run())).await
}

/// Frees a value without making the caller wait.
pub(crate) fn discard(value: impl Send + 'static) {
    PATIENT.submit(Rank::default(), move || drop(value));
}

/// How many of this process's questions run on a core or wait for one, large ones apart.
pub fn wanting_cores() -> usize {
    WANTING.load(Relaxed)
}

impl Lane {
    pub fn starting_now(stopwatch: Stopwatch) -> Self {
        Self(Arc::new(Used { began: Some(Instant::now()), stopwatch, ..Used::default() }))
    }

    pub fn stopwatch(&self) -> &Stopwatch {
        &self.0.stopwatch
    }

    pub fn began(&self) -> Option<Instant> {
        self.0.began
    }

    /// Whether the nodes should let other questions go first.
    pub fn is_large(&self) -> bool {
        self.0.is_large.load(Relaxed)
    }

    /// Whether it has used as much time on the cores as only a large question does.
    pub fn has_used_much(&self) -> bool {
        self.0.microseconds.load(Relaxed) > LARGE_US
    }

    pub fn set_large(&self) {
        let pieces = self.0.pieces.lock();
        let was_large = self.0.is_large.swap(true, Relaxed);
        WANTING.fetch_sub(usize::from(*pieces > 0 && !was_large), Relaxed);
    }

    /// Starts a part of the question. It may compute as it goes, but is to give long work to [`Lane::run`].
    pub fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Spawned<T> {
        let (future, runtime) = (future.in_current_span().boxed(), Handle::current());
        if runtime.runtime_flavor() == RuntimeFlavor::MultiThread {
            return self.spawn_in_pool(future, false);
        }
        // Such a runtime may have a virtual clock, which would run ahead while other threads work.
        spawn(future, move |step| drop(runtime.spawn(async { step.run() })))
    }

    /// Runs `work` on `state` where its size belongs, and gives both back. Work that has not begun ends with
    /// the future.
    pub async fn run<S: Send + 'static, T: Send + 'static>(
        &self,
        size: Size,
        mut state: S,
        work: impl FnOnce(&mut S) -> T + Send + 'static,
    ) -> (S, T) {
        let run = move || {
            let result = work(&mut state);
            (state, result)
        };
        let is_here = if self.is_large() || size.is_long() {
            PATIENT.has_this_thread()
        } else if Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread {
            PROMPT.has_this_thread()
        } else {
            !size.is_over(1)
        };
        if is_here {
            run()
        } else {
            self.spawn_in_pool(async { run() }.boxed(), size.is_long()).await
        }
    }

    fn spawn_in_pool<T: Send + 'static>(
        &self,
        future: BoxFuture<'static, T>,
        is_long: bool,
    ) -> Spawned<T> {
        let (lane, runtime) = (self.clone(), Handle::current());
        spawn(future, move |step| lane.queue(step, runtime.clone(), is_long))
    }

    fn queue(&self, step: Runnable, runtime: Handle, is_long: bool) {
        let (gives_way, used) = (is_long || self.is_large(), self.0.clone());
        let piece = (!gives_way).then(|| Piece::new(used.clone()));
        let (pool, queued) =
            (if gives_way { &PATIENT } else { &PROMPT }, used.stopwatch.during(Phase::Queued));
        pool.submit(used.rank(), move || {
            let (started, _running) = (Instant::now(), used.stopwatch.during(Phase::Checking));
            let _held = (piece, queued, runtime.enter());
            step.run();
            used.microseconds.fetch_add(started.elapsed().as_micros() as u64, Relaxed);
        });
    }
}

impl Used {
    fn rank(&self) -> Rank {
        let used = self.microseconds.load(Relaxed) / FIRST_CLASS_US;
        (used.checked_ilog(CLASS_GROWTH).map_or(0, |class| class + 1), self.began)
    }
}

impl Piece {
    fn new(used: Arc<Used>) -> Self {
        let mut pieces = used.pieces.lock();
        WANTING.fetch_add(usize::from(*pieces == 0 && !used.is_large.load(Relaxed)), Relaxed);
        *pieces += 1;
        drop(pieces);
        Self(used)
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        let pieces = &mut *self.0.pieces.lock();
        *pieces -= 1;
        WANTING.fetch_sub(usize::from(*pieces == 0 && !self.0.is_large.load(Relaxed)), Relaxed);
    }
}

/// A panic goes on in whoever awaits the result.
fn spawn<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
    schedule: impl Fn(Runnable) + Send + Sync + 'static,
) -> Spawned<T> {
    let (first, spawned) = Builder::new().propagate_panic(true).spawn(|()| future, schedule);
    first.schedule();
    spawned
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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

    #[tokio::test]
    async fn work_of_any_smaller_size_runs_while_long_work_holds_every_thread() {
        let gate = Arc::new(RwLock::new(()));
        let (shut, long) = (gate.write(), Size::Bytes(LONG * SMALL_BYTES + 1));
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
            [1, LONG * SMALL_BYTES].map(|bytes| runtime.block_on(in_lane(Size::Bytes(bytes), sum)))
        });
        assert_eq!(small.join().unwrap(), [(1, 2); 2]);
        drop(shut);
        futures_util::future::join_all(held).await;
    }
}
