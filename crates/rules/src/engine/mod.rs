//! Runs a program at one node, bottom-up.
//!
//! ```text
//! values   word, values, compute    a column as one machine word
//! rows     fact, family, space      all rows with one stem in one run of words; index, slots, store
//! plans    code, lookup, machine    rules as operations on registers
//! a step   spread, marks, step      the keys that a change bears on, evaluated in order; trigger
//! limits   budget                   what steps may take, and taking them back; size, rehearsal
//! ```

mod budget;
mod code;
mod compute;
mod fact;
mod family;
mod index;
mod layout;
mod lookup;
mod machine;
mod marks;
mod origin;
mod peers;
mod rehearsal;
mod restore;
mod size;
mod slots;
mod space;
mod spread;
mod step;
mod store;
mod trigger;
mod values;
mod word;

use std::convert::Infallible;
use std::sync::Arc;

use inquest_roster::{NodeId, Position};

pub use self::budget::Budget;
use self::code::{Code, SENDS};
use self::fact::Fact;
use self::family::Place;
use self::marks::Marks;
use self::rehearsal::Join;
use self::step::{State, Step};
use self::store::Store;
use self::values::Values;
use crate::{Cause, Event, Facts, Invalid, Kind, Pattern, Program, Support, TableId, Tuple};

/// How many keys to give [`Engine::expect`] at a time.
pub const PREFETCHED_KEYS: usize = 32;

/// One node's live tuples, kept equal to what the rules give.
///
/// Each method that takes `out` appends the events of one step to it. The first gets position `at`,
/// and the rest follow on. The events depend only on what has been logged, so an engine that is
/// [restored](Self::restore) from the live records at the end of a tick continues identically.
pub struct Engine {
    program: Arc<Program>,
    code: Code,
    state: State,
    /// By level.
    marks: Vec<Marks>,
    joins: Vec<Join>,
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
    #[error(
        "the rules would derive more from this than the node can hold; look for a rule that joins \
         tables which share no variable"
    )]
    OverBudget,
    #[error("the node's state is at its limit; drop inputs that it no longer needs")]
    Full,
    #[error("a peer has no room for more messages; drop inputs that it no longer needs")]
    PeerFull,
    #[error(
        "with this, the rules would derive more than the node can hold once a peer falls silent; \
         look for a rule that joins a message with tables which share no variable"
    )]
    Irretractable,
    #[error("its key has another value, `{held}`; give only the key to drop that")]
    OtherValue { held: String },
    #[error("earlier tuples of this write took all the work that one may; give it in another")]
    WriteSpent,
    #[error(
        "with this, an `every` would range over more than {} rows and could never hold; split the job \
         or group",
        crate::MAX_GROUP_ROWS
    )]
    WideGroup,
}

impl Engine {
    pub fn new(program: Arc<Program>, me: NodeId) -> Self {
        Self::with_values(program, me, Values::default())
    }

    pub fn program(&self) -> &Arc<Program> {
        &self.program
    }

