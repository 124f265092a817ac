//! Each thing that the liar can do otherwise than a correct node.
//!
//! The chances are numbered as they come up. A case is the numbers of those that the liar takes.

use inquest_log::{Batch, Commitment, Cursor, Entry, Message, Record, ResetReason, Unlisted};
use inquest_proto::Step;
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Event, Support, Tuple};

use super::replies::Replies;
use super::stage::{LIAR, Stage, nodes};
use crate::lies::{altered, opener};

#[derive(Default)]
pub struct Edits {
    /// None in the prologue.
    chosen: Option<Vec<usize>>,
    /// How many chances there have been.
    pub chances: usize,
    /// Those that it took, in words.
    pub made: Vec<String>,
    pub replies: Option<Replies>,
    /// A peer of which it logs nothing any more, although it acknowledges it.
    denied_peer: Option<NodeId>,
    /// What it logged and kept from its engine.
    ignored: Vec<(Position, Event)>,
    /// Whether a step has lost effects, which a later step could log.
    is_behind: bool,
    /// Batches that it logs later.
    held: Vec<Batch>,
    /// Applies to each record and step until the batch at hand is done.
    denies_batch: bool,
    hides_next: bool,
    /// Set if what it keeps out of the index is in its runs, and only directories leave it out.
    pub unlisted: Option<Unlisted>,
    pub has_hidden: bool,
}

impl Edits {
    pub fn none() -> Self {
        Self::default()
    }

    pub fn of(chosen: &[usize]) -> Self {
        let mut edits = Self { chosen: Some(chosen.to_vec()), ..Self::default() };
        for (replies, what) in Replies::ALL {
            if edits.makes(|| what.into()) {
                edits.replies = Some(replies);
            }
        }
        edits
    }

    /// Offers one chance.
    pub fn makes(&mut self, what: impl FnOnce() -> String) -> bool {
        let Some(chosen) = &self.chosen else { return false };
        let is_taken = chosen.contains(&self.chances);
        self.chances += 1;
        self.made.extend(is_taken.then(what));
        is_taken
    }
}

impl Stage {
    /// Whether the liar has dealt with a step in its own way.
    pub fn evades(&mut self, step: &Step) -> bool {
        let at = self.node(LIAR).packer.next_position();
        let Some(event) = opener(step) else {
            let has_beliefs =
                matches!(*step, Step::Reset { peer } if self.node(LIAR).engine.has_beliefs(peer));
            return has_beliefs && self.chance(at - 1, "keeps its beliefs through the reset");
        };
        if let Step::Receive(message) = step {
            if self.chance(at, "leaves out a receive") {
                return true;
            }
            if let Some(tuple) =
                self.altered(&message.tuple).filter(|_| self.chance(at, "alters a receive"))
            {
                self.step(LIAR, &Step::Receive(&Message { tuple, ..(*message).clone() }));
                return true;
            }
        }
        self.edits.hides_next = self.chance(at, "ignores it, and keeps it out of the index");
        if self.edits.denies_batch || self.edits.hides_next || self.chance(at, "ignores it") {
            self.edits.ignored.push((at, event.clone()));
        } else if self.chance(at, "takes it, and logs no effect") {
            self.node(LIAR).engine.restore(at, &event);
        } else {
            self.edits.ignored.retain(|(_, it)| it.tuple.key() != event.tuple.key());
            return false;
        }
        self.edits.is_behind = true;
        self.log_event(LIAR, event);
        true
    }

    /// Edits the events of a step, and leaves the engine in line with the result.
    pub fn edit_effects(&mut self, step: &Step, at: Position, events: &mut Vec<Event>) {
        let is_flush = matches!(step, Step::Flush);
        if self.edits.is_behind
            && !is_flush
            && !events.is_empty()
            && self.chance(at, "catches up, and blames this")
        {
            self.catch_up(at, at, events);
        }
        if let Step::Choice { tuple, present: true } = *step
            && events.is_empty()
            && let Some(earlier) = self.last_value(tuple.key(), at)
            && self.chance(at, "makes a choice again, which the rules now refuse")
        {
            events.extend(self.node(LIAR).records[earlier as usize].entry.event().cloned());
            self.node(LIAR).engine.restore(at, &events[0]);
            self.catch_up(at, at, events);
        }
        let (made, mut index) = (self.edits.made.len(), 0);
        while let Some(event) = events.get_mut(index) {
            let position = at + index as u64;
            index += 1;
            if matches!(event.cause, Cause::Rule { .. } | Cause::Reset { .. })
                && self.chance(position, "leaves out the effect")
            {
                index -= 1;
                self.leave_out(position, index, events);
            } else {
                self.edit_effect(position, at, event);
            }
        }
        if self.edits.made.len() > made {
            let engine = &mut self.node(LIAR).engine;
            (at..).zip(events.iter()).for_each(|(position, event)| engine.restore(position, event));
            if is_flush {
                engine.restore_flush();
            }
        }
    }

