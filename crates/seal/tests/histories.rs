//! Notaries that could begin a second history, and those that have.

mod fleet;

use fleet::{Fleet, member, seeds};
use inquest_roster::NodeId;
use inquest_seal::Saved;

const LISTEN_MS: u64 = 3_000;

#[test]
fn founders_on_old_or_empty_disks_listen_for_the_later_nodes_before_they_seal() {
    founders_listen(0, LISTEN_MS - 100);
}

#[test]
fn time_in_which_they_are_paused_does_not_count_as_listening() {
    founders_listen(10_000, 2_400);
}

/// The roster comes `told_ms` after a pause that begins at their start.
fn founders_listen(pause_ms: u64, told_ms: u64) {
    for (seed, (founders, nodes)) in seeds(6).zip([(1, 4), (4, 12), (7, 20)].iter().cycle()) {
        let mut fleet = Fleet::healthy(*founders, seed);
        let (first, backup) = (fleet.rosters.clone(), back_up(&fleet));
        fleet
            .change_roster(|it| (*founders..*nodes).for_each(|n| it.nodes.push(member(NodeId(n)))));
        fleet.start_all();
        fleet.run(15_000);
        crash_after_a_seal(&mut fleet);
        let height = fleet.promises.height();
        for (machine, disk) in fleet.machines.iter_mut().zip(backup) {
            machine.disk = if seed.is_multiple_of(2) { disk } else { Saved::default() };
            (machine.rosters, machine.listen_ms) = (first.clone(), LISTEN_MS);
        }
        fleet.start_all();
        let resumes = fleet.now().plus_ms(pause_ms);
        fleet.machines[..usize::from(*founders)].iter_mut().for_each(|it| it.pause_until(resumes));
        fleet.run(pause_ms + told_ms);
        fleet.machines.iter_mut().for_each(|machine| machine.set_rosters(&fleet.rosters));
        fleet.run_until(15_000, |fleet| fleet.promises.height() > height && fleet.is_healthy());
    }
}

#[test]
fn a_notary_that_restarts_beside_running_ones_does_not_listen() {
    for (nodes, down) in [(2, 0), (3, 0), (4, 1), (7, 2)] {
        let mut fleet = Fleet::healthy(nodes, 1);
        (1..=down).for_each(|node| fleet.machine(NodeId(node)).crash());
        fleet.run(10_000);
        fleet.machine(NodeId(0)).listen_ms = 60_000;
        fleet.start(NodeId(0));
        let height = fleet.promises.height();
        fleet.run_until(10_000, |fleet| fleet.promises.height() > height + 2);
    }
}

/// The two that were not restored have a seal that is higher, and earlier.
#[test]
fn any_quorum_of_notaries_on_two_histories_halts_and_is_recovered() {
    for seed in seeds(6) {
        let mut fleet = Fleet::healthy(7, seed);
        let backup = back_up(&fleet);
        fleet.run(20_000);
        crash_after_a_seal(&mut fleet);
        fleet.promises = Default::default();
        for (node, disk) in (0..5).map(NodeId).zip(backup) {
            fleet.machine(node).disk = disk;
            fleet.start(node);
        }
        fleet.run(8_000);
        crash_after_a_seal(&mut fleet);

        (5..7).for_each(|node| fleet.machine(NodeId(node)).is_watched = false);
        let down = 1 + seed as u16 % 2;
        (down..7).for_each(|node| fleet.start(NodeId(node)));
        if seed % 3 == 2 {
            // They have all finished starting by the time that the two groups meet.
            (down..7).for_each(|node| fleet.machine(NodeId(node)).side = u8::from(node > 4));
            fleet.run(10_000);
            fleet.machines.iter_mut().for_each(|machine| machine.side = 0);
        }
        fleet.run_until(15_000, Fleet::is_halted);
        fleet.recover(&[0, 1, 2, 3, 4].map(NodeId));
    }
}

#[test]
fn founders_that_have_sealed_alone_join_the_fleet_in_an_era_that_keeps_its_rows() {
    for seed in seeds(4).chain([11]) {
        let mut fleet = after_founders_sealed_alone(seed);
        fleet.run_until(15_000, Fleet::is_halted);
        fleet.recover(&[0, 1, 2, 3].map(NodeId));
        assert_all_seal_together(&mut fleet, seed);
    }
}

