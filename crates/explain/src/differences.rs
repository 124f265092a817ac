//! The causes that no trail shows: changes that shared a tick with a trigger, or lay in the middle
//! of a burst, inside a fold or behind a reset.
//!
//! The search itself checks nothing. The way to each cause that it finds is then added and checked.
//!
//! It runs the rules in memory, with changes undone alone or together. A question about an instant weighs
//! those from 5 s before the burst to 5 s after it, and older ones are conditions.
//!
//! | the key rests on | a trial |
//! |---|---|
//! | inputs and messages, with no loop | runs at every node upstream |
//! | a loop, or a message from anyone | runs on the inputs of the whole fleet |
//! | a choice | takes it as an input |
//! | new rules, or a reset | takes that as a change. A reset that was mended within the burst cancels out. |
//! | a message that was not taken, or that does not follow from its sender's state | keeps what the receiver logged |
//!
//! If trials add a cause, drop one, or end otherwise than the asked node did, the messages that they rest
//! on are read from the logs, and they run again.

mod allowing;
mod dependents;
mod longer;
mod mended;
mod needless;
mod needs;
mod past;
mod round;
mod search;
mod single;
mod tested;
mod trial;
mod trials;
mod undoing;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::mem::take;
use std::ops::RangeInclusive;

use foldhash::HashSet;
use inquest_log::{Entry, Record};
use inquest_lookups::{
    Burst, Bursts, Difference, Finding, LogQuery, Period, RACE_MS, Step, Task, TrailFinding,
    TrailQuery, Transition,
};
use inquest_proof::{GapReason, Id, Trust};
use inquest_roster::{NodeId, Time};
use itertools::Itertools;

pub(crate) use self::round::Steps;
use self::search::{Compared, Place, Search, Way, Weighed};
pub(crate) use self::tested::Tests;
pub(crate) use self::trial::Outcomes;
pub(crate) use self::undoing::HonestRun;
use self::undoing::{Missed, WhyTrials};
use crate::draft::is_self_reported;
use crate::graph::Graph;
use crate::trails::Trail;

/// The most keys and values that one search compares. A job that is done takes nine for each task.
const MAX_COMPARED: usize = 1_200_000;
/// The same for a liar's own value under a loop, where more are those of a hunt.
const FEW_COMPARED: usize = 64;

/// What the search adds to the trails of one burst or change.
#[derive(Default)]
pub(crate) struct Causes {
    /// The ways from the change to each root cause that is on no trail.
    ways: Vec<Trail>,
    /// The ways that end at a false step.
    pub cut_short: Vec<Trail>,
    /// The vertices of trails whose cause was undone, or only undid something.
    idle: HashSet<usize>,
    /// The causes that left no difference between the window's ends, and so come last.
    passing: HashSet<Place>,
    /// It has not been run, and could only give leads.
    is_put_off: bool,
}

impl<'w> Graph<'w> {
    /// Call this once the trails of the bursts have been followed.
    pub fn compare_bursts(&mut self) {
        self.weigh_late();
        let bursts = self.trails.bursts.into_iter().flat_map(Bursts::explained);
        let extends_a_trail = |(_, task): &(NodeId, Task)| {
            use TrailQuery::{NextSend, Trigger};
            task.adds_vertices()
                || matches!(task.query(), Some(LogQuery::Trail(Trigger(_) | NextSend { .. })))
        };
        let has_trails = !self.wanted.iter().any(extends_a_trail);
        for (burst, ends) in bursts.zip(self.trails.burst_ends.clone()) {
            // Trials on the fleet's notes take several waves, and need not wait for one another or for disputes.
            let may_go_ahead =
                has_trails && burst.transition.as_ref().is_some_and(|it| it.is_in_loop);
            let mut earlier = if may_go_ahead { take(&mut self.wanted) } else { Vec::new() };
            let causes = burst.transition.as_ref().and_then(|it| {
                self.without_search(burst, &ends).or_else(|| self.other_causes(it, &ends))
            });
            let mut causes = causes.unwrap_or_default();
            if burst.before == burst.after && ends.len() > 1 && !burst.is_long() {
                self.weigh_ends(
                    &mut causes,
                    &ends[..if self.is_simply_gone(burst) { 1 } else { 2 }],
                );
                self.add_return_of_link(&mut causes, &ends);
            }
            self.weigh_unseen_prefixes(&mut causes, burst, &ends);
            if let Some(change) = &burst.transition {
                self.weigh_what_allowed(&mut causes, change, &ends);
            }
            self.wanted.append(&mut earlier);
            self.trails.others.push(causes);
        }
    }

