//! Runs the engine on what opens each step, and compares the outcome with the log.

use std::sync::Arc;

use inquest_check::{Claim, Lookup, View};
use inquest_log::{BlockInfo, Entry, IndexAudit, Opened, Read, Record, Unread};
use inquest_roster::Position;
use inquest_rules::{Cause, Engine, Event, Kind, PREFETCHED_KEYS, Program};

use super::Court;
use super::diagnose::{self, Departure};
use super::links::Links;

/// A step that changes more keys than this wrongly is not undone key by key: the replay starts
/// again from a snapshot.
const MAX_UNDONE_KEYS: usize = 4_096;

/// A node's state as its log tells it, lies included.
pub(super) struct Replay {
    engine: Engine,
    links: Links,
    index: IndexAudit,
    /// The flush before the current step, if it is in this block.
    last_flush: Option<Position>,
    expected: Vec<Event>,
}

impl Replay {
    /// The state at the start of a block: a snapshot, and the records since taken as they are.
    pub fn before(view: &View, block: &BlockInfo) -> Read<Self> {
        let start = block.positions.start;
        let earlier = view.log.block(block.number.saturating_sub(1));
        let program = program(view, earlier.as_ref().unwrap_or(block).roster_version)?;
        let mut replay = Self {
            engine: Engine::new(program, view.node()),
            links: Links::default(),
            index: IndexAudit::resume(&view.log, block.number)?,
            last_flush: None,
            expected: Vec::new(),
        };
        let snapshot = view.log.snapshot_before(start)?;
        for record in snapshot.records.chain(view.log.records(snapshot.end.min(start)..start)) {
            let record = record?;
            match record.entry.event() {
                Some(event) => replay.engine.restore(record.position, event),
                None => replay.links.restore(&record),
            }
        }
        replay.engine.restore_flush();
        Ok(replay)
    }

    /// After an error the state is of no use.
    pub fn block(&mut self, block: &Opened, court: &mut Court) -> Read<()> {
        let Opened { info, records, .. } = block;
        let program = program(court.view, info.roster_version)?;
        let upgrades = matches!(records.first(), Some(Record { entry: Entry::Upgrade { .. }, .. }));
        if !upgrades && !Arc::ptr_eq(&program, self.engine.program()) {
            self.engine.restore_program(program.clone());
        }
        self.links.start_block(court.view, block);
        self.last_flush = None;
        let mut earliest = if info.number == 0 { info.opened } else { info.opened.plus_ms(1) };
        let mut expected_until = 0;
        for step in records.chunk_by(|_, next| !next.entry.opens_step()) {
            let (position, time) = (step[0].position, step[0].time);
            if position >= expected_until && step[0].entry.event().is_some() {
                let coming = records[(position - info.positions.start) as usize..].iter();
                let openers = coming.take(2 * PREFETCHED_KEYS).filter(|it| it.entry.opens_step());
                self.engine.expect(openers.filter_map(|it| Some(&it.entry.event()?.tuple)));
                expected_until = position.saturating_add(2 * PREFETCHED_KEYS as u64);
            }
            let misdated = match (earliest..=info.closed).contains(&time) {
                true => step.iter().find(|record| record.time != time),
                false => Some(&step[0]),
            };
            if let Some(&Record { position, .. }) = misdated {
                court.hear([Claim::Misdated { position }]);
            }
            earliest = time;
            if step[0].entry != Entry::Lost {
                self.links.check_holds(time, position, &mut self.engine, court);
            }
            self.links.step(&step[0], court);
            self.step(step, &program, court)?;
        }
        self.links.end_batch(court);
        if let Some(probe) = self.index.flaw(block) {
            court.hear([Claim::Malformed(Lookup::Page(probe))]);
        }
        if let Some(discrepancy) = self.index.check(block) {
            court.hear(diagnose::index(discrepancy));
        }
        self.end_block(info, court)
    }

    fn step(&mut self, step: &[Record], program: &Arc<Program>, court: &mut Court) -> Read<()> {
        let (opener, at) = (&step[0], step[0].position);
        let (engine, out) = (&mut self.engine, &mut self.expected);
        out.clear();
        match &opener.entry {
            Entry::Event { event, .. } => run(engine, at, event, out),
            Entry::Reset { peer, .. } => engine.reset(at + 1, *peer, at, out),
            Entry::Open { peer } => engine.reopen(*peer, at),
            Entry::Flush => engine.flush(at + 1, out),
            Entry::Upgrade { .. } => engine.upgrade(at + 1, program.clone(), at, out),
            Entry::Lost => *engine = Engine::new(program.clone(), court.view.node()),
            Entry::Batch(_) | Entry::Ack(_) => {}
        }
        let logged = if opener.entry.event().is_some() { step } else { &step[1..] };
        let agrees = |(record, event): (&Record, &Event)| record.entry.event() == Some(event);
        let agreed = logged.iter().zip(&*out).take_while(|&pair| agrees(pair)).count();
        let flushes = opener.entry == Entry::Flush;
        if agreed < logged.len().max(out.len()) {
            let (logged, end) = (&logged[agreed..], at + step.len() as u64);
            let expected = &self.expected[agreed..];
            court.hear(Departure { logged, expected, end, last_flush: self.last_flush }.claims());
            self.adopt(agreed, logged, end, flushes, court.view)?;
        }
        if flushes {
            self.last_flush = Some(at);
        }
        Ok(())
    }

    /// A block ends with no send pending, and with no belief past its hold time.
    fn end_block(&mut self, info: &BlockInfo, court: &mut Court) -> Read<()> {
        let end = info.positions.end;
        self.expected.clear();
        self.expected.shrink_to(MAX_UNDONE_KEYS);
        if self.engine.has_pending() {
            self.engine.flush(end, &mut self.expected);
        }
        if !self.expected.is_empty() {
            let expected = &self.expected;
            court.hear(Departure { logged: &[], expected, end, last_flush: None }.claims());
            self.adopt(0, &[], end, true, court.view)?;
        }
        // With a later head, the claim is about the next record, which is later still.
        self.links.check_holds(info.closed, end, &mut self.engine, court);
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
        view: &View,
    ) -> Read<()> {
        let wrong = &self.expected[agreed..];
        if wrong.len() > MAX_UNDONE_KEYS {
            return Err(Unread::TooLarge);
        }
        let start = end - logged.len() as u64;
        for event in wrong {
            let key = event.tuple.key();
            match view.standing(key, start)? {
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
        Ok(())
    }
}

/// Runs the step that `event` opens. One that the engine refuses has no events.
fn run(engine: &mut Engine, at: Position, event: &Event, out: &mut Vec<Event>) {
    let (tuple, present) = (event.tuple.clone(), event.present);
    match event.cause {
        Cause::Input => drop(engine.input(at, tuple, present, out)),
        Cause::Choice { .. } => drop(engine.choose(at, tuple, present, out)),
        Cause::Receive { sent_at } => {
            engine.receive(at, tuple, present, sent_at, out);
            // The engine logs an invalid message too, without effects.
            if out.len() == 1 && !is_message(engine.program(), event) {
                out.clear();
            }
        }
        _ => {}
    }
}

fn is_message(program: &Program, Event { tuple, present, .. }: &Event) -> bool {
    !tuple.is_outgoing()
        && program.table(tuple.table()).is_some_and(|table| table.kind == Kind::Message)
        && program.validate(tuple, *present).is_ok()
}

fn program(view: &View, version: u32) -> Read<Arc<Program>> {
    view.cluster.program(version).cloned().ok_or(Unread::Unsealed)
}
