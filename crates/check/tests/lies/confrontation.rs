//! Liars whose own logs are in order, and whom only a peer can contradict.

use inquest_check::answer::Status;
use inquest_check::{Answer, Subject};
use inquest_log::{Batch, Cursor, Entry, Message, Span};

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

/// `r-1` can reach the prefix through `r-0` at cost 1, or through `r-2` at cost 9.
fn two_offers() -> (Stage, Batch) {
    let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 9)]);
    stage.put(0, &format!("originate({PREFIX})"));
    let better = stage.tell(0, 1);
    (stage, better)
}

/// A second later `r-1` takes the worse offer.
fn takes_the_worse(mut stage: Stage) -> Answer {
    stage.close(1_000);
    stage.put(2, &format!("originate({PREFIX})"));
    let worse = stage.tell(2, 1);
    stage.accept(1, &worse);
    stage.flush(1);
    stage.close(1_000);
    stage.why_event(1, stage.held(1, ROUTE))
}

#[test]
fn an_offer_that_never_arrived_convicts_nobody() {
    assert!(takes_the_worse(two_offers().0).is_clean());
}

#[test]
fn confrontation_finds_an_offer_that_was_left_out() {
    let (mut stage, better) = two_offers();
    stage.admit(1, &better);
    let answer = takes_the_worse(stage);
    assert_eq!(answer.root_status(), Status::Faulty);
    assert_eq!(answer.named(), ["r-1 bad-batch"]);
}

/// The withdrawal never arrives, so the offer still stands in the liar's log.
#[test]
fn an_offer_is_not_hidden_behind_a_withdrawal_that_never_arrived() {
    let (mut stage, better) = two_offers();
    stage.admit(1, &better);
    stage.retract(0, &format!("originate({PREFIX})"));
    stage.flush(0);
    let answer = takes_the_worse(stage);
    assert_eq!(answer.root_status(), Status::Faulty);
    assert_eq!(answer.named(), ["r-1 bad-batch"]);
}

#[test]
fn a_forged_session_does_not_hide_an_offer() {
    let (mut stage, mut forged) = two_offers();
    let end = forged.commitment.body.position;
    let hash = Message::hash_all(&[]);
    forged.commitment.body.sent =
        Some(Span { session: end, from: end, until: end, count: 0, hash });
    stage.admit(1, &forged);
    let answer = takes_the_worse(stage);
    assert_eq!(answer.root_status(), Status::Faulty);
    assert_eq!(answer.named(), ["r-1 bad-batch"]);
}

#[test]
fn an_acknowledged_offer_is_not_hidden_by_leaving_out_its_session() {
    let (mut stage, better) = two_offers();
    let Span { session, until, .. } = better.commitment.body.sent.unwrap();
    stage.nodes[1].incoming[0] = Some(Cursor { session, until });
    stage.deliver(1, 0);
    let answer = takes_the_worse(stage);
    assert_eq!(answer.root_status(), Status::Faulty);
    assert_eq!(answer.named(), ["r-1 false-ack"]);
}

#[test]
fn a_session_that_was_left_out_is_a_gap_while_its_sender_cannot_be_read() {
    let (mut stage, better) = two_offers();
    let Span { session, until, .. } = better.commitment.body.sent.unwrap();
    stage.nodes[1].incoming[0] = Some(Cursor { session, until });
    stage.deliver(1, 0);
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(0)).then_some(reply));
    let answer = takes_the_worse(stage);
    assert!(answer.missing.iter().any(|gap| gap.node == "r-0"), "{answer:#?}");
}

#[test]
fn a_peer_that_is_long_dead_leaves_no_gap() {
    let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 9)]);
    stage.close(1_000);
    stage.nodes[0].is_dead = true;
    stage.close(60_000);
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(0)).then_some(reply));
    assert!(takes_the_worse(stage).is_clean());
}

#[test]
fn a_belief_that_was_only_just_withdrawn_is_not_a_cause() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let advert = stage.held(1, "advert(r-0)");
    stage.retract(0, &format!("originate({PREFIX})"));
    let withdrawal = stage.tell(0, 1);
    stage.accept(1, &withdrawal);
    stage.now = stage.now.plus_ms(200);
    let link = stage.put(1, "link(r-0, 2)");
    let text = format!("route({PREFIX}, r-0, 2, [r-1, r-0])");
    let route = stage.forge(1, stage.derived(1, "learn", &text, link, &[advert, link]));
    stage.log(1, Entry::Flush);
    stage.close(1_000);

    let answer = stage.why_event(1, route);
    assert_eq!(answer.root_status(), Status::Faulty);
    assert_eq!(answer.named(), ["r-1 inconsistent"]);
}

#[test]
fn a_node_that_serves_nothing_changes_nothing() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1), (0, 2, 5)]);
    let truth = stage.why(2, ROUTE);
    for liar in 0..3 {
        stage.silence(liar);
        let answer = stage.why(2, ROUTE);
        assert!(answer.is_clean() && answer.digest == truth.digest, "{answer:#?}");
    }
}

#[test]
fn the_effects_of_a_forged_receive_are_not_verified() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    let tuple = stage.tuple(&format!("advert(r-0, {PREFIX}, 0, [r-0])")).key_only();
    stage.receive(1, &Message { tuple, present: false, sent_at: 0 });
    stage.wait(1);
    let answer =
        stage.ask(Subject::Effects { node: id(1), pattern: Some(stage.pattern("advert(r-0)")) });
    assert_eq!(answer.root_status(), Status::Faulty);
}

/// The liar logs a true message without its signature, while its sender is slow to seal.
#[test]
fn an_answer_waits_for_a_send_that_may_yet_be_sealed() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, &format!("originate({PREFIX})"));
    let message = stage.tell(0, 1).messages.remove(0);
    let receive = stage.forge_receive(1, &message);
    stage.now = stage.now.plus_ms(1_000);
    stage.close_block(1, stage.now);
    let early = stage.why_event(1, receive);
    stage.close(1_000);
    let later = stage.why_event(1, receive);
    assert!(later.complete && (!early.complete || early.digest == later.digest));
}

#[test]
fn a_withdrawal_that_was_dropped_before_the_lookback_still_convicts() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.retract(0, &format!("originate({PREFIX})"));
    let withdrawal = stage.tell(0, 1);
    stage.admit(1, &withdrawal);
    stage.wait(5);
    stage.lookback_ms = 1_500;
    assert_eq!(stage.why(1, ROUTE).named(), ["r-1 bad-batch"]);
}
