//! Runs the engine on what opens each step, and compares the outcome with the log.

use std::sync::Arc;

use inquest_check::{Claim, Lookup, View};
use inquest_log::notes::NotesAudit;
use inquest_log::{Absence, BlockInfo, Entry, Findings, IndexAudit, Opened, Read, Record, Unread};
use inquest_roster::{Position, Time};
use inquest_rules::{Budget, Cause, Engine, Event, Kind, PREFETCHED_KEYS, Program};

use super::Prover;
use super::diagnose::{self, Departure};
use super::links::Links;

/// Undoing a wrong change takes a lookup in the log, which costs as much as thirty true steps. A proven liar
/// gets this many, and so many more with each block. Past that, the replay starts again from a snapshot.
const MAX_UNDONE_KEYS: usize = 4_096;
const UNDONE_KEYS_PER_BLOCK: usize = 128;

/// A node's state as its log tells it, lies included.
pub(super) struct Replay {
    steps: Steps,
    index: IndexAudit,
    notes: NotesAudit,
}

/// Takes records one at a time, so that no block or step is too long for it.
struct Steps {
    engine: Engine,
    /// That of the last block.
    roster_version: u32,
    links: Links,
    max_bytes: usize,
    /// The flush before the current step, if it is in this block.
    last_flush: Option<Position>,
    /// The earliest date that the next step may have.
    earliest: Time,
    open: Option<Step>,
    /// What the engine gives for the open step.
    expected: Vec<Event>,
    /// Its records, from the first that differs from those.
    departed: Vec<Record>,
    /// Roughly the memory that they take.
    departed_bytes: usize,
    /// How many keys a proven liar has lately had undone.
    undone: usize,
    is_astray: bool,
}

struct Step {
    flushes: bool,
    misdated: bool,
    agreed: usize,
    end: Position,
}

impl Replay {
    /// The state at the start of a block: a snapshot, and the records since taken as they are.
    /// The engine and the index may each take `max_bytes`.
    pub fn before(view: &View, block: &BlockInfo, max_bytes: usize) -> Read<Self> {
        let earlier = view.log.block(block.number.saturating_sub(1));
        let roster_version = earlier.as_ref().unwrap_or(block).roster_version;
        let mut steps = Steps {
            engine: Engine::new(program(view, roster_version)?, view.node()),
            roster_version,
            links: Links::default(),
            max_bytes,
            last_flush: None,
            earliest: Time(0),
            open: None,
            expected: Vec::new(),
            departed: Vec::new(),
            departed_bytes: 0,
            undone: 0,
            is_astray: false,
        };
        let start = block.positions.start;
        let index = IndexAudit::resume(&view.log, start, max_bytes, |it| steps.restore(it))?;
        steps.engine.restore_flush();
        Ok(Self { steps, index, notes: NotesAudit::before(&view.log, block.number) })
    }

    pub fn weight(&self) -> usize {
        self.steps.weight() + self.index.weight()
    }

    /// Whether the error was that it could not follow a false step.
    pub fn is_astray(&self) -> bool {
        self.steps.is_astray
    }

    /// After an error the state is of no use.
    pub fn block(&mut self, block: &Opened, prover: &mut Prover) -> Read<()> {
        let (Self { steps, index, notes }, info) = (self, &block.info);
        let program = program(prover.view, info.roster_version)?;
        steps.links.start_block(prover.view, info);
        (steps.last_flush, steps.undone) =
            (None, steps.undone.saturating_sub(UNDONE_KEYS_PER_BLOCK));
        steps.earliest = if info.number == 0 { info.opened } else { info.opened.plus_ms(1) };
        if info.positions.is_empty() {
            steps.adopt_program(&program);
        }
        let Findings { flaw, discrepancy } = index.check(block, |records| {
            notes.take(records);
            steps.take(records, info, &program, prover)
        })?;
        steps.end_step(prover)?;
        steps.roster_version = info.roster_version;
        steps.links.end_block(prover);
        if let Some(probe) = flaw {
            prover.try_claims([Claim::Malformed(Lookup::Page(probe))]);
        }
        if let Some(discrepancy) = discrepancy {
            prover.try_claims(diagnose::index(discrepancy));
        }
        let misnoted = |position| Claim::Misnoted { block: info.number, position };
        let suspects = notes.end_block(block, index, &program).into_iter().map(misnoted);
        // Most suspects are only notes that a checkpoint has rightly dropped.
        if let Some(claim) = prover.first_that_holds(suspects) {
            prover.try_claims([claim]);
        }
        steps.end_block(info, prover)
    }
}

