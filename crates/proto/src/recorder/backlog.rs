//! A node that gets more messages than it can take keeps its links, and does less for each message.
//!
//! If batches simply waited in line, so would the dates and acknowledgements on them. The node would
//! reset links that are alive, and take its peers for slow. Each reset withdraws a table and brings it
//! again, which overloads the next hub. So a node that is behind parks batches as they come, and:
//!
//! - takes them link by link, in short turns, so that blocks close on time;
//! - ticks only a few times a second, so that most changes of a key cancel out before they are sent;
//! - takes the acknowledgements on parked batches at once;
//! - drops the batches of a link that is half way to its hold time, and asks for a
//!   [renewal](super::renewals). The peer then sends them again, fewer at a time.

use inquest_log::Entry;
use inquest_roster::{NodeId, Time};

use super::inbound::horizon;
use super::{HEAVY_WORK, MAX_TICK_RECORDS, Moment, Recorder};
use crate::link::{Envelope, LinkMessage, heartbeat_ms};
use crate::{Message, Output};

/// A turn ends with the batch that brings it to this many messages.
const TURN_MESSAGES: usize = 128;
/// A batch counts for at least this many, for its signature.
const MIN_BATCH_MESSAGES: usize = 4;
/// This many records and pending sends call for a tick, even with a backlog.
const MAX_PUT_OFF_RECORDS: usize = HEAVY_WORK / 2;

/// Times are on the steady clock.
#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// Since when batches have waited for nothing but this node.
    since: Option<Time>,
    pub last_tick: Time,
    turns: u64,
    /// The application gets one write for each turn.
    pub has_taken_write: bool,
}

impl Backlog {
    pub fn exists(&self) -> bool {
        self.since.is_some()
    }
}

impl Recorder {
    /// Whether a batch that could be taken now is to wait for its link's turn.
    pub(super) fn joins_backlog(&mut self, now: Moment, envelope: &Envelope) -> bool {
        let age_ms = now.clock.ms_since(envelope.batch.commitment.body.time);
        let is_behind = self.backlog.exists()
            || age_ms > heartbeat_ms(&self.timing()) / 4
            || self.scribe.owed() >= MAX_TICK_RECORDS
            || self.awaits_packer();
        let joins = is_behind && !envelope.batch.messages.is_empty();
        if joins {
            self.backlog.since.get_or_insert(now.steady);
        }
        joins
    }

    pub(super) fn has_turn_to_give(&self) -> bool {
        self.backlog.exists()
            && self.halt.is_none()
            && self.breath_until.is_none()
            && !self.catch_up.is_waiting
            && !self.awaits_packer()
    }

    pub(super) fn is_turn_for_a_write(&self) -> bool {
        !self.backlog.has_taken_write || !self.has_turn_to_give()
    }

    /// Gives a turn, if one is wanted. True if that is all there is to do for now.
    pub(super) fn gives_turn_only(&mut self, now: Moment, out: &mut Vec<Output>) -> bool {
        if !self.has_turn_to_give() {
            return false;
        }
        self.keep_time(now);
        if self.has_turn_to_give() {
            self.unpark(now, out);
        }
        if !self.has_turn_to_give() {
            return self.next_deadline() > now.steady && !self.catch_up.is_waiting;
        }
        let put_off_until = self.backlog.last_tick.plus_ms(heartbeat_ms(&self.timing()) / 3);
        now.steady < put_off_until
            && self.scribe.owed() < MAX_PUT_OFF_RECORDS
            && !self.scribe.is_block_crowded()
            && !self.scribe.is_overrun
    }

    /// Takes a turn's worth of the batches whose time has come, from the links that have waited longest.
    pub(super) fn unpark(&mut self, now: Moment, out: &mut Vec<Output>) {
        let mut peers = self.peers_in_backlog(now);
        peers.sort_by_key(|peer| self.links[peer].turn);
        let (mut due, mut room) =
            (Vec::new(), if self.awaits_packer() { 0 } else { TURN_MESSAGES });
        (self.backlog.turns, self.backlog.has_taken_write) = (self.backlog.turns + 1, false);
        let mut is_left = false;
        for peer in peers {
            let link = self.links.entry(peer).or_default();
            while room > 0
                && let Some(envelope) = link.receiver.unpark(horizon(now))
            {
                room = room.saturating_sub(envelope.batch.messages.len().max(MIN_BATCH_MESSAGES));
                link.turn = self.backlog.turns;
                due.push((peer, envelope));
            }
            is_left |= link.receiver.first_parked().is_some_and(|date| date <= horizon(now));
        }
        self.backlog.since = is_left.then(|| self.backlog.since.unwrap_or(now.steady));
        self.take_by_date(now, due, out);
    }

    /// Once in each tick.
    pub(super) fn tend_backlog(&mut self, now: Moment, out: &mut Vec<Output>) {
        let Some(since) = self.backlog.since else { return };
        let timing = self.timing();
        // After a pause every batch is old, and may yet be taken in no time.
        let is_lasting = now.steady.ms_since(since) >= heartbeat_ms(&timing) / 2;
        let stale_before = now.clock.minus_ms(self.hold_ms() / 2);
        for peer in self.peers_in_backlog(now) {
            let link = self.links.entry(peer).or_default();
            let latest = link.receiver.last_parked(self.scribe.time).cloned();
            let acknowledges = |cursor| link.sender.acknowledge(now.steady, &timing, cursor);
            if let Some(latest) = latest
                && latest.body.received.is_some_and(acknowledges)
            {
                self.scribe.append(Entry::Ack(Box::new(latest)));
            }
            let reach = self.reach();
            let receiver = &mut self.links.entry(peer).or_default().receiver;
            if let Some((held, after)) = receiver.cursor().zip(receiver.renewed(reach))
                && is_lasting
                && (after < stale_before || receiver.first_parked() < Some(stale_before))
                && !receiver.has_new_session_parked(&(Time(0)..=horizon(now)))
            {
                receiver.drop_parked_before(horizon(now));
                let message = Message::Link(LinkMessage::Renew { held, after });
                out.push(Output::Send { to: peer, message });
            }
        }
    }

    /// Whether more records could crowd the open block while the last is still being packed. The node
    /// would then have to wait for that in silence.
    fn awaits_packer(&self) -> bool {
        self.scribe.packer.is_closing() && self.scribe.is_block_half_crowded()
    }

    fn peers_in_backlog(&self, now: Moment) -> Vec<NodeId> {
        let is_due = |date| date <= horizon(now);
        let waiting =
            self.links.iter().filter(|it| it.1.receiver.first_parked().is_some_and(is_due));
        waiting.map(|(&peer, _)| peer).collect()
    }
}
