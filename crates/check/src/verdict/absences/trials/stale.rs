//! Choices that are stuck at an old value, because the rules do not allow them the new one.
//!
//! The search follows the values that stand, and so never comes to what forbids another.

use itertools::Itertools;

use super::super::runner::Edit;
use super::{Part, Trials, Values};

impl Trials<'_, '_> {
    /// Finds a value that is a cure if the choices of one table all take it, and the changes that keep
    /// them from that.
    pub(super) fn try_stale_choices(&mut self) -> Option<()> {
        let (names, changes) = (self.runner.program(), self.runner.last_changes());
        let standing = changes.iter().filter_map(|(node, it)| Some((*node, it.now.as_ref()?)));
        let graph = &*self.runner.graph;
        let choices = standing.filter(|(_, now)| {
            !now.value().is_empty()
                && names.pattern_of(now).is_some_and(|it| graph.is_choice_table(&it))
        });
        let choices = choices.collect_vec();
        choices.first()?;
        let values = Values::met_by(&mut self.runner, &self.asked);
        let edits = choices.iter().flat_map(|&(node, now)| values.instead_of(node, now));
        let value = |it: &Edit| (it.key.table(), it.to.as_ref().map(|to| to.value().to_vec()));
        for (_, group) in &edits.sorted_by_cached_key(value).chunk_by(value) {
            let group = group.collect_vec();
            let rows = self.runner.trial(&group.iter().collect_vec()).ok()?;
            if rows.iter().any(|row| self.asked.matches(row)) {
                let awaited = std::mem::replace(&mut self.awaited, group);
                self.try_blocks();
                self.awaited = awaited;
            }
        }
        Some(())
    }

    /// Tries the changes without which an awaited choice would be allowed.
    fn try_blocks(&mut self) -> Option<()> {
        self.outcome_of(&[]).ok().filter(|is_due| !is_due)?;
        let mut forbidden = self.awaited.clone();
        forbidden.retain(|choice| !self.runner.allows(choice));
        self.gather_changes();
        let mut blocks = self.left(|it| it.change.is_some());
        blocks.retain(|&at| {
            self.runner.trial(&[&self.suspects[at].edits[0]]).is_ok()
                && forbidden.iter().any(|choice| self.runner.allows(choice))
        });
        for &at in &blocks {
            if self.cures(&[(at, 0)]) {
                self.note(&[(at, 0)], Part::Alone);
            }
        }
        if blocks.iter().all(|&at| self.suspects[at].part == Part::NoneFound) {
            self.try_together(&blocks);
        }
        // A choice that would be named otherwise has a part in this cure too.
        if blocks.iter().any(|&at| self.suspects[at].part < Part::NoneFound) {
            for suspect in self.suspects.iter_mut().filter(|it| {
                it.part == Part::WithOtherValue || it.part == Part::NoneFound && it.leaf.is_some()
            }) {
                let place = suspect.change.as_ref().map(|(node, it)| (*node, &it.key));
                if forbidden.iter().any(|it| Some((it.node, &it.key)) == place) {
                    suspect.part = Part::InPair;
                }
            }
        }
        for at in blocks {
            self.suspects[at].blocks_a_choice = self.suspects[at].part < Part::NoneFound;
        }
        Some(())
    }
}
