//! A stuck job is explained by about as much as is stuck.

use std::ops::RangeInclusive;

use inquest_check::answer::Outcome;
use inquest_check::{Answer, Scope, Subject};
use inquest_roster::{Standing, Time};
use inquest_rules::STANDARD;
use itertools::Itertools;

use super::causes;
use crate::stage::{Stage, id};

/// The job `j` of `r-0`. Each task is a list of its parents, and they take the workers in turn.
pub fn submit(stage: &mut Stage, tasks: &[Vec<usize>], first_worker: usize) {
    for (task, parents) in tasks.iter().enumerate() {
        stage.put(0, &format!("task(j, t{task})"));
        parents.iter().for_each(|it| _ = stage.put(0, &format!("needs(j, t{task}, t{it})")));
    }
    stage.put(0, "job(j)");
    for task in 0..tasks.len() {
        let worker = (first_worker + task) % stage.nodes.len();
        stage.put(0, &format!("place(j, t{task}, r-{worker}, 1)"));
    }
}

/// Workers finish all that they may, except the task that `hangs`.
pub fn work(stage: &mut Stage, hangs: Option<usize>) {
    let (program, roster) =
        (stage.cluster.latest_program().clone(), stage.cluster.roster().clone());
    loop {
        stage.settle();
        let mut due = Vec::new();
        for (node, worker) in stage.nodes.iter().enumerate() {
            let lacks = |text: String| worker.engine.select(&stage.pattern(&text)).is_empty();
            for (_, ready) in worker.engine.select(&stage.pattern("ready(j)")) {
                let finish = program.show(&ready, &roster).replace("ready", "finish");
                let task = finish.split(", ").nth(1).unwrap();
                if hangs.is_none_or(|it| task != format!("t{it}"))
                    && lacks(finish.clone())
                    && lacks(format!("evict(j, {task})"))
                    && lacks("disk_failed()".to_owned())
                {
                    due.push((node, finish));
                }
            }
        }
        if due.is_empty() {
            return stage.wait(1);
        }
        due.into_iter().for_each(|(node, finish)| _ = stage.put(node, &finish));
    }
}

fn shuffle(width: usize) -> Vec<Vec<usize>> {
    let (maps, reduces) = (vec![Vec::new(); width], vec![(0..width).collect(); width]);
    [maps, reduces, vec![(width..2 * width).collect()]].concat()
}

fn why_not_since(stage: &Stage, from: Time, text: &str) -> Answer {
    why_not_during(stage, 0, from..=stage.now.minus_ms(1), text)
}

fn why_not_during(stage: &Stage, node: usize, window: RangeInclusive<Time>, text: &str) -> Answer {
    let mut question =
        stage.question(Subject::WhyNot { node: id(node), pattern: stage.pattern(text) });
    question.scope = Scope { from: *window.start(), to: *window.end(), ..question.scope };
    stage.walk(question).1.answer
}

#[test]
fn a_shuffle_with_a_failed_disk_is_not_the_fleet_times_the_tasks() {
    let mut stage = Stage::of(20, STANDARD, &[]);
    let from = stage.now.minus_ms(1);
    stage.put(7, "disk_failed()");
    stage.put(13, "disk_failed()");
    submit(&mut stage, &shuffle(60), 0);
    work(&mut stage, None);
    for text in ["done(j)", "partition(j, t120)"] {
        for from in [from, stage.now.minus_ms(1)] {
            let answer = why_not_since(&stage, from, text);
            let mut found = causes(&answer);
            found.sort();
            assert!(answer.is_clean() && answer.outcome == Some(Outcome::Filtered));
            assert_eq!(found, ["r-13 Input disk_failed()", "r-7 Input disk_failed()"]);
            // Each of 60 reduces lacks the outputs of 6 maps.
            assert!(answer.vertices.len() < 6 * 60 * 6, "{text}: {}", answer.vertices.len());
        }
    }
}

#[test]
fn a_long_chain_does_not_take_a_round_trip_a_hop() {
    let mut stage = Stage::of(8, STANDARD, &[]);
    let tasks: Vec<_> = (0..200_usize).map(|task| Vec::from_iter(task.checked_sub(1))).collect();
    submit(&mut stage, &tasks, 1);
    work(&mut stage, Some(0));
    for text in ["done(j)", "partition(j, t199)"] {
        let answer = stage.why_not(0, text);
        assert!(answer.is_clean() && answer.outcome == Some(Outcome::NotChosen));
        assert!(
            matches!(&causes(&answer)[..], [only] if only.starts_with("r-1 Absent finish(j, t0"))
        );
        assert!(answer.vertices.len() < 13 * tasks.len(), "{text}: {}", answer.vertices.len());
        assert!(answer.stats.round_trips < 25, "{text}: {}", answer.stats.round_trips);
    }
}