    /// Unless the window takes in its start, a key that came and went is simply gone.
    pub fn is_simply_gone(&self, burst: &Burst) -> bool {
        let scope = self.question.scope;
        burst.before.is_none()
            && burst.after.is_none()
            && (scope.is_instant() || burst.from < scope.from)
    }

    /// Puts right the vertices among which the root causes of a burst are, the most direct first.
    pub fn with_other_causes(&self, burst: usize, mut paths: Vec<usize>) -> Vec<usize> {
        let Some(Causes { ways, idle, passing, .. }) = self.trails.others.get(burst) else {
            return paths;
        };
        let time = |at: usize| self.step_at(at).map(|step| step.record.time);
        paths.retain(|at| !idle.contains(at));
        let first = self.direct_cause(&paths).and_then(time);
        let sound = ways.iter().filter(|way| self.first_doubt(way).is_none());
        let causes =
            sound.filter_map(|way| way.last().copied()).sorted_by_key(|&at| Reverse(time(at)));
        let (later, earlier): (Vec<_>, Vec<_>) = causes.partition(|&at| time(at) > first);
        let onward = |causes: Vec<usize>| {
            causes.into_iter().flat_map(|at| [at].into_iter().chain(self.trails_of(at)))
        };
        let all = onward(later).chain(paths).chain(onward(earlier)).unique();
        all.sorted_by_key(|&at| self.place_of(at).is_some_and(|it| passing.contains(&it))).collect()
    }

