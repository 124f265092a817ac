//! What askers make of a recovery without the owner's word, as when that is down.

use inquest_check::Answer;
use inquest_roster::{COPIES, NodeId, Standing, Time};

use super::{Fault, Trial};
use crate::sim::plan::{Action, Stop};

/// Its log has other blocks with the lost times, and no witness has the old ones.
#[test]
fn writes_that_it_lost_while_clocks_were_behind_are_a_gap() {
    // It stops before the restored notaries have passed the lost seal, or after.
    restore_with_clocks_behind(30, 60_000, true);
    restore_with_clocks_behind(31, 0, true);
}

/// It takes none of their seals, which are earlier than its last.
#[test]
fn a_node_without_a_seat_shows_its_later_seal_to_notaries_with_clocks_behind() {
    restore_with_clocks_behind(30, 60_000, false);
}

/// Its row then looks like that of a node that has restarted since the backup, and lost nothing.
#[test]
fn writes_that_were_lost_while_clocks_were_behind_stay_a_gap_as_their_node_returns() {
    let (mut trial, written) = restore_with_clocks_behind(31, 0, true);
    trial.world.heal();
    for _ in 0..30 {
        trial.run(1_000);
        assert!(!trial.held_at(written).complete, "confirmed writes are denied");
    }
    assert!(trial.world.is_recording(trial.owner));
}

/// The node that keeps its disk `is_notary` or not, and starts once the owner has stopped. Also gives a
/// time at which the lost writes stood.
fn restore_with_clocks_behind(seed: u64, ahead_ms: u64, is_notary: bool) -> (Trial, Time) {
    let mut trial = Trial::of_plain_node(seed).undeclared().with_backup_time();
    let (owner, prover) = (trial.owner, trial.unconcerned_node(is_notary));
    trial.run(10_000);
    let earlier = trial.world.now.minus_ms(8_000);
    trial.back_up_all();
    trial.confirm_writes();
    trial.run(10_000);
    let written = trial.world.now.minus_ms(3_000);
    trial.run(ahead_ms);
    trial.world.act(Action::StepEveryClock(-3_600_000));
    trial.restore_all_but(prover);
    trial.run(15_000);
    assert!(trial.sealed_until() > written);
    trial.world.act(Action::Stop(owner, Stop::Kill));
    trial.world.start(prover);
    trial.attend(20_000);
    assert!(trial.world.cluster.rosters().era().is_some(), "seed {seed}: nobody has noticed");

    let answer = trial.held_at(written);
    assert!(!answer.complete, "seed {seed}: no gap");
    assert!(trial.is_lasting_gap(&answer), "{:?}", answer.missing);
    assert!(trial.held_at(earlier).is_clean());
    (trial, written)
}

/// A node that has just died holds the horizon back, while rows and confirmations go on.
#[test]
fn writes_between_the_horizon_and_the_time_of_the_lost_seal_are_a_gap() {
    lose_a_write_beyond_the_horizon(Trial::of_plain_node(37));
    lose_a_write_beyond_the_horizon(Trial::of_plain_node(37).undeclared());
}

fn lose_a_write_beyond_the_horizon(mut trial: Trial) {
    let (owner, prover) = (trial.owner, trial.unconcerned_node(false));
    let dead = trial.unconcerned_node(true);
    trial.world.act(Action::Stop(dead, Stop::Kill));
    trial.run(1_000);
    trial.back_up_all();
    let backed_up = trial.world.now;
    trial.write();
    trial.await_confirmation();
    let written = trial.world.history.confirmed.last().unwrap().1;
    trial.world.run_until(backed_up.plus_ms(2_000));
    let sealing = trial.world.host(prover).process.as_ref().unwrap().sealing.clone();
    trial.restore_all_but(prover);
    trial.recover();
    let lost = &sealing.seen.as_ref().unwrap().header;
    assert!(lost.horizon < backed_up && written <= lost.time, "{lost:?} {backed_up} {written}");

    assert!(!trial.held_at(written).complete, "a confirmed write is denied");
    assert!(trial.admitted_spans(owner).iter().any(|it| it.from < written && written <= it.until));
}

/// It resumes its link, so its first block is dated before the outage.
#[test]
fn the_lost_writes_of_a_restored_node_with_a_peer_are_a_gap() {
    let mut trial = Trial::of_plain_node(39);
    let (owner, peer, late) = (trial.owner, trial.bystander(), trial.unconcerned_node(false));
    for (node, to) in [(owner, peer), (peer, owner)] {
        for tuple in [format!("link(r-{}, 1)", to.0), format!("originate(10.{}.0.0/16)", node.0)] {
            trial.world.act(Action::Write { node, tuple, present: true });
        }
    }
    trial.run(5_000);
    trial.back_up_all();
    trial.confirm_writes();
    trial.restore_all_but(late);
    trial.recover();
    trial.assert_losses_are_gaps(false);
}

#[test]
fn notaries_on_a_backup_of_the_last_seconds_admit_no_loss() {
    let mut trial = Trial::of_plain_node(38);
    trial.declares_the_stop = true;
    trial.run(10_000);
    trial.back_up_all();
    trial.run(2_000);
    trial.stop_notaries(Stop::MarkedRestore);
    trial.recover();
    trial.run(10_000);
    trial.assert_no_gaps();
}

