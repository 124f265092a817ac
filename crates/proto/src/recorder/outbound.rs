//! Sessions to peers: opening them, queueing sends, and signing spans.

use std::collections::BTreeMap;

use inquest_log::{Batch, Commitment, Entry, Message, Span};
use inquest_roster::{NodeId, Position, Time};

use super::rate_limit::link_pace_ms;
use super::scribe::LogWriter;
use super::{Link, Moment, NEVER, Recorder, Spacing};
use crate::link::{Cut, Envelope, LinkMessage, heartbeat_ms};
use crate::{Counters, Output, Step};

impl Recorder {
    /// The last connection to `peer` may have lost heartbeats, so the next one does not wait its turn.
    pub fn reconnected(&mut self, now: Moment, peer: NodeId) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.sender.force();
            self.want(now.steady);
        }
    }

    /// Gives up the sessions that have stalled, and opens those that are due.
    pub(super) fn review_sessions(&mut self, now: Moment) {
        let (timing, live_keys) = (self.timing(), self.scribe.engine.live_keys());
        let mut reopening = Vec::new();
        for (&peer, link) in &mut self.links {
            let stands = self.scribe.engine.has_sends(peer);
            if let Some(reason) = link.sender.review(now.steady, &timing, stands, live_keys) {
                let peer = self.scribe.cluster.roster().name(peer);
                tracing::info!("the link to {peer} is given up, since {reason}");
            }
            if !self.scribe.cluster.roster().is_active(peer) {
                link.sender.give_up();
            }
            if link.sender.wants_reopening(now.steady) {
                reopening.push(peer);
            }
        }
        for &peer in &reopening {
            self.open(now, peer);
        }
        if !reopening.is_empty() {
            self.flush(now, true);
        }
    }

    /// Logs every pending send, and queues it on its link.
    pub(super) fn flush(&mut self, now: Moment, even_if_idle: bool) {
        if !even_if_idle && !self.scribe.engine.has_pending() {
            return;
        }
        for peer in self.scribe.engine.pending_peers() {
            if self.links.get(&peer).is_none_or(|link| link.sender.is_closed()) {
                self.open(now, peer);
            }
        }
        self.scribe.append(Entry::Flush);
        let (me, links) = (self.scribe.signer.node, &mut self.links);
        self.scribe.apply_with(&Step::Flush, |record| {
            let Some(event) = record.entry.event() else { return };
            if let Some(link) = links.get_mut(&event.tuple.peer()) {
                let (tuple, present) = (event.tuple.mirrored(me), event.present);
                link.sender.push(now.steady, Message { tuple, present, sent_at: record.position });
            }
        });
    }

    /// Signs and sends what is due on each link. Everything logged so far is durable.
    pub(super) fn send(&mut self, now: Moment, out: &mut Vec<Output>) {
        let (timing, peers) = (self.timing(), self.links.len());
        let (mut wanted, mut parked) = (NEVER, NEVER);
        let sent_before = self.catch_up.is_unsteady(now.steady).then(|| {
            self.links.iter().map(|(&peer, link)| (peer, link.sender.sent())).collect::<Vec<_>>()
        });
        let (mut post, links) = self.post(now, out);
        for (&peer, link) in links {
            if !post.scribe.cluster.roster().is_active(peer) {
                continue;
            }
            let stands = post.scribe.engine.has_sends(peer);
            let pace_ms = link_pace_ms(peers.max(link.fan_in.into())).min(heartbeat_ms(&timing));
            while link.sender.deadline(pace_ms).is_some_and(|at| at <= now.steady)
                && post.span(peer, link)
            {}
            if link.sender.heartbeat(&timing, stands).is_some_and(|due| due.start <= now.steady) {
                post.span(peer, link);
            }
            if link.receiver.ack_due.is_some_and(|at| at <= now.steady)
                || link.receiver.has_full_batch()
            {
                post.commit(peer, link, None);
            }
            post.knock(peer, link);
            let heartbeat = link.sender.heartbeat(&timing, stands).map(|due| due.end);
            let deadlines = [link.sender.deadline(pace_ms), heartbeat, link.receiver.ack_due];
            wanted = deadlines.into_iter().flatten().fold(wanted, Time::min);
            parked = parked.min(link.receiver.first_parked().unwrap_or(NEVER));
        }
        self.want(wanted);
        self.want_parked(now, parked);
        for (peer, before) in sent_before.into_iter().flatten() {
            if self.links[&peer].sender.sent() != before {
                self.renew_ahead(now, peer, Spacing::Even, out);
            }
        }
    }

    /// Renews every session's hold time. This vouches only for the durable part of the log, so it
    /// needs neither a flush nor a sync.
    pub(super) fn pulse(&mut self, now: Moment, out: &mut Vec<Output>) {
        if !self.may_sign(now) {
            return;
        }
        let (mut post, links) = self.post(now, out);
        for (&peer, link) in links {
            if !post.scribe.cluster.roster().is_active(peer) {
                continue;
            }
            match link.sender.cut_nothing() {
                Some(cut) => post.commit(peer, link, Some(cut)),
                None => post.knock(peer, link),
            }
        }
    }

    /// Sends the next span of the durable part of the log, without waiting for a tick.
    pub(super) fn send_span(&mut self, now: Moment, to: NodeId, out: &mut Vec<Output>) {
        let (mut post, links) = self.post(now, out);
        post.span(to, links.entry(to).or_default());
    }

    /// No send that is logged from now on is dated before this.
    pub(super) fn next_send_date(&self, now: Moment) -> Time {
        self.scribe.time.max(if self.catch_up.is_waiting { now.clock } else { Time(0) })
    }

    fn post<'a>(
        &'a mut self,
        now: Moment,
        out: &'a mut Vec<Output>,
    ) -> (Post<'a>, &'a mut BTreeMap<NodeId, Link>) {
        let fan_in = u16::try_from(self.fan_in()).unwrap_or(u16::MAX);
        assert!(self.may_sign(now), "an absence must not be able to cover a commitment");
        let time = self.next_send_date(now);
        self.latest_signed = self.latest_signed.max(time);
        let Self { scribe, counters, links, .. } = self;
        (Post { scribe, counters, now: now.steady, time, fan_in, out }, links)
    }

    /// Makes the next round of sends include a span to `peer`.
    pub(super) fn force_span(&mut self, now: Moment, peer: NodeId) {
        if self.links.get(&peer).is_none_or(|link| link.sender.is_closed()) {
            self.open(now, peer);
            self.flush(now, true);
        }
        self.links.entry(peer).or_default().sender.force();
    }

    fn open(&mut self, now: Moment, peer: NodeId) {
        let session = self.scribe.append(Entry::Open { peer });
        self.scribe.engine.reopen(peer, session);
        self.links.entry(peer).or_default().sender.open(now.steady, session);
        self.counters.sessions_opened += 1;
    }
}