    /// `ends` are the vertices of the last and the first change, whose trails have been followed.
    fn other_causes(&mut self, change: &'w Transition, ends: &[usize]) -> Option<Causes> {
        let (last, (trails, period)) = (*ends.first()?, self.under_way(change, ends));
        if !self.wanted.is_empty() {
            WhyTrials::new(self, last, change, period, HashSet::default())?.ask_ahead(self);
            return None;
        }
        let on_trails = trails.iter().filter_map(|trail| self.direct_cause(trail)).collect_vec();
        let places = on_trails.iter().filter_map(|&at| self.place_of(at)).collect();
        let mut undoing = WhyTrials::new(self, last, change, period, places);
        let (node, gaps) = (self.vertices[last].id.node(), self.gaps.len());
        let compare = |it: &Difference| {
            let since = period.since.min(it.period.since);
            Difference { period: Period { since, ..period }, ..it.clone() }
        };
        let confirmed = undoing.as_mut().and_then(|it| it.confirm(self));
        if !self.wanted.is_empty() {
            // The old value was compared along with the trails, but a reset makes the period longer.
            if let Some(old) =
                change.old.as_ref().filter(|_| change.after.is_some() && !self.ends_in_a_hunt())
            {
                self.find(
                    node,
                    &Task::Query(TrailQuery::Difference(Box::new(compare(old))).into()),
                );
            }
            return None;
        }
        // Trials of the whole fleet find what the new value needs, and read no log for that.
        let covers_fleet = undoing.as_ref().is_some_and(WhyTrials::covers_fleet);
        // Nor does a false or dead value need the end of each offer in a hunt, which is most of the fleet's logs.
        let is_dead = self.ends_in_a_hunt() && change.before != change.after;
        let skips_new = covers_fleet
            || change.is_in_loop
                && (is_dead || self.has_lied(node) && self.leads_far(node, compare(&change.new)));
        let mut search = Search::default();
        let starts = [change.old.as_ref(), Some(&change.new).filter(|_| !skips_new)].map(|it| {
            self.search_from(&mut search, node, compare(it.filter(|_| confirmed.is_none())?), last)
        });
        if !self.wanted.is_empty() {
            return None;
        }
        let mut weighed = search.weigh(change, starts, period);
        // What stood before a spell was set off is a condition of it, and did not end it.
        if change.before == change.after
            && let [_, first] = &trails[..]
            && let Some(began) = self.direct_cause(first).and_then(|at| self.step_at(at))
        {
            weighed.roots.retain(|&at| search.time(at) >= Some(began.record.time));
        }
        weighed.is_whole &= self.gaps.len() == gaps && !skips_new;
        let sampled = search.nodes.iter().filter(|it| it.found.is_sampled && !covers_fleet);
        self.trails.hunts.extend(sampled.map(|it| it.node));
        let on_trails = on_trails.into_iter().filter(|&at| self.is_event(at));
        let on_trails = on_trails.filter_map(|at| self.place_of(at));
        let mut named: HashSet<_> =
            on_trails.chain(weighed.roots.iter().filter_map(|&at| search.cause(at))).collect();
        named.retain(|&place| !self.is_idle(place, &weighed, last));
        let is_settled = |graph: &Self| graph.is_settled(&trails, gaps);
        let (was_compared, may_confirm) =
            (is_settled(self), undoing.as_ref().is_some_and(WhyTrials::has_notes));
        let unmodelled = undoing.as_mut().map(|it| take(&mut it.unmodelled)).unwrap_or_default();
        let outcome = confirmed.or_else(|| undoing?.weigh(self, &named));
        // With the notes that are missing, trials might confirm the trails and leave the search out.
        let is_compared = if may_confirm { is_settled(self) } else { was_compared };
        let mended = outcome.as_ref().and_then(|_| self.passing_reset(change, &trails));
        let undone = outcome.as_ref().and_then(|(tried, _)| {
            let at = self.passing_input(change, &trails)?;
            let is_spare =
                |it: &Place| !tried.roots.contains(it) && !tried.tested.vital.contains(it);
            self.place_of(at).filter(is_spare).and(Some(at))
        });
        let (tried, missed) = outcome.unwrap_or_default();
        if change.before != change.after {
            self.trails.tests.note_difference(&tried.tested);
        }
        let back = mended.and_then(|_| self.idle_return(&trails, &tried.tested));
        let has_stand_in = !tried.roots.is_empty() && tried.untaken.is_empty();
        let replaced = has_stand_in.then(|| self.mended_reset(change, &trails[0])).flatten();
        weighed.ended.extend(&tried.roots);
        weighed.ended.retain(|place| !tried.bystanders.contains(place));
        weighed.bystanders = tried.bystanders;
        // The ways to what they found are worth showing, unless they lie in a hunt or beside a gap.
        let is_hunt = trails.iter().flatten().any(|at| self.trails.folds.contains_key(at));
        let (early, is_unmet) =
            (search.nodes.len(), tried.unnamed.iter().any(|it| !weighed.met.contains(it)));
        if covers_fleet && is_unmet && !is_hunt && !is_dead && is_settled(self) {
            self.search_from(&mut search, node, compare(&change.new), last);
        }
        let is_rerun = is_settled(self);

        let mut causes =
            Causes { idle: self.idle_on(&trails, &weighed, last), ..Causes::default() };
        if change.spans_window {
            causes.passing = tried.passing;
            if let Some(at) = self.direct_cause(&trails[0]).filter(|&at| !self.is_event(at))
                && (self.was_mended(change, at, change.to) == Some(true)
                    || self.follows_new_reset(at))
            {
                causes.passing.extend(self.place_of(at));
            }
        }
        causes.idle.extend([mended, back, undone, replaced].into_iter().flatten());
        let mut seen: HashSet<_> =
            trails.iter().flatten().filter_map(|&at| self.place_of(at)).collect();
        let roots = weighed.roots.iter().map(|&at| (at, true));
        let is_shown = |&at: &usize| {
            !covers_fleet || search.cause(at).is_some_and(|it| tried.unnamed.contains(&it))
        };
        let others = (0..search.nodes.len()).filter(is_shown).map(|at| (at, false));
        for (at, is_root) in roots.chain(others) {
            let Some(way) = search.way_to(at, change.new.position) else { continue };
            let Some(&(place, _)) = way.last().filter(|it| seen.insert(it.0)) else { continue };
            let is_root =
                tried.roots.contains(&place) || is_root && !self.is_idle(place, &weighed, last);
            let is_connected = if at < early { is_compared } else { is_rerun };
            // No step of the way would be verified, and trials have found the cause without it.
            let is_needless = !is_connected && covers_fleet && tried.roots.contains(&place);
            let way = if is_needless { vec![(place, &[][..])] } else { way };
            self.add_cause(&mut causes, way, last, is_root, is_connected);
        }
        // A way that leaves out its steps might pass the false one, so its cause is only a lead.
        let is_broken =
            !causes.cut_short.is_empty() || trails.iter().any(|it| self.first_doubt(it).is_some());
        let is_sound = is_rerun && !is_broken;
        for place in tried.unnamed.iter().filter(|&&it| seen.insert(it)) {
            let is_root = tried.roots.contains(place);
            self.add_cause(&mut causes, vec![(*place, &[])], last, is_root, is_sound);
            self.note_leap(last, *place, is_root && is_sound);
        }
        for (end, since) in unmodelled {
            self.follow_unmodelled(
                &mut causes,
                end,
                (last, is_sound),
                since.plus_ms(1)..=change.to,
            );
        }
        for Missed { send, receiver, is_true } in missed {
            let known = self.vertices.len();
            self.add_cause(&mut causes, vec![(send, &[])], last, false, is_sound && is_true);
            if let Some(added) = self.prover.vertices.get_mut(known) {
                let receiver = self.prover.cluster.roster().name(receiver);
                added.note = Some(format!(
                    "{receiver} had not taken this, which would have given another value"
                ));
                self.note_leap(last, send, false);
            }
        }
        for (node, position) in search.flaws() {
            self.add_flawed(node, position, last);
        }
        // A value that had not settled is ended by a change that makes no other difference.
        let is_idle =
            |it: &Trail| self.direct_cause(it).is_some_and(|at| causes.idle.contains(&at));
        if causes.ways.is_empty() && trails.iter().all(is_idle) {
            causes.idle.retain(|at| !trails[0].contains(at));
        }
        Some(causes)
    }

