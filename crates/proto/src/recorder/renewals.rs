//! Signing renewals: empty spans for times at which this node sent, or will send, no heartbeat.
//!
//! A renewal says no more than a heartbeat at that time would have said. Like one, it is dated
//! after the log reached its cursor, and at most two hold times after a send that it leaves out.

use std::collections::VecDeque;

use inquest_log::{Commitment, Cursor, Message, Span};
use inquest_roster::{NodeId, Position, Time};

use super::{Moment, NEVER, Recorder};
use crate::Output;
use crate::link::{LinkMessage, MAX_RENEWALS, MAX_STALL_HOLDS, renewal_step_ms};

/// Some minutes of a busy node's ticks.
const MAX_TIMELINE_POINTS: usize = 4_096;
/// An answer can take many signatures, so a peer gets one in this time.
const ANSWER_MS: u64 = 100;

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

    /// A position that the log had reached by `time`.
    fn end_at(&self, time: Time) -> Position {
        let later = self.0.partition_point(|&(_, reached)| reached <= time);
        later.checked_sub(1).map_or(0, |last| self.0[last].0)
    }

    /// A time by which the log had every record before `end`.
    fn reached(&self, end: Position) -> Time {
        let first = self.0.partition_point(|&(reached, _)| reached < end);
        self.0.get(first).map_or(NEVER, |&(_, time)| time)
    }
}

impl Recorder {
    /// Lets peers keep what stands for a while without hearing from this node.
    pub fn announce_absence(&mut self, now: Moment, out: &mut Vec<Output>) {
        if self.is_stalled() {
            return;
        }
        for peer in self.links.keys().copied().collect::<Vec<_>>() {
            self.renew_ahead(now, peer, out);
        }
    }

    pub(super) fn renew_ahead(&mut self, now: Moment, peer: NodeId, out: &mut Vec<Output>) {
        let sent = self.links.get(&peer).and_then(|link| link.sender.sent());
        if let Some(cursor) = sent.filter(|_| self.scribe.engine.has_sends(peer)) {
            let time = self.next_send_date(now);
            let until = time.plus_ms(self.stall_ms()).min(self.last_date(peer, cursor.until));
            self.renew(peer, cursor, self.dates(cursor, time, until), out);
        }
    }

    /// Answers a peer that holds `held`, and has no commitment dated later than `after`. It gets
    /// empty spans if they can keep its beliefs until its messages have come again. Otherwise it gets
    /// the spans that it would have had meanwhile, each message in the first one dated after its send.
    pub(super) fn renew_past(
        &mut self,
        now: Moment,
        peer: NodeId,
        (held, after): (Cursor, Time),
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
        let dates = self.dates(held, after, now.clock);
        if self.links[&peer].sender.first_send_from(held.until).is_none() {
            return self.renew(peer, held, dates, out);
        }
        self.links.entry(peer).or_default().sender.rewind(now.steady, held.until);
        let last = self.last_date(peer, held.until);
        if now.clock <= last.plus_ms(timing.hold_ms / 2) {
            self.renew(peer, held, self.dates(held, after, now.clock.min(last)), out);
            return self.want(now.steady);
        }
        for date in dates {
            let end = self.timeline.end_at(date);
            let Some(cut) = self.links.entry(peer).or_default().sender.cut(now.steady, end) else {
                break;
            };
            if date > self.last_date(peer, cut.span.end) {
                self.links.entry(peer).or_default().sender.rewind(now.steady, cut.span.start);
                break;
            }
            self.send_backdated(now, peer, cut, date, out);
        }
        self.want(now.steady);
    }

    /// Dates for spans from `cursor` on that leave no gap of a hold time from `after` to `until`.
    fn dates(&self, cursor: Cursor, after: Time, until: Time) -> Vec<Time> {
        let (reached, step_ms) =
            (self.timeline.reached(cursor.until), renewal_step_ms(&self.timing()));
        let next = |&last: &Time| (last < until).then(|| last.plus_ms(step_ms).min(until));
        let dates = std::iter::successors(Some(after), next).skip(1).take(MAX_RENEWALS);
        dates.filter(|&date| date >= reached).collect()
    }

    /// The latest date for a span to `peer` that ends at `end`.
    fn last_date(&self, peer: NodeId, end: Position) -> Time {
        let left_out = self.links[&peer].sender.first_send_from(end);
        left_out.map_or(NEVER, |at| self.timeline.reached(at + 1).plus_ms(self.stall_ms()))
    }

    fn renew(&mut self, to: NodeId, cursor: Cursor, dates: Vec<Time>, out: &mut Vec<Output>) {
        let sign = |time: Time| {
            let (Cursor { session, until }, hash) = (cursor, Message::hash_all(&[]));
            let sent = Some(Span { session, from: until, until, count: 0, hash });
            self.scribe.signer.sign(Commitment { to, time, position: until, sent, received: None })
        };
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
