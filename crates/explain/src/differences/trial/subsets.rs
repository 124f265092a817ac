//! Skips the trials that are bound to end as an earlier one did.

use std::sync::Arc;

use inquest_roster::NodeId;
use inquest_rules::Tuple;
use itertools::Itertools;

use super::{FEW_CHANGES, MAX_RIVALS, Trial};
use crate::differences::past::Unfit;
use crate::differences::trials::{Edit, Set, fingerprint};

impl<'w> Trial<'w> {
    /// The value of a trial that differs from one end of the period in just one link, far off the way.
    pub(super) fn outcome_at_an_end(
        &mut self,
        undone: &Set,
        edits: &[(NodeId, Edit<'w>)],
    ) -> Option<Option<Tuple>> {
        self.earlier.filter(|_| undone.len() >= FEW_CHANGES)?;
        let (is_start, mut end) = (undone.count_ones(..) > undone.len() / 2, self.trials.none());
        end.set_range(.., is_start);
        let apart = undone ^ &end;
        self.changes_in(&apart).map(|it| &it.tracks).all_equal_value().ok()?;
        let find = || self.trials.far_from((self.node, &self.change.keys), &end, edits);
        let (value, far) =
            self.far.entry((is_start, fingerprint(&edits))).or_insert_with(find).as_ref()?;
        apart.is_subset(far).then(|| value.clone())
    }

    /// The least rank of a value that some changes could alter, if the rules can tell.
    pub(super) fn reach(&self, changes: &Set) -> Option<u128> {
        let (earlier, own) = self.earlier.filter(|_| self.busy.is_none())?;
        let find = || self.trials.reach(self.node).map(Arc::from);
        let reach = earlier.reaches.lock().entry(own).or_insert_with(find).clone()?;
        self.changes_in(changes).flat_map(|it| &it.tracks).map(|&at| reach[at]).min()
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
