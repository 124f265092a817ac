//! What a node logged as sent, held against what its receivers hold.

use inquest_check::answer::{Kind, Status};
use inquest_check::{Answer, Subject};
use inquest_log::{Entry, Message};

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

const ORIGINATE: &str = "originate(10.0.0.0/8)";
const OFFER: &str = "advert(to r-1, 10.0.0.0/8)";

/// `r-0` logs an offer to `r-1`, and signs what `alter` makes of it.
fn equivocation(alter: impl Fn(&Stage, &mut Vec<Message>)) -> Stage {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, ORIGINATE);
    told_otherwise(stage, alter)
}

fn told_otherwise(mut stage: Stage, alter: impl Fn(&Stage, &mut Vec<Message>)) -> Stage {
    stage.flush(0);
    let mut queue = std::mem::take(&mut stage.nodes[0].outgoing[1].as_mut().unwrap().1);
    alter(&stage, &mut queue);
    stage.nodes[0].outgoing[1].as_mut().unwrap().1 = queue;
    stage.deliver(0, 1);
    stage.wait(1);
    stage
}

fn dearer(stage: &Stage, queue: &mut [Message]) {
    queue[0].tuple = stage.tuple(&format!("advert(r-0, {PREFIX}, 7, [r-0])"));
}

#[test]
fn a_send_that_was_altered_or_kept_back_is_faulty_at_its_sender() {
    for stage in
        [equivocation(|it, queue| dearer(it, queue)), equivocation(|_, queue| queue.clear())]
    {
        let answer = stage.why(0, OFFER);
        assert_eq!(answer.root_status(), Status::Faulty);
        assert_eq!(answer.named(), ["r-0 sent-otherwise"]);
        let history = Subject::History { node: id(0), pattern: stage.pattern(OFFER) };
        assert_eq!(stage.ask(history).named(), ["r-0 sent-otherwise"]);
    }
    assert!(equivocation(|_, _| {}).why(0, OFFER).is_clean());
}

#[test]
fn a_send_that_only_a_later_seal_disproves_has_its_own_evidence() {
    let mut stage = Stage::new(&[(0, 1, 1), (0, 2, 1)]);
    stage.put(0, ORIGINATE);
    stage.flush(0);
    for peer in [1, 2] {
        let altered = stage.tuple(&format!("advert(r-0, {PREFIX}, 7, [r-0])"));
        stage.nodes[0].outgoing[peer].as_mut().unwrap().1[0].tuple = altered;
    }
    stage.deliver(0, 1);
    stage.close(1);
    let pattern = Some(stage.pattern(ORIGINATE));
    let question = stage.question(Subject::Effects { node: id(0), pattern });
    let first = stage.walk(question.clone()).1;
    stage.wait(1);
    let second = stage.walk(question).1;
    let faulty = |it: &Answer| it.vertices.iter().filter(|it| it.status == Status::Faulty).count();
    assert!(faulty(&first.answer) < faulty(&second.answer));
    assert_eq!(second.answer.named(), ["r-0 sent-otherwise"; 2]);
    assert_eq!((first.evidence.len(), second.evidence.len()), (1, 2));
}

#[test]
fn a_send_whose_receiver_is_out_of_reach_is_not_verified() {
    let mut stage = equivocation(|it, queue| dearer(it, queue));
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(1)).then_some(reply));
    let effects = Subject::Effects { node: id(0), pattern: Some(stage.pattern(ORIGINATE)) };
    for answer in [stage.why(0, OFFER), stage.ask(effects)] {
        assert!(!answer.complete);
        assert_eq!(answer.vertex(0, Kind::Send).status, Status::Unverified);
    }
}

#[test]
fn the_effects_of_a_liar_have_a_message_about_a_key_that_it_never_logged() {
    let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1)]);
    stage.open(0, 1);
    let sent_at = stage.log(0, Entry::Flush);
    let tuple = stage.tuple(&format!("advert(r-0, {PREFIX}, 0, [r-0])"));
    stage.nodes[0].outgoing[1].as_mut().unwrap().1.push(Message { tuple, present: true, sent_at });
    stage.wait(2);
    let answer = stage.ask(Subject::Effects { node: id(0), pattern: None });
    assert_eq!(answer.named(), ["r-0 sent-otherwise"]);
    let downstream = format!("r-2@{}", stage.held(2, ROUTE));
    assert!(answer.tainted.unwrap().contains(&downstream));
}

/// Two offers arrive, the link is reset, and the same batch arrives again.
fn session_taken_twice() -> Stage {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, ORIGINATE);
    stage.put(0, "originate(11.0.0.0/8)");
    let batch = stage.tell(0, 1);
    stage.accept(1, &batch);
    stage.close(100);
    stage.reset(1, 0);
    stage.close(100);
    stage.accept(1, &batch);
    stage.wait(1);
    stage
}

#[test]
fn a_session_that_starts_again_after_its_reset_is_in_order() {
    let stage = session_taken_twice();
    let mut question =
        stage.question(Subject::History { node: id(1), pattern: stage.pattern("route(_)") });
    question.scope.from = question.scope.to.minus_ms(2_000);
    let answer = stage.walk(question).1.answer;
    assert!(answer.is_clean() && answer.change_count == 6, "{answer:#?}");
}

