//! A hole costs only the hole.

use inquest_check::seal::{LossKind, SealedLoss};
use inquest_log::{Log, Packer, Page, Pages};
use inquest_proto::copies::{CopyMessage, Wholeness};
use inquest_roster::{Incarnation, NodeId};
use inquest_store::{Label, MemoryDisk, Shelf, SignedBlock};

use crate::Fleet;
use crate::refills::{OUTAGE_MS, is_ready};

/// Node 0 has about 200 blocks.
fn with_some_history() -> Fleet {
    let mut fleet = Fleet::new(7, 0);
    fleet.nodes.iter_mut().for_each(|node| node.block_ms = 2_000);
    fleet.nodes[0].block_ms = 20;
    fleet.run_until(20_000, |fleet| fleet.sealed(0).blocks > 180);
    fleet.nodes[0].block_ms = 1_000;
    fleet.run(3_000);
    fleet
}

/// Flips a bit in the root page of a block of node 0's log, and lets the keeper notice.
fn damage(fleet: &mut Fleet, keeper: u16, number: u64) {
    let store = fleet.store(keeper, 0).unwrap();
    let root = store.block(number).unwrap().pages.swap_remove(0);
    assert!(fleet.nodes[usize::from(keeper)].disk.flip_in(&root.bytes));
    assert!(store.block(number).is_none());
}

fn replace_disk(fleet: &mut Fleet, node: u16) {
    fleet.restart_on(node, MemoryDisk::new(node.into()));
    fleet.run_until(OUTAGE_MS, |fleet| is_ready(fleet, node));
}

/// The blocks of node 0's log that `keeper` lacks, or cannot prove under the sealed head.
fn unreadable(fleet: &Fleet, keeper: u16) -> Vec<u64> {
    let (store, sealed) = (fleet.store(keeper, 0).unwrap(), fleet.sealed(0));
    let pages = store.uncached();
    let log = Log::new(&sealed, &pages);
    (0..sealed.blocks).filter(|&it| store.block(it).is_none() || log.block(it).is_err()).collect()
}

/// Blocks 63 and 127 have the only way to all before them.
#[test]
fn every_disk_can_be_replaced_in_turn_beside_blocks_that_are_damaged_everywhere() {
    for damaged in [&[44][..], &[63], &[0, 20, 21, 47, 127]] {
        for keepers in [0..4, 1..4] {
            let mut fleet = with_some_history();
            if keepers.start > 0 {
                fleet.kill(0);
                fleet.retire_everywhere(0);
                fleet.run(40_000);
            }
            for keeper in keepers.clone() {
                damaged.iter().for_each(|&number| damage(&mut fleet, keeper, number));
            }
            for keeper in keepers {
                replace_disk(&mut fleet, keeper);
                fleet.start(keeper);
                assert_eq!(unreadable(&fleet, keeper), damaged, "at node {keeper}");
            }
        }
    }
}

/// Restarts a keeper on a disk with only these blocks of node 0's log.
fn keep_only(fleet: &mut Fleet, keeper: u16, blocks: &[SignedBlock]) {
    fleet.kill(keeper);
    let shelf = Shelf::open(&fleet.nodes[usize::from(keeper)].disk.folder()).unwrap();
    let copy = shelf.log(NodeId(0)).unwrap();
    copy.expire(u64::MAX).unwrap();
    blocks.iter().for_each(|block| copy.append(block).unwrap());
    drop((shelf, copy));
    fleet.start(keeper);
}

fn blocks_at(fleet: &Fleet, keeper: u16) -> Vec<SignedBlock> {
    let store = fleet.store(keeper, 0).unwrap();
    (0..fleet.tail(keeper, 0).blocks).filter_map(|number| store.block(number)).collect()
}

/// Without the last block of a retired owner, nothing proves any other.
#[test]
fn every_disk_can_be_replaced_in_turn_beside_blocks_that_are_gone_everywhere() {
    for (gone, keepers) in
        [(&[63][..], 0..4), (&[15, 40, 41, 63, 95], 0..4), (&[31, u64::MAX], 1..4)]
    {
        let mut fleet = with_some_history();
        if keepers.start > 0 {
            fleet.kill(0);
            fleet.retire_everywhere(0);
            fleet.run(40_000);
        }
        let (mut left, last) = (blocks_at(&fleet, keepers.start), fleet.sealed(0).blocks - 1);
        left.retain(|it| !gone.contains(&if it.number() < last { it.number() } else { u64::MAX }));
        keepers.clone().for_each(|keeper| keep_only(&mut fleet, keeper, &left));
        for keeper in keepers {
            fleet.run(30_000);
            replace_disk(&mut fleet, keeper);
            assert!(blocks_at(&fleet, keeper).starts_with(&left), "node {keeper} beside {gone:?}");
        }
    }
}

