//! Tests the causes of a why-not, as docs/causes.md defines that.
//!
//! A cause passes if a cure is run that undoes it, and from which no edit can be dropped. The search and its
//! trials only suggest what to run. The test adds no vertex to the answer, and no gap but for a page that it is denied.
//!
//! These causes pass without being an edit. If none passes, the outcome is `unknown`, or `filtered` for a failed
//! condition or a cycle that no input could cure.
//!
//! | cause | its test |
//! |---|---|
//! | The absence of a tuple that a condition refuses | A listed cure lets that tuple pass. |
//! | What was in the way at a deadline | With all inputs as they were then, the rules give the tuple only without it. |
//! | An input that is `unreachable` | The cure builds a way to it, and fails without it. |
//! | With `--gone`, what allows a choice | The choice is a tested cause, and the rules would not allow it without this. |
//! | With `--gone` in a large fleet, a link with a detour | The tuple stands without the detours, and goes without the link too. |

mod causes;
mod claimed;
mod closing;
mod deadlines;
mod holders;
mod tester;
mod vetting;

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use inquest_lookups::{Task, WhyNotQuery};
use inquest_proof::{Body, Id, Prover};
use inquest_roster::NodeId;
use inquest_rules::{Pattern, Program, Value};
use inquest_sealed::answer::{self, Action, Outcome};
use inquest_sealed::notes::FleetNotes;
use itertools::Itertools;

use self::causes::{Cause, Thing};
use self::closing::LEFT_OUT;
pub(crate) use self::closing::Omitted;
pub(crate) use self::deadlines::Deadline;
use self::tester::Tester;
use self::vetting::{DEPENDS_ON_ORDER, Flaw, NO_ADVICE};
use super::super::Reason;
use super::super::runner::{Edit, Remedy, Stop};
use crate::graph::Graph;

/// Among more causes than this, no cure is sought for one that takes just some of the others.
const FEW_CAUSES: usize = 48;
/// In a cure of up to so many edits, each other cause is tried in place of each.
const SHORT_CURE: usize = 4;
const MAX_NUMBER: usize = 255;

/// What the search leaves for the test, and what that has shown.
#[derive(Default)]
pub(crate) struct Tests<'w> {
    /// The cures that trials have come across.
    pub suggested: Vec<Vec<Edit>>,
    /// The absent choices, each after those that it waits for.
    pub awaited: Vec<usize>,
    /// Each cause without which a standing choice would not be allowed, with the vertex of that choice's staying.
    pub grounds: Vec<(usize, usize)>,
    /// The causes of a tuple's staying that are not run: those that only allow a choice, or all if they are too many.
    pub left_out: HashSet<usize>,
    /// The causes that stand for a failed condition or a cycle, which the absences above them establish.
    pub behind_dead_ends: HashSet<usize>,
    /// The rules from before the change that is a cause.
    pub old_rules: Option<&'w Program>,
    /// For some keys in a large fleet, the shared notes and their own, as they have been held against the logs.
    pub notes: HashMap<Pattern, [Arc<FleetNotes>; 2]>,
    /// The prefixes of an address that the search has left out.
    pub idle_prefixes: Vec<Pattern>,
    pub deadlines: Vec<Deadline>,
    /// The causes that only a guess about clocks speaks for. One that fails its test is left out.
    pub nominees: HashSet<usize>,
    /// What the test of an earlier build has found left out, and what this one has.
    to_name: Omitted,
    omitted: Omitted,
    cures: Vec<Cure>,
}

struct Cure {
    /// Each with the cause that it undoes.
    edits: Vec<(Action, Option<usize>)>,
    /// The causes that it shows.
    shows: Vec<usize>,
    /// What keeps it out of the answer.
    flaw: Option<Flaw>,
}

