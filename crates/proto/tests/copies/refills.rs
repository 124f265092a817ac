//! When a node on an empty or an old disk says that its copies are whole.

use inquest_check::Certified;
use inquest_proto::copies::{CopyMessage, Wholeness};
use inquest_roster::NodeId;
use inquest_store::MemoryDisk;

use crate::Fleet;
use crate::spares::{BACKFILL_BYTES, assert_whole_when_refilled, with_a_long_log};

/// Longer than any timeout of a witness.
pub const OUTAGE_MS: u64 = 150_000;

fn empty(fleet: &mut Fleet, node: u16) {
    fleet.restart_on(node, MemoryDisk::new(node.into()));
    fleet.limit_backfill(BACKFILL_BYTES);
}

fn lacks(fleet: &Fleet, node: u16) -> bool {
    fleet.nodes[usize::from(node)].refilling.as_ref().is_none_or(|it| it.contains(&NodeId(0)))
}

fn has_part(fleet: &Fleet, node: u16) -> bool {
    fleet.store(node, 0).is_some_and(|store| store.head().is_some())
}

fn cut_off(fleet: &mut Fleet, nodes: &'static [u16]) {
    fleet.meddler = Box::new(move |from, to, message| {
        (nodes.contains(&from.0) == nodes.contains(&to.0)).then_some((from, to, message))
    });
}

/// `node` says all along that it lacks node 0's log.
#[track_caller]
fn assert_waits(fleet: &mut Fleet, node: u16) {
    for second in 0..OUTAGE_MS / 1_000 {
        fleet.run(1_000);
        assert!(lacks(fleet, node), "ready after {second} s");
    }
}

#[test]
fn an_outage_does_not_end_a_refill() {
    for (is_owner_dead, has_begun) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut fleet = with_a_long_log();
        if is_owner_dead {
            fleet.kill(0);
            fleet.run(40_000);
        }
        empty(&mut fleet, 1);
        fleet.run_until(30_000, |fleet| !has_begun || has_part(fleet, 1));
        cut_off(&mut fleet, &[1]);
        assert_waits(&mut fleet, 1);
        cut_off(&mut fleet, &[]);
        assert_whole_when_refilled(&mut fleet, 1);
    }
}

#[test]
fn spares_that_lack_a_log_do_not_speak_for_its_silent_witnesses() {
    let mut fleet = with_a_long_log();
    empty(&mut fleet, 0);
    let since = fleet.now;
    fleet.run_until(30_000, |fleet| fleet.sealed(0).closed > since);
    cut_off(&mut fleet, &[1, 2, 3]);
    assert_waits(&mut fleet, 0);
    assert!(fleet.replicator(0, |own| own.whole_copies().is_empty()));
    cut_off(&mut fleet, &[]);
    assert_whole_when_refilled(&mut fleet, 0);
}

#[test]
fn emptied_witnesses_wait_for_the_keepers_that_a_log_has_moved_to() {
    let mut fleet = with_a_long_log();
    fleet.limit_backfill(1 << 20);
    for node in 0..4 {
        fleet.kill(node);
        fleet.run(40_000);
    }
    assert_eq!(fleet.whole_copies(0), [4, 5, 6]);
    fleet.retire_everywhere(0);
    cut_off(&mut fleet, &[4, 5, 6]);
    fleet.run(100);
    (1..4).for_each(|node| empty(&mut fleet, node));
    assert_waits(&mut fleet, 1);
    cut_off(&mut fleet, &[]);
    assert_whole_when_refilled(&mut fleet, 1);
}

#[test]
fn a_log_that_is_gone_is_given_up_once_its_last_keeper_is_retired() {
    for has_begun in [true, false] {
        let mut fleet = with_a_last_copy(has_begun);
        fleet.kill(3);
        assert_waits(&mut fleet, 1);
        fleet.retire_everywhere(3);
        fleet.run_until(OUTAGE_MS, |fleet| !lacks(fleet, 1));

        fleet.start(3);
        fleet.run_until(OUTAGE_MS, |fleet| lacks(fleet, 1));
        assert_whole_when_refilled(&mut fleet, 1);
    }
}

