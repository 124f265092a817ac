//! With its default flags, a recovery keeps all that any disk has and any seal vouches for.

use inquest_log::Log;
use inquest_proto::FormerKeys;
use inquest_roster::NodeId;
use inquest_seal::recovery::{Orders, plan};
use inquest_store::{LogStore, Shelf};

use super::{Action, Stop, Trial};

const OLD: &str = "evict(old, t)";
const NEW: &str = "evict(new, t)";
const DROPPED: &str = "evict(dropped, t)";
const REWRITTEN: &str = "evict(rewritten, t)";

/// The restored notaries take the table of one that kept its disk, and no copy reaches that row.
#[test]
fn the_backups_seals_vouch_for_a_log_whose_key_has_ended_since() {
    for (is_retired, restarts) in [(true, 0), (true, 10), (false, 0), (false, 2)] {
        let mut trial = Trial::of_plain_node(7);
        let kept = trial.notaries().into_iter().find(|node| !trial.witnesses().contains(node));
        trial.confirm_writes();
        trial.run(2_000);
        trial.back_up_all();
        trial.run(5_000);
        if is_retired {
            trial.retire_owner();
        } else {
            trial.rotate_key();
            trial.restart_owner(Stop::Kill);
        }
        for node in trial.world.nodes().filter(|&node| Some(node) != kept) {
            trial.world.act(Action::Stop(node, Stop::Restore));
        }
        trial.world.act(Action::Stop(trial.owner, Stop::Wipe));
        let down = Vec::from_iter(is_retired.then_some(trial.owner));
        for _ in 0..=restarts {
            trial.stop_all();
            trial.start_all_but(&down);
            trial.run(6_000);
        }
        trial.attend(30_000);
        trial.assert_nothing_is_lost();
    }
}

#[test]
fn the_notaries_ask_for_a_row_that_was_sealed_after_the_survey_if_its_node_has_died() {
    let mut trial = Trial::of_plain_node(7);
    let plan = plan(&trial.world.survey(|_, _| {}), &Orders::default()).unwrap();
    trial.run(2_000);
    trial.confirm(NEW);
    trial.world.act(Action::Stop(trial.owner, Stop::Kill));
    trial.world.begin_era(&plan);
    trial.wait(|world| world.needs_recovery());
    trial.retire_owner();
    trial.world.recover(&Orders::default()).unwrap();
    trial.run(15_000);
    assert!(!trial.world.needs_recovery());
    trial.assert_nothing_is_lost();
    trial.assert_no_gaps();
}

/// It hears of the lost head in the seals that go on from a surviving notary's table.
#[test]
fn a_node_that_restarted_after_the_backup_admits_no_loss_from_before_it() {
    let mut trial = Trial::of_plain_node(7);
    let kept = trial.notaries().into_iter().find(|node| !trial.witnesses().contains(node));
    let sealed = trial.sealed_until();
    trial.back_up_all();
    trial.restart_owner(Stop::Kill);
    for node in trial.world.nodes().filter(|&node| Some(node) != kept) {
        trial.world.act(Action::Stop(node, Stop::MarkedRestore));
    }
    trial.recover();
    let spans = trial.admitted_spans(trial.owner);
    assert!(!spans.is_empty() && spans.iter().all(|it| it.from >= sealed), "{spans:?}");
}

#[test]
fn the_writes_of_both_branches_stay_readable_even_if_their_node_is_gone() {
    for is_gone in [true, false] {
        let mut trial = Trial::of_plain_node(7).undeclared();
        let spare = trial.back_up_before_a_spare();
        trial.confirm(OLD);
        trial.restore_all_but(spare);
        trial.drop_write(OLD.into());
        trial.confirm(NEW);
        let times = Vec::from_iter(trial.world.history.confirmed.iter().map(|it| it.1));
        if is_gone {
            trial.world.act(Action::Stop(trial.owner, Stop::Wipe));
        }
        trial.start_all_but_the_owner();
        trial.run(120_000);
        for (time, written) in [(times[0], OLD), (times[2], NEW)] {
            let [answer, _] = trial.answers(time, &[]);
            assert_eq!((&answer.tuples[..], answer.complete), (&[written.to_owned()][..], false));
        }
        trial.assert_nothing_is_lost();
    }
}

