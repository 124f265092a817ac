//! Liars whose runs are true, and whose directories send lookups past them.

use inquest_check::Subject;
use inquest_check::answer::Status;
use inquest_log::{Entry, Message, Record, Unlisted};
use inquest_rules::{Cause, Event};

use crate::stage::{ROUTE, Reading, Stage, id};

const ORIGIN: &str = "originate(10.0.0.0/8)";

/// At `r-1`, without its effects.
fn log_unlisted(stage: &mut Stage, event: Event, how: Unlisted) {
    let (position, entry) =
        (stage.nodes[1].packer.next_position(), Entry::Event { event, note: None });
    let record = Record { position, time: stage.now, step: position, entry };
    stage.nodes[1].packer.push_unlisted(&record, how);
    stage.nodes[1].records.push(record);
}

/// The receive is logged and in its block's run, and has no effects.
fn ignoring_a_withdrawal(how: Unlisted) -> Stage {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    stage.retract(0, ORIGIN);
    let withdrawal = stage.tell(0, 1);
    stage.admit(1, &withdrawal);
    let Message { tuple, present, sent_at } = withdrawal.messages[0].clone();
    let event = Event { tuple, present, cause: Cause::Receive { sent_at } };
    log_unlisted(&mut stage, event, how);
    stage.close(1_000);
    stage.wait(2);
    stage
}

#[test]
fn a_withdrawal_cannot_be_kept_out_of_the_directory() {
    for how in Unlisted::ALL {
        let stage = ignoring_a_withdrawal(how);
        let answer = stage.ask(Subject::Get { node: id(1), pattern: stage.pattern(ROUTE) });
        let named = answer.named();
        assert!(!named.is_empty() && named.iter().all(|it| it.starts_with("r-1 ")), "{answer:#?}");
        assert!(answer.vertices.iter().all(|vertex| vertex.status != Status::Verified));
    }
}

fn hiding_an_offer_from_later_blocks() -> Stage {
    const SHOPS: &str = "
        input offer(item: text, shop: text). input open(item: text). input need(item: text).
        derived rivals(item: text). derived bought(item: text).
        rule compete: rivals(Item) :- open(Item), N = count offer(Item, _), N > 1.
        rule buy: bought(Item) :- need(Item), rivals(Item).";
    let mut stage = Stage::of(2, SHOPS, &[]);
    stage.put(1, "open(nut)");
    stage.wait(1);
    let event = Event { tuple: stage.tuple("offer(nut, a)"), present: true, cause: Cause::Input };
    let position = stage.nodes[1].packer.next_position();
    stage.nodes[1].engine.restore(position, &event);
    log_unlisted(&mut stage, event, Unlisted::Later);
    stage.close(1_000);
    stage
}

/// The stage compares the answers with and without a cell for the two steps of the last block.
#[test]
fn a_cell_that_opens_a_block_passes_no_lie_that_its_later_steps_meet() {
    let mut stage = hiding_an_offer_from_later_blocks();
    stage.put(1, "offer(nut, b)");
    stage.put(1, "need(nut)");
    let bought = stage.held(1, "bought(nut)");
    stage.close(1_000);
    let named = stage.why_event(1, bought).named();
    assert!(!named.is_empty() && named.iter().all(|it| it.starts_with("r-1 ")), "{named:?}");
}

/// Each lookup asks only directories that agree with one another.
#[test]
fn an_input_that_only_its_own_directory_lists_names_its_liar() {
    let mut stage = hiding_an_offer_from_later_blocks();
    let get = Subject::Get { node: id(1), pattern: stage.pattern("offer(nut, a)") };
    assert_eq!(stage.ask(get).tuples.len(), 1);
    stage.put(1, "offer(bolt, b)");
    stage.close(1_000);
    for text in ["offer(nut, a)", "offer(nut, _)"] {
        let (node, pattern) = (id(1), || stage.pattern(text));
        for subject in [
            Subject::Get { node, pattern: pattern() },
            Subject::Find { pattern: pattern() },
            Subject::History { node, pattern: pattern() },
            Subject::WhyNot { node, pattern: pattern() },
            Subject::Burst { node, pattern: pattern() },
            Subject::Effects { node, pattern: Some(pattern()) },
        ] {
            assert_eq!(stage.ask(subject.clone()).named(), ["r-1 malformed"], "{subject:?}");
        }
    }
}

/// Only a question about the input itself looks it up without the directories.
#[test]
#[should_panic(expected = "the liar is not named")]
fn known_issue_a_question_that_rests_on_a_hidden_input_names_its_liar() {
    let mut stage = hiding_an_offer_from_later_blocks();
    let offers = stage.ask(Subject::Get { node: id(1), pattern: stage.pattern("offer(nut, a)") });
    assert!(offers.is_clean() && offers.tuples.len() == 1);
    // With the first, this offer would give `rivals(nut)`.
    let tuple = stage.tuple("offer(nut, b)");
    stage.forge(1, Event { tuple, present: true, cause: Cause::Input });
    stage.close(1_000);
    let rivals = stage.ask(Subject::Get { node: id(1), pattern: stage.pattern("rivals(nut)") });
    assert!(rivals.complete && rivals.tuples.is_empty());
    assert!(rivals.names_a_liar(), "the liar is not named");
}
