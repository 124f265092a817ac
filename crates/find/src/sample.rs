//! Serving a large request from a sample of its tasks.
//!
//! A node runs tasks only to learn which pages they read. Where thousands of them lie close together,
//! as at a job's coordinator, a quarter of them read nearly every page that all of them do. The asker
//! comes back for the rest, which takes less time than to run the other three quarters.

use inquest_check::Task;

/// Fewer tasks than this are all run.
pub(crate) const SAMPLED_TASKS: usize = 1_024;
/// The second sample has found too little to go on if the first found this many times more.
const SATURATED: usize = 16;

/// Gives `run` two samples of an eighth each, and then the other tasks unless the second sample
/// added little to the `bytes` that are to be sent. The first task is always run.
pub(crate) fn run_enough(
    tasks: Vec<Task>,
    bytes: impl Fn() -> usize,
    mut run: impl FnMut(Vec<Task>),
) {
    if tasks.iter().filter(|task| !task.only_confirms()).count() < SAMPLED_TASKS {
        return run(tasks);
    }
    let [mut first, mut second, mut rest, mut facts] = Default::default();
    for (index, task) in (0_u32..).zip(tasks) {
        // Tasks of different kinds take turns, so every eighth would be of one kind.
        let part: &mut Vec<_> = match index.wrapping_mul(0x9e37_79b9) >> 29 {
            _ if task.only_confirms() => &mut facts,
            0 => &mut first,
            1 => &mut second,
            _ => &mut rest,
        };
        part.push(task);
    }
    let [_, in_first, in_second] = [facts, first, second].map(|tasks| {
        let before = bytes();
        run(tasks);
        bytes() - before
    });
    if in_second * SATURATED >= in_first {
        run(rest);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::collections::BTreeSet;

    use inquest_check::LogQuery;

    use super::*;

    /// How many of some steps are run, and how many pages those read.
    fn served(steps: u64, steps_in_page: u64) -> (usize, usize) {
        let tasks = (0..steps).map(|position| Task::Query(LogQuery::step(position))).collect();
        let (pages, mut run) = (RefCell::new(BTreeSet::new()), 0);
        let mut read = |task| {
            let Task::Query(LogQuery::Step { position }) = task else { unreachable!() };
            pages.borrow_mut().insert(position / steps_in_page);
            run += 1;
        };
        run_enough(tasks, || pages.borrow().len(), |tasks| tasks.into_iter().for_each(&mut read));
        (run, pages.take().len())
    }

    #[test]
    fn only_tasks_that_share_their_pages_are_left_out() {
        let (run, pages) = served(6_400, 64);
        assert!(run < 1_700 && pages == 100, "{run} {pages}");
        assert_eq!(served(6_400, 2), (6_400, 3_200));
        assert_eq!(served(640, 64), (640, 10));
    }
}
