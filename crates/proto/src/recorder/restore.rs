//! Rebuilds a recorder from the last snapshot, the blocks after it and the journal.

use std::collections::BTreeMap;

use inquest_log::{Entry, Head, Log, Packer, Read, Record, ResetReason, Unread};
use inquest_roster::{NodeId, Time};
use inquest_rules::Engine;

use super::scribe::Scribe;
use super::{Identity, LIMITS, Link, Moment, Pace, Recorder, Writes};
use crate::Counters;
use crate::link::Sender;

/// What a starting node has of its log.
pub(crate) enum Past<'a> {
    /// Its blocks, perhaps none, and the journal's records after them.
    Kept { log: &'a Log<'a>, journal: Vec<Record> },
    /// The sealed head, of which no copy is left.
    Lost(Head),
}

impl Recorder {
    /// Resets every link. The caller then [closes](Recorder::close) the incarnation's first block.
    pub fn restore(identity: Identity, past: Past, now: Moment) -> Read<Self> {
        let latest = identity.cluster.roster().version;
        let (packer, version) = match &past {
            Past::Lost(head) => (Packer::after_loss(head), latest),
            Past::Kept { log, .. } if log.head().blocks == 0 => (Packer::new(), latest),
            Past::Kept { log, journal } => (Packer::resume(log)?, version_after(log, journal)?),
        };
        let program = identity.cluster.program(version);
        let program =
            program.ok_or(Unread::Malformed("the log is newer than this node's roster"))?;
        let engine = Engine::new(program.clone(), identity.signer.node);
        let mut recorder = Self {
            scribe: Scribe::new(identity, engine, packer, version),
            links: BTreeMap::new(),
            writes: Writes::default(),
            pace: Pace::default(),
            next_expiry: Time(0),
            wanted: Time(0),
            hurried: false,
            last_close: now.steady,
            next_close: now.steady,
            close_deferred: false,
            next_poll: None,
            breath_until: None,
            limits: LIMITS,
            counters: Counters::default(),
        };
        match past {
            Past::Kept { log, journal } => recorder.replay(log, &journal)?,
            Past::Lost(_) => {
                recorder.scribe.date(now.clock);
                recorder.scribe.append(Entry::Lost);
            }
        }
        recorder.advance(now.clock);
        for peer in recorder.links.keys().copied().collect::<Vec<_>>() {
            recorder.reset(peer, ResetReason::Restarted);
        }
        Ok(recorder)
    }

    fn replay(&mut self, log: &Log, journal: &[Record]) -> Read<()> {
        if log.head().blocks > 0 {
            let snapshot = log.snapshot_before(log.head().end)?;
            for record in snapshot.records.chain(log.records(snapshot.end..log.head().end)) {
                self.recall(&record?);
            }
        }
        for record in journal {
            if record.position != self.scribe.position() {
                return Err(Unread::Malformed("the journal does not continue the log"));
            }
            self.recall(record);
            self.scribe.packer.push(record, self.scribe.conduct.indexed(record));
            self.scribe.date(record.time);
        }
        self.scribe.engine.restore_flush();
        Ok(())
    }

    fn recall(&mut self, record: &Record) {
        match &record.entry {
            Entry::Event { event, .. } => self.scribe.engine.restore(record.position, event),
            Entry::Batch(commitment) => self.link(commitment.signer).receiver.hold(commitment),
            Entry::Reset { peer, .. } => self.link(*peer).receiver.reset(),
            Entry::Open { peer } => self.link(*peer).sender = Sender::knocking(),
            Entry::Flush => self.scribe.engine.restore_flush(),
            Entry::Ack(_) | Entry::Upgrade { .. } | Entry::Lost => {}
        }
    }

    fn link(&mut self, peer: NodeId) -> &mut Link {
        self.links.entry(peer).or_default()
    }
}

/// The roster version of the block that the journal's records belong to.
fn version_after(log: &Log, journal: &[Record]) -> Read<u32> {
    match journal.first().map(|record| &record.entry) {
        Some(Entry::Upgrade { roster_version }) => Ok(*roster_version),
        _ => Ok(log.block(log.head().blocks - 1)?.roster_version),
    }
}
