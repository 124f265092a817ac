//! Notaries that come back on old or empty disks. The fleet checks all along that no height gets two
//! seals, that neither time nor horizon goes back, and that no correct notary votes twice.

mod fleet;

use std::sync::Arc;

use fleet::{Fleet, Lie, changes, key, seeds};
use inquest_check::seal::{Excerpt, Seal};
use inquest_roster::{Incarnation, NodeId, Signer, Standing};
use inquest_seal::recovery::Orders;
use inquest_seal::{Conflict, Halt, Mark, Message, Saved};
use rand::Rng;
use rand::seq::IndexedRandom;

#[test]
fn restored_or_emptied_notaries_wait_for_an_era_and_lose_no_row() {
    for seed in seeds(8) {
        let mut fleet = Fleet::healthy([14, 20, 50, 20][seed as usize % 4], seed);
        let (notaries, others_restart) = (fleet.notaries(), seed % 3 == 1);
        let backup = match seed % 2 {
            0 => back_up(&mut fleet, &notaries),
            _ => vec![Saved::default(); notaries.len()],
        };
        fleet.run(20_000);
        fleet.crash_after_a_seal(&notaries);
        if others_restart {
            fleet.machines.iter_mut().for_each(|machine| machine.crash());
        }
        let lost = fleet.promises.height();
        restore_marked(&mut fleet, &notaries, backup);
        fleet.start_all();
        fleet.run(30_000);
        assert_eq!(fleet.promises.height(), lost, "seed {seed}");
        for &notary in &notaries {
            let halt = fleet.machine(notary).sealing().halt;
            assert!(
                matches!(halt, Some(Halt::AwaitsTable { height, .. }) if height == lost),
                "{halt:?}"
            );
        }
        assert_eq!(fleet.recover_at_the_end(&notaries).doubts, [], "seed {seed}");

        fleet.machines.iter_mut().for_each(|machine| machine.crash());
        let height = fleet.promises.height();
        fleet.start_all();
        fleet.run_until(15_000, |fleet| fleet.promises.height() > height + 2 && fleet.is_healthy());
        assert_all_is_well(&fleet);
    }
}

#[test]
fn waiting_notaries_go_on_unaided_once_the_table_turns_up() {
    let mut fleet = Fleet::healthy(20, 1);
    let notaries = fleet.notaries();
    let backup = back_up(&mut fleet, &notaries[1..]);
    fleet.run(20_000);
    fleet.crash_after_a_seal(&notaries);
    let height = fleet.promises.height();
    restore(&mut fleet, &notaries[1..], backup);
    notaries[1..].iter().for_each(|&notary| fleet.start(notary));
    fleet.run(60_000);
    assert!(fleet.is_halted());
    fleet.start(notaries[0]);
    fleet.run_until(15_000, |fleet| fleet.promises.height() > height + 2 && fleet.is_healthy());
    assert_all_is_well(&fleet);
}

#[test]
fn an_era_whose_table_never_came_is_followed_by_another() {
    let mut fleet = Fleet::healthy(20, 1);
    fleet.sign_era(&Orders::default());
    fleet.run(10_000);
    assert_eq!(fleet.machine(NodeId(0)).sealing().halt, Some(Halt::AwaitsEra));
    assert_eq!(fleet.recover(&[]).doubts, []);
    assert_all_is_well(&fleet);
}

/// It has the former keys of all the notaries, and the help of a retired node.
#[test]
fn a_liar_cannot_halt_the_sealing_with_seals_that_it_has_made_up() {
    let mut fleet = Fleet::healthy(20, 0);
    let [low, high] = made_up_seals(&mut fleet);
    let (liar, retired) = (NodeId(0), NodeId(19));
    changes::set_standing(&mut fleet, retired, Standing::Retired);
    changes::assert_settles(&mut fleet);
    let (notaries, earlier) = (fleet.notaries(), Arc::new(fleet.promises.latest().excerpt(liar)));
    for _ in 0..10 {
        let true_one = Arc::new(fleet.promises.latest().excerpt(liar));
        let mut altered = true_one.clone();
        Arc::make_mut(&mut altered).header.height += 9;
        let pairs =
            [[&low, &high], [&low, &true_one], [&earlier, &true_one], [&altered, &true_one]];
        for from in [liar, retired] {
            for pair in pairs {
                fleet.send(
                    from,
                    &notaries,
                    &Message::Conflict(Arc::new(Conflict(pair.map(Arc::clone)))),
                );
            }
            for seal in [&low, &high, &altered] {
                fleet.send(from, &notaries[1..], &Message::Seen(Some(seal.clone())));
            }
        }
        assert!(fleet.run(2_000) < 5_000);
    }
    assert_all_is_well(&fleet);
}

