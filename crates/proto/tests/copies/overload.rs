//! Lateness must not create work: a slow or full fleet makes no more copies than its budget.

use std::cell::RefCell;
use std::rc::Rc;

use inquest_proto::copies::CopyMessage;
use inquest_roster::NodeId;
use inquest_store::MemoryDisk;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Fleet, running};

/// The nodes that store some of a log, its owner among them.
fn copies(fleet: &Fleet, owner: u16) -> impl Iterator<Item = u16> {
    let stores = move |&node: &u16| fleet.store(node, owner).is_some_and(|it| it.head().is_some());
    (0..fleet.nodes.len() as u16).filter(stores)
}

fn most_copies(fleet: &Fleet) -> usize {
    (0..fleet.nodes.len() as u16).map(|owner| copies(fleet, owner).count()).max().unwrap()
}

/// How many nodes besides its three witnesses have taken on the first node's log.
pub fn spares(fleet: &Fleet) -> usize {
    (4..fleet.nodes.len() as u16).filter(|&node| fleet.store(node, 0).is_some()).count()
}

/// Runs until nobody is late, and says how long that took.
#[track_caller]
fn assert_recovers(fleet: &mut Fleet, limit_ms: u64, copies: usize) -> u64 {
    let nodes = 0..fleet.nodes.len() as u16;
    fleet.run_until(limit_ms, |fleet| {
        assert!(most_copies(fleet) <= copies, "{} copies of one log", most_copies(fleet));
        nodes.clone().all(|node| fleet.is_current(node))
    })
}

/// For 50 s every witness is given more than it can do. Without waste it would be done in 10 s, 25 s
/// and 100 s.
#[test]
fn an_overloaded_fleet_catches_up_with_little_waste() {
    for (block_ms, limit_ms) in [(200, 20_000), (250, 60_000), (500, 200_000)] {
        let mut fleet = running(12, 0);
        fleet.load = (fleet.now..fleet.now.plus_ms(50_000), block_ms);
        fleet.run(50_000);
        assert!(!fleet.is_current(0));
        let ms = assert_recovers(&mut fleet, limit_ms, 6);
        println!(
            "{block_ms} ms a block: {ms} ms, {:.1} copies",
            fleet.heavy_copies as f64 / 1200.0
        );
    }
}

/// No head is sealed and every message takes 20 s, so each owner looks gone, and each keeper too.
#[test]
fn a_large_fleet_that_is_starved_hands_no_log_down_the_line() {
    const NODES: u16 = 40;
    let (mut fleet, held) = (Fleet::new(NODES as u8, 0), Rc::new(RefCell::new(Vec::new())));
    (fleet.replays_copies, fleet.draws) = (false, false);
    fleet.run(8_000);
    let hold = held.clone();
    fleet.meddler = Box::new(move |from, to, message| {
        hold.borrow_mut().push((from, to, message));
        None
    });
    fleet.unheard = (0..NODES).collect();
    for _ in 0..4 {
        fleet.run(20_000);
        held.take().into_iter().for_each(|(from, to, message)| fleet.deliver(from, to, message));
    }
    let keepers = |owner| (0..NODES).filter(|&node| fleet.store(node, owner).is_some()).count();
    let most = (0..NODES).map(keepers).max().unwrap();
    assert!(most <= 6, "{most} nodes have taken on one log");
    (fleet.meddler, fleet.unheard) = (Box::new(|from, to, it| Some((from, to, it))), Vec::new());
    assert_recovers(&mut fleet, 15_000, 6);
}

#[test]
fn a_fleet_whose_disks_were_all_full_goes_on_with_the_copies_that_it_had() {
    let mut fleet = running(16, 0);
    fleet.nodes.iter().for_each(|node| node.disk.set_full(true));
    fleet.run(90_000);
    for node in (0..16).rev() {
        fleet.nodes[node].disk.set_full(false);
        fleet.run(200);
    }
    assert_recovers(&mut fleet, 15_000, 6);
    fleet.run(20_000);
    assert!(most_copies(&fleet) <= 6);
}

