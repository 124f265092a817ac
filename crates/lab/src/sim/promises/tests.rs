//! Promises that the usual questions and checkers do not try, and runs that still break one.

use super::no_silent_gaps::is_of_a_sound_log;
use crate::sim::cuts::Cuts;
use crate::sim::run::{run_asking_why_not, run_showing};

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
