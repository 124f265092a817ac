//! The past that is left of a log stays in reach.

use inquest_check::seal::LossKind;
use inquest_roster::{COPIES, NodeId, Time};
use inquest_seal::recovery::Orders;

use super::{Action, Stop, Trial};

/// Three writes, each with a sealed time after it. The second is alone in its block.
type Writes = [(String, Time); 3];

#[test]
fn a_block_that_every_copy_lacks_since_the_last_snapshot_costs_only_that_block() {
    for seed in 0..4 {
        let (mut trial, writes, number) = Trial::with_three_writes(seed);
        let keepers = Vec::from_iter(trial.witnesses().into_iter().chain([trial.owner]));
        keepers.iter().for_each(|&it| drop(trial.keep_blocks_at(it, |kept| kept != number)));
        if seed % 2 == 1 {
            trial.lose_copy_at(trial.owner);
        }
        trial.world.heal();
        trial.accept_loss();

        let now = trial.world.history.latest_seal().unwrap().horizon();
        assert_eq!(trial.shown(&writes, writes[0].1), ([true, false, false], true));
        assert_eq!(trial.shown(&writes, now), ([true, false, true], true));
        let row = trial.world.history.latest_seal().unwrap().row(trial.owner).unwrap();
        let holes = row.lost.iter().filter(|it| it.kind == LossKind::Blocks).map(|it| it.blocks);
        assert_eq!(Vec::from_iter(holes), [(number & (number + 1), number + 1)]);
        assert!(trial.has_whole_copies());
        trial.assert_nobody_lied();
    }
}

#[test]
fn a_node_on_an_empty_disk_keeps_its_past_beside_damage_to_its_last_sealed_block() {
    let (mut trial, writes, _) = Trial::with_three_writes(4);
    trial.world.act(Action::Stop(trial.owner, Stop::Wipe));
    trial.run(4_000);
    let sealed = trial.world.history.latest_seal().unwrap().row(trial.owner).unwrap().head.body;
    for keeper in trial.witnesses() {
        let (owner, host) = (trial.owner, trial.world.host(keeper));
        let copy = host.process.as_ref().unwrap().node.shelf.pages(owner).unwrap();
        assert!(host.disk.flip_in(&copy.block_of(&sealed).unwrap().pages[0].bytes));
        drop(copy);
        trial.world.act(Action::Stop(keeper, Stop::Kill));
    }
    trial.world.heal();
    trial.accept_loss();
    assert_eq!(trial.shown(&writes, writes[2].1), ([true; 3], true));
    trial.assert_nobody_lied();
}

#[test]
fn the_writes_of_an_accepted_hole_return_from_a_late_keeper() {
    let (mut trial, writes, number) = Trial::with_three_writes(5);
    let (late, owner) = (trial.plain_witness(), trial.owner);
    trial.world.act(Action::Stop(owner, Stop::Kill));
    trial.run(3_000);
    trial.accept_without(late, |trial, it| drop(trial.keep_blocks_at(it, |kept| kept != number)));
    let now = trial.world.history.latest_seal().unwrap().horizon();
    assert_eq!(trial.shown(&writes, now), ([true; 3], true));
}

/// The write would have been kept, had that keeper been running when the loss was accepted.
#[test]
fn a_late_keepers_writes_below_an_accepted_hole_return() {
    let (mut trial, writes, number) = Trial::with_three_writes(5);
    let (late, owner) = (trial.plain_witness(), trial.owner);
    trial.world.act(Action::Stop(owner, Stop::Kill));
    trial.run(3_000);
    trial.keep_blocks_at(late, |kept| kept < number - 1);
    trial.accept_without(late, |trial, it| drop(trial.keep_blocks_at(it, |kept| kept > number)));
    let now = trial.world.history.latest_seal().unwrap().horizon();
    assert_eq!(trial.shown(&writes, now).0, [true, false, true], "the write has not returned");
}

