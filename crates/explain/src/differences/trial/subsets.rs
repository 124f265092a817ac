//! Skips the trials that are bound to end as an earlier one did.

use inquest_roster::NodeId;
use inquest_rules::{Model, Tuple};
use itertools::Itertools;

use super::{MAX_RIVALS, Trial};
use crate::differences::past::Unfit;
use crate::differences::trials::{Edit, Nearby, Proofs, Set, fingerprint};

/// Bounds take a pass over the fleet, so this many trials with some further edits do without.
const FEW_TRIALS: usize = 2;

/// The trials that make the same further edits.
pub(super) struct Family<'w> {
    pub nearby: Option<Nearby<'w>>,
    proofs: Proofs,
    /// How many more are run before it has `nearby` ones. None once that has been tried.
    waits_for: Option<usize>,
}

impl Family<'_> {
    /// The name of the one without edits.
    pub const PLAIN: u64 = 0;
}

impl<'w> Trial<'w> {
    /// The value without some changes, and with some edits. It counts for the same work however it is found.
    pub(super) fn outcome(
        &mut self,
        undone: &Set,
        edits: &[(NodeId, Edit<'w>)],
    ) -> Result<Option<Tuple>, Unfit> {
        let (node, keys) = (self.node, &self.change.keys);
        if let Some(name) = self.begin_family(edits, false) {
            if let Some(value) = self.families[&name].proofs.value(&self.trials, undone) {
                return self.trials.spend_at_one(edits.len()).map(|()| value);
            }
            self.begin_family(edits, true);
            if let Some(Family { nearby: Some(nearby), proofs, .. }) = self.families.get_mut(&name)
            {
                self.trials.spend_at_one(edits.len())?;
                let value = nearby.value(&self.trials, (undone, keys), proofs);
                return value;
            }
        }
        let read = |model: &Model| model.select(node, keys).next().cloned();
        self.trials.at_one((node, keys), undone, edits, read)
    }

    /// Its name, unless the rules allow none. Say whether one of its trials is about to be run.
    pub(super) fn begin_family(
        &mut self,
        edits: &[(NodeId, Edit<'w>)],
        is_run: bool,
    ) -> Option<u64> {
        let (all, own) = self.earlier?;
        let name = if edits.is_empty() { Family::PLAIN } else { fingerprint(&edits) };
        let family = self.families.entry(name).or_insert_with(|| Family {
            nearby: None,
            proofs: all.0.lock().entry(own ^ name).or_default().clone(),
            waits_for: Some(if edits.is_empty() { 0 } else { FEW_TRIALS }),
        });
        if let Some(count) = family.waits_for.filter(|_| is_run) {
            family.waits_for = count.checked_sub(1);
            family.nearby = (count == 0).then(|| self.trials.nearby(self.node, edits)).flatten();
        }
        Some(name)
    }

    /// The least rank of a value that some changes could alter, if the rules can tell.
    pub(super) fn reach(&mut self, changes: &Set) -> Option<u128> {
        let name = self.busy.is_none().then(|| self.begin_family(&[], true))??;
        let tracks = self.changes_in(changes).flat_map(|it| &it.tracks).copied();
        self.trials.reach(self.families[&name].nearby.as_ref()?, tracks)
    }

    pub(super) fn rank_without(&mut self, undone: &Set) -> Result<Option<u128>, Unfit> {
        let value = self.without(undone)?;
        Ok(Some(self.trials.rank(value.as_ref())))
    }

    /// Whether undoing a change `alone` makes a difference with some `parts` undone. None if they are too many.
    pub(super) fn bears_within(
        &mut self,
        alone: &Set,
        parts: &[Set],
    ) -> Result<Option<bool>, Unfit> {
        let parts = parts.iter().map(|part| (self.reach(part), part)).sorted().collect_vec();
        let mut open = vec![(0, self.trials.none())];
        for _ in 0..1 << MAX_RIVALS {
            let Some((first, undone)) = open.pop() else { break };
            match self.bears_with_any(alone, [undone.clone()].into_iter())? {
                Some(false) => {}
                bears => return Ok(bears),
            }
            let value = self.rank_without(&undone)?;
            let near = parts.iter().enumerate().skip(first).take_while(|(_, it)| it.0 <= value);
            open.extend(near.map(|(at, (_, part))| (at + 1, &undone | part)));
        }
        Ok(open.is_empty().then_some(false))
    }
}