#[test]
#[should_panic(expected = "the horizon fell behind")]
fn known_issue_founders_that_have_sealed_alone_join_a_fleet_that_is_sealing() {
    assert_all_seal_together(&mut after_founders_sealed_alone(0), 0);
}

/// The founders are cut off when they come back, and the others go on sealing without them.
fn after_founders_sealed_alone(seed: u64) -> Fleet {
    let mut fleet = Fleet::healthy(4, seed);
    let (first, backup) = (fleet.rosters.clone(), back_up(&fleet));
    fleet.change_roster(|it| (4..20).for_each(|n| it.nodes.push(member(NodeId(n)))));
    fleet.start_all();
    fleet.run(15_000);
    for (machine, disk) in fleet.machines.iter_mut().zip(backup) {
        machine.disk = if seed.is_multiple_of(2) { disk } else { Saved::default() };
        (machine.rosters, machine.side, machine.is_watched) = (first.clone(), 1, false);
        machine.crash();
    }
    fleet.promises.votes_may_repeat = true;
    fleet.start_all();
    if seed % 4 > 1 {
        // The founders' seals get to be the higher ones too.
        fleet.machines[4..].iter_mut().for_each(|machine| machine.crash());
        fleet.run(40_000);
        fleet.start_all();
    }
    fleet.run(10_000 + seed * 130);
    assert!(fleet.machine(NodeId(0)).latest().is_some_and(|it| it.header.roster_version == 0));

    for machine in &mut fleet.machines {
        machine.side = 0;
        machine.set_rosters(&fleet.rosters);
    }
    fleet
}

fn assert_all_seal_together(fleet: &mut Fleet, seed: u64) {
    assert!(fleet.run(15_000) < 5_000, "the horizon fell behind on seed {seed}");
    let height = fleet.promises.height();
    fleet.machines.iter_mut().for_each(|machine| machine.is_watched = true);
    fleet.run_until(15_000, |fleet| fleet.promises.height() > height && fleet.is_healthy());
}

#[test]
fn an_era_keeps_the_horizon_of_seals_made_after_its_survey() {
    for seed in seeds(24) {
        seal_on_during_a_recovery(seed, |_| {});
    }
}

#[test]
fn an_era_keeps_that_horizon_although_a_node_has_stopped() {
    for seed in seeds(24) {
        seal_on_during_a_recovery(seed, |fleet| fleet.machine(NodeId(seed as u16 % 10)).crash());
    }
}

fn seal_on_during_a_recovery(seed: u64, at_last: impl FnOnce(&mut Fleet)) {
    let mut fleet = Fleet::healthy(10, seed);
    fleet.run(5_000);
    fleet.promises.rows_may_go_back = true;
    let plan = fleet.recover_slowly(|fleet| {
        fleet.run(seed % 3 * 2_000);
        let height = fleet.promises.height();
        // Only some notaries have the last seal.
        while fleet.promises.height() == height {
            fleet.run(1);
        }
        at_last(fleet);
    });
    let reached = fleet.promises.horizon();
    assert!(reached > plan.era.horizon, "seed {seed}");
    fleet.run_until(8_000, |fleet| fleet.promises.height() > plan.era.height);
    assert!(fleet.promises.horizon() >= reached, "seed {seed}");
    fleet.run_until(5_000, Fleet::is_healthy);
}

fn back_up(fleet: &Fleet) -> Vec<Saved> {
    fleet.machines.iter().map(|machine| machine.disk.clone()).collect()
}

fn crash_after_a_seal(fleet: &mut Fleet) {
    let all: Vec<_> = fleet.machines.iter().map(|machine| machine.node).collect();
    fleet.crash_after_a_seal(&all);
}

#[test]
fn notaries_that_listen_do_not_keep_each_other_busy() {
    let mut fleet = Fleet::new(7, 1);
    fleet.network.metered = true;
    fleet.machines.iter_mut().for_each(|machine| machine.listen_ms = 3_000);
    fleet.start_all();
    fleet.run(2_900);
    let most = fleet.machines.iter().map(|machine| machine.usage.sent_messages).max();
    assert!((Some(1)..Some(300)).contains(&most), "{most:?}");
}
