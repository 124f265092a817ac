//! Where checking runs, so that a large question does not hold up small ones.
//!
//! A question starts on the async threads. Once it has used its allowance there, or has a large
//! piece of work, it goes to a pool that always serves the question that has had least time so far.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

const INLINE_ALLOWANCE: Duration = Duration::from_millis(200);
/// Work on more than this does not run on an async thread.
const INLINE_FINDINGS: usize = 2_000;
const INLINE_PAGES: usize = 2_000;
const INLINE_BYTES: usize = 256 << 10;
const STACK_BYTES: usize = 32 << 20;
/// Enough to let the async threads go first, and little enough to make progress on a busy machine.
const NICENESS: i32 = 4;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let yielding = |_| {
        // On Linux a priority belongs to one thread.
        if cfg!(target_os = "linux") {
            let _best_effort = rustix::process::nice(NICENESS);
        }
    };
    let pool = ThreadPoolBuilder::new().thread_name(|_| "checking".into()).start_handler(yielding);
    pool.stack_size(STACK_BYTES).build().expect("the system can start threads")
});

static QUEUE: Mutex<Queue> = Mutex::new(Queue { work: BTreeMap::new(), arrivals: 0, workers: 0 });

struct Queue {
    /// By the time that its question has used, and then by arrival.
    work: BTreeMap<(u64, u64), Box<dyn FnOnce() + Send>>,
    arrivals: u64,
    /// A thread that waits inside a parallel loop takes on other work, on the same stack. So the
    /// pool is never given more than it has threads for.
    workers: usize,
}

/// One question's share of the machine. Clones count together.
#[derive(Clone, Default)]
pub(crate) struct Lane(Arc<Used>);

#[derive(Default)]
struct Used {
    microseconds: AtomicU64,
    is_large: AtomicBool,
}

/// How much one piece of work has to go through.
#[derive(Clone, Copy)]
pub(crate) enum Size {
    Findings(usize),
    Pages(usize),
    Bytes(usize),
}

impl Size {
    fn is_small(self) -> bool {
        match self {
            Self::Findings(findings) => findings <= INLINE_FINDINGS,
            Self::Pages(pages) => pages <= INLINE_PAGES,
            Self::Bytes(bytes) => bytes <= INLINE_BYTES,
        }
    }
}

impl Lane {
    /// Whether the nodes should let other questions go first.
    pub fn is_large(&self) -> bool {
        self.0.is_large.load(Relaxed)
    }

    pub fn set_large(&self) {
        self.0.is_large.store(true, Relaxed);
    }

    /// Runs `work` on `state`, and gives both back. Work that has not begun ends with the future.
    pub async fn run<S: Send + 'static, T: Send + 'static>(
        &self,
        size: Size,
        mut state: S,
        work: impl FnOnce(&mut S) -> T + Send + 'static,
    ) -> (S, T) {
        let (lane, used) = (self.clone(), self.0.microseconds.load(Relaxed));
        let run = move || {
            let started = Instant::now();
            let result = work(&mut state);
            lane.0.microseconds.fetch_add(started.elapsed().as_micros() as u64, Relaxed);
            (state, result)
        };
        if size.is_small() && Duration::from_micros(used) < INLINE_ALLOWANCE && !self.is_large() {
            return run();
        }
        let (done, outcome) = tokio::sync::oneshot::channel();
        submit(used, move || {
            if !done.is_closed() {
                drop(done.send(catch_unwind(AssertUnwindSafe(run))));
            }
        });
        let outcome = outcome.await.expect("the pool runs all that is awaited");
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    }
}

/// Frees a value without making the caller wait.
pub(crate) fn discard(value: impl Send + 'static) {
    submit(0, move || drop(value));
}

fn submit(used: u64, work: impl FnOnce() + Send + 'static) {
    let queue = &mut *QUEUE.lock();
    queue.arrivals += 1;
    queue.work.insert((used, queue.arrivals), Box::new(work));
    if queue.workers < POOL.current_num_threads() {
        queue.workers += 1;
        POOL.spawn(|| {
            while let Some(work) = take() {
                work();
            }
        });
    }
}

fn take() -> Option<Box<dyn FnOnce() + Send>> {
    let queue = &mut *QUEUE.lock();
    let next = queue.work.pop_first();
    queue.workers -= usize::from(next.is_none());
    next.map(|(_, work)| work)
}
