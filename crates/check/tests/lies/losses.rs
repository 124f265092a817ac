//! A correct node that lost its disk, while a peer holds what it had signed.

use inquest_check::answer::{Gap, Kind, Status};
use inquest_check::{Answer, FaultKind, Subject};
use inquest_log::{Batch, Commitment, Cursor, Entry, ResetReason};
use inquest_roster::Incarnation;
use itertools::Itertools;

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};
use crate::withheld::without_each_page;

/// Asks while the new log of `r-0` is shorter than the lost one, and again once it has grown past
/// it by the same steps.
fn before_and_after_regrowth(subject: impl Fn(&Stage) -> Subject) -> [Answer; 2] {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.wipe(0);
    stage.close(1_000);
    let question = stage.question(subject(&stage));
    let short = stage.walk(question.clone()).1.answer;
    stage.put(0, "link(r-1, 1)");
    stage.put(0, &format!("originate({PREFIX})"));
    stage.wait(10);
    assert_eq!(stage.held(0, "advert(to r-1)"), 5, "the lost send was at the same position");
    [short, stage.walk(question).1.answer]
}

fn assert_names_the_loss([short, grown]: &[Answer; 2]) {
    for answer in [short, grown] {
        let is_the_loss = |gap: &Gap| gap.node == "r-0" && !gap.retry;
        assert!(answer.missing.iter().all(is_the_loss), "{:?}", answer.missing);
        assert_eq!(answer.named(), ["r-0 unreached"]);
        assert_eq!(answer.faults[0].kind, FaultKind::LostData);
    }
    assert_eq!((&short.digest, &short.missing), (&grown.digest, &grown.missing));
}

#[test]
fn a_lost_send_is_not_waited_for() {
    let answers = before_and_after_regrowth(|stage| Subject::Event {
        node: id(1),
        position: stage.held(1, "advert(r-0)"),
    });
    assert_names_the_loss(&answers);
    for answer in answers {
        assert_eq!(answer.root_status(), Status::Verified);
        assert_eq!(answer.vertex(0, Kind::Send).status, Status::Unverified);
    }
}

#[test]
fn a_belief_in_a_lost_send_is_not_waited_for() {
    assert_names_the_loss(&before_and_after_regrowth(|stage| Subject::Get {
        node: id(1),
        pattern: stage.pattern(ROUTE),
    }));
}

/// Asks `r-1` for its route, after it has `taken` a withdrawal that `r-0` then lost.
fn after_a_lost_withdrawal(taken: fn(&mut Stage, usize, &Batch)) -> Answer {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let origin = format!("originate({PREFIX})");
    stage.retract(0, &origin);
    let withdrawal = stage.tell(0, 1);
    taken(&mut stage, 1, &withdrawal);
    stage.put(0, "evict(j, t)");
    stage.deliver(0, 1);
    // r-0 comes back with another log that is as long, has the offer, and lacks the withdrawal.
    let (lost, now) = (stage.nodes[0].signer.incarnation, stage.now);
    let records = std::mem::take(&mut stage.nodes[0].records);
    stage.wipe(0);
    let restarted = std::mem::replace(&mut stage.nodes[0].signer.incarnation, lost);
    for record in records.iter().filter(|record| record.time < now) {
        stage.now = record.time;
        stage.log(0, record.entry.clone());
    }
    stage.close_block(0, now.minus_ms(1));
    (stage.now, stage.nodes[0].signer.incarnation) = (now, restarted);
    while stage.nodes[0].records.len() < records.len() {
        stage.log(0, Entry::Flush);
    }
    stage.close(1_000);
    stage.ask(Subject::Get { node: id(1), pattern: stage.pattern(ROUTE) })
}

#[test]
fn a_withdrawal_cannot_be_left_out_of_any_batch_that_its_sender_has_lost() {
    assert_eq!(after_a_lost_withdrawal(Stage::admit).named(), ["r-1 bad-batch"]);
}

#[test]
fn a_withdrawal_that_its_sender_has_lost_cannot_be_kept_out_of_the_index() {
    assert_eq!(after_a_lost_withdrawal(Stage::accept_unindexed).named(), ["r-1 unindexed"]);
}

