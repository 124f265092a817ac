//! A hub that cannot keep up with its peers.

use inquest_roster::Time;

use super::wire::{Wire, originations, route};

const LEAVES: usize = 12;
const PREFIXES: u32 = 40;

/// `r-0` has a link to every other node. Each of those has prefixes of its own.
fn hub(record_cost_us: u64) -> Wire {
    let mut wire = Wire::line(LEAVES + 1, 0);
    for leaf in 2..=LEAVES {
        wire.put(0, &format!("link(r-{leaf}, 1)"));
        wire.put(leaf, "link(r-0, 1)");
    }
    set_prefixes(&mut wire, true);
    wire.run(3_000);
    wire.ends[0].record_cost_us = record_cost_us;
    wire
}

fn set_prefixes(wire: &mut Wire, present: bool) {
    for leaf in 1..=LEAVES {
        let first = leaf as u32 * PREFIXES;
        wire.write(leaf, originations(first..first + PREFIXES), present);
    }
}

/// Runs, and gives the most by which the hub's blocks were behind.
fn run(wire: &mut Wire, ms: u64) -> u64 {
    let lags = (0..ms / 100).map(|_| {
        wire.run(100);
        wire.now.ms_since(wire.ends[0].recorder.head().closed)
    });
    lags.max().unwrap_or(0)
}

fn assert_settles_without_a_reset(mut wire: Wire, within_ms: u64) {
    let (until, last) = (wire.now.plus_ms(within_ms), LEAVES as u32 * PREFIXES);
    let is_settled = |wire: &Wire| {
        let mut links = wire.ends.iter().flat_map(|end| end.recorder.links.values());
        links.all(|link| link.sender.unacknowledged() == 0)
    };
    run(&mut wire, 1_000);
    while !is_settled(&wire) && wire.now < until {
        run(&mut wire, 100);
    }
    let resets: Vec<(_, Time)> = (0..=LEAVES).flat_map(|node| wire.resets(node)).collect();
    assert_eq!(resets, []);
    assert!(is_settled(&wire));
    assert!((0..=LEAVES).all(|node| wire.holds(node, &route(last))));
    wire.audit();
}

#[test]
fn a_hub_that_gets_several_hold_times_of_work_at_once_keeps_its_links() {
    let mut wire = hub(800);
    let mut lag_ms = 0;
    for round in 0..4 {
        set_prefixes(&mut wire, round % 2 == 1);
        lag_ms = lag_ms.max(run(&mut wire, 500));
    }
    lag_ms = lag_ms.max(run(&mut wire, 20_000));
    assert_settles_without_a_reset(wire, 40_000);
    assert!(lag_ms < 6_000, "its blocks were {lag_ms} ms behind");
}

#[test]
fn a_hub_under_a_lasting_overload_keeps_its_links_and_closes_its_blocks() {
    let mut wire = hub(200);
    let mut lag_ms = 0;
    for round in 0..30 {
        set_prefixes(&mut wire, round % 2 == 1);
        lag_ms = lag_ms.max(run(&mut wire, 1_000));
    }
    assert_settles_without_a_reset(wire, 60_000);
    assert!(lag_ms < 3_500, "its blocks were {lag_ms} ms behind");
}
