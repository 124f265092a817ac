//! The state before a step is checked as well as the state after it.

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};
use inquest_check::{Claim, Evidence, Subject};
use inquest_log::Key;
use inquest_rules::{Cause, Event};

#[test]
fn a_step_taken_late_cannot_be_blamed_on_a_correct_peer() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 9)]);
    // r-1 cuts its own link, and logs no effect.
    let tuple = stage.tuple("link(r-0, 1)").key_only();
    let cut = stage.forge(1, Event { tuple, present: false, cause: Cause::Input });
    let key = Key::from_slice(stage.event(1, stage.held(1, ROUTE)).tuple.key());
    stage.close(1_000);
    stage.close(1_000);
    stage.retract(0, &format!("originate({PREFIX})"));
    let withdrawal = stage.tell(0, 1);
    stage.admit(1, &withdrawal);
    let trigger = stage.forge_receive(1, &withdrawal.messages[0]);
    let text = format!("route({PREFIX}, r-0, 1, [r-1, r-0])");
    stage.forge(1, stage.derived(1, "learn", &text, trigger, &[]));
    stage.close(1_000);
    let answer =
        stage.ask(Subject::Why { node: id(1), pattern: stage.pattern(ROUTE), change: None });

    // r-1's own log proves the lie, so the answer must not be clean.
    let claim = Claim::Inconsistent { key, before: cut + 1 };
    let proof = Evidence::prove(&stage.cluster, &stage.head(1), &stage.nodes[1].pages, claim);
    assert!(proof.unwrap().is_some());
    assert!(answer.root_causes.is_empty(), "blames {:?}", answer.root_causes);
    assert_eq!(answer.named(), ["r-1 inconsistent"]);
}
