//! Where a question's wait goes.
//!
//! A question does many things at once. Each moment counts once, for the first [`Phase`] that is going on
//! then. So the parts add up to the wait, and a question waits for others only while it has nothing to compute.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// What a question is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Searching for the causes, and putting the answer together.
    Verdict,
    /// Checking the pages of replies, and working out the next requests.
    Checking,
    /// It has work to do, and waits for a thread.
    Queued,
    /// Waiting for a seal that covers its window.
    Seal,
    /// Waiting for the fleet's notes.
    Notes,
    /// Waiting for the evidence against known liars.
    Evidence,
    /// Waiting for the last tenth of the logs that it asked for together.
    LastLogs,
    /// Waiting for the other nine tenths.
    Logs,
    /// None of these, such as waiting for memory.
    Other,
}

/// The time that a question has spent in each phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spent([Duration; Phase::ALL.len()]);

/// Clones count together.
#[derive(Clone, Default)]
pub(crate) struct Stopwatch(Arc<Mutex<Running>>);

#[derive(Default)]
struct Running {
    since: Option<Instant>,
    going_on: [usize; Phase::ALL.len()],
    spent: Spent,
}

/// Its phase goes on until it is dropped.
pub(crate) struct During(Stopwatch, Phase);

impl Phase {
    pub const ALL: [Self; 9] = {
        use Phase::*;
        [Verdict, Checking, Queued, Seal, Notes, Evidence, LastLogs, Logs, Other]
    };
}

impl Spent {
    pub fn on(&self, phase: Phase) -> Duration {
        self.0[phase as usize]
    }
}

impl Stopwatch {
    /// It starts with its first phase.
    pub fn during(&self, phase: Phase) -> During {
        self.0.lock().at(Instant::now()).going_on[phase as usize] += 1;
        During(self.clone(), phase)
    }

    pub async fn time<T>(&self, phase: Phase, work: impl Future<Output = T>) -> T {
        let _during = self.during(phase);
        work.await
    }

    pub fn spent(&self) -> Spent {
        self.0.lock().at(Instant::now()).spent
    }
}

impl Running {
    fn at(&mut self, now: Instant) -> &mut Self {
        let first = self.going_on.iter().position(|&count| count > 0);
        let passed = now - self.since.replace(now).unwrap_or(now);
        self.spent.0[first.unwrap_or(Phase::Other as usize)] += passed;
        self
    }
}

impl Drop for During {
    fn drop(&mut self) {
        self.0.0.lock().at(Instant::now()).going_on[self.1 as usize] -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_moment_counts_once_and_computing_comes_before_waiting() {
        let (mut running, start) = (Running::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        running.at(at(0)).going_on[Phase::Logs as usize] += 1;
        running.at(at(1)).going_on[Phase::Checking as usize] += 2;
        running.at(at(3)).going_on[Phase::Checking as usize] -= 1;
        running.at(at(5)).going_on[Phase::Checking as usize] -= 1;
        running.at(at(7)).going_on[Phase::Logs as usize] -= 1;
        let spent = running.at(at(15)).spent;
        let ms = [Phase::Logs, Phase::Checking, Phase::Other].map(|it| spent.on(it).as_millis());
        assert_eq!(ms, [3, 4, 8]);
    }
}
