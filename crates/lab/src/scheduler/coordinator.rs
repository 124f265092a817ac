//! Places the tasks of a job, and places them again when they are lost.

use std::collections::{BTreeMap, HashMap};

use inquest_roster::{NodeId, Time};
use inquest_rules::Value;
use serde::{Deserialize, Serialize};

use super::tables::{Outbox, Place, TaskKey};
use crate::workflow::Workflow;

/// How long a worker may accept nothing while a task waits for it.
const ACCEPT_MS: u64 = 8_000;
/// The pause between a loss and its retry, in which the rest of the same loss comes in.
const RETRY_MS: u64 = 200;
/// How long a worker that lost a task is the last choice.
const SHUN_MS: u64 = 30_000;
/// How long a passing job stands once it is done, and at most.
const LINGER_MS: u64 = 500;
const LIFE_MS: u64 = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub name: String,
    pub workflow: Workflow,
    /// Where tasks that are not pinned may run.
    pub workers: Vec<NodeId>,
    pub retry: bool,
    /// Whether to retract the whole job soon after it is done.
    pub passing: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub done: bool,
    pub tasks: usize,
    pub finished: usize,
    pub retries: u64,
    /// The first task that lacks its output, and why.
    pub waiting: Option<String>,
    /// Whether a task is lost and will not be retried.
    pub failed: bool,
}

#[derive(Default)]
pub struct Coordinator {
    jobs: BTreeMap<String, Running>,
    /// When each worker last accepted a task.
    accepted: HashMap<NodeId, Time>,
    shunned_until: HashMap<NodeId, Time>,
    /// No job needs attention before this.
    wake: Option<Time>,
}

struct Running {
    job: Job,
    indices: HashMap<String, usize>,
    tasks: Vec<TaskState>,
    next_worker: usize,
    done: bool,
    expires: Option<Time>,
    wake: Option<Time>,
}

#[derive(Clone, Copy)]
struct TaskState {
    place: Option<Place>,
    hosting: Hosting,
    has_output: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Hosting {
    AskedAt(Time),
    Hosted,
    LostAt(Time),
}

impl Coordinator {
    pub fn submit(&mut self, now: Time, job: Job) -> Result<(), String> {
        let tasks = &job.workflow.tasks;
        if let Some(running) = self.jobs.get(&job.name) {
            let taken = || format!("there is already another job `{}`; give a new --job", job.name);
            return (running.job.workflow == job.workflow).then_some(()).ok_or_else(taken);
        }
        let misordered = |(index, task): (usize, &crate::workflow::Task)| {
            task.parents.iter().any(|&parent| parent >= index)
        };
        if job.workers.is_empty() || tasks.iter().enumerate().any(misordered) {
            return Err("a job needs workers, and parents ahead of their children".into());
        }
        if tasks.len() > inquest_rules::MAX_GROUP_ROWS {
            let most = inquest_rules::MAX_GROUP_ROWS;
            return Err(format!("a job has at most {most} tasks; split this one"));
        }
        let fresh = TaskState { place: None, hosting: Hosting::AskedAt(now), has_output: false };
        let running = Running {
            indices: tasks.iter().map(|task| task.id.clone()).zip(0..).collect(),
            tasks: vec![fresh; tasks.len()],
            next_worker: 0,
            done: false,
            expires: job.passing.then_some(now.plus_ms(LIFE_MS)),
            wake: Some(now),
            job,
        };
        self.jobs.insert(running.job.name.clone(), running);
        self.wake = Some(now);
        Ok(())
    }

    pub fn job_count(&self) -> usize {
        self.jobs.len()
    }

    pub fn forget_observations(&mut self, now: Time) {
        for running in self.jobs.values_mut() {
            (running.done, running.wake, self.wake) = (false, Some(now), Some(now));
            for task in &mut running.tasks {
                (task.hosting, task.has_output) = (Hosting::AskedAt(now), false);
            }
        }
    }

    pub fn placed(&mut self, key: &TaskKey, place: Place) {
        if let Some(task) = self.task(key) {
            task.place = Some(place);
        }
    }

    pub fn hosted(&mut self, now: Time, key: &TaskKey, place: Option<Place>) {
        let Some(task) = self.task(key) else { return };
        match (place, task.place) {
            (Some(place), _) => {
                task.hosting = Hosting::Hosted;
                self.accepted.insert(place.worker, now);
            }
            (None, Some(Place { worker, .. })) if task.hosting == Hosting::Hosted => {
                task.hosting = Hosting::LostAt(now);
                self.shunned_until.insert(worker, now.plus_ms(SHUN_MS));
                self.wake_by(&key.job, now.plus_ms(RETRY_MS));
            }
            _ => {}
        }
    }

    pub fn partition(&mut self, key: &TaskKey, present: bool) {
        if let Some(task) = self.task(key) {
            task.has_output = present;
        }
    }

    pub fn done(&mut self, now: Time, job: &str, done: bool) {
        let Some(running) = self.jobs.get_mut(job) else { return };
        running.done = done;
        if done && running.job.passing {
            running.expires = Some(now.plus_ms(LINGER_MS));
            self.wake_by(job, now.plus_ms(LINGER_MS));
        }
    }