#[test]
fn the_effects_of_a_send_have_both_of_its_receives() {
    let stage = session_taken_twice();
    let answer =
        stage.ask(Subject::Effects { node: id(0), pattern: Some(stage.pattern(ORIGINATE)) });
    let route = format!("r-1@{}", stage.held(1, ROUTE));
    assert!(answer.is_clean() && answer.vertices.iter().any(|it| it.id == route), "{answer:#?}");
}

fn effects_of_the_origin(stage: &Stage) -> Answer {
    stage.ask(Subject::Effects { node: id(0), pattern: Some(stage.pattern(ORIGINATE)) })
}

/// The receive has the date of its send. What is dated earlier, after it, misleads a search by time.
#[test]
fn a_receiver_cannot_backdate_an_arrival_out_of_sight() {
    for is_in_earlier_block in [false, true] {
        let mut stage = Stage::new(&[(0, 1, 1)]);
        stage.now = stage.now.plus_ms(500);
        stage.put(0, ORIGINATE);
        let batch = stage.tell(0, 1);
        stage.nodes[1].skew_ms = -400;
        stage.accept(1, &batch);
        stage.flush(1);
        if is_in_earlier_block {
            stage.close_block(1, stage.now.minus_ms(300));
        }
        stage.close(1_000);
        let answer = effects_of_the_origin(&stage);
        assert_eq!(answer.vertex(1, Kind::Receive).status, Status::Faulty);
        assert!(answer.faults.iter().all(|fault| fault.node == "r-1"));
    }
}

#[test]
fn a_send_that_is_dated_after_its_arrival_is_not_verified_as_in_flight() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.nodes[0].skew_ms = 500;
    stage.put(0, ORIGINATE);
    stage.flush(0);
    stage.nodes[0].skew_ms = 0;
    stage.deliver(0, 1);
    stage.close(1_000);
    let answer = effects_of_the_origin(&stage);
    assert_eq!(answer.named(), ["r-0 unreached"]);
    assert_ne!(answer.vertex(0, Kind::InFlight).status, Status::Verified);
}

/// The search for the start of the lookback ends at the false date, so the send does not count as standing.
#[test]
fn an_altered_send_is_not_verified_behind_a_record_from_the_future() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, ORIGINATE);
    stage.nodes[0].skew_ms = 3_600_000;
    stage.log(0, Entry::Flush);
    stage.nodes[0].skew_ms = 0;
    let mut stage = told_otherwise(stage, |it, queue| dearer(it, queue));
    stage.wait(1);
    stage.lookback_ms = 1_500;
    let answer = stage.why_not(0, OFFER);
    assert_eq!(answer.vertex(0, Kind::Send).status, Status::Faulty, "{answer:#?}");
    assert!(answer.faults.iter().all(|fault| fault.node == "r-0"));
}

/// At the time that is asked about the offer stands, and its receiver claims to have its withdrawal.
#[test]
fn a_backdated_withdrawal_is_no_gap_at_its_correct_sender() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let asked = stage.now.plus_ms(300);
    stage.now = stage.now.plus_ms(500);
    stage.retract(0, ORIGINATE);
    let batch = stage.tell(0, 1);
    stage.nodes[1].skew_ms = -400;
    stage.accept(1, &batch);
    stage.nodes[1].skew_ms = 0;
    stage.wait(1);
    let mut question =
        stage.question(Subject::WhyNot { node: id(1), pattern: stage.pattern(ROUTE) });
    (question.scope.from, question.scope.to) = (asked, asked);
    let answer = stage.walk(question).1.answer;
    assert_eq!(
        (answer.root_status(), answer.named()),
        (Status::Faulty, vec!["r-1 bad-batch".into()])
    );
    assert!(answer.complete, "{:?}", answer.missing);
}

/// The first send never arrives. What the message caused follows from the second.
#[test]
fn effects_follow_a_message_that_was_lost_in_a_reset_and_sent_again() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let origin = "originate(11.0.0.0/8)";
    stage.put(0, origin);
    stage.tell(0, 1);
    stage.reset(1, 0);
    stage.close(1_000);
    stage.reopen(0, 1);
    stage.wait(3);
    let answer = stage.ask(Subject::Effects { node: id(0), pattern: Some(stage.pattern(origin)) });
    assert!(answer.is_clean(), "{answer:#?}");
    let is_send_live = |node, kind| {
        let send = &answer.vertex(node, kind).causes[0];
        answer.vertices.iter().find(|it| it.id == *send).unwrap().live
    };
    assert_eq!(is_send_live(0, Kind::InFlight), Some(false));
    assert_eq!(is_send_live(1, Kind::Receive), Some(true));
    assert_eq!(answer.vertex(1, Kind::Appear).live, Some(true));
}

#[test]
fn a_send_from_before_the_lookback_that_came_and_went_is_not_in_flight() {
    for went_before_the_lookback in [false, true] {
        let mut stage = Stage::converged(&[(0, 1, 1)]);
        stage.wait(3);
        stage.reset(1, 0);
        stage.close(2_000);
        stage.lookback_ms = if went_before_the_lookback { 500 } else { 3_000 };
        let answer = stage.ask(Subject::Effects { node: id(0), pattern: None });
        assert!(answer.is_clean() && !answer.vertices.is_empty(), "{:?}", answer.missing);
        assert!(answer.vertices.iter().all(|it| it.kind != Kind::InFlight));
    }
}
