//! A link that is reset and comes back within one burst. A mark would excuse a wrong cause with the judge.

use inquest_check::Answer;

use crate::case::Case;
use crate::play::Played;

/// Each root cause, and whether it is tested.
fn causes(case: &str) -> Vec<(String, bool)> {
    let case = Case::parse(case);
    let Answer { vertices, root_causes, .. } = Played::new(&case).unwrap().ask(&case.questions[0]);
    let causes = root_causes.iter().filter_map(|id| vertices.iter().find(|it| it.id == *id));
    causes.map(|it| (format!("{} {}", it.node, it.tuple), !it.is_untested())).collect()
}

#[test]
fn the_return_of_a_link_is_a_cause_of_a_flap_although_news_came_in_its_tick() {
    let found = causes(include_str!(
        "examples/a_new_value_in_the_tick_of_a_new_session_is_no_tested_cause_of_a_flap.case"
    ));
    let expected = [("r-0 beat7(a, 2)", false), ("r-2 reset(r-0)", true), ("r-0 reset(r-2)", true)];
    assert_eq!(found, expected.map(|(cause, is_tested)| (cause.to_owned(), is_tested)));
}

#[test]
fn the_return_of_a_link_is_no_cause_of_a_difference_that_others_give() {
    let found = causes(include_str!(
        "examples/a_link_that_came_back_in_a_count_down_is_no_tested_cause.case"
    ));
    assert_eq!(found, [("r-2 link0(r-1, 3)".to_owned(), true)]);
}
