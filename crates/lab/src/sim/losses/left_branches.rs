//! A branch that a recovery has left is kept like the log itself.

use inquest_log::{Head, Log};
use inquest_proto::Message;
use inquest_proto::copies::{CopyMessage, Wholeness};
use inquest_roster::{COPIES, NodeId, Signed, Standing, Time, decode};
use inquest_seal::recovery::Orders;
use inquest_store::LogStore;

use super::{Action, Stop, Trial};
use crate::sim::world::World;

#[test]
fn every_disk_can_be_replaced_beside_the_left_branch_of_a_node_that_is_gone() {
    let mut trial = Trial::of_plain_node(1).undeclared();
    let (spare, owner) = (trial.back_up_before_a_spare(), trial.owner);
    let written = trial.confirm_writes();
    trial.restore_all_but(spare);
    trial.confirm_writes();
    trial.world.act(Action::Stop(owner, Stop::Wipe));
    trial.world.start(spare);
    trial.declares_restores = true;
    trial.attend(15_000);
    trial.world.amend_member(owner, |member| member.standing = Standing::Retired);
    trial.run(60_000);
    let head = left_head(&trial.world, owner);

    let others = trial.world.nodes().filter(|&node| node != owner && node != spare);
    [spare].into_iter().chain(others).for_each(|node| trial.replace_disk(node));
    let has_writes = |copy: &LogStore| {
        let log = Log::new(&head, copy);
        let records = Vec::from_iter(log.records(0..head.end).map_while(Result::ok));
        written.iter().map(|text| trial.change(text, true).tuple).all(|tuple| {
            records.iter().filter_map(|it| it.entry.event()).any(|it| it.tuple == tuple)
        })
    };
    let copies = trial.world.nodes().filter_map(|node| copy(&trial.world, node, owner));
    assert!(copies.filter(has_writes).count() >= COPIES);
}

#[test]
fn a_copy_without_a_left_branch_is_not_whole_and_its_keeper_is_not_ready() {
    let mut trial = Trial::of_plain_node(1).undeclared();
    let (spare, owner) = (trial.back_up_before_a_spare(), trial.owner);
    trial.confirm_writes();
    trial.restore_all_but(spare);
    trial.confirm_writes();
    trial.recover();
    let keeper = trial.witnesses()[0];
    let is_whole = |world: &World| {
        let (seal, rosters) = (world.history.latest_seal().unwrap(), world.cluster.rosters());
        let (head, copy) = (seal.row(owner).unwrap().head.body, copy(world, keeper, owner));
        Wholeness::of(&copy.unwrap(), &head, rosters, seal.time(), &[]) == Wholeness::Whole
    };
    assert!(is_whole(&trial.world));
    let head = left_head(&trial.world, owner);
    trial.world.meddler = Box::new(move |_, _, message| match message {
        Message::Copy(CopyMessage::Fetch(fetch)) if fetch.head == head => None,
        other => Some(other),
    });
    trial.world.act(Action::Stop(keeper, Stop::Wipe));
    trial.world.start(keeper);
    trial.run(40_000);
    assert!(!is_whole(&trial.world) && !is_ready(&trial.world, keeper));
}

#[test]
fn a_retired_keeper_hands_over_a_left_branch_that_has_a_damaged_block() {
    let mut trial = Trial::of_plain_node(1).undeclared();
    let (spare, owner) = (trial.back_up_before_a_spare(), trial.owner);
    trial.confirm_writes();
    let written = trial.world.history.latest_seal().unwrap().row(owner).unwrap().head.body;
    trial.run(10_000);
    let block = copy(&trial.world, spare, owner).unwrap().block(written.blocks | 1).unwrap();
    assert!(trial.world.host(spare).disk.flip_in(&block.pages[0].bytes));
    trial.restore_all_but(spare);
    trial.confirm_writes();
    trial.take_out(spare, true);
    trial.world.start(spare);
    trial.declares_restores = true;
    trial.attend(60_000);
    for keeper in trial.witnesses() {
        assert!(copy(&trial.world, keeper, owner).unwrap().block_of(&written).is_some());
    }
}