/// Node 1 has another history from block 30 on, which ends sooner.
#[test]
fn an_abandoned_branch_does_not_take_the_place_of_blocks_that_nothing_proves() {
    let mut fleet = with_some_history();
    let mut left = blocks_at(&fleet, 0);
    left.remove(63);
    let (mut stale, mut signer) = (left[..30].to_vec(), fleet.signer(0));
    let mut packer =
        Packer::resume(&Log::new(left[29].head(), &fleet.store(0, 0).unwrap())).unwrap();
    signer.incarnation = Incarnation::default();
    for _ in 30..40 {
        let previous = packer.head();
        let block = packer.close(previous.closed.plus_ms(1), signer.incarnation, 0);
        let label = Label { head: signer.sign(block.head), previous };
        stale.push(SignedBlock { label, pages: block.pages });
    }
    let abandoned = *stale[39].head();
    stale.extend_from_slice(&left[63..]);
    keep_only(&mut fleet, 0, &left[63..]);
    keep_only(&mut fleet, 1, &stale);
    keep_only(&mut fleet, 2, &left[63..]);
    keep_only(&mut fleet, 3, &left);
    fleet.run_until(OUTAGE_MS, |fleet| (0..4).all(|keeper| is_ready(fleet, keeper)));
    assert!((0..4).all(|keeper| blocks_at(&fleet, keeper).starts_with(&left)));
    assert!(fleet.store(1, 0).unwrap().block_of(&abandoned).is_some());
}

/// The nodes from `first` on answer as release 0.4.0 does.
fn answer_as_before(fleet: &mut Fleet, first: u16) {
    fleet.meddler = Box::new(move |from, to, message| {
        let is_new = matches!(message, CopyMessage::Lacking(..));
        (!is_new || from.0.max(to.0) < first).then_some((from, to, message))
    });
}

#[test]
fn keepers_on_an_earlier_release_give_the_blocks_below_a_hole() {
    let mut fleet = with_some_history();
    answer_as_before(&mut fleet, 0);
    (0..4).for_each(|keeper| damage(&mut fleet, keeper, 44));
    for keeper in 0..4 {
        replace_disk(&mut fleet, keeper);
        assert_eq!(unreadable(&fleet, keeper), [44]);
    }
}

/// Only the pages of block 63 lead to those before it, and that release gives none.
#[test]
fn copies_that_stop_at_a_hole_beside_an_earlier_release_are_not_ready_until_they_get_the_rest() {
    let mut fleet = with_some_history();
    (0..4).for_each(|keeper| damage(&mut fleet, keeper, 63));
    for keeper in 0..3 {
        answer_as_before(&mut fleet, keeper + 1);
        fleet.restart_on(keeper, MemoryDisk::new(keeper.into()));
        fleet.run(60_000);
        assert_eq!(unreadable(&fleet, keeper), Vec::from_iter(0..=63));
        assert!(!is_ready(&fleet, keeper));
    }
    answer_as_before(&mut fleet, 4);
    fleet.run_until(30_000, |fleet| {
        (0..4).all(|keeper| is_ready(fleet, keeper) && unreadable(fleet, keeper) == [63])
    });
}

#[test]
fn a_keeper_that_lacks_only_the_denied_block_is_ready_beside_an_earlier_release() {
    let mut fleet = with_some_history();
    answer_as_before(&mut fleet, 0);
    (0..4).for_each(|keeper| damage(&mut fleet, keeper, 44));
    fleet.run(2_000);
    fleet.run_until(30_000, |fleet| (0..4).all(|keeper| is_ready(fleet, keeper)));
}

