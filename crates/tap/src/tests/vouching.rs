//! What a run vouches for when the tap is held up, or when it and the daemon get different packets.

use inquest_roster::Time;

use super::*;
use crate::receipts::Receipts;
use crate::run::Run;

/// A tap beside a session that it has seen from its start, with the best path of 10.4.0.0/16.
struct Tap {
    wire: Wire,
    receipts: Receipts,
    run: Run,
    /// The end of each lease, by its start.
    leases: BTreeMap<Time, Time>,
    last_change: Time,
}

impl Tap {
    fn new() -> Self {
        let (mut wire, mut run) = (Wire::established(&captured(BIRD_OPEN)), Run::new(179));
        let table = [FRR_OPEN, KEEPALIVE, FRR_V4, ENDS_OF_RIB[0], ENDS_OF_RIB[1]];
        wire.give(Input::Best(table.map(captured).concat()));
        wire.take();
        std::mem::swap(&mut wire.observer, &mut run.observer);
        let (receipts, leases, last_change) = Default::default();
        let mut tap = Self { wire, receipts, run, leases, last_change };
        tap.idle();
        tap
    }

    fn give(&mut self, input: Input) {
        self.receipts.add(self.wire.now, input);
        while let Some((time, input)) = self.receipts.next_input() {
            for record in self.run.take(time, input) {
                self.leases.insert(record.since, record.seen);
                let before = self.wire.changes.len();
                self.wire.show(record.sightings);
                if self.wire.changes.len() > before {
                    self.last_change = record.seen;
                }
            }
        }
    }

    fn send(&mut self, is_peer: bool, bytes: &[u8]) {
        let packet = self.wire.cut(is_peer, bytes, usize::MAX).remove(0);
        self.give(on_the_wire(packet));
    }

    fn pass(&mut self, ms: u64) -> Time {
        self.wire.now = self.wire.now.plus_ms(ms);
        self.wire.now
    }

    /// Runs for two seconds, and returns all changes.
    fn idle(&mut self) -> Vec<String> {
        for _ in 0..8 {
            let now = self.pass(250);
            self.give(sockets(now, true));
        }
        self.wire.take()
    }

    fn covers(&self, time: Time) -> bool {
        self.leases.iter().any(|(&since, &until)| (since..=until).contains(&time))
    }
}

#[test]
fn a_stall_in_which_a_best_path_changed_at_an_unknown_time_has_no_lease() {
    let mut tap = Tap::new();
    let (before, during, _) = (tap.pass(0), tap.pass(700), tap.pass(700));
    tap.give(sockets(tap.wire.now, true));
    tap.give(Input::Late);
    tap.give(Input::Best(update("100a04", "")));
    assert_eq!(tap.idle(), ["?-route(10.4.0.0/16)"]);
    assert_eq!([before, during, tap.wire.now].map(|it| tap.covers(it)), [true, false, true]);
}

#[test]
fn a_stall_in_which_only_packets_came_loses_neither_its_lease_nor_their_times() {
    let mut tap = Tap::new();
    let arrival = tap.pass(3_000);
    tap.send(true, &update("", "100a01"));
    tap.pass(200);
    tap.send(false, &captured(KEEPALIVE));
    tap.pass(3_000);
    assert_eq!(tap.idle(), [heard("10.1.0.0/16", 0)]);
    assert_eq!((tap.last_change, tap.leases.len()), (arrival, 1));
}

#[test]
fn after_dropped_packets_a_session_is_blind_until_it_shows_that_it_lost_none() {
    for has_lost in [false, true] {
        let mut tap = Tap::new();
        if has_lost {
            tap.wire.cut(true, &update("", "100a01"), 1_400);
        }
        tap.give(Input::Dropped);
        assert_eq!(tap.idle().iter().filter(|it| it.starts_with("blind(")).count(), 2);
        [false, true, false].into_iter().for_each(|it| tap.send(it, &captured(KEEPALIVE)));
        let changes = tap.idle();
        let is_whole = |table| changes.contains(&format!(r#"-blind("{table}","192.0.2.2")"#));
        assert_eq!(["heard", "sent"].map(is_whole), [!has_lost, true], "{changes:?}");
    }
}

#[test]
fn a_stall_in_which_packets_were_dropped_has_no_lease() {
    let mut tap = Tap::new();
    let (during, now) = (tap.pass(3_000), tap.pass(3_000));
    tap.give(sockets(now, true));
    tap.give(Input::Dropped);
    tap.idle();
    assert!(!tap.covers(during) && tap.covers(tap.wire.now));
}

#[test]
fn a_segment_is_heard_only_once_the_machine_acknowledges_it() {
    for is_replaced in [false, true] {
        let mut tap = Tap::new();
        let start = tap.wire.next[1];
        tap.send(true, &update("", "100a01"));
        assert!(matches!(&tap.idle()[..], [only] if only.starts_with(r#"blind("heard""#)));
        if is_replaced {
            tap.wire.next[1] = start;
            tap.send(true, &update("", "100a02"));
        }
        tap.send(false, &captured(KEEPALIVE));
        let taken = heard(if is_replaced { "10.2.0.0/16" } else { "10.1.0.0/16" }, 0);
        assert_eq!(tap.idle(), [&taken, r#"-blind("heard","192.0.2.2")"#]);
    }
}

#[test]
fn a_reset_that_leaves_the_socket_standing_ends_no_session() {
    let mut tap = Tap::new();
    tap.give(on_the_wire(tap.wire.packet(true, tap.wire.next[1], &[], "R")));
    assert_eq!(tap.idle(), [""; 0]);
}
