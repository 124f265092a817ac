//! Asking again only fills in: what a partial answer verifies is in the complete one.

use inquest_check::answer::{Kind, Status, Vertex};
use inquest_check::seal::{LossKind, SealedLoss};
use inquest_check::{Answer, Subject};
use inquest_log::Entry;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bursts::{MESH, ORIGIN, burst};
use crate::stage::{ROUTE, Reading, Stage, id};

fn pass(stage: &mut Stage, hops: &[(usize, usize)]) {
    for &(from, to) in hops {
        let batch = stage.tell(from, to);
        stage.now = stage.now.plus_ms(10);
        stage.accept(to, &batch);
    }
}

/// Asks `r-4` with and without one log, and gives the partial answer.
fn assert_only_fills_in(mut stage: Stage, unserved: usize) -> Answer {
    let whole = burst(&stage, 4, ROUTE);
    assert!(whole.is_clean(), "{whole:#?}");
    withhold(&mut stage, unserved);
    let partial = burst(&stage, 4, ROUTE);
    assert!(!partial.complete);
    assert_eq!(verified_beyond(&partial, &whole), None);
    partial
}

/// `r-1` and `r-2` fall back on each other, and `r-3` on what `r-1` then offers. That never reaches
/// `r-4`. The fallback of `r-1` is a condition of it, and is on the trail of a lead behind `r-2`.
#[test]
fn a_lead_verifies_no_trigger_of_a_condition_that_it_passes() {
    let links = [(0, 1, 4), (0, 2, 3), (1, 2, 2), (1, 3, 3), (2, 3, 3), (3, 4, 1), (2, 5, 1)];
    let mut stage = Stage::of(6, inquest_rules::STANDARD, &links);
    stage.put(0, ORIGIN);
    stage.wait(7);
    stage.retract(0, ORIGIN);
    pass(&mut stage, &[(0, 1), (0, 2)]);
    stage.flush(2);
    pass(&mut stage, &[(1, 3), (1, 2)]);
    stage.deliver(2, 3);
    stage.flush(3);
    stage.close(1_000);
    stage.reset(4, 3);
    stage.close(1_000);
    let partial = assert_only_fills_in(stage, 5);
    assert!(partial.vertices.iter().any(|it| it.kind == Kind::Retract), "{partial:#?}");
}

/// `r-2` loses its route through `r-1`, which tries a dead way before it gives up. `r-3` then drops
/// its own route for no reason. Only the trail of a lead behind that passes the first loss at `r-1`.
#[test]
fn a_complete_answer_verifies_a_trigger_that_only_a_lead_added() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1), (2, 3, 5), (0, 3, 1)]);
    stage.retract(0, ORIGIN);
    stage.flush(0);
    stage.deliver(0, 1);
    let lost = format!("r-1@{}", stage.nodes[1].records.len() - 1);
    pass(&mut stage, &[(1, 2), (2, 1), (2, 3)]);
    let unrelated = stage.held(3, "link(r-2)");
    stage.forge(
        3,
        stage.derived(3, "learn", "route(10.0.0.0/8, r-0, 1, [r-3, r-0])", unrelated, &[]),
    );
    stage.log(3, Entry::Flush);
    let trigger = stage.nodes[3].records.len() as u64 - 2;
    stage.forge(
        3,
        stage.derived(3, "export", "advert(to r-2, 10.0.0.0/8, 1, [r-3, r-0])", trigger, &[]),
    );
    stage.deliver(3, 2);
    pass(&mut stage, &[(2, 1)]);
    stage.wait(1);
    let answer = burst(&stage, 2, ROUTE);
    assert!(answer.complete && !answer.faults.is_empty(), "{answer:#?}");
    let lost = answer.vertices.iter().find(|it| it.id == lost).unwrap();
    assert_eq!((lost.kind, lost.status), (Kind::Disappear, Status::Verified));
}

