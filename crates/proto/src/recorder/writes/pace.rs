//! Slows the application down while those who must take its changes are behind.
//!
//! It is never stopped, or liars that acknowledge slowly could silence it.

use inquest_roster::Time;

/// While most of its peers lag, a node takes one write in this time.
const STRAINED_WRITE_MS: u64 = 250;
/// While its witnesses lag, it logs this much of writes: several times the standard load.
const SLOWED_BYTES_PER_MS: u64 = 2_000;
/// It may run this far ahead of that, since it looks again only at the next tick.
const AHEAD_MS: u64 = 100;

#[derive(Default)]
pub(super) struct Pace {
    pub peers_lag: bool,
    pub witnesses_lag: bool,
    last_taken: Time,
    /// When the writes so far would have been taken at the slow rate, in bytes since time began.
    paid_at: u64,
    is_resting: bool,
}

impl Pace {
    pub fn is_resting(&self) -> bool {
        self.is_resting
    }

    pub fn took(&mut self, now: Time, bytes: usize) {
        self.last_taken = now;
        self.charge(now, bytes);
    }

    /// For a small part of a write.
    pub fn charge(&mut self, now: Time, bytes: usize) {
        if self.witnesses_lag {
            self.paid_at = self.paid_at.max(now.0 * SLOWED_BYTES_PER_MS) + bytes as u64;
        }
        self.review(now);
    }

    /// Gives the end of the rest, if there is one.
    pub fn review(&mut self, now: Time) -> Option<Time> {
        if !self.witnesses_lag {
            self.paid_at = 0;
        }
        let for_peers = self.peers_lag.then(|| self.last_taken.plus_ms(STRAINED_WRITE_MS));
        let for_witnesses = Time(self.paid_at / SLOWED_BYTES_PER_MS).minus_ms(AHEAD_MS);
        let end = for_peers.max(Some(for_witnesses)).filter(|&end| now < end);
        self.is_resting = end.is_some();
        end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes that a writer gets through in ten seconds of ticks.
    fn taken(pace: &mut Pace, write_bytes: usize) -> usize {
        let mut all = 0;
        for now in (1_000..11_000).step_by(50).map(Time) {
            pace.review(now);
            for _ in 0..10_000 {
                if !pace.is_resting() {
                    pace.took(now, write_bytes);
                    all += write_bytes;
                }
            }
        }
        all
    }

    #[test]
    fn lagging_witnesses_slow_small_and_large_writes_to_one_rate() {
        for write_bytes in [50, 5_000, 1_000_000] {
            let mut pace = Pace { witnesses_lag: true, ..Pace::default() };
            let all = taken(&mut pace, write_bytes);
            assert!((20_000_000..=21_200_000).contains(&all), "{all} in writes of {write_bytes}");
        }
    }

    #[test]
    fn the_rest_ends_once_the_witnesses_have_caught_up() {
        let mut pace = Pace { witnesses_lag: true, ..Pace::default() };
        pace.took(Time(1_000), 100_000_000);
        assert!(pace.is_resting());
        pace.witnesses_lag = false;
        assert_eq!(pace.review(Time(1_001)), None);
        assert_eq!(taken(&mut pace, 50), 200 * 10_000 * 50);
    }
}
