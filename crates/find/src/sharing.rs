//! How a job takes over the work of earlier walks, and leaves its own for later ones.

use std::sync::Arc;

use inquest_check::Cut;
use inquest_log::{Page, Touched};

use crate::{Job, Kept};

/// More than this many at a time would weigh down the proofs of other questions.
const MAX_TASKS: usize = 64;
const MAX_FINDINGS: usize = 512;
/// About the memory that a finding takes, and each task that it leads to.
const FINDING_BYTES: usize = 1 << 10;
const FOLLOW_UP_BYTES: usize = 512;

impl Job {
    pub(crate) fn recall(&mut self) {
        let Some(cache) = self.pages.cache().cloned() else { return };
        let mut needed = Vec::new();
        self.check.adopt(|basis, task| {
            let Kept { finished, pages } = cache.get(basis, task)?;
            needed.push(pages);
            Some(finished)
        });
        needed.into_iter().for_each(|pages| self.pages.vouch(pages));
    }

    /// Runs the check, and keeps what it finds if that is little.
    pub(crate) fn check_and_share(&mut self) {
        self.check.accept_added();
        let limit = || self.pages.is_over_share().then_some(Cut::TooLarge).or_else(&self.limit);
        let tasks = self.check.pending().len();
        let is_shared = self.is_shared && (1..=MAX_TASKS).contains(&tasks);
        let Some(cache) = self.pages.cache().filter(|_| is_shared) else {
            return self.check.run(&self.pages, &limit);
        };
        let touched = Touched::new(&self.pages);
        self.check.collected = Some(Vec::new());
        self.check.run(&touched, &limit);
        let collected = self.check.collected.take().unwrap_or_default();
        if (1..=MAX_FINDINGS).contains(&collected.len()) {
            let (basis, pages): (_, Arc<[Arc<Page>]>) =
                (self.check.basis(), touched.pages().into());
            let share = pages.iter().map(|page| page.weight()).sum::<usize>() / collected.len();
            for finished in collected {
                let bytes = share + FINDING_BYTES + FOLLOW_UP_BYTES * finished.fan_out();
                let task = finished.task().clone();
                cache.keep(
                    basis,
                    task,
                    Kept { finished: finished.into(), pages: pages.clone() },
                    bytes,
                );
            }
        }
    }
}
