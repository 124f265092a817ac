//! Turns steps into records, and records into blocks.

use std::io;
use std::sync::Arc;

use inquest_check::Cluster;
use inquest_log::{Batch, Block, Encoded, Entry, Note, Packer, Record, ResetReason};
use inquest_roster::{NodeId, Position, Signer, Time};
use inquest_rules::{Engine, Event, PREFETCHED_KEYS, Refused, TableId};

use super::packing::Packing;
use crate::{Change, Conduct, Scene, Step};

/// Room for more events than this is kept only while flushes need it.
const KEPT_EVENTS: usize = 8_192;
/// The most that one input or one batch may take: about 8 million events, or a few seconds.
const MAX_STEP_BYTES: usize = 1 << 31;
/// The same for a step that only takes something back, or that the node may not refuse.
const MAX_NEEDED_STEP_BYTES: usize = MAX_STEP_BYTES.saturating_mul(4);

pub(super) struct Scribe {
    pub cluster: Arc<Cluster>,
    pub signer: Signer,
    pub conduct: Arc<dyn Conduct>,
    pub engine: Engine,
    pub packer: Packing,
    pub inline_records: usize,
    /// The roster version of the open block, whose program the engine runs.
    pub version: u32,
    /// The date of the next step. It never decreases.
    pub time: Time,
    pub closed: Time,
    /// The records that neither the journal nor a block holds yet.
    pub unsynced: Encoded,
    /// Changes to watched tables among those records.
    pub changes: Vec<Change>,
    step: Position,
    events: Vec<Event>,
    watched: u128,
    /// See [`Tuning::state_bytes`](super::Tuning::state_bytes).
    pub state_bytes: usize,
    /// Whether a step that may not be refused has gone past its budget. Nothing more may be saved.
    pub is_overrun: bool,
}

/// Borrows only the fields that a scene needs, so that the engine can be lent beside it.
macro_rules! scene {
    ($scribe:expr) => {
        &Scene {
            cluster: &$scribe.cluster,
            signer: &$scribe.signer,
            time: $scribe.time,
            closed: $scribe.closed,
            position: $scribe.packer.next_position(),
        }
    };
}

impl Scribe {
    pub fn new(author: super::Identity, engine: Engine, packer: Packer, version: u32) -> Self {
        let super::Identity { cluster, signer, conduct, tuning } = author;
        let packer = match tuning.snapshot_floor {
            Some(records) => packer.with_snapshot_floor(records),
            None => packer,
        };
        let closed = packer.head().closed;
        Self {
            cluster,
            signer,
            conduct,
            engine,
            step: packer.next_position(),
            packer: Packing::new(packer, tuning.aside),
            inline_records: tuning.inline_records,
            version,
            time: closed,
            closed,
            unsynced: Encoded::default(),
            changes: Vec::new(),
            events: Vec::new(),
            watched: 0,
            state_bytes: tuning.state_bytes,
            is_overrun: false,
        }
    }

    pub fn position(&self) -> Position {
        self.packer.next_position()
    }

    /// About how many records the next tick has to make durable.
    pub fn owed(&self) -> usize {
        self.unsynced.len() + self.engine.pending()
    }

    /// Dates the next steps at `time`, or as soon after it as the log allows.
    pub fn date(&mut self, time: Time) {
        self.time = self.time.max(time).max(self.closed.plus_ms(1));
    }

    pub fn watch(&mut self, table: TableId) {
        self.watched |= bit(table);
    }

    /// Lets the conduct see or change something.
    pub fn seam<T>(&mut self, call: impl FnOnce(&dyn Conduct, &Scene, &mut Engine) -> T) -> T {
        call(&*self.conduct, scene!(self), &mut self.engine)
    }

    /// Runs an input or a choice and logs its events, with the note on the first.
    pub fn run(&mut self, step: &Step, note: Option<Box<Note>>) -> Result<(), Refused> {
        let adds =
            matches!(step, Step::Input { present: true, .. } | Step::Choice { present: true, .. });
        self.engine.begin(self.budget(adds));
        let (at, mut events) = (self.position(), std::mem::take(&mut self.events));
        let result = self.conduct.step(scene!(self), &mut self.engine, at, step, &mut events);
        self.end_attempt()?;
        self.log_events(events, note, |_| {});
        result
    }

    /// Logs a batch and all its effects, or else nothing. A part would be a lie.
    pub fn receive(&mut self, batch: &Batch) -> Result<(), Refused> {
        if !batch.messages.is_empty() {
            self.engine.begin(self.budget(batch.messages.iter().any(|message| message.present)));
        }
        let (mut all, mut events) = (std::mem::take(&mut self.events), Vec::new());
        for messages in batch.messages.chunks(PREFETCHED_KEYS) {
            self.engine.expect(messages.iter().map(|message| &message.tuple));
            for step in messages.iter().map(Step::Receive) {
                let position = self.position() + 1 + all.len() as u64;
                let scene = &Scene { position, ..*scene!(self) };
                let _ = self.conduct.step(scene, &mut self.engine, position, &step, &mut events);
                all.append(&mut events);
            }
        }
        self.end_attempt()?;
        self.append(Entry::Batch(Box::new(batch.commitment.clone())));
        self.log_events(all, None, |_| {});
        Ok(())
    }