#[test]
fn a_hung_task_is_tested_from_the_logs_of_its_job() {
    let mut stage = Stage::of(100, STANDARD, &[]);
    submit(&mut stage, &shuffle(2), 1);
    work(&mut stage, Some(0));
    let answer = stage.why_not(0, "done(j)");
    let cause = answer.vertices.iter().find(|it| answer.root_causes == [&*it.id]).unwrap();
    assert!(cause.tuple.starts_with("finish(j, t0") && cause.tested == Some(true), "{cause:?}");
    assert!(answer.is_clean() && answer.stats.nodes <= 6, "{:?}", answer.stats);
}

#[test]
fn an_eviction_that_was_made_good_is_not_blamed() {
    for is_taken_back in [true, false] {
        let mut stage = Stage::new(&[]);
        submit(&mut stage, &[Vec::new(), Vec::new()], 1);
        work(&mut stage, None);
        stage.put(1, "evict(j, t0)");
        stage.wait(1);
        stage.put(2, "evict(j, t1)");
        stage.wait(1);
        if is_taken_back {
            stage.retract(1, "evict(j, t0)");
        } else {
            stage.put(0, "place(j, t0, r-3, 2)");
        }
        work(&mut stage, None);
        assert_eq!(causes(&stage.why_not(0, "done(j)")), ["r-2 Input evict(j, t1)"]);
    }
}

#[test]
fn a_failure_is_found_among_any_number_of_running_tasks() {
    for (failure, cause) in [("disk_failed()", 11), ("evict(j, t35)", 11)] {
        let mut stage = Stage::of(12, STANDARD, &[]);
        stage.put(cause, failure);
        submit(&mut stage, &vec![Vec::new(); 47], 0);
        stage.wait(1);
        assert_eq!(causes(&stage.why_not(0, "done(j)")), [format!("r-{cause} Input {failure}")]);
    }
}

#[test]
fn a_running_parent_does_not_hide_a_failed_disk() {
    let mut stage = Stage::new(&[]);
    stage.put(2, "disk_failed()");
    submit(&mut stage, &[Vec::new(), vec![0]], 1);
    stage.wait(1);
    assert_eq!(causes(&stage.why_not(0, "partition(j, t1)")), ["r-2 Input disk_failed()"]);
}

#[test]
fn a_retried_job_is_not_blamed_on_its_earlier_attempt() {
    let mut stage = Stage::new(&[]);
    submit(&mut stage, &[Vec::new(), vec![0], vec![1]], 1);
    work(&mut stage, Some(2));
    for task in 0..3 {
        stage.put(0, &format!("place(j, t{task}, r-{}, 2)", task + 1));
    }
    (0..2).for_each(|task| _ = stage.retract(task + 1, &format!("finish(j, t{task}, 1)")));
    stage.wait(1);
    for text in ["done(j)", "partition(j, t2)"] {
        let answer = stage.why_not(0, text);
        assert_eq!(answer.outcome, Some(Outcome::NotChosen));
        assert!(
            matches!(&causes(&answer)[..], [only] if only.starts_with("r-1 Absent finish(j, t0"))
        );
    }
}

#[test]
fn a_worker_that_the_roster_excludes_is_the_cause() {
    let mut stage = Stage::new(&[]);
    stage.amend(|roster| roster.nodes[4].standing = Standing::Retired);
    (0..4).for_each(|node| stage.upgrade(node));
    stage.put(0, "task(j, t0)");
    stage.put(0, "job(j)");
    stage.put(0, "place(j, t0, r-4, 1)");
    stage.close(1_000);
    let answer = stage.why_not(0, "done(j)");
    assert!(answer.is_clean(), "{answer:#?}");
    assert_eq!(causes(&answer), ["r-0 Absent stored(r-4, j, t0, 1)"]);
}

/// `r-2` runs one of two tasks when it falls silent, and `r-0` resets its link.
fn with_a_silent_worker() -> Stage {
    let mut stage = Stage::new(&[]);
    submit(&mut stage, &[Vec::new(), Vec::new()], 1);
    stage.wait(1);
    stage.nodes[2].outgoing[0] = None;
    stage.wait(4);
    stage.reset(0, 2);
    stage.wait(1);
    stage
}

#[test]
fn a_task_is_not_just_running_on_a_worker_that_fell_silent() {
    let mut stage = with_a_silent_worker();
    for text in ["done(j)", "partition(j, t1)"] {
        let answer = stage.why_not(0, text);
        assert_eq!(causes(&answer), ["r-0 Reset reset(r-2)"], "{text}");
        assert!(answer.is_clean() && answer.outcome == Some(Outcome::SentNotReceived));
    }
    assert_eq!(stage.why_not(0, "partition(j, t0)").outcome, Some(Outcome::NotChosen));

    stage.reopen(2, 0);
    stage.wait(1);
    let answer = stage.why_not(0, "done(j)");
    assert!(answer.is_clean() && answer.outcome == Some(Outcome::NotChosen));
}

