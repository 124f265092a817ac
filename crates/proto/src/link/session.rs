//! The queue of one session, and the spans that are cut from it.

use std::collections::VecDeque;
use std::ops::Range;

use inquest_log::{Cursor, Message};
use inquest_roster::{Position, Time, Timing};

use super::window::Window;
use super::{MAX_BATCH_BYTES, MAX_BATCH_MESSAGES, WINDOW_MESSAGES, heartbeat_ms};

/// The wait before a repeat grows by this much with each one that brings no acknowledgement.
const REPEAT_BACKOFF_MS: u64 = 50;

#[derive(Debug)]
pub(super) struct Session {
    /// The position of its `Open` record.
    pub name: Position,
    /// Every message that is not yet acknowledged.
    pub queue: VecDeque<Message>,
    pub window: Window,
    pub acknowledged: Position,
    /// When the peer last acknowledged a message, or the queue stopped being empty.
    pub progress: Time,
    pub resume_at: Time,
    /// Whether a span is due even if it is empty.
    pub owes_span: bool,
    /// For each flush with messages in the queue: its last one's position, and its time.
    ages: VecDeque<(Position, Time)>,
    /// Where the next span starts.
    next: Position,
    /// The end of the furthest span that was signed.
    signed: Position,
    repeats: u64,
}

/// A span to sign.
pub(crate) struct Cut {
    pub session: Position,
    pub span: Range<Position>,
    pub messages: Vec<Message>,
}

impl Session {
    pub fn new(now: Time, name: Position, window: Window) -> Self {
        Self {
            name,
            queue: VecDeque::new(),
            window,
            acknowledged: name,
            progress: now,
            resume_at: now,
            owes_span: true,
            ages: VecDeque::new(),
            next: name,
            signed: name,
            repeats: 0,
        }
    }

    /// A session that an earlier incarnation may have sent up to `sends.end`. The caller pushes the
    /// messages from `sends.start` on.
    pub fn inherited(now: Time, name: Position, sends: Range<Position>) -> Self {
        let session = Self::new(now, name, Window::default());
        Self { acknowledged: sends.start.max(name), next: sends.end, signed: sends.end, ..session }
    }

    pub fn push(&mut self, now: Time, message: Message) {
        if self.queue.is_empty() {
            self.progress = now;
        }
        match self.ages.back_mut() {
            Some((last, time)) if *time == now => *last = message.sent_at,
            _ => self.ages.push_back((message.sent_at, now)),
        }
        self.queue.push_back(message);
    }

    /// The next span, which is empty if the window is full. It ends by `end`, which is durable.
    pub fn cut(&mut self, now: Time, end: Position) -> Cut {
        let (first, (_, room)) = (self.count_before(self.next), self.unsent_and_room());
        let mut bytes = 0;
        let fits = |message: &&Message| {
            let fits = bytes < MAX_BATCH_BYTES && message.sent_at < end;
            bytes += message.tuple.key().len() + message.tuple.value().len();
            fits
        };
        let unsent = self.queue.range(first..).take(room.min(MAX_BATCH_MESSAGES));
        let mut messages = Vec::with_capacity(unsent.len());
        messages.extend(unsent.take_while(fits).cloned());
        let in_flight = first + messages.len();
        let until = self.queue.get(in_flight).map_or(end, |message| end.min(message.sent_at));
        let until = until.max(self.next);
        let span = std::mem::replace(&mut self.next, until)..until;
        (self.signed, self.owes_span) = (self.signed.max(until), false);
        if !messages.is_empty() {
            self.window.sent(now, until, in_flight);
        }
        Cut { session: self.name, span, messages }
    }

    /// The cursor of a peer that has had every span, if there has been one.
    pub fn sent(&self) -> Option<Cursor> {
        (self.next > self.name).then_some(Cursor { session: self.name, until: self.next })
    }

    pub fn first_send_from(&self, position: Position) -> Option<Position> {
        self.queue.get(self.count_before(position)).map(|message| message.sent_at)
    }

    /// Whether `cursor` could be what the peer holds.
    pub fn covers(&self, cursor: Cursor) -> bool {
        cursor.session == self.name && (self.acknowledged..=self.signed).contains(&cursor.until)
    }

    /// Drops the messages before `until`, and says whether there were any.
    pub fn acknowledge(
        &mut self,
        now: Time,
        timing: &Timing,
        parked_ms: u64,
        until: Position,
    ) -> bool {
        let count = self.count_before(until);
        self.queue.drain(..count);
        if self.queue.is_empty() {
            self.queue.shrink_to((4 * count).clamp(MAX_BATCH_MESSAGES / 4, WINDOW_MESSAGES));
        }
        while self.ages.pop_front_if(|(last, _)| *last < until).is_some() {}
        self.window.acknowledged(now.minus_ms(parked_ms), heartbeat_ms(timing), until);
        (self.acknowledged, self.next) = (until, self.next.max(until));
        if count > 0 {
            (self.progress, self.repeats) = (now, 0);
        }
        count > 0
    }

    /// Sends everything from `position` on again.
    pub fn rewind(&mut self, now: Time, position: Position) {
        (self.next, self.owes_span) = (position, true);
        self.resume_at = now.plus_ms(self.repeats * REPEAT_BACKOFF_MS);
        self.repeats += 1;
        self.window.rewind();
    }

    pub fn unsent_and_room(&self) -> (usize, usize) {
        let in_flight = self.count_before(self.next);
        (self.queue.len() - in_flight, self.window.room(in_flight))
    }

    /// How long the oldest message has waited.
    pub fn lag_ms(&self, now: Time) -> u64 {
        self.ages.front().map_or(0, |&(_, queued)| now.ms_since(queued))
    }

    /// How long the oldest message has waited that the spans so far leave out. A peer that lacks an
    /// earlier one takes no later span, so only these let its beliefs grow stale.
    pub fn unsent_ms(&self, now: Time) -> u64 {
        let first = self.ages.partition_point(|&(last, _)| last < self.next);
        self.ages.get(first).map_or(0, |&(_, queued)| now.ms_since(queued))
    }

    fn count_before(&self, position: Position) -> usize {
        self.queue.partition_point(|message| message.sent_at < position)
    }
}
