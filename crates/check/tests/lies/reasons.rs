//! A why-not gives the right reason, and no more than it takes.

mod addresses;
mod blocks;
mod crowds;
mod incidents;
pub mod jobs;
mod obstacles;
mod outages;
mod planted;
mod programs;
mod selections;
mod sizes;
mod standing;
mod staying;
mod tested;

use std::collections::BTreeSet;

use inquest_check::answer::{Kind, Outcome, Vertex};
use inquest_check::{Answer, Scope, Subject};
use inquest_rules::{STANDARD, Value};
use itertools::Itertools;

use crate::stage::{PREFIX, ROUTE, Stage, id};

const ORIGIN: &str = "originate(10.0.0.0/8)";

/// Each root cause as `node kind tuple`.
fn causes(answer: &Answer) -> Vec<String> {
    let describe = |id: &String| {
        let vertex = answer.vertices.iter().find(|vertex| vertex.id == *id).unwrap();
        format!("{} {:?} {}", vertex.node, vertex.kind, vertex.tuple)
    };
    answer.root_causes.iter().map(describe).collect()
}

#[track_caller]
fn assert_reason(answer: &Answer, outcome: Outcome, first: &str) {
    assert!(answer.is_clean(), "{answer:#?}");
    let causes = causes(answer);
    let found = (answer.outcome, causes.first().map(String::as_str));
    assert_eq!(found, (Some(outcome), Some(first)), "{causes:#?}");
}

fn chain(nodes: usize) -> Vec<(usize, usize, u32)> {
    (1..nodes).map(|node| (node - 1, node, 1)).collect()
}

/// Each node is linked to the next, and to two that are further on.
pub fn mesh(nodes: usize) -> Vec<(usize, usize, u32)> {
    let links =
        |node: usize| [1, 5, 12].map(|on| (node, (node + on) % nodes, 1 + (node * on % 7) as u32));
    (0..nodes).flat_map(links).collect()
}

#[test]
fn an_outcome_does_not_change_when_the_message_arrives() {
    let mut stage = Stage::new(&chain(2));
    stage.put(0, ORIGIN);
    let batch = stage.tell(0, 1);
    stage.close(100);
    let question = stage.question(Subject::WhyNot { node: id(1), pattern: stage.pattern(ROUTE) });
    let early = stage.walk(question.clone()).1.answer;
    stage.accept(1, &batch);
    stage.wait(1);
    let late = stage.walk(question).1.answer;
    assert!(early.is_clean() && early.outcome == Some(Outcome::SentNotReceived));
    assert_eq!((early.nearest.len(), late.nearest.len()), (0, 1));
    assert_eq!(
        Answer { nearest: Vec::new(), seal: early.seal.clone(), stats: early.stats, ..late },
        early
    );
}

#[test]
fn a_relation_that_forbids_an_export_is_the_reason() {
    let tables = "input origin(prefix: prefix). message ad(peer: node, prefix: prefix).";
    for (relation, body, cause) in [
        ("->", "origin(P), peer(N, \"customer\")", "r-0 Input peer(r-1, provider)"),
        ("->", "peer(N, \"customer\"), origin(P)", "r-0 Input peer(r-1, provider)"),
        (",", "peer(N, \"customer\"), origin(P)", "r-0 Absent peer(r-1, customer)"),
    ] {
        let peer = format!("input peer(peer: node {relation} relation: text).");
        let mut stage =
            Stage::of(3, &format!("{tables} {peer} rule tell: ad(N, P) :- {body}."), &[]);
        stage.put(0, "peer(r-1, provider)");
        stage.put(2, "peer(r-1, customer)");
        stage.put(0, &format!("origin({PREFIX})"));
        stage.wait(1);
        assert_reason(&stage.why_not(1, &format!("ad(_, {PREFIX})")), Outcome::Filtered, cause);
        let nowhere = stage.why_not(1, "ad(_, 11.0.0.0/8)");
        assert!(nowhere.is_clean() && nowhere.outcome == Some(Outcome::NeverOriginated));
        assert!(causes(&nowhere).iter().all(|cause| cause.ends_with("Absent origin(11.0.0.0/8)")));
    }
}

#[test]
fn a_cost_that_changed_is_why_the_old_route_is_gone() {
    let mut stage = Stage::converged(&chain(4));
    stage.put(1, "link(r-0, 9)");
    stage.wait(1);
    let old = stage.why_not(3, &format!("route({PREFIX}, r-2, 3)"));
    assert_reason(&old, Outcome::Withdrawn, "r-1 Input link(r-0, 9)");

    let never = stage.why_not(3, &format!("route({PREFIX}, r-2, 4)"));
    assert_reason(&never, Outcome::Filtered, "r-1 Input link(r-0, 9)");
    assert_eq!(never.root_causes.len(), 1);
    assert!(
        never.vertices[0].note.as_ref().unwrap().contains(&format!("advert(r-2, {PREFIX}, 10"))
    );
}

#[test]
fn an_origin_that_nothing_leads_to_was_still_originated() {
    let stage = Stage::converged(&[(0, 1, 1), (2, 3, 1)]);
    assert_reason(&stage.why_not(3, ROUTE), Outcome::Unreachable, &format!("r-0 Input {ORIGIN}"));
}

