//! Lies from before a question's window, which no witness has proven.

use inquest_check::{Answer, Subject};
use inquest_log::Entry;
use inquest_roster::Time;

use crate::bursts::{LINE, ORIGIN, quiet};
use crate::stage::{PREFIX, ROUTE, Stage, id};

/// `r-2` withdraws a route that it still has.
fn after_a_false_withdrawal() -> (Stage, Time) {
    let mut stage = quiet(&LINE);
    let (before, route) = (stage.now, stage.held(2, ROUTE));
    stage.log(2, Entry::Flush);
    let sent = format!("advert(to r-3, {PREFIX}, 2, [r-2, r-1, r-0])");
    stage.forge(2, stage.derived(2, "export", &sent, route, &[]));
    stage.wait(1);
    (stage, before)
}

fn since(stage: &Stage, subject: Subject, from: Time) -> Answer {
    let mut question = stage.question(subject);
    question.scope.from = from;
    let answer = stage.walk(question).1.answer;
    assert!(answer.complete, "{:?}", answer.missing);
    answer
}

#[test]
#[should_panic(expected = "the liar is not named")]
fn known_issue_a_lie_at_the_start_of_a_long_burst_names_its_liar() {
    let (mut stage, before) = after_a_false_withdrawal();
    for write in [Stage::retract, Stage::put].repeat(20) {
        write(&mut stage, 0, ORIGIN);
        stage.wait(2);
    }
    assert!(since(&stage, Subject::Effects { node: id(2), pattern: None }, before).names_a_liar());
    let why = Subject::Burst { node: id(3), pattern: stage.pattern(ROUTE) };
    let answer = since(&stage, why, stage.now.minus_ms(5_000));
    assert!(answer.vertices.iter().any(|it| it.node == "r-2"));
    assert!(answer.names_a_liar(), "the liar is not named");
}

#[test]
fn effects_say_that_a_lie_is_older_than_their_window() {
    let (mut stage, before) = after_a_false_withdrawal();
    let after = stage.now;
    stage.wait(7);
    let [wide, narrow] = [before, after]
        .map(|from| since(&stage, Subject::Effects { node: id(2), pattern: None }, from));
    assert!(
        wide.tainted.iter().flatten().any(|it| it.starts_with("r-4@")) && wide.limits.is_empty()
    );
    assert!(narrow.names_a_liar());
    assert!(matches!(&narrow.limits[..], [it] if it.ends_with("give an earlier --from")));
}
