//! Runs a program at one node, bottom-up.

mod bucket;
mod index;
mod marks;
mod space;
mod step;
mod store;

use std::convert::Infallible;
use std::sync::Arc;

use inquest_roster::{NodeId, Position};

use self::marks::{Change, Seen};
use self::space::{Place, Space};
use self::step::{Output, Phase, State};
use crate::row::Row;
use crate::rule::Role;
use crate::solve::Source;
use crate::{Cause, Event, Facts, Invalid, Kind, Pattern, Program, Support, Table, Tuple};

/// How many keys to give [`Engine::expect`] at a time.
pub const PREFETCHED_KEYS: usize = 32;

/// One node's live tuples, kept equal to what the rules give.
///
/// Each method that takes `out` appends the events of one step to it. The first gets position `at`,
/// and the rest follow on. The events depend only on what has been logged, so an engine that is
/// [restored](Self::restore) from the live records at the end of a tick continues identically.
pub struct Engine {
    program: Arc<Program>,
    state: State,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Refused {
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("`{table}` is declared as `{}`, not as `{}`", is.keyword(), wanted.keyword())]
    WrongKind { table: String, is: Kind, wanted: Kind },
    #[error(
        "the requirements of this `{table}` are not met; `why-not` names those that are missing"
    )]
    Unmet { table: String },
}

impl Engine {
    pub fn new(program: Arc<Program>, me: NodeId) -> Self {
        Self { state: State::new(&program, me), program }
    }

    pub fn program(&self) -> &Arc<Program> {
        &self.program
    }

    /// Takes a logged event as it is, and evaluates nothing. One whose tuple is invalid, or does not
    /// go with its kind of cause, leaves the key empty.
    pub fn restore(&mut self, at: Position, event: &Event) {
        self.state.sends.is_stale |= self.has_pending();
        let tuple = &event.tuple;
        let is_derived = |table: &Table| table.kind == Kind::Derived || tuple.is_outgoing();
        let Some(is_derived) = self.program.table(tuple.table()).map(is_derived) else { return };
        let place = self.place(tuple);
        let is_sound = self.program.validate(tuple, event.present).is_ok()
            && is_derived == matches!(event.cause, Cause::Rule { .. });
        if is_sound {
            self.state.store(at, event, place);
        } else {
            self.state.store.space_mut(tuple.space()).remove(place);
        }
    }

    /// Takes a logged flush: no send is pending afterwards.
    pub fn restore_flush(&mut self) {
        self.state.end_tick();
    }

    /// Takes a logged upgrade: changes the program, and evaluates nothing.
    pub fn restore_program(&mut self, program: Arc<Program>) {
        let mut state = State::new(&program, self.state.me);
        let mut keeps_all = true;
        for (space, rows) in (0..=u8::MAX).zip(&self.state.store.spaces).skip(2) {
            let old = self.program.table_at(space);
            if program
                .table(old.id)
                .is_none_or(|new| (new.kind, &new.columns) != (old.kind, &old.columns))
            {
                keeps_all = false;
                continue;
            }
            for (row, origin) in rows.live() {
                let (tuple, space) = (row.tuple(), state.store.space_mut(space));
                let support: Support = origin.iter().flat_map(|origin| origin.support()).collect();
                let origin = origin.map(|origin| (origin.rule, &support[..]));
                space.put(space.find(tuple.key()), &tuple, row.position, origin);
            }
        }
        let old = std::mem::replace(&mut self.state, state);
        if keeps_all {
            (self.state.sends, self.state.changes) = (old.sends, old.changes);
            self.state.opened = old.opened;
            self.state.sends.is_stale = true;
        }
        self.program = program;
    }

    /// Gives an input, or retracts the one with this key. If that changes nothing, there is no event.
    pub fn input(
        &mut self,
        at: Position,
        tuple: Tuple,
        present: bool,
        out: &mut Vec<Event>,
    ) -> Result<(), Refused> {
        if let Some(tuple) = self.admit(tuple, present, Kind::Input)? {
            self.step(at, Event { tuple, present, cause: Cause::Input }, out);
        }
        Ok(())
    }

