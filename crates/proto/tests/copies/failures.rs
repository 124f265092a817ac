//! Correct nodes that crash, lose disks and go away.

use inquest_check::Row;
use inquest_log::Log;
use inquest_proto::copies::{CopyMessage, Loss};
use inquest_roster::{NodeId, Timing};
use inquest_store::{DiskFault, MemoryDisk, SEGMENT_BLOCKS};
use rand::Rng;

use crate::overload::spares;
use crate::{Fleet, assert_comes_back, running};

#[test]
fn each_log_has_three_copies_for_one_sync_each() {
    let mut fleet = running(8, 0);
    assert_eq!(fleet.whole_copies(0), [0, 1, 2, 3]);
    assert!(fleet.store(4, 0).is_none());
    let syncs = fleet.nodes[0].disk.syncs();
    fleet.run(10_000);
    assert_eq!(fleet.nodes[0].disk.syncs() - syncs, 4 * 20);
    assert!(fleet.evidence.is_empty(), "{:?}", fleet.evidence);
}

#[test]
fn tiny_fleets_confirm_with_the_witnesses_that_there_are() {
    for nodes in 1..=4 {
        let mut fleet = Fleet::new(nodes, 0);
        fleet.run(5_000);
        assert_eq!(fleet.whole_copies(0).len(), usize::from(nodes));
        if nodes == 4 {
            fleet.kill(2);
            fleet.run(5_000);
        }
        assert!(fleet.is_current(0), "{nodes} nodes");
    }
}

#[test]
fn confirmed_blocks_survive_an_empty_disk_and_an_old_one() {
    let mut fleet = running(8, 1);
    let backup = fleet.nodes[0].disk.backup();
    for disk in [MemoryDisk::new(1), backup] {
        fleet.run(30_000);
        fleet.run_until(2_000, |fleet| fleet.tail(1, 0) != fleet.sealed(0));
        let copied = fleet.tail(1, 0);
        fleet.restart_on(0, disk);
        assert_comes_back(&mut fleet, 3_000);
        assert!(fleet.store(0, 0).unwrap().has(&copied));
    }
}

#[test]
fn one_surviving_witness_is_enough_once_an_operator_gives_up_the_others() {
    let mut fleet = running(8, 2);
    [1, 3].into_iter().for_each(|node| fleet.kill(node));
    fleet.restart_on(0, MemoryDisk::new(2));
    assert_goes_on_by_an_operators_word(&mut fleet);
}

/// Node 0 cannot know that it has every confirmed write, but it has.
#[track_caller]
fn assert_goes_on_by_an_operators_word(fleet: &mut Fleet) {
    let promised = fleet.nodes[0].promised;
    fleet.run(40_000);
    assert!(matches!(fleet.at_stake(0), Some(Loss::After(time)) if time >= promised.closed));
    fleet.accept_loss(0);
    fleet.run_until(30_000, |fleet| fleet.is_current(0) && fleet.whole_copies(0).contains(&0));
    assert!(fleet.nodes[0].resumed.unwrap().lost && fleet.store(0, 0).unwrap().has(&promised));
}

#[test]
fn the_whole_fleet_starts_cold() {
    let mut fleet = running(8, 3);
    (0..8).for_each(|node| fleet.kill(node));
    fleet.run(60_000);
    (0..8).for_each(|node| fleet.start(node));
    assert_comes_back(&mut fleet, 3_000);
    fleet.run(30_000);
    assert!((0..8).all(|node| fleet.is_current(node) && fleet.whole_copies(node).len() == 4));
}

#[test]
fn the_next_in_line_replace_dead_witnesses_until_they_return() {
    let mut fleet = running(16, 4);
    (1..=8).for_each(|node| fleet.kill(node));
    let since = fleet.now;
    fleet.run_until(3_500, |fleet| fleet.nodes[0].promised.closed > since);
    fleet.run_until(10_000, |fleet| fleet.whole_copies(0) == [0, 9, 10, 11]);
    fleet.run(20_000);
    (1..=8).for_each(|node| fleet.start(node));
    fleet.run_until(10_000, |fleet| fleet.holders(0) == [1, 2, 3]);
    fleet.run(5_000);
    assert_eq!(fleet.whole_copies(0), [0, 1, 2, 3]);
}

