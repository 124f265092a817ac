//! Writes whose only copy is part of a log, or is with a node that has been retired.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use inquest_check::seal::{LossKind, SealedLoss};
use inquest_log::{Log, Packer};
use inquest_proto::copies::CopyMessage;
use inquest_proto::{Author, FormerKeys, Input, Message, Role};
use inquest_roster::{COPIES, NodeId, Signer, Standing};
use inquest_seal::recovery::Inventory;
use inquest_store::{Label, Shelf, SignedBlock};

use super::mixes::has_row;
use super::{Action, Stop, Trial};

const FIRST: &str = "evict(first, t)";
const GONE: &str = "evict(gone, t)";
const LOST: &str = "evict(lost, t)";

#[test]
fn a_loss_is_accepted_with_the_start_of_the_log_that_a_witness_has() {
    for (seed, is_retired) in [(30, false), (31, true)] {
        let mut trial = Trial::of_plain_node(seed);
        let keeper = trial.plain_witness();
        trial.confirm_each(&[(FIRST, true), (GONE, true), (GONE, false)]);
        trial.take_out(keeper, is_retired);
        trial.confirm_each(&[(LOST, true)]);
        trial.lose_all_copies_but(keeper);
        trial.accept_loss();
        assert_eq!([FIRST, GONE, LOST].map(|it| trial.stands(it)), [true, false, false]);
    }
}

#[test]
fn a_loss_is_accepted_with_the_blocks_on_both_sides_of_a_gap_in_a_copy() {
    let mut trial = Trial::of_plain_node(32);
    let keeper = trial.plain_witness();
    trial.leave_a_gap_at(keeper);
    trial.lose_all_copies_but(keeper);
    trial.accept_loss();
    assert_eq!([FIRST, GONE].map(|it| trial.stands(it)), [true, true]);
}

#[test]
fn old_blocks_that_nobody_has_are_reported_until_an_operator_accepts_their_loss() {
    let mut trial = Trial::of_plain_node(32);
    let (keeper, owner) = (trial.plain_witness(), trial.owner);
    trial.confirm_each(&[(GONE, true)]);
    trial.run(3_000);
    let before = trial.world.history.latest_seal().unwrap().row(owner).unwrap().head.body;
    (0..40).for_each(|_| trial.confirm_each(&[(FIRST, true), (FIRST, false)]));
    trial.run(10_000);
    trial.world.act(Action::Stop(owner, Stop::Kill));
    trial.run(3_000);
    let shelf = Shelf::open(&trial.world.host(keeper).disk.folder()).unwrap();
    let lost = shelf.log(owner).unwrap().label(before.blocks).unwrap().head.body;
    drop(shelf);
    trial.lose_block_at(keeper, before.blocks);
    trial.lose_all_copies_but(keeper);
    let await_report = |trial: &mut Trial, report: (bool, usize)| {
        trial.wait(|world| {
            let status = &world.hosts[owner.index()].process.as_ref().unwrap().status;
            world.is_recording(owner) && (status.awaits_lost_data, status.holders.len()) == report
        })
    };
    await_report(&mut trial, (true, 0));
    assert!(trial.admitted_spans(owner).is_empty());
    trial.accept_loss();
    await_report(&mut trial, (false, COPIES));
    let [span] = Vec::from_iter(trial.admitted_spans(owner))[..] else { panic!("not one span") };
    assert!(span.from <= before.closed && span.until == lost.closed, "{span:?}");
}

#[test]
fn a_block_that_only_a_former_spare_has_comes_back() {
    let mut trial = Trial::of_plain_node(32);
    let (owner, keepers) = (trial.owner, trial.witnesses());
    trial.back_up_before_a_spare();
    trial.confirm_writes();
    let number = trial.sealed_head().body.blocks - 1;
    trial.recover();
    trial.churn(200);
    trial.run(2_000);
    assert_eq!(trial.witnesses()[..COPIES], keepers);
    keepers.into_iter().chain([owner]).for_each(|it| trial.lose_block_at(it, number));
    trial.recover();
    let log = trial.world.host(owner).process.as_ref().unwrap().node.shelf.pages(owner).unwrap();
    assert_eq!(log.whole_from(), 0);
}

