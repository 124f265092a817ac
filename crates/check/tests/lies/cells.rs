//! Lies in the middle of a cell whose two ends are in order.
//!
//! [`Stage::walk`] asks each question with small cells, with whole blocks and with none, and demands
//! one answer. So every other test of a lie is a test of cells too.

use inquest_check::answer::{Kind, Status};
use inquest_check::{Answer, LogQuery, Subject, Task};
use inquest_find::{Request, Walk, serve};
use inquest_log::{Commitment, Entry, ResetReason};
use inquest_roster::{Position, Signed};
use inquest_rules::{Cause, Event};

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

const ORIGIN: &str = "originate(10.0.0.0/8)";

/// `r-1` hears the prefix from `r-0`, and passes it on to `r-2`.
fn line() -> Stage {
    Stage::converged(&[(0, 1, 1), (1, 2, 1)])
}

/// Ends the block, and asks why `r-2` has its route.
fn ask_at_the_end(stage: &mut Stage) -> Answer {
    stage.settle();
    stage.close(1);
    stage.why_event(2, stage.held(2, ROUTE))
}

fn status(answer: &Answer, node: usize, position: Position) -> Status {
    let id = format!("r-{node}@{position}");
    answer.vertices.iter().find(|vertex| vertex.id == id).expect("it is a vertex").status
}

/// Raises the cost of `r-1`'s link to the origin, and logs the new route after an `edit`.
fn raise_cost(stage: &mut Stage, edit: impl FnOnce(&mut Event)) -> Position {
    let link = Event { tuple: stage.tuple("link(r-0, 7)"), present: true, cause: Cause::Input };
    let (link, offer) = (stage.forge(1, link), stage.held(1, "advert(r-0, _)"));
    let text = format!("route({PREFIX}, r-0, 7, [r-1, r-0])");
    let mut route = stage.derived(1, "learn", &text, link, &[offer, link]);
    edit(&mut route);
    let route = stage.forge(1, route);
    let text = format!("advert(to r-2, {PREFIX}, 7, [r-1, r-0])");
    let send = stage.derived(1, "export", &text, route, &[route, stage.held(1, "link(r-2)")]);
    stage.log(1, Entry::Flush);
    stage.forge(1, send);
    route
}

#[test]
fn cells_take_fewer_replays_and_accounts_than_steps_do() {
    let stage = Stage::converged(&[(0, 1, 1), (1, 2, 1), (2, 3, 1), (3, 4, 1)]);
    let question = stage.question(Subject::Event { node: id(4), position: stage.held(4, ROUTE) });
    let [by_steps, by_chains, by_blocks] =
        [Walk::without_cells, Walk::by_chains, Walk::as_if_large].map(|prepare| {
            let mut walk = prepare(stage.start(question.clone()));
            assert!(walk.run(|source, request| stage.reply(source, request)).answer.is_clean());
            let is_replay = |(_, task): &&(_, Task)| {
                matches!(task, Task::Query(LogQuery::Replay { .. } | LogQuery::Cell(_)))
            };
            walk.hints().iter().filter(is_replay).count()
        });
    assert_eq!((by_steps, by_chains, by_blocks), (13, 5, 5));
}

#[test]
fn several_sessions_in_one_cell_are_no_lie() {
    let mut stage = line();
    for _ in 0..3 {
        stage.reset(1, 0);
        stage.reopen(0, 1);
        stage.flush(0);
        stage.now = stage.now.plus_ms(1);
        stage.deliver(0, 1);
    }
    stage.put(1, "link(r-0, 7)");
    assert!(ask_at_the_end(&mut stage).is_clean());
}

#[test]
fn a_session_that_begins_in_a_large_cell_has_its_steps_replayed_singly() {
    let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1)]);
    stage.wait(1);
    stage.reset(1, 0);
    stage.reopen(0, 1);
    (10..16).for_each(|first| _ = stage.put(0, &format!("originate({first}.0.0.0/8)")));
    stage.wait(1);
    let question = stage.question(Subject::Effects { node: id(0), pattern: None });
    let (walk, verdict) = stage.finish(stage.start(question).as_if_large());
    assert!(verdict.answer.is_clean() && verdict.answer.vertices.len() >= 30);
    assert!(walk.hints().iter().any(|it| matches!(it.1, Task::Query(LogQuery::Replay { .. }))));
}