#[test]
fn a_log_whose_start_is_lost_everywhere_is_not_waited_for() {
    let mut fleet = with_a_long_log();
    (0..4).for_each(|node| empty(&mut fleet, node));
    fleet.run_until(OUTAGE_MS, |fleet| fleet.at_stake(0).is_some());
    fleet.accept_loss(0);
    fleet.run_until(60_000, |fleet| (0..4).all(|node| !lacks(fleet, node)));
    fleet.run_until(10_000, |fleet| fleet.holders(0) == [1, 2, 3]);

    // What all have said stands while one of them is away.
    fleet.kill(3);
    fleet.run(OUTAGE_MS);
    assert!((0..3).all(|node| !lacks(&fleet, node)));
    assert!(fleet.replicator(0, |own| own.whole_copies().len()) >= 2);
    assert!(fleet.replicator(0, |own| own.hole_until().is_none()));
}

#[test]
fn an_owner_tells_of_sealed_blocks_that_nobody_has() {
    let (mut fleet, backup, _) = with_a_backup();
    (1..4).for_each(|node| {
        fleet.restart_on(node, if node == 1 { backup.backup() } else { MemoryDisk::new(0) })
    });
    fleet.limit_backfill(BACKFILL_BYTES);
    fleet.run(3_000);
    assert!(fleet.replicator(0, |own| own.hole_until().is_none()));
    assert_eq!(fleet.whole_copies(0), [0]);
    empty(&mut fleet, 0);
    fleet.run_until(OUTAGE_MS, |fleet| is_ready(fleet, 0));
    assert!(
        fleet.whole_copies(0).is_empty() && fleet.replicator(0, |own| own.hole_until().is_some())
    );
}

/// Node 0's log has grown long since this backup of node 1, and this seal.
fn with_a_backup() -> (Fleet, MemoryDisk, Certified) {
    let mut fleet = crate::running(7, 0);
    fleet.run(3_000);
    let (seal, backup) = (fleet.certified(), fleet.nodes[1].disk.backup());
    fleet.nodes[0].block_ms = 20;
    fleet.run(30_000);
    fleet.nodes[0].block_ms = 1_000;
    fleet.run(3_000);
    (fleet, backup, seal)
}

pub fn is_ready(fleet: &Fleet, node: u16) -> bool {
    fleet.nodes[usize::from(node)].refilling == Some(Vec::new())
}

#[test]
fn an_old_seal_does_not_make_a_copy_whole() {
    for (is_owner_dead, has_rows) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut fleet, backup, seal) = with_a_backup();
        if is_owner_dead {
            fleet.kill(0);
        }
        fleet.old_seal = Some(if has_rows { seal } else { Fleet::new(7, 0).certified() });
        cut_off(&mut fleet, &[1]);
        fleet.restart_on(1, backup);
        fleet.limit_backfill(BACKFILL_BYTES);
        for second in 0..10 {
            fleet.run(1_000);
            assert!(!is_ready(&fleet, 1), "ready after {second} s");
        }
        cut_off(&mut fleet, &[]);
        fleet.run(5_000);
        assert!(!is_ready(&fleet, 1));
        fleet.old_seal = None;
        assert_whole_when_refilled(&mut fleet, 1);
    }
}

/// The notaries have gone back too, so even a new seal shows little of the log, or none.
#[test]
fn a_copy_that_is_whole_by_the_seal_is_lacking_once_its_owner_shows_more() {
    for has_row in [true, false] {
        let (mut fleet, backup, seal) = with_a_backup();
        fleet.kill(0);
        fleet.rows.remove(&NodeId(0));
        fleet
            .rows
            .extend(seal.row(NodeId(0)).filter(|_| has_row).map(|it| (NodeId(0), it.clone())));
        fleet.meddler = Box::new(|from, to, message| {
            (!matches!(message, CopyMessage::Handover(_))).then_some((from, to, message))
        });
        fleet.run(1_000);
        fleet.restart_on(1, backup);
        fleet.run_until(60_000, |fleet| is_ready(fleet, 1));
        fleet.limit_backfill(BACKFILL_BYTES);
        let held = fleet.tail(1, 0);
        fleet.start(0);
        fleet.run_until(30_000, |fleet| fleet.tail(1, 0) != held);
        assert!(lacks(&fleet, 1));
        assert!(!fleet.replicator(0, |own| own.whole_copies()).contains(&NodeId(1)));
        fleet.run_until(OUTAGE_MS, |fleet| is_ready(fleet, 1));
        let copy = fleet.store(1, 0).unwrap();
        assert!((0..fleet.tail(1, 0).blocks).all(|number| copy.block(number).is_some()));
    }
}

