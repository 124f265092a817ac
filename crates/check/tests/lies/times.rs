//! Liars who pick their dates, and the ends of a window.

use inquest_check::answer::{Kind, Outcome, Status};
use inquest_check::{Answer, Subject};
use inquest_log::Entry;
use inquest_roster::Time;

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

#[test]
fn a_receive_dated_before_its_send_is_not_verified() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.now = stage.now.plus_ms(3_000);
    stage.nodes[1].skew_ms = -2_000;
    stage.put(0, &format!("originate({PREFIX})"));
    stage.wait(1);
    let answer = stage.why_event(1, stage.held(1, "advert(r-0)"));
    assert_eq!(answer.root_status(), Status::Faulty);
    assert_eq!(answer.named(), ["r-1 bad-batch"]);
}

#[test]
fn a_send_dated_after_its_commitment_is_the_senders_fault() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.nodes[0].skew_ms = 500;
    stage.put(0, &format!("originate({PREFIX})"));
    stage.flush(0);
    stage.nodes[0].skew_ms = 0;
    stage.deliver(0, 1);
    stage.close(1_000);
    let answer = stage.why_event(1, stage.held(1, "advert(r-0)"));
    assert_eq!(answer.root_status(), Status::Verified);
    assert_eq!(answer.vertex(0, Kind::Send).status, Status::Faulty);
    assert_eq!(answer.named(), ["r-0 unreached"]);
}

#[test]
fn backdating_that_brings_a_later_batch_into_the_past_is_named() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.log(1, Entry::Flush);
    let asked = stage.now.plus_ms(200);
    stage.now = stage.now.plus_ms(500);
    stage.retract(0, &format!("originate({PREFIX})"));
    stage.settle();
    stage.nodes[1].skew_ms = -400;
    (0..1_100).for_each(|_| _ = stage.log(1, Entry::Flush));
    stage.close(1_000);
    let mut question = stage.question(Subject::Get { node: id(1), pattern: stage.pattern(ROUTE) });
    (question.scope.from, question.scope.to) = (asked, asked);
    assert_eq!(stage.walk(question).1.answer.named(), ["r-1 misdated"]);
}

#[test]
fn a_backdated_receive_in_a_sound_batch_is_named() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.now = stage.now.plus_ms(500);
    stage.put(0, "originate(11.0.0.0/8)");
    stage.put(0, "originate(12.0.0.0/8)");
    let batch = stage.tell(0, 1);
    stage.admit(1, &batch);
    stage.nodes[1].skew_ms = -400;
    batch.messages.iter().for_each(|message| stage.receive(1, message));
    stage.close(1_000);
    let answer = stage.why_event(1, stage.held(1, "advert(r-0, 12.0.0.0/8)"));
    assert_eq!(answer.named(), ["r-1 misdated"]);
}

/// `r-0` logs an offer that no route supports.
fn baseless_offer(stage: &mut Stage) {
    let link = stage.held(0, "link(r-1)");
    stage.open(0, 1);
    stage.log(0, Entry::Flush);
    let text = format!("advert(to r-1, {PREFIX}, 0, [r-0])");
    stage.forge(0, stage.derived(0, "export", &text, link, &[link, link]));
}

#[test]
fn a_false_send_does_not_pass_by_waiting_out_the_lookback() {
    for wait_ms in [8_000, 600_000] {
        let mut stage = Stage::new(&[(0, 1, 1)]);
        baseless_offer(&mut stage);
        stage.close(wait_ms);
        stage.deliver(0, 1);
        stage.close(1_000);
        stage.lookback_ms = 500;
        let answer = stage.why_event(1, stage.held(1, "advert(r-0)"));
        assert_eq!(answer.root_status(), Status::Verified);
        assert_ne!(answer.vertex(0, Kind::Standing).status, Status::Verified, "{wait_ms} ms");
    }
}

/// `r-1` sends an offer after it was withdrawn, and dates it to when it still stood.
#[test]
fn a_send_cannot_be_dated_back_without_limit() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.put(1, "link(r-2, 1)");
    stage.flush(1);
    stage.retract(0, &format!("originate({PREFIX})"));
    stage.flush(0);
    stage.close(600_000);
    stage.deliver(1, 2);
    stage.close(1_000);
    let answer = stage.why_event(2, stage.held(2, "advert(r-1)"));
    assert_eq!(answer.vertex(1, Kind::Send).status, Status::Unverified);
    assert!(answer.root_causes.is_empty());
}

#[test]
fn effects_follow_a_message_that_waited_in_a_long_queue() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, &format!("originate({PREFIX})"));
    stage.flush(0);
    stage.close(40_000);
    stage.wait(1);
    let answer = stage.ask(Subject::Effects { node: id(0), pattern: Some(stage.pattern(ROUTE)) });
    assert_eq!(answer.vertex(1, Kind::Appear).status, Status::Verified);
}

