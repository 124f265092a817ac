//! Choices that are still at an old value: the new one is forbidden, or has yet to be chosen.
//!
//! The search follows the values that stand, and so never comes to another.

use inquest_rules::{Pattern, Tuple};
use itertools::Itertools;

use super::super::runner::{Change, Edit, Stop};
use super::{Part, Suspect, Trials, Values};

impl Trials<'_, '_> {
    /// Finds a value that is a cure if the choices of one table all take it. The causes are those that lag,
    /// and the changes that forbid the others.
    pub(super) fn try_stale_choices(&mut self) -> Result<(), Stop> {
        let (names, mut choices) = (self.runner.program(), self.runner.last_changes());
        choices.retain(|(_, it)| {
            let now = it.now.as_ref().filter(|now| !now.value().is_empty());
            now.and_then(|now| names.pattern_of(now))
                .is_some_and(|it| self.runner.graph.is_choice_table(&it))
        });
        if choices.is_empty() {
            return Ok(());
        }
        let mut values = Values::met_by(&mut self.runner, &self.asked);
        self.runner.trial(&[])?;
        let mut edits = Vec::new();
        for choice @ (node, change) in &choices {
            values.meet(self.offered_to(choice).iter(), &self.asked);
            edits.extend(change.now.iter().flat_map(|now| values.instead_of(*node, now)));
        }
        let value = |it: &Edit| it.to.as_ref().map(value_of);
        for (value, group) in &edits.into_iter().sorted_by_cached_key(value).chunk_by(value) {
            let group = group.collect_vec();
            if self.is_cure_if_forced(&group)? && self.try_group(group)? {
                for suspect in self.suspects.iter_mut().filter(|it| it.part > Part::Alone) {
                    let now = suspect.change.as_ref().and_then(|it| it.1.now.as_ref());
                    suspect.is_acquitted |= now.map(value_of) == value;
                }
            }
        }
        Ok(())
    }

    /// The values in the tuples that the rules for a choice have.
    fn offered_to(&mut self, (node, choice): &Change) -> Vec<inquest_rules::Value> {
        let names = self.runner.program();
        let key = names.pattern_of_key(choice.key.key());
        let (ways, rows) =
            key.and_then(|key| self.runner.ways_with_rows(*node, &key)).unwrap_or_default();
        let rows = ways.iter().flat_map(|way| &way.on).map(|&at| &rows[at as usize]);
        rows.flat_map(|row| names.values(row)).flatten().unique().collect()
    }

    fn is_cure_if_forced(&mut self, choices: &[Edit]) -> Result<bool, Stop> {
        let rows = self.runner.trial(&choices.iter().collect_vec())?;
        Ok(rows.iter().any(|row| self.asked.matches(row)))
    }

    /// Returns whether it has found why some choices have kept a value that the rules no longer allow.
    fn try_group(&mut self, group: Vec<Edit>) -> Result<bool, Stop> {
        self.runner.trial(&[])?;
        let (allowed, forbidden): (Vec<_>, Vec<_>) =
            group.iter().cloned().partition(|it| self.runner.allows(it));
        let is_blocked = self.try_blocks(group.clone(), &forbidden)?;
        let mut is_explained = false;
        for cure in self.minimal_cures([&allowed[..], &forbidden].concat())? {
            let (due, barred): (Vec<_>, Vec<_>) =
                cure.iter().cloned().partition(|it| allowed.contains(it));
            let mut has_cause =
                !barred.is_empty() && (is_blocked || self.try_blocks(cure.clone(), &barred)?);
            // One that is merely late is no cause beside one that is forbidden.
            for choice in due.iter().filter(|_| barred.is_empty()) {
                has_cause |= self.lags(choice)? && self.note_lag(choice, &cure)?;
            }
            self.runner.trial(&[])?;
            is_explained |= has_cause && cure.iter().all(|it| self.is_outdated(it));
        }
        Ok(is_explained)
    }

    /// The first of some choices that are a cure, and the same with each other one in the place of one of them.
    fn minimal_cures(&mut self, mut cure: Vec<Edit>) -> Result<Vec<Vec<Edit>>, Stop> {
        let mut spared = Vec::new();
        for at in (0..cure.len()).rev() {
            let choice = cure.remove(at);
            if self.is_cure_if_forced(&cure)? {
                spared.push(choice)
            } else {
                cure.insert(at, choice)
            }
        }
        let mut cures = vec![cure.clone()];
        for other in spared.into_iter().rev() {
            for at in (0..cure.len()).rev() {
                let mut swapped = cure.clone();
                swapped[at] = other.clone();
                if self.is_cure_if_forced(&swapped)? {
                    cures.push(swapped);
                    break;
                }
            }
        }
        Ok(cures)
    }

