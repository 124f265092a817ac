//! A leader is not blamed for the time that busy machines take.
//!
//! To replace it costs a message from every notary to every other, and the next leader is no quicker. So a
//! notary that runs late itself, or whose peers answer late, waits longer. Liars are under a third of
//! those peers, and the rest give up on a leader without the few notaries that they can mislead.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use inquest_roster::{NodeId, Time};

/// The timeouts have room for this much.
const USUAL_TRIP_MS: u64 = 300;
const USUAL_WORK_MS: u64 = 150;
/// A seal takes about this many round trips, and this many turns of work: the leader's and the rest's.
const TRIPS_PER_SEAL: u64 = 4;
const TURNS_PER_SEAL: u64 = 3;
const MAX_ALLOWANCE_MS: u64 = 8_000;
const KEPT_TRIPS: usize = 15;
/// A trip that began longer ago says nothing about the present.
const MAX_TRIP_AGE_MS: u64 = 30_000;

struct Trip {
    notary: NodeId,
    asked: Time,
    ms: u64,
}

#[derive(Default)]
pub(crate) struct Congestion {
    /// When each notary that owes a reply was last asked.
    unanswered: BTreeMap<NodeId, Time>,
    /// One for a notary at most, the latest first. They go by when they began, since a liar chooses
    /// when its own ends. Those that began together are kept together.
    trips: Vec<Trip>,
    /// How many other notaries there are to ask.
    pub peers: usize,
    /// The last two, since one may span a pause of the process.
    work_ms: [u64; 2],
    work_began: Option<Time>,
    /// How much longer a round may take.
    pub allowance_ms: u64,
}

impl Congestion {
    pub fn note_asked(&mut self, notary: NodeId, now: Time) {
        self.unanswered.insert(notary, now);
    }

    /// `asked` is what the reply says. One that nobody asked for would let liars crowd out the rest.
    pub fn note_reply(&mut self, notary: NodeId, asked: Time, now: Time) {
        if self.unanswered.remove(&notary).is_none_or(|last| last < asked) {
            return;
        }
        self.trips.retain(|it| it.notary != notary);
        self.trips.push(Trip { notary, asked, ms: now.ms_since(asked) });
        self.trips.sort_by_key(|it| Reverse(it.asked));
        let earliest = self.trips.get(KEPT_TRIPS - 1).map(|it| it.asked);
        self.trips.retain(|it| Some(it.asked) >= earliest);
        self.review(now);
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
            self.review(now);
        } else if self.trips.last().is_some_and(|it| it.is_old(now)) {
            self.review(now);
        }
    }

    fn review(&mut self, now: Time) {
        self.trips.retain(|it| !it.is_old(now));
        let mut trips_ms: Vec<_> = self.trips.iter().map(|it| it.ms).collect();
        trips_ms.sort_unstable_by(|a, b| b.cmp(a));
        let expected = KEPT_TRIPS.min(self.peers);
        let trip_ms = trips_ms.get(expected.max(trips_ms.len()) / 2).copied().unwrap_or(0);
        let work_ms = self.work_ms[0].min(self.work_ms[1]);
        let excess = |ms: u64, usual_ms| ms.min(MAX_ALLOWANCE_MS).saturating_sub(usual_ms);
        let allowance_ms = TRIPS_PER_SEAL * excess(trip_ms, USUAL_TRIP_MS)
            + TURNS_PER_SEAL * excess(work_ms, USUAL_WORK_MS);
        self.allowance_ms = allowance_ms.min(MAX_ALLOWANCE_MS);
    }
}

impl Trip {
    fn is_old(&self, now: Time) -> bool {
        now.ms_since(self.asked) > MAX_TRIP_AGE_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIARS: u16 = 8;
    const NOTARIES: u16 = 3 * LIARS + 1;

    impl Congestion {
        fn among(peers: u16) -> Self {
            Self { peers: peers.into(), ..Self::default() }
        }

        fn note_trip(&mut self, notary: u16, ended: u64, ms: u64) {
            self.note_asked(NodeId(notary), Time(ended - ms));
            self.note_reply(NodeId(notary), Time(ended - ms), Time(ended));
        }
    }

    #[test]
    fn neither_a_minority_of_late_peers_nor_one_pause_stretches_a_timeout() {
        let mut congestion = Congestion::among(NOTARIES);
        for turn in 0..60 {
            let ms = if turn % 3 == 0 { 9_000 } else { 20 };
            congestion.note_trip(turn, 40_000 + u64::from(turn) + ms, ms);
        }
        congestion.begin_work(Time(0));
        congestion.tick(Time(60_000));
        (0..8).for_each(|turn| congestion.note_trip(0, 60_000 + turn, 9_000));
        assert_eq!(congestion.allowance_ms, 0);

        (0..8).for_each(|turn| congestion.note_trip(turn, 60_500, 500));
        assert_eq!(congestion.allowance_ms, 800);
        congestion.begin_work(Time(61_000));
        congestion.tick(Time(61_450));
        assert_eq!(congestion.allowance_ms, 1_700);
    }

    /// The notaries are asked in turn, or all at once. A reply may bear a later time than its question.
    #[test]
    fn liars_that_release_held_replies_together_stretch_no_timeout() {
        for (apart_ms, false_date) in [(1_000, None), (0, None), (1_000, Some(Time(24_500)))] {
            let mut congestion = Congestion::among(NOTARIES);
            let asked = |notary| Time(u64::from(notary) * apart_ms);
            let is_liar = |notary: &u16| notary % 3 == 1;
            for notary in 0..NOTARIES {
                congestion.note_asked(NodeId(notary), asked(notary));
                if !is_liar(&notary) {
                    congestion.note_reply(NodeId(notary), asked(notary), asked(notary).plus_ms(20));
                }
            }
            for liar in (0..NOTARIES).filter(is_liar) {
                congestion.note_reply(
                    NodeId(liar),
                    false_date.unwrap_or(asked(liar)),
                    Time(28_000),
                );
                assert_eq!(congestion.allowance_ms, 0, "{apart_ms} ms apart, {false_date:?}");
            }
        }
    }

    #[test]
    fn old_trips_stretch_no_timeout() {
        let mut congestion = Congestion::among(NOTARIES);
        (0..LIARS).for_each(|notary| congestion.note_trip(notary, 60_000, 60_000));
        assert_eq!(congestion.allowance_ms, 0);
        (0..NOTARIES).for_each(|notary| congestion.note_trip(notary, 70_000, 500));
        assert_eq!(congestion.allowance_ms, 800);
        congestion.tick(Time(70_000 + MAX_TRIP_AGE_MS));
        assert_eq!(congestion.allowance_ms, 0);
    }
}
