//! Keeps a node's own log: runs the engine, and signs only what is durable.
//!
//! Inputs and batches become records as they arrive. A tick then flushes the pending sends, makes
//! everything durable, and only after that signs, sends and tells the application.
//!
//! Checkers convict a node that breaks any of these, so they hold across pauses and restarts:
//!
//! - Times never decrease, are equal within a step, and lie after the last block's close.
//! - No step is dated after a peer's hold time has run out while beliefs from it stand, unless the
//!   log says that the node was [away]. No commitment is dated deep inside such an absence.
//! - A block never splits a step or a batch, ends with no send pending, and has one program.
//! - A span lists exactly the log's sends to that peer, and an acknowledgement is true of the log.

mod admission;
mod allowance;
mod away;
mod backlog;
mod catch_up;
mod ended;
mod full_disk;
mod inbound;
mod leaving;
mod outbound;
mod packing;
mod rate_limit;
mod reasons;
mod renewals;
mod restore;
mod resume;
mod room;
mod scribe;
mod shedding;
#[cfg(test)]
mod tests;
mod writes;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use inquest_check::Cluster;
use inquest_log::{Absences, Block, Encoded, Entry, Head, MAX_PACKED_BYTES, ResetReason};
use inquest_roster::{NodeId, Signer, Time, Timing};

use crate::link::{Receiver, Sender};
use crate::{Conduct, Counters, Invention, NEVER, Output, Phase, Status, Step};
use backlog::Backlog;
use catch_up::CatchUp;
use full_disk::FullDisk;
pub use packing::Aside;
use rate_limit::TickLimit;
use renewals::{Spacing, Timeline};
pub(crate) use restore::Past;
use scribe::LogWriter;
use shedding::Halt;
use writes::Writes;

/// The least time between two blocks, when a write waits to be confirmed.
const EARLY_CLOSE_MS: u64 = 40;
/// This many records and pending sends call for a tick, whatever the pace.
const MAX_TICK_RECORDS: usize = 32_768;
/// Packing a block with more records than this would hold up the tick's messages.
const QUICK_BLOCK_RECORDS: u64 = 4_096;
/// A block with a snapshot, or with more rows to index than this, is packed on another thread.
const LARGE_BLOCK_ROWS: usize = 1 << 17;
/// How often to look whether that is done.
const PACKING_POLL_MS: u64 = 40;
/// A flush with more records than this may take a good part of the hold time.
const HEAVY_WORK: usize = 1 << 19;
/// Before such work, the node spends this long on what its peers sent meanwhile.
const BREATH_MS: u64 = 100;
/// The most writes that wait for a seal, as they do in a partition.
const MAX_UNCONFIRMED_WRITES: usize = 1 << 20;

/// Where a recorder keeps its log. Each call returns once the data is durable. If the disk is full,
/// a later call gives the same block again, or a block with the same records.
pub(crate) trait Storage {
    /// One tick's records, to be kept whole or not at all.
    fn journal(&mut self, records: &Encoded) -> io::Result<()>;
    /// The next block. Of what is in the journal, it holds all but the records `after` it, which
    /// are the journal from then on. A crash leaves either the old journal, or both of these.
    fn block(&mut self, block: Block, after: &Encoded) -> io::Result<()>;
}

/// Who writes the log, and how.
#[derive(Clone)]
pub(crate) struct Identity {
    pub cluster: Arc<Cluster>,
    pub signer: Signer,
    pub conduct: Arc<dyn Conduct>,
    pub tuning: Tuning,
}

/// What differs between a real node and a simulated one.
#[derive(Clone, Copy)]
pub struct Tuning {
    /// The fewest records between two snapshots, in place of the default. Short tests need few.
    pub snapshot_floor: Option<u64>,
    /// Where snapshots and large blocks are packed.
    pub aside: Aside,
    /// From this many records in a tick on, they are packed there too.
    pub inline_records: usize,
    /// Where old blocks are compacted and rebuilt. It gives way to all other work.
    pub background: Aside,
    /// The memory that a witness's replays may keep between them.
    pub replay_bytes: usize,
    /// The memory for blocks that no witness has yet, in case the disk damages one.
    pub reserve_bytes: usize,
    /// What the node's own state may take, with the step that is adding to it.
    pub state_bytes: usize,
    /// What the live tuples may come to by the engine's estimate, in place of four fifths of a block.
    pub state_limit: Option<usize>,
    /// What a block may take, packed.
    pub block_bytes: usize,
    /// How many of the writes that come back late it keeps in memory at a time. The others wait on disk.
    pub late_writes: usize,
    /// How long a fleet that starts cold listens for nodes that its roster lacks.
    pub listen_ms: u64,
}