    /// Makes a choice, or takes back the one with this key. If that changes nothing, there is no event.
    pub fn choose(
        &mut self,
        at: Position,
        tuple: Tuple,
        present: bool,
        out: &mut Vec<Event>,
    ) -> Result<(), Refused> {
        let Some(tuple) = self.admit(tuple, present, Kind::Choice)? else { return Ok(()) };
        let (program, space) = (&*self.program, tuple.space());
        let grounds = if present {
            self.state.best(program, space, tuple.columns()).map(|it| (it.rule, it.support))
        } else {
            program.writers_of(space).next().map(|rule| (rule.id, Support::new()))
        };
        let unmet = || Refused::Unmet { table: program.table_at(space).name.clone() };
        let (rule, support) = grounds.ok_or_else(unmet)?;
        self.step(at, Event { tuple, present, cause: Cause::Choice { rule, support } }, out);
        Ok(())
    }

    /// Always appends the receive, even if it changes nothing. The caller validates the message; an
    /// invalid one has no effects.
    pub fn receive(
        &mut self,
        at: Position,
        tuple: Tuple,
        present: bool,
        sent_at: Position,
        out: &mut Vec<Event>,
    ) {
        let is_belief = self.program.validate(&tuple, present).is_ok()
            && self.program.table_at(tuple.space()).kind == Kind::Message
            && !tuple.is_outgoing();
        let event = Event { tuple, present, cause: Cause::Receive { sent_at } };
        if is_belief { self.step(at, event, out) } else { out.push(event) }
    }