impl<'w> Graph<'w> {
    /// Call this last, since it changes nothing that another pass goes by.
    pub(crate) fn test_cures(&mut self) -> Option<()> {
        let root = self.root.filter(|&it| matches!(self.vertices[it].body, Body::Absence))?;
        let is_last_try = self.wanted.is_empty() && self.put_aside.is_empty();
        if !is_last_try && self.floods() {
            self.ask_for_beliefs(root);
        } else if !is_last_try {
            Prover::in_bulk(self, true, |it| it.ask_for_premises(root));
        }
        is_last_try.then_some(())?;
        let causes = self.causes_to_test();
        causes.first()?;
        let gaps = self.gaps.len();
        let before = (self.trails.limits.clone(), self.unsearched, self.has_asked_fleet);
        self.why_not.is_cut_short = false;
        let test = |it: &mut Self| Tester::new(it, root, causes)?.test_all(gaps);
        let (found, _) = Prover::optional(self, test);
        found.iter().flat_map(|it| &it.given_up).for_each(|&node| self.give_up(node));
        self.list_deferred();
        (self.trails.limits, self.unsearched, self.has_asked_fleet) = before;
        self.note_if_cut_short();
        let Found { mut causes, cures, is_whole, omitted, .. } =
            found.filter(|_| self.wanted.is_empty())?;
        causes.iter().for_each(|it| self.vertices[it.at].tested = it.has_passed);
        let is_left_out = |at: usize| {
            is_whole
                && self.why_not.tests.nominees.contains(&at)
                && !self.prover.vertices[at].tested
        };
        causes.retain(|it| !is_left_out(it.at));
        let reasons = self.why_not.reasons.iter().filter(|it| !is_left_out(it.2));
        self.why_not.reasons = reasons.copied().collect();
        self.trails.limits.extend(omitted.0.first().map(|_| LEFT_OUT.to_owned()));
        self.why_not.tests.omitted = omitted;
        let races = cures.iter().any(|it| it.flaw == Some(Flaw::DependsOnOrder));
        self.trails.limits.extend(races.then(|| DEPENDS_ON_ORDER.to_owned()));
        // What was missed at a deadline is past, and nobody expects a cure for it.
        let is_past = !self.why_not.tests.deadlines.is_empty()
            || causes.iter().any(|it| self.ran_out(it.at).is_some());
        let has_none = !cures.is_empty() && cures.iter().all(|it| it.flaw.is_some());
        self.trails.limits.extend((has_none && !races && !is_past).then(|| NO_ADVICE.to_owned()));
        self.why_not.tests.cures = cures.into_iter().filter(|it| it.flaw.is_none()).collect();
        self.pass_grounds();
        if is_whole && !self.is_doubted() && !self.is_about_staying() {
            self.go_by_tests(&causes);
        }
        Some(())
    }

    /// In a try that is lost: asks for what the test will start from, and so for all that this leads to.
    fn ask_for_premises(&mut self, root: usize) {
        let absences = self.vertices.iter().enumerate().filter_map(|(at, it)| match &it.id {
            Id::Absent(node, keys) if !keys.address() => Some((at, *node, keys.keys_only())),
            _ => None,
        });
        let starts = absences.filter(|(at, _, keys)| *at == root || self.is_choice_table(keys));
        for (_, node, keys) in starts.take(FEW_CAUSES).collect_vec() {
            self.find(node, &Task::Query(WhyNotQuery::Premises(Box::new(keys)).into()));
        }
    }

