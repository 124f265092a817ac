//! Questions within retention, once older blocks are gone.

use inquest_check::Subject;
use inquest_log::Log;
use inquest_roster::{Roster, Time};

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

/// Ends a block with enough records for a snapshot at `r-0` and `r-1`.
fn snapshot(stage: &mut Stage) {
    (0..200).for_each(|tick| stage.flush(tick % 2));
    stage.close(1_000);
}

/// Deletes the blocks that no question from `time` on should need.
fn expire(stage: &mut Stage, time: Time) {
    for node in &mut stage.nodes {
        let oldest = Log::new(&node.packer.head(), &node.pages).oldest_needed(time).unwrap();
        node.pages = node.pages.packed().into_iter().filter(|p| p.id.block >= oldest).collect();
    }
}

#[test]
fn an_unreadable_block_at_a_lost_seal_is_no_gap_of_a_later_time() {
    let mut stage = Stage::in_second_format(&[]);
    stage.wait(2);
    let time = stage.now;
    stage.wait(6);
    snapshot(&mut stage);
    let kept_from = stage.now;
    stage.put(0, &format!("originate({})", crate::stage::PREFIX));
    stage.wait(3);
    expire(&mut stage, kept_from);
    stage.lookback_ms = 500;
    let (node, pattern) = (crate::stage::id(0), stage.pattern("originate"));
    let mut walk = stage.start(stage.question(inquest_check::Subject::Get { node, pattern }));
    walk.know_lost_seal(node, inquest_check::LostSeal { reach: time, time, ..Default::default() });
    let answer = stage.finish(walk).1.answer;
    assert!(answer.is_clean() && answer.tuples.len() == 1, "{:?}", answer.missing);
}

/// The send replaces one that has expired, and that the snapshot before the lookback lacks.
#[test]
fn a_send_from_just_before_the_lookback_is_checked_on_the_copies_of_its_own_time() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    snapshot(&mut stage);
    let kept_from = stage.now;
    // A sender reads back to its peer's last acknowledgement, for a hold time at most.
    stage.wait(6);
    snapshot(&mut stage);
    stage.put(1, "link(r-0, 5)");
    stage.flush(1);
    snapshot(&mut stage);
    stage.close(1_000);
    stage.deliver(1, 2);
    stage.close(1_000);
    stage.lookback_ms = 500;
    let advert = format!("advert(r-1, {PREFIX})");
    let why = Subject::Why { node: id(2), pattern: stage.pattern(&advert), change: None };
    let mut question = stage.question(why);
    question.scope.from = question.scope.to.minus_ms(1_000);
    let whole = stage.walk(question.clone()).1.answer;
    expire(&mut stage, kept_from);
    let expired = stage.walk(question).1.answer;
    assert!(whole.is_clean() && expired.is_clean(), "{:?}", expired.missing);
    assert_eq!(expired.digest, whole.digest);
}

#[test]
fn an_acknowledgement_from_a_session_that_ended_long_ago_is_not_followed() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.deliver(1, 0);
    stage.close(10_000);
    stage.reset(1, 0);
    snapshot(&mut stage);
    let kept_from = stage.now;
    stage.close(60_000);
    expire(&mut stage, kept_from);
    stage.lookback_ms = 500;
    let pattern = stage.pattern(&format!("advert(r-0, {PREFIX})"));
    let answer = stage.ask(Subject::Get { node: id(1), pattern });
    assert!(answer.is_clean() && answer.tuples.is_empty(), "{:?}", answer.missing);
}

#[test]
fn the_effects_of_a_send_that_has_expired_are_checked_from_the_lookback_on() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.wait(80);
    snapshot(&mut stage);
    let kept_from = stage.now;
    stage.wait(10);
    stage.lookback_ms = 500;
    let effects = Subject::Effects { node: id(0), pattern: None };
    let whole = stage.ask(effects.clone());
    expire(&mut stage, kept_from);
    let expired = stage.ask(effects);
    assert!(whole.vertices.len() > 1 && expired.is_clean(), "{:?}", expired.missing);
    assert_eq!(expired.digest, whole.digest);
}

