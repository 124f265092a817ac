//! A node that starts while one of its witnesses says nothing.

use inquest_proto::Message;
use inquest_proto::copies::CopyMessage;
use inquest_roster::NodeId;

use super::{Action, Stop, Trial, World};

const RESTART_MS: u64 = 3_000;
const SEAL_MS: u64 = 1_000;

#[test]
fn a_node_restarts_beside_a_silent_witness() {
    for (seed, stop) in [(50, Stop::Kill), (51, Stop::PowerLoss), (52, Stop::Terminate)] {
        let mut trial = Trial::new(seed);
        trial.confirm_writes();
        trial.restart_beside_a_silent_witness(stop, RESTART_MS);
        trial.assert_no_gaps();
    }
}

#[test]
fn a_node_restarts_beside_a_silent_witness_after_every_notary_has_restarted() {
    let mut trial = Trial::of_plain_node(53);
    for notary in trial.notaries() {
        trial.world.act(Action::Stop(notary, Stop::Terminate));
        trial.world.start(notary);
        trial.wait(|world| world.is_recording(notary));
    }
    trial.confirm_writes();
    trial.restart_beside_a_silent_witness(Stop::Kill, RESTART_MS);
}

#[test]
fn a_node_that_was_killed_as_it_came_up_restarts_beside_a_silent_witness() {
    for (seed, stop) in [(59, Stop::Kill), (60, Stop::Wipe)] {
        let mut trial = Trial::of_plain_node(seed);
        trial.confirm_writes();
        (0..3).for_each(|_| trial.restart_until_its_first_block_is_sealed());
        trial.restart_beside_a_silent_witness(stop, RESTART_MS + SEAL_MS);
    }
}

#[test]
fn a_node_on_an_old_disk_catches_up_beside_a_silent_witness() {
    let mut trial = Trial::of_plain_node(54);
    trial.back_up_all();
    trial.confirm_writes();
    trial.restart_beside_a_silent_witness(Stop::Restore, RESTART_MS + SEAL_MS);
}

#[test]
fn a_node_on_an_empty_disk_catches_up_beside_a_silent_witness() {
    let mut trial = Trial::of_plain_node(57);
    trial.confirm_writes();
    trial.restart_beside_a_silent_witness(Stop::Wipe, RESTART_MS + SEAL_MS);
}

/// Its deposit is under the former key, so a thief could have signed it.
#[test]
#[should_panic(expected = "it waits for the silent witness")]
fn known_issue_a_node_with_an_empty_disk_and_a_new_key_starts_beside_a_silent_witness() {
    let mut trial = Trial::of_plain_node(57);
    let owner = trial.owner;
    trial.confirm_writes();
    trial.stop_with_a_witness(Stop::Wipe);
    trial.world.act(Action::Stop(owner, Stop::Wipe));
    trial.rotate_key();
    trial.world.start(owner);
    let records = trial.world.run_while_waiting(20_000, |world| world.is_recording(owner));
    assert!(records, "it waits for the silent witness");
}

#[test]
fn a_silent_node_that_is_no_witness_hardly_slows_a_restart() {
    let mut trial = Trial::of_plain_node(57);
    let (owner, cluster) = (trial.owner, trial.world.cluster.clone());
    let restart = |trial: &mut Trial| {
        trial.confirm_writes();
        trial.run(5_000);
        trial.world.act(Action::Stop(owner, Stop::Kill));
        trial.run(4_000);
        trial.world.start(owner);
        let began = trial.world.now;
        trial.wait(|world| world.is_recording(owner));
        trial.world.now.ms_since(began)
    };
    let (usual_ms, duties) = (restart(&mut trial), cluster.rosters().duties());
    let mut spares = duties.witness_line(owner).take(12).skip(6);
    let silent = spares.find(|&it| !duties.is_notary(it) && it != trial.bystander()).unwrap();
    trial.world.act(Action::Stop(silent, Stop::Kill));
    let took_ms = restart(&mut trial);
    assert!(took_ms < usual_ms + 200, "{took_ms} ms, and usually {usual_ms}");
}

/// The other two witnesses give back its milestone, and show none of its last blocks.
#[test]
fn a_node_on_an_empty_disk_waits_for_the_only_witness_that_shows_its_writes() {
    let mut trial = Trial::of_plain_node(58);
    let owner = trial.owner;
    trial.confirm_writes();
    trial.world.meddler = Box::new(|_, _, message| match message {
        Message::Copy(CopyMessage::Fetched(fetch, _)) => {
            Some(Message::Copy(CopyMessage::Fetched(fetch, Vec::new())))
        }
        other => Some(other),
    });
    trial.stop_with_a_witness(Stop::Wipe);
    assert!(!trial.world.run_while_waiting(20_000, |world| world.is_recording(owner)));
}