#[test]
fn a_cut_link_is_the_reason_only_for_a_prefix_that_exists() {
    let mut stage = Stage::new(&chain(5));
    stage.retract(3, "link(r-2, 1)");
    stage.retract(2, "link(r-3, 1)");
    stage.put(0, ORIGIN);
    stage.put(0, "originate(11.0.0.0/8)");
    stage.put(0, "deny(r-1, 11.0.0.0/8)");
    stage.wait(1);
    for exists in [ROUTE, "route(11.0.0.0/8)"] {
        assert_reason(&stage.why_not(4, exists), Outcome::Withdrawn, "r-3 Retract link(r-2, 1)");
    }
    let answer = stage.why_not(4, "route(12.0.0.0/8)");
    assert_reason(&answer, Outcome::NeverOriginated, "r-4 Absent originate(12.0.0.0/8)");
}

#[test]
fn a_silent_node_on_the_way_is_no_background() {
    let mut stage = Stage::new(&chain(5));
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(3)).then_some(reply));
    let answer = stage.why_not(4, ROUTE);
    assert_eq!((answer.outcome, causes(&answer)), (Some(Outcome::Unknown), Vec::new()));
    assert!(answer.missing.iter().any(|gap| gap.node == "r-3" && gap.on_trigger_path));
}

#[test]
fn the_other_origin_is_what_holds_a_route_up() {
    let mut stage = Stage::converged(&chain(5));
    stage.put(4, ORIGIN);
    stage.wait(1);
    stage.retract(0, ORIGIN);
    stage.wait(1);
    let answer = stage.ask(Subject::WhyStill { node: id(1), pattern: stage.pattern(ROUTE) });
    assert_reason(&answer, Outcome::NeverRetracted, &format!("r-4 Input {ORIGIN}"));
}

fn after_a_chase() -> Stage {
    let mut stage = Stage::of(60, STANDARD, &mesh(60));
    stage.put(0, ORIGIN);
    stage.wait(2);
    stage.retract(0, ORIGIN);
    stage.wait(2);
    stage
}

#[test]
fn a_large_fleet_gives_only_the_withdrawal_that_still_stands() {
    let mut stage = after_a_chase();
    for node in [7, 30, 44] {
        let answer = stage.why_not(node, ROUTE);
        assert_reason(&answer, Outcome::Withdrawn, &format!("r-0 Retract {ORIGIN}"));
        // Only the nodes of one path have absences, and it ends at the origin.
        let absences = answer.vertices.iter().filter(|vertex| vertex.kind == Kind::Absent);
        let nodes = BTreeSet::from_iter(absences.map(|vertex| vertex.node.as_str()));
        assert!(
            answer.root_causes.len() == 1 && nodes.len() <= 7 && nodes.contains("r-0"),
            "{nodes:?}"
        );
        assert!(answer.stats.round_trips <= 14, "{}", answer.stats.round_trips);
    }

    // Now the withdrawal has been undone, and something else keeps the route away.
    let peers = [1, 5, 12, 48, 55, 59];
    peers.iter().for_each(|peer| _ = stage.put(0, &format!("deny(r-{peer}, {PREFIX})")));
    stage.put(0, ORIGIN);
    stage.wait(1);
    let answer = stage.why_not(30, ROUTE);
    assert_eq!((answer.outcome, answer.root_causes.len()), (Some(Outcome::Filtered), peers.len()));
    assert!(causes(&answer).iter().all(|cause| cause.starts_with("r-0 Input deny")));
}

#[test]
fn a_chase_does_not_cost_a_round_trip_a_hop() {
    let stage = after_a_chase();
    for node in [7, 30, 44] {
        let answer = stage.why(node, ROUTE);
        let hops = answer.vertices.iter().filter(|vertex| vertex.kind == Kind::Receive).count();
        assert!(answer.is_clean() && hops > 100, "{hops}");
        assert!(answer.stats.round_trips <= 14, "{}", answer.stats.round_trips);
    }
}

/// `r-2` falls back on a dead path through `r-3`, which a flap of their link then ends.
#[test]
fn a_flap_at_the_end_of_a_chase_does_not_hide_the_withdrawal() {
    let mut stage = Stage::of(40, STANDARD, &[chain(40), vec![(0, 3, 2)]].concat());
    stage.put(0, ORIGIN);
    stage.wait(6);
    stage.retract(0, ORIGIN);
    for (from, to) in [(0, 1), (1, 2)] {
        stage.flush(from);
        stage.deliver(from, to);
    }
    stage.retract(2, "link(r-3, 1)");
    stage.wait(1);
    stage.put(2, "link(r-3, 1)");
    stage.wait(1);
    let answer = stage.why_not(2, ROUTE);
    assert_reason(&answer, Outcome::Withdrawn, &format!("r-0 Retract {ORIGIN}"));
    // One for each node of the old path, two for each of its links, and the input at each of its ends.
    let absences = answer.vertices.iter().filter(|vertex| vertex.kind == Kind::Absent).count();
    assert_eq!((answer.root_causes.len(), absences), (1, 3 + 2 * 2 + 2));
    assert!(answer.vertices.len() - absences < 20, "{}", answer.vertices.len());
}

