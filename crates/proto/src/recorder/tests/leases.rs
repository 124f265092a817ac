//! No lease covers an observation that the node has refused.

use super::wire::Wire;
use crate::Write;

const SINCE: u64 = 1 << 40;

fn node() -> Wire {
    let mut wire = Wire::with_rules(1, 0, "feed f. observed o(n: int -> a: text) from f.");
    wire.run(100);
    wire.block_bytes = 1 << 20;
    wire.restart(0);
    wire.run(2_000);
    wire
}

/// Gives `count` observations, seen `id` ms after [`SINCE`]. Returns whether the first was logged.
fn give(wire: &mut Wire, id: u64, follows: Option<u64>, since: u64, count: u64) -> bool {
    let (program, roster) = (wire.cluster.latest_program(), wire.cluster.roster());
    let observations = (0..count).map(|n| format!("o({}, {:x<250})", id << 16 | n, "x"));
    let texts = [format!("f({since}, {}, 0)", SINCE + id)].into_iter().chain(observations);
    let tuples = texts.map(|text| (program.parse_tuple(&text, roster).unwrap(), true)).collect();
    let (now, write) = (wire.moment(0), Write { id, tuples, author: None, urgent: false, follows });
    wire.ends[0].recorder.write(now, write).unwrap();
    wire.holds(0, &format!("o({})", id << 16))
}

#[test]
fn a_refused_observation_ends_its_run_even_through_a_restart() {
    let mut wire = node();
    assert!(give(&mut wire, 1, None, SINCE, 1) && give(&mut wire, 2, Some(1), SINCE, 5_000));
    wire.run(2_000);
    assert!(!wire.ends[0].refusals.is_empty());
    wire.write(0, (0..5_000).map(|n| format!("o({}, x)", 2 << 16 | n)), false);
    assert!(!give(&mut wire, 3, Some(2), SINCE, 1));
    wire.run(2_000);
    wire.restart(0);
    wire.run(2_000);
    assert!(!give(&mut wire, 4, None, SINCE, 1));
    assert!(give(&mut wire, 5, None, SINCE + 5, 1) && give(&mut wire, 6, Some(5), SINCE + 5, 1));
}

#[test]
fn a_run_does_not_go_on_past_a_write_that_never_reached_the_log() {
    let mut wire = node();
    assert!(give(&mut wire, 1, None, SINCE, 1));
    assert!(!give(&mut wire, 3, Some(2), SINCE, 1) && !give(&mut wire, 4, Some(3), SINCE, 1));
    assert!(give(&mut wire, 2, None, SINCE, 1), "a new connection may give it again");
}
