//! The causes and effects of ordinary incidents are tested, and one that made no difference is marked.

use inquest_check::answer::Kind;
use inquest_check::{Answer, Subject};
use itertools::Itertools;

use crate::bursts::{MESH, ORIGIN, burst, causes, quiet};
use crate::reasons::jobs::{submit, work};
use crate::stage::{PREFIX, ROUTE, Stage, id};
use crate::windows::since;

fn marked(answer: &Answer) -> Vec<(&str, &str)> {
    let marked = answer.vertices.iter().filter(|it| it.is_untested());
    marked.map(|it| (&*it.node, &*it.tuple)).collect()
}

fn assert_all_tested(answer: &Answer) {
    let is_tested =
        |id: &String| answer.vertices.iter().any(|it| it.id == *id && it.tested == Some(true));
    assert!(answer.root_causes.iter().all(is_tested), "{answer:#?}");
    assert_eq!(
        (marked(answer), &answer.limits[..]),
        (Vec::new(), &[][..]),
        "{:?}",
        answer.question
    );
}

fn effects(stage: &Stage, node: usize, text: &str) -> Answer {
    stage.ask(Subject::Effects { node: id(node), pattern: Some(stage.pattern(text)) })
}

#[test]
fn no_routing_incident_is_marked() {
    let deny = format!("deny(r-1, {PREFIX})");
    let incidents: [&dyn Fn(&mut Stage) -> &'static str; 5] = [
        &|it| (it.retract(0, ORIGIN), ORIGIN).1,
        &|it| (it.put(0, &deny), "deny(r-1, _)").1,
        &|it| (it.retract(0, "link(r-1, 1)"), it.retract(1, "link(r-0, 1)"), "link(r-1)").2,
        &|it| (it.retract(0, ORIGIN), it.wait(1), it.put(0, ORIGIN), ORIGIN).3,
        &|it| (it.reset(1, 0), it.settle(), it.reopen(0, 1), ORIGIN).3,
    ];
    for incident in incidents {
        let mut stage = quiet(&MESH);
        let (from, input) = (stage.now, incident(&mut stage));
        stage.wait(1);
        assert_all_tested(&effects(&stage, 0, input));
        for node in 1..5 {
            let subject = Subject::Burst { node: id(node), pattern: stage.pattern(ROUTE) };
            let answers = [burst(&stage, node, ROUTE), stage.why(node, ROUTE)];
            assert!(answers.iter().all(|it| !it.root_causes.is_empty()));
            answers.iter().chain([&since(&stage, subject, from)]).for_each(assert_all_tested);
        }
    }
}

#[test]
fn no_step_of_a_job_with_a_retry_is_marked() {
    let mut stage = Stage::new(&[]);
    let from = stage.now;
    submit(&mut stage, &[vec![], vec![], vec![0, 1], vec![2]], 1);
    work(&mut stage, Some(2));
    stage.wait(7);
    stage.put(1, "evict(j, t0)");
    stage.wait(1);
    stage.put(0, "place(j, t0, r-2, 2)");
    work(&mut stage, None);
    for text in ["done(j)", "partition(j, t0)", "partition(j, t3)", "hosted(j, t0)"] {
        let answer = burst(&stage, 0, text);
        assert!(causes(&answer).contains(&("r-1", Kind::Input, "evict(j, t0)")), "{text}");
        let subject = Subject::Burst { node: id(0), pattern: stage.pattern(text) };
        [answer, since(&stage, subject, from), stage.why(0, text)]
            .iter()
            .for_each(assert_all_tested);
    }
    let changes = [
        (0, "task(j, t1)"),
        (0, "job(j)"),
        (0, "place(j, t0)"),
        (1, "evict(j, t0)"),
        (2, "finish(j, t1)"),
    ];
    for (node, text) in changes {
        let answer = effects(&stage, node, text);
        assert!(answer.vertices.len() > 1, "{text}");
        assert_all_tested(&answer);
    }
}

/// The reset cuts a count-down short, which the dropped link would have ended just as well.
#[test]
fn a_cause_that_made_no_settled_difference_is_marked() {
    let rules = "input peer(peer: node). input source().
        derived reach(-> n: int) prefer max n. message told(peer: node -> n: int).
        rule own: reach(3) :- source().
        rule learn: reach(N - 1) :- told(_, N), N > 0.
        rule tell: told(P, N) :- reach(N), peer(P).";
    let mut stage = Stage::of(3, rules, &[]);
    for (node, peer) in [(2, 0), (2, 1), (0, 2), (1, 2)] {
        stage.put(node, &format!("peer(r-{peer})"));
    }
    stage.put(1, "source()");
    stage.wait(7);
    stage.reset(0, 2);
    stage.retract(1, "peer(r-2)");
    stage.flush(1);
    stage.deliver(1, 2);
    stage.wait(1);
    let answer = burst(&stage, 1, "told(r-2)");
    assert_eq!(
        causes(&answer).iter().map(|it| it.2).sorted().collect_vec(),
        ["peer(r-2)", "reset(r-2)"]
    );
    assert_eq!(marked(&answer), [("r-0", "reset(r-2)")]);
}

#[test]
fn a_loss_that_came_before_the_asked_change_is_marked() {
    let mut stage = quiet(&[(0, 1, 1), (1, 2, 1)]);
    stage.put(1, &format!("deny(r-2, {PREFIX})"));
    stage.settle();
    stage.close(60);
    stage.retract(0, ORIGIN);
    stage.wait(1);
    let answer = effects(&stage, 0, ORIGIN);
    let losses = answer.vertices.iter().filter(|it| it.kind == Kind::Disappear);
    let losses = losses.map(|it| (&*it.node, it.is_untested())).sorted().collect_vec();
    assert_eq!(losses, [("r-0", false), ("r-1", false), ("r-2", true)]);
}

/// The manual's example, with no pause between its lines.
#[test]
fn what_stood_before_a_spell_did_not_end_it() {
    let mut stage = Stage::of(5, include_str!("../../../../programs/election.rules"), &[]);
    let mut put = |node, text: &str| (stage.put(node, text), stage.settle(), stage.close(60));
    for (voter, candidate) in (2..5).cartesian_product(0..2) {
        put(voter, &format!("candidate(r-{candidate})"));
    }
    for (candidate, voter) in (0..2).cartesian_product(2..5) {
        put(candidate, &format!("voter(r-{voter})"));
    }
    put(0, "stand(db, 10)");
    put(1, "stand(db, 5)");
    put(2, "veto(db, r-0)");
    put(3, "veto(db, r-0)");
    let answer = burst(&stage, 0, "leader(db)");
    assert_eq!(causes(&answer), ["r-3", "r-2"].map(|it| (it, Kind::Input, "veto(db, r-0)")));
    assert_all_tested(&answer);
}
