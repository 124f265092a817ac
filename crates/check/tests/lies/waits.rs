//! `why-late` gives time to the node that took it.

use inquest_check::Subject;
use inquest_check::answer::{Kind, WaitKind};

use crate::bursts::{LINE, ORIGIN};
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

fn placed() -> Stage {
    let mut stage = Stage::new(&[]);
    ["task(j, a)", "job(j)", "place(j, a, r-2, 1)"].iter().for_each(|it| _ = stage.put(0, it));
    stage.settle();
    stage
}

fn retry(stage: &mut Stage) {
    stage.put(0, "place(j, a, r-3, 2)");
    stage.settle();
    stage.put(3, "finish(j, a, 2)");
    stage.wait(1);
}

/// Its node, kind and seconds.
fn longest(stage: &Stage, node: usize, text: &str) -> (String, WaitKind, u64) {
    let answer = stage.ask(Subject::WhyLate { node: id(node), pattern: stage.pattern(text) });
    assert!(answer.is_clean(), "{answer:#?}");
    let wait = answer.waits.unwrap().remove(0);
    (wait.node, wait.kind, wait.ms / 1_000)
}
