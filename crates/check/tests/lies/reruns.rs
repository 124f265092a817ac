//! The reruns of `why` and `effects`, on large states and beside liars and resets.

use inquest_check::{Answer, Subject};
use inquest_rules::{Cause, Event};

use crate::bursts::{LINE, ORIGIN, burst, quiet};
use crate::stage::{Stage, id};

const RULES: &str = "
    input on(k: text). input down(peer: node). input yes(k: text). input room(k: text -> n: int).
    input item(i: int -> n: int).
    message vote(peer: node, k: text).
    derived tally(k: text -> n: int). derived won(k: text).
    derived size(k: text -> n: int). derived full(k: text).
    rule cast: vote(P, K) :- down(P), yes(K).
    rule sum: tally(K, N) :- on(K), N = count vote(_, K).
    rule win: won(K) :- tally(K, N), room(K, L), N > L.
    rule add: size(K, N) :- on(K), N = count item(_, 1).
    rule fill: full(K) :- size(K, N), room(K, L), N > L.";

#[test]
fn each_vote_of_a_large_quorum_is_found_to_count() {
    let mut stage = voters(60, 30);
    (1..=60).for_each(|voter| _ = stage.put(voter, "yes(k)"));
    stage.wait(7);
    let answer = burst(&stage, 0, "won(k)");
    assert!(answer.is_clean() && answer.limits.is_empty(), "{:?}", answer.limits);
    assert_eq!(answer.root_causes.len(), 31);
}

#[test]
fn a_threshold_on_a_large_table_is_explained_whole() {
    let answer = burst(&items(3_000, 40), 0, "full(k)");
    assert!(answer.is_clean() && answer.limits.is_empty(), "{:?}", answer.limits);
    assert_eq!(answer.root_causes.len(), 21);
}

#[test]
fn a_rerun_that_reads_too_much_stops_and_says_so() {
    let answer = burst(&items(40_000, 110), 0, "size(k)");
    assert!(answer.is_clean(), "{:?}", answer.missing);
    assert_eq!(answer.root_causes.len(), 110);
    assert!(matches!(&answer.limits[..], [it] if it.starts_with("too much changed")));
}

#[test]
fn a_rerun_that_a_liar_or_a_reset_spoils_says_so() {
    let nothing: fn(&mut Stage) = |_| {};
    let unsent_vote = |stage: &mut Stage| {
        stage.forge(2, Event { tuple: stage.tuple("yes(k)"), present: true, cause: Cause::Input });
        stage.wait(7);
    };
    let reset = |stage: &mut Stage| {
        stage.reset(0, 3);
        stage.reopen(3, 0);
    };
    for (spoil, limits) in [(nothing, 0), (unsent_vote, 1), (reset, 1)] {
        let mut stage = voters(3, 1);
        stage.put(2, "yes(other)");
        stage.put(3, "yes(k)");
        stage.wait(7);
        spoil(&mut stage);
        let vote = format!("r-1@{}", stage.put(1, "yes(k)"));
        stage.wait(7);
        let why = burst(&stage, 0, "tally(k)");
        assert!(why.root_causes.contains(&vote), "{why:#?}");
        let pattern = Some(stage.pattern("yes(k)"));
        for Answer { limits: said, .. } in
            [why, stage.ask(Subject::Effects { node: id(1), pattern })]
        {
            assert_eq!(said.len(), limits, "{said:?}");
            assert!(said.iter().all(|it| it.starts_with("inputs alone do not account")));
        }
    }
}

#[test]
fn a_repeated_retraction_is_not_the_change() {
    let mut stage = quiet(&LINE);
    let real = format!("r-0@{}", stage.retract(0, ORIGIN));
    stage.wait(1);
    stage.forge(0, Event { tuple: stage.tuple(ORIGIN), present: false, cause: Cause::Input });
    stage.wait(1);
    for answer in [burst(&stage, 0, ORIGIN), stage.why(0, ORIGIN)] {
        assert_eq!((answer.root.as_ref(), &answer.root_causes), (Some(&real), &vec![real.clone()]));
    }
}

/// `r-0` counts the votes of so many others, and needs more than `room`.
fn voters(count: usize, room: usize) -> Stage {
    let mut stage = Stage::of(count + 1, RULES, &[]);
    stage.put(0, "on(k)");
    stage.put(0, &format!("room(k, {room})"));
    (1..=count).for_each(|voter| _ = stage.put(voter, "down(r-0)"));
    stage.wait(7);
    stage
}

/// A burst of items that count, in a table of others that do not.
fn items(idle: usize, counted: usize) -> Stage {
    let mut stage = voters(0, 20);
    stage.retract(0, "on(k)");
    (0..idle).for_each(|item| _ = stage.put(0, &format!("item({item}, 0)")));
    stage.put(0, "on(k)");
    stage.wait(7);
    (idle..idle + counted).for_each(|item| _ = stage.put(0, &format!("item({item}, 1)")));
    stage.wait(7);
    stage
}
