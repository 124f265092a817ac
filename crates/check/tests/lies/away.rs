//! A node that says that it was away keeps its beliefs meanwhile, unless that is shown to be false.

use inquest_check::answer::{Kind, Status};
use inquest_check::{Answer, FaultKind, Question, Subject};
use inquest_log::{Batch, Entry, ResetReason};
use inquest_roster::{Incarnation, Standing, Time};

use crate::bursts::{ORIGIN, burst, causes, quiet};
use crate::stage::{Conduct, PREFIX, ROUTE, Reading, Stage, id};

/// A line of three, in which `r-1` has just stopped logging.
struct Absent {
    stage: Stage,
    since: Time,
}

impl Absent {
    fn new() -> Self {
        let mut stage = quiet(&[(0, 1, 1), (1, 2, 1)]);
        stage.open(1, 0);
        stage.wait(1);
        stage.nodes[1].is_dead = true;
        Self { since: stage.now, stage }
    }

    /// `r-0` has withdrawn the route, and `r-1` has not taken that.
    fn behind() -> Self {
        let mut absent = Self::new();
        absent.stage.retract(0, ORIGIN);
        absent.stage.flush(0);
        absent
    }

    /// `r-1` signs heartbeats for some peers. The others give it up.
    fn pass(&mut self, seconds: u64, fed: &[usize]) {
        for peer in [0, 2].into_iter().filter(|peer| !fed.contains(peer)) {
            self.stage.reset(peer, 1);
            self.stage.flush(peer);
        }
        for _ in 0..seconds {
            fed.iter().for_each(|&peer| self.stage.deliver(1, peer));
            self.stage.close(1_000);
        }
    }

    fn log_absence(&mut self) {
        let since = std::mem::replace(&mut self.since, self.stage.now);
        self.stage.log(1, Entry::Away { since });
    }

    /// It logs its absence, and resets its links.
    fn come_back(mut self) -> Stage {
        self.log_absence();
        let mut stage = self.stage;
        stage.nodes[1].is_dead = false;
        [0, 2].into_iter().for_each(|peer| stage.reset_for(1, peer, ResetReason::Away));
        stage.flush(1);
        stage.close(1_000);
        stage
    }

    fn get(&self, node: usize) -> Question {
        self.stage.question(Subject::Get { node: id(node), pattern: self.stage.pattern(ROUTE) })
    }
}

#[track_caller]
fn assert_clean(answer: &Answer) {
    assert!(answer.complete && answer.faults.is_empty(), "{answer:#?}");
    assert!(answer.vertices.iter().all(|it| it.status == Status::Verified), "{answer:#?}");
}

#[test]
fn a_route_stands_through_an_absence_and_goes_at_the_return() {
    for seconds in [10, 100] {
        let mut absent = Absent::behind();
        absent.pass(seconds, &[]);
        let pattern = absent.stage.pattern(ROUTE);
        let meanwhile = absent.stage.question(Subject::Burst { node: id(1), pattern });
        let stage = absent.come_back();
        let answer = stage.walk(meanwhile).1.answer;
        assert_clean(&answer);
        assert_eq!(answer.vertices[0].kind, Kind::Appear);
        assert!(answer.vertex(0, Kind::InFlight).withdrawal);

        let answer = burst(&stage, 1, ROUTE);
        assert_clean(&answer);
        assert!(causes(&answer).contains(&("r-0", Kind::Retract, ORIGIN)));
        assert!(answer.vertex(1, Kind::Reset).note.as_ref().unwrap().contains("not running"));
    }
}

#[test]
fn a_forged_route_that_outlives_its_offer_at_an_absent_node_names_the_liar() {
    let mut stage = Stage::new(&[(3, 0, 5), (0, 1, 1), (1, 2, 1)]);
    stage.nodes[0].conduct = Conduct::Cheap;
    stage.put(3, ORIGIN);
    stage.wait(7);
    stage.nodes[1].is_dead = true;
    let mut absent = Absent { since: stage.now, stage };
    absent.pass(7, &[]);
    absent.stage.retract(3, ORIGIN);
    absent.stage.flush(3);
    absent.stage.deliver(3, 0);
    absent.stage.flush(0);
    absent.stage.close(2_000);
    let (node, pattern) = (id(1), absent.stage.pattern(ROUTE));
    let true_route = absent.stage.pattern(&format!("route({PREFIX}, r-0, 6)"));
    let subjects = [
        Subject::Get { node, pattern: pattern.clone() },
        Subject::Find { pattern },
        Subject::WhyNot { node, pattern: true_route },
    ];
    let questions = subjects.map(|subject| {
        let mut question = absent.stage.question(subject);
        question.scope.from = question.scope.to;
        question
    });
    let stage = absent.come_back();
    for question in questions {
        let answer = stage.walk(question).1.answer;
        assert!(answer.faults.iter().map(|it| &it.node).eq(["r-0"]), "{answer:#?}");
    }
}

#[test]
fn a_peer_that_died_or_was_excluded_meanwhile_leaves_no_gap_at_the_reset() {
    let mut absent = Absent::new();
    absent.pass(2, &[]);
    absent.stage.nodes[0].is_dead = true;
    absent.stage.close(30_000);
    absent.log_absence();
    let mut stage = absent.stage;
    stage.nodes[1].is_dead = false;
    stage.reset_for(1, 0, ResetReason::Excluded);
    stage.flush(1);
    stage.close(2_000);
    stage.amend_noting(Some(0), |roster| roster.nodes[0].standing = Standing::Quarantined);
    (1..stage.nodes.len()).for_each(|node| stage.upgrade(node));
    stage.close(1_000);
    let answer = burst(&stage, 1, ROUTE);
    assert_clean(&answer);
    assert_eq!(causes(&answer), [("r-1", Kind::Reset, "reset(r-0)")]);
}

