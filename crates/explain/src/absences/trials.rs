//! Holds the causes that the search proposes against what would really come of other inputs.
//!
//! The search goes down from the question, and cannot see what a value does on its way back up
//! through selections, counts and negations. So each change that the question depends on is undone
//! in a [`Runner`]. One that cures it is a cause, and a proposed cause that helps in no cure is not.
//! If no change did it, the inputs that stand are tried with other values.

mod dead_ends;
mod equated;
mod holders;
mod planning;
mod ranking;
mod renewals;
mod selections;
mod solved;
mod stale;
mod standstills;
mod suspects;
mod testing;
mod together;
mod values;

use std::cmp::Reverse;

use foldhash::HashSet;
use inquest_lookups::LastChange;
use inquest_proof::{GapReason, Id};
use inquest_roster::Time;
use inquest_rules::{Pattern, Tuple};
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use self::suspects::{Part, Suspect};
pub(crate) use self::testing::Omitted;
pub(super) use self::testing::{Deadline, Tests};
use self::values::Values;
use super::Reason;
use super::cures::{Goal, Leaf, Search, Way};
use super::runner::{Difference, Edit, Runner, Stop};
use crate::graph::Graph;

/// Cures of several changes are looked for among this many.
const MAX_TOGETHER: usize = 24;

struct Trials<'g, 'w> {
    runner: Runner<'g, 'w>,
    asked: Pattern,
    /// The matches, of which one is to go. If there is none, one is to come.
    standing: Vec<Tuple>,
    suspects: Vec<Suspect>,
    /// The edits that every trial makes.
    granted: Vec<Edit>,
    /// The choices that are made in a trial once the rules allow them.
    awaited: Vec<Edit>,
    /// The time of the latest change that was left untried, and is not named.
    untried: Option<Time>,
}

impl<'w> Graph<'w> {
    /// The causes, given the `proposed` ones and the `ways` that those were found by. If there
    /// were trials, also those among them that have a part in a cure.
    pub(super) fn try_causes(
        &mut self,
        root: usize,
        proposed: Vec<Leaf>,
        ways: &[Way],
    ) -> (Vec<Leaf>, Option<HashSet<usize>>) {
        let Some((suspects, is_whole)) = self.suspects(root, &proposed, ways) else {
            return (proposed, None);
        };
        let rank = self.ranking(&suspects);
        let is_guess = |it: &Suspect| it.leaf.is_some_and(|(it, _, at)| self.is_guess(it, at));
        self.why_not.has_guessed_wrong = is_whole
            && suspects.iter().any(is_guess)
            && suspects.iter().all(|it| it.part == Part::NoneFound && !it.is_untestable());
        let leaves = ways.iter().flat_map(|way| &way.leaves);
        let refused = leaves.filter(|it| it.0 == Reason::Condition).map(|it| it.1).collect();
        let is_bystander = self.bystanders(root, &suspects, is_whole, &refused);
        let causes = suspects.into_iter().filter(move |it| !is_bystander(it)).sorted_by_key(rank);
        let (causes, mut leaves) = (causes.collect_vec(), Vec::new());
        let mut confirmed = HashSet::default();
        for (suspect, end) in causes.iter().zip(self.follow_paths(root, &causes)) {
            let vertex = suspect.leaf.map(|(.., at)| at).or(end);
            // The rules may not allow a choice another value.
            let is_forced = suspect.part == Part::WithOtherValue
                && vertex
                    .and_then(|at| self.given_keys(at))
                    .is_some_and(|it| self.is_choice_table(&it.1));
            confirmed.extend(vertex.filter(|_| suspect.part < Part::NoneFound && !is_forced));
            let is_direct = suspect.path.iter().all(|it| matches!(it, Difference::Comes(..)));
            let outcome = (!is_direct).then_some(Outcome::Filtered);
            match (suspect.leaf, &suspect.change, end) {
                (_, Some(_), _) if self.was_refused(root, suspect, &refused) => {
                    let outcome = suspect.leaf.and_then(|it| it.1).or(Some(Outcome::Filtered));
                    leaves.extend(vertex.map(|at| (Reason::Replaced, outcome, at)));
                }
                (Some(leaf), ..) => leaves.push(leaf),
                (_, Some((_, change)), Some(at)) => leaves.push((reason_of(change), outcome, at)),
                (_, None, Some(belief)) => {
                    let own = self.own_leaves(belief, ways).into_iter();
                    leaves.extend(own.map(|(reason, _, at)| (reason, outcome, at)));
                }
                _ => {}
            }
        }
        // Many inputs on either side of a selection matter a little, and no whole cure is sought for each.
        let is_doubted = !self.why_not.has_tried_sides || confirmed.is_empty();
        (leaves, is_doubted.then_some(confirmed))
    }