#[test]
fn a_witness_refills_its_empty_disk() {
    let mut fleet = running(8, 5);
    fleet.restart_on(2, MemoryDisk::new(5));
    fleet.run_until(3_000, |fleet| {
        [0, 1, 7].iter().all(|&log| fleet.whole_copies(log).contains(&2))
    });
}

#[test]
fn a_dead_owner_keeps_three_copies_as_its_witnesses_die_one_by_one() {
    let mut fleet = running(12, 6);
    fleet.kill(0);
    for node in 1..=5 {
        fleet.kill(node);
        fleet.run_until(45_000, |fleet| fleet.whole_copies(0) == [node + 1, node + 2, node + 3]);
    }
    fleet.restart_on(0, MemoryDisk::new(6));
    fleet.nodes[0].promised = fleet.sealed(0);
    assert_goes_on_by_an_operators_word(&mut fleet);
}

#[test]
fn copies_are_remade_for_an_owner_that_died_while_nothing_was_sealed() {
    let mut fleet = running(8, 10);
    fleet.sealing = false;
    [0, 1].into_iter().for_each(|node| fleet.kill(node));
    fleet.run(40_000);
    fleet.sealing = true;
    fleet.run_until(30_000, |fleet| fleet.whole_copies(0) == [2, 3, 4]);
}

#[test]
fn flipped_bits_are_found_and_repaired_without_a_question() {
    for seed in 0..6 {
        let (mut fleet, node) = (running(5, seed), seed as u16 % 2);
        let intact = fleet.sealed(0).blocks;
        assert!((0..5).all(|_| fleet.nodes[usize::from(node)].disk.flip_bit("logs/0/")));
        if seed >= 2 {
            fleet.kill(node);
            fleet.start(node);
        }
        fleet.run(if seed >= 2 { 6_000 } else { 66_000 });
        let store = fleet.store(node, 0).unwrap();
        assert!((0..intact).all(|number| store.block(number).is_some()), "seed {seed}");
        assert!(fleet.is_current(0));
    }
}

/// Flips bits in the log of node 0 until one is in a block that nobody else has.
fn damaged_while_alone(nodes: u8) -> (Fleet, u64) {
    let mut fleet = Fleet::new(nodes, 0);
    fleet.run(3_000);
    (1..nodes.into()).for_each(|node| fleet.kill(node));
    let copied = fleet.store(0, 0).unwrap().head().unwrap().body.blocks;
    fleet.run(20_000);
    let store = fleet.store(0, 0).unwrap();
    loop {
        assert!(fleet.nodes[0].disk.flip_bit("logs/0/"));
        let blocks = store.head().unwrap().body.blocks;
        if let Some(damaged) = (copied..blocks).find(|&number| store.block(number).is_none()) {
            return (fleet, damaged);
        }
    }
}

#[test]
fn a_block_that_is_damaged_before_it_is_copied_is_mended_from_memory() {
    let (mut fleet, damaged) = damaged_while_alone(5);
    (1..5).for_each(|node| fleet.start(node));
    fleet.run_until(30_000, |fleet| fleet.is_current(0));
    assert!((0..4).all(|keeper| fleet.store(keeper, 0).unwrap().block(damaged).is_some()));
}

#[test]
fn nothing_is_confirmed_on_top_of_a_block_that_nobody_has() {
    let (mut fleet, damaged) = damaged_while_alone(5);
    fleet.replicator(0, |replicator| replicator.reset_reserve(0));
    (1..5).for_each(|node| fleet.start(node));
    fleet.run_until(30_000, |fleet| fleet.is_current(0));
    assert_eq!(fleet.nodes[0].resumed.unwrap().head.blocks, damaged);
    fleet.restart_on(0, MemoryDisk::new(0));
    assert_comes_back(&mut fleet, 5_000);
}

