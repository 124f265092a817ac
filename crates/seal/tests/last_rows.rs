//! Liars that use the last row of an excluded node, after the notaries have lost it.

mod fleet;

use std::sync::Arc;

use fleet::{Fleet, changes, key, seeds};
use inquest_roster::{Incarnation, NodeId, SecretKey, Signed, Signer, Standing};
use inquest_seal::{Hearsay, Holding, Message, Report, Rollbacks, Saved};

struct Scene {
    fleet: Fleet,
    notaries: Vec<NodeId>,
    keeper: NodeId,
    proof: Message,
    /// The head that was sealed last, and one that never was.
    sealed: Arc<Report>,
    tail: Arc<Report>,
}

#[test]
fn a_last_row_that_overtakes_a_later_head_does_not_hinder_the_seals() {
    let mut scene = Scene::new(Standing::Retired, 1);
    let notaries = scene.notaries.clone();
    scene.send(notaries[0], &notaries, Message::Forward(vec![scene.tail.clone()]));
    scene.send(scene.keeper, &notaries, scene.proof.clone());
    scene.assert_sealing_goes_on();
}

#[test]
fn nor_does_one_that_only_some_notaries_are_shown() {
    for seed in seeds(4) {
        let mut scene = Scene::new(Standing::Retired, seed);
        let notaries = scene.notaries.clone();
        let shown = &notaries[seed as usize % 4..][..3];
        scene.send(scene.keeper, shown, scene.proof.clone());
        if seed % 2 == 0 {
            scene.send(shown[0], &notaries, Message::Overlooked(scene.tail.clone()));
        }
        for _ in 0..30 {
            scene.send(scene.keeper, &notaries, Message::Report(scene.tail.clone()));
            scene.fleet.run(1_000);
        }
        scene.assert_sealing_goes_on();
    }
}

/// Those that restart on empty disks forget the proof, and then wait for the later head.
#[test]
fn nor_does_one_that_some_notaries_forget() {
    for loses_disks in [false, true] {
        let mut scene = Scene::new(Standing::Retired, 2);
        let notaries = scene.notaries.clone();
        scene.send(scene.keeper, &notaries, scene.proof.clone());
        scene.fleet.run(2_000);
        for &notary in &notaries[3..] {
            if loses_disks {
                scene.fleet.machine(notary).disk = Saved::default();
            }
            scene.fleet.start(notary);
            scene.fleet.run(4_000);
        }
        scene.send(notaries[0], &notaries, Message::Overlooked(scene.tail.clone()));
        scene.assert_sealing_goes_on();
    }
}

#[test]
fn nor_do_holders_that_a_quarantined_key_names_with_it() {
    let mut scene = Scene::new(Standing::Quarantined, 3);
    let (notaries, head) = (scene.notaries.clone(), scene.sealed.head.clone());
    let signer = scene.signer(Incarnation::default());
    let holding = signer.sign(Holding { blocks: head.body.blocks, holders: vec![scene.keeper] });
    let report = Report { holding: Some(holding), ..Report::clone(&scene.sealed) };
    scene.send(scene.keeper, &notaries, scene.proof.clone());
    scene.send(notaries[0], &notaries, Message::Forward(vec![Arc::new(report)]));
    scene.assert_sealing_goes_on();

    for _ in 0..10 {
        scene.send(scene.keeper, &notaries, Message::Report(scene.sealed.clone()));
        scene.fleet.run(1_000);
    }
    assert_eq!(
        scene.fleet.promises.latest().table.row(head.signer).map(|it| &it.head),
        Some(&head)
    );
}

/// Those that get new keys forget the proof, and too few of its signers are left to believe it again.
#[test]
fn nor_does_one_that_only_some_notaries_still_believe() {
    for seed in seeds(4) {
        let standing = [Standing::Retired, Standing::Quarantined][seed as usize % 2];
        let mut scene = Scene::new(standing, seed);
        scene.show_and_void_the_proof();
        let notaries = scene.fleet.notaries();
        let reports = [scene.sealed.clone(), scene.tail.clone()];
        for report in &reports[..=seed as usize / 2 % 2] {
            scene.send(notaries[seed as usize % 7], &notaries, Message::Overlooked(report.clone()));
        }
        scene.assert_sealing_goes_on();
    }
}

