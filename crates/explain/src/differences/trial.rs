//! Puts the causes of a burst to the test, by undoing inputs.
//!
//! Comparing one key at a time cannot see that a change cancels out further up, or that two changes
//! which look like alternatives are both needed.

mod needed;
mod reopened;
mod subsets;
mod suspects;
mod tested;
mod upkeep;

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use inquest_lookups::Transition;
use inquest_proof::Verifier;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Kind, Model, Pin, Program, Tuple, Unsettled};
use itertools::{Itertools, iproduct};
use parking_lot::Mutex;

pub(super) use self::needed::Needed;
use self::subsets::Family;
pub(super) use self::tested::Tested;
use super::past::{Ends, Hidden, Keys, SupportingBelief, Unfit};
use super::search::Place;
use super::trials::{
    Change, Edit, Group, Origin, Proofs, Set, Trials, Untaken, fingerprint, minus,
};
use crate::graph::KeptTrials;

/// The most changes that are weighed. Each takes a trial, and some take one for each of the others.
pub(super) const MAX_CHANGES: usize = 1 << 12;
/// With all subsets of how many other changes one is tried, to tell whether it is a bystander.
const MAX_RIVALS: usize = 12;
/// With fewer, it is cheaper to try all subsets than to find out which can be skipped.
const FEW_RIVALS: usize = 7;
/// The same for trying each change by itself.
const FEW_CHANGES: usize = 32;

#[derive(Clone, Default)]
pub(super) struct Tried {
    /// The root causes, besides those that were named and are no bystanders.
    pub roots: HashSet<Place>,
    pub bystanders: HashSet<Place>,
    /// The changes to keys that ended as they began.
    pub passing: HashSet<Place>,
    /// The roots that were not named, and what else the new value needs.
    pub unnamed: Vec<Place>,
    /// The messages that some node had not taken, and that would have given another value.
    pub untaken: Vec<(NodeId, Tuple, Option<Tuple>)>,
    /// The links that came back, and that the new value needs besides those on its trails.
    pub reopened: Vec<Ends>,
    /// Those of them without which the causes would not do, even if they came back after the burst.
    pub stand_ins: Vec<Ends>,
    pub limits: BTreeSet<&'static str>,
    pub tested: Tested,
}

pub(super) struct Trial<'w> {
    pub trials: Trials<'w>,
    names: &'w Program,
    node: NodeId,
    change: &'w Transition,
    /// The change that is [`Group::Busy`]. A trial in which it makes a difference is too large.
    busy: Option<usize>,
    /// By the changes that were undone.
    values: HashMap<Set, Option<Tuple>>,
    /// The beliefs that some value has rested on, nearest first.
    pub upholders: Vec<SupportingBelief>,
    walked: HashSet<(NodeId, Tuple)>,
    /// With the fingerprint of these trials, if they have one.
    earlier: Option<(&'w Outcomes, u64)>,
    /// By the fingerprint of the further edits.
    families: HashMap<u64, Family<'w>>,
}

/// What the trials of one question have shown, by their fingerprints. It outlasts a try at the verdict.
#[derive(Default)]
pub(crate) struct Outcomes(Mutex<HashMap<u64, Proofs>>);

impl<'w> Trial<'w> {
    pub fn new(
        trials: Trials<'w>,
        verifier: &'w Verifier,
        node: NodeId,
        change: &'w Transition,
    ) -> Self {
        let (values, upholders, walked, families) = Default::default();
        let busy = trials.changes().iter().position(|it| it.origin == Origin::Group(Group::Busy));
        let (names, outcomes) =
            (verifier.cluster().latest_program(), &KeptTrials::of(verifier).outcomes);
        let own = trials.fingerprint().filter(|_| !change.keys.is_message());
        let earlier = own.map(|it| (outcomes, fingerprint(&(it, node, &change.keys))));
        Self { trials, names, node, change, busy, values, upholders, walked, earlier, families }
    }