    /// Says that these tuples come next. It changes nothing but how soon their steps are done.
    pub fn expect<'a>(&mut self, tuples: impl Iterator<Item = &'a Tuple>) {
        self.state.store.prefetch(tuples.map(Tuple::key));
    }

    /// Retracts every belief from `peer`, in key order, because of the record at `reset`.
    pub fn reset(&mut self, at: Position, peer: NodeId, reset: Position, out: &mut Vec<Event>) {
        let mut keys = self.message_keys(peer, Table::space);
        keys.sort_unstable_by(|a, b| a.key().cmp(b.key()));
        let out = &mut Output { events: out, next: at };
        for keys in keys.chunks(PREFETCHED_KEYS) {
            self.expect(keys.iter());
            for tuple in keys.iter().cloned() {
                let place = self.place(&tuple);
                let event = Event { tuple, present: false, cause: Cause::Reset { reset } };
                self.state.apply(&self.program, event, place, out);
            }
        }
        self.state.settle(&self.program, out);
    }

    /// Changes the rules, because of the record at `upgrade`, and evaluates every key again.
    /// `program` must pass [`Program::check_upgrade_from`].
    pub fn upgrade(
        &mut self,
        at: Position,
        program: Arc<Program>,
        upgrade: Position,
        out: &mut Vec<Event>,
    ) {
        self.restore_program(program);
        let (program, state) = (&*self.program, &mut self.state);
        let change = state.changes.len() as u32;
        for (space, readers) in (0..=u8::MAX).zip(&program.readers) {
            let mut rows = Vec::new();
            for (row, origin) in state.store.space(space).live() {
                let tuple = row.tuple();
                match origin {
                    Some(_) if tuple.is_outgoing() => {
                        state.sends.push(tuple.key(), change, Seen::Something)
                    }
                    Some(_) => state.dirty[usize::from(space / 2)].push(
                        tuple.key(),
                        change,
                        Seen::Something,
                    ),
                    None => {}
                }
                rows.push((row.position, tuple));
            }
            for reader in readers.iter().filter(|reader| reader.role == Role::Plain(0)) {
                for (position, tuple) in &rows {
                    state.mark(program, reader, Phase::After, Row::of(*position, tuple));
                }
            }
        }
        state.changes.push(Change { position: upgrade, key: None, present: true });
        state.settle(program, &mut Output { events: out, next: at });
    }

    /// Whether the next flush may send anything.
    pub fn has_pending(&self) -> bool {
        !self.state.sends.is_empty()
    }

    /// At least as many as the next flush will send.
    pub fn pending(&self) -> usize {
        self.state.sends.len()
    }

    /// The peers that the next flush may send to, ascending. Changes may still cancel out.
    pub fn pending_peers(&self) -> Vec<NodeId> {
        self.state.sends.peers()
    }

    /// Has the next flush send everything that stands for `peer`. A send that has not changed takes
    /// the record at `open` as its trigger.
    pub fn reopen(&mut self, peer: NodeId, open: Position) {
        let standing = self.message_keys(peer, Table::head_space);
        let state = &mut self.state;
        let change = state.changes.len() as u32;
        standing.iter().for_each(|send| state.sends.push(send.key(), change, Seen::Something));
        state.changes.push(Change { position: open, key: None, present: true });
        match state.opened.binary_search_by_key(&peer, |&(peer, _)| peer) {
            Ok(at) => state.opened[at] = (peer, open),
            Err(at) => state.opened.insert(at, (peer, open)),
        }
    }

    /// Ends a tick with one send for each key that differs from what was last sent, by peer and then
    /// by key.
    pub fn flush(&mut self, at: Position, out: &mut Vec<Event>) {
        self.state.flush(&self.program, &mut Output { events: out, next: at });
    }

    pub fn has_beliefs(&self, peer: NodeId) -> bool {
        self.has_messages(peer, Table::space)
    }

    /// The bytes of the tuples that stand from `peer`, and 48 more for each.
    pub fn weight_of_beliefs(&self, peer: NodeId) -> usize {
        let weight = |table: &Table| self.state.store.space(table.space()).weight_of(peer);
        self.program.messages().map(weight).sum()
    }

    /// Whether anything that was sent to `peer` stands.
    pub fn has_sends(&self, peer: NodeId) -> bool {
        self.has_messages(peer, Table::head_space)
    }

    /// The live tuple under a key.
    pub fn get(&self, key: &[u8]) -> Option<(Position, Tuple)> {
        self.state.store.get(key).map(|row| (row.position, row.tuple()))
    }

    /// The live tuples that match, in key order.
    pub fn select(&self, pattern: &Pattern) -> Vec<(Position, Tuple)> {
        if self.program.table_of(pattern).is_none() {
            return Vec::new();
        }
        let rows = self.state.store.space(pattern.space).narrowed(pattern);
        let rows = rows.map(|row| (row.position, row.tuple()));
        let mut found: Vec<_> = rows.filter(|(_, tuple)| pattern.matches(tuple)).collect();
        found.sort_unstable_by(|(_, a), (_, b)| a.key().cmp(b.key()));
        found
    }

    /// Roughly the bytes of memory that the state takes, pending sends included. Cheap.
    pub fn weight(&self) -> usize {
        self.state.store.spaces.iter().map(Space::weight).sum::<usize>() + 48 * self.pending()
    }

    pub fn live_keys(&self) -> usize {
        self.state.store.spaces.iter().map(Space::len).sum()
    }

    /// The tuple as it would be logged, unless it changes nothing.
    fn admit(&self, tuple: Tuple, present: bool, wanted: Kind) -> Result<Option<Tuple>, Refused> {
        let tuple = if present { tuple } else { tuple.key_only() };
        self.program.validate(&tuple, present)?;
        let table = self.program.table_at(tuple.space());
        if table.kind != wanted {
            return Err(Refused::WrongKind { table: table.name.clone(), is: table.kind, wanted });
        }
        let held = self.state.store.get(tuple.key()).map(|row| row.value());
        Ok((held != present.then(|| tuple.value())).then_some(tuple))
    }

    fn step(&mut self, at: Position, event: Event, out: &mut Vec<Event>) {
        let (place, out) = (self.place(&event.tuple), &mut Output { events: out, next: at });
        self.state.apply(&self.program, event, place, out);
        self.state.settle(&self.program, out);
    }

    fn place(&self, tuple: &Tuple) -> Place {
        self.state.store.space(tuple.space()).find(tuple.key())
    }

    fn has_messages(&self, peer: NodeId, space: fn(&Table) -> u8) -> bool {
        self.program.messages().any(|table| self.state.store.space(space(table)).has_peer(peer))
    }

    /// The keys with `peer` in one `space` of each message table.
    fn message_keys(&mut self, peer: NodeId, space: fn(&Table) -> u8) -> Vec<Tuple> {
        let store = &mut self.state.store;
        self.program
            .messages()
            .flat_map(|table| store.space_mut(space(table)).keys_of(peer))
            .collect()
    }
}

impl Facts for Engine {
    type Error = Infallible;

    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Infallible> {
        Ok(self.select(pattern))
    }
}