#[test]
fn damage_to_the_label_and_the_root_of_a_left_branch_costs_no_write() {
    let (mut trial, written) = Trial::with_left_branch();
    let (owner, head) = (trial.owner, left_head(&trial.world, trial.owner));
    let last = copy(&trial.world, owner, owner).unwrap().block_of(&head).unwrap();
    for node in trial.world.nodes() {
        let disk = &trial.world.host(node).disk;
        if disk.flip_in(&last.pages[0].bytes) && disk.flip_in(last.label.head.signature.as_bytes())
        {
            trial.world.act(Action::Stop(node, Stop::Kill));
        }
    }
    trial.recover();
    assert_eq!(trial.read_at(written), Reading::Shown);
}

#[test]
fn a_left_branch_that_has_lost_its_last_block_is_a_permanent_gap_until_the_rest_is_listed() {
    let (mut trial, written) = Trial::with_left_branch();
    let (owner, head) = (trial.owner, left_head(&trial.world, trial.owner));
    let last = copy(&trial.world, owner, owner).unwrap().block_of(&head).unwrap();
    for node in trial.world.nodes() {
        let disk = &trial.world.host(node).disk;
        let is_keeper = disk.flip_in(last.label.head.signature.as_bytes());
        let pages = last.pages.iter().filter(|it| is_keeper && it.bytes.len() >= 32);
        if pages.filter(|page| disk.flip_in(&page.bytes)).count() > 0 {
            trial.world.act(Action::Stop(node, Stop::Kill));
        }
    }
    trial.recover();
    assert_eq!(trial.read_at(written), Reading::Lost);
    trial.world.recover(&Orders::default()).unwrap();
    trial.run(30_000);
    assert_eq!(trial.read_at(written), Reading::Shown);
}

#[test]
fn a_left_branch_is_waited_for_until_its_only_keeper_is_back_or_retired() {
    for is_retired in [false, true] {
        let mut trial = Trial::of_plain_node(1).undeclared();
        let ((spare, written), owner) = (trial.fork_beside_a_spare(), trial.owner);
        trial.world.meddler = Box::new(move |from, _, message| match message {
            Message::Copy(CopyMessage::Fetched(fetch, _))
                if (from, fetch.owner) == (spare, owner) =>
            {
                None
            }
            other => Some(other),
        });
        trial.recover();
        trial.world.act(Action::Stop(spare, Stop::Kill));
        trial.world.meddler = Box::new(|_, _, message| Some(message));
        trial.run(40_000);
        let witness = trial.witnesses()[0];
        assert!(!is_ready(&trial.world, witness));
        assert_eq!(trial.read_at(written), Reading::Retry);

        match is_retired {
            true => trial.world.amend_member(spare, |it| it.standing = Standing::Retired),
            false => trial.world.start(spare),
        }
        trial.wait(|world| is_ready(world, witness));
        trial.run(1_000);
        assert_eq!(trial.read_at(written), if is_retired { Reading::Lost } else { Reading::Shown });
    }
}

/// The fleet runs on empty disks for a moment, and one witness keeps its own.
#[test]
fn a_left_branch_is_not_read_for_the_time_before_it_began() {
    let mut trial = Trial::among(7, 1, |_| NodeId(0));
    trial.write();
    trial.await_confirmation();
    let written = trial.world.history.confirmed.last().unwrap().1;
    trial.run(6_000);
    for node in trial.world.nodes() {
        let backup = trial.world.host(node).disk.backup();
        trial.world.act(Action::Stop(node, Stop::Wipe));
        trial.world.host(node).backup = Some(backup);
    }
    trial.run(2_000);
    trial.world.history.seals.clear();
    trial.world.heal();
    trial.run(8_000);
    let others = trial.world.nodes().filter(|&node| node != NodeId(1));
    others.for_each(|node| trial.world.act(Action::Stop(node, Stop::Restore)));
    trial.world.history.seals.clear();
    trial.world.heal();
    trial.run(6_000);
    trial.recover();
    assert!(left_head(&trial.world, trial.owner).closed > written);
    assert_eq!(trial.read_at(written), Reading::Shown);
}

