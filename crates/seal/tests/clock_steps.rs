//! Wall clocks that step, and stay there.

mod fleet;

use fleet::{Fleet, Lie, seeds};
use inquest_roster::NodeId;

const HOUR_MS: i64 = 3_600_000;

#[test]
fn slow_clocks_that_are_corrected_are_followed_within_a_minute_and_a_half() {
    for seed in seeds(6) {
        let mut fleet = Fleet::new([1, 4, 20, 80][seed as usize % 4], seed);
        fleet.set_clocks(-HOUR_MS);
        fleet.start_all();
        fleet.run(10_000);
        let spare = fleet.notaries().len() - fleet.rosters.duties().quorum();
        if seed % 3 == 0 {
            fleet.notaries()[..spare].iter().for_each(|&notary| fleet.machine(notary).crash());
        } else {
            fleet.network.loss = 0.01;
        }
        fleet.set_clocks(0);
        assert!(fleet.run_until(90_000, Fleet::is_healthy) > 55_000, "seed {seed}");
        assert!(fleet.run(30_000) < 10_000, "seed {seed}");
        assert!(fleet.promises.latest().header.time <= fleet.now().plus_ms(1_000), "seed {seed}");
    }
}

#[test]
fn a_step_that_less_than_a_quorum_has_held_is_not_followed() {
    let mut fleet = Fleet::healthy(20, 1);
    let notaries = fleet.notaries();
    notaries[..4].iter().for_each(|&notary| fleet.machine(notary).clock_error_ms = HOUR_MS);
    fleet.machine(notaries[0]).lie = Some(Lie::ReadsOnlyOwnClock);
    fleet.run(120_000);
    assert!(fleet.promises.latest().header.time < fleet.now().plus_ms(15_000));
}

#[test]
fn short_steps_do_not_add_up_to_a_held_one() {
    let mut fleet = Fleet::healthy(20, 1);
    for _ in 0..3 {
        fleet.set_clocks(HOUR_MS);
        fleet.run(40_000);
        fleet.set_clocks(0);
        fleet.run(5_000);
    }
    assert!(fleet.promises.latest().header.time < fleet.now().plus_ms(15_000));
}

#[test]
fn a_large_committee_slews_as_fast_as_a_small_one() {
    for nodes in [20, 150] {
        let mut fleet = Fleet::healthy(nodes, 1);
        fleet.set_clocks(-HOUR_MS);
        fleet.run(60_000);
        let lost_ms = fleet.now().ms_since(fleet.promises.latest().header.time);
        assert!((5_500..8_000).contains(&lost_ms), "{lost_ms} ms on {nodes} nodes");
    }
}

fn lead_ms(fleet: &Fleet) -> u64 {
    fleet.promises.latest().header.time.ms_since(fleet.now())
}

#[test]
fn notaries_that_boot_with_clocks_ahead_go_by_the_nodes_that_kept_running() {
    for seed in seeds(5) {
        let mut fleet = Fleet::healthy([15, 20, 20, 15, 70][seed as usize % 5], seed);
        fleet.network.loss = 0.01;
        let mut booting = fleet.notaries();
        booting.truncate(if seed % 5 < 2 { fleet.rosters.duties().quorum() } else { usize::MAX });
        booting.iter().for_each(|&notary| fleet.machine(notary).crash());
        fleet.run(5_000);
        for notary in booting {
            fleet.machine(notary).clock_error_ms = HOUR_MS;
            fleet.start(notary);
            fleet.run(300 * (seed % 2));
        }
        fleet.run_until(20_000, Fleet::is_healthy);
        for _ in 0..9 {
            fleet.run(10_000);
            assert!(
                lead_ms(&fleet) < 1_000 && fleet.is_healthy(),
                "seed {seed}: {}",
                lead_ms(&fleet)
            );
        }
    }
}

