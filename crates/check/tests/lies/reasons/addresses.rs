//! An address means its longest match at each instant.

use inquest_check::answer::Outcome;
use inquest_check::{Answer, Scope, Subject};
use inquest_roster::Time;
use inquest_rules::{Pattern, STANDARD};
use itertools::Itertools;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{assert_reason, causes, chain};
use crate::stage::{Stage, id};

const ADDRESS: &str = "route(10.4.1.1)";
const WIDE: &str = "originate(10.4.0.0/16)";
const NARROW: &str = "originate(10.4.0.0/22)";

fn since(stage: &Stage, from: Time, subject: impl FnOnce(Pattern) -> Subject) -> Answer {
    let mut question = stage.question(subject(stage.pattern(ADDRESS)));
    question.scope = Scope { from, ..question.scope };
    stage.walk(question).1.answer
}

/// `r-0` has the /16 and `r-4` the /22.
fn taken_over() -> Stage {
    let mut stage = Stage::new(&chain(5));
    stage.put(0, WIDE);
    stage.wait(6);
    stage.put(4, NARROW);
    stage.wait(6);
    stage
}

#[test]
fn a_filter_on_a_prefix_that_never_arrived_is_found() {
    let mut stage = Stage::new(&chain(4));
    stage.put(1, "deny(r-2, 172.16.0.0/12)");
    stage.put(0, "originate(172.16.0.0/12)");
    stage.put(2, "deny(r-3, 172.16.5.0/24)");
    stage.wait(1);
    let answer = stage.why_not(3, "route(172.16.5.5)");
    assert_reason(&answer, Outcome::Filtered, "r-1 Input deny(r-2, 172.16.0.0/12)");
    assert_eq!(stage.why_not(3, "route(172.32.5.5)").outcome, Some(Outcome::NeverOriginated));
}

#[test]
fn a_longer_prefix_is_why_the_old_hop_is_not_used() {
    let answer = taken_over().why_not(2, "route(10.4.1.1, r-1)");
    assert_reason(&answer, Outcome::LostSelection, &format!("r-4 Input {NARROW}"));
}

#[test]
fn the_withdrawal_of_a_longer_prefix_is_the_last_change() {
    let mut stage = taken_over();
    let from = stage.now;
    stage.retract(4, NARROW);
    stage.wait(6);
    let withdrawal = format!("r-4 Retract {NARROW}");
    for from in [from, stage.now.minus_ms(1)] {
        let why =
            since(&stage, from, |pattern| Subject::Why { node: id(2), pattern, change: None });
        let burst = since(&stage, from, |pattern| Subject::Burst { node: id(2), pattern });
        assert!(why.is_clean() && burst.is_clean());
        assert_eq!((&causes(&why)[0], &causes(&burst)[0]), (&withdrawal, &withdrawal));
        let effects = since(&stage, from, |it| Subject::Effects { node: id(2), pattern: Some(it) });
        assert_eq!(effects.root, why.root);
        let held = since(&stage, from, |pattern| Subject::Get { node: id(2), pattern });
        assert_eq!(held.tuples, ["route(10.4.0.0/16, r-1, 2, [r-2, r-1, r-0])"]);
        let found = since(&stage, from, |pattern| Subject::Find { pattern });
        assert!(found.is_clean() && found.tuples.len() == 5);
        assert!(found.tuples.iter().all(|tuple| tuple.contains("/16")));
    }
    assert_reason(&stage.why_not(2, "route(10.4.1.1, r-3)"), Outcome::Withdrawn, &withdrawal);
}