#[test]
fn a_witness_that_was_long_cut_off_is_not_ready_until_it_has_caught_up() {
    let mut fleet = crate::running(7, 0);
    fleet.run_until(10_000, |fleet| is_ready(fleet, 1));
    cut_off(&mut fleet, &[1]);
    fleet.nodes[0].block_ms = 20;
    fleet.run(40_000);
    fleet.nodes[0].block_ms = 1_000;
    fleet.limit_backfill(BACKFILL_BYTES);
    cut_off(&mut fleet, &[]);
    fleet.run_until(30_000, |fleet| lacks(fleet, 1));
    assert_whole_when_refilled(&mut fleet, 1);
}

#[test]
fn copies_that_trail_under_load_leave_their_nodes_ready() {
    let mut fleet = crate::running(7, 0);
    fleet.run_until(10_000, all_are_ready);
    // Two blocks in a row are dropped, and have to be fetched.
    fleet.meddler = Box::new(|from, to, message| {
        let is_dropped = matches!(&message, CopyMessage::Offer(it) if it.head.blocks % 5 < 2);
        (!is_dropped).then_some((from, to, message))
    });
    assert_ready_under_load(&mut fleet);
}

#[test]
fn so_do_copies_that_trail_while_a_tenth_of_all_messages_is_lost() {
    for seed in [0, 1, 2, 4, 14, 15] {
        let mut fleet = crate::running(7, seed);
        fleet.run_until(10_000, all_are_ready);
        fleet.loss = 0.1;
        assert_ready_under_load(&mut fleet);
    }
}

fn all_are_ready(fleet: &Fleet) -> bool {
    (0..7).all(|node| is_ready(fleet, node))
}

#[track_caller]
fn assert_ready_under_load(fleet: &mut Fleet) {
    fleet.nodes[0].block_ms = 100;
    for step in 0..4_500 {
        fleet.run(20);
        assert!(all_are_ready(fleet), "step {step}");
    }
}

/// Only node 3 has the old blocks of node 0's log, and node 1 has been emptied.
fn with_a_last_copy(has_begun: bool) -> Fleet {
    let mut fleet = with_a_long_log();
    [0, 2].into_iter().for_each(|node| fleet.kill(node));
    [0, 2].into_iter().for_each(|node| fleet.retire_everywhere(node));
    // No spare makes a copy.
    fleet.meddler = Box::new(|from, to, message| {
        let is_lost = matches!(message, CopyMessage::Adopt(_)) && to.0 > 3;
        (!is_lost).then_some((from, to, message))
    });
    fleet.run(40_000);
    empty(&mut fleet, 1);
    fleet.run_until(30_000, |fleet| !has_begun || has_part(fleet, 1));
    fleet
}

#[test]
fn a_block_that_its_keeper_cannot_read_for_a_while_is_waited_for() {
    let mut fleet = with_a_last_copy(true);
    fleet.nodes[3].disk.fail_reads(0..u64::MAX);
    assert_waits(&mut fleet, 1);
    fleet.nodes[3].disk.fail_reads(0..0);
    assert_whole_when_refilled(&mut fleet, 1);
}

#[test]
fn but_not_for_ever() {
    let mut fleet = with_a_last_copy(true);
    fleet.nodes[3].disk.fail_reads(0..u64::MAX);
    fleet.run_until(900_000, |fleet| !lacks(fleet, 1));
    fleet.nodes[3].disk.fail_reads(0..0);
    fleet.run_until(OUTAGE_MS, |fleet| lacks(fleet, 1));
    assert_whole_when_refilled(&mut fleet, 1);
}

#[test]
fn a_keeper_tells_of_a_gone_owners_blocks_that_nobody_has() {
    let mut fleet = with_a_last_copy(true);
    let wholeness = |fleet: &Fleet, node| {
        let (store, rosters) = (fleet.store(node, 0).unwrap(), fleet.cluster.rosters());
        Wholeness::of(&store, &fleet.sealed(0), rosters, fleet.now, &[])
    };
    assert_eq!([1, 3].map(|it| wholeness(&fleet, it)), [Wholeness::Partial, Wholeness::Whole]);
    fleet.kill(3);
    fleet.retire_everywhere(3);
    fleet.run_until(OUTAGE_MS, |fleet| !lacks(fleet, 1));
    assert!(matches!(wholeness(&fleet, 1), Wholeness::HoleUntil(_)));
}

/// Node 4 has a whole copy of node 0's log, in place of node 3.
fn with_a_whole_spare() -> Fleet {
    let mut fleet = with_a_long_log();
    fleet.kill(3);
    fleet.run_until(400_000, |fleet| fleet.store(4, 0).is_some_and(|it| it.whole_from() == 0));
    fleet
}

