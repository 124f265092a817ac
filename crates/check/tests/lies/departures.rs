//! Questions about nodes that have left the roster, or have yet to start.

use inquest_check::Subject;
use inquest_check::answer::Outcome;
use inquest_roster::Standing;

use crate::stage::{PREFIX, ROUTE, Stage};

/// Its log ends here, and a second later every other node takes up the roster without it.
fn retire(stage: &mut Stage, node: usize) {
    stage.nodes[node].is_dead = true;
    stage.close(1_000);
    stage.amend(|roster| roster.nodes[node].standing = Standing::Retired);
    (0..stage.nodes.len()).filter(|&other| other != node).for_each(|other| stage.upgrade(other));
    stage.wait(3);
}

#[test]
#[should_panic(expected = "a complete answer denies the withdrawal")]
fn known_issue_what_a_retired_node_withdrew_was_never_originated() {
    let mut stage = Stage::new(&[]);
    stage.put(1, &format!("originate({PREFIX})"));
    stage.retract(1, &format!("originate({PREFIX})"));
    stage.wait(3);
    assert_eq!(stage.why_not(0, ROUTE).outcome, Some(Outcome::Withdrawn));
    retire(&mut stage, 1);
    let answer = stage.why_not(0, ROUTE);
    let is_right = !answer.complete || answer.outcome == Some(Outcome::Withdrawn);
    assert!(is_right, "a complete answer denies the withdrawal");
}

#[test]
#[should_panic(expected = "a complete answer lacks the node")]
fn known_issue_find_loses_a_node_that_was_retired_before_its_last_second_was_sealed() {
    let mut stage = Stage::new(&[]);
    stage.put(1, &format!("originate({PREFIX})"));
    stage.wait(3);
    let mut question = stage.question(Subject::Find { pattern: stage.pattern(ROUTE) });
    (question.scope.from, question.scope.to) = (stage.now.plus_ms(100), stage.now.plus_ms(100));
    retire(&mut stage, 1);
    let answer = stage.walk(question).1.answer;
    assert!(!answer.complete || answer.nodes == ["r-1"], "a complete answer lacks the node");
}
