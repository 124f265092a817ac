//! Cures that undo many changes, such as those that took a count far past its limit.

use std::cmp::Reverse;

use itertools::Itertools;

use super::{MAX_TOGETHER, Part, Trials};

/// How often the changes that only a trial has read are taken in.
const MAX_REWINDS: usize = 4;
const UNNAMED: &str = "more changes stand in the way together than are named";

/// Some suspects whose undoing is a cure.
pub(super) struct LongCure {
    /// Those that it cannot do without.
    needed: Vec<usize>,
    /// Those that were not tried for that.
    rest: Vec<usize>,
}

impl Trials<'_, '_> {
    /// Undoes more and more of some suspects until that is a cure, and then spares those that it can.
    pub(super) fn try_together(&mut self, suspects: &[usize]) -> bool {
        let cure = self.shortest(suspects, 2..=suspects.len().min(MAX_TOGETHER));
        cure.inspect(|cure| self.note_long(cure)).is_some()
    }

    /// What stood once would stand again without the changes since. Finds those that matter.
    pub(super) fn rewind(&mut self) -> Option<LongCure> {
        let graph = &*self.replica.graph;
        let ended = graph.step_at(graph.why_not.ending?)?.record.time;
        for _ in 0..MAX_REWINDS {
            let mut changes = self.left(|it| it.change.is_some());
            let date = |at: &usize| self.suspects[*at].change.map(|(_, it)| (it.time, it.position));
            changes.sort_by_key(|at| Reverse(date(at)));
            // Nothing says how long the change that ended it was on its way.
            let since =
                |ms| changes.partition_point(|at| date(at) >= Some((ended.minus_ms(ms), 0)));
            let counts = (0..16).map(|bit| since(1 << bit));
            let near = since(0)..=changes.len().min(since(0) + MAX_TOGETHER);
            let counts = counts.chain(near).sorted().dedup();
            let (cure, known) = (self.shortest(&changes, counts), self.suspects.len());
            if cure.is_some() {
                return cure;
            }
            self.gather_changes();
            if self.suspects.len() == known {
                break;
            }
        }
        None
    }

    /// Notes what [`Self::rewind`] found, unless a part of it is a cure alone.
    pub(super) fn note_tipping(&mut self, cure: Option<LongCure>) {
        let is_new = |&at: &usize| self.suspects[at].part > Part::Alone;
        let Some(cure) = cure.filter(|cure| cure.needed.iter().all(is_new)) else { return };
        self.note_long(&cure);
        let changes = cure.needed.iter().filter_map(|&at| self.suspects[at].change);
        if changes.map(|(node, change)| (node, change.key.table())).all_equal() {
            cure.needed.iter().for_each(|&at| self.suspects[at].has_tipped = true);
        }
    }

    /// Undoes the first so many suspects, for each of some rising counts, until that is a cure.
    fn shortest(
        &mut self,
        suspects: &[usize],
        counts: impl IntoIterator<Item = usize>,
    ) -> Option<LongCure> {
        let count = counts.into_iter().find(|&count| self.is_cure(&suspects[..count]))?;
        let (mut needed, mut groups) = (Vec::new(), vec![&suspects[..count]]);
        while needed.len() < MAX_TOGETHER
            && let Some(group) = groups.pop()
        {
            match (group, self.undoing(&[groups.concat(), needed.clone()].concat())) {
                (_, Some(true)) | ([], _) => {}
                (_, None) => {
                    groups.push(group);
                    break;
                }
                (&[only], _) => needed.push(only),
                _ => groups.extend(group.chunks(group.len().div_ceil(2))),
            }
        }
        (!needed.is_empty()).then(|| LongCure { needed, rest: groups.concat() })
    }

    fn note_long(&mut self, LongCure { needed, rest }: &LongCure) {
        self.undoing(&[&needed[..], rest].concat());
        self.note(&needed.iter().map(|&at| (at, 0)).collect_vec(), Part::InLongCure);
        self.replica.graph.trails.limits.extend((!rest.is_empty()).then(|| UNNAMED.to_owned()));
    }

    fn is_cure(&mut self, suspects: &[usize]) -> bool {
        self.undoing(suspects) == Some(true)
    }

    /// Whether it is a cure to undo some suspects, if the trial has a result.
    fn undoing(&mut self, suspects: &[usize]) -> Option<bool> {
        self.outcome_of(&suspects.iter().map(|&at| (at, 0)).collect_vec()).ok()
    }
}
