//! What stands in the way where the search ends at no input: at a failed condition, or in a cycle.
//!
//! An absence is not its own cause. So the inputs under it are tried one by one, for whether they lift
//! that obstacle. Other obstacles may remain, and so may choices between there and the question.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use foldhash::HashSet;
use inquest_proof::Trust;
use inquest_roster::NodeId;
use inquest_rules::{self as rules, Obstacle, Pattern, RuleId, Value};
use itertools::Itertools;

use super::super::Reason;
use super::super::cures::{Goal, Leaf, Search, Way};
use super::super::runner::{Difference, Edit, Runner, Stop};
use super::{Suspect, Values};
use crate::graph::Graph;

/// How many absences one answer looks behind, and which part of its trials' work that may take.
const MAX_DEAD_ENDS: usize = 64;
const WORK_SHARE: usize = 8;
/// Beside other causes, so many failed conditions are looked at for whether a count is too low.
const MAX_COUNTS: usize = 4;
const UNEXPLAINED: &str = "not every failed condition or cycle could be traced to its inputs";

/// An [`Obstacle`], without what differs from one trial to the next.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Lack {
    Tuple(Pattern),
    Condition(String),
    Other,
}

/// What stops an absent tuple.
#[derive(Default)]
struct Stoppage {
    ways: BTreeSet<BTreeSet<Lack>>,
    /// Those on which each condition fails.
    values: Vec<Vec<(String, Value)>>,
    /// The rules in which a count is too low, and those that nothing stops.
    short: BTreeSet<RuleId>,
    open: BTreeSet<RuleId>,
}

/// What an edit does to a dead end, the most telling first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    Lifts,
    /// The condition fails on other values.
    Alters,
    /// The rule no longer gets that far.
    Preempts,
}

/// An absence, and which of its obstacles are to be explained.
struct DeadEnd<'g, 'w> {
    runner: Runner<'g, 'w>,
    node: NodeId,
    absent: Pattern,
    before: Stoppage,
    /// What it waits for in a cycle. If there is none, its conditions are meant.
    awaited: Vec<Pattern>,
    is_cut_short: bool,
}

impl<'w> Graph<'w> {
    /// Puts what stands behind each dead end among the `causes` in its place. `cycles` has each absence
    /// that waits for itself, with one that it waits for.
    pub(in super::super) fn behind_dead_ends(
        &mut self,
        causes: Vec<Leaf>,
        cycles: &[(usize, usize)],
        ways: &[Way],
    ) -> Vec<Leaf> {
        let (mut explained, mut tried) = (Vec::new(), 0);
        let mut work = self.verifier.max_tried - self.verifier.max_tried / WORK_SHARE;
        let whole_cycle = |&(reason, _, at): &Leaf| (reason != Reason::Cycle).then_some(at);
        for leaf @ (reason, outcome, at) in causes.into_iter().unique_by(whole_cycle) {
            let ends = match reason {
                Reason::Cycle => {
                    cycles.iter().copied().into_group_map().into_iter().sorted().collect()
                }
                // No member of a group that is too wide is more to blame than the others.
                Reason::Condition if !self.why_not.too_wide.contains(&at) => vec![(at, Vec::new())],
                _ => Vec::new(),
            };
            if reason == Reason::Cycle {
                self.vertices[at].add_note("it waits for itself, in a cycle".to_owned());
            }
            let mut found = Vec::new();
            for (at, awaited) in ends {
                tried += 1;
                if tried > MAX_DEAD_ENDS || work > self.verifier.max_tried {
                    self.trails.limits.insert(UNEXPLAINED.to_owned());
                } else if let Some(suspects) = self.obstacles_at(at, Some(&awaited), &mut work) {
                    found.extend(self.leaves_of(at, &suspects, ways));
                }
            }
            let standing = found.iter().filter(|it| it.0 == Reason::Blocked);
            self.why_not.tests.behind_dead_ends.extend(standing.map(|it| it.2));
            explained.extend(found.is_empty().then_some(leaf));
            explained.extend(found.into_iter().map(|(it, own, at)| (it, outcome.or(own), at)));
        }
        let is_own = |&(reason, _, at): &Leaf| {
            matches!(reason, Reason::Condition | Reason::Cycle)
                && self.root == Some(at)
                && !self.why_not.too_wide.contains(&at)
        };
        explained.retain(|it| !is_own(it));
        explained
    }

