//! Runs that the judge rightly fails.

use crate::sim::run::run_asking_why_not;

/// The seed has 40 nodes.
#[test]
#[should_panic(expected = "is shown as absent, but the rules say otherwise")]
fn known_issue_an_absence_on_a_path_through_a_large_fleet_holds_for_the_whole_window() {
    assert_eq!(run_asking_why_not(9_100_000_010, 30).violations, []);
}