/// Block 39 has the only way to blocks 32 to 38.
#[test]
fn the_accepted_loss_of_a_block_takes_in_those_that_it_hides_and_outlasts_the_disk() {
    let mut trial = Trial::of_plain_node(32);
    let owner = trial.owner;
    trial.churn(200);
    trial.run(10_000);
    let store = trial.world.host(owner).process.as_ref().unwrap().node.shelf.pages(owner).unwrap();
    let [from, hidden, until] = [31, 34, 39].map(|it| store.label(it).unwrap().head.body.closed);
    drop(store);
    trial.witnesses().into_iter().chain([owner]).for_each(|it| trial.lose_block_at(it, 39));
    trial.world.heal();
    trial.accept_loss();
    let lost = &trial.world.history.latest_seal().unwrap().row(owner).unwrap().lost;
    assert_eq!(*lost, [SealedLoss { kind: LossKind::Blocks, from, until, blocks: (32, 40) }]);
    assert!(trial.has_gap(hidden, &[]));
    let present = trial.answers(trial.world.now.minus_ms(4_000), &[]);
    assert!(present.iter().all(|it| it.complete), "{:?}", present[0].missing);

    trial.restart_owner(Stop::Wipe);
    let asks_again = trial.world.run_while_waiting(40_000, |world| {
        world.hosts[owner.index()].process.iter().any(|it| it.status.awaits_lost_data)
    });
    assert!(!asks_again);
}

/// A damaged block, unlike a missing one, still has the way to those before it.
#[test]
fn the_accepted_loss_of_damaged_blocks_takes_in_no_other() {
    let mut trial = Trial::of_plain_node(32);
    let owner = trial.owner;
    trial.churn(200);
    trial.run(10_000);
    let copy = |trial: &mut Trial, keeper| {
        trial.world.host(keeper).process.as_ref().unwrap().node.shelf.pages(owner).unwrap()
    };
    let blocks = [20, 39].map(|number| copy(&mut trial, owner).block(number).unwrap());
    for keeper in trial.witnesses().into_iter().chain([owner]) {
        for block in &blocks {
            assert!(trial.world.host(keeper).disk.flip_in(&block.pages[0].bytes));
            assert!(copy(&mut trial, keeper).block(block.number()).is_none());
        }
    }
    trial.accept_loss();
    let losses = blocks.map(|block| SealedLoss {
        kind: LossKind::Blocks,
        from: block.label.previous.closed,
        until: block.head().closed,
        blocks: (block.number(), block.number() + 1),
    });
    trial.wait(|world| world.history.latest_seal().unwrap().row(owner).unwrap().lost == losses);
}

#[test]
fn a_loss_is_accepted_under_a_new_key_with_the_blocks_that_lead_to_the_sealed_head() {
    let mut trial = Trial::of_plain_node(35);
    let keeper = trial.plain_witness();
    trial.leave_a_gap_at(keeper);
    trial.rotate_key();
    trial.lose_all_copies_but(keeper);
    trial.accept_loss();
    assert_eq!([FIRST, GONE].map(|it| trial.stands(it)), [true, true]);
}