    /// False beside a gap on some `trails`, or one from the `first` on. With the part that is missing, a search
    /// might come to a cause by another way.
    fn is_settled(&self, trails: &[Trail], first: usize) -> bool {
        let mut open = self.gaps.iter().enumerate().filter(|(_, gap)| gap.may_steer_a_search());
        !open.any(|(index, gap)| {
            index >= first || trails.iter().flatten().any(|&at| gap.under == Some(at))
        })
    }

    /// Follows the end of a belief that the trials lack. Its cause counts if that came in `during`, and not
    /// before, as for a message that was on its way. A false step is shown, for the leads behind it.
    fn follow_unmodelled(
        &mut self,
        causes: &mut Causes,
        end: Place,
        (last, is_sound): (usize, bool),
        during: RangeInclusive<Time>,
    ) -> Option<()> {
        let (aside, trail) = self.trail_aside(end).filter(|_| self.wanted.is_empty())?;
        if !aside.gaps.is_empty() || aside.first_doubt(&trail).is_some() {
            let (Ok(mut way) | Err(mut way)) = self.add_way(vec![(end, &[])], last, false);
            way.extend(self.trail_from(*way.get(1)?).into_iter().skip(1));
            causes.cut_short.extend(self.first_doubt(&way).map(|_| way));
            return None;
        }
        let cause = aside.direct_cause(&trail)?;
        let place = aside.place_of(cause).filter(|&(node, at)| !self.has(&Id::Record(node, at)))?;
        during.contains(&aside.step_at(cause)?.record.time).then_some(())?;
        self.add_cause(causes, vec![(place, &[])], last, true, is_sound);
        self.note_leap(last, place, is_sound);
        Some(())
    }

    /// A record's trail, in a graph of its own. None if that lacks a finding.
    pub fn trail_aside(&mut self, (node, position): Place) -> Option<(Self, Trail)> {
        let mut aside = Graph::new(self.blank());
        let first = aside.record(node, position, None);
        aside.expand_from(0);
        let trail = first.map(|first| aside.trail_from(first)).unwrap_or_default();
        let is_whole = aside.wanted.is_empty();
        self.take_over(&mut aside);
        self.read.extend(&aside.read);
        is_whole.then_some((aside, trail))
    }

