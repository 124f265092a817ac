//! Those ahead in a queue. None keeps a tuple from winning by itself, so a better value for the loser is the only short cure.

use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::super::super::Reason;
use super::super::super::cures::Leaf;
use super::is_within;
use crate::graph::Graph;

const MAX_RIVALS: usize = 64;

impl Graph<'_> {
    /// Puts them before some `causes` that have none of them, if the tuple has never won.
    pub(in super::super::super) fn add_rivals_ahead(
        &mut self,
        root: usize,
        causes: &mut Vec<Leaf>,
    ) -> Option<()> {
        let lost = self.why_not.selections.first()?.at;
        let has_lost = causes.iter().all(|it| it.1 == Some(Outcome::LostSelection));
        (has_lost && self.ended().is_none() && !self.is_recursive() && self.wanted.is_empty())
            .then_some(())?;
        let lost = (self.vertices[lost].id.node(), self.pattern_of(lost)?.clone());
        let named = causes.iter().filter_map(|it| self.given_keys(it.2)).collect_vec();
        let unsearched = self.unsearched;
        let rivals = self.planner(root, Vec::new()).and_then(|mut planner| {
            let cure = planner.cut_off_rivals(&lost, MAX_RIVALS).ok()?;
            let is_named =
                cure.iter().cartesian_product(&named).any(|(it, keys)| is_within(it, keys));
            (!is_named && planner.is_cure(&cure).ok()?).then_some(())?;
            let cure = planner.pared(cure).ok().filter(|it| it.len() > 1)?;
            planner.is_cure(&cure).ok()?;
            let rivals = cure.iter().filter_map(|it| planner.suspect_of(it)).collect_vec();
            planner.keep(cure);
            Some(rivals)
        });
        self.unsearched = unsearched;
        let rivals = rivals.filter(|_| self.wanted.is_empty())?;
        let ends = self.follow_paths(root, &rivals).into_iter().flatten();
        causes.splice(..0, ends.map(|at| (Reason::Holds, Some(Outcome::LostSelection), at)));
        Some(())
    }
}
