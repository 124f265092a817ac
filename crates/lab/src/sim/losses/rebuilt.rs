//! Notaries that are rebuilt from a backup with new keys, so that no lost seal is vouched.

use inquest_proto::Message;
use inquest_roster::{COPIES, NodeId};

use super::Trial;
use crate::sim::plan::{Action, Stop};

#[test]
fn they_get_their_writes_back_from_running_witnesses() {
    for (seed, rotated) in [(40, 5), (41, 7)] {
        let (mut trial, _) = rebuild(seed, rotated);
        trial.declares_the_stop = true;
        trial.recover();
        trial.assert_nothing_is_lost();
        assert!(trial.admitted_spans(trial.owner).is_empty());
    }
}

/// Thieves of the former keys and one lying witness could show the same.
#[test]
fn if_only_one_witness_shows_the_rollback_an_operator_decides() {
    let (mut trial, witness) = rebuild(42, 7);
    trial.world.meddler = Box::new(move |from, _, message| {
        let is_proof = matches!(message, Message::Seal(inquest_seal::Message::Conflict(_)));
        Some(message).filter(|_| from == witness || !is_proof)
    });
    let owner = trial.owner;
    trial.notaries().into_iter().for_each(|notary| trial.world.start(notary));
    trial.run(40_000);
    assert!(!trial.world.is_recording(owner), "it has gone on without confirmed writes");

    trial.world.meddler = Box::new(|_, _, message| Some(message));
    trial.recover();
    trial.assert_nothing_is_lost();
}

/// Thieves of the former keys could have made the proof that this node has.
#[test]
fn lost_writes_are_a_gap_if_only_one_node_has_kept_its_disk() {
    rebuild_beside_one_newer_disk(Trial::of_plain_node(43));
    rebuild_beside_one_newer_disk(Trial::of_plain_node(43).undeclared());
}

fn rebuild_beside_one_newer_disk(mut trial: Trial) {
    let (prover, notaries) = (trial.unconcerned_node(false), trial.notaries());
    trial.back_up_all();
    trial.confirm_writes();
    trial.run(5_000);
    for node in trial.world.nodes().filter(|&node| node != prover) {
        trial.world.act(Action::Stop(node, Stop::Restore));
    }
    trial.world.history.seals.clear();
    rotate(&mut trial, &notaries);
    trial.world.heal();
    trial.attend(40_000);
    assert!(trial.world.is_recording(trial.owner));
    trial.assert_losses_are_gaps(false);
}

/// Three nodes have kept their disks, and show the rollback.
#[test]
fn the_lost_writes_of_a_restored_node_without_a_seat_are_a_gap() {
    rebuild_beside_three_newer_disks(0);
}

/// Each has seen another lost seal.
#[test]
fn lost_writes_are_a_gap_if_the_nodes_with_newer_disks_stopped_in_turn() {
    rebuild_beside_three_newer_disks(1_500);
}

fn rebuild_beside_three_newer_disks(stagger_ms: u64) {
    let mut trial = Trial::of_plain_node(43).undeclared();
    let (notaries, witnesses) = (trial.notaries(), trial.witnesses());
    let is_restored = |node: &NodeId| {
        *node == trial.owner || notaries.contains(node) || witnesses[..COPIES].contains(node)
    };
    let provers: Vec<_> = trial.world.nodes().filter(|it| !is_restored(it)).take(3).collect();
    assert!(provers.len() > trial.world.cluster.rosters().duties().max_liars());
    trial.back_up_all();
    trial.confirm_writes();
    trial.run(5_000);
    for &node in &provers {
        trial.world.act(Action::Stop(node, Stop::Kill));
        trial.run(stagger_ms);
    }
    for node in trial.world.nodes().filter(|node| !provers.contains(node)) {
        trial.world.act(Action::Stop(node, Stop::Restore));
    }
    trial.world.history.seals.clear();
    rotate(&mut trial, &notaries);
    trial.world.heal();
    trial.attend(40_000);
    assert!(trial.world.is_recording(trial.owner));
    trial.assert_losses_are_gaps(false);
}

/// Each of the other nodes has a proof with another lost seal.
#[test]
fn they_get_their_writes_back_from_witnesses_that_stopped_in_turn() {
    let mut trial = Trial::choosing(41, |world| world.cluster.rosters().duties().notaries()[0]);
    let notaries = trial.notaries();
    trial.back_up_all();
    trial.confirm_writes();
    trial.run(5_000);
    for node in trial.world.nodes().filter(|node| !notaries.contains(node)) {
        trial.world.act(Action::Stop(node, Stop::Kill));
        trial.run(2_500);
    }
    trial.stop_notaries(Stop::Restore);
    rotate(&mut trial, &notaries);
    trial.world.heal();
    trial.attend(40_000);
    assert!(trial.world.is_recording(trial.owner), "it waits for an operator");
    trial.assert_nothing_is_lost();
}

/// The owner is the first of those that get new keys. Also gives one of its witnesses, which runs on.
fn rebuild(seed: u64, rotated: usize) -> (Trial, NodeId) {
    let mut trial = Trial::choosing(seed, |world| world.cluster.rosters().duties().notaries()[0]);
    let notaries = trial.notaries();
    let witness = trial.witnesses().into_iter().take(COPIES).find(|it| !notaries.contains(it));
    trial.back_up_all();
    trial.confirm_writes();
    trial.run(5_000);
    trial.stop_notaries(Stop::MarkedRestore);
    rotate(&mut trial, &notaries[..rotated]);
    (trial, witness.unwrap())
}

/// No seal is to be had, so the roster notes no heads.
fn rotate(trial: &mut Trial, nodes: &[NodeId]) {
    let owner = trial.owner;
    for &node in nodes {
        trial.owner = node;
        trial.rotate_key_offline();
    }
    trial.owner = owner;
    for notary in trial.notaries() {
        trial.world.host(notary).cluster = trial.world.cluster.clone();
    }
}
