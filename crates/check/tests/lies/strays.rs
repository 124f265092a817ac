//! Liars whose filed blocks have a record that is found by its key, and is at no position.

use inquest_check::answer::Status;
use inquest_check::{Answer, Subject};
use inquest_log::{Entry, Record};
use inquest_rules::{Cause, Event};

use crate::bursts::{ORIGIN, burst};
use crate::hunts::{mesh, rounds};
use crate::stage::{PREFIX, ROUTE, Stage, id};

/// It takes the position of a flush, with that flush as its step unless it opens one.
fn file_stray(stage: &mut Stage, node: usize, event: Event) {
    let position = stage.log(node, Entry::Flush);
    let (time, entry) = (stage.now, Entry::Event { event, note: None });
    stage.nodes[node].packer.push_stray(&Record { position, time, step: position, entry });
}

fn names_only(answer: &Answer, liar: &str) -> bool {
    answer.names_a_liar() && answer.faults.iter().all(|fault| fault.node == liar)
}

#[test]
fn a_stray_send_names_its_sender_and_not_the_node_that_lacks_it() {
    for is_replaced in [false, true] {
        let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
        let (from, route) = (stage.now, stage.held(1, ROUTE));
        let withdrawal = stage.derived(
            1,
            "export",
            &format!("advert(to r-2, {PREFIX}, 1, [r-1, r-0])"),
            route,
            &[],
        );
        file_stray(&mut stage, 1, withdrawal);
        if is_replaced {
            stage.put(1, "link(r-0, 5)");
        }
        stage.wait(2);
        let mut question =
            stage.question(Subject::History { node: id(2), pattern: stage.pattern(ROUTE) });
        question.scope.from = from;
        let answer = stage.walk(question).1.answer;
        assert!(names_only(&answer, "r-1"), "{answer:#?}");
        let mut own = answer.vertices.iter().filter(|it| it.node == "r-2");
        assert!(own.all(|it| it.status != Status::Faulty), "{answer:#?}");
    }
}

#[test]
fn a_stray_input_justifies_no_step() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    let origin = Event { tuple: stage.tuple(ORIGIN), present: true, cause: Cause::Input };
    file_stray(&mut stage, 1, origin);
    let stray = stage.nodes[1].packer.next_position() - 1;
    let route =
        stage.derived(1, "origin", &format!("route({PREFIX}, r-1, 0, [r-1])"), stray, &[stray]);
    let route = stage.forge(1, route);
    stage.close(1_000);
    let answer = stage.why_event(1, route);
    assert!(names_only(&answer, "r-1") && answer.vertices[0].status == Status::Faulty);
}

#[test]
fn a_stray_in_the_middle_of_a_folded_hunt_names_its_liar() {
    let mut stage = mesh();
    stage.retract(0, ORIGIN);
    rounds(&mut stage, 2);
    let (offer, gone) = (stage.tuple(ORIGIN), stage.tuple(ORIGIN).key_only());
    file_stray(&mut stage, 6, Event { tuple: offer, present: true, cause: Cause::Input });
    file_stray(&mut stage, 6, Event { tuple: gone, present: false, cause: Cause::Input });
    rounds(&mut stage, 10);
    let answer = burst(&stage, 9, ROUTE);
    assert!(answer.vertices[0].folded.is_some() && names_only(&answer, "r-6"), "{answer:#?}");
}
