//! A node's own absence is no reason to reset its links.
//!
//! A node that was paused, busy or restarting logs nothing for a moment, and asks the peers whose
//! hold time has run out to [renew](crate::link::LinkMessage::Renewal) their sessions. Then it logs
//! that it was [away](super::away).
//!
//! Before the third roster format a log cannot say that, so renewals must fill the whole gap. They
//! leave out the messages that the node missed. Only if none come, and it would save a link from a
//! reset that is dated back as well, does it take that link's messages at their own dates.
//!
//! Meanwhile it logs no send, so it can go on vouching for its own sessions, and no node waits for
//! one that is waiting for a third.

use inquest_roster::{NodeId, Roster, Time, Timing};

use super::{Moment, NEVER, Recorder};
use crate::link::{LinkMessage, MAX_RENEWALS, Reach, heartbeat_ms, renewal_step_ms};
use crate::{Message, Output};

/// How often a node that is catching up looks at what has come, and how often it asks again.
const POLL_MS: u64 = 10;
const ASK_MS: u64 = 250;
/// The node logs nothing while it waits, and a longer hold time makes no renewal come later.
const MAX_PATIENCE_MS: u64 = 3_000;
/// For this many hold times after an absence, a node takes another to be likely.
const UNSTEADY_HOLDS: u64 = 5;

/// Times are on the steady clock, unless they say otherwise.
#[derive(Debug)]
pub(super) struct CatchUp {
    /// When the recorder last ran, and the cluster's time then.
    awake: Time,
    clock: Time,
    /// How much longer it may wait for peers. Only its own absence adds to this, so a peer that
    /// renews slowly cannot hold its log back.
    patience_ms: u64,
    /// Whether log time is being kept behind the clock.
    pub is_waiting: bool,
    pub next_poll: Time,
    next_ask: Time,
    unsteady_until: Time,
    /// When, by the cluster's clock, it came back too late to resume its sessions.
    pub restarted: Time,
}

impl CatchUp {
    pub fn at_start(now: Time, timing: &Timing) -> Self {
        Self {
            awake: now,
            clock: Time(0),
            patience_ms: max_patience_ms(timing),
            is_waiting: false,
            next_poll: now,
            next_ask: now,
            unsteady_until: Time(0),
            restarted: Time(0),
        }
    }

    /// Makes the node wait for renewals although it has not been away.
    pub fn be_patient(&mut self, timing: &Timing) {
        (self.patience_ms, self.is_waiting) = (max_patience_ms(timing), true);
    }

    /// The same, in place of a tick.
    pub fn hold_still(&mut self, now: Time, timing: &Timing) {
        self.be_patient(timing);
        self.next_poll = now.plus_ms(POLL_MS);
    }

    /// Whether the node has lately been away.
    pub fn is_unsteady(&self, now: Time) -> bool {
        now < self.unsteady_until
    }

    /// How long the node has been away, if that is longer than it ever sleeps. A leap of the cluster's
    /// time runs out the hold times just as an absence does.
    fn wake(&mut self, Moment { steady: now, clock, .. }: Moment, timing: &Timing) -> Option<u64> {
        let gap_ms = now.ms_since(std::mem::replace(&mut self.awake, now));
        let leap_ms = clock.ms_since(std::mem::replace(&mut self.clock, clock));
        let longest_sleep_ms = heartbeat_ms(timing).max(timing.block_ms).saturating_mul(3) / 2;
        let was_away = gap_ms > longest_sleep_ms;
        if was_away {
            self.unsteady_until = now.plus_ms(timing.hold_ms.saturating_mul(UNSTEADY_HOLDS));
        }
        self.patience_ms = match gap_ms.max(leap_ms) > longest_sleep_ms && !self.is_waiting {
            true => max_patience_ms(timing),
            false => self.patience_ms.saturating_sub(gap_ms.min(max_patience_ms(timing) / 6)),
        };
        was_away.then_some(gap_ms)
    }
}

fn max_patience_ms(timing: &Timing) -> u64 {
    (timing.hold_ms / 2).min(MAX_PATIENCE_MS)
}

