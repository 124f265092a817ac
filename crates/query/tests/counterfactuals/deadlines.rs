//! Stories in which something failed to happen, with the causes and waits that an engineer would give.

use inquest_check::Answer;
use inquest_check::answer::Outcome;
use itertools::Itertools;

use crate::case::Case;
use crate::play::Played;
use crate::verbs::screen;

const LEASE: &str = "
input server(peer: node).
input want(lock: text -> until: int).
input client(peer: node -> rank: int).
input clock(-> now: int).
input grace(-> ticks: int).
message renew(peer: node, lock: text -> until: int).
derived live(lock: text, peer: node).
derived holder(lock: text -> peer: node, rank: int) prefer max rank.
derived silent(peer: node).
derived now(-> tick: int).
derived kept(lock: text, peer: node -> until: int).
choice evict(peer: node).
rule ask: renew(Server, Lock, Until) :- server(Server), want(Lock, Until).
rule alive: live(Lock, Peer) :- client(Peer, _), renew(Peer, Lock, Until), clock(Now), Now <= Until.
rule hold: holder(Lock, Peer, Rank) :- live(Lock, Peer), client(Peer, Rank).
rule alarm: silent(Peer) :- renew(Peer, _, Until), clock(Now), grace(Grace), Now > Until + Grace.
rule tell: now(Now) :- clock(Now).
rule keep: kept(Lock, Peer, Until) :- renew(Peer, Lock, Until), now(Now), Now <= Until.
allow fence: evict(Peer) :- renew(Peer, _, Until), clock(Now), Now > Until.
nodes 3
put r-0 client(r-1, 2)
put r-0 client(r-2, 1)
put r-0 grace(1)
put r-1 server(r-0)
put r-2 server(r-0)
";

const SCHEDULE: &str = "
input clock(-> now: int).
input due(job: text, slot: int).
input finished(job: text, slot: int).
input paused(job: text).
input approved(job: text).
input room(-> slots: int).
choice start(job: text, slot: int).
derived active(job: text, slot: int).
derived on_time(job: text, slot: int).
derived open(job: text, slot: int).
choice resume(job: text, slot: int).
rule running: active(Job, Slot) :- start(Job, Slot), not finished(Job, Slot).
rule punctual: on_time(Job, Slot) :- due(Job, Slot), approved(Job), clock(Now), Now <= Slot + 4, not paused(Job), not active(Job, _).
rule opening: open(Job, Slot) :- due(Job, Slot), clock(Now), Now >= Slot, Now <= Slot + 4.
allow relaunch: resume(Job, Slot) :- open(Job, Slot), not active(Job, _).
allow launch: start(Job, Slot) :- due(Job, Slot), approved(Job), room(Room), Room > 0, clock(Now), Now >= Slot, Now <= Slot + 4, not active(Job, _), not paused(Job).
nodes 1
put r-0 due(backup, 2)
put r-0 due(backup, 10)
put r-0 approved(backup)
put r-0 room(1)
";

const WATERMARK: &str = "
input source(peer: node).
input reader(peer: node).
input progress(stream: text -> mark: int).
message latest(peer: node, stream: text -> mark: int).
derived watermark(stream: text -> mark: int) prefer min mark.
input window(stream: text, end: int).
derived fired(stream: text, end: int).
rule fire: fired(Stream, End) :- window(Stream, End), watermark(Stream, Mark), Mark >= End.
rule publish: latest(Reader, Stream, Mark) :- reader(Reader), progress(Stream, Mark).
rule lowest: watermark(Stream, Mark) :- source(Peer), latest(Peer, Stream, Mark).
nodes 4
put r-0 source(r-1)
put r-0 source(r-2)
put r-0 window(sales, 5)
put r-1 reader(r-0)
put r-2 reader(r-0)
put r-3 reader(r-0)
put r-1 progress(sales, 1)
put r-2 progress(sales, 1)
put r-3 progress(sales, 1)
wait 6000
from
";