#[test]
fn more_nodes_than_may_lie_halt_the_sealing_with_seals_that_are_no_longer_vouched() {
    for is_conflict in [false, true] {
        let mut fleet = Fleet::healthy(20, 0);
        let [low, high] = made_up_seals(&mut fleet);
        let shown = match is_conflict {
            true => Message::Conflict(Arc::new(Conflict([low, high]))),
            false => Message::Seen(Some(high)),
        };
        let notaries = fleet.notaries();
        [1, 3].into_iter().for_each(|from| fleet.send(NodeId(from), &notaries, &shown));
        assert_halts(&mut fleet);
        fleet.recover(&[]);
        [1, 3].into_iter().for_each(|from| fleet.send(NodeId(from), &notaries, &shown));
        assert!(fleet.run(10_000) < 5_000);
    }
}

#[test]
fn one_notary_that_kept_its_disk_saves_every_row() {
    for seed in seeds(4) {
        let mut fleet = Fleet::healthy(20, seed);
        let notaries = fleet.notaries();
        let backup = back_up(&mut fleet, &notaries[1..]);
        fleet.run(20_000);
        fleet.crash_after_a_seal(&notaries);
        let height = fleet.promises.height();
        restore(&mut fleet, &notaries[1..], backup);
        notaries[1..].iter().for_each(|&notary| fleet.start(notary));
        let late_ms = fleet.rng.random_range(0..2_000);
        fleet.run(late_ms);
        fleet.start(notaries[0]);
        fleet.run_until(15_000, |fleet| fleet.promises.height() > height + 2 && fleet.is_healthy());
        assert_all_is_well(&fleet);
    }
}

#[test]
fn a_quorum_of_empty_disks_waits_for_the_other_notaries_and_then_for_an_era() {
    for (nodes, late) in [(4, 1), (7, 1), (7, 2), (20, 2)] {
        let mut fleet = Fleet::healthy(nodes, 1);
        fleet.run(5_000);
        fleet.machines.iter_mut().for_each(|machine| machine.crash());
        let (height, notaries) = (fleet.promises.height(), fleet.notaries());
        for &notary in &notaries[late..] {
            fleet.machine(notary).disk = Saved::default();
            fleet.start(notary);
        }
        fleet.run(60_000);
        assert!(fleet.machines.iter().all(|machine| machine.latest().is_none()));
        fleet.start_all();
        assert_halts(&mut fleet);
        assert_eq!(fleet.promises.height(), height);
        fleet.recover(&[]);
    }
}

/// Two notaries have long been down when the other five lose power, and three of those their disks.
#[test]
fn three_marked_notaries_seal_nothing_beside_two_stale_ones_and_go_on_beside_four_sound_ones() {
    for seed in seeds(6) {
        let mut fleet = Fleet::healthy(7, seed);
        let notaries = fleet.notaries();
        let (stale, marked) = (&notaries[..2], &notaries[2..5]);
        fleet.run(3_000);
        let backup = back_up(&mut fleet, marked);
        fleet.crash_after_a_seal(stale);
        fleet.run(10_000);
        fleet.crash_after_a_seal(&notaries);
        let height = fleet.promises.height();
        match seed % 2 {
            0 => restore_marked(&mut fleet, marked, backup),
            _ => restore(&mut fleet, marked, vec![Saved::default(); 3]),
        }
        // The mark outlasts a restart, although the disk has a seal by then.
        for _ in 0..2 {
            notaries[..5].iter().for_each(|&notary| fleet.start(notary));
            fleet.run(30_000);
            for &notary in marked {
                let halt = fleet.machine(notary).sealing().halt;
                assert_eq!(halt, Some(Halt::Marked { sound: 2, needed: 4 }), "seed {seed}");
            }
        }
        assert_eq!(fleet.promises.height(), height);
        notaries[5..].iter().for_each(|&notary| fleet.start(notary));
        fleet.run_until(15_000, |fleet| fleet.promises.height() > height + 5 && fleet.is_healthy());
        assert_all_is_well(&fleet);
        for &notary in marked {
            assert_eq!(fleet.machine(notary).sealing().mark, Some(Mark::Lifted));
        }
    }
}