/// The witnesses store the blocks after it, which the owner then abandons.
#[test]
fn a_block_that_nobody_has_makes_no_seventh_copy() {
    for keeps_log_time in [false, true] {
        let (mut fleet, damaged) = damaged_while_alone(8);
        fleet.nodes[0].keeps_log_time = keeps_log_time;
        fleet.replicator(0, |replicator| replicator.reset_reserve(0));
        (1..4).for_each(|node| fleet.start(node));
        fleet.run_until(30_000, |fleet| fleet.nodes[0].resumed.unwrap().head.blocks == damaged);
        assert!((1..4).all(|node| fleet.tail(node, 0).blocks > damaged + 1));
        (4..8).for_each(|node| fleet.start(node));
        fleet.run_until(8_000, |fleet| fleet.is_current(0));
        assert!(spares(&fleet) <= 2);
    }
}

#[test]
fn a_full_disk_stops_one_node_until_there_is_room() {
    let mut fleet = running(8, 7);
    fleet.nodes[1].disk.set_full(true);
    fleet.run(10_000);
    assert!(fleet.is_current(0) && !fleet.is_current(1));
    assert_eq!(fleet.holders(0), [2, 3, 4]);
    fleet.nodes[1].disk.set_full(false);
    fleet.run_until(20_000, |fleet| fleet.is_current(1) && fleet.holders(0) == [1, 2, 3]);
}

#[test]
fn a_log_that_nobody_has_goes_on_from_a_loss_that_an_operator_accepts() {
    let mut fleet = running(8, 8);
    let sealed = fleet.sealed(0);
    (0..4).for_each(|node| fleet.restart_on(node, MemoryDisk::new(8)));
    fleet.accept_loss(0);
    fleet.run(60_000);
    assert_eq!((fleet.at_stake(0), fleet.sealed(0)), (Some(Loss::Everything), sealed));
    fleet.accept_loss(0);
    fleet.run_until(10_000, |fleet| fleet.sealed(0) != sealed);
    let resume = fleet.nodes[0].resumed.unwrap();
    assert_eq!((resume.lost, resume.head), (true, sealed));
    fleet.run(5_000);
    fleet.restart_on(0, MemoryDisk::new(9));
    fleet.run(5_000);
    assert!(fleet.is_current(0) && !fleet.nodes[0].resumed.unwrap().lost);
}

#[test]
fn a_loss_is_not_logged_while_a_holder_may_return() {
    let mut fleet = running(8, 9);
    fleet.kill(3);
    (0..3).for_each(|node| fleet.restart_on(node, MemoryDisk::new(9)));
    fleet.run(400_000);
    assert_eq!(fleet.nodes[0].resumed, None);
    fleet.start(3);
    assert_comes_back(&mut fleet, 5_000);
}

#[test]
fn a_witness_gives_up_a_tail_that_the_owner_has_abandoned() {
    // With four nodes there is no spare, and the witness must change its copy.
    for away_ms in [0, 3_000, 30_000] {
        let mut fleet = running(4, away_ms);
        fleet.meddler = Box::new(|from, to, message| {
            let withheld = from.0 == 0 && to.0 != 1 || to.0 == 0 && !message.is_for_owner();
            (!withheld && !matches!(message, CopyMessage::Fetch(_))).then_some((from, to, message))
        });
        fleet.run(3_000);
        let abandoned = fleet.tail(1, 0);
        fleet.meddler =
            Box::new(|from, to, message| Some((from, to, without_tail_of_1(from, message))));
        fleet.restart_on(0, MemoryDisk::new(0));
        fleet.run_until(5_000, |fleet| fleet.nodes[0].resumed.is_some());
        fleet.kill(1);
        fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
        fleet.run(away_ms);
        fleet.start(1);
        fleet.run_until(20_000, |fleet| fleet.is_current(0) && fleet.whole_copies(0).len() == 4);
        assert!(fleet.evidence.is_empty() && !fleet.store(1, 0).unwrap().has(&abandoned));
    }
}

#[test]
fn a_tail_stays_while_a_late_report_could_still_seal_it() {
    let mut fleet = running(8, 11);
    fleet.unheard = vec![0];
    fleet.run(3_000);
    let reported = fleet.replicator(0, |own| own.copied().unwrap().clone());

    let old = disk_with_sealed_blocks(&fleet);
    hide_unsealed_blocks(&mut fleet);
    fleet.restart_on(0, old);
    fleet.run_until(6_000, |fleet| fleet.nodes[0].resumed.is_some());
    assert_eq!(fleet.nodes[0].resumed.unwrap().head, fleet.sealed(0));
    fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
    fleet.run(30_000);

    fleet.rows.insert(NodeId(0), Row::new(reported.head, reported.holders));
    fleet.run(2_000);
    fleet.unheard.clear();
    assert_comes_back(&mut fleet, 20_000);
}

