//! The test that a cause of `why`, or an effect, must pass before it is `tested`. docs/causes.md defines it.
//!
//! It sets that flag and nothing else, so a log that only the test lacks is a gap only if it can still be had. Most
//! of it is read off the
//! trials that the search has run anyway. A new trial is run only in a table that
//! [needs them](inquest_rules::Program::needs_trials). Elsewhere a chain of real changes is enough, unless a
//! trial speaks against it: the replay of each step has shown that it follows from the one before.
//!
//! A change that came after the burst matters only in place of a cause that was undone. An effect also passes if
//! a tested effect set it off, and a message or a renewal passes with the change that it carries. If `effects` is
//! about no input or choice, there is nothing to undo, so a tuple passes if its rules cannot do without the
//! effect that it cites.

mod causes;
mod effects;

use foldhash::HashSet;
use inquest_proof::Prover;
use inquest_sealed::Subject;
use parking_lot::Mutex;

use super::past::Past;
use super::search::Place;
use super::trial::Tested;
use super::trials::Trials;
use crate::graph::Graph;

/// What the search's trials have shown.
#[derive(Default)]
pub(crate) struct Tests<'w> {
    /// The changes that mattered to the asked key or, in `effects`, the records that needed the root.
    pub(super) passed: HashSet<Place>,
    /// The changes that made no difference between the ends of a burst, or the records that did not need it.
    pub(super) failed: HashSet<Place>,
    /// Changes, each with one that passes if it does: what allowed a choice, or the session that mended a reset.
    pub(super) allowed: Vec<(Place, Place)>,
    falls_short: bool,
    /// The lock only lets threads share the graph.
    pub(super) around_root: Option<Mutex<AroundRoot<'w>>>,
}

/// For `effects`: the trials of the quiet time around the root.
pub(super) struct AroundRoot<'w> {
    /// None if an earlier try has run them.
    pub trials: Option<Trials<'w>>,
    /// What they have read.
    pub past: Past<'w>,
}

impl Tests<'_> {
    pub fn has_passed(&self, change: Place) -> bool {
        self.passed.contains(&change)
    }

    /// For a burst that ended otherwise than it began.
    pub(super) fn note_difference(&mut self, tested: &Tested) {
        self.failed.extend(&tested.failed);
        self.falls_short |= tested.falls_short;
    }
}

impl Graph<'_> {
    /// Call this once the graph has all its vertices.
    pub fn run_tests(&mut self) {
        if !(self.wanted.is_empty() && self.put_aside.is_empty()) {
            return;
        }
        let test: fn(&mut Self) = match self.question.subject {
            Subject::Burst { .. }
            | Subject::Why { .. }
            | Subject::Event { .. }
            | Subject::WhyLate { .. } => Self::test_causes,
            // The tuple did come, or go.
            Subject::WhyNot { .. } | Subject::WhyStill { .. }
                if self.root.is_some_and(|root| self.step_at(root).is_some()) =>
            {
                Self::test_causes
            }
            Subject::Effects { .. } => Self::test_effects,
            _ => return,
        };
        let limits = self.trails.limits.clone();
        Prover::optional(self, test);
        self.trails.limits = limits;
        self.note_shortfall();
    }

    /// Tests the effects of a saved answer. Gives those that a trial shows to have come anyway.
    pub fn test_claimed_effects(&mut self) -> Vec<usize> {
        let all = (0..self.vertices.len()).filter(|&at| self.root != Some(at));
        let records =
            all.filter_map(|at| Some((at, self.place_of(at)?.0, &self.step_at(at)?.record)));
        self.unmoved(&records.collect::<Vec<_>>());
        self.test_effects();
        let has_failed = |&at: &usize| {
            let is_unmoved =
                self.place_of(at).is_some_and(|it| self.trails.tests.failed.contains(&it));
            is_unmoved && !self.vertices[at].tested
        };
        (0..self.vertices.len()).filter(has_failed).collect()
    }

    /// Whether a vertex only gives its tuple other causes.
    fn only_renews(&self, at: usize) -> bool {
        self.step_at(at).is_some_and(|step| {
            let event = step.record.entry.event();
            event.is_some_and(|it| it.present && step.before.as_ref() == Some(&it.tuple))
        })
    }

    /// Whether the table of a vertex needs trials, under the rules of its time.
    fn needs_trials_at(&self, at: usize) -> bool {
        self.step_at(at).is_some_and(|step| {
            let rules = self.cluster.program(step.roster_version).zip(step.record.entry.event());
            rules.is_some_and(|(program, event)| program.needs_trials(event.tuple.table()))
        })
    }
}