    fn standing(&mut self, choice: &Edit) -> Option<Change> {
        let key = self.runner.program().pattern_of_key(choice.key.key())?;
        self.runner.last_change(choice.node, &key)
    }

    /// Whether the rules no longer allow the value that stands in the place of a choice.
    fn is_outdated(&mut self, choice: &Edit) -> bool {
        let to = self.standing(choice).and_then(|it| it.1.now.clone());
        !self.runner.allows(&Edit { to, ..choice.clone() })
    }

    /// Whether the rules came to allow a choice only after the one that stands was made.
    fn lags(&mut self, choice: &Edit) -> Result<bool, Stop> {
        let Some((own, made)) = self.standing(choice) else { return Ok(false) };
        let as_then = self.runner.last_changes().into_iter().filter_map(|(node, it)| {
            let (.., to) = it.history.iter().rfind(|&&(time, position, _)| {
                if node == own { position > made.position } else { time >= made.time }
            })?;
            Some(Edit { node, key: it.key.clone(), to: to.clone() })
        });
        self.runner.trial(&as_then.collect_vec().iter().collect_vec())?;
        let was_allowed = self.runner.allows(choice);
        // News may have been on its way when the choice was made.
        self.runner.trial(&[])?;
        Ok(!was_allowed || self.is_outdated(choice))
    }

    /// The absent choice speaks for the one that stands, unless it would help to undo that.
    fn note_lag(&mut self, choice: &Edit, cure: &[Edit]) -> Result<bool, Stop> {
        let Some(wanted) = self.runner.choice_of(choice) else { return Ok(false) };
        let part = if cure.len() == 1 { Part::Alone } else { Part::InLongCure };
        self.runner.graph.suggest(cure);
        let graph = &*self.runner.graph;
        let is_its_key =
            |node, keys: &Pattern| node == choice.node && keys.keys_only() == wanted.keys_only();
        let mut is_named = false;
        for suspect in &mut self.suspects {
            let absent = match suspect.leaf {
                Some((.., at)) => graph.pattern_of(at).map(|it| (graph.vertices[at].id.node(), it)),
                None => suspect.vacancy.as_ref().map(|it| (suspect.edits[0].node, it)),
            };
            if absent.is_some_and(|(node, keys)| is_its_key(node, keys)) {
                (suspect.part, is_named) = (suspect.part.min(part), true);
            }
            let place = suspect.change.as_ref().map(|(node, it)| (*node, &it.key));
            suspect.is_acquitted |= place == Some((choice.node, &choice.key))
                && suspect.part == Part::WithOtherValue
                && graph.ended().is_none();
        }
        if !is_named {
            self.is_cure_if_forced(cure)?;
            let path = self.runner.path_from(choice);
            self.suspects.push(Suspect { part, ..Suspect::vacant(wanted, choice.clone(), path) });
        }
        Ok(true)
    }

    /// Tries the changes without which some of the `awaited` choices would not be `forbidden`. Returns whether
    /// one has a part in a cure.
    fn try_blocks(&mut self, awaited: Vec<Edit>, forbidden: &[Edit]) -> Result<bool, Stop> {
        let awaited = std::mem::replace(&mut self.awaited, awaited);
        let is_blocked = self.outcome_of(&[]).map(|is_due| !is_due && self.find_blocks(forbidden));
        self.awaited = awaited;
        is_blocked
    }

    fn find_blocks(&mut self, forbidden: &[Edit]) -> bool {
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
        blocks.retain(|&at| self.suspects[at].part < Part::NoneFound);
        // A choice that would be named otherwise has a part in this cure too.
        for suspect in self.suspects.iter_mut().filter(|it| {
            it.part == Part::WithOtherValue || it.part == Part::NoneFound && it.leaf.is_some()
        }) {
            let place = suspect.change.as_ref().map(|(node, it)| (*node, &it.key));
            if !blocks.is_empty() && forbidden.iter().any(|it| Some((it.node, &it.key)) == place) {
                suspect.part = Part::InPair;
            }
        }
        blocks.iter().for_each(|&at| self.suspects[at].blocks_a_choice = true);
        !blocks.is_empty()
    }
}

fn value_of(tuple: &Tuple) -> (inquest_rules::TableId, Vec<u8>) {
    (tuple.table(), tuple.value().to_vec())
}