    /// The reasons for an absence that take no other absence.
    fn own_leaves(&self, at: usize, ways: &[Way]) -> Vec<Leaf> {
        let (subject, all) = (self.subject(), ways.iter().chain(&self.why_not.ways));
        let own = all.filter(|it| it.goal == Goal::Vertex(at) && it.needs.is_empty()).cloned();
        let own = own.update(|way| self.weigh(way, &subject)).flat_map(|way| way.leaves);
        own.map(|(reason, at)| (reason, None, at)).collect()
    }

    /// With a log that can still be had, the trials may find other cures, or other paths from them.
    /// So beside such a gap, the edges to the vertices from `first` on are tentative.
    pub(super) fn note_tentative(&mut self, first: usize) {
        if self.gaps.iter().any(|gap| gap.retry()) {
            for (at, vertex) in self.prover.vertices[..first].iter().enumerate() {
                let added = vertex.next.iter().filter(|&&next| next >= first);
                self.why_not.tentative.extend(added.map(|&next| (at, next)));
            }
        }
    }

    /// Each with the part that it has in a cure, and whether all that they depend on could be tried.
    fn suspects(
        &mut self,
        root: usize,
        proposed: &[Leaf],
        ways: &[Way],
    ) -> Option<(Vec<Suspect>, bool)> {
        let (node, asked) = (self.vertices[root].id.node(), self.pattern_of(root)?.clone());
        let program = self.prover.program_at(node, self.prover.question.scope.to, Some(root))?;
        let is_staying = self.is_about_staying();
        // A value also stays for want of a better one, and the search does not look for that.
        let is_unrivalled = is_staying && asked.keys_only() != asked && !self.is_given(&asked);
        let is_for_rivals = !(program.needs_trials(asked.table()) || self.why_not.needs_trials);
        // No member of such a group is more to blame than the others.
        let is_too_wide = proposed.first().is_some_and(|it| self.why_not.too_wide.contains(&it.2));
        if self.why_not.settled.is_some() || is_too_wide {
            return None;
        } else if is_for_rivals && !is_staying {
            return self.suspects_of_selection(root, asked, proposed, ways);
        } else if asked.address()
            || (is_for_rivals && !(is_unrivalled && program.is_recursive(asked.table())))
        {
            return None;
        }
        let runner = Runner::as_logged(self, root, &asked);
        let standing = runner.asked()?.iter().filter(|it| asked.matches(it)).cloned().collect_vec();
        // Otherwise the node does not follow its rules, and other inputs are beside the point.
        if standing.is_empty() == is_staying || !runner.graph.wanted.is_empty() {
            return None;
        }
        let mut trials = Trials { standing, ..Trials::new(runner, asked) };
        trials.gather(root, proposed, ways);
        if !is_staying {
            trials.await_choices(root, ways);
        }
        // A route goes with what holds it up, but only after the fleet has tried every dead path.
        for suspect in trials.suspects.iter_mut().filter(|_| is_for_rivals) {
            if matches!(suspect.leaf, Some((Reason::Holds, ..))) {
                (suspect.part, suspect.edits) = (Part::Alone, Vec::new());
            }
        }
        trials.try_all();
        if !is_staying {
            _ = trials.try_stale_choices();
        } else if !is_for_rivals {
            trials.try_interchangeable(&trials.left(|it| it.is_upset(false)));
        }
        trials.finish(root)
    }

