//! What a spare witness fetches, how fast, and when it deletes it again.

use inquest_check::FaultKind;
use inquest_proto::copies::{CopyMessage, Holding};
use inquest_roster::NodeId;
use inquest_store::MemoryDisk;

use crate::Fleet;

/// A reply has 256 blocks, and the limit lets one through in about five seconds.
pub const BACKFILL_BYTES: usize = 25_000;

/// Node 0 has 2,000 blocks, and the others are nearly idle.
pub fn with_a_long_log() -> Fleet {
    let mut fleet = Fleet::new(7, 0);
    fleet.nodes.iter_mut().for_each(|node| node.block_ms = 2_000);
    fleet.nodes[0].block_ms = 20;
    fleet.run(42_000);
    fleet.nodes[0].block_ms = 1_000;
    fleet.run(3_000);
    fleet.limit_backfill(BACKFILL_BYTES);
    fleet
}

fn stored_bytes(fleet: &Fleet, keeper: u16) -> usize {
    let Some(store) = fleet.store(keeper, 0) else { return 0 };
    let blocks = (0..fleet.sealed(0).blocks).filter_map(|number| store.block(number));
    blocks.map(|block| block.packed_bytes()).sum()
}

fn is_empty(fleet: &Fleet, keeper: u16) -> bool {
    fleet.store(keeper, 0).is_none_or(|store| store.first().is_none())
}

#[test]
fn a_short_outage_costs_no_whole_copy_and_leaves_nothing_behind() {
    let mut fleet = with_a_long_log();
    fleet.kill(3);
    fleet.run(120_000);
    assert_eq!(fleet.holders(0), [1, 2, 4]);
    assert!(stored_bytes(&fleet, 4) * 3 < stored_bytes(&fleet, 0));
    fleet.start(3);
    fleet.run_until(90_000, |fleet| is_empty(fleet, 4));
    assert_eq!(fleet.whole_copies(0), [0, 1, 2, 3]);
}

#[test]
fn a_lasting_outage_is_made_good_at_the_set_pace_and_sooner_if_two_copies_are_gone() {
    for (gone, patience_ms) in [(3..4, 300_000), (2..4, 30_000)] {
        let mut fleet = with_a_long_log();
        gone.for_each(|node| fleet.kill(node));
        fleet.run(patience_ms);
        let lacking = stored_bytes(&fleet, 0) - stored_bytes(&fleet, 4);
        let least_ms = (lacking * 1_000 / BACKFILL_BYTES) as u64;
        let is_whole = |fleet: &Fleet| fleet.store(4, 0).unwrap().whole_from() == 0;
        assert!(fleet.run_until(3 * least_ms, is_whole) > least_ms / 2);
        fleet.run(least_ms);
        assert_eq!(fleet.whole_copies(0).len(), 4);
    }
}

#[test]
fn a_released_spare_keeps_what_the_named_holders_lack() {
    let mut fleet = crate::running(7, 0);
    fleet.kill(3);
    fleet.run(10_000);
    // The owner names node 3 again on a false acknowledgement, and never sends it anything.
    fleet.meddler = Box::new(|from, to, message| match message {
        CopyMessage::Offer(offer) if (from.0, to.0) == (0, 3) => {
            let (head, claimed) = (offer.head, 0);
            let holding = Holding { head, from: 0, complete: true, claimed };
            Some((to, from, CopyMessage::Holding(holding)))
        }
        message => Some((from, to, message)),
    });
    fleet.start(3);
    fleet.run_until(10_000, |fleet| fleet.holders(0) == [1, 2, 3]);
    fleet.run(3_000);
    fleet.meddler = Box::new(|from, to, message| match message {
        CopyMessage::Fetched(fetch, _) if fetch.owner.0 == 0 => None,
        CopyMessage::Handover(_) => None,
        message => Some((from, to, message)),
    });
    fleet.kill(0);
    fleet.run(130_000);
    assert!(!is_empty(&fleet, 4));
}

#[test]
fn a_late_spare_keeps_and_reports_its_tail_only_if_the_owner_has_abandoned_it() {
    for loses_disk in [false, true] {
        let mut fleet = crate::running(8, 0);
        fleet.kill(3);
        fleet.run_until(10_000, |fleet| fleet.holders(0) == [1, 2, 4]);
        fleet.run(3_000);
        fleet.meddler = Box::new(|from, to, message| {
            let withheld = from.0 == 0 && to.0 != 4 || to.0 == 0 && !message.is_for_owner();
            (!withheld && !matches!(message, CopyMessage::Fetch(_))).then_some((from, to, message))
        });
        fleet.run(3_000);
        let tail = fleet.store(4, 0).unwrap().head().unwrap().body;
        [0, 4].into_iter().for_each(|node| fleet.kill(node));
        // As if the seal that first named the spare had never been made.
        fleet.rows.get_mut(&NodeId(0)).unwrap().holders = [1, 2, 3].map(NodeId).into();
        fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
        fleet.start(3);
        if loses_disk {
            fleet.restart_on(0, MemoryDisk::new(0))
        } else {
            fleet.start(0)
        }
        fleet.run(30_000);
        fleet.start(4);
        fleet.run(240_000);

        let faults = fleet.evidence.iter().map(|it| it.verify(&fleet.cluster).unwrap());
        let mut faults: Vec<_> = faults.map(|fault| (fault.node.0, fault.kind)).collect();
        faults.dedup();
        assert_eq!(faults, Vec::from_iter(loses_disk.then_some((0, FaultKind::LostData))));
        assert_eq!(fleet.store(4, 0).is_some_and(|store| store.has(&tail)), loses_disk);
    }
}

