//! What questions show of a log that has had several histories.

use inquest_check::{Answer, Question, Scope, Subject};
use inquest_query::on_other_branches;
use inquest_roster::{NodeId, Time};

use super::{Kind, NODES, Sequence, Site, Step};
use crate::sim::plan::Action;

const OWNER: NodeId = NodeId(3);

/// The fleet goes back to an older backup, and then to a newer one. The owner's disk is from in between.
#[test]
fn a_branch_that_its_owner_has_set_aside_is_not_read_for_the_time_before_it_began() {
    let mut site = Site::new(1, NODES);
    site.run(5_000);
    let sealed = site.put_at(OWNER);
    site.run(3_000);
    let older = std::mem::take(&mut site.backups);
    site.back_up();
    let newer = std::mem::replace(&mut site.backups, older);
    site.play("restore-all:3");
    let left = site.put_at(OWNER);
    site.run(5_000);
    site.back_up();
    let between = std::mem::replace(&mut site.backups, newer);
    site.play("restore-all:3");
    site.backups = between;
    site.play("restore-one:3");
    site.follow_the_manual();

    assert_eq!(site.get(left).tuples.len(), 1);
    assert_eq!(site.get(sealed).tuples.len(), 1, "the sealed write is hidden");
    assert_eq!(site.judge(), Ok(()));
}

#[test]
fn get_shows_both_histories_of_one_date() {
    let mut site = Site::new(1, NODES);
    site.run(20_000);
    let left = site.put_at(OWNER);
    site.play("retire:4 restore-behind:3");
    let sealed = site.put_at(OWNER);
    site.follow_the_manual();

    assert_eq!(site.get(left).tuples.len(), 1);
    assert!(site.history_has(sealed));
    let time = site.writes[sealed].confirmed.as_ref().unwrap().time;
    let subject = Subject::Get { node: OWNER, pattern: site.pattern(&site.writes[sealed].text) };
    let found = site.ask_each_branch(subject, time, time);
    assert!(found.iter().any(|it| it.tuples.len() == 1), "the sealed write is hidden");
    assert!(found.iter().all(|it| !it.complete));
}

#[test]
fn history_reads_a_left_branch() {
    let mut site = Site::new(1, NODES);
    let left = site.put_at(OWNER);
    site.play("retire:4 restore-all:3");
    let sealed = site.put_at(OWNER);
    site.follow_the_manual();

    assert_eq!(site.get(left).tuples.len(), 1);
    assert!(site.history_has(sealed));
    assert!(site.history_has(left), "only `get` reads the branch");
}

/// No disk has a trace of the second history, so it all looks like one restore.
#[test]
fn a_history_under_slow_clocks_is_in_doubt_although_a_restore_has_erased_it() {
    let mut site = Site::new(1, NODES);
    site.run(20_000);
    site.play("retire:4 restore-behind:3");
    site.world.act(Action::StepEveryClock(0));
    site.start(&[NodeId(4)]);
    site.take(Step { kind: Kind::RestoreAll, node: OWNER });
    site.follow_the_manual();
    assert_eq!(site.judge(), Ok(()));
}

/// Without marks, its disks would be those of the next test.
#[test]
fn a_power_cut_before_the_backup_of_a_marked_restore_brings_a_survivor_no_doubt() {
    let mut site = Site::new(1, NODES);
    site.play("marks:0 restart:2 add:0 backup:0 restore-most:9 recover-forgetting:2");
    let is_doubted = |node| site.world.cluster.rosters().doubts().iter().any(|it| it.node == node);
    assert!(is_doubted(OWNER) && !is_doubted(NodeId(2)));
}

#[test]
fn a_forgotten_node_of_a_restore_before_the_backup_is_doubted() {
    let steps = "1 restore-all:2 add:0 backup:0 restore-most:9 recover-forgetting:2";
    assert_eq!(Sequence::parse(steps).run(), Ok(()));
}

/// A retired node gives no write again. Both of its histories have blocks of that time, and `get` reads the other first.
#[test]
fn a_drop_in_one_history_of_a_retired_node_shows_on_its_branch() {
    let (mut site, node) = (Site::new(57_102_868, super::NODES), NodeId(5));
    site.play("accept-loss:6 damage:3 retire:6 restore-behind:6 retire:5 damage:5");
    site.follow_the_manual();
    let drop = site.writes.iter().find(|it| it.node == node && !it.change.present).unwrap();
    let (time, pattern) = (drop.confirmed.as_ref().unwrap().time, site.pattern(&drop.text));
    let answers = site.ask_each_branch(Subject::Get { node, pattern }, time, time);
    let has_the_drop = |it: &Answer| {
        it.tuples.is_empty() && it.missing.iter().all(|gap| gap.reason.contains("lacked writes"))
    };
    assert!(!answers[0].complete && !answers[0].tuples.is_empty());
    assert!(answers.iter().any(has_the_drop), "{answers:#?}");
}

impl Site {
    fn play(&mut self, steps: &str) {
        self.take_all(&Vec::from_iter(steps.split_whitespace().map(Step::parse)));
    }

    /// Gives the index of the write.
    fn put_at(&mut self, node: NodeId) -> usize {
        let first = self.writes.len();
        self.write_everywhere();
        first + self.writes[first..].iter().rposition(|it| it.node == node).unwrap()
    }

    /// About the time of a write.
    fn get(&self, index: usize) -> Answer {
        let write = &self.writes[index];
        let time = write.confirmed.as_ref().unwrap().time;
        self.ask(Subject::Get { node: write.node, pattern: self.pattern(&write.text) }, time, time)
    }

    fn history_has(&self, index: usize) -> bool {
        let write = &self.writes[index];
        let time = write.confirmed.as_ref().unwrap().time;
        let subject = Subject::History { node: write.node, pattern: self.pattern(&write.text) };
        let found = self.ask_each_branch(subject, time.minus_ms(500), time.plus_ms(500));
        found.iter().any(|answer| !answer.changes.is_empty())
    }

    /// As the commands do.
    fn ask_each_branch(&self, subject: Subject, from: Time, to: Time) -> Vec<Answer> {
        let question = Question { subject, scope: Scope { from, to, lookback_ms: 0 } };
        let others = on_other_branches(&question, &self.world.cluster);
        let ask = |Question { subject, scope }| self.ask(subject, scope.from, scope.to);
        [question].into_iter().chain(others).map(ask).collect()
    }
}