#[test]
fn no_effects_are_verified_of_a_change_that_an_unsealed_one_may_supersede() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    stage.nodes[1].is_dead = true;
    stage.close(1_000);
    let answer = stage.ask(Subject::Effects { node: id(1), pattern: Some(stage.pattern(ROUTE)) });
    assert!(!answer.complete && answer.vertices.len() > 2, "{answer:#?}");
    assert!(answer.vertices.iter().all(|vertex| vertex.status == Status::Unverified));
}

#[test]
fn a_loss_whose_proof_cannot_be_fetched_is_not_called_permanent() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.wipe(0);
    stage.close(1_000);
    let question = stage.question(Subject::Get { node: id(1), pattern: stage.pattern(ROUTE) });
    for number in 0..4 {
        stage.put(0, &format!("originate(10.{number}.0.0/24)"));
        stage.wait(2);
    }
    let answers = without_each_page(&stage, 0, question);
    let claims_loss = |gap: &Gap| gap.reason.starts_with("it has lost sends");
    let unproven = answers.iter().filter(|answer| answer.named() != ["r-0 unreached"]);
    let gaps: Vec<_> = unproven.flat_map(|it| &it.missing).filter(|gap| claims_loss(gap)).collect();
    assert!(!gaps.is_empty() && gaps.iter().all(|gap| gap.retry), "{gaps:?}");
}

/// `r-1` acknowledges an offer that its log lacks.
fn unlogged_acknowledgement(stage: &mut Stage) -> Batch {
    stage.put(0, &format!("originate({PREFIX})"));
    let span = stage.tell(0, 1).commitment.body.sent.unwrap();
    stage.nodes[1].incoming[0] = Some(Cursor { session: span.session, until: span.until });
    stage.batch(1, 0)
}

/// `r-1` has lost the offer in a restart, or has never had it. `r-0` goes on sealing, and says no more.
fn acknowledged_offer(is_lost: bool) -> Stage {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.close(1_000);
    let mut ack = unlogged_acknowledgement(&mut stage);
    if is_lost {
        let (signer, said) = (&mut stage.nodes[1].signer, ack.commitment.body);
        ack.commitment = signer.sign(Commitment { position: said.position + 3, ..said });
        signer.incarnation = Incarnation([2; 8]);
    }
    stage.accept(0, &ack);
    stage
}

fn assert_is_a_loss(answer: &Answer) {
    let kinds: Vec<_> = answer.faults.iter().map(|fault| fault.kind).collect();
    assert!(!answer.complete && kinds == [FaultKind::LostData], "{answer:#?}");
}

fn route_after(stage: &mut Stage, seconds: u64) -> Answer {
    (0..seconds).for_each(|_| stage.close(1_000));
    stage.ask(Subject::Get { node: id(1), pattern: stage.pattern(ROUTE) })
}

#[test]
fn a_lost_acknowledgement_is_a_gap_only_while_its_message_could_have_stood() {
    for is_back in [false, true] {
        let mut stage = acknowledged_offer(true);
        let soon = route_after(&mut stage, 2);
        assert_is_a_loss(&soon);
        if is_back {
            stage.put(1, "originate(11.0.0.0/8)");
        }
        let later = route_after(&mut stage, if is_back { 1 } else { 5 });
        assert!(later.is_clean() && later.tuples.is_empty(), "{later:#?}");
    }
}

#[test]
fn a_window_that_has_a_lost_acknowledgement_keeps_its_gap() {
    let mut stage = acknowledged_offer(true);
    let from = stage.now.minus_ms(100);
    stage.close(1_000);
    stage.put(1, "originate(11.0.0.0/8)");
    (0..10).for_each(|_| stage.close(1_000));
    let mut question =
        stage.question(Subject::History { node: id(1), pattern: stage.pattern(ROUTE) });
    question.scope.from = from;
    assert_is_a_loss(&stage.walk(question).1.answer);
}

#[test]
fn a_false_acknowledgement_is_named_after_its_session_would_have_run_out() {
    let answer = route_after(&mut acknowledged_offer(false), 10);
    assert_eq!(answer.named(), ["r-1 false-ack"]);
    assert_eq!(answer.faults[0].kind, FaultKind::Lied);
}

