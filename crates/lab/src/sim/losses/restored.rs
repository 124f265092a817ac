//! What a node may take back from a spare after a restore of the fleet, and what it then admits.

use inquest_check::{Conflicts, LostSpan};
use inquest_log::Entry;
use inquest_net::Change;
use inquest_proto::Message;
use inquest_proto::copies::{CopyMessage, Fetch};
use inquest_roster::{NodeId, Standing, Time};
use inquest_rules::Tuple;
use inquest_seal::recovery::Orders;
use inquest_store::SignedBlock;

use super::Trial;
use crate::sim::plan::{Action, Stop};
use crate::sim::truth::sealed_records;
use crate::sim::world::World;

#[test]
fn restored_writes_are_marked_and_the_time_without_them_is_a_gap() {
    for (seed, stop) in [(7, None), (8, Some(Stop::Wipe))] {
        let mut trial = Trial::new(seed).with_backup_time();
        let owner = trial.owner;
        let before_fork = trial.sealed_until();
        let spare = trial.back_up_before_a_spare();
        let first_write = trial.world.now;
        let missing = trial.confirm_writes();
        trial.restore_all_but(spare);
        trial.wait(|world| world.is_recording(owner));
        stop.inspect(|&stop| trial.world.act(Action::Stop(owner, stop)));
        let still_missing = trial.world.now;
        trial.recover();
        trial.assert_nothing_is_lost();

        let spans = trial.admitted_spans(owner);
        let covers = |span: &LostSpan| span.from < first_write && still_missing <= span.until;
        assert!(spans.iter().any(covers), "{spans:?}");
        trial.assert_whole_before(before_fork);
        for text in &missing {
            let reasons = trial.reasons_for(text);
            assert!(
                matches!(&reasons[..], [it] if it.contains("restored; first given at")),
                "{reasons:?}"
            );
        }

        // The spare shows the same blocks to each later incarnation.
        trial.drop_write(missing[0].clone());
        for stop in [Stop::Kill, Stop::Wipe] {
            trial.world.act(Action::Stop(owner, stop));
            trial.world.act(Action::Stop(spare, Stop::Kill));
            trial.recover();
            trial.assert_nothing_is_lost();
            assert_eq!(trial.admitted_spans(owner), spans);
        }
    }
}

#[test]
fn writes_between_two_restores_win_over_those_of_the_newer_backup() {
    for seed in 7..10 {
        let (trial, _) = write_between_two_restores(seed, Trial::back_up_all);
        trial.assert_nothing_is_lost();
        assert_eq!(trial.conflicts().count, 0);
    }
}

/// Both histories began with a start from one backup. One restore under slow clocks leaves the same blocks,
/// and there the other history is the later one: see the next test.
#[test]
fn keys_that_two_starts_from_one_backup_have_written_are_listed_until_a_client_settles_them() {
    let (mut trial, keys) = write_between_two_restores(7, back_up_cold);
    let assert_listed = |trial: &Trial, keys: &[String]| {
        let listed = trial.conflicts().listed.into_iter().map(|it| (it.kept, it.other));
        let both = keys.iter().map(|text| (Some(trial.tuple(text)), None));
        assert_eq!(Vec::from_iter(listed), Vec::from_iter(both));
    };
    assert_listed(&trial, &keys);

    // The first changes nothing.
    trial.confirm(&keys[0]);
    trial.drop_write(keys[1].clone());
    trial.run(1_500);
    assert_listed(&trial, &keys[2..]);
    trial.restart_owner(Stop::Wipe);
    trial.run(30_000);
    assert_listed(&trial, &keys[2..]);
}

fn back_up_cold(trial: &mut Trial) {
    trial.world.nodes().for_each(|node| trial.world.act(Action::Stop(node, Stop::Kill)));
    trial.back_up_all();
    trial.run(60_000);
    trial.world.nodes().for_each(|node| trial.world.start(node));
    trial.wait(|world| world.nodes().all(|node| world.is_recording(node)));
}