/// `r-1` runs the parent of a task on `r-2`, and has sent nothing there, when `r-0` resets its link.
fn with_a_silent_parent(is_paused: bool) -> (Stage, Time) {
    let mut stage = Stage::new(&[]);
    submit(&mut stage, &[Vec::new(), vec![0]], 1);
    stage.wait(1);
    stage.nodes[1].outgoing[0] = None;
    stage.nodes[1].is_dead = is_paused;
    stage.wait(4);
    stage.reset(0, 1);
    stage.wait(1);
    let at = stage.now.minus_ms(1);
    stage.nodes[1].is_dead = false;
    stage.close(1_000);
    (stage, at)
}

#[test]
fn a_task_is_not_just_running_if_its_parent_is_on_a_paused_worker() {
    let asked =
        [(0, "partition(j, t1)"), (0, "done(j)"), (2, "ready(j, t1)"), (1, "output(j, t0)")];
    let (stage, at) = with_a_silent_parent(true);
    for (node, text) in asked {
        let answer = why_not_during(&stage, node, at..=at, text);
        assert_eq!(causes(&answer), ["r-0 Reset reset(r-1)"], "{text}");
        assert!(answer.is_clean() && answer.outcome == Some(Outcome::SentNotReceived), "{text}");
    }
}

#[test]
fn a_dead_worker_is_a_cause_if_it_still_waits_for_a_retired_one() {
    let mut stage = Stage::new(&[]);
    submit(&mut stage, &[Vec::new(), vec![0]], 1);
    stage.wait(1);
    stage.nodes[1].is_dead = true;
    stage.amend(|roster| roster.nodes[1].standing = inquest_roster::Standing::Retired);
    [0, 2, 3, 4].into_iter().for_each(|node| stage.upgrade(node));
    stage.reset_for(0, 1, inquest_log::ResetReason::Excluded);
    stage.wait(1);
    stage.nodes[2].outgoing[0] = None;
    stage.nodes[2].is_dead = true;
    stage.wait(4);
    stage.reset(0, 2);
    stage.put(0, "place(j, t0, r-3, 2)");
    stage.wait(1);
    let at = stage.now.minus_ms(1);
    stage.nodes[2].is_dead = false;
    stage.close(1_000);
    let answer = why_not_during(&stage, 0, at..=at, "partition(j, t1)");
    assert!(causes(&answer).iter().any(|it| it == "r-0 Reset reset(r-2)"), "{answer:#?}");
}

#[test]
fn a_node_that_has_logged_nothing_is_no_gap_beside_a_choice() {
    let mut stage = Stage::new(&[]);
    stage.put(0, "task(j, t0)");
    stage.wait(1);
    let answer = stage.why_not(0, "partition(j, t0)");
    assert!(answer.is_clean() && answer.outcome == Some(Outcome::NotChosen), "{answer:#?}");
}

#[test]
fn the_reset_that_shows_a_pause_does_not_depend_on_who_can_be_read() {
    let mut stage = Stage::new(&[(1, 3, 1), (1, 4, 1)]);
    stage.put(1, "originate(10.0.0.0/8)");
    submit(&mut stage, &[Vec::new(), vec![0]], 1);
    stage.wait(1);
    stage.nodes[1].outgoing.fill(None);
    stage.nodes[1].is_dead = true;
    stage.wait(4);
    (3..5).for_each(|peer| stage.reset(peer, 1));
    stage.wait(1);
    let at = stage.now.minus_ms(1);
    stage.nodes[1].is_dead = false;
    stage.close(1_000);
    let whole = why_not_during(&stage, 0, at..=at, "done(j)");
    assert_eq!(causes(&whole), ["r-3 Reset reset(r-1)"]);
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(3)).then_some(reply));
    let partial = why_not_during(&stage, 0, at..=at, "done(j)");
    let is_kept = |id: &String| whole.vertices.iter().any(|it| it.id == *id);
    assert!(!partial.complete && partial.vertices.iter().all(|it| is_kept(&it.id)));
}

#[test]
fn a_choice_at_a_node_that_stood_still_says_so_without_a_reset() {
    for is_paused in [true, false] {
        let mut stage = Stage::new(&[]);
        submit(&mut stage, &[Vec::new(), vec![0]], 1);
        stage.wait(1);
        stage.nodes[1].is_dead = is_paused;
        (0..3).for_each(|_| stage.close(1_000));
        let at = stage.now.minus_ms(1);
        stage.nodes[1].is_dead = false;
        stage.close(1_000);
        let answer = why_not_during(&stage, 0, at..=at, "partition(j, t1)");
        assert!(answer.is_clean(), "{:?}", answer.missing);
        assert_eq!(causes(&answer), ["r-1 Absent finish(j, t0)"]);
        let cause = answer.vertices.iter().find(|it| it.id == answer.root_causes[0]).unwrap();
        assert_eq!(cause.note.as_deref(), is_paused.then_some("r-1 was paused or down"));
    }
}

