//! A route that lost a selection keeps its cause, whatever goes on in the rest of the fleet.

use inquest_check::answer::Outcome;
use inquest_check::{Answer, Subject};
use inquest_roster::Position;
use inquest_rules::{Cause, Event, STANDARD, Value};

use super::{ORIGIN, causes};
use crate::stage::{PREFIX, ROUTE, Stage, id};

#[track_caller]
fn assert_lost_to(answer: &Answer, origin: usize) {
    let causes = causes(answer);
    assert_eq!(answer.outcome, Some(Outcome::LostSelection), "{causes:?}");
    assert!(causes.contains(&format!("r-{origin} Input {ORIGIN}")), "{causes:?}");
}

/// `r-3` reaches the origin `r-0` through `r-1` at cost 6. With `r-4` as an origin, `r-1` offers the
/// same cost for that, and `r-2` a lower one. `r-5` is behind `r-2`, and `r-6` behind that.
fn before_a_hijack() -> Stage {
    let links = [(0, 1, 3), (1, 3, 3), (3, 2, 2), (2, 4, 3), (1, 4, 3), (2, 5, 1), (5, 6, 1)];
    let mut stage = Stage::of(7, STANDARD, &links);
    stage.put(0, ORIGIN);
    stage.wait(2);
    stage
}

#[test]
fn a_new_origin_is_the_cause_although_the_loser_now_leads_there_too() {
    let links = [(4, 1, 3), (1, 3, 3), (3, 2, 2), (2, 0, 3), (1, 0, 3)];
    for wider in [None, Some("originate(10.0.0.0/7)")] {
        let mut stage = Stage::new(&links);
        stage.put(4, ORIGIN);
        wider.iter().for_each(|wider| _ = stage.put(4, wider));
        stage.wait(2);
        stage.put(0, ORIGIN);
        stage.wait(2);
        for key in [PREFIX, "10.0.0.1"] {
            let answer = stage.why_not(3, &format!("route({key}, r-1, 6)"));
            assert!(answer.is_clean(), "{key} {wider:?}");
            assert_lost_to(&answer, 0);
        }
    }
}

/// If `r-5` told of its origin, that would win in place of the other.
#[test]
fn an_origin_that_a_liar_keeps_back_does_not_hide_the_one_that_won() {
    let mut stage = before_a_hijack();
    stage.put(4, ORIGIN);
    stage.wait(2);
    let origin = stage.tuple(ORIGIN);
    let cause = Cause::Input;
    stage.forge(5, Event { tuple: origin, present: true, cause });
    stage.close(1_000);
    assert_lost_to(&stage.why_not(3, &format!("route({PREFIX}, r-1)")), 4);
}

#[test]
fn a_node_that_cannot_be_read_does_not_hide_the_origin_that_won() {
    for is_dead in [false, true] {
        let mut stage = before_a_hijack();
        stage.put(4, ORIGIN);
        stage.wait(2);
        stage.nodes[6].is_dead = is_dead;
        stage.meddle =
            Box::new(|_, request, reply| (request.head.signer.index() != 6).then_some(reply));
        stage.wait(2);
        let answer = stage.why_not(3, &format!("route({PREFIX}, r-1)"));
        assert!(answer.missing.iter().all(|gap| gap.node == "r-6"));
        assert_lost_to(&answer, 4);
    }
}

/// One end of every link changes its cost within the window, and each of those changes is tried.
#[test]
fn a_hijack_in_a_large_and_busy_fleet_has_a_complete_answer() {
    let (nodes, asker, hijacker) = (301, 150, 151);
    let links = |node: usize| {
        let peers = [node + 1, node + 5, node * 37 + 11].map(|peer| peer % nodes);
        peers.map(|peer| (node, peer, 1 + (node * peer % 7) as u32))
    };
    let links: Vec<_> = (0..nodes).flat_map(links).filter(|it| it.0 != it.1).collect();
    let mut stage = Stage::of(nodes, STANDARD, &links);
    stage.put(0, ORIGIN);
    stage.wait(1);
    let before = stage.event(asker, stage.held(asker, ROUTE)).tuple;
    let Some(Value::Node(hop)) = stage.cluster.latest_program().values(&before)[1] else {
        panic!("a route has a next hop")
    };
    stage.put(hijacker, ORIGIN);
    stage.wait(1);
    // The old hop is back for a moment while the first costs change.
    let from = stage.now.plus_ms(1);
    for more in [1, 0] {
        for &(node, peer, cost) in &links {
            stage.put(node, &format!("link(r-{peer}, {})", cost + more));
        }
        stage.wait(1);
    }
    let pattern = stage.pattern(&format!("route({PREFIX}, r-{})", hop.index()));
    let mut question = stage.question(Subject::WhyNot { node: id(asker), pattern });
    question.scope.from = from;
    let answer = stage.walk(question).1.answer;
    assert!(answer.is_clean() && answer.searched_from.is_none(), "{:?}", answer.missing);
    assert!(answer.limits.is_empty(), "{:?}", answer.limits);
    assert_lost_to(&answer, hijacker);
}