    /// As [`Self::follow_path`] for each, with all that those vertices lead to.
    fn follow_paths(&mut self, root: usize, suspects: &[Suspect]) -> Vec<Option<usize>> {
        let first = self.vertices.len();
        let ends = suspects.iter().map(|it| self.follow_path(root, it)).collect();
        self.expand_from(first);
        self.note_tentative(first);
        ends
    }

    /// Adds the vertices between the question and a cure that the search did not propose. Returns
    /// the last: the record of a change, or else a belief that has not kept up.
    fn follow_path(&mut self, root: usize, suspect: &Suspect) -> Option<usize> {
        let edit = suspect.edits.first().filter(|_| suspect.leaf.is_none())?;
        let names = self.cluster.latest_program();
        let last = match (&edit.to, &suspect.change) {
            _ if suspect.vacancy.is_some() => {
                Difference::Comes(edit.node, suspect.vacancy.clone()?)
            }
            (Some(_), Some((_, change))) if change.now.is_none() => {
                Difference::Comes(edit.node, names.pattern_of_key(edit.key.key())?)
            }
            (Some(tuple), None) => Difference::Comes(edit.node, names.pattern_of(tuple)?),
            _ => Difference::Goes(edit.node, names.pattern_of_key(edit.key.key())?),
        };
        let mut at = root;
        for difference in suspect.path.iter().chain([&last]) {
            let next = match difference {
                Difference::Comes(node, tuple) => self.lacked(at, *node, tuple, &mut Way::to(at)),
                Difference::Goes(node, key) => self.standing_vertex(at, *node, key),
            };
            at = next.unwrap_or(at);
        }
        match &suspect.change {
            Some((node, change)) => self.cause_at(at, *node, change.position),
            None => Some(at),
        }
    }
}

impl<'g, 'w> Trials<'g, 'w> {
    fn new(runner: Runner<'g, 'w>, asked: Pattern) -> Self {
        let (standing, suspects, granted, awaited, untried) = Default::default();
        Self { runner, asked, standing, suspects, granted, awaited, untried }
    }

    /// To lift what forbids a choice cures nothing until that is made. So trials make those that the
    /// cheapest cure passes through, and that the rules do not allow as things are.
    fn await_choices(&mut self, root: usize, ways: &[Way]) -> Option<()> {
        let search = Search::new(ways);
        let cure = search.cheapest(Goal::Vertex(root), &HashSet::default())?;
        let (graph, names) = (&*self.runner.graph, self.runner.program());
        let choices = cure.one.iter().filter_map(|way| {
            let Id::Absent(node, wanted) = &graph.vertices[way.goal.vertex()?].id else {
                return None;
            };
            let values: Option<Vec<_>> = names.pattern_values(wanted).into_iter().collect();
            let tuple = names.tuple(wanted.table(), &values?).ok()?;
            graph.is_choice_table(wanted).then(|| Edit {
                node: *node,
                key: tuple.key_only(),
                to: Some(tuple),
            })
        });
        let mut choices = choices.collect_vec();
        choices.first()?;
        self.runner.trial(&[]).ok()?;
        let has_ended = self.runner.graph.ended().is_some();
        choices.retain(|choice| {
            let key = names.pattern_of_key(choice.key.key());
            let last = key.and_then(|key| self.runner.last_change(choice.node, &key));
            // Another value is a suspect itself, and so is a drop if the tuple has stood.
            last.is_none_or(|it| it.1.now.is_none() && !has_ended) && !self.runner.allows(choice)
        });
        self.awaited = choices;
        Some(())
    }

    /// The suspects, and whether all that they depend on could be tried.
    fn finish(self, root: usize) -> Option<(Vec<Suspect>, bool)> {
        let (is_whole, mut graph) = (self.runner.is_whole(), self.runner.graph);
        if self.untried >= Some(graph.question.scope.from) {
            let node = graph.vertices[root].id.node();
            graph.gap(
                node,
                Some(root),
                GapReason::Limit("it depends on too many changes to try them all"),
            );
        } else {
            graph.unsearched = graph.unsearched.max(self.untried);
            graph.why_not.is_cut_short &= self.untried.is_none();
        }
        graph.wanted.is_empty().then_some((self.suspects, is_whole))
    }