#[test]
#[should_panic(expected = "it waits for blocks that nobody has")]
fn known_issue_an_empty_disk_is_ready_beside_a_hole_of_several_blocks_and_an_earlier_release() {
    let mut fleet = with_some_history();
    (0..4).for_each(|keeper| (40..45).for_each(|number| damage(&mut fleet, keeper, number)));
    answer_as_before(&mut fleet, 2);
    fleet.restart_on(1, MemoryDisk::new(1));
    fleet.run(60_000);
    assert!(is_ready(&fleet, 1), "it waits for blocks that nobody has");
}

#[test]
fn each_keeper_is_ready_after_an_upgrade_on_its_own_disk_beside_a_hole_of_several_blocks() {
    let mut fleet = with_some_history();
    answer_as_before(&mut fleet, 0);
    (0..4).for_each(|keeper| (40..45).for_each(|number| damage(&mut fleet, keeper, number)));
    for keeper in 0..4 {
        fleet.kill(keeper);
        let logs = fleet.nodes[usize::from(keeper)].disk.folder().subfolder("logs").unwrap();
        logs.remove("inherited").unwrap();
        drop(logs);
        answer_as_before(&mut fleet, keeper + 1);
        fleet.start(keeper);
        fleet.run(30_000);
        assert!(is_ready(&fleet, keeper), "node {keeper}");
    }
}

#[test]
fn an_accepted_loss_excuses_only_its_own_blocks() {
    let mut fleet = with_some_history();
    let store = fleet.store(1, 0).unwrap();
    let ends = Vec::from_iter((0..46).map(|it| store.label(it).unwrap().previous));
    let loss = |&(first, end): &(usize, usize)| SealedLoss {
        kind: LossKind::Blocks,
        from: ends[first].closed,
        until: ends[end].closed,
        blocks: (ends[first].blocks, ends[end].blocks),
    };
    (0..4).for_each(|keeper| (40..45).for_each(|number| damage(&mut fleet, keeper, number)));
    fleet.run_until(OUTAGE_MS, |_| store.is_complete());
    let beside = |accepted: &[(usize, usize)]| {
        let accepted = Vec::from_iter(accepted.iter().map(loss));
        Wholeness::of(&store, &fleet.sealed(0), fleet.cluster.rosters(), fleet.now, &accepted)
    };
    assert_eq!(beside(&[(44, 45)]), Wholeness::HoleUntil(ends[44].closed));
    assert_eq!(beside(&[(40, 42), (43, 45)]), Wholeness::HoleUntil(ends[43].closed));
    assert_eq!(beside(&[(40, 44)]), Wholeness::HoleUntil(ends[45].closed));
    assert_eq!(beside(&[(40, 44), (44, 45)]), Wholeness::Whole);
    assert_eq!(beside(&[(44, 45), (32, 45)]), Wholeness::Whole);
}

#[test]
fn an_old_backup_gives_the_blocks_below_a_hole() {
    let mut fleet = with_some_history();
    let (backup, kept) = (fleet.nodes[1].disk.backup(), fleet.tail(1, 0).blocks);
    assert!((128..250).contains(&kept));
    fleet.nodes[0].block_ms = 20;
    fleet.run(3_000);
    fleet.nodes[0].block_ms = 1_000;
    for keeper in [0, 2, 3] {
        (0..kept + 2).for_each(|number| damage(&mut fleet, keeper, number));
    }
    fleet.restart_on(1, backup);
    fleet.run_until(OUTAGE_MS, |fleet| is_ready(fleet, 1));
    fleet.run_until(OUTAGE_MS, |fleet| (0..4).all(|it| unreadable(fleet, it) == [kept, kept + 1]));
}

#[test]
fn a_keeper_is_not_ready_while_a_damaged_block_is_to_be_had() {
    let mut fleet = with_some_history();
    (0..4).for_each(|keeper| damage(&mut fleet, keeper, 100));
    for (keeper, number) in [(0, 120), (1, 120), (1, 50)] {
        fleet.run(20);
        fleet.run_until(OUTAGE_MS, |fleet| (0..4).all(|node| is_ready(fleet, node)));
        fleet.meddler = Box::new(|from, to, message| {
            (!matches!(message, CopyMessage::Fetched(..))).then_some((from, to, message))
        });
        damage(&mut fleet, keeper, number);
        fleet.run(2_000);
        assert!(!is_ready(&fleet, keeper));
        fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
        fleet.run_until(OUTAGE_MS, |fleet| is_ready(fleet, keeper));
        assert_eq!(unreadable(&fleet, keeper), [100]);
    }
}