/// A bid of `r-1` would reach `r-0` directly and by way of `r-2` and `r-3`, so bids never outnumber
/// echoes. Without the log of `r-2`, its ban seems to be all that is in the way.
#[test]
fn a_cure_that_was_tried_without_some_log_is_only_a_lead() {
    let rules = "
        input on(k: text). input ban(k: text). input to(peer: node). input from(peer: node).
        input next(peer: node). input last(peer: node). input far(peer: node).
        message bid(peer: node, k: text). message tip(peer: node, k: text).
        message echo(peer: node, k: text).
        derived bids(k: text -> n: int). derived echoes(k: text -> n: int). derived won(k: text).
        rule ask: bid(P, K) :- to(P), on(K), not ban(K).
        rule pass: tip(P, K) :- next(P), from(Q), bid(Q, K).
        rule repeat: echo(P, K) :- last(P), from(Q), tip(Q, K).
        rule near: bids(K, N) :- on(K), from(P), N = count bid(P, K).
        rule distant: echoes(K, N) :- on(K), far(P), N = count echo(P, K).
        rule win: won(K) :- bids(K, A), echoes(K, B), A > B.";
    let mut stage = Stage::of(4, rules, &[]);
    let wiring = [
        ["from(r-1)", "far(r-3)"],
        ["to(r-0)", "to(r-2)"],
        ["from(r-1)", "next(r-3)"],
        ["from(r-2)", "last(r-0)"],
    ];
    for (node, inputs) in wiring.into_iter().enumerate() {
        inputs.into_iter().for_each(|input| _ = stage.put(node, input));
    }
    let ban = format!("r-1@{}", stage.put(1, "ban(k)"));
    (0..2).for_each(|node| _ = stage.put(node, "on(k)"));
    stage.wait(7);
    let whole = stage.why_not(0, "won(k)");
    assert!(whole.is_clean(), "{whole:#?}");
    withhold(&mut stage, 2);
    let partial = stage.why_not(0, "won(k)");
    assert_eq!(verified_beyond(&partial, &whole), None);
    assert_eq!((partial.root_status(), partial.leads), (Status::Verified, Some(vec![ban])));
}

pub fn withhold(stage: &mut Stage, unserved: usize) {
    stage.meddle =
        Box::new(move |_, request, reply| (request.head.signer != id(unserved)).then_some(reply));
}

fn verified_beyond<'a>(partial: &'a Answer, whole: &Answer) -> Option<&'a Vertex> {
    let mut verified = partial.vertices.iter().filter(|it| it.status == Status::Verified);
    verified.find(|vertex| whole.vertices.iter().all(|it| it.id != vertex.id))
}

/// Trials that lack a node's inputs read other logs, and find other messages on their way.
#[test]
fn lost_writes_add_nothing_verified_to_a_hunt_that_is_under_way() {
    for seed in 0..20 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let links = MESH.into_iter().chain([(0, 2, 0), (0, 3, 0)]);
        let links: Vec<_> = links.map(|(a, b, _)| (a, b, random.random_range(1..20))).collect();
        let mut stage = Stage::new(&links);
        stage.wait(7);
        let (from, until) = (stage.now.minus_ms(3_000), stage.now.minus_ms(1_000));
        stage.put(0, ORIGIN);
        stage.wait(3);
        stage.retract(0, ORIGIN);
        for _ in 0..random.random_range(10..40) {
            let (a, b, _) = links[random.random_range(0..links.len())];
            pass(&mut stage, &[if random.random() { (a, b) } else { (b, a) }]);
        }
        stage.close(100);
        let whole = burst(&stage, 4, ROUTE);
        let loss = SealedLoss { kind: LossKind::Writes, from, until, blocks: (0, 0) };
        stage.nodes[0].lost.push(loss);
        let partial = burst(&stage, 4, ROUTE);
        assert!(whole.complete && !partial.complete, "seed {seed}");
        assert_eq!(verified_beyond(&partial, &whole), None, "seed {seed}");
    }
}

#[test]
fn a_withdrawal_in_a_log_that_nobody_serves_is_a_lead() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    stage.wait(7);
    stage.put(0, "link(r-4, 1)");
    let withdrawal = format!("r-0@{}", stage.retract(0, "originate(10.0.0.0/8)"));
    stage.wait(2);
    stage.follow_notes();
    withhold(&mut stage, 0);
    let answer = stage.ask(Subject::Burst { node: id(2), pattern: stage.pattern(ROUTE) });
    assert!(!answer.complete && answer.root_causes.is_empty(), "{answer:#?}");
    assert_eq!(answer.leads, Some(vec![withdrawal]), "{answer:#?}");
    let lead = answer.vertices.last().unwrap();
    assert_eq!((&*lead.tuple, lead.status), ("originate(10.0.0.0/8)", Status::Unverified));
}