#[test]
fn a_lease_that_runs_out_is_blamed_on_its_silent_holder() {
    let questions = [
        "why r-0 holder(db)",
        "why r-0 holder(db) --from",
        "why r-0 live(db, r-1)",
        "why r-0 silent(r-1)",
        "why r-0 kept(db, r-1)",
        "why-late r-0 holder(db)",
        "why-late r-0 silent(r-1) --from",
        "why-not r-0 holder(db, r-1, _)",
    ];
    for answer in answers(&leases(8), &questions) {
        let causes = tested_causes(&answer);
        assert!(causes.len() == 2 && causes[1].starts_with("r-0 clock("), "{}", screen(&answer));
        assert_eq!(causes[0], "r-1 want(db, 11)", "{}", screen(&answer));
        assert_ne!(causes[1], "r-0 clock(20)", "{}", screen(&answer));
        assert_keeps_the_time(&answer);
        assert!(screen(&answer).contains("with no renewal"), "{}", screen(&answer));
        assert!(answer.waits.is_none() || waited(&answer, "r-1") >= 3_900, "{}", screen(&answer));
    }
}

#[test]
fn a_choice_that_a_deadline_allowed_leads_on_to_the_silent_holder() {
    let answer = answer(&(leases(8) + "put r-0 evict(r-1)\n"), "why r-0 evict(r-1)");
    assert_eq!(causes(&answer), ["r-0 evict(r-1)", "r-1 want(db, 11)", "r-0 clock(12)"]);
}

#[test]
fn a_lease_that_was_never_renewed_comes_before_the_clock() {
    let answer = answer(&leases(0), "why r-0 live(db, r-1)");
    assert_eq!(causes(&answer)[..2], ["r-1 want(db, 3)", "r-0 clock(4)"]);
}

#[test]
fn a_clock_that_jumps_is_the_cause_itself() {
    let answer = answer(&(leases(20) + "put r-0 clock(500)\n"), "why r-0 live(db, r-1)");
    assert_eq!(causes(&answer), ["r-0 clock(500)"]);
}

#[test]
fn a_usage_that_climbs_past_its_quota_is_no_clock() {
    let rules = "
input usage(tenant: text -> used: int).
input quota(tenant: text -> most: int).
derived writable(tenant: text).
rule fits: writable(Tenant) :- usage(Tenant, Used), quota(Tenant, Most), Used <= Most.
nodes 1
";
    let steps = [("quota", 6..=8), ("usage", 1..=9)].into_iter();
    let mut steps = steps.flat_map(|(table, all)| {
        all.map(move |it| format!("put r-0 {table}(a, {it})\nwait 2000\n"))
    });
    let answer = answer(&format!("{rules}{}", steps.join("")), "why r-0 writable(a)");
    assert_eq!(causes(&answer), ["r-0 usage(a, 9)"]);
}

#[test]
fn a_run_that_missed_its_slot_is_blamed_on_what_was_in_its_way_then() {
    for (before, after, cause) in [
        ("put r-0 start(backup, 2)", "put r-0 finished(backup, 2)", "r-0 start(backup, 2)"),
        ("put r-0 start(backup, 2)", "", "r-0 start(backup, 2)"),
        ("put r-0 paused(backup)", "drop r-0 paused(backup)", "r-0 paused(backup)"),
        ("put r-0 room(0)", "put r-0 room(1)", "r-0 room(0)"),
        ("drop r-0 approved(backup)", "put r-0 approved(backup)", "r-0 approved(backup)"),
    ] {
        let questions = ["why-not r-0 start(backup, 10) --from", "why-not r-0 start(backup, 10)"];
        for answer in answers(&schedule(before, after), &questions) {
            assert_eq!(tested_causes(&answer), [cause, "r-0 clock(15)"], "{}", screen(&answer));
            assert_keeps_the_time(&answer);
            assert_eq!(answer.outcome, Some(Outcome::Filtered));
        }
    }
}

#[test]
fn a_run_that_nothing_kept_from_its_slot_was_not_chosen() {
    let answer = answer(&schedule("", ""), "why-not r-0 start(backup, 10) --from");
    assert_eq!(tested_causes(&answer), ["r-0 start(backup, 10)", "r-0 clock(15)"]);
    assert_eq!(answer.outcome, Some(Outcome::NotChosen));
}

