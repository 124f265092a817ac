//! A node that was away passed nothing on. That does not hide what had changed behind it.

use inquest_check::answer::Outcome;
use inquest_check::{Answer, Subject};

use inquest_rules::STANDARD;
use itertools::iproduct;

use super::standing::play;
use super::{ORIGIN, causes, chain};
use crate::stage::{Conduct, PREFIX, ROUTE, Stage, id};

const DROP: &str = "r-0 Retract originate(10.0.0.0/8)";

/// The origin goes while some nodes behind it are away.
fn drop_behind(away: &[usize]) -> Stage {
    let mut stage = Stage::converged(&chain(5));
    away.iter().for_each(|&node| stage.pause(node, 60_000));
    stage.wait(1);
    stage.retract(0, ORIGIN);
    stage.wait(3);
    stage
}

/// Asks about now, once all are back.
fn ask_later(mut stage: Stage, subject: Subject) -> Answer {
    let question = stage.question(subject);
    stage.nodes.iter_mut().for_each(|node| node.conduct = Conduct::Correct);
    stage.wait(1);
    let answer = stage.walk(question).1.answer;
    assert!(answer.is_clean(), "{:?} {:?}", answer.missing, answer.faults);
    answer
}

/// After a long outage, a node dates its resets back, and sends what follows only when it is back.
#[test]
fn a_send_that_is_due_to_go_does_not_hide_the_withdrawal() {
    let mut stage = drop_behind(&[1]);
    stage.reset(1, 0);
    stage.reset(2, 1);
    stage.wait(2);
    stage.reopen(1, 2);
    let subject = Subject::WhyNot { node: id(2), pattern: stage.pattern(ROUTE) };
    assert_eq!(causes(&ask_later(stage, subject)), [DROP, "r-2 Reset reset(r-1)"]);
}

/// The node logged the filter, and stopped before the end of that tick.
#[test]
fn a_send_that_is_due_to_go_does_not_hide_the_filter() {
    let mut stage = Stage::converged(&chain(3));
    stage.pause(1, 60_000);
    let filter = format!("deny(r-2, {PREFIX})");
    stage.put(1, &filter);
    stage.wait(3);
    stage.reset(2, 1);
    stage.wait(2);
    stage.reopen(1, 2);
    let subject = Subject::WhyNot { node: id(2), pattern: stage.pattern(ROUTE) };
    let answer = ask_later(stage, subject);
    assert_eq!(causes(&answer), [&format!("r-1 Input {filter}"), "r-2 Reset reset(r-1)"]);
}

#[test]
fn two_nodes_that_are_away_in_a_row_do_not_hide_the_withdrawal() {
    let mut stage = drop_behind(&[1, 2]);
    stage.reset(3, 2);
    stage.wait(2);
    stage.reopen(2, 3);
    let subject = Subject::WhyNot { node: id(3), pattern: stage.pattern(ROUTE) };
    assert_eq!(causes(&ask_later(stage, subject)), [DROP, "r-3 Reset reset(r-2)"]);
}

#[test]
fn a_withdrawal_that_an_outage_kept_from_being_sent_is_why_a_route_stayed() {
    let mut stage = drop_behind(&[1]);
    stage.reset(1, 0);
    stage.wait(2);
    let subject = Subject::WhyStill { node: id(2), pattern: stage.pattern(ROUTE) };
    let answer = ask_later(stage, subject);
    assert_eq!(answer.outcome, Some(Outcome::SentNotReceived));
    let causes = answer.vertices.iter().filter(|it| answer.root_causes.contains(&it.id));
    let causes = Vec::from_iter(causes.map(|it| (&*it.node, it.note.as_deref())));
    assert_eq!(causes, [("r-1", Some("it was not sent, since r-1 was paused or down"))]);
}

/// Asks `r-2` about an offer that `r-1` still makes, having stopped in the tick of a change.
fn after_a_stale_offer(change: impl FnOnce(&mut Stage), asked: &str) -> Vec<String> {
    let mut stage = Stage::converged(&[(0, 1, 1), (0, 2, 1), (1, 2, 1)]);
    stage.pause(1, 60_000);
    change(&mut stage);
    stage.wait(3);
    stage.reset(2, 1);
    stage.wait(2);
    stage.reopen(1, 2);
    let subject = Subject::WhyNot { node: id(2), pattern: stage.pattern(asked) };
    causes(&ask_later(stage, subject))
}

