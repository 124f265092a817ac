//! A link with more in doubt than can be settled is a permanent gap only if both logs were read.

use inquest_check::{Answer, Question, Subject};

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};
use crate::withheld::without_each_page;

fn lasting_gaps(answer: &Answer) -> Vec<&str> {
    answer.missing.iter().filter(|gap| !gap.retry).map(|gap| &*gap.reason).collect()
}

/// `r-0` goes on with `work` while its log is not sealed, and seals it afterwards.
fn assert_fills_once_sealed(work: impl FnOnce(&mut Stage)) {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let from = stage.now;
    stage.nodes[0].is_dead = true;
    work(&mut stage);
    stage.wait(3);
    let mut question =
        stage.question(Subject::History { node: id(1), pattern: stage.pattern(ROUTE) });
    question.scope.from = from;
    let ask = |stage: &Stage, question: &Question| stage.walk(question.clone()).1.answer;

    let early = ask(&stage, &question);
    assert!(!early.complete);
    assert_eq!(lasting_gaps(&early), [""; 0]);
    stage.nodes[0].is_dead = false;
    stage.wait(3);
    assert!(ask(&stage, &question).is_clean());
}

#[test]
fn many_messages_from_a_sender_that_is_not_sealed_yet_leave_no_permanent_gap() {
    assert_fills_once_sealed(|stage| {
        for write in [Stage::retract, Stage::put].repeat(300) {
            write(stage, 0, &format!("originate({PREFIX})"));
            stage.flush(0);
        }
    });
}

#[test]
fn many_batches_from_a_sender_that_is_not_sealed_yet_leave_no_permanent_gap() {
    assert_fills_once_sealed(|stage| {
        for index in 0..1_100 {
            stage.put(0, &format!("originate(11.{}.{}.0/24)", index / 256, index % 256));
            stage.settle();
        }
    });
}

/// `r-1` leaves out the offers of six prefixes.
#[test]
fn disputes_that_a_missing_page_leaves_open_are_no_permanent_gap() {
    let mut stage = Stage::new(&[(0, 1, 1), (2, 3, 1)]);
    stage.open(0, 1);
    stage.wait(2);
    for index in 0..6 {
        stage.put(0, &format!("originate(11.0.{index}.0/24)"));
    }
    let offers = stage.tell(0, 1);
    stage.admit(1, &offers);
    stage.wait(3);
    stage.put(0, &format!("originate({PREFIX})"));
    stage.wait(3);
    let pattern = stage.pattern("route(_)");
    let question = stage.question(Subject::History { node: id(1), pattern });
    assert_eq!(stage.walk(question.clone()).1.answer.named(), ["r-1 bad-batch"]);
    for log in [0, 1] {
        for answer in without_each_page(&stage, log, question.clone()) {
            assert_eq!(lasting_gaps(&answer), [""; 0]);
        }
    }
}