#[test]
fn a_step_of_the_notaries_is_followed_only_once_most_nodes_have_made_it() {
    let mut fleet = Fleet::healthy(20, 1);
    fleet.notaries().iter().for_each(|&notary| fleet.machine(notary).clock_error_ms = HOUR_MS);
    fleet.run(150_000);
    assert!(lead_ms(&fleet) < 1_000, "{}", lead_ms(&fleet));
    fleet.machines[..11].iter_mut().for_each(|machine| machine.clock_error_ms = HOUR_MS);
    fleet.run_until(90_000, |fleet| lead_ms(fleet) > HOUR_MS as u64 - 10_000);
}

/// One node that has kept running could be a liar. Clocks that never agreed with a seal say nothing.
#[test]
fn a_fleet_that_was_off_resumes_whatever_one_node_or_unset_clocks_say() {
    let mut fleet = Fleet::healthy(20, 1);
    let notaries = fleet.notaries();
    let others: Vec<_> = fleet.machines.iter().map(|it| it.node).collect();
    for node in others.into_iter().filter(|node| !notaries.contains(node)).skip(1) {
        fleet.machine(node).crash();
    }
    for notary in notaries {
        fleet.machine(notary).crash();
        fleet.machine(notary).clock_error_ms = HOUR_MS;
    }
    fleet.run(1_000);
    fleet.start_all();
    fleet.run_until(10_000, |fleet| lead_ms(fleet) > HOUR_MS as u64 - 10_000);
}

/// The replies wait in its socket, and then read like clocks that are minutes behind.
#[test]
fn a_pause_while_notaries_ask_the_time_sets_no_clock_back() {
    for asked_for_ms in [0, 1, 2, 5, 10] {
        let mut fleet = Fleet::healthy(20, 1);
        let notaries = fleet.notaries();
        notaries.iter().for_each(|&notary| fleet.machine(notary).crash());
        fleet.run(1_000);
        notaries.iter().for_each(|&notary| fleet.start(notary));
        fleet.run(asked_for_ms);
        let woken = fleet.now().plus_ms(120_000);
        notaries.iter().for_each(|&notary| fleet.machine(notary).pause_until(woken));
        fleet.run(120_000);
        fleet.run_until(10_000, Fleet::is_healthy);
    }
}

/// Such a clock is not believed at the start, so the notaries have the outage to make up.
#[test]
fn notaries_that_boot_with_clocks_far_ahead_leap_only_to_the_time_of_the_fleet() {
    let mut fleet = Fleet::healthy(20, 1);
    let notaries = fleet.notaries();
    notaries.iter().for_each(|&notary| fleet.machine(notary).crash());
    fleet.run(60_000);
    notaries.iter().for_each(|&notary| fleet.machine(notary).clock_error_ms = 9_000 * HOUR_MS);
    fleet.start_all();
    fleet.run(90_000);
    assert!(lead_ms(&fleet) < 1_000 && fleet.is_healthy(), "{}", lead_ms(&fleet));
}

/// The fleet was off for an hour. One node was frozen meanwhile, and vouches for the old time. With
/// the liar's word, that sets half of the correct notaries back.
#[test]
fn a_liar_and_a_frozen_node_do_not_keep_the_notaries_apart() {
    for seed in seeds(3) {
        let mut fleet = Fleet::healthy(8, seed);
        let notaries = fleet.notaries();
        fleet.machine(notaries[0]).lie = Some(Lie::SplitsClocks(HOUR_MS as u64));
        for &notary in &notaries[1..] {
            fleet.machine(notary).crash();
            fleet.machine(notary).clock_error_ms = HOUR_MS;
        }
        fleet.run(1_000);
        fleet.start_all();
        fleet.run_until(120_000, |fleet| lead_ms(fleet) > HOUR_MS as u64 - 10_000);
    }
}

