//! Repair never takes the room that recording needs.

use inquest_proto::copies::CopyMessage;
use inquest_roster::{HEIRS, NodeId};
use inquest_store::{Disk, SEGMENT_BLOCKS, Space};

use crate::Fleet;

fn space(fleet: &Fleet, node: u16) -> Space {
    fleet.nodes[usize::from(node)].disk.space("/".as_ref())
}

fn leave_free(fleet: &Fleet, node: u16, percent: u64) {
    let disk = &fleet.nodes[usize::from(node)].disk;
    disk.set_capacity(disk.bytes() * 100 / (100 - percent));
}

fn held_bytes(fleet: &Fleet, keeper: u16, owner: u16) -> u64 {
    fleet.store(keeper, owner).map_or(0, |store| store.bytes())
}

/// The `busy` nodes have written so many blocks, and all are nearly idle now.
fn with_long_logs(nodes: u8, busy: usize, blocks: u64) -> Fleet {
    let mut fleet = Fleet::new(nodes, 0);
    (fleet.replays_copies, fleet.draws) = (false, false);
    fleet.nodes.iter_mut().for_each(|node| node.block_ms = 1_000);
    fleet.nodes[..busy].iter_mut().for_each(|node| node.block_ms = 20);
    fleet.run(2_000 + 20 * blocks);
    fleet.nodes.iter_mut().for_each(|node| node.block_ms = 1_000);
    fleet.run(3_000);
    fleet
}

#[test]
fn one_full_disk_fills_no_other_whether_or_not_the_keepers_tell_the_size() {
    for tells_size in [true, false] {
        let mut fleet = with_long_logs(8, 8, 2_000);
        fleet.meddler = Box::new(move |from, to, message| {
            (tells_size || !matches!(message, CopyMessage::Size(..))).then_some((from, to, message))
        });
        (0..8).for_each(|node| leave_free(&fleet, node, 18));
        fleet.nodes[3].disk.set_full(true);
        fleet.run(30_000);
        for node in (0..8).filter(|&node| node != 3) {
            assert!(space(&fleet, node).has_room() && fleet.is_current(node), "node {node}");
        }
        assert_eq!(fleet.holders(0), [1, 2, 4]);
        assert_eq!(fleet.holders(4), [5, 6, 7]);
        assert!(!tells_size || held_bytes(&fleet, 4, 0) * 4 < held_bytes(&fleet, 0, 0));

        (0..8).for_each(|node| leave_free(&fleet, node, 50));
        fleet.run_until(20_000, |fleet| fleet.whole_copies(0) == [0, 1, 2, 4]);
    }
}

#[test]
fn a_spare_with_room_for_one_of_two_logs_copies_one_whole() {
    let mut fleet = with_long_logs(8, 2, 2_000);
    let (disk, log_bytes) = (&fleet.nodes[5].disk, held_bytes(&fleet, 0, 0));
    disk.set_capacity(disk.bytes() + log_bytes * 7 / 4);
    [2, 3].into_iter().for_each(|node| fleet.kill(node));
    fleet.run(20_000);
    let mut held = [0, 1].map(|owner| held_bytes(&fleet, 5, owner));
    held.sort_unstable();
    assert!(held[0] * 4 < log_bytes && held[1] >= log_bytes, "{held:?} of {log_bytes}");
}

#[test]
fn the_log_of_a_gone_owner_passes_over_a_node_where_it_does_not_fit() {
    let mut fleet = with_long_logs(8, 1, 2_000);
    let disk = &fleet.nodes[4].disk;
    disk.set_capacity(disk.bytes() + held_bytes(&fleet, 0, 0));
    [0, 3].into_iter().for_each(|node| fleet.kill(node));
    fleet.run_until(70_000, |fleet| fleet.whole_copies(0) == [1, 2, 5]);
    assert_eq!(held_bytes(&fleet, 4, 0), 0);
}

