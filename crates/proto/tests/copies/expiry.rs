//! Only time in which the fleet has run ages its history.

use inquest_roster::Timing;
use inquest_store::SEGMENT_BLOCKS;

use crate::Fleet;

const MINUTE_MS: u64 = 60_000;

#[test]
fn a_leap_of_the_clusters_time_expires_nothing() {
    let timing = Timing { retention_ms: 20 * MINUTE_MS, lookback_ms: 5_000, ..Timing::default() };
    let mut fleet = Fleet::with_timing(2, 0, timing);
    fleet.nodes[0].block_ms = 20;
    fleet.run(90_000);
    fleet.nodes[0].block_ms = 1_000;
    fleet.run(2 * MINUTE_MS);
    let whole_from = |fleet: &Fleet| [0, 1].map(|it| fleet.store(it, 0).unwrap().whole_from());

    (0..2).for_each(|node| fleet.kill(node));
    fleet.now = fleet.now.plus_ms(600 * MINUTE_MS);
    (0..2).for_each(|node| fleet.start(node));
    fleet.run(12 * MINUTE_MS);
    assert_eq!(whole_from(&fleet), [0, 0]);
    fleet.run(20 * MINUTE_MS);
    assert_eq!(whole_from(&fleet), [SEGMENT_BLOCKS; 2]);
}
