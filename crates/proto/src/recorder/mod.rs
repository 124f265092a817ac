//! Keeps a node's own log: runs the engine, and signs only what is durable.
//!
//! Inputs and batches become records as they arrive. A tick then flushes the pending sends, makes
//! everything durable, and only after that signs, sends and tells the application.
//!
//! Checkers convict a node that breaks any of these, so they hold across pauses and restarts:
//!
//! - Times never decrease, are equal within a step, and lie after the last block's close.
//! - No step is dated after a peer's hold time has run out while beliefs from it stand. A reset is
//!   dated at the expiry, however late the node wakes up.
//! - A block never splits a step or a batch, ends with no send pending, and has one program.
//! - A span lists exactly the log's sends to that peer, and an acknowledgement is true of the log.

mod inbound;
mod outbound;
mod pace;
mod restore;
mod scribe;
#[cfg(test)]
mod tests;
mod writes;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use inquest_check::Cluster;
use inquest_log::{Block, Encoded, Entry, Head, ResetReason};
use inquest_roster::{NodeId, Signer, Time, Timing};

use crate::link::{Receiver, Sender};
use crate::{Conduct, Counters, Invention, NEVER, Output, Status, Step};
use pace::Pace;
pub(crate) use restore::Past;
use scribe::Scribe;
use writes::Writes;

/// The least time between two blocks, when a write waits to be confirmed.
const EARLY_CLOSE_MS: u64 = 40;
/// This many records in memory call for a tick, whatever the pace.
const MAX_TICK_RECORDS: usize = 32_768;
/// Packing a block with more records than this would hold up the tick's messages.
const QUICK_BLOCK_RECORDS: u64 = 4_096;

/// Where a recorder keeps its log. Each call returns once the data is durable.
pub(crate) trait Storage {
    /// One tick's records, to be kept whole or not at all.
    fn journal(&mut self, records: &Encoded) -> io::Result<()>;
    /// The next block, which holds everything in the journal.
    fn block(&mut self, block: Block) -> io::Result<()>;
}

/// Who writes the log, and how.
pub(crate) struct Identity {
    pub cluster: Arc<Cluster>,
    pub signer: Signer,
    pub conduct: Arc<dyn Conduct>,
    pub snapshot_floor: Option<u64>,
}

/// The time, as a recorder needs it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Moment {
    /// For timers.
    pub steady: Time,
    /// The disciplined [clock](crate::clock), for dating records.
    pub clock: Time,
}

pub(crate) struct Recorder {
    scribe: Scribe,
    links: BTreeMap<NodeId, Link>,
    writes: Writes,
    pace: Pace,
    /// No peer's hold time runs out before this log time.
    next_expiry: Time,
    /// When a tick is next wanted. The pace may put it off.
    wanted: Time,
    /// Whether the next tick is too pressing to wait for the pace.
    hurried: bool,
    last_close: Time,
    next_close: Time,
    /// Whether the last tick left its block open so as to send first.
    close_deferred: bool,
    counters: Counters,
}

#[derive(Debug, Default)]
struct Link {
    sender: Sender,
    receiver: Receiver,
    /// The peer's own word on how many peers send to it.
    fan_in: u16,
}

impl Recorder {
    /// When [`Recorder::tick`] is next due, on the steady clock.
    pub fn next_deadline(&self) -> Time {
        if self.hurried || self.scribe.unsynced.len() >= MAX_TICK_RECORDS {
            return Time(0);
        }
        self.next_close.min(self.wanted.max(self.pace.ready_at(self.timing().tick_ms)))
    }

