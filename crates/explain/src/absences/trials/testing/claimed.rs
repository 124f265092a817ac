//! The same test, for the causes that a saved why-not names.

use inquest_log::Entry;
use inquest_proof::Id;
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::Cure;
use super::causes::Thing;
use super::tester::Tester;
use crate::absences::Reason;
use crate::claims::Claimed;
use crate::graph::Graph;

impl Graph<'_> {
    /// Marks those that pass. Gives the records that no cure needs, if others have shown that there is a cure.
    pub(crate) fn test_claimed_obstacles(
        &mut self,
        root: usize,
        claimed: &Claimed,
    ) -> Option<Vec<usize>> {
        let outcome = claimed.outcome?;
        let reasons = claimed.causes.iter().map(|&at| (self.claimed_reason(root, at, outcome), at));
        let reasons = reasons.map(|(reason, at)| (reason, reason.outcome(), at));
        self.why_not.reasons = reasons.collect();
        self.why_not.stood = claimed.draft.stood;
        let is_awaited =
            |&at: &usize| self.pattern_of(at).is_some_and(|it| self.is_choice_table(it));
        self.why_not.tests.awaited = (0..self.vertices.len()).rev().filter(is_awaited).collect();
        let causes = self.causes_to_test();
        causes.first()?;
        let gaps = self.gaps.len();
        let found = Tester::new(self, root, causes).and_then(|it| it.test_all(gaps));
        let found = found.filter(|_| self.wanted.is_empty())?;
        // Any cure lifts an absent message or derived tuple. Only a search can tell that a condition refuses it.
        for cause in
            found.causes.iter().filter(|it| it.has_passed && it.reason != Reason::Condition)
        {
            // A choice that waits for other edits only has to go with them.
            let is_alone = |it: &Cure| it.shows.contains(&cause.at) && it.edits.len() == 1;
            self.vertices[cause.at].tested =
                cause.reason != Reason::NotChosen || found.cures.iter().any(is_alone);
        }
        let failed = found.causes.iter().filter(|it| {
            !it.has_passed
                && it.reason != Reason::Unreachable
                && matches!(it.thing, Thing::Given(_))
        });
        (found.is_whole && !found.cures.is_empty()).then(|| failed.map(|it| it.at).collect_vec())
    }

    fn claimed_reason(&self, root: usize, at: usize, outcome: Outcome) -> Reason {
        match (self.step_at(at).map(|it| &it.record.entry), self.pattern_of(at)) {
            (Some(Entry::Reset { .. }), _) => Reason::Reset,
            (Some(_), _) if matches!(self.vertices[root].id, Id::Still(..)) => Reason::Holds,
            (Some(_), _) if outcome == Outcome::Unreachable => Reason::Unreachable,
            (Some(entry), _) if entry.event().is_some_and(|it| !it.present) => Reason::Withdrawn,
            (Some(_), _) if self.vertices[at].before.is_some() => Reason::Replaced,
            (Some(_), _) => Reason::Blocked,
            (None, Some(keys)) if self.is_choice_table(keys) => Reason::NotChosen,
            (None, Some(keys)) if self.is_given(keys) => Reason::NeverGiven,
            (None, Some(keys)) if !keys.is_outgoing() => Reason::Condition,
            (None, _) => Reason::InFlight,
        }
    }
}
