//! Why a tuple never went away.

use inquest_check::Subject;
use inquest_check::answer::Outcome;
use inquest_rules::STANDARD;

use super::jobs::{submit, work};
use super::standing::{DIAMOND, play, since};
use super::{ORIGIN, assert_reason, causes, chain};
use crate::stage::{PREFIX, ROUTE, Stage, id};

fn gone(stage: &Stage, node: usize, text: &str) -> Subject {
    Subject::WhyStill { node: id(node), pattern: stage.pattern(text) }
}

#[test]
fn it_went_only_if_a_match_ended_in_the_window() {
    let mut stage = Stage::converged(&DIAMOND);
    let (start, via) = (stage.now, |hop: usize| format!("route({PREFIX}, r-{hop})"));
    play(&mut stage, &[(3, "link(r-1, 50)"), (3, "link(r-1, 1)")]);
    let left = since(&stage, start, gone(&stage, 3, &via(1)));
    assert_reason(&left, Outcome::Happened, "r-3 Input link(r-1, 50)");
    for stayed in [ROUTE, "route(10.1.1.1)"] {
        assert_eq!(
            since(&stage, start, gone(&stage, 3, stayed)).outcome,
            Some(Outcome::NeverRetracted)
        );
    }
    let never = since(&stage, start, gone(&stage, 3, &via(4)));
    assert!(never.is_clean() && never.outcome == Some(Outcome::NeverHeld));
    assert!(never.vertices.iter().all(|vertex| !vertex.withdrawal), "nothing was kept");

    play(&mut stage, &[(0, "-originate(P)")]);
    let later = stage.now;
    stage.wait(2);
    assert_eq!(since(&stage, later, gone(&stage, 3, ROUTE)).outcome, Some(Outcome::NeverHeld));
}

#[test]
fn an_address_stays_although_its_prefix_went_for_a_moment() {
    let mut stage = Stage::converged(&DIAMOND);
    play(&mut stage, &[(0, "originate(10.1.0.0/16)")]);
    let start = stage.now;
    play(&mut stage, &[(0, "-originate(10.1.0.0/16)")]);
    play(&mut stage, &[(0, "originate(10.1.0.0/16)")]);
    let answer = since(&stage, start, gone(&stage, 3, "route(10.1.1.1)"));
    assert!(answer.is_clean() && answer.outcome == Some(Outcome::NeverRetracted));
    assert!(answer.vertices[0].tuple.starts_with("route(10.1.1.1"), "{:?}", answer.vertices[0]);
    assert_eq!(causes(&answer)[0], "r-0 Input originate(10.1.0.0/16)");
}

#[test]
fn an_absence_can_hold_a_tuple_up() {
    let rules = "input peer(node: node). input serves(service: text). input drain(service: text).
        input want(service: text). message up(peer: node, service: text).
        derived available(service: text). derived alarm(service: text).
        rule tell: up(Peer, Service) :- peer(Peer), serves(Service), not drain(Service).
        rule pool: available(Service) :- peer(Peer), up(Peer, Service).
        rule alert: alarm(Service) :- want(Service), not available(Service).";
    let mut stage = Stage::of(3, rules, &[]);
    play(&mut stage, &[(1, "peer(r-0)"), (1, "serves(web)"), (0, "peer(r-1)"), (0, "want(web)")]);
    play(&mut stage, &[(1, "drain(web)")]);
    let answer = stage.ask(gone(&stage, 0, "alarm(web)"));
    assert_eq!(answer.outcome, Some(Outcome::NeverRetracted));
    assert_eq!(causes(&answer), ["r-0 Input want(web)", "r-1 Input drain(web)"]);
}

#[test]
fn every_task_of_a_large_job_is_followed() {
    let mut stage = Stage::of(3, STANDARD, &[]);
    submit(&mut stage, &vec![Vec::new(); 100], 1);
    work(&mut stage, None);
    // The last task by name, whose worker logs its eviction and nothing that follows from it.
    let (tuple, cause) = (stage.tuple("evict(j, t99)"), inquest_rules::Cause::Input);
    stage.forge(1, inquest_rules::Event { tuple, present: true, cause });
    stage.wait(1);
    let answer = stage.ask(gone(&stage, 0, "done(j)"));
    assert!(answer.names_a_liar() && answer.faults.iter().all(|fault| fault.node == "r-1"));
}

#[test]
fn each_origin_holds_a_route_up_even_if_nobody_has_offered_it() {
    for links in [chain(4), vec![(0, 1, 1), (1, 2, 1), (2, 3, 9)]] {
        let mut stage = Stage::converged(&links);
        play(&mut stage, &[(3, "originate(P)"), (2, "originate(11.0.0.0/8)")]);
        let answer = stage.ask(gone(&stage, 1, ROUTE));
        assert_reason(&answer, Outcome::NeverRetracted, &format!("r-0 Input {ORIGIN}"));
        let causes = causes(&answer);
        assert_eq!(causes[1], format!("r-3 Input {ORIGIN}"), "{causes:?}");
        assert!(causes[2..].iter().all(|it| it.contains("Input link")), "{causes:?}");
    }
}

