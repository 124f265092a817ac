//! The scheduler and the load of one node, as one state machine.

use std::sync::Arc;

use inquest_net::Change;
use inquest_node::Update;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Program, TableId};

use super::standing::Standing;
use crate::cluster::{Lab, Plan};
use crate::load::Load;
use crate::load::pace::Tally;
use crate::scheduler::Scheduler;

/// The load skips its jobs while this many are in flight.
const MAX_JOBS: usize = 2_048;

pub struct Application {
    plan: Arc<Plan>,
    program: Arc<Program>,
    me: NodeId,
    scheduler: Option<Scheduler>,
    load: Option<Load>,
    pending: Vec<Change>,
}

impl Application {
    pub fn new(lab: &Lab, me: NodeId, standing: &Standing, now: Time) -> Self {
        let (plan, program) = (lab.plan.clone(), lab.program.clone());
        let mut scheduler = Scheduler::new(&program);
        if let Some(scheduler) = &mut scheduler {
            for job in &standing.jobs {
                // It was accepted once, so it is again.
                let _ = scheduler.submit(now, job.clone());
            }
        }
        let mut application =
            Self { plan, program, me, scheduler, load: None, pending: Vec::new() };
        application.set_rate(standing.rate, now);
        application
    }

    pub fn followed(&self) -> Vec<TableId> {
        self.scheduler.iter().flat_map(Scheduler::followed).collect()
    }

    pub fn scheduler(&mut self) -> Result<&mut Scheduler, String> {
        let missing = "this cluster's program has no jobs; start one without --program";
        self.scheduler.as_mut().ok_or_else(|| missing.into())
    }

    pub fn set_rate(&mut self, rate: u32, now: Time) {
        if self.load.as_mut().is_some_and(|load| load.retune(&self.plan, rate)) {
            return;
        }
        let next = (rate > 0).then(|| Load::new(&self.plan, self.me.index(), rate, now));
        if let Some(old) = std::mem::replace(&mut self.load, next) {
            self.pending.extend(old.stop(&self.program));
        }
    }

    /// Takes what has changed at the node, and returns what to give it.
    pub fn step(&mut self, now: Time, update: Option<Update>) -> Vec<Change> {
        let mut changes = std::mem::take(&mut self.pending);
        let due = self.load.as_mut().map(|load| load.step(now, &self.program));
        let (inputs, jobs) = due.unwrap_or_default();
        changes.extend(inputs);
        let Some(scheduler) = &mut self.scheduler else { return changes };
        match update {
            Some(Update::State(all)) => scheduler.restore(now, all.iter().map(|held| &held.tuple)),
            Some(Update::Changes(changed)) => {
                changed
                    .iter()
                    .for_each(|event| scheduler.observe(now, &event.tuple, event.present));
            }
            None => {}
        }
        for job in jobs.into_iter().take(MAX_JOBS.saturating_sub(scheduler.job_count())) {
            // The load's names are fresh and its graph is in order.
            let _ = scheduler.submit(now, job);
        }
        changes.extend(scheduler.poll(now));
        changes
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let scheduled = self.scheduler.as_ref().and_then(Scheduler::next_deadline);
        self.load.iter().map(Load::next_deadline).chain(scheduled).min()
    }

    pub fn is_filling(&self) -> bool {
        self.load.as_ref().is_some_and(Load::is_filling)
    }

    /// Adds the tally of a node further down, and returns the pace for it.
    pub fn count(&mut self, tally: Tally) -> f64 {
        self.load.as_mut().map_or(1.0, |load| {
            load.count(tally);
            load.pace
        })
    }

    /// The tally to report and the present pace, if a load is running.
    pub fn take_tally(&mut self, recorded: u64) -> Option<(Tally, f64)> {
        let pace = self.count(Tally { recorded: recorded as f64, ..Tally::default() });
        Some((self.load.as_mut()?.take_tally(), pace))
    }

    pub fn set_pace(&mut self, pace: f64) {
        if let Some(load) = &mut self.load {
            load.pace = pace;
        }
    }
}
