//! Makes a model that ends as the logs do.
//!
//! A belief follows its sender's rules if it really did. Otherwise it is pinned to what the receiver
//! logged, so a liar, a reset or a late message spoils no more than its own link.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_lookups::Course;
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Kind, Model, Pin, Program, Tuple};
use inquest_sealed::notes::{Note, Noted};
use itertools::Itertools;

use super::{Past, Unfit};
use crate::differences::trials::{Edit, End, Group, Script, Trials, Untaken};
use crate::graph::Graph;
use crate::notes::Models;

/// How many turns of one key are weighed from before the focus, if it has another value at the end.
const EARLY_TURNS: usize = 8;
/// The keys share so many more, for values that those few do not have.
const MORE_EARLY_TURNS: usize = 1_024;
/// The start is worked out from the end if that takes no more than this share of the work.
const NEAR_SHARE: u64 = 8;
/// After so many passes that each pin only the beliefs that differ, all are pinned.
const MAX_PASSES: usize = 4;

/// With so many beliefs, both ends are worked out side by side.
const MANY_BELIEFS: usize = 2_048;

const ENDS: [End; 2] = [End::First, End::Last];

/// A key of some node.
type At = (NodeId, Tuple);
/// By receiver and sender, those that were down at some time.
type Sessions = BTreeMap<(NodeId, NodeId), Session>;
type Turns = Vec<(Position, Time, Option<Tuple>)>;

#[derive(Clone, Copy)]
pub(super) struct Session {
    pub was_up: bool,
    pub is_up: bool,
    /// The last reset of the period.
    reset: Option<(Position, Time)>,
}

/// One belief at both ends of the period.
#[derive(Clone, Default)]
struct Belief<'w> {
    /// If a reset ended its link, the second is from just before that.
    logged: [Option<&'w Tuple>; 2],
    has_turned: bool,
    is_pinned: [bool; 2],
    /// What its sender's rules give, as the receiver would have it.
    sent: [Option<Tuple>; 2],
}

impl Belief<'_> {
    fn pin(&mut self, model: &mut Model, (node, key): &At, end: End) {
        if !std::mem::replace(&mut self.is_pinned[end as usize], true) {
            model.pin(*node, key, Some(Pin::Always(self.logged[end as usize].cloned())));
        }
    }
}

