//! How many messages may be on their way to one peer.
//!
//! Heartbeats wait in the peer's inbox behind the messages sent before them. If that takes longer
//! than the hold time the peer resets the link, which makes more work for everyone. So the window
//! follows the peer's speed, and the backlog stays with the sender, where it slows the application.

use std::collections::VecDeque;

use inquest_roster::{Position, Time};

use super::WINDOW_MESSAGES;

const MIN_MESSAGES: usize = 32;
const CAUTIOUS_MESSAGES: usize = 128;
/// A larger window has to be earned, by acknowledging quickly.
const FIRST_MESSAGES: usize = 1_024;

#[derive(Debug)]
pub(super) struct Window {
    size: usize,
    /// The spans that await an acknowledgement.
    flights: VecDeque<Flight>,
    /// Whether the first of them has taken longer than the target.
    overdue: bool,
}

#[derive(Debug)]
struct Flight {
    until: Position,
    sent: Time,
    /// The messages on their way once this span had left.
    in_flight: usize,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: FIRST_MESSAGES, flights: VecDeque::new(), overdue: false }
    }
}

impl Window {
    /// For a session that starts with all that stands, perhaps after overload ended the last.
    pub fn cautious() -> Self {
        Self { size: CAUTIOUS_MESSAGES, ..Self::default() }
    }

    /// How many more messages may go. None may while a span is overdue.
    pub fn room(&self, in_flight: usize) -> usize {
        if self.overdue { 0 } else { self.size.saturating_sub(in_flight) }
    }

    pub fn review(&mut self, now: Time, target_ms: u64) {
        self.overdue =
            self.flights.front().is_some_and(|first| now.ms_since(first.sent) > target_ms);
    }

    pub fn sent(&mut self, now: Time, until: Position, in_flight: usize) {
        self.flights.push_back(Flight { until, sent: now, in_flight });
    }

    /// What was on its way is lost, and will be sent again. If it was overdue, the peer may have dropped it
    /// for want of time.
    pub fn rewind(&mut self) {
        if self.overdue {
            self.size = self.size.min(CAUTIOUS_MESSAGES);
        }
        self.flights.clear();
        self.overdue = false;
    }

    /// Moves the size toward what the peer would get through in `target_ms`.
    pub fn acknowledged(&mut self, now: Time, target_ms: u64, until: Position) {
        let landed =
            std::iter::from_fn(|| self.flights.pop_front_if(|flight| flight.until <= until));
        let Some(Flight { sent, in_flight, .. }) = landed.last() else { return };
        let took_ms = now.ms_since(sent).max(1);
        let bearable = (in_flight as u64).saturating_mul(target_ms) / took_ms;
        let bearable = usize::try_from(bearable).unwrap_or(usize::MAX);
        // A quick answer about a few messages says nothing against a large window.
        let size = match took_ms > target_ms {
            true => self.size.min(bearable),
            false => self.size.max((bearable / 2).min(4 * in_flight)),
        };
        self.size = size.clamp(MIN_MESSAGES, WINDOW_MESSAGES);
        self.review(now, target_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round_trip(window: &mut Window, messages: usize, took_ms: u64) -> usize {
        window.sent(Time(0), 1, messages);
        window.acknowledged(Time(took_ms), 1_000, 1);
        window.room(0)
    }

    #[test]
    fn it_shrinks_to_a_slow_peer_and_grows_back_with_a_quick_one() {
        let mut window = Window::default();
        assert_eq!(round_trip(&mut window, 1, 200), FIRST_MESSAGES);
        assert_eq!(round_trip(&mut window, 1_000, 2_000), 500);
        assert_eq!(round_trip(&mut window, 500, 900), 500);
        assert_eq!(round_trip(&mut window, 500, 50), 2_000);
    }

    #[test]
    fn it_closes_while_a_span_is_overdue() {
        let mut window = Window::default();
        window.sent(Time(0), 1, 10);
        window.review(Time(1_000), 1_000);
        assert_eq!(window.room(10), FIRST_MESSAGES - 10);
        window.review(Time(1_001), 1_000);
        assert_eq!(window.room(10), 0);
    }
}
