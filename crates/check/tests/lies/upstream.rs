//! States that are older than the lookback, and rest on a withdrawal that was ignored further up.

use inquest_check::answer::Status;

use crate::stage::{PREFIX, ROUTE, Reading, Stage};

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
