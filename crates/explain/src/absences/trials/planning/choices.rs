//! The changes that alone keep a tuple away, by forbidding a choice that it needs.
//!
//! To undo one cures nothing until that choice is made. So each is tried together with the choices that it then allows.

use std::cmp::Reverse;

use itertools::Itertools;

use super::super::super::cures::Leaf;
use super::super::super::runner::{Change, Edit, Stop};
use super::super::{Suspect, reason_of};
use super::planner::{Planner, is_rival};
use crate::graph::Graph;

impl Graph<'_> {
    /// Adds those to some `causes`. One that replaced, dropped or forbade something goes first.
    pub(in super::super::super) fn add_bars_to_choices(
        &mut self,
        root: usize,
        causes: &mut Vec<Leaf>,
    ) -> Option<()> {
        let is_choice = |at| self.pattern_of(at).is_some_and(|it| self.is_choice_table(it));
        ((0..self.vertices.len()).any(is_choice) && self.wanted.is_empty()).then_some(())?;
        let unsearched = self.unsearched;
        let bars = self.planner(root, Vec::new()).and_then(|mut it| it.bars_to_choices().ok());
        self.unsearched = unsearched;
        let bars = bars.filter(|_| self.wanted.is_empty())?;
        let place = |it: &Suspect| it.change.as_ref().map(|(node, it)| (*node, it.position));
        let forbids = |it: &Edit| self.rules.is_negated(it.key.table());
        let deeds = bars.iter().filter(|it| it.is_upset(false) || it.edits.iter().any(forbids));
        let deeds = deeds.map(place).collect_vec();
        let is_new = |bar: &Suspect| causes.iter().all(|it| self.place_of(it.2) != place(bar));
        let new = bars.into_iter().filter(is_new).collect_vec();
        for (bar, at) in new.iter().zip(self.follow_paths(root, &new)) {
            causes.extend(bar.change.as_ref().zip(at).map(|(it, at)| (reason_of(&it.1), None, at)));
        }
        causes.sort_by_key(|it| !deeds.contains(&self.place_of(it.2)));
        Some(())
    }
}

impl Planner<'_, '_> {
    /// The latest first. There are none if the choices that the rules allow now would do.
    fn bars_to_choices(&mut self) -> Result<Vec<Suspect>, Stop> {
        let mut bars = Vec::new();
        if self.runner.is_plain() || self.cure_with_choices(Vec::new())?.is_some() {
            return Ok(bars);
        }
        let latest_first = |(node, it): &Change| Reverse((it.time, it.position, *node));
        for change in self.runner.last_changes().into_iter().sorted_by_key(latest_first) {
            let Some(undoing) = Suspect::of(change).edits.into_iter().next() else { continue };
            if !self.has_work() {
                break;
            } else if let Ok(Some(cure)) = self.cure_with_choices(vec![undoing.clone()])
                && let cure = self.pared(cure)?
                && cure.contains(&undoing)
                && self.is_cure(&cure)?
            {
                bars.extend(self.suspect_of(&undoing));
                self.keep(cure);
            }
        }
        Ok(bars)
    }

    /// Adds to some edits the choices that the rules then allow and look for, until that is a cure.
    fn cure_with_choices(&mut self, mut cure: Vec<Edit>) -> Result<Option<Vec<Edit>>, Stop> {
        while !self.is_cure(&cure)? {
            let unmade = self.runner.unmade_choices();
            let mut more = unmade.iter().filter_map(|it| self.allowed_choice(it)).collect_vec();
            more.retain(|choice| cure.iter().all(|it| !is_rival(it, choice)));
            if more.is_empty() {
                return Ok(None);
            }
            cure.extend(more.into_iter().unique_by(|it| (it.node, it.key.clone())));
        }
        Ok(Some(cure))
    }
}