    /// After an error nothing more may be signed in this incarnation: drop the recorder.
    pub fn tick(
        &mut self,
        now: Moment,
        storage: &mut dyn Storage,
        out: &mut Vec<Output>,
    ) -> io::Result<()> {
        self.counters.ticks += 1;
        self.advance(now.clock);
        if self.scribe.version != self.scribe.cluster.roster().version {
            self.close(now, storage)?;
            self.upgrade();
            self.advance(now.clock);
        }
        self.unpark(now, out);
        self.invent(now);
        self.review_sessions(now);
        self.flush(now, false);

        let open_records = self.scribe.position() - self.scribe.packer.head().end;
        let closing = now.steady >= self.next_close;
        self.close_deferred = closing && !self.close_deferred && open_records > QUICK_BLOCK_RECORDS;
        if closing && !self.close_deferred {
            self.close(now, storage)?;
        } else if !self.scribe.unsynced.is_empty() {
            storage.journal(&self.scribe.unsynced)?;
            self.scribe.unsynced.clear();
            self.counters.journal_syncs += 1;
        }

        self.pace.spend(now.steady, self.timing().tick_ms);
        (self.wanted, self.hurried) = (NEVER, false);
        self.send(now, out);
        self.report(now, out);
        self.want_at_log_time(now, self.next_expiry);
        Ok(())
    }

    /// Ends the open block. A starting node closes its first with this, and ticks only once that
    /// is sealed.
    pub fn close(&mut self, now: Moment, storage: &mut dyn Storage) -> io::Result<()> {
        self.advance(now.clock);
        self.flush(now, self.scribe.packer.wants_record(self.scribe.time));
        self.last_close = now.steady;
        self.next_close = now.steady.plus_ms(self.timing().block_ms);
        storage.block(self.scribe.close())
    }

    /// Takes a longer roster chain. The log moves to it at the next tick.
    pub fn set_cluster(&mut self, cluster: Arc<Cluster>) {
        self.scribe.signer.roster_version = cluster.roster().version;
        self.scribe.cluster = cluster;
        // The hold time may have changed.
        (self.next_expiry, self.hurried) = (Time(0), true);
    }

    pub fn head(&self) -> Head {
        self.scribe.packer.head()
    }

    /// Fills in the figures that the recorder knows.
    pub fn describe(&self, status: &mut Status) {
        let head = self.head();
        (status.events, status.blocks) = (head.events, head.blocks);
        (status.time, status.roster_version) = (self.scribe.time, self.scribe.version);
        status.incoming_links = self.fan_in();
        status.unacknowledged = self.links.values().map(|link| link.sender.unacknowledged()).sum();
        status.counters = self.counters;
    }

    fn timing(&self) -> Timing {
        self.scribe.cluster.roster().timing
    }

    fn want(&mut self, steady: Time) {
        self.wanted = self.wanted.min(steady);
    }

    fn want_at_log_time(&mut self, now: Moment, time: Time) {
        self.want(now.steady.plus_ms(time.ms_since(now.clock)));
    }

    /// Moves a log whose block has just closed to the latest roster.
    fn upgrade(&mut self) {
        let cluster = self.scribe.cluster.clone();
        let roster_version = cluster.roster().version;
        self.scribe.version = roster_version;
        self.scribe.date(self.scribe.time);
        self.scribe.append(Entry::Upgrade { roster_version });
        self.scribe.apply(&Step::Upgrade(cluster.latest_program()));
        let excluded = self.links.keys().filter(|&&peer| !cluster.roster().is_active(peer));
        for peer in excluded.copied().collect::<Vec<_>>() {
            self.reset(peer, ResetReason::Excluded);
        }
    }

    fn invent(&mut self, now: Moment) {
        for invention in self.scribe.seam(|conduct, scene, engine| conduct.invent(scene, engine)) {
            match invention {
                Invention::Write { tuple, present } => drop(self.give(&tuple, present, None)),
                Invention::Receive(message) => self.scribe.apply(&Step::Receive(&message)),
                Invention::Batch(batch) => self.log_batch(*batch),
                Invention::Flush => self.flush(now, true),
                Invention::Span { to } => self.force_span(now, to),
            }
        }
    }
}
