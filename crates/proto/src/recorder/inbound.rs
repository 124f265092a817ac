//! What peers send, and when it stops counting.

use std::collections::BTreeSet;

use inquest_log::{Batch, Commitment, Entry, ResetReason};
use inquest_roster::{Format, NodeId, Signed, Time};

use super::{Moment, NEVER, Recorder};
use crate::link::{Envelope, Fit, LinkMessage, MAX_RENEWALS, check_batch, heartbeat_ms};
use crate::{Message, Output};

/// How far a peer can drag this node's log time past its clock. A batch dated later than that
/// waits for the clock, because refusing it would let a liar cut two correct nodes apart.
const MAX_DRAG_MS: u64 = 1_000;
/// A batch dated further ahead than this comes from no correct node.
const MAX_AHEAD_MS: u64 = 10_000;
/// A peer that has added too much is ignored for this many hold times.
const BARRED_HOLDS: u64 = 10;

/// The latest date of a batch that can be taken now.
pub(super) fn horizon(now: Moment) -> Time {
    now.upper_bound.plus_ms(MAX_DRAG_MS)
}

impl Recorder {
    pub fn receive(
        &mut self,
        now: Moment,
        from: NodeId,
        message: LinkMessage,
        out: &mut Vec<Output>,
    ) {
        if !self.scribe.cluster.roster().is_active(from) || self.is_stalled() || self.halt.is_some()
        {
            return;
        }
        self.wake(now);
        match message {
            LinkMessage::Renewal(renewals) => self.receive_renewals(now, from, renewals),
            LinkMessage::RenewAhead { held } => self.renew_for_leaver(now, from, held, out),
            _ if self.left_at.is_some() => {}
            LinkMessage::Batch(envelope) => self.receive_batch(now, from, envelope, out),
            LinkMessage::Knock { serial } => self.say_holding(from, serial, out),
            LinkMessage::Holding { serial, held } => {
                let timing = self.timing();
                let Some(link) = self.links.get_mut(&from) else { return };
                let repeats = link.sender.holding(now.steady, &timing, serial, held);
                self.counters.retransmissions += u64::from(repeats);
                if let Some(deadline) = link.sender.deadline(0) {
                    self.want(deadline);
                }
            }
            LinkMessage::Renew { held, after } => {
                self.renew_past(now, from, (held, after), self.scribe.signer.roster_version, out)
            }
            LinkMessage::RenewUnder { held, after, roster_version } => {
                self.renew_past(now, from, (held, after), roster_version, out)
            }
            LinkMessage::Resume { predecessor, incarnation } => {
                let receiver = self.links.get_mut(&from).map(|link| &mut link.receiver);
                let held = receiver.and_then(|it| it.resume(predecessor, incarnation));
                let message = Message::Link(LinkMessage::Resumable { incarnation, held });
                out.push(Output::Send { to: from, message });
            }
            LinkMessage::Allowance { messages, hops } => {
                self.take_allowance(now, from, messages, hops)
            }
            LinkMessage::Resumable { incarnation, held } => {
                let is_current = incarnation == self.scribe.signer.incarnation;
                if let Some(link) = self.links.get_mut(&from).filter(|_| is_current) {
                    link.sender.resume(now.steady, held);
                    self.want(now.steady);
                }
            }
        }
    }

    /// Moves log time up to `time`, logging on the way a renewal or a reset for each hold time that
    /// runs out. It stops short if the node [halts](super::shedding).
    pub(super) fn advance(&mut self, time: Time) {
        if self.halt.is_some() {
            return self.scribe.date(self.scribe.time);
        }
        let time = time.max(self.scribe.time).max(self.scribe.closed.plus_ms(1));
        if self.next_expiry > time || self.settle_expiries(time) {
            self.scribe.date(time);
        }
    }

    /// False if the node halts.
    fn settle_expiries(&mut self, time: Time) -> bool {
        let hold_ms = self.hold_ms();
        let believed = self.links.iter().filter(|&(&peer, _)| self.scribe.engine.has_beliefs(peer));
        let mut held: BTreeSet<_> =
            believed.filter_map(|(&peer, link)| Some((link.receiver.committed()?, peer))).collect();
        if let Some(&(oldest, _)) = held.first() {
            self.log_absence(time, oldest);
        }
        let mut next_expiry = NEVER;
        while let Some((committed, peer)) = held.pop_first() {
            let expiry = committed.plus_ms(hold_ms);
            if expiry > time || self.scribe.is_overrun {
                next_expiry = next_expiry.min(expiry);
                break;
            }
            let date = self.deadline(committed).min(time).max(self.scribe.time);
            match self.links.get_mut(&peer).and_then(|link| link.receiver.renew(date)) {
                Some(renewal) => {
                    held.insert((renewal.body.time, peer));
                    self.scribe.date(date);
                    self.keep_retracted_ack(&renewal);
                    self.links.entry(peer).or_default().receiver.last_ack = Some(renewal.clone());
                    self.scribe.append(Entry::Batch(Box::new(renewal)));
                }
                None if self.may_yet_renew(peer, committed, time) => {
                    next_expiry = next_expiry.min(expiry)
                }
                None if self.expire(peer, committed, time) => {}
                None => return false,
            }
        }
        self.next_expiry = next_expiry;
        true
    }

