//! Running work that is nearly always brief on an async thread.
//!
//! Few bytes can still take seconds to check. `block_in_place` guards against that, but wakes another
//! thread each time, and a question has hundreds of pieces. So work runs as it is while another thread of
//! the runtime is free, and a watcher wakes that one if the work lasts. It then serves the sockets and
//! timers, and takes over the queued tasks.

use std::sync::LazyLock;
use std::thread::{self, Thread};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};

const WATCH_EVERY: Duration = Duration::from_millis(3);
/// The watcher sleeps until it is called, once it has seen no work so many times in a row.
const IDLE_WATCHES: u32 = 30;

static HELD: Mutex<Held> = Mutex::new(Held { runtimes: Vec::new(), is_watched: false });
static WATCHER: LazyLock<Thread> = LazyLock::new(|| {
    let watcher = thread::Builder::new().name("watching".into()).spawn(watch);
    watcher.expect("the system can start threads").thread().clone()
});

struct Held {
    /// One for each thread that is at such work.
    runtimes: Vec<Handle>,
    is_watched: bool,
}

struct Holding(Handle);

pub(super) async fn in_place<T>(work: impl FnOnce() -> T) -> T {
    let runtime = Handle::current();
    if runtime.runtime_flavor() != RuntimeFlavor::MultiThread {
        return work();
    }
    // No other thread can take over the task that this one has woken last.
    tokio::task::yield_now().await;
    match Holding::if_spare(runtime) {
        Some(_holding) => work(),
        None => tokio::task::block_in_place(work),
    }
}

impl Holding {
    fn if_spare(runtime: Handle) -> Option<Self> {
        let mut held = HELD.lock();
        if held.runtimes.len() + 1 >= runtime.metrics().num_workers() {
            return None;
        }
        held.runtimes.push(runtime.clone());
        if !std::mem::replace(&mut held.is_watched, true) {
            WATCHER.unpark();
        }
        Some(Self(runtime))
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        let runtimes = &mut HELD.lock().runtimes;
        let own = runtimes.iter().position(|it| it.id() == self.0.id());
        runtimes.swap_remove(own.expect("it was listed"));
    }
}

fn watch() {
    let mut idle = 0;
    loop {
        thread::sleep(WATCH_EVERY);
        let mut held = HELD.lock();
        idle = if held.runtimes.is_empty() { idle + 1 } else { 0 };
        held.is_watched = idle < IDLE_WATCHES;
        let runtimes: Vec<_> = held.runtimes.iter().unique_by(|it| it.id()).cloned().collect();
        drop(held);
        runtimes.iter().for_each(|runtime| drop(runtime.spawn(async {})));
        if idle >= IDLE_WATCHES {
            thread::park();
        }
    }
}
