//! Where checking runs, so that a huge question does not hold up small ones.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::Semaphore;

/// A question with more findings than this is huge, and so is a job with more pages or a
/// reply with more bytes.
const HUGE_FINDINGS: usize = 2_000;
const HUGE_PAGES: usize = 2_000;
const HUGE_BYTES: usize = 256 << 10;
const STACK_BYTES: usize = 32 << 20;
const NICENESS: i32 = 12;

/// One thread a core, which the system runs only when the async threads have nothing to do.
static SLOW: LazyLock<ThreadPool> = LazyLock::new(|| {
    let yielding = |_| {
        // On Linux a priority belongs to one thread.
        if cfg!(target_os = "linux") {
            let _best_effort = rustix::process::nice(NICENESS);
        }
    };
    let pool = ThreadPoolBuilder::new().thread_name(|_| "checking".into()).start_handler(yielding);
    pool.stack_size(STACK_BYTES).build().expect("the system can start threads")
});

/// A thread that waits inside a parallel loop takes on other work, on the same stack. So the pool
/// is never given more than it has threads for.
static SEATS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(SLOW.current_num_threads()));

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    /// On the async thread itself.
    Quick,
    Slow,
}

impl Lane {
    pub fn for_findings(findings: usize) -> Self {
        if findings > HUGE_FINDINGS { Self::Slow } else { Self::Quick }
    }

    pub fn for_pages(pages: usize) -> Self {
        if pages > HUGE_PAGES { Self::Slow } else { Self::Quick }
    }

    pub fn for_bytes(bytes: usize) -> Self {
        if bytes > HUGE_BYTES { Self::Slow } else { Self::Quick }
    }

    /// Runs `work` on `state`, and gives both back.
    pub async fn run<S: Send + 'static, T: Send + 'static>(
        self,
        mut state: S,
        work: impl FnOnce(&mut S) -> T + Send + 'static,
    ) -> (S, T) {
        let run = move || {
            let result = work(&mut state);
            (state, result)
        };
        if self == Self::Quick {
            return run();
        }
        let seat = SEATS.acquire().await.expect("the seats are never closed");
        let (done, outcome) = tokio::sync::oneshot::channel();
        SLOW.spawn_fifo(move || drop((done.send(catch_unwind(AssertUnwindSafe(run))), seat)));
        let outcome = outcome.await.expect("the pool runs all that it is given");
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    }

    /// Frees a value without making the caller wait.
    pub fn discard(self, value: impl Send + 'static) {
        if self == Self::Slow {
            SLOW.spawn_fifo(move || drop(value));
        }
    }
}
