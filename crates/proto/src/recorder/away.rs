//! From the third roster format on, a log says when its node was away.
//!
//! So the node dates nothing back. Its beliefs stand through the absence, and at its return each
//! overdue link gets a fresh commitment or a reset.
//!
//! A commitment that is dated deep inside an absence proves that false. The node cannot know when it
//! will be killed, so it signs only [dates](Recorder::signable_dates) that no absence can rule out.

use std::io;
use std::ops::RangeInclusive;

use inquest_log::{Absence, Entry, MAX_UNLOGGED_HOLDS, ResetReason};
use inquest_roster::{Format, NodeId, Time};

use super::{Moment, NEVER, Recorder, Storage};
use crate::Output;

/// A tick that is less late than this for an expiry logs no absence.
const LATE_TICK_MS: u64 = 250;
/// A batch that has waited out an absence may be this many hold times old. With its wait in the
/// sender's queue, that is the longest transit that checkers allow.
const MAX_WAITED_HOLDS: u64 = 2;

impl Recorder {
    pub(super) fn logs_absences(&self) -> bool {
        self.scribe.cluster.rosters().has_format(self.scribe.version, Format::Third)
    }

    /// Logs that the node was away until `time`, if its beliefs could not otherwise stand until then.
    pub(super) fn log_absence(&mut self, time: Time, oldest_commitment: Time) {
        let (since, slack_ms) =
            (self.scribe.time, if self.catch_up.is_waiting { 0 } else { LATE_TICK_MS });
        let absences = self.absences.and(Absence { since, until: time });
        // Only a halt keeps a link overdue for so long that one more absence would not cover it.
        if self.logs_absences()
            && since < time
            && self.deadline(oldest_commitment).plus_ms(slack_ms) <= time
            && absences.expiry(oldest_commitment, self.logged_hold_ms()) > time
        {
            self.scribe.date(time);
            self.scribe.append(Entry::Away { since });
            (self.absences, self.running_since) = (absences, time);
        }
    }

    /// The latest date for the reset of a link whose last commitment has this date.
    pub(super) fn deadline(&self, committed: Time) -> Time {
        match self.logs_absences() {
            true => self.absences.expiry(committed, self.logged_hold_ms()),
            false => committed.plus_ms(self.hold_ms()),
        }
    }

    /// Whether a waiting node may keep beliefs until `time`, and still log one more absence.
    pub(super) fn may_keep(&self, committed: Time, time: Time) -> bool {
        let hold_ms = self.logged_hold_ms();
        let expiry = committed.plus_ms(hold_ms);
        self.absences.last().map_or(expiry, |last| last.extend(expiry, hold_ms)) > time
    }

    /// Whether a batch of this date is young enough to be logged.
    pub(super) fn is_in_time(&self, date: Time) -> bool {
        let (time, hold_ms) = (self.scribe.time, self.hold_ms());
        let has_waited = self.catch_up.is_waiting && self.logs_absences();
        let holds = if has_waited && self.may_keep(date, time) { MAX_WAITED_HOLDS } else { 1 };
        time.ms_since(date) < hold_ms.saturating_mul(holds)
    }

    /// Why the hold time of a commitment from `peer` ran out.
    pub(super) fn reason_for(&self, peer: NodeId, committed: Time) -> ResetReason {
        let hold_ms = self.hold_ms();
        let expiry = committed.plus_ms(hold_ms);
        let is_to_blame =
            |it: Absence| it.since.ms_since(committed) < hold_ms / 2 && expiry <= it.until;
        if self.logs_absences() && !self.scribe.cluster.roster().is_active(peer) {
            ResetReason::Excluded
        } else if expiry <= self.catch_up.restarted {
            ResetReason::Restarted
        } else if self.absences.iter().any(is_to_blame) {
            ResetReason::Away
        } else {
            ResetReason::Silent
        }
    }

    /// The dates that the node may give a commitment under a roster with this hold time.
    pub(super) fn signable_dates(&self, hold_ms: u64) -> RangeInclusive<Time> {
        let latest = self.durable_time().plus_ms(hold_ms.saturating_mul(MAX_UNLOGGED_HOLDS));
        if self.logs_absences() { self.running_since..=latest } else { Time(0)..=NEVER }
    }

    /// False until the node has logged that it is back from a long absence.
    pub(super) fn may_sign(&self, now: Moment) -> bool {
        self.signable_dates(self.timing().hold_ms).contains(&self.next_send_date(now))
    }

    /// Whether a tick has to log something, so as to sign heartbeats ahead.
    pub(super) fn is_idle_too_long(&self) -> bool {
        self.logs_absences() && self.scribe.time.ms_since(self.durable_time()) > self.hold_ms()
    }

    /// Brings the log of a waiting node up to the clock, if it has to sign or to take up a roster.
    pub(super) fn log_return(&mut self, now: Moment, storage: &mut dyn Storage) -> io::Result<()> {
        let is_upgrading =
            self.scribe.version < self.scribe.cluster.roster().version && !self.puts_off_upgrade();
        if !self.catch_up.is_waiting || !self.logs_absences() || self.may_sign(now) && !is_upgrading
        {
            return Ok(());
        }
        self.advance(now.clock);
        if self.halt.is_some() {
            return Ok(());
        }
        self.flush(now, true);
        self.make_durable(now, storage)
    }

    /// Drops the parked batches that are too old to be logged, so that newer ones have room.
    pub(super) fn drop_old_batches(&mut self, now: Moment) {
        let oldest = now.clock.plus_ms(1).minus_ms(self.hold_ms().saturating_mul(MAX_WAITED_HOLDS));
        self.links.values_mut().for_each(|link| link.receiver.drop_parked_before(oldest));
    }

    /// Ends the wait. A batch that waited it out is taken only if that saves its link.
    pub(super) fn renew_overdue_links(&mut self, now: Moment, out: &mut Vec<Output>) {
        self.advance(now.clock);
        let overdue = self.expiries().filter(|&(_, expiry)| expiry <= self.scribe.time);
        let saved = overdue.filter(|&(peer, _)| self.lasts(peer, NEVER, now));
        self.unpark_until(now, saved.map(|(peer, _)| (peer, NEVER)).collect(), out);
    }

    /// The date of the last record or block that is on the disk.
    fn durable_time(&self) -> Time {
        self.head().closed.max(self.scribe.last_synced)
    }
}
