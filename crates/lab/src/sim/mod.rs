//! The seeded simulator: the production machines on memory disks, under a virtual clock.
//!
//! One seed gives a cluster, a load, faults, liars and questions, and reproduces the run exactly.
//! The run is then judged against the ground truth, by one checker for each promise.

mod actions;
mod application;
mod archiving;
mod asking;
#[cfg(test)]
mod cold;
mod convergence;
mod cuts;
mod history;
mod host;
#[cfg(test)]
mod losses;
mod luck;
mod network;
mod past;
mod plan;
mod promises;
mod recovery;
mod run;
mod search;
#[cfg(test)]
mod seeds;
#[cfg(test)]
mod sequences;
mod setup;
mod specimen;
mod summary;
#[cfg(test)]
mod tests;
mod truth;
mod world;

use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering};

use inquest_roster::Hash;
use parking_lot::Mutex;
pub use past::Past;
pub(crate) use promises::other_statuses;
pub use search::{Case, Findings, search};
use serde::Serialize;
pub use specimen::{Specimen, Target};
pub use summary::{Summary, Tally};

use crate::lies::{Kind, Placement};

/// What one run came to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    pub seed: u64,
    pub nodes: usize,
    /// The lie that its liars tell, if it has any.
    pub kind: Option<Kind>,
    pub placement: Option<Placement>,
    pub violations: Vec<Violation>,
    pub tally: Tally,
    /// Covers the last seal, and so every log, and every answer.
    #[serde(skip)]
    pub trace: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub promise: &'static str,
    /// How an answer broke it, in words that name no node. Empty if the fleet did.
    pub kind: String,
    pub detail: String,
}

impl Violation {
    fn heading(&self) -> String {
        format!("{}: {}", self.promise, self.kind).trim_end_matches(": ").to_owned()
    }

    fn of_the_fleet(promise: &'static str, detail: impl Into<String>) -> Self {
        Self { promise, kind: String::new(), detail: detail.into() }
    }
}

/// One run. With `only`, its liars tell that lie, whichever the seed would draw.
pub fn run(seed: u64, only: Option<Kind>) -> Report {
    catch_unwind(|| run::run(seed, only, cuts::Cuts::FEW)).unwrap_or_else(|_| {
        let violations = vec![Violation::of_the_fleet("progress", "a node or the asker panicked")];
        Report { seed, violations, ..Report::default() }
    })
}

/// Runs the seeds from `first` on, on every core. `progress` hears of each run as it ends.
pub fn simulate(
    first: u64,
    runs: u64,
    only: Option<Kind>,
    progress: impl Fn(&Report) + Sync,
) -> Summary {
    let summary = Mutex::new(Summary::default());
    on_every_core(runs, |index| {
        let report = run(first.wrapping_add(index), only);
        progress(&report);
        summary.lock().add(report);
    });
    summary.into_inner()
}

/// Not on rayon: the walk uses its pool, and would start whole runs inside its own calls.
fn on_every_core(count: u64, each: impl Fn(u64) + Sync) {
    let started = AtomicU64::new(0);
    let work = || {
        while let index = started.fetch_add(1, Ordering::Relaxed)
            && index < count
        {
            each(index);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(work);
        }
    });
}