    /// The trails from a burst's `ends`, and the period from when their causes were under way.
    fn under_way(&mut self, change: &Transition, ends: &[usize]) -> (Vec<Trail>, Period) {
        let trails = ends.iter().map(|&end| self.trails_of(end)).collect_vec();
        let began = trails.iter().filter_map(|trail| self.began(trail)).min();
        let since = began.unwrap_or(change.from).minus_ms(RACE_MS);
        (trails, Period { since: since.max(self.question.scope.cutoff()), ..change.new.period })
    }

    /// Adds the way to a cause, unless that is no root cause and is shown already.
    fn add_cause(
        &mut self,
        causes: &mut Causes,
        way: Way,
        last: usize,
        is_root: bool,
        is_connected: bool,
    ) {
        if !is_root && way.last().is_some_and(|&((node, at), _)| self.has(&Id::Record(node, at))) {
            return;
        }
        match self.add_way(way, last, is_connected) {
            Ok(way) if is_root && is_connected => {
                if let Some(&cause) = way.last().filter(|&&at| self.is_choice(at))
                    && let Some(lapse) = self.occasion(cause).and_then(|it| it.lapse.as_ref())
                {
                    self.trails.from.entry(cause).or_insert_with(|| vec![cause]);
                    self.add_branch(cause, lapse).inspect(|&start| self.follow_branches(start));
                }
                causes.ways.push(way);
            }
            Ok(way) if is_root && self.first_doubt(&way).is_none() => {
                let cause = way.last().filter(|&&at| self.trails.digested <= Some(at));
                self.trails.leads.extend(cause);
            }
            Ok(_) => {}
            Err(way) => causes.cut_short.push(way),
        }
    }

    /// The causes on those trails that begin with an idle change.
    fn idle_on(&mut self, trails: &[Trail], weighed: &Weighed, under: usize) -> HashSet<usize> {
        let (idle, telling): (Vec<_>, Vec<_>) = trails.iter().partition(|trail| {
            let cause = self.direct_cause(trail).filter(|&at| self.is_event(at));
            let place = cause.and_then(|at| self.place_of(at));
            place.is_some_and(|place| self.is_idle(place, weighed, under))
        });
        let is_idle = |&at: &usize| {
            let place = self.direct_cause(&[at]).and_then(|at| self.place_of(at));
            !telling.iter().any(|trail| trail.contains(&at))
                && place.is_some_and(|place| !weighed.ended.contains(&place))
        };
        idle.into_iter().flatten().copied().filter(is_idle).collect()
    }

    /// Whether a change does not bear on the value, was undone, or only undid another.
    fn is_idle(&mut self, place: Place, weighed: &Weighed, under: usize) -> bool {
        if weighed.bystanders.contains(&place) {
            return true;
        } else if !weighed.can_tell || weighed.ended.contains(&place) {
            return false;
        }
        let query = TrailQuery::Changes(Box::new(weighed.period), place.1);
        (!weighed.needed.contains(&place) && (weighed.is_whole || weighed.met.contains(&place)))
            || matches!(
                self.trail_query(place.0, query, Some(under)),
                Some(TrailFinding::Changes(false))
            )
    }

    /// From when a trail's cause was under way. A reset ends a silence.
    fn began(&mut self, trail: &[usize]) -> Option<Time> {
        let cause = self.direct_cause(trail)?;
        let Record { time, entry, .. } = &self.step_at(cause)?.record;
        if !matches!(entry, Entry::Reset { .. }) {
            return Some(*time);
        }
        self.silent_from(self.vertices[cause].id.node(), *time, Some(cause))
    }

    /// When the silence began that a node ended with a reset at `time`.
    fn silent_from(&mut self, node: NodeId, time: Time, under: Option<usize>) -> Option<Time> {
        let found = self.query(node, LogQuery::Version(time), under);
        let &Finding::Version(first, covering) = found? else { return None };
        Some(time.minus_ms(self.cluster.rules(covering.unwrap_or(first))?.1.hold_ms))
    }