#[test]
fn a_longer_prefix_that_takes_the_address_from_a_hop_or_gives_it_back_is_a_change() {
    let mut stage = Stage::new(&chain(5));
    stage.put(0, WIDE);
    stage.wait(6);
    let (node, via) = (id(2), stage.pattern("route(10.4.1.1, r-1)"));
    for (write, kind) in
        [(Stage::put as fn(&mut Stage, usize, &str) -> _, "Input"), (Stage::retract, "Retract")]
    {
        let from = stage.now;
        write(&mut stage, 4, NARROW);
        stage.wait(6);
        let pattern = || via.clone();
        let history = since(&stage, from, |_| Subject::History { node, pattern: pattern() });
        assert_eq!(listed(&history), ["10.4.0.0/22"]);
        let mut subjects = vec![
            Subject::Why { node, pattern: pattern(), change: None },
            Subject::Burst { node, pattern: pattern() },
        ];
        subjects.extend((kind == "Retract").then(|| Subject::WhyNot { node, pattern: pattern() }));
        for subject in subjects {
            let answer = since(&stage, from, |_| subject);
            assert!(answer.is_clean(), "{answer:#?}");
            assert_eq!(causes(&answer)[0], format!("r-4 {kind} {NARROW}"));
        }
        let pattern = stage.pattern("route(10.4.1.1, r-0)");
        assert!(since(&stage, from, |_| Subject::History { node, pattern }).changes.is_empty());
    }
}

#[test]
fn an_address_in_a_value_means_the_prefix_that_covers_it() {
    let program = "input lease(customer: text -> block: prefix).
        derived served(customer: text -> block: prefix).
        rule serve: served(C, B) :- lease(C, B).";
    let mut stage = Stage::of(2, program, &[]);
    stage.put(0, "lease(acme, 10.4.0.0/16)");
    stage.put(0, "lease(other, 10.5.0.0/16)");
    stage.wait(6);
    for table in ["lease", "served"] {
        for customer in ["acme", "_"] {
            let asked = format!("{table}({customer}, 10.4.9.9)");
            let pattern = stage.pattern(&asked);
            let get = Subject::Get { node: id(0), pattern: pattern.clone() };
            for answer in [stage.ask(get), stage.ask(Subject::Find { pattern })] {
                assert!(answer.is_clean(), "{answer:#?}");
                assert_eq!(answer.tuples, [format!("{table}(acme, 10.4.0.0/16)")]);
            }
            assert_eq!(stage.why_not(0, &asked).outcome, Some(Outcome::Happened));
        }
        let pattern = stage.pattern(&format!("{table}(acme, 10.5.9.9)"));
        assert!(stage.ask(Subject::Get { node: id(0), pattern }).tuples.is_empty());
    }
    stage.retract(0, "lease(acme, 10.4.0.0/16)");
    stage.wait(6);
    for asked in ["lease(acme, 10.4.9.9)", "served(acme, 10.4.9.9)", "served(_, 10.4.9.9)"] {
        let answer = stage.why_not(0, asked);
        assert_reason(&answer, Outcome::Withdrawn, "r-0 Retract lease(acme, 10.4.0.0/16)");
    }
}

#[test]
fn a_shorter_prefix_in_a_value_is_no_change_while_a_longer_one_stands() {
    let mut stage = Stage::of(2, "input lease(customer: text -> block: prefix).", &[]);
    let from = stage.now;
    stage.put(0, "lease(acme, 10.4.9.0/24)");
    stage.put(0, "lease(isp, 10.0.0.0/8)");
    stage.retract(0, "lease(isp, 10.0.0.0/8)");
    stage.put(0, "lease(acme, 10.5.0.0/16)");
    stage.wait(1);
    let pattern = stage.pattern("lease(_, 10.4.9.9)");
    let mut question = stage.question(Subject::History { node: id(0), pattern });
    question.scope.from = from;
    let history = stage.walk(question).1.answer;
    let tuples: Vec<_> = history.changes.iter().map(|change| &change.tuple).collect();
    assert_eq!(tuples, ["lease(acme, 10.4.9.0/24)", "lease(acme, 10.5.0.0/16)"]);
}