/// The late keeper's blocks lie below the drop, which the node had when it went on.
#[test]
fn a_late_keeper_brings_back_no_key_that_was_dropped_above_the_hole() {
    let (mut trial, writes, number) = Trial::with_three_writes(5);
    let (late, owner) = (trial.plain_witness(), trial.owner);
    trial.drop_write(writes[0].0.clone());
    trial.world.act(Action::Stop(owner, Stop::Kill));
    trial.run(3_000);
    trial.keep_blocks_at(late, |kept| kept <= number);
    trial
        .accept_without(late, |trial, it| drop(trial.keep_blocks_at(it, |kept| kept > number + 1)));
    let now = trial.world.history.latest_seal().unwrap().horizon();
    assert_eq!(trial.shown(&writes, now).0, [false, true, true]);
}

#[test]
fn a_lost_log_returns_from_a_late_keeper_although_it_had_an_accepted_hole() {
    let mut trial = Trial::of_plain_node(5);
    let (late, owner) = (trial.plain_witness(), trial.owner);
    (0..20).for_each(|_| _ = trial.confirm_writes());
    for keeper in trial.witnesses().into_iter().chain([owner]) {
        trial.keep_blocks_at(keeper, |number| number != 4);
    }
    trial.world.heal();
    trial.accept_loss();
    let writes = trial.three_writes(0);
    trial.world.act(Action::Stop(owner, Stop::Kill));
    trial.run(3_000);
    trial.accept_without(late, Trial::lose_copy_at);
    let now = trial.world.history.latest_seal().unwrap().horizon();
    assert_eq!(trial.shown(&writes, now), ([true; 3], true));
}

#[test]
fn the_word_for_a_hole_that_has_been_filled_covers_no_later_one() {
    let (mut trial, _, number) = Trial::with_three_writes(5);
    let (late, owner) = (trial.plain_witness(), trial.owner);
    trial.world.act(Action::Stop(owner, Stop::Kill));
    trial.run(3_000);
    trial.accept_without(late, |trial, it| drop(trial.keep_blocks_at(it, |kept| kept != number)));
    let sealed = trial.world.history.latest_seal().unwrap().row(owner).unwrap().head.body;
    trial.run(5_000);
    for node in trial.world.nodes() {
        let host = trial.world.host(node);
        let copy = host.process.as_ref().unwrap().node.shelf.pages(owner);
        if let Some(block) = copy.as_ref().and_then(|it| it.block_of(&sealed)) {
            assert!(host.disk.flip_in(&block.pages[0].bytes));
            assert!(copy.unwrap().block_of(&sealed).is_none());
        }
    }
    trial.run(40_000);
    trial.await_operator();
}

#[test]
fn a_part_of_a_lost_log_that_turns_up_is_reported_and_can_be_read() {
    let (mut trial, writes, _) = Trial::with_three_writes(6);
    let late = trial.plain_witness();
    trial.take_out(late, false);
    trial.confirm_writes();
    trial.accept_without(late, Trial::lose_copy_at);
    assert!(!trial.has_whole_copies());

    trial.world.recover(&Orders::default()).unwrap();
    trial.run(30_000);
    assert!(trial.has_whole_copies());
    trial.world.act(Action::Stop(late, Stop::Wipe));
    trial.recover();
    let now = trial.world.history.latest_seal().unwrap().horizon();
    assert_eq!(trial.shown(&writes, writes[1].1), ([true, true, false], false));
    assert_eq!(trial.shown(&writes, now), ([true; 3], true));
}

/// Block 63 has the only way to all before it.
#[test]
fn a_recovery_keeps_the_blocks_that_a_missing_one_hides() {
    let (mut trial, writes, _) = Trial::with_three_writes(10);
    let keepers = Vec::from_iter(trial.witnesses().into_iter().chain([trial.owner]));
    keepers.iter().for_each(|&it| drop(trial.keep_blocks_at(it, |number| number != 63)));
    trial.world.heal();
    trial.accept_loss();
    trial.world.recover(&Orders::default()).unwrap();
    trial.run(30_000);
    for keeper in keepers {
        trial.world.act(Action::Stop(keeper, Stop::Wipe));
        trial.recover();
    }
    assert_eq!(trial.shown(&writes, writes[0].1), ([true, false, false], false));
}

