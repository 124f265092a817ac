//! A large question costs what the size of its answer needs.

use inquest_check::{Answer, Question, Subject};
use inquest_roster::Time;
use inquest_rules::{Cause, Event, STANDARD};
use itertools::Itertools;

use super::jobs::{submit, work};
use super::{ORIGIN, causes, chain};
use crate::stage::{PREFIX, ROUTE, Stage, id};

const QUEUE: &str = "input waiting(ticket: int). derived next(-> ticket: int) prefer min ticket.
    rule first: next(Ticket) :- waiting(Ticket).";

struct Cost {
    answer: Answer,
    work: u64,
    /// At the verdict.
    lost_tries: usize,
}

fn cost_of(stage: &Stage, question: Question) -> Cost {
    let (mut walk, mut lost_tries) = (stage.start(question), 0);
    let verdict = walk.drive(|jobs| {
        lost_tries += usize::from(jobs.is_empty());
        let mut call = |source, request: &_| stage.reply(source, request);
        jobs.iter_mut().for_each(|job| job.complete(&mut call));
    });
    Cost { answer: verdict.answer, work: walk.work(), lost_tries }
}

fn why_not(stage: &Stage, node: usize, text: &str) -> Cost {
    cost_of(stage, stage.question(Subject::WhyNot { node: id(node), pattern: stage.pattern(text) }))
}

#[track_caller]
fn assert_settled(answer: &Answer) {
    assert!(
        answer.is_clean() && answer.limits.is_empty(),
        "{:?}",
        (&answer.missing, &answer.limits)
    );
    assert!(answer.vertices.iter().all(|it| !it.is_untested()));
}

#[test]
fn the_last_task_of_a_long_chain_takes_no_more_tries_than_that_of_a_short_one() {
    let [short, long] = [150_usize, 600].map(|length| {
        let mut stage = Stage::of(5, STANDARD, &[]);
        submit(
            &mut stage,
            &(0..length).map(|it| Vec::from_iter(it.checked_sub(1))).collect_vec(),
            1,
        );
        for task in 0..length {
            stage.settle();
            stage.put((1 + task) % 5, &format!("finish(j, t{task}, 1)"));
        }
        stage.wait(1);
        let pattern = stage.pattern(&format!("partition(j, t{})", length - 1));
        let cost = cost_of(&stage, stage.question(Subject::WhyStill { node: id(0), pattern }));
        assert_settled(&cost.answer);
        assert_eq!(cost.answer.root_causes.len(), 3 * length);
        cost
    });
    assert!(long.lost_tries <= short.lost_tries, "{} and {}", short.lost_tries, long.lost_tries);
    assert!(long.work < 5 * short.work, "{} and {}", short.work, long.work);
}

#[test]
fn the_cure_of_a_wide_job_takes_work_in_step_with_it() {
    let [short, long] = [400, 1_600].map(|width| {
        let mut stage = Stage::of(4, STANDARD, &[]);
        stage.put(2, "disk_failed()");
        submit(&mut stage, &[vec![Vec::new(); width], vec![(0..width).collect()]].concat(), 1);
        work(&mut stage, None);
        let Cost { answer, work, .. } = why_not(&stage, 0, "done(j)");
        assert_settled(&answer);
        assert_eq!(causes(&answer), ["r-2 Input disk_failed()"]);
        assert_eq!(answer.cure.len(), 1 + width / 4 + 1);
        work
    });
    assert!(2 * long < 9 * short, "{short} and {long}");
}

#[test]
fn a_route_just_past_the_longest_path_takes_a_few_tries_and_waves() {
    let mut stage = Stage::of(130, STANDARD, &chain(130));
    stage.put(0, ORIGIN);
    stage.wait(7);
    let Cost { answer, lost_tries, .. } = why_not(&stage, 128, ROUTE);
    assert!(answer.is_clean() && answer.stats.nodes == 130, "{:?}", answer.stats);
    assert!(lost_tries <= 4 && answer.stats.round_trips <= 25, "{lost_tries}, {:?}", answer.stats);
}

#[test]
fn a_wrong_cost_is_traced_along_its_whole_path_at_once() {
    let [near, far] = [2, 8].map(|hops| {
        let mut stage = Stage::of(20, STANDARD, &chain(20));
        stage.put(0, ORIGIN);
        stage.wait(7);
        let answer = why_not(&stage, hops, &format!("route({PREFIX}, r-{}, 30)", hops - 1)).answer;
        assert!(answer.is_clean());
        answer.stats.round_trips
    });
    assert!(far <= near + 1, "{near} and {far}");
}

/// The window in which half of the tickets are taken, each when it is the head.
fn drain(stage: &mut Stage, tickets: usize) -> Time {
    (0..tickets).for_each(|it| _ = stage.put(0, &format!("waiting({it})")));
    stage.wait(1);
    let from = stage.now;
    stage.wait(1);
    (0..tickets / 2).for_each(|it| _ = stage.retract(0, &format!("waiting({it})")));
    from
}

fn staying_head(stage: &Stage, from: Time) -> Cost {
    let mut question =
        stage.question(Subject::WhyStill { node: id(0), pattern: stage.pattern("next()") });
    question.scope.from = from;
    cost_of(stage, question)
}

#[test]
fn a_queue_is_replayed_without_a_pass_over_it_for_each_head() {
    let mut stage = Stage::of(1, QUEUE, &[]);
    let from = drain(&mut stage, 6_000);
    stage.wait(1);
    let answer = staying_head(&stage, from).answer;
    assert!(answer.is_clean(), "{:?}", answer.missing);
}

#[test]
fn a_node_that_keeps_the_wrong_head_for_a_while_is_named() {
    let mut stage = Stage::of(1, QUEUE, &[]);
    let from = drain(&mut stage, 200);
    let tuple = stage.tuple("waiting(7)");
    stage.forge(0, Event { tuple, present: true, cause: Cause::Input });
    stage.retract(0, "waiting(7)");
    stage.wait(1);
    assert!(staying_head(&stage, from).answer.names_a_liar());
}