/// In one history the node confirmed a link's cost. In the other it confirmed another, and a thief of its
/// key has signed the very same blocks for a lying keeper. In neither do they lead to a sealed head.
#[test]
fn blocks_that_only_a_replaced_key_vouches_for_look_the_same_as_those_of_a_thief() {
    let [shown_cost, true_cost] = ["link(r-5, 7)", "link(r-5, 9)"];
    let mut honest = Trial::of_plain_node(35);
    let (keeper, owner) = (honest.plain_witness(), honest.owner);
    let open = |trial: &mut Trial| {
        let copy =
            Shelf::open(&trial.world.host(keeper).disk.folder()).unwrap().log(owner).unwrap();
        while copy.survey() {}
        copy
    };
    honest.leave_a_gap_in(keeper, shown_cost, |next| next | 1);
    let copy = open(&mut honest);
    let shown: Vec<_> = (0..).map_while(|number| copy.block(number)).collect();
    let robbed = || {
        let mut trial = Trial::of_plain_node(35);
        trial.leave_a_gap_in(keeper, true_cost, |next| next | 1);
        let copy = open(&mut trial);
        let later: Vec<_> = (copy.whole_from()..).map_while(|number| copy.block(number)).collect();
        assert_eq!(copy.whole_from(), shown.len() as u64 + 1);
        copy.expire(u64::MAX).unwrap();
        shown.iter().chain(&later).for_each(|block| copy.append(block).unwrap());
        trial
    };
    // The last case shows what trusting the key would let in.
    for (mut trial, is_replaced) in [(honest, true), (robbed(), true), (robbed(), false)] {
        if is_replaced {
            trial.rotate_key();
        }
        trial.lose_all_copies_but(keeper);
        trial.accept_loss();
        assert_eq!([shown_cost, GONE].map(|it| trial.stands(it)), [!is_replaced, true]);
    }
}

#[test]
fn a_loss_is_accepted_with_the_blocks_that_a_gap_hides_if_the_former_key_is_trusted() {
    let mut trial = Trial::of_plain_node(35);
    let keeper = trial.plain_witness();
    trial.leave_a_gap_in(keeper, FIRST, |next| next | 1);
    trial.rotate_key();
    trial.lose_all_copies_but(keeper);
    trial.accept_loss_with(FormerKeys::Trusted);
    assert_eq!([FIRST, GONE].map(|it| trial.stands(it)), [true, true]);
}

#[test]
fn a_node_says_how_to_get_the_start_of_its_log_that_only_a_former_key_vouches_for() {
    let mut trial = Trial::of_plain_node(30);
    let (keeper, owner) = (trial.plain_witness(), trial.owner);
    trial.confirm_each(&[(FIRST, true)]);
    trial.take_out(keeper, false);
    trial.confirm_each(&[(LOST, true)]);
    trial.world.act(Action::Stop(owner, Stop::Kill));
    trial.rotate_key();
    trial.lose_all_copies_but(keeper);
    trial.wait(|world| {
        let awaited =
            world.hosts[owner.index()].process.iter().flat_map(|it| &it.status.waiting_for);
        { awaited }.any(|it| {
            it.contains(&format!("with r-{};", keeper.0)) && it.ends_with("--trust-former-keys")
        })
    });
    trial.accept_loss_with(FormerKeys::Trusted);
    assert_eq!([FIRST, LOST].map(|it| trial.stands(it)), [true, false]);
}

#[test]
fn a_loss_is_accepted_under_the_same_key_with_the_blocks_that_a_gap_hides() {
    let mut trial = Trial::of_plain_node(35);
    let keeper = trial.plain_witness();
    trial.leave_a_gap_in(keeper, FIRST, |next| next | 1);
    trial.lose_all_copies_but(keeper);
    trial.accept_loss();
    assert_eq!([FIRST, GONE].map(|it| trial.stands(it)), [true, true]);
}

