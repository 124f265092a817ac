//! A quarantined node that returns on an empty disk, while restored notaries lack its last row.

use inquest_roster::{NotedHead, Standing};
use inquest_store::Shelf;

use super::Trial;
use crate::sim::plan::{Action, Stop};

/// What shows how far the log was sealed.
#[derive(Clone, Copy, PartialEq)]
enum Proof {
    /// The quarantine was signed offline, and the witness has saved the last row.
    Row,
    Note,
    Nothing,
}

#[test]
fn it_gets_back_the_row_that_a_witness_has_saved() {
    let mut trial = readmit(Proof::Row);
    trial.recover();
    trial.confirm_writes();
    trial.assert_nothing_is_lost();
}

/// The witness has later blocks, and nothing shows whether those were sealed.
#[test]
fn it_gets_back_the_noted_head_and_leaves_the_rest_to_an_operator() {
    let mut trial = readmit(Proof::Note);
    trial.run(40_000);
    assert!(!trial.world.is_recording(trial.owner));
    trial.recover();
    trial.assert_nothing_is_lost();
}

#[test]
fn without_either_it_gives_up_nothing_by_itself() {
    let mut trial = readmit(Proof::Nothing);
    trial.run(40_000);
    assert!(!trial.world.is_recording(trial.owner));
    trial.recover();
    trial.assert_losses_are_gaps(false);
    trial.trust_the_tail();
    trial.assert_nothing_is_lost();
}

#[test]
fn it_waits_for_the_noted_head_even_if_no_keeper_shows_it() {
    let mut trial = readmit_beside(Proof::Note, Stop::Restore).undeclared();
    trial.run(40_000);
    assert!(!trial.world.is_recording(trial.owner));
    trial.accept_loss();
}

/// The quarantine was signed offline, and the restored row does not name the keeper.
#[test]
fn a_late_keeper_gives_back_its_writes_after_it_has_gone_on() {
    go_on_before_a_keeper(true).assert_nothing_is_lost();
}

/// A thief of that key and a lying keeper could show the same blocks.
#[test]
fn a_late_keeper_that_missed_the_quarantine_gives_back_its_writes_once_the_operator_trusts_them() {
    let mut trial = go_on_before_a_keeper(false);
    trial.assert_losses_are_gaps(false);
    trial.trust_the_tail();
    trial.assert_nothing_is_lost();
}

fn go_on_before_a_keeper(has_last_row: bool) -> Trial {
    let mut trial = Trial::of_plain_node(24);
    let owner = trial.owner;
    trial.replace_the_witnesses();
    trial.confirm_writes();
    let late = trial.witnesses().into_iter().find(|it| !trial.notaries().contains(it)).unwrap();
    if !has_last_row {
        trial.world.act(Action::Stop(late, Stop::Kill));
    }
    trial.world.amend(|it| it.nodes[owner.index()].standing = Standing::Quarantined);
    trial.run(12_000);
    trial.rotate_key_offline();
    trial.world.act(Action::Stop(owner, Stop::Kill));
    trial.restore_all_but(late);
    trial.wait(|world| world.is_recording(owner));
    trial.recover();
    trial
}

#[test]
fn its_saved_row_comes_back_if_it_never_runs_again() {
    give_up(Proof::Row, Standing::Retired);
    give_up(Proof::Row, Standing::Quarantined);
}

#[test]
fn its_noted_head_comes_back_if_it_never_runs_again() {
    give_up(Proof::Note, Standing::Retired);
}

/// The owner stays down, and is taken out again after the restore.
fn give_up(proof: Proof, standing: Standing) {
    let mut trial = restore_after_readmission(proof, Stop::Kill);
    let owner = trial.owner;
    trial.world.nodes().filter(|&node| node != owner).for_each(|node| trial.world.start(node));
    trial.run(15_000);
    trial.world.amend(|it| it.nodes[owner.index()].standing = standing);
    trial.attend(40_000);
    trial.assert_nothing_is_lost();
}

fn readmit(proof: Proof) -> Trial {
    readmit_beside(proof, Stop::Kill)
}

/// All start with the roster that has let the owner back in.
fn readmit_beside(proof: Proof, its_stop: Stop) -> Trial {
    let mut trial = restore_after_readmission(proof, its_stop);
    trial.world.heal();
    trial
}

/// One witness meets `its_stop`, and the others are restored. None is started.
fn restore_after_readmission(proof: Proof, its_stop: Stop) -> Trial {
    let mut trial = Trial::of_plain_node(25);
    let (owner, witness) = (trial.owner, trial.plain_witness());
    trial.back_up_all();
    trial.confirm_writes();
    let head = trial.sealed_head();
    trial.run(4_000);
    let note = (owner, head.body.closed, Some(NotedHead::of(&head)));
    let ends = Vec::from_iter((proof == Proof::Note).then_some(note));
    trial.world.amend_noting(ends, |it| it.nodes[owner.index()].standing = Standing::Quarantined);
    trial.run(12_000);
    trial.world.act(Action::Stop(owner, Stop::Wipe));
    trial.rotate_key_offline();
    trial.run(5_000);
    for node in trial.world.nodes().filter(|&node| node != owner) {
        let stop = if node == witness { its_stop } else { Stop::Restore };
        trial.world.act(Action::Stop(node, stop));
    }
    if proof != Proof::Row {
        let shelf = Shelf::open(&trial.world.host(witness).disk.folder()).unwrap();
        shelf.pages(owner).unwrap().keep_last_row(&[]).unwrap();
    }
    trial.world.history.seals.clear();
    trial
}
