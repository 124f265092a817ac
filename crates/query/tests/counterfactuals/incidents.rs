//! Everyday outages whose steps are too far apart for one burst.

use inquest_check::Answer;
use inquest_check::answer::{Gap, Kind};
use itertools::Itertools;

use crate::deadlines::answer;
use crate::verbs::screen;

const BALANCER: &str = "input balancer(peer: node).
input weight(-> weight: int).
input failing().
input backend(peer: node).
input drained(peer: node).
message health(peer: node -> weight: int).
derived primary(-> peer: node, weight: int) prefer max weight.
derived serving().
rule report: health(Lb, W) :- balancer(Lb), weight(W), not failing().
rule select: primary(P, W) :- backend(P), health(P, W), not drained(P).
rule serve: serving() :- backend(P), health(P, _), not drained(P).
nodes 3
put r-0 backend(r-1)
put r-0 backend(r-2)
put r-1 balancer(r-0)
put r-2 balancer(r-0)
";

const LOCK: &str = "input wants(who: text -> ticket: int).
input watcher(peer: node).
derived holder(-> who: text, ticket: int) prefer min ticket.
message owner(peer: node -> who: text).
rule queue: holder(Who, Ticket) :- wants(Who, Ticket).
rule tell: owner(Peer, Who) :- watcher(Peer), holder(Who, _).
nodes 2
put r-0 watcher(r-1)
put r-0 wants(a, 1)
put r-0 wants(b, 2)
";

const QUEUE: [&str; 3] = ["put r-0 wants(c, 3)", "drop r-0 wants(a)", "drop r-0 wants(b)"];

const REPLICAS: &str = "input disk(name: text -> free: int).
choice replica(disk: text).
derived sound(disk: text).
allow place: replica(Disk) :- disk(Disk, Free), Free >= 10.
rule check: sound(Disk) :- replica(Disk), disk(Disk, _).
nodes 1
put r-0 disk(c, 5)
";

/// Each step comes 6 s after the one before.
fn ask(start: &str, steps: &[&str], question: &str) -> Answer {
    let steps = steps.iter().map(|step| format!("wait 6000\n{step}\n")).join("");
    answer(&format!("{start}{steps}"), question)
}

/// The changes of derived keys, all of which must be tested.
fn effects(start: &str, steps: &[&str], asked: &str) -> Vec<String> {
    let answer = ask(start, steps, &format!("effects {asked}"));
    assert!(answer.limits.is_empty() && !answer.vertices.iter().any(|it| it.is_untested()));
    let changes = answer.vertices.iter().filter_map(|it| match it.kind {
        Kind::Disappear => Some(format!("no {}", it.tuple)),
        Kind::Appear | Kind::Replace if it.before.as_ref() != Some(&it.tuple) => {
            Some(it.tuple.clone())
        }
        _ => None,
    });
    changes.sorted().collect()
}

fn seconds_waited(start: &str, steps: &[&str], asked: &str) -> u64 {
    let answer = ask(start, steps, &format!("why-late {asked}"));
    answer.waits.iter().flatten().map(|it| it.ms).sum::<u64>() / 1_000
}

#[test]
fn the_end_of_a_block_has_effects_once_the_rest_is_there() {
    let steps = ["put r-0 drained(r-1)", "drop r-0 drained(r-1)", "put r-1 weight(30)"];
    assert_eq!(effects(BALANCER, &steps, "r-0 drained(r-1)"), ["primary(r-1, 30)", "serving()"]);
}

#[test]
fn the_end_of_a_block_has_no_part_in_what_it_never_blocked() {
    let steps = ["put r-0 drained(r-1)", "drop r-0 drained(r-1)", "put r-2 weight(20)"];
    assert_eq!(effects(BALANCER, &steps, "r-0 drained(r-1)"), [""; 0]);
}

#[test]
fn the_loss_of_a_backup_has_effects_once_the_primary_fails() {
    let both = "put r-1 weight(30)\nput r-2 weight(20)";
    for (loss, asked) in
        [("put r-0 drained(r-2)", "r-0 drained(r-2)"), ("put r-2 failing()", "r-2 failing()")]
    {
        let found = effects(BALANCER, &[both, loss, "put r-1 failing()"], asked);
        assert_eq!(found, ["no primary(r-1, 30)", "no serving()"], "{asked}");
    }
}

#[test]
fn leaving_a_queue_has_effects_on_every_later_turn() {
    assert_eq!(effects(LOCK, &QUEUE, "r-0 wants(a)"), ["holder(b, 2)", "holder(c, 3)"]);
}

#[test]
fn what_follows_from_an_allowed_choice_is_tested() {
    let steps = ["put r-0 disk(c, 60)", "put r-0 replica(c)"];
    assert!(effects(REPLICAS, &steps, "r-0 disk(c)").contains(&"sound(c)".to_owned()));
}

#[test]
fn a_value_that_the_question_names_has_waited_for_its_turn() {
    assert_eq!(seconds_waited(LOCK, &QUEUE, "r-0 holder(c, _)"), 12);
    assert_eq!(seconds_waited(LOCK, &QUEUE, "r-1 owner(r-0, c)"), 12);
    assert_eq!(seconds_waited(LOCK, &QUEUE, "r-0 holder()"), 0);
}

#[test]
fn a_value_that_comes_as_its_rival_goes_has_not_waited() {
    let steps = ["drop r-0 wants(a)", "put r-0 wants(c, 3)\ndrop r-0 wants(b)"];
    assert_eq!(seconds_waited(LOCK, &steps, "r-0 holder(c, _)"), 0);
}

#[test]
fn a_watermark_waits_from_when_its_first_source_got_there() {
    let start = "input source(name: text).
input read(source: text -> offset: int).
derived low(-> offset: int) prefer min offset.
rule lowest: low(N) :- source(S), read(S, N).
nodes 1
put r-0 source(a)
put r-0 source(b)
put r-0 read(a, 1)
put r-0 read(b, 1)
";
    let steps = ["put r-0 read(a, 5)", "put r-0 read(b, 5)"];
    assert_eq!(seconds_waited(start, &steps, "r-0 low(5)"), 6);
}

/// The block leaves no record but its own, since it only keeps a message from being sent.
#[test]
#[should_panic(expected = "the outage is not listed")]
fn known_issue_a_block_that_only_kept_a_backup_away_has_the_later_outage_as_its_effect() {
    let first = "put r-1 weight(30)\nput r-2 failing()";
    let steps = [first, "put r-2 weight(20)", "put r-1 failing()"];
    assert!(!effects(BALANCER, &steps, "r-2 failing()").is_empty(), "the outage is not listed");
}

/// As after a recovery, and the later return of a newer disk.
#[test]
fn the_screen_shows_each_time_that_a_node_has_lost() {
    let mut answer = ask(LOCK, &QUEUE, "history r-0 holder()");
    let reasons = ["it lacked writes from 1 to 2", "it lacked writes from 1 to 3"];
    answer.missing.extend(reasons.map(|reason| {
        let (node, reason) = ("r-0".to_owned(), reason.to_owned());
        Gap { node, under: None, reason, on_trigger_path: true, retry: false }
    }));
    assert!(reasons.iter().all(|it| screen(&answer).contains(it)), "{}", screen(&answer));
}