/// Two histories have each ended the log there, with a head from another run of the node.
#[test]
fn nor_do_two_last_rows_that_end_at_one_time() {
    for seed in seeds(2) {
        let mut scene = Scene::new(Standing::Retired, seed);
        let (notaries, head) = (scene.notaries.clone(), scene.sealed.head.clone());
        let signer = scene.signer(Incarnation([1; 8]));
        let other =
            Arc::new(Report { head: signer.sign(head.body), ..Report::clone(&scene.sealed) });
        scene.send(notaries[0], &notaries, Message::Forward(vec![other.clone()]));
        scene.fleet.run(4_000);
        let excerpt = scene.fleet.promises.latest().excerpt(head.signer);
        assert_eq!(excerpt.row.as_ref().map(|row| &row.head), Some(&other.head));
        lose_the_table(&mut scene.fleet, &notaries, head.signer);

        let (some, rest) = notaries.split_at(3 + seed as usize % 2);
        scene.send(scene.keeper, some, scene.proof.clone());
        scene.send(notaries[0], some, Message::Overlooked(scene.sealed.clone()));
        scene.send(scene.keeper, rest, Message::LastRow(Arc::new(excerpt)));
        scene.send(notaries[0], rest, Message::Overlooked(other));
        scene.assert_sealing_goes_on();
    }
}

/// The row is back, and those on empty disks have no proof that it is the last.
#[test]
fn nor_does_a_later_head_that_only_some_notaries_would_take() {
    seeds(2).for_each(|seed| offer_the_tail_after_restarts(seed, 3 + seed as usize % 2, true));
}

#[test]
fn a_last_row_stays_the_last_when_every_notary_has_restarted() {
    offer_the_tail_after_restarts(0, 7, false);
}

#[test]
fn so_it_does_when_they_have_lost_their_disks_one_after_another() {
    seeds(2).for_each(|seed| offer_the_tail_after_restarts(seed, 7, true));
}

/// The notaries then know only that a row was lost, as when no keeper has saved it.
#[test]
#[should_panic(expected = "the tail is sealed")]
fn known_issue_no_unsealed_tail_is_sealed_once_new_keys_have_voided_the_proof() {
    let mut scene = Scene::new(Standing::Retired, 0);
    scene.show_and_void_the_proof();
    let (notaries, tail) = (scene.fleet.notaries(), scene.tail.clone());
    scene.send(notaries[0], &notaries, Message::Overlooked(tail.clone()));
    scene.assert_sealing_goes_on();
    let row = scene.fleet.promises.latest().table.row(tail.head.signer);
    assert!(row.is_none_or(|row| row.head != tail.head), "the tail is sealed");
}

/// Those on empty disks can no longer believe the proof of the rollback by its signatures.
#[test]
fn a_rollback_that_only_some_notaries_still_believe_does_not_hinder_the_seals() {
    for seed in seeds(2) {
        let mut scene = Scene::new(Standing::Retired, seed);
        scene.rotate_and_wipe(3 + seed as usize % 2);
        let notaries = scene.fleet.notaries();
        scene.send(notaries[0], &notaries, Message::Overlooked(scene.sealed.clone()));
        scene.assert_sealing_goes_on();
    }
}

/// Those on empty disks take the word of the others for the rollback.
#[test]
fn a_retired_row_returns_after_new_keys_and_empty_disks() {
    for (seed, wiped) in [(0, 3), (1, 4), (2, 7)] {
        let mut scene = Scene::new(Standing::Retired, seed);
        scene.rotate_and_wipe(wiped);
        let (notaries, head) = (scene.fleet.notaries(), scene.sealed.head.clone());
        for _ in 0..15 {
            scene.send(scene.keeper, &notaries, Message::Report(scene.sealed.clone()));
            scene.fleet.run(1_000);
        }
        let row = scene.fleet.promises.latest().table.row(head.signer);
        assert!(row.is_some_and(|row| row.head == head), "the row is lost with {wiped} disks");
    }
}