/// Each of three nodes prefers the way through the next. Without one filter, they would never settle.
#[test]
fn a_change_that_cannot_be_tried_leaves_the_answer_complete() {
    let rules = STANDARD
        .replace("prefer min cost", "prefer max cost")
        .replace("len(Path) < 128", "len(Path) < 3");
    let mut stage = Stage::of(4, &rules, &[(0, 1, 1), (0, 3, 1), (1, 2, 1), (2, 3, 1), (3, 1, 1)]);
    let from = stage.now;
    for (node, peer) in [(1, 2), (2, 3), (3, 1), (1, 3)] {
        stage.put(node, &format!("deny(r-{peer}, {PREFIX})"));
    }
    stage.put(0, ORIGIN);
    stage.wait(1);
    stage.put(0, "link(r-2, 1)");
    stage.put(2, "link(r-0, 1)");
    stage.wait(1);
    let pattern = stage.pattern(&format!("route({PREFIX}, r-0)"));
    let mut question = stage.question(Subject::WhyNot { node: id(2), pattern });
    question.scope.from = from;
    let answer = stage.walk(question).1.answer;
    assert!(answer.is_clean(), "{:?}", answer.missing);
    assert!(answer.outcome == Some(Outcome::LostSelection) && !answer.root_causes.is_empty());
    assert!(answer.limits.iter().any(|it| it.contains("not every change")));
}

#[test]
fn a_filter_on_neither_path_is_tried_before_newer_changes_of_links() {
    let answer =
        hold_back_a_better_offer(8_000, |stage| stage.put(4, &format!("deny(r-2, {PREFIX})")));
    assert!(answer.limits.iter().any(|it| it.contains("not every change")));
}

#[test]
fn a_cut_on_neither_path_is_found_behind_many_newer_changes() {
    assert!(
        hold_back_a_better_offer(30_000, |stage| stage.retract(4, "link(r-2, 1)"))
            .limits
            .is_empty()
    );
}

/// But for a change at `r-4`, `r-3` would go through `r-2`, and not through `r-1`. Then links further
/// off change their costs. The trials may read so many `rows`.
fn hold_back_a_better_offer(rows: usize, change: fn(&mut Stage) -> Position) -> Answer {
    let links = [(0, 1, 1), (1, 3, 5), (0, 2, 6), (2, 3, 1), (0, 4, 1), (4, 2, 1)];
    let tail = (5..30).map(|node| (node - 1, node, 1));
    let mut stage = Stage::of(30, STANDARD, &Vec::from_iter(links.into_iter().chain(tail.clone())));
    let cause = format!("r-4@{}", change(&mut stage));
    stage.put(0, ORIGIN);
    stage.wait(1);
    let from = stage.now;
    tail.for_each(|(peer, node, _)| _ = stage.put(node, &format!("link(r-{peer}, 2)")));
    stage.wait(1);
    let pattern = stage.pattern(&format!("route({PREFIX}, r-2)"));
    let mut question = stage.question(Subject::WhyNot { node: id(3), pattern });
    question.scope.from = from;
    assert!(stage.walk(question.clone()).1.answer.root_causes.contains(&cause));
    let mut walk = stage.start(question).trying_at_most(rows);
    let answer = walk.run(|source, request| stage.reply(source, request)).answer;
    assert!(answer.is_clean() && answer.root_causes.contains(&cause), "the cause is not named");
    answer
}
