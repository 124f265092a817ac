//! Liars whose runs are true, and whose directories send lookups past them.

use inquest_check::Subject;
use inquest_check::answer::Status;
use inquest_log::{Entry, Message, Record, Unlisted};
use inquest_rules::{Cause, Event};

use crate::stage::{ROUTE, Reading, Stage, id};

const ORIGIN: &str = "originate(10.0.0.0/8)";

/// The receive is logged and in its block's run, and has no effects.
fn ignoring_a_withdrawal(how: Unlisted) -> Stage {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    stage.retract(0, ORIGIN);
    let withdrawal = stage.tell(0, 1);
    stage.admit(1, &withdrawal);
    let Message { tuple, present, sent_at } = withdrawal.messages[0].clone();
    let event = Event { tuple, present, cause: Cause::Receive { sent_at } };
    let (position, entry) =
        (stage.nodes[1].packer.next_position(), Entry::Event { event, note: None });
    let record = Record { position, time: stage.now, step: position, entry };
    stage.nodes[1].packer.push_unlisted(&record, how);
    stage.nodes[1].records.push(record);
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
