//! The application behind `programs/jobs.rules`, whose opening comment is the protocol.
//!
//! A scheduler sees only its own node's tuples, and acts only by giving inputs and choices. It has
//! no clock or I/O.

mod coordinator;
mod tables;
#[cfg(test)]
mod tests;
mod worker;

use std::sync::Arc;

use coordinator::Coordinator;
pub use coordinator::{Job, Progress};
use inquest_net::Change;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Program, TableId, Tuple};
use tables::{Fact, Outbox, Tables};
use worker::Worker;

pub struct Scheduler {
    coordinator: Coordinator,
    worker: Worker,
    out: Outbox,
}

impl Scheduler {
    /// `None` if `program` has no jobs.
    pub fn new(program: &Arc<Program>) -> Option<Self> {
        let out = Outbox::new(Tables::of(program)?);
        Some(Self { coordinator: Coordinator::default(), worker: Worker::default(), out })
    }

    /// The tables to pass to [`Scheduler::restore`] and [`Scheduler::observe`].
    pub(crate) fn followed(&self) -> Vec<TableId> {
        self.out.tables.followed()
    }

    /// Takes all that stands in the followed tables, in place of whatever was observed before.
    pub(crate) fn restore<'a>(&mut self, now: Time, tuples: impl IntoIterator<Item = &'a Tuple>) {
        self.coordinator.forget_observations(now);
        self.worker.forget_observations();
        for tuple in tuples {
            self.learn(now, tuple, true);
        }
        self.worker.reconsider_all(now, &mut self.out);
    }

    pub(crate) fn observe(&mut self, now: Time, tuple: &Tuple, present: bool) {
        // What it has chosen since is newer than the echo of its own choice.
        if !self.out.tables.is_choice(tuple.table())
            && let Some(key) = self.learn(now, tuple, present)
        {
            self.worker.reconsider(now, key, &mut self.out);
        }
    }

    /// Takes a change that the rules turned down.
    pub(crate) fn refused(&mut self, now: Time, change: &Change) {
        if let Some(Fact::Finish(key, Some(_))) = self.out.tables.read(&change.tuple, true) {
            self.worker.refused(now, key);
        }
    }

    /// Starts coordinating `job`. Submitting the same job again changes nothing.
    pub(crate) fn submit(&mut self, now: Time, job: Job) -> Result<(), String> {
        self.coordinator.submit(now, job)
    }

    /// Tells the worker how long the tasks of a job run. Other tasks end at once.
    pub(crate) fn stage(&mut self, job: String, run_ms: Vec<(String, u32)>) {
        self.worker.stage(job, run_ms);
    }

    pub(crate) fn progress(&self, job: &str, name: impl Fn(NodeId) -> String) -> Option<Progress> {
        self.coordinator.progress(job, name)
    }

    pub(crate) fn job_count(&self) -> usize {
        self.coordinator.job_count()
    }

    /// The inputs and choices to give now, in order.
    pub(crate) fn poll(&mut self, now: Time) -> Vec<Change> {
        self.coordinator.advance(now, &mut self.out);
        self.worker.advance(now, &mut self.out);
        self.out.take()
    }

    pub(crate) fn next_deadline(&self) -> Option<Time> {
        self.coordinator.next_deadline().into_iter().chain(self.worker.next_deadline()).min()
    }

    /// Returns the task that the worker should think about again.
    fn learn(&mut self, now: Time, tuple: &Tuple, present: bool) -> Option<tables::TaskKey> {
        match self.out.tables.read(tuple, present)? {
            Fact::Place(key, place) => self.coordinator.placed(&key, place?),
            Fact::Hosted(key, place) => self.coordinator.hosted(now, &key, place),
            Fact::Partition(key) => self.coordinator.partition(&key, present),
            Fact::Done(job) => self.coordinator.done(now, &job, present),
            Fact::DiskFailed => self.worker.disk_failed(now, present),
            Fact::Assigned(key, attempt) => {
                self.worker.task(&key).assigned = attempt;
                return Some(key);
            }
            Fact::Ready(key, attempt) => {
                self.worker.task(&key).ready = attempt;
                return Some(key);
            }
            Fact::Evict(key) => {
                self.worker.task(&key).evicted = present;
                return Some(key);
            }
            Fact::Finish(key, attempt) => self.worker.task(&key).finished = attempt,
        }
        None
    }
}
