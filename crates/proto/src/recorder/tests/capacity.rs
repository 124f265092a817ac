//! Nodes that are given more than they could snapshot or retract, at a small scale.

use std::ops::Range;

use inquest_roster::{NodeId, Time};
use rand::distr::{Alphanumeric, SampleString};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::wire::{Wire, originations, route};
use crate::{Author, LinkMessage};

const BLOCK_BYTES: usize = 1 << 20;
/// What witnesses take, at that scale.
const COPIED_BYTES: usize = BLOCK_BYTES / 240 * 250;

const RULES: &str = "input link(peer: node -> cost: int).
    input go(). input slot(n: int). input name(a: text). input note(n: int -> a: text, b: text).
    input offer(a: text). message item(peer: node, a: text). message thanks(peer: node, a: text).
    derived entry(a: text, n: int). derived held(peer: node, a: text).
    rule fill: entry(A, N) :- go(), slot(N), name(A).
    rule offers: item(N, A) :- offer(A), link(N, _).
    rule holds: held(N, A) :- item(N, A).
    rule accepts: thanks(N, A) :- held(N, A).";

fn text(seed: u64) -> String {
    Alphanumeric.sample_string(&mut ChaCha8Rng::seed_from_u64(seed), 250)
}

fn texts(table: &str, seeds: Range<u64>) -> impl Iterator<Item = String> {
    seeds.map(move |seed| format!("{table}(\"{}\")", text(seed)))
}

fn notes(numbers: Range<u64>) -> impl Iterator<Item = String> {
    numbers.map(|n| format!("note({n}, \"{}\", \"{}\")", text(2 * n), text(2 * n + 1)))
}

fn has_note(wire: &Wire, number: u64) -> bool {
    wire.holds(1, &format!("note({number})"))
}

fn shrink_blocks(wire: &mut Wire, index: usize) {
    wire.block_bytes = BLOCK_BYTES;
    wire.restart(index);
    wire.ends[index].disk.largest_block = 0;
    wire.run(2_000);
}

fn small(nodes: usize) -> Wire {
    let mut wire = Wire::with_rules(nodes, 0, RULES);
    wire.run(100);
    shrink_blocks(&mut wire, 1);
    wire
}

fn is_barred(wire: &Wire, at: usize, peer: u16) -> bool {
    wire.ends[at].recorder.links.get(&NodeId(peer)).is_some_and(|it| it.barred_until > Time(0))
}

/// `r-1` still records, witnesses could take each of its blocks, and no replay finds fault.
fn assert_copyable(wire: &mut Wire) {
    let blocks = wire.ends[1].recorder.head().blocks;
    wire.run(3_000);
    assert!(wire.ends[1].recorder.head().blocks > blocks + 1);
    let largest = wire.ends[1].disk.largest_block;
    assert!(largest <= COPIED_BYTES, "a block has {largest} bytes");
    wire.audit();
}

fn takes_a_snapshot(wire: &mut Wire) -> bool {
    let first = wire.ends[1].recorder.head().blocks;
    for _ in 0..80 {
        wire.write(1, (0..200).map(|cost| format!("link(r-0, {cost})")), true);
        wire.run(1_000);
    }
    wire.view(1, |view| {
        (first..view.head.body.blocks).any(|number| view.log.block(number).unwrap().has_snapshot)
    })
}

#[test]
fn one_input_is_taken_just_under_the_limit_and_refused_just_over_it() {
    // An entry counts 2 * 253 bytes and a name 2 * 252, of 7/8 * 4/5 of a block.
    for (names, fits) in [(130, true), (134, false)] {
        let mut wire = small(2);
        wire.write(1, (0..10).map(|n| format!("slot({n})")).chain(texts("name", 0..names)), true);
        wire.run(2_000);
        wire.put(1, "go()");
        wire.run(2_000);
        assert_eq!((wire.holds(1, "go()"), wire.ends[1].refusals.is_empty()), (fits, fits));
        wire.write(1, ["go()".to_owned()], false);
        assert!(!wire.holds(1, "go()"));
        assert_copyable(&mut wire);
    }
}