    /// What the counts lack that are too low, if the tuple has never stood and the `causes` are only values that
    /// stand. Another threshold would do, and so would a member of another group, but neither is what is missing.
    pub(in super::super) fn lacked_by_counts(
        &mut self,
        causes: &[Leaf],
        ways: &[Way],
    ) -> Vec<Leaf> {
        let stands = |it: &Leaf| {
            self.step_at(it.2)
                .and_then(|it| it.record.entry.event())
                .is_some_and(|it| it.present && !it.tuple.value().is_empty())
        };
        let is_sought = self.ended().is_none() && !self.is_about_staying();
        let is_blocked = self.why_not.tests.suggested.iter().flatten().any(|it| it.to.is_none());
        if !is_sought || is_blocked || causes.is_empty() || !causes.iter().all(stands) {
            return Vec::new();
        }
        let mut work = self.verifier.max_tried - self.verifier.max_tried / WORK_SHARE;
        let refused = self.why_not.refusals.iter().map(|it| it.0).unique().take(MAX_COUNTS);
        let mut lacking = Vec::new();
        for at in refused.collect_vec() {
            let suspects = self.obstacles_at(at, None, &mut work).unwrap_or_default();
            lacking.extend(self.leaves_of(at, &suspects, ways));
        }
        let inputs = lacking
            .into_iter()
            .filter(|it| matches!(it.0, Reason::NeverGiven | Reason::NeverWired));
        inputs.map(|(_, outcome, at)| (Reason::NeverWired, outcome, at)).collect()
    }

