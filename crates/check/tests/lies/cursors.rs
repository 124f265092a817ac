//! A receiver is held to how far its link had got, however it covers that up.

use inquest_check::answer::Status;
use inquest_check::{Answer, Subject};
use inquest_log::{Cursor, Entry, Message, Record};
use inquest_rules::{Cause, Event};

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

const ORIGIN: &str = "originate(10.0.0.0/8)";

/// `r-1` has a route through `r-0`. It leaves a better offer from `r-2` out of a batch.
fn with_a_dropped_offer() -> Stage {
    let mut stage = Stage::converged(&[(0, 1, 5), (1, 2, 1)]);
    stage.put(2, ORIGIN);
    let offer = stage.tell(2, 1);
    stage.admit(1, &offer);
    stage.deliver(1, 2);
    stage
}

/// Why `r-1` loses its route when it cuts the link to `r-0`, which is not so if it has the offer.
fn cut_and_ask(stage: &mut Stage) -> Answer {
    let cut = stage.retract(1, "link(r-0, 5)");
    stage.flush(1);
    stage.close(1_000);
    stage.why_event(1, cut + 1)
}

#[test]
fn an_offer_cannot_hide_behind_a_withdrawal_that_has_not_arrived() {
    let mut stage = with_a_dropped_offer();
    stage.wait(2);
    stage.retract(2, ORIGIN);
    stage.flush(2);
    stage.now = stage.now.plus_ms(100);
    let answer = cut_and_ask(&mut stage);
    assert_eq!(
        (answer.root_status(), answer.named()),
        (Status::Faulty, vec!["r-1 bad-batch".into()])
    );
}

#[test]
fn an_offer_cannot_hide_behind_a_link_that_ran_out_with_no_reset() {
    let mut stage = with_a_dropped_offer();
    for _ in 0..8 {
        stage.deliver(0, 1);
        stage.close(1_000);
    }
    assert_eq!(cut_and_ask(&mut stage).named(), ["r-1 bad-batch"]);
}

#[test]
fn an_offer_cannot_hide_behind_its_senders_absence() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, ORIGIN);
    let offer = stage.tell(0, 1);
    stage.admit(1, &offer);
    stage.deliver(1, 0);
    stage.close(1_000);
    stage.retract(0, ORIGIN);
    stage.flush(0);
    stage.close(100);
    let answer = stage.why_not(1, &format!("advert(to r-0, {PREFIX})"));
    assert_eq!(answer.named(), ["r-1 bad-batch"]);
}

#[test]
fn a_session_that_was_acknowledged_counts_although_its_sends_have_ended() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, ORIGIN);
    let span = stage.tell(0, 1).commitment.body.sent.unwrap();
    stage.nodes[1].incoming[0] = Some(Cursor { session: span.session, until: span.until });
    stage.deliver(1, 0);
    let own = stage.put(1, ORIGIN);
    stage.flush(1);
    stage.retract(0, ORIGIN);
    stage.flush(0);
    stage.close(1_000);
    assert_eq!(stage.why_event(1, own + 1).named(), ["r-1 false-ack"]);
}

#[test]
fn a_late_batch_does_not_mend_a_link_that_ran_out() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.close(3_000);
    stage.retract(0, ORIGIN);
    let withdrawal = stage.tell(0, 1);
    stage.close(4_000);
    stage.accept(1, &withdrawal);
    let gone = stage.nodes[1].packer.next_position() - 1;
    stage.flush(1);
    stage.close(100);
    assert_eq!(stage.why_event(1, gone).named(), ["r-1 overheld"]);
}

#[test]
fn a_list_has_no_send_that_was_repeated_for_nothing() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let (sent, from) = (format!("advert(to r-1, {PREFIX})"), stage.now);
    let last = stage.held(0, &sent);
    let mut again = stage.event(0, last);
    if let Cause::Rule { replaces, .. } = &mut again.cause {
        *replaces = Some(last);
    }
    stage.log(0, Entry::Flush);
    stage.forge(0, again);
    stage.close(1_000);
    let mut question =
        stage.question(Subject::History { node: id(0), pattern: stage.pattern(&sent) });
    question.scope.from = from;
    assert!(stage.walk(question).1.answer.names_a_liar());
}

