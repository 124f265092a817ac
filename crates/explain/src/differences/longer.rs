//! An address has its value only for want of a longer prefix, also of one that never reached the node. And the prefix
//! that it falls back on may have kept its value only because several changes cancelled out.

use foldhash::HashSet;
use inquest_lookups::Burst;

use super::Causes;
use super::undoing::WhyTrials;
use crate::graph::Graph;

impl<'w> Graph<'w> {
    /// Adds to the `causes` of the main burst the changes without which such a prefix would have come, or changed.
    pub(super) fn weigh_unseen_prefixes(
        &mut self,
        causes: &mut Causes,
        burst: &'w Burst,
        ends: &[usize],
    ) -> Option<()> {
        let bursts = self.trails.bursts.filter(|it| !it.unseen.is_empty())?;
        bursts.main().filter(|&main| std::ptr::eq(main, burst) && self.wanted.is_empty())?;
        let (last, (trails, period)) =
            (*ends.first()?, self.under_way(burst.transition.as_ref()?, ends));
        if !causes.cut_short.is_empty() || trails.iter().any(|it| self.first_doubt(it).is_some()) {
            return None;
        }
        let named = trails.iter().chain(&causes.ways).filter_map(|it| self.direct_cause(it));
        let named: HashSet<_> = named.filter_map(|at| self.place_of(at)).collect();
        let undoing = |change| WhyTrials::new(self, last, change, period, named.clone());
        let mut all = bursts.unseen.iter().filter_map(undoing).collect();
        WhyTrials::retain_given(&mut all, self);
        for undoing in all {
            let Some(tried) = undoing.keeping_away(self) else { continue };
            let is_sound = !self.gaps.iter().any(|gap| gap.retry());
            for place in tried.unnamed.into_iter().filter(|it| !named.contains(it)) {
                let is_root = tried.roots.contains(&place);
                self.add_cause(causes, vec![(place, &[])], last, is_root, is_sound);
                self.note_leap(last, place, is_root && is_sound);
            }
        }
        Some(())
    }
}