/// The log shows no restart after the acknowledgement, so the node had not come back without it.
#[test]
fn a_node_that_acknowledges_as_another_run_is_named_although_it_logs_on() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.close(1_000);
    let own = std::mem::replace(&mut stage.nodes[1].signer.incarnation, Incarnation([2; 8]));
    let ack = unlogged_acknowledgement(&mut stage);
    stage.accept(0, &ack);
    stage.nodes[1].signer.incarnation = own;
    stage.now = stage.now.plus_ms(10);
    stage.put(1, "originate(11.0.0.0/8)");
    assert_is_a_loss(&route_after(&mut stage, 1));
}

/// No acknowledgement is older than what it acknowledges, whatever its date.
#[test]
fn a_backdated_acknowledgement_is_still_held_against_its_node() {
    for (run, early_ms) in [(1, 3_600_000), (2, 2_500), (2, 7_000), (2, 3_600_000)] {
        let mut stage = Stage::new(&[(0, 1, 1)]);
        stage.close(1_000);
        let mut ack = unlogged_acknowledgement(&mut stage);
        let (signer, said) = (&mut stage.nodes[1].signer, ack.commitment.body);
        let own = std::mem::replace(&mut signer.incarnation, Incarnation([run; 8]));
        ack.commitment = signer.sign(Commitment { time: said.time.minus_ms(early_ms), ..said });
        signer.incarnation = own;
        stage.accept(0, &ack);
        stage.put(1, "originate(11.0.0.0/8)");
        let answer = route_after(&mut stage, 1);
        assert_eq!(answer.named(), ["r-1 false-ack"], "run {run}, {early_ms} ms early");
    }
}

/// `r-0` loses its log after so many changes to its offer. Gives the first batch of its next session,
/// which it opens at the same position.
fn session_number_used_again(changes: usize) -> (Stage, Batch) {
    let (mut stage, origin) = (Stage::converged(&[(0, 1, 1)]), format!("originate({PREFIX})"));
    stage.wait(7);
    for write in [Stage::retract, Stage::put].into_iter().take(changes) {
        write(&mut stage, 0, &origin);
        stage.settle();
    }
    stage.wipe(0);
    stage.close(1_000);
    stage.put(0, "link(r-1, 1)");
    stage.put(0, &origin);
    let offer = stage.tell(0, 1);
    assert_eq!(
        offer.commitment.body.sent.unwrap().session,
        stage.nodes[1].incoming[0].unwrap().session
    );
    (stage, offer)
}

/// The heartbeats move the places at which a search for the batch looks.
#[test]
fn a_batch_of_a_lost_session_is_no_excuse_for_ignoring_one_with_the_same_number() {
    let cases = itertools::iproduct!(0..3, 0..8, [true, false], [true, false]);
    for case @ (changes, heartbeats, resets, takes) in cases {
        let (mut stage, offer) = session_number_used_again(changes);
        if resets {
            stage.reset_for(1, 0, ResetReason::Reopened);
        } else if takes || changes == 0 {
            // With no reset and no change, what it goes on believing is the new offer to the letter.
            continue;
        }
        (if takes { Stage::accept } else { Stage::accept_unindexed })(&mut stage, 1, &offer);
        (0..heartbeats).for_each(|_| stage.deliver(0, 1));
        stage.settle();
        let answer = route_after(&mut stage, 1);
        let liars = answer.faults.iter().filter(|it| it.kind == FaultKind::Lied);
        let liars: Vec<_> = liars.map(|it| &it.node).dedup().collect();
        assert_eq!(liars, if takes { &[][..] } else { &["r-1"] }, "{case:?}");
    }
}

/// `r-1` still holds the lost session. Its own log shows that it has nothing of the new one.
#[test]
fn a_message_in_flight_on_a_new_session_needs_no_lost_send() {
    [0, 7].into_iter().for_each(send_after_a_loss);
}

fn send_after_a_loss(seconds: u64) {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.wait(seconds);
    stage.wipe(0);
    (0..20).for_each(|number| _ = stage.put(0, &format!("deny(r-1, 10.9.{number}.0/24)")));
    stage.put(0, "link(r-1, 1)");
    stage.close(1_000);
    let origin = format!("originate({PREFIX})");
    stage.put(0, &origin);
    stage.flush(0);
    stage.close(200);
    let answer = stage.ask(Subject::Effects { node: id(0), pattern: Some(stage.pattern(&origin)) });
    assert_ne!(answer.vertex(0, Kind::InFlight).status, Status::Faulty);
    assert!(answer.complete, "{:?}", answer.missing);
}