/// The thief signs another last block for the run before the gap, and has the keeper show it.
#[test]
fn an_accepted_loss_takes_no_block_that_a_thief_of_the_old_key_has_put_there() {
    let mut trial = Trial::of_plain_node(35);
    let (keeper, owner) = (trial.plain_witness(), trial.owner);
    let stolen = trial.world.host(owner).key.clone();
    trial.leave_a_gap_at(keeper);
    let copy = Shelf::open(&trial.world.host(keeper).disk.folder()).unwrap().log(owner).unwrap();
    while copy.survey() {}
    let last = copy.label(copy.whole_from() - 2).unwrap();
    let (previous, incarnation) = (last.previous, last.head.incarnation);
    let signer = Signer::new(stolen, trial.world.cluster.rosters(), owner, incarnation);
    let mut packer = Packer::resume(&Log::new(&previous, &copy)).unwrap();
    let block = packer.close(last.head.body.closed.plus_ms(1), incarnation, 0);
    let label = Label { head: signer.sign(block.head), previous };
    let forged = SignedBlock { label, pages: block.pages };
    drop(copy);
    trial.world.meddler = Box::new(move |_, _, mut message| {
        if let Message::Copy(CopyMessage::Fetched(fetch, blocks)) = &mut message {
            assert_ne!(fetch.head, *forged.head(), "a forged head is taken up");
            if let Some(shown) =
                blocks.first_mut().filter(|it| it.head().blocks < fetch.head.blocks)
            {
                shown.label = forged.label.clone();
                shown.pages.extend(forged.pages.iter().cloned());
            }
        }
        Some(message)
    });
    trial.rotate_key();
    trial.lose_all_copies_but(keeper);
    trial.accept_loss();
    // The sealed head still leads to the true pages.
    assert_eq!([FIRST, GONE].map(|it| trial.stands(it)), [true, true]);
}

#[test]
fn a_node_gets_its_whole_log_from_a_retired_witness() {
    let mut trial = Trial::of_plain_node(33);
    let keeper = trial.plain_witness();
    trial.confirm_each(&[(FIRST, true)]);
    trial.run(2_000);
    trial.world.act(Action::Stop(trial.owner, Stop::Kill));
    trial.take_out(keeper, true);
    trial.lose_all_copies_but(keeper);
    trial.recover();
    trial.assert_nothing_is_lost();
}

#[test]
fn a_witness_that_was_retired_for_being_late_gives_back_what_a_restore_lost() {
    let mut trial = Trial::of_plain_node(34);
    let keeper = trial.plain_witness();
    trial.back_up_all();
    trial.confirm_writes();
    trial.run(3_000);
    trial.restore_all_but(keeper);
    trial.take_out(keeper, true);
    trial.wait(|world| world.cluster.roster().active().all(|node| world.is_recording(node)));
    trial.recover();
    trial.assert_nothing_is_lost();
}

#[test]
fn and_the_row_of_a_node_that_is_gone() {
    // With a node that runs on, the rollback is known before the witness is back.
    for (seed, is_cold) in [(36, true), (37, false)] {
        let mut trial = Trial::of_plain_node(seed);
        let (keeper, owner) = (trial.plain_witness(), trial.owner);
        let is_plain = |&node: &NodeId| {
            !trial.notaries().contains(&node) && !trial.witnesses().contains(&node)
        };
        let prover = trial.world.nodes().filter(|&node| node != owner).find(is_plain).unwrap();
        trial.back_up_all();
        trial.confirm_writes();
        trial.run(3_000);
        trial.world.act(Action::Stop(keeper, Stop::Kill));
        let is_hit = |&node: &NodeId| node != keeper && (is_cold || node != prover);
        trial
            .world
            .nodes()
            .filter(is_hit)
            .for_each(|node| trial.world.act(Action::Stop(node, Stop::Restore)));
        trial.world.history.seals.clear();
        trial
            .world
            .nodes()
            .filter(|&node| node != keeper && node != owner)
            .for_each(|node| trial.world.start(node));
        trial.take_out(keeper, true);
        trial.attend(60_000);
        trial.world.start(keeper);
        trial.attend(50_000);
        trial.assert_nothing_is_lost();
    }
}

#[test]
fn an_abandoned_branch_gives_way_to_the_copy_of_a_late_retired_witness() {
    for (seed, is_retired) in [(38, false), (39, true)] {
        let mut trial = Trial::of_plain_node(seed);
        trial.abandon_a_long_branch();
        trial.restore_without_the_owner_and_a_witness(is_retired);
        trial.assert_nothing_is_lost();
    }
}

