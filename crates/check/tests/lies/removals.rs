//! A search for an earlier removal is bounded, and an answer claims only what it covered.

use inquest_check::answer::Outcome;
use inquest_check::{Scope, Subject};
use inquest_roster::Time;

use crate::stage::{PREFIX, ROUTE, Stage, id};

/// In logs without directories.
fn withdrawn(snapshots: usize) -> (Stage, Time) {
    withdrawn_in(Stage::in_second_format(&[(0, 1, 1)]), snapshots, |_| {})
}

/// The route is withdrawn, and then both nodes take `snapshots` more. Also gives the time between.
fn withdrawn_in(mut stage: Stage, snapshots: usize, meanwhile: fn(&mut Stage)) -> (Stage, Time) {
    stage.put(0, &format!("originate({PREFIX})"));
    stage.settle();
    stage.wait(1);
    stage.retract(0, &format!("originate({PREFIX})"));
    stage.wait(1);
    let gone = stage.now;
    for _ in 0..snapshots {
        (0..100).for_each(|tick| stage.flush(tick % 2));
        meanwhile(&mut stage);
        stage.wait(1);
    }
    (stage, gone)
}

#[test]
fn directories_take_a_search_past_any_number_of_snapshots_while_its_tables_are_quiet() {
    let (recent, old) =
        [2, 300].map(|it| withdrawn_in(Stage::new(&[(0, 1, 1)]), it, |_| {}).0).into();
    let (expected, answer) = (recent.why_not(1, ROUTE), old.why_not(1, ROUTE));
    assert_eq!((answer.outcome, answer.searched_from), (Some(Outcome::Withdrawn), None));
    assert_eq!(answer.root_causes, expected.root_causes);
    let why = old.why(1, ROUTE);
    assert_eq!((why.root, why.searched_from), (recent.why(1, ROUTE).root, None));
}

#[test]
fn with_directories_a_search_in_busy_tables_says_where_it_stopped() {
    let (stage, gone) = withdrawn_in(Stage::new(&[(0, 1, 1)]), 300, |stage| {
        stage.put(0, "originate(11.0.0.0/8)");
        stage.settle();
        stage.retract(0, "originate(11.0.0.0/8)");
    });
    let (cut, old) = (stage.why(1, ROUTE), stage.why_not(1, ROUTE));
    assert!(cut.root.is_none() && cut.searched_from > Some(gone.to_string()));
    assert!(old.is_clean() && old.searched_from > Some(gone.to_string()));
    assert_eq!(old.outcome, Some(Outcome::NotOriginated));
}

#[test]
fn why_not_finds_a_recent_withdrawal_and_does_not_deny_an_old_one() {
    let recent = withdrawn(2).0.why_not(1, ROUTE);
    assert_eq!((recent.outcome, &recent.searched_from), (Some(Outcome::Withdrawn), &None));

    // The other nodes' inputs are not searched as far back as the tuple that is asked about.
    let (stage, gone) = withdrawn(20);
    let older = stage.why_not(1, ROUTE);
    assert_eq!((older.outcome, &older.root_causes), (recent.outcome, &recent.root_causes));
    assert!(older.searched_from > Some(gone.to_string()));

    let (mut stage, gone) = withdrawn(40);
    let old = stage.why_not(1, ROUTE);
    assert!(old.is_clean() && old.searched_from > Some(gone.to_string()));
    assert_eq!(old.outcome, Some(Outcome::NotOriginated));

    let mut wide = stage.question(Subject::WhyNot { node: id(1), pattern: stage.pattern(ROUTE) });
    wide.scope.from = gone;
    assert_eq!(stage.walk(wide).1.answer.root_causes, recent.root_causes);

    stage.lookback_ms = 2_000;
    let whole = stage.why_not(1, ROUTE);
    assert_eq!((whole.outcome, whole.searched_from), (Some(Outcome::NeverOriginated), None));
}

#[test]
fn why_at_an_instant_says_where_it_stopped_and_a_window_goes_further() {
    let found = withdrawn(40).0.why(1, ROUTE);
    assert!(found.root.is_some() && found.searched_from.is_none());

    let (stage, gone) = withdrawn(300);
    let cut = stage.why(1, ROUTE);
    assert!(cut.root.is_none() && cut.searched_from > Some(gone.to_string()));

    let why = Subject::Why { node: id(1), pattern: stage.pattern(ROUTE), change: None };
    let mut question = stage.question(why);
    question.scope = Scope { from: gone.minus_ms(1_500), ..question.scope };
    let wide = stage.walk(question).1.answer;
    assert_eq!((wide.root, wide.searched_from), (found.root, None));
}