/// Three full witnesses keep their copies beside those of three spares and the owner.
#[test]
#[should_panic(expected = "7 copies of one log")]
fn known_issue_disks_that_fill_and_empty_one_after_another_leave_at_most_six_copies() {
    let mut fleet = running(24, 0);
    for is_full in [true, false] {
        for node in 1..8 {
            fleet.nodes[node].disk.set_full(is_full);
            fleet.run(3_000);
        }
        fleet.run(if is_full { 30_000 } else { 0 });
        assert!(most_copies(&fleet) <= 6, "{} copies of one log", most_copies(&fleet));
    }
    assert_recovers(&mut fleet, 15_000, 6);
}

#[test]
fn disks_that_fill_and_empty_one_after_another_leave_six_copies_unless_three_are_full() {
    let mut fleet = running(24, 0);
    // Three copies that cannot grow, three that do, and the owner's.
    let is_within_budget = |fleet: &Fleet| {
        (0..24).all(|owner| {
            let filled = copies(fleet, owner).filter(|&it| it != owner && (1..8).contains(&it));
            copies(fleet, owner).count() <= 6 + usize::from(filled.count() >= 3)
        })
    };
    for is_full in [true, false] {
        for node in 1..8 {
            fleet.nodes[node].disk.set_full(is_full);
            fleet.run(3_000);
        }
        fleet.run(if is_full { 30_000 } else { 0 });
        assert!(is_within_budget(&fleet), "{} copies of one log", most_copies(&fleet));
    }
    assert_recovers(&mut fleet, 15_000, 7);
    assert!(is_within_budget(&fleet));
    fleet.run_until(400_000, |fleet| most_copies(fleet) == 4);
}

/// The owner cannot tell them from three that have died, which it replaces within 3.5 s.
#[test]
#[should_panic(expected = "7 copies of one log")]
fn known_issue_three_witnesses_that_stall_together_leave_at_most_six_copies() {
    let mut fleet = running(10, 0);
    fleet.meddler = Box::new(|from, to, message| {
        [from, to].iter().all(|it| !(1..=3).contains(&it.0)).then_some((from, to, message))
    });
    fleet.run(3_500);
    assert!(most_copies(&fleet) <= 6, "{} copies of one log", most_copies(&fleet));
}

#[test]
fn the_seventh_copy_goes_within_seconds_of_their_return() {
    let mut fleet = running(10, 0);
    cut_off(&mut fleet, &[1, 2, 3], 15_000);
    assert_eq!(copies(&fleet, 0).count(), 7);
    cut_off(&mut fleet, &[], 0);
    fleet.run_until(20_000, |fleet| most_copies(fleet) <= 6);
}

fn cut_off(fleet: &mut Fleet, nodes: &'static [u16], ms: u64) {
    fleet.meddler = Box::new(move |from, to, message| {
        (nodes.contains(&from.0) == nodes.contains(&to.0)).then_some((from, to, message))
    });
    fleet.run(ms);
}

/// Three witnesses stall, and the fleet starts cold before their spares have deleted their copies.
/// Then a partition leaves the owner two of those six. Gives the number of copies at its end.
fn go_through_a_stall_a_cold_start_and_a_partition(fleet: &mut Fleet) -> usize {
    cut_off(fleet, &[1, 2, 3], 15_000);
    cut_off(fleet, &[], 15_000);
    (0..12).for_each(|node| fleet.kill(node));
    (0..12).for_each(|node| fleet.start(node));
    fleet.run(20_000);
    cut_off(fleet, &[3, 4, 5, 6], 20_000);
    cut_off(fleet, &[], 0);
    copies(fleet, 0).count()
}

#[test]
#[should_panic(expected = "8 copies of one log")]
fn known_issue_a_partition_soon_after_such_a_stall_leaves_at_most_six_copies() {
    let copies = go_through_a_stall_a_cold_start_and_a_partition(&mut running(12, 0));
    assert!(copies <= 6, "{copies} copies of one log");
}