fn write_between_two_restores(seed: u64, back_up: fn(&mut Trial)) -> (Trial, Vec<String>) {
    let mut trial = Trial::of_plain_node(seed);
    let keeper = trial.plain_witness();
    back_up(&mut trial);
    trial.run(2_000);
    let older = trial.confirm_writes();
    let newer = Vec::from_iter(trial.world.hosts.iter().map(|it| it.disk.backup()));
    trial.world.nodes().for_each(|node| trial.world.act(Action::Stop(node, Stop::Restore)));
    trial.run(1_000);
    trial.world.history.seals.clear();
    trial.world.nodes().for_each(|node| trial.world.start(node));
    trial.wait(|world| world.nodes().all(|node| world.is_recording(node)));
    older.iter().for_each(|text| trial.drop_write(text.clone()));
    trial.run(2_000);
    trial.world.hosts.iter_mut().zip(newer).for_each(|(host, disk)| host.backup = Some(disk));
    trial.restore_all_but(keeper);
    trial.recover();
    (trial, older)
}

#[test]
fn a_drop_under_slow_clocks_wins_over_a_branch_that_began_with_a_start() {
    let mut trial = Trial::of_plain_node(7);
    back_up_cold(&mut trial);
    let keeper = trial.take_on_a_spare();
    trial.run(30_000);
    let older = trial.confirm_writes();
    trial.world.act(Action::StepEveryClock(-3_600_000));
    trial.world.act(Action::Stop(keeper, Stop::Kill));
    let others = Vec::from_iter(trial.world.nodes().filter(|&node| node != keeper));
    others.iter().for_each(|&node| trial.world.act(Action::Stop(node, Stop::Restore)));
    trial.run(1_000);
    trial.world.history.seals.clear();
    others.iter().for_each(|&node| trial.world.start(node));
    let owner = trial.owner;
    trial.wait(|world| world.is_recording(owner));
    trial.drop_write(older[0].clone());
    trial.world.act(Action::StepEveryClock(0));
    trial.restart_owner(Stop::Kill);
    trial.recover();
    trial.assert_nothing_is_lost();
}

#[test]
fn a_spare_gives_back_writes_under_a_key_that_was_rotated_after_the_restore() {
    let mut trial = Trial::of_plain_node(7);
    let spare = trial.back_up_before_a_spare();
    trial.confirm_writes();
    trial.restore_all_but(spare);
    trial.rotate_key();
    trial.restart_owner(Stop::Kill);
    trial.recover();
    trial.assert_nothing_is_lost();
}

#[test]
fn a_late_spare_gives_back_the_writes_below_a_gap_in_its_copy() {
    let (mut trial, spare) = write_before_a_spare_misses_a_block();
    trial.restore_all_but(spare);
    let owner = trial.owner;
    trial.wait(|world| world.is_recording(owner));
    trial.recover();
    trial.assert_nothing_is_lost();
}

#[test]
fn a_recovery_goes_on_from_below_a_gap_in_the_only_copy() {
    let (mut trial, spare) = write_before_a_spare_misses_a_block();
    let &(_, written, _) = trial.world.history.confirmed.last().unwrap();
    for node in trial.world.nodes().filter(|&node| node != spare) {
        trial.world.act(Action::Stop(node, Stop::MarkedRestore));
    }
    trial.world.history.seals.clear();
    trial.recover();
    trial.assert_nothing_is_lost();
    assert!(trial.admitted_spans(trial.owner).iter().all(|span| span.from >= written));
}

fn write_before_a_spare_misses_a_block() -> (Trial, NodeId) {
    let mut trial = Trial::of_plain_node(7);
    let (owner, spare) = (trial.owner, trial.back_up_before_a_spare());
    trial.confirm_writes();
    let copy = |world: &World| world.hosts[spare.index()].process.as_ref()?.node.shelf.pages(owner);
    let missed = copy(&trial.world).unwrap().head().unwrap().body.blocks + 1;
    trial.world.meddler = Box::new(move |from, to, message| {
        let has_it = match &message {
            Message::Copy(CopyMessage::Offer(it)) => from == owner && it.head.blocks == missed + 1,
            Message::Copy(CopyMessage::Fetched(fetch, _)) => fetch.owner == owner,
            _ => false,
        };
        (to != spare || !has_it).then_some(message)
    });
    trial.wait(|world| copy(world).unwrap().whole_from() > missed);
    trial.world.meddler = Box::new(|_, _, message| Some(message));
    (trial, spare)
}

/// The notaries get the latest table from the one that kept its disk, and no copy reaches that row.
#[test]
fn a_key_rotation_after_the_backup_costs_no_write_from_before_it() {
    let mut trial = Trial::of_plain_node(7);
    let kept = trial.notaries().into_iter().find(|node| !trial.witnesses().contains(node));
    trial.confirm_writes();
    trial.run(2_000);
    trial.back_up_all();
    trial.run(5_000);
    trial.rotate_key();
    trial.restart_owner(Stop::Kill);
    for node in trial.world.nodes().filter(|&node| Some(node) != kept) {
        trial.world.act(Action::Stop(node, Stop::Restore));
    }
    trial.recover();
    trial.assert_nothing_is_lost();
}