#[test]
fn but_it_goes_no_further_than_askers_look() {
    let mut fleet = Fleet::new(40, 0);
    (fleet.replays_copies, fleet.draws) = (false, false);
    fleet.nodes.iter_mut().for_each(|node| node.block_ms = 2_000);
    fleet.run(5_000);
    fleet.meddler = Box::new(|from, to, message| {
        let is_refused = from.0 >= 4 && matches!(message, CopyMessage::Adopted(NodeId(0), _));
        (!is_refused).then_some((from, to, message))
    });
    [0, 2, 3].into_iter().for_each(|node| fleet.kill(node));
    fleet.run(200_000);
    let last = (0..40).rfind(|&node| fleet.store(node, 0).is_some()).unwrap();
    assert!((20..=HEIRS + 2).contains(&last.into()), "{last}");
}

#[test]
fn the_log_of_a_running_owner_passes_over_such_nodes_and_no_write_waits_for_that() {
    let mut fleet = with_long_logs(9, 1, 2_000);
    for node in [4, 5] {
        let disk = &fleet.nodes[node].disk;
        disk.set_capacity(disk.bytes() + held_bytes(&fleet, 0, 0));
    }
    [2, 3].into_iter().for_each(|node| fleet.kill(node));
    fleet.run_until(10_000, |fleet| fleet.holders(0) == [1, 4, 5]);
    fleet.run_until(60_000, |fleet| {
        assert!(fleet.is_current(0));
        fleet.whole_copies(0).len() == 4
    });
    fleet.run(30_000);
    assert_eq!(fleet.holders(0), fleet.whole_copies(0)[1..]);
    assert_eq!(crate::overload::spares(&fleet), 4);
}

#[test]
fn a_witness_without_room_for_the_old_blocks_is_relieved_until_it_has_some() {
    let mut fleet = with_long_logs(6, 1, 2_000);
    let disk = inquest_store::MemoryDisk::new(0);
    disk.set_capacity(20 * held_bytes(&fleet, 0, 0));
    disk.folder().save("filler", &vec![0; 37 * held_bytes(&fleet, 0, 0) as usize / 2]).unwrap();
    fleet.restart_on(1, disk);
    fleet.run(15_000);
    assert!(space(&fleet, 1).has_room());
    assert_ne!(fleet.nodes[1].refilling, Some(Vec::new()));
    fleet.run_until(10_000, |fleet| fleet.whole_copies(0).len() == 4);
    assert!(space(&fleet, 1).has_room());
    for _ in 0..70 {
        fleet.run(1_000);
        assert!(fleet.is_current(0) && fleet.whole_copies(0).len() == 4);
    }
    assert_eq!(crate::overload::spares(&fleet), 1);

    leave_free(&fleet, 1, 50);
    fleet.run_until(80_000, |fleet| fleet.nodes[1].refilling == Some(Vec::new()));
    fleet.run_until(5_000, |fleet| fleet.holders(0) == [1, 2, 3]);
}

#[test]
fn a_spare_that_gets_short_of_room_deletes_the_old_blocks_that_three_others_have() {
    let mut fleet = with_long_logs(6, 1, SEGMENT_BLOCKS + 100);
    fleet.kill(3);
    fleet.run_until(30_000, |fleet| fleet.store(4, 0).is_some_and(|it| it.has_files_before(5_000)));
    fleet.run_until(10_000, |fleet| fleet.store(4, 0).unwrap().is_complete());
    fleet.meddler = Box::new(|from, to, message| {
        (from.0 != 2 || !matches!(message, CopyMessage::Vouched(_))).then_some((from, to, message))
    });
    leave_free(&fleet, 4, 10);
    fleet.run(7_000);
    assert_eq!(fleet.whole_copies(0), [0, 1, 2, 4]);

    fleet.meddler = Box::new(|from, to, message| Some((from, to, message)));
    fleet.run(20_000);
    assert_eq!(fleet.store(4, 0).unwrap().first(), Some(SEGMENT_BLOCKS));
    assert_eq!(fleet.replicator(0, |own| own.whole_copies()), [1, 2, 5].map(NodeId));
}