    /// Any input could be given the very value that is needed, so other values come last.
    fn try_all(&mut self) {
        let tipping = self.rewind();
        self.try_edits();
        self.note_tipping(tipping);
        let has_ended = self.runner.graph.ended().is_some();
        let is_staying = !self.standing.is_empty();
        let is_enough = |it: &Suspect| match it.part {
            Part::Alone if it.is_lagging() || (is_staying && it.change.is_some()) => true,
            Part::Alone | Part::InPair | Part::InLongCure => it.is_upset(has_ended),
            Part::WithOtherValue | Part::NoneFound => false,
        };
        let is_explained = self.suspects.iter().any(is_enough);
        let is_alone = |it: &Suspect| {
            it.part == Part::Alone
                && (it.is_lagging() || it.change.is_some())
                && (has_ended || is_staying || !it.is_new_value())
        };
        if is_explained && self.suspects.iter().any(is_alone) {
            return;
        }
        let is_due = |it: &Suspect| it.is_awaited() && (it.is_open || it.part < Part::NoneFound);
        let seeks_values = !is_staying && !self.suspects.iter().any(is_due);
        if seeks_values {
            let values = Values::met_by(&mut self.runner, &self.asked)
                .with_operands(&self.runner)
                .with_minuends(&mut self.runner, &self.asked);
            for suspect in &mut self.suspects {
                if let Some((node, LastChange { now: Some(now), .. })) =
                    suspect.change.as_ref().map(|it| (it.0, &*it.1))
                {
                    suspect.wanted.extend(values.instead_of(node, now));
                }
            }
            self.want_equated_values();
        }
        self.try_wanted_values(is_explained);
        if seeks_values {
            self.try_solved_values();
        }
    }

    fn try_wanted_values(&mut self, is_explained: bool) {
        if self.suspects.iter().all(|it| it.wanted.is_empty()) {
            return;
        }
        for suspect in &mut self.suspects {
            suspect.edits =
                suspect.edits.drain(..).chain(suspect.wanted.drain(..)).unique().collect();
        }
        if is_explained {
            // Several changes did it, but one value may be all that is in the way now.
            self.order().into_iter().for_each(|at| self.try_alone(at));
        } else {
            self.suspects.iter_mut().for_each(|it| it.part = Part::NoneFound);
            self.try_edits();
        }
    }

    /// If the work runs out, it is the oldest changes that are left.
    fn order(&self) -> Vec<usize> {
        let order = (0..self.suspects.len()).sorted_by_key(|&at| {
            let suspect = &self.suspects[at];
            (at > 0 && !suspect.is_lagging(), Reverse(suspect.time()))
        });
        order.collect()
    }

    fn try_edits(&mut self) {
        self.order().into_iter().for_each(|at| self.try_alone(at));
        let proposed = self.left(|it| it.leaf.is_some());
        proposed.iter().skip(MAX_TOGETHER).for_each(|&at| self.suspects[at].is_open = true);
        let near = self.left(|it| it.leaf.is_some() || it.is_lagging());
        near.iter()
            .take(MAX_TOGETHER)
            .tuple_combinations()
            .for_each(|(&a, &b)| _ = self.try_pair(a, b));
        if !self.is_cured() && self.runner.is_whole() {
            self.complete(&proposed);
        }
    }

    /// Looks for the rest of a cure, since what was `proposed` is none by itself or in pairs.
    fn complete(&mut self, proposed: &[usize]) {
        self.gather_changes();
        let has_ended = self.runner.graph.ended().is_some();
        let mut others = self.left(|it| it.leaf.is_none());
        others.sort_by_key(|&at| {
            let suspect = &self.suspects[at];
            (!suspect.is_upset(has_ended), Reverse(suspect.time()))
        });
        others.truncate(MAX_TOGETHER);
        for &at in proposed.iter().take(MAX_TOGETHER) {
            others.iter().any(|&other| self.try_pair(at, other));
        }
        // What no trial can speak for may well be all that is lacking.
        if self.is_cured() || self.suspects.iter().any(Suspect::is_untestable) {
            return;
        }
        let mut pairs = others.iter().tuple_combinations();
        if !pairs.any(|(&one, &other)| self.try_pair(one, other)) && !self.try_together(proposed) {
            self.try_together(&others.iter().interleave(proposed).copied().collect_vec());
        }
    }

