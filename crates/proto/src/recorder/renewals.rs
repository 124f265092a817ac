//! Signing renewals: empty spans for times at which this node sent, or will send, no heartbeat.
//!
//! A renewal says no more than a heartbeat at that time would have said. Like one, it is dated
//! after the log reached its cursor, and leaves a send out only while the session would have
//! lasted: for two hold times without an acknowledgement, not counting this node's own absences, and
//! for ten in all.

use std::collections::VecDeque;

use inquest_log::{Commitment, Cursor, MAX_LAG_HOLDS};
use inquest_roster::{NodeId, Position, Roster, Signer, Time, Timing};

use super::{Moment, NEVER, Recorder};
use crate::Output;
use crate::link::{LinkMessage, MAX_RENEWALS, MAX_STALL_HOLDS, renewal_step_ms};

/// Some minutes of a busy node's ticks.
const MAX_TIMELINE_POINTS: usize = 4_096;
/// An answer can take many signatures, so a peer gets one in this time.
const ANSWER_MS: u64 = 100;
/// Renewals this far apart join up under the shortest hold time that an operator can set.
const SHORTEST_STEP_MS: u64 = 2_000;

/// How renewals are spread over a span of time.
#[derive(Clone, Copy)]
pub(super) enum Spacing {
    /// As few as the present hold time needs.
    Even,
    /// Close at first, so that they last for two hold times even if that is lowered meanwhile.
    Widening,
}

/// Recent ends of the log, each with a log time at which it had been reached.
#[derive(Debug, Default)]
pub(super) struct Timeline(VecDeque<(Position, Time)>);

impl Timeline {
    pub fn note(&mut self, end: Position, time: Time) {
        match self.0.back_mut() {
            Some(last) if last.0 >= end => {}
            Some(last) if last.1 == time => last.0 = end,
            _ => self.0.push_back((end, time)),
        }
        if self.0.len() > MAX_TIMELINE_POINTS {
            self.0.pop_front();
        }
    }

    /// A time by which the log had every record before `end`.
    fn reached(&self, end: Position) -> Time {
        let first = self.0.partition_point(|&(reached, _)| reached < end);
        self.0.get(first).map_or(NEVER, |&(_, time)| time)
    }
}

impl Recorder {
    /// Lets peers keep what stands for a while without hearing from this node.
    pub(super) fn announce_absence(
        &mut self,
        now: Moment,
        spacing: Spacing,
        out: &mut Vec<Output>,
    ) {
        if self.is_stalled() {
            return;
        }
        for peer in self.links.keys().copied().collect::<Vec<_>>() {
            self.renew_ahead(now, peer, spacing, out);
        }
    }

    pub(super) fn renew_ahead(
        &mut self,
        now: Moment,
        peer: NodeId,
        spacing: Spacing,
        out: &mut Vec<Output>,
    ) {
        let sent = self.links.get(&peer).and_then(|link| link.sender.sent());
        if let Some(cursor) = sent.filter(|_| self.scribe.engine.has_sends(peer)) {
            self.renew_ahead_at(now, peer, cursor, spacing, out);
        }
    }

    /// Answers a peer that is about to stop, and holds `held`.
    pub(super) fn renew_for_leaver(
        &mut self,
        now: Moment,
        peer: NodeId,
        held: Cursor,
        out: &mut Vec<Output>,
    ) {
        let link = self.links.get_mut(&peer);
        if let Some(link) =
            link.filter(|it| it.renew_ahead_at <= now.steady && it.sender.covers(held))
        {
            link.renew_ahead_at = now.steady.plus_ms(ANSWER_MS);
            self.renew_ahead_at(now, peer, held, Spacing::Widening, out);
        }
    }

    fn renew_ahead_at(
        &mut self,
        now: Moment,
        peer: NodeId,
        cursor: Cursor,
        spacing: Spacing,
        out: &mut Vec<Output>,
    ) {
        let time = self.next_send_date(now);
        let until = time.plus_ms(self.stall_ms()).min(self.last_date(now, peer, cursor.until));
        self.renew(peer, cursor, (time, until), spacing, self.scribe.signer.roster_version, out);
    }

