//! Where one try at the verdict gets its findings.
//!
//! A try that lacks a finding is lost, and the next starts from the beginning. So a task that needs no
//! more than the pages at hand is run at once, and only a lack of pages costs a try.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use inquest_roster::NodeId;
use parking_lot::Mutex;

use crate::queries::Found;
use crate::{Finished, LogCheck, LogQuery, Meter, Task, Verifier};

/// How much work one try does itself: some milliseconds. More is better spread over cores.
const WORK_AT_ONCE: u64 = 1 << 20;
/// How many results one try takes from what is at hand.
const MAX_TAKEN: usize = 1 << 14;
/// Among more findings than this, a try does not note which it uses.
const MAX_NOTED: usize = 1 << 15;

/// Results that can be had without a wait. It is not trusted: only a [`LogCheck`] makes a [`Finished`].
pub trait AtHand: Sync {
    /// The result of a task on a log, kept from earlier or made now with [`LogCheck::run_alone`].
    fn finish(&self, log: LogCheck, task: &Task) -> Option<Arc<Finished>>;
}

/// What a try leaves for the next, and for a proof.
#[derive(Default)]
pub struct Tried {
    /// What it took from [`AtHand`]. Give these to [`LogCheck::adopt_used`].
    pub taken: BTreeMap<NodeId, Vec<Arc<Finished>>>,
    /// If it gave the verdict, and not a large one: the tasks that it rests on.
    pub used: Option<Vec<(NodeId, Task)>>,
}

pub(crate) struct Findings<'w> {
    verifier: &'w Verifier,
    pub logs: BTreeMap<NodeId, &'w LogCheck>,
    at_hand: &'w dyn AtHand,
    meter: Meter,
    taken: boxcar::Vec<(NodeId, Arc<Finished>)>,
    /// Where each is among those, or None if it was not at hand.
    places: Mutex<HashMap<NodeId, HashMap<Task, Option<usize>>>>,
    /// The addresses of the results in `logs` that have been looked at.
    used: Option<Mutex<Vec<usize>>>,
}

impl AtHand for () {
    fn finish(&self, _: LogCheck, _: &Task) -> Option<Arc<Finished>> {
        None
    }
}

impl<'w> Findings<'w> {
    pub fn new(
        verifier: &'w Verifier,
        logs: BTreeMap<NodeId, &'w LogCheck>,
        at_hand: &'w dyn AtHand,
    ) -> Self {
        let is_small = logs.values().map(|log| log.finished()).sum::<usize>() <= MAX_NOTED;
        let (taken, places, used) =
            (boxcar::Vec::new(), Mutex::default(), is_small.then(<_>::default));
        Self {
            verifier,
            logs,
            at_hand,
            meter: Meter::for_proof(WORK_AT_ONCE / 2),
            taken,
            places,
            used,
        }
    }

    /// The result of a task that has been run.
    pub fn get(&self, node: NodeId, task: &Task) -> Option<&Found> {
        let Some(found) = self.logs.get(&node).and_then(|log| log.found.get(task)) else {
            return self.taken_at((*self.places.lock().get(&node)?.get(task)?)?);
        };
        self.used.iter().for_each(|used| used.lock().push(address(found)));
        Some(found)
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
        let basis = log.basis();
        let finished = self.at_hand.finish(log, task);
        let finished = finished.filter(|it| it.basis == basis && it.task == *task);
        let place = finished.map(|finished| self.taken.push((node, finished)));
        self.places.lock().entry(node).or_default().insert(task.clone(), place);
        self.taken_at(place?)
    }

    pub fn into_tried(self, is_final: bool) -> Tried {
        let used = self.used.filter(|_| is_final).map(|used| {
            let used: HashSet<_> = used.into_inner().into_iter().collect();
            let all = self
                .logs
                .iter()
                .flat_map(|(&node, log)| log.found.iter().map(move |it| (node, it)));
            let earlier = all.filter(|(_, (_, found))| used.contains(&address(found)));
            let taken = self.taken.iter().map(|(_, (node, it))| (*node, it.task.clone()));
            earlier.map(|(node, (task, _))| (node, task.clone())).chain(taken).collect()
        });
        let mut taken = BTreeMap::<_, Vec<_>>::new();
        self.taken.into_iter().for_each(|(node, it)| taken.entry(node).or_default().push(it));
        Tried { taken, used }
    }

    fn taken_at(&self, place: usize) -> Option<&Found> {
        Some(&self.taken.get(place)?.1.found)
    }
}

fn address(found: &Found) -> usize {
    std::ptr::from_ref(found).addr()
}