    pub fn direct_cause(&self, trail: &[usize]) -> Option<usize> {
        let is_cause = |step: &Step| !step.standing && is_self_reported(&step.record.entry);
        trail.iter().copied().find(|&at| self.step_at(at).is_some_and(is_cause))
    }

    fn is_event(&self, at: usize) -> bool {
        self.step_at(at).is_some_and(|step| step.record.entry.event().is_some())
    }

    pub fn place_of(&self, at: usize) -> Option<Place> {
        Some((self.vertices[at].id.node(), self.step_at(at)?.record.position))
    }

    /// Whether a comparison leads to more than a few others.
    fn leads_far(&mut self, node: NodeId, asked: Difference) -> bool {
        let (mut queue, mut seen) = (VecDeque::from([(node, asked)]), HashSet::default());
        while let Some((node, asked)) = queue.pop_front().filter(|_| seen.len() <= FEW_COMPARED) {
            let task = Task::Query(TrailQuery::Difference(Box::new(asked)).into());
            if let Some(Ok(Finding::Trail(TrailFinding::Differed(found)))) = self.find(node, &task)
            {
                queue.extend(found.next.iter().filter(|&next| seen.insert(next)).cloned());
            }
        }
        seen.len() > FEW_COMPARED
    }

    /// Adds a comparison and all that it leads to, nearest first.
    fn search_from(
        &mut self,
        search: &mut Search<'w>,
        node: NodeId,
        asked: Difference,
        under: usize,
    ) -> Option<usize> {
        let first = search.nodes.len();
        let mut queue = VecDeque::from([(None, node, asked)]);
        while let Some((parent, node, asked)) = queue.pop_front() {
            let (position, side, key) = (asked.position, asked.side, (node, asked));
            if !search.index.contains_key(&key) {
                if search.nodes.len() == MAX_COMPARED {
                    self.gap(
                        node,
                        Some(under),
                        GapReason::Limit("too many changes bear on it; narrow the question"),
                    );
                    break;
                }
                let query = TrailQuery::Difference(Box::new(key.1.clone()));
                let Some(TrailFinding::Differed(found)) =
                    self.trail_query(node, query, Some(under))
                else {
                    continue;
                };
                let at = search.nodes.len();
                search.index.insert(key.clone(), at);
                search.nodes.push(Compared {
                    node,
                    position,
                    side,
                    found,
                    parent,
                    next: Vec::new(),
                });
                queue.extend(found.next.iter().map(|(node, next)| (Some(at), *node, next.clone())));
            }
            if let Some(parent) = parent {
                search.nodes[parent].next.push(search.index[&key]);
            }
        }
        (first < search.nodes.len()).then_some(first)
    }

    /// Adds the records from `last` to a cause. Fails with those up to the first
    /// that is false, or whose comparison cannot be confirmed.
    fn add_way(&mut self, records: Way, last: usize, is_connected: bool) -> Result<Trail, Trail> {
        // They are added one after another, which would take a wave for each.
        for &((node, position), checks) in &records {
            for query in checks.iter().cloned().chain([LogQuery::step(position)]) {
                self.find(node, &Task::Query(query));
            }
        }
        let mut way = vec![last];
        for ((node, position), checks) in records {
            let above = way[way.len() - 1];
            let Some(at) = self.expanded(node, position, above) else { return Err(way) };
            if self.trails.digested <= Some(at)
                && at != above
                && self.vertices[above].trigger != Some(at)
            {
                self.trails.unshown.entry(above).or_default().extend(is_connected.then_some(at));
                self.trails.behind.entry(at).or_insert(above);
            }
            way.extend((at != above).then_some(at));
            let mut trust = self.vertices[at].trust.clone();
            for check in checks {
                let found = self.verify_replay(node, check.clone(), Some(at)).0;
                self.doubt_question(node, found.clone());
                trust.lower_to(found);
            }
            // A step that is still being checked mostly passes.
            if trust > Trust::Verified && self.wanted.is_empty() {
                return Err(way);
            }
        }
        Ok(way)
    }
}
