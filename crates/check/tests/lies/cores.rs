//! Runs the cases of one test side by side.

use std::sync::Mutex;
use std::thread;

use itertools::Itertools;

/// The checker uses rayon's pool itself, and a job that waited there would take up other cases meanwhile.
pub fn on_all_cores<T: Sync, U: Send>(items: &[T], work: impl Fn(&T) -> U + Sync) -> Vec<U> {
    let queue = Mutex::new(items.iter().enumerate());
    let next = || queue.lock().unwrap().next();
    let worker = || std::iter::from_fn(next).map(|(index, item)| (index, work(item))).collect_vec();
    thread::scope(|scope| {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let workers = (0..cores).map(|_| scope.spawn(worker)).collect_vec();
        let done = workers.into_iter().flat_map(|worker| worker.join().unwrap());
        done.sorted_by_key(|it| it.0).map(|it| it.1).collect()
    })
}