#[test]
fn inputs_are_refused_before_their_snapshot_outgrows_a_block_and_a_drop_makes_room() {
    let mut wire = small(2);
    for start in (0..4_000).step_by(100) {
        wire.write(1, notes(start..start + 100), true);
        wire.run(500);
    }
    // A note counts about 494 bytes.
    assert!(has_note(&wire, 1_470) && !has_note(&wire, 1_500));
    assert!(wire.ends[1].refusals.iter().all(|it| it.contains("state is at its limit")));
    assert!(takes_a_snapshot(&mut wire));
    wire.write(1, notes(0..400), false);
    wire.write(1, notes(5_000..5_050), true);
    assert!(has_note(&wire, 5_049));
    assert_copyable(&mut wire);
}

#[test]
fn a_raised_limit_takes_more_only_of_what_a_snapshot_can_hold() {
    for compresses in [true, false] {
        let mut wire = small(2);
        wire.state_limit = Some(3 * BLOCK_BYTES);
        shrink_blocks(&mut wire, 1);
        for start in (0..3_000).step_by(100) {
            let alike = |n| format!("note({n}, \"{}\", \"{}\")", text(0), text(1));
            let both = (start..start + 100).map(alike).zip(notes(start..start + 100));
            wire.write(1, both.map(|it| if compresses { it.0 } else { it.1 }), true);
            wire.run(500);
        }
        assert_eq!(has_note(&wire, 2_999), compresses);
        assert!(takes_a_snapshot(&mut wire));
        assert_copyable(&mut wire);
    }
}

#[test]
fn new_inputs_with_long_reasons_fill_the_state() {
    let mut wire = small(2);
    for n in 0..3_000 {
        let why = (0..4).map(|part| text(4 * n + part)).collect();
        let author = Some(Author { who: "ops".into(), why });
        wire.try_write(1, [format!("slot({n})")], true, author).unwrap();
        wire.run(10);
    }
    assert!(wire.holds(1, "slot(500)") && !wire.holds(1, "slot(2999)"));
    assert!(takes_a_snapshot(&mut wire));
    assert_copyable(&mut wire);
}

#[test]
fn a_lowered_limit_bounds_the_tuples_and_not_their_reasons() {
    let mut wire = small(2);
    wire.state_limit = Some(BLOCK_BYTES / 16);
    shrink_blocks(&mut wire, 1);
    let slots = |numbers: Range<u64>| numbers.map(|n| format!("slot({n})"));
    let author = Some(Author { who: "ops".into(), why: text(0) });
    wire.try_write(1, slots(0..500), true, author).unwrap();
    wire.run(1_000);
    wire.restart(1);
    assert!(wire.holds(1, "slot(499)") && wire.ends[1].recorder.scribe.fullness() < 0.5);
    for first in (500..20_000).step_by(500) {
        wire.write(1, slots(first..first + 500), true);
        wire.run(100);
    }
    assert!(!wire.holds(1, "slot(19999)"));
}

#[test]
fn new_values_with_long_reasons_are_refused_before_the_snapshot_outgrows_a_block() {
    let (mut wire, numbers) = (small(2), || (0..3_000).step_by(50));
    let give = |wire: &mut Wire, first: u64, value: &str, author| {
        let tuples = (first..first + 50).map(|n| format!("note({n}, {value}, b)"));
        wire.try_write(1, tuples, true, author).unwrap();
        wire.run(100);
    };
    numbers().for_each(|first| give(&mut wire, first, "old", None));
    for first in numbers() {
        give(&mut wire, first, "new", Some(Author { who: "w".repeat(500), why: "y".repeat(500) }));
        if first == 1_000 {
            wire.restart(1);
        }
    }
    assert!(!wire.ends[1].refusals.is_empty() && wire.ends[1].recorder.scribe.fullness() <= 1.0);
    assert!(takes_a_snapshot(&mut wire));
    numbers().for_each(|first| give(&mut wire, first, "old", None));
    assert_eq!(wire.ends[1].recorder.scribe.room.reasons.bytes(), 0);
    assert_copyable(&mut wire);
}

