//! A route that is withdrawn while its receiver is stopped, with renewals saved for it.

use super::wire::{Wire, originations, route};

/// Three hold times, and a round trip.
const LONGEST_KEPT_MS: u64 = 18_100;

/// Node 1 is away for between two and three hold times. Node 0 withdraws the first of its routes.
fn assert_withdrawn_after_the_stop(routes: u32) {
    for down_ms in [13_000, 14_000, 16_000, 17_000] {
        let mut wire = Wire::line(2, 0);
        wire.write(0, originations(0..routes), true);
        wire.run(2_500);
        assert!(wire.holds(1, &route(0)));
        let stopped = wire.now;
        wire.stop(1);
        wire.run(500);
        wire.write(0, originations(0..1), false);
        wire.run(down_ms - 500);
        wire.restart(1);
        wire.run((LONGEST_KEPT_MS - down_ms).min(2_500));
        assert!(!wire.holds(1, &route(0)), "kept after a stop of {down_ms} ms");
        wire.run(5_000);
        assert!(!wire.holds(1, &route(0)));
        assert!(wire.resets(1).iter().all(|(_, time)| time.ms_since(stopped) <= 18_000));
        wire.audit();
    }
}

#[test]
fn a_withdrawn_route_goes_soon_after_a_long_stop_if_another_stands() {
    assert_withdrawn_after_the_stop(2);
}

/// The sender has given the session up, and has nothing left to send in a new one.
#[test]
fn a_withdrawn_last_route_goes_soon_after_a_long_stop() {
    assert_withdrawn_after_the_stop(1);
}
