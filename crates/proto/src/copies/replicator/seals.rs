//! What the seals that reach an owner show about the notaries.

use std::collections::VecDeque;

use inquest_roster::Time;

/// One of so many seals in a row has most likely come without delay.
const REMEMBERED: usize = 3;
/// A longer wait for a seal is a break, unless seals are that slow.
const BREAK_MS: u64 = 3_000;
/// A break ends with the first quorum, and the other nodes get this much longer.
const RECONNECT_MS: u64 = 3_000;

#[derive(Default)]
pub(super) struct Seals {
    /// When each of the latest came, and its own time.
    latest: VecDeque<(Time, Time)>,
    reconnected_by: Time,
}

impl Seals {
    /// Says how long it is since the one before.
    pub fn note(&mut self, now: Time, time: Time) -> u64 {
        let waited_ms = self.last().map_or(0, |last| now.ms_since(last));
        let before = self.last().zip(self.latest.get(1));
        let usual_ms = before.map_or(0, |(last, &(came, _))| last.ms_since(came));
        if waited_ms > BREAK_MS.max(2 * usual_ms) {
            self.reconnected_by = now.plus_ms(RECONNECT_MS);
        }
        self.latest.push_front((now, time));
        self.latest.truncate(REMEMBERED);
        waited_ms
    }

    /// When the last one came.
    pub fn last(&self) -> Option<Time> {
        self.latest.front().map(|&(came, _)| came)
    }

    /// Whether a break has only just ended.
    pub fn have_just_resumed(&self, now: Time) -> bool {
        now < self.reconnected_by
    }

    /// When a quorum last worked, by this node's clock. A seal can come seconds after it was made,
    /// as when the notary that was to send it has died.
    pub fn worked_at(&self) -> Option<Time> {
        let &(_, last) = self.latest.front()?;
        let made_by = self.latest.iter().map(|&(came, time)| came.plus_ms(last.ms_since(time)));
        made_by.min()
    }
}
