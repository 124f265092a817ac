//! Whatever the verb, an answer that rests on a made-up value names the node that made it up.

use inquest_check::{Answer, Subject};
use inquest_log::Entry;
use inquest_roster::{Format, Time};

use crate::bursts::ORIGIN;
use crate::partial::withhold;
use crate::stage::{PREFIX, ROUTE, Stage, id};

/// `r-2` has the prefix itself. Without it, it would go by `r-3`, unless `r-1` offers it at no cost.
fn with_a_fallback(is_false: bool) -> Stage {
    with_a_fallback_in(Format::LATEST, is_false)
}

pub fn with_a_fallback_in(format: Format, is_false: bool) -> Stage {
    let mut stage =
        Stage::new_in(format, &[(0, 1, 20), (1, 2, 1), (0, 3, 4), (3, 2, 6), (2, 4, 1)]);
    stage.put(2, &format!("deny(r-1, {PREFIX})"));
    stage.put(2, ORIGIN);
    stage.put(0, ORIGIN);
    stage.wait(1);
    if is_false {
        let support = [stage.held(1, ROUTE), stage.held(1, "link(r-2)")];
        let offer = format!("advert(to r-2, {PREFIX}, 0, [r-1, r-0])");
        stage.log(1, Entry::Flush);
        stage.forge(1, stage.derived(1, "export", &offer, support[0], &support));
    }
    stage.wait(7);
    stage
}

fn since(stage: &Stage, subject: Subject, from: Time) -> Answer {
    let mut question = stage.question(subject);
    question.scope.from = from;
    stage.walk(question).1.answer
}

fn effects(stage: &Stage, node: usize, tuple: &str) -> Subject {
    Subject::Effects { node: id(node), pattern: Some(stage.pattern(tuple)) }
}

#[track_caller]
fn assert_named(answer: &Answer, is_false: bool) {
    assert!(answer.complete && (is_false || answer.is_clean()), "{answer:#?}");
    let named = Vec::from_iter(answer.faults.iter().map(|fault| &fault.node));
    assert_eq!(named, Vec::from_iter(is_false.then_some("r-1")));
}

#[test]
fn effects_name_the_liar_behind_a_fallback() {
    for is_false in [false, true] {
        let mut stage = with_a_fallback(is_false);
        let from = stage.now;
        stage.retract(2, ORIGIN);
        stage.wait(1);
        for (node, tuple) in [(2, ORIGIN), (4, ROUTE), (4, "advert(r-2, _)")] {
            assert_named(&since(&stage, effects(&stage, node, tuple), from), is_false);
        }
    }
}

#[test]
fn effects_are_partial_if_the_origin_of_a_fallback_cannot_be_read() {
    let mut stage = with_a_fallback(false);
    let from = stage.now;
    stage.retract(2, ORIGIN);
    stage.wait(1);
    withhold(&mut stage, 0);
    let answer = since(&stage, effects(&stage, 4, ROUTE), from);
    assert!(answer.missing.iter().any(|gap| gap.node == "r-0"), "{answer:#?}");
}

#[test]
fn a_list_of_changes_names_the_liar_behind_a_value_that_has_gone() {
    for is_false in [false, true] {
        let mut stage = with_a_fallback(is_false);
        let from = stage.now;
        for write in [Stage::retract, Stage::put] {
            write(&mut stage, 2, ORIGIN);
            stage.wait(7);
        }
        let (node, pattern) = (id(4), || stage.pattern(ROUTE));
        for subject in [
            Subject::History { node, pattern: pattern() },
            Subject::WhyLate { node, pattern: pattern() },
        ] {
            assert_named(&since(&stage, subject, from), is_false);
        }
    }
}

/// By the asked time, the liar's own state is true again.
#[test]
fn a_false_offer_whose_withdrawal_is_on_its_way_names_its_liar() {
    for is_false in [false, true] {
        let mut stage = with_a_fallback(is_false);
        stage.retract(2, ORIGIN);
        stage.wait(1);
        stage.put(1, &format!("deny(r-2, {PREFIX})"));
        stage.flush(1);
        stage.close(500);
        stage.close(500);
        let (node, pattern) = (id(4), || stage.pattern(ROUTE));
        for subject in [
            Subject::Get { node, pattern: pattern() },
            Subject::Find { pattern: pattern() },
            Subject::WhyLate { node, pattern: pattern() },
        ] {
            assert_named(&stage.ask(subject), is_false);
        }
    }
}