#[test]
fn an_acknowledgement_counts_although_it_arrives_long_after_the_window() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.retract(0, ORIGIN);
    let withdrawal = stage.tell(0, 1);
    let span = withdrawal.commitment.body.sent.unwrap();
    stage.nodes[1].incoming[0].as_mut().unwrap().until = span.until;
    let ack = stage.batch(1, 0);
    stage.close(300);
    let question = stage.question(Subject::Get { node: id(1), pattern: stage.pattern(ROUTE) });
    stage.accept(1, &withdrawal);
    (0..4).for_each(|_| stage.close(1_000));
    stage.accept(0, &ack);
    stage.close(1_000);
    assert_eq!(stage.walk(question).1.answer.named(), ["r-1 false-ack"]);
}

#[test]
fn a_receive_cannot_be_repeated_in_the_instant_of_another_step() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.put(0, "originate(11.0.0.0/8)");
    let offer = stage.tell(0, 1);
    stage.accept(1, &offer);
    let gone = offer.messages[0].tuple.key_only();
    let cause = Cause::Receive { sent_at: offer.messages[0].sent_at };
    stage.receive(1, &Message { tuple: gone, present: false, ..offer.messages[0] });
    stage.put(1, "link(r-2, 1)");
    stage.receive(1, &offer.messages[0]);
    let again = stage.held(1, "advert(r-0, 11.0.0.0/8)");
    assert_eq!(stage.event(1, again).cause, cause);
    stage.close(1_000);
    assert_eq!(stage.why_event(1, again).named(), ["r-1 unbatched"]);
}

#[test]
fn an_owed_send_is_not_forgotten_when_something_else_changes_before_the_flush() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 9), (0, 2, 1)]);
    let (sent, from) = (format!("advert(to r-2, {PREFIX})"), stage.now);
    let link = stage.tuple("link(r-2, 9)");
    let cut = Event { tuple: link.key_only(), present: false, cause: Cause::Input };
    stage.forge(1, cut);
    stage.put(2, ORIGIN);
    let rival = stage.tell(2, 1);
    stage.accept(1, &rival);
    stage.log(1, Entry::Flush);
    stage.put(1, "link(r-2, 9)");
    stage.flush(1);
    stage.close(1_000);
    let mut question =
        stage.question(Subject::WhyStill { node: id(1), pattern: stage.pattern(&sent) });
    question.scope.from = from.minus_ms(1);
    assert_eq!(stage.walk(question).1.answer.named(), ["r-1 inconsistent"]);
}

#[test]
fn a_selection_from_before_the_lookback_must_have_stood_since() {
    let mut stage = Stage::converged(&[(0, 1, 5), (1, 2, 1)]);
    stage.wait(3);
    for present in [true, false] {
        _ = if present { stage.put(2, ORIGIN) } else { stage.retract(2, ORIGIN) };
        let news = stage.tell(2, 1);
        stage.admit(1, &news);
    }
    stage.wait(2);
    stage.put(1, "link(r-3, 1)");
    stage.flush(1);
    stage.close(1_000);
    stage.lookback_ms = 3_000;
    let sent = stage.held(1, &format!("advert(to r-3, {PREFIX})"));
    assert_eq!(stage.why_event(1, sent).named(), ["r-1 bad-batch"]);
}

/// `r-1` keeps a route long after its withdrawal. Its log has the last true batch, and its snapshot
/// has a copy with a later date, under which the link has not run out.
#[test]
fn a_true_batch_does_not_vouch_for_a_snapshots_false_copy_of_it() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let (true_one, time) = (stage.batch(0, 1).commitment, stage.now);
    let mut renewed = true_one.clone();
    renewed.body.time = time.plus_ms(28_000);
    let position = stage.nodes[1].packer.next_position();
    let [record, copy] = [true_one, renewed].map(|it| Record {
        position,
        time,
        step: position,
        entry: Entry::Batch(Box::new(it)),
    });
    stage.nodes[1].packer.push_miscopied(&record, &copy);
    stage.nodes[1].records.push(record);
    stage.now = stage.now.plus_ms(1);
    stage.retract(0, ORIGIN);
    stage.flush(0);
    stage.now = stage.now.plus_ms(1_000);
    let from = stage.now;
    stage.now = stage.now.plus_ms(100);
    (0..200).for_each(|_| stage.flush(1));
    stage.close(1_000);
    (0..28).for_each(|_| stage.close(1_000));

    let mut question =
        stage.question(Subject::History { node: id(1), pattern: stage.pattern(ROUTE) });
    question.scope.from = from;
    let answer = stage.walk(question).1.answer;
    assert_eq!(answer.named(), ["r-1 misindexed"], "{answer:#?}");
}
