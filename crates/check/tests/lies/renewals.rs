//! Leases and quotas: a renewal is no change, and what a step cites is not thereby needed.

use inquest_check::answer::WaitKind::{self, Choice, Held};
use inquest_check::{Answer, Subject};
use inquest_find::{CountRequest, Counted, count};
use inquest_roster::Time;
use itertools::Itertools;

use crate::bursts::causes;
use crate::stage::{Stage, id};
use crate::waits::{late, placed};

const LEASES: &str = "
    input store(peer: node). input beat(-> tick: int). input clock(-> tick: int).
    input member(peer: node -> rank: int). input job(name: text). input ban(name: text).
    message renew(peer: node -> tick: int).
    derived live(peer: node). derived leader(-> peer: node, rank: int) prefer max rank.
    derived placed(name: text -> peer: node).
    rule send: renew(Store, Tick) :- store(Store), beat(Tick).
    rule alive: live(Peer) :- member(Peer, _), renew(Peer, Tick), clock(Now), Now <= Tick + 3.
    rule lead: leader(Peer, Rank) :- live(Peer), member(Peer, Rank).
    rule place: placed(Job, Peer) :- job(Job), leader(Peer, _), not ban(Job).";

const POOLS: &str = "
    input pool(pool: text -> slots: int). input taken(pool: text, by: int -> slots: int).
    input queued(task: text -> pool: text). input spans(task: text -> one: text, other: text).
    choice run(pool: text, task: text).
    derived free(pool: text -> slots: int). derived open(pool: text).
    derived admitted(task: text). derived let_in(pool: text, task: text). derived fits(task: text).
    derived running(task: text).
    rule room: free(Pool, All - Used - Runs) :-
        pool(Pool, All), Used = sum N of taken(Pool, _, N), Runs = count run(Pool, _).
    rule opening: open(Pool) :- free(Pool, Free), Free > 0.
    rule admit: admitted(Task) :- queued(Task, Pool), free(Pool, Free), Free > 0.
    rule enter: let_in(Pool, Task) :- queued(Task, Pool), open(Pool).
    rule fit: fits(Task) :- spans(Task, One, Other), open(One), free(Other, Free), Free > 0.
    allow start: run(Pool, Task) :- queued(Task, Pool), free(Pool, Free), Free > 0.
    rule go: running(Task) :- run(_, Task).";

/// Each step is a tuple to put at `r-0`, one to drop after a `-`, or seconds to wait.
fn play(stage: &mut Stage, steps: &[&str]) {
    for step in steps {
        match (step.parse(), step.strip_prefix('-')) {
            (Ok(seconds), _) => stage.wait(seconds),
            (_, Some(tuple)) => _ = stage.retract(0, tuple),
            _ => _ = stage.put(0, step),
        }
    }
}

fn pools(steps: &[&str]) -> Stage {
    let mut stage = Stage::of(2, POOLS, &[]);
    play(&mut stage, steps);
    stage.wait(1);
    stage
}

fn leases() -> Stage {
    let mut stage = Stage::of(3, LEASES, &[]);
    play(&mut stage, &["member(r-1, 9)", "member(r-2, 5)"]);
    (1..3).for_each(|node| _ = stage.put(node, "store(r-0)"));
    stage
}

fn beat(stage: &mut Stage, nodes: &[usize], ticks: std::ops::Range<u32>) {
    for tick in ticks {
        nodes.iter().for_each(|&node| _ = stage.put(node, &format!("beat({tick})")));
        stage.settle();
        play(stage, &[&format!("clock({tick})"), "1"]);
    }
}

fn ask_from(stage: &Stage, subject: Subject, from: Option<Time>) -> Answer {
    let mut question = stage.question(subject);
    question.scope.from = from.unwrap_or(question.scope.from);
    let answer = stage.walk(question).1.answer;
    assert!(answer.is_clean() && answer.limits.is_empty() && !answer.more_waits, "{answer:#?}");
    answer
}

fn effects(stage: &Stage, node: usize, input: &str) -> Answer {
    ask_from(stage, Subject::Effects { node: id(node), pattern: Some(stage.pattern(input)) }, None)
}

fn live(answer: &Answer) -> Vec<&str> {
    let changes = answer.vertices.iter().filter(|it| it.live == Some(true) && !it.is_renewal());
    changes.map(|it| &*it.tuple).collect()
}

/// In order of time, and the same at an instant as over all of history.
fn waits(stage: &Stage, tuple: &str) -> Vec<(WaitKind, u64)> {
    let [instant, window] = [None, Some(stage.now.minus_ms(200_000))].map(|from| {
        let subject = Subject::WhyLate { node: id(0), pattern: stage.pattern(tuple) };
        let waits = ask_from(stage, subject, from).waits.unwrap().into_iter();
        let long = waits.filter(|it| it.ms >= 500).sorted_by_key(|it| it.from.clone());
        long.map(|it| (it.kind, (it.ms + 500) / 1_000)).collect_vec()
    });
    assert_eq!(instant, window, "{tuple}");
    instant
}