#[test]
fn the_copies_that_such_a_partition_adds_are_deleted() {
    let mut fleet = running(12, 0);
    go_through_a_stall_a_cold_start_and_a_partition(&mut fleet);
    fleet.run_until(300_000, |fleet| most_copies(fleet) == 4);
}

/// As in a quarantine, the owner runs on unheard, and comes back on an empty disk.
#[test]
fn an_owner_that_is_shut_out_just_after_other_outages_has_at_most_six_copies() {
    for seed in 0..8 {
        let (mut fleet, mut random) = (running(10, seed), ChaCha8Rng::seed_from_u64(seed));
        let run = |fleet: &mut Fleet, ms: u64| {
            for _ in 0..ms / 500 {
                fleet.run(500);
                assert!(most_copies(fleet) <= 6, "{} copies, seed {seed}", most_copies(fleet));
            }
        };
        for _ in 0..6 {
            let away = [(); 2].map(|()| random.random_range(1..6));
            away.into_iter().for_each(|node| fleet.kill(node));
            run(&mut fleet, *[500, 2_000, 5_000, 12_000].choose(&mut random).unwrap());
            away.into_iter().for_each(|node| fleet.start(node));
            run(&mut fleet, random.random_range(500..3_000));
        }
        fleet.meddler =
            Box::new(|from, to, message| (from.0.min(to.0) > 0).then_some((from, to, message)));
        fleet.without_seals = vec![0];
        run(&mut fleet, if seed % 2 == 0 { 4_000 } else { 40_000 });
        fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
        fleet.without_seals.clear();
        fleet.restart_on(0, MemoryDisk::new(seed));
        run(&mut fleet, 20_000);
        assert!(fleet.is_current(0));
    }
}

#[test]
fn an_owner_gets_past_witnesses_that_stay_full_though_much_of_the_fleet_is() {
    for (nodes, full) in [(10, 3), (30, 18)] {
        let mut fleet = running(nodes, 0);
        (1..=full).for_each(|node| fleet.nodes[node].disk.set_full(true));
        fleet.run_until(10_000, |fleet| fleet.holders(0).iter().all(|&it| it > full as u16));
        fleet.run(30_000);
        assert!(fleet.is_current(0));
        assert_eq!(copies(&fleet, 0).count(), 7, "the three that are full, and three spares");

        (1..=full).for_each(|node| fleet.nodes[node].disk.set_full(false));
        fleet.run_until(15_000, |fleet| (0..nodes.into()).all(|node| fleet.is_current(node)));
        fleet.run_until(400_000, |fleet| most_copies(fleet) == 4);
    }
}

#[test]
fn an_owner_gets_past_spares_that_have_filled_up_too() {
    let mut fleet = running(14, 0);
    for node in 1..=6 {
        fleet.nodes[node].disk.set_full(true);
        fleet.run(3_000);
    }
    fleet.run_until(70_000, |fleet| fleet.is_current(0) && fleet.holders(0) == [7, 8, 9]);
}

#[test]
fn a_live_owner_that_seals_nothing_is_not_taken_for_gone() {
    let mut fleet = running(12, 0);
    fleet.nodes[0].disk.set_full(true);
    // Its witnesses are slow to answer one another.
    fleet.meddler = Box::new(|from, to, message| {
        let is_late = from.0 != 0 && matches!(message, CopyMessage::Adopted(..));
        (!is_late).then_some((from, to, message))
    });
    fleet.run(90_000);
    assert_eq!(fleet.whole_copies(0), [0, 1, 2, 3]);
}

