//! A complete answer lacks nothing, and stays the same whatever is sealed or changed later.

use inquest_check::answer::{Kind, Status};
use inquest_check::{Answer, Question, Scope, Subject};
use inquest_log::Entry;
use inquest_roster::Time;
use inquest_rules::STANDARD;
use itertools::iproduct;

use crate::bursts::{LINE, MESH, ORIGIN, burst, causes, leads, quiet, withdraw_slowly};
use crate::stage::{Conduct, PREFIX, ROUTE, Reading, Stage, id};

#[test]
fn a_passing_fallback_on_a_false_offer_names_the_liar() {
    let mut stage = quiet(&[(0, 1, 1), (0, 2, 20), (2, 1, 5), (1, 3, 1)]);
    stage.put(1, &format!("deny(r-2, {PREFIX})"));
    stage.settle();
    let support = [stage.held(2, ROUTE), stage.held(2, "link(r-1)")];
    stage.log(2, Entry::Flush);
    let cheap = format!("advert(to r-1, {PREFIX}, 0, [r-2, r-0])");
    stage.forge(2, stage.derived(2, "export", &cheap, support[0], &support));
    stage.wait(6);
    for write in [Stage::put, Stage::retract] {
        write(&mut stage, 0, &format!("deny(r-1, {PREFIX})"));
        stage.wait(2);
    }
    let answer = burst(&stage, 3, ROUTE);
    let offer = answer.vertices.iter().find(|vertex| vertex.tuple == cheap);
    assert_eq!(offer.map(|offer| offer.status), Some(Status::Faulty));
}

#[test]
fn a_withdrawal_that_is_yet_to_be_sealed_makes_the_answer_partial() {
    let mut stage = quiet(&LINE);
    stage.nodes[0].is_dead = true;
    stage.retract(0, ORIGIN);
    stage.flush(0);
    stage.close(1_000);
    stage.reset(1, 0);
    stage.close(1_000);
    let question = stage.question(Subject::Burst { node: id(1), pattern: stage.pattern(ROUTE) });
    let first = stage.walk(question.clone()).1.answer;
    assert!(first.missing.iter().any(|gap| gap.node == "r-0" && gap.retry), "{first:#?}");

    stage.nodes[0].is_dead = false;
    stage.close(1_000);
    let whole = stage.walk(question).1.answer;
    assert!(whole.is_clean(), "{whole:#?}");
    assert_eq!(
        causes(&whole),
        [("r-1", Kind::Reset, "reset(r-0)"), ("r-0", Kind::Retract, ORIGIN)]
    );
}

#[test]
fn each_false_step_of_one_liar_has_its_lead() {
    let mut stage = quiet(&LINE);
    let (sent, link) =
        (format!("advert(to r-3, {PREFIX}, 2, [r-2, r-1, r-0])"), stage.held(2, "link(r-1)"));
    for write in [Stage::retract, Stage::put] {
        write(&mut stage, 0, ORIGIN);
        for from in [0, 1] {
            let batch = stage.tell(from, from + 1);
            stage.accept(from + 1, &batch);
        }
        let held = stage.nodes[2].engine.select(&stage.pattern(ROUTE));
        let support = Vec::from_iter(held.iter().flat_map(|&(route, _)| [route, link]));
        stage.log(2, Entry::Flush);
        stage.forge(2, stage.derived(2, "export", &sent, link, &support));
        stage.deliver(2, 3);
        stage.close(2_000);
    }
    let answer = burst(&stage, 3, ROUTE);
    for kind in [Kind::Retract, Kind::Input] {
        assert!(leads(&answer).contains(&("r-0", kind, ORIGIN)), "{answer:#?}");
    }
}

