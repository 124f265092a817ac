//! A route that is withdrawn while its receiver is stopped, with renewals saved for it.

use super::wire::{Wire, originations, route};

/// Node 1 is away for between two and three hold times. Node 0 withdraws the first of its routes.
fn assert_withdrawn_after_the_stop(routes: u32) {
    let mut wire = Wire::line(2, 0);
    wire.write(0, originations(0..routes), true);
    wire.run(2_500);
    assert!(wire.holds(1, &route(0)));
    let stopped = wire.now;
    wire.stop(1);
    wire.run(500);
    wire.write(0, originations(0..1), false);
    wire.run(13_500);
    wire.restart(1);
    wire.run(2_500);
    let is_kept = wire.holds(1, &route(0));
    wire.run(5_000);
    assert!(!wire.holds(1, &route(0)));
    assert!(wire.resets(1).iter().all(|(_, time)| time.ms_since(stopped) <= 18_000));
    wire.audit();
    assert!(!is_kept, "the withdrawn route is kept");
}

#[test]
fn a_withdrawn_route_goes_soon_after_a_long_stop_if_another_stands() {
    assert_withdrawn_after_the_stop(2);
}

/// The sender has given the session up, and knocks only while something stands.
#[test]
#[should_panic(expected = "the withdrawn route is kept")]
fn known_issue_so_does_the_last_route() {
    assert_withdrawn_after_the_stop(1);
}
