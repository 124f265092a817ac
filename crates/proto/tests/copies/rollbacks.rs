//! Blocks that were confirmed under a seal that the notaries have lost, while copies of them fail one
//! by one.

use inquest_proto::copies::{CopyMessage, Loss};
use inquest_roster::{NodeId, Timing};
use inquest_store::{MemoryDisk, SEGMENT_BLOCKS};

use crate::{Fleet, assert_comes_back, running};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mishap {
    None,
    Wiped,
    /// To a copy that has all that the notaries still know to be sealed.
    Restored,
    LastBlockDamaged,
    /// It comes back last, with its disk intact.
    Late,
}

const DISKS: [Mishap; 4] =
    [Mishap::None, Mishap::Wiped, Mishap::Restored, Mishap::LastBlockDamaged];

/// Stops node 0 and its witnesses, takes back its row, and starts all but the late.
fn after(mishaps: [Mishap; 4]) -> Fleet {
    let mut fleet = running(8, 0);
    let row = fleet.rows[&NodeId(0)].clone();
    let backups: Vec<_> = fleet.nodes.iter().map(|node| node.disk.backup()).collect();
    fleet.run(2_000);
    fleet.nodes[0].block_ms = 3_000;
    fleet.run_until(3_000, |fleet| fleet.nodes[0].promised == fleet.tail(0, 0));
    fleet.nodes[0].block_ms = 500;
    fleet.rows.insert(NodeId(0), row);
    for (node, mishap) in (0..).zip(mishaps) {
        match mishap {
            Mishap::None => fleet.start(node),
            Mishap::Wiped => fleet.restart_on(node, MemoryDisk::new(0)),
            Mishap::Restored => fleet.restart_on(node, backups[usize::from(node)].backup()),
            Mishap::LastBlockDamaged => {
                assert!(
                    fleet.nodes[usize::from(node)].disk.flip_last_byte("logs/0/00000000.blocks")
                );
                fleet.start(node);
            }
            Mishap::Late => fleet.kill(node),
        }
    }
    fleet
}

#[test]
fn one_sound_copy_is_waited_for() {
    for own in &DISKS[1..] {
        let others = [Mishap::Late, Mishap::Wiped, Mishap::Restored, Mishap::LastBlockDamaged];
        let pairs = others.into_iter().flat_map(|one| others.map(|other| (one, other)));
        for (one, other) in pairs {
            println!("{own:?} {one:?} {other:?}");
            let mishaps = [*own, one, other, Mishap::Late];
            let mut fleet = after(mishaps);
            fleet.run(45_000);
            assert_eq!(fleet.nodes[0].resumed, None);
            assert!(fleet.at_stake(0).is_some());
            (1..4)
                .filter(|&it| mishaps[usize::from(it)] == Mishap::Late)
                .for_each(|it| fleet.start(it));
            assert_comes_back(&mut fleet, 20_000);
        }
    }
}

#[test]
fn a_silent_witness_is_waited_for_until_it_is_retired() {
    for own in DISKS {
        let mut fleet = after([own, Mishap::None, Mishap::None, Mishap::Late]);
        fleet.run(45_000);
        assert!(fleet.waiting_for(0).starts_with("its witnesses r-3, which may hold"));
        fleet.retire(3);
        assert_comes_back(&mut fleet, 5_000);
    }
}

#[test]
fn a_sound_disk_is_enough_once_every_witness_has_answered() {
    for theirs in [Mishap::Wiped, Mishap::Restored, Mishap::LastBlockDamaged] {
        assert_comes_back(&mut after([Mishap::None, theirs, theirs, theirs]), 5_000);
    }
}

#[test]
fn damage_to_every_copy_is_a_loss_for_an_operator_to_accept() {
    let mut fleet = after([Mishap::LastBlockDamaged; 4]);
    fleet.run(20_000);
    assert!(matches!(fleet.at_stake(0), Some(Loss::After(_))));
}

#[test]
fn a_tail_that_is_shown_and_not_given_is_not_passed_over() {
    let mut fleet = after([Mishap::Restored, Mishap::Restored, Mishap::None, Mishap::Restored]);
    fleet.meddler = Box::new(|from, to, message| {
        (from.0 != 2 || !matches!(message, CopyMessage::Fetched(..) | CopyMessage::Handover(_)))
            .then_some((from, to, message))
    });
    fleet.run(45_000);
    assert_eq!(fleet.nodes[0].resumed, None);
    fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
    assert_comes_back(&mut fleet, 20_000);
}

