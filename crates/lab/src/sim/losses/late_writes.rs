//! Late writes against a model: a key ends with the last write that any client gave it, however few
//! writes the node holds in memory, and whenever it restarts.

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::{FaultKind, Question, Scope, Subject};
use inquest_net::Change;
use inquest_proto::copies::CopyMessage;
use inquest_proto::{FormerKeys, Message, Status, Tuning};
use inquest_roster::{Format, NodeId};
use inquest_rules::{Tuple, Value};
use rand::Rng;

use super::{Trial, seeds};
use crate::sim::asking::{ask_through, everyone};
use crate::sim::plan::{Action, Stop};
use crate::sim::setup::root_key;
use crate::sim::truth::sealed_records;

const RULES: &str = "
input item(n: int -> value: int).
input barred(n: int).
input wanted(name: text).
choice pick(n: int).
allow take: pick(N) :- item(N, _), not barred(N).
feed cache.
observed cached(page: int -> size: int) from cache.
";
const KEYS: u64 = 400;

/// The last write of each key.
type Model = BTreeMap<Vec<u8>, Change>;

#[derive(Clone, Copy, Debug)]
enum Loss {
    /// The fleet goes back to a backup.
    Restore,
    /// The node loses its whole log, and an operator accepts that.
    WholeLog,
}

#[test]
fn a_branch_comes_back_the_same_at_every_size_and_across_restarts() {
    compare_with_the_model(Loss::Restore);
}

#[test]
fn a_lost_log_comes_back_the_same_at_every_size_and_across_restarts() {
    compare_with_the_model(Loss::WholeLog);
}

#[test]
fn a_node_that_restarts_with_half_of_its_writes_back_says_so_until_an_operator_gives_the_rest_up() {
    let (mut trial, keeper, model) = stage(Loss::WholeLog, 7, 1);
    trial.world.start(keeper);
    trial.await_some_writes();
    // Other witnesses may have copied the log by now.
    trial.world.meddler = Box::new(|_, _, message| {
        Some(message).filter(|it| !matches!(it, Message::Copy(CopyMessage::Fetched(..))))
    });
    trial.restart_owner(Stop::Kill);
    trial.run(60_000);
    assert!(trial.sealed_state() != standing(&model));
    assert!(trial.status().late_writes.is_some() && trial.is_in_gap());

    trial.tell_to_accept_loss(FormerKeys::MayBeStolen);
    trial.run(25_000);
    assert!(trial.status().late_writes.is_none() && !trial.is_in_gap());
    trial.world.meddler = Box::new(|_, _, message| Some(message));
    trial.recover();
    assert_eq!(trial.sealed_state(), standing(&model));
}

#[test]
fn parts_of_a_lost_log_come_back_the_same_whenever_they_turn_up() {
    // Which of the two keepers run when the loss is accepted, and in which order the others follow.
    for (early, late) in [(0, [0, 1]), (0, [1, 0]), (1, [1, 0]), (2, [0, 1])] {
        for has_snapshots in [true, false] {
            println!("{early} of {late:?} early, with snapshots: {has_snapshots}");
            let (mut trial, mut model) = (trial(7, 7), Model::new());
            let (owner, witnesses) = (trial.owner, trial.witnesses());
            trial.world.host(owner).snapshot_floor = has_snapshots.then_some(256);
            trial.restart_owner(Stop::Kill);
            let mut first = 0;
            for keeper in &witnesses[..2] {
                first = trial.sealed_head().body.blocks;
                trial.write_at_random(&mut model, 10);
                trial.run(3_000);
                trial.world.act(Action::Stop(*keeper, Stop::Kill));
                trial.run(6_000);
            }
            trial.confirm_batch(&mut Model::new(), [("item(2000, 0)".into(), true)]);
            trial.world.act(Action::Stop(owner, Stop::Kill));
            if !has_snapshots {
                trial.keep_blocks_at(witnesses[1], |number| number >= first);
            }
            let order = late.map(|place| witnesses[place]);
            let others = trial.world.nodes().filter(|it| !order.contains(it));
            others.for_each(|node| trial.lose_copy_at(node));
            trial.start_all_but(&order[early..]);
            trial.run(5_000);
            trial.tell_to_accept_loss(FormerKeys::MayBeStolen);
            trial.await_owner();
            trial.write_at_random(&mut model, 1);
            for &keeper in &order[early..] {
                trial.world.start(keeper);
                trial.run(30_000);
                trial.restart_owner(Stop::Wipe);
            }
            trial.run(30_000);
            assert_eq!(trial.sealed_state(), standing(&model));
            assert_eq!(trial.status().conflicts.count, 0);
            trial.assert_nobody_lied();
        }
    }
}