impl Steps {
    fn weight(&self) -> usize {
        self.engine.weight() + self.links.weight() + self.departed_bytes
    }

    fn check_weight(&self) -> Read<()> {
        if self.weight() > self.max_bytes { Err(Unread::TooLarge) } else { Ok(()) }
    }

    fn restore(&mut self, records: &[Record]) -> Read<()> {
        self.engine.expect(records.iter().filter_map(|it| Some(&it.entry.event()?.tuple)));
        for record in records {
            match record.entry.event() {
                Some(event) => self.engine.restore(record.position, event),
                None => self.links.restore(record),
            }
        }
        self.check_weight()
    }

    fn adopt_program(&mut self, program: &Arc<Program>) {
        if !Arc::ptr_eq(program, self.engine.program()) {
            self.engine.restore_program(program.clone());
        }
    }

    fn take(
        &mut self,
        records: &[Record],
        info: &BlockInfo,
        program: &Arc<Program>,
        prover: &mut Prover,
    ) -> Read<()> {
        let is_idle_upgrade = self.open.is_none()
            && logs_idle_upgrade(records)
            && prover.view.cluster.has_same_rules(self.roster_version, info.roster_version);
        for records in records.chunks(2 * PREFETCHED_KEYS) {
            let openers = records.iter().filter(|record| record.entry.opens_step());
            self.engine.expect(openers.filter_map(|record| Some(&record.entry.event()?.tuple)));
            for record in records {
                let is_idle = is_idle_upgrade && self.open.is_none();
                if is_idle || self.open.is_none() && !matches!(record.entry, Entry::Upgrade { .. })
                {
                    self.adopt_program(program);
                }
                if self.open.is_none() || record.entry.opens_step() {
                    self.end_step(prover)?;
                    self.start_step(record, info, (!is_idle).then_some(program), prover)?;
                }
                self.compare(record, prover);
            }
            if self.departed.len() > MAX_UNDONE_KEYS {
                self.check_weight()?;
            }
        }
        self.check_weight()
    }

    /// Without a `program`, the engine has nothing to do.
    fn start_step(
        &mut self,
        opener: &Record,
        info: &BlockInfo,
        program: Option<&Arc<Program>>,
        prover: &mut Prover,
    ) -> Read<()> {
        let (at, time) = (opener.position, opener.time);
        let previous = if at == info.positions.start { info.opened } else { self.earliest };
        let absence = Absence::of(opener);
        let misdated = !(self.earliest..=info.closed).contains(&time)
            || absence.is_some_and(|it| it.since < previous);
        if misdated {
            prover.try_claims([Claim::Misdated { position: at }]);
        }
        self.earliest = time;
        if matches!(opener.entry, Entry::Lost) {
            prover.try_claims([Claim::Lost { position: at }]);
        } else if absence.is_none() {
            self.links.check_holds(time, at, &mut self.engine, prover);
        }
        self.links.step(opener, prover);
        if absence.is_some() {
            self.links.check_holds(time, at, &mut self.engine, prover);
        }

        let (engine, out) = (&mut self.engine, &mut self.expected);
        out.clear();
        let pending = engine.pending();
        engine.limit(Budget::of(self.max_bytes));
        if let Some(program) = program {
            opener.entry.run(engine, (prover.view.node(), program), at, out);
        }
        let (rosters, node) = (prover.view.cluster.rosters(), prover.view.node());
        if opener.entry.event().is_some_and(|it| engine.program().is_kept_choice(it))
            && !rosters.lets_keep_choices(node, info.roster_version, info.origin > 0)
        {
            prover.try_claims([Claim::DoesNotFollow { position: at }]);
        }
        // The engine logs an invalid message too, without effects.
        if let (1, Some(event)) = (out.len(), opener.entry.event())
            && matches!(event.cause, Cause::Receive { .. })
            && !is_message(engine.program(), event)
        {
            out.clear();
        }
        if engine.is_over_budget() {
            return Err(Unread::TooLarge);
        }
        let flushes = matches!(opener.entry, Entry::Flush);
        self.open = Some(Step { flushes, misdated, agreed: 0, end: at });
        // One short record can make a send of every route.
        if engine.pending() > pending + MAX_UNDONE_KEYS { self.check_weight() } else { Ok(()) }
    }