    /// Those that pass a test, can be tried, and have no part in a cure yet.
    fn left(&self, test: impl Fn(&Suspect) -> bool) -> Vec<usize> {
        let is_left = |it: &Suspect| it.part == Part::NoneFound && !it.edits.is_empty();
        self.suspects.iter().positions(|it| is_left(it) && test(it)).collect()
    }

    fn is_cured(&self) -> bool {
        self.suspects.iter().any(|it| it.part < Part::NoneFound)
    }

    fn try_pair(&mut self, one: usize, other: usize) -> bool {
        let edits = |at: usize| (0..self.suspects[at].edits.len()).map(move |edit| (at, edit));
        let pairs = edits(one).cartesian_product(edits(other)).collect_vec();
        let cure = pairs.into_iter().find(|&(one, other)| self.cures(&[one, other]));
        cure.inspect(|&(one, other)| self.note(&[one, other], Part::InPair)).is_some()
    }

    fn try_alone(&mut self, at: usize) {
        let mut edits = 0..self.suspects[at].edits.len();
        if let Some(edit) = edits.find(|&edit| self.cures(&[(at, edit)])) {
            let is_undone = edit == 0 || self.suspects[at].change.is_none();
            self.note(&[(at, edit)], if is_undone { Part::Alone } else { Part::WithOtherValue });
        }
    }

    /// Each edit is given by its suspect and its place there.
    fn cures(&mut self, edits: &[(usize, usize)]) -> bool {
        self.outcome_of(edits).unwrap_or_else(|stop| {
            edits.iter().for_each(|&(at, _)| self.suspects[at].is_open = true);
            if let (&[(at, _)], Stop::TooLong) = (edits, stop)
                && self.suspects[at].leaf.is_none()
            {
                let now = self.runner.graph.question.scope.to;
                self.untried = self.untried.max(self.suspects[at].time().or(Some(now)));
            }
            false
        })
    }

    /// The same, without noting a trial that has no result.
    fn outcome_of(&mut self, edits: &[(usize, usize)]) -> Result<bool, Stop> {
        let made = edits.iter().map(|&(at, edit)| self.suspects[at].edits[edit].clone());
        self.is_cured_by(&made.collect_vec())
    }

    fn is_cured_by(&mut self, edits: &[Edit]) -> Result<bool, Stop> {
        let made = self.granted.iter().chain(edits).collect();
        let rows = self.runner.trial_with_choices(made, self.awaited.iter().collect())?;
        let matches = rows.iter().filter(|row| self.asked.matches(row));
        let keys: HashSet<_> = matches.map(Tuple::key).collect();
        Ok(match self.standing.is_empty() {
            true => !keys.is_empty(),
            false => self.standing.iter().any(|it| !keys.contains(it.key())),
        })
    }

    /// The last trial was of these edits, and was a cure.
    fn note(&mut self, cure: &[(usize, usize)], part: Part) {
        let is_new = self.standing.is_empty() && self.runner.graph.ended().is_none();
        let edits = cure.iter().map(|&(at, edit)| &self.suspects[at].edits[edit]);
        self.runner.graph.suggest(self.granted.iter().chain(edits).chain(&self.awaited));
        for &(at, edit) in cure {
            let suspect = &mut self.suspects[at];
            suspect.part = suspect.part.min(part);
            if suspect.leaf.is_none() || part == Part::Alone && is_new && suspect.is_new_value() {
                suspect.path = self.runner.path_from(&suspect.edits[edit]);
            }
        }
    }
}

fn reason_of(change: &LastChange) -> Reason {
    match (&change.now, &change.earlier[0]) {
        (None, _) => Reason::Withdrawn,
        (_, Some(_)) => Reason::Replaced,
        _ => Reason::Blocked,
    }
}