#[test]
fn an_emptied_spare_waits_for_the_log_of_a_running_owner() {
    let mut fleet = with_a_whole_spare();
    empty(&mut fleet, 4);
    fleet.run_until(OUTAGE_MS, |fleet| is_ready(fleet, 4));
    assert_eq!(fleet.whole_copies(0), [0, 1, 2, 4]);
}

#[test]
fn or_for_the_spare_that_has_taken_its_place() {
    let mut fleet = with_a_whole_spare();
    fleet.kill(4);
    fleet.run(310_000);
    empty(&mut fleet, 4);
    fleet.limit_backfill(BACKFILL_BYTES / 4);
    assert_eq!(fleet.whole_copies(0), [0, 1, 2]);
    fleet.run_until(3 * OUTAGE_MS, |fleet| is_ready(fleet, 4));
    assert_eq!(fleet.whole_copies(0), [0, 1, 2, 5]);
}

#[test]
fn a_node_that_becomes_a_spare_stays_ready() {
    let mut fleet = with_a_long_log();
    fleet.kill(3);
    for second in 0..60 {
        fleet.run(1_000);
        assert!(is_ready(&fleet, 4), "not ready after {second} s");
    }
    assert_eq!(fleet.holders(0), [1, 2, 4]);
}

#[test]
fn a_log_is_waited_for_however_far_down_the_line_it_has_moved() {
    let mut fleet = Fleet::new(15, 0);
    fleet.nodes.iter_mut().for_each(|node| node.block_ms = 2_000);
    fleet.run(10_000);
    fleet.kill(0);
    fleet.retire_everywhere(0);
    // The nodes in between are passed over.
    fleet.meddler = Box::new(|from, to, message| {
        let is_lost = matches!(message, CopyMessage::Adopt(NodeId(0))) && (2..11).contains(&to.0);
        (!is_lost).then_some((from, to, message))
    });
    fleet.run_until(OUTAGE_MS, |fleet| fleet.whole_copies(0).contains(&12));
    (1..4).for_each(|node| fleet.kill(node));
    fleet.run(30_000);
    let keepers = fleet.whole_copies(0);
    assert_eq!(keepers, [11, 12, 13]);
    keepers.iter().for_each(|&node| fleet.kill(node));
    cut_off(&mut fleet, &[]);
    (1..4).for_each(|node| empty(&mut fleet, node));
    assert_waits(&mut fleet, 1);
    keepers.iter().for_each(|&node| fleet.start(node));
    assert_whole_when_refilled(&mut fleet, 1);
}

/// One run reads the newest 2,500 blocks or so.
#[test]
fn damage_to_an_old_block_is_found_although_its_keeper_keeps_restarting() {
    let mut fleet = Fleet::new(4, 0);
    fleet.nodes.iter_mut().for_each(|node| node.block_ms = 2_000);
    fleet.nodes[0].block_ms = 20;
    fleet.run_until(200_000, |fleet| fleet.sealed(0).blocks > 4_000);
    fleet.nodes[0].block_ms = 2_000;
    fleet.run(3_000);
    fleet.kill(1);
    let root = fleet.store(0, 0).unwrap().block(100).unwrap().pages.pop().unwrap();
    assert!(fleet.nodes[1].disk.flip_in(&root.bytes));
    for _ in 0..3 {
        fleet.start(1);
        fleet.run(70_000);
        fleet.kill(1);
    }
    fleet.start(1);
    assert!(fleet.store(1, 0).unwrap().block(100).is_some());
}

/// The operator waits only for the node whose disk was replaced.
#[test]
fn disks_can_be_replaced_in_turn_right_after_a_change_of_witnesses() {
    let mut fleet = with_a_long_log();
    fleet.name_racks("aaaabcd");
    assert_eq!(fleet.witnesses(0), [4, 5, 6]);
    fleet.run(20);
    assert!((4..7).all(|node| lacks(&fleet, node)));
    for node in [1, 2, 3, 0] {
        empty(&mut fleet, node);
        fleet.run_until(OUTAGE_MS, |fleet| is_ready(fleet, node));
        assert!(fleet.whole_copies(0).ends_with(&[4, 5, 6]), "after the disk of node {node}");
    }
}

#[test]
fn a_witness_that_a_move_or_a_retirement_brings_is_not_ready_without_its_copy() {
    for is_moved in [true, false] {
        let mut fleet = with_a_long_log();
        match is_moved {
            true => fleet.change_roster(|it, _| it.nodes[4].address = "127.0.0.2:7000".into()),
            false => fleet.retire_everywhere(2),
        }
        fleet.run(20);
        assert_whole_when_refilled(&mut fleet, 4);
    }
}
