//! Whether a try at the verdict waits for a finding that it lacks, or is given up.
//!
//! Giving up gathers all that it lacks into one wave. But the last tries at a large verdict take a second each,
//! and lack only a few findings. Those wait, for up to half as long as another try would take.

use std::time::{Duration, Instant};

use inquest_check::Verdict;
use inquest_find::{Job, Walk};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::fetch::Fetcher;
use crate::lane::{Lane, Size};
use crate::stopwatch::Phase;

/// A try that is shorter is worth only a few requests.
const LONG_TRY: Duration = Duration::from_millis(20);

pub(super) struct Tries {
    fetcher: Fetcher,
    lane: Lane,
    /// Without its waits.
    longest: Duration,
    /// Whether there has been one since the question turned out large.
    pub has_tried_large: bool,
}

impl Tries {
    pub fn new(fetcher: Fetcher, lane: Lane) -> Self {
        Self { fetcher, lane, longest: Duration::ZERO, has_tried_large: false }
    }

    pub async fn conclude(&mut self, walk: Walk) -> (Walk, Option<Verdict>) {
        // Only a large question's work is sure to run on a thread that may block.
        let waits = self.lane.is_large() && self.longest >= LONG_TRY;
        let (fetcher, runtime, patience) =
            (self.fetcher.clone(), Handle::current(), self.longest / 2);
        let stopwatch = self.lane.stopwatch().clone();
        let conclude = move |walk: &mut Walk| {
            let _trying = stopwatch.during(Phase::Verdict);
            let (began, waited) = (Instant::now(), Mutex::new(Duration::ZERO));
            let fetch = |job: Job| {
                let (asked, left) = (Instant::now(), patience.checked_sub(*waited.lock())?);
                let done = runtime.block_on(async { timeout(left, fetcher.complete(job)).await });
                *waited.lock() += asked.elapsed();
                done.ok()
            };
            let verdict = walk.conclude_with(waits.then_some(&fetch));
            (verdict, began.elapsed().saturating_sub(waited.into_inner()))
        };
        let (walk, (verdict, took)) =
            self.lane.run(Size::Findings(walk.progress()), walk, conclude).await;
        self.longest = self.longest.max(took);
        (walk, verdict)
    }
}
