//! A branch that a recovery has left is kept like the log itself.

use inquest_log::{Head, Log};
use inquest_proto::Message;
use inquest_proto::copies::{CopyMessage, Wholeness};
use inquest_roster::{COPIES, NodeId, Signed, Standing, decode};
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
#[should_panic(expected = "a gap that cannot fill says `retry`")]
fn known_issue_a_left_branch_that_has_lost_its_last_block_is_a_permanent_gap() {
    let mut trial = Trial::of_plain_node(1).undeclared();
    let (spare, owner) = (trial.back_up_before_a_spare(), trial.owner);
    trial.confirm_writes();
    trial.restore_all_but(spare);
    trial.confirm_writes();
    trial.recover();
    let head = left_head(&trial.world, owner);
    let last = copy(&trial.world, owner, owner).unwrap().block_of(&head).unwrap();
    for node in trial.world.nodes() {
        let disk = &trial.world.host(node).disk;
        if disk.flip_in(&last.pages[0].bytes) && disk.flip_in(last.label.head.signature.as_bytes())
        {
            trial.world.act(Action::Stop(node, Stop::Kill));
        }
    }
    trial.recover();
    let [get, _] = trial.answers(head.closed, &[]);
    assert!(get.missing.iter().all(|gap| !gap.retry), "a gap that cannot fill says `retry`");
}

impl Trial {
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
