//! How a walk takes over the work of earlier ones, and leaves its own for later ones.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use inquest_check::{AtHand, Basis, Cut, Finished, LogCheck, Task, Verifier};
use inquest_log::{Page, PageRef, Pages, Read, Touched, Unread};
use inquest_roster::NodeId;
use parking_lot::Mutex;

use crate::fetched::Unpacked;
use crate::{Cache, Job, Kept};

/// More than this many at a time would weigh down the proofs of other questions.
const MAX_TASKS: usize = 64;
const MAX_FINDINGS: usize = 512;
/// About the memory that it takes to name a page.
const PAGE_BYTES: usize = 64;

/// What a walk can give a try at the verdict without a request.
pub(crate) struct Shelf<'a> {
    pub jobs: &'a BTreeMap<NodeId, Job>,
    pub cache: Option<&'a Arc<dyn Cache>>,
    /// Whether new findings are kept for other walks.
    pub is_shared: bool,
    pub needed: Mutex<HashMap<NodeId, Vouched>>,
    pub verifier: &'a Verifier,
    pub unpacked: &'a Unpacked,
    pub fetch: Option<Fetch<'a>>,
    /// The jobs that have fetched for this try. The walk's own are lent to the verdict.
    pub errands: Mutex<Vec<Job>>,
}

/// Gets a job done while the verdict waits, or drops it.
pub type Fetch<'a> = &'a (dyn Fn(Job) -> Option<Job> + Sync);

/// The pages that a proof needs for findings that no job of its walk has run. Each is under its address.
#[derive(Default)]
pub(crate) struct Vouched {
    pages: HashMap<usize, Arc<Page>>,
    /// Findings of one run share a list.
    last: Option<Arc<[Weak<Page>]>>,
}

/// The cache's pages of one log.
struct Cached<'a>(&'a dyn Cache, NodeId);

impl AtHand for Shelf<'_> {
    fn kept(&self, basis: Basis, task: &Task) -> Option<Arc<Finished>> {
        let kept = self.cache_for(basis.node())?.get(basis, task)?;
        self.needed.lock().entry(basis.node()).or_default().take(kept)
    }

    fn run(&self, log: LogCheck, task: &Task) -> Option<Arc<Finished>> {
        let (node, cache) = (log.node(), self.cache_for(log.node()));
        let cached = cache.map(|cache| Cached(&**cache, node));
        let touched = Touched::new(match self.jobs.get(&node) {
            Some(job) => &job.pages as &dyn Pages,
            None => cached.as_ref()?,
        });
        let kept = Kept { finished: log.run_alone(task, &touched)?.into(), pages: list(&touched) };
        if let Some(cache) = cache.filter(|_| self.is_shared) {
            kept.clone().share(&**cache, 1);
        }
        self.needed.lock().entry(node).or_default().take(kept)
    }

    fn fetch(&self, node: NodeId, task: &Task) -> Option<Arc<Finished>> {
        let is_heard = self.jobs.get(&node).is_none_or(|job| job.check.unheard().is_none());
        let (fetch, cache) = (self.fetch.filter(|_| is_heard)?, self.cache_for(node).cloned());
        let earlier = self.errands.lock().extract_if(.., |job| job.node() == node).next();
        let opened = || Job::new(self.verifier, node, cache, self.unpacked.clone());
        let mut job = earlier.or_else(opened)?;
        job.is_shared = false;
        job.check.follow_nothing();
        self.verifier.assign(&mut job.check, vec![task.clone()]);
        let job = fetch(job)?;
        let touched = Touched::new(&job.pages);
        let finished = self.verifier.open(node).filter(|_| job.check.is_open());
        let finished = finished.and_then(|log| log.run_alone(task, &touched));
        let kept = finished.map(|it| Kept { finished: it.into(), pages: list(&touched) });
        drop(touched);
        let finished = kept.and_then(|kept| self.needed.lock().entry(node).or_default().take(kept));
        self.errands.lock().push(job);
        finished
    }
}

impl Shelf<'_> {
    /// None for a log that was given up, since a page that came now could fill its gap in the proof.
    fn cache_for(&self, node: NodeId) -> Option<&Arc<dyn Cache>> {
        self.cache.filter(|_| self.jobs.get(&node).is_none_or(|job| job.pages.cache().is_some()))
    }
}

impl Pages for Cached<'_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.0.page(self.1, reference.id).ok_or(Unread::Missing(*reference))
    }
}

impl Vouched {
    pub fn pages(&self) -> impl Iterator<Item = &Arc<Page>> {
        self.pages.values()
    }

    pub fn append(&mut self, other: Self) {
        self.pages.extend(other.pages);
    }

    /// The finding, unless one of its pages is gone.
    fn take(&mut self, Kept { finished, pages }: Kept) -> Option<Arc<Finished>> {
        if self.last.as_ref().is_none_or(|last| !Arc::ptr_eq(last, &pages)) {
            let new = pages.iter().filter(|page| !self.pages.contains_key(&page.as_ptr().addr()));
            let new = new.map(|page| Some((page.as_ptr().addr(), page.upgrade()?)));
            self.pages.extend(new.collect::<Option<Vec<_>>>()?);
            self.last = Some(pages);
        }
        Some(finished)
    }
}

impl Kept {
    /// Its pages are those of so many findings.
    fn share(self, cache: &dyn Cache, findings: usize) {
        let bytes = self.finished.bytes() + PAGE_BYTES * self.pages.len() / findings;
        cache.keep(self.finished.basis(), self.finished.task().clone(), self, bytes);
    }
}

impl Job {
    pub(crate) fn recall(&mut self) {
        let Some(cache) = self.pages.cache().cloned() else { return };
        self.check.adopt(|basis, task| self.pages.vouched.take(cache.get(basis, task)?));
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
            let (pages, findings) = (list(&touched), collected.len());
            for finished in collected.into_iter().map(Arc::new) {
                Kept { finished, pages: pages.clone() }.share(&**cache, findings);
            }
        }
    }
}

fn list(touched: &Touched<impl Pages>) -> Arc<[Weak<Page>]> {
    touched.pages().iter().map(Arc::downgrade).collect()
}