/// One tick's round of signing and sending.
struct Post<'a> {
    scribe: &'a mut LogWriter,
    counters: &'a mut Counters,
    now: Time,
    /// The date of the commitments.
    time: Time,
    fan_in: u16,
    out: &'a mut Vec<Output>,
}

impl Post<'_> {
    /// Whether the link has a session to send a span of.
    fn span(&mut self, to: NodeId, link: &mut Link) -> bool {
        let Some(cut) = link.sender.cut(self.now, self.durable_end()) else { return false };
        self.commit(to, link, Some(cut));
        true
    }

    fn knock(&mut self, to: NodeId, link: &mut Link) {
        let (timing, stands) =
            (self.scribe.cluster.roster().timing, self.scribe.engine.has_sends(to));
        let Some(serial) = link.sender.knock(self.now, &timing, stands) else { return };
        let incarnation = self.scribe.signer.incarnation;
        let resume = |predecessor| LinkMessage::Resume { predecessor, incarnation };
        self.link_message(
            to,
            link.sender.predecessor().map_or(LinkMessage::Knock { serial }, resume),
        );
    }

    fn commit(&mut self, to: NodeId, link: &mut Link, cut: Option<Cut>) {
        let position = self.durable_end();
        let is_synced = position == self.scribe.position();
        let received = if is_synced { link.receiver.acknowledge() } else { None };
        let (mut messages, mut serial) = (Vec::new(), 0);
        let sent = cut.map(|Cut { session, span, messages: cut }| {
            assert!(span.end <= position, "a span covers only what is durable");
            let mut ends = cut.first().into_iter().chain(cut.last());
            assert!(ends.all(|it| span.contains(&it.sent_at)), "a span has only its own sends");
            (messages, serial) = (cut, link.sender.stamp(self.now));
            self.scribe.seam(|conduct, scene, _| conduct.messages(scene, to, &span, &mut messages));
            let (count, hash) = (messages.len() as u32, Message::hash_all(&messages));
            Span { session, from: span.start, until: span.end, count, hash }
        });
        let mut commitment = Commitment { to, time: self.time, position, sent, received };
        self.scribe.seam(|conduct, scene, _| conduct.commitment(scene, &mut commitment));
        self.counters.commitments_signed += 1;
        self.counters.messages_sent += messages.len() as u64;
        let batch = Batch { commitment: self.scribe.signer.sign(commitment), messages };
        let wants_ack = sent.is_some() && link.sender.unacknowledged() > 0;
        let is_blocked = link.sender.is_blocked();
        let (fan_in, parks_ms) = (self.fan_in, link.receiver.parks_ms);
        let envelope = Envelope { batch, serial, wants_ack, is_blocked, fan_in, parks_ms };
        self.link_message(to, LinkMessage::Batch(Box::new(envelope)));
    }

    fn durable_end(&self) -> Position {
        self.scribe.position() - self.scribe.unsynced.len() as u64
    }

    fn link_message(&mut self, to: NodeId, message: LinkMessage) {
        self.out.push(Output::Send { to, message: crate::Message::Link(message) });
    }
}
