//! Notaries that come back on old or empty disks. The fleet checks all along that no height gets two
//! seals, that neither time nor horizon goes back, and that no correct notary votes twice.

mod fleet;

use fleet::{Fleet, Lie, changes, key, seeds};
use inquest_check::seal::{Certificate, Excerpt, Header, Phase, Vote};
use inquest_roster::{Incarnation, NodeId, Signer};
use inquest_seal::{Hearsay, Message, Rollbacks, Saved};
use rand::Rng;
use rand::seq::IndexedRandom;

#[test]
fn restored_or_emptied_notaries_go_on_above_the_last_seal_that_a_node_saw() {
    for seed in seeds(8) {
        let mut fleet = Fleet::healthy([14, 20, 50, 20][seed as usize % 4], seed);
        let (notaries, others_restart) = (fleet.notaries(), seed % 3 == 1);
        let backup = match seed % 2 {
            0 => back_up(&mut fleet, &notaries),
            _ => vec![Saved::default(); notaries.len()],
        };
        fleet.run(20_000);
        crash_after_a_seal(&mut fleet, &notaries);
        if others_restart {
            fleet.machines.iter_mut().for_each(|machine| machine.crash());
        }
        let lost = fleet.promises.height();
        restore(&mut fleet, &notaries, backup);
        fleet.promises.rows_may_go_back = true;
        fleet.start_all();
        fleet.run_until(15_000, |fleet| fleet.promises.height() > lost + 2 && fleet.is_healthy());
        fleet.promises.rows_may_go_back = false;
        fleet.run(5_000);
        assert_eq!(lost_heights(&fleet), vec![vec![lost]; fleet.machines.len()], "seed {seed}");

        fleet.machines.iter_mut().for_each(|machine| machine.crash());
        fleet.start_all();
        assert_eq!(lost_heights(&fleet), vec![vec![lost]; fleet.machines.len()], "seed {seed}");
    }
}

/// One notary shows a true proof, and a liar one whose lost seal it has signed with the former keys.
#[test]
fn a_proof_backs_no_made_up_seal_that_reaches_beyond_it() {
    let mut fleet = Fleet::healthy(20, 0);
    let notaries = fleet.notaries();
    let backup = back_up(&mut fleet, &notaries);
    fleet.run(20_000);
    crash_after_a_seal(&mut fleet, &notaries);
    let height = fleet.promises.height();
    restore(&mut fleet, &notaries, backup);
    fleet.promises.rows_may_go_back = true;
    fleet.start_all();
    fleet.run_until(15_000, |fleet| fleet.promises.height() > height + 2 && fleet.is_healthy());
    fleet.run(5_000);
    let proof = fleet.machine(notaries[0]).rollbacks()[0].clone();
    for &notary in &notaries {
        changes::rotate(&mut fleet, notary);
    }
    let (rosters, lost) = (&fleet.rosters, &proof.lost.header);
    let believes = |header: Header| {
        let (height, roster_version) = (header.height, header.roster_version);
        let vote = Vote { height, round: 0, phase: Phase::Precommit, header: header.hash() };
        let votes = proof.lost.certificate.signers().map(|node| {
            let signer = Signer::new(key(node), rosters, node, Incarnation::default());
            Signer { roster_version, ..signer }.sign(vote)
        });
        let certificate = Certificate::of(0, votes);
        let made_up = Excerpt { header, certificate, ..(*proof.lost).clone() };
        let (mut hearsay, mut known) = (Hearsay::default(), Rollbacks::default());
        for (seat, lost) in [(*proof.lost).clone(), made_up].into_iter().enumerate() {
            hearsay.learn(notaries[seat], [lost, (*proof.later).clone()], &mut known, rosters);
        }
        !known.all().is_empty()
    };
    let earlier = Header { time: lost.time.minus_ms(1), ..lost.clone() };
    let kept = proof.later.row.as_ref().unwrap().head.body.closed;
    assert!(believes(earlier.clone()));
    assert!(!believes(Header { time: kept, ..earlier.clone() }));
    assert!(!believes(Header { horizon: lost.horizon.plus_ms(1), ..earlier.clone() }));
    assert!(!believes(Header { next_roster_version: lost.next_roster_version + 1, ..earlier }));
}

#[test]
fn one_notary_that_kept_its_disk_saves_every_row() {
    for seed in seeds(4) {
        let mut fleet = Fleet::healthy(20, seed);
        let notaries = fleet.notaries();
        let backup = back_up(&mut fleet, &notaries[1..]);
        fleet.run(20_000);
        crash_after_a_seal(&mut fleet, &notaries);
        let height = fleet.promises.height();
        restore(&mut fleet, &notaries[1..], backup);
        notaries[1..].iter().for_each(|&notary| fleet.start(notary));
        let late_ms = fleet.rng.random_range(0..2_000);
        fleet.run(late_ms);
        fleet.start(notaries[0]);
        fleet.run_until(15_000, |fleet| fleet.promises.height() > height + 2 && fleet.is_healthy());
        assert!(lost_heights(&fleet).iter().all(Vec::is_empty), "seed {seed}");
    }
}

#[test]
fn a_quorum_of_empty_disks_waits_for_the_other_notaries() {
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
        fleet.run_until(15_000, |fleet| fleet.promises.height() > height && fleet.is_healthy());
    }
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
            fleet.run_until(15_000, |it| it.promises.height() > height + 1 && it.is_healthy());
        }
    }
}

