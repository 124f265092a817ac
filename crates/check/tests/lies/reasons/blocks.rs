//! What stands in the way where the search alone sees no change: a rule, a new rule, or a block on a choice.

use inquest_check::answer::Outcome;
use inquest_check::{Answer, Subject};
use inquest_rules::STANDARD;

use crate::stage::{Stage, id};

const REPLICAS: &str = "input primary(-> p: node). input replica(p: node). input head(-> n: int).
    input slow(). choice stored(-> n: int).
    message append(p: node -> n: int). message ack(p: node -> n: int).
    derived caught(p: node). derived all(). derived most().
    rule a: append(P, N) :- replica(P), head(N).
    allow s: stored(N) :- primary(P), append(P, N), not slow().
    rule k: ack(P, N) :- primary(P), stored(N).
    rule c: caught(P) :- replica(P), ack(P, H), head(H).
    rule m: all() :- head(_), every replica(P) has caught(P).
    rule q: most() :- caught(P), caught(Q), P != Q.";

const GOSSIP: &str = "input link(peer: node). input ban(flag: text, version: int).
    input publish(flag: text -> version: int, value: text).
    message rumor(peer: node, flag: text -> version: int, value: text, via: path).
    derived known(flag: text -> version: int, value: text, via: path) prefer max version, min len(via).
    derived effective(flag: text -> value: text).
    rule own: known(F, V, X, [me]) :- publish(F, V, X).
    rule hear: known(F, V, X, [me] + P) :- link(N), rumor(N, F, V, X, P), me not in P, not ban(F, V).
    rule tell: rumor(N, F, V, X, P) :- link(N), known(F, V, X, P), N not in P.
    rule e1: effective(F, X) :- known(F, _, X, _).";

fn causes(answer: &Answer) -> Vec<String> {
    assert!(answer.is_clean(), "{answer:#?}");
    let vertex = |id: &String| answer.vertices.iter().find(|it| it.id == *id).unwrap();
    answer.root_causes.iter().map(vertex).map(|it| format!("{} {}", it.node, it.tuple)).collect()
}

fn change_rules(stage: &mut Stage, old: &str, new: &str) {
    stage.amend(|roster| roster.program = roster.program.replacen(old, new, 1));
    (0..stage.nodes.len()).for_each(|node| stage.upgrade(node));
    stage.wait(6);
}

#[test]
fn a_prefix_that_a_rule_refuses_is_filtered() {
    let (old, new) = ("link(Peer, LinkCost),", "link(Peer, LinkCost), len(Prefix) <= 24,");
    for (nodes, is_new) in [(4, false), (18, false), (4, true), (18, true)] {
        let rules = STANDARD.replacen(old, if is_new { old } else { new }, 1);
        let mut stage = Stage::of(nodes, &rules, &[(0, 1, 1), (1, 2, 1), (2, 3, 1)]);
        stage.put(0, "originate(10.0.0.0/28)");
        stage.wait(6);
        if is_new {
            change_rules(&mut stage, old, new);
        }
        for node in [1, 2] {
            let answer = stage.why_not(node, "route(10.0.0.0/28)");
            assert_eq!(
                causes(&answer)[0].ends_with("rules(1)"),
                is_new,
                "{:?}",
                answer.root_causes
            );
            assert_eq!(answer.outcome, Some(Outcome::Filtered), "{:?}", answer.root_causes);
            let mut notes = answer.vertices.iter().flat_map(|it| &it.note);
            assert!(notes.any(|it| it.contains("len(Prefix) <= 24")), "{answer:#?}");
        }
        let nowhere = stage.why_not(2, "route(11.0.0.0/8)");
        assert_eq!(nowhere.outcome, Some(Outcome::NeverOriginated));
    }
}

#[test]
fn a_change_of_rules_is_a_cause_while_the_old_ones_would_give_the_tuple() {
    let rules = "input temp(-> t: int). derived alarm(). rule a: alarm() :- temp(T), T > 50.";
    let mut stage = Stage::of(4, rules, &[]);
    stage.put(0, "temp(60)");
    stage.wait(6);
    change_rules(&mut stage, "50", "90");
    assert_eq!(causes(&stage.why_not(0, "alarm()")), ["r-0 rules(1)", "r-0 temp(60)"]);
    stage.put(0, "temp(95)");
    stage.wait(6);
    stage.put(0, "temp(40)");
    stage.wait(6);
    assert_eq!(causes(&stage.why_not(0, "alarm()")), ["r-0 temp(40)"]);
}

