//! Copying and recovery, with the real machines on disks that fail.

mod draws;
mod expiry;
mod failures;
mod fleet;
mod holes;
mod liars;
mod overload;
mod racks;
mod refills;
mod rollbacks;
mod room;
mod spares;
mod uplink;

use fleet::Fleet;

/// A fleet with some history. Node 0's witnesses are 1, 2 and 3.
fn running(nodes: u8, seed: u64) -> Fleet {
    let mut fleet = Fleet::new(nodes, seed);
    fleet.run(20_200);
    assert_eq!(fleet.holders(0), [1, 2, 3]);
    fleet
}

/// Waits until node 0 is sealing again, and checks that it kept all that it had promised.
#[track_caller]
fn assert_comes_back(fleet: &mut Fleet, limit_ms: u64) {
    let (promised, since) = (fleet.nodes[0].promised, fleet.now);
    fleet.run_until(limit_ms, |fleet| fleet.sealed(0).closed > since);
    assert!(!fleet.nodes[0].resumed.unwrap().lost);
    fleet.run_until(30_000, |fleet| fleet.whole_copies(0).contains(&0));
    assert!(fleet.store(0, 0).unwrap().has(&promised));
}
