//! Questions that run out of time or memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use inquest_check::{Answer, Question, Subject};
use inquest_find::{Job, Progress, serve};

use crate::stage::{ROUTE, Stage, id};

/// The answer if the question's allowance ends at its `looks`-th look, and how many looks it took.
fn cut_after(stage: &Stage, question: &Question, looks: usize) -> (Answer, usize) {
    let taken = Arc::new(AtomicUsize::new(0));
    let answer = limited(stage, question, |job| {
        let taken = taken.clone();
        job.limit(move || taken.fetch_add(1, Relaxed) >= looks);
    });
    (answer, taken.load(Relaxed))
}

/// The answer must also check offline.
fn limited(stage: &Stage, question: &Question, limit: impl Fn(&mut Job)) -> Answer {
    let mut walk = stage.start(question.clone());
    let verdict = walk.drive(|jobs| {
        for job in jobs {
            let node = &stage.nodes[job.node().index()];
            limit(job);
            job.work();
            while !job.is_done() {
                let request = job.request(job.node());
                let reply = serve(&stage.cluster, &node.signer, &node.pages, &request);
                assert_ne!(job.accept(job.node(), &reply, 0), Progress::None);
            }
        }
    });
    let offline = walk.proof().check(&stage.cluster).unwrap().answer;
    assert_eq!(Answer { stats: verdict.answer.stats, ..offline }, verdict.answer);
    verdict.answer
}

#[test]
fn wherever_a_question_is_cut_it_says_so_and_its_proof_gives_the_same_answer() {
    let stage = Stage::converged(&[(0, 1, 1), (1, 2, 1), (2, 3, 1), (0, 3, 5)]);
    let (node, pattern) = (id(3), stage.pattern(ROUTE));
    for subject in [
        Subject::Burst { node, pattern: pattern.clone() },
        Subject::WhyStill { node, pattern: pattern.clone() },
        Subject::WhyNot { node, pattern: stage.pattern("route(10.99.0.0/16)") },
        Subject::Effects { node: id(0), pattern: Some(pattern.clone()) },
        Subject::Find { pattern },
    ] {
        let question = stage.question(subject);
        let (whole, looks) = cut_after(&stage, &question, usize::MAX);
        assert!(whole.complete && !cut_after(&stage, &question, 0).0.complete);
        for looks in (0..looks).step_by(looks / 40 + 1) {
            let (answer, _) = cut_after(&stage, &question, looks);
            assert!(answer.faults.is_empty(), "{:?}", answer.faults);
            assert!(answer.missing.iter().all(|it| !it.retry && it.reason.contains("too large")));
            if answer.complete {
                assert_eq!(Answer { stats: whole.stats, ..answer }, whole, "at {looks}");
            }
        }
    }
}

/// The key of a send is computed, so each step lists every message before it.
#[test]
fn a_question_whose_findings_grow_with_its_square_ends_in_a_gap() {
    const STEPS: usize = 40;
    let rules = "input start(peer: node). input peer(peer: node -> limit: int).
        message ping(peer: node, n: int).
        rule first: ping(Peer, 0) :- start(Peer).
        rule next: ping(Peer, N + 1) :- ping(Peer, N), peer(Peer, Limit), N < Limit.";
    let mut stage = Stage::of(2, rules, &[]);
    for (node, peer) in [(0, 1), (1, 0)] {
        stage.put(node, &format!("peer(r-{peer}, {STEPS})"));
        stage.open(node, peer);
    }
    stage.put(0, "start(r-1)");
    for step in 0..=STEPS {
        stage.deliver(step % 2, 1 - step % 2);
    }
    stage.wait(3);
    let pattern = stage.pattern(&format!("ping(r-0, {STEPS})"));
    let question = stage.question(Subject::Why { node: id(1), pattern, change: None });
    assert!(limited(&stage, &question, |_| {}).complete);
    let answer = limited(&stage, &question, |job| job.list_at_most(5 * STEPS));
    assert!(!answer.complete && answer.faults.is_empty() && answer.vertices.len() > 4);
    assert!(answer.missing.iter().all(|gap| !gap.retry && gap.reason.contains("too large")));
}