    #[inline]
    fn compare(&mut self, record: &Record, prover: &mut Prover) {
        let Some(step) = &mut self.open else { return };
        step.end = record.position + 1;
        if record.time != self.earliest && !std::mem::replace(&mut step.misdated, true) {
            prover.try_claims([Claim::Misdated { position: record.position }]);
        }
        let Some(event) = record.entry.event() else { return };
        if self.departed.is_empty() && self.expected.get(step.agreed) == Some(event) {
            step.agreed += 1;
        } else if self.departed.len() <= MAX_UNDONE_KEYS || !prover.auditor.has_proven_lie() {
            let Event { tuple, cause, .. } = event;
            self.departed_bytes += size_of::<Record>()
                + tuple.key().len()
                + tuple.value().len()
                + size_of_val(diagnose::support(cause));
            self.departed.push(record.clone());
        }
    }

    #[inline]
    fn end_step(&mut self, prover: &mut Prover) -> Read<()> {
        let Some(Step { flushes, agreed, end, .. }) = self.open.take() else { return Ok(()) };
        let at = end - (agreed + self.departed.len()) as u64;
        if agreed < self.expected.len() || !self.departed.is_empty() {
            let (logged, expected) =
                (&std::mem::take(&mut self.departed), &self.expected[agreed..]);
            prover.try_claims(
                Departure { logged, expected, end, last_flush: self.last_flush }.claims(),
            );
            self.departed_bytes = 0;
            self.adopt(agreed, logged, end, flushes, prover)?;
        }
        if flushes {
            self.last_flush = Some(at - 1);
        }
        Ok(())
    }

    /// A block ends with no send pending, and with no belief past its hold time.
    fn end_block(&mut self, info: &BlockInfo, prover: &mut Prover) -> Read<()> {
        let end = info.positions.end;
        self.expected.clear();
        self.expected.shrink_to(MAX_UNDONE_KEYS);
        if self.engine.has_pending() {
            self.engine.limit(Budget::of(self.max_bytes));
            self.engine.flush(end, &mut self.expected);
            if self.engine.is_over_budget() {
                return Err(Unread::TooLarge);
            }
        }
        if !self.expected.is_empty() {
            let expected = &self.expected;
            prover.try_claims(Departure { logged: &[], expected, end, last_flush: None }.claims());
            self.adopt(0, &[], end, true, prover)?;
        }
        // With a later head, the claim is about the next record, which is later still.
        self.links.check_holds(info.closed, end, &mut self.engine, prover);
        Ok(())
    }

    /// Takes back what the engine did after the first `agreed` events, and goes on from what the
    /// node logged instead.
    fn adopt(
        &mut self,
        agreed: usize,
        logged: &[Record],
        end: Position,
        flushed: bool,
        prover: &Prover,
    ) -> Read<()> {
        self.is_astray = true;
        let wrong = &self.expected[agreed..];
        if prover.auditor.has_proven_lie() {
            self.undone += wrong.len();
            if self.undone.max(logged.len()) > MAX_UNDONE_KEYS {
                return Err(Unread::TooLarge);
            }
        }
        let start = end - logged.len() as u64;
        for event in wrong {
            let key = event.tuple.key();
            match prover.view.standing(key, start)? {
                Some(Record { position, entry: Entry::Event { event, .. }, .. }) => {
                    self.engine.restore(position, &event);
                }
                _ => {
                    let tuple = inquest_rules::Tuple::new(key, &[]);
                    self.engine.restore(start, &Event { tuple, present: false, ..event.clone() });
                }
            }
        }
        for record in logged {
            if let Some(event) = record.entry.event() {
                self.engine.restore(record.position, event);
            }
        }
        if flushed {
            self.engine.restore_flush();
        }
        self.is_astray = false;
        Ok(())
    }
}

/// Whether a block begins with an upgrade and a flush, neither of which has an effect. If the rules are the
/// same, evaluating every key would then leave a true state as it is.
fn logs_idle_upgrade(first: &[Record]) -> bool {
    let [upgrade, flush, rest @ ..] = first else { return false };
    matches!((&upgrade.entry, &flush.entry), (Entry::Upgrade { .. }, Entry::Flush))
        && rest.first().is_none_or(|next| next.entry.opens_step())
}

fn is_message(program: &Program, Event { tuple, present, .. }: &Event) -> bool {
    !tuple.is_outgoing()
        && program.table(tuple.table()).is_some_and(|table| table.kind == Kind::Message)
        && program.validate(tuple, *present).is_ok()
}

fn program(view: &View, version: u32) -> Read<Arc<Program>> {
    view.cluster.program(version).cloned().ok_or(Unread::Unsealed)
}