    pub(super) fn suggest<'e>(&mut self, cure: impl IntoIterator<Item = &'e Edit>) {
        self.why_not.tests.suggested.push(cure.into_iter().cloned().collect());
    }

    /// A cause that has passed comes before one that has failed. If none has, the outcome is not established.
    fn go_by_tests(&mut self, causes: &[Cause]) {
        // The absence of a tuple that a condition refuses says all there is to say, with or without a cure.
        let causes =
            causes.iter().filter(|it| !matches!(it.thing, Thing::Refused(_))).collect_vec();
        let failed = causes.iter().map(|it| it.at).filter(|&at| !self.vertices[at].tested);
        let failed: HashSet<_> = failed.collect();
        let first = self.why_not.reasons.first();
        let is_certain =
            first.is_some_and(|it| it.0 == Reason::Excluded && self.is_asked_peer(it.2));
        if failed.len() < causes.len() {
            self.why_not.reasons.sort_by_key(|it| failed.contains(&it.2));
        } else if let Some(first) =
            self.why_not.reasons.first_mut().filter(|it| failed.contains(&it.2))
            && !self.why_not.tests.behind_dead_ends.contains(&first.2)
            && !is_certain
        {
            first.1 = Outcome::Unknown;
        }
    }

    /// Whether the question itself names the sender of an absent message, as a next hop does.
    fn is_asked_peer(&self, at: usize) -> bool {
        let asked =
            self.question.subject.about().1.zip(self.pattern_of(at).and_then(Pattern::peer));
        asked.is_some_and(|(it, peer)| {
            self.rules.pattern_values(it).contains(&Some(Value::Node(peer)))
        })
    }

    /// What allows a choice is a cause if the choice is. The trial that found it has taken it away.
    fn pass_grounds(&mut self) {
        for &(ground, choice) in &self.why_not.tests.grounds {
            let is_cause = self.vertices[choice].next.iter().any(|&it| self.vertices[it].tested);
            self.prover.vertices[ground].tested |= is_cause;
        }
    }

    /// The cures of the `causes`, in the order of those.
    pub(crate) fn render_cures(&self, causes: &[usize], ids: &[String]) -> Vec<Vec<answer::Edit>> {
        let places: HashMap<_, _> = causes.iter().copied().zip(0_usize..).collect();
        let first = |cure: &Cure| cure.shows.iter().filter_map(|it| places.get(it)).min();
        let cures = self.why_not.tests.cures.iter().filter_map(|it| Some((first(it)?, it)));
        let edit = |(action, cause): &(Action, Option<usize>)| answer::Edit {
            action: action.clone(),
            cause: cause.filter(|it| places.contains_key(it)).map(|it| ids[it].clone()),
        };
        cures.sorted_by_key(|it| it.0).map(|(_, it)| it.edits.iter().map(edit).collect()).collect()
    }

    /// What the question is about, or for an address each prefix that some node had, the longest first.
    fn keys_to_test(&mut self, root: usize) -> Option<Vec<Pattern>> {
        let (node, own) = (self.vertices[root].id.node(), self.pattern_of(root)?.clone());
        let Some(asked) = self.question.subject.about().1.filter(|it| it.address()) else {
            return Some(vec![own]);
        };
        let outset = self.outset(node, asked)?;
        let mut known = self.address(node, asked, outset)?.prefixes;
        known.retain(|it| !self.why_not.tests.idle_prefixes.contains(it));
        let mut prefixes = asked.covering();
        let is_needed = |it: &Pattern| known.contains(it) || *it == own;
        if prefixes.iter().any(is_needed) {
            prefixes.retain(is_needed);
        } else {
            prefixes.truncate(1);
        }
        Some(prefixes)
    }
}

struct Found {
    omitted: Omitted,
    causes: Vec<Cause>,
    cures: Vec<Cure>,
    /// Whether a cause that has not passed has had a fair trial.
    is_whole: bool,
    /// The nodes that could not be read, and whose links were all down.
    given_up: Vec<NodeId>,
}

impl Tester<'_, '_> {
    /// The answer had so many `gaps` before. None while a finding is wanted.
    fn test_all(mut self, gaps: usize) -> Option<Found> {
        let omitted = self.find_omitted();
        let ended = self.seek_cures();
        let mut cures = self.vetted();
        if cures.iter().map(|it| it.flaw).all_equal_value() == Ok(Some(Flaw::TurnsClockBack)) {
            self.seek_cures_that_keep_the_time();
            cures.extend(self.vetted());
        }
        if !self.graph().wanted.is_empty() {
            self.ask_for_histories();
            return None;
        }
        let unread = self.graph().gaps[gaps..].iter().map(|it| it.node).unique();
        let (given_up, heard): (Vec<_>, Vec<_>) = unread.partition(|&it| self.is_cut_off(it));
        // Where the search alone cannot be trusted, causes of which none has passed establish nothing.
        let is_whole =
            ended.is_ok() || self.causes.iter().all(|it| !it.has_passed) && self.needs_trials();
        Some(Found {
            omitted,
            causes: self.causes,
            cures,
            is_whole: is_whole && heard.is_empty(),
            given_up,
        })
    }