#[test]
fn a_receive_reads_the_same_as_the_root_and_as_a_cause() {
    for change in [Stage::retract, |it: &mut Stage, _, _: &str| it.put(1, "link(r-0, 5)")] {
        let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
        change(&mut stage, 0, ORIGIN);
        stage.wait(1);
        let root = stage.why(2, "advert(r-1, _)").vertices.swap_remove(0);
        assert!(stage.why(2, ROUTE).vertices.contains(&root), "{root:#?}");
    }
}

#[test]
fn an_input_reads_the_same_as_the_root_and_as_a_cause() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.put(1, "link(r-0, 5)");
    stage.wait(1);
    let root = stage.why(1, "link(r-0)").vertices.swap_remove(0);
    let cause = stage.why(1, ROUTE).vertices.into_iter().find(|it| it.id == root.id).unwrap();
    assert_eq!(cause.before, root.before, "it reads otherwise");
}

const TOKEN: &str = "
    input partner(peer: node). input first(). choice pass(-> round: int).
    message token(peer: node -> round: int). derived holds(-> round: int).
    allow start: pass(1) :- first(). allow next: pass(_) :- holds(_).
    rule hand: token(Peer, Round) :- partner(Peer), pass(Round).
    rule take: holds(Round) :- partner(Peer), token(Peer, Round).";

/// The answers about the last pass of a token, which `r-1` may have made up.
fn after_passes(passes: usize, is_false: bool) -> [Answer; 2] {
    let mut stage = Stage::of(4, TOKEN, &[]);
    let partner = stage.put(1, "partner(r-0)");
    stage.put(0, "partner(r-1)");
    if is_false {
        stage.open(1, 0);
        stage.log(1, Entry::Flush);
        stage.forge(1, stage.derived(1, "hand", "token(to r-0, 1)", partner, &[partner]));
    } else {
        stage.put(1, "first()");
        stage.put(1, "pass(1)");
    }
    let mut from = stage.now;
    for round in 2..=passes {
        stage.wait(1);
        from = stage.now;
        stage.put(round % 2, &format!("pass({round})"));
    }
    stage.wait(1);
    let history = Subject::History { node: id(1), pattern: stage.pattern("holds()") };
    [history, effects(&stage, 0, "pass()")].map(|subject| since(&stage, subject, from))
}

#[test]
fn the_end_of_a_chain_of_choices_costs_the_same_however_long_that_is() {
    for (short, long) in after_passes(100, false).into_iter().zip(after_passes(300, false)) {
        assert!(long.is_clean() && long.limits.len() == 1, "{long:#?}");
        assert!(long.stats.round_trips <= short.stats.round_trips + 10, "{:?}", long.stats);
    }
}

#[test]
fn a_liar_is_named_behind_many_choices() {
    for is_false in [false, true] {
        for answer in after_passes(60, is_false) {
            assert_named(&answer, is_false);
            assert!(answer.limits.is_empty(), "{answer:#?}");
        }
    }
}

#[test]
fn the_history_of_an_address_shows_what_took_over() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    let (from, long) = (stage.now, "originate(10.4.0.0/16)");
    for input in ["originate(0.0.0.0/0)", long] {
        stage.put(0, input);
        stage.wait(1);
    }
    for cost in [5, 7] {
        stage.put(1, &format!("link(r-0, {cost})"));
        stage.wait(1);
        stage.retract(0, long);
        stage.wait(1);
        stage.put(0, long);
        stage.wait(1);
    }
    let pattern = stage.pattern("route(10.4.1.1)");
    let mut question = stage.question(Subject::History { node: id(1), pattern });
    question.scope.from = from;
    let answer = stage.walk(question).1.answer;
    let shown = Vec::from_iter(answer.fallbacks.iter().map(|it| &*it.tuple));
    assert!(answer.is_clean(), "{answer:#?}");
    assert_eq!(shown, [5, 7].map(|it| format!("route(0.0.0.0/0, r-0, {it}, [r-1, r-0])")));
}