/// The benchmark's judge has to look in that burst for a planted withdrawal.
#[test]
fn an_address_that_lost_its_prefix_and_changed_again_has_the_loss_in_an_earlier_burst() {
    let mut stage = Stage::converged(&chain(3));
    stage.put(0, "originate(10.4.0.0/16)");
    stage.wait(7);
    let from = stage.now;
    stage.wait(1);
    stage.retract(0, "originate(10.4.0.0/16)");
    stage.wait(7);
    stage.put(2, ORIGIN);
    stage.wait(1);
    let mut question =
        stage.question(Subject::Burst { node: id(2), pattern: stage.pattern("route(10.4.1.1)") });
    question.scope = Scope { from, ..question.scope };
    let answer = stage.walk(question).1.answer;
    assert!(answer.is_clean());
    assert_eq!(
        causes(&answer),
        [&format!("r-2 Input {ORIGIN}"), "r-0 Retract originate(10.4.0.0/16)"]
    );
    let loss = &answer.bursts.as_ref().unwrap()[1];
    let is_withdrawal = |it: &&Vertex| it.kind == Kind::Retract && loss.causes.contains(&it.id);
    assert_eq!(answer.vertices.iter().find(is_withdrawal).unwrap().tuple, "originate(10.4.0.0/16)");
}

#[test]
fn what_came_during_the_window_is_not_blamed() {
    let mut stage = Stage::new(&chain(3));
    let from = stage.now.minus_ms(1);
    stage.put(0, ORIGIN);
    let batch = stage.tell(0, 1);
    stage.accept(1, &batch);
    stage.tell(1, 2);
    stage.close(100);
    let mut question =
        stage.question(Subject::WhyNot { node: id(2), pattern: stage.pattern(ROUTE) });
    question.scope = Scope { from, ..question.scope };
    let answer = stage.walk(question).1.answer;
    let sent = format!("r-1 InFlight advert(to r-2, {PREFIX}, 1, [r-1, r-0])");
    assert_reason(&answer, Outcome::SentNotReceived, &sent);
    assert_eq!(answer.root_causes.len(), 1);
}

/// `r-1` routes through `r-0`, so it has offered `r-0` nothing. It would, if `r-0` had no origin.
#[test]
fn a_route_is_not_lost_to_an_origin_whose_replacement_is_unheard_of() {
    let links = [(0, 1, 1), (1, 2, 2), (2, 3, 9), (0, 3, 1), (1, 4, 1)];
    let mut stage = Stage::converged(&links);
    stage.put(2, ORIGIN);
    stage.wait(2);
    let asked = &format!("route({PREFIX}, r-2)");
    let expected = ["r-0 Input link(r-3, 1)", "r-3 Input link(r-0, 1)", "r-3 Input link(r-2, 9)"];
    let answer = stage.why_not(3, asked);
    assert!(answer.is_clean() && answer.outcome == Some(Outcome::LostSelection));
    assert_eq!(causes(&answer).into_iter().sorted().collect_vec(), expected);
}

#[test]
fn a_lost_selection_does_not_wait_for_a_node_that_its_peers_have_given_up() {
    let mut stage = Stage::converged(&[(0, 1, 1), (0, 2, 1), (1, 2, 5), (0, 3, 1)]);
    stage.put(1, ORIGIN);
    stage.put(3, "originate(11.0.0.0/8)");
    stage.wait(2);
    stage.nodes[3].is_dead = true;
    stage.nodes[3].outgoing.fill(None);
    stage.wait(4);
    stage.reset(0, 3);
    stage.wait(1);
    let answer = stage.why_not(2, &format!("route({PREFIX}, r-1)"));
    assert!(answer.is_clean() && !causes(&answer).contains(&format!("r-0 Input {ORIGIN}")));
}

#[test]
fn in_a_large_fleet_each_cause_of_a_lost_selection_is_tried() {
    let mut stage = Stage::of(96, STANDARD, &mesh(96));
    stage.put(0, ORIGIN);
    stage.wait(2);
    let before = stage.event(40, stage.held(40, ROUTE)).tuple;
    stage.put(52, ORIGIN);
    stage.wait(2);
    let Some(Value::Node(hop)) = stage.cluster.latest_program().values(&before)[1] else {
        panic!("a route has a next hop")
    };
    let asked = &format!("route({PREFIX}, r-{})", hop.index());
    for is_sole_origin in [false, true] {
        if is_sole_origin {
            stage.retract(0, ORIGIN);
            stage.wait(2);
        }
        let answer = stage.why_not(40, asked);
        assert!(answer.is_clean() && answer.searched_from.is_none(), "{:?}", answer.missing);
        assert!(answer.vertices[0].note.iter().all(|it| !it.contains("tried")));
        if !is_sole_origin {
            assert_reason(&answer, Outcome::LostSelection, &format!("r-52 Input {ORIGIN}"));
        }
    }
}