/// The spare is down from the first restore until after the second.
#[test]
fn an_abandoned_branch_gives_way_if_its_keeper_saw_nothing_of_the_later_one() {
    let mut trial = Trial::of_plain_node(38);
    trial.abandon_a_branch(400);
    trial.run(25_000);
    trial.restore_without_the_owner_and_a_witness(false);
    assert!(trial.sealed_until() >= trial.world.history.confirmed.last().unwrap().1);
    trial.assert_losses_are_gaps(false);
    // Only the owner can put the writes of both branches in one log.
    trial.recover();
    trial.assert_nothing_is_lost();
}

/// The spare returns only when the log is longer than its copy.
#[test]
fn an_abandoned_branch_gives_way_if_it_looks_like_a_prefix_of_the_sealed_log() {
    let mut trial = Trial::of_plain_node(38);
    let spare = trial.abandon_a_branch(0);
    trial.run(30_000);
    trial.recover();
    assert!(trial.has_a_shorter_copy(spare));
    trial.restore_without_the_owner_and_a_witness(false);
    trial.assert_nothing_is_lost();
}

#[test]
fn a_true_prefix_is_not_taken_for_an_abandoned_branch() {
    let mut trial = Trial::of_plain_node(38);
    let spare = trial.back_up_before_a_spare();
    trial.world.act(Action::Stop(spare, Stop::Kill));
    trial.world.act(Action::Stop(trial.owner, Stop::Kill));
    trial.world.nodes().filter(|&it| it != spare).for_each(|it| trial.world.start(it));
    trial.run(46_000);
    trial.stop_notaries(Stop::MarkedRestore);
    trial.recover();
    assert_eq!(trial.admitted_spans(trial.owner), [].into());
}

/// It is retired before the restore or after it, and restarts once it has seen the restored seals.
#[test]
fn a_retired_node_gets_its_sealed_row_back_from_its_own_disk() {
    for (seed, is_retired_first) in [(41, true), (42, false)] {
        let mut trial = Trial::of_plain_node(seed);
        let owner = trial.owner;
        trial.back_up_all();
        trial.confirm_writes();
        let sealed = trial.world.history.latest_seal().unwrap().row(owner).unwrap().head.body;
        trial.write_while_cut_off();
        trial.world.act(Action::Stop(owner, Stop::Kill));
        trial.world.act(Action::Mend);
        if is_retired_first {
            trial.take_out(owner, true);
        }
        trial.restore_all_but(owner);
        if !is_retired_first {
            trial.take_out(owner, true);
        }
        for run_ms in [3_000, 60_000] {
            trial.world.act(Action::Stop(owner, Stop::Kill));
            trial.world.start(owner);
            trial.attend(run_ms);
        }
        trial.world.act(Action::Stop(owner, Stop::Wipe));
        trial.world.history.confirmed.retain(|&(writer, ..)| writer == owner);
        trial.assert_nothing_is_lost();
        let row = trial.world.history.latest_seal().unwrap().row(owner).unwrap();
        assert!(
            row.head.body.closed < sealed.closed.plus_ms(2_000),
            "an unconfirmed write is sealed"
        );
        assert!(trial.world.cluster.roster().active().any(|it| has_row(&trial.world, it, owner)));
    }
}

#[test]
fn a_retired_node_gets_no_row_back_that_it_has_made_up() {
    let mut trial = Trial::of_plain_node(43);
    let owner = trial.owner;
    trial.back_up_all();
    trial.confirm_writes();
    trial.restore_all_but(owner);
    trial.take_out(owner, true);
    let restored = trial.sealed_head();
    trial.world.start(owner);
    trial.run(6_000);
    let orders = trial.orders();
    let plan = trial.world.recover_hearing(&orders, |node, Inventory { sealing, copies, .. }| {
        let rows = copies.iter_mut().flat_map(|copy| &mut copy.rows);
        for excerpt in rows.chain(&mut sealing.seen).chain(&mut sealing.late) {
            if node == owner {
                Arc::make_mut(excerpt).certificate = Default::default();
            }
        }
    });
    let era = plan.unwrap().era;
    trial.wait(|world| world.history.latest_seal().is_some_and(|it| it.height() > era.height));
    assert_eq!(trial.sealed_head(), restored);
}

