//! Replays that do not rest on a log's witnesses, and those that make up for lack of memory.

use inquest_log::Entry;
use inquest_proto::copies::DRAW_EVERY;
use inquest_roster::NodeId;
use inquest_rules::{Cause, Event, Value};

use crate::{Fleet, running};

/// A draw, the time over which its replays are spread, and a little more.
const DRAWN_WITHIN_MS: u64 = 2 * DRAW_EVERY * 1_000 + 30_000;

fn with_few_blocks(nodes: u8, seed: u64) -> Fleet {
    let mut fleet = running(nodes, seed);
    fleet.nodes.iter_mut().for_each(|node| node.block_ms = 2_000);
    fleet
}

fn log_input(fleet: &mut Fleet, owner: usize, table: &str, values: &[Value]) {
    let program = fleet.cluster.latest_program();
    let tuple = program.tuple(program.table_named(table).unwrap().id, values).unwrap();
    let event = Event { tuple, present: true, cause: Cause::Input };
    fleet.nodes[owner].extra.push(Entry::Event { event, note: None });
}

/// Has `owner` log an input without the route that follows from it. Only a replay can tell.
fn lie(fleet: &mut Fleet, owner: usize) {
    log_input(fleet, owner, "originate", &[Value::Prefix("10.0.0.0/8".parse().unwrap())]);
}

fn accused(fleet: &Fleet) -> Vec<u16> {
    let faults = fleet.evidence.iter().map(|evidence| evidence.verify(&fleet.cluster).unwrap());
    let mut nodes: Vec<_> = faults.map(|fault| fault.node.0).collect();
    nodes.sort_unstable();
    nodes.dedup();
    nodes
}

#[test]
fn liars_whose_witnesses_all_look_away_are_proven_by_drawn_nodes() {
    for seed in 0..2 {
        let mut fleet = with_few_blocks(8, seed);
        fleet.replays_copies = false;
        fleet.run(35_000);
        [0, 1, 5].into_iter().for_each(|owner| lie(&mut fleet, owner));
        fleet.run(30_000);
        assert!(accused(&fleet).is_empty());
        fleet.withholding = vec![2, 6];
        fleet.run_until(DRAWN_WITHIN_MS, |fleet| accused(fleet).len() == 3);
        assert_eq!(accused(&fleet), [0, 1, 5]);
    }
}

#[test]
fn a_drawn_replay_of_correct_logs_finds_nothing_and_leaves_no_copy() {
    let mut fleet = with_few_blocks(8, 0);
    fleet.replays_copies = false;
    fleet.run(DRAWN_WITHIN_MS);
    let spans =
        (0..8).map(|node| fleet.replays(node)).map(|it| (it.replayed_spans, it.missed_spans));
    assert_eq!(spans.collect::<Vec<_>>(), [(1, 0); 8]);
    assert!(fleet.evidence.is_empty());
    for node in &fleet.nodes {
        let scratch =
            inquest_store::Shelf::open(&node.disk.backup().folder().subfolder("replay").unwrap());
        assert_eq!(scratch.unwrap().log(NodeId(0)).unwrap().first(), None);
    }
    assert_eq!(fleet.whole_copies(0), [0, 1, 2, 3]);
}

#[test]
fn seals_that_come_early_bring_no_more_replays_and_miss_no_lie() {
    let mut fleet = with_few_blocks(8, 0);
    (fleet.replays_copies, fleet.seal_ms) = (false, 60);
    fleet.run(35_000);
    (0..8).for_each(|owner| lie(&mut fleet, owner));
    fleet.run(2 * DRAWN_WITHIN_MS);
    assert_eq!(accused(&fleet).len(), 8);
    for replays in (0..8).map(|node| fleet.replays(node)) {
        assert!(replays.replayed_spans <= 6 && replays.missed_spans == 0, "{replays:?}");
    }
}

#[test]
fn any_one_correct_witness_proves_a_lie_at_once() {
    for correct in 1..=3 {
        let mut fleet = running(8, 0);
        fleet.looks_away = (0..8).filter(|&node| node != correct).collect();
        fleet.run(5_000);
        lie(&mut fleet, 0);
        fleet.run_until(2_000, |fleet| accused(fleet) == [0]);
    }
}