#[test]
fn a_false_event_does_not_pass_by_a_date_far_ahead() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.nodes[0].skew_ms = 2 * stage.lookback_ms as i64;
    let link = stage.put(0, "link(r-1, 2)");
    let text = format!("route({PREFIX}, r-0, 0, [r-0])");
    let route = stage.forge(0, stage.derived(0, "origin", &text, link, &[link]));
    stage.close(1_000);
    assert_eq!(stage.why_event(0, route).root_status(), Status::Faulty);
}

#[test]
fn an_old_false_route_does_not_pass_as_just_selected() {
    let mut stage = Stage::new(&[(0, 2, 1)]);
    stage.nodes[0].skew_ms = 100_000;
    let support = stage.put(0, "link(r-3, 1)");
    let text = format!("route({PREFIX}, r-0, 0, [r-0])");
    stage.forge(0, stage.derived(0, "origin", &text, support, &[support]));
    stage.nodes[0].skew_ms = 0;
    stage.close(1_000);
    stage.close(20_000);
    stage.put(0, "link(r-1, 1)");
    stage.flush(0);
    stage.close(1_000);
    stage.lookback_ms = 10_000;
    let answer = stage.why_event(0, stage.held(0, "advert(to r-1)"));
    assert_eq!(answer.root_status(), Status::Faulty);
}

/// `r-1` signs a withdrawal before it has logged why, waits for the offer that `r-2` makes as a
/// result, and logs that offer as the cause. All of it happens in one millisecond.
#[test]
fn a_circle_of_causes_is_not_verified() {
    let start = || {
        let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1), (2, 3, 5)]);
        stage.put(3, &format!("originate({PREFIX})"));
        stage.wait(1);
        stage.put(0, &format!("originate({PREFIX})"));
        stage.wait(1);
        stage
    };
    // In a rehearsal r-1 withdraws because its link got dearer, and learns what r-2 will say.
    let mut rehearsal = start();
    rehearsal.put(1, "link(r-0, 20)");
    let dearer = rehearsal.tell(1, 2);
    rehearsal.accept(2, &dearer);
    let offer = rehearsal.tell(2, 1);

    let mut stage = start();
    stage.put(1, "link(r-0, 20)");
    stage.accept(1, &offer);
    let withdrawal = stage.tell(1, 2);
    stage.accept(2, &withdrawal);
    assert_eq!(stage.tell(2, 1).messages, offer.messages);
    stage.close(1_000);
    let answer = stage.why_event(1, stage.held(1, ROUTE));
    assert_eq!(answer.root_status(), Status::Unverified, "{answer:#?}");
}

/// A question about the window that begins at `from`, which is the time of a record.
fn from_then_on(stage: &Stage, from: Time, subject: Subject) -> Answer {
    let mut question = stage.question(subject);
    question.scope.from = from;
    stage.walk(question).1.answer
}

#[test]
fn the_effects_of_a_window_include_a_withdrawal_in_its_first_millisecond() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    stage.retract(0, &format!("originate({PREFIX})"));
    stage.flush(0);
    let from = stage.now;
    stage.wait(6);
    let answer = from_then_on(&stage, from, Subject::Effects { node: id(0), pattern: None });
    assert!(answer.is_clean());
    assert!(answer.vertices.iter().any(|it| it.node == "r-2" && it.tuple.starts_with("route")));
}

#[test]
fn a_tuple_that_came_and_went_in_the_first_millisecond_happened() {
    let (mut stage, origin) = (Stage::converged(&[(0, 1, 1)]), format!("originate({PREFIX})"));
    stage.retract(0, &origin);
    stage.put(0, "originate(11.0.0.0/8)");
    stage.retract(0, "originate(11.0.0.0/8)");
    let from = stage.now;
    stage.wait(6);
    for (asked, outcome) in [
        ("route(11.0.0.0/8)", Outcome::Happened),
        ("route(11.1.1.1)", Outcome::Happened),
        (ROUTE, Outcome::Withdrawn),
        ("route(10.1.1.1)", Outcome::Withdrawn),
    ] {
        let subject = Subject::WhyNot { node: id(0), pattern: stage.pattern(asked) };
        let answer = from_then_on(&stage, from, subject);
        assert!(answer.is_clean() && answer.outcome == Some(outcome), "{asked}: {answer:#?}");
    }
}

#[test]
fn a_heartbeat_dated_before_an_earlier_send_leaves_its_receiver_in_no_doubt() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, &format!("originate({PREFIX})"));
    stage.settle();
    stage.nodes[0].skew_ms = -500;
    stage.deliver(0, 1);
    stage.nodes[0].skew_ms = 0;
    stage.close(1_000);
    let answer = stage.why(1, ROUTE);
    assert_eq!(answer.named(), ["r-0 unreached"]);
    assert_eq!(answer.missing, []);
    assert_eq!(answer.root_status(), Status::Verified);
}
