//! Rebuilds a recorder from the last snapshot, the blocks after it and the journal.

use std::collections::BTreeMap;
use std::mem::replace;
use std::sync::mpsc::{Receiver, channel};

use inquest_check::{LostSpan, View};
use inquest_log::{Absence, Absences, Entry, Head, Log, Packer, Read, Record, Unchanged, Unread};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Engine, PREFETCHED_KEYS, Tuple};

use super::packing::Aside;
use super::reasons::Reasons;
use super::resume::RecentPast;
use super::scribe::LogWriter;
use super::writes::given;
use super::{CatchUp, Identity, Limits, Link, Moment, Recorder, TickLimit, Writes};
use crate::auditor::inheritance;
use crate::link::Sender;
use crate::{Author, Counters};

/// What a starting node has of its log.
pub(crate) enum Past<'a> {
    /// Its blocks, perhaps none, and the journal's records after them.
    Kept { log: &'a Log<'a>, journal: Vec<Record> },
    /// The same, but confirmed writes may have followed, and an operator has accepted their loss.
    /// The log admits it, and the inputs that are known are given again in the operator's name.
    Cut { log: &'a Log<'a>, journal: Vec<Record>, operator: Author },
    /// The sealed log, which lacks a block since its last snapshot, and the inputs in the others.
    Holed { log: &'a Log<'a>, remnants: Vec<Tuple>, operator: Author },
    /// The sealed head, of which not even the root page is left, and the inputs that could still be read.
    Lost { head: Head, remnants: Vec<Tuple>, operator: Author },
}

/// What is rebuilt from the records, besides the index.
struct State {
    engine: Engine,
    reasons: Reasons,
    links: BTreeMap<NodeId, Link>,
    absences: Absences,
    /// The last session to each peer.
    opened: BTreeMap<NodeId, Position>,
    /// See [`Unchanged::owed_since`].
    owed_since: Option<Position>,
}

/// Rebuilds the state [aside](Aside), a batch behind the reading and indexing.
struct Relay {
    aside: Aside,
    back: Receiver<State>,
    batch: Vec<Record>,
}

const BATCH_RECORDS: usize = 1 << 15;

impl Recorder {
    /// Resumes or resets every link. The caller then [closes](Recorder::close) the incarnation's first block.
    ///
    /// Also gives the span of a loss, which the caller must admit in the seal. As a rule the log admits
    /// it too. But a choice that has outlived its causes would lose them, so a node that has one keeps its
    /// state if it can. So does one whose inputs do not fit in one block.
    pub fn restore(identity: Identity, past: Past, now: Moment) -> Read<(Self, Option<LostSpan>)> {
        let (past, is_false) = past.vetted(&identity)?;
        let intact = match &past {
            Past::Cut { log, journal, .. } if !is_false => Some((*log, journal.clone())),
            _ => None,
        };
        let span = |from, head: &Head| LostSpan { from, until: now.clock.max(head.closed) };
        let lost = match &past {
            Past::Kept { .. } => None,
            Past::Cut { log, .. } | Past::Holed { log, .. } => {
                Some(span(log.head().closed, log.head()))
            }
            Past::Lost { head, .. } => Some(span(Time(0), head)),
        };
        let (recorder, refused) = Self::rebuild(identity.clone(), (past, is_false), now)?;
        if let Some((log, journal)) =
            intact.filter(|_| !refused.is_empty() || recorder.has_remnants())
        {
            let (kept, _) =
                Self::rebuild(identity.clone(), (Past::Kept { log, journal }, false), now)?;
            if !kept.is_halted() {
                return Ok((kept, lost));
            }
        }
        for choice in
            refused.into_iter().filter(|it| recorder.scribe.engine.get(it.key()).is_none())
        {
            let choice = identity.cluster.latest_program().show(&choice, identity.cluster.roster());
            tracing::warn!(
                "no input allows {choice} any more; it returns once the rules do, unless a client \
                 writes its key"
            );
        }
        Ok((recorder, lost))
    }