#[test]
fn nor_do_they_stall_the_seals_for_longer_than_the_horizon_may_lag() {
    for seed in seeds(12) {
        let mut fleet = Fleet::healthy([8, 20, 40][seed as usize % 3], seed);
        fleet.network.loss = 0.01 * (seed % 2) as f64;
        let (notaries, count) = (fleet.notaries(), fleet.rosters.duties().max_liars());
        let all: Vec<_> = fleet.machines.iter().map(|it| it.node).collect();
        let frozen: Vec<_> = all.iter().filter(|it| !notaries.contains(it)).take(count).collect();
        // The liars are taken from the larger half.
        let sides = |&it: &NodeId| notaries.iter().filter(|n| n.0 % 2 == it.0 % 2).count();
        let liars = notaries.iter().filter(|it| 2 * sides(it) > notaries.len()).take(count);
        liars.for_each(|&it| fleet.machine(it).lie = Some(Lie::SplitsClocks(HOUR_MS as u64)));
        for node in all.iter().filter(|it| !frozen.contains(it)) {
            let machine = fleet.machine(*node);
            if machine.lie.is_none() {
                machine.crash();
                machine.clock_error_ms = HOUR_MS;
            }
        }
        fleet.run(1_000);
        let height = fleet.promises.height();
        fleet.start_all();
        let took_ms = fleet.run_until(120_000, |fleet| fleet.promises.height() > height + 1);
        assert!(took_ms < 10_000, "seed {seed}: {took_ms} ms");
    }
}

/// The fleet was off for an hour, and a liar and a frozen node vouch for the old time. Two correct nodes
/// that kept running say the same to notaries with fast clocks.
#[test]
#[should_panic(expected = "the seals go on from the old time")]
fn known_issue_a_liar_and_a_frozen_node_do_not_set_the_seals_back() {
    let mut fleet = Fleet::healthy(20, 1);
    let notaries = fleet.notaries();
    let (liar, frozen) = (notaries[0], (0..20).map(NodeId).find(|it| !notaries.contains(it)));
    for node in (0..20).map(NodeId).filter(|&it| it != liar && Some(it) != frozen) {
        fleet.machine(node).crash();
        fleet.machine(node).clock_error_ms = HOUR_MS;
    }
    fleet.run(1_000);
    let height = fleet.promises.height();
    fleet.start_all();
    fleet.run_until(10_000, |fleet| fleet.promises.height() > height + 1);
    let has_resumed = |fleet: &Fleet| lead_ms(fleet) > HOUR_MS as u64 - 10_000;
    let was_right = has_resumed(&fleet);
    fleet.run_until(90_000, has_resumed);
    assert!(was_right, "the seals go on from the old time");
}

#[test]
fn a_restart_before_the_fleet_has_replied_makes_no_fast_clock_believed() {
    let mut fleet = Fleet::healthy(20, 1);
    let notaries = fleet.notaries();
    for &notary in &notaries {
        fleet.machine(notary).crash();
        fleet.machine(notary).clock_error_ms = HOUR_MS;
    }
    fleet.run(1_000);
    fleet.start_all();
    fleet.run(2);
    let now = fleet.now();
    notaries.iter().for_each(|&notary| fleet.machine(notary).restart(now, notary.0.into()));
    fleet.run(20_000);
    assert!(lead_ms(&fleet) < 1_000 && fleet.is_healthy(), "{}", lead_ms(&fleet));
}

#[test]
fn a_start_with_clocks_behind_keeps_the_time_for_which_the_machines_stayed_up() {
    for behind_ms in [HOUR_MS, 8_000] {
        let mut fleet = Fleet::healthy(20, 1);
        let start = fleet.now().plus_ms(10_000);
        fleet.machines.iter_mut().for_each(|machine| machine.pause_until(start.plus_ms(1_000)));
        fleet.run(10_000);
        fleet.set_clocks(-behind_ms);
        let (now, height) = (fleet.now(), fleet.promises.height());
        fleet.machines.iter_mut().for_each(|machine| machine.restart(now, machine.node.0.into()));
        fleet.run_until(10_000, |fleet| fleet.promises.height() > height + 1);
        let early_ms = fleet.now().ms_since(fleet.promises.latest().header.time);
        assert!(early_ms < 2_500, "{behind_ms} ms behind: sealed {early_ms} ms early");
    }
}