#[test]
fn values_that_compress_are_not_all_replaced_by_ones_that_do_not() {
    let mut wire = small(2);
    wire.state_limit = Some(3 * BLOCK_BYTES);
    shrink_blocks(&mut wire, 1);
    let alike = |n| format!("note({n}, \"{}\", \"{}\")", text(0), text(1));
    for is_alike in [true, false] {
        for start in (0..3_000).step_by(50) {
            let both = (start..start + 50).map(alike).zip(notes(start..start + 50));
            wire.write(1, both.map(|it| if is_alike { it.0 } else { it.1 }), true);
            wire.run(1_000);
        }
        assert_eq!(wire.ends[1].refusals.is_empty(), is_alike);
    }
    // So many live keys put the next one off.
    assert!((0..2).any(|_| takes_a_snapshot(&mut wire)));
    assert_copyable(&mut wire);
}

#[test]
fn a_peer_cannot_give_more_than_its_reset_can_take_back() {
    let mut wire = small(3);
    wire.write(2, texts("offer", 0..1), true);
    for start in (1..3_000).step_by(50) {
        wire.write(0, texts("offer", start..start + 50), true);
        wire.run(200);
    }
    assert!(is_barred(&wire, 1, 0) && !is_barred(&wire, 1, 2));
    wire.kill(0);
    wire.run(8_000);
    assert!(wire.ends[1].recorder.scribe.engine.live_keys() < 10);
    assert_copyable(&mut wire);
}

#[test]
fn a_reset_of_a_full_table_of_random_routes_fits_in_a_block() {
    for is_long in [false, true] {
        let (mut wire, mut rng) = (Wire::line(3, 0), ChaCha8Rng::seed_from_u64(0));
        wire.run(100);
        shrink_blocks(&mut wire, 1);
        for _ in 0..100 {
            let mut prefix = || match is_long {
                true => format!("{}/128", std::net::Ipv6Addr::from(rng.random::<u128>())),
                false => format!("{}/32", std::net::Ipv4Addr::from(rng.random::<u32>())),
            };
            wire.write(0, (0..200).map(|_| format!("originate({})", prefix())), true);
            wire.run(100);
        }
        wire.run(8_000);
        assert!(is_barred(&wire, 1, 0) && !wire.resets(1).is_empty());
        assert_copyable(&mut wire);
    }
}

#[test]
fn a_state_that_is_too_large_to_snapshot_is_still_logged_and_takes_drops() {
    let mut wire = Wire::with_rules(2, 0, RULES);
    wire.write(1, notes(0..4_000), true);
    wire.run(2_000);
    shrink_blocks(&mut wire, 1);
    for _ in 0..4 {
        assert!(!takes_a_snapshot(&mut wire));
    }
    wire.put(1, "slot(0)");
    assert!(!wire.holds(1, "slot(0)"));
    let logged_before = wire.view(1, |view| {
        view.cluster.latest_program().parse_tuple("slot(1)", view.cluster.roster()).unwrap()
    });
    assert_eq!(wire.ends[1].recorder.give(&logged_before, true, None), Ok(()));
    wire.write(1, notes(0..3_000), false);
    assert!(takes_a_snapshot(&mut wire));
    assert_copyable(&mut wire);
}