/// It steps from one true head to the next, each just in time, and gives no block.
#[test]
fn a_retired_keeper_cannot_draw_out_an_accepted_loss() {
    let mut trial = Trial::of_plain_node(40);
    let (keeper, owner) = (trial.plain_witness(), trial.owner);
    trial.world.host(owner).snapshot_floor = None;
    trial.run(40_000);
    trial.take_out(keeper, true);
    trial.lose_all_copies_but(keeper);
    let copy = trial.world.host(keeper).process.as_ref().unwrap().node.shelf.pages(owner).unwrap();
    trial.await_operator();
    let replies = AtomicU32::new(0);
    trial.world.meddler = Box::new(move |from, to, message| match message {
        Message::Copy(CopyMessage::Fetched(fetch, _)) if from == keeper && fetch.down_to == 0 => {
            let label = copy.label(fetch.head.blocks.checked_sub(2)?)?;
            let shown = vec![SignedBlock { label, pages: Vec::new() }];
            let is_due = replies.fetch_add(1, Ordering::Relaxed) % 3 == 2;
            is_due.then_some(Message::Copy(CopyMessage::Fetched(fetch, shown)))
        }
        _ => (from != keeper || to == keeper || message.hands_over_a_log()).then_some(message),
    });
    trial.accept_loss();
}

impl Trial {
    fn has_a_shorter_copy(&self, keeper: NodeId) -> bool {
        let process = self.world.hosts[keeper.index()].process.as_ref().unwrap();
        let copy = process.node.shelf.pages(self.owner).unwrap();
        let row = self.world.history.latest_seal().unwrap().row(self.owner).unwrap();
        let tail = copy.head().unwrap().body;
        tail.blocks < row.head.body.blocks
    }

    /// The witness has the only newer copy. It is retired, and started long afterwards.
    fn restore_without_the_owner_and_a_witness(&mut self, retires_owner: bool) {
        let (keeper, owner, witnesses) = (self.plain_witness(), self.owner, self.witnesses());
        self.confirm_writes();
        // Once the owner is retired, only a seal that the witness has seen vouches for its copy.
        let sealed = self.world.history.latest_seal().unwrap().time();
        self.wait(|world| {
            let process = &world.hosts[keeper.index()].process;
            !retires_owner || process.iter().any(|it| it.status.seal_time >= sealed)
        });
        let is_hit = |it: &NodeId| self.notaries().contains(it) || witnesses[..COPIES].contains(it);
        let hit: Vec<_> = self.world.nodes().filter(is_hit).filter(|&it| it != keeper).collect();
        self.world.nodes().for_each(|node| self.world.act(Action::Stop(node, Stop::Kill)));
        hit.into_iter().for_each(|node| self.world.act(Action::Stop(node, Stop::Restore)));
        self.run(1_000);
        self.world.history.seals.clear();
        let others = self.world.nodes().filter(|&node| node != keeper && node != owner);
        others.for_each(|node| self.world.start(node));
        self.take_out(keeper, true);
        if retires_owner {
            self.retire_owner();
        }
        self.attend(60_000);
        self.world.start(keeper);
        self.attend(50_000);
    }

    /// One that hides no block. A block with an odd number has the only way to some before it.
    fn leave_a_gap_at(&mut self, keeper: NodeId) {
        self.leave_a_gap_in(keeper, FIRST, |next| next.next_multiple_of(2));
    }

