//! Only time in which the fleet has run ages its history.

use inquest_proto::copies::Wholeness;
use inquest_roster::{NodeId, Timing};
use inquest_store::{MemoryDisk, SEGMENT_BLOCKS};

use crate::Fleet;
use crate::refills::is_ready;
use crate::spares::{BACKFILL_BYTES, assert_whole_when_refilled};

const MINUTE_MS: u64 = 60_000;

#[test]
fn a_leap_of_the_clusters_time_expires_nothing() {
    let timing = Timing { retention_ms: 20 * MINUTE_MS, lookback_ms: 5_000, ..Timing::default() };
    let mut fleet = Fleet::with_timing(2, 0, timing);
    fleet.nodes[0].block_ms = 20;
    fleet.run(90_000);
    fleet.nodes[0].block_ms = 1_000;
    fleet.run(2 * MINUTE_MS);
    let whole_from = |fleet: &Fleet| [0, 1].map(|it| fleet.store(it, 0).unwrap().whole_from());

    (0..2).for_each(|node| fleet.kill(node));
    fleet.now = fleet.now.plus_ms(600 * MINUTE_MS);
    (0..2).for_each(|node| fleet.start(node));
    fleet.run(12 * MINUTE_MS);
    assert_eq!(whole_from(&fleet), [0, 0]);
    fleet.run(20 * MINUTE_MS);
    assert_eq!(whole_from(&fleet), [SEGMENT_BLOCKS; 2]);
}

#[test]
fn a_retention_that_is_raised_offline_makes_no_expired_block_owed() {
    let timing = Timing { retention_ms: 10_000, lookback_ms: 5_000, ..Timing::default() };
    let mut fleet = Fleet::with_timing(5, 0, timing);
    fleet.nodes[0].block_ms = 20;
    fleet.run(90_000);
    fleet.nodes[0].block_ms = 1_000;
    let has_expired =
        |fleet: &Fleet, it| fleet.store(it, 0).unwrap().first() == Some(SEGMENT_BLOCKS);
    fleet.run_until(12 * MINUTE_MS, |fleet| (0..4).all(|it| has_expired(fleet, it)));
    fleet.change_roster(|roster, _| roster.timing = Timing::default());
    fleet.start(0);
    fleet.run(10_000);
    fleet.kill(2);
    fleet.start(3);
    fleet.run_until(2 * MINUTE_MS, |fleet| is_ready(fleet, 3));
    let (store, rosters) = (fleet.store(3, 0).unwrap(), fleet.cluster.rosters());
    assert_eq!(Wholeness::of(&store, &fleet.sealed(0), rosters, fleet.now, &[]), Wholeness::Whole);
}

#[test]
fn a_new_keeper_does_not_wait_for_the_expired_blocks_of_a_dead_owner() {
    let timing = Timing { retention_ms: 2 * MINUTE_MS, lookback_ms: 5_000, ..Timing::default() };
    let mut fleet = Fleet::with_timing(5, 0, timing);
    fleet.run(5_000);
    // Its own log is then too short to tell that the time has passed.
    fleet.kill(3);
    fleet.nodes[0].block_ms = 20;
    fleet.run(90_000);
    fleet.kill(0);
    fleet.run_until(15 * MINUTE_MS, |fleet| {
        [1, 2, 4].iter().all(|&node| fleet.store(node, 0).unwrap().whole_from() > 0)
    });
    fleet.kill(4);
    fleet.run(30_000);
    fleet.restart_on(3, MemoryDisk::new(0));
    let lacks = |fleet: &Fleet| {
        fleet.nodes[3].refilling.as_ref().is_none_or(|logs| logs.contains(&NodeId(0)))
    };
    fleet.run_until(2 * MINUTE_MS, |fleet| !lacks(fleet));
    let (copy, head) = (fleet.store(3, 0).unwrap(), fleet.sealed(0));
    assert_eq!(copy.whole_from(), SEGMENT_BLOCKS);
    let at = |time| Wholeness::of(&copy, &head, fleet.cluster.rosters(), time, &[]);
    assert!(matches!(
        [head.closed, fleet.now].map(at),
        [Wholeness::HoleUntil(_), Wholeness::Whole]
    ));
}

#[test]
fn a_restart_deletes_no_copy_of_a_log_whose_owner_has_long_been_down() {
    let timing = Timing { retention_ms: 10_000, lookback_ms: 5_000, ..Timing::default() };
    let mut fleet = Fleet::with_timing(8, 0, timing);
    fleet.run(5_000);
    fleet.kill(0);
    for node in 1..4 {
        fleet.run(MINUTE_MS);
        fleet.kill(node);
        fleet.retire_everywhere(node);
    }
    fleet.run(MINUTE_MS);
    let keepers = |fleet: &Fleet| {
        let has = |&node: &u16| fleet.store(node, 0).is_some_and(|it| it.has(&fleet.sealed(0)));
        Vec::from_iter((4..8).filter(has))
    };
    assert_eq!(keepers(&fleet), [4, 5, 6]);
    (4..8).for_each(|node| fleet.start(node));
    for _ in 0..60 {
        fleet.run(1_000);
        (4..8).for_each(|node| fleet.give_latest_seal(node));
    }
    assert_eq!(keepers(&fleet), [4, 5, 6]);
}

#[test]
fn a_copy_that_was_made_under_a_short_retention_gets_the_rest_once_that_is_raised() {
    let timing = Timing { retention_ms: 10_000, lookback_ms: 5_000, ..Timing::default() };
    let mut fleet = Fleet::with_timing(4, 0, timing);
    fleet.nodes[0].block_ms = 100;
    fleet.run(5 * MINUTE_MS);
    fleet.restart_on(1, MemoryDisk::new(0));
    fleet.limit_backfill(BACKFILL_BYTES);
    fleet.run_until(5 * MINUTE_MS, |fleet| is_ready(fleet, 1));
    assert_eq!(fleet.whole_copies(0), [0, 2, 3]);
    fleet.change_roster(|roster, _| roster.timing = Timing::default());
    fleet.run(20);
    assert_whole_when_refilled(&mut fleet, 1);
}