#[test]
fn a_tail_that_gave_way_to_an_insisting_owner_is_there_when_a_late_report_seals_it() {
    let mut fleet = running(4, 11);
    fleet.unheard = vec![0];
    fleet.run(3_000);
    let reported = fleet.replicator(0, |own| own.copied().unwrap().clone());

    let old = disk_with_sealed_blocks(&fleet);
    hide_unsealed_blocks(&mut fleet);
    fleet.restart_on(0, old);
    fleet.run_until(6_000, |fleet| fleet.nodes[0].resumed.is_some());
    fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
    let gave_way = |fleet: &Fleet, node| !fleet.store(node, 0).unwrap().has(&reported.head.body);
    fleet.run_until(40_000, |fleet| (1..=3).all(|node| gave_way(fleet, node)));

    fleet.rows.insert(NodeId(0), Row::new(reported.head.clone(), reported.holders));
    for node in 1..=3 {
        fleet.kill(node);
        fleet.start(node);
        let (head, store) = (reported.head.body, fleet.store(node, 0).unwrap());
        Log::new(&head, &store).open(head.blocks - 1).unwrap().verify().unwrap();
    }
    fleet.run(2_000);
    fleet.unheard.clear();
    assert_comes_back(&mut fleet, 20_000);
    fleet.run_until(20_000, |fleet| fleet.whole_copies(0).len() == 4);
}

#[test]
fn an_owner_without_spares_gets_a_tail_dropped_by_insisting() {
    let mut fleet = running(4, 12);
    fleet.meddler = Box::new(|from, to, message| {
        let withheld = from.0 == 0 && to.0 != 1 || to.0 == 0 && !message.is_for_owner();
        (!withheld && !matches!(message, CopyMessage::Fetch(_))).then_some((from, to, message))
    });
    fleet.run(3_000);
    fleet.restart_on(0, MemoryDisk::new(0));
    fleet.meddler = Box::new(|from, to, message| {
        let offered = from.0 == 0 && to.0 == 2 && matches!(message, CopyMessage::Offer(_));
        (!offered).then_some((from, to, without_tail_of_1(from, message)))
    });
    fleet.run_until(5_000, |fleet| fleet.nodes[0].resumed.is_some());
    fleet.run(8_000);
    assert!(!fleet.is_current(0));
    assert_comes_back(&mut fleet, 20_000);
}

#[test]
fn what_a_dead_owner_had_copied_outlives_its_witnesses_though_it_was_never_sealed() {
    let mut fleet = running(12, 13);
    fleet.unheard = vec![0];
    fleet.run(3_000);
    let promised = fleet.replicator(0, |own| own.copied().unwrap().head.body);
    fleet.kill(0);
    fleet.nodes[0].promised = promised;
    assert!(promised.blocks > fleet.sealed(0).blocks + 3);
    for node in 1..=3 {
        fleet.kill(node);
        let has_it = |fleet: &Fleet| fleet.store(node + 3, 0).is_some_and(|it| it.has(&promised));
        fleet.run_until(45_000, has_it);
    }
    fleet.unheard.clear();
    fleet.restart_on(0, MemoryDisk::new(13));
    assert_goes_on_by_an_operators_word(&mut fleet);
}

#[test]
fn a_block_too_large_to_copy_is_reported_and_sets_off_no_search() {
    let mut fleet = running(8, 14);
    assert_eq!(fleet.replicator(0, |own| own.obstacle()), None);
    fleet.replicator(0, |own| own.limit_blocks(100));
    fleet.run(20_000);
    let obstacle = fleet.replicator(0, |own| own.obstacle()).unwrap();
    assert!(obstacle.ends_with("witnesses take 100 at most"), "{obstacle}");
    assert!(fleet.store(4, 0).is_none());
}