/// What is left is just what would be left if they had crashed before that round.
#[test]
#[should_panic(expected = "voted twice")]
fn known_issue_a_quorum_of_empty_disks_votes_again_in_a_round_that_no_other_notary_saw() {
    let mut fleet = Fleet::healthy(4, 1);
    let (leader, mut wiped) = (fleet.leader(), fleet.notaries());
    wiped.retain(|&notary| notary != leader);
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
    fleet.run(15_000);
}

/// The only node that saw the later seals is down when the notaries come back.
#[test]
fn a_late_node_proves_to_all_that_there_are_two_histories() {
    for seed in seeds(4) {
        let mut fleet = Fleet::healthy(20, seed);
        let late = NodeId(fleet.rng.random_range(0..20));
        let restored: Vec<_> = (0..20).map(NodeId).filter(|&node| node != late).collect();
        let backup = back_up(&mut fleet, &restored);
        fleet.run(8_000);
        crash_after_a_seal(&mut fleet, &restored);
        fleet.machine(late).crash();
        let lost = fleet.promises.height();
        restore(&mut fleet, &restored, backup);
        fleet.promises = Default::default();
        restored.iter().for_each(|&node| fleet.start(node));
        fleet.run([6_000, 30_000][seed as usize % 2]);

        // A late notary shows its own history until it hears of the other.
        fleet.machine(late).is_watched = false;
        fleet.start(late);
        fleet.run(10_000);
        assert!(fleet.is_healthy(), "seed {seed}");
        assert_eq!(lost_heights(&fleet), vec![vec![lost]; 20], "seed {seed}");
    }
}

/// Disks of several ages, a liar, a lossy network, and crashes while the notaries skip.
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
        crash_after_a_seal(&mut fleet, &notaries);
        let lost = fleet.promises.height();
        for (index, &notary) in notaries.iter().enumerate() {
            fleet.machine(notary).disk = backups.choose(&mut fleet.rng).unwrap()[index].clone();
        }
        let liar = *notaries.choose(&mut fleet.rng).unwrap();
        fleet.machine(liar).lie = Lie::FILTERS[1..].choose(&mut fleet.rng).copied();
        fleet.promises.rows_may_go_back = true;
        (fleet.network.delay_ms, fleet.network.loss) = (2..=150, 0.03);
        for _ in 0..30 {
            let notary = *notaries.choose(&mut fleet.rng).unwrap();
            fleet.start(notary);
            let ms = fleet.rng.random_range(20..1_500);
            fleet.run(ms);
        }
        fleet.network.loss = 0.0;
        fleet.start_all();
        fleet.run_until(30_000, |fleet| fleet.promises.height() > lost && fleet.is_healthy());
    }
}

#[test]
fn notaries_that_are_upgraded_in_turn_keep_sealing() {
    let mut fleet = Fleet::healthy(20, 1);
    fleet.machines.iter_mut().for_each(|machine| machine.lie = Some(Lie::KeepsNoSeal));
    for notary in fleet.notaries() {
        fleet.machine(notary).lie = None;
        fleet.start(notary);
        assert!(fleet.run(6_000) < 10_000, "{notary:?}");
    }
}

#[test]
fn a_dead_node_gets_its_row_back_when_every_notary_starts_empty() {
    let mut fleet = Fleet::healthy(20, 1);
    let notaries = fleet.notaries();
    let dead = (0..20).map(NodeId).find(|node| !notaries.contains(node)).unwrap();
    fleet.machine(dead).crash();
    let head = fleet.machine(dead).last_report();
    let offer = |fleet: &mut Fleet| {
        for _ in 0..10 {
            let now_us = fleet.now().0 * 1_000;
            for &notary in &notaries {
                fleet.machine(notary).deliver(now_us, NodeId(19), Message::Report(head.clone()));
            }
            fleet.run(1_000);
        }
        fleet.promises.latest().table.row(dead).map(|row| row.head.clone())
    };
    assert_ne!(
        offer(&mut fleet),
        Some(head.head.clone()),
        "it was never sealed, and nothing is lost"
    );
    crash_after_a_seal(&mut fleet, &notaries);
    let lost = fleet.promises.height();
    restore(&mut fleet, &notaries, vec![Saved::default(); notaries.len()]);
    fleet.promises.rows_may_go_back = true;
    notaries.iter().for_each(|&notary| fleet.start(notary));
    fleet.run_until(15_000, |fleet| fleet.promises.height() > lost + 2);
    assert_eq!(offer(&mut fleet), Some(head.head.clone()));
}

fn back_up(fleet: &mut Fleet, nodes: &[NodeId]) -> Vec<Saved> {
    nodes.iter().map(|&node| fleet.machine(node).disk.clone()).collect()
}

fn restore(fleet: &mut Fleet, nodes: &[NodeId], backup: Vec<Saved>) {
    nodes.iter().zip(backup).for_each(|(&node, disk)| fleet.machine(node).disk = disk);
}

/// Between two seals, when the nodes have heard of the last one and no vote is cast on the next.
fn crash_after_a_seal(fleet: &mut Fleet, nodes: &[NodeId]) {
    let height = fleet.promises.height();
    fleet.run_until(2_000, |fleet| fleet.promises.height() > height);
    fleet.run(400);
    nodes.iter().for_each(|&node| fleet.machine(node).crash());
}

/// For each machine, the heights of the lost seals that it has proof of.
fn lost_heights(fleet: &Fleet) -> Vec<Vec<u64>> {
    let heights = |machine: &fleet::Machine| {
        machine.rollbacks().iter().map(|rollback| rollback.lost.header.height).collect()
    };
    fleet.machines.iter().map(heights).collect()
}
