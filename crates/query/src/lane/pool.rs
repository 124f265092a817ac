//! Threads that work off one queue in order of rank.
//!
//! To wake a thread can cost as much as a small piece of work, above all on a virtual machine. So a little
//! work is left to the threads that are awake. In case they are held up, a thread that runs out of work
//! looks at the queue once more after [`LOOK_AFTER`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rayon::{ThreadPool, ThreadPoolBuilder};

const STACK_BYTES: usize = 32 << 20;
/// The longest that work waits while a thread has none.
const LOOK_AFTER: Duration = Duration::from_micros(500);
/// How many pieces may wait for each thread that is awake.
const BACKLOG: usize = 4;

/// The parallel loops of its work stay on its own threads. Half of those take work from the queue, and the
/// others only help with loops. Left to `rayon`, a thread that waits inside one question's loop would begin
/// other questions' work on the same stack, and keep the first waiting for all of it.
pub(super) struct Pool {
    threads: ThreadPool,
    queue: Arc<Mutex<Queue>>,
}

/// The lowest goes first: a class, and when the question began.
pub(super) type Rank = (u32, Option<Instant>);

#[derive(Default)]
struct Queue {
    /// By rank, and then by arrival.
    work: BTreeMap<(Rank, u64), Box<dyn FnOnce() + Send>>,
    arrivals: u64,
    /// How many threads are at work, and how many have been woken and have yet to run.
    working: usize,
    woken: usize,
    /// The thread that will soon wake by itself.
    looking: Option<Arc<Condvar>>,
    /// The last has the warmest caches.
    idle: Vec<Arc<Condvar>>,
}

impl Pool {
    pub fn new(name: &'static str, niceness: i32) -> Self {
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
        Self { threads: threads.expect("the system can start threads"), queue }
    }

    pub fn has_this_thread(&self) -> bool {
        self.threads.current_thread_index().is_some()
    }

    pub fn submit(&self, rank: Rank, work: impl FnOnce() + Send + 'static) {
        let queue = &mut *self.queue.lock();
        queue.arrivals += 1;
        queue.work.insert((rank, queue.arrivals), Box::new(work));
        queue.wake_if_needed();
    }
}

impl Queue {
    fn wake_if_needed(&mut self) {
        let is_watched = self.woken > 0 || self.looking.is_some();
        let may_wait = if is_watched { BACKLOG * (self.working + self.woken) } else { 0 };
        if self.work.len() <= may_wait {
            return;
        }
        let thread = self.looking.take_if(|_| self.working == 0 || self.idle.is_empty());
        if let Some(thread) = thread.or_else(|| self.idle.pop()) {
            self.woken += 1;
            thread.notify_one();
        }
    }
}

fn work_off(queue: &Mutex<Queue>) -> ! {
    let (bell, mut queue) = (Arc::new(Condvar::new()), queue.lock());
    loop {
        queue.working += 1;
        while let Some((_, work)) = queue.work.pop_first() {
            queue.wake_if_needed();
            MutexGuard::unlocked(&mut queue, work);
        }
        queue.working -= 1;
        wait_for_work(&mut queue, &bell);
    }
}

fn wait_for_work(queue: &mut MutexGuard<Queue>, bell: &Arc<Condvar>) {
    let mut is_woken = false;
    if queue.looking.is_none() {
        queue.looking = Some(bell.clone());
        bell.wait_for(queue, LOOK_AFTER);
        is_woken = queue.looking.take_if(|it| Arc::ptr_eq(it, bell)).is_none();
        if !is_woken && !queue.work.is_empty() {
            return;
        }
    }
    if !is_woken {
        queue.idle.push(bell.clone());
        bell.wait(queue);
    }
    queue.woken -= 1;
}

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::mpsc::channel;

    use parking_lot::RwLock;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    #[test]
    fn work_that_is_left_to_threads_that_are_held_up_is_done_by_another() {
        let pool = Pool::new("testing", 0);
        for _ in 0..200 {
            let (all_run, (end, ended)) = (Arc::new(Barrier::new(cores())), channel());
            for (all_run, end) in vec![(all_run, end); cores()] {
                pool.submit(Rank::default(), move || _ = (all_run.wait(), end.send(())));
            }
            assert!((0..cores()).all(|_| ended.recv_timeout(PATIENCE).is_ok()));
        }
    }

    #[test]
    fn work_that_waits_inside_a_parallel_loop_is_not_held_up_by_later_work() {
        let pool = Pool::new("testing", 0);
        let [loop_gate, later_gate]: [Arc<RwLock<()>>; 2] = Default::default();
        let (loop_shut, _later_shut) = (loop_gate.write(), later_gate.write());
        let (split, (end, ended)) = (Arc::new(Barrier::new(3)), channel());
        let (halves, gate) = (split.clone(), loop_gate.clone());
        pool.submit(Rank::default(), move || {
            rayon::join(|| halves.wait(), || drop((halves.wait(), gate.read())));
            end.send(()).unwrap();
        });
        split.wait();
        let (begin, begun) = channel();
        for (gate, begin) in vec![(later_gate.clone(), begin); cores() - 1] {
            pool.submit(Rank::default(), move || drop((begin.send(()), gate.read())));
            begun.recv().unwrap();
        }
        drop(loop_shut);
        assert_eq!(ended.recv_timeout(PATIENCE), Ok(()));
    }
}
