//! Blocks that were confirmed and never sealed, while copies of them fail one by one.

use inquest_proto::copies::{CopyMessage, Loss};
use inquest_store::MemoryDisk;

use crate::{Fleet, assert_comes_back, running};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mishap {
    None,
    Wiped,
    /// To a copy that has all that is sealed.
    Restored,
    LastBlockDamaged,
    /// It comes back last, with its disk intact.
    Late,
}

const DISKS: [Mishap; 4] =
    [Mishap::None, Mishap::Wiped, Mishap::Restored, Mishap::LastBlockDamaged];

/// Stops node 0 and its witnesses with promised blocks beyond the seal, and starts all but the late.
fn after(mishaps: [Mishap; 4]) -> Fleet {
    let mut fleet = running(8, 0);
    fleet.unheard = vec![0];
    let backups: Vec<_> = fleet.nodes.iter().map(|node| node.disk.backup()).collect();
    fleet.run(2_000);
    assert_eq!(fleet.nodes[0].promised, fleet.store(0, 0).unwrap().head().unwrap().body);
    fleet.unheard.clear();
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
        let others = [Mishap::Late, Mishap::Wiped, Mishap::LastBlockDamaged];
        let pairs = others.into_iter().flat_map(|one| others.map(|other| (one, other)));
        for (one, other) in pairs.chain([(Mishap::Restored, Mishap::Late)]) {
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
fn one_silent_witness_holds_nobody_up() {
    for own in DISKS {
        assert_comes_back(&mut after([own, Mishap::None, Mishap::None, Mishap::Late]), 5_000);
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
    let mut fleet = after([Mishap::Restored, Mishap::Restored, Mishap::None, Mishap::Late]);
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
    let missed = fleet.nodes[0].promised.blocks + 1;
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
}