/// Starts no thread, so that one seed gives one run.
impl Default for Tuning {
    fn default() -> Self {
        Self {
            snapshot_floor: None,
            aside: |job| job(),
            background: |job| job(),
            inline_records: 8_192,
            replay_bytes: 1 << 30,
            reserve_bytes: 16 << 20,
            state_bytes: 1 << 31,
            state_limit: None,
            block_bytes: MAX_PACKED_BYTES,
            late_writes: 1 << 18,
            listen_ms: 0,
        }
    }
}

/// The time, as a recorder needs it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Moment {
    /// For timers.
    pub steady: Time,
    /// The disciplined [clock](crate::clock), for dating records.
    pub clock: Time,
    /// The latest that the true time can well be, for judging the dates of peers.
    pub upper_bound: Time,
}

pub(crate) struct Recorder {
    scribe: LogWriter,
    links: BTreeMap<NodeId, Link>,
    writes: Writes,
    tick_limit: TickLimit,
    backlog: Backlog,
    catch_up: CatchUp,
    absences: Absences,
    /// The log has no absence that ends after this log time.
    running_since: Time,
    full_disk: FullDisk,
    timeline: Timeline,
    /// Whether sessions were kept through a restart, and their senders have not been told yet.
    is_resuming: bool,
    /// When, by the cluster's clock, the node began to [stop](leaving).
    left_at: Option<Time>,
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
    /// When to look for the block that is being packed, if there is one.
    next_poll: Option<Time>,
    /// Set between the two halves of a heavy tick: when the second is due.
    breath_until: Option<Time>,
    halt: Option<Halt>,
    /// The latest date of a commitment of this incarnation.
    latest_signed: Time,
    next_allowance: Time,
    limits: Limits,
    counters: Counters,
}

/// Tests make these small.
#[derive(Clone, Copy)]
struct Limits {
    heavy_work: usize,
    /// How many rows a tick copies for a watcher.
    copied_rows: usize,
    unconfirmed_writes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            heavy_work: HEAVY_WORK,
            copied_rows: 1 << 18,
            unconfirmed_writes: MAX_UNCONFIRMED_WRITES,
        }
    }
}

#[derive(Debug, Default)]
struct Link {
    sender: Sender,
    receiver: Receiver,
    /// The peer's own word on how many peers send to it.
    fan_in: u16,
    /// The peer has added too much, and its spans are ignored until then.
    barred_until: Time,
    /// When the peer may next ask for renewals.
    renew_at: Time,
    /// The same, for renewals ahead.
    renew_ahead_at: Time,
    /// The last [turn](backlog) that took one of its batches.
    turn: u64,
}

impl Recorder {
    /// When [`Recorder::tick`] is next due, on the steady clock.
    pub fn next_deadline(&self) -> Time {
        if let Some(halt) = self.halt.as_ref().filter(|_| !self.is_stalled()) {
            let is_due = self.hurried || halt.is_worth_a_try || self.scribe.is_overrun;
            return if is_due { Time(0) } else { NEVER };
        }
        if self.catch_up.is_waiting {
            return self.full_disk.retry_at().unwrap_or(self.catch_up.next_poll);
        }
        if let Some(until) = self.breath_until {
            return until;
        }
        let is_full = self.scribe.owed() >= MAX_TICK_RECORDS || self.scribe.is_block_crowded();
        if self.hurried || is_full || self.has_turn_to_give() {
            return Time(0);
        }
        let close = self.next_poll.unwrap_or(self.next_close);
        close.min(self.wanted.max(self.next_tick()))
    }

    /// Whether it has failed because new rules derive more than the node can hold.
    pub fn has_unfit_rules(&self) -> bool {
        self.scribe.has_unfit_rules
    }

    /// When the pace next allows a tick.
    pub fn next_tick(&self) -> Time {
        self.tick_limit.ready_at(self.timing().tick_ms)
    }

    /// After an error nothing more may be signed in this incarnation: drop the recorder.
    pub fn tick(
        &mut self,
        now: Moment,
        storage: &mut dyn Storage,
        out: &mut Vec<Output>,
    ) -> io::Result<()> {
        if self.gives_turn_only(now, out) {
            return Ok(());
        }
        let ready = if self.is_stalled() { self.end_stall(now, storage) } else { Ok(()) };
        ready.and_then(|()| self.work(now, storage, out)).or_else(|error| self.stall(now, error))
    }