/// Thieves of the former keys could have made the proof.
#[test]
fn the_word_of_one_node_and_of_retired_ones_proves_no_rollback() {
    let mut scene = Scene::new(Standing::Retired, 0);
    let (notaries, head) = (scene.fleet.notaries(), scene.sealed.head.clone());
    let proof = scene.fleet.machine(notaries[0]).rollbacks()[0].clone();
    scene.rotate_and_wipe(0);
    let (liar, newcomer) = (notaries[0], notaries[1]);
    (0..20).for_each(|node| scene.fleet.machine(NodeId(node)).crash());
    scene.fleet.machine(newcomer).disk = Saved::default();
    scene.fleet.start(newcomer);
    for from in [head.signer, liar, liar] {
        scene.send(from, &[newcomer], Message::Rollback(proof.clone()));
    }
    scene.fleet.run(1_000);
    assert!(scene.fleet.machine(newcomer).rollbacks().is_empty());
    scene.send(notaries[2], &[newcomer], Message::Rollback(proof));
    scene.fleet.run(1_000);
    assert_eq!(scene.fleet.machine(newcomer).rollbacks().len(), 1);
}

/// As an asker hears them.
#[test]
fn a_proof_whose_signers_have_new_keys_counts_from_two_notaries() {
    let mut scene = Scene::new(Standing::Retired, 0);
    scene.rotate_and_wipe(0);
    let (mut hearsay, mut known) = (Hearsay::default(), Rollbacks::default());
    let counts = [0, 0, 1].map(|seat| {
        let notary = scene.notaries[seat];
        let proof = scene.fleet.machine(notary).rollbacks()[0].clone();
        assert!(!proof.is_genuine(&scene.fleet.rosters));
        let pair = [(*proof.lost).clone(), (*proof.later).clone()];
        hearsay.learn(notary, pair, &mut known, &scene.fleet.rosters);
        known.all().len()
    });
    assert_eq!(counts, [0, 0, 1]);
}

#[test]
fn a_proof_without_a_row_displaces_no_earlier_rollback() {
    let mut scene = Scene::new(Standing::Retired, 0);
    let (notaries, excluded) = (scene.notaries.clone(), scene.sealed.head.signer);
    let first = scene.fleet.machine(scene.keeper).rollbacks()[0].lost.header.time;
    lose_the_table(&mut scene.fleet, &notaries, excluded);
    let proofs = scene.fleet.machine(scene.keeper).rollbacks();
    assert!(proofs[0].later.row.is_none() && proofs[0].lost.header.time > first);
    assert!(proofs.iter().any(|it| it.lost.header.time == first), "the first is forgotten");
}

/// Only some notaries are shown the proof, and the thief of the former key offers a later head.
#[test]
fn a_row_from_before_a_readmission_comes_back_and_does_not_grow() {
    for seed in seeds(2) {
        let mut scene = Scene::new(Standing::Quarantined, seed);
        let head = scene.sealed.head.clone();
        let key = SecretKey::from_seed([7; 32]).public();
        scene.fleet.sign_roster(|roster| {
            let member = &mut roster.nodes[head.signer.index()];
            (member.key, member.standing) = (key, Standing::Active);
        });
        changes::set_standing(&mut scene.fleet, head.signer, Standing::Retired);
        changes::assert_settles(&mut scene.fleet);
        let notaries = scene.fleet.notaries();
        scene.send(scene.keeper, &notaries[..2], scene.proof.clone());
        for report in [&scene.tail, &scene.sealed, &scene.tail].map(Arc::clone) {
            scene.fleet.run(2_000);
            scene.send(notaries[0], &notaries, Message::Overlooked(report));
        }
        scene.assert_sealing_goes_on();
        let row = scene.fleet.promises.latest().table.row(head.signer).cloned();
        assert_eq!(row.map(|row| row.head), Some(head));
    }
}

fn offer_the_tail_after_restarts(seed: u64, restarts: usize, loses_disks: bool) {
    let mut scene = Scene::new(Standing::Retired, seed);
    let (notaries, head) = (scene.notaries.clone(), scene.sealed.head.clone());
    let row = |fleet: &Fleet| fleet.promises.latest().table.row(head.signer).cloned();
    scene.send(scene.keeper, &notaries, scene.proof.clone());
    scene.send(notaries[0], &notaries, Message::Overlooked(scene.sealed.clone()));
    scene.fleet.run_until(10_000, |fleet| row(fleet).is_some());
    for &notary in &notaries[..restarts] {
        if loses_disks {
            scene.fleet.machine(notary).disk = Saved::default();
        }
        scene.fleet.start(notary);
        scene.fleet.run(4_000);
    }
    scene.send(notaries[0], &notaries, Message::Overlooked(scene.tail.clone()));
    scene.assert_sealing_goes_on();
    assert!(row(&scene.fleet).is_some_and(|row| row.head == head), "the log has grown");
}

