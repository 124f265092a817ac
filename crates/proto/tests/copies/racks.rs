//! No rack or host has all copies of a confirmed write, while a node in another can take one.

use inquest_proto::copies::CopyMessage;
use inquest_roster::NodeId;
use inquest_store::MemoryDisk;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Fleet;

/// Rack `b` begins with this node.
const FIRST_APART: u16 = 9;
const NODES: u16 = 12;

fn with_two_racks(seed: u64) -> Fleet {
    let mut fleet = Fleet::new(NODES as u8, seed);
    (fleet.draws, fleet.replays_copies) = (false, false);
    fleet.change_roster(|roster, _| {
        roster.nodes.iter_mut().for_each(|it| it.address = format!("{}:7000", it.name));
    });
    fleet.name_racks("aaaaaaaaabbb");
    fleet.run(10_000);
    fleet
}

/// Checks each write of rack `a` as it is confirmed.
#[track_caller]
fn run_spread(fleet: &mut Fleet, ms: u64) {
    let began = fleet.now;
    for _ in 0..ms / 100 {
        let before: Vec<_> = fleet.nodes.iter().map(|it| it.promised).collect();
        fleet.run(100);
        for (owner, before) in (0..FIRST_APART).zip(before) {
            let head = fleet.nodes[usize::from(owner)].promised;
            let has = |keeper| fleet.store(keeper, owner).is_some_and(|it| it.has(&head));
            let is_new = head != before && head.closed > began;
            assert!(
                !is_new || (FIRST_APART..NODES).any(has),
                "{owner}: {:?}",
                fleet.holders(owner)
            );
        }
    }
}

fn all_confirm(fleet: &Fleet) -> bool {
    (0..FIRST_APART).all(|owner| fleet.is_current(owner))
}

fn missing_copies(fleet: &mut Fleet, owner: u16) -> usize {
    let (whole, owner) = (fleet.replicator(owner, |own| own.whole_copies()), NodeId(owner));
    fleet.cluster.rosters().duties().missing_copies(owner, &whole)
}

#[test]
fn the_only_witness_in_another_rack_is_replaced_from_there() {
    let failures: [fn(&mut Fleet); 3] = [
        |fleet| fleet.kill(FIRST_APART),
        |fleet| fleet.nodes[usize::from(FIRST_APART)].disk.set_full(true),
        |fleet| ignore_offers(fleet, FIRST_APART..FIRST_APART + 1),
    ];
    for fail in failures {
        let mut fleet = with_two_racks(0);
        fail(&mut fleet);
        run_spread(&mut fleet, 5_000);
        assert!(all_confirm(&fleet));
        run_spread(&mut fleet, 40_000);
        assert!((0..FIRST_APART).all(|owner| missing_copies(&mut fleet, owner) == 0));
    }
}

#[test]
fn hosts_take_the_place_of_racks_if_there_is_one_rack_or_none() {
    for racks in ["", "aaaaaaaaaaaa"] {
        let mut fleet = Fleet::new(NODES as u8, 0);
        fleet.change_roster(|roster, _| {
            let apart = roster.nodes.iter_mut().skip(FIRST_APART.into());
            apart.for_each(|it| it.address = it.address.replace("127.0.0.1", "127.0.0.2"));
        });
        fleet.name_racks(racks);
        fleet.run(10_000);
        (FIRST_APART..NODES).for_each(|node| fleet.kill(node));
        fleet.run(20_000);
        assert!(all_confirm(&fleet) && missing_copies(&mut fleet, 0) == 1);
        fleet.start(NODES - 1);
        fleet.run(20_000);
        run_spread(&mut fleet, 5_000);
        assert!(all_confirm(&fleet) && missing_copies(&mut fleet, 0) == 0);
    }
}

#[test]
fn writes_go_on_while_a_whole_rack_is_down_and_spread_again_once_any_of_it_is_back() {
    let mut fleet = with_two_racks(0);
    (FIRST_APART..NODES).for_each(|node| fleet.kill(node));
    fleet.run(5_000);
    assert!(all_confirm(&fleet));
    fleet.run(60_000);
    assert!((0..FIRST_APART).all(|owner| missing_copies(&mut fleet, owner) == 1));
    fleet.start(NODES - 1);
    fleet.run(5_000);
    run_spread(&mut fleet, 90_000);
    for owner in 0..FIRST_APART {
        assert_eq!(missing_copies(&mut fleet, owner), 0);
        let copies = (0..NODES).filter_map(|keeper| fleet.store(keeper, owner)?.head());
        assert_eq!(copies.count(), 4, "of log {owner}");
    }
}

#[test]
fn a_rack_that_answers_and_takes_no_copy_does_not_stop_the_writes() {
    let mut fleet = with_two_racks(0);
    ignore_offers(&mut fleet, FIRST_APART..NODES);
    fleet.run(5_000);
    fleet.run_until(45_000, all_confirm);
    for second in 0..90 {
        fleet.run(1_000);
        assert!(all_confirm(&fleet), "after {second} s");
    }
}

#[test]
fn every_write_is_spread_while_nodes_of_both_racks_come_and_go() {
    for seed in 0..4 {
        let (mut fleet, mut random) = (with_two_racks(seed), ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..8 {
            let away = [0..FIRST_APART, FIRST_APART..NODES, 0..NODES];
            let away = away.map(|nodes| random.random_range(nodes));
            away.into_iter().for_each(|node| fleet.kill(node));
            run_spread(&mut fleet, random.random_range(1_000..15_000));
            away.into_iter().for_each(|node| fleet.start(node));
            run_spread(&mut fleet, random.random_range(1_000..8_000));
        }
        fleet.run_until(20_000, all_confirm);
    }
}

#[test]
fn every_write_is_spread_through_refills_and_roster_changes() {
    let mut fleet = with_two_racks(0);
    let changes: [fn(&mut Fleet); 4] = [
        |fleet| fleet.restart_on(FIRST_APART, MemoryDisk::new(0)),
        |fleet| fleet.name_racks("aaaaaaaaabcc"),
        |fleet| fleet.name_racks("aaaaaaaaabbb"),
        |fleet| {
            fleet.retire_everywhere(FIRST_APART);
            fleet.kill(FIRST_APART);
        },
    ];
    for change in changes {
        change(&mut fleet);
        run_spread(&mut fleet, 45_000);
        assert!(all_confirm(&fleet));
        assert!((0..FIRST_APART).all(|owner| missing_copies(&mut fleet, owner) == 0));
    }
}

#[test]
fn the_log_of_a_retired_owner_stays_in_two_racks() {
    let (mut fleet, owner) = (with_two_racks(0), 3);
    fleet.kill(owner);
    fleet.retire_everywhere(owner);
    fleet.run(40_000);
    assert_eq!(fleet.whole_copies(owner), [4, 5, FIRST_APART]);
    fleet.kill(FIRST_APART);
    fleet.run(200_000);
    assert_eq!(fleet.whole_copies(owner), [4, 5, FIRST_APART + 1]);
    assert!(fleet.nodes.iter().all(|it| it.missing_adopted_copies == 0));
}

fn ignore_offers(fleet: &mut Fleet, nodes: std::ops::Range<u16>) {
    fleet.meddler = Box::new(move |from, to, message| {
        let is_ignored = nodes.contains(&to.0) && matches!(message, CopyMessage::Offer(_));
        (!is_ignored).then_some((from, to, message))
    });
}