    fn vetted(&mut self) -> Vec<Cure> {
        let cures = std::mem::take(&mut self.cures).into_iter().map(|(mut cure, shows)| {
            let flaw = self.vet(&mut cure);
            self.describe(&cure, shows, flaw)
        });
        cures.collect()
    }

    /// A cause that has passed needs no further cure, but the answer needs one that can be applied.
    fn seek_cures_that_keep_the_time(&mut self) {
        let passed =
            self.causes.iter_mut().map(|it| std::mem::take(&mut it.has_passed)).collect_vec();
        self.keeps_the_time = true;
        for at in 0..self.causes.len() {
            let first = self.causes[at].first_remedy.take();
            self.causes[at].first_remedy = first.filter(|it| !self.is_ruled_out(it));
        }
        // A trial that has run out of work has seen to a `LIMIT` line.
        _ = self.seek_cures();
        self.causes.iter_mut().zip(passed).for_each(|(it, passed)| it.has_passed |= passed);
    }

    /// In a try that is lost: asks for the earlier values of all causes that are left, or each would cost another.
    fn ask_for_histories(&mut self) {
        let left =
            self.causes.iter().filter(|it| !it.has_passed).filter_map(|it| match &it.thing {
                Thing::Given((node, key)) if key.is_exact() => Some((*node, key.keys_only())),
                _ => None,
            });
        for (node, key) in left.collect_vec() {
            self.graph_mut().find(node, &Task::Query(WhyNotQuery::Premises(Box::new(key)).into()));
        }
    }

    fn seek_cures(&mut self) -> Result<(), Stop> {
        let suggested = std::mem::take(&mut self.graph_mut().why_not.tests.suggested);
        self.try_likely(&suggested)?;
        // A message that has not arrived may be on its way, or kept back for good, so a cure in either case counts.
        if self.causes.iter().any(|it| !it.has_passed) && self.hold_back_all()? {
            self.try_likely(&suggested)?;
        }
        self.try_at_deadlines()?;
        if self.causes.len() <= FEW_CAUSES {
            self.each(|it| it.runner.mend_at_once());
            let most_work = self.most_for_guessing();
            self.for_each_left(|tester, at| tester.plan(at, most_work))?;
        }
        for at in 0..self.causes.len().min(SHORT_CURE) {
            if self.cures.is_empty() {
                self.try_numbered(at)?;
            }
        }
        Ok(())
    }

    /// The cheap and likely cures come first. Most answers need no others.
    fn try_likely(&mut self, suggested: &[Vec<Edit>]) -> Result<(), Stop> {
        for cure in suggested.iter().unique().sorted_by_key(|it| it.len()) {
            self.try_suggested(&cure.iter().map(|it| self.remedy(it.clone())).collect_vec())?;
        }
        let firsts = self.causes.iter().filter_map(|it| it.first_remedy.clone());
        let firsts = firsts.unique().collect_vec();
        self.for_each_left(|tester, at| {
            let Some(own) = tester.causes[at].first_remedy.clone().map(|it| [it]) else {
                return Ok(());
            };
            tester.try_with_what_is_due(&own, &own)?;
            if at == 0 && !tester.causes[at].has_passed && firsts.len() > 1 {
                tester.try_with_what_is_due(&own, &firsts)?;
            }
            Ok(())
        })?;
        self.for_each_left(Self::try_in_place_of_another)?;
        self.try_the_rest_together()?;
        self.try_supports()?;
        let most_work = self.most_for_guessing();
        self.for_each_left(|tester, at| match tester.work() > most_work {
            true => Ok(()),
            false => tester.try_each_remedy(at, &[]),
        })?;
        if self.causes.len() <= FEW_CAUSES {
            self.for_each_left(|tester, at| {
                if tester.work() > most_work || tester.remedies_of(at).is_empty() {
                    return Ok(());
                }
                let others = tester.most_that_fail(at, &firsts)?;
                tester.try_each_remedy(at, &others)
            })?;
        }
        Ok(())
    }

