//! `why-late` gives time to the node that took it.

use inquest_check::answer::{Kind, WaitKind};
use inquest_check::{Answer, Subject};
use inquest_roster::Standing;

use crate::bursts::{LINE, ORIGIN, causes};
use crate::stage::{ROUTE, Reading, Stage, id};

#[test]
fn the_time_of_a_failed_attempt_is_its_workers() {
    let mut stage = placed();
    stage.wait(5);
    retry(&mut stage);
    assert_eq!(longest(&stage, 0, "done(j)"), ("r-2".into(), WaitKind::Choice, 5));
}

#[test]
fn the_time_for_which_a_job_stood_done_is_no_wait() {
    let mut stage = placed();
    stage.put(2, "finish(j, a, 1)");
    stage.wait(8);
    stage.put(2, "evict(j, a)");
    stage.wait(2);
    retry(&mut stage);
    assert_eq!(longest(&stage, 0, "done(j)"), ("r-0".into(), WaitKind::Choice, 2));
}

#[test]
fn the_attempts_since_a_result_was_lost_are_their_workers_time() {
    for retries in [1, 3, 12] {
        let mut stage = placed();
        stage.put(2, "finish(j, a, 1)");
        stage.wait(20);
        stage.put(2, "disk_failed()");
        stage.wait(1);
        for attempt in 0..retries {
            stage.put(0, &format!("place(j, a, r-2, {})", attempt + 10));
            stage.wait(3);
        }
        retry(&mut stage);
        let answer = late(&stage, 0, "done(j)");
        let at = |node| long_waits(&answer).iter().filter(|it| it.0 == node).map(|it| it.2).sum();
        let (chooser, worker): (u64, u64) = (at("r-0"), at("r-2"));
        assert_eq!(
            (chooser + worker, worker),
            (1 + 3 * retries, 3 * retries.min(8)),
            "{answer:#?}"
        );
        assert_eq!(answer.limits.is_empty(), retries <= 8);
        assert!(retries > 8 || causes(&answer).iter().any(|it| it.2 == "disk_failed()"));
    }
}

#[test]
fn the_time_before_a_reset_is_admitted_unless_the_result_stood_then() {
    let rules =
        "input build(peer: node). input freeze(). message built(peer: node). derived live().
        rule a: built(P) :- build(P). rule b: live() :- built(_), not freeze().";
    for was_frozen in [false, true] {
        let mut stage = Stage::of(2, rules, &[]);
        was_frozen.then(|| stage.put(1, "freeze()"));
        stage.put(0, "build(r-1)");
        stage.wait(12);
        stage.reset(1, 0);
        was_frozen.then(|| stage.retract(1, "freeze()"));
        stage.close(4_000);
        stage.reopen(0, 1);
        stage.wait(1);
        let answer = late(&stage, 1, "live()");
        assert_eq!(long_waits(&answer), [("r-0", WaitKind::Reset, 4)]);
        assert_eq!((answer.more_waits, answer.limits.len()), (was_frozen, was_frozen.into()));
    }
}

#[test]
fn a_sender_that_stood_still_with_a_signed_batch_took_that_time() {
    let mut stage = Stage::new(&LINE);
    stage.put(0, ORIGIN);
    let offer = stage.tell(0, 1);
    for _ in 0..4 {
        stage.now = stage.now.plus_ms(1_000);
        stage.close_block(1, stage.now);
    }
    stage.close(1);
    stage.accept(1, &offer);
    stage.wait(1);
    assert_eq!(longest(&stage, 1, ROUTE), ("r-0".into(), WaitKind::Unsent, 4));
}

#[test]
fn a_node_that_stood_still_does_not_blame_its_peer_for_a_reset() {
    for (pause_ms, is_its_own) in [(1_000, false), (9_000, true)] {
        let mut stage = Stage::converged(&LINE);
        stage.reset(1, 0);
        stage.close(pause_ms);
        let note = stage.why(1, ROUTE).vertex(1, Kind::Reset).note.clone().unwrap();
        assert_eq!(note.contains("not running itself"), is_its_own, "{note}");
    }
}

#[test]
fn and_names_an_exclusion_that_it_came_back_to() {
    for (excluded_after_s, is_named) in [(0, true), (10, false)] {
        let mut stage = Stage::converged(&LINE);
        stage.reset(1, 0);
        stage.close(9_000);
        stage.wait(excluded_after_s);
        stage.nodes[0].is_dead = true;
        stage.amend(|roster| roster.nodes[0].standing = Standing::Quarantined);
        (1..stage.nodes.len()).for_each(|node| stage.upgrade(node));
        stage.wait(3);
        let note = stage.why(1, ROUTE).vertex(1, Kind::Reset).note.clone().unwrap();
        assert_eq!(note.contains("the roster had excluded r-0"), is_named, "{note}");
    }
}

pub fn placed() -> Stage {
    let mut stage = Stage::new(&[]);
    ["task(j, a)", "job(j)", "place(j, a, r-2, 1)"].iter().for_each(|it| _ = stage.put(0, it));
    stage.settle();
    stage
}

