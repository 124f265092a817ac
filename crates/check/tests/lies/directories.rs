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

/// Each question asks only directories that agree with one another.
#[test]
#[should_panic(expected = "the input went without a retraction")]
fn known_issue_an_input_that_only_its_own_directory_lists_stands_or_names_its_liar() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    let filter = "deny(10.9.0.0/16, r-2)";
    let event = Event { tuple: stage.tuple(filter), present: true, cause: Cause::Input };
    log_unlisted(&mut stage, event, Unlisted::Later);
    let [first, later] = [(); 2].map(|()| {
        stage.wait(1);
        stage.ask(Subject::Get { node: id(1), pattern: stage.pattern(filter) })
    });
    assert_eq!(first.tuples.len(), 1);
    let is_named = !later.named().is_empty();
    assert!(later.tuples.len() == 1 || is_named, "the input went without a retraction");
}