/// It has restarted since the backup, and comes back once its witnesses have given its row back.
#[test]
fn a_node_whose_log_is_whole_admits_no_loss_if_it_returns_late() {
    let mut trial = Trial::of_plain_node(32);
    trial.declares_the_stop = true;
    let owner = trial.owner;
    trial.run(10_000);
    trial.back_up_all();
    trial.run(4_000);
    trial.world.act(Action::Stop(owner, Stop::Kill));
    trial.recover();
    trial.confirm_writes();
    trial.run(8_000);
    trial.world.act(Action::Stop(owner, Stop::Kill));
    trial.stop_notaries(Stop::MarkedRestore);
    trial.start_all_but_the_owner();
    trial.recover();
    trial.run(10_000);
    trial.assert_nothing_is_lost();
    assert_eq!(trial.admitted_spans(owner), [].into(), "a false loss");
}

/// It has restarted since the backup, and its witnesses give its row back.
#[test]
fn a_log_that_is_whole_has_no_such_gap() {
    for (seed, is_retired, step_ms) in [(32, false, 0), (33, true, 0), (34, false, -3_600_000)] {
        let mut trial = Trial::of_plain_node(seed);
        let owner = trial.owner;
        let late = trial.witnesses().into_iter().find(|it| !trial.notaries().contains(it));
        trial.back_up_all();
        trial.run(4_000);
        trial.world.act(Action::Stop(owner, Stop::Kill));
        trial.recover();
        trial.confirm_writes();
        trial.run(4_000);
        let written = trial.world.now.minus_ms(3_000);
        match is_retired {
            true => trial.retire_owner(),
            false => trial.world.act(Action::Stop(owner, Stop::Kill)),
        }
        trial.world.act(Action::StepEveryClock(step_ms));
        trial.world.act(Action::Stop(late.unwrap(), Stop::Kill));
        trial.stop_notaries(Stop::MarkedRestore);
        trial.notaries().into_iter().for_each(|notary| trial.world.start(notary));
        trial.run(8_000);
        trial.start_all_but_the_owner();
        let answer = trial.held_at(written);
        assert!(answer.is_clean() && !answer.tuples.is_empty(), "{seed}: {:?}", answer.missing);
    }
}

#[test]
fn the_row_of_a_node_that_was_rotated_while_down_returns() {
    let (trial, written) = rotate_restore_and_retire(8_000, Trial::rotate_key_offline);
    trial.assert_nothing_is_lost();
    let answers = trial.answers(written, &trial.published_by_others());
    assert!(answers.iter().all(|it| !it.complete || !it.tuples.is_empty()));
}

#[test]
fn the_head_that_a_rotation_has_noted_returns_if_no_keeper_saw_the_new_key_sealed() {
    rotate_restore_and_retire(0, Trial::rotate_key).0.assert_nothing_is_lost();
}

/// A thief of the former key and a lying witness could show the same blocks.
#[test]
fn a_tail_from_before_an_offline_rotation_is_a_gap_until_the_operator_trusts_it() {
    let (mut trial, written) = rotate_restore_and_retire(0, Trial::rotate_key_offline);
    let answers = trial.answers(written, &trial.published_by_others());
    assert!(answers.iter().all(|it| !it.complete || !it.tuples.is_empty()));
    trial.trust_the_tail();
    trial.assert_nothing_is_lost();
}

#[test]
fn the_row_at_a_rotation_does_not_end_a_log_that_went_on() {
    for is_retired_first in [false, true] {
        let mut trial = Trial::of_plain_node(36);
        let owner = trial.owner;
        trial.back_up_all();
        trial.rotate_while_down(8_000, Trial::rotate_key);
        trial.recover();
        trial.confirm_writes();
        trial.run(4_000);
        match is_retired_first {
            true => trial.retire_owner(),
            false => trial.world.act(Action::Stop(owner, Stop::Wipe)),
        }
        trial.restore_and_retire();
        trial.assert_nothing_is_lost();
    }
}

/// The notaries are restored `sealing_ms` after the rotation.
fn rotate_restore_and_retire(sealing_ms: u64, rotate: Fault) -> (Trial, Time) {
    let mut trial = Trial::of_plain_node(35);
    trial.back_up_all();
    let written = trial.rotate_while_down(sealing_ms, rotate);
    trial.restore_and_retire();
    (trial, written)
}

impl Trial {
    /// Gives a time at which the owner had the writes that it confirms first.
    fn rotate_while_down(&mut self, sealing_ms: u64, rotate: Fault) -> Time {
        self.confirm_writes();
        self.run(4_000);
        let written = self.world.now.minus_ms(3_000);
        self.world.act(Action::Stop(self.owner, Stop::Wipe));
        rotate(self);
        self.run(sealing_ms);
        written
    }

    fn restore_and_retire(&mut self) {
        let owner = self.owner;
        self.stop_notaries(Stop::Restore);
        self.start_all_but_the_owner();
        self.world.amend(|it| it.nodes[owner.index()].standing = Standing::Retired);
        self.attend(50_000);
    }

    /// No keeper of the owner's log.
    pub(super) fn unconcerned_node(&self, is_notary: bool) -> NodeId {
        let duties = self.world.cluster.rosters().duties();
        let mut others = duties.witness_line(self.owner).skip(2 * COPIES);
        others.find(|&it| duties.is_notary(it) == is_notary).unwrap()
    }

    /// What the owner held at a time, for an asker that has only the roster and a seal.
    fn held_at(&self, time: Time) -> Answer {
        let [get, _] = self.answers(time, &[]);
        get
    }
}