    /// The inputs with the most telling effect on a dead end, after those that a count lacks. Without a list of
    /// what is `awaited`, only the latter.
    fn obstacles_at(
        &mut self,
        at: usize,
        awaited: Option<&[usize]>,
        work: &mut usize,
    ) -> Option<Vec<Suspect>> {
        let (node, absent) = (self.vertices[at].id.node(), self.pattern_of(at)?.clone());
        // No input is to blame for what a liar makes of it.
        (!matches!(*self.vertices[at].trust, Trust::Faulty(_))).then_some(())?;
        let only_lacks = awaited.is_none();
        let awaited = awaited
            .into_iter()
            .flatten()
            .filter_map(|&it| self.pattern_of(it).cloned())
            .collect_vec();
        // Any other absence tells more than an input that cannot lift its obstacle.
        let table = |at| self.pattern_of(at).map(Pattern::table);
        let is_like_root = !awaited.is_empty() && self.root.and_then(table) == table(at);
        let weakest =
            if self.root == Some(at) || is_like_root { Effect::Preempts } else { Effect::Lifts };
        let program = self.prover.program_at(node, self.prover.question.scope.to, Some(at))?;
        let is_recursive = program.is_recursive(absent.table());
        // A route that is kept from going in a loop is as it should be, unless a change sent it that way.
        let is_loop = is_recursive
            && !program.needs_trials(absent.table())
            && !self.is_given(&absent)
            && self.root != Some(at);
        let mut runner = Runner::of(self, at, &absent, is_recursive);
        runner.mend_at_once();
        // What a message in flight will alter is the effect of no edit.
        runner.graph.wanted.is_empty().then(|| runner.trial(&[]).ok())?;
        let before = Stoppage::of(&runner.ways(node, &absent, true)?);
        if !runner.graph.wanted.is_empty() || only_lacks && !before.is_short() {
            return None;
        }
        runner.work += *work;
        let values = Values::met_by(&mut runner, &absent);
        let (mut vacancies, mut changes) = (runner.vacancies(), runner.last_changes());
        let mut ranges =
            if before.is_short() { runner.given_under(node, &absent) } else { Vec::new() };
        ranges.retain(|it| !it.1.is_exact());
        let is_root = weakest > Effect::Lifts;
        vacancies.retain(|it| it.1.is_exact());
        let standing = changes.iter().filter(|it| it.1.now.is_some());
        let standing: HashSet<_> = standing.map(|it| (it.0, it.1.key.clone())).collect();
        changes.sort_by_key(|(node, change)| Reverse((change.time, change.position, *node)));
        let mut end = DeadEnd { runner, node, absent, before, awaited, is_cut_short: false };
        let fills = vacancies
            .iter()
            .filter_map(|(node, key)| Some((key, values.fills(*node, key).next()?)));

        let mut suspects = fills.filter_map(|(key, edit)| end.raised_by(key, edit)).collect_vec();
        let weakest = if suspects.is_empty() { weakest } else { Effect::Lifts };
        let tried = changes.into_iter().filter(|_| !only_lacks).filter_map(|change| {
            let mut suspect = Suspect::of(change.clone());
            let is_change = suspect.is_upset(false) || program.is_negated(change.1.key.table());
            if is_loop {
                // A large fleet has too much that was only set up.
                suspect.edits.truncate((is_change || end.runner.has_all_inputs()).into());
            } else {
                suspect
                    .edits
                    .extend(change.1.now.iter().flat_map(|now| values.instead_of(change.0, now)));
            }
            let mut best = None::<(Effect, Vec<Difference>)>;
            for edit in &suspect.edits {
                let is_best =
                    |it: &Effect| *it <= weakest && best.as_ref().is_none_or(|best| *it < best.0);
                if let Some(effect) = end.effect_of(edit).filter(is_best) {
                    best = Some((effect, end.runner.path_from(edit)));
                }
            }
            let (effect, path) = best?;
            let is_remote = effect == Effect::Preempts && change.0 != node;
            Some((
                (effect, is_remote || is_loop && !is_change),
                Suspect { path, is_open: effect > Effect::Lifts, ..suspect },
            ))
        });
        let mut tried = tried.min_set_by_key(|it| it.0);
        // What a count lacks says more than the members that it has.
        if suspects.is_empty() && tried.iter().all(|it| it.0.0 > Effect::Lifts) {
            for (node, keys) in &ranges {
                let edit = values
                    .new_members(*node, keys, standing.len())
                    .find(|it| !standing.contains(&(*node, it.key.clone())));
                let edit = edit.filter(|it| is_root || end.effect_of(it) == Some(Effect::Lifts));
                suspects.extend(
                    edit.and_then(|it| end.raised_by(&program.pattern_of_key(it.key.key())?, it)),
                );
            }
            tried.retain(|_| suspects.is_empty());
        }
        suspects.extend(tried.into_iter().map(|it| it.1));
        *work = end.runner.work;
        let limit = end.is_cut_short.then(|| UNEXPLAINED.to_owned());
        self.trails.limits.extend(limit);
        self.wanted.is_empty().then_some(suspects)
    }

