//! Whether a try at the verdict waits for the findings and notes that it lacks, or is given up.
//!
//! Giving up gathers all that it lacks into one wave. But the last tries at a large verdict take a second each,
//! and lack only a few. Those wait, for up to half as long as another try would take.

use std::sync::Arc;
use std::time::{Duration, Instant};

use inquest_check::notes::{FleetFetch, Lookup};
use inquest_check::{Cluster, Verdict};
use inquest_find::{Fetch, Job, Walk};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::fetch::Fetcher;
use crate::lane::{Lane, Size};
use crate::notes::Notes;
use crate::stopwatch::Phase;

/// A try that is shorter is worth only a few requests.
const LONG_TRY: Duration = Duration::from_millis(20);

pub(super) struct Tries {
    fetcher: Fetcher,
    notes: Arc<Notes>,
    lane: Lane,
    /// Without its waits.
    longest: Duration,
    /// Whether there has been one since the question turned out large.
    pub has_tried_large: bool,
}

/// Those of one try.
struct Waits {
    fetcher: Fetcher,
    notes: Arc<Notes>,
    cluster: Arc<Cluster>,
    runtime: Handle,
    patience: Duration,
    waited: Mutex<Duration>,
}

impl Tries {
    pub fn new(fetcher: Fetcher, notes: Arc<Notes>, lane: Lane) -> Self {
        Self { fetcher, notes, lane, longest: Duration::ZERO, has_tried_large: false }
    }

    pub async fn conclude(&mut self, walk: Walk) -> (Walk, Option<Verdict>) {
        // Only a large question's work is sure to run on a thread that may block.
        let may_wait =
            self.lane.is_large() && self.longest >= LONG_TRY && !walk.has_yet_to_confirm();
        let waits = Waits {
            fetcher: self.fetcher.clone(),
            notes: self.notes.clone(),
            cluster: walk.cluster().clone(),
            runtime: Handle::current(),
            patience: self.longest / 2,
            waited: Mutex::default(),
        };
        let stopwatch = self.lane.stopwatch().clone();
        let conclude = move |walk: &mut Walk| {
            let (_trying, began) = (stopwatch.during(Phase::Verdict), Instant::now());
            let verdict = walk.conclude_with(may_wait.then_some(&waits));
            (verdict, began.elapsed().saturating_sub(waits.waited.into_inner()))
        };
        let (walk, (verdict, took)) =
            self.lane.run(Size::Findings(walk.progress()), walk, conclude).await;
        self.longest = self.longest.max(took);
        (walk, verdict)
    }
}

impl Waits {
    fn wait<T>(&self, fetch: impl Future<Output = T>) -> Option<T> {
        let (asked, left) = (Instant::now(), self.patience.checked_sub(*self.waited.lock())?);
        let done = self.runtime.block_on(async { timeout(left, fetch).await });
        *self.waited.lock() += asked.elapsed();
        done.ok()
    }
}

impl Fetch for Waits {
    fn job(&self, job: Job) -> Option<Job> {
        self.wait(self.fetcher.complete(job))
    }

    fn notes(&self, lookup: &Lookup) -> Option<(FleetFetch, u32, usize)> {
        let (fetch, fetched) =
            self.wait(self.notes.clone().look_up(self.cluster.clone(), vec![lookup.clone()]))?;
        Some((fetch, fetched.round_trips, fetched.bytes))
    }
}
