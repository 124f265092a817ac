//! Promises that the usual questions and checkers do not try, and runs that still break one.

use inquest_roster::Doubt;

use crate::sim::cuts::Cuts;
use crate::sim::run::{run_asking_why_not, run_showing};
use crate::sim::world::World;

/// The seeds have 40 nodes.
#[test]
fn an_absence_on_a_path_through_a_large_fleet_holds_for_the_whole_window() {
    for seed in [9_100_000_010, 6_600_000_014] {
        assert_eq!(run_asking_why_not(seed, 120).violations, []);
    }
}

#[test]
fn a_node_that_kept_its_disk_and_saw_the_last_seal_has_no_doubt() {
    for seed in [9_630_000_526, 7_037_337_908, 6_600_000_224, 6_600_000_156, 6_600_000_002] {
        run_showing(seed, None, Cuts::FEW, |world| {
            for doubt in world.cluster.rosters().doubts() {
                assert!(
                    !is_of_a_sound_log(world, doubt),
                    "a sound log is doubted: {seed} {doubt:?}"
                );
            }
        });
    }
}

/// Whether every recovery heard its node on a sound disk, and that node has recorded since it saw the
/// last seal, or has a sealed write of that time.
fn is_of_a_sound_log(world: &World, &Doubt { node, from, until }: &Doubt) -> bool {
    let (history, rollback) = (&world.history, world.history.rollback.as_ref().unwrap());
    let end = until.min(rollback.sealed_until(node));
    let mut writes = history.confirmed.iter().filter(|(writer, ..)| *writer == node);
    !(world.is_liar(node) || history.damaged.contains(&node) || rollback.unheard.contains(&node))
        && (rollback.steady.contains_key(&node) || writes.any(|it| from < it.1 && it.1 <= end))
}
