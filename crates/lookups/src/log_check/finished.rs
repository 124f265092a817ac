//! A task's result, apart from the check that it came from.

use std::sync::Arc;

use inquest_log::{Pages, Unread};
use inquest_roster::{Hash, NodeId};

use super::{LogCheck, messages_listed};
use crate::queries::Found;
use crate::{Frame, LogQuery, Task};

/// About the memory for each record that a task checks, each task that it leads to, and each message that it lists.
const RECORD_BYTES: usize = 1 << 10;
const FOLLOW_UP_BYTES: usize = 512;
const LISTED_BYTES: usize = 128;

/// All that a result depends on, but for its task.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Basis {
    /// Names the seal's table and the rosters.
    fleet: Hash,
    node: NodeId,
    frame: Option<Frame>,
}

/// A task that was run on a sealed log's own pages. Its result holds for any question with the same basis.
pub struct Finished {
    pub(super) basis: Basis,
    pub(super) task: Task,
    pub(super) found: Found,
    pub(super) follow_ups: Vec<(NodeId, LogQuery)>,
    /// Its part of the work of its run. The check of a proof has to do that again.
    pub(super) work: usize,
}

impl Basis {
    /// A confirmation has its own times, so questions with any window share it.
    pub(crate) fn of(task: &Task, fleet: Hash, node: NodeId, frame: Frame) -> Self {
        Self { fleet, node, frame: (!task.only_confirms()).then_some(frame) }
    }

    pub fn node(&self) -> NodeId {
        self.node
    }
}

impl Finished {
    pub fn found(&self) -> &Found {
        &self.found
    }

    pub fn basis(&self) -> Basis {
        self.basis
    }

    pub fn task(&self) -> &Task {
        &self.task
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let listed = self.found.as_deref().map_or(0, messages_listed);
        RECORD_BYTES * self.task.size()
            + FOLLOW_UP_BYTES * self.follow_ups.len()
            + LISTED_BYTES * listed
    }

    /// Whether a result says something of the log, and not of the pages or the time that were at hand.
    pub(super) fn lasts(found: &Found) -> bool {
        matches!(found, Ok(_) | Err(Unread::Unsealed | Unread::Malformed(_)))
    }
}

impl LogCheck {
    pub fn basis(&self, task: &Task) -> Basis {
        Basis::of(task, self.fleet, self.node(), self.frame)
    }

    /// From now on it runs its tasks alone, and not what they lead to.
    pub fn follow_nothing(&mut self) {
        self.follows = false;
    }

    /// Runs one task on a new check. None if `pages` or its meter do not suffice.
    pub fn run_alone(mut self, task: &Task, pages: &dyn Pages) -> Option<Finished> {
        (self.collected, self.follows) = (Some(Vec::new()), false);
        self.add(vec![task.clone()]);
        self.run(pages, &|| None);
        self.collected?.pop()
    }

    /// Takes over what `lookup` has for the pending tasks, and for all that they lead to in this log.
    pub fn adopt(&mut self, mut lookup: impl FnMut(Basis, &Task) -> Option<Arc<Finished>>) {
        self.accept_added();
        let mut tasks = std::mem::take(&mut self.pending);
        while let Some(at) = tasks.pop() {
            let task = self.agenda.task(at);
            let basis = self.basis(task);
            let known = self.is_open().then(|| lookup(basis, task)).flatten();
            let Some(known) = known.filter(|it| it.basis == basis && it.task == *task) else {
                self.pending.push(at);
                continue;
            };
            for (node, query) in known.follow_ups.iter().cloned() {
                match node == self.node() {
                    true => tasks.extend(self.agenda.add(Task::Query(query))),
                    false => self.follow_ups.push((node, query)),
                }
            }
            self.keep(at, &known);
        }
        self.pending.reverse();
    }

    /// Takes over what a verdict has used. That has asked for all that they lead to.
    pub fn adopt_used(&mut self, used: impl IntoIterator<Item = Arc<Finished>>) {
        for known in used {
            if known.basis == self.basis(&known.task) {
                let at = self.agenda.add(known.task.clone());
                let at = at.or_else(|| self.agenda.number(&known.task)).expect("it was added");
                self.agenda.mark_used(at);
                self.keep(at, &known);
            }
        }
    }

    /// Whether it has met no limit.
    pub fn is_open(&self) -> bool {
        self.cut.is_none() && self.listed() <= self.max_listed && !self.meter.is_spent()
    }

    fn keep(&mut self, at: usize, known: &Finished) {
        *self.listed.get_mut() += known.found.as_deref().map_or(0, messages_listed);
        self.meter.spend(known.work);
        self.agenda.finish(at, known.found.clone());
    }
}