/// A node with 1 GB of memory, at a 256th of its size.
#[test]
fn a_peer_that_fills_the_memory_is_cut_off_alone_and_leaves_room_for_inputs() {
    let mut wire = Wire::line(3, 0);
    wire.ends[1].recorder.scribe.room.memory = 2 << 20;
    wire.write(2, originations(60_000..60_001), true);
    wire.run(3_000);
    let mut given = 1;
    while wire.ends[1].recorder.scribe.fullness() < 0.86 {
        wire.write(0, originations(given..given + 10), true);
        wire.run(60);
        given += 10;
    }
    assert!(!is_barred(&wire, 1, 0));
    wire.write(2, originations(60_001..60_201), true);
    wire.run(2_000);
    wire.write(1, originations(61_000..61_001), true);
    wire.run(10_000);
    assert_eq!([60_000, 60_200, 61_000].map(|number| wire.holds(1, &route(number))), [true; 3]);
    assert!(is_barred(&wire, 1, 0) && !is_barred(&wire, 1, 2) && !wire.holds(1, &route(1)));

    wire.write(0, originations(2..given), false);
    wire.run(70_000);
    assert!(wire.holds(2, &route(1)));
    assert_eq!(wire.resets(1).len(), 1);
    wire.audit();
}

#[test]
fn inputs_that_fill_the_state_leave_room_for_peers_through_a_restart() {
    let mut wire = small(2);
    wire.write(0, texts("offer", 0..1), true);
    for start in (0..2_000).step_by(100) {
        wire.write(1, notes(start..start + 100), true);
        wire.run(500);
    }
    wire.restart(1);
    wire.write(0, texts("offer", 1..30), true);
    wire.run(3_000);
    assert!(!is_barred(&wire, 1, 0) && wire.holds(1, &format!("held(r-0, \"{}\")", text(29))));
}

/// `r-0` floods a line whose later nodes have prefixes of their own, and so less room for it.
fn flood(origin_bytes: usize) -> Wire {
    let mut wire = Wire::line(5, 0);
    wire.run(100);
    (1..5).for_each(|index| shrink_blocks(&mut wire, index));
    wire.block_bytes = origin_bytes;
    wire.restart(0);
    wire.put(3, "link(r-1, 9)");
    for index in 1..5 {
        wire.write(index, originations(100_000 * index as u32..100_000 * index as u32 + 300), true);
    }
    for start in (0..20_000).step_by(100) {
        wire.write(0, originations(start..start + 100), true);
        wire.run(100);
    }
    wire.run(10_000);
    for (at, peer) in (1..5).flat_map(|at| (1..5).map(move |peer| (at, peer))) {
        assert!(!is_barred(&wire, at, peer), "r-{at} has cut off r-{peer}");
        assert!(wire.holds(at, &route(100_000 * u32::from(peer))));
    }
    wire
}

#[test]
fn a_flood_that_correct_nodes_pass_on_is_cut_off_at_its_origin() {
    // With that much room, it takes no notice of an allowance.
    let wire = flood(usize::MAX);
    assert!(is_barred(&wire, 1, 0) && !wire.holds(4, &route(0)));
    wire.audit();
}

#[test]
fn a_correct_origin_refuses_what_later_nodes_have_no_room_for() {
    let wire = flood(BLOCK_BYTES);
    assert!(!is_barred(&wire, 1, 0) && wire.holds(4, &route(5_000)));
    assert!(wire.ends[0].refusals[0].contains("a peer has no room"));
}

#[test]
fn a_false_allowance_stops_no_light_source() {
    let mut wire = Wire::line(3, 0);
    wire.run(100);
    shrink_blocks(&mut wire, 1);
    for start in (0..2_000).step_by(100) {
        let (now, lie) = (wire.moment(1), LinkMessage::Allowance { messages: 0, hops: 0 });
        wire.ends[1].recorder.receive(now, NodeId(2), lie, &mut Vec::new());
        wire.write(0, originations(start..start + 100), true);
        wire.write(1, originations(100_000 + start..100_100 + start), true);
        wire.run(100);
    }
    assert!(wire.holds(2, &route(1_999)) && wire.holds(2, &route(101_999)));
}

#[test]
fn a_false_allowance_does_not_cut_off_a_large_table_that_changes_little() {
    let mut wire = Wire::line(3, 0);
    wire.run(100);
    shrink_blocks(&mut wire, 1);
    wire.write(0, originations(0..10_000), true);
    wire.run(10_000);
    for start in (10_000..11_000).step_by(100) {
        let (now, lie) = (wire.moment(1), LinkMessage::Allowance { messages: 0, hops: 0 });
        wire.ends[1].recorder.receive(now, NodeId(2), lie, &mut Vec::new());
        wire.write(0, originations(start..start + 100), true);
        wire.run(300);
    }
    assert!(wire.ends[1].recorder.scribe.fullness() > 0.5 && wire.holds(2, &route(10_999)));
}