#[test]
fn keepers_see_to_the_copies_of_a_live_owner_that_seals_nothing_for_ten_minutes() {
    let mut fleet = running(6, 0);
    fleet.nodes.iter_mut().for_each(|node| node.block_ms = 2_000);
    fleet.nodes[0].disk.set_full(true);
    fleet.run(5_000);
    fleet.kill(1);
    fleet.run_until(660_000, |fleet| fleet.store(4, 0).is_some_and(|it| it.head().is_some()));
    fleet.run(5_000);
    assert_eq!(fleet.whole_copies(0), [0, 2, 3, 4]);
}

#[test]
fn no_spare_is_enlisted_while_no_seal_could_name_it() {
    let mut fleet = running(8, 0);
    fleet.sealing = false;
    (1..=3).for_each(|node| fleet.kill(node));
    fleet.run(20_000);
    assert!((4..8).all(|node| fleet.store(node, 0).is_none()));
    fleet.sealing = true;
    fleet.run_until(5_000, |fleet| fleet.holders(0) == [4, 5, 6]);
}

#[test]
fn a_seal_that_was_on_its_way_when_three_witnesses_died_makes_no_seventh_copy() {
    for late_ms in (0..1_200).step_by(100) {
        let mut fleet = running(8, late_ms);
        (1..=3).for_each(|node| fleet.kill(node));
        fleet.run(late_ms);
        fleet.sealing = false;
        fleet.run(20_000);
        assert!(spares(&fleet) <= 2, "{late_ms}");
    }
}

/// The notaries that the owner had asked died too, so it gets the last seals from others.
#[test]
fn seals_that_come_long_after_three_witnesses_died_make_no_seventh_copy() {
    for (unseen, late_ms) in [(1, 1_500), (1, 2_400), (1, 3_000), (2, 2_400)] {
        let mut fleet = running(8, late_ms);
        fleet.sealing = false;
        fleet.run(100);
        let (died, row) = (fleet.now, fleet.rows[&NodeId(0)].clone());
        (1..=3).for_each(|node| fleet.kill(node));
        fleet.run(late_ms);
        for age_ms in (0..unseen).rev() {
            let (now, time) = (fleet.now, died.minus_ms(age_ms));
            assert!(fleet.replicator(0, |it| it.sealed(now, time, &row.head.body, &row.holders)));
        }
        fleet.run(20_000);
        assert!(spares(&fleet) <= 2, "{unseen} seals, {late_ms} ms late");
    }
}

#[test]
fn three_witnesses_that_lag_and_then_die_with_the_quorum_make_no_seventh_copy() {
    let mut fleet = running(8, 0);
    fleet.meddler = Box::new(|from, to, message| {
        let is_late = to.0 == 0 && from.0 <= 3 && matches!(message, CopyMessage::Holding(_));
        (!is_late).then_some((from, to, message))
    });
    fleet.run(3_000);
    (1..=3).for_each(|node| fleet.kill(node));
    fleet.sealing = false;
    fleet.run(20_000);
    assert!(spares(&fleet) <= 2);
}

/// A connection that backs off can take as long again as the partition lasted.
#[test]
fn witnesses_that_connect_last_after_a_short_partition_make_no_seventh_copy() {
    let mut fleet = running(8, 0);
    fleet.meddler = Box::new(|from, to, message| {
        (from.0.min(to.0) > 0 || from.0.max(to.0) > 3).then_some((from, to, message))
    });
    for sealing in [false, true] {
        fleet.sealing = sealing;
        fleet.run(3_200);
    }
    fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
    assert_recovers(&mut fleet, 3_000, 6);
}

/// In the first seal, every row is late.
#[test]
fn witnesses_that_answer_last_after_an_outage_of_the_fleet_make_no_seventh_copy() {
    let mut fleet = running(8, 0);
    fleet.sealing = false;
    (1..8).for_each(|node| fleet.kill(node));
    fleet.run(20_000);
    fleet.sealing = true;
    (4..8).for_each(|node| fleet.start(node));
    fleet.run(2_000);
    (1..4).for_each(|node| fleet.start(node));
    assert_recovers(&mut fleet, 15_000, 6);
}