/// The stale notaries went down just as the era began, so they have its table and no seal of it.
#[test]
fn an_earlier_eras_table_frees_no_empty_notary() {
    let mut fleet = Fleet::healthy(7, 1);
    let notaries = fleet.notaries();
    let (stale, plan) = (&notaries[..2], fleet.sign_era(&Orders::default()));
    let give_table = |fleet: &mut Fleet, notary| {
        fleet.send(notary, &[notary], &Message::Latest(plan.ledger.clone()));
    };
    notaries[2..].iter().for_each(|&notary| fleet.machine(notary).side = 1);
    notaries.iter().for_each(|&notary| give_table(&mut fleet, notary));
    fleet.run_until(15_000, |fleet| fleet.promises.height() > plan.era.height + 5);
    fleet.crash_after_a_seal(&notaries);
    let height = fleet.promises.height();
    restore(&mut fleet, &notaries[2..5], vec![Saved::default(); 3]);
    stale.iter().for_each(|&notary| fleet.machine(notary).side = 1);
    notaries[..5].iter().for_each(|&notary| fleet.start(notary));
    fleet.run(30_000);
    assert!(fleet.is_halted());
    assert_eq!(fleet.promises.height(), height);
}

#[test]
fn a_fleet_that_is_marked_as_restored_seals_nothing_until_an_era_and_then_restarts_unaided() {
    for nodes in [1, 2, 4, 7, 20] {
        let mut fleet = Fleet::healthy(nodes, 1);
        let all = Vec::from_iter((0..nodes).map(NodeId));
        let backup = back_up(&mut fleet, &all);
        fleet.run(10_000);
        fleet.crash_after_a_seal(&all);
        let height = fleet.promises.height();
        restore_marked(&mut fleet, &all, backup);
        fleet.start_all();
        assert_halts(&mut fleet);
        assert_eq!(fleet.promises.height(), height);
        // Nobody knows of the later horizon.
        fleet.promises = Default::default();
        fleet.recover(&[]);
        fleet.crash_after_a_seal(&all);
        let height = fleet.promises.height();
        fleet.start_all();
        fleet.run_until(15_000, |fleet| fleet.promises.height() > height + 2 && fleet.is_healthy());
    }
}

#[test]
fn a_notary_with_an_unreadable_base_is_marked() {
    let mut fleet = Fleet::healthy(7, 1);
    fleet.crash_after_a_seal(&fleet.notaries());
    fleet.machine(NodeId(0)).disk.base.as_mut().unwrap().truncate(40);
    (0..2).for_each(|node| fleet.start(NodeId(node)));
    fleet.run(10_000);
    let halt = fleet.machine(NodeId(0)).sealing().halt;
    assert_eq!(halt, Some(Halt::Marked { sound: 1, needed: 4 }));
}

/// The crash comes at each point of a round, and in later rounds after leaders have failed.
#[test]
fn a_quorum_of_empty_disks_does_not_vote_again_in_the_round_of_the_crash() {
    for (nodes, late, fails_first) in [(4, 1, false), (7, 2, false), (4, 1, true), (7, 1, true)] {
        for (seed, crash_ms) in (0..12).map(|it| (it, 10 * (it % 4))) {
            let mut fleet = Fleet::healthy(nodes, seed);
            let leader = fleet.leader();
            if fails_first {
                fleet.machine(leader).lie = Some(Lie::NeverProposes);
            }
            fleet.promises.proposers.clear();
            fleet.run_until(10_000, |fleet| !fleet.promises.proposers.is_empty());
            fleet.run(crash_ms);
            fleet.machines.iter_mut().for_each(|machine| machine.crash());
            fleet.machine(leader).lie = None;
            let (height, notaries) = (fleet.promises.height(), fleet.notaries());
            for &notary in &notaries[late..] {
                fleet.machine(notary).disk = Saved::default();
                fleet.start(notary);
            }
            fleet.run(seed % 3 * 1_000);
            fleet.start_all();
            assert_halts(&mut fleet);
            assert!(fleet.recover(&[]).era.height > height);
        }
    }
}

#[test]
fn a_quorum_of_empty_disks_votes_once_in_a_round_that_no_other_notary_saw() {
    let mut fleet = Fleet::healthy(4, 1);
    let (leader, mut wiped) = (fleet.leader(), fleet.notaries());
    wiped.retain(|&notary| notary != leader);
    fleet.promises.votes_may_repeat = true;
    fleet.machine(leader).crash();
    fleet.run(100);
    fleet.promises.proposers.clear();
    fleet.run_until(10_000, |fleet| !fleet.promises.proposers.is_empty());
    fleet.run(20);
    for notary in wiped {
        fleet.machine(notary).crash();
        fleet.machine(notary).disk = Saved::default();
    }
    fleet.start_all();
    assert_halts(&mut fleet);
    fleet.recover(&[]);
    assert!(fleet.machines.iter().all(|machine| machine.double_voters.is_empty()));
    assert!(!fleet.promises.has_repeated_vote, "a notary repeated its vote");
}

