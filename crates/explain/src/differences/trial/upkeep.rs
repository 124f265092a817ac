//! The changes after a burst that only kept its value in place, as a heartbeat does while a clock goes on.

use itertools::Itertools;

use super::Trial;
use crate::differences::past::Unfit;
use crate::differences::trials::{Set, minus};

impl Trial<'_> {
    /// Those of some `causes` that came after the burst and took the place of no undone cause. Also the earlier
    /// changes that the value needed when it came.
    pub(super) fn upkeep(&mut self, causes: &Set) -> Result<[Set; 2], Unfit> {
        let (after, none) = (&self.change.after, self.trials.none());
        let records = self.those(|it| it.place().is_some());
        let mut late = &records & &self.those(|it| it.time > self.change.to);
        // The value can go and come again within a tick, so that the asked node never hears of it.
        for one in (&late & causes).ones() {
            if self.moved_in_its_time(one)? {
                late.remove_range(..one + 1);
            }
        }
        if late.is_disjoint(causes)
            || self.change.before == *after
            || self.without(&late)? != *after
        {
            return Ok([none.clone(), none]);
        }
        let keys = self.by_key(&records).into_iter().map(|(_, all)| all);
        let (mut undone, keys) = (none.clone(), keys.collect_vec());
        for all in keys
            .iter()
            .filter(|all| !all.is_subset(&late))
            .sorted_by_key(|all| all.is_disjoint(causes))
        {
            if self.without(&(&undone | all))? == *after {
                undone |= all;
            }
        }
        let mut spared = &undone | &late;
        if self.without(&spared)? != *after {
            let parts = keys.iter().map(|all| all & &late).collect_vec();
            spared = self.spare(undone, &parts)?;
        }
        let mut needed = none;
        for (last, _) in self.by_key(&records) {
            // What the value did not need may still have put it off, as heartbeats do the end of a lease.
            let as_it_was =
                if late.is_subset(&spared) { self.first_that_would_do(last, &late)? } else { None };
            needed.extend(as_it_was.or(self.first_that_would_do(last, &spared)?));
        }
        let counted = minus(&(causes | &needed), &spared);
        let mut rest =
            self.by_key(&records).into_iter().map(|(_, all)| minus(&all, &spared)).collect_vec();
        rest.retain(|all| !all.is_clear() && all.is_disjoint(&counted));
        if self.without(&rest.iter().fold(spared.clone(), |set, all| &set | all))? != *after {
            let idle = self.spare(spared.clone(), &rest)?;
            needed.extend(rest.iter().filter_map(|all| minus(all, &idle).maximum()));
        }
        Ok([minus(&(causes & &late), &needed), needed])
    }
}