#[test]
fn a_surplus_copy_with_a_hole_goes_once_others_have_the_rest() {
    let mut fleet = with_some_history();
    (0..4).for_each(|keeper| damage(&mut fleet, keeper, 63));
    fleet.name_racks("aaaabcd");
    let is_deleted = |fleet: &Fleet, node| fleet.store(node, 0).unwrap().head().is_none();
    fleet.run_until(OUTAGE_MS, |fleet| (1..4).all(|node| is_deleted(fleet, node)));
    assert!((4..7).all(|keeper| unreadable(&fleet, keeper) == [63]));
}

#[test]
fn keepers_count_what_the_log_of_a_retired_owner_lacks() {
    let missing =
        |fleet: &Fleet| -> usize { fleet.nodes.iter().map(|it| it.missing_adopted_copies).sum() };
    for is_all_lost in [true, false] {
        let mut fleet = with_some_history();
        fleet.kill(0);
        fleet.retire_everywhere(0);
        fleet.run(60_000);
        assert_eq!(missing(&fleet), 0);
        (1..4).for_each(|keeper| match is_all_lost {
            true => fleet.restart_on(keeper, MemoryDisk::new(0)),
            false => damage(&mut fleet, keeper, 44),
        });
        fleet.run(OUTAGE_MS);
        assert!((1..7).all(|node| is_ready(&fleet, node)));
        assert_eq!(missing(&fleet), 3);
    }
}

/// Release 0.4.0 takes only an empty reply for a denial.
#[test]
fn a_keeper_on_an_earlier_release_gets_ready_beside_a_hole() {
    let mut fleet = with_some_history();
    fleet.meddler = Box::new(|from, to, message| match message {
        CopyMessage::Lacking(..) if to.0 == 1 => None,
        CopyMessage::Fetched(fetch, blocks)
            if to.0 == 1 && blocks.is_empty() && !fetch.recovering =>
        {
            Some((from, to, CopyMessage::Lacking(fetch, None)))
        }
        other => Some((from, to, other)),
    });
    (0..4).for_each(|keeper| damage(&mut fleet, keeper, 44));
    fleet.restart_on(1, MemoryDisk::new(1));
    fleet.run(60_000);
    assert!(is_ready(&fleet, 2));
    assert!(is_ready(&fleet, 1), "it still waits for a denial");
}

#[test]
fn a_refill_copies_every_sound_page_of_a_block_that_is_damaged_everywhere() {
    for (number, index) in [(44, 0), (63, 4), (44, usize::MAX)] {
        let mut fleet = with_some_history();
        let mut pages = fleet.store(1, 0).unwrap().block(number).unwrap().pages;
        let damaged = pages[index.min(pages.len() - 1)].clone();
        // A page of the history tree can be worked out.
        pages.retain(|page| index < usize::MAX || *page != damaged);
        for keeper in 0..4 {
            assert!(fleet.nodes[usize::from(keeper)].disk.flip_in(&damaged.bytes));
            assert!(fleet.store(keeper, 0).unwrap().block(number).is_none());
        }
        fleet.run(2_000);
        for keeper in 0..4 {
            replace_disk(&mut fleet, keeper);
            fleet.start(keeper);
            for page in &pages {
                let reference = Page::unpack(page).unwrap().reference();
                let copied = fleet.store(keeper, 0).unwrap().page(&reference);
                assert!(copied.is_ok(), "{} is not copied", page.id);
            }
        }
    }
}

#[test]
fn the_log_of_a_retired_owner_outlasts_damage_to_its_last_block_in_every_copy() {
    let mut fleet = with_some_history();
    fleet.nodes[0].block_ms = 60_000;
    fleet.run(3_000);
    fleet.kill(0);
    fleet.retire_everywhere(0);
    fleet.run(40_000);
    let last = fleet.sealed(0).blocks - 1;
    for keeper in 1..4 {
        assert_eq!(fleet.tail(keeper, 0), fleet.sealed(0));
        damage(&mut fleet, keeper, last);
        fleet.start(keeper);
    }
    for keeper in 1..4 {
        replace_disk(&mut fleet, keeper);
        assert_eq!(unreadable(&fleet, keeper), [last], "at node {keeper}");
    }
}