impl Scene {
    fn new(standing: Standing, seed: u64) -> Self {
        let mut fleet = Fleet::healthy(20, seed);
        let founders = fleet.notaries();
        let node = (0..20).map(NodeId).find(|it| !founders.contains(it)).unwrap();
        fleet.machine(node).crash();
        let [sealed, tail] = [(); 2].map(|()| fleet.machine(node).last_report());
        let now_us = fleet.now().0 * 1_000;
        for &notary in &founders {
            fleet.machine(notary).deliver(now_us, node, Message::Report(sealed.clone()));
        }
        fleet.run(4_000);
        changes::set_standing(&mut fleet, node, standing);
        changes::assert_settles(&mut fleet);
        let excerpt = fleet.promises.latest().excerpt(node);
        assert_eq!(excerpt.row.as_ref().map(|row| &row.head), Some(&sealed.head));

        let notaries = fleet.notaries();
        let is_seated = |it: &NodeId| founders.contains(it) || notaries.contains(it);
        let keeper = (0..20).map(NodeId).find(|it| *it != node && !is_seated(it)).unwrap();
        let seated: Vec<_> = (0..20).map(NodeId).filter(is_seated).collect();
        lose_the_table(&mut fleet, &seated, node);
        Self { fleet, notaries, keeper, proof: Message::LastRow(Arc::new(excerpt)), sealed, tail }
    }

    fn show_and_void_the_proof(&mut self) {
        let Message::LastRow(excerpt) = self.proof.clone() else { unreachable!() };
        self.send(self.keeper, &self.notaries.clone(), self.proof.clone());
        self.fleet.run(1_000);
        for signer in excerpt.certificate.signers() {
            if excerpt.certificate.has_correct_signer(&excerpt.header, &self.fleet.rosters) {
                changes::rotate(&mut self.fleet, signer);
                self.fleet.start(signer);
                changes::assert_settles(&mut self.fleet);
            }
        }
    }

    /// Every notary gets a new key, and then some lose their disks in turn.
    fn rotate_and_wipe(&mut self, wiped: usize) {
        for notary in self.fleet.notaries() {
            changes::rotate(&mut self.fleet, notary);
            self.fleet.start(notary);
            changes::assert_settles(&mut self.fleet);
        }
        for &notary in &self.fleet.notaries()[..wiped] {
            self.fleet.machine(notary).disk = Saved::default();
            self.fleet.start(notary);
            self.fleet.run(4_000);
        }
    }

    /// The excluded node, under the roster of its sealed head.
    fn signer(&self, incarnation: Incarnation) -> Signer {
        let Signed { signer: node, roster_version, .. } = self.sealed.head;
        Signer { roster_version, ..Signer::new(key(node), &self.fleet.rosters, node, incarnation) }
    }

    fn send(&mut self, from: NodeId, to: &[NodeId], message: Message) {
        let now_us = self.fleet.now().0 * 1_000;
        to.iter().for_each(|&to| self.fleet.machine(to).deliver(now_us, from, message.clone()));
    }

    #[track_caller]
    fn assert_sealing_goes_on(&mut self) {
        self.fleet.run(10_000);
        let leaders = self.fleet.promises.proposers.len();
        let lag_ms = self.fleet.run(10_000);
        assert!(self.fleet.is_healthy(), "the horizon is {lag_ms} ms behind");
        assert_eq!(self.fleet.promises.proposers.len(), leaders, "leaders keep failing");
    }
}

fn lose_the_table(fleet: &mut Fleet, notaries: &[NodeId], excluded: NodeId) {
    let lost = fleet.promises.height();
    fleet.run_until(2_000, |fleet| fleet.promises.height() > lost);
    fleet.run(400);
    for &notary in notaries {
        fleet.machine(notary).crash();
        fleet.machine(notary).disk = Saved::default();
        fleet.start(notary);
    }
    fleet.promises.rows_may_go_back = true;
    fleet.run_until(30_000, |fleet| fleet.promises.height() > lost + 8 && fleet.is_healthy());
    fleet.run(400);
    assert!(fleet.promises.latest().table.row(excluded).is_none());
}