#[test]
fn a_cut_link_that_the_output_would_not_take_is_no_cause() {
    let (stage, at) = with_a_silent_parent(false);
    let answer = why_not_during(&stage, 0, at..=at, "partition(j, t1)");
    assert!(answer.is_clean() && answer.outcome == Some(Outcome::NotChosen));
    assert_eq!(causes(&answer), ["r-1 Absent finish(j, t0)"]);
}

#[test]
fn a_link_that_stays_closed_for_want_of_messages_is_no_cause() {
    let rules =
        "input up(peer: node). input open(k: text). input greet(k: text). choice ok(k: text).
        message hello(peer: node, k: text). message fine(peer: node, k: text).
        allow check: ok(K) :- open(K).
        rule wave: hello(P, K) :- up(P), greet(K).
        rule tell: fine(P, K) :- up(P), ok(K).";
    let mut stage = Stage::of(2, rules, &[]);
    ["up(r-0)", "open(x)", "greet(x)"].into_iter().for_each(|it| _ = stage.put(1, it));
    stage.wait(1);
    stage.retract(1, "greet(x)");
    stage.flush(1);
    stage.nodes[1].outgoing[0] = None;
    stage.wait(4);
    stage.reset(0, 1);
    stage.wait(1);
    let answer = stage.why_not(0, "fine(r-1, x)");
    assert!(answer.is_clean() && answer.outcome == Some(Outcome::NotChosen), "{answer:#?}");
    assert_eq!(causes(&answer), ["r-1 Absent ok(x)"]);
}

/// `r-2` waits for the output of a task that hangs, and for a moment claims to have it.
#[test]
fn a_task_that_hangs_behind_a_liar_is_a_lead() {
    let mut stage = Stage::new(&[]);
    submit(&mut stage, &[Vec::new(), vec![0]], 1);
    stage.wait(1);
    let (assigned, ready) = (stage.held(2, "assigned(j, t1)"), "ready(j, t1, 1)");
    stage.forge(2, stage.derived(2, "gather", ready, assigned, &[assigned]));
    stage.forge(2, stage.derived(2, "gather", ready, assigned, &[]));
    let from = stage.now.minus_ms(1);
    stage.wait(1);
    let answer = why_not_since(&stage, from, "partition(j, t1)");
    assert!(answer.names_a_liar() && answer.outcome != Some(Outcome::NeverSent));
    let leads = answer.vertices.iter().filter(|it| answer.leads.iter().flatten().contains(&it.id));
    assert_eq!(leads.map(|it| (&*it.node, &*it.tuple)).collect_vec(), [("r-1", "finish(j, t0)")]);
}

#[test]
fn what_holds_up_the_end_of_a_chain_takes_work_in_proportion_to_its_length() {
    let [short, long] = [20_usize, 80].map(|length| {
        let mut stage = Stage::of(4, STANDARD, &[]);
        let tasks = (0..length).map(|task| Vec::from_iter(task.checked_sub(1))).collect_vec();
        submit(&mut stage, &tasks, 1);
        work(&mut stage, None);
        stage.wait(1);
        let pattern = stage.pattern(&format!("partition(j, t{})", length - 1));
        let question = stage.question(Subject::WhyStill { node: id(0), pattern });
        let (walk, verdict) = stage.finish(stage.start(question));
        assert!(verdict.answer.is_clean());
        assert!(causes(&verdict.answer).iter().any(|it| it.contains("finish(j, t0,")));
        walk.work()
    });
    assert!(long < 8 * short, "{short} for 20 tasks, and {long} for 80");
}

#[test]
fn each_change_of_the_window_that_allowed_a_task_is_a_cause() {
    let (mut stage, blocks) = (Stage::new(&[]), ["evict(j, t0)", "disk_failed()"]);
    blocks.iter().for_each(|it| _ = stage.put(1, it));
    submit(&mut stage, &[Vec::new()], 1);
    stage.wait(7);
    let from = stage.now;
    let [earlier, last] = blocks.map(|block| {
        stage.wait(7);
        format!("r-1@{}", stage.retract(1, block))
    });
    work(&mut stage, None);
    let mut question =
        stage.question(Subject::Burst { node: id(1), pattern: stage.pattern("finish(j, t0)") });
    question.scope.from = from;
    let answer = stage.walk(question).1.answer;
    assert!(answer.is_clean() && answer.root_causes.contains(&last), "{answer:#?}");
    assert!(answer.root_causes.contains(&earlier), "the earlier change is not named");
}