#[test]
fn a_belief_that_outlives_a_reset_is_found_although_the_next_session_brings_it_again() {
    let mut stage = line();
    stage.log(1, Entry::Reset { peer: id(0), reason: ResetReason::Silent });
    let route = stage.put(1, "link(r-0, 7)") + 1;
    stage.flush(1);
    stage.reopen(0, 1);
    stage.flush(0);
    stage.deliver(0, 1);
    stage.close(1);
    let answer = stage.why_event(1, route);
    assert_eq!(answer.named(), ["r-1 kept-after-reset"]);
    assert_eq!(answer.root_status(), Status::Faulty);
}

#[test]
fn a_link_that_ran_out_in_the_middle_of_a_cell_is_not_mended_by_its_end() {
    let mut stage = line();
    stage.now = stage.now.plus_ms(20_000);
    stage.deliver(2, 1);
    let route = stage.put(1, "link(r-0, 7)") + 1;
    stage.now = stage.now.plus_ms(1);
    stage.deliver(0, 1);
    let answer = ask_at_the_end(&mut stage);
    assert_eq!(answer.named(), ["r-1 overheld"]);
    assert_eq!(status(&answer, 1, route), Status::Faulty);
}

#[test]
fn a_step_in_a_cell_is_held_to_its_trigger_and_to_what_it_replaces() {
    let mut true_one = line();
    raise_cost(&mut true_one, |_| {});
    assert!(ask_at_the_end(&mut true_one).is_clean());

    let edits: [fn(&mut Position, &mut Option<Position>); 2] =
        [|trigger, _| *trigger -= 1, |_, replaces| *replaces = None];
    for edit in edits {
        let mut stage = line();
        let route = raise_cost(&mut stage, |route| {
            let Cause::Rule { trigger, replaces, .. } = &mut route.cause else { unreachable!() };
            edit(trigger, replaces);
        });
        let answer = ask_at_the_end(&mut stage);
        assert_eq!(status(&answer, 1, route), Status::Faulty);
        assert!(answer.faults.iter().all(|fault| fault.node == "r-1"));
    }
}

#[test]
fn a_send_that_was_left_out_at_a_flush_in_a_cell_is_found() {
    let mut stage = line();
    stage.put(1, "link(r-0, 7)");
    stage.log(1, Entry::Flush);
    stage.put(1, "link(r-0, 8)");
    let answer = ask_at_the_end(&mut stage);
    assert_eq!(answer.named(), ["r-1 inconsistent"]);
    assert_eq!(answer.vertex(1, Kind::Send).status, Status::Faulty);
}

#[test]
fn a_choice_is_checked_where_it_was_made_although_its_cell_ends_with_it_allowed() {
    let rules = "input need(item: text). input ban(item: text). choice buy(item: text).
        derived bought(item: text).
        allow buying: buy(Item) :- need(Item), not ban(Item).
        rule keep: bought(Item) :- buy(Item), not ban(Item).";
    let mut stage = Stage::of(1, rules, &[]);
    stage.put(0, "need(tea)");
    let allowed = stage.put(0, "buy(tea)");
    stage.retract(0, "buy(tea)");
    stage.put(0, "ban(tea)");
    let choice = stage.forge(0, stage.event(0, allowed));
    stage.retract(0, "ban(tea)");
    stage.close(1);
    let answer = stage.why_event(0, stage.held(0, "bought(tea)"));
    assert_eq!(answer.named(), ["r-0 disallowed"]);
    assert_eq!(status(&answer, 0, choice), Status::Faulty);
}

#[test]
fn a_lie_spoils_only_the_steps_of_its_cell_that_rest_on_it() {
    const OTHER: &str = "11.0.0.0/8";
    let mut stage = Stage::new(&[(0, 1, 5), (1, 2, 1), (1, 3, 1)]);
    let from = stage.now;
    stage.put(2, ORIGIN);
    let better = stage.tell(2, 1);
    stage.admit(1, &better);
    stage.put(0, ORIGIN);
    stage.put(0, &format!("originate({OTHER})"));
    stage.wait(1);
    let mut question = stage.question(Subject::Effects { node: id(0), pattern: None });
    question.scope.from = from;
    let answer = stage.walk(question).1.answer;
    let route_at_liar = |prefix: &str| {
        let mut own = answer.vertices.iter().filter(|vertex| vertex.node == "r-1");
        own.find(|it| it.tuple.starts_with(&format!("route({prefix}"))).unwrap().status
    };
    assert_eq!(answer.named(), ["r-1 bad-batch"]);
    assert_eq!([PREFIX, OTHER].map(route_at_liar), [Status::Faulty, Status::Verified]);
}