pub fn retry(stage: &mut Stage) {
    stage.put(0, "place(j, a, r-3, 2)");
    stage.settle();
    stage.put(3, "finish(j, a, 2)");
    stage.wait(1);
}

/// Its node, kind and seconds.
fn longest(stage: &Stage, node: usize, text: &str) -> (String, WaitKind, u64) {
    let wait = late(stage, node, text).waits.unwrap().remove(0);
    (wait.node, wait.kind, wait.ms / 1_000)
}

pub fn late(stage: &Stage, node: usize, text: &str) -> Answer {
    let answer = stage.ask(Subject::WhyLate { node: id(node), pattern: stage.pattern(text) });
    assert!(answer.is_clean(), "{answer:#?}");
    answer
}

/// Those of a second or more, each as its node, kind and seconds.
pub fn long_waits(answer: &Answer) -> Vec<(&str, WaitKind, u64)> {
    let waits = answer.waits.iter().flatten().filter(|wait| wait.ms >= 1_000);
    waits.map(|wait| (&*wait.node, wait.kind, wait.ms / 1_000)).collect()
}

#[test]
fn behind_a_liar_or_a_gap_there_may_be_more_waits() {
    for (lies, is_unread) in [(false, false), (true, false), (false, true)] {
        let mut stage = Stage::new(&LINE);
        stage.put(0, ORIGIN);
        stage.flush(0);
        if lies {
            let dear = stage.tuple("advert(r-0, 10.0.0.0/8, 50, [r-0])");
            stage.nodes[0].outgoing[1].as_mut().unwrap().1[0].tuple = dear;
        }
        stage.wait(1);
        stage.meddle = Box::new(move |_, request, reply| {
            (!is_unread || request.head.signer != id(1)).then_some(reply)
        });
        let answer = stage.ask(Subject::WhyLate { node: id(4), pattern: stage.pattern(ROUTE) });
        assert_eq!(answer.more_waits, lies || is_unread);
    }
}

#[test]
fn a_trail_with_more_waits_than_are_listed_says_when_the_first_began() {
    let line: Vec<_> = (1..60).map(|node| (node - 1, node, 1)).collect();
    let mut stage = Stage::of(60, inquest_rules::STANDARD, &line);
    let from = stage.now;
    stage.put(0, ORIGIN);
    for (sender, receiver, _) in line {
        let offer = stage.tell(sender, receiver);
        stage.now = stage.now.plus_ms(1 + sender as u64);
        stage.accept(receiver, &offer);
    }
    stage.wait(1);
    let answer = stage.ask(Subject::WhyLate { node: id(59), pattern: stage.pattern(ROUTE) });
    assert!(answer.is_clean(), "{answer:#?}");
    assert_eq!(answer.limits, ["only the longest 50 of 59 waits are listed"]);
    assert_eq!(answer.waits_from, Some(from.to_string()));
}

#[test]
fn waits_and_effects_say_that_they_end_at_the_lookback() {
    let mut stage = Stage::converged(&LINE);
    stage.wait(10);
    let (node, route, origin) = (id(1), stage.pattern(ROUTE), Some(stage.pattern(ORIGIN)));
    for subject in [
        Subject::WhyLate { node, pattern: route },
        Subject::Effects { node: id(0), pattern: origin },
        Subject::Effects { node: id(0), pattern: None },
    ] {
        let mut question = stage.question(subject);
        assert!(stage.walk(question.clone()).1.answer.limits.is_empty());
        question.scope.lookback_ms = 3_000;
        let limits = stage.walk(question).1.answer.limits;
        assert!(limits.iter().any(|it| it.contains("before the lookback")), "{limits:?}");
    }
}

#[test]
fn the_offer_of_a_fallback_was_not_held_up() {
    let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1), (2, 3, 9)]);
    [0, 3].into_iter().for_each(|origin| _ = stage.put(origin, ORIGIN));
    stage.wait(7);
    let from = stage.now;
    stage.wait(3);
    stage.retract(0, ORIGIN);
    stage.wait(1);
    let mut question =
        stage.question(Subject::WhyLate { node: id(1), pattern: stage.pattern(ROUTE) });
    question.scope.from = from;
    let answer = stage.walk(question).1.answer;
    assert!(long_waits(&answer).is_empty() && answer.limits.is_empty(), "{answer:#?}");
}

#[test]
fn what_only_new_rules_give_was_held_up_until_they_came() {
    let rules = |most| {
        format!(
            "input temp(-> t: int). input to(peer: node). derived alarm(). message call(peer: node).
             derived woken(). rule c: woken() :- call(_).
             rule a: alarm() :- temp(T), T > {most}. rule b: call(P) :- to(P), temp(T), T > {most}."
        )
    };
    let mut stage = Stage::of(2, &rules(90), &[]);
    stage.put(0, "to(r-1)");
    stage.put(0, "temp(70)");
    stage.wait(8);
    stage.amend(|roster| roster.program = rules(65));
    (0..2).for_each(|node| stage.upgrade(node));
    stage.wait(1);
    for answer in [late(&stage, 0, "alarm()"), late(&stage, 1, "woken()")] {
        assert!(answer.is_clean(), "{answer:#?}");
        assert_eq!(long_waits(&answer), [("r-0", WaitKind::Held, 8)]);
        assert!(crate::bursts::causes(&answer).iter().any(|it| it.2.starts_with("rules(")));
    }
}