#[test]
fn an_owner_that_was_cut_off_goes_on_with_its_witnesses_though_others_answer_first() {
    let mut fleet = running(12, 0);
    let cut_from = |others: std::ops::RangeInclusive<u16>| {
        Box::new(move |from: NodeId, to: NodeId, message| {
            let is_cut = from.0.min(to.0) == 0 && others.contains(&from.0.max(to.0));
            (!is_cut).then_some((from, to, message))
        })
    };
    (fleet.meddler, fleet.without_seals) = (cut_from(1..=11), vec![0]);
    fleet.run(60_000);
    (fleet.meddler, fleet.without_seals) = (cut_from(1..=3), vec![]);
    fleet.run(6_000);
    fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
    assert_recovers(&mut fleet, 6_000, 6);
    assert!((4..12).all(|node| fleet.store(node, 0).is_none()));
}

#[test]
fn an_owner_gets_past_a_long_line_of_witnesses_that_answer_and_never_acknowledge() {
    let mut fleet = running(40, 0);
    fleet.meddler = Box::new(|from, to, message| {
        let withheld = to.0 == 0 && from.0 <= 30 && matches!(message, CopyMessage::Holding(_));
        (!withheld).then_some((from, to, message))
    });
    fleet.run_until(60_000, |fleet| fleet.holders(0).iter().all(|&node| node > 30));
}

#[test]
fn a_witness_stores_a_backlog_with_a_few_syncs() {
    let mut fleet = running(8, 0);
    let held = Rc::new(RefCell::new(Vec::new()));
    let holding = held.clone();
    fleet.meddler = Box::new(move |from, to, message| match message {
        CopyMessage::Offer(_) if (from.0, to.0) == (0, 1) => {
            holding.borrow_mut().push(message);
            None
        }
        message => Some((from, to, message)),
    });
    fleet.nodes.iter_mut().for_each(|node| node.block_ms = 60_000);
    fleet.nodes[0].block_ms = 20;
    fleet.run(1_000);
    fleet.nodes[0].block_ms = 60_000;
    fleet.run(100);

    fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
    let (syncs, before) = (fleet.nodes[1].disk.syncs(), fleet.store(1, 0).unwrap().head().unwrap());
    held.take().into_iter().for_each(|offer| fleet.deliver(NodeId(0), NodeId(1), offer));
    fleet.run(20);
    let copy = fleet.store(1, 0).unwrap();
    assert_eq!((copy.head(), copy.whole_from()), (fleet.store(0, 0).unwrap().head(), 0));
    assert!(copy.head().unwrap().body.blocks > before.body.blocks + 20);
    assert_eq!(fleet.nodes[1].disk.syncs() - syncs, 3);
}

#[test]
fn spares_that_stay_full_do_not_keep_taking_the_turn_of_one_with_room() {
    for seed in [1, 6] {
        let mut fleet = running(30, seed);
        (1..=18).for_each(|node| fleet.nodes[node].disk.set_full(true));
        fleet.run_until(8_000, |fleet| fleet.holders(0).iter().all(|&it| it > 18));
    }
}

/// Three of any five keepers run throughout, so no sixth is needed.
#[test]
fn outages_of_two_nodes_at_a_time_leave_at_most_six_copies() {
    for seed in 0..8 {
        let (mut fleet, mut random) = (running(10, seed), ChaCha8Rng::seed_from_u64(seed));
        // Messages are delayed, and none is lost.
        fleet.loss = f64::MIN_POSITIVE;
        for _ in 0..8 {
            let away = Vec::from_iter([1, 2, 3, 4, 5].choose_multiple(&mut random, 2).copied());
            away.iter().for_each(|&node| fleet.kill(node));
            fleet.run(12_000);
            away.iter().for_each(|&node| fleet.start(node));
            fleet.run(5_000);
            assert!(most_copies(&fleet) <= 6, "{} copies of one log", most_copies(&fleet));
        }
    }
}
