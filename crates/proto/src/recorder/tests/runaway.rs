//! Rules from which a peer can make a node derive more than it can hold.

use inquest_log::{Entry, ResetReason};
use inquest_roster::{NodeId, Time};
use inquest_rules::Cause;

use super::wire::Wire;
use crate::{Phase, Status};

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

const SMALL_MEMORY: usize = 4 << 20;

/// With plenty of memory, `r-1` takes what it could not retract with little.
fn guarded(memory: usize) -> Wire {
    let mut wire = Wire::with_rules(3, 0, RULES);
    wire.ends[1].recorder.scribe.room.memory = memory;
    wire.state_bytes = SMALL_MEMORY;
    wire.put(0, "guarding(1)");
    wire.put(2, "guarding(2)");
    wire.put(1, "plain(1)");
    wire.run(1_000);
    wire
}

/// Kills `r-0` at a time when `r-1` has little memory.
fn kill_guard(wire: &mut Wire) {
    wire.run(1_000);
    wire.ends[1].recorder.scribe.room.memory = SMALL_MEMORY;
    wire.kill(0);
    wire.run(8_000);
}

fn own(numbers: std::ops::Range<u32>) -> impl Iterator<Item = String> {
    numbers.map(|x| format!("a({x})"))
}

fn phase(wire: &Wire) -> Phase {
    let mut status = Status { phase: Phase::Recording, ..Status::default() };
    wire.ends[1].recorder.describe(&mut status);
    status.phase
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

/// `r-1` has halted, and its log has taken back no input and admits no loss.
fn assert_halted_whole(wire: &mut Wire) {
    assert_eq!(phase(wire), Phase::Halted);
    let refusal = wire.try_write(1, ["plain(3)".to_owned()], true, None).unwrap_err();
    assert!(refusal.to_string().contains("reset of the link from r-0"), "{refusal}");
    let takes_back = |entry: &Entry| {
        entry.event().is_some_and(|event| event.cause == Cause::Input && !event.present)
    };
    assert!(!wire.records(1).iter().any(|record| takes_back(&record.entry)));
    assert!(!has_lost_state(wire) && wire.holds(1, "plain(1)"));
}

#[test]
fn inputs_that_would_make_a_reset_too_large_are_refused() {
    let mut wire = guarded(SMALL_MEMORY);
    wire.write(1, own(0..100), true);
    kill_guard(&mut wire);
    assert!(wire.holds(1, "b(14, 14, 14)") && !wire.holds(1, "a(99)"));
    assert!(wire.ends[1].refusals[0].contains("once a peer falls silent"));
    assert_recording(&mut wire);
}

#[test]
fn a_join_that_grows_a_row_at_a_time_stays_within_what_a_reset_may_visit() {
    let rules = "input link(peer: node -> cost: int). input a(x: int). input guarding(x: int).
        input plain(x: int). message guard(peer: node, x: int). derived b(x: int).
        rule guards: guard(N, X) :- guarding(X), link(N, _).
        rule search: b(X) :- guard(_, 1), a(X), a(Y), a(Z), X + Y + Z == 99999.";
    let mut wire = Wire::with_rules(3, 0, rules);
    wire.ends[1].recorder.scribe.room.memory = SMALL_MEMORY;
    wire.put(0, "guarding(1)");
    for x in 0..100 {
        wire.run(100);
        wire.write(1, own(x..x + 1), true);
    }
    kill_guard(&mut wire);
    assert!(wire.holds(1, "a(40)") && !wire.holds(1, "a(99)"));
    assert_recording(&mut wire);
}

#[test]
fn peers_that_guard_each_other_cannot_stop_the_node() {
    let mut wire = guarded(SMALL_MEMORY);
    wire.write(2, offers(1, 0..100), true);
    wire.write(0, offers(2, 0..100), true);
    kill_guard(&mut wire);
    wire.write(2, offers(1, 0..100), false);
    wire.run(80_000);
    assert_recording(&mut wire);
}

#[test]
fn a_peer_that_fills_the_state_in_small_steps_is_barred_alone_and_reset() {
    let mut wire = guarded(SMALL_MEMORY);
    for x in 0..60 {
        wire.write(0, offers(3, x..x + 1), true);
        wire.put(2, &format!("guarding({})", 100 + x));
        wire.run(500);
        let weight = wire.ends[1].recorder.scribe.engine.weight();
        assert!(weight < 7 << 19, "{weight} bytes after {x} steps");
    }
    let is_barred = |peer| wire.ends[1].recorder.links[&NodeId(peer)].barred_until > Time(0);
    assert!(is_barred(0) && !is_barred(2));
    assert_recording(&mut wire);
}

#[test]
fn a_reset_that_would_derive_too_much_from_other_messages_resets_their_link_first() {
    let mut wire = guarded(usize::MAX);
    wire.write(2, offers(1, 0..100), true);
    kill_guard(&mut wire);
    let reasons: Vec<_> = wire.resets(1).into_iter().map(|(reason, _)| reason).collect();
    assert_eq!(reasons, [ResetReason::Restarted, ResetReason::Silent]);
    assert!(wire.holds(1, "plain(1)") && !has_lost_state(&wire));
    wire.write(2, offers(1, 0..100), false);
    wire.run(80_000);
    assert_recording(&mut wire);
}

#[test]
fn a_node_whose_reset_does_not_fit_loses_no_input_and_takes_the_drops_that_free_it() {
    for restarts in [0, 3] {
        let mut wire = guarded(usize::MAX);
        wire.write(1, own(0..100), true);
        kill_guard(&mut wire);
        for _ in 0..restarts {
            wire.run(20_000);
            wire.restart(1);
        }
        assert_halted_whole(&mut wire);
        wire.write(1, own(90..100), false);
        wire.run(20_000);
        if restarts > 0 {
            wire.restart(1);
        }
        assert!(phase(&wire) == Phase::Halted && !wire.holds(1, "a(90)"));
        wire.write(1, own(10..90), false);
        wire.run(5_000);
        assert!(wire.holds(1, "b(9, 9, 9)"));
        assert_recording(&mut wire);
    }
}

/// The drops must come before the reset, and that may be dated no later than the expiry.
#[test]
#[should_panic(expected = "a drop is dated early")]
fn known_issue_the_drops_that_free_a_halted_node_bear_their_own_time() {
    let mut wire = guarded(usize::MAX);
    wire.write(1, own(0..100), true);
    kill_guard(&mut wire);
    wire.run(20_000);
    let (given, before) = (wire.moment(1).clock, wire.records(1).len());
    wire.write(1, own(10..100), false);
    wire.run(5_000);
    assert_recording(&mut wire);
    let is_drop =
        |entry: &Entry| entry.event().is_some_and(|it| it.cause == Cause::Input && !it.present);
    let first = wire.records(1).into_iter().skip(before).find(|it| is_drop(&it.entry)).unwrap();
    assert!(first.time >= given, "a drop is dated early");
}

#[test]
fn new_rules_free_a_halted_node() {
    let mut wire = guarded(usize::MAX);
    wire.write(1, own(0..100), true);
    kill_guard(&mut wire);
    assert_halted_whole(&mut wire);
    wire.amend(|roster| roster.program = RULES.replace("a(X), a(Y), a(Z),", "a(X), Y = X, Z = X,"));
    wire.run(5_000);
    assert!(wire.holds(1, "b(99, 99, 99)"));
    assert_recording(&mut wire);
}

#[test]
fn the_tuples_of_one_write_share_one_budget() {
    let rules = "input link(peer: node -> cost: int). input go(n: int). input a(x: int).
        derived b(n: int). rule search: b(N) :- go(N), a(X), a(Y), N + X + Y == 99999.";
    let mut wire = Wire::with_rules(2, 0, rules);
    wire.ends[1].recorder.scribe.room.memory = 16 << 20;
    wire.write(1, own(0..500), true);
    // Each visits an eighth of the rows that a write may.
    let tuples = (0..20).map(|n| format!("go({n})")).chain(["link(r-0, 7)".to_owned()]);
    wire.write(1, tuples, true);
    wire.run(100);
    assert!(wire.holds(1, "go(7)") && !wire.holds(1, "go(8)"));
    assert_eq!(wire.ends[1].refusals.len(), 12);
    assert!(wire.ends[1].refusals.iter().all(|it| it.contains("give it in another")));
    wire.put(1, "go(8)");
    assert!(wire.holds(1, "go(8)"));
}

#[test]
fn a_wide_tuple_is_charged_its_size() {
    let rules = "input link(peer: node -> cost: int). input go(t: text). input a(x: int).
        derived b(x: int, y: int -> s: text, t: text, u: text, v: text).
        rule fill: b(X, Y, T, T, T, T) :- go(T), a(X), a(Y).";
    for (length, fits) in [(1, true), (255, false)] {
        let mut wire = Wire::with_rules(2, 0, rules);
        wire.ends[1].recorder.scribe.room.memory = SMALL_MEMORY;
        let go = format!("go(\"{}\")", "x".repeat(length));
        wire.write(1, own(0..70).chain([go.clone()]), true);
        assert_eq!(wire.holds(1, &go), fits);
    }
}

#[test]
fn an_input_is_refused_if_an_every_could_then_never_hold() {
    let rules = "input job(j: int). input task(j: int, t: int). input ran(j: int, t: int).
        derived done(j: int).
        rule done: done(J) :- job(J), every task(J, T) has ran(J, T).";
    let mut wire = Wire::with_rules(1, 0, rules);
    wire.ends[0].refusals.clear();
    let most = (inquest_rules::MAX_SUPPORT - 1) / 2;
    let give = |wire: &mut Wire, table: &str, count: usize| {
        for first in (0..count).step_by(crate::MAX_WRITE_TUPLES) {
            let tasks = first..count.min(first + crate::MAX_WRITE_TUPLES);
            wire.write(0, tasks.map(|task| format!("{table}(1, {task})")), true);
            wire.run(100);
        }
        std::mem::take(&mut wire.ends[0].refusals)
    };
    wire.put(0, "job(1)");
    let refusals = give(&mut wire, "task", most + 2);
    assert!(refusals.len() == 2 && refusals[0].contains("split the job"), "{refusals:?}");
    assert_eq!(give(&mut wire, "ran", most), [""; 0]);
    assert!(wire.holds(0, "done(1)"));

    // The same if the job is named last.
    wire.write(0, ["job(1)".to_owned()], false);
    assert_eq!(give(&mut wire, "task", most + 1), [""; 0]);
    wire.put(0, "job(1)");
    wire.run(100);
    assert!(wire.ends[0].refusals.len() == 1 && !wire.holds(0, "job(1)"));
}
