//! Turns steps into records, and records into blocks.

use std::sync::Arc;

use inquest_check::Cluster;
use inquest_log::{Block, Encoded, Entry, Note, Packer, Record};
use inquest_roster::{Position, Signer, Time};
use inquest_rules::{Engine, Event, Refused, TableId};

use super::packing::Packing;
use crate::{Change, Conduct, Scene, Step};

/// Room for more events than this is kept only while flushes need it.
const KEPT_EVENTS: usize = 8_192;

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

    /// Runs a step and logs its events, with the note on the first.
    pub fn run(&mut self, step: &Step, note: Option<Box<Note>>) -> Result<(), Refused> {
        self.run_with(step, note, |_| {})
    }

    /// As `run`, and shows each record as it was logged.
    pub fn run_with(
        &mut self,
        step: &Step,
        mut note: Option<Box<Note>>,
        mut logged: impl FnMut(&Record),
    ) -> Result<(), Refused> {
        let (at, mut events) = (self.position(), std::mem::take(&mut self.events));
        let result = self.conduct.step(scene!(self), &mut self.engine, at, step, &mut events);
        let count = events.len();
        for event in events.drain(..) {
            if self.watched & bit(event.tuple.table()) != 0 && !event.tuple.is_outgoing() {
                let (tuple, present) = (event.tuple.clone(), event.present);
                self.changes.push(Change { position: self.position(), tuple, present });
            }
            let mut record = self.place(Entry::Event { event, note: note.take() });
            self.log(&mut record);
            logged(&record);
        }
        if matches!(step, Step::Flush) {
            events.shrink_to(KEPT_EVENTS.max(3 * count).min(8 * KEPT_EVENTS));
        }
        self.events = events;
        result
    }

    /// Runs a step that the rules cannot refuse.
    pub fn apply(&mut self, step: &Step) {
        let _ = self.run(step, None);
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
