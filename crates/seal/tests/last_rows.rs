//! Liars that use the last row of an excluded node, after the notaries have lost it.

mod fleet;

use std::sync::Arc;

use fleet::{Fleet, changes, key, seeds};
use inquest_roster::{Incarnation, NodeId, Signer, Standing};
use inquest_seal::{Holding, Message, Report, Saved};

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

/// Those that restart forget the proof, and then wait for the later head.
#[test]
fn nor_does_one_that_some_notaries_forget() {
    let mut scene = Scene::new(Standing::Retired, 2);
    let notaries = scene.notaries.clone();
    scene.send(scene.keeper, &notaries, scene.proof.clone());
    scene.fleet.run(2_000);
    for &notary in &notaries[3..] {
        scene.fleet.start(notary);
        scene.fleet.run(4_000);
    }
    scene.send(notaries[0], &notaries, Message::Overlooked(scene.tail.clone()));
    scene.assert_sealing_goes_on();
}

#[test]
fn nor_do_holders_that_a_quarantined_key_names_with_it() {
    let mut scene = Scene::new(Standing::Quarantined, 3);
    let (notaries, head) = (scene.notaries.clone(), scene.sealed.head.clone());
    let signer =
        Signer::new(key(head.signer), &scene.fleet.rosters, head.signer, Incarnation::default());
    let signer = Signer { roster_version: head.roster_version, ..signer };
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
        let lost = fleet.promises.height();
        fleet.run_until(2_000, |fleet| fleet.promises.height() > lost);
        fleet.run(400);
        for notary in (0..20).map(NodeId).filter(is_seated) {
            fleet.machine(notary).crash();
            fleet.machine(notary).disk = Saved::default();
            fleet.start(notary);
        }
        fleet.promises.rows_may_go_back = true;
        fleet.run_until(30_000, |fleet| fleet.promises.height() > lost + 8 && fleet.is_healthy());
        fleet.run(400);
        assert!(fleet.promises.latest().table.row(node).is_none());
        Self { fleet, notaries, keeper, proof: Message::LastRow(Arc::new(excerpt)), sealed, tail }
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