    /// Before the first step: a number that only those share whose steps all end alike.
    pub fn fingerprint(&self) -> Option<u64> {
        self.earlier.map(|(_, own)| fingerprint(&(own, self.trials.work_left())))
    }

    /// None unless the `named` changes are just those that made the difference.
    pub fn confirm(&mut self, named: &HashSet<Place>) -> Result<Option<Tried>, Unfit> {
        self.rule_out_busy(named)?;
        let Transition { before, after, spans_window, .. } = self.change;
        let (all, named) = (self.those(|_| true), self.at(named));
        let mut odd = self.those(|it| it.is_choice);
        if before != after || *spans_window {
            odd |= self.passing();
        }
        if !named.is_disjoint(&odd) || self.without(&all)? != *before {
            return Ok(None);
        }
        let unnamed = minus(&self.those(|it| it.place().is_some()), &named);
        // A reset on a trail is a cause in any case.
        let inputs = named.ones().filter(|&one| !self.trials.is_reset(one)).collect_vec();
        // The trails of a flap keep their causes, which stand for the passing changes of their keys.
        let is_by_then = |&one: &usize| self.trials.changes()[one].time <= self.change.to;
        let is_open = |&one: &usize| {
            before != after
                || !self.trials.of_its_key(one).any(|it| named.contains(it))
                || !named.contains(one)
                    && self.trials.of_its_key(one).rfind(is_by_then) == Some(one)
        };
        for one in inputs.into_iter().chain(unnamed.ones()).filter(is_open).collect_vec() {
            let alone = self.trials.set_of([one]);
            let matters =
                self.without(&alone)? != *after || self.without(&minus(&all, &alone))? != *before;
            if matters != named.contains(one) {
                return Ok(None);
            }
        }
        // Where a key changed twice and either value would do, only undoing both shows that it is needed.
        for (_, key) in self.by_key(&unnamed).into_iter().filter(|_| before != after) {
            if key.is_disjoint(&named) && self.without(&key)? != *after {
                return Ok(None);
            }
        }
        self.try_without_pins()?;
        if self.without(&unnamed)? != *after {
            return Ok(None);
        }
        let mut tried = Tried::default();
        if before != after {
            tried.untaken = self.untaken_that_matter(&mut tried.limits)?;
        }
        Ok(Some(tried))
    }

    /// Whether some changes give the same value as all, and include each that this needs and each that
    /// ended the first value for a while.
    pub fn suffice(&mut self, named: &HashSet<Place>) -> Result<bool, Unfit> {
        let unnamed = minus(&self.those(|it| it.place().is_some()), &self.at(named));
        let (all, [last, first]) = (self.those(|_| true), self.ends()?);
        for one in unnamed.ones() {
            let alone = self.trials.set_of([one]);
            if self.without(&alone)? != last
                || !self.is_last_of_its_key(one) && self.without(&minus(&all, &alone))? != first
            {
                return Ok(false);
            }
        }
        // The messages of a node that cannot be read may give that value whatever was changed.
        let records = self.those(|it| it.place().is_some());
        Ok(self.without(&unnamed)? == last && self.without(&records)? != last)
    }

    /// The changes at some nodes, if all others together would not give the same value.
    pub fn needed_at(&mut self, nodes: &BTreeSet<NodeId>) -> Result<Vec<Place>, Unfit> {
        let theirs = self.those(|it| it.place().is_some_and(|(node, _)| nodes.contains(&node)));
        let is_needed = self.without(&theirs)? != self.ends()?[0];
        Ok(self.changes_in(&theirs).filter_map(|it| it.place()).filter(|_| is_needed).collect())
    }

    /// The fewest of those that it takes.
    pub fn least_at(&mut self, nodes: &BTreeSet<NodeId>) -> Result<Vec<Place>, Unfit> {
        let theirs = self.needed_at(nodes)?.into_iter().collect();
        let least = self.least_to_suffice(&self.at(&theirs))?;
        Ok(self.changes_in(&least).filter_map(Change::place).collect())
    }