impl Recorder {
    /// Comes first whenever the recorder runs.
    pub(super) fn wake(&mut self, now: Moment) {
        let timing = Timing { hold_ms: self.hold_ms(), ..self.timing() };
        if let Some(away_ms) = self.catch_up.wake(now, &timing) {
            self.links.values_mut().for_each(|link| link.sender.excuse(now.steady, away_ms));
        }
        if !self.catch_up.is_waiting
            && self.catch_up.patience_ms > 0
            && self.next_expiry <= now.clock
        {
            let renewable_ms = renewal_step_ms(&timing).saturating_mul(MAX_RENEWALS as u64);
            let expiry = self.first_expiry();
            self.catch_up.is_waiting = expiry <= now.clock
                && (self.logs_absences() || now.clock.ms_since(expiry) < renewable_ms);
        }
    }

    /// Moves log time up to the clock, unless the node is waiting for renewals.
    pub(super) fn keep_time(&mut self, now: Moment) {
        if self.is_stalled() {
            return;
        }
        self.wake(now);
        self.advance(if self.catch_up.is_waiting { Time(0) } else { now.clock });
    }

    /// True while the node goes on waiting.
    pub(super) fn wait_for_renewals(&mut self, now: Moment, out: &mut Vec<Output>) -> bool {
        if !self.catch_up.is_waiting {
            return false;
        }
        if self.logs_absences() {
            self.drop_old_batches(now);
        } else {
            while self.unpark_until(now, self.next_to_take(now), out) {}
        }
        if self.catch_up.patience_ms == 0 || self.has_heard_all(now) {
            self.end_wait(now, out);
            return false;
        }
        self.catch_up.next_poll = now.steady.plus_ms(POLL_MS);
        if self.catch_up.next_ask <= now.steady {
            self.catch_up.next_ask = now.steady.plus_ms(ASK_MS);
            self.pulse(now, out);
            self.ask_for_renewals(now, now.clock.plus_ms(2 * heartbeat_ms(&self.timing())), out);
        }
        true
    }

    /// Whether each link lasts until now, or has a new batch that says what becomes of it.
    fn has_heard_all(&self, now: Moment) -> bool {
        // A move to another roster version closes a block, and is dated a millisecond after it.
        let is_due_to_move = self.scribe.version < self.scribe.cluster.roster().version;
        let resumed_at = now.clock.max(self.scribe.time).plus_ms(is_due_to_move.into());
        let fresh = now.clock.plus_ms(1).minus_ms(self.hold_ms())..=now.clock;
        self.expiries().all(|(peer, expiry)| {
            expiry > resumed_at
                || self.links[&peer].receiver.has_new_session_parked(&fresh)
                || self.logs_absences() && self.lasts(peer, now.clock.plus_ms(1), now)
        })
    }

    fn end_wait(&mut self, now: Moment, out: &mut Vec<Output>) {
        let (logs_absences, reach) = (self.logs_absences(), self.reach());
        if logs_absences {
            self.renew_overdue_links(now, out);
        }
        // Their senders sign them again.
        for receiver in self.links.values_mut().map(|link| &mut link.receiver) {
            let renewed =
                if logs_absences { receiver.committed() } else { receiver.renewed(reach) };
            receiver.drop_parked_before(renewed.unwrap_or_default());
        }
        self.catch_up.is_waiting = false;
        self.advance(now.clock);
    }

    /// Asks every peer whose hold time runs out before `until`.
    pub(super) fn ask_for_renewals(&mut self, now: Moment, until: Time, out: &mut Vec<Output>) {
        let (reach, hold_ms) = (self.reach(), self.hold_ms());
        for (to, _) in self.expiries() {
            let prospect = self.links[&to].receiver.in_prospect(reach, self.put_off(to, now));
            if let Some((held, after)) = prospect.filter(|(_, at)| at.plus_ms(hold_ms) < until) {
                let (after, roster_version) =
                    (after.max(reach.away_until.minus_ms(hold_ms)), self.scribe.version);
                let message = Message::Link(match self.waits_under_earlier_version() {
                    true => LinkMessage::RenewUnder { held, after, roster_version },
                    false => LinkMessage::Renew { held, after },
                });
                out.push(Output::Send { to, message });
            }
        }
    }