impl<'w> Past<'w> {
    /// The changes of the period, as far as it has read them. Inputs that stood throughout are left
    /// for [`Self::trials`].
    fn script(&self, sessions: &Sessions) -> Script<'w> {
        let (mut script, slice) = (Script::default(), self.slice());
        // An input that is there for the asked key alone is the likeliest to change it everywhere.
        let whole = slice.given().into_iter().filter(|keys| keys.is_whole_table());
        let whole = whole.map(|keys| keys.table()).collect_vec();
        let keys = self.changed_keys();
        let busy = keys.values().filter(|(_, turns)| turns.len() > EARLY_TURNS).count();
        let most = EARLY_TURNS + MORE_EARLY_TURNS / busy.max(1);
        for ((node, key), (first, turns)) in keys {
            let table = self.verifier.cluster().latest_program().table(key.table());
            let is_choice = table.is_some_and(|it| it.kind == Kind::Choice);
            let early = turns.partition_point(|&(_, time, _)| time <= self.focus.since);
            let is_net = turns.last().is_some_and(|(.., last)| *last != first);
            let is_named = |turn: &(Position, _, _)| self.on_trails.contains(&(node, turn.0));
            if is_net || early < turns.len() || turns.iter().any(is_named) {
                let repeated = (0..early).rev().unique_by(|&at| &turns[at].2).min().unwrap_or(0);
                let repeated = repeated.min(early.saturating_sub(EARLY_TURNS));
                let left_out = repeated.max(early.saturating_sub(most));
                script
                    .after_unweighed
                    .extend((left_out > repeated).then(|| (node, turns[left_out].0)));
                let edit = |tuple| Edit::Given(key.clone(), tuple);
                let turns = turns.into_iter().enumerate();
                let turns = turns.filter(|(index, turn)| *index >= left_out || is_named(turn));
                let turns = turns.map(|(_, (position, time, tuple))| (position, time, edit(tuple)));
                script.add(node, edit(first), turns, is_choice);
                if !whole.contains(&key.table()) {
                    script.expect_heavy();
                }
            }
        }
        for (&(receiver, sender), &session) in sessions {
            let edit = |is_up| Edit::Session(sender, is_up);
            match session {
                Session { is_up: false, reset: Some((position, time)), .. } => {
                    script.add(receiver, edit(true), [(position, time, edit(false))], false);
                }
                Session { was_up: false, is_up: true, .. } => {
                    script.add_to(Group::CaughtUp, receiver, edit(false), edit(true));
                }
                Session { is_up: false, .. } => script.add(receiver, edit(false), [], false),
                _ => {}
            }
        }
        for (&node, upgrades) in &self.upgrades {
            let program = |version| self.verifier.cluster().program(version).map(|it| &**it);
            let Some(first) = program(upgrades.first) else { continue };
            let mut in_force = first;
            let later = upgrades.later.iter().filter_map(|it| {
                let (program, position) = (program(it.version)?, it.position?);
                let old = std::mem::replace(&mut in_force, program);
                let differs = slice.differs_between(old, program) || !old.allows_alike(program);
                differs.then_some((position, it.time, Edit::Rules(program)))
            });
            script.add(node, Edit::Rules(first), later, false);
        }
        script
    }

    /// `start` is the end of the period from which each trial sets out. That matters only if a loop
    /// can keep itself going. At `most` so many records can be undone one by one.
    pub fn trials(
        &mut self,
        graph: &mut Graph<'w>,
        start: End,
        most: usize,
    ) -> Result<Trials<'w>, Unfit> {
        self.take_stock(graph);
        self.set_up(start, most)
    }

    /// Notes what its trials need to know of the graph.
    pub fn take_stock(&mut self, graph: &mut Graph<'w>) {
        self.silent = self.silent(graph);
        // A lie matters only to a belief that has been read.
        let named = graph.faults.iter().map(|it| it.0.node).filter(|_| !self.read.is_empty());
        self.liars = named.filter(|&it| graph.has_lied(it)).collect();
    }

    /// [`Self::trials`], once it has taken stock.
    pub fn set_up(&self, start: End, most: usize) -> Result<Trials<'w>, Unfit> {
        self.set_up_from(if start == End::First { &ENDS } else { &[End::Last, End::First] }, most)
    }

    /// The same, with all the ends from which a trial may set out, the usual one first.
    pub fn set_up_from(&self, starts: &[End], most: usize) -> Result<Trials<'w>, Unfit> {
        let (sessions, budget) = (self.sessions(), self.verifier.max_tried as u64);
        let (mut script, mut work) = (self.script(&sessions), budget);
        script.group_busiest(most);
        let mut beliefs = BTreeMap::<At, Belief>::new();
        for ((node, _), [at_first, at_last]) in &self.heard {
            for key in at_first.keys().merge(at_last.keys()).dedup() {
                let (first, course) = (at_first.get(key), at_last.get(key));
                let key = Tuple::new(key, &[]);
                let down = sessions.get(&(*node, key.peer())).filter(|it| !it.is_up);
                let reset = down.and_then(|it| it.reset).map_or(Position::MAX, |it| it.0);
                let last = course.and_then(|Course { first, turns }| {
                    let last = turns.iter().rfind(|turn| turn.position < reset);
                    last.map_or(first, |turn| &turn.tuple).as_ref()
                });
                let logged = [first.and_then(|it| it.first.as_ref()), last];
                let has_turned = logged[0] != last || course.is_some_and(|it| !it.turns.is_empty());
                let belief = Belief { logged, has_turned, ..Belief::default() };
                beliefs.insert((*node, key), belief);
            }
        }
        let mut models = match self.has_notes() {
            true => self.settled_ends(&script, starts[0], &mut work)?,
            false => ENDS.map(|_| self.as_read()),
        };
        self.fit_ends(&mut models, &script, &mut beliefs, &mut work)?;
        for ((node, key), belief) in &mut beliefs {
            let send = key.mirrored(*node);
            for (sent, model) in belief.sent.iter_mut().zip(&models) {
                *sent = model.get(key.peer(), send.key()).map(|it| it.mirrored(key.peer()));
            }
        }
        let mut untaken = Vec::new();
        for ((node, key), belief) in beliefs {
            let pinned =
                starts.iter().map(|&end| end as usize).filter(|&end| belief.is_pinned[end]);
            pinned.for_each(|end| models[end].pin(node, &key, None));
            let is_down = sessions.get(&(node, key.peer())).is_some_and(|it| !it.is_up);
            untaken.extend(self.account_for(&mut script, (node, key), belief, is_down));
        }
        Trials::new(models, script, starts, untaken, (work, budget))
    }

    /// Gives each model the inputs and the beliefs of its end.
    fn fit_ends(
        &self,
        [first, last]: &mut [Model<'w>; 2],
        script: &Script<'w>,
        beliefs: &mut BTreeMap<At, Belief<'w>>,
        work: &mut u64,
    ) -> Result<(), Unfit> {
        let nothing = Arc::default();
        let fit = |model: &mut Model, beliefs: &mut _, end, work: &mut u64| {
            self.silent.iter().for_each(|&node| model.limit_sends(node, Arc::clone(&nothing)));
            script.set_up(model, end);
            self.pin_to_logs(model, beliefs, end, work)
        };
        if beliefs.len() < MANY_BELIEFS {
            return fit(first, beliefs, End::First, work)
                .and_then(|()| fit(last, beliefs, End::Last, work));
        }
        let (mut at_last, mut left, before) = (beliefs.clone(), *work, *work);
        let (one, other) = rayon::join(
            || fit(first, beliefs, End::First, work),
            || fit(last, &mut at_last, End::Last, &mut left),
        );
        for (at, belief) in at_last {
            beliefs.entry(at).or_default().is_pinned[1] = belief.is_pinned[1];
        }
        *work = work.checked_sub(before - left).ok_or(Unfit::TooLarge)?;
        one.and(other)
    }

    /// The fleet on its notes alone, at both ends of the period. Trials will `start` from one.
    fn settled_ends(
        &self,
        script: &Script,
        start: End,
        work: &mut u64,
    ) -> Result<[Model<'w>; 2], Unfit> {
        let settled = |end, work: &mut u64| {
            Models { cluster: self.verifier.cluster() }
                .settled_model_of(self.slice(), &self.notes, end, work)
                .map_err(|_| Unfit::TooLarge)
        };
        let before = *work;
        let last = settled(End::Last, work)?;
        let (mut first, mut allowed) = (last.clone(), (before - *work) / NEAR_SHARE);
        // With one settled state, it cannot matter where the start is worked out from.
        if last.slice().has_shortest_paths() {
            let models = Models { cluster: self.verifier.cluster() };
            models.rewind(&mut first, &self.notes, work).map_err(|_| Unfit::TooLarge)?;
        } else {
            *work -= allowed.min(*work);
            script.set_up(&mut first, End::First);
            if start == End::First || first.settle(&mut allowed).is_err() {
                first = settled(End::First, work)?;
            }
        }
        Ok([first, last])
    }

    /// A model with the inputs at the start, in which a node sends only what they are enough for.
    fn as_read(&self) -> Model<'w> {
        let mut model = Model::new(self.slice(), self.verifier.cluster().roster().nodes.len());
        model.silence_all();
        self.read.iter().for_each(|(&node, keys)| model.limit_sends(node, keys.clone()));
        for ((node, _), courses) in &self.given {
            courses.values().flat_map(|it| &it.first).for_each(|it| model.give(*node, it));
        }
        model
    }

    /// The nodes that are out, or cannot be read.
    fn silent(&self, graph: &mut Graph<'w>) -> Vec<NodeId> {
        let unread = self.logs.iter().filter(|(_, lack)| lack.is_some() && self.has_notes());
        let unfollowed = self.links.iter().filter(|(_, it)| !it.is_followed && it.reset.is_some());
        let unfollowed = unfollowed.map(|(&(_, sender), _)| sender);
        let mut silent = unfollowed.filter(|it| self.unknown.contains_key(it)).collect_vec();
        silent.extend(unread.map(|(node, _)| node).chain(self.unknown.keys().filter(|&&node| {
            graph.is_out(node) && graph.sealed_until(node) < Some(self.period.since)
        })));
        silent
    }

    /// The inputs and choices that changed, each with its first value.
    fn changed_keys(&self) -> BTreeMap<At, (Option<Tuple>, Turns)> {
        let mut keys = BTreeMap::<At, (Option<Tuple>, Turns)>::new();
        for Noted { node, position, time, what } in self.notes.iter().flat_map(|it| &it.changes) {
            let Note::Input { tuple, present, before } = what else { continue };
            let entry = keys.entry((*node, tuple.key_only()));
            let (first, turns) = entry.or_insert_with(|| (before.clone(), Vec::new()));
            let (last, tuple) =
                (turns.last().map_or(&*first, |it| &it.2), present.then_some(tuple));
            if last.as_ref() != tuple && turns.last().is_none_or(|it| it.0 < *position) {
                turns.push((*position, *time, tuple.cloned()));
            }
        }
        for ((node, _), courses) in self.given.iter().filter(|_| !self.has_notes()) {
            for (key, Course { first, turns }) in courses.iter().filter(|it| !it.1.turns.is_empty())
            {
                let turns = turns.iter().map(|it| (it.position, it.time, it.tuple.clone()));
                keys.insert((*node, Tuple::new(key, &[])), (first.clone(), turns.collect()));
            }
        }
        keys
    }

    pub(super) fn sessions(&self) -> Sessions {
        const UP: Session = Session { was_up: true, is_up: true, reset: None };
        const DOWN: Session = Session { was_up: false, is_up: false, reset: None };
        let mut sessions = BTreeMap::new();
        for notes in self.notes.iter().take(1) {
            for noted in notes.eventful() {
                if let Note::Reset { peer, .. } = noted.what {
                    sessions.insert((noted.node, peer), DOWN);
                }
            }
            for &Noted { node, position, time, ref what } in &notes.changes {
                if let &(Note::Reset { peer, .. } | Note::Opened { peer }) = what {
                    let session = sessions.entry((node, peer)).or_insert(UP);
                    session.is_up = matches!(what, Note::Opened { .. });
                    session.reset = Some((position, time));
                }
            }
        }
        for (&ends, link) in &self.links {
            match link.reset {
                Some(reset) => {
                    let reset = Some((reset.position, reset.time));
                    sessions.insert(ends, Session { is_up: false, reset, ..UP });
                }
                None if !link.is_followed => _ = sessions.insert(ends, DOWN),
                None => {}
            }
        }
        sessions
    }

    /// Settles a model with each belief that has been read as its log has it at one end. Adds to
    /// `beliefs` those that only the model has.
    fn pin_to_logs(
        &self,
        model: &mut Model,
        beliefs: &mut BTreeMap<At, Belief<'w>>,
        end: End,
        work: &mut u64,
    ) -> Result<(), Unfit> {
        let mut passes = 0;
        // With one settled state, a belief that the model has anyway needs no pin.
        let pins_all_at = if model.slice().has_shortest_paths() { MAX_PASSES } else { 0 };
        loop {
            if passes == pins_all_at {
                beliefs.iter_mut().for_each(|(at, belief)| belief.pin(model, at, end));
            }
            passes += 1;
            model.settle(work).map_err(|_| Unfit::TooLarge)?;
            let held = self.heard.keys().flat_map(|(node, keys)| {
                model.select(*node, keys).map(|tuple| (*node, tuple.key_only()))
            });
            held.for_each(|at| _ = beliefs.entry(at).or_default());
            let unlike = beliefs.iter_mut().filter(|((node, key), it)| {
                !it.is_pinned[end as usize]
                    && model.get(*node, key.key()) != it.logged[end as usize]
            });
            let unlike = unlike.collect_vec();
            if unlike.is_empty() {
                return Ok(());
            }
            unlike.into_iter().for_each(|(at, belief)| belief.pin(model, at, end));
        }
    }

    /// Adds the pins that a belief needs. Returns it if its sender gave something else at the end.
    fn account_for(
        &self,
        script: &mut Script<'w>,
        (node, key): At,
        belief: Belief<'w>,
        is_down: bool,
    ) -> Option<Untaken> {
        let ([first, last], sender) = (belief.logged, key.peer());
        let [sent_first, sent_last] = &belief.sent;
        let link = self.links.get(&(node, sender));
        let is_read =
            self.read.get(&sender).is_some_and(|it| it.contains(key.mirrored(node).key()));
        let is_followed = (is_read || self.has_notes()) && link.is_none_or(|it| it.is_followed);
        let pin = |tuple: Option<&Tuple>| Edit::Pin(key.clone(), Some(Pin::Always(tuple.cloned())));
        let is_untaken = is_followed && sent_last.as_ref() != last && !is_down;
        let began_alike = sent_first.as_ref() == first;
        if is_untaken && is_read {
            return Some(Untaken {
                believed: [first.cloned(), last.cloned()],
                sent: belief.sent,
                is_layered: !Program::is_recursive_among(&self.programs, key.table()),
                is_suspect: self.liars.contains(&node) || self.liars.contains(&sender),
                node,
                key,
            });
        } else if is_followed && !is_untaken && began_alike {
            return None;
        }
        if is_followed && !is_untaken && (belief.has_turned || link.is_some()) {
            script.add_to(Group::CaughtUp, node, pin(first), Edit::Pin(key.clone(), None));
        } else {
            script.add_to(Group::Unexplained, node, pin(first), pin(last));
        }
        None
    }
}