    /// Ends the session from `peer`, if there is one. False if that does not fit: its beliefs then
    /// stand until their hold time runs out.
    pub(super) fn reset(&mut self, peer: NodeId, reason: ResetReason) -> bool {
        let Some(link) = self.links.get_mut(&peer).filter(|link| link.receiver.cursor().is_some())
        else {
            return true;
        };
        let had_beliefs = self.scribe.engine.has_beliefs(peer);
        if self.halt.is_some() || self.scribe.reset(peer, reason).is_err() {
            return false;
        }
        link.receiver.reset();
        self.counters.resets += 1;
        if had_beliefs {
            let peer = self.scribe.cluster.roster().name(peer);
            tracing::info!(?reason, "the link from {peer} is reset");
        }
        self.want(Time(0));
        true
    }

    /// Takes the batches of some peers whose time has come, each up to a date. Says whether there were any.
    pub(super) fn unpark_until(
        &mut self,
        now: Moment,
        latest: Vec<(NodeId, Time)>,
        out: &mut Vec<Output>,
    ) -> bool {
        let mut due = Vec::new();
        for (peer, latest) in latest {
            let horizon = horizon(now).min(latest);
            let link = self.links.entry(peer).or_default();
            due.extend(std::iter::from_fn(|| Some((peer, link.receiver.unpark(horizon)?))));
        }
        let any = !due.is_empty();
        self.take_by_date(now, due, out);
        any
    }

    pub(super) fn take_by_date(
        &mut self,
        now: Moment,
        mut due: Vec<(NodeId, Box<Envelope>)>,
        out: &mut Vec<Output>,
    ) {
        due.sort_by_key(|(_, envelope)| envelope.batch.commitment.body.time);
        for (peer, envelope) in due {
            if self.scribe.cluster.roster().is_active(peer) {
                self.take(now, peer, *envelope, out);
            }
        }
    }

    pub(super) fn want_parked(&mut self, now: Moment, dated: Time) {
        self.want(now.steady.plus_ms(dated.ms_since(horizon(now))));
    }

    /// Whether it was logged. If there is no room for it, the peer that is to blame is barred.
    pub(super) fn log_batch(&mut self, now: Moment, batch: &Batch) -> bool {
        if self.scribe.is_overrun {
            return false;
        }
        self.keep_retracted_ack(&batch.commitment);
        let is_logged = self.scribe.receive(batch).is_ok();
        self.bar_offender(now);
        self.counters.messages_received += if is_logged { batch.messages.len() as u64 } else { 0 };
        is_logged
    }

    /// Logs the last batch's acknowledgement again if the `next` retracts it. A reader then finds it without
    /// reading every batch.
    fn keep_retracted_ack(&mut self, next: &Signed<Commitment>) {
        if self.scribe.cluster.rosters().has_format(self.scribe.version, Format::Fifth)
            && let Some(link) = self.links.get_mut(&next.signer)
            && let Some(last) = link.receiver.last_ack.take_if(|it| next.body.retracts(&it.body))
        {
            self.scribe.append(Entry::Ack(Box::new(last)));
        }
    }

    pub(super) fn bar_offender(&mut self, now: Moment) {
        if let Some(peer) = self.scribe.offender.take() {
            self.bar(now, peer);
        }
    }

    /// Ignores `peer` for a while. That is like a cut link: its hold time runs out, and nobody is
    /// convicted of anything.
    fn bar(&mut self, now: Moment, peer: NodeId) {
        let until = now.steady.plus_ms(self.hold_ms().saturating_mul(BARRED_HOLDS));
        let link = self.links.entry(peer).or_default();
        if link.barred_until <= now.steady {
            link.barred_until = until;
            tracing::error!(
                peer = self.scribe.cluster.roster().name(peer),
                "the rules would derive too much from its messages; cutting the link"
            );
        }
    }

    pub(super) fn fan_in(&self) -> usize {
        self.links.values().filter(|link| link.receiver.cursor().is_some()).count()
    }

    /// Until the log has moved to the latest roster, both hold times must be kept.
    pub(super) fn hold_ms(&self) -> u64 {
        self.logged_hold_ms().min(self.timing().hold_ms)
    }

    /// The hold time of the log's own roster version, which checkers go by.
    pub(super) fn logged_hold_ms(&self) -> u64 {
        let own = self.scribe.cluster.rosters().version(self.scribe.version);
        own.map_or(self.timing(), |roster| roster.timing).hold_ms
    }

