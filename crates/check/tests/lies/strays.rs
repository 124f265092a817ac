//! Liars whose filed blocks have a record that is found by its key, and is at no position.

use inquest_check::answer::Status;
use inquest_check::{Answer, Subject};
use inquest_log::{Entry, Record};
use inquest_rules::{Cause, Event, Tuple};

use crate::bursts::{ORIGIN, burst};
use crate::hunts::{mesh, rounds};
use crate::stage::{PREFIX, ROUTE, Stage, id};

/// It takes the position of a flush, with that flush as its step unless it opens one.
fn file_stray(stage: &mut Stage, node: usize, event: Event) {
    let position = stage.log(node, Entry::Flush);
    let (time, entry) = (stage.now, Entry::Event { event, note: None });
    stage.nodes[node].packer.push_stray(&Record { position, time, step: position, entry });
}

/// Runs `steps`, in which `node` closes no block. Its first event under `key` then becomes a stray, which agrees
/// with the rules and with all that the node signs. Its position goes to a removal under an earlier prefix.
fn displace(stage: &mut Stage, node: usize, key: &str, steps: impl FnOnce(&mut Stage)) {
    let (mut packer, keys) = (stage.nodes[node].packer.clone(), stage.pattern(key));
    steps(stage);
    let (start, mut is_done) = (packer.next_position() as usize, false);
    for record in &stage.nodes[node].records[start..] {
        let step = if record.entry.opens_step() {
            record.position
        } else {
            last_step(stage, node, record)
        };
        let record = Record { step, ..record.clone() };
        match record.entry.event().filter(|it| !is_done && keys.matches_key(it.tuple.key())) {
            None => packer.push(&record),
            Some(event) => {
                let mut key = event.tuple.key().to_vec();
                key[2] -= 1;
                let event = Event { tuple: Tuple::new(&key, &[]), present: false, ..event.clone() };
                packer.push(&Record { entry: Entry::Event { event, note: None }, ..record });
                packer.push_stray(&record);
                is_done = true;
            }
        }
    }
    assert!(is_done);
    stage.nodes[node].packer = packer;
}

fn last_step(stage: &Stage, node: usize, record: &Record) -> u64 {
    let earlier = &stage.nodes[node].records[..record.position as usize];
    earlier.iter().rfind(|it| it.entry.opens_step()).unwrap().position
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

#[test]
fn a_stray_send_that_its_receiver_has_names_its_sender() {
    let mut stage = Stage::new(&[(0, 1, 1), (0, 2, 1), (1, 2, 1)]);
    displace(&mut stage, 1, &format!("advert(to r-2, {PREFIX})"), |stage| {
        stage.put(0, ORIGIN);
        stage.settle();
    });
    // That offer loses again, so its sender's log is read only to confirm it.
    stage.put(2, "link(r-0, 2)");
    stage.put(2, "link(r-1, 9)");
    stage.wait(2);
    let answer = stage.why(2, ROUTE);
    assert!(names_only(&answer, "r-1"), "{answer:#?}");
    assert!(answer.vertices.iter().all(|it| it.node != "r-1" && it.status != Status::Faulty));
}

#[test]
fn a_stray_that_agrees_with_the_rules_is_named_behind_a_fold() {
    let mut stage = mesh();
    stage.retract(0, ORIGIN);
    rounds(&mut stage, 2);
    displace(&mut stage, 6, ROUTE, |stage| {
        for peer in (1..10).filter(|&peer| peer != 6) {
            let batch = stage.tell(peer, 6);
            stage.accept(6, &batch);
        }
    });
    rounds(&mut stage, 10);
    let answer = burst(&stage, 9, ROUTE);
    assert!(answer.vertices[0].folded.is_some() && names_only(&answer, "r-6"), "{answer:#?}");
}
