//! The trials on one state of a [`Past`], run once for all tries at the verdict.
//!
//! A try takes the same steps as the one before, and then a few more. So what each step gave is kept under
//! the state and the steps before it. The trials are set up only for a new step, and then catch up.
//! Logs mostly bear the notes out, so it is also kept under the trials that the state leads to.

use std::any::Any;
use std::hash::Hash;
use std::sync::Arc;

use foldhash::HashMap;
use inquest_lookups::Transition;
use inquest_roster::NodeId;
use parking_lot::Mutex;

use super::past::{Past, Unfit};
use super::trial::{MAX_CHANGES, Trial};
use super::trials::{End, fingerprint};
use crate::graph::{Graph, KeptTrials};

/// What the steps of one question have given.
#[derive(Default)]
pub(crate) struct Steps(Mutex<HashMap<[u64; 2], Arc<dyn Any + Send + Sync>>>);

type Step<'w> = Box<dyn FnOnce(&mut Trial<'w>, &Past<'w>) + 'w>;

pub(super) struct Round<'w> {
    /// As it was when the round began.
    past: Past<'w>,
    start: End,
    node: NodeId,
    change: &'w Transition,
    kept: &'w Steps,
    /// Of the past.
    state: u64,
    /// Of the rest, and the steps so far.
    key: u64,
    /// With its [fingerprint](Trial::fingerprint).
    trial: Option<Result<(Option<u64>, Trial<'w>), Unfit>>,
    /// The steps that it has yet to run on `trial`.
    skipped: Vec<Step<'w>>,
}

impl<'w> Round<'w> {
    pub fn new(
        graph: &mut Graph<'w>,
        past: &mut Past<'w>,
        start: End,
        node: NodeId,
        change: &'w Transition,
    ) -> Self {
        past.take_stock(graph);
        let Transition { keys, before, after, from, to, spans_window, .. } = change;
        let (state, notes) =
            (fingerprint(&past), Vec::from_iter(past.notes().iter().map(|it| it.serial())));
        let key = fingerprint(&(notes, start, keys, before, after, from, to, spans_window));
        let (past, kept) = (past.clone(), &KeptTrials::of(graph.verifier).steps);
        Self { past, start, node, change, kept, state, key, trial: None, skipped: Vec::new() }
    }

    /// `name` must tell the step from all others, and have all that it depends on besides its arguments.
    pub fn step<T: Clone + Send + Sync + 'static>(
        &mut self,
        name: impl Hash,
        step: impl FnOnce(&mut Trial<'w>, &Past<'w>) -> Result<T, Unfit> + 'w,
    ) -> Result<T, Unfit> {
        self.key = fingerprint(&(self.key, name));
        let found = match self.kept.get([self.state, self.key]) {
            Some(known) => self.skip(step, known),
            None => self.run(step),
        };
        self.kept.keep([self.state, self.key], &found);
        found
    }

    /// The work since this was last called.
    pub fn spent(&mut self) -> usize {
        self.trial.iter_mut().flatten().map(|(_, it)| it.trials.spent() as usize).sum()
    }

    fn run<T: Clone + Send + Sync + 'static>(
        &mut self,
        step: impl FnOnce(&mut Trial<'w>, &Past<'w>) -> Result<T, Unfit> + 'w,
    ) -> Result<T, Unfit> {
        let Self { past, start, node, change, .. } = self;
        let set_up = || {
            let trial = Trial::new(past.set_up(*start, MAX_CHANGES)?, past.verifier, *node, change);
            Ok((trial.fingerprint(), trial))
        };
        let (name, trial) = self.trial.get_or_insert_with(set_up).as_mut().map_err(|it| *it)?;
        let key = [name.unwrap_or(self.state), self.key];
        if let Some(known) = self.kept.get(key) {
            return self.skip(step, known);
        }
        self.skipped.drain(..).for_each(|step| step(trial, past));
        let found = step(trial, past);
        self.kept.keep(key, &found);
        found
    }

    fn skip<T>(&mut self, step: impl FnOnce(&mut Trial<'w>, &Past<'w>) -> T + 'w, known: T) -> T {
        self.skipped.push(Box::new(|trial, past| _ = step(trial, past)));
        known
    }
}

impl Steps {
    pub(super) fn get<T: Clone + 'static>(&self, key: [u64; 2]) -> Option<T> {
        self.0.lock().get(&key)?.downcast_ref().cloned()
    }

    pub(super) fn keep<T: Clone + Send + Sync + 'static>(&self, key: [u64; 2], found: &T) {
        self.0.lock().entry(key).or_insert_with(|| Arc::new(found.clone()));
    }
}
