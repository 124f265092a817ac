//! When a node on an empty disk says that its copies are whole.

use inquest_proto::copies::CopyMessage;
use inquest_roster::NodeId;
use inquest_store::MemoryDisk;

use crate::Fleet;
use crate::spares::{BACKFILL_BYTES, assert_whole_when_refilled, with_a_long_log};

/// Longer than any timeout of a witness.
const OUTAGE_MS: u64 = 150_000;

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
}
