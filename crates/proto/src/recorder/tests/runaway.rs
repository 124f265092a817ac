//! Rules from which a peer can make a node derive more than it can hold.

use inquest_log::{Entry, ResetReason};
use inquest_roster::{NodeId, Time};
use inquest_rules::Cause;

use super::wire::Wire;

/// `r-1` derives a product of its `a` while it has no `guard(1)`, and of peers' `item(1, _)` and
/// `item(2, _)` while it lacks the guard of that number.
const RULES: &str = "input link(peer: node -> cost: int).
    input a(x: int). input plain(x: int). input guarding(x: int). input offer(kind: int, x: int).
    message guard(peer: node, x: int). message item(peer: node, kind: int, x: int).
    derived b(x: int, y: int, z: int).
    rule guards: guard(N, X) :- guarding(X), link(N, _).
    rule offers: item(N, K, X) :- offer(K, X), link(N, _).
    rule own: b(X, Y, Z) :- a(X), a(Y), a(Z), not guard(_, 1).
    rule heard: b(X, Y, Z) :- item(_, K, X), item(_, K, Y), item(_, K, Z), not guard(_, K).";

fn guarded() -> Wire {
    let mut wire = Wire::with_rules(3, 0, RULES);
    wire.ends[1].recorder.scribe.state_bytes = 4 << 20;
    wire.put(0, "guarding(1)");
    wire.put(2, "guarding(2)");
    wire.run(1_000);
    wire
}

fn offers(kind: u32, numbers: std::ops::Range<u32>) -> impl Iterator<Item = String> {
    numbers.map(move |x| format!("offer({kind}, {x})"))
}

fn has_lost_state(wire: &Wire) -> bool {
    wire.records(1).iter().any(|record| record.entry == Entry::Lost)
}

/// `r-1` logs an input and a message, closes blocks, and no witness finds fault with any log.
fn assert_recording(wire: &mut Wire) {
    let before = wire.ends[1].recorder.head();
    wire.put(1, "plain(2)");
    wire.put(2, "guarding(9)");
    wire.run(3_000);
    assert!(wire.ends[1].recorder.head().blocks > before.blocks + 1);
    assert!(wire.holds(1, "plain(2)") && wire.holds(1, "guard(r-2, 9)"));
    wire.audit();
}

/// `r-1` has stopped, and its log has taken back no input and admits no loss.
fn assert_stopped_whole(wire: &mut Wire) {
    assert_eq!(wire.tick(1).unwrap_err().kind(), std::io::ErrorKind::OutOfMemory);
    let takes_back = |entry: &Entry| {
        entry.event().is_some_and(|event| event.cause == Cause::Input && !event.present)
    };
    assert!(!wire.records(1).iter().any(|record| takes_back(&record.entry)));
    assert!(!has_lost_state(wire) && wire.holds(1, "plain(1)"));
}

#[test]
fn a_reset_that_would_derive_too_much_from_inputs_costs_none_of_them() {
    let mut wire = guarded();
    wire.write(1, (0..100).map(|x| format!("a({x})")), true);
    wire.put(1, "plain(1)");
    wire.run(1_000);
    wire.kill(0);
    wire.run(10_000);
    assert_stopped_whole(&mut wire);
}

#[test]
fn a_reset_that_would_derive_too_much_from_other_messages_resets_their_link_first() {
    let mut wire = guarded();
    wire.put(1, "plain(1)");
    wire.write(2, offers(1, 0..100), true);
    wire.run(1_000);
    wire.kill(0);
    wire.run(8_000);
    let reasons: Vec<_> = wire.resets(1).into_iter().map(|(reason, _)| reason).collect();
    assert_eq!(reasons, [ResetReason::Restarted, ResetReason::Silent]);
    assert!(wire.holds(1, "plain(1)") && !has_lost_state(&wire));
    wire.write(2, offers(1, 0..100), false);
    wire.run(80_000);
    assert_recording(&mut wire);
}

#[test]
fn peers_that_guard_each_other_cannot_make_the_node_lose_its_state() {
    let mut wire = guarded();
    wire.put(1, "plain(1)");
    wire.write(2, offers(1, 0..100), true);
    wire.write(0, offers(2, 0..100), true);
    wire.run(1_000);
    wire.kill(0);
    wire.run(8_000);
    assert_stopped_whole(&mut wire);
}

#[test]
fn a_peer_that_fills_the_state_in_small_steps_is_barred_alone_and_its_reset_stops_the_node() {
    let mut wire = guarded();
    wire.put(1, "plain(1)");
    for x in 0..60 {
        wire.write(0, offers(3, x..x + 1), true);
        wire.put(2, &format!("guarding({})", 100 + x));
        wire.run(500);
        let weight = wire.ends[1].recorder.scribe.engine.weight();
        assert!(weight < 7 << 19, "{weight} bytes after {x} steps");
    }
    let is_barred = |peer| wire.ends[1].recorder.links[&NodeId(peer)].barred_until > Time(0);
    assert!(is_barred(0) && !is_barred(2));
    // All that it has made the node derive is more than its reset may take back in one step.
    assert_stopped_whole(&mut wire);
}
