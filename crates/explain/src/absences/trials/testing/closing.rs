//! Looks last for a cause that the search has left out: a change that alone keeps the tuple away, or with `--gone`
//! an input that it cannot do without.
//!
//! The test can add no vertex. So the answer is built again with what this finds, and says so if that is not enough.

use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::super::super::Reason;
use super::super::super::runner::{Edit, Remedy, Runner, Stop};
use super::super::{Suspect, reason_of};
use super::Tester;
use super::causes::Thing;
use crate::graph::Graph;

pub(super) const LEFT_OUT: &str = "a change that alone decides it could not be named";
/// Among more inputs than this, the search's own trials have to do.
const MAX_CHANGES: usize = 256;

/// Edits that are each a cure alone, and that undo no cause of an answer.
#[derive(Clone, Default)]
pub(crate) struct Omitted(pub(super) Vec<Edit>);

impl Graph<'_> {
    /// What the test has found, if it has found any.
    pub(crate) fn omitted(&self) -> Option<Omitted> {
        Some(self.why_not.tests.omitted.clone()).filter(|it| !it.0.is_empty())
    }

    pub(crate) fn expect_omitted(&mut self, omitted: &Omitted) {
        self.why_not.tests.to_name = omitted.clone();
    }

    /// Adds to the causes what the test of an earlier build has found.
    pub(in super::super::super) fn name_omitted(&mut self, root: usize) -> Option<()> {
        let (edits, asked) = (self.why_not.tests.to_name.0.clone(), self.pattern_of(root)?.clone());
        edits.first().filter(|_| self.wanted.is_empty())?;
        let mut runner = Runner::as_logged(self, root, &asked);
        let suspects = edits.iter().filter_map(|edit| {
            let key = runner.program().pattern_of_key(edit.key.key())?;
            let change = runner.last_change(edit.node, &key)?;
            runner.trial(&[edit]).ok()?;
            Some(Suspect {
                path: runner.path_from(edit),
                edits: vec![edit.clone()],
                ..Suspect::of(change)
            })
        });
        let suspects = suspects.collect_vec();
        self.wanted.is_empty().then_some(())?;
        for (suspect, at) in suspects.iter().zip(self.follow_paths(root, &suspects)) {
            let Some(((_, change), at)) = suspect.change.as_ref().zip(at) else { continue };
            let reason = if self.is_about_staying() { Reason::Holds } else { reason_of(change) };
            let reasons = &self.why_not.reasons;
            let has_lost = reasons.iter().any(|it| it.1 == Outcome::LostSelection);
            let outcome = if has_lost { Outcome::LostSelection } else { reason.outcome() };
            // What was never given says less than a change does.
            let place =
                reasons.iter().rposition(|it| self.step_at(it.2).is_some()).map_or(0, |it| it + 1);
            self.why_not.reasons.insert(place, (reason, outcome, at));
            self.suggest(&suspect.edits);
        }
        Some(())
    }
}

impl Tester<'_, '_> {
    /// Under plain rules the search meets every obstacle, and in a large fleet it has tried the changes that are noted.
    /// Beside a gap or a fault the answer claims no more.
    /// While a message is held up, any input on its way would seem to decide. This takes no work from the cures.
    pub(super) fn find_omitted(&mut self) -> Omitted {
        let graph = self.graph();
        let is_address = graph.question.subject.about().1.is_some_and(|it| it.address());
        let is_held_up = self.causes.iter().any(|it| matches!(it.thing, Thing::Undelivered(_)));
        let is_claimed =
            !is_address && !is_held_up && !graph.is_doubted() && graph.claimed.is_none();
        if !is_claimed || graph.floods() || self.each(|it| it.runner.is_plain())[0] {
            return Omitted::default();
        }
        let graph = self.graph();
        let named =
            graph.why_not.reasons.iter().filter_map(|it| graph.given_keys(it.2)).collect_vec();
        let mut changes = self.each(|it| it.runner.last_changes()).concat();
        changes.retain(|(node, change)| {
            !named.iter().any(|it| it.0 == *node && it.1.matches_key(change.key.key()))
                && (change.now.is_some() || !self.is_staying())
        });
        let (mut omitted, work) = (Vec::new(), self.work());
        for (node, change) in changes.iter().take_while(|_| changes.len() <= MAX_CHANGES) {
            let to = change.earlier.first().filter(|_| !self.is_staying()).cloned().flatten();
            let edit = Edit { node: *node, key: change.key.clone(), to };
            match (edit.to != change.now).then(|| self.run(&[Remedy::Edit(edit.clone())])) {
                Some(Ok(Some(_))) => omitted.push(edit),
                Some(Err(Stop::Unread)) => break,
                // A trial that has run out of work has seen to a `LIMIT` line.
                _ => {}
            }
        }
        self.each(|it| it.runner.work = work);
        Omitted(omitted)
    }
}