/// The only node that saw the later seals is down when the notaries come back.
#[test]
fn a_late_node_halts_a_second_history_until_an_era() {
    for seed in seeds(4) {
        let mut fleet = Fleet::healthy(20, seed);
        let late = NodeId(fleet.rng.random_range(0..20));
        let restored: Vec<_> = (0..20).map(NodeId).filter(|&node| node != late).collect();
        let backup = back_up(&mut fleet, &restored);
        fleet.run(8_000);
        fleet.crash_after_a_seal(&restored);
        fleet.machine(late).crash();
        restore(&mut fleet, &restored, backup);
        fleet.promises = Default::default();
        restored.iter().for_each(|&node| fleet.start(node));
        fleet.run([6_000, 30_000][seed as usize % 2]);

        // A late notary shows its own history until it hears of the other.
        fleet.machine(late).is_watched = false;
        fleet.start(late);
        assert_halts(&mut fleet);
        fleet.machines.iter_mut().for_each(|machine| machine.crash());
        restored.iter().for_each(|&node| fleet.start(node));
        assert_halts(&mut fleet);
        fleet.start(late);
        fleet.recover(&restored);
        assert_all_is_well(&fleet);
    }
}

/// The first history is the higher and the later one, so no two seals show the conflict.
#[test]
fn notaries_that_seal_with_clocks_behind_take_no_table_from_before_their_restore() {
    let mut fleet = Fleet::healthy(7, 1);
    let notaries = fleet.notaries();
    let (late, restored) = (notaries[0], &notaries[1..]);
    let backup = back_up(&mut fleet, restored);
    fleet.run(60_000);
    fleet.crash_after_a_seal(&notaries);
    restore(&mut fleet, restored, backup);
    fleet.set_clocks(-3_600_000);
    fleet.promises = Default::default();
    restored.iter().for_each(|&node| fleet.start(node));
    fleet.run_until(15_000, |fleet| fleet.promises.seals.len() > 5);
    fleet.machines.iter_mut().for_each(|machine| machine.is_watched = false);
    fleet.start(late);
    fleet.run_until(10_000, Fleet::is_halted);
}

#[test]
fn the_votes_of_a_second_process_with_its_key_stop_no_notary_for_good() {
    let mut fleet = Fleet::healthy(4, 1);
    let (notary, down) = (NodeId(1), NodeId(2));
    fleet.add_twin(notary);
    fleet.machines.iter_mut().for_each(|machine| machine.lie = None);
    fleet.promises.votes_may_repeat = true;
    fleet.start_all();
    fleet.machine(notary).side = 1;
    fleet.run(5_000);
    fleet.machine(down).crash();
    fleet.run(10_000);
    fleet.machine(notary).side = 0;
    fleet.run_until(5_000, |it| it.machines[notary.index()].sealing().halt.is_some());
    fleet.machines[4].crash();
    fleet.start(down);
    let height = fleet.promises.height();
    fleet.run_until(15_000, |fleet| fleet.promises.height() > height + 6);
    assert_all_is_well(&fleet);
}

#[test]
fn a_disk_that_the_survey_missed_asks_for_another_until_it_is_heard() {
    let mut fleet = Fleet::healthy(7, 1);
    let notaries = fleet.notaries();
    let (late, restored) = (notaries[0], &notaries[1..]);
    let backup = back_up(&mut fleet, restored);
    fleet.run(20_000);
    fleet.crash_after_a_seal(&notaries);
    restore(&mut fleet, restored, backup);
    restored.iter().for_each(|&node| fleet.start(node));
    fleet.recover(restored);
    for _ in 0..2 {
        fleet.start(late);
        fleet.run(5_000);
        assert!(fleet.is_healthy() && fleet.machine(late).sealing().late.is_some());
    }
    fleet.recover(&[]);
    assert_all_is_well(&fleet);
}