#[test]
fn a_heartbeat_is_no_cause_of_an_earlier_change() {
    let mut stage = leases();
    beat(&mut stage, &[1, 2], 0..8);
    let start = stage.now;
    beat(&mut stage, &[2], 8..40);
    for from in [None, Some(start)] {
        let subject = Subject::Burst { node: id(0), pattern: stage.pattern("leader()") };
        let answer = ask_from(&stage, subject, from);
        let time = |id: &String| &answer.vertices.iter().find(|it| it.id == *id).unwrap().time;
        let changed = time(answer.root.as_ref().unwrap());
        assert_eq!(causes(&answer).iter().map(|it| it.2).collect_vec(), ["beat(7)", "clock(11)"]);
        assert!(answer.root_causes.iter().all(|it| time(it) <= changed), "{:?}", causes(&answer));
    }
}

#[test]
fn a_tick_at_which_a_lease_would_have_ended_without_its_heartbeats_is_no_cause() {
    let mut stage = leases();
    beat(&mut stage, &[1, 2], 0..3);
    let start = stage.now;
    beat(&mut stage, &[1, 2], 3..8);
    beat(&mut stage, &[2], 8..20);
    for from in [None, Some(start)] {
        let subject = Subject::Burst { node: id(0), pattern: stage.pattern("leader()") };
        let answer = ask_from(&stage, subject, from);
        let tick = answer.vertices.iter().find(|it| it.tuple == "clock(11)").unwrap();
        let ends = answer.vertices.iter().filter_map(|it| Some((&*it.tuple, it.ran_out.as_ref()?)));
        assert_eq!(ends.collect_vec(), [("beat(7)", &tick.time)]);
        assert_eq!(causes(&answer).iter().map(|it| it.2).collect_vec(), ["beat(7)", "clock(11)"]);
    }
}

#[test]
fn the_cause_in_a_window_is_the_first_of_many_values_that_would_do() {
    let mut stage = pools(&["pool(p, 1)", "taken(p, 1, 1)", "7"]);
    let start = stage.now;
    (2..30).for_each(|slots| play(&mut stage, &[&format!("pool(p, {slots})"), "1"]));
    play(&mut stage, &["queued(a, p)", "1"]);
    let subject = Subject::Burst { node: id(0), pattern: stage.pattern("admitted(a)") };
    let answer = ask_from(&stage, subject, Some(start));
    assert_eq!(causes(&answer).iter().map(|it| it.2).collect_vec(), ["queued(a, p)", "pool(p, 2)"]);
}

#[test]
fn an_effect_outlives_its_renewals_and_leads_on_through_them() {
    let mut stage = leases();
    stage.retract(1, "store(r-0)");
    beat(&mut stage, &[1, 2], 0..8);
    stage.put(1, "store(r-0)");
    beat(&mut stage, &[1, 2], 8..20);
    play(&mut stage, &["job(j)"]);
    beat(&mut stage, &[1, 2], 20..23);
    let answer = effects(&stage, 1, "store(r-0)");
    for tuple in ["live(r-1)", "leader(r-1, 9)", "placed(j, r-1)"] {
        assert!(live(&answer).contains(&tuple), "{tuple} is not among {:?}", live(&answer));
    }
}

#[test]
fn an_idle_tick_has_no_effects() {
    let mut stage = leases();
    beat(&mut stage, &[1], 0..1);
    play(&mut stage, &["7", "clock(1)", "1", "job(j)", "1"]);
    assert_eq!(live(&effects(&stage, 0, "clock()")), ["clock(1)"]);
}

#[test]
fn a_key_that_is_only_renewed_has_no_changes() {
    let mut stage = leases();
    beat(&mut stage, &[1, 2], 0..2);
    let from = stage.now;
    beat(&mut stage, &[1], 2..8);
    beat(&mut stage, &[1, 2], 8..12);
    let keys = Counted { patterns: vec![stage.pattern("live(_)")], resets: false };
    let request = CountRequest { head: stage.head(0), keys, from, to: stage.now.minus_ms(1) };
    let counts = count(&stage.cluster, &stage.nodes[0].pages, &request).unwrap();
    assert_eq!((counts.changes, counts.keys), (2, 1));
    assert_eq!(counts.busiest[0].key[..], *stage.tuple("live(r-2)").key());
}

#[test]
fn a_start_that_was_allowed_anyway_is_no_effect_of_another() {
    let stage =
        pools(&["pool(p, 9)", "queued(a, p)", "queued(b, p)", "7", "run(p, a)", "7", "run(p, b)"]);
    let answer = effects(&stage, 0, "run(p, a)");
    assert_eq!(
        live(&answer).into_iter().sorted().collect_vec(),
        ["free(p, 7)", "run(p, a)", "running(a)"]
    );
}

