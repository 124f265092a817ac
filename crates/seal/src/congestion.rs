//! A leader is not blamed for the time that busy machines take.
//!
//! To replace it costs a message from every notary to every other, and the next leader is no quicker. So a
//! notary that runs late itself, or whose peers answer late, waits longer. Liars are under a third of
//! those peers, and the rest give up on a leader without the few notaries that they can mislead.

use std::collections::VecDeque;

use inquest_roster::{NodeId, Time};

/// The timeouts have room for this much.
const USUAL_TRIP_MS: u64 = 300;
const USUAL_WORK_MS: u64 = 150;
/// A seal takes about this many round trips, and this many turns of work: the leader's and the rest's.
const TRIPS_PER_SEAL: u64 = 4;
const TURNS_PER_SEAL: u64 = 3;
const MAX_ALLOWANCE_MS: u64 = 8_000;
const KEPT_TRIPS: usize = 15;

#[derive(Default)]
pub(crate) struct Congestion {
    /// One for a notary at most.
    trips_ms: VecDeque<(NodeId, u64)>,
    /// The last two, since one may span a pause of the process.
    work_ms: [u64; 2],
    work_began: Option<Time>,
    /// How much longer a round may take.
    pub allowance_ms: u64,
}

impl Congestion {
    pub fn note_trip(&mut self, notary: NodeId, ms: u64) {
        self.trips_ms.retain(|&(other, _)| other != notary);
        self.trips_ms.push_back((notary, ms));
        self.trips_ms.drain(..self.trips_ms.len().saturating_sub(KEPT_TRIPS));
        self.review();
    }

    /// The notary checks a table now, and learns how long that took when it next reads the clock.
    pub fn begin_work(&mut self, now: Time) {
        self.work_began = Some(now);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.work_began.map(|began| began.plus_ms(1))
    }

    pub fn tick(&mut self, now: Time) {
        if let Some(began) = self.work_began.take_if(|began| *began < now) {
            self.work_ms = [self.work_ms[1], now.ms_since(began)];
            self.review();
        }
    }

    fn review(&mut self) {
        let mut trips_ms: Vec<_> = self.trips_ms.iter().map(|&(_, ms)| ms).collect();
        trips_ms.sort_unstable_by(|a, b| b.cmp(a));
        let trip_ms = trips_ms.get(KEPT_TRIPS / 2).copied().unwrap_or(0);
        let work_ms = self.work_ms[0].min(self.work_ms[1]);
        let excess = |ms: u64, usual_ms| ms.min(MAX_ALLOWANCE_MS).saturating_sub(usual_ms);
        let allowance_ms = TRIPS_PER_SEAL * excess(trip_ms, USUAL_TRIP_MS)
            + TURNS_PER_SEAL * excess(work_ms, USUAL_WORK_MS);
        self.allowance_ms = allowance_ms.min(MAX_ALLOWANCE_MS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_minority_of_late_peers_nor_one_pause_stretches_a_timeout() {
        let mut congestion = Congestion::default();
        (0..60).for_each(|turn| {
            congestion.note_trip(NodeId(turn), if turn % 3 == 0 { 9_000 } else { 20 })
        });
        congestion.begin_work(Time(0));
        congestion.tick(Time(60_000));
        (0..8).for_each(|_| congestion.note_trip(NodeId(0), 9_000));
        assert_eq!(congestion.allowance_ms, 0);

        (0..8).for_each(|turn| congestion.note_trip(NodeId(turn), 500));
        assert_eq!(congestion.allowance_ms, 800);
        congestion.begin_work(Time(61_000));
        congestion.tick(Time(61_450));
        assert_eq!(congestion.allowance_ms, 1_700);
    }
}