/// Only that witness has the head that the era begins with.
#[test]
fn a_node_goes_on_once_a_keeper_that_withholds_its_log_is_quarantined() {
    let mut trial = Trial::of_plain_node(7);
    let (owner, liar) = (trial.owner, trial.plain_witness());
    trial.back_up_all();
    trial.confirm_writes();
    trial.serve_only(move |from, fetch, _| (from, fetch.owner) != (liar, owner));
    for node in trial.world.nodes().filter(|&node| node != liar) {
        trial.world.act(Action::Stop(node, Stop::Restore));
    }
    trial.world.heal();
    trial.attend(60_000);
    assert!(trial.world.host(owner).process.as_ref().unwrap().status.awaits_lost_data);

    trial.world.amend(|roster| roster.nodes[liar.index()].standing = Standing::Quarantined);
    trial.run(5_000);
    trial
        .world
        .recover(&Orders { restored: [owner].into(), accepts_lost_ends: true, ..Orders::default() })
        .unwrap();
    trial.recover();
    trial.confirm("link(r-5, 7)");
    trial.assert_losses_are_gaps(false);
    assert!(!trial.world.needs_recovery());
}

/// They follow the second history, and see no conflict.
#[test]
fn nodes_that_were_away_since_the_backup_vouch_for_no_restored_log() {
    for (is_cut_off, delay_ms) in [(false, 100), (false, 10_000), (true, 10_000)] {
        let mut trial = Trial::of_plain_node(7);
        let mut away = trial.notaries();
        away.retain(|&node| node != trial.bystander());
        away.truncate(2);
        match is_cut_off {
            true => trial.world.act(Action::Cut { side: away.clone(), one_way: false }),
            false => away.iter().for_each(|&it| trial.world.act(Action::Stop(it, Stop::Kill))),
        }
        trial.run(1_000);
        trial.back_up_all();
        trial.confirm_writes();
        for node in trial.world.nodes().filter(|node| !away.contains(node)) {
            trial.world.act(Action::Stop(node, Stop::Restore));
        }
        trial.world.heal();
        trial.run(delay_ms);
        trial.world.recover(&trial.orders()).unwrap();
        trial.recover();
        trial.assert_losses_are_gaps(false);
    }
}

/// The surviving disks are as they would be if the whole fleet had stopped with them.
#[test]
fn writes_whose_seals_every_surviving_disk_missed_are_a_gap() {
    restore_beside_disks_that_stopped_early(false);
}

#[test]
fn writes_whose_seals_every_surviving_disk_missed_are_a_gap_if_the_operator_says_so() {
    restore_beside_disks_that_stopped_early(true);
}

fn restore_beside_disks_that_stopped_early(is_declared: bool) {
    let mut trial = Trial::of_plain_node(7);
    let (owner, notaries) = (trial.owner, trial.notaries());
    let (restored, kept): (Vec<_>, Vec<_>) =
        trial.world.nodes().partition(|node| *node == owner || notaries.contains(node));
    trial.back_up_all();
    trial.confirm_writes();
    kept.into_iter().for_each(|node| trial.world.act(Action::Stop(node, Stop::Kill)));
    trial.run(10_000);
    trial.confirm("link(r-5, 7)");
    restored.into_iter().for_each(|node| trial.world.act(Action::Stop(node, Stop::Restore)));
    trial.world.heal();
    trial.run(6_000);
    let stopped = is_declared.then_some(trial.world.now);
    trial.world.recover(&Orders { stopped, ..trial.orders() }).unwrap();
    trial.recover();
    trial.assert_losses_are_gaps(false);
}

/// The loss logs every input again, which must not count as a later write.
#[test]
fn a_spare_gives_back_writes_after_another_loss_was_accepted() {
    let mut trial = Trial::of_plain_node(7);
    let [old, restored, overwritten, kept] =
        ["link(r-5, 7)", "link(r-5, 9)", "link(r-6, 7)", "link(r-6, 9)"];
    trial.confirm(old);
    let spare = trial.back_up_before_a_spare();
    trial.confirm(restored);
    trial.confirm(overwritten);
    trial.restore_all_but(spare);
    trial.confirm(kept);
    trial.withhold_the_notaries_word();
    for node in [trial.plain_witness(), trial.owner] {
        trial.world.act(Action::Stop(node, Stop::Kill));
    }
    trial.world.start(trial.owner);
    trial.accept_loss();
    assert_eq!([overwritten, restored].map(|it| trial.reasons_for(it).len()), [0, 1]);
}

