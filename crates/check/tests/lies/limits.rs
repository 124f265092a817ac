//! Logs that are built to cost a checker dear.

use inquest_check::{Claim, Evidence, Frame, Look, Subject};
use inquest_log::Unread;

use crate::stage::Stage;

/// Any node can send any other an accusation against itself, and so pick the look that is run.
fn test_absence(stage: &Stage, text: &str, since_ms: u64) -> Result<(), Unread> {
    let pattern = stage.pattern(text);
    let mut scope = stage.question(Subject::Find { pattern: pattern.clone() }).scope;
    scope.from = scope.to.minus_ms(since_ms);
    let look = Box::new(Look::Absence(Box::new(pattern)));
    let claim = Claim::Unreadable { look, frame: Frame { scope, forward: false } };
    Evidence::prove(&stage.cluster, &stage.head(0), &stage.nodes[0].pages, claim).map(drop)
}

/// `r-0` under rules with a cross product, whose results it has left out.
fn inflated(rows: usize) -> Stage {
    let mut stage = Stage::new(&[]);
    stage.amend(|roster| {
        roster.program +=
            "derived pair(a: text, b: text). rule pairs: pair(A, B) :- job(A), task(B, _).";
    });
    stage.nodes[0].signer.roster_version = 1;
    for index in 0..rows {
        stage.put(0, &format!("job(j{index})"));
        stage.put(0, &format!("task(t{index}, t)"));
    }
    stage.close(1_000);
    stage
}

#[test]
fn a_cross_product_is_cut_off() {
    assert_eq!(test_absence(&inflated(20), "pair(_, _)", 0), Ok(()));
    assert_eq!(test_absence(&inflated(1_200), "pair(_, _)", 0), Err(Unread::TooLarge));
}

#[test]
fn a_window_that_reads_a_large_state_at_each_of_many_instants_is_cut_off() {
    assert_eq!(test_absence(&inflated(20), "job(_)", 1_500), Ok(()));
    assert_eq!(test_absence(&inflated(4_200), "job(_)", 1_500), Err(Unread::TooLarge));
}