    /// Tries the records alone, which shows whether a value could have rested on a message that was pinned.
    pub fn try_without_pins(&mut self) -> Result<(), Unfit> {
        self.without(&self.those(|it| it.place().is_none())).map(drop)
    }

    /// What it would be with no change undone, and with all.
    pub fn ends(&mut self) -> Result<[Option<Tuple>; 2], Unfit> {
        Ok([self.without(&self.trials.none())?, self.without(&self.those(|_| true))?])
    }

    /// `named` are the root causes so far, which were under way from `since` on.
    pub fn weigh(
        &mut self,
        named: &HashSet<Place>,
        on_trails: &HashSet<Place>,
        since: Time,
    ) -> Result<Tried, Unfit> {
        self.rule_out_busy(named.iter().chain(on_trails))?;
        let Transition { before, after, .. } = self.change;
        let (records, named) = (self.those(|it| it.place().is_some()), self.at(named));
        let passing = self.passing();
        let (mut roots, mut needed) = (self.trials.none(), self.trials.none());
        for one in records.ones() {
            let value = self.without(&self.trials.set_of([one]))?;
            if value != *after {
                needed.insert(one);
                let is_news = !self.trials.changes()[one].is_undoing;
                roots.set(one, is_news || value == *before && self.moved_in_its_time(one)?);
            } else if self.is_last_of_its_key(one) {
                roots.extend(self.first_that_would_do(one, &self.trials.none())?);
            }
        }

        let first = self.changes_in(&(&named | &roots)).map(|it| it.time).fold(since, Time::min);
        let rivals = self.those(|it| it.time >= first);
        // A value that stood only while news was held up can be ended by news that makes no other
        // difference.
        let was_settled = self.values.values().contains(before);
        let mut doubtful = if was_settled { minus(&named, &needed) } else { self.trials.none() };
        // An application may have chosen because of what is on a trail, or has been undone since.
        let chosen = self.changes_in(&self.those(|it| it.is_choice)).map(|it| it.time).max();
        let early = self.those(|it| Some(it.time) <= chosen);
        doubtful.difference_with(&(&early & &(&self.at(on_trails) | &passing)));
        let mut limits = BTreeSet::new();
        let mut bystanders = self.bystanders(doubtful, &rivals, &passing, &mut limits)?;
        // A cause counts with the value that its key was left at.
        let causes = &minus(&named, &bystanders) | &roots;
        let counted = self.trials.set_of(causes.ones().flat_map(|one| self.and_later(one)));
        roots |= self.least_to_suffice(&minus(&records, &(&counted | &passing)))?;
        let [upkeep, earlier] = self.upkeep(&(&causes | &roots))?;
        roots = &minus(&roots, &upkeep) | &earlier;
        bystanders = minus(&(&bystanders | &(&upkeep & &named)), &earlier);
        needed |= upkeep;

        let untaken = self.untaken_that_matter(&mut limits)?;
        let lasting = self.undone_too_late(&self.at(on_trails), &untaken)?;
        bystanders.difference_with(&lasting);
        roots |= lasting;
        let places = |set: &Set| self.changes_in(set).filter_map(Change::place).collect_vec();
        let unnamed = places(&minus(&(&roots | &needed), &named));
        let [roots, bystanders, passing] =
            [roots, bystanders, passing].map(|set| HashSet::from_iter(places(&set)));
        if roots.difference(on_trails).any(|it| self.trials.follows_unweighed(it)) {
            limits.insert("an input changed too often to weigh each value, so an earlier one than is named may have done");
        }
        Ok(Tried { roots, bystanders, passing, unnamed, untaken, limits, ..Tried::default() })
    }