#[test]
fn a_dead_owner_is_left_with_three_copies_when_a_keeper_returns() {
    let mut fleet = crate::running(7, 0);
    [0, 1].into_iter().for_each(|node| fleet.kill(node));
    fleet.run_until(45_000, |fleet| fleet.whole_copies(0) == [2, 3, 4]);
    fleet.start(1);
    fleet.run_until(150_000, |fleet| is_empty(fleet, 4));
    fleet.run(30_000);
    assert_eq!(fleet.whole_copies(0), [1, 2, 3]);
}

#[test]
fn one_silent_witness_costs_one_spare_in_whatever_order_they_answer() {
    for seed in 0..4 {
        let mut fleet = crate::running(8, seed);
        fleet.kill(3);
        fleet.run(3_000);
        for owner in 0..3 {
            assert_eq!(fleet.holders(owner).last(), Some(&(owner + 4)));
            assert!((owner + 5..8).all(|node| fleet.store(node, owner).is_none()), "seed {seed}");
        }
    }
}

#[test]
fn a_witness_that_dies_soon_after_a_break_in_sealing_is_replaced_as_fast_as_any() {
    let mut fleet = crate::running(8, 0);
    fleet.sealing = false;
    fleet.run(8_000);
    fleet.sealing = true;
    fleet.run(5_000);
    fleet.kill(3);
    let took_ms = fleet.run_until(10_000, |fleet| fleet.store(4, 0).is_some());
    assert!(took_ms <= 2_400, "{took_ms} ms");
}

#[test]
fn a_copy_counts_only_once_it_is_whole() {
    for wiped in [0, 1] {
        let mut fleet = with_a_long_log();
        fleet.restart_on(wiped, MemoryDisk::new(0));
        fleet.limit_backfill(BACKFILL_BYTES);
        fleet.run(10_000);
        let counted = |fleet: &mut Fleet| fleet.replicator(0, |own| own.whole_copies().len());
        assert!(fleet.is_current(0) && fleet.holders(0).contains(&1));
        assert_eq!(counted(&mut fleet), 3 - usize::from(wiped));
        assert_whole_when_refilled(&mut fleet, wiped);
        fleet.run(1_000);
        assert_eq!(counted(&mut fleet), 3);
    }
}

#[test]
fn an_emptied_keeper_of_a_dead_owner_says_that_it_lacks_that_log() {
    let mut fleet = with_a_long_log();
    fleet.kill(0);
    fleet.run(40_000);
    fleet.restart_on(1, MemoryDisk::new(0));
    fleet.limit_backfill(BACKFILL_BYTES);
    assert_whole_when_refilled(&mut fleet, 1);
}

/// Node 1 has come first in node 0's line too late to be a holder, as a node that is added does.
fn with_a_gone_owner_and_a_latecomer() -> Fleet {
    let mut fleet = Fleet::new(7, 0);
    fleet.run(3_000);
    fleet.kill(1);
    fleet.run(30_000);
    assert_eq!(fleet.holders(0), [2, 3, 4]);
    fleet.kill(0);
    fleet.run(25_000);
    fleet.restart_on(1, MemoryDisk::new(0));
    fleet
}

#[test]
fn a_latecomer_does_not_wait_for_the_log_of_a_gone_owner_that_has_its_keepers() {
    let mut fleet = with_a_gone_owner_and_a_latecomer();
    fleet.run_until(15_000, |fleet| fleet.nodes[1].refilling == Some(Vec::new()));
}

#[test]
fn an_emptied_keeper_of_a_gone_owner_waits_for_that_log_wherever_it_is_in_line() {
    for (dead, wiped) in [(None, 4), (Some(2), 1)] {
        let mut fleet = with_a_gone_owner_and_a_latecomer();
        dead.into_iter().for_each(|node| fleet.kill(node));
        fleet.run(30_000);
        assert!(fleet.whole_copies(0).contains(&wiped));
        fleet.restart_on(wiped, MemoryDisk::new(0));
        fleet.meddler = Box::new(|from, to, message| {
            (!matches!(message, CopyMessage::Adopt(_))).then_some((from, to, message))
        });
        fleet.run(20_000);
        let lacking = fleet.nodes[usize::from(wiped)].refilling.as_ref().unwrap();
        assert!(lacking.contains(&NodeId(0)), "{wiped}: {lacking:?}");
    }
}

#[track_caller]
pub fn assert_whole_when_refilled(fleet: &mut Fleet, node: u16) {
    assert!(!fleet.whole_copies(0).contains(&node));
    fleet.run_until(150_000, |fleet| fleet.nodes[usize::from(node)].refilling == Some(Vec::new()));
    assert!(fleet.whole_copies(0).contains(&node));
}