    fn work(
        &mut self,
        now: Moment,
        storage: &mut dyn Storage,
        out: &mut Vec<Output>,
    ) -> io::Result<()> {
        self.counters.ticks += 1;
        self.keep_time(now);
        if self.scribe.seam(|conduct, scene, _| conduct.holds_still(scene, now.clock)) {
            self.catch_up.hold_still(now.steady, &self.timing());
            return Ok(());
        }
        self.log_return(now, storage)?;
        if self.halt.is_some() {
            return self.work_halted(now, storage, out);
        }
        // A block ends with a flush, and a node that waits for renewals logs no send.
        if !self.scribe.engine.has_pending() && !self.puts_off_upgrade() {
            self.follow_roster(now, storage)?;
        }
        if std::mem::take(&mut self.is_resuming) {
            self.ask_for_renewals(now, NEVER, out);
        }
        if self.wait_for_renewals(now, out) {
            return Ok(());
        }
        self.follow_roster(now, storage)?;
        self.advance(now.clock);
        self.take_deferred_writes(now);
        if self.breath_until.take().is_none() && self.scribe.owed() > self.limits.heavy_work {
            self.breath_until = Some(now.steady.plus_ms(BREATH_MS));
            self.pulse(now, out);
            self.announce_absence(now, Spacing::Even, out);
            return Ok(());
        }
        self.unpark(now, out);
        if self.halt.is_some() {
            return self.work_halted(now, storage, out);
        }
        self.tend_backlog(now, out);
        self.invent(now);
        self.review_sessions(now);
        self.flush(now, self.is_idle_too_long());
        self.make_durable(now, storage)?;

        self.tick_limit.spend(now.steady, self.timing().tick_ms);
        (self.wanted, self.hurried, self.backlog.last_tick) = (NEVER, false, now.steady);
        self.send(now, out);
        self.tell_allowance(now, out);
        self.report(now, out);
        self.want_at_log_time(now, self.next_expiry);
        Ok(())
    }

    /// Ends the open block. A starting node closes its first with this, and ticks only once that
    /// is sealed.
    pub fn close(&mut self, now: Moment, storage: &mut dyn Storage) -> io::Result<()> {
        self.keep_time(now);
        self.end_block(now, storage)
    }

    fn end_block(&mut self, now: Moment, storage: &mut dyn Storage) -> io::Result<()> {
        self.check_halt()?;
        let time = self.scribe.time;
        let wants_record = self.scribe.packer.here().is_some_and(|it| it.wants_record(time));
        self.flush(now, wants_record);
        self.scribe.check()?;
        self.scribe.packer.feed(&self.scribe.unsynced)?;
        self.scribe.packer.wait_until_idle()?;
        self.store_packed(now, storage)?;
        self.scribe.packer.recall(&self.scribe.unsynced);
        self.schedule_close(now);
        let block = self.scribe.close();
        self.store(block, Encoded::default(), storage)
    }

    /// Takes a longer roster chain. The log moves to it at the next tick.
    pub fn set_cluster(&mut self, cluster: Arc<Cluster>) {
        let hold_ms = self.timing().hold_ms;
        self.scribe.signer.follow(cluster.rosters());
        self.scribe.cluster = cluster;
        // The hold time may have changed.
        (self.next_expiry, self.hurried) = (Time(0), true);
        if self.timing().hold_ms < hold_ms && self.halt.is_none() {
            self.catch_up.be_patient(&self.scribe.cluster.roster().timing);
        }
    }

    pub fn head(&self) -> Head {
        self.scribe.packer.head()
    }

    /// Fills in the figures that the recorder knows.
    pub fn describe(&self, status: &mut Status) {
        let head = self.head();
        (status.events, status.blocks) = (head.events, head.blocks);
        (status.time, status.roster_version) = (self.scribe.time, self.scribe.version);
        status.conflicts = self.conflicts();
        status.incoming_links = self.fan_in();
        status.unacknowledged = self.links.values().map(|link| link.sender.unacknowledged()).sum();
        let weights = self.links.keys().map(|&peer| self.scribe.engine.weight_of_beliefs(peer));
        status.most_standing_bytes = weights.max().unwrap_or(0);
        (status.state_bytes, status.counters) = (self.scribe.engine.weight(), self.counters);
        status.state_percent = (100.0 * self.scribe.fullness()) as usize;
        if let Some(awaited) = self.halted_for() {
            (status.phase, status.waiting_for) = (Phase::Halted, Some(awaited));
        }
        if let Some(error) = self.full_disk.error() {
            (status.phase, status.waiting_for) =
                (Phase::Stalled, Some(format!("the disk: {error}")));
        }
    }