#[test]
fn so_is_a_derived_tuple_and_a_choice_whose_deadline_is_in_another_table() {
    let story = schedule("put r-0 start(backup, 2)", "put r-0 finished(backup, 2)");
    let questions = ["why-not r-0 on_time(backup, 10) --from", "why-not r-0 resume(backup, 10)"];
    for answer in answers(&story, &questions) {
        let expected = ["r-0 start(backup, 2)", "r-0 clock(15)"];
        assert_eq!(tested_causes(&answer), expected, "{}", screen(&answer));
        assert!(!screen(&answer).contains("CURE"), "{}", screen(&answer));
    }
}

#[test]
fn a_run_that_never_ran_is_named_beside_the_setting_that_asks_for_it() {
    let story = r#"
input task(run: int, name: text).
input past(name: text).
input result(run: int, name: text -> code: int).
derived succeeded(run: int, name: text).
derived earlier(run: int, name: text -> before: int).
derived runnable(run: int, name: text).
choice start(run: int, name: text).
allow launch: start(Run, Name) :- runnable(Run, Name).
rule success: succeeded(Run, Name) :- result(Run, Name, 0).
rule previous: earlier(Run, Name, Run - 1) :- task(Run, Name), past(Name).
rule free: runnable(Run, Name) :- task(Run, Name), not past(Name).
rule chained: runnable(Run, Name) :- earlier(Run, Name, Before), succeeded(Before, Name).
nodes 1
put r-0 past(load)
put r-0 task(2, load)
wait 6000
put r-0 task(3, load)
"#;
    for answer in answers(story, &["why-not r-0 runnable(3, load)", "why-not r-0 start(3, load)"]) {
        let is_named = causes(&answer).iter().any(|it| it.starts_with("r-0 result(2, load"));
        assert!(is_named, "{}", screen(&answer));
    }
}

#[test]
fn an_idle_source_holds_a_watermark_up() {
    for end in [
        "put r-2 progress(sales, 5)",
        "put r-2 progress(sales, 9)",
        "put r-1 progress(sales, 9)\nwait 0\nput r-2 progress(sales, 5)",
        "put r-2 progress(sales, 5)\nwait 1000\nput r-1 progress(sales, 7)\nput r-2 progress(sales, 7)",
    ] {
        let story = format!(
            "{WATERMARK}put r-1 progress(sales, 5)\nwait 5000\nput r-2 progress(sales, 2)\nwait 5000\n{end}\n"
        );
        let questions =
            ["why-late r-0 watermark(sales, 5) --from", "why-late r-0 watermark(sales, 5)"];
        for answer in answers(&story, &questions) {
            assert!((9_900..10_200).contains(&waited(&answer, "r-2")), "{}", screen(&answer));
        }
    }
}

#[test]
fn each_idle_source_has_the_time_for_which_it_was_the_last() {
    let story = format!(
        "{WATERMARK}put r-0 source(r-3)\nput r-1 progress(sales, 5)\nwait 3000\n\
         put r-3 progress(sales, 5)\nwait 7000\nput r-2 progress(sales, 5)\n"
    );
    let answer = answer(&story, "why-late r-0 watermark(sales) --from");
    assert_eq!(["r-3", "r-2"].map(|it| waited(&answer, it) / 1_000), [3, 7], "{}", screen(&answer));
}

#[test]
fn a_source_that_catches_up_was_late_since_the_others_got_as_far_as_was_asked() {
    let marks =
        (2..=12).map(|mark| format!("put r-1 progress(sales, {mark})\nwait 1000\n")).join("");
    let story =
        format!("{WATERMARK}{marks}put r-1 progress(sales, 13)\nput r-2 progress(sales, 13)\n");
    let questions = ["why-late r-0 watermark(sales) --from", "why-late r-0 fired(sales, 5) --from"];
    let seconds =
        answers(&story, &questions).iter().map(|it| waited(it, "r-2") / 1_000).collect_vec();
    assert_eq!(seconds, [11, 8]);
}

#[test]
fn without_a_window_the_wait_for_a_last_input_is_not_denied() {
    let story = "
input request(change: text).
input approval(change: text).
derived deployed(change: text).
rule go: deployed(Change) :- request(Change), approval(Change).
nodes 1
put r-0 request(fix)
wait 9000
put r-0 approval(fix)
";
    let answer = answer(story, "why-late r-0 deployed(fix)");
    assert!(answer.more_waits && !screen(&answer).contains("no time"), "{}", screen(&answer));
}