    pub fn progress(&self, job: &str, name: impl Fn(NodeId) -> String) -> Option<Progress> {
        let Running { job, tasks, done, .. } = self.jobs.get(job)?;
        let unfinished =
            || tasks.iter().zip(&job.workflow.tasks).filter(|(state, _)| !state.has_output);
        let lost = unfinished().find(|(state, _)| matches!(state.hosting, Hosting::LostAt(_)));
        let waiting = lost.or(unfinished().next()).and_then(|(state, task)| {
            let (id, worker) = (&task.id, name(state.place?.worker));
            Some(match state.hosting {
                Hosting::AskedAt(_) => format!("{worker} has not accepted task {id}"),
                Hosting::Hosted => format!("task {id} has not finished on {worker}"),
                Hosting::LostAt(_) => format!("task {id} was lost on {worker}"),
            })
        });
        Some(Progress {
            done: *done,
            tasks: tasks.len(),
            finished: tasks.len() - unfinished().count(),
            retries: tasks.iter().filter_map(|task| task.place?.attempt.checked_sub(1)).sum(),
            waiting,
            failed: lost.is_some() && !job.retry,
        })
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.wake
    }

    pub fn advance(&mut self, now: Time, out: &mut Outbox) {
        if self.wake.is_none_or(|wake| wake > now) {
            return;
        }
        let mut jobs = std::mem::take(&mut self.jobs);
        jobs.retain(|_, running| {
            let expired = running.expires.is_some_and(|expires| expires <= now);
            if expired {
                running.retract(out);
            } else if running.wake.is_some_and(|wake| wake <= now) {
                self.attend(now, running, out);
            }
            !expired
        });
        self.wake = jobs.values().filter_map(|running| running.wake).min();
        self.jobs = jobs;
    }

    /// Places the tasks that are new or due for a retry.
    fn attend(&mut self, now: Time, running: &mut Running, out: &mut Outbox) {
        if running.tasks.iter().any(|task| task.place.is_none()) {
            running.push_graph(Some(&[]), out);
            out.push(out.tables.job, &[&running.job.name], Some(&[]));
        }
        running.wake = running.expires;
        for index in 0..running.tasks.len() {
            let task = running.tasks[index];
            if task.place.is_none() || self.retry_at(running, task).is_some_and(|due| due <= now) {
                if let Some(Place { worker, .. }) = task.place {
                    self.shunned_until.insert(worker, now.plus_ms(SHUN_MS));
                }
                let worker = self.pick_worker(now, running, index);
                let attempt = task.place.map_or(1, |place| place.attempt.saturating_add(1));
                let place = Some(Place { worker, attempt });
                running.tasks[index] = TaskState { place, hosting: Hosting::AskedAt(now), ..task };
                let names = [running.job.name.as_str(), &running.job.workflow.tasks[index].id];
                out.push(
                    out.tables.place,
                    &names,
                    Some(&[Value::Node(worker), Value::Int(attempt)]),
                );
            }
            let due = self.retry_at(running, running.tasks[index]);
            running.wake = running.wake.into_iter().chain(due).min();
        }
    }

    fn retry_at(&self, running: &Running, task: TaskState) -> Option<Time> {
        let accepted = self.accepted.get(&task.place?.worker).copied().unwrap_or_default();
        match task.hosting {
            _ if !running.job.retry => None,
            Hosting::Hosted => None,
            Hosting::LostAt(lost) => Some(lost.plus_ms(RETRY_MS)),
            // A busy worker gets longer, but not for ever.
            Hosting::AskedAt(asked) => {
                Some(accepted.clamp(asked, asked.plus_ms(ACCEPT_MS)).plus_ms(ACCEPT_MS))
            }
        }
    }

    /// The next worker in turn that is not shunned, or else the one that was shunned first.
    fn pick_worker(&self, now: Time, running: &mut Running, index: usize) -> NodeId {
        let workers = &running.job.workers;
        running.job.workflow.tasks[index].worker.unwrap_or_else(|| {
            let turns =
                (running.next_worker..).take(workers.len()).map(|turn| turn % workers.len());
            let free_at = |&turn: &usize| self.shunned_until.get(&workers[turn]).max(Some(&now));
            let turn = turns.min_by_key(free_at).unwrap_or(0);
            running.next_worker = turn + 1;
            workers[turn]
        })
    }

    fn task(&mut self, key: &TaskKey) -> Option<&mut TaskState> {
        let running = self.jobs.get_mut(&key.job)?;
        running.tasks.get_mut(*running.indices.get(&key.task)?)
    }

    fn wake_by(&mut self, job: &str, time: Time) {
        let own = self.jobs.get_mut(job).map(|running| &mut running.wake);
        for wake in own.into_iter().chain([&mut self.wake]) {
            *wake = Some(wake.map_or(time, |wake| wake.min(time)));
        }
    }
}

impl Running {
    fn retract(&self, out: &mut Outbox) {
        out.push(out.tables.job, &[&self.job.name], None);
        for task in self.job.workflow.tasks.iter().rev() {
            out.push(out.tables.place, &[&self.job.name, &task.id], None);
        }
        self.push_graph(None, out);
    }

    fn push_graph(&self, values: Option<&[Value]>, out: &mut Outbox) {
        let (job, tasks) = (&self.job.name, &self.job.workflow.tasks);
        for task in tasks {
            out.push(out.tables.task, &[job, &task.id], values);
            for &parent in &task.parents {
                out.push(out.tables.needs, &[job, &task.id, &tasks[parent].id], values);
            }
        }
    }
}
