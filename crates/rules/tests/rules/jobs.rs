use inquest_roster::NodeId;
use inquest_rules::{Cause, MAX_SUPPORT, Obstacle, Refused, STANDARD};

use crate::network::Network;

/// Coordinator r-0 places `a.1` on r-1, `b-2` on r-2, and `c`, which reads both, on `last`.
fn submitted(last: usize) -> Network {
    let mut network = Network::new(STANDARD, 4);
    for tuple in [
        "task(j, a.1)",
        "task(j, b-2)",
        "task(j, c)",
        "needs(j, c, a.1)",
        "needs(j, c, b-2)",
        "job(j)",
    ] {
        network.put(0, tuple);
    }
    for (task, worker) in [("a.1", 1), ("b-2", 2), ("c", last)] {
        network.put(0, &format!("place(j, {task}, r-{worker}, 1)"));
    }
    network.settle();
    network
}

pub fn finished(last: usize) -> Network {
    let mut network = submitted(last);
    for (task, worker) in [("a.1", 1), ("b-2", 2), ("c", last)] {
        assert_eq!(network.get(0, "done"), [""; 0]);
        network.put(worker, &format!("finish(j, {task}, 1)"));
        network.settle();
    }
    network
}

#[test]
fn a_job_finishes_wherever_its_tasks_are_placed() {
    for last in 0..4 {
        let network = finished(last);
        assert_eq!(network.get(0, "done"), ["done(j)"]);
        assert_eq!(network.get(0, "hosted").len(), 3);
        assert_eq!(network.get(0, "partition(j, \"c\")"), [format!("partition(j, c, r-{last})")]);
        assert_eq!(network.root_cause(last, "ready(j, c)"), "r-2 put finish(j, b-2, 1)");
    }
}

#[test]
fn a_task_cannot_finish_before_its_inputs() {
    let mut network = submitted(3);
    network.put(1, "finish(j, a.1, 1)");
    network.settle();
    assert!(matches!(network.write(3, "finish(j, c, 1)", true), Err(Refused::Unmet { .. })));
    assert_eq!(
        network.why_not(0, "done(j)"),
        ["missing partition(j, c)", "missing partition(j, b-2)"]
    );
    assert_eq!(network.why_not(3, "finish(j, c)"), ["missing ready(j, c)"]);
    assert_eq!(network.why_not(3, "ready(j, c)"), ["missing fetched(j, c, b-2)"]);
    assert_eq!(network.why_not(2, "finish(j, b-2)"), [""; 0]);
}

#[test]
fn a_lost_partition_leads_to_its_cause_and_can_be_made_again() {
    let mut network = finished(3);
    network.put(1, "evict(j, a.1)");
    network.settle();
    assert_eq!(network.root_cause(0, "done(j)"), "r-1 put evict(j, a.1)");
    assert_eq!(network.get(0, "partition").len(), 2, "an output outlives its inputs");

    network.put(2, "disk_failed()");
    network.settle();
    assert_eq!(network.root_cause(0, "partition(j, b-2)"), "r-2 put disk_failed()");

    let reset = network.nodes[0].marker();
    network.nodes[0].step(|engine, at, out| engine.reset(at, NodeId(3), reset, out));
    assert_eq!(network.root_cause(0, "partition(j, c)"), "r-0 reset stored(r-3, j, c)");
    assert_eq!(network.get(0, "hosted"), [""; 0]);

    network.drop(1, "finish(j, a.1)");
    network.drop(1, "evict(j, a.1)");
    for task in ["a.1", "b-2", "c"] {
        network.put(0, &format!("place(j, {task}, r-1, 2)"));
        network.settle();
        network.put(1, &format!("finish(j, {task}, 2)"));
    }
    network.settle();
    assert_eq!(network.get(0, "done"), ["done(j)"]);
}

#[test]
fn a_forgotten_job_leaves_nothing_behind() {
    let mut network = finished(3);
    for key in ["job(j)", "needs(j, c, a.1)", "needs(j, c, b-2)"] {
        network.drop(0, key);
    }
    for (task, worker) in [("a.1", 1), ("b-2", 2), ("c", 3)] {
        network.drop(0, &format!("place(j, {task})"));
        network.drop(0, &format!("task(j, {task})"));
        network.drop(worker, &format!("finish(j, {task})"));
    }
    network.settle();
    assert!(network.nodes.iter().all(|node| node.engine.live_keys() == 0));
}

/// This would run for minutes if each partition made the engine read the whole job.
#[test]
fn done_cites_each_of_50_000_partitions_once() {
    const TASKS: usize = 50_000;
    let mut network = Network::new(STANDARD, 2);
    (0..TASKS).for_each(|task| network.put(0, &format!("task(j, t{task})")));
    network.put(0, "job(j)");
    (0..TASKS).for_each(|task| network.put(0, &format!("place(j, t{task}, r-1, 1)")));
    network.settle();
    (0..TASKS).for_each(|task| network.put(1, &format!("finish(j, t{task}, 1)")));
    network.settle();

    let Cause::Rule { support, replaces: None, .. } = network.last(0, "done(j)").cause.clone()
    else {
        panic!("done appears once");
    };
    assert_eq!(support.len(), 1 + 2 * TASKS);
    let done = network.pattern("done(j)");
    let Ok(candidates) = network.program.evaluate(NodeId(0), &done, &mut network.nodes[0].engine);
    assert_eq!(candidates[0].support, support);
}

#[test]
fn a_rule_that_would_cite_too_much_names_the_limit() {
    let program = "input part(index: int). input start(). derived whole().
        rule gather: whole() :- start(), every part(Index) has part(Index).";
    let mut network = Network::new(program, 1);
    (0..MAX_SUPPORT / 2).for_each(|index| network.put(0, &format!("part({index})")));
    network.put(0, "start()");

    let whole = network.pattern("whole()");
    let Ok(obstacles) = network.program.obstacles(NodeId(0), &whole, &mut network.nodes[0].engine);
    let [Obstacle::TooWide { text, .. }] = &obstacles[..] else { panic!("{obstacles:?}") };
    assert!(text.contains("limit of 262144 causes"), "{text}");
}