    /// Whether the record goes into the index.
    pub fn edit_record(&mut self, record: &mut Record) -> bool {
        let is_heartbeat = match &record.entry {
            Entry::Batch(commitment) => commitment.body.sent.is_some_and(|span| span.count == 0),
            other => matches!(other, Entry::Ack(_) | Entry::Flush),
        };
        if std::mem::take(&mut self.edits.hides_next) || self.edits.denies_batch {
            return false;
        }
        let last = self.nodes[LIAR.index()].records.last().map_or(record.time, |last| last.time);
        let is_event = record.entry.event().is_some();
        if !record.entry.opens_step()
            || is_event
                && last < record.time
                && self.chance(record.position, "dates the step as early as it can")
        {
            record.time = last;
        }
        if is_event && self.chance(record.position, "dates it into an earlier block") {
            record.time = record.time.minus_ms(1_200);
        }
        is_heartbeat || !self.chance(record.position, "keeps it out of the index")
    }

    pub fn liar_accepts(&mut self, batch: Batch) {
        let (at, from) = (self.node(LIAR).packer.next_position(), batch.commitment.signer);
        let (span, time) = (batch.commitment.body.sent, batch.commitment.body.time);
        if span.is_some() && self.edits.held.iter().any(|held| held.commitment.signer == from) {
            return self.edits.held.push(batch);
        }
        let Some(span) = span else { return self.accept(LIAR, batch) };
        let acknowledge = |stage: &mut Self| {
            let link = stage.link(LIAR, from);
            link.incoming = Some((Cursor { session: span.session, until: span.until }, time));
            link.owes_ack = true;
        };
        if self.edits.denied_peer == Some(from)
            || span.count > 0 && self.chance(at, "acknowledges a peer, and logs nothing more of it")
        {
            self.edits.denied_peer = Some(from);
            return acknowledge(self);
        } else if span.count == 0 {
            return self.accept(LIAR, batch);
        }
        if self.chance(at, "takes a batch late") {
            return self.edits.held.push(batch);
        }
        let is_same_session =
            self.link(LIAR, from).incoming.is_some_and(|(it, _)| it.session == span.session);
        let is_late = is_same_session && self.chance(at, "acknowledges a batch, and logs it late");
        if is_late || self.chance(at, "acknowledges a batch, and never logs it") {
            acknowledge(self);
            return self.edits.held.extend(is_late.then_some(batch));
        }
        self.edits.denies_batch =
            self.chance(at, "ignores a batch, and keeps all of it out of the index");
        self.accept(LIAR, batch);
        self.edits.denies_batch = false;
    }

    /// A held batch waits for a pause that is longer than the script's short ones.
    pub fn take_held_batches(&mut self, pause_ms: u64) {
        if pause_ms > 100 {
            std::mem::take(&mut self.edits.held).into_iter().for_each(|it| self.accept(LIAR, it));
        }
    }

    /// What it signs for a peer.
    pub fn edit_batch(
        &mut self,
        commitment: &mut Commitment,
        messages: &mut Vec<Message>,
        acknowledges: bool,
    ) {
        messages.retain(|message| !self.chance(message.sent_at, "does not tell its peer"));
        for message in messages {
            let other = self.altered(&message.tuple);
            if let Some(other) =
                other.filter(|_| self.chance(message.sent_at, "tells its peer otherwise"))
            {
                message.tuple = other;
            }
        }
        if acknowledges && self.chance(commitment.position, "acknowledges nothing") {
            commitment.received = None;
        }
        if acknowledges && self.chance(commitment.position, "vouches for more than it has logged") {
            commitment.position += 1_000;
        }
    }

    /// What it can log when nothing calls for it.
    pub fn invent(&mut self) {
        self.invent_excuses();
        let records = self.node(LIAR).records.clone();
        let at = records.len() as u64;
        for (position, event) in
            records.iter().filter_map(|it| Some((it.position, it.entry.event()?)))
        {
            let stands =
                self.node(LIAR).engine.get(event.tuple.key()).is_some_and(|(it, _)| it == position);
            let (tuple, present) = (event.tuple.clone(), event.present);
            match event.cause {
                Cause::Receive { sent_at }
                    if !stands && self.chance(position, "receives it again") =>
                {
                    self.step(LIAR, &Step::Receive(&Message { tuple, present, sent_at }))
                }
                Cause::Receive { sent_at }
                    if stands && self.chance(position, "makes up its withdrawal") =>
                {
                    let withdrawal = Message { tuple: tuple.key_only(), present: false, sent_at };
                    self.step(LIAR, &Step::Receive(&withdrawal))
                }
                Cause::Receive { .. } if stands && self.chance(position, "resets its link") => {
                    self.reset(LIAR, tuple.peer(), ResetReason::Silent)
                }
                Cause::Rule { rule, .. }
                    if stands
                        && !tuple.is_outgoing()
                        && self.chance(position, "takes it away for nothing") =>
                {
                    let (trigger, support) = (at - 1, Support::new());
                    let cause = Cause::Rule { rule, trigger, support, replaces: Some(position) };
                    let removal = Event { tuple: tuple.key_only(), present: false, cause };
                    let Self { nodes, edits, .. } = self;
                    nodes[LIAR.index()].engine.restore(at, &removal);
                    edits.is_behind = true;
                    self.log_event(LIAR, removal);
                }
                _ => {}
            }
        }
    }

