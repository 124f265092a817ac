//! Where the cures that trials have found say otherwise than the search did.

use foldhash::HashSet;
use inquest_proof::Id;
use inquest_rules::{Pattern, Tuple};
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::Reason;
use super::cures::{Goal, Leaf, Search, Way};
use super::reasons::cut_cycles;
use super::runner::Edit;
use crate::graph::Graph;

impl Graph<'_> {
    /// Tuples that wait for one another could also get going by inputs that nobody gave, such as a second copy of
    /// one of them elsewhere. If the `causes` are only those, this puts the inputs that close the cycle first. It
    /// leaves the others out if no cure was found, since they may only lead back into the cycle.
    pub(super) fn behind_cycles(
        &mut self,
        root: usize,
        causes: &[Leaf],
        ways: &[Way],
    ) -> Option<Vec<Leaf>> {
        let is_absent = |reason| matches!(reason, Reason::NeverGiven | Reason::NeverWired);
        let reasons = causes.iter().map(|it| it.0).filter(|&it| it != Reason::NotChosen);
        (reasons.map(is_absent).all_equal_value() == Ok(true) && !self.is_about_staying())
            .then_some(())?;
        self.refused_at().is_none().then_some(())?;
        let is_incurable = self.why_not.is_incurable && self.why_not.tests.suggested.is_empty();
        let leaves = ways.iter().flat_map(|way| &way.leaves).filter(|it| is_absent(it.0));
        let absent: HashSet<_> = leaves.map(|it| Goal::Vertex(it.1)).collect();
        let takes_none = |way: &&Way| {
            !absent.contains(&way.goal) && way.needs.iter().all(|it| !absent.contains(&it.0))
        };
        let mut standing = ways.iter().filter(takes_none).cloned().collect_vec();
        let cycles = cut_cycles(&mut standing, root, self.vertices.len());
        (is_incurable || self.is_of_several_things(&cycles)).then_some(())?;
        let mut leaves = self.causes_of_cures(&Search::new(&standing), root, &self.subject());
        leaves.retain(|it| it.0 == Reason::Cycle);
        let mut closing = self.behind_dead_ends(leaves, &cycles, &standing);
        closing.retain(|it| it.0 == Reason::Blocked);
        closing.first()?;
        if is_incurable {
            return Some(closing);
        }
        let others = causes.iter().map(|&(it, outcome, at)| {
            (if is_absent(it) { Reason::NeverWired } else { it }, outcome, at)
        });
        let confirmed = causes.iter().map(|it| it.2).collect();
        Some(self.confirm(root, closing.into_iter().chain(others).collect(), &confirmed, ways))
    }

    /// Whether some cycles pass through two keys of one table. Neighbours that all lack one route are no deadlock.
    fn is_of_several_things(&self, cycles: &[(usize, usize)]) -> bool {
        let absent = cycles.iter().filter_map(|it| self.pattern_of(it.0));
        let keys =
            absent.filter(|it| !it.is_message() && it.is_exact()).map(Pattern::keys_only).unique();
        !keys.map(|it| it.table()).all_unique()
    }

    /// A removal took nothing from a tuple that has never stood, if what it removed would have failed a condition
    /// anyway. It then comes last. If no cure brings that back, its key's absence takes its place.
    pub(super) fn excuse_removals(&mut self, causes: &mut Vec<Leaf>) {
        if self.ended().is_some() || !causes.iter().any(|it| it.0 == Reason::Withdrawn) {
            return;
        }
        let edits =
            self.why_not.tests.suggested.iter().flat_map(|cure| {
                cure.iter().map(move |edit| ((edit.node, &edit.key), (edit, cure)))
            });
        let by_key = edits.into_group_map();
        let changes = causes.iter().filter_map(|it| self.change_at(it.2)).collect_vec();
        let is_new_value = |edit: &Edit| {
            let mut standing = changes.iter().filter(|it| it.1);
            edit.to.is_some()
                && standing
                    .any(|(it, _)| (it.node, &it.key) == (edit.node, &edit.key) && it.to != edit.to)
        };
        let mut excused = Vec::new();
        causes.retain(|&(reason, _, at)| {
            let removal = self.change_at(at).filter(|it| reason == Reason::Withdrawn && !it.1);
            let Some((undoing, _)) = removal else { return true };
            let Some(cures) = by_key.get(&(undoing.node, &undoing.key)) else { return true };
            let restoring = cures.iter().filter(|it| *it.0 == undoing).collect_vec();
            // A cure that changes another value too may need a new one here only to make up for that.
            let is_outdone = cures.iter().any(|it| !it.1.iter().any(is_new_value));
            let instead = match restoring.is_empty() && is_outdone {
                true => self.absence_above(at).map(|it| (Reason::NeverWired, None, it)),
                false => Some((reason, Some(Outcome::Filtered), at))
                    .filter(|_| restoring.iter().all(|it| it.1.iter().any(is_new_value))),
            };
            excused.extend(instead);
            instead.is_none()
        });
        causes.append(&mut excused);
    }

    /// For the record of an input or a choice, the edit that undoes it, and whether it gave a tuple.
    fn change_at(&self, at: usize) -> Option<(Edit, bool)> {
        let (node, _) = self.given_keys(at)?;
        let event = self.step_at(at)?.record.entry.event()?;
        let to = self.vertices[at].before.cloned();
        Some((Edit { node, key: event.tuple.key_only(), to }, event.present))
    }

    /// The absent input that a removal is the cause of.
    fn absence_above(&self, removal: usize) -> Option<usize> {
        (0..self.vertices.len()).find(|&at| {
            let vertex = &self.vertices[at];
            matches!(&vertex.id, Id::Absent(_, it) if self.is_given(it))
                && vertex.next.contains(&removal)
        })
    }

    /// An absent input is not a thing that was never originated, if a count has others like it and wants more.
    pub(super) fn note_further_members(&mut self, causes: &mut [Leaf]) {
        let (subject, names) = (self.subject(), self.cluster.latest_program());
        let mut counted = Vec::new();
        for at in self.why_not.refusals.iter().map(|it| it.0).unique().collect_vec() {
            let Id::Absent(node, keys) = self.vertices[at].id.clone() else { continue };
            let read = self.absence(node, &keys, Some(at)).into_iter().flat_map(|it| &it.read);
            let is_alike =
                |it: &&Tuple| names.values(it).iter().flatten().any(|it| subject.contains(it));
            counted.extend(read.map(|it| &it.1).filter(is_alike).map(|it| (node, it.table())));
        }
        for (reason, _, at) in causes.iter_mut().filter(|it| it.0 == Reason::NeverGiven) {
            if self.given_keys(*at).is_some_and(|(node, it)| counted.contains(&(node, it.table())))
            {
                *reason = Reason::NeverWired;
            }
        }
    }
}