    /// Also gives the choices that the rules did not allow again after a loss.
    fn rebuild(
        identity: Identity,
        (past, is_false): (Past, bool),
        now: Moment,
    ) -> Read<(Self, Vec<Tuple>)> {
        let latest = identity.cluster.roster().version;
        let version = match &past {
            Past::Cut { log, .. } => version_after(log, &[])?,
            Past::Kept { log, journal } if log.head().blocks > 0 => version_after(log, journal)?,
            _ => latest,
        };
        let mut state = State::empty(&identity, version)?;
        let packer = match &past {
            Past::Lost { head, .. } => Packer::after_loss(head),
            Past::Holed { log, .. } => Packer::after_hole(log)?,
            Past::Kept { log, .. } if log.head().blocks == 0 => Packer::new(),
            Past::Kept { log, .. } | Past::Cut { log, .. } => {
                let mut relay = Relay::new(state, identity.tuning.aside);
                let mut packer = Packer::resume_with(log, |record| relay.push(record))?;
                if is_inherited(log, &identity)? {
                    packer.disown_notes();
                }
                assert_eq!(packer.head(), *log.head(), "the packer goes on from the stored head");
                state = relay.finish().ok_or(Unread::Malformed("the log cannot be replayed"))?;
                packer
            }
        };
        let owed_since = state.owed_since;
        if let Past::Kept { journal, .. } = &past {
            state.recall_all(journal);
            state.engine.restore_flush();
        }
        let mut inputs = Vec::new();
        if let Past::Cut { journal, .. } = &past {
            let is_same_program = |it: &Record| !matches!(it.entry, Entry::Upgrade { .. });
            state.recall_all(if journal.iter().all(is_same_program) { journal } else { &[] });
            inputs = given(&mut state.engine);
            state = State::empty(&identity, version)?;
        }
        let timing = identity.cluster.roster().timing;
        let recent = match &past {
            Past::Kept { log, journal } => {
                // Peers got their last heartbeats at the pace of the log's own version.
                let own_ms = identity.cluster.rules(version).map_or(0, |(_, own)| own.hold_ms);
                RecentPast::read(log, journal, now.clock, timing.hold_ms.max(own_ms))
            }
            _ => None,
        };
        let mut recorder = Self {
            scribe: LogWriter::new(identity, (state.engine, state.reasons), packer, version),
            links: state.links,
            writes: Writes::default(),
            tick_limit: TickLimit::default(),
            backlog: Default::default(),
            catch_up: CatchUp::at_start(now.steady, &timing),
            absences: state.absences,
            running_since: Time(0),
            full_disk: Default::default(),
            timeline: Default::default(),
            is_resuming: false,
            left_at: None,
            next_expiry: Time(0),
            wanted: Time(0),
            hurried: false,
            last_close: now.steady,
            next_close: now.steady,
            close_deferred: false,
            next_poll: None,
            breath_until: None,
            halt: None,
            latest_signed: Time(0),
            next_allowance: Time(0),
            limits: Limits::default(),
            counters: Counters::default(),
        };
        let refused = match past {
            Past::Kept { log, journal } => {
                recorder.repack(&journal)?;
                recorder.recall_owed(state.owed_since);
                if let Err(unread) = recorder.recall_ended_sessions(log) {
                    tracing::debug!("cannot look up the latest resets: {unread}");
                }
                Vec::new()
            }
            Past::Cut { operator, journal, .. } => {
                recorder.recall_owed(owed_since);
                let refused = recorder.admit_loss(now, inputs, (operator, is_false));
                recorder.carry_owed(&journal);
                refused
            }
            Past::Holed { remnants, operator, .. } | Past::Lost { remnants, operator, .. } => {
                recorder.admit_loss(now, remnants, (operator, false))
            }
        };
        assert!(recorder.scribe.time >= recorder.head().closed, "log time never goes back");
        recorder.running_since = recorder.scribe.time;
        // Nothing goes on until this block is closed, so packing it aside would only add work.
        let inline_records = replace(&mut recorder.scribe.inline_records, usize::MAX);
        recorder.resume_links(now, &state.opened, recent);
        recorder.scribe.inline_records = inline_records;
        Ok((recorder, refused))
    }

    fn repack(&mut self, journal: &[Record]) -> Read<()> {
        for record in journal {
            if record.position != self.scribe.position() {
                return Err(Unread::Malformed("the journal does not continue the log"));
            }
            self.scribe.packer.push(record, self.scribe.conduct.indexed(record));
            self.scribe.count(record);
            self.scribe.date(record.time);
        }
        Ok(())
    }
}