#[test]
fn late_observations_yield_to_a_feed_that_has_vouched_since_and_otherwise_end_its_run() {
    for has_vouched in [true, false] {
        let mut trial = trial(7, 1);
        let observe = |trial: &mut Trial, since: u64, page: &str| {
            let lease = format!("cache({since}, {}, 1)", trial.world.now.0);
            trial.confirm_batch(&mut Model::new(), [(lease, true), (page.into(), true)]);
        };
        let began = trial.world.now.0;
        observe(&mut trial, began, "cached(1, 1)");
        trial.run(3_000);
        let keeper = trial.back_up_before_a_spare();
        observe(&mut trial, began, "cached(2, 1)");
        trial.restore_all_but(keeper);
        trial.await_owner();
        let again = trial.world.now.0;
        if has_vouched {
            observe(&mut trial, again, "cached(1, 1)");
        }
        trial.recover();

        assert_eq!(trial.sealed_state().contains(&trial.tuple("cached(2, 1)")), !has_vouched);
        assert_eq!(trial.has_ended_its_run_after(again), !has_vouched);
    }
}

#[test]
fn an_accepted_loss_ends_the_run_of_a_feed() {
    let mut trial = trial(7, 1);
    let lease = format!("cache({0}, {0}, 1)", trial.world.now.0);
    trial.confirm_batch(&mut Model::new(), [(lease, true), ("cached(1, 1)".into(), true)]);
    trial.run(3_000);
    let lost = trial.world.now.0;
    trial.lose_the_last_block();
    trial.run(3_000);
    assert!(trial.has_ended_its_run_after(lost));
}

#[test]
fn a_choice_that_has_outlived_its_causes_stands_after_an_accepted_loss() {
    let mut trial = trial(7, 1);
    trial.choose_and_drop_the_cause();
    trial.run(3_000);
    trial.lose_the_last_block();
    trial.run(5_000);
    trial.assert_the_choice_stands();
    trial.restart_owner(Stop::Wipe);
    trial.write_at_random(&mut Model::new(), 20);
    trial.run(5_000);
    trial.assert_the_choice_stands();
}

#[test]
fn a_choice_that_has_outlived_its_causes_comes_back_late() {
    let mut trial = trial(7, 1);
    let keeper = trial.back_up_before_a_spare();
    trial.choose_and_drop_the_cause();
    trial.restore_all_but(keeper);
    trial.recover();
    trial.run(5_000);
    trial.assert_the_choice_stands();
}

/// A witness of release 0.6.0 would call it a lie.
#[test]
fn such_a_choice_is_a_conflict_until_the_roster_is_in_the_sixth_format() {
    let mut trial = trial_in(Format::Fifth, 7, 1);
    trial.choose_and_drop_the_cause();
    trial.run(3_000);
    trial.lose_the_last_block();
    trial.run(5_000);
    let choice = trial.tuple("pick(1)");
    assert_eq!(trial.status().conflicts.listed[0].other, Some(choice.clone()));
    assert!(!trial.sealed_state().contains(&choice));

    let upgraded = trial.world.cluster.rosters().upgraded(Format::Sixth, &root_key(), None);
    trial.world.spread(upgraded.unwrap());
    trial.run(10_000);
    trial.assert_the_choice_stands();
}

