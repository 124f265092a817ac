//! How a walk takes over the work of earlier ones, and leaves its own for later ones.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, HashSet};
use inquest_check::notes::{FleetFetch, Lookup};
use inquest_check::{AtHand, Basis, Cut, Finished, LogCheck, Task, Verifier};
use inquest_log::{Hashed, Page, PageRef, Pages, Read, Touched, Unread};
use inquest_roster::NodeId;
use parking_lot::Mutex;

use crate::fetched::Unpacked;
use crate::needed::{Needed, Reads};
use crate::{Cache, Job, Kept, PageList};

/// More than this many at a time would weigh down the proofs of other questions.
const MAX_TASKS: usize = 64;
const MAX_FINDINGS: usize = 512;
/// A job's limit reads the clock, which costs as much as a visit to a page.
const VISITS_PER_LOOK: u32 = 16;

/// What a walk can give a try at the verdict without a request.
pub(crate) struct Shelf<'a> {
    pub jobs: &'a BTreeMap<NodeId, Job>,
    pub cache: Option<&'a Arc<dyn Cache>>,
    /// Whether new findings are kept for other walks.
    pub is_shared: bool,
    pub needed: Mutex<HashMap<NodeId, Vouched>>,
    pub verifier: &'a Verifier,
    pub unpacked: &'a Unpacked,
    pub fetch: Option<&'a dyn Fetch>,
    /// The jobs that have fetched for this try. The walk's own are lent to the verdict.
    pub errands: Mutex<Vec<Job>>,
    /// The round trips and bytes of each wait for notes.
    pub noted: Mutex<Vec<(u32, usize)>>,
}

/// Gets what a verdict lacks while that waits. Each gives None once it has taken too long.
pub trait Fetch: Sync {
    fn job(&self, job: Job) -> Option<Job>;

    /// With the round trips and bytes that it took.
    fn notes(&self, lookup: &Lookup) -> Option<(FleetFetch, u32, usize)>;
}

/// The pages that a proof needs for findings that no job of its walk has run. Each set is under its address.
#[derive(Default)]
pub(crate) struct Vouched {
    sets: HashMap<usize, Needed>,
    told: HashSet<usize>,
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
            Some(job) => &*job.pages as &dyn Pages,
            None => cached.as_ref()?,
        });
        let finished = Arc::new(log.run_alone(task, &touched)?);
        let pages = match cache.filter(|_| self.is_shared) {
            Some(cache) => share(&**cache, node, list(&touched).into(), [finished.clone()]),
            None => Needed::apart(list(&touched)),
        };
        self.needed.lock().entry(node).or_default().add(pages);
        Some(finished)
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
        let job = fetch.job(job)?;
        let touched = Touched::new(&*job.pages);
        let finished = self.verifier.open(node).filter(|_| job.check.is_open());
        let finished = finished.and_then(|log| log.run_alone(task, &touched));
        let finished = finished.map(Arc::new).inspect(|_| {
            self.needed.lock().entry(node).or_default().add(Needed::apart(list(&touched)))
        });
        drop(touched);
        self.errands.lock().push(job);
        finished
    }

    fn fetch_notes(&self, lookup: &Lookup) -> Option<FleetFetch> {
        let (fetched, round_trips, bytes) = self.fetch?.notes(lookup)?;
        self.noted.lock().push((round_trips, bytes));
        Some(fetched)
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
        Ok(self.0.page(self.1, reference).ok_or(Unread::Missing(*reference))?.page)
    }
}

impl Vouched {
    pub fn pages(&self) -> impl Iterator<Item = &Hashed> {
        self.sets.values().flat_map(Needed::pages)
    }

    /// The place of each page.
    pub fn each(&self) -> impl Iterator<Item = (&Arc<PageList>, u32)> {
        self.sets.values().flat_map(Needed::each)
    }

    /// Those of the sets that are new since the last call.
    pub fn take_news(&mut self) -> impl Iterator<Item = &Hashed> {
        let new = self.sets.iter().filter(|(address, _)| self.told.insert(**address));
        new.flat_map(|(_, set)| set.pages())
    }

    pub fn append(&mut self, other: Self) {
        self.sets.extend(other.sets);
    }

    fn add(&mut self, pages: Needed) {
        self.sets.insert(Arc::as_ptr(&pages.places).addr(), pages);
    }

    /// The finding, unless its pages are gone.
    fn take(&mut self, Kept { finished, pages }: Kept) -> Option<Arc<Finished>> {
        if !self.sets.contains_key(&Arc::as_ptr(&pages).addr()) {
            self.add(Needed::at(pages)?);
        }
        Some(finished)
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
        let callers = seldom(&self.limit);
        let limit = || self.pages.is_over_share().then_some(Cut::TooLarge).or_else(&callers);
        let tasks = self.check.pending().len();
        let is_shared = self.is_shared && (1..=MAX_TASKS).contains(&tasks);
        let Some(cache) = self.pages.cache().filter(|_| is_shared) else {
            return self.check.run(&*self.pages, &limit);
        };
        let listing = self.pages.listing();
        self.check.collected = Some(Vec::new());
        self.check.run(&listing, &limit);
        let collected = self.check.collected.take().unwrap_or_default();
        if (1..=MAX_FINDINGS).contains(&collected.len()) {
            share(&**cache, self.node(), listing.into_pages(), collected.into_iter().map(Arc::new));
        } else {
            listing.end();
        }
    }
}

/// Caches some pages, and the findings that need no others.
pub(crate) fn share(
    cache: &dyn Cache,
    log: NodeId,
    pages: Reads,
    findings: impl IntoIterator<Item = Arc<Finished>, IntoIter: ExactSizeIterator>,
) -> Needed {
    let (needed, findings) = (Needed::cached(cache, log, pages), findings.into_iter());
    let each = needed.places.bytes() / findings.len().max(1);
    for finished in findings {
        let (basis, task, bytes) = (finished.basis(), finished.task().clone(), finished.bytes());
        cache.keep(basis, task, Kept { finished, pages: needed.places.clone() }, bytes + each);
    }
    needed
}

fn list(touched: &Touched<impl Pages>) -> PageList {
    touched.pages().iter().map(|page| Hashed::of(page)).collect()
}

fn seldom(limit: impl Fn() -> Option<Cut>) -> impl Fn() -> Option<Cut> {
    let (visits, cut) = (AtomicU32::new(0), OnceLock::new());
    move || {
        let is_due = visits.fetch_add(1, Relaxed).is_multiple_of(VISITS_PER_LOOK);
        let met = is_due.then(&limit).flatten();
        met.map(|met| cut.get_or_init(|| met)).or(cut.get()).copied()
    }
}