    /// Logs a reset and all its effects, or else nothing.
    pub fn reset(&mut self, peer: NodeId, reason: ResetReason) -> Result<(), Refused> {
        self.engine.begin(self.budget(false));
        let (position, mut events) = (self.position() + 1, std::mem::take(&mut self.events));
        let (scene, step) = (&Scene { position, ..*scene!(self) }, &Step::Reset { peer });
        let _ = self.conduct.step(scene, &mut self.engine, position, step, &mut events);
        self.end_attempt()?;
        self.append(Entry::Reset { peer, reason });
        self.log_events(events, None, |_| {});
        Ok(())
    }

    /// Runs a step that may not be refused.
    pub fn apply(&mut self, step: &Step) {
        self.apply_with(step, |_| {});
    }

    /// As `apply`, and shows each record as it was logged.
    pub fn apply_with(&mut self, step: &Step, logged: impl FnMut(&Record)) {
        // A flush gives no more than the steps before it have paid for.
        let is_flush = matches!(step, Step::Flush);
        self.engine.limit(if is_flush { usize::MAX } else { self.budget(false) });
        let (at, mut events) = (self.position(), std::mem::take(&mut self.events));
        if !self.is_overrun {
            let _ = self.conduct.step(scene!(self), &mut self.engine, at, step, &mut events);
            self.is_overrun = self.engine.is_over_budget();
        }
        self.engine.limit(usize::MAX);
        let count = events.len();
        if !self.is_overrun {
            self.log_events(events, None, logged);
        }
        if is_flush {
            self.events.shrink_to(KEPT_EVENTS.max(3 * count).min(8 * KEPT_EVENTS));
        }
    }

    /// Fails if the records that are not durable yet must never be.
    pub fn check(&self) -> io::Result<()> {
        let text = "the rules derive more from a reset or an upgrade than the node can hold";
        if self.is_overrun { Err(io::Error::new(io::ErrorKind::OutOfMemory, text)) } else { Ok(()) }
    }

    fn budget(&self, adds: bool) -> usize {
        match adds {
            _ if self.is_overrun => 0,
            true => MAX_STEP_BYTES.min(self.state_bytes.saturating_sub(self.engine.weight())),
            false => MAX_NEEDED_STEP_BYTES.min(self.state_bytes),
        }
    }

    fn end_attempt(&mut self) -> Result<(), Refused> {
        if self.engine.is_over_budget() {
            self.engine.roll_back();
            return Err(Refused::OverBudget);
        }
        self.engine.commit();
        Ok(())
    }

    fn log_events(
        &mut self,
        mut events: Vec<Event>,
        mut note: Option<Box<Note>>,
        mut logged: impl FnMut(&Record),
    ) {
        for event in events.drain(..) {
            if self.watched & bit(event.tuple.table()) != 0 && !event.tuple.is_outgoing() {
                let (tuple, present) = (event.tuple.clone(), event.present);
                self.changes.push(Change { position: self.position(), tuple, present });
            }
            let mut record = self.place(Entry::Event { event, note: note.take() });
            self.log(&mut record);
            logged(&record);
        }
        self.events = events;
    }

    pub fn append(&mut self, entry: Entry) -> Position {
        let (position, mut record) = (self.position(), self.place(entry));
        self.log(&mut record);
        position
    }

    #[inline]
    fn place(&mut self, entry: Entry) -> Record {
        let position = self.position();
        if entry.opens_step() {
            self.step = position;
        }
        Record { position, time: self.time, step: self.step, entry }
    }

    fn log(&mut self, record: &mut Record) {
        assert!(record.time > self.closed, "a record is dated after the last block");
        self.conduct.record(scene!(self), record);
        let indexed = self.conduct.indexes(scene!(self), record);
        self.packer.push(record, indexed);
        self.unsynced.push(record);
        if self.unsynced.len() == self.inline_records {
            self.packer.send_away();
        }
    }

    /// The caller has flushed, and has logged every reset that is due by `self.time`.
    pub fn close(&mut self) -> Block {
        self.date(self.time);
        self.closed = self.time;
        self.unsynced.clear();
        let packer = self.packer.here().expect("the caller has taken back the last block");
        packer.close(self.closed, self.signer.incarnation, self.version)
    }

    /// As `close`, but the block comes later, from [`Packing::take_block`].
    pub fn close_aside(&mut self) {
        self.date(self.time);
        self.closed = self.time;
        self.packer.close_aside(self.closed, self.signer.incarnation, self.version);
    }
}

fn bit(table: TableId) -> u128 {
    1 << (table.0 % 128)
}