    /// Gives an input, or retracts the one with this key. If that changes nothing, there is no event.
    pub fn input(
        &mut self,
        at: Position,
        tuple: Tuple,
        present: bool,
        out: &mut Vec<Event>,
    ) -> Result<(), Refused> {
        let fact = &mut Fact::default();
        if let Some((tuple, place)) = self.admit(tuple, present, Kind::Input, fact)? {
            self.take(at, Event { tuple, present, cause: Cause::Input }, place, fact, out);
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
        let fact = &mut Fact::default();
        let Some((tuple, place)) = self.admit(tuple, present, Kind::Choice, fact)? else {
            return Ok(());
        };
        let (space, words) = (tuple.space(), &mut Vec::new());
        let grounds = if present {
            let best = self.step(at, out).best(space, fact.row(), words);
            best.map(|best| (best.origin.rule, step::support(best.origin.support)))
        } else {
            self.program.writers_of(space).next().map(|rule| (rule.id, Support::new()))
        };
        if self.is_over_budget() {
            return Err(Refused::OverBudget);
        }
        let Some((rule, support)) = grounds else {
            return Err(Refused::Unmet { table: self.program.table_at(space).name.clone() });
        };
        let event = Event { tuple, present, cause: Cause::Choice { rule, support } };
        self.take(at, event, place, fact, out);
        Ok(())
    }

    /// Gives a choice again whose causes were lost. It is then the node's own word, as an input is.
    pub fn keep_choice(
        &mut self,
        at: Position,
        tuple: Tuple,
        out: &mut Vec<Event>,
    ) -> Result<(), Refused> {
        let fact = &mut Fact::default();
        if let Some((tuple, place)) = self.admit(tuple, true, Kind::Choice, fact)? {
            self.take(at, Event { tuple, present: true, cause: Cause::Input }, place, fact, out);
        }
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
        let fact = &mut Fact::default();
        let place =
            self.read(&tuple, present, Kind::Message, fact).filter(|_| !tuple.is_outgoing());
        let event = Event { tuple, present, cause: Cause::Receive { sent_at } };
        match place {
            Some(place) => self.take(at, event, place, fact, out),
            None => out.push(event),
        }
    }

    /// Says that these tuples come next. It changes nothing but how soon their steps are done.
    pub fn expect<'a>(&mut self, tuples: impl Iterator<Item = &'a Tuple>) {
        let (State { store, values, .. }, mut fact) = (&mut self.state, Fact::default());
        for key in tuples.map(Tuple::key) {
            let stem = store
                .rows_for(key)
                .and_then(|rows| rows.shape().read_stem(&key[1..], &mut fact, values));
            if let Some(stem) = stem {
                store.expect(key[0], stem);
            }
        }
        store.prefetch();
    }

    /// Whether the next flush may send anything.
    pub fn has_pending(&self) -> bool {
        !self.marks[SENDS].is_empty()
    }

    /// At least as many as the next flush will send.
    pub fn pending(&self) -> usize {
        self.marks[SENDS].marks.len()
    }

    /// The peers that the next flush may send to, ascending. Changes may still cancel out.
    pub fn pending_peers(&self) -> Vec<NodeId> {
        self.marks[SENDS].peers()
    }

    /// Ends a tick with one send for each key that differs from what was last sent, by peer and then
    /// by key.
    pub fn flush(&mut self, at: Position, out: &mut Vec<Event>) {
        self.step(at, out).drain(SENDS);
        self.restore_flush();
    }

    /// The live tuple under a key.
    pub fn get(&self, key: &[u8]) -> Option<(Position, Tuple)> {
        let (rows, place) = self.state.store.find(key, &self.state.values)?;
        rows.at(place).map(|row| (row.position(), rows.shape().tuple_of(row, &self.state.values)))
    }

    /// The live tuples that match, in key order.
    pub fn select(&self, pattern: &Pattern) -> Vec<(Position, Tuple)> {
        if self.program.table_of(pattern).is_none() {
            return Vec::new();
        }
        self.state.store.select(pattern, &self.state.values)
    }

    /// How many live tuples a table has, without sends.
    pub fn rows_in(&self, table: TableId) -> usize {
        self.program.table(table).map_or(0, |it| self.state.store.space(it.space()).len())
    }

    /// Shows about `most` of those, in no order, and gives where to go on. Begin at 0. A tuple that stands all
    /// the while is shown, unless the rules change or a step is taken back.
    pub fn scan(
        &self,
        table: TableId,
        from: u32,
        most: usize,
        mut each: impl FnMut(Position, Tuple),
    ) -> Option<u32> {
        let (rows, mut shown) = (self.state.store.rows(self.program.table(table)?.space()), 0);
        for bucket in rows.buckets_from(from) {
            if shown >= most {
                return Some(bucket);
            }
            for row in rows.in_bucket(bucket) {
                each(row.position(), rows.shape().tuple_of(row, &self.state.values));
                shown += 1;
            }
        }
        None
    }

