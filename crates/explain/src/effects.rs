//! `effects`: the edges from a record on to what it caused.
//!
//! Most follow from the logs alone. Where another change had a part, trials decide. Those go by all
//! that could be read, so beside a gap that may fill they verify nothing.

mod anyway;
mod grounds;
mod spans;

use std::mem::{replace, take};

use foldhash::{HashMap, HashSet};
use inquest_log::Record;
use inquest_lookups::{Finding, LogQuery, QUIET_MS, SETTLED_MS, Step, Task, is_appearance};
use inquest_proof::{Id, Trust};
use inquest_roster::{Format, NodeId, Position};
use inquest_rules::{Cause, Pattern};
use inquest_sealed::Scope;
use inquest_sealed::view::message_in;
use itertools::Itertools;

use self::grounds::{Grounds, Need};
use crate::graph::Graph;

const BESIDE_A_GAP: &str =
    "a log that could not be read may show that it does not depend on the change";
const ONLY_THEN_ALLOWED: &str = "the rules would not have allowed this otherwise";
const DEPENDS_ON_BOTH: &str = "another change set this off, but it depends on both";

type Place = (NodeId, Position);

#[derive(Default)]
pub(crate) struct Onward<'w> {
    /// The removals that wait for a trial, each after the vertex that it cites.
    removals: Vec<(usize, Position)>,
    /// Those that would have come anyway.
    inevitable: HashSet<Place>,
    /// Likewise, the records that seem to have enough grounds without the root.
    well_founded: Vec<(usize, &'w Record)>,
    /// Those that cite a value which may only have been another without the root.
    doubtful: Vec<(usize, &'w Record)>,
    /// Those that cite only a renewal of the vertex, or may have needed it without citing it.
    indirect: Vec<(usize, NodeId, &'w Record)>,
    /// And those that came long after a dependent which they cite. It may have ceased to depend by then.
    /// Late removals that may have come anyway are tried with them.
    late: Vec<(usize, &'w Record)>,
    /// From this vertex on, no chain of citations need lead to the root.
    first_dependent: Option<usize>,
    /// The vertices from this one on are there because of trials.
    first_tried: Option<usize>,
    /// The vertices whose tuples have been given other causes since.
    pub superseded: HashSet<usize>,
    /// The removals whose keys have had no value since, as far as their logs count.
    last_removals: HashSet<usize>,
    /// Whether some records are listed because their trial could not be run.
    pub has_untried: bool,
    /// The edges and links that rest on trials.
    tried: HashSet<(usize, usize)>,
    /// Some of the vertices to which a chain of triggers leads from the root.
    set_off: HashSet<usize>,
    /// See [`Graph::only_lost_grounds`].
    renewed: HashSet<usize>,
    grounds: Grounds<'w>,
}

impl<'w> Graph<'w> {
    pub fn follow_effects(&mut self, at: usize, node: NodeId, step: &'w Step) {
        let (position, under) = (step.record.position, Some(at));
        if let Some(Finding::Effects(effects)) =
            self.query(node, LogQuery::Effects { position }, under)
        {
            self.vertices[at].live = Some(effects.live);
            self.trails.onward.superseded.extend(effects.is_renewed.then_some(at));
            if effects.is_lost && self.sealed_until(node) >= Some(self.question.scope.to) {
                self.trails.onward.last_removals.insert(at);
            }
            self.trails.limits.extend(effects.limits.iter().cloned());
            // What a liar has tainted does not go through these.
            let has_root = self.question.subject.about().1.is_some();
            for &effect in effects.indirect.iter().filter(|_| has_root) {
                self.try_indirect(at, (node, effect));
            }
            // The trials of the quiet time have all that came sooner.
            let quiet = self.undoable_root().map(|(_, root)| root.time.plus_ms(QUIET_MS));
            for &(effect, _) in effects.uncited.iter().filter(|it| has_root && Some(it.1) > quiet) {
                self.try_indirect(at, (node, effect));
            }
            for &removal in effects.forestalled.iter().filter(|_| has_root) {
                let known = self.vertices.len();
                if let Some(added) = self.record(node, removal, under).filter(|&it| it >= known) {
                    self.put_behind(at, added, "another change had just done this");
                }
            }
            let is_shared = !effects.records.is_empty() && self.skips_a_value(at) == Some(true);
            for &effect in &effects.records {
                if is_shared {
                    let record = self.unchecked(node, effect);
                    self.trails.onward.late.extend(record.map(|record| (at, record)));
                } else if effects.removals.binary_search(&effect).is_err() {
                    self.add_if_needed(at, effect);
                } else if self.may_be_inevitable(at) {
                    self.trails.onward.removals.push((at, effect));
                } else if let Some(record) = self.ended_by_a_new_value(at, effect) {
                    self.trails.onward.late.push((at, record));
                } else {
                    self.add_effect(at, effect);
                }
            }
            if effects.may_repeat {
                self.follow_repeat(at, node, step);
            }
        }
        let Some((peer, arrival)) = step.arrival(node) else { return };
        // A liar can address a node that the roster lacks. No later roster makes that arrive.
        let is_member = self.cluster.roster().member(peer).is_some();
        if self.was_sent_to_a_leaver(step, peer) {
            let peer = self.name(peer);
            return self.vertices[at]
                .add_note(format!("{peer} had left the fleet, so this never arrived"));
        }
        let nowhere = Some(&Finding::Position(None));
        let next = match if is_member { self.query(peer, arrival, under) } else { nowhere } {
            Some(&Finding::Position(Some(receive))) => {
                let receive = self.record(peer, receive, under);
                self.vertices[at].next.extend(receive);
                receive
            }
            Some(_) if step.standing => {
                self.verify_unbelieved(at);
                None
            }
            Some(_) => {
                // Its receive may have been lost.
                if self.cluster.seals_losses() {
                    let from = step.record.time.min(self.question.scope.to);
                    self.prover.note_losses_in(peer, Scope { from, ..self.prover.question.scope });
                }
                self.in_flight(at, node, &step.record)
            }
            None => {
                let unheard = self.undelivered_to(peer);
                self.vertices[at].trust.lower_to(unheard);
                None
            }
        };
        if let Some(next) = next {
            self.vertices[next].trigger = under;
        }
    }

    /// Whether the sender's roster excluded the receiver, whose log had ended by then and will not go on.
    fn was_sent_to_a_leaver(&mut self, send: &Step, peer: NodeId) -> bool {
        self.cluster.rosters().excludes(peer, send.roster_version)
            && self.stays_out(peer)
            && self.sealed_until(peer) < Some(send.record.time)
    }

    /// After a reset, a session can start again from its beginning, so one send has two receives.
    fn follow_repeat(&mut self, at: usize, node: NodeId, receive: &Step) -> Option<()> {
        let (send, message) = (self.vertices[at].trigger?, Box::new(message_in(&receive.record)?));
        let later = LogQuery::Arrival { message, time: receive.record.time.plus_ms(1) };
        let &Finding::Position(Some(position)) = self.query(node, later, Some(send))? else {
            return None;
        };
        if position > receive.record.position {
            let repeat = self.record(node, position, Some(send))?;
            self.vertices[send].next.push(repeat);
            self.vertices[repeat].trigger = Some(send);
        }
        Some(())
    }

    /// The root, if it is an input or a choice that trials can undo.
    pub fn undoable_root(&self) -> Option<(NodeId, &'w Record)> {
        let (node, record) =
            (self.vertices[self.root?].id.node(), &self.step_at(self.root?)?.record);
        let is_given = matches!(record.entry.event()?.cause, Cause::Input | Cause::Choice { .. });
        (is_given && record.time > self.question.scope.cutoff()).then_some((node, record))
    }

    /// Has a trial decide whether a record that does not cite a vertex depends on it.
    pub fn try_indirect(&mut self, at: usize, (node, position): Place) {
        let record = self.unchecked(node, position);
        self.trails.onward.indirect.extend(record.map(|record| (at, node, record)));
    }

    /// Notes removals that would have come without the root too.
    pub fn rule_out(&mut self, removals: Vec<Place>) {
        self.trails.onward.inevitable.extend(removals);
    }

    /// Adds the records that have waited for trials, but for those that the root made no difference to.
    pub fn add_waiting(&mut self) {
        self.trails.onward.first_tried.get_or_insert(self.vertices.len());
        while self.wanted.is_empty() {
            let (known, edges) = (self.vertices.len(), self.trails.onward.tried.len());
            for (at, removal) in take(&mut self.trails.onward.removals) {
                let place = (self.vertices[at].id.node(), removal);
                if self.may_be_inevitable(at)
                    && (self.trails.onward.inevitable.contains(&place)
                        || self.ends_what_a_rival_gave(at, place) == Some(true)
                        || self.ends_with_the_old_value(at, place) == Some(true))
                {
                    // A chain of triggers from the root may yet be found.
                    self.trails.onward.removals.push((at, removal));
                } else {
                    self.add_tried(at, removal);
                }
            }
            let well_founded = take(&mut self.trails.onward.well_founded);
            let doubtful = take(&mut self.trails.onward.doubtful);
            let late = take(&mut self.trails.onward.late);
            let mut needing = self.that_needed_the_root(well_founded, true);
            needing.extend(self.that_needed_the_root(doubtful, false));
            needing.extend(self.that_still_depended(late));
            for (at, record) in needing {
                match self.was_tried_on_own_inputs(at, record) {
                    Some(true) => _ = self.add_effect(at, record.position),
                    _ => self.add_tried(at, record.position),
                }
            }
            self.expand_from(known);
            let mut indirect = take(&mut self.trails.onward.indirect);
            indirect.retain(|&(_, node, it)| !self.has(&Id::Record(node, it.position)));
            let (needing, first) = (self.needing_the_root(indirect, true), self.vertices.len());
            for (at, node, record) in needing {
                self.add_dependent(at, (node, record.position));
            }
            self.check_records(first);
            if (self.vertices.len(), self.trails.onward.tried.len()) == (known, edges) {
                break;
            }
        }
    }

    /// Whether the trial of a record at the vertex's node read nothing that another log could put in doubt.
    fn was_tried_on_own_inputs(&mut self, at: usize, record: &Record) -> Option<bool> {
        let node = self.vertices[at].id.node();
        let program =
            self.cluster.program(self.unchecked_step(node, record.position)?.roster_version)?;
        let sources =
            program.sources(node, &program.pattern_of_key(record.entry.event()?.tuple.key())?);
        Some(!self.trails.onward.has_untried && !sources.iter().any(Pattern::is_message))
    }

    /// Adds a record that depends on the root by way of the vertex `above`, although it does not cite
    /// that. A receive comes with its send, and is an effect only as far as that is. The caller checks the
    /// new vertices, since many are quicker to check together.
    pub fn add_dependent(&mut self, above: usize, (node, position): Place) -> Option<()> {
        let known = self.vertices.len();
        self.trails.onward.first_dependent.get_or_insert(known);
        let added = self.record(node, position, Some(above)).filter(|&it| it >= known)?;
        let first = match message_in(&self.step_at(added)?.record) {
            Some(_) => self.settle_receive(added).and(self.vertices[added].trigger),
            None => Some(added),
        };
        if first.is_none() {
            self.vertices[added].trust.lower_to(Trust::unverified("its send could not be shown"));
        }
        let first = first.unwrap_or(added);
        if first >= known {
            let note = if self.is_choice(first) { ONLY_THEN_ALLOWED } else { DEPENDS_ON_BOTH };
            self.put_behind(above, first, note);
        }
        self.trails.onward.tried.insert(if first >= known {
            (above, first)
        } else {
            (first, added)
        });
        self.add_edges_from(known);
        Some(())
    }

    /// Beside a gap that may fill, doubts all that only trials link to the root.
    pub fn doubt_tried(&mut self) {
        let tried = &self.trails.onward.tried;
        if tried.is_empty() || !self.gaps.iter().any(|gap| gap.retry()) {
            return;
        }
        let (mut is_sure, mut queue) =
            (vec![false; self.vertices.len()], Vec::from_iter(self.root));
        while let Some(at) = queue.pop() {
            if !replace(&mut is_sure[at], true) {
                let behind = self.trails.unshown.get(&at).into_iter().flatten();
                let next = self.vertices[at].next.iter().chain(behind);
                queue.extend(next.filter(|&&next| !tried.contains(&(at, next))));
            }
        }
        for (vertex, _) in self.vertices.iter_mut().zip(is_sure).filter(|(_, is_sure)| !is_sure) {
            vertex.trust.lower_to(Trust::listed(BESIDE_A_GAP));
        }
    }

    /// The vertices that took a derived tuple away for good, as far as their logs show the whole
    /// window. A key that got its first value among the effects has lost nothing.
    pub fn lasting_losses(&self) -> Vec<usize> {
        let change = |at: usize| {
            let record = &self.step_at(at)?.record;
            Some(((self.vertices[at].id.node(), record.entry.event()?.tuple.key()), record))
        };
        let mut lost =
            Vec::from_iter((0..self.vertices.len()).filter(|&at| self.is_last_removal(at)));
        let mut first: HashMap<_, _> = lost.iter().filter_map(|&at| change(at)).collect();
        let began = self.undoable_root().map(|(_, root)| root.time);
        let changes = (0..self.vertices.len()).take_while(|_| !lost.is_empty()).filter_map(change);
        for (key, record) in changes.filter(|it| Some(it.1.time) >= began) {
            first
                .entry(key)
                .and_modify(|it| *it = std::cmp::min_by_key(*it, record, |it| it.position));
        }
        lost.retain(|&at| {
            change(at).is_some_and(|(key, _)| !first[&key].entry.event().is_some_and(is_appearance))
        });
        let place = |&at: &usize| change(at).map(|(key, record)| (key, record.position));
        let last = lost.iter().filter_map(place).into_grouping_map().max();
        lost.retain(|at| place(at).is_some_and(|(key, position)| last[&key] == position));
        lost
    }

    pub fn is_last_removal(&self, at: usize) -> bool {
        self.trails.onward.last_removals.contains(&at)
    }

    /// `effect` gives a value, and cites the vertex.
    fn add_if_needed(&mut self, at: usize, effect: Position) {
        if self.only_lost_grounds(at) == Some(true) {
            let (node, position) =
                (self.vertices[at].id.node(), self.step_at(at).map(|it| it.record.position));
            let cause =
                self.unchecked(node, effect).and_then(|it| it.entry.event()).map(|it| &it.cause);
            if matches!(cause, Some(&Cause::Rule { trigger, .. }) if Some(trigger) != position) {
                return;
            }
        }
        match self.need_for_root(at, effect) {
            need @ (Need::Possible | Need::Unknown)
                if let Some(record) = self.in_doubt(at, effect, matches!(need, Need::Unknown)) =>
            {
                self.trails.onward.doubtful.push((at, record));
            }
            Need::Possible | Need::Unknown => match self.long_after_a_dependent(at, effect) {
                Some(record) => self.trails.onward.late.push((at, record)),
                None => _ = self.add_effect(at, effect),
            },
            Need::Unread => self.add_tried(at, effect),
            Need::Unlikely(record) => self.trails.onward.well_founded.push((at, record)),
        }
    }

    /// The record of an effect that the root did not set off, if it may not need what it cites of the vertex:
    /// that took the place of another value, is itself there by a trial, or is not the only way to it.
    fn in_doubt(&mut self, at: usize, effect: Position, is_unknown: bool) -> Option<&'w Record> {
        let (node, cited) = self.undoable_root().and(self.place_of(at))?;
        let (cause, step) = (self.step_at(at)?, self.unchecked_step(node, effect)?);
        let (read, event) = (&cause.record.entry.event()?.tuple, step.record.entry.event()?);
        let is_choice = matches!(event.cause, Cause::Choice { .. });
        let is_prompt = !is_choice && step.causes().iter().skip(1).all(|&it| it != cited);
        // A renewal changes no value, so no trial finds it. Later records cite it all the same.
        let is_renewal = step.before.as_ref() == Some(&event.tuple);
        if self.has(&Id::Record(node, effect)) || is_prompt && (is_renewal || self.is_set_off(at)) {
            return None;
        }
        let program = self.cluster.program(step.roster_version)?;
        let source = self.vertices[at].trigger.filter(|_| message_in(&cause.record).is_some());
        let source = source.and_then(|send| self.step_at(send)).unwrap_or(cause);
        let (Cause::Rule { rule, .. } | Cause::Choice { rule, .. }) = event.cause else {
            return None;
        };
        let is_spare = |read| program.may_do_without(node, (rule, &event.tuple), read);
        let part = program.part_read(&program.pattern_of(&event.tuple)?, read);
        let reads_key_alone = part.as_ref().is_some_and(|it| *it == it.keys_only());
        let has_trials = program.needs_trials(event.tuple.table());
        // Without the root, a derived key may have had another value in place of none.
        let any_value_may_do = self.root != Some(at) && part != program.pattern_of(read);
        // Under a loop, trials take the whole fleet. A rule that only passes a value on needs it.
        let (may_be_tried, had_another_value) = match step.is_in_loop(self.cluster) {
            true if source.before.as_ref() == Some(&source.record.entry.event()?.tuple) => {
                (true, true)
            }
            true => (has_trials || reads_key_alone, source.is_flip),
            false => (
                has_trials || reads_key_alone && source.is_flip,
                is_unknown
                    || source.is_flip
                    || source.before.is_some()
                    || program.gathers(&event.tuple, read)
                    || self.trails.onward.first_tried.is_some_and(|first| first <= at),
            ),
        };
        let root = &self.undoable_root()?.1.entry.event()?.tuple;
        let has_other_ways = || {
            may_be_tried && (any_value_may_do || is_spare(read))
                || is_unknown && (is_spare(read) || program.is_ranged_over(rule, root))
        };
        let is_in_doubt = may_be_tried && had_another_value || has_other_ways();
        is_in_doubt.then_some(&step.record)
    }

    /// Whether a vertex keeps a value on grounds that the root has no part in. What only cites it would
    /// have cited the record before.
    fn only_lost_grounds(&mut self, at: usize) -> Option<bool> {
        if self.trails.onward.renewed.contains(&at) {
            return Some(true);
        }
        let (node, step) = (self.vertices[at].id.node(), self.step_at(at)?);
        let event = step
            .record
            .entry
            .event()
            .filter(|it| it.present && step.before.as_ref() == Some(&it.tuple))?;
        let (Cause::Rule { support, .. }, _) = (&event.cause, self.undoable_root()?) else {
            return None;
        };
        let mut effects = support.iter().filter_map(|&it| self.index_of(&Id::Record(node, it)));
        Some(
            effects.all(|it| self.trails.onward.renewed.contains(&it))
                && self.trails.onward.renewed.insert(at),
        )
    }

    /// The record of an effect, if the vertex had settled by then, and follows from a dependent.
    fn long_after_a_dependent(&mut self, at: usize, effect: Position) -> Option<&'w Record> {
        self.trails.onward.first_dependent.filter(|&first| first <= at)?;
        let (node, cause) = (self.vertices[at].id.node(), &self.step_at(at)?.record);
        self.unchecked(node, effect).filter(|it| it.time.ms_since(cause.time) >= SETTLED_MS)
    }

    /// The record of a removal or a withdrawal, if the vertex replaced a value and another change set
    /// that off. The tuple may have gone with the old value anyway.
    fn ended_by_a_new_value(&mut self, at: usize, removal: Position) -> Option<&'w Record> {
        let step = self.step_at(at).filter(|it| it.before.is_some() && self.root != Some(at))?;
        step.record.entry.event().filter(|it| it.present && self.vertices[at].trigger.is_none())?;
        self.undoable_root()?;
        self.cluster.rosters().has_format(step.roster_version, Format::Third).then_some(())?;
        self.unchecked(self.vertices[at].id.node(), removal)
    }

    /// A record that is no vertex yet.
    fn unchecked(&mut self, node: NodeId, position: Position) -> Option<&'w Record> {
        Some(&self.unchecked_step(node, position)?.record)
    }

    fn unchecked_step(&mut self, node: NodeId, position: Position) -> Option<&'w Step> {
        match self.find(node, &Task::Query(LogQuery::step(position)))? {
            Ok(Finding::Step(step)) => Some(step),
            _ => None,
        }
    }

    /// `effect` is a record of the vertex's own node.
    fn add_effect(&mut self, at: usize, effect: Position) -> Option<usize> {
        let position = self.step_at(at)?.record.position;
        let effect = self.prover.record(self.prover.vertices[at].id.node(), effect, Some(at))?;
        self.vertices[at].next.push(effect);
        if self.step_at(effect)?.local_causes().first() == Some(&position) {
            self.vertices[effect].trigger = Some(at);
        }
        Some(effect)
    }

    fn add_tried(&mut self, at: usize, effect: Position) {
        let added = self.add_effect(at, effect);
        self.trails.onward.tried.extend(added.map(|added| (at, added)));
    }

    /// It makes no edge, since the vertex may in turn be among the causes of the one `above`.
    fn put_behind(&mut self, above: usize, at: usize, note: &str) {
        self.trails.unshown.entry(above).or_default().push(at);
        self.trails.behind.insert(at, above);
        self.vertices[at].note = Some(note.to_owned());
    }

    /// Whether the removals that a vertex sets off need a trial: one covers its time, and no chain of
    /// triggers leads to it from the root.
    fn may_be_inevitable(&mut self, at: usize) -> bool {
        let Some((_, root)) = self.undoable_root() else { return false };
        self.step_at(at).is_none_or(|it| it.record.time <= root.time.plus_ms(QUIET_MS))
            && !self.is_set_off(at)
    }

    /// Whether a chain of triggers leads from the root to a vertex.
    fn is_set_off(&mut self, at: usize) -> bool {
        let is_set_off =
            |at: usize| Some(at) == self.root || self.trails.onward.set_off.contains(&at);
        let trigger = |&at: &usize| self.vertices[at].trigger.filter(|_| !is_set_off(at));
        let chain =
            Vec::from_iter(std::iter::successors(Some(at), trigger).take(self.vertices.len()));
        let is_set_off = chain.last().is_some_and(|&first| is_set_off(first));
        self.trails.onward.set_off.extend(chain.into_iter().take_while(|_| is_set_off));
        is_set_off
    }
}