    /// For a key that has no value at either end: the changes without which the `named` ones would give it one.
    pub fn keeping_away(&mut self, named: &HashSet<Place>) -> Result<Tried, Unfit> {
        let (records, mut needed) = (self.those(|it| it.place().is_some()), self.trials.none());
        for (last, _) in self.by_key(&records) {
            needed.extend(self.first_that_would_do(last, &self.trials.none())?);
        }
        // Several obstacles can each be enough, and to undo all changes would also undo what they keep away.
        let obstacles = self.trials.set_of(records.ones().filter(|&one| self.may_hinder(one)));
        for changes in [obstacles, records] {
            let causes = &self.at(named) | &needed;
            let counted = self.trials.set_of(causes.ones().flat_map(|one| self.and_later(one)));
            needed |= self.least_to_suffice(&minus(&changes, &(&counted | &self.passing())))?;
        }
        let early = &needed & &self.those(|it| it.time <= self.change.to);
        let places = |set| self.changes_in(set).filter_map(Change::place);
        Ok(Tried {
            roots: places(&early).collect(),
            unnamed: places(&needed).collect(),
            ..Tried::default()
        })
    }

    /// Whether a change is to something that stood at the start, or to a new match of a `not`.
    fn may_hinder(&self, one: usize) -> bool {
        self.trials.parts_of(one).iter().any(|(_, first)| match first {
            Edit::Given(key, first) => first.is_some() != self.names.is_negated(key.table()),
            Edit::Session(_, was_up) => *was_up,
            _ => false,
        })
    }

