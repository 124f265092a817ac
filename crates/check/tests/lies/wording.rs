//! New rules may word a tuple otherwise. What is said of the past stays as it was.

use inquest_check::Subject;

use crate::stage::{PREFIX, ROUTE, Stage, id};

#[test]
fn new_sentences_reword_no_earlier_fault() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    stage.retract(0, &format!("originate({PREFIX})"));
    let withdrawal = stage.tell(0, 1);
    stage.admit(1, &withdrawal);
    stage.forge_receive(1, &withdrawal.messages[0]);
    stage.wait(3);
    let before = stage.why(1, ROUTE);
    assert!(before.faults[0].summary.contains("is reached via"), "{before:#?}");
    let subject = Subject::Why { node: id(1), pattern: stage.pattern(ROUTE), change: None };
    let question = stage.question(subject);
    stage.close(1_000);
    stage.amend(|roster| roster.program = roster.program.replace("is reached via", "lies behind"));
    (0..5).for_each(|node| stage.upgrade(node));
    stage.close(1_000);
    let after = stage.walk(question).1.answer;
    assert_eq!((after.faults, after.vertices), (before.faults, before.vertices));
}

#[test]
fn a_name_without_its_hyphen_suggests_that_name() {
    let stage = Stage::of(14, inquest_rules::STANDARD, &[]);
    assert_eq!(stage.cluster.roster().find("r13").unwrap_err().nearest, "r-13");
}
