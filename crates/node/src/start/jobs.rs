//! Threads for work that a machine must not wait for. If none can start, the job is dropped, and its
//! machine goes on as after a failed write.

use std::iter::{from_fn, once};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use super::host;

type Job = Box<dyn FnOnce() + Send>;

/// Each vote and seal is saved by a job, and starting a thread costs more than that.
const LINGER: Duration = Duration::from_secs(10);
/// After a longer job, such as a snapshot, the thread ends. The allocator would keep its memory for it.
const LONG_JOB: Duration = Duration::from_millis(10);

static POOL: Mutex<Pool> = Mutex::new(Pool { idle: 0, jobs: Vec::new() });
static HAS_JOB: Condvar = Condvar::new();

/// There is an idle thread for each job.
struct Pool {
    idle: usize,
    jobs: Vec<Job>,
}

pub(super) fn aside(job: Job) {
    let mut pool = POOL.lock();
    if pool.jobs.len() < pool.idle {
        pool.jobs.push(job);
        HAS_JOB.notify_one();
        return;
    }
    drop(pool);
    spawn("packing", || {
        for job in once(job).chain(from_fn(next_job)) {
            let started = Instant::now();
            job();
            if started.elapsed() > LONG_JOB {
                break;
            }
        }
    });
}

pub(super) fn background(job: Job) {
    spawn("compacting", || {
        host::give_way();
        job();
    });
}

fn next_job() -> Option<Job> {
    let mut pool = POOL.lock();
    pool.idle += 1;
    HAS_JOB.wait_while_for(&mut pool, |pool| pool.jobs.is_empty(), LINGER);
    pool.idle -= 1;
    pool.jobs.pop()
}

fn spawn(name: &str, job: impl FnOnce() + Send + 'static) {
    if let Err(error) = thread::Builder::new().name(name.into()).spawn(job) {
        tracing::error!("cannot start a thread: {error}");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

    #[test]
    fn no_job_waits_for_another() {
        for jobs in [1, 3, 2, 5, 1] {
            let all_run = Arc::new(Barrier::new(jobs + 1));
            for all_run in vec![all_run.clone(); jobs] {
                super::aside(Box::new(move || _ = all_run.wait()));
            }
            all_run.wait();
        }
    }
}