    /// Where nothing else has been a cure, an absent input may need a number in its key that no guess has.
    fn try_numbered(&mut self, at: usize) -> Result<(), Stop> {
        let Thing::Given((node, keys)) = &self.causes[at].thing else { return Ok(()) };
        let (node, keys) = (*node, keys.clone());
        let edits = self.each(|it| it.values.new_members(node, &keys, MAX_NUMBER).collect_vec());
        for edit in edits.into_iter().flatten().filter(|_| !keys.is_exact()) {
            if let Some(cure) = self.run(&[Remedy::Edit(edit)])? {
                return self.note(cure);
            }
        }
        Ok(())
    }

    /// The causes of another prefix of an address may need each other, and be spoilt by the edits that have passed.
    fn try_the_rest_together(&mut self) -> Result<(), Stop> {
        let left = self.causes.iter().filter(|it| !it.has_passed);
        let left = left.filter(|it| !matches!(it.reason, Reason::Unreachable | Reason::Condition));
        let left = left.filter_map(|it| it.first_remedy.clone()).unique().collect_vec();
        let is_address = self.graph().question.subject.about().1.is_some_and(Pattern::address);
        match is_address && (2..=SHORT_CURE).contains(&left.len()) {
            true => self.try_with_what_is_due(&left, &left),
            false => Ok(()),
        }
    }

    /// Any one of many filters may be lifted beside the withdrawal that they all share.
    fn try_in_place_of_another(&mut self, at: usize) -> Result<(), Stop> {
        let first = self.cures.first().map(|it| it.0.clone()).filter(|it| it.len() <= SHORT_CURE);
        let Some((first, own)) = first.zip(self.causes[at].first_remedy.clone()) else {
            return Ok(());
        };
        for place in (0..first.len()).rev().filter(|_| first.len() > 1) {
            if !self.causes[at].has_passed {
                let mut cure = first.clone();
                cure[place] = own.clone();
                self.try_with_what_is_due(std::slice::from_ref(&own), &cure)?;
            }
        }
        Ok(())
    }

    fn for_each_left(
        &mut self,
        mut test: impl FnMut(&mut Self, usize) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        for at in 0..self.causes.len() {
            if !self.causes[at].has_passed && self.causes[at].reason != Reason::Unreachable {
                test(self, at)?;
            }
        }
        Ok(())
    }

    fn try_suggested(&mut self, cure: &[Remedy]) -> Result<(), Stop> {
        for own in cure {
            let Some(at) = self.undone_by(own).find(|&at| !self.causes[at].has_passed) else {
                continue;
            };
            match self.causes[at].reason {
                Reason::Unreachable => self.try_way_from(at, own, cure)?,
                _ => self.try_with_what_is_due(std::slice::from_ref(own), cure)?,
            }
        }
        Ok(())
    }

    /// An input that nothing leads to stands already. It passes if a cure would not work without it, where no
    /// other such input stands.
    fn try_way_from(&mut self, at: usize, own: &Remedy, cure: &[Remedy]) -> Result<(), Stop> {
        let sources = self.causes.iter().filter(|it| it.reason == Reason::Unreachable);
        let sources = sources.filter_map(|it| it.first_remedy.clone());
        let way = cure.iter().filter(|it| *it != own).cloned().collect_vec();
        let without = sources.chain(way.clone()).collect_vec();
        let with = [&without[..], std::slice::from_ref(own)].concat();
        if self.run(&with)?.is_some()
            && self.run(&without)?.is_none()
            && let Some(way) = self.run(&way)?
        {
            let way = self.pared(way, &[])?;
            self.causes[at].has_passed = true;
            self.cures.push((way, vec![at]));
        }
        Ok(())
    }