/// The spare hides where the two logs parted. The later write repeats a value, so it changes nothing.
#[test]
fn a_branch_without_its_start_overturns_no_later_write() {
    let mut trial = Trial::new(9);
    let owner = trial.owner;
    let [kept, overwritten, restored] = ["link(r-5, 7)", "link(r-5, 9)", "link(r-6, 9)"];
    trial.confirm(kept);
    let spare = trial.back_up_before_a_spare();
    trial.confirm_writes();
    let hidden_until = trial.world.now;
    trial.confirm(overwritten);
    trial.confirm(restored);
    trial.restore_all_but(spare);
    trial.confirm(kept);
    trial.serve_only(move |from, fetch, block| {
        (from, fetch.owner) != (spare, owner) || block.head().closed >= hidden_until
    });
    trial.recover();
    assert_eq!([overwritten, restored].map(|it| trial.reasons_for(it).len()), [0, 1]);
}

/// Until a wiped node has its older history again, it cannot tell where a branch left its log.
#[test]
fn a_branch_that_is_shown_to_a_wiped_node_makes_no_gap_of_its_earlier_past() {
    let mut trial = Trial::new(10).with_backup_time();
    let (owner, before_fork) = (trial.owner, trial.sealed_until());
    let spare = trial.back_up_before_a_spare();
    trial.confirm_writes();
    // The branch stays longer than the log, so it is known to be abandoned.
    trial.churn(1_500);
    trial.restore_all_but(spare);
    // A wiped node starts from a snapshot, and there is now one after the fork.
    trial.churn(200);
    trial.run(5_000);
    trial.serve_only(move |_, fetch, block| {
        fetch.owner != owner || fetch.recovering && block.number() > 2
    });
    trial.world.act(Action::Stop(owner, Stop::Wipe));
    trial.recover();
    let copy = trial.world.host(owner).process.as_ref().unwrap().node.shelf.pages(owner).unwrap();
    assert!(copy.whole_from() > 0);

    trial.serve_only(|_, _, _| true);
    trial.run(60_000);
    trial.assert_nothing_is_lost();
    trial.assert_whole_before(before_fork);
}

impl Trial {
    pub(super) fn sealed_until(&self) -> Time {
        self.world.history.latest_seal().unwrap().row(self.owner).unwrap().head.body.closed
    }

    fn conflicts(&self) -> Conflicts {
        self.world.hosts[self.owner.index()].process.as_ref().unwrap().status.conflicts.clone()
    }

    pub(super) fn tuple(&self, text: &str) -> Tuple {
        let cluster = &self.world.cluster;
        cluster.latest_program().parse_tuple(text, cluster.roster()).unwrap()
    }

    #[track_caller]
    pub(super) fn confirm(&mut self, text: &str) {
        let change = Change { tuple: self.tuple(text), present: true };
        self.world.host(self.owner).application.write(vec![change], true);
        self.world.wake_application(self.owner);
        self.await_confirmation();
    }

    /// Adds about that many blocks to the log.
    pub(super) fn churn(&mut self, writes: usize) {
        for number in 1..=writes {
            self.give("evict(churn, t)", number % 2 == 0);
            self.run(45);
        }
    }

    /// Of each record of the tuple in the owner's sealed log.
    pub(super) fn reasons_for(&self, text: &str) -> Vec<String> {
        let (tuple, seal) = (self.tuple(text), self.world.history.latest_seal().unwrap());
        let records = sealed_records(&self.world, seal, self.owner).into_iter();
        let reasons = records.filter_map(|record| match record.entry {
            Entry::Event { event, note } if event.tuple == tuple => {
                Some(note.map(|it| it.why).unwrap_or_default())
            }
            _ => None,
        });
        reasons.collect()
    }

    /// Keepers hold back every other block from what is fetched of them.
    fn serve_only(
        &mut self,
        is_served: impl Fn(NodeId, &Fetch, &SignedBlock) -> bool + Send + Sync + 'static,
    ) {
        self.world.meddler = Box::new(move |from, _, mut message| {
            if let Message::Copy(CopyMessage::Fetched(fetch, blocks)) = &mut message {
                blocks.retain(|block| is_served(from, fetch, block));
            }
            Some(message)
        });
    }
}
