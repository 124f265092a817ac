//! Roster commands, restores, wiped disks and restarts, in any order.

mod fleet;

use fleet::changes::{assert_settles, change_at_random, spread};
use fleet::{Fleet, seeds};
use inquest_roster::{NodeId, Rosters};
use inquest_seal::Saved;
use rand::Rng;
use rand::seq::IndexedRandom;

/// Each machine's disk.
type Backup = Vec<(Saved, Rosters, u32)>;

/// Whatever histories there have been, the fleet ends on one, and no notary is accused.
#[test]
fn no_run_of_mishaps_stops_the_sealing_for_good() {
    for_each_seed(|seed| {
        let mut fleet = healthy(seed);
        fleet.promises.votes_may_repeat = true;
        let (mut backups, mut restored, mut wiped) = (vec![back_up(&fleet)], vec![], vec![]);
        for _ in 0..25 {
            fleet.machines.iter_mut().for_each(|machine| machine.is_watched = false);
            let some = some_nodes(&mut fleet);
            match fleet.rng.random_range(0..10) {
                0 => backups.push(back_up(&fleet)),
                1 | 2 => change(&mut fleet),
                3 => some.iter().for_each(|&node| fleet.machine(node).crash()),
                4 | 5 => {
                    if restore(&mut fleet, &some, &backups) {
                        wiped.extend(&some);
                    }
                    restored.extend(some);
                }
                6 => fleet
                    .machines
                    .iter_mut()
                    .for_each(|it| it.side = some.contains(&it.node).into()),
                7 => fleet.set_clocks(if some.len().is_multiple_of(2) { -3_600_000 } else { 0 }),
                _ => some.iter().for_each(|&node| start(&mut fleet, node)),
            }
            let pause_ms = *[0, 400, 2_000, 8_000].choose(&mut fleet.rng).unwrap();
            fleet.run(pause_ms);
        }
        fleet.machines.iter_mut().for_each(|machine| machine.side = 0);
        fleet.set_clocks(0);
        start_all(&mut fleet);
        fleet.run(80_000);
        // Any other halt must end unaided.
        let mut terms = fleet.rosters.versions().flat_map(|it| fleet.rosters.duties_at(it.version));
        let has_lost_a_quorum = terms.any(|it| {
            it.notaries().iter().filter(|it| restored.contains(it)).count() >= it.quorum()
        });
        drop(terms);
        if has_lost_a_quorum || are_too_many(&fleet.rosters, &wiped) {
            fleet.recover_if_asked(&restored);
        }
        fleet.run(20_000);
        fleet.promises = Default::default();
        let roster = fleet.rosters.latest().clone();
        fleet
            .machines
            .iter_mut()
            .for_each(|it| it.is_watched = it.rosters.duties().is_notary(it.node));
        fleet.run_until(5_000, |fleet| fleet.promises.height() > 0);
        assert_settles(&mut fleet);
        assert!(roster.active().all(|node| fleet.machine(node).double_voters.is_empty()));
    });
}

/// Quorums are restored in turn, and then the fleet starts cold with two of its seven notaries down.
#[test]
fn any_quorum_seals_whatever_histories_its_notaries_are_on() {
    for_each_seed(|seed| {
        let mut fleet = Fleet::healthy([7, 12][seed as usize % 2], seed);
        fleet.run(2_000);
        fleet.promises.votes_may_repeat = true;
        fleet.machines.iter_mut().for_each(|it| (it.is_watched, it.listen_ms) = (false, 3_000));
        let (mut backups, notaries) = (vec![back_up(&fleet)], fleet.notaries());
        let mut quorum = Vec::new();
        for turn in (0..fleet.rng.random_range(2..6)).rev() {
            fleet.machines.iter_mut().for_each(|machine| machine.crash());
            quorum = notaries.choose_multiple(&mut fleet.rng, 5).copied().collect();
            let backup = backups.choose(&mut fleet.rng).unwrap().clone();
            let is_behind = turn > 0 && fleet.rng.random_bool(0.3);
            fleet.set_clocks(if is_behind { -3_600_000 } else { 0 });
            for &node in &quorum {
                if turn > 0 {
                    fleet.machine(node).disk = backup[node.index()].0.clone();
                }
                fleet.start(node);
            }
            let ms = fleet.rng.random_range(3_000..25_000);
            fleet.run(ms);
            backups.push(back_up(&fleet));
        }
        fleet.run(20_000);
        fleet.recover_if_asked(&notaries);
        fleet.run(70_000);
        fleet.promises = Default::default();
        quorum.iter().for_each(|&node| fleet.machine(node).is_watched = true);
        fleet.run_until(10_000, |fleet| fleet.promises.seals.len() > 3 && fleet.is_healthy());
    });
}