    /// Answers a peer that holds `held`, and has no commitment dated later than `after`. It gets
    /// empty spans for the past, and its messages again under a new date, unless they have waited
    /// too long.
    pub(super) fn renew_past(
        &mut self,
        now: Moment,
        peer: NodeId,
        (held, after): (Cursor, Time),
        roster_version: u32,
        out: &mut Vec<Output>,
    ) {
        let timing = self.timing();
        let link = self.links.get_mut(&peer).filter(|link| link.renew_at <= now.steady);
        let Some(link) = link else { return };
        if !link.sender.may_renew(now.steady, &timing, held) {
            let due = link.sender.deadline(0);
            return self.want(due.unwrap_or(NEVER));
        }
        link.renew_at = now.steady.plus_ms(ANSWER_MS);
        self.keep_time(now);
        if !self.may_sign(now) {
            return;
        }
        let last = self.last_date(now, peer, held.until);
        self.renew(peer, held, (after, now.clock.min(last)), Spacing::Even, roster_version, out);
        let sender = &mut self.links.entry(peer).or_default().sender;
        let is_in_time = now.clock <= last.plus_ms(timing.hold_ms / 2);
        if is_in_time && sender.first_send_from(held.until).is_some() {
            sender.rewind(now.steady, held.until);
            self.send_span(now, peer, out);
            self.want(now.steady);
        }
    }

    /// Dates for spans from `cursor` on that leave no gap of a hold time from `after` to `until`.
    fn dates(
        &self,
        cursor: Cursor,
        (after, until): (Time, Time),
        spacing: Spacing,
        timing: &Timing,
    ) -> Vec<Time> {
        let reached = self.timeline.reached(cursor.until);
        let step_ms = renewal_step_ms(timing).min(renewal_step_ms(&self.timing()));
        let (skipped, least_ms) = match spacing {
            Spacing::Even => (1, step_ms),
            Spacing::Widening => (0, step_ms.min(SHORTEST_STEP_MS)),
        };
        let next = |&last: &Time| {
            let step_ms = (last.ms_since(after) / 2).clamp(least_ms, step_ms);
            (last < until).then(|| last.plus_ms(step_ms).min(until))
        };
        let dates = std::iter::successors(Some(after), next).skip(skipped).take(MAX_RENEWALS);
        let signable = self.signable_dates(timing.hold_ms);
        dates.filter(|date| (reached..=until).contains(date) && signable.contains(date)).collect()
    }

    /// The latest date for a span to `peer` that ends at `end`.
    fn last_date(&self, now: Moment, peer: NodeId, end: Position) -> Time {
        let sender = &self.links[&peer].sender;
        let Some(left_out) = sender.first_send_from(end) else { return NEVER };
        let sent = self.timeline.reached(left_out + 1);
        let progress = sender.stalled_ms(now.steady).map_or(sent, |ms| now.clock.minus_ms(ms));
        let latest = sent.plus_ms(self.timing().hold_ms.saturating_mul(MAX_LAG_HOLDS));
        sent.max(progress).plus_ms(self.stall_ms()).min(latest)
    }

    /// Signs under `roster_version`, if that lists this node's present key.
    fn renew(
        &mut self,
        to: NodeId,
        cursor: Cursor,
        span: (Time, Time),
        spacing: Spacing,
        roster_version: u32,
        out: &mut Vec<Output>,
    ) {
        let (cluster, me) = (&self.scribe.cluster, self.scribe.signer.node);
        let key_in = |roster: &Roster| roster.member(me).map(|member| member.key);
        let roster = cluster.rosters().version(roster_version);
        let roster =
            roster.filter(|it| key_in(it) == key_in(cluster.roster())).unwrap_or(cluster.roster());
        let signer = Signer { roster_version: roster.version, ..self.scribe.signer.clone() };
        let dates = self.dates(cursor, span, spacing, &roster.timing);
        let sign = |time| signer.sign(Commitment::renewal(to, time, cursor));
        let renewals: Vec<_> = dates.into_iter().map(sign).collect();
        if !renewals.is_empty() && self.scribe.cluster.roster().is_active(to) {
            self.counters.commitments_signed += renewals.len() as u64;
            let message = crate::Message::Link(LinkMessage::Renewal(renewals));
            out.push(Output::Send { to, message });
        }
    }

    pub(super) fn stall_ms(&self) -> u64 {
        self.timing().hold_ms.saturating_mul(MAX_STALL_HOLDS)
    }
}
