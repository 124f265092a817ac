//! Where one try at the verdict gets its findings.
//!
//! A try that lacks a finding is lost, and the next starts from the beginning. So a task that needs no
//! more than the pages at hand is run at once, and only a lack of pages costs a try.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use foldhash::HashMap;
use inquest_roster::NodeId;
use parking_lot::Mutex;

use crate::queries::{Finding, Found};
use crate::{Basis, Finished, LogCheck, LogQuery, Meter, Task, Verifier};

/// How much work one try does itself: some milliseconds. More is better spread over cores.
const WORK_AT_ONCE: u64 = 1 << 20;
/// A larger try has more to lose.
const WORK_PER_FINDING: u64 = 8;
/// How many results one try takes from what is at hand.
const MAX_TAKEN: usize = 1 << 14;
/// Among more findings than this, a try does not note which it uses.
const MAX_NOTED: usize = 1 << 15;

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
}

/// What a try has taken from [`AtHand`]. Give these to [`LogCheck::adopt_used`].
pub type Taken = BTreeMap<NodeId, Vec<Arc<Finished>>>;

/// The findings that some try has looked at, by their addresses. What a try makes of one may be kept for
/// the next, which then does not look again.
#[derive(Default)]
pub(crate) struct Used {
    /// Each is kept, so that no other gets its address.
    addresses: HashMap<usize, Arc<Finding>>,
    /// Whether a try had too many findings to note them.
    is_all: bool,
}

pub(crate) struct Findings<'w> {
    verifier: &'w Verifier,
    pub logs: BTreeMap<NodeId, &'w LogCheck>,
    at_hand: &'w dyn AtHand,
    meter: Meter,
    /// Whether some task was not at hand.
    is_lost: AtomicBool,
    /// Whether it has begun on the graph, and so has much to lose.
    pub is_building: AtomicBool,
    taken: boxcar::Vec<(NodeId, Arc<Finished>)>,
    /// Where each is among those, or None if it was not at hand.
    places: Mutex<HashMap<NodeId, HashMap<Task, Option<usize>>>>,
    /// For [`Used`].
    used: Option<Mutex<Vec<Arc<Finding>>>>,
}

impl AtHand for () {}

impl<'w> Findings<'w> {
    pub fn new(
        verifier: &'w Verifier,
        logs: BTreeMap<NodeId, &'w LogCheck>,
        at_hand: &'w dyn AtHand,
    ) -> Self {
        let finished: usize = logs.values().map(|log| log.finished()).sum();
        let (is_small, work) =
            (finished <= MAX_NOTED, WORK_AT_ONCE + WORK_PER_FINDING * finished as u64);
        let (taken, places, used) =
            (boxcar::Vec::new(), Mutex::default(), is_small.then(<_>::default));
        Self {
            verifier,
            logs,
            at_hand,
            meter: Meter::for_proof(work / 2),
            is_lost: false.into(),
            is_building: false.into(),
            taken,
            places,
            used,
        }
    }

    /// The result of a task that has been run.
    pub fn get(&self, node: NodeId, task: &Task) -> Option<&Found> {
        let found = self.logs.get(&node).and_then(|log| log.found.get(task));
        let taken = || self.taken_at((*self.places.lock().get(&node)?.get(task)?)?);
        found.inspect(|found| self.note(found)).or_else(taken)
    }

    /// Runs a task that has not been, if that takes no wait.
    pub fn take(&self, node: NodeId, task: &Task) -> Option<&Found> {
        // The window of a question about one record is set between tries, from this finding.
        let is_barred = matches!(task, Task::Query(LogQuery::Dated { .. }))
            || self.taken.count() >= MAX_TAKEN
            || self.logs.get(&node).is_some_and(|log| !log.is_open())
            || self.places.lock().get(&node).is_some_and(|tried| tried.contains_key(task));
        if is_barred {
            return None;
        }
        let log = self.verifier.open_under(node, &self.meter)?;
        // A confirmation leads to nothing new, so a try that is lost leaves it to other cores.
        let is_due = !(self.meter.is_spent() || task.only_confirms() && self.is_lost.load(Relaxed));
        let basis = log.basis(task);
        let run = || is_due.then(|| self.at_hand.run(log, task))?;
        let finished = self.at_hand.kept(basis, task).or_else(run).or_else(|| {
            let may_wait = self.is_building.load(Relaxed) && !self.is_lost.load(Relaxed);
            may_wait.then(|| self.at_hand.fetch(node, task))?
        });
        let finished = finished.filter(|it| it.basis == basis && it.task == *task);
        finished.iter().for_each(|finished| self.note(&finished.found));
        self.is_lost.fetch_or(finished.is_none(), Relaxed);
        let place = finished.map(|finished| self.taken.push((node, finished)));
        self.places.lock().entry(node).or_default().insert(task.clone(), place);
        self.taken_at(place?)
    }

    pub fn into_taken(self) -> Taken {
        let all = &mut *self.verifier.used.lock();
        all.is_all |= self.used.is_none();
        let used = self.used.into_iter().flat_map(Mutex::into_inner);
        all.addresses.extend(used.map(|finding| (Arc::as_ptr(&finding).addr(), finding)));
        let mut taken = Taken::new();
        self.taken.into_iter().for_each(|(node, it)| taken.entry(node).or_default().push(it));
        taken
    }

    fn note(&self, found: &Found) {
        if let (Some(used), Ok(finding)) = (&self.used, found) {
            used.lock().push(finding.clone());
        }
    }

    fn taken_at(&self, place: usize) -> Option<&Found> {
        Some(&self.taken.get(place)?.1.found)
    }
}

impl Used {
    pub fn may_have(&self, found: &Found) -> bool {
        let is_noted =
            |finding: &Arc<Finding>| self.addresses.contains_key(&Arc::as_ptr(finding).addr());
        self.is_all || found.as_ref().map_or(true, is_noted)
    }
}
