//! Turns steps into records, and records into blocks.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use inquest_check::Cluster;
use inquest_log::notes::Plan;
use inquest_log::{Batch, Block, Encoded, Entry, Note, Packer, Record, ResetReason};
use inquest_roster::{Format, NodeId, Position, Signer, Time};
use inquest_rules::{Budget, Engine, Event, PREFETCHED_KEYS, Refused, TableId};

use super::admission::Spent;
use super::allowance::Allowance;
use super::packing::Packing;
use super::reasons::{Reasons, bytes_of};
use super::room::{Room, Source};
use crate::{Change, Conduct, Scene, Step};

/// Room for more events than this is kept only while flushes need it.
const KEPT_EVENTS: usize = 8_192;
/// A record that is not an event takes at most about this much of a block.
const OTHER_RECORD_BYTES: usize = 160;

pub(super) struct LogWriter {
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
    /// The dates of the last record, and of the last that is not among those.
    last_logged: Time,
    pub last_synced: Time,
    /// Changes to watched tables among the unsynced records.
    pub changes: Vec<Change>,
    step: Position,
    events: Vec<Event>,
    watched: u128,
    pub room: Room,
    /// What peers have said that they have room for.
    pub allowances: BTreeMap<NodeId, Allowance>,
    /// What the open block's records take, by the engine's estimate.
    pub logged_bytes: usize,
    /// The estimate of a snapshot in the block that was closed last.
    closed_state_bytes: usize,
    /// The peer that must be cut off, if the last step has shown one.
    pub offender: Option<NodeId>,
    /// Whether a step that may not be refused has gone past its budget. Nothing more may be saved.
    pub is_overrun: bool,
    /// Whether that came of a change of rules.
    pub has_unfit_rules: bool,
    /// Set by each block that has a snapshot, or tried one.
    pub has_new_snapshot: bool,
    /// Whether the log has an [`Entry::Lost`].
    pub has_admitted_loss: bool,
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

impl LogWriter {
    pub fn new(
        author: super::Identity,
        (engine, reasons): (Engine, Reasons),
        packer: Packer,
        version: u32,
    ) -> Self {
        let super::Identity { cluster, signer, conduct, tuning } = author;
        let packer = match tuning.snapshot_floor {
            Some(records) => packer.with_snapshot_floor(records),
            None => packer,
        };
        let (closed, mut packer) = (packer.head().closed, packer.with_limit(tuning.block_bytes));
        packer.set_supplemented(cluster.rosters().has_format(version, Format::Third));
        packer.set_filed(cluster.rosters().has_format(version, Format::Fifth));
        let nodes = (0..=u16::MAX).map(NodeId).take(cluster.roster().nodes.len());
        let peers: Vec<_> = nodes.filter(|&peer| engine.has_beliefs(peer)).collect();
        let room = Room::new(&tuning, (&engine, reasons), &peers);
        Self {
            cluster,
            signer,
            conduct,
            engine,
            step: packer.next_position(),
            has_admitted_loss: packer.origin() > 0,
            packer: Packing::new(packer, tuning.aside),
            inline_records: tuning.inline_records,
            version,
            time: closed,
            closed,
            unsynced: Encoded::default(),
            last_logged: closed,
            last_synced: closed,
            changes: Vec::new(),
            events: Vec::new(),
            watched: 0,
            room,
            allowances: BTreeMap::new(),
            logged_bytes: 0,
            closed_state_bytes: 0,
            offender: None,
            is_overrun: false,
            has_unfit_rules: false,
            has_new_snapshot: true,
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

    /// Runs an input or a choice and logs its events, with the note on the first. A client's write
    /// has `spent` some of its budget. Any other was taken once before, and may overfill the state.
    pub fn run(
        &mut self,
        step: &Step,
        note: Option<Box<Note>>,
        spent: Option<&mut Spent>,
    ) -> Result<(), Refused> {
        let adds = !matches!(
            step,
            Step::Input { present: false, .. } | Step::Choice { present: false, .. }
        );
        let (may_overfill, mut unspent) = (spent.is_none(), Spent::default());
        let spent = spent.unwrap_or(&mut unspent);
        let mut attempt = self.begin(Some(Source::Application), adds, *spent);
        attempt.may_overfill = may_overfill;
        let (at, mut events) = (self.position(), std::mem::take(&mut self.events));
        let result = self.conduct.step(scene!(self), &mut self.engine, at, step, &mut events);
        let replaced = events.first().and_then(|it| self.room.reasons.count(it, note.as_deref()));
        attempt.has_note = note.is_some();
        if let Err(refused) = self.admit(attempt, &events, spent) {
            replaced.into_iter().for_each(|it| self.room.reasons.take_back(it));
            return Err(refused);
        }
        self.log_events(events, note, |_| {});
        result
    }

    /// Logs a batch and all its effects, or else nothing. A part would be a lie.
    pub fn receive(&mut self, batch: &Batch) -> Result<(), Refused> {
        let source = Some(Source::Peer(batch.commitment.signer));
        let adds = batch.messages.iter().any(|message| message.present);
        let attempt = batch.messages.first().map(|_| self.begin(source, adds, Spent::default()));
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
        attempt.map_or(Ok(()), |attempt| self.admit(attempt, &all, &mut Spent::default()))?;
        self.append(Entry::Batch(Box::new(batch.commitment.clone())));
        self.log_events(all, None, |_| {});
        Ok(())
    }

    /// Logs a reset and all its effects, or else nothing.
    pub fn reset(&mut self, peer: NodeId, reason: ResetReason) -> Result<(), Refused> {
        let attempt = self.begin(None, false, Spent::default());
        let (position, mut events) = (self.position() + 1, std::mem::take(&mut self.events));
        let (scene, step) = (&Scene { position, ..*scene!(self) }, &Step::Reset { peer });
        let _ = self.conduct.step(scene, &mut self.engine, position, step, &mut events);
        self.admit(attempt, &events, &mut Spent::default())?;
        self.room.acquit(peer);
        self.room.recount_beliefs(&self.engine);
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
        self.engine.limit(if is_flush { Budget::UNLIMITED } else { self.budget(false) });
        let stored_bytes = self.engine.stored_bytes();
        let (at, mut events) = (self.position(), std::mem::take(&mut self.events));
        if !self.is_overrun {
            let _ = self.conduct.step(scene!(self), &mut self.engine, at, step, &mut events);
            let grows = !is_flush && self.engine.stored_bytes() > stored_bytes;
            self.is_overrun = self.engine.is_over_budget() || (grows && self.fullness() > 1.0);
        }
        self.engine.limit(Budget::UNLIMITED);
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
        self.count(record);
        self.unsynced.push(record);
        self.last_logged = self.time;
        if self.unsynced.len() == self.inline_records {
            self.packer.send_away();
        }
    }

    /// Notes that the journal or a block has every record.
    pub fn synced(&mut self) {
        self.unsynced.clear();
        self.last_synced = self.last_logged;
    }

    /// Charges the open block with a record.
    pub fn count(&mut self, record: &Record) {
        self.logged_bytes += match &record.entry {
            Entry::Event { event, note } => {
                event.logged_bytes() + note.as_deref().map_or(0, bytes_of)
            }
            _ => OTHER_RECORD_BYTES,
        };
    }

    /// Learns from the block that has just been packed.
    pub fn measure(&mut self, snapshot_bytes: Option<usize>) {
        snapshot_bytes.inspect(|&bytes| self.room.measure(bytes, self.closed_state_bytes));
        self.has_new_snapshot |= snapshot_bytes.is_some();
    }

    fn end_block(&mut self) {
        self.date(self.time);
        self.closed = self.time;
        (self.logged_bytes, self.closed_state_bytes) = (0, self.room.stored_bytes(&self.engine));
        self.room.rescale(&self.engine);
    }

    /// The caller has flushed, and has logged every reset that is due by `self.time`.
    pub fn close(&mut self) -> Block {
        self.end_block();
        self.unsynced.clear();
        let (notes, is_filed) = (self.plan_for_notes(), self.files_blocks());
        let packer = self.packer.here().expect("the caller has taken back the last block");
        packer.set_filed(is_filed);
        packer.set_supplemented(notes.is_some());
        packer.plan_notes(notes);
        let block = packer.close(self.closed, self.signer.incarnation, self.version);
        let snapshot_bytes = packer.snapshot_bytes();
        self.measure(snapshot_bytes);
        block
    }

    /// As `close`, but the block comes later, from [`Packing::take_block`].
    pub fn close_aside(&mut self) {
        self.end_block();
        let (incarnation, notes) = (self.signer.incarnation, self.plan_for_notes());
        self.packer.close_aside(self.closed, incarnation, self.version, notes, self.files_blocks());
    }

    fn files_blocks(&self) -> bool {
        self.cluster.rosters().has_format(self.version, Format::Fifth)
    }

    /// None under a roster format before 3.
    fn plan_for_notes(&self) -> Option<Plan> {
        let plan = self.cluster.plan_for_notes(self.version)?;
        Some(Plan { edit: self.conduct.edits_notes(scene!(self)), ..plan })
    }
}

fn bit(table: TableId) -> u128 {
    1 << (table.0 % 128)
}