/// Prefixes come and go at random, and a list of those that stand says what the address saw.
#[test]
fn a_history_has_the_changes_of_whichever_prefix_was_longest() {
    let prefixes = ["10.4.1.0/24", "10.4.0.0/22", "10.4.0.0/16", "10.0.0.0/8", "10.4.2.0/24"];
    for seed in 0..8 {
        let (mut rng, mut stage) = (ChaCha8Rng::seed_from_u64(seed), Stage::new(&chain(2)));
        let (from, mut stands, mut seen) = (stage.now, [false; 5], Vec::new());
        for _ in 0..24 {
            let at = rng.random_range(0..prefixes.len());
            let write = if stands[at] { Stage::retract } else { Stage::put };
            write(&mut stage, 0, &format!("originate({})", prefixes[at]));
            stage.wait(1);
            stands[at] ^= true;
            seen.extend((at < 4 && !stands[..at].contains(&true)).then_some(prefixes[at]));

            let last = stage.why(1, ADDRESS);
            assert!(last.is_clean(), "seed {seed}: {last:#?}");
            assert_eq!(Vec::from_iter(seen.last().copied()), listed(&last), "seed {seed}");
        }
        let history = since(&stage, from, |pattern| Subject::History { node: id(1), pattern });
        assert!(history.is_clean(), "seed {seed}");
        assert_eq!(listed(&history), seen, "seed {seed}");
    }
}

fn listed(answer: &Answer) -> Vec<&str> {
    let tuples = answer.changes.iter().map(|change| &change.tuple["route(".len()..]);
    tuples.map(|rest| rest.split([',', ')']).next().unwrap()).collect()
}

/// A chain of four in a small fleet, and in a large one.
fn chains() -> [Stage; 2] {
    [4, 20].map(|nodes| Stage::of(nodes, inquest_rules::STANDARD, &chain(4)))
}

/// `r-3` has the /16, and `r-1` keeps the /22 of `r-0` from `r-2`.
fn filter_the_longer_prefix(stage: &mut Stage) -> &'static str {
    stage.put(3, WIDE);
    stage.put(1, "deny(r-2, 10.4.0.0/22)");
    stage.wait(6);
    stage.put(0, NARROW);
    stage.wait(6);
    "r-1 Input deny(r-2, 10.4.0.0/22)"
}

#[test]
fn a_filter_on_a_longer_prefix_is_found_under_a_shorter_one_that_stands() {
    for mut stage in chains() {
        let filter = filter_the_longer_prefix(&mut stage);
        let answer = stage.why_not(2, "route(10.4.1.1, r-1)");
        assert_reason(&answer, Outcome::Filtered, filter);
        assert_eq!(causes(&answer), [filter]);

        stage.put(0, "originate(0.0.0.0/0)");
        stage.wait(6);
        let answer = stage.why_not(2, "route(10.4.1.1, r-1)");
        assert_reason(&answer, Outcome::Filtered, filter);
        assert_eq!(causes(&answer), [filter, &format!("r-3 Input {WIDE}")]);
    }
}

#[test]
fn a_hop_stays_for_want_of_a_longer_prefix_that_has_another() {
    for mut stage in chains() {
        let filter = filter_the_longer_prefix(&mut stage);
        stage.put(3, "deny(r-2, 10.4.1.0/24)");
        stage.put(3, "originate(10.4.1.0/24)");
        stage.wait(6);
        for (asked, filters) in [("route(10.4.1.1, r-3)", vec![filter]), (ADDRESS, vec![])] {
            let answer =
                stage.ask(Subject::WhyStill { node: id(2), pattern: stage.pattern(asked) });
            assert_reason(&answer, Outcome::NeverRetracted, &format!("r-3 Input {WIDE}"));
            let named = causes(&answer).into_iter().filter(|it| it.contains("deny"));
            assert_eq!(Vec::from_iter(named), filters);
        }
    }
}

