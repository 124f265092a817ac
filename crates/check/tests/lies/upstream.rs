//! States that are older than the lookback, and rest on a withdrawal that was ignored further up.

use inquest_check::Subject;
use inquest_check::answer::Status;

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

#[test]
fn a_standing_leaf_is_not_verified_because_its_state_was_met_before() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1), (2, 3, 1)]);
    stage.retract(0, &format!("originate({PREFIX})"));
    let withdrawal = stage.tell(0, 1);
    stage.admit(1, &withdrawal);
    stage.wait(60 + 30);
    stage.lookback_ms = 1_500;
    let answer = stage.why(3, ROUTE);
    assert_eq!(answer.named(), ["r-1 bad-batch"]);
    assert_eq!(answer.root_status(), Status::Unverified);
    assert!(answer.root_causes.is_empty());
}

/// Each of the sends that are owed must not be worked out again after every step.
#[test]
fn a_state_is_checked_while_a_node_upstream_is_in_the_middle_of_a_large_tick() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    for number in 0..3_000 {
        stage.put(0, &format!("originate(11.{}.{}.0/24)", number / 256, number % 256));
    }
    let routes = stage.tell(0, 1);
    stage.accept(1, &routes);
    stage.now = stage.now.plus_ms(2);
    let question = stage.question(Subject::Get { node: id(2), pattern: stage.pattern("route(_)") });
    stage.wait(1);
    let answer = stage.finish(stage.start(question)).1.answer;
    assert!(answer.complete && answer.tuples.len() == 1, "{:?}", answer.missing);
}
