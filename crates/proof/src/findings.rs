//! Where one try at the verdict gets its findings.
//!
//! A try that lacks a finding is lost, and the next starts from the beginning. So a task that needs no
//! more than the pages at hand is run at once, and only a lack of pages costs a try.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use inquest_lookups::{Basis, Finished, Found, LogCheck, LogQuery, Task};
use inquest_roster::NodeId;
use inquest_sealed::Meter;
use inquest_sealed::notes::{FleetFetch, Lookup};
use parking_lot::RwLock;

use crate::Verifier;
use crate::strangers::ActiveSenders;

/// How much work one try does itself: some milliseconds. More is better spread over cores.
const WORK_AT_ONCE: u64 = 1 << 20;
/// A larger try has more to lose.
const WORK_PER_FINDING: u64 = 8;
/// How many results one try takes from what is at hand.
const MAX_TAKEN: usize = 1 << 14;

/// Results that can be had without a wait. It is not trusted: only a [`LogCheck`] makes a [`Finished`].
pub trait AtHand: Sync {
    /// The result of an earlier run.
    fn kept(&self, _: Basis, _: &Task) -> Option<Arc<Finished>> {
        None
    }

    /// The result of [`LogCheck::run_alone`].
    fn run(&self, _: LogCheck, _: &Task) -> Option<Arc<Finished>> {
        None
    }

    /// Waits for the pages of a task and runs it, if that is quicker than another try.
    fn fetch(&self, _: NodeId, _: &Task) -> Option<Arc<Finished>> {
        None
    }

    /// The same for the pages of a lookup in the fleet's notes.
    fn fetch_notes(&self, _: &Lookup) -> Option<FleetFetch> {
        None
    }
}

/// What a try has taken from [`AtHand`]. Give these to [`LogCheck::adopt_used`].
pub type Taken = BTreeMap<NodeId, Vec<Arc<Finished>>>;

pub struct Findings<'w> {
    verifier: &'w Verifier,
    pub(crate) logs: HashMap<NodeId, &'w LogCheck>,
    at_hand: &'w dyn AtHand,
    meter: Meter,
    /// Whether some task was not at hand.
    is_lost: AtomicBool,
    /// See [`Findings::close`].
    is_closed: AtomicBool,
    /// Whether it has begun on the graph, and so has much to lose.
    pub is_building: AtomicBool,
    taken: boxcar::Vec<(NodeId, Arc<Finished>)>,
    /// Where each is among those, or None if it was not at hand.
    places: RwLock<HashMap<NodeId, HashMap<Task, Option<usize>>>>,
    /// All graphs of the try share these.
    pub(crate) unquiet: RwLock<HashMap<Task, Arc<ActiveSenders>>>,
}

impl AtHand for () {}

impl<'w> Findings<'w> {
    /// Only the logs that hang from a head of the seal count.
    pub fn new(
        verifier: &'w Verifier,
        logs: impl IntoIterator<Item = &'w LogCheck>,
        at_hand: &'w dyn AtHand,
    ) -> Self {
        let is_sealed = |log: &&LogCheck| {
            verifier.seal().row(log.node()).is_some_and(|row| row.head.body == log.head().body)
        };
        let logs = HashMap::from_iter(logs.into_iter().filter(is_sealed).map(|it| (it.node(), it)));
        let finished: usize = logs.values().map(|log| log.finished()).sum();
        let work = WORK_AT_ONCE + WORK_PER_FINDING * finished as u64;
        let (taken, places, unquiet) = Default::default();
        Self {
            verifier,
            logs,
            at_hand,
            meter: Meter::for_proof(work / 2),
            is_lost: false.into(),
            is_building: false.into(),
            taken,
            places,
            unquiet,
            is_closed: false.into(),
        }
    }

    /// The result of a task that has been run.
    pub(crate) fn get(&self, node: NodeId, task: &Task) -> Option<&Found> {
        let found = self.logs.get(&node).and_then(|log| log.agenda().use_found(task));
        let taken = || self.taken_at((*self.places.read().get(&node)?.get(task)?)?);
        found.or_else(taken)
    }

    /// Runs a task that has not been, if that takes no wait.
    pub fn take(&self, node: NodeId, task: &Task) -> Option<&Found> {
        // A confirmation leads to nothing new, so a try that is lost leaves it to other cores.
        let is_left_to_jobs = task.only_confirms() && self.is_lost.load(Relaxed);
        // The window of a question about one record is set between tries, from this finding.
        let is_barred = matches!(task, Task::Query(LogQuery::Dated { .. }))
            || self.is_closed.load(Relaxed)
            || is_left_to_jobs && self.verifier.meter.is_large()
            || self.taken.count() >= MAX_TAKEN
            || self.logs.get(&node).is_some_and(|log| !log.is_open())
            || self.places.read().get(&node).is_some_and(|tried| tried.contains_key(task));
        if is_barred {
            return None;
        }
        let log = self.verifier.open_under(node, &self.meter)?;
        let is_due = !(self.meter.is_spent() || is_left_to_jobs);
        let basis = log.basis(task);
        let run = || is_due.then(|| self.at_hand.run(log, task))?;
        let finished = self
            .at_hand
            .kept(basis, task)
            .or_else(run)
            .or_else(|| self.may_wait().then(|| self.at_hand.fetch(node, task))?);
        let finished = finished.filter(|it| it.basis() == basis && it.task() == task);
        self.is_lost.fetch_or(finished.is_none(), Relaxed);
        let place = finished.map(|finished| self.taken.push((node, finished)));
        self.places.write().entry(node).or_default().insert(task.clone(), place);
        self.taken_at(place?)
    }

    /// Gives the question the pages of a lookup, if they are worth a wait.
    pub(crate) fn wait_for_notes(&self, lookup: &Lookup) -> Option<()> {
        let fetched = self.may_wait().then(|| self.at_hand.fetch_notes(lookup))??;
        self.verifier.give_notes(&fetched);
        Some(())
    }

    /// For a try that lacks much. It runs no more tasks itself, since all cores can run them afterwards.
    pub(crate) fn close(&self) {
        self.set_closed(true);
    }

    /// Closes it or opens it again, and returns whether it was closed.
    pub(crate) fn set_closed(&self, is_closed: bool) -> bool {
        self.is_closed.swap(is_closed, Relaxed)
    }

    pub fn into_taken(self) -> Taken {
        let mut taken = Taken::new();
        self.taken.into_iter().for_each(|(node, it)| taken.entry(node).or_default().push(it));
        taken
    }

    fn may_wait(&self) -> bool {
        self.is_building.load(Relaxed) && !self.is_lost.load(Relaxed)
    }

    fn taken_at(&self, place: usize) -> Option<&Found> {
        Some(self.taken.get(place)?.1.found())
    }
}