#[test]
fn each_rule_that_gives_a_tuple_holds_it_up_and_no_idle_input_does() {
    let rules = "input plan(k: text). input item(k: text, i: int). input ok(k: text, i: int).
        input waiver(k: text, by: text -> level: int). derived passed(k: text).
        rule check: passed(K) :- plan(K), every item(K, I) has ok(K, I).
        rule waive: passed(K) :- waiver(K, _, Level), Level > 2.";
    let mut stage = Stage::of(1, rules, &[]);
    let holders = ["ok(x, 1)", "plan(x)", "waiver(x, a, 3)", "waiver(x, b, 4)"];
    holders.iter().chain(&["item(x, 1)", "waiver(x, c, 1)"]).for_each(|it| _ = stage.put(0, it));
    stage.wait(1);
    let mut causes = causes(&stage.ask(gone(&stage, 0, "passed(x)")));
    causes.sort();
    assert_eq!(causes, holders.map(|it| format!("r-0 Input {it}")));
}

#[test]
fn a_choice_that_outlives_its_grounds_holds_a_tuple_up_and_they_do_not() {
    let rules = "input owns(k: text). choice offer(peer: node, k: text). choice take(k: text).
        message ad(peer: node, k: text).
        allow export: offer(_, K) :- owns(K).
        allow import: take(K) :- ad(_, K).
        rule tell: ad(Peer, K) :- offer(Peer, K).";
    let mut stage = Stage::of(2, rules, &[]);
    play(&mut stage, &[(0, "owns(x)"), (0, "offer(r-1, x)"), (1, "take(x)")]);
    let (taken, offered) = ("r-1 Choice take(x)", "r-0 Choice offer(r-1, x)");
    assert_eq!(
        causes(&stage.ask(gone(&stage, 1, "take(x)"))),
        [taken, offered, "r-0 Input owns(x)"]
    );
    play(&mut stage, &[(0, "-owns(x)")]);
    assert_eq!(causes(&stage.ask(gone(&stage, 1, "take(x)"))), [offered, taken]);
}

#[test]
fn no_member_of_an_every_holds_it_up_among_many_inputs_or_beside_a_gap() {
    let rules = "input part(n: int). input passed(n: int). input peer(node: node). input go().
        message cleared(peer: node). derived whole().
        rule clear: cleared(Peer) :- peer(Peer), go().
        rule all: whole() :- peer(Peer), cleared(Peer), every part(N) has passed(N).";
    for (parts, is_unread) in [(150, false), (2, true), (150, true)] {
        let mut stage = Stage::of(2, rules, &[]);
        for table in ["passed", "part"] {
            (0..parts).for_each(|n| _ = stage.put(0, &format!("{table}({n})")));
        }
        play(&mut stage, &[(0, "peer(r-1)"), (1, "peer(r-0)"), (1, "go()")]);
        stage.meddle = Box::new(move |_, request, reply| {
            (!is_unread || request.head.signer == id(0)).then_some(reply)
        });
        let answer = stage.ask(gone(&stage, 0, "whole()"));
        let named = answer.root_causes.iter().chain(answer.leads.iter().flatten());
        let named = named.filter_map(|id| answer.vertices.iter().find(|it| it.id == *id));
        let count = |table| named.clone().filter(|it| it.tuple.starts_with(table)).count();
        assert_eq!((answer.complete, count("passed("), count("part(")), (!is_unread, parts, 0));
        assert!(answer.limits.is_empty(), "{:?}", answer.limits);
    }
}

/// The ban forbade only the rule that is cited, and the other needs less.
#[test]
fn a_lifted_ban_that_changed_nothing_holds_nothing_up_among_many_inputs() {
    let rules = "input part(n: int). input ban(). input go(). derived whole().
        rule one: whole() :- go(), not ban().
        rule other: whole() :- go(), N = count part(_), N < 1000.";
    let mut stage = Stage::of(1, rules, &[]);
    (0..150).for_each(|n| _ = stage.put(0, &format!("part({n})")));
    play(&mut stage, &[(0, "ban()"), (0, "-ban()"), (0, "go()")]);
    let answer = stage.ask(gone(&stage, 0, "whole()"));
    assert!(answer.is_clean() && answer.limits.is_empty(), "{:?}", answer.limits);
    assert_eq!(causes(&answer), ["r-0 Input go()"]);
}

#[test]
fn a_large_job_is_not_done_because_it_has_tasks() {
    let mut stage = Stage::of(4, STANDARD, &[]);
    submit(&mut stage, &vec![Vec::new(); 60], 1);
    work(&mut stage, None);
    let answer = stage.ask(gone(&stage, 0, "done(j)"));
    assert!(answer.is_clean() && answer.limits.is_empty(), "{:?}", answer.limits);
    // A task is named only as what allows its placement, and so after all that holds the job up.
    let causes = causes(&answer);
    let last = causes.iter().rposition(|it| it.contains(" finish(")).unwrap();
    assert!(causes[..last].iter().all(|it| !it.contains(" task(")), "{causes:?}");
}