/// For 50 s every witness is given a fifth more than it can do. Times are virtual.
#[test]
fn a_fleet_catches_up_after_overload_without_a_storm_of_copies() {
    let mut fleet = running(12, 0);
    fleet.load = (fleet.now..fleet.now.plus_ms(50_000), 200);
    fleet.run(50_000);
    assert!(!fleet.is_current(0));
    fleet.run(80_000);
    for _ in 0..20 {
        fleet.run(1_000);
        assert!((0..12).all(|node| fleet.now.ms_since(fleet.sealed(node).closed) <= 3_500));
    }
    let heavy_blocks = 12 * 100;
    assert!(fleet.heavy_copies < 6 * heavy_blocks, "{}", fleet.heavy_copies);
}

#[test]
fn logs_and_copies_expire() {
    let timing = Timing { retention_ms: 10_000, lookback_ms: 5_000, ..Timing::default() };
    let mut fleet = Fleet::with_timing(2, 0, timing);
    fleet.nodes[0].block_ms = 20;
    fleet.run(90_000);
    fleet.nodes[0].block_ms = 1_000;
    fleet.run(540_000);
    for keeper in 0..2 {
        let (store, head) = (fleet.store(keeper, 0).unwrap(), fleet.sealed(0));
        assert_eq!((store.block(0), store.whole_from()), (None, SEGMENT_BLOCKS));
        let log = Log::new(&head, &store);
        log.state(&[], log.position_after(fleet.now.minus_ms(15_000)).unwrap()).unwrap();
    }
}