impl Past<'_> {
    /// Says whether the node is readmitted to a false state. It then goes on from its inputs alone.
    fn vetted(self, identity: &Identity) -> Read<(Self, bool)> {
        let (Self::Kept { log, .. } | Self::Cut { log, .. }) = self else {
            return Ok((self, false));
        };
        if !is_inherited(log, identity)? {
            return Ok((self, false));
        }
        let head = identity.signer.sign(*log.head());
        let Some(flaw) = inheritance::flaw(&View::new(&identity.cluster, &head, log.pages))? else {
            return Ok((self, false));
        };
        let why = format!("the log was false at the quarantine: {flaw}");
        tracing::warn!("the node starts from its inputs, since {why}");
        let operator = Author { who: "readmission".into(), why };
        Ok(match self {
            Self::Kept { log, journal } => (Self::Cut { log, journal, operator }, true),
            cut => (cut, true),
        })
    }
}

impl State {
    fn empty(identity: &Identity, version: u32) -> Read<Self> {
        let program = identity.cluster.program(version);
        let program =
            program.ok_or(Unread::Malformed("the log is newer than this node's roster"))?;
        let engine = Engine::new(program.clone(), identity.signer.node);
        let (reasons, links, absences, opened) = Default::default();
        Ok(Self { engine, reasons, links, absences, opened, owed_since: None })
    }

    fn recall_all(&mut self, records: &[Record]) {
        for few in records.chunks(PREFETCHED_KEYS) {
            self.engine.expect(few.iter().filter_map(|it| Some(&it.entry.event()?.tuple)));
            few.iter().for_each(|record| self.recall(record));
        }
    }

    fn recall(&mut self, record: &Record) {
        match &record.entry {
            Entry::Event { event, note } => {
                self.reasons.count(event, note.as_deref());
                self.engine.restore(record.position, event)
            }
            Entry::Batch(commitment) => self.link(commitment.signer).receiver.hold(commitment),
            Entry::Reset { peer, .. } => self.link(*peer).receiver.reset(),
            Entry::Open { peer } => {
                self.link(*peer).sender = Sender::knocking();
                self.opened.insert(*peer, record.position);
            }
            Entry::Flush => self.engine.restore_flush(),
            Entry::Ack(_) => {
                self.owed_since = Unchanged::owed_since(&record.entry).unwrap_or(self.owed_since)
            }
            &Entry::Away { since } => {
                self.absences = self.absences.and(Absence { since, until: record.time })
            }
            Entry::Upgrade { .. } | Entry::Lost => {}
        }
    }

    fn link(&mut self, peer: NodeId) -> &mut Link {
        self.links.entry(peer).or_default()
    }
}

impl Relay {
    fn new(state: State, aside: Aside) -> Self {
        let (done, back) = channel();
        let _ = done.send(state);
        Self { aside, back, batch: Vec::new() }
    }

    fn push(&mut self, record: Record) {
        self.batch.push(record);
        if self.batch.len() == BATCH_RECORDS {
            let batch = replace(&mut self.batch, Vec::with_capacity(BATCH_RECORDS));
            let Ok(mut state) = self.back.recv() else { return };
            let done;
            (done, self.back) = channel();
            (self.aside)(Box::new(move || {
                state.recall_all(&batch);
                let _ = done.send(state);
            }));
        }
    }

    /// None if a job has failed.
    fn finish(self) -> Option<State> {
        let mut state = self.back.recv().ok()?;
        state.recall_all(&self.batch);
        Some(state)
    }
}

/// The roster version of the block that the journal's records belong to.
fn version_after(log: &Log, journal: &[Record]) -> Read<u32> {
    match journal.first().map(|record| &record.entry) {
        Some(Entry::Upgrade { roster_version }) => Ok(*roster_version),
        _ => Ok(log.block(log.head().blocks - 1)?.roster_version),
    }
}

/// Whether the node has been quarantined since the log's last block, so that a liar may have written that.
fn is_inherited(log: &Log, Identity { cluster, signer, .. }: &Identity) -> Read<bool> {
    let latest = cluster.roster().version;
    Ok(log.head().end > 0
        && cluster.rosters().readmits(signer.node, version_after(log, &[])?, latest))
}