#[test]
fn a_hold_that_was_lifted_to_no_effect_counts_from_its_start() {
    let rules = "
        input release(v: int). input freeze(). input to(peer: node). derived may(v: int).
        message go(peer: node, v: int). choice deploy(v: int). derived known(v: int).
        rule a: may(V) :- release(V), not freeze(). rule b: go(P, V) :- may(V), to(P).
        allow c: deploy(V) :- go(_, V). rule d: known(V) :- go(_, V).";
    for is_long in [false, true] {
        let mut stage = Stage::of(2, rules, &[]);
        ["to(r-1)", "freeze()", "release(2)"].into_iter().for_each(|it| _ = stage.put(0, it));
        stage.wait(12);
        stage.retract(0, "freeze()");
        stage.wait(if is_long { 3 } else { 0 });
        stage.put(0, "freeze()");
        stage.wait(2);
        stage.retract(0, "freeze()");
        stage.settle();
        stage.put(1, "deploy(2)");
        stage.wait(1);
        let [chosen, derived] = ["deploy(2)", "known(2)"].map(|it| late(&stage, 1, it));
        assert!(chosen.is_clean() && chosen.limits.is_empty() && derived.limits.is_empty());
        let held = |seconds| ("r-0", WaitKind::Held, seconds);
        if is_long {
            assert_eq!(long_waits(&chosen), [held(12), ("r-1", WaitKind::Choice, 3), held(2)]);
        } else {
            assert_eq!([long_waits(&chosen), long_waits(&derived)], [[held(14)]; 2]);
        }
    }
}

#[test]
fn many_long_attempts_on_a_busy_node_are_all_their_workers_time() {
    let mut stage = placed();
    for attempt in 2..7 {
        for filler in 0..3 {
            (0..40).for_each(|it| _ = stage.put(0, &format!("link(r-4, {})", 1 + it + filler)));
            stage.wait(1);
        }
        stage.put(0, &format!("place(j, a, r-2, {attempt})"));
    }
    stage.settle();
    stage.put(2, "finish(j, a, 6)");
    stage.wait(1);
    assert_eq!(long_waits(&late(&stage, 0, "done(j)")), [("r-2", WaitKind::Choice, 3); 5]);
}

#[test]
fn a_route_that_was_replaced_during_a_hold_is_no_cause_of_the_send() {
    let (mut stage, filter) = (Stage::new(&LINE), "deny(r-2, 10.0.0.0/8)");
    stage.put(1, filter);
    stage.put(0, ORIGIN);
    stage.wait(3);
    let replaced = format!("r-1@{}", stage.held(1, ROUTE));
    stage.put(1, ORIGIN);
    stage.wait(3);
    stage.retract(1, filter);
    stage.wait(1);
    assert_eq!(longest(&stage, 2, ROUTE), ("r-1".into(), WaitKind::Held, 6));
    let answer = late(&stage, 2, ROUTE);
    assert!(answer.vertices.iter().any(|it| it.id == replaced));
    assert!(!answer.vertex(1, Kind::Send).causes.contains(&replaced));
    assert_eq!(causes(&answer), [("r-1", Kind::Retract, filter)]);
}

#[test]
fn a_value_that_a_pin_kept_out_was_held_up() {
    let rules = "
        input want(repo: text -> sha: int). input pin(repo: text -> sha: int). derived live(repo: text -> sha: int).
        rule free: live(R, S) :- want(R, S), not pin(R, _). rule pinned: live(R, S) :- pin(R, S).";
    let mut stage = Stage::of(2, rules, &[]);
    for input in ["want(web, 1)", "pin(web, 1)", "want(web, 2)"] {
        stage.put(0, input);
        stage.wait(8);
    }
    stage.retract(0, "pin(web, 1)");
    stage.wait(1);
    assert_eq!(longest(&stage, 0, "live(web)"), ("r-0".into(), WaitKind::Held, 8));
}

#[test]
fn what_arrived_with_a_value_of_no_use_was_held_up_until_the_next() {
    let rules = "
        input cert(-> until: int). input site(name: text). input client(peer: node). input clock(-> now: int).
        message hello(peer: node, site: text -> until: int). derived secure(site: text).
        rule greet: hello(C, S, U) :- client(C), site(S), cert(U).
        rule trust: secure(S) :- hello(_, S, U), clock(T), T < U.";
    let mut stage = Stage::of(2, rules, &[]);
    for (node, input) in
        [(0, "client(r-1)"), (1, "clock(6)"), (0, "cert(5)"), (0, "site(new)"), (0, "cert(9)")]
    {
        stage.put(node, input);
        stage.wait(4);
    }
    assert_eq!(longest(&stage, 1, "secure(new)"), ("r-0".into(), WaitKind::Held, 4));
}