#[test]
fn a_start_is_an_effect_of_the_room_that_it_needed() {
    for (slots, is_effect) in [("pool(p, 1)", true), ("pool(p, 3)", false)] {
        let stage = pools(&[
            slots,
            "taken(p, 1, 1)",
            "7",
            "-taken(p, 1, 1)",
            "7",
            "queued(a, p)",
            "run(p, a)",
        ]);
        let answer = effects(&stage, 0, "taken(p, 1)");
        let changes = answer.vertices.iter().filter(|it| !it.is_renewal());
        let changes = changes.map(|it| &*it.tuple).collect_vec();
        assert_eq!(["admitted(a)", "running(a)"].map(|it| changes.contains(&it)), [is_effect; 2]);
        if !is_effect {
            // The room that the start leaves would have been one less. That only renews what reads it.
            assert_eq!(changes, ["taken(p, 1, 1)", "free(p, 3)", "free(p, 2)"]);
            assert!(answer.vertices.iter().all(|it| it.tuple != "running(a)"));
        }
    }
}

#[test]
fn a_task_does_not_end_because_another_filled_its_pool() {
    let stage = pools(&[
        "pool(p, 2)",
        "queued(a, p)",
        "queued(b, p)",
        "run(p, a)",
        "7",
        "run(p, b)",
        "7",
        "-run(p, a)",
    ]);
    assert_eq!(
        causes(&late(&stage, 0, "running(a)")).iter().map(|it| it.2).collect_vec(),
        ["run(p, a)"]
    );
}

#[test]
fn a_member_of_no_size_has_no_effects_in_a_large_group() {
    let mut stage = pools(&["pool(p, 999)"]);
    (0..200).for_each(|by| _ = stage.put(0, &format!("taken(p, {by}, 1)")));
    play(&mut stage, &["1", "taken(p, 900, 0)", "1", "taken(p, 901, 5)", "1"]);
    assert_eq!(live(&effects(&stage, 0, "taken(p, 900)")), ["taken(p, 900, 0)"]);
    assert!(live(&effects(&stage, 0, "taken(p, 199)")).contains(&"free(p, 794)"));
}

#[test]
fn a_full_pool_holds_a_task_up_from_when_that_was_queued() {
    let mut stage =
        pools(&["pool(p, 1)", "taken(p, 1, 1)", "7", "queued(a, p)", "8", "-taken(p, 1, 1)"]);
    assert_eq!(waits(&stage, "admitted(a)"), [(Held, 8)]);
    assert_eq!(waits(&stage, "let_in(p, a)"), [(Held, 8)]);
    play(&mut stage, &["1", "run(p, a)", "1"]);
    assert_eq!(waits(&stage, "running(a)"), [(Held, 8), (Choice, 2)]);
}

#[test]
fn the_waits_for_two_pools_add_up() {
    let full =
        ["pool(p, 1)", "pool(q, 1)", "taken(p, 1, 1)", "taken(q, 1, 1)", "7", "spans(a, p, q)"];
    for [first, last] in
        [["-taken(p, 1, 1)", "-taken(q, 1, 1)"], ["-taken(q, 1, 1)", "-taken(p, 1, 1)"]]
    {
        let stage = pools(&[&full[..], &["3", first, "4", last]].concat());
        assert_eq!(waits(&stage, "fits(a)"), [(Held, 3), (Held, 4)], "{first}");
    }
}

#[test]
fn a_task_waits_through_the_turns_of_others() {
    let stage = pools(&[
        "pool(p, 1)",
        "queued(b, p)",
        "taken(p, 1, 1)",
        "7",
        "queued(a, p)",
        "2",
        "-taken(p, 1, 1)",
        "run(p, b)",
        "3",
        "-run(p, b)",
        "run(p, a)",
    ]);
    assert_eq!(waits(&stage, "running(a)"), [(Held, 2), (Held, 3)]);
}

#[test]
fn renewals_and_new_values_that_would_do_shorten_no_hold() {
    let mut stage = leases();
    beat(&mut stage, &[1], 0..5);
    play(&mut stage, &["ban(j)", "job(j)"]);
    beat(&mut stage, &[1], 5..14);
    (10..80).for_each(|rank| _ = stage.put(0, &format!("member(r-1, {rank})")));
    play(&mut stage, &["1", "-ban(j)", "1"]);
    assert_eq!(waits(&stage, "placed(j)"), [(Held, 10)]);
}

#[test]
fn a_retry_on_the_same_worker_keeps_the_time_before_it() {
    let mut stage = placed();
    play(&mut stage, &["task(j, b)", "needs(j, b, a)", "place(j, b, r-3, 1)", "2"]);
    stage.put(2, "finish(j, a, 1)");
    stage.wait(3);
    stage.put(3, "evict(j, b)");
    play(&mut stage, &["1", "place(j, b, r-3, 2)"]);
    let assignment = stage.tell(0, 3);
    stage.accept(3, &assignment);
    // The task's inputs are renewed after this.
    stage.retract(3, "evict(j, b)");
    stage.wait(4);
    stage.put(3, "finish(j, b, 2)");
    stage.wait(1);
    let answer = late(&stage, 0, "done(j)");
    assert_eq!(answer.waits.iter().flatten().map(|it| it.ms).sum::<u64>() / 1_000, 10);
    assert!(causes(&answer).iter().any(|it| it.2 == "place(j, b, r-3, 2)"), "{answer:#?}");
}