#[test]
fn inputs_that_have_no_room_in_the_block_of_an_accepted_loss_follow_it_within_its_gap() {
    for restarts in [false, true] {
        let (mut trial, mut model) = (trial(7, 1 << 18), Model::new());
        trial.write_at_random(&mut model, 20);
        trial.run(3_000);
        trial.world.host(trial.owner).block_bytes = 4 << 10;
        trial.lose_the_last_block();
        trial.world.host(trial.owner).block_bytes = Tuning::default().block_bytes;
        if restarts {
            trial.restart_owner(Stop::Kill);
        }
        let is_whole = |trial: &Trial| trial.sealed_state().is_superset(&standing(&model));
        assert!(!is_whole(&trial));
        for _ in 0..300 {
            assert!(is_whole(&trial) || trial.is_in_gap());
            trial.run(100);
        }
        assert!(is_whole(&trial) && !trial.is_in_gap() && trial.status().late_writes.is_none());
    }
}

fn compare_with_the_model(loss: Loss) {
    for seed in seeds("INQUEST_LOSSES", 7..8) {
        for (max_writes, restarts) in [(1, 0), (1, 2), (7, 0), (1 << 18, 0)] {
            println!("{max_writes} at a time, with {restarts} restarts");
            let (mut trial, keeper, model) = stage(loss, seed, max_writes);
            let (before, expected) = (trial.sealed_state(), standing(&model));
            trial.world.heal();
            trial.world.start(keeper);
            for _ in 0..restarts {
                trial.await_some_writes();
                trial.restart_owner(Stop::Kill);
            }
            for _ in 0..100 {
                trial.run(200);
                let state = trial.sealed_state();
                assert!(state.iter().all(|it| before.contains(it) || expected.contains(it)));
                if state != before && state != expected {
                    assert!(trial.is_in_gap() && trial.status().late_writes.is_some());
                }
            }
            trial.recover();
            assert_eq!(trial.sealed_state(), expected);
            assert_eq!((&trial.status().late_writes, trial.status().conflicts.count), (&None, 0));
            assert!(!trial.is_in_gap());
            trial.restart_owner(Stop::Kill);
            for _ in 0..200 {
                trial.run(100);
                assert_eq!(trial.status().late_writes, None, "nothing is missing any more");
            }
            trial.assert_nobody_lied();
        }
    }
}

fn trial(seed: u64, max_writes: usize) -> Trial {
    trial_in(Format::LATEST, seed, max_writes)
}

fn trial_in(format: Format, seed: u64, max_writes: usize) -> Trial {
    let mut trial = Trial::of_plain_node_in(format, seed);
    let host = trial.world.host(trial.owner);
    (host.late_writes, host.snapshot_floor) = (max_writes, Some(1_024));
    trial.restart_owner(Stop::Kill);
    trial.world.add_rules(RULES);
    trial.run(5_000);
    trial
}

/// The node has gone on without writes that only the keeper has, which is down.
fn stage(loss: Loss, seed: u64, max_writes: usize) -> (Trial, NodeId, Model) {
    let (mut trial, mut model) = (trial(seed, max_writes), Model::new());
    trial.write_at_random(&mut model, 2);
    trial.run(3_000);
    let keeper = match loss {
        Loss::Restore => trial.back_up_before_a_spare(),
        Loss::WholeLog => trial.plain_witness(),
    };
    // The choice comes back only if it is given before what bars it.
    let choice = ["item(1000, 0)", "pick(1000)"].map(|it| (it.into(), true));
    trial.confirm_batch(&mut model, choice);
    trial.write_at_random(&mut model, 20);
    trial.confirm_batch(&mut model, [("barred(1000)".into(), true)]);
    match loss {
        Loss::Restore => trial.restore_all_but(keeper),
        Loss::WholeLog => trial.lose_the_log_but_at(keeper),
    }
    trial.await_owner();
    trial.write_at_random(&mut model, 2);
    trial.run(3_000);
    (trial, keeper, model)
}

fn standing(model: &Model) -> BTreeSet<Tuple> {
    model.values().filter(|it| it.present).map(|it| it.tuple.clone()).collect()
}