/// Each witness misses a block, takes a later one, and has not filled the gap when the owner's disk dies.
#[test]
fn a_gap_in_every_copy_does_not_hide_the_blocks_before_it() {
    let mut fleet = running(8, 0);
    fleet.unheard = vec![0];
    fleet.run(2_000);
    let copied = fleet.tail(0, 0);
    let missed = copied.blocks + 1;
    fleet.meddler = Box::new(move |from, to, message| {
        let lost = match &message {
            CopyMessage::Offer(offer) => from.0 == 0 && offer.head.blocks == missed,
            other => from.0 == 0 && matches!(other, CopyMessage::Fetched(..)),
        };
        (!lost).then_some((from, to, message))
    });
    fleet.run(1_100);
    assert!(fleet.store(1, 0).unwrap().head().unwrap().body.blocks > missed);
    fleet.restart_on(0, MemoryDisk::new(0));
    fleet.unheard.clear();
    fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
    assert_comes_back(&mut fleet, 20_000);
    assert!(fleet.store(0, 0).unwrap().has(&copied));
}

#[test]
fn nothing_is_promised_ahead_of_its_seal() {
    let mut fleet = running(8, 0);
    fleet.sealing = false;
    fleet.run(5_000);
    assert_eq!(fleet.nodes[0].promised, fleet.sealed(0));
    assert!((1..=3).all(|witness| fleet.tail(witness, 0).blocks > fleet.sealed(0).blocks + 5));
}

/// Every copy of the log of node 0 has lost its first file to expiry.
fn aged() -> Fleet {
    let timing = Timing { retention_ms: 10_000, lookback_ms: 5_000, ..Timing::default() };
    let mut fleet = Fleet::with_timing(4, 0, timing);
    fleet.replays_copies = false;
    fleet.nodes[0].block_ms = 20;
    fleet.run(90_000);
    fleet.nodes[0].block_ms = 1_000;
    let has_expired =
        |fleet: &Fleet, node| fleet.store(node, 0).unwrap().first() == Some(SEGMENT_BLOCKS);
    fleet.run_until(700_000, |fleet| (0..4).all(|node| has_expired(fleet, node)));
    fleet
}

#[test]
fn a_log_whose_first_blocks_have_expired_outlasts_a_seal_without_its_row() {
    let mut fleet = aged();
    for wipes in [false, true] {
        let (promised, since) = (fleet.nodes[0].promised, fleet.now);
        fleet.rows.remove(&NodeId(0));
        if wipes {
            fleet.restart_on(0, MemoryDisk::new(0))
        } else {
            fleet.start(0)
        }
        fleet.run_until(10_000, |fleet| fleet.sealed(0).closed > since);
        fleet.run_until(10_000, |fleet| fleet.store(0, 0).unwrap().has(&promised));
        assert!(!fleet.nodes[0].resumed.unwrap().lost);
    }
}

#[test]
fn a_wiped_node_starts_no_new_log_while_a_witness_shows_an_old_one() {
    let mut fleet = aged();
    fleet.rows.remove(&NodeId(0));
    fleet.meddler = Box::new(|from, to, message| {
        let message = match message {
            CopyMessage::Fetched(fetch, _) => CopyMessage::Fetched(fetch, Vec::new()),
            other => other,
        };
        Some((from, to, message))
    });
    fleet.restart_on(0, MemoryDisk::new(0));
    fleet.run(30_000);
    assert_eq!(fleet.nodes[0].resumed, None);
}

#[test]
fn a_witness_that_keeps_denying_the_tail_that_it_shows_is_passed_over() {
    let mut fleet = running(8, 0);
    fleet.meddler = Box::new(|from, to, message| match message {
        CopyMessage::Fetched(fetch, _) if from.0 == 2 => {
            Some((from, to, CopyMessage::Fetched(fetch, Vec::new())))
        }
        _ if from.0 == 0 && to.0 != 2 && message.is_bulk() => None,
        _ => Some((from, to, message)),
    });
    fleet.run(1_000);
    fleet.restart_on(0, MemoryDisk::new(0));
    fleet.run(10_000);
    assert_eq!(fleet.nodes[0].resumed, None);
    fleet.run_until(10_000, |fleet| fleet.nodes[0].resumed.is_some_and(|it| !it.lost));
}

/// The backup is from before a roster change, which the late witness has yet to pass on.
#[test]
fn a_tail_under_an_unknown_roster_version_is_not_taken_for_none() {
    let mut fleet = after([Mishap::Restored, Mishap::Restored, Mishap::Restored, Mishap::None]);
    fleet.meddler = Box::new(|from, to, mut message| {
        if let CopyMessage::Tail(Some(tail)) | CopyMessage::Claimed(_, Some(tail)) = &mut message {
            tail.roster_version = u32::from(from.0 == 3);
        }
        Some((from, to, message))
    });
    fleet.run(10_000);
    assert_eq!(fleet.nodes[0].resumed, None);
    fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
    assert_comes_back(&mut fleet, 10_000);
}
