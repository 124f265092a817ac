//! Runs the tasks that are ready here, and clears up after attempts that are over.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use inquest_roster::Time;
use inquest_rules::Value;

use super::tables::{Outbox, TaskKey};

const MAX_STAGED_JOBS: usize = 16;
/// A refusal comes ahead of the change that explains it, so the task waits for that.
const AFTER_REFUSAL_MS: u64 = 100;

#[derive(Default)]
pub struct Worker {
    tasks: BTreeMap<TaskKey, Task>,
    /// When to look at a task again. An entry may be out of date.
    alarms: BTreeSet<(Time, TaskKey)>,
    disk_failed: bool,
    staged: VecDeque<(String, HashMap<String, u32>)>,
}

/// Each number is an attempt.
#[derive(Default, PartialEq, Eq)]
pub struct Task {
    pub assigned: Option<u64>,
    pub ready: Option<u64>,
    pub finished: Option<u64>,
    pub evicted: bool,
    /// What `assigned` was when the worker last looked.
    current: Option<u64>,
    ends: Option<Time>,
}

impl Worker {
    pub fn task(&mut self, key: &TaskKey) -> &mut Task {
        if !self.tasks.contains_key(key) {
            self.tasks.insert(key.clone(), Task::default());
        }
        self.tasks.get_mut(key).expect("just inserted")
    }

    pub fn stage(&mut self, job: String, run_ms: Vec<(String, u32)>) {
        self.staged.truncate(MAX_STAGED_JOBS - 1);
        self.staged.push_front((job, run_ms.into_iter().collect()));
    }

    pub fn disk_failed(&mut self, now: Time, failed: bool) {
        self.disk_failed = failed;
        self.alarms.extend(self.tasks.keys().map(|key| (now, key.clone())));
    }

    pub fn forget_observations(&mut self) {
        self.disk_failed = false;
        for task in self.tasks.values_mut() {
            *task = Task { current: task.current, ..Task::default() };
        }
    }

    pub fn refused(&mut self, now: Time, key: TaskKey) {
        self.task(&key).finished = None;
        self.alarms.insert((now.plus_ms(AFTER_REFUSAL_MS), key));
    }

    pub fn reconsider_all(&mut self, now: Time, out: &mut Outbox) {
        for key in self.tasks.keys().cloned().collect::<Vec<_>>() {
            self.reconsider(now, key, out);
        }
    }

    pub fn reconsider(&mut self, now: Time, key: TaskKey, out: &mut Outbox) {
        let Some(task) = self.tasks.get_mut(&key) else { return };
        let names = [key.job.as_str(), key.task.as_str()];
        // The output goes before the eviction does, or it would come back for a moment.
        if task.finished.is_some() && task.finished != task.assigned {
            task.finished = None;
            out.push(out.tables.finish, &names, None);
        }
        let earlier = std::mem::replace(&mut task.current, task.assigned);
        if earlier.is_some() && earlier != task.assigned {
            task.ends = None;
            if std::mem::take(&mut task.evicted) {
                out.push(out.tables.evict, &names, None);
            }
        }

        let can_run = task.ready == task.assigned && !task.evicted && !self.disk_failed;
        let Some(attempt) = task.ready.filter(|_| can_run && task.finished.is_none()) else {
            task.ends = None;
            if *task == Task::default() {
                self.tasks.remove(&key);
            }
            return;
        };
        let staged = self.staged.iter().find(|(job, _)| *job == key.job);
        let run_ms = staged.and_then(|(_, tasks)| tasks.get(&key.task)).copied().unwrap_or(0);
        let ends = *task.ends.get_or_insert(now.plus_ms(run_ms.into()));
        if ends <= now {
            (task.finished, task.ends) = (Some(attempt), None);
            out.push(out.tables.finish, &names, Some(&[Value::Int(attempt)]));
        } else {
            self.alarms.insert((ends, key));
        }
    }

    pub fn advance(&mut self, now: Time, out: &mut Outbox) {
        while self.next_deadline().is_some_and(|due| due <= now) {
            let Some((_, key)) = self.alarms.pop_first() else { break };
            self.reconsider(now, key, out);
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.alarms.first().map(|&(due, _)| due)
    }
}
