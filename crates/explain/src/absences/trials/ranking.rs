//! Which suspects an answer names, and in which order, once the trials have shown the part of each.

use foldhash::HashSet;
use inquest_lookups::QUIET_MS;
use inquest_proof::Id;
use inquest_rules::{Kind, Tuple};
use inquest_sealed::answer::Outcome;

use super::super::Reason;
use super::super::runner::Difference;
use super::{Part, Suspect};
use crate::graph::Graph;

impl<'w> Graph<'w> {
    /// Unless the trials were `whole`, one that was no cure proves nothing against the search.
    pub(super) fn bystanders<'a>(
        &'a self,
        root: usize,
        suspects: &[Suspect],
        is_whole: bool,
        refused: &'a HashSet<usize>,
    ) -> impl Fn(&Suspect) -> bool + use<'a, 'w> {
        let has_ended = self.ended().is_some();
        let is_cured = suspects.iter().any(|it| it.part < Part::NoneFound);
        let is_short = suspects.iter().any(|it| it.part < Part::InLongCure);
        let has_stood = has_ended || self.is_about_staying();
        let is_blocked =
            suspects.iter().any(|it| it.is_cure_if_undone() && (has_stood || !it.is_new_value()));
        let did_it =
            |it: &&Suspect| it.has_tipped || (it.is_cure_if_undone() && it.is_upset(has_ended));
        let changes =
            Vec::from_iter(suspects.iter().filter(did_it).filter_map(|it| it.change.as_ref()));
        let (is_undone, is_withdrawn) =
            (!changes.is_empty(), changes.iter().any(|it| it.1.now.is_none()));
        let is_input =
            |key: &Tuple| self.rules.table(key.table()).is_some_and(|it| it.kind == Kind::Input);
        // A new origin would only be a way round what has taken the thing away, or holds it back.
        let was_originated = is_withdrawn
            || suspects.iter().any(|it| {
                it.part <= Part::WithOtherValue
                    && !self.is_about_staying()
                    && it.change.as_ref().is_some_and(|it| is_input(&it.1.key))
            });
        // From the input that ended the tuple, until it went.
        let ending = self.ended().and_then(|ended| {
            let times = changes.iter().filter(|it| is_input(&it.1.key)).map(|it| it.1.time);
            Some(times.filter(|it| (ended.minus_ms(QUIET_MS)..=ended).contains(it)).min()?..=ended)
        });

        let values = suspects.iter().filter(|it| it.part == Part::WithOtherValue);
        let refusals = values.filter_map(|it| self.refusal(root, it, refused));
        let refusal = refusals.min().unwrap_or(usize::MAX);

        move |it| match it.leaf {
            _ if it.is_acquitted => true,
            Some((reason @ (Reason::NeverGiven | Reason::NeverWired), behind_blocker, at)) => {
                let is_wiring = reason == Reason::NeverWired;
                match () {
                    // It did without that input before the change.
                    () if is_undone && behind_blocker.is_some() => true,
                    () if was_originated && !is_wiring && it.part == Part::Alone => true,
                    // That would only be a way round what has turned it down.
                    () if is_wiring && it.part == Part::Alone => self.vertices[at].depth > refusal,
                    () if it.part < Part::NoneFound || !is_whole => false,
                    () if is_wiring && !self.pattern_of(at).is_some_and(|it| it.is_exact()) => {
                        is_cured
                    }
                    () if it.edits.is_empty() => is_undone,
                    () => is_short && !it.is_open,
                }
            }
            None if it.part == Part::WithOtherValue && is_blocked && !it.is_upset(false) => {
                self.refusal(root, it, refused).is_none()
            }
            // The search only met the value that it had when the tuple stood, which had gone before it changed.
            Some((Reason::Replaced, ..)) if it.part == Part::WithOtherValue => {
                let mut history = it.change.iter().flat_map(|it| &it.1.history);
                self.floods()
                    && it.time() > self.ended()
                    && ending
                        .as_ref()
                        .is_some_and(|ending| history.all(|it| !ending.contains(&it.0)))
            }
            _ if it.part < Part::NoneFound => false,
            // It has only been found on one of the sides, which a choice nearby does not make more of.
            Some((Reason::Holds, Some(Outcome::LostSelection), _))
                if (is_blocked || is_cured && is_whole)
                    && self.gaps.is_empty()
                    && !self.is_about_staying() =>
            {
                !it.is_open
            }
            Some(_) if !is_whole => false,
            Some((Reason::Condition | Reason::Cycle, ..)) => is_cured,
            Some((Reason::Holds, ..)) if self.is_about_staying() => false,
            Some(_) => is_short && !it.is_open,
            None => true,
        }
    }

    /// Whether the tuple has never stood, and a condition fails that an earlier value would have passed.
    pub(super) fn was_refused(&self, root: usize, it: &Suspect, refused: &HashSet<usize>) -> bool {
        self.ended().is_none()
            && !self.is_about_staying()
            && it.part == Part::Alone
            && it.is_new_value()
            && self.refusal(root, it, refused).is_some()
    }

    /// The depth of the nearest absence that a condition has `refused`, and that a suspect's cure would end.
    fn refusal(&self, root: usize, suspect: &Suspect, refused: &HashSet<usize>) -> Option<usize> {
        let absences = suspect.path.iter().filter_map(|it| match it {
            Difference::Comes(node, it) => self.index_of(&Id::Absent(*node, Box::new(it.clone()))),
            Difference::Goes(..) => None,
        });
        let ended = absences.chain([root]);
        ended.filter(|at| refused.contains(at)).map(|at| self.vertices[at].depth).min()
    }

    /// The search has the better order, except that it may have missed what changed last.
    pub(super) fn ranking(&self, suspects: &[Suspect]) -> impl Fn(&Suspect) -> (u8, Part) + use<> {
        let proposed = suspects.iter().filter(|it| it.leaf.is_some() && it.part == Part::Alone);
        let latest = proposed.filter_map(Suspect::time).max();
        let (has_ended, is_staying) = (self.ended().is_some(), self.is_about_staying());
        let is_joint = |it: &Suspect| matches!(it.part, Part::InPair | Part::InLongCure);
        let has_joint_cause = suspects.iter().any(|it| is_joint(it) && it.is_upset(has_ended));
        let is_undone = suspects.iter().any(|it| it.is_cure_if_undone() && it.is_upset(has_ended));
        let has_sides = self.why_not.has_tried_sides;
        let first = suspects.first().and_then(|it| it.leaf);
        let first = first.filter(|it| matches!(it.0, Reason::Blocked | Reason::NeverWired));
        let depth = first.filter(|_| latest.is_none()).map_or(0, |it| self.vertices[it.2].depth);
        move |it| {
            let is_new = it.time() >= latest && it.is_upset(has_ended);
            let rank = match (it.leaf, it.part) {
                (Some((Reason::KeptBack, ..)), _) => 0,
                _ if it.blocks_a_choice => 1,
                (None, Part::Alone) if it.is_lagging() => 1,
                // What only has to be chosen comes after a change that alone keeps the tuple away.
                _ if it.vacancy.is_some() => {
                    if is_undone {
                        4
                    } else {
                        1
                    }
                }
                (None, Part::Alone) if is_new => 2,
                _ if it.has_tipped => return (2, Part::InLongCure),
                // The changes that ended it come before a value that would make up for them.
                (_, Part::WithOtherValue) if has_joint_cause && !it.is_upset(false) => 5,
                // Of two values that do not fit, the nearer one is what sets this node apart.
                (None, Part::WithOtherValue) if it.path.len() + 1 < depth => 2,
                // The search knows which side of a selection changed.
                (Some(_), _) if has_sides => return (3, Part::Alone),
                // Of all that holds up a blocker, the newest is the likeliest to be the mistake.
                (Some((Reason::Holds, ..)), Part::Alone) if it.time() < latest && !is_staying => 4,
                (Some(_), Part::Alone) if it.change.is_some() => 3,
                (Some((Reason::NeverGiven | Reason::NeverWired | Reason::NotChosen, ..)), part)
                    if !has_ended && (part == Part::Alone || it.is_open) =>
                {
                    return (3, Part::Alone);
                }
                _ => 4,
            };
            (rank, it.part)
        }
    }
}
