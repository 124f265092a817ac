//! Senders that try to cast doubt on a correct receiver without being named for it.

use inquest_check::answer::Status;
use inquest_check::{Answer, Subject};
use inquest_log::{Batch, Cursor, Entry};

use crate::stage::{ROUTE, Reading, Stage, id};

const ORIGIN: &str = "originate(10.0.0.0/8)";

/// `r-1` has a route through `r-0`, and an open session from `r-2`, which offers nothing.
fn with_a_silent_rival() -> Stage {
    let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 9)]);
    stage.open(2, 1);
    stage.wait(1);
    stage.put(0, ORIGIN);
    stage.settle();
    stage
}

/// Everything that happened to the route of `r-1` in the last `ms`.
fn history(stage: &Stage, ms: u64) -> Answer {
    let mut question =
        stage.question(Subject::History { node: id(1), pattern: stage.pattern(ROUTE) });
    question.scope.from = question.scope.to.minus_ms(ms);
    stage.walk(question).1.answer
}

#[test]
fn a_forged_acknowledgement_puts_nothing_in_doubt() {
    let mut stage = with_a_silent_rival();
    stage.close(1_000);
    stage.put(2, ORIGIN);
    let undelivered = stage.tell(2, 1).commitment.body.sent.unwrap();
    stage.now = stage.now.plus_ms(100);
    stage.put(1, "job(meanwhile)");
    let mut forged = stage.batch(1, 2).commitment;
    forged.body.sent = None;
    forged.body.received = Some(Cursor { session: undelivered.session, until: undelivered.until });
    stage.admit(2, &Batch { commitment: forged, messages: Vec::new() });
    stage.close(1_000);
    let answer = history(&stage, 2_500);
    assert!(answer.is_clean(), "{answer:#?}");
}

/// By its log, the offer that it kept back belongs to another session than the one that it signed.
#[test]
fn a_session_that_was_only_logged_does_not_hide_who_kept_a_send_back() {
    let mut stage = with_a_silent_rival();
    stage.close(1_000);
    stage.log(2, Entry::Open { peer: id(1) });
    stage.put(2, ORIGIN);
    stage.flush(2);
    stage.nodes[2].outgoing[1].as_mut().unwrap().1.clear();
    stage.retract(2, ORIGIN);
    stage.flush(2);
    stage.put(2, ORIGIN);
    stage.flush(2);
    stage.nodes[2].outgoing[1].as_mut().unwrap().1.remove(0);
    stage.deliver(2, 1);
    stage.close(1_000);
    let answer = history(&stage, 1_500);
    assert_eq!(answer.named(), ["r-2 sent-otherwise"], "{answer:#?}");
    assert!(answer.complete);
}

#[test]
fn a_rival_whose_link_keeps_resetting_puts_nothing_in_doubt() {
    let mut stage = with_a_silent_rival();
    stage.put(2, ORIGIN);
    stage.wait(1);
    for _ in 0..40 {
        stage.reset(1, 2);
        stage.reopen(2, 1);
        stage.wait(1);
    }
    let answer = history(&stage, 45_000);
    assert!(answer.is_clean(), "{:#?}", answer.missing);
}

/// It comes back with an empty log, so its new session lies before the sends of its old one.
#[test]
fn a_sender_that_uses_positions_twice_puts_no_message_out_of_order() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    (0..20).for_each(|job| _ = stage.put(0, &format!("job(j{job})")));
    stage.put(0, ORIGIN);
    let lost = stage.tell(0, 1);
    stage.accept(1, &lost);
    stage.flush(1);
    stage.wipe(0);
    stage.close(100);
    stage.reset(1, 0);
    stage.put(0, "link(r-1, 1)");
    stage.put(0, ORIGIN);
    stage.wait(1);
    stage.retract(0, ORIGIN);
    stage.wait(1);
    let mut question =
        stage.question(Subject::Burst { node: id(1), pattern: stage.pattern(ROUTE) });
    question.scope.from = question.scope.to.minus_ms(2_500);
    let answer = stage.walk(question).1.answer;
    assert_eq!(answer.root_status(), Status::Verified, "{answer:#?}");
}