/// One node that is no notary keeps its disk and can be heard each time, so no height gets two seals.
#[test]
fn none_forks_it_while_one_node_knows_better() {
    for_each_seed(|seed| {
        let mut fleet = healthy(seed * 4 + 3);
        let mut backups = vec![back_up(&fleet)];
        for _ in 0..5 {
            (0..fleet.rng.random_range(0..4)).for_each(|_| change(&mut fleet));
            backups.push(back_up(&fleet));
            start_all(&mut fleet);
            assert_settles(&mut fleet);
            let height = fleet.promises.height();
            fleet.run_until(3_000, |fleet| fleet.promises.height() > height);
            fleet.run(400);

            let rosters = fleet.rosters.clone();
            let sound = rosters.latest().active().find(|&node| !rosters.duties().is_notary(node));
            let mut some = some_nodes(&mut fleet);
            some.retain(|&node| sound.is_some_and(|sound| sound != node));
            let is_wiped = restore(&mut fleet, &some, &backups);
            fleet.promises.rows_may_go_back = true;
            fleet.run(1_000);
            start_all(&mut fleet);
            let has_resumed = |it: &Fleet| it.promises.height() > height + 2 && it.is_healthy();
            // One notary that has kept its disk has the last table, and then no operator is needed
            // unless too many others are empty.
            if fleet.notaries().iter().all(|notary| some.contains(notary))
                || is_wiped && are_too_many(&rosters, &some)
            {
                fleet.run(10_000);
                fleet.recover_if_asked(&some);
                fleet.run_until(20_000, has_resumed);
            } else {
                fleet.run_until(30_000, has_resumed);
            }
        }
    });
}

/// In seed 27, a notary takes a seat on its way to the latest seal.
fn for_each_seed(test: impl Fn(u64)) {
    let fails = |&seed: &u64| {
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| test(seed))).is_err()
    };
    assert_eq!(seeds(4).chain([27]).filter(fails).collect::<Vec<_>>(), [0; 0]);
}

fn healthy(seed: u64) -> Fleet {
    let mut fleet = Fleet::healthy([1, 4, 7, 10][seed as usize % 4], seed);
    fleet.machines.iter_mut().for_each(|machine| machine.listen_ms = 3_000);
    fleet
}

fn some_nodes(fleet: &mut Fleet) -> Vec<NodeId> {
    let chance = *[0.2, 0.7, 1.0].choose(&mut fleet.rng).unwrap();
    let nodes = (0..fleet.machines.len() as u16).map(NodeId);
    nodes.filter(|_| fleet.rng.random_bool(chance)).collect()
}

fn change(fleet: &mut Fleet) {
    let node = change_at_random(fleet);
    fleet.machine(node).listen_ms = 3_000;
    spread(fleet, 0.7);
}

fn back_up(fleet: &Fleet) -> Backup {
    fleet
        .machines
        .iter()
        .map(|it| (it.disk.clone(), it.rosters.clone(), it.sealed_version))
        .collect()
}

/// Whether the other notaries of some version are too few for these to vote again from empty disks.
fn are_too_many(rosters: &Rosters, wiped: &[NodeId]) -> bool {
    rosters.versions().flat_map(|it| rosters.duties_at(it.version)).any(|duties| {
        let empty = duties.notaries().iter().filter(|it| wiped.contains(it)).count();
        empty > 1 && empty + duties.max_liars() >= duties.quorum()
    })
}

/// From one backup, or else on empty disks with the roster of that time. Gives whether they are empty.
fn restore(fleet: &mut Fleet, nodes: &[NodeId], backups: &[Backup]) -> bool {
    let (backup, is_wiped) = (backups.choose(&mut fleet.rng).unwrap(), fleet.rng.random_bool(0.3));
    for &node in nodes.iter().filter(|node| node.index() < backup.len()) {
        let machine = fleet.machine(node);
        machine.crash();
        (machine.disk, machine.rosters, machine.sealed_version) = backup[node.index()].clone();
        if is_wiped {
            (machine.disk, machine.sealed_version) = Default::default();
        }
        start(fleet, node);
    }
    is_wiped
}

/// A node whose key has changed is given the latest roster with it.
fn start(fleet: &mut Fleet, node: NodeId) {
    let (rosters, machine) = (fleet.rosters.clone(), fleet.machine(node));
    if machine.rosters.latest().member(node).is_none_or(|it| it.key != machine.key.public()) {
        machine.set_rosters(&rosters);
    }
    fleet.start(node);
}

/// Those that the roster has taken out stay as they are.
fn start_all(fleet: &mut Fleet) {
    spread(fleet, 1.0);
    for node in fleet.rosters.latest().active().collect::<Vec<_>>() {
        if !fleet.machine(node).is_up() {
            fleet.start(node);
        }
    }
}
