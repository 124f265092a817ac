//! Cures that undo many changes, such as those that took a count far past its limit.

use std::cmp::Reverse;

use inquest_sealed::cap::Cap;
use itertools::Itertools;

use super::{MAX_TOGETHER, Part, Trials};

/// How often the changes that only a trial has read are taken in.
const REWINDS: Cap = Cap::new(4, "not all changes since the tuple last stood were undone together");
const UNNAMED: &str = "more changes stand in the way together than are named";

/// A suspect, and the place of one of its edits.
type Undoing = (usize, usize);

/// Some edits that together are a cure.
pub(super) struct LongCure {
    /// Those that it cannot do without.
    needed: Vec<Undoing>,
    /// Those that were not tried for that.
    rest: Vec<Undoing>,
}

impl Trials<'_, '_> {
    /// Undoes more and more of some suspects until that is a cure, and then spares those that it can.
    pub(super) fn try_together(&mut self, suspects: &[usize]) -> bool {
        let undoings = suspects.iter().map(|&at| (at, Some(0))).collect_vec();
        let cure = self.shortest(&undoings, 2..=suspects.len().min(MAX_TOGETHER));
        cure.inspect(|cure| self.note_long(cure)).is_some()
    }

    /// The same, and then tries each of the others in place of one that is needed. Any two of three lost
    /// copies would lift a count to two.
    pub(super) fn try_interchangeable(&mut self, suspects: &[usize]) -> Option<()> {
        let undoings = suspects.iter().map(|&at| (at, Some(0))).collect_vec();
        let counts = (2..=suspects.len()).filter(|&it| it <= MAX_TOGETHER || it == suspects.len());
        let cure = self.shortest(&undoings, counts)?;
        self.note_long(&cure);
        let others =
            suspects.iter().filter(|&&at| cure.rest.is_empty() && !cure.needed.contains(&(at, 0)));
        for (&other, place) in others.cartesian_product(0..cure.needed.len()) {
            let mut swapped = Vec::from_iter(cure.needed.iter().map(|it| (it.0, Some(0))));
            swapped[place].0 = other;
            if self.suspects[other].part == Part::NoneFound
                && let Some(cure) = self.shortest(&swapped, [swapped.len()])
            {
                self.note_long(&cure);
            }
        }
        Some(())
    }

    /// What stood once would stand again without the changes since. Finds those that matter.
    pub(super) fn rewind(&mut self) -> Option<LongCure> {
        let graph = &*self.runner.graph;
        let ended = graph.ended()?;
        let mut cure = None;
        for next in 2.. {
            let mut changes = Vec::new();
            for (at, suspect) in self.suspects.iter().enumerate() {
                for (time, position, before) in suspect.change.iter().flat_map(|it| &it.1.history) {
                    let edit = suspect.edits.iter().position(|edit| edit.to == *before);
                    changes.push((Reverse((*time, *position)), (at, edit)));
                }
            }
            let (dates, changes): (Vec<_>, Vec<_>) = changes.into_iter().sorted().unzip();
            // Nothing says how long the change that ended it was on its way.
            let since = |ms| dates.partition_point(|it| it.0.0 >= ended.minus_ms(ms));
            let counts = (0..16).map(|bit| since(1 << bit));
            let near = since(0)..=changes.len().min(since(0) + MAX_TOGETHER);
            let counts = counts.chain(near).sorted().dedup();
            cure = self.shortest(&changes, counts);
            let known = self.suspects.len();
            self.gather_changes();
            let graph = &mut *self.runner.graph;
            if self.suspects.len() == known
                || REWINDS.is_exceeded_by(next, graph.cluster, &mut graph.why_not.unrewound)
            {
                break;
            }
        }
        let graph = &mut *self.runner.graph;
        graph
            .trails
            .limits
            .extend(graph.why_not.unrewound.iter().filter(|_| cure.is_none()).cloned());
        cure
    }

    /// Notes what [`Self::rewind`] found, unless a part of it is a cure alone.
    pub(super) fn note_tipping(&mut self, cure: Option<LongCure>) {
        let is_new = |&(at, _): &Undoing| self.suspects[at].part > Part::Alone;
        let Some(cure) = cure.filter(|it| it.needed.len() > 1 && it.needed.iter().all(is_new))
        else {
            return;
        };
        self.note_long(&cure);
        let changes = cure.needed.iter().filter_map(|&(at, _)| self.suspects[at].change.as_ref());
        if changes.map(|(node, change)| (node, change.key.table())).all_equal() {
            cure.needed.iter().for_each(|&(at, _)| self.suspects[at].has_tipped = true);
        }
    }

    /// Undoes the first so many changes, for each of some rising counts, until that is a cure. Of one
    /// suspect's, the last decides, and one without an edit leaves it as it is.
    fn shortest(
        &mut self,
        changes: &[(usize, Option<usize>)],
        counts: impl IntoIterator<Item = usize>,
    ) -> Option<LongCure> {
        let mut states = counts.into_iter().map(|count| {
            let last = changes[..count].iter().rev().unique_by(|it| it.0).collect_vec();
            last.into_iter().rev().filter_map(|&(at, edit)| Some((at, edit?))).collect_vec()
        });
        let cure = states.find(|edits| self.outcome_of(edits) == Ok(true))?;
        let (mut needed, mut groups) = (Vec::new(), vec![&cure[..]]);
        while needed.len() < MAX_TOGETHER
            && let Some(group) = groups.pop()
        {
            match (group, self.outcome_of(&[groups.concat(), needed.clone()].concat()).ok()) {
                (_, Some(true)) | ([], _) => {}
                (_, None) => {
                    groups.push(group);
                    break;
                }
                (&[only], _) => needed.push(only),
                _ => groups.extend(group.chunks(group.len().div_ceil(2))),
            }
        }
        // An edit that only made up for another can be spared once that one has been.
        let (rest, mut at) = (groups.concat(), needed.len());
        while let Some(spared) = at.checked_sub(1) {
            let others = [&needed[..spared], &needed[spared + 1..]].concat();
            let is_cure = self.outcome_of(&[&others[..], &rest].concat()) == Ok(true);
            (at, needed) = if is_cure { (others.len(), others) } else { (spared, needed) };
        }
        (!needed.is_empty()).then_some(LongCure { needed, rest })
    }

    fn note_long(&mut self, LongCure { needed, rest }: &LongCure) {
        _ = self.outcome_of(&[&needed[..], rest].concat());
        self.note(needed, Part::InLongCure);
        let all = needed.iter().chain(rest).map(|&(at, edit)| &self.suspects[at].edits[edit]);
        self.runner.graph.suggest(all);
        self.runner.graph.trails.limits.extend((!rest.is_empty()).then(|| UNNAMED.to_owned()));
    }
}