/// The route of `r-1` now leads through `r-2`, so it may not be offered there.
#[test]
fn a_send_that_is_due_to_go_does_not_hide_what_fails_its_condition() {
    let offer = format!("advert(r-1, {PREFIX})");
    let raised = after_a_stale_offer(|stage| _ = stage.put(1, "link(r-0, 9)"), &offer);
    let cut = after_a_stale_offer(|stage| _ = stage.retract(1, "link(r-0, 1)"), &offer);
    assert_eq!(cut, ["r-2 Reset reset(r-1)", "r-1 Retract link(r-0, 1)"]);
    assert_eq!(raised, ["r-2 Reset reset(r-1)", "r-1 Input link(r-0, 9)"]);
}

/// Without the filter, `r-1` would offer a route that it keeps only because it is away.
#[test]
fn a_filter_at_a_node_that_is_away_does_not_hide_the_withdrawal() {
    let mut stage = Stage::converged(&chain(3));
    let filter = format!("deny(r-2, {PREFIX})");
    stage.put(1, &filter);
    stage.wait(1);
    stage.pause(1, 60_000);
    stage.retract(0, ORIGIN);
    stage.wait(3);
    let subject = Subject::WhyNot { node: id(2), pattern: stage.pattern(ROUTE) };
    let causes = causes(&ask_later(stage, subject));
    assert!(causes.contains(&format!("r-1 Input {filter}")), "{causes:?}");
    assert!(causes.iter().any(|it| it == DROP), "the withdrawal is not named");
}

/// Round a ring, the others fall back on the stale offer of the node that is away.
#[test]
fn a_filter_or_a_cut_link_at_a_node_that_is_away_hides_no_change_upstream() {
    let ring = [(0, 1, 1), (1, 2, 1), (1, 3, 1), (3, 4, 1), (4, 0, 5)];
    let cases: [(&[_], &[_], &[_]); 3] = [
        (&chain(3), &[(0, "-originate(P)")], &[DROP]),
        (&ring, &[(0, "-originate(P)")], &[DROP]),
        (&chain(3), &[(0, "deny(r-1, P)")], &["r-0 Input deny(r-1, 10.0.0.0/8)"]),
    ];
    let obstacles = [
        ("deny(r-2, P)", "r-1 Input deny(r-2, 10.0.0.0/8)"),
        ("-link(r-2, 1)", "r-1 Retract link(r-2, 1)"),
    ];
    for ((links, changes, missed), (obstacle, named)) in iproduct!(cases, obstacles) {
        let mut stage = Stage::converged(links);
        play(&mut stage, &[(1, obstacle)]);
        stage.pause(1, 60_000);
        play(&mut stage, changes);
        stage.wait(3);
        let subject = Subject::WhyNot { node: id(2), pattern: stage.pattern(ROUTE) };
        assert_eq!(causes(&ask_later(stage, subject)), [&[named], missed].concat(), "{links:?}");
    }
}

/// Without its own filter, `r-2` would offer the route that it has from `r-4`.
#[test]
fn a_filter_upstream_of_a_node_that_is_away_is_no_cause_beside_a_second_offer() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1), (2, 3, 1), (0, 4, 2), (4, 2, 2)]);
    let filter = format!("deny(r-3, {PREFIX})");
    stage.put(2, &filter);
    stage.wait(1);
    stage.pause(2, 60_000);
    stage.put(1, &format!("deny(r-2, {PREFIX})"));
    stage.wait(3);
    let subject = Subject::WhyNot { node: id(3), pattern: stage.pattern(ROUTE) };
    assert_eq!(causes(&ask_later(stage, subject)), [format!("r-2 Input {filter}")]);
}

#[test]
fn a_filter_at_a_node_that_is_away_hides_no_reset_upstream() {
    for (nodes, is_withdrawn) in iproduct!([4, 20], [false, true]) {
        let mut stage = Stage::of(nodes, STANDARD, &chain(nodes));
        play(&mut stage, &[(0, "originate(P)"), (2, "deny(r-3, P)")]);
        stage.pause(2, 60_000);
        stage.pause(0, 60_000);
        stage.reset(1, 0);
        if is_withdrawn {
            stage.retract(0, ORIGIN);
        }
        stage.wait(3);
        stage.reopen(0, 1);
        let subject = Subject::WhyNot { node: id(3), pattern: stage.pattern(ROUTE) };
        let mut named = vec!["r-2 Input deny(r-3, 10.0.0.0/8)", "r-1 Reset reset(r-0)"];
        named.extend(is_withdrawn.then_some(DROP));
        assert_eq!(causes(&ask_later(stage, subject)), named, "{nodes} nodes");
    }
}