    /// Fails if a busy node has one of the `named` causes, or a change that the last value needs.
    fn rule_out_busy<'a>(
        &mut self,
        named: impl IntoIterator<Item = &'a Place>,
    ) -> Result<(), Unfit> {
        if named.into_iter().any(|&(node, _)| self.trials.is_busy(node)) {
            return Err(Unfit::TooLarge);
        }
        let (node, change, none) = (self.node, self.change, self.trials.none());
        for part in self.busy.map(|busy| self.trials.parts_of(busy)).unwrap_or_default() {
            if self.trials.with_edits(&none, &[part], |model, _| {
                model.select(node, &change.keys).next() != change.after.as_ref()
            })? {
                return Err(Unfit::TooLarge);
            }
        }
        Ok(())
    }

    /// The beliefs through which some hidden nodes could alter a value of the trials so far.
    pub fn open_to(&mut self, hidden: &Hidden<'w>) -> Result<Vec<Keys>, Unfit> {
        let Hidden { nodes, is_unread, beliefs, as_relay, with_other_links, as_source, .. } =
            hidden;
        let upholds = |it: &SupportingBelief| nodes.contains(&it.belief.peer());
        if beliefs.is_empty() || *is_unread && self.upholders.iter().any(upholds) {
            return Ok(beliefs.clone());
        }
        let none = self.trials.none();
        let see = |model: &Model, _| {
            let held = |(peer, keys): &Keys| model.select(*peer, keys).cloned().collect_vec();
            beliefs.iter().map(held).collect_vec()
        };
        let releases = nodes.iter().flat_map(|&sender| self.trials.releases(sender));
        let as_relay = releases.chain(as_relay.iter().cloned()).collect_vec();
        let is_heard = |undone: &&Set| {
            let is_down = |(peer, keys): &Keys| {
                keys.peer().is_some_and(|it| self.trials.is_down(undone, *peer, it))
            };
            !beliefs.iter().all(is_down)
        };
        let sets = self.values.keys().filter(is_heard).cloned().sorted().collect_vec();
        // A message that is held up hides their part from these trials, but not from those that led to it.
        if (hidden.is_unguessable || !is_unread && !self.trials.untaken.is_empty())
            && sets.contains(&none)
        {
            return Ok(beliefs.clone());
        }
        let links = [&[][..], &with_other_links[0], &with_other_links[1]];
        let sources = as_source.iter().map(Vec::as_slice);
        // Inputs that it may have been given unseen are causes only if they alter the last value.
        let news = iproduct!(sources, links).filter(|it| it.0.len() + it.1.len() > 0);
        let news = news.map(|(source, links)| (source, links, &none));
        let links = links.into_iter().take(if *is_unread { links.len() } else { 1 });
        let relays = iproduct!([&[][..]], links, &sets).filter(|_| !as_relay.is_empty());
        // They can also make a cause of a change that seems idle.
        let idle = sets.iter().filter(|&it| self.values[it] == self.change.after).collect_vec();
        let extremes = as_source[1..].iter().zip(with_other_links).filter(|_| !is_unread);
        let extremes = iproduct!(extremes, idle).map(|(it, set)| (&it.0[..], &it.1[..], set));
        for (source, links, undone) in news.chain(relays).chain(extremes) {
            let edits = [&as_relay, links, source].concat();
            if self.outcome(undone, &edits)? == self.without(undone)? {
                continue;
            }
            let held = self.trials.with_edits(undone, &edits, see)?;
            let logged = self.trials.without(undone, see)?;
            // What it has sent so far shows nothing: its next offer may be on its way.
            let differing = logged.iter().zip(&held).positions(|(old, new)| old != new);
            return Ok(differing.map(|at| beliefs[at].clone()).collect());
        }
        Ok(Vec::new())
    }

    /// Those of `doubtful` that were `passing`, or make no difference whichever of their rivals are made.
    fn bystanders(
        &mut self,
        mut doubtful: Set,
        rivals: &Set,
        passing: &Set,
        limits: &mut BTreeSet<&'static str>,
    ) -> Result<Set, Unfit> {
        if doubtful.is_clear() {
            return Ok(doubtful);
        }
        let unexplained = self.those(|it| it.origin == Origin::Group(Group::Unexplained));
        let brinks = self.brinks(rivals)?;
        // A false message may stand for any change at all.
        if let Some(one) = unexplained.minimum()
            && self.bears(one, rivals, &brinks)? != Some(false)
        {
            doubtful.clear();
        }
        let mut bystanders = &doubtful & passing;
        for one in doubtful.difference(passing) {
            match self.bears(one, rivals, &brinks)? {
                Some(bears) => bystanders.set(one, !bears),
                None => {
                    limits.insert(
                        "too many changes raced to tell whether each cause made a difference",
                    );
                }
            }
        }
        Ok(bystanders)
    }

    /// The changes to keys that ended as they began.
    fn passing(&self) -> Set {
        let keys = self.by_key(&self.those(|it| it.is_undoing));
        keys.iter().fold(self.trials.none(), |set, (_, all)| &set | all)
    }

    /// The records that change other keys than some `causes` do.
    fn beside(&self, causes: &Set) -> Set {
        let own = self.trials.set_of(causes.ones().flat_map(|one| self.trials.of_its_key(one)));
        minus(&self.those(|it| it.place().is_some()), &own)
    }

    fn is_last_of_its_key(&self, one: usize) -> bool {
        self.trials.of_its_key(one).next_back() == Some(one)
    }

    /// A change, and the later ones to its key.
    fn and_later(&self, one: usize) -> impl Iterator<Item = usize> {
        self.trials.of_its_key(one).skip_while(move |&it| it != one)
    }

    /// The change since which a key has had values that give the new one, if the value that it began
    /// with does not. `last` is its last change. Some changes are `undone` throughout.
    fn first_that_would_do(&mut self, last: usize, undone: &Set) -> Result<Option<usize>, Unfit> {
        let all = minus(&self.trials.set_of(self.trials.of_its_key(last)), undone);
        if self.without(&(&all | undone))? != self.change.after {
            let mut undone = undone.clone();
            for one in all.ones().rev() {
                undone.insert(one);
                if self.without(&undone)? != self.change.after {
                    return Ok(Some(one));
                }
            }
        }
        Ok(None)
    }

    /// Whether the value moved with a change, before any later one was made.
    fn moved_in_its_time(&mut self, one: usize) -> Result<bool, Unfit> {
        let from = |first| self.trials.set_of(first..self.trials.changes().len());
        let [with, without] = [one + 1, one].map(from);
        Ok(self.without(&with)? != self.without(&without)?)
    }

    /// The sets on both sides of each step at which the value moves, as rivals are undone one after
    /// another. A vote of a quorum makes a difference only at such a brink.
    fn brinks(&mut self, rivals: &Set) -> Result<Vec<Set>, Unfit> {
        let (mut brinks, mut undone) = (Vec::new(), self.trials.none());
        for one in rivals.ones() {
            if self.trials.is_half_spent() {
                break;
            }
            let before = undone.clone();
            undone.insert(one);
            if self.without(&before)? != self.without(&undone)? {
                brinks.extend([before, undone.clone()]);
            }
        }
        Ok(brinks)
    }

    /// Whether a change makes a difference with some of its rivals undone. None if they are too many.
    fn bears(&mut self, one: usize, rivals: &Set, brinks: &[Set]) -> Result<Option<bool>, Unfit> {
        let alone = self.trials.set_of([one]);
        let rivals = minus(rivals, &alone);
        let mut sets = brinks.iter().map(|brink| brink & &rivals).collect_vec();
        sets.push(self.trials.none());
        sets.extend(sets.clone().iter().map(|some| minus(&rivals, some)));
        match self.bears_with_any(&alone, sets.iter().cloned())? {
            Some(false) => {}
            bears => return Ok(bears),
        }
        let mut parts = rivals.ones().map(|rival| self.trials.set_of([rival])).collect_vec();
        if parts.len() > MAX_RIVALS {
            sets.extend(sets.clone().iter().map(|some| some | &alone));
            parts = self.grouped(&rivals, &sets)?;
        }
        if (FEW_RIVALS..=MAX_RIVALS).contains(&parts.len()) && self.reach(&alone).is_some() {
            return self.bears_within(&alone, &parts);
        }
        let (none, is_whole) = (self.trials.none(), parts.len() <= MAX_RIVALS);
        let subsets = parts.iter().powerset().take(1 << MAX_RIVALS);
        let subsets = subsets.map(|some| some.into_iter().fold(none.clone(), |set, it| &set | it));
        Ok(self.bears_with_any(&alone, subsets)?.filter(|&bears| bears || is_whole))
    }

    /// None if the work runs short.
    fn bears_with_any(
        &mut self,
        alone: &Set,
        others: impl Iterator<Item = Set>,
    ) -> Result<Option<bool>, Unfit> {
        for others in others {
            if self.trials.is_half_spent() {
                return Ok(None);
            } else if self.without(&others)? != self.without(&(&others | alone))? {
                return Ok(Some(true));
            }
        }
        Ok(Some(false))
    }

    /// Each rival that moves the value when it is added to one of `sets` or taken from it, and then
    /// all others together. Most changes in a large fleet are of those.
    fn grouped(&mut self, rivals: &Set, sets: &[Set]) -> Result<Vec<Set>, Unfit> {
        let (mut parts, mut rest) = (Vec::new(), rivals.clone());
        for alone in rivals.ones().map(|rival| self.trials.set_of([rival])).collect_vec() {
            let reach = self.reach(&alone);
            for set in sets {
                if reach.is_some() && reach > self.rank_without(set)? {
                    continue;
                }
                if self.trials.is_half_spent()
                    || self.without(set)? != self.without(&(set ^ &alone))?
                {
                    rest.difference_with(&alone);
                    parts.push(alone);
                    break;
                }
            }
        }
        parts.push(rest);
        Ok(parts)
    }

    /// The earliest of `unnamed` that it takes to give the new value, even if no single one is needed.
    fn least_to_suffice(&mut self, unnamed: &Set) -> Result<Set, Unfit> {
        if self.without(unnamed)? == self.change.after {
            return Ok(self.trials.none());
        }
        let mut keys = self.by_key(unnamed);
        // A key that goes on changing may have done since an earlier change than its last.
        if keys.len() <= FEW_CHANGES {
            for (last, key) in keys.iter_mut().filter(|it| it.1.count_ones(..) > 1) {
                *last = self.first_that_would_do(*last, &minus(unnamed, key))?.unwrap_or(*last);
            }
        }
        let (changes, keys): (Vec<_>, Vec<_>) = keys.into_iter().sorted().rev().unzip();
        let spared = self.spare(self.trials.none(), &keys)?;
        Ok(minus(&self.trials.set_of(changes), &spared))
    }

    /// Adds to the `spared` changes, in order, each of some `parts` that the new value can do without.
    fn spare(&mut self, mut spared: Set, parts: &[Set]) -> Result<Set, Unfit> {
        let mut known = None;
        // A change that only made up for another can be spared once that one has been.
        while known.replace(spared.clone()).as_ref() != Some(&spared) {
            for part in parts {
                if self.without(&(&spared | part))? == self.change.after {
                    spared |= part;
                }
            }
        }
        Ok(spared)
    }

    /// The messages that would have given another value, had their receiver kept up with its senders.
    fn untaken_that_matter(
        &mut self,
        limits: &mut BTreeSet<&'static str>,
    ) -> Result<Vec<(NodeId, Tuple, Option<Tuple>)>, Unfit> {
        let untaken = self.trials.untaken.iter();
        let untaken =
            untaken.map(|Untaken { node, key, sent, .. }| (*node, key.clone(), sent[1].clone()));
        let (untaken, mut found) = (untaken.collect_vec(), Vec::new());
        for at_one in untaken.chunk_by(|one, other| one.0 == other.0) {
            if self.trials.is_half_spent() {
                limits.insert("too many messages were on their way to tell whether each would have made a difference");
                break;
            }
            let mut prompt = at_one.to_vec();
            if !self.moves_if_taken(&prompt, &[])? {
                continue;
            }
            for sender in at_one.iter().map(|it| it.1.peer()).sorted().dedup() {
                let others =
                    prompt.iter().filter(|it| it.1.peer() != sender).cloned().collect_vec();
                if !self.trials.is_half_spent() && self.moves_if_taken(&others, &[])? {
                    prompt = others;
                }
            }
            found.extend(prompt);
        }
        Ok(found)
    }

    /// Those of `causes` that were undone, but whose undoing had got no further than the `untaken` messages.
    fn undone_too_late(
        &mut self,
        causes: &Set,
        untaken: &[(NodeId, Tuple, Option<Tuple>)],
    ) -> Result<Set, Unfit> {
        let mut lasting = self.trials.none();
        for one in causes.ones() {
            let later = self.and_later(one).skip(1).collect_vec();
            let is_undone =
                later.last().is_some_and(|&last| self.trials.changes()[last].is_undoing);
            if is_undone && !later.iter().any(|&it| causes.contains(it)) {
                for at_one in untaken.chunk_by(|one, other| one.0 == other.0) {
                    if !self.moves_if_taken(at_one, &later)? {
                        lasting.insert(one);
                    }
                }
            }
        }
        Ok(lasting)
    }

    /// For messages to one node, `without` some changes. Its peers are taken not to have given it up either.
    fn moves_if_taken(
        &mut self,
        untaken: &[(NodeId, Tuple, Option<Tuple>)],
        without: &[usize],
    ) -> Result<bool, Unfit> {
        let Some(&(receiver, ..)) = untaken.first() else { return Ok(false) };
        let edits = untaken.iter().map(|(node, key, _)| (*node, Edit::Pin(key.clone(), None)));
        let (node, change, mut undone) = (self.node, self.change, self.trials.resets_of(receiver));
        undone.extend(without.iter().copied());
        let moves =
            |model: &Model| model.select(node, &change.keys).next() != change.after.as_ref();
        match self.trials.is_unique() {
            true => self.trials.at_one((node, &change.keys), &undone, &edits.collect_vec(), moves),
            false => self.trials.with_edits(&undone, &edits.collect_vec(), |model, _| moves(model)),
        }
    }

    /// Each of a set that is the last change to its key, with all changes to that key. Latest first.
    fn by_key(&self, set: &Set) -> Vec<(usize, Set)> {
        let last = set.ones().rev().filter(|&one| self.is_last_of_its_key(one));
        last.map(|one| (one, self.trials.set_of(self.trials.of_its_key(one)))).collect()
    }

    fn without(&mut self, undone: &Set) -> Result<Option<Tuple>, Unfit> {
        let value = self.value(undone)?;
        match self.busy.map(|busy| undone ^ &self.trials.set_of([busy])) {
            Some(other) if self.value(&other)? != value => Err(Unfit::TooLarge),
            _ => Ok(value),
        }
    }

    fn value(&mut self, undone: &Set) -> Result<Option<Tuple>, Unfit> {
        if let Some(value) = self.values.get(undone) {
            return Ok(value.clone());
        }
        let value = self.outcome(undone, &[])?;
        if let Some(start) = value.clone().map(|it| (self.node, it))
            && !self.walked.contains(&start)
        {
            self.walk_from(start, undone)?;
        }
        self.values.insert(undone.clone(), value.clone());
        Ok(value)
    }

    /// Adds the beliefs that the value of a trial rests on.
    fn walk_from(&mut self, start: (NodeId, Tuple), undone: &Set) -> Result<(), Unfit> {
        self.begin_family(&[], true);
        let Self { trials, names, node, change, upholders, walked, families, .. } = self;
        let (allowed, value) = (trials.work_left(), start.1.clone());
        let mut left = allowed;
        let walk =
            |model: &Model| add_upholders(model, names, vec![start], walked, upholders, &mut left);
        let nearby = families.get_mut(&Family::PLAIN).and_then(|it| it.nearby.as_mut());
        let is_walked = match nearby.and_then(|it| it.with_way(trials, undone, &value)) {
            Some(model) => trials.spend_at_one(0).map(|()| walk(model)),
            None => trials.at_one((*node, &change.keys), undone, &[], walk),
        }?;
        trials.spend((allowed - left).min(trials.work_left()) as usize)?;
        is_walked.map_err(|_| Unfit::TooLarge)
    }

    fn those(&self, counts: impl Fn(&Change) -> bool) -> Set {
        self.trials.set_of(self.trials.changes().iter().positions(counts))
    }

    fn at(&self, places: &HashSet<Place>) -> Set {
        self.those(|it| it.place().is_some_and(|place| places.contains(&place)))
    }

    fn changes_in(&self, set: &Set) -> impl Iterator<Item = &Change> {
        set.ones().map(|one| &self.trials.changes()[one])
    }
}

