//! A `why` about a time when messages were on their way, asked before and after the last node has sealed it.

use inquest_check::answer::Status;
use inquest_check::{Answer, Subject};
use inquest_roster::Time;
use inquest_rules::STANDARD;
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bursts::ORIGIN;
use crate::stage::{Conduct, ROUTE, Stage, id};

pub const LATE: usize = 5;

/// Ends with messages on their way. The late node is paused, or runs on and ends no block. Gives when the
/// changes began, and the peers that have reset that node.
pub fn race(seed: u64, nodes: usize, is_paused: bool) -> (Stage, Time, Vec<usize>) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let link = |(one, other)| {
        (one + 1 == other || rng.random_bool(0.4)).then(|| (one, other, rng.random_range(1..9)))
    };
    let links = (0..=LATE).tuple_combinations().filter_map(link).collect_vec();
    let mut stage = Stage::of(nodes, STANDARD, &links);
    stage.put(0, ORIGIN);
    stage.wait(7);
    let (cut, up): (Vec<_>, Vec<_>) = links.into_iter().partition(|it| is_paused && it.1 == LATE);
    if is_paused {
        stage.nodes[LATE].conduct = Conduct::Paused(stage.now.plus_ms(60_000));
    }
    stage.nodes[LATE].is_dead = true;
    stage.wait(3);
    cut.iter().for_each(|it| stage.reset(it.0, LATE));
    stage.wait(rng.random_range(1..20));
    let (from, ways) = (stage.now, up.iter());
    let ways = ways.flat_map(|&(one, other, _)| [(one, other), (other, one)]).collect_vec();
    for step in 0..rng.random_range(5..40) {
        let &(one, other) = ways.choose(rng).unwrap();
        match rng.random_range(0..if step == 0 { 3 } else { 40 }) {
            0 => _ = stage.retract(0, ORIGIN),
            1 => _ = stage.put(one, ORIGIN),
            2 => _ = stage.put(one, &format!("link(r-{other}, {})", rng.random_range(1..20))),
            3..7 if !is_paused => _ = stage.retract(one, &format!("link(r-{other}, 1)")),
            _ => {
                let batch = stage.tell(one, other);
                stage.accept(other, &batch);
            }
        }
        (0..LATE + usize::from(!is_paused)).for_each(|node| stage.flush(node));
        stage.now = stage.now.plus_ms(1);
    }
    stage.close(1);
    (stage, from, cut.iter().map(|it| it.0).collect())
}

pub fn seal_the_late_node(stage: &mut Stage, reset: &[usize]) {
    let was_paused = stage.nodes[LATE].conduct != Conduct::Correct;
    (stage.nodes[LATE].conduct, stage.nodes[LATE].is_dead) = (Conduct::Correct, false);
    if was_paused {
        stage.log(LATE, inquest_log::Entry::Away { since: stage.head(LATE).body.closed });
    }
    reset.iter().for_each(|&peer| stage.reset(LATE, peer));
    stage.flush(LATE);
    stage.close(1);
}

/// The first answer and the second, for each node.
fn asked_twice(seed: u64, is_paused: bool) -> Vec<(Answer, Answer)> {
    let (mut stage, from, reset) = race(seed, LATE + 1, is_paused);
    let questions = (0..LATE).map(|node| {
        let mut question =
            stage.question(Subject::Burst { node: id(node), pattern: stage.pattern(ROUTE) });
        question.scope.from = from;
        question
    });
    let questions = questions.collect_vec();
    let ask = |stage: &Stage| {
        let walks = questions.iter().map(|it| stage.start(it.clone()));
        walks
            .map(|mut it| it.run(|source, request| stage.reply(source, request)).answer)
            .collect_vec()
    };
    let first = ask(&stage);
    seal_the_late_node(&mut stage, &reset);
    first.into_iter().zip(ask(&stage)).collect()
}

#[test]
fn a_node_that_is_sealed_late_takes_no_verified_send_away() {
    assert!(only_fills_in((0..100).chain([1215, 2140]), true) > 100);
}

#[test]
fn an_unsealed_node_that_runs_on_changes_no_complete_answer() {
    assert!(only_fills_in((0..100).chain([413, 428, 585, 1293, 1405]), false) > 50);
}

/// The late node has begun to originate the prefix, and its offer is still on its way.
#[test]
fn an_offer_that_an_unsealed_node_had_just_sent_adds_no_vertex() {
    only_fills_in([1797], false);
}

/// Gives the number of first answers that were complete.
fn only_fills_in(seeds: impl IntoIterator<Item = u64>, is_paused: bool) -> usize {
    let mut compared = 0;
    for seed in seeds {
        for (first, second) in asked_twice(seed, is_paused) {
            assert!(second.is_clean(), "seed {seed}: {second:#?}");
            let mut verified = first.vertices.iter().filter(|it| it.status == Status::Verified);
            let gone = verified.find(|it| second.vertices.iter().all(|other| other.id != it.id));
            assert_eq!(
                gone, None,
                "seed {seed}: a verified vertex is gone; complete: {}",
                first.complete
            );
            if first.complete {
                assert_eq!(first.root_causes, second.root_causes, "seed {seed}: other root causes");
                let Answer { stats, seal, nearest, .. } = second.clone();
                assert_eq!(
                    Answer { stats, seal, nearest, ..first },
                    second,
                    "seed {seed}: another answer"
                );
                compared += 1;
            }
        }
    }
    compared
}

/// The receive is true, so its batch is looked at only until its send is sealed.
#[test]
fn a_lie_that_shows_only_while_a_sender_is_unsealed_leaves_that_sender_a_gap() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let from = stage.now;
    stage.wait(1);
    stage.nodes[0].is_dead = true;
    stage.now = stage.now.plus_ms(100);
    stage.retract(0, ORIGIN);
    let mut withdrawal = stage.tell(0, 1);
    withdrawal.commitment.body.time = Time(1);
    stage.accept(1, &withdrawal);
    stage.wait(1);
    let mut question =
        stage.question(Subject::History { node: id(1), pattern: stage.pattern(ROUTE) });
    question.scope.from = from;
    let early = stage.walk(question.clone()).1.answer;
    assert!(early.names_a_liar());
    assert!(early.missing.iter().any(|gap| gap.node == "r-0" && gap.retry), "no gap");
    stage.nodes[0].is_dead = false;
    stage.wait(1);
    assert!(stage.walk(question).1.answer.complete);
}
