//! A node's own absence is no reason to reset its links.
//!
//! No record may be dated past a hold time that has run out. So a node that was paused, busy or
//! restarting keeps its log time where it was for a moment, and asks its peers to
//! [renew](crate::link::LinkMessage::Renewal) their sessions over the gap. Its log then reads as if
//! it had heard their heartbeats all along.
//!
//! It asks for renewals that leave out the messages which it missed, so that it logs those when it
//! really takes them. Only if none come, and it would save a link from a reset that is dated back
//! as well, does it take that link's messages at their own dates.
//!
//! Meanwhile it logs no send, so it can go on vouching for its own sessions, and no node waits for
//! one that is waiting for a third.

use inquest_log::ResetReason;
use inquest_roster::{Format, NodeId, Roster, Time, Timing};

use super::{Moment, NEVER, Recorder};
use crate::link::{Fit, LinkMessage, MAX_RENEWALS, heartbeat_ms, renewal_step_ms};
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
    /// When the recorder last ran.
    awake: Time,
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

    /// Whether the node has lately been away.
    pub fn is_unsteady(&self, now: Time) -> bool {
        now < self.unsteady_until
    }

    /// How long the node has been away, if that is longer than it ever sleeps.
    fn wake(&mut self, now: Time, timing: &Timing) -> Option<u64> {
        let gap_ms = now.ms_since(std::mem::replace(&mut self.awake, now));
        let was_away = gap_ms > heartbeat_ms(timing).max(timing.block_ms).saturating_mul(3) / 2;
        if was_away {
            self.unsteady_until = now.plus_ms(timing.hold_ms.saturating_mul(UNSTEADY_HOLDS));
        }
        self.patience_ms = match was_away && !self.is_waiting {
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
        if let Some(away_ms) = self.catch_up.wake(now.steady, &timing) {
            self.links.values_mut().for_each(|link| link.sender.excuse(now.steady, away_ms));
        }
        if !self.catch_up.is_waiting
            && self.catch_up.patience_ms > 0
            && self.next_expiry <= now.clock
        {
            let renewable_ms = renewal_step_ms(&timing).saturating_mul(MAX_RENEWALS as u64);
            let expiry = self.first_expiry();
            self.catch_up.is_waiting =
                expiry <= now.clock && now.clock.ms_since(expiry) < renewable_ms;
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

    /// Takes the batches that can be logged in date order. True while the node goes on waiting.
    pub(super) fn wait_for_renewals(&mut self, now: Moment, out: &mut Vec<Output>) -> bool {
        if !self.catch_up.is_waiting {
            return false;
        }
        while self.unpark_until(now, self.next_to_take(now), out) {}
        let hold_ms = self.hold_ms();
        // A move to another roster version closes a block, and is dated a millisecond after it.
        let is_due_to_move = self.scribe.version < self.scribe.cluster.roster().version;
        let resumed_at = now.clock.max(self.scribe.time).plus_ms(is_due_to_move.into());
        let fresh = now.clock.minus_ms(hold_ms - 1)..=now.clock;
        let is_settled = |(peer, expiry)| {
            expiry > resumed_at
                || self.links[&peer].receiver.has_parked(Fit::Replaces, fresh.clone())
        };
        if self.expiries().all(is_settled) || self.catch_up.patience_ms == 0 {
            // Their senders sign them again.
            for receiver in self.links.values_mut().map(|link| &mut link.receiver) {
                receiver.drop_parked_before(receiver.renewed(hold_ms).unwrap_or_default());
            }
            self.catch_up.is_waiting = false;
            self.advance(now.clock);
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

    /// Asks every peer whose hold time runs out before `until`.
    pub(super) fn ask_for_renewals(&mut self, now: Moment, until: Time, out: &mut Vec<Output>) {
        let hold_ms = self.hold_ms();
        for (to, _) in self.expiries().collect::<Vec<_>>() {
            if self.catch_up.is_waiting && !self.awaits_renewals() && !self.lasts(to, NEVER, now) {
                // Release 0.2.0 answers with all its messages again, and those need the room.
                let receiver = &mut self.links.entry(to).or_default().receiver;
                receiver.drop_parked_before(now.clock.minus_ms(hold_ms));
            }
            let prospect = self.links[&to].receiver.in_prospect(hold_ms, self.put_off(to, now));
            if let Some((held, after)) = prospect.filter(|(_, at)| at.plus_ms(hold_ms) < until) {
                let roster_version = self.scribe.version;
                let message = Message::Link(match self.may_renew_under_own_version() {
                    true => LinkMessage::RenewUnder { held, after, roster_version },
                    false => LinkMessage::Renew { held, after },
                });
                out.push(Output::Send { to, message });
            }
        }
    }

    /// Whether the log keeps its roster version until log time has caught up, since other rules or members
    /// would be dated before they existed, and beliefs would be overdue under a shorter hold time.
    pub(super) fn puts_off_upgrade(&self) -> bool {
        let (rosters, new) = (self.scribe.cluster.rosters(), self.scribe.cluster.roster());
        let differs = |old: &Roster| {
            old.program != new.program
                || !old.active().eq(new.active())
                || old.timing.hold_ms > new.timing.hold_ms
        };
        self.may_renew_under_own_version()
            && rosters.version(self.scribe.version).is_some_and(differs)
    }

    /// Whether the log waits under an earlier roster version than its peers may have. No earlier
    /// release renews under a version that it has left.
    fn may_renew_under_own_version(&self) -> bool {
        let cluster = &self.scribe.cluster;
        self.catch_up.is_waiting
            && self.scribe.version < cluster.roster().version
            && cluster.rosters().format() > Format::First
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
        let Some(first) = self.links[&peer].receiver.first_parked_messages() else { return NEVER };
        let saves_link = !self.awaits_renewals()
            && self.scribe.engine.has_beliefs(peer)
            && !self.lasts(peer, first, now)
            && self.lasts(peer, NEVER, now);
        if saves_link { NEVER } else { first }
    }

    /// Whether a peer's beliefs last until now on its renewals, and its batches from before a date.
    fn lasts(&self, peer: NodeId, before: Time, now: Moment) -> bool {
        let prospect = self.links[&peer].receiver.in_prospect(self.hold_ms(), before);
        prospect.is_some_and(|(_, last)| last.plus_ms(self.hold_ms()) > now.clock)
    }

    /// Whether renewals that leave messages out may yet come. No earlier release signs those, and
    /// none can run under a roster in a later format.
    fn awaits_renewals(&self) -> bool {
        let may_be_mixed = self.scribe.cluster.rosters().format() == Format::First;
        let kept_ms = if may_be_mixed { max_patience_ms(&self.timing()) * 2 / 3 } else { 0 };
        self.catch_up.patience_ms > kept_ms
    }

    /// Whether a peer's beliefs may stand at `time` while its renewals are awaited. A shorter hold
    /// time can have run out before log time, but the log's own version still has the longer one.
    pub(super) fn may_yet_renew(&self, peer: NodeId, time: Time) -> bool {
        let cluster = &self.scribe.cluster;
        let own = cluster.rosters().version(self.scribe.version);
        let held = self.links[&peer].receiver.committed().zip(own);
        self.puts_off_upgrade()
            && self.catch_up.patience_ms > 0
            && cluster.roster().is_active(peer)
            && held.is_some_and(|(at, own)| at.plus_ms(own.timing.hold_ms) > time)
    }

    /// Why a hold time ran out.
    pub(super) fn reason_for(&self, expiry: Time) -> ResetReason {
        if expiry <= self.catch_up.restarted { ResetReason::Restarted } else { ResetReason::Silent }
    }

    pub(super) fn first_expiry(&self) -> Time {
        self.expiries().map(|(_, expiry)| expiry).min().unwrap_or(NEVER)
    }

    /// When each peer's beliefs run out, with the renewals at hand. An excluded one sends none.
    pub(super) fn expiries(&self) -> impl Iterator<Item = (NodeId, Time)> {
        let hold_ms = self.hold_ms();
        let believed = self.links.iter().filter(|&(&peer, _)| {
            self.scribe.engine.has_beliefs(peer) && self.scribe.cluster.roster().is_active(peer)
        });
        believed.filter_map(move |(&peer, link)| {
            Some((peer, link.receiver.renewed(hold_ms)?.plus_ms(hold_ms)))
        })
    }
}