#[test]
fn what_keeps_a_choice_at_its_old_value_is_a_cause() {
    for (asked, slow) in [("all()", 3..4), ("all()", 2..4), ("most()", 2..4)] {
        let mut stage = Stage::of(4, REPLICAS, &[]);
        stage.put(0, "head(1)");
        for node in 1..4 {
            stage.put(0, &format!("replica(r-{node})"));
            stage.put(node, "primary(r-0)");
            stage.settle();
            stage.put(node, "stored(1)");
        }
        stage.wait(6);
        slow.clone().for_each(|node| _ = stage.put(node, "slow()"));
        stage.wait(6);
        stage.put(0, "head(2)");
        stage.wait(1);
        (1..slow.start).for_each(|node| _ = stage.put(node, "stored(2)"));
        stage.wait(6);
        let mut causes = causes(&stage.why_not(0, asked));
        assert!(causes.iter().all(|it| !it.contains("stored(2)")), "{causes:?}");
        causes.truncate(slow.len());
        causes.sort();
        assert_eq!(causes, Vec::from_iter(slow.map(|node| format!("r-{node} slow()"))), "{asked}");
    }
}

#[test]
fn a_why_not_whose_trials_run_out_of_work_has_its_causes_or_says_so() {
    let mut stage = Stage::of(4, REPLICAS, &[]);
    let writes = ["head(1)", "primary(r-0)", "replica(r-1)", "stored(1)", "head(2)", "slow()"];
    for (node, tuple) in (0..2).cycle().zip(writes) {
        stage.put(node, tuple);
        stage.wait(1);
    }
    let (whole, mut cut_short) = (stage.why_not(0, "all()"), 0);
    for rows in (0..4_000).step_by(50) {
        let (node, pattern) = (crate::stage::id(0), stage.pattern("all()"));
        let question = stage.question(inquest_check::Subject::WhyNot { node, pattern });
        let mut walk = stage.start(question).trying_at_most(rows);
        let short = walk.run(|source, request| stage.reply(source, request)).answer;
        if short.complete && short.searched_from.is_none() && causes(&short) != causes(&whole) {
            assert!(!short.limits.is_empty(), "with {rows} rows: {:?}", causes(&short));
            cut_short += usize::from(short.limits[0].contains("ran out of work"));
        }
    }
    assert!(cut_short > 0);
}

#[test]
fn a_change_between_two_losing_values_is_no_cause_in_a_large_fleet() {
    for nodes in [6, 18] {
        let mut stage = Stage::of(nodes, GOSSIP, &[]);
        for (one, other) in (0..6).map(|it| (it, (it + 1) % 6)).chain((6..nodes).map(|it| (5, it)))
        {
            stage.put(one, &format!("link(r-{other})"));
            stage.put(other, &format!("link(r-{one})"));
        }
        for (node, values) in [(0, "2, on"), (3, "9, off"), (0, "3, on")] {
            stage.put(node, &format!("publish(d, {values})"));
            stage.wait(6);
        }
        assert_eq!(causes(&stage.why_not(1, "effective(d, on)")), ["r-3 publish(d, 9, off)"]);
    }
}

#[test]
fn each_drop_that_keeps_a_count_low_holds_a_tuple_up() {
    for limit in 1..=3 {
        let rules = format!(
            "input holds(). message copy(p: node). input peer(p: node). derived under().
            rule a: copy(P) :- peer(P), holds(). input need().
            rule e: under() :- need(), N = count copy(_), N < {limit}."
        );
        let mut stage = Stage::of(4, &rules, &[]);
        stage.put(0, "need()");
        for node in 1..4 {
            stage.put(node, "peer(r-0)");
            stage.put(node, "holds()");
        }
        for node in 1..4 {
            stage.wait(6);
            stage.retract(node, "holds()");
        }
        stage.wait(6);
        let subject = Subject::WhyStill { node: id(0), pattern: stage.pattern("under()") };
        let mut causes = causes(&stage.ask(subject));
        causes.sort();
        assert_eq!(causes, ["r-0 need()", "r-1 holds()", "r-2 holds()", "r-3 holds()"], "{limit}");
    }
}

#[test]
fn a_change_of_rules_hides_neither_the_input_that_they_need_nor_its_later_drop() {
    let mut stage = Stage::of(4, "input a(). input on(). derived x(). rule x: x() :- a().", &[]);
    stage.put(0, "a()");
    stage.wait(6);
    change_rules(&mut stage, ":- a()", ":- a(), on()");
    assert_eq!(causes(&stage.why_not(0, "x()")), ["r-0 rules(1)", "r-0 on()"]);
    stage.put(0, "on()");
    stage.wait(6);
    stage.retract(0, "on()");
    stage.wait(6);
    let answer = stage.why_not(0, "x()");
    assert_eq!(causes(&answer), ["r-0 on()", "r-0 rules(1)"]);
    assert_eq!(answer.outcome, Some(Outcome::Withdrawn));
}

#[test]
fn a_change_of_rules_is_named_beside_a_later_drop() {
    let rules = "input temp(-> t: int). derived alarm(). rule a: alarm() :- temp(T), T > 50.";
    let mut stage = Stage::of(4, rules, &[]);
    stage.put(0, "temp(60)");
    stage.wait(6);
    change_rules(&mut stage, "50", "90");
    stage.retract(0, "temp(60)");
    stage.wait(6);
    let causes = causes(&stage.why_not(0, "alarm()"));
    assert!(causes.contains(&"r-0 rules(1)".to_owned()), "the rules are left out");
}