#[test]
fn a_route_of_a_peer_that_was_retired_meanwhile_stands_with_no_gap_until_the_return() {
    for seconds in [10, 30] {
        let mut absent = Absent::new();
        absent.pass(2, &[]);
        absent.stage.nodes[0].is_dead = true;
        absent.stage.amend_noting(Some(0), |roster| roster.nodes[0].standing = Standing::Retired);
        (2..absent.stage.nodes.len()).for_each(|node| absent.stage.upgrade(node));
        absent.stage.close(seconds * 1_000);
        let meanwhile = absent.get(1);
        absent.stage.close(seconds * 500);
        absent.log_absence();
        let mut stage = absent.stage;
        stage.nodes[1].is_dead = false;
        stage.reset_for(1, 0, ResetReason::Away);
        stage.flush(1);
        stage.close(1_000);
        stage.upgrade(1);
        stage.close(1_000);
        let answer = stage.walk(meanwhile).1.answer;
        assert_clean(&answer);
        assert_eq!(answer.tuples.len(), 1);
    }
}

#[test]
fn a_node_that_feeds_a_peer_in_its_absence_is_named() {
    for (fed, asked) in [(0, 1), (2, 2)] {
        let mut absent = Absent::behind();
        absent.pass(30, &[fed]);
        let question = absent.get(asked);
        let answer = absent.come_back().walk(question).1.answer;
        assert_eq!(answer.named(), ["r-1 false-absence"]);
        assert!(answer.names_a_liar());
        assert_eq!(answer.tuples.len(), 1);
    }
}

#[test]
fn heartbeats_that_can_have_been_signed_ahead_prove_nothing() {
    let mut absent = Absent::behind();
    absent.pass(17, &[0, 2]);
    let questions = [1, 2].map(|node| absent.get(node));
    absent.pass(20, &[]);
    let stage = absent.come_back();
    questions.into_iter().for_each(|question| assert_clean(&stage.walk(question).1.answer));
}

#[test]
fn heartbeats_of_an_earlier_run_show_only_lost_data() {
    let mut absent = Absent::behind();
    absent.pass(30, &[0, 2]);
    let question = absent.get(1);
    absent.stage.nodes[1].signer.incarnation = Incarnation([2; 8]);
    let answer = absent.come_back().walk(question).1.answer;
    assert!(matches!(&answer.faults[..], [fault] if fault.kind == FaultKind::LostData));
}

#[test]
fn a_third_absence_in_a_row_keeps_no_belief() {
    for (count, named) in [(2, vec![]), (3, vec!["r-1 overheld"])] {
        let mut absent = Absent::behind();
        absent.pass(10, &[0, 2]);
        for _ in 1..count {
            absent.log_absence();
            absent.pass(10, &[0, 2]);
        }
        let question = absent.get(2);
        assert_eq!(absent.come_back().walk(question).1.answer.named(), named);
    }
}

#[test]
fn a_belief_lasts_one_hold_time_after_an_absence() {
    for (seconds, named) in [(5, vec![]), (7, vec!["r-1 overheld"])] {
        let mut absent = Absent::behind();
        absent.pass(10, &[]);
        absent.log_absence();
        absent.stage.nodes[1].is_dead = false;
        absent.pass(seconds, &[]);
        assert_eq!(absent.stage.walk(absent.get(1)).1.answer.named(), named);
    }
}

#[test]
fn an_absence_cannot_cover_time_that_the_node_has_closed() {
    let mut absent = Absent::behind();
    absent.stage.nodes[1].is_dead = false;
    absent.pass(10, &[]);
    absent.stage.nodes[1].is_dead = true;
    let early = absent.get(1);
    absent.pass(2, &[]);
    let late = absent.get(1);
    let stage = absent.come_back();
    for (question, named) in [(early, "r-1 overheld"), (late, "r-1 misdated")] {
        assert_eq!(stage.walk(question).1.answer.named(), [named]);
    }
}

/// `r-1` has `taken` an offer, and goes away. `r-0` loses that send with its disk.
fn away_after_a_lost_offer(taken: fn(&mut Stage, &Batch)) -> Answer {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, ORIGIN);
    let offer = stage.tell(0, 1);
    taken(&mut stage, &offer);
    stage.wipe(0);
    stage.close(1);
    stage.nodes[1].is_dead = true;
    let mut absent = Absent { since: stage.now, stage };
    absent.stage.close(10_000);
    let question = absent.get(1);
    absent.come_back().walk(question).1.answer
}

#[test]
fn an_offer_that_its_sender_has_lost_cannot_be_left_out_before_an_absence() {
    let answer = away_after_a_lost_offer(|stage, offer| stage.admit(1, offer));
    assert!(answer.named().contains(&"r-1 bad-batch".to_owned()), "{answer:#?}");
}

#[test]
fn a_lost_offer_that_was_withdrawn_is_no_gap_in_an_absence() {
    assert_clean(&away_after_a_lost_offer(|stage, offer| {
        stage.accept(1, offer);
        stage.retract(0, ORIGIN);
        stage.settle();
    }));
}