/// Disks of several ages, a liar, a lossy network, and crashes while the notaries wait.
#[test]
fn notaries_on_disks_of_any_age_agree_on_where_to_go_on() {
    for seed in seeds(12) {
        let mut fleet = Fleet::healthy([20, 20, 70][seed as usize % 3], seed);
        let notaries = fleet.notaries();
        let mut backups = vec![vec![Saved::default(); notaries.len()]];
        for _ in 0..3 {
            backups.push(back_up(&mut fleet, &notaries));
            fleet.run(4_000);
        }
        fleet.crash_after_a_seal(&notaries);
        let lost = fleet.promises.height();
        for (index, &notary) in notaries.iter().enumerate() {
            let backup = backups.choose(&mut fleet.rng).unwrap()[index].clone();
            restore_marked(&mut fleet, &[notary], vec![backup]);
        }
        let liar = *notaries.choose(&mut fleet.rng).unwrap();
        fleet.machine(liar).lie = Lie::FILTERS[1..].choose(&mut fleet.rng).copied();
        (fleet.network.delay_ms, fleet.network.loss) = (2..=150, 0.03);
        for _ in 0..30 {
            let notary = *notaries.choose(&mut fleet.rng).unwrap();
            fleet.start(notary);
            let ms = fleet.rng.random_range(20..1_500);
            fleet.run(ms);
        }
        fleet.network.loss = 0.0;
        fleet.start_all();
        fleet.run_until(30_000, Fleet::is_halted);
        assert_eq!(fleet.promises.height(), lost, "seed {seed}");
        assert_eq!(fleet.recover_at_the_end(&notaries).doubts, [], "seed {seed}");
    }
}

#[test]
fn a_dead_node_gets_its_row_back_when_every_notary_starts_empty() {
    let mut fleet = Fleet::healthy(20, 1);
    let notaries = fleet.notaries();
    let dead = (0..20).map(NodeId).find(|node| !notaries.contains(node)).unwrap();
    fleet.machine(dead).crash();
    let report = fleet.machine(dead).last_report();
    let is_sealed = |it: &Fleet| it.promises.latest().table.row(dead).unwrap().head == report.head;
    fleet.send(NodeId(19), &notaries, &Message::Report(report.clone()));
    fleet.run(10_000);
    assert!(!is_sealed(&fleet), "it was never sealed, and nothing is lost");
    fleet.crash_after_a_seal(&notaries);
    restore(&mut fleet, &notaries, vec![Saved::default(); notaries.len()]);
    notaries.iter().for_each(|&notary| fleet.start(notary));
    assert_halts(&mut fleet);
    fleet.recover(&notaries);
    assert!(is_sealed(&fleet));
}

/// Gives every notary a new key. With the old ones, signs two seals that conflict: a low one, and a high one.
fn made_up_seals(fleet: &mut Fleet) -> [Arc<Excerpt>; 2] {
    let (founded, notaries) = (fleet.rosters.clone(), fleet.notaries());
    notaries.iter().for_each(|&notary| changes::rotate(fleet, notary));
    changes::spread(fleet, 1.0);
    fleet.start_all();
    changes::assert_settles(fleet);
    let signer = |&node| Signer::new(key(node), &founded, node, Incarnation::default());
    let signers: Vec<_> = notaries.iter().map(signer).collect();
    [(1, 700_000), (500, 600_000)].map(|(height, ms)| {
        let seal = Seal::signed_by(&signers, &founded, height, fleet.now().plus_ms(ms), []);
        Arc::new(seal.excerpt(NodeId(0)))
    })
}

#[track_caller]
fn assert_halts(fleet: &mut Fleet) {
    fleet.run_until(10_000, Fleet::is_halted);
    fleet.run(500);
    let height = fleet.promises.height();
    fleet.run(10_000);
    assert_eq!(fleet.promises.height(), height);
}

#[track_caller]
fn assert_all_is_well(fleet: &Fleet) {
    for sealing in fleet.machines.iter().map(|machine| machine.sealing()) {
        assert_eq!((sealing.halt, sealing.conflict, sealing.late), (None, None, None));
    }
}

fn back_up(fleet: &mut Fleet, nodes: &[NodeId]) -> Vec<Saved> {
    nodes.iter().map(|&node| fleet.machine(node).disk.clone()).collect()
}

fn restore(fleet: &mut Fleet, nodes: &[NodeId], backup: Vec<Saved>) {
    nodes.iter().zip(backup).for_each(|(&node, disk)| fleet.machine(node).disk = disk);
}

/// With `inquest restore`.
fn restore_marked(fleet: &mut Fleet, nodes: &[NodeId], mut backup: Vec<Saved>) {
    let written = backup.iter_mut().filter(|disk| disk.base.is_some());
    written.for_each(|disk| disk.appended.push(Saved::restore_mark()));
    restore(fleet, nodes, backup);
}
