//! Shrunk cases that still get a wrong answer. One that is fixed moves to `examples`.

use crate::case::Case;
use crate::sweep::finds;

#[test]
#[should_panic(expected = "wrong answers")]
fn known_issue_a_dropped_choice_is_named_beside_its_ban() {
    judge(include_str!("known_issues/a_dropped_choice_is_named_beside_its_ban.case"));
}

#[test]
#[should_panic(expected = "wrong answers")]
fn known_issue_a_value_that_cures_alone_is_named_beside_a_pair() {
    judge(include_str!("known_issues/a_value_that_cures_alone_is_named_beside_a_pair.case"));
}

#[test]
#[should_panic(expected = "wrong answers")]
fn known_issue_a_path_that_no_peer_could_give_blames_no_peer() {
    judge(include_str!("known_issues/a_path_that_no_peer_could_give_blames_no_peer.case"));
}

#[test]
#[should_panic(expected = "wrong answers")]
fn known_issue_a_link_that_no_long_cure_needs_is_not_named() {
    judge(include_str!("known_issues/a_link_that_no_long_cure_needs_is_not_named.case"));
}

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