/// The search for leads ends once it explains what correct nodes would have given `r-3`. That is the
/// route through `r-6`, which no shown step reads. `r-9` cannot matter.
#[test]
fn what_lies_behind_a_liar_does_not_depend_on_which_other_nodes_are_away() {
    let false_way = [(0, 1, 50), (1, 2, 50), (2, 3, 1)];
    let true_way = [(0, 4, 2), (4, 5, 2), (5, 6, 2), (6, 7, 2), (7, 8, 2), (8, 3, 2)];
    for (away, is_sealed) in iproduct!([6, 9], [false, true]) {
        let links = [&false_way[..], &true_way, &[(5, 9, 900), (4, 2, 200)]].concat();
        let mut stage = Stage::of(10, STANDARD, &links);
        stage.put(3, &format!("deny(r-8, {PREFIX})"));
        stage.wait(7);
        if !is_sealed {
            stage.nodes[away].conduct = Conduct::Paused(stage.now.plus_ms(2_000));
        }
        stage.put(1, "link(r-0, 40)");
        stage.nodes[2].conduct = Conduct::Mute;
        stage.put(0, ORIGIN);
        for from in [0, 1] {
            let offer = stage.tell(from, from + 1);
            stage.accept(from + 1, &offer);
        }
        let support = [stage.held(2, ROUTE), stage.held(2, "link(r-3)")];
        stage.open(2, 3);
        stage.log(2, Entry::Flush);
        let cheap = format!("advert(to r-3, {PREFIX}, 0, [r-2, r-1, r-0])");
        stage.forge(2, stage.derived(2, "export", &cheap, support[0], &support));
        stage.wait(2);
        let question =
            stage.question(Subject::Burst { node: id(3), pattern: stage.pattern(ROUTE) });
        stage.meddle = Box::new(move |_, request, reply| {
            (!is_sealed || request.head.signer != id(away)).then_some(reply)
        });
        let first = stage.walk(question.clone()).1.answer;
        stage.meddle = Box::new(|_, _, reply| Some(reply));
        stage.wait(1);
        let whole = stage.walk(question).1.answer;
        assert!(whole.complete && leads(&whole) == [("r-0", Kind::Input, ORIGIN)], "{whole:#?}");
        let counts = [&first, &whole].map(|it| it.vertices.len());
        assert!(!first.complete || first.vertices == whole.vertices, "{counts:?}");
        assert!(first.complete || away == 6 || is_sealed);
    }
}

#[test]
fn renewals_do_not_hide_the_change_of_a_window() {
    let mut stage = Stage::new(&LINE);
    let from = stage.now;
    stage.put(0, ORIGIN);
    stage.wait(6);
    for cost in 2..30 {
        stage.put(1, &format!("link(r-2, {cost})"));
        stage.settle();
    }
    stage.wait(1);
    let (node, pattern) = (id(4), stage.pattern(ROUTE));
    for subject in [
        Subject::Burst { node, pattern: pattern.clone() },
        Subject::WhyLate { node, pattern: pattern.clone() },
        Subject::Why { node, pattern, change: None },
    ] {
        let answer = during(&stage, subject, from, stage.now.minus_ms(1));
        assert!(answer.is_clean(), "{answer:#?}");
        assert_eq!(causes(&answer), [("r-0", Kind::Input, ORIGIN)]);
    }
}

#[test]
fn the_nearest_change_is_the_first_of_thousands() {
    let mut stage = quiet(&LINE);
    let from = stage.now.minus_ms(1_000);
    stage.close(10);
    let first = stage.put(0, "link(r-4, 1)");
    (2..5_000).for_each(|cost| _ = stage.put(0, &format!("link(r-4, {cost})")));
    stage.close(1_000);
    let subject = Subject::History { node: id(0), pattern: stage.pattern("link(r-4)") };
    let answer = during(&stage, subject, from, from.plus_ms(500));
    assert_eq!(Vec::from_iter(answer.nearest.iter().map(|it| &it.id)), [&format!("r-0@{first}")]);
}

#[test]
fn effects_include_what_a_later_rule_derives() {
    let mut stage = quiet(&LINE);
    let added = "derived own(prefix: prefix). rule note: own(Prefix) :- originate(Prefix).";
    stage.amend(|roster| roster.program = format!("{STANDARD}\n{added}"));
    (0..stage.nodes.len()).for_each(|node| stage.upgrade(node));
    stage.wait(1);
    let answer = stage.ask(Subject::Effects { node: id(0), pattern: Some(stage.pattern(ORIGIN)) });
    assert!(answer.vertices.iter().any(|vertex| vertex.tuple == format!("own({PREFIX})")));
}

#[test]
fn a_hunt_is_folded_by_the_rules_of_its_time() {
    let mut stage = quiet(&MESH);
    withdraw_slowly(&mut stage);
    let question = stage.question(Subject::Burst { node: id(4), pattern: stage.pattern(ROUTE) });
    let before = stage.walk(question.clone()).1.answer;
    stage.amend(|roster| roster.program = STANDARD.replace("prefer min cost", "prefer max cost"));
    (0..stage.nodes.len()).for_each(|node| stage.upgrade(node));
    stage.wait(1);
    assert!(before.vertex(4, Kind::Disappear).folded.is_some());
    assert_eq!(stage.walk(question).1.answer.digest, before.digest);
}

fn during(stage: &Stage, subject: Subject, from: Time, to: Time) -> Answer {
    let scope = Scope { from, to, lookback_ms: stage.lookback_ms };
    stage.walk(Question { subject, scope }).1.answer
}