    /// No send is pending.
    fn make_durable(&mut self, now: Moment, storage: &mut dyn Storage) -> io::Result<()> {
        self.scribe.check()?;
        self.save(now, storage)?;
        assert!(self.scribe.unsynced.is_empty(), "only what is durable may be signed");
        self.timeline.note(self.scribe.position(), self.scribe.time);
        Ok(())
    }

    /// Puts every record in the journal or in a block.
    fn save(&mut self, now: Moment, storage: &mut dyn Storage) -> io::Result<()> {
        if self.scribe.is_block_crowded() {
            return self.close_crowded(now, storage);
        }
        if self.scribe.unsynced.len() < self.scribe.inline_records / 2 {
            self.scribe.packer.recall(&self.scribe.unsynced);
        }
        self.scribe.packer.feed(&self.scribe.unsynced)?;
        match self.next_poll {
            Some(poll) if now.steady >= poll => self.store_packed(now, storage)?,
            None if now.steady >= self.next_close => self.start_closing(now, storage)?,
            _ => {}
        }
        self.journal(storage)
    }

    /// A block that is large may have no room for its snapshot or merged run. A small one follows.
    fn close_crowded(&mut self, now: Moment, storage: &mut dyn Storage) -> io::Result<()> {
        let is_large = self.scribe.block_bytes() > self.scribe.room.block_bytes() / 5;
        self.close(now, storage)?;
        if is_large {
            self.advance(self.scribe.time);
            self.flush(now, true);
            self.close(now, storage)?;
        }
        Ok(())
    }

    /// The packer has been fed.
    fn journal(&mut self, storage: &mut dyn Storage) -> io::Result<()> {
        if !self.scribe.unsynced.is_empty() {
            storage.journal(&self.scribe.unsynced)?;
            self.scribe.synced();
            self.counters.journal_syncs += 1;
        }
        Ok(())
    }

    fn start_closing(&mut self, now: Moment, storage: &mut dyn Storage) -> io::Result<()> {
        let (time, records) = (self.scribe.time, self.scribe.position() - self.head().end);
        if self.scribe.packer.here().is_none_or(|it| it.is_slow_to_close(time, LARGE_BLOCK_ROWS)) {
            self.schedule_close(now);
            self.next_poll = Some(now.steady.plus_ms(PACKING_POLL_MS));
            self.scribe.close_aside();
        } else if records <= QUICK_BLOCK_RECORDS || self.close_deferred {
            self.close(now, storage)?;
        } else {
            self.close_deferred = true;
        }
        Ok(())
    }

    /// Stores the block that was being packed, if it is ready. No send is pending.
    fn store_packed(&mut self, now: Moment, storage: &mut dyn Storage) -> io::Result<()> {
        if let Some((block, after)) = self.scribe.packer.take_block()? {
            self.scribe.measure(self.scribe.packer.snapshot_bytes());
            self.store(block, after, storage)?;
        }
        let is_closing = self.scribe.packer.is_closing();
        self.next_poll = is_closing.then(|| now.steady.plus_ms(PACKING_POLL_MS));
        Ok(())
    }

    fn schedule_close(&mut self, now: Moment) {
        (self.last_close, self.close_deferred) = (now.steady, false);
        self.next_close = now.steady.plus_ms(self.timing().block_ms);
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

    fn follow_roster(&mut self, now: Moment, storage: &mut dyn Storage) -> io::Result<()> {
        if self.scribe.version != self.scribe.cluster.roster().version {
            self.close(now, storage)?;
            self.upgrade(now);
        }
        Ok(())
    }

    /// Moves a log whose block has just closed to the latest roster.
    fn upgrade(&mut self, now: Moment) {
        let cluster = self.scribe.cluster.clone();
        let roster_version = cluster.roster().version;
        let earlier = std::mem::replace(&mut self.scribe.version, roster_version);
        self.scribe.date(self.scribe.time);
        self.scribe.append(Entry::Upgrade { roster_version });
        // The machine before a readmitted one may have left tuples that the rules do not give.
        if cluster.has_same_rules(earlier, roster_version)
            && !cluster.rosters().readmits(self.scribe.signer.node, earlier, roster_version)
        {
            // A replay may evaluate every key. Until a flush, it would blame the upgrade for any send.
            self.flush(now, true);
        } else {
            self.scribe.apply(&Step::Upgrade(cluster.latest_program()));
        }
        self.scribe.has_unfit_rules = self.scribe.is_overrun;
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
                Invention::Batch(batch) => _ = self.log_batch(now, &batch),
                Invention::Flush => self.flush(now, true),
                Invention::Span { to } => self.force_span(now, to),
            }
        }
    }
}