#[test]
fn a_witness_that_was_away_proves_a_lie_from_before_the_last_snapshot() {
    let mut fleet = running(8, 0);
    fleet.looks_away = (0..8).filter(|&node| node != 1).collect();
    fleet.run(5_000);
    fleet.kill(1);
    lie(&mut fleet, 0);
    for _ in 0..100 {
        fleet.nodes[0].extra.push(Entry::Flush);
        fleet.run(200);
    }
    fleet.start(1);
    fleet.run_until(10_000, |fleet| accused(fleet) == [0]);
}

#[test]
fn a_witness_that_was_long_away_proves_a_lie_from_hundreds_of_blocks_back() {
    lie_during_a_long_absence(|fleet| fleet.start(1));
}

#[test]
fn so_does_one_that_comes_back_on_an_empty_disk() {
    lie_during_a_long_absence(|fleet| fleet.restart_on(1, inquest_store::MemoryDisk::new(1)));
}

fn lie_during_a_long_absence(come_back: fn(&mut Fleet)) {
    let mut fleet = running(4, 0);
    fleet.looks_away = vec![0, 2, 3];
    fleet.run(5_000);
    fleet.kill(1);
    lie_and_go_on(&mut fleet);
    come_back(&mut fleet);
    fleet.run_until(20_000, |fleet| accused(fleet) == [0]);
}

/// For 600 blocks. Gives the number of the first.
fn lie_and_go_on(fleet: &mut Fleet) -> u64 {
    let before = fleet.tail(0, 0).blocks;
    lie(fleet, 0);
    while fleet.tail(0, 0).blocks < before + 600 {
        fleet.nodes[0].extra.push(Entry::Flush);
        fleet.run(200);
    }
    before
}

#[test]
fn a_lie_in_an_old_block_that_is_found_damaged_is_proven_after_the_repair() {
    let mut fleet = running(4, 0);
    (fleet.looks_away, fleet.replays_copies) = (vec![0, 2, 3], false);
    // One draw in three would have this witness replay the log before the damage.
    fleet.draws = false;
    // A replay that has begun would go on by itself.
    fleet.kill(1);
    fleet.start(1);
    let first = lie_and_go_on(&mut fleet);
    assert!(accused(&fleet).is_empty());
    let block = fleet.store(1, 0).unwrap().block(first).unwrap();
    assert!(block.pages.iter().all(|page| fleet.nodes[1].disk.flip_in(&page.bytes)));
    fleet.replays_copies = true;
    fleet.run_until(10_000, |fleet| accused(fleet) == [0]);
}

#[test]
fn a_lie_in_a_block_that_its_witness_has_damaged_is_proven_after_the_repair() {
    for seed in 0..4 {
        let mut fleet = running(8, seed);
        fleet.looks_away = (0..8).filter(|&node| node != 1).collect();
        fleet.replays_copies = false;
        let first = fleet.tail(0, 0).blocks;
        lie(&mut fleet, 0);
        fleet.run_until(2_000, |fleet| fleet.tail(1, 0).blocks > first + 1);
        let store = fleet.store(1, 0).unwrap();
        while store.block(first).is_some() {
            assert!(fleet.nodes[1].disk.flip_bit("logs/0/00000000.blocks"));
        }
        fleet.replays_copies = true;
        fleet.run_until(10_000, |fleet| accused(fleet) == [0]);
    }
}

#[test]
fn a_later_witness_replays_while_the_first_are_away() {
    let mut fleet = running(8, 0);
    [1, 2].into_iter().for_each(|node| fleet.kill(node));
    fleet.run(15_000);
    lie(&mut fleet, 0);
    fleet.run_until(2_000, |fleet| accused(fleet) == [0]);
}

#[test]
fn a_replay_that_was_dropped_for_memory_is_made_up() {
    let mut fleet = with_few_blocks(4, 0);
    // There is room for either of these two states, and not for both.
    fleet.replay_bytes = 300_000;
    (2..4).for_each(|node| fleet.kill(node));
    fleet.start(2);
    fleet.looks_away = vec![0, 1];
    fleet.run(15_000);
    for (owner, peers) in [(0, 2_000), (1, 1_500)] {
        for peer in (0..peers).map(NodeId) {
            log_input(&mut fleet, owner, "link", &[Value::Node(peer), Value::Int(1)]);
        }
    }
    fleet.run(10_000);
    lie(&mut fleet, 0);
    fleet.run(30_000);
    assert!(fleet.replays(2).waiting_blocks > 10, "{:?}", fleet.replays(2));
    assert!(accused(&fleet).is_empty());
    fleet.run_until(40_000, |fleet| accused(fleet) == [0]);
    assert!(fleet.replays(2).bytes <= 300_000);
}