    fn try_each_remedy(&mut self, at: usize, others: &[Remedy]) -> Result<(), Stop> {
        for own in self.remedies_of(at) {
            if !self.causes[at].has_passed {
                let cure = [others, std::slice::from_ref(&own)].concat();
                self.try_with_what_is_due(&[own], &cure)?;
            }
        }
        Ok(())
    }

    /// As many of the remedies of the other causes as are no cure together.
    fn most_that_fail(&mut self, at: usize, all: &[Remedy]) -> Result<Vec<Remedy>, Stop> {
        let mut taken = Vec::new();
        for other in all {
            if !self.undone_by(other).contains(&at) {
                taken.push(other.clone());
                if self.run_with_what_is_due(&taken, Some(at))?.is_some() {
                    taken.pop();
                }
            }
        }
        Ok(taken)
    }

    /// Notes the least cure within some remedies and what is due, which keeps its `own` as long as it can.
    fn try_with_what_is_due(&mut self, own: &[Remedy], cure: &[Remedy]) -> Result<(), Stop> {
        if let Some(cure) = self.run_with_what_is_due(cure, None)? {
            let cure = self.pared(cure, own)?;
            self.note(cure)?;
        }
        Ok(())
    }

    /// Keeps a cure that needs each of its edits, if it shows a further cause.
    fn note(&mut self, cure: Vec<Remedy>) -> Result<(), Stop> {
        if cure.iter().any(|it| self.removes_the_goal(it) || self.is_ruled_out(it)) {
            return Ok(());
        }
        let mut shows = cure.iter().flat_map(|it| self.undone_by(it)).unique().collect_vec();
        shows.retain(|&at| self.causes[at].reason != Reason::Unreachable);
        shows.extend(self.refusals_ended_by(&cure)?);
        if shows.iter().any(|&at| !self.causes[at].has_passed) {
            shows.iter().for_each(|&at| self.causes[at].has_passed = true);
            self.cures.push((cure, shows));
        }
        Ok(())
    }

    fn describe(&mut self, cure: &[Remedy], shows: Vec<usize>, flaw: Option<Flaw>) -> Cure {
        let edit = |remedy| {
            let cause = self.undone_by(remedy).find(|it| shows.contains(it));
            (self.action_of(remedy), cause.map(|it| self.causes[it].at))
        };
        let edits = cure.iter().map(edit).collect();
        Cure { edits, shows: shows.into_iter().map(|it| self.causes[it].at).collect(), flaw }
    }

    fn action_of(&mut self, remedy: &Remedy) -> Action {
        let cluster = self.graph().cluster;
        let (roster, names) = (cluster.roster(), cluster.latest_program());
        let edit = match remedy {
            Remedy::Edit(edit) | Remedy::Deliver(edit) => edit,
            Remedy::RestoreRules => return Action::RestoreRules,
            &Remedy::Reconnect((node, peer)) => {
                return Action::Reconnect { node: roster.name(node), peer: roster.name(peer) };
            }
        };
        let tuple = edit.to.clone().or_else(|| self.replaced_by(edit));
        let tuple = names.show(tuple.as_ref().unwrap_or(&edit.key), roster);
        let node = roster.name(edit.node);
        let peer = matches!(remedy, Remedy::Deliver(_)).then(|| roster.name(edit.key.peer()));
        match (peer, &edit.to) {
            (None, Some(_)) => Action::Put { node, tuple },
            (None, None) => Action::Drop { node, tuple },
            (Some(peer), Some(_)) => Action::Deliver { node, peer, tuple },
            (Some(peer), None) => Action::DeliverWithdrawal { node, peer, tuple },
        }
    }
}