    /// It has `first` before the gap, and [`GONE`] after it. `pick` is given the number of the
    /// next block, and gives that of the missing one.
    fn leave_a_gap_in(&mut self, keeper: NodeId, first: &str, pick: fn(u64) -> u64) {
        let owner = self.owner;
        self.world.host(owner).snapshot_floor = None;
        self.world.act(Action::Stop(owner, Stop::Kill));
        self.recover();
        self.confirm(first);
        self.run(3_000);
        let missing = pick(self.sealed_head().body.blocks);
        self.run(3_000);
        self.confirm_each(&[(GONE, true)]);
        self.world.act(Action::Stop(owner, Stop::Kill));
        self.run(3_000);
        self.lose_block_at(keeper, missing);
    }

    fn lose_block_at(&mut self, keeper: NodeId, missing: u64) {
        let copy = self.keep_blocks_at(keeper, |number| number != missing);
        assert_eq!((copy.first(), copy.whole_from()), (Some(0), missing + 1));
    }

    fn confirm_each(&mut self, writes: &[(&str, bool)]) {
        for &(text, present) in writes {
            self.give(text, present);
            self.await_confirmation();
        }
    }

    pub(super) fn take_out(&mut self, keeper: NodeId, is_retired: bool) {
        self.world.act(Action::Stop(keeper, Stop::Kill));
        if is_retired {
            self.world.amend(|roster| roster.nodes[keeper.index()].standing = Standing::Retired);
            // As a real node's transport does. Restored notaries may need a former one's vote.
            let rosters = self.world.cluster.rosters();
            let was_notary = rosters
                .versions()
                .any(|it| rosters.duties_at(it.version).unwrap().is_notary(keeper));
            self.world.meddler = Box::new(move |from, to, message| {
                let is_heard =
                    message.hands_over_a_log() || was_notary && message.roles() == [Role::Notary];
                (from != keeper || to == keeper || is_heard).then_some(message)
            });
        }
        self.run(6_000);
    }

    /// The notaries keep their seals.
    fn lose_all_copies_but(&mut self, keeper: NodeId) {
        self.world.nodes().filter(|&node| node != keeper).for_each(|node| self.lose_copy_at(node));
        self.world.heal();
    }

    pub(super) fn lose_copy_at(&mut self, node: NodeId) {
        self.world.act(Action::Stop(node, Stop::Kill));
        let logs = self.world.host(node).disk.folder().subfolder("logs").unwrap();
        let copy = logs.subfolder(&self.owner.0.to_string()).unwrap();
        copy.list().unwrap().iter().for_each(|file| copy.remove(file).unwrap());
    }

    pub(super) fn await_operator(&mut self) {
        let owner = self.owner;
        self.wait(|world| {
            world.hosts[owner.index()].process.as_ref().unwrap().status.awaits_lost_data
        });
    }

    pub(super) fn accept_loss(&mut self) {
        self.accept_loss_with(FormerKeys::MayBeStolen);
    }

    fn accept_loss_with(&mut self, former_keys: FormerKeys) {
        self.tell_to_accept_loss(former_keys);
        self.recover();
    }

    pub(super) fn tell_to_accept_loss(&mut self, former_keys: FormerKeys) {
        self.await_operator();
        let operator = Author { who: "operator".into(), why: "a fire".into() };
        self.world.tell(self.owner, Input::AcceptLoss(operator, former_keys));
    }

    /// By the blocks since the loss, which only the owner's disk is sure to have.
    fn stands(&self, text: &str) -> bool {
        let process = self.world.hosts[self.owner.index()].process.as_ref().unwrap();
        let store = process.node.shelf.pages(self.owner).unwrap();
        let (head, tuple) = (store.head().unwrap().body, self.tuple(text));
        let log = Log::new(&head, &store);
        let origin = log.block(head.blocks - 1).unwrap().origin;
        assert!(origin > 0);
        let is_given = |record: inquest_log::Record| {
            record.entry.event().is_some_and(|it| it.present && it.tuple == tuple)
        };
        log.records(origin..head.end).map(Result::unwrap).any(is_given)
    }
}
