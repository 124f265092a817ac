//! Shrunk cases that still get a wrong answer. One that is fixed moves to `examples`.

use crate::case::Case;
use crate::sweep::finds;

#[test]
#[should_panic(expected = "wrong answers")]
fn known_issue_a_tuple_with_other_grounds_is_no_effect() {
    judge(include_str!("known_issues/a_tuple_with_other_grounds_is_no_effect.case"));
}

#[test]
#[should_panic(expected = "wrong answers")]
fn known_issue_the_loss_of_a_passing_value_is_no_effect() {
    judge(include_str!("known_issues/the_loss_of_a_passing_value_is_no_effect.case"));
}

fn judge(case: &str) {
    let finds = finds(&Case::parse(case), |_| true).expect("the rules allow the story's choices");
    assert!(finds.is_empty(), "wrong answers:\n{}", finds[0].comments);
}