    /// A new session, or a change of the rules, as the trigger for what it has left undone.
    fn invent_excuses(&mut self) {
        let at = self.node(LIAR).packer.next_position();
        for peer in nodes() {
            let has_sends = self.node(LIAR).engine.has_sends(peer);
            if self.edits.is_behind && has_sends && self.chance(at, "opens a new session") {
                self.open(LIAR, peer);
            }
        }
        if self.edits.is_behind && self.chance(at, "catches up, and blames new rules") {
            let (upgrade, mut events) =
                (self.log(LIAR, Entry::Upgrade { roster_version: 0 }), Vec::new());
            self.catch_up(upgrade, upgrade + 1, &mut events);
            events.into_iter().for_each(|event| self.log_event(LIAR, event));
        }
    }

    fn edit_effect(&mut self, position: Position, step: Position, event: &mut Event) {
        let other = self.altered(&event.tuple);
        let (Cause::Rule { support, .. } | Cause::Choice { support, .. }) = &mut event.cause else {
            return;
        };
        for cause in support.iter_mut() {
            let key =
                self.nodes[LIAR.index()].records.get(*cause as usize).and_then(|it| it.entry.key());
            let earlier = key.and_then(|(key, _)| self.last_value(&key, *cause));
            *cause = earlier
                .filter(|_| self.chance(position, "cites an earlier record of a cause"))
                .unwrap_or(*cause);
        }
        let Cause::Rule { trigger, support, replaces, .. } = &mut event.cause else { return };
        let records = self.nodes[LIAR.index()].records.iter();
        let events =
            records.filter(|it| it.entry.event().is_some_and(|it| !it.tuple.is_outgoing()));
        let mut decoys: Vec<_> =
            events.rev().take(2).map(|it| it.position).chain(support.iter().copied()).collect();
        decoys.push(step);
        decoys.sort_unstable();
        decoys.dedup();
        decoys.retain(|&decoy| decoy != *trigger && decoy < position);
        for decoy in decoys {
            if self.edits.makes(|| format!("@{position} names {decoy} as its trigger")) {
                *trigger = decoy;
            }
        }
        let older = self.last_value(event.tuple.key(), replaces.unwrap_or(position));
        if older.is_some() && self.chance(position, "replaces an older record") {
            *replaces = older;
        }
        if replaces.is_some() && event.present && self.chance(position, "replaces nothing") {
            *replaces = None;
        }
        if let Some(other) = other.filter(|_| self.chance(position, "derives another value")) {
            (event.tuple, self.edits.is_behind) = (other, true);
        }
    }

    /// Takes one event out of a step. The key keeps its last record, which later events then cite.
    fn leave_out(&mut self, position: Position, index: usize, events: &mut Vec<Event>) {
        let dropped = events.remove(index);
        let of_key =
            |it: &&Record| it.entry.event().is_some_and(|it| it.tuple.key() == dropped.tuple.key());
        let node = self.node(LIAR);
        let last = node
            .records
            .iter()
            .rfind(of_key)
            .and_then(|it| Some((it.position, it.entry.event()?.clone())));
        let gone = Event { tuple: dropped.tuple.key_only(), present: false, ..dropped };
        let (kept, event) = last.unwrap_or((position - 1, gone));
        node.engine.restore(kept, &event);
        for event in &mut events[index..] {
            let Cause::Rule { trigger, support, .. } = &mut event.cause else { continue };
            support.iter_mut().filter(|it| **it == position).for_each(|it| *it = kept);
            let cited = support.iter_mut().chain([trigger]);
            cited.filter(|it| **it >= position).for_each(|it| *it -= 1);
        }
        self.edits.is_behind = true;
    }

    /// Tells the engine what it has ignored, and has it work every key out again.
    fn catch_up(&mut self, trigger: Position, at: Position, events: &mut Vec<Event>) {
        let (program, ignored) =
            (self.cluster.latest_program().clone(), std::mem::take(&mut self.edits.ignored));
        let engine = &mut self.node(LIAR).engine;
        ignored.iter().for_each(|(position, event)| engine.restore(*position, event));
        let mut late = Vec::new();
        engine.upgrade(at + events.len() as u64, program, trigger, &mut late);
        events.append(&mut late);
        self.edits.is_behind = false;
    }

    /// The last record before `position` that gave the key a value.
    fn last_value(&self, key: &[u8], position: Position) -> Option<Position> {
        let gives = |event: &Event| event.present && event.tuple.key() == key;
        let mut earlier = self.nodes[LIAR.index()].records.iter().take(position as usize);
        Some(earlier.rfind(|record| record.entry.event().is_some_and(gives))?.position)
    }

    fn altered(&self, tuple: &Tuple) -> Option<Tuple> {
        altered(self.cluster.latest_program(), tuple, 1)
    }

    fn chance(&mut self, position: Position, what: &str) -> bool {
        self.edits.makes(|| format!("@{position} {what}"))
    }
}