#[test]
fn a_milestone_that_its_node_did_not_sign_excuses_no_witness() {
    let mut trial = Trial::of_plain_node(57);
    let owner = trial.owner;
    trial.confirm_writes();
    trial.world.meddler = Box::new(|_, _, mut message| {
        if let Message::Seal(inquest_seal::Message::Deposit(deposit)) = &mut message {
            deposit.signature.0[0][0] ^= 1;
        }
        Some(message)
    });
    trial.stop_with_a_witness(Stop::Wipe);
    assert!(!trial.world.run_while_waiting(20_000, |world| world.is_recording(owner)));
}

/// The restored notaries seal for a long time before the node starts. Those that kept their disks were
/// paused, so they still have the node's last milestone in mind, and know of nothing later.
#[test]
fn a_node_waits_for_a_silent_witness_if_a_quorum_may_have_forgotten_its_writes() {
    for clock_step_ms in [0, -3_600_000] {
        let mut trial = Trial::of_plain_node(55).undeclared();
        let (owner, late) = (trial.owner, trial.plain_witness());
        let mut asleep = trial.notaries();
        asleep.retain(|node| !trial.witnesses().contains(node) && *node != trial.bystander());
        asleep.truncate(2);
        trial.run(5_000);
        trial.world.act(Action::Cut { side: asleep.clone(), one_way: false });
        trial.back_up_all();
        trial.confirm_writes();
        trial.world.act(Action::Stop(late, Stop::PowerLoss));
        let restored = trial.world.nodes().filter(|it| *it != late && !asleep.contains(it));
        let restored: Vec<_> = restored.collect();
        restored.iter().for_each(|&node| trial.world.act(Action::Stop(node, Stop::Restore)));
        trial.world.history.seals.clear();
        trial.world.act(Action::StepEveryClock(clock_step_ms));
        trial.world.act(Action::Mend);
        restored.iter().filter(|&&it| it != owner).for_each(|&node| trial.world.start(node));
        trial.run(30_000);
        assert!(trial.world.history.seals.len() > 10);
        trial.world.start(owner);
        assert!(!trial.world.run_while_waiting(30_000, |world| world.is_recording(owner)));
        trial.recover();
        trial.assert_nothing_is_lost();
    }
}

/// Four of seven notaries must answer, since a quorum leaves out two and one may lie.
#[test]
fn too_few_notaries_excuse_no_witness() {
    let mut trial = Trial::of_plain_node(56);
    let (owner, speakers) = (trial.owner, trial.notaries()[..3].to_vec());
    trial.confirm_writes();
    trial.world.meddler = Box::new(move |from, _, message| {
        (!is_answer(&message) || speakers.contains(&from)).then_some(message)
    });
    trial.stop_with_a_witness(Stop::Kill);
    assert!(!trial.world.run_while_waiting(20_000, |world| world.is_recording(owner)));
}

impl Trial {
    /// A starting node then waits for every witness, as after a cold start.
    pub(super) fn withhold_the_notaries_word(&mut self) {
        self.world.meddler = Box::new(|_, _, message| (!is_answer(&message)).then_some(message));
    }

    fn restart_beside_a_silent_witness(&mut self, stop: Stop, limit_ms: u64) {
        let (owner, silent) = (self.owner, self.stop_with_a_witness(stop));
        let began = self.world.now;
        self.wait(|world| world.is_recording(owner));
        let took_ms = self.world.now.ms_since(began);
        assert!(took_ms <= limit_ms, "{took_ms} ms");
        self.confirm_writes();
        self.world.start(silent);
        self.recover();
        self.assert_nothing_is_lost();
    }

    /// The owner does not hear of that seal.
    fn restart_until_its_first_block_is_sealed(&mut self) {
        let owner = self.owner;
        let sealed = |world: &World| {
            world.history.latest_seal().unwrap().seal().table.row(owner).unwrap().head.incarnation
        };
        let before = sealed(&self.world);
        self.world.act(Action::Stop(owner, Stop::Kill));
        let meddler = Box::new(move |_, _, message| match &message {
            Message::Seal(inquest_seal::Message::Row(it)) if it.node == owner => {
                it.row.iter().all(|row| row.head.incarnation == before).then_some(message)
            }
            _ => Some(message),
        });
        let usual = std::mem::replace(&mut self.world.meddler, meddler);
        self.world.start(owner);
        self.wait(|world| sealed(world) != before);
        assert!(!self.world.is_recording(owner));
        self.world.meddler = usual;
    }

    /// Only the owner starts again.
    fn stop_with_a_witness(&mut self, stop: Stop) -> NodeId {
        let leader = self.world.history.latest_seal().unwrap().seal().header.leader;
        let is_spared = |node| node == leader || node == self.bystander();
        let silent = self.witnesses().into_iter().find(|&node| !is_spared(node)).unwrap();
        self.world.act(Action::Stop(silent, Stop::Kill));
        self.world.act(Action::Stop(self.owner, stop));
        self.world.start(self.owner);
        silent
    }
}

fn is_answer(message: &Message) -> bool {
    matches!(message, Message::Seal(inquest_seal::Message::Longest { .. }))
}