#[test]
fn the_blocks_that_a_missing_one_hides_outlast_their_disks() {
    let (mut trial, writes, _) = Trial::with_three_writes(10);
    let keepers = Vec::from_iter(trial.witnesses().into_iter().chain([trial.owner]));
    keepers.iter().for_each(|&it| drop(trial.keep_blocks_at(it, |number| number != 63)));
    trial.world.heal();
    trial.accept_loss();
    keepers.iter().for_each(|&keeper| trial.replace_disk(keeper));
    trial.world.recover(&Orders::default()).unwrap();
    trial.run(30_000);
    assert_eq!(trial.shown(&writes, writes[0].1), ([true, false, false], false));
}

#[test]
fn an_asker_finds_a_log_that_has_passed_far_down_its_line() {
    let mut trial = Trial::among(60, 7, |_| NodeId(10));
    let (owner, writes) = (trial.owner, trial.three_writes(0));
    let line = Vec::from_iter(trial.world.cluster.rosters().duties().witness_line(owner).take(9));
    line[COPIES..]
        .iter()
        .chain([&owner])
        .for_each(|&it| trial.world.act(Action::Stop(it, Stop::Kill)));
    for &witness in &line[..COPIES] {
        trial.world.act(Action::Stop(witness, Stop::Kill));
        trial.run(100_000);
    }
    assert_eq!(trial.shown(&writes, writes[2].1), ([true; 3], true));
}

impl Trial {
    fn three_writes(&mut self, more_ms: u64) -> Writes {
        [35_000, 3_000, 3_000].map(|pause_ms| {
            let text = self.write();
            self.await_confirmation();
            let time = self.world.history.confirmed.last().unwrap().1;
            self.run(pause_ms + more_ms);
            (text, time)
        })
    }

    /// Also gives the number of the second one's block. The log has no snapshot.
    fn with_three_writes(seed: u64) -> (Self, Writes, u64) {
        let mut trial = Self::of_plain_node(seed);
        let owner = trial.owner;
        trial.world.host(owner).snapshot_floor = None;
        trial.world.act(Action::Stop(owner, Stop::Kill));
        trial.recover();
        let writes = trial.three_writes(1_000 * seed);
        let store =
            trial.world.host(owner).process.as_ref().unwrap().node.shelf.pages(owner).unwrap();
        let block =
            inquest_log::Log::new(&store.head().unwrap().body, &store).block_by_time(writes[1].1);
        drop(store);
        (trial, writes, block.unwrap().number)
    }

    /// The other keepers suffer the `harm`, and the `late` one starts once the loss is accepted.
    fn accept_without(&mut self, late: NodeId, harm: impl Fn(&mut Self, NodeId)) {
        let owner = self.owner;
        let mut keepers = Vec::from_iter(self.witnesses().into_iter().chain([owner]));
        keepers.retain(|&node| node != late);
        self.world.act(Action::Stop(late, Stop::Kill));
        keepers.iter().for_each(|&node| harm(self, node));
        keepers.iter().for_each(|&node| self.world.start(node));
        self.tell_to_accept_loss(inquest_proto::FormerKeys::MayBeStolen);
        self.wait(|world| world.is_recording(owner));
        self.run(10_000);
        self.recover();
    }

    /// Which of the writes a `get` about that time shows, and whether it is complete.
    fn shown(&self, writes: &Writes, time: Time) -> ([bool; 3], bool) {
        let [get, _] = self.answers(time, &[]);
        assert!(get.missing.iter().all(|gap| !gap.retry), "{:?}", get.missing);
        let time_in =
            |text: &String| text.rsplit(' ').next().unwrap().trim_end_matches(')').to_owned();
        let has = |(text, _): &(String, Time)| format!("{:?}", get.tuples).contains(&time_in(text));
        (writes.each_ref().map(has), get.complete)
    }

    fn has_whole_copies(&self) -> bool {
        let status = &self.world.hosts[self.owner.index()].process.as_ref().unwrap().status;
        !status.awaits_lost_data && status.holders.len() >= COPIES
    }
}