#[test]
fn an_owners_newer_disk_that_is_put_back_leaves_the_earlier_past_whole() {
    let mut trial = Trial::of_plain_node(1).with_backup_time();
    trial.confirm_writes();
    let (written, owner) = (trial.world.history.confirmed.last().unwrap().1, trial.owner);
    trial.run(6_000);
    trial.back_up_all();
    (0..60).for_each(|_| _ = trial.confirm_writes());
    trial.run(2_000);
    let newer = trial.world.host(owner).disk.backup();
    trial.world.nodes().for_each(|node| trial.world.act(Action::Stop(node, Stop::Restore)));
    trial.run(1_000);
    trial.world.history.seals.clear();
    trial.recover();
    (0..20).for_each(|_| _ = trial.confirm_writes());
    assert!(trial.answers(written, &[])[0].complete);

    trial.world.host(owner).backup = Some(newer);
    trial.world.act(Action::Stop(owner, Stop::Restore));
    trial.world.meddler = Box::new(move |_, to, message| match message {
        Message::Copy(CopyMessage::Fetched(fetch, _)) if to == owner && !fetch.recovering => None,
        other => Some(other),
    });
    trial.world.start(owner);
    trial.run(5_000);
    assert!(!copy(&trial.world, owner, owner).unwrap().is_complete());
    trial.world.meddler = Box::new(|_, _, message| Some(message));
    trial.run(40_000);
    assert!(trial.answers(written, &[])[0].complete, "{:?}", trial.admitted_spans(owner));
    trial.assert_nothing_is_lost();
}

#[derive(Debug, PartialEq)]
enum Reading {
    Shown,
    Retry,
    Lost,
}

impl Trial {
    /// With a time at which that branch has writes.
    fn with_left_branch() -> (Self, Time) {
        let mut trial = Self::of_plain_node(1).undeclared();
        let (_, written) = trial.fork_beside_a_spare();
        trial.recover();
        (trial, written)
    }

    fn fork_beside_a_spare(&mut self) -> (NodeId, Time) {
        let spare = self.back_up_before_a_spare();
        self.confirm_writes();
        let written = self.world.history.confirmed.last().unwrap().1;
        self.run(3_000);
        self.restore_all_but(spare);
        self.confirm_writes();
        (spare, written)
    }

    fn read_at(&self, time: Time) -> Reading {
        let [get, _] = self.answers(time, &[]);
        match get.missing.iter().any(|gap| gap.retry) {
            true => Reading::Retry,
            false if get.tuples.is_empty() => Reading::Lost,
            false => Reading::Shown,
        }
    }

    pub(super) fn replace_disk(&mut self, node: NodeId) {
        self.world.act(Action::Stop(node, Stop::Wipe));
        self.world.start(node);
        self.wait(|world| is_ready(world, node));
    }
}

fn left_head(world: &World, owner: NodeId) -> Head {
    let listed = world.cluster.rosters().left_branches(owner).next().unwrap();
    decode::<Signed<Head>>(&listed.head).unwrap().body
}

fn copy(world: &World, keeper: NodeId, owner: NodeId) -> Option<LogStore> {
    world.hosts[keeper.index()].process.as_ref()?.node.shelf.pages(owner)
}

fn is_ready(world: &World, node: NodeId) -> bool {
    let process = world.hosts[node.index()].process.as_ref();
    process.is_some_and(|it| it.refilling.as_ref().is_some_and(Vec::is_empty))
}