#[test]
fn a_write_below_many_holes_comes_back() {
    let mut trial = Trial::of_plain_node(7);
    trial.world.host(trial.owner).snapshot_floor = None;
    trial.restart_owner(Stop::Kill);
    let spare = trial.back_up_before_a_spare();
    trial.confirm(NEW);
    let first = trial.sealed_head().body.blocks + 1;
    trial.churn(60);
    trial.keep_blocks_at(spare, |number| !(first..first + 40).contains(&number) || number % 3 > 0);
    trial.restore_all_but(spare);
    trial.recover();
    trial.assert_nothing_is_lost();
}

#[test]
fn a_snapshot_stands_in_for_the_blocks_that_a_spare_lacks() {
    let mut trial = Trial::of_plain_node(7);
    [OLD, DROPPED].iter().for_each(|it| trial.confirm(it));
    trial.run(3_000);
    let spare = trial.back_up_before_a_spare();
    [NEW, REWRITTEN].iter().for_each(|it| trial.confirm(it));
    trial.drop_write(DROPPED.into());
    let first = trial.sealed_head().body.blocks + 1;
    trial.churn(200);
    trial.keep_blocks_at(spare, |number| number >= first);
    trial.restore_all_but(spare);
    trial.drop_write(REWRITTEN.into());
    trial.confirm("evict(later, t)");
    trial.recover();
    let all = [OLD, NEW, DROPPED, REWRITTEN, "evict(later, t)"];
    assert_eq!(all.map(|it| trial.has_now(it)), [true, true, false, false, true]);
}

#[test]
fn a_log_that_turns_up_after_its_loss_was_accepted_gives_back_its_writes() {
    let mut trial = Trial::of_plain_node(30);
    let keeper = trial.plain_witness();
    [OLD, DROPPED, REWRITTEN].iter().for_each(|it| trial.confirm(it));
    trial.churn(200);
    trial.confirm(NEW);
    trial.drop_write(DROPPED.into());
    trial.lose_the_log_but_at(keeper);
    let owner = trial.owner;
    trial.wait(|world| world.is_recording(owner));
    trial.drop_write(REWRITTEN.into());
    assert!(!trial.has_now(OLD));
    trial.recover();
    let all = [OLD, NEW, DROPPED, REWRITTEN];
    assert_eq!(all.map(|it| trial.has_now(it)), [true, true, false, false]);

    trial.drop_write(OLD.into());
    trial.restart_owner(Stop::Kill);
    trial.run(20_000);
    assert_eq!(all.map(|it| trial.has_now(it)), [false, true, false, false]);
}

impl Trial {
    /// The keeper stays down, and an operator accepts the loss.
    pub(super) fn lose_the_log_but_at(&mut self, keeper: NodeId) {
        self.world.act(Action::Stop(self.owner, Stop::Kill));
        self.run(3_000);
        self.world.act(Action::Stop(keeper, Stop::Kill));
        self.world.nodes().filter(|&it| it != keeper).for_each(|it| self.lose_copy_at(it));
        self.start_all_but(&[keeper]);
        self.tell_to_accept_loss(FormerKeys::MayBeStolen);
    }

    /// By the owner's own disk.
    fn has_now(&self, text: &str) -> bool {
        let process = self.world.hosts[self.owner.index()].process.as_ref().unwrap();
        let store = process.node.shelf.pages(self.owner).unwrap();
        let (head, tuple) = (store.head().unwrap().body, self.change(text, true).tuple);
        Log::new(&head, &store).version(tuple.key(), head.end).unwrap().is_some()
    }

    /// Stops the keeper, and takes all other blocks out of its copy.
    pub(super) fn keep_blocks_at(
        &mut self,
        keeper: NodeId,
        is_kept: impl Fn(u64) -> bool,
    ) -> LogStore {
        let owner = self.owner;
        self.world.act(Action::Stop(keeper, Stop::Kill));
        let open = |trial: &mut Self| {
            Shelf::open(&trial.world.host(keeper).disk.folder()).unwrap().log(owner).unwrap()
        };
        let copy = open(self);
        let kept = (0..copy.head().unwrap().body.blocks).filter(|&number| is_kept(number));
        let blocks: Vec<_> = kept.map(|number| copy.block(number).unwrap()).collect();
        drop(copy);
        self.lose_copy_at(keeper);
        let copy = open(self);
        blocks.iter().for_each(|block| copy.append(block).unwrap());
        copy
    }
}