/// Goes down what some tuples rest on, as far as it has not `walked`.
fn add_upholders(
    model: &Model,
    names: &Program,
    mut queue: Vec<(NodeId, Tuple)>,
    walked: &mut HashSet<(NodeId, Tuple)>,
    upholders: &mut Vec<SupportingBelief>,
    work_left: &mut u64,
) -> Result<(), Unsettled> {
    while let Some((node, tuple)) = queue.pop() {
        *work_left = work_left.checked_sub(1).ok_or(Unsettled)?;
        let kind = names.table(tuple.table()).map(|table| table.kind);
        if !matches!(kind, Some(Kind::Derived | Kind::Message))
            || !walked.insert((node, tuple.clone()))
        {
            continue;
        }
        let Some(keys) = names.pattern_of_key(tuple.key()) else { continue };
        if keys.is_message() && !keys.is_outgoing() {
            let send = tuple.mirrored(node);
            let sent = model.get(tuple.peer(), send.key()).cloned();
            let is_pinned = sent.as_ref() != Some(&send);
            // What that sender gives in this trial has no bearing on a belief that is fixed.
            let is_fixed = is_pinned && matches!(model.pin_of(node, &tuple), Some(Pin::Always(_)));
            queue.extend((!is_fixed).then(|| (tuple.peer(), sent.unwrap_or(send))));
            upholders.push(SupportingBelief { receiver: node, belief: tuple, is_pinned });
        } else if let Some(key) = model.belief_under(node, &tuple) {
            queue.extend(model.get(node, key.key()).map(|it| (node, it.clone())));
        } else if let Some(best) = model.candidates(node, &keys, work_left)?.into_iter().next() {
            queue.extend(best.support.into_iter().map(|it| (node, it)));
        }
    }
    Ok(())
}