#[test]
fn a_lookback_of_under_ten_minutes_needs_nothing_that_has_expired() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.wait(80);
    snapshot(&mut stage);
    let kept_from = stage.now;
    stage.wait(10);
    stage.lookback_ms = 500;
    expire(&mut stage, kept_from);
    for (node, table) in [(0, "originate"), (1, "route")] {
        let answer = stage.why(node, &format!("{table}({PREFIX})"));
        assert!(answer.is_clean(), "{table}: {:?}", answer.missing);
    }
}

#[test]
fn an_expired_record_that_rests_on_a_lie_leaves_no_gap() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    stage.retract(0, &format!("originate({PREFIX})"));
    let withdrawal = stage.tell(0, 1);
    stage.admit(1, &withdrawal);
    stage.forge_receive(1, &withdrawal.messages[0]);
    stage.wait(80);
    (0..200).for_each(|_| stage.flush(2));
    snapshot(&mut stage);
    let kept_from = stage.now;
    stage.wait(10);
    stage.lookback_ms = 500;
    expire(&mut stage, kept_from);
    let answer = stage.ask(Subject::Burst { node: id(2), pattern: stage.pattern(ROUTE) });
    assert_eq!(answer.named(), ["r-1 inconsistent"]);
    assert!(answer.complete, "{:?}", answer.missing);
}

#[test]
fn time_that_expired_before_retention_was_raised_is_a_permanent_gap() {
    assert_expiry_is_permanent(|stage| stage.amend_noting(Some(0), raise_retention));
}

#[test]
fn the_log_tells_when_retention_was_raised_if_the_roster_does_not() {
    assert_expiry_is_permanent(raise_unnoted);
}

#[test]
fn an_unserved_block_from_after_an_unnoted_raise_has_not_expired() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.amend(|roster| roster.timing.retention_ms = 1_000);
    raise_unnoted(&mut stage);
    let why = Subject::Why { node: id(0), pattern: stage.pattern(ROUTE), change: None };
    let question = stage.question(why);
    stage.wait(20);
    snapshot(&mut stage);
    let kept_from = stage.now;
    stage.wait(10);
    expire(&mut stage, kept_from);
    let gaps = stage.walk(question).1.answer.missing;
    assert!(!gaps.is_empty() && gaps.iter().all(|gap| gap.retry), "{gaps:?}");
}

fn raise_retention(roster: &mut Roster) {
    roster.timing.retention_ms = 86_400_000;
}

fn raise_unnoted(stage: &mut Stage) {
    stage.amend(raise_retention);
    (0..stage.nodes.len()).for_each(|node| stage.upgrade(node));
    stage.wait(30);
}

fn assert_expiry_is_permanent(raise: fn(&mut Stage)) {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let why = Subject::Why { node: id(0), pattern: stage.pattern(ROUTE), change: None };
    let question = stage.question(why);
    stage.wait(80);
    snapshot(&mut stage);
    let kept_from = stage.now;
    stage.wait(10);
    stage.amend(|roster| roster.timing.retention_ms = 1_000);
    expire(&mut stage, kept_from);
    raise(&mut stage);
    let gaps = stage.walk(question.clone()).1.answer.missing;
    assert!(!gaps.is_empty());
    assert!(gaps.iter().all(|gap| !gap.retry), "the gap is said to be temporary");
    stage.meddle = Box::new(|_, _, _| None);
    let gaps = stage.walk(question).1.answer.missing;
    assert!(gaps.iter().any(|gap| gap.retry), "silence is taken for expiry");
}

#[test]
#[should_panic(expected = "the answer has become partial")]
fn known_issue_a_dispute_about_an_expired_message_has_the_answer_that_it_had() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.retract(0, &format!("originate({PREFIX})"));
    let withdrawal = stage.tell(0, 1);
    stage.admit(1, &withdrawal);
    stage.wait(80);
    snapshot(&mut stage);
    let kept_from = stage.now;
    stage.wait(10);
    stage.lookback_ms = 500;
    assert!(stage.why(1, ROUTE).complete);
    expire(&mut stage, kept_from);
    assert!(stage.why(1, ROUTE).complete, "the answer has become partial");
}
