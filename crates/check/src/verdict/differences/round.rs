//! The trials on one state of a [`Past`], run once for all tries at the verdict.
//!
//! A try takes the same steps as the one before, and then a few more. So what each step gave is kept under
//! the state and the steps before it. The trials are set up only for a new step, and then catch up.

use std::any::Any;
use std::hash::Hash;
use std::sync::Arc;

use foldhash::HashMap;
use inquest_roster::NodeId;
use parking_lot::Mutex;

use super::past::{Past, Unfit};
use super::trial::{MAX_CHANGES, Trial};
use super::trials::{End, fingerprint};
use crate::queries::Transition;
use crate::verdict::graph::Graph;

/// What the steps of one question have given.
#[derive(Default)]
pub(crate) struct Steps(Mutex<HashMap<u64, Arc<dyn Any + Send + Sync>>>);

type Step<'w> = Box<dyn FnOnce(&mut Trial<'w>, &Past<'w>) + 'w>;

pub(super) struct Round<'w> {
    /// As it was when the round began.
    past: Past<'w>,
    start: End,
    node: NodeId,
    change: &'w Transition,
    kept: &'w Steps,
    /// Of all the above, and the steps so far.
    key: u64,
    trial: Option<Result<Trial<'w>, Unfit>>,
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
        let key = fingerprint(&(&past, start, keys, before, after, from, to, spans_window));
        let (past, kept) = (past.clone(), &graph.verifier.notes.steps);
        Self { past, start, node, change, kept, key, trial: None, skipped: Vec::new() }
    }

    /// `name` must tell the step from all others, and have all that it depends on besides its arguments.
    pub fn step<T: Clone + Send + Sync + 'static>(
        &mut self,
        name: impl Hash,
        step: impl FnOnce(&mut Trial<'w>, &Past<'w>) -> Result<T, Unfit> + 'w,
    ) -> Result<T, Unfit> {
        self.key = fingerprint(&(self.key, name));
        let known = self.kept.0.lock().get(&self.key).cloned();
        if let Some(known) = known.as_ref().and_then(|it| it.downcast_ref::<Result<T, Unfit>>()) {
            self.skipped.push(Box::new(|trial, past| _ = step(trial, past)));
            return known.clone();
        }
        let Self { past, start, node, change, .. } = self;
        let set_up =
            || Ok(Trial::new(past.set_up(*start, MAX_CHANGES)?, past.verifier, *node, change));
        let found =
            self.trial.get_or_insert_with(set_up).as_mut().map_err(|it| *it).and_then(|trial| {
                self.skipped.drain(..).for_each(|step| step(trial, past));
                step(trial, past)
            });
        self.kept.0.lock().insert(self.key, Arc::new(found.clone()));
        found
    }

    /// The work since this was last called.
    pub fn spent(&mut self) -> usize {
        self.trial.iter_mut().flatten().map(|it| it.trials.spent() as usize).sum()
    }
}