    /// Adds the vertices from a dead end to its obstacles. One that is absent has causes of its own.
    fn leaves_of(&mut self, at: usize, obstacles: &[Suspect], ways: &[Way]) -> Vec<Leaf> {
        let (mut leaves, mut standing, mut all_ways) = (Vec::new(), Vec::new(), None);
        for (obstacle, end) in obstacles.iter().zip(self.follow_paths(at, obstacles)) {
            let Some(end) = end else { continue };
            if obstacle.change.is_some() {
                self.why_not.stand_ins.extend(obstacle.is_open.then_some(end));
                standing.push((Reason::Blocked, None, end));
                continue;
            }
            let is_input = obstacle.vacancy.as_ref().is_some_and(|it| !self.is_choice_table(it));
            self.why_not.stand_ins.extend(is_input.then_some(end));
            let ways: &Vec<_> = all_ways.get_or_insert_with(|| self.with_new_ways(ways));
            let cures = Search::new(ways).cheapest(Goal::Vertex(end), &HashSet::default());
            leaves.extend(cures.into_iter().flat_map(|it| it.leaves));
        }
        // It is not to blame for asking for a choice that has only to be made.
        if leaves.is_empty() || leaves.iter().any(|it| it.0 != Reason::NotChosen) {
            leaves.append(&mut standing);
        }
        leaves
    }
}

impl<'w> DeadEnd<'_, 'w> {
    fn effect_of(&mut self, edit: &Edit) -> Option<Effect> {
        let after = self.after(edit)?;
        let is_meant = |lack: &Lack| match lack {
            Lack::Tuple(pattern) => self.awaited.contains(pattern),
            Lack::Condition(_) => self.awaited.is_empty(),
            Lack::Other => false,
        };
        let is_eased = |new: &BTreeSet<Lack>| {
            self.before
                .ways
                .iter()
                .any(|old| new.is_subset(old) && old.difference(new).any(is_meant))
        };
        let effect = if after.ways.difference(&self.before.ways).any(is_eased) {
            Effect::Lifts
        } else if !after.ways.iter().flatten().any(is_meant) && after.ways != self.before.ways {
            Effect::Preempts
        } else if after.values.len() == self.before.values.len()
            && after.values != self.before.values
        {
            Effect::Alters
        } else {
            return None;
        };
        Some(effect)
    }

    /// A suspect for a new tuple, if it raises a count that is too low.
    fn raised_by(&mut self, key: &Pattern, edit: Edit) -> Option<Suspect> {
        let after = self.before.is_short().then(|| self.after(&edit))??;
        self.before.values.iter().find(|it| !after.values.contains(it))?;
        // It may only give the tuple by another rule.
        (after.open.is_empty() || !after.open.is_disjoint(&self.before.short)).then_some(())?;
        let path = self.runner.path_from(&edit);
        let only_adds = path.iter().all(|it| matches!(it, Difference::Comes(..)));
        only_adds.then(|| Suspect::vacant(key.clone(), edit, path))
    }

    fn after(&mut self, edit: &Edit) -> Option<Stoppage> {
        let rows = self.runner.trial(&[edit]);
        self.is_cut_short |= rows.as_ref().is_err_and(|stop| *stop == Stop::TooLong);
        let has_come = rows.ok()?.iter().any(|row| self.absent.matches(row));
        let mut after = Stoppage::of(&self.runner.ways(self.node, &self.absent, true)?);
        after.ways.extend(has_come.then(BTreeSet::new));
        Some(after)
    }
}

impl Stoppage {
    fn is_short(&self) -> bool {
        !self.short.is_empty()
    }

    fn of(ways: &[rules::Way]) -> Self {
        let mut tested = Vec::new();
        let mut lack = |obstacle: &Obstacle| match obstacle {
            Obstacle::Missing(it) | Obstacle::Unmet(it) => Lack::Tuple(it.clone()),
            Obstacle::Condition { text, values, .. } => {
                tested.push(values.clone());
                Lack::Condition(text.clone())
            }
            _ => Lack::Other,
        };
        let is_open = |it: &&rules::Way| matches!(it.obstacles[..], [] | [Obstacle::Owed(_)]);
        let lacks = ways.iter().map(|way| way.obstacles.iter().map(&mut lack).collect()).collect();
        Self {
            ways: lacks,
            values: tested.into_iter().unique().collect(),
            short: ways.iter().filter(|it| it.is_short()).map(|it| it.rule).collect(),
            open: ways.iter().filter(is_open).map(|it| it.rule).collect(),
        }
    }
}
