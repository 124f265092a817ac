//! The tasks on one log, each kept once and known by its number.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use indexmap::map::Entry;
use inquest_roster::Position;

use super::{Found, LogQuery, Task};

#[derive(Default)]
pub struct Agenda {
    tasks: IndexMap<Task, Outcome, RandomState>,
    finished: usize,
}

#[derive(Default)]
pub struct Outcome {
    pub found: Option<Found>,
    /// Whether some try at the verdict has looked at it. What one makes of it may be kept for the next.
    is_used: AtomicBool,
}

impl Outcome {
    pub fn mark_used(&self) {
        self.is_used.store(true, Relaxed);
    }
}

impl Agenda {
    /// Its number, if it is new.
    pub fn add(&mut self, task: Task) -> Option<usize> {
        let Entry::Vacant(place) = self.tasks.entry(task) else { return None };
        Some(place.insert_entry(Outcome::default()).index())
    }

    pub fn number(&self, task: &Task) -> Option<usize> {
        self.tasks.get_index_of(task)
    }

    pub fn task(&self, number: usize) -> &Task {
        self.tasks.get_index(number).expect("no task is removed").0
    }

    pub fn finish(&mut self, number: usize, found: Found) {
        self.finished += usize::from(self.tasks[number].found.replace(found).is_none());
    }

    pub fn finished(&self) -> usize {
        self.finished
    }

    pub fn found(&self, task: &Task) -> Option<&Found> {
        self.tasks.get(task)?.found.as_ref()
    }

    /// The same, for the verdict.
    pub fn use_found(&self, task: &Task) -> Option<&Found> {
        let Outcome { found, is_used } = self.tasks.get(task)?;
        if !is_used.load(Relaxed) {
            is_used.store(true, Relaxed);
        }
        found.as_ref()
    }

    pub fn mark_used(&mut self, number: usize) {
        *self.tasks[number].is_used.get_mut() = true;
    }

    /// The tasks that read a step.
    pub fn steps(&self) -> impl Iterator<Item = (Position, &Outcome)> {
        self.tasks.iter().filter_map(|(task, outcome)| match *task {
            Task::Query(LogQuery::Step { position }) => Some((position, outcome)),
            _ => None,
        })
    }

    pub fn all_found(&self) -> impl Iterator<Item = (&Task, &Found)> {
        self.tasks.iter().filter_map(|(task, it)| Some((task, it.found.as_ref()?)))
    }

    /// Those that the verdict may rest on. The others were only guesses.
    pub fn used(&self) -> impl Iterator<Item = (&Task, &Found)> {
        let used = self.tasks.iter().filter(|(_, it)| it.is_used.load(Relaxed));
        used.filter_map(|(task, it)| Some((task, it.found.as_ref()?)))
    }
}