/// `r-1` logs a step after each of three heartbeats, of which `edit` changes the second.
fn between_heartbeats(edit: impl Fn(&Stage, &mut Signed<Commitment>)) -> Answer {
    let mut stage = line();
    let from = stage.now;
    for cost in 5..8 {
        stage.now = stage.now.plus_ms(10);
        stage.put(0, &format!("link(r-4, {cost})"));
        let mut heartbeat = stage.batch(0, 1);
        if cost == 6 {
            edit(&stage, &mut heartbeat.commitment);
        }
        stage.admit(1, &heartbeat);
        stage.put(1, &format!("link(r-0, {cost})"));
        stage.flush(1);
    }
    stage.wait(1);
    let mut question = stage.question(Subject::Effects { node: id(1), pattern: None });
    question.scope.from = from;
    stage.walk(question).1.answer
}

#[test]
fn a_false_commitment_in_the_middle_of_a_cell_is_found() {
    assert!(between_heartbeats(|_, _| {}).is_clean());
    let forged = between_heartbeats(|_, it| it.body.position += 1);
    assert_eq!(forged.named(), ["r-1 bad-batch"]);
    let misdated = between_heartbeats(|stage, it| {
        *it = stage.nodes[0].signer.sign(Commitment { time: it.body.time.minus_ms(5), ..it.body });
    });
    assert_eq!(misdated.named(), ["r-0 unreached"]);
}

#[test]
fn a_cell_meets_a_lie_just_before_one_of_its_conditions() {
    let rules = "input need(item: text). input pay(item: text).
        derived wanted(item: text). derived bought(item: text).
        rule want: wanted(Item) :- need(Item).
        rule buy: bought(Item) :- pay(Item), wanted(Item).";
    let mut stage = Stage::of(1, rules, &[]);
    stage.forge(0, Event { tuple: stage.tuple("need(tea)"), present: true, cause: Cause::Input });
    stage.retract(0, "need(tea)");
    stage.put(0, "need(tea)");
    stage.put(0, "pay(tea)");
    stage.close(1);
    assert_eq!(stage.why_event(0, stage.held(0, "bought(tea)")).named(), ["r-0 inconsistent"]);
}

/// A step in the middle of a batch takes its cursor from the receive before it.
#[test]
fn a_cell_meets_an_altered_receive_of_another_key_in_its_batch() {
    let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1)]);
    stage.put(0, "originate(11.0.0.0/8)");
    stage.wait(1);
    stage.put(0, "originate(9.0.0.0/8)");
    stage.put(0, ORIGIN);
    let mut batch = stage.tell(0, 1);
    batch.messages[0].sent_at += 1_000;
    stage.now = stage.now.plus_ms(5);
    stage.accept(1, &batch);
    assert_eq!(ask_at_the_end(&mut stage).named(), ["r-1 bad-batch"]);
}

/// The stage compares each answer with those under other cells.
#[test]
fn no_shift_of_a_receive_and_no_input_inside_a_batch_makes_cells_matter() {
    for (altered, shift, input_at) in itertools::iproduct!(0..3, [-2, -1, 0, 1, 2, 1_000], 0..4) {
        let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1)]);
        stage.put(0, "originate(12.0.0.0/8)");
        stage.wait(1);
        (9..12).for_each(|first| _ = stage.put(0, &format!("originate({first}.0.0.0/8)")));
        let mut batch = stage.tell(0, 1);
        let sent_at = &mut batch.messages[altered].sent_at;
        *sent_at = sent_at.saturating_add_signed(shift);
        stage.now = stage.now.plus_ms(5);
        stage.admit(1, &batch);
        for (index, message) in batch.messages.iter().enumerate() {
            if index == input_at {
                stage.put(1, "link(r-0, 2)");
            }
            stage.receive(1, message);
        }
        let answer = ask_at_the_end(&mut stage);
        assert!(answer.faults.iter().all(|it| it.node == "r-1"));
        assert!(answer.is_clean() || shift != 0 || input_at < 3);
    }
}

/// Rules change only between blocks, and a cell is part of one.
#[test]
fn a_request_for_a_cell_that_is_none_is_served_without_a_panic() {
    let stage = line();
    let mut walk = stage.start(stage.question(Subject::Event { node: id(1), position: 0 }));
    let mut jobs = walk.jobs();
    while jobs.is_empty() {
        assert!(walk.conclude().is_none());
        jobs = walk.jobs();
    }
    let (node, end) = (&stage.nodes[1], stage.nodes[1].records.len() as Position);
    let places = || (0..=end).chain([Position::MAX]);
    for cell in places().flat_map(|first| places().map(move |last| [first, last])) {
        let tasks = vec![Task::Query(LogQuery::Cell(cell.into()))];
        let request = Request { tasks, ..jobs[0].request(id(1)) };
        assert!(!serve(&stage.cluster, &node.signer, &node.pages, &request).pages.is_empty());
    }
}