    fn receive_batch(
        &mut self,
        now: Moment,
        from: NodeId,
        envelope: Box<Envelope>,
        out: &mut Vec<Output>,
    ) {
        let commitment = &envelope.batch.commitment;
        if commitment.roster_version > self.scribe.version {
            // The sender repeats it, by when this node will have the new roster too.
            return;
        }
        let dated = commitment.body.time;
        if !self.is_genuine(from, &envelope.batch, now.clock.plus_ms(MAX_AHEAD_MS)) {
            return;
        }
        let link = self.links.entry(from).or_default();
        let wait_ms = dated.ms_since(horizon(now));
        link.receiver.parks_ms = wait_ms.try_into().unwrap_or(u16::MAX);
        link.sender.allow_for_parking(wait_ms + u64::from(envelope.parks_ms));
        let follows_parked = link.receiver.first_parked().is_some_and(|first| first <= dated);
        if wait_ms > 0 || follows_parked || self.catch_up.is_waiting {
            link.receiver.park(envelope);
            self.want_parked(now, dated);
        } else if self.joins_backlog(now, &envelope) {
            self.links.entry(from).or_default().receiver.park(envelope);
        } else {
            self.take(now, from, *envelope, out);
        }
    }

    pub(super) fn receive_renewals(
        &mut self,
        now: Moment,
        from: NodeId,
        renewals: Vec<Signed<Commitment>>,
    ) {
        let latest = horizon(now).plus_ms(self.stall_ms());
        let mut genuine = Vec::new();
        for commitment in renewals.into_iter().take(MAX_RENEWALS) {
            let batch = Batch { commitment, messages: Vec::new() };
            if batch.commitment.roster_version > self.scribe.version
                || !self.is_genuine(from, &batch, latest)
            {
                break;
            }
            genuine.push(batch.commitment);
        }
        if let Some(link) = self.links.get_mut(&from).filter(|it| it.barred_until <= now.steady) {
            link.receiver.keep_renewals(genuine);
        }
    }

    fn is_genuine(&mut self, from: NodeId, batch: &Batch, latest: Time) -> bool {
        let commitment = &batch.commitment;
        let genuine = commitment.signer == from
            && commitment.body.to == self.scribe.signer.node
            && commitment.body.time <= latest
            && check_batch(self.scribe.engine.program(), from, batch)
            && commitment.verify(self.scribe.cluster.rosters()).is_ok();
        self.counters.commitments_verified += 1;
        self.counters.batches_rejected += u64::from(!genuine);
        genuine
    }

    /// Logs what a genuine batch brings.
    fn take(&mut self, now: Moment, from: NodeId, envelope: Envelope, out: &mut Vec<Output>) {
        let Envelope { mut batch, serial, wants_ack, is_blocked, fan_in, .. } = envelope;
        let said = batch.commitment.body;
        self.keep_time(now);
        self.advance(said.time);
        if self.halt.is_some() {
            return;
        }
        let expiry = said.time.plus_ms(self.hold_ms());
        let timing = self.timing();
        let ack_at = now.steady.plus_ms(if is_blocked { 0 } else { heartbeat_ms(&timing) / 5 });

        let link = self.links.entry(from).or_default();
        let is_barred = now.steady < link.barred_until;
        link.fan_in = fan_in;
        let acknowledges = said
            .received
            .is_some_and(|cursor| link.sender.acknowledge(now.steady, &timing, cursor));
        self.hurried |= acknowledges && link.sender.has_full_batch();
        let sendable = link.sender.deadline(0).filter(|_| acknowledges);
        let fit = link.receiver.fit(&batch.commitment).filter(|_| !is_barred);
        let (signed, count) = (batch.commitment.clone(), batch.messages.len());
        let mut fits = matches!(fit, Some(Fit::Continues | Fit::Starts | Fit::Replaces))
            && self.is_in_time(said.time);
        if fits && fit == Some(Fit::Replaces) && !self.reset(from, ResetReason::Reopened) {
            fits = false;
            if !self.scribe.is_block_crowded() {
                self.bar(now, from);
            }
        }
        if fits {
            self.scribe.seam(|conduct, scene, _| conduct.accept(scene, &mut batch));
        }

        let accepted = fits && self.log_batch(now, &batch);
        if accepted {
            let receiver = &mut self.links.entry(from).or_default().receiver;
            receiver.hold(&signed);
            receiver.unacknowledged += count;
            self.hurried |= receiver.has_full_batch();
            self.next_expiry = self.next_expiry.min(expiry);
        } else {
            if !fits && fit.is_some_and(|fit| fit != Fit::Repeats) {
                self.say_holding(from, serial, out);
            }
            if acknowledges && !self.scribe.is_overrun {
                self.scribe.append(Entry::Ack(Box::new(signed)));
            }
        }

        let receiver = &mut self.links.entry(from).or_default().receiver;
        let owes_ack = wants_ack && (accepted || fit == Some(Fit::Repeats));
        let ack_due = owes_ack.then(|| {
            *receiver.ack_due.insert(receiver.ack_due.map_or(ack_at, |due| due.min(ack_at)))
        });
        let has_effects = self.scribe.engine.has_pending() || !self.scribe.changes.is_empty();
        let reasons = [ack_due, sendable, has_effects.then_some(now.steady)];
        self.want(reasons.into_iter().flatten().min().unwrap_or(NEVER));
    }

    fn say_holding(&self, to: NodeId, serial: u64, out: &mut Vec<Output>) {
        let held = self.links.get(&to).and_then(|link| link.receiver.cursor());
        out.push(Output::Send {
            to,
            message: Message::Link(LinkMessage::Holding { serial, held }),
        });
    }
}