    /// Whether the log keeps its roster version until the wait is over. Beliefs would be overdue under
    /// a shorter hold time, and a log that cannot say that its node was away would date the change back.
    pub(super) fn puts_off_upgrade(&self) -> bool {
        let (rosters, new) = (self.scribe.cluster.rosters(), self.scribe.cluster.roster());
        let differs = |old: &Roster| {
            old.program != new.program
                || !old.active().eq(new.active())
                || !rosters.has_format(old.version, rosters.format())
        };
        self.waits_under_earlier_version()
            && (self.logged_hold_ms() > new.timing.hold_ms
                || !self.logs_absences()
                    && rosters.version(self.scribe.version).is_some_and(differs))
    }

    fn waits_under_earlier_version(&self) -> bool {
        self.catch_up.is_waiting && self.scribe.version < self.scribe.cluster.roster().version
    }

    /// The peers whose parked batches can be logged next, and their date. That is one date at a
    /// time, since a batch that moves its cursor voids the renewals at hand.
    fn next_to_take(&self, now: Moment) -> Vec<(NodeId, Time)> {
        let is_patient = self.catch_up.patience_ms > 0;
        let before = if is_patient { self.first_expiry() } else { NEVER };
        let parked = self.links.iter();
        let parked = parked.filter_map(|(&peer, link)| Some((peer, link.receiver.first_parked()?)));
        let mut due: Vec<_> = parked
            .filter(|&(peer, date)| date < before && date < self.put_off(peer, now))
            .collect();
        let first = due.iter().map(|&(_, date)| date).min();
        due.retain(|&(_, date)| Some(date) == first);
        due
    }

    /// The date from which a peer's parked batches are left until log time has caught up.
    fn put_off(&self, peer: NodeId, now: Moment) -> Time {
        if self.logs_absences() {
            return Time(0);
        }
        let Some(first) = self.links[&peer].receiver.first_parked_messages() else { return NEVER };
        let saves_link = self.catch_up.patience_ms == 0
            && self.scribe.engine.has_beliefs(peer)
            && !self.lasts(peer, first, now)
            && self.lasts(peer, NEVER, now);
        if saves_link { NEVER } else { first }
    }

    /// Whether a peer's beliefs last until now on its renewals, and its batches from before a date.
    pub(super) fn lasts(&self, peer: NodeId, before: Time, now: Moment) -> bool {
        let prospect = self.links[&peer].receiver.in_prospect(self.reach(), before);
        prospect.is_some_and(|(_, last)| last.plus_ms(self.hold_ms()) > now.clock)
    }

    pub(super) fn reach(&self) -> Reach {
        let away_until = if self.logs_absences() { self.catch_up.clock } else { Time(0) };
        Reach { hold_ms: self.hold_ms(), away_until }
    }

    /// Whether a peer's beliefs may stand at `time` while its renewals are awaited. A shorter hold
    /// time can have run out before log time, but the log's own version still has the longer one.
    pub(super) fn may_yet_renew(&self, peer: NodeId, committed: Time, time: Time) -> bool {
        let is_awaited = match self.logs_absences() {
            true => self.catch_up.is_waiting,
            false => {
                self.puts_off_upgrade()
                    && self.catch_up.patience_ms > 0
                    && self.scribe.cluster.roster().is_active(peer)
            }
        };
        is_awaited && self.may_keep(committed, time)
    }

    pub(super) fn first_expiry(&self) -> Time {
        self.expiries().map(|(_, expiry)| expiry).min().unwrap_or(NEVER)
    }

    /// When each peer's beliefs run out, with the renewals at hand. An excluded one sends none.
    pub(super) fn expiries(&self) -> impl Iterator<Item = (NodeId, Time)> {
        let reach = self.reach();
        let believed = self.links.iter().filter(|&(&peer, _)| {
            self.scribe.engine.has_beliefs(peer) && self.scribe.cluster.roster().is_active(peer)
        });
        believed.filter_map(move |(&peer, link)| {
            Some((peer, link.receiver.renewed(reach)?.plus_ms(reach.hold_ms)))
        })
    }
}