impl Trial {
    /// Many of them repeat what stands, or drop what does not.
    fn write_at_random(&mut self, model: &mut Model, batches: usize) {
        for _ in 0..batches {
            let rng = &mut self.world.rng;
            let write = |_| match (rng.random_range(0..KEYS), rng.random_range(0..3)) {
                (key, 0) => (format!("item({key})"), false),
                (key, value) => (format!("item({key}, {value})"), true),
            };
            let batch = Vec::from_iter((0..50).map(write));
            self.confirm_batch(model, batch);
        }
    }

    fn confirm_batch(
        &mut self,
        model: &mut Model,
        batch: impl IntoIterator<Item = (String, bool)>,
    ) {
        let change = |(text, present): (String, bool)| match present {
            true => Change { tuple: self.tuple(&text), present },
            false => self.change(&text, false),
        };
        let changes = Vec::from_iter(batch.into_iter().map(change));
        model.extend(changes.iter().map(|it| (it.tuple.key().to_vec(), it.clone())));
        self.world.host(self.owner).application.write(changes, true);
        self.world.wake_application(self.owner);
        self.await_confirmation();
    }

    fn choose_and_drop_the_cause(&mut self) {
        let writes = [("item(1, 0)", true), ("pick(1)", true), ("item(1)", false)];
        self.confirm_batch(&mut Model::new(), writes.map(|(text, present)| (text.into(), present)));
    }

    #[track_caller]
    fn assert_the_choice_stands(&self) {
        let (cluster, seal) = (&self.world.cluster, self.world.history.latest_seal().unwrap());
        let pattern = cluster.latest_program().parse_pattern("pick(_)", cluster.roster()).unwrap();
        let ask = |subject| {
            let scope = Scope { from: seal.horizon(), to: seal.horizon(), lookback_ms: 3_600_000 };
            let question = Question { subject, scope };
            let asked = ask_through(cluster, seal, 0, &question, true, &[], everyone(&self.world));
            asked.filter(|it| it.checks_offline == Some(true)).unwrap().verdict.answer
        };
        let node = self.owner;
        let listed = ask(Subject::Get { node, pattern: pattern.clone() });
        assert!(listed.complete && listed.tuples.len() == 1, "{listed:#?}");
        let causes = ask(Subject::Why { node, pattern, change: None });
        assert!(!causes.complete, "{causes:#?}");
        assert!(causes.faults.iter().all(|it| it.kind != FaultKind::Lied), "{causes:#?}");
        assert_eq!(self.status().conflicts.count, 0);
        self.assert_nobody_lied();
    }

    fn await_owner(&mut self) {
        let owner = self.owner;
        self.wait(|world| world.is_recording(owner));
    }

    /// Until the journal has some more of them.
    fn await_some_writes(&mut self) {
        let owner = self.owner.index();
        self.wait(|world| {
            let files = world.hosts[owner].disk.folder().list().unwrap();
            files.contains(&"late-writes".into())
        });
        self.run(100);
    }

    fn status(&self) -> &Status {
        &self.world.hosts[self.owner.index()].process.as_ref().unwrap().status
    }

    fn has_ended_its_run_after(&self, time: u64) -> bool {
        let (state, feed) = (self.sealed_state(), self.tuple("cache(0, 0, 0)").table());
        let lease = state.iter().find(|it| it.table() == feed).unwrap();
        let values = self.world.cluster.latest_program().values(lease);
        matches!(values[..], [Some(Value::Int(since)), Some(Value::Int(until)), Some(Value::Int(0))] if since > until.max(time))
    }

    fn is_in_gap(&self) -> bool {
        let end = self.sealed_head().body.closed;
        self.admitted_spans(self.owner).iter().any(|it| it.from < end && end <= it.until)
    }

    /// The tuples that stand by the sealed log.
    fn sealed_state(&self) -> BTreeSet<Tuple> {
        let seal = self.world.history.latest_seal().unwrap();
        let mut model = Model::new();
        for record in sealed_records(&self.world, seal, self.owner) {
            if record.entry == inquest_log::Entry::Lost {
                model.clear();
            } else if let Some(event) = record.entry.event() {
                let change = Change { tuple: event.tuple.clone(), present: event.present };
                model.insert(event.tuple.key().to_vec(), change);
            }
        }
        standing(&model)
    }
}
