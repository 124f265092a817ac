//! A true step beside a lie of the same node. The liar is named, and the step is not called faulty.

use inquest_check::answer::Status;
use inquest_check::{Answer, Subject};
use inquest_log::Message;
use inquest_roster::Position;

use crate::bursts::ORIGIN;
use crate::partial::withhold;
use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

const OTHER: &str = "originate(11.0.0.0/8)";

/// `r-0` has not sealed its last batch, from which `r-1` left out the offer of another prefix.
fn with_another_offer_dropped(origins: &[&str]) -> Stage {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.open(0, 1);
    stage.wait(1);
    stage.nodes[0].is_dead = true;
    origins.iter().for_each(|origin| _ = stage.put(0, origin));
    let mut batch = stage.tell(0, 1);
    batch.messages.pop().unwrap();
    stage.accept(1, &batch);
    stage
}

/// While the sender is not sealed, once it is, and while its log is not served.
fn assert_never_faulty(mut stage: Stage, position: Position) {
    stage.flush(1);
    stage.close(100);
    let question = stage.question(Subject::Event { node: id(1), position });
    let early = stage.walk(question.clone()).1.answer;
    stage.nodes[0].is_dead = false;
    stage.close(100);
    let whole = stage.walk(question.clone()).1.answer;
    assert!(whole.is_clean(), "{whole:#?}");
    assert_only_named(&early, "r-1 bad-batch");
    withhold(&mut stage, 0);
    assert_eq!(faulty(&stage.walk(question).1.answer), [""; 0]);
}

#[track_caller]
fn assert_only_named(answer: &Answer, fault: &str) {
    assert_eq!(faulty(answer), [""; 0]);
    assert_eq!((answer.root_status(), answer.named()), (Status::Unverified, vec![fault.into()]));
}

fn faulty(answer: &Answer) -> Vec<&str> {
    let faulty = answer.vertices.iter().filter(|it| it.status == Status::Faulty);
    faulty.map(|it| it.id.as_str()).collect()
}

#[test]
fn a_step_is_not_faulty_for_another_message_that_was_dropped() {
    let mut stage = with_another_offer_dropped(&[OTHER]);
    stage.put(1, ORIGIN);
    let route = stage.held(1, ROUTE);
    assert_never_faulty(stage, route);
}

#[test]
fn nor_is_a_receive_from_the_same_batch_or_what_follows_from_it() {
    for asked in [&format!("advert(r-0, {PREFIX})"), ROUTE] {
        let stage = with_another_offer_dropped(&[ORIGIN, OTHER]);
        let position = stage.held(1, asked);
        assert_never_faulty(stage, position);
    }
}

#[test]
fn nor_is_that_receive_when_its_effects_are_asked_for() {
    let mut stage = with_another_offer_dropped(&[ORIGIN, OTHER]);
    stage.nodes[0].is_dead = false;
    stage.flush(1);
    stage.close(100);
    let pattern = stage.pattern(&format!("advert(r-0, {PREFIX})"));
    let mut question = stage.question(Subject::Effects { node: id(1), pattern: Some(pattern) });
    question.scope.from = question.scope.to.minus_ms(500);
    assert_only_named(&stage.walk(question).1.answer, "r-1 bad-batch");
}

/// Two receives in a row look like a batch that is part way through, behind its acknowledgement.
#[test]
fn a_liar_that_denies_one_belief_and_takes_that_back_is_named_under_another() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, OTHER);
    let other = stage.tell(0, 1);
    stage.accept(1, &other);
    stage.put(0, ORIGIN);
    let offer = stage.tell(0, 1);
    stage.accept(1, &offer);
    stage.flush(1);
    stage.deliver(1, 0);
    let belief = &other.messages[0];
    stage.receive(1, &Message { tuple: belief.tuple.key_only(), present: false, ..*belief });
    stage.close(300);
    let why = Subject::Why { node: id(1), pattern: stage.pattern(ROUTE), change: None };
    let question = stage.question(why);
    stage.receive(1, belief);
    stage.flush(1);
    stage.close(100);
    let answer = stage.walk(question).1.answer;
    assert_eq!((answer.named(), faulty(&answer)), (vec!["r-1 unbatched".into()], vec![]));
}

#[test]
fn a_liar_that_logs_acknowledged_batches_again_is_named() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    let batches = [OTHER, "originate(12.0.0.0/8)", ORIGIN].map(|origin| {
        stage.put(0, origin);
        let batch = stage.tell(0, 1);
        stage.accept(1, &batch);
        batch
    });
    stage.flush(1);
    stage.deliver(1, 0);
    stage.retract(0, ORIGIN);
    let withdrawal = stage.tell(0, 1);
    stage.accept(1, &withdrawal);
    stage.flush(1);
    stage.deliver(1, 0);
    batches[..2].iter().for_each(|batch| stage.accept(1, batch));
    stage.close(300);
    let input = stage.put(1, ORIGIN);
    stage.flush(1);
    stage.close(100);
    assert_only_named(&stage.why_event(1, input + 1), "r-1 broken-chain");
}
