//! The cluster's time: the median of the notaries' wall clocks.
//!
//! A notary judges a proposed time by this median and not by its own clock, so one whose clock is
//! an hour off still votes, and a minority of wrong or lying clocks cannot move a seal's time.

use std::collections::BTreeMap;

use inquest_roster::{NodeId, Time};

/// Both of the machine's clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// Never steps.
    pub steady: Time,
    /// May be wrong, and may step.
    pub wall: Time,
}

#[derive(Default)]
pub(crate) struct Clocks {
    /// What each notary's clock said, and the steady time then.
    readings: BTreeMap<NodeId, (Time, Time)>,
}

/// A slower reply says too little about when the clock was read.
const MAX_ROUND_TRIP_MS: u64 = 1_000;

impl Clocks {
    pub fn read(&mut self, notary: NodeId, clock: Time, asked: Time, now: Now) {
        let round_trip_ms = now.steady.ms_since(asked);
        if round_trip_ms <= MAX_ROUND_TRIP_MS {
            self.readings.insert(notary, (clock, now.steady.minus_ms(round_trip_ms / 2)));
        }
    }

    pub fn median(&self, notaries: &[NodeId], now: Now) -> Time {
        let readings = notaries.iter().filter_map(|notary| self.readings.get(notary));
        let others = readings.map(|&(clock, at)| clock.plus_ms(now.steady.ms_since(at)));
        let mut clocks: Vec<_> = others.chain([now.wall]).collect();
        let middle = (clocks.len() - 1) / 2;
        *clocks.select_nth_unstable(middle).1
    }
}