/// The liar names nothing or little from the start, whether its victim is a peer or the application.
#[test]
fn an_allowance_that_no_correct_node_would_name_stops_no_source() {
    for (source, messages) in [(0, 0), (1, 0), (0, 500), (1, 500)] {
        let mut wire = Wire::line(3, 0);
        wire.run(100);
        shrink_blocks(&mut wire, 1);
        for start in (0..11_000).step_by(100) {
            let (now, lie) = (wire.moment(1), LinkMessage::Allowance { messages, hops: 0 });
            wire.ends[1].recorder.receive(now, NodeId(2), lie, &mut Vec::new());
            wire.write(source, originations(start..start + 100), true);
            wire.run(100);
        }
        wire.run(1_000);
        assert!(
            !is_barred(&wire, 1, 0) && wire.ends[1].refusals.is_empty(),
            "r-{source} is stopped"
        );
        assert!(wire.ends[1].recorder.scribe.fullness() > 0.5 && wire.holds(2, &route(10_999)));
    }
}

#[test]
fn an_allowance_is_void_once_it_is_left_far_behind_though_it_has_not_lapsed() {
    let mut wire = Wire::line(3, 0);
    wire.run(100);
    shrink_blocks(&mut wire, 1);
    wire.write(0, originations(0..100), true);
    wire.run(500);
    let (now, lie) = (wire.moment(1), LinkMessage::Allowance { messages: 100, hops: 0 });
    wire.ends[1].recorder.receive(now, NodeId(2), lie, &mut Vec::new());
    wire.write(0, originations(100..11_000), true);
    wire.run(10_000);
    assert!(!is_barred(&wire, 1, 0) && wire.holds(2, &route(10_999)));
}

/// `r-1` sees just what it would if `r-2` were correct and had half its room, and `r-0` flooded.
#[test]
#[should_panic(expected = "a correct source is cut off")]
fn known_issue_a_liar_that_poses_as_a_smaller_node_gets_a_heavy_source_cut_off() {
    let mut wire = Wire::line(3, 0);
    wire.run(100);
    shrink_blocks(&mut wire, 1);
    for start in (0..11_000).step_by(100) {
        let (now, lie) = (wire.moment(1), LinkMessage::Allowance { messages: 7_000, hops: 0 });
        wire.ends[1].recorder.receive(now, NodeId(2), lie, &mut Vec::new());
        wire.write(0, originations(start..start + 100), true);
        wire.run(100);
    }
    assert!(!is_barred(&wire, 1, 0), "a correct source is cut off");
}

/// `r-2` stands for a hub, which is full long before the origin's neighbour has much.
#[test]
#[should_panic(expected = "a correct relay is cut off")]
fn known_issue_a_node_with_far_less_room_than_the_others_cuts_off_a_correct_relay() {
    let mut wire = Wire::line(3, 0);
    wire.run(100);
    shrink_blocks(&mut wire, 2);
    wire.write(0, originations(0..16_000), true);
    wire.write(0, originations(16_000..32_000), true);
    wire.run(10_000);
    assert!(!is_barred(&wire, 2, 1), "a correct relay is cut off");
}

#[test]
fn a_raised_limit_takes_no_more_in_one_block_than_a_snapshot_can_hold() {
    let mut wire = small(2);
    wire.state_limit = Some(3 * BLOCK_BYTES);
    shrink_blocks(&mut wire, 1);
    wire.write(1, notes(0..3_000), true);
    wire.run(2_000);
    assert!(has_note(&wire, 1_000) && !has_note(&wire, 1_500));
    assert!(takes_a_snapshot(&mut wire));
    assert_copyable(&mut wire);
}
