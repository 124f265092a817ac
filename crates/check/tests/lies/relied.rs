//! False values that keep a tuple away, although the answer has no vertex for them.

use inquest_check::{Answer, Subject};
use inquest_rules::STANDARD;
use itertools::Itertools;

use crate::bursts::ORIGIN;
use crate::stage::{Conduct, PREFIX, Stage, id};

const FLEETS: [usize; 2] = [8, 20];
const LINE: [(usize, usize, u32); 4] = [(0, 1, 5), (1, 2, 9), (2, 3, 2), (3, 4, 1)];

fn with_route(nodes: usize, links: &[(usize, usize, u32)], conduct: Conduct) -> Stage {
    let mut stage = Stage::of(nodes, STANDARD, links);
    stage.nodes[1].conduct = conduct;
    stage.put(0, ORIGIN);
    stage.wait(7);
    stage
}

fn route(via: usize, cost: u32) -> String {
    format!("route({PREFIX}, r-{via}, {cost})")
}

#[track_caller]
fn assert_names_the_liar(answer: &Answer) {
    let named = answer.faults.iter().map(|it| &it.node).dedup().collect_vec();
    assert_eq!(named, ["r-1"], "{answer:#?}");
}

#[test]
fn a_forged_cost_names_its_liar_at_any_distance() {
    for nodes in FLEETS {
        let stage = with_route(nodes, &LINE, Conduct::Cheap);
        for (node, cost) in [(2, 14), (3, 16), (4, 17)] {
            assert_names_the_liar(&stage.why_not(node, &route(node - 1, cost)));
        }
        assert!(with_route(nodes, &LINE, Conduct::Correct).why_not(4, &route(3, 9)).is_clean());
    }
}

#[test]
fn the_kernel_names_it_whatever_the_draft_has() {
    let stage = with_route(20, &LINE, Conduct::Cheap);
    let pattern = stage.pattern(&route(3, 17));
    let question = stage.question(Subject::WhyNot { node: id(4), pattern });
    let mut draft = stage.walk(question.clone()).1.answer;
    draft.vertices.retain(|it| it.node == "r-4");
    draft.faults.clear();
    assert_names_the_liar(&stage.prove(question, &draft));
}

#[test]
fn a_cost_that_a_liar_has_kept_names_it() {
    for nodes in FLEETS {
        let mut stage =
            with_route(nodes, &[(5, 0, 1), (5, 1, 4), (1, 2, 9), (2, 3, 2)], Conduct::Correct);
        stage.nodes[1].conduct = Conduct::Deaf;
        stage.put(5, "link(r-0, 3)");
        stage.wait(7);
        assert_names_the_liar(&stage.why_not(3, &route(2, 18)));
    }
}

/// The loser has won before, so a large fleet's answer shows only what holds the winner up.
#[test]
fn a_kept_cost_of_the_loser_names_its_liar() {
    for nodes in FLEETS {
        let links = [(0, 5, 1), (5, 1, 1), (1, 2, 1), (2, 3, 1), (0, 4, 5), (4, 3, 5)];
        let mut stage = with_route(nodes, &links, Conduct::Correct);
        stage.put(5, "link(r-0, 50)");
        stage.wait(7);
        stage.nodes[1].conduct = Conduct::Deaf;
        stage.put(5, "link(r-0, 1)");
        stage.wait(7);
        assert_names_the_liar(&stage.why_not(3, &format!("route({PREFIX}, r-2)")));
    }
}

#[test]
fn a_forged_cost_that_is_over_by_the_end_of_the_window_names_its_liar() {
    for nodes in FLEETS {
        let mut stage = with_route(nodes, &LINE, Conduct::Cheap);
        let from = stage.now;
        stage.wait(12);
        stage.put(3, &format!("deny(r-4, {PREFIX})"));
        stage.wait(12);
        let pattern = stage.pattern(&route(3, 17));
        let mut question = stage.question(Subject::WhyNot { node: id(4), pattern });
        question.scope.from = from;
        assert_names_the_liar(&stage.walk(question).1.answer);
    }
}

#[test]
fn a_log_that_could_show_a_forged_cost_is_a_gap() {
    let mut stage = with_route(20, &LINE, Conduct::Cheap);
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(1)).then_some(reply));
    let answer = stage.why_not(4, &route(3, 17));
    assert!(answer.missing.iter().map(|it| &it.node).dedup().eq(["r-1"]), "{answer:#?}");
}
