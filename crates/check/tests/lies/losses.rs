//! A correct node that lost its disk, while a peer holds what it had signed.

use inquest_check::answer::{Gap, Kind, Status};
use inquest_check::{Answer, FaultKind, Subject};

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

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