#[test]
fn each_withdrawn_prefix_that_would_carry_an_address_is_a_cause() {
    for order in [[WIDE, NARROW], [NARROW, WIDE]] {
        for mut stage in chains() {
            stage.put(3, "originate(0.0.0.0/0)");
            order.iter().for_each(|it| _ = stage.put(0, it));
            stage.wait(6);
            let from = stage.now;
            for origin in order {
                stage.retract(0, origin);
                stage.wait(6);
            }
            let why = since(&stage, from, |pattern| Subject::Burst { node: id(2), pattern });
            for answer in [stage.why_not(2, "route(10.4.1.1, r-1)"), why] {
                assert!(answer.is_clean(), "{answer:#?}");
                let mut named = causes(&answer);
                named.sort();
                assert_eq!(named, [WIDE, NARROW].map(|it| format!("r-0 Retract {it}")));
            }
        }
    }
}

/// The sorted causes of the address's value at `r-3`, over a window with some steps that are 7 s apart.
/// `r-0` has the /16, and a dearer way to `r-2` over `r-1`. A write that begins with `-` is a drop.
fn causes_over(nodes: usize, earlier: Option<&str>, steps: &[&[(usize, &str)]]) -> Vec<String> {
    let mut stage = Stage::of(nodes, STANDARD, &[(0, 2, 1), (0, 1, 5), (1, 2, 5), (2, 3, 1)]);
    earlier.into_iter().chain([WIDE]).for_each(|it| _ = stage.put(0, it));
    stage.wait(8);
    let from = stage.now;
    stage.wait(1);
    for writes in steps {
        for &(node, tuple) in *writes {
            match tuple.strip_prefix('-') {
                Some(tuple) => stage.retract(node, tuple),
                None => stage.put(node, tuple),
            };
            stage.settle();
        }
        stage.wait(7);
    }
    let answer = since(&stage, from, |pattern| Subject::Burst { node: id(3), pattern });
    assert!(answer.is_clean() && answer.limits.is_empty(), "{answer:#?}");
    causes(&answer).into_iter().sorted().collect()
}

#[test]
fn a_change_beneath_a_longer_prefix_that_came_and_went_is_a_cause() {
    let (comes, goes) = ((1, NARROW), (1, &*format!("-{NARROW}")));
    let (filter, backup) = ("deny(r-2, 10.4.0.0/16)", "deny(r-1, 10.4.0.0/16)");
    let (filtered, gone) = (format!("r-0 Input {filter}"), format!("r-1 Retract {NARROW}"));
    for nodes in [4, 20] {
        let causes = causes_over(nodes, None, &[&[comes], &[(0, filter)], &[goes]]);
        assert_eq!(causes, [&*filtered, &gone]);
        let causes = causes_over(nodes, None, &[&[comes], &[(2, WIDE)], &[goes]]);
        assert_eq!(causes, [&*gone, &format!("r-2 Input {WIDE}")]);
        let unblocked = (0, &*format!("-{backup}"));
        let causes =
            causes_over(nodes, Some(backup), &[&[unblocked, comes], &[], &[(0, filter), goes]]);
        assert_eq!(causes, [&*filtered, &format!("r-0 Retract {backup}"), &gone]);
    }
}

#[test]
fn each_filter_on_a_longer_prefix_that_came_and_went_is_a_cause() {
    let (comes, goes) = ((0, NARROW), (0, &*format!("-{WIDE}")));
    let [backup, best] = ["deny(r-1, 10.4.0.0/22)", "deny(r-2, 10.4.0.0/22)"];
    for (nodes, first) in [4, 20].into_iter().cartesian_product([[comes, goes], [goes, comes]]) {
        let causes = causes_over(nodes, None, &[&first, &[(0, backup)], &[(0, best)]]);
        let [backup, best] = [backup, best].map(|it| format!("r-0 Input {it}"));
        assert_eq!(causes, [backup, best, format!("r-0 Retract {WIDE}")], "{nodes}, {first:?}");
    }
}
