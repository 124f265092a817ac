//! When the seal says that a node is cut off.

mod fleet;

use fleet::{Fleet, seeds};
use inquest_check::seal::{CutOff, Row};
use inquest_roster::{Format, NodeId};

#[test]
fn a_silent_node_is_cut_off_for_every_time_that_was_sealed_without_it() {
    for seed in seeds(2) {
        let (mut fleet, node) = with_a_plain_node(Fleet::healthy(20, seed));
        fleet.machine(node).crash();
        fleet.run_until(30_000, |it| row(it, node).is_silent());
        let after = row(&fleet, node).head.body.closed;
        assert!(fleet.promises.latest().header.horizon >= after.plus_ms(CutOff::AFTER_MS));
        fleet.run(5_000);
        assert_eq!(row(&fleet, node).cut_off, [CutOff { after, until: None }]);

        let passed = fleet.promises.latest().header.horizon;
        fleet.start(node);
        fleet.run_until(10_000, Fleet::is_healthy);
        let ended = row(&fleet, node).cut_off;
        assert!(ended[0].covers(passed) && !ended[0].covers(after), "{ended:?}");
        assert!(ended.iter().all(|it| !it.covers(fleet.now())), "{ended:?}");
        fleet.run(20_000);
        assert_eq!(those_cut_off(&fleet), [node]);
        assert_eq!(row(&fleet, node).cut_off, ended);
    }
}

#[test]
fn a_node_that_is_back_soon_is_not_cut_off() {
    let (mut fleet, node) = with_a_plain_node(Fleet::healthy(20, 1));
    fleet.run(CutOff::AFTER_MS);
    fleet.machine(node).crash();
    fleet.run(14_000);
    fleet.start(node);
    fleet.run(20_000);
    assert_eq!(those_cut_off(&fleet), []);
}

#[test]
fn a_node_that_is_slow_to_come_back_from_an_outage_of_all_is_not_cut_off() {
    let (mut fleet, node) = with_a_plain_node(Fleet::healthy(20, 1));
    fleet.run(CutOff::AFTER_MS);
    fleet.machines.iter_mut().for_each(|machine| machine.crash());
    fleet.run(60_000);
    (0..20).map(NodeId).filter(|&it| it != node).for_each(|it| fleet.start(it));
    fleet.run(12_000);
    assert!(fleet.lag_ms() < 5_000);
    fleet.start(node);
    fleet.run(20_000);
    assert_eq!(those_cut_off(&fleet), []);
}

/// Notaries of release 0.5.0 could not read such a seal.
#[test]
fn nobody_is_cut_off_before_the_fifth_roster_format() {
    let mut fleet = Fleet::in_format(Format::Third, 20, 1, 0);
    fleet.start_all();
    fleet.run_until(10_000, Fleet::is_healthy);
    let (mut fleet, node) = with_a_plain_node(fleet);
    fleet.machine(node).crash();
    fleet.run(30_000);
    assert!(those_cut_off(&fleet).is_empty() && fleet.promises.latest().header.summary.is_none());
    fleet.change_roster(|_| {});
    fleet.run_until(30_000, |it| row(it, node).is_silent());
}

fn with_a_plain_node(fleet: Fleet) -> (Fleet, NodeId) {
    let node = (0..20).map(NodeId).find(|it| !fleet.notaries().contains(it)).unwrap();
    (fleet, node)
}

fn row(fleet: &Fleet, node: NodeId) -> Row {
    fleet.promises.latest().table.row(node).unwrap().clone()
}

fn those_cut_off(fleet: &Fleet) -> Vec<NodeId> {
    let rows = fleet.promises.latest().table.rows();
    rows.filter(|row| !row.cut_off.is_empty()).map(|row| row.head.signer).collect()
}
