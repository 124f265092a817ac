//! How a job takes over the work of earlier walks, and leaves its own for later ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_check::{AtHand, Cut, Finished, LogCheck, Task};
use inquest_log::{Page, PageRef, Pages, Read, Touched, Unread};
use inquest_roster::{Hash, NodeId};
use parking_lot::Mutex;

use crate::{Cache, Job, Kept};

/// More than this many at a time would weigh down the proofs of other questions.
const MAX_TASKS: usize = 64;
const MAX_FINDINGS: usize = 512;
/// About the memory that a finding takes, and each task that it leads to.
const FINDING_BYTES: usize = 1 << 10;
const FOLLOW_UP_BYTES: usize = 512;

/// What a walk can give a try at the verdict without a request.
pub(crate) struct Shelf<'a> {
    pub jobs: &'a BTreeMap<NodeId, Job>,
    pub cache: Option<&'a dyn Cache>,
    /// Whether new findings are kept for other walks.
    pub is_shared: bool,
    /// What it has given, with the pages that a proof needs for that.
    pub needed: Mutex<Vec<(NodeId, Kept)>>,
}

/// The cache's pages of one log.
struct Cached<'a>(&'a dyn Cache, NodeId);

impl AtHand for Shelf<'_> {
    fn finish(&self, log: LogCheck, task: &Task) -> Option<Arc<Finished>> {
        let (node, basis) = (log.node(), log.basis());
        let job = self.jobs.get(&node);
        // A page that came now could fill one of its gaps in the proof.
        let cache = self.cache.filter(|_| job.is_none_or(|job| job.pages.cache().is_some()));
        let run = || {
            let cached = cache.map(|cache| Cached(cache, node));
            let touched = Touched::new(match job {
                Some(job) => &job.pages as &dyn Pages,
                None => cached.as_ref()?,
            });
            let finished = log.run_alone(task, &touched)?.into();
            let kept = Kept { finished, pages: touched.pages().into() };
            if let Some(cache) = cache.filter(|_| self.is_shared) {
                kept.clone().share(cache, basis, 1);
            }
            Some(kept)
        };
        let kept = cache.and_then(|it| it.get(basis, task)).or_else(run)?;
        self.needed.lock().push((node, kept.clone()));
        Some(kept.finished)
    }
}

impl Pages for Cached<'_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.0.page(self.1, reference.id).ok_or(Unread::Missing(*reference))
    }
}

impl Kept {
    /// Its pages are those of so many findings.
    fn share(self, cache: &dyn Cache, basis: Hash, findings: usize) {
        let pages = self.pages.iter().map(|page| page.weight()).sum::<usize>() / findings;
        let bytes = pages + FINDING_BYTES + FOLLOW_UP_BYTES * self.finished.fan_out();
        cache.keep(basis, self.finished.task().clone(), self, bytes);
    }
}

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
            let findings = collected.len();
            for finished in collected.into_iter().map(Arc::new) {
                Kept { finished, pages: pages.clone() }.share(&**cache, basis, findings);
            }
        }
    }
}