#[test]
fn an_evicted_task_has_only_the_time_since_its_input_was_ready() {
    let mut story = "\nprogram jobs\nnodes 4\n".to_owned();
    let tasks = [("a", 1), ("b", 1), ("c", 2), ("d", 1)];
    for (task, worker) in tasks {
        story += &format!("put r-0 task(j, {task})\nput r-0 place(j, {task}, r-{worker}, 1)\n");
    }
    for ((parent, _), (task, _)) in tasks.iter().tuple_windows() {
        story += &format!("put r-0 needs(j, {task}, {parent})\n");
    }
    story +=
        "put r-0 job(j)\nwait 2000\nput r-1 finish(j, a, 1)\nwait 2000\nput r-1 finish(j, b, 1)
wait 300\nput r-2 evict(j, c)\nwait 0\nput r-0 place(j, c, r-3, 2)
wait 2000\nput r-3 finish(j, c, 2)\nwait 2000\nput r-1 finish(j, d, 1)\n";
    let answer = answer(&story, "why-late r-0 done(j)");
    assert!((200..500).contains(&waited(&answer, "r-2")), "{}", screen(&answer));
    assert!((5_800..6_400).contains(&waited(&answer, "r-1")), "{}", screen(&answer));
    for cause in ["r-2 evict(j, c)", "r-1 finish(j, a, 1)"] {
        assert!(causes(&answer).contains(&cause.to_owned()), "{}", screen(&answer));
    }
}

/// The clock ticks once a second up to 20, and each client asks for three ticks more. r-1 does so up to `last`.
fn leases(last: u64) -> String {
    let second = |tick| {
        let clients = [1, 2].into_iter().filter(|&node| node == 2 || tick <= last);
        let mut renewals = clients.map(|node| format!("put r-{node} want(db, {})\n", tick + 3));
        let from = if tick == 7 { "from\n" } else { "" };
        format!("{from}put r-0 clock({tick})\n{}wait 1000\n", renewals.join(""))
    };
    LEASE.to_owned() + &(0..=20).map(second).join("")
}

/// Slot 10 ends with tick 14. One thing happens `before` it, and one `after`.
fn schedule(before: &str, after: &str) -> String {
    let second = |tick| {
        let event = [(2, before), (8, "from"), (16, after)].into_iter().find(|it| it.0 == tick);
        format!("put r-0 clock({tick})\n{}\nwait 1000\n", event.map_or("", |it| it.1))
    };
    SCHEDULE.to_owned() + &(1..20).map(second).join("")
}

pub fn answer(story: &str, question: &str) -> Answer {
    answers(story, &[question]).remove(0)
}

pub fn answers(story: &str, questions: &[&str]) -> Vec<Answer> {
    let case = Case::parse(&format!("{story}{}", questions.join("\n")));
    let played = Played::new(&case).expect("the rules allow the story's choices");
    let answers = case.questions.iter().map(|question| played.ask(question));
    answers.inspect(|it| assert!(it.is_clean(), "{}", screen(it))).collect()
}

pub fn causes(answer: &Answer) -> Vec<String> {
    let vertex = |id: &String| answer.vertices.iter().find(|it| it.id == *id).unwrap();
    answer
        .root_causes
        .iter()
        .map(|id| format!("{} {}", vertex(id).node, vertex(id).tuple))
        .collect()
}

#[track_caller]
pub fn tested_causes(answer: &Answer) -> Vec<String> {
    assert!(answer.vertices.iter().all(|it| !it.is_untested()), "{}", screen(answer));
    causes(answer)
}

#[track_caller]
pub fn assert_keeps_the_time(answer: &Answer) {
    let mut edits = answer.cure.iter().chain(answer.other_cures.iter().flatten());
    assert!(edits.all(|it| !it.to_string().contains("clock(")), "{}", screen(answer));
}

fn waited(answer: &Answer, node: &str) -> u64 {
    answer.waits.iter().flatten().filter(|it| it.node == node).map(|it| it.ms).sum()
}
