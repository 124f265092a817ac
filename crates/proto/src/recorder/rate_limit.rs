//! How often a node ticks.

use inquest_roster::Time;

/// How many ticks may follow each other at once after a quiet spell.
const BURST_TICKS: u64 = 8;

/// A node checks about one signature in this many microseconds, at the most, however many peers
/// send to it.
const BATCH_SPACING_US: u64 = 250;

/// A token bucket that gains a tick each `tick_ms`: an idle node answers at once, and a busy one
/// pays for a sync and a round of signatures only once in that time.
#[derive(Debug, Default)]
pub(super) struct TickLimit {
    /// When the bucket is full again.
    full_at: Time,
}

impl TickLimit {
    pub fn ready_at(&self, tick_ms: u64) -> Time {
        self.full_at.minus_ms((BURST_TICKS - 1).saturating_mul(tick_ms))
    }

    pub fn spend(&mut self, now: Time, tick_ms: u64) {
        let empty = now.plus_ms(BURST_TICKS.saturating_mul(tick_ms));
        self.full_at = self.full_at.max(now).plus_ms(tick_ms).min(empty);
    }
}

/// The least time between two batches on a link whose busier end has this many peers.
pub(super) fn link_pace_ms(peers: usize) -> u64 {
    peers as u64 * BATCH_SPACING_US / 1_000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_are_immediate_when_idle_and_stretch_under_load() {
        let (mut pace, mut now) = (TickLimit::default(), Time(10_000));
        let mut waits = Vec::new();
        for _ in 0..BURST_TICKS + 3 {
            waits.push(pace.ready_at(50).ms_since(now));
            now = now.max(pace.ready_at(50));
            pace.spend(now, 50);
        }
        assert_eq!(waits, [0, 0, 0, 0, 0, 0, 0, 0, 50, 50, 50]);
        assert!(pace.ready_at(50) <= now.plus_ms(50));
    }
}