    /// Roughly the bytes of memory that the state takes, pending sends included. Cheap.
    pub fn weight(&self) -> usize {
        self.state.store.weight() + self.state.values.weight() + 48 * self.pending()
    }

    pub fn live_keys(&self) -> usize {
        self.state.store.spaces().map(|rows| rows.space.len()).sum()
    }

    fn with_values(program: Arc<Program>, me: NodeId, mut values: Values) -> Self {
        let mut store = Store::new(&program);
        let code = Code::new(&program, &mut store, &mut values);
        let marks = (0..=program.strata.len()).map(|_| Marks::default()).collect();
        let joins = Join::all(&program, &code);
        Self { program, code, state: State::new(me, store, values), marks, joins }
    }

    /// Reads a tuple into `fact`, and finds its key. `None` unless it is valid and of that kind.
    #[inline]
    fn read(&mut self, tuple: &Tuple, present: bool, kind: Kind, fact: &mut Fact) -> Option<Place> {
        self.tidy();
        let rows = self.state.store.rows_for(tuple.key()).filter(|it| it.shape().kind == kind)?;
        rows.shape().read(tuple, present, fact, &mut self.state.values)?;
        Some(rows.place_of(fact.row()))
    }

    /// The tuple as it would be logged, unless it changes nothing.
    fn admit(
        &mut self,
        tuple: Tuple,
        present: bool,
        wanted: Kind,
        fact: &mut Fact,
    ) -> Result<Option<(Tuple, Place)>, Refused> {
        let tuple = if present { tuple } else { tuple.key_only() };
        let Some(place) = self.read(&tuple, present, wanted, fact) else {
            self.program.validate(&tuple, present)?;
            let table = self.program.table_at(tuple.space());
            return Err(Refused::WrongKind { table: table.name.clone(), is: table.kind, wanted });
        };
        let rows = self.state.store.rows(tuple.space());
        let changes = rows.at(place).map_or(present, |held| {
            let values = rows.shape().values_of(fact.row()).iter().copied();
            !present || self.state.values.order_all(values, rows.shape().values_of(held)).is_ne()
        });
        Ok(changes.then_some((tuple, place)))
    }

    /// Runs the step that `event` opens.
    #[inline]
    fn take(
        &mut self,
        at: Position,
        event: Event,
        place: Place,
        fact: &mut Fact,
        out: &mut Vec<Event>,
    ) {
        let mut step = self.step(at, out);
        step.apply(event.tuple.space(), place, fact, event.present, None);
        step.out.push(event);
        step.settle();
    }

    #[inline]
    fn step<'a>(&'a mut self, at: Position, out: &'a mut Vec<Event>) -> Step<'a> {
        let Self { program, code, state, marks, .. } = self;
        Step { program, code, state, marks, out, next: at }
    }

    /// Forgets the long values that nothing holds, if that is due. Only between steps.
    #[inline]
    fn tidy(&mut self) {
        let values = &self.state.values;
        let is_due = values.is_nursery_full() || values.is_sweep_due();
        if is_due && !self.has_pending() && !self.state.undo.is_open() {
            self.sweep();
        }
    }

    #[cold]
    fn sweep(&mut self) {
        let State { store, values, changes, .. } = &mut self.state;
        changes.clear();
        if values.is_nursery_full() {
            store.tenure(values);
        }
        if values.is_sweep_due() {
            values.sweep(|show| {
                let constants = self.code.rules.iter().flat_map(|rule| &rule.constants);
                constants.for_each(|&(_, word)| show(&[word]));
                store.show_values(show)
            });
        }
    }
}

impl Facts for Engine {
    type Error = Infallible;

    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Infallible> {
        Ok(self.select(pattern))
    }
}