/// `INQUEST_STORMS=100..200` runs other seeds than the usual few.
#[test]
fn nothing_promised_is_lost_in_a_storm_of_faults() {
    let seeds = std::env::var("INQUEST_STORMS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).for_each(storm);
}

/// The witnesses are left with another incarnation's blocks, above a gap.
#[test]
fn blocks_that_no_witness_could_have_acknowledged_are_not_waited_for() {
    [30, 272, 298].into_iter().for_each(storm);
}

fn storm(seed: u64) {
    println!("seed {seed}");
    let mut fleet = running(4 + (seed % 5) as u8, seed);
    let nodes = fleet.nodes.len() as u16;
    let mut promises = Vec::new();
    let backups: Vec<_> = fleet.nodes.iter().map(|node| node.disk.backup()).collect();
    for round in 0..24 {
        fleet.loss = [0.0, 0.02, 0.2][fleet.random.random_range(0..3)];
        fleet.sealing = fleet.random.random_bool(0.85);
        // Only two nodes ever lose data, so every log keeps two of its four copies.
        let (node, unlucky) =
            (fleet.random.random_range(0..nodes), fleet.random.random_range(0..2));
        let (disk, operations) =
            (fleet.nodes[usize::from(node)].disk.clone(), fleet.random.random_range(0..30));
        match fleet.random.random_range(0..8) {
            0 => fleet.restart_on(unlucky, MemoryDisk::new(round)),
            1 => fleet.restart_on(unlucky, backups[usize::from(unlucky)].backup()),
            2 => drop(fleet.nodes[usize::from(unlucky)].disk.flip_bit(".blocks")),
            3 => disk.fail_after(operations, DiskFault::FailedSync),
            4 => disk.fail_after(operations, DiskFault::PowerLoss),
            5 => disk.set_full(true),
            _ => fleet.kill(node),
        }
        let pause_ms = fleet.random.random_range(100..6_000);
        fleet.run(pause_ms);
        promises.extend(fleet.nodes.iter().map(|node| node.promised).zip(0..));
        disk.set_full(false);
        fleet.kill(node);
        fleet.start(node);
    }
    (fleet.loss, fleet.sealing) = (0.0, true);
    fleet.run_until(40_000, |fleet| (0..nodes).all(|node| fleet.is_current(node)));
    fleet.run_until(60_000, |fleet| {
        fleet.now.0 % 5_000 < 100
            && (0..nodes).all(|node| {
                let whole = fleet.whole_copies(node);
                whole.len() >= 4 && whole.contains(&node)
            })
    });
    for (head, node) in promises {
        assert!(fleet.store(node, node).unwrap().has(&head), "node {node} lost {head:?}");
    }
    assert!(fleet.evidence.is_empty(), "{:?}", fleet.evidence);
}

/// Prints figures for docs/failures.md, in virtual time with a round trip of 40 ms.
#[test]
#[ignore = "a measurement"]
fn measure_takeover() {
    for blocks in [500, 5_000, 50_000] {
        let mut fleet = Fleet::new(7, 0);
        fleet.nodes.iter_mut().for_each(|node| node.block_ms = 5_000);
        fleet.nodes[0].block_ms = 20;
        fleet.run(blocks * 20);
        fleet.nodes[0].block_ms = 100;
        (1..=3).for_each(|node| fleet.kill(node));
        let since = fleet.now;
        let ms = fleet.run_until(600_000, |fleet| fleet.nodes[0].promised.closed > since);
        println!("{blocks} blocks: writes are confirmed again after {ms} ms");
    }
}

/// From now on, node 0 is told that its witnesses have what is sealed, and no more.
fn hide_unsealed_blocks(fleet: &mut Fleet) {
    let sealed = Some(fleet.rows[&NodeId(0)].head.clone());
    fleet.meddler = Box::new(move |from, to, message| match message {
        CopyMessage::Tail(_) if to.0 == 0 => None,
        CopyMessage::Claimed(blocks, _) => {
            Some((from, to, CopyMessage::Claimed(blocks, sealed.clone())))
        }
        message => Some((from, to, message)),
    });
}

/// What node 1 says to a starting owner, as if it had no copy.
fn without_tail_of_1(from: NodeId, message: CopyMessage) -> CopyMessage {
    match message {
        CopyMessage::Tail(_) if from.0 == 1 => CopyMessage::Tail(None),
        CopyMessage::Claimed(blocks, _) if from.0 == 1 => CopyMessage::Claimed(blocks, None),
        message => message,
    }
}

/// A disk for node 0 that has what is sealed of its log, and no more.
fn disk_with_sealed_blocks(fleet: &Fleet) -> MemoryDisk {
    let (kept, old) = (fleet.store(1, 0).unwrap(), MemoryDisk::new(11));
    let stale = inquest_store::Shelf::open(&old.folder()).unwrap().log(NodeId(0)).unwrap();
    (0..fleet.sealed(0).blocks).for_each(|n| stale.append(&kept.block(n).unwrap()).unwrap());
    old
}

#[test]
fn failed_reads_at_a_start_cost_no_block_that_only_this_disk_has() {
    let mut fleet = Fleet::new(4, 0);
    fleet.run(3_000);
    (1..4).for_each(|node| fleet.kill(node));
    fleet.run(2_000);
    let logged = fleet.tail(0, 0);
    (0..4).for_each(|node| fleet.start(node));
    fleet.nodes[0].disk.fail_reads(0..u64::MAX);
    fleet.run(10_000);
    assert!(fleet.waiting_for(0).starts_with("the disk: cannot read"));
    fleet.nodes[0].disk.fail_reads(0..0);
    assert_comes_back(&mut fleet, 10_000);
    assert!(fleet.store(0, 0).unwrap().has(&logged));
}

/// Each reply takes longer than all three witnesses are given at first.
#[test]
fn a_slow_link_is_no_loss() {
    let mut fleet = running(4, 0);
    fleet.fetch_ms = 70_000;
    fleet.restart_on(0, MemoryDisk::new(0));
    for _ in 0..60 {
        fleet.run(1_000);
        assert_eq!(fleet.at_stake(0), None);
    }
    assert!(fleet.waiting_for(0).starts_with("a copy of its log from r-"));
    fleet.run_until(15_000, |fleet| fleet.nodes[0].resumed.is_some_and(|it| !it.lost));
}

#[test]
fn a_starting_node_fetches_again_once_its_witnesses_are_back_from_a_long_absence() {
    let mut fleet = running(4, 0);
    fleet.meddler = Box::new(|from, to, message| {
        (!matches!(message, CopyMessage::Fetch(_))).then_some((from, to, message))
    });
    fleet.restart_on(0, MemoryDisk::new(0));
    fleet.run_until(5_000, |fleet| fleet.waiting_for(0).starts_with("a copy of its log from r-"));
    fleet.meddler = Box::new(|_, _, _| None);
    fleet.run(100_000);
    fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
    fleet.run_until(2_000, |fleet| fleet.nodes[0].resumed.is_some_and(|it| !it.lost));
}
