//! A why-not returns the cure that it ran, and marks no cause of an ordinary incident.

use inquest_check::answer::Outcome;
use inquest_check::{Answer, Subject};
use inquest_rules::STANDARD;
use itertools::Itertools;

use super::jobs::{submit, work};
use super::{ORIGIN, assert_reason, causes, chain, mesh};
use crate::stage::{Conduct, PREFIX, ROUTE, Stage, id};

/// The edits of the cure, once all causes have been found tested.
#[track_caller]
fn cure(answer: &Answer) -> Vec<String> {
    let untested = answer.vertices.iter().filter(|it| it.is_untested()).map(|it| &it.tuple);
    assert_eq!(untested.collect_vec(), [""; 0], "{:?}", causes(answer));
    assert_eq!(answer.limits, [""; 0]);
    answer.cure.iter().map(ToString::to_string).collect()
}

fn gone(stage: &Stage, node: usize, text: &str) -> Answer {
    stage.ask(Subject::WhyStill { node: id(node), pattern: stage.pattern(text) })
}

/// Each write is `NODE TUPLE`, or `NODE -TUPLE` for a drop.
fn played(nodes: usize, rules: &str, writes: &[&str]) -> Stage {
    let mut stage = Stage::of(nodes, rules, &[]);
    for (node, tuple) in writes.iter().filter_map(|it| it.split_once(' ')) {
        match tuple.strip_prefix('-') {
            Some(tuple) => stage.retract(node.parse().unwrap(), tuple),
            None => stage.put(node.parse().unwrap(), tuple),
        };
        stage.wait(1);
    }
    stage
}

/// A line of five that has the prefix from `r-0`, in a small fleet and in a large one.
fn lines() -> [Stage; 2] {
    [5, 20].map(|nodes| {
        let mut stage = Stage::of(nodes, STANDARD, &chain(5));
        stage.put(0, ORIGIN);
        stage.wait(7);
        stage
    })
}

#[test]
fn a_withdrawal_a_filter_and_a_cut_are_undone() {
    for mut stage in lines() {
        let withdrawal = format!("r-0@{}", stage.retract(0, ORIGIN));
        stage.wait(2);
        for asked in [ROUTE, "route(10.1.2.3)"] {
            let answer = stage.why_not(4, asked);
            assert_eq!(cure(&answer), [format!("r-0 puts {ORIGIN}")]);
            assert_eq!(answer.cure[0].cause.as_ref(), Some(&withdrawal));
        }
        stage.put(1, &format!("deny(r-2, {PREFIX})"));
        stage.retract(2, "link(r-3, 1)");
        stage.retract(3, "link(r-2, 1)");
        stage.wait(2);
        let edits = cure(&stage.why_not(4, ROUTE)).into_iter().sorted().join("; ");
        let links = "r-2 puts link(r-3, 1); r-3 puts link(r-2, 1)";
        assert_eq!(edits, format!("r-0 puts {ORIGIN}; r-1 drops deny(r-2, {PREFIX}); {links}"));
    }
}

#[test]
fn a_link_that_was_reset_comes_back_and_a_late_message_arrives() {
    for mut stage in lines() {
        stage.cuts.push((2, 3));
        stage.reset(3, 2);
        stage.wait(2);
        assert_eq!(cure(&stage.why_not(4, ROUTE)), ["r-3 hears from r-2 again"]);

        stage.nodes[1].conduct = Conduct::Paused(stage.now.plus_ms(2_500));
        stage.put(0, "originate(11.0.0.0/8)");
        stage.wait(1);
        let at = stage.now.minus_ms(1);
        stage.wait(4);
        let pattern = stage.pattern("route(11.0.0.0/8)");
        let mut question = stage.question(Subject::WhyNot { node: id(2), pattern });
        (question.scope.from, question.scope.to) = (at, at);
        let answer = stage.walk(question).1.answer;
        assert_eq!(cure(&answer), ["r-1 receives advert(r-0, 11.0.0.0/8, 0, [r-0])"]);
    }
}

#[test]
fn a_lost_selection_a_loop_and_what_holds_a_route_up_are_tested() {
    for nodes in [14, 40] {
        let mut stage = Stage::of(nodes, STANDARD, &mesh(nodes));
        stage.put(0, ORIGIN);
        stage.wait(7);
        let route = |stage: &Stage| {
            let tuple = stage.event(8, stage.held(8, ROUTE)).tuple;
            stage.cluster.latest_program().show(&tuple, stage.cluster.roster())
        };
        let before = route(&stage);
        assert_eq!(cure(&gone(&stage, 8, ROUTE)), [format!("r-0 drops {ORIGIN}")]);
        // Its next hop cannot have the route from it.
        let hop = before.split(", ").nth(1).unwrap().trim_start_matches("r-").parse().unwrap();
        assert!(!cure(&stage.why_not(hop, &format!("advert(r-8, {PREFIX})"))).is_empty());

        stage.put(9, ORIGIN);
        stage.wait(7);
        assert_ne!(route(&stage), before);
        assert_eq!(cure(&stage.why_not(8, &before)), [format!("r-9 drops {ORIGIN}")]);
        assert_eq!(cure(&gone(&stage, 8, ROUTE)).len(), 2);
    }
}

#[test]
fn the_cure_of_a_job_has_the_tasks_that_would_then_finish() {
    for (nodes, length) in [(4, 3), (20, 100_usize)] {
        let mut stage = Stage::of(nodes, STANDARD, &[]);
        let tasks = (0..length).map(|task| Vec::from_iter(task.checked_sub(1))).collect_vec();
        let stuck = length - 2;
        let worker = (1 + stuck) % nodes;
        stage.put(worker, &format!("evict(j, t{stuck})"));
        submit(&mut stage, &tasks, 1);
        work(&mut stage, None);
        let finish = |task| format!("r-{} puts finish(j, t{task}, 1)", (1 + task) % nodes);
        let evict = format!("r-{worker} drops evict(j, t{stuck})");
        assert_eq!(cure(&stage.why_not(0, "done(j)")), [evict, finish(stuck), finish(stuck + 1)]);

        stage.retract(worker, &format!("evict(j, t{stuck})"));
        work(&mut stage, None);
        assert_eq!(cure(&gone(&stage, 0, "done(j)")).len(), 1);
    }
}

#[test]
fn a_long_cure_needs_each_of_its_choices() {
    let mut stage = Stage::new(&[]);
    let mut tasks = (0..40_usize).map(|task| Vec::from_iter(task.checked_sub(1))).collect_vec();
    // The last but one does without this.
    tasks.push(vec![0]);
    submit(&mut stage, &tasks, 1);
    work(&mut stage, Some(0));
    for (asked, count) in [("done(j)", 41), ("partition(j, t39)", 40)] {
        let edits = cure(&stage.why_not(0, asked));
        assert_eq!((edits.len(), &*edits[0]), (count, "r-1 puts finish(j, t0, 1)"));
    }
}

/// Asks about a job while one of its workers stands still. Each task reads the two before it.
fn why_not_done_beside_a_pause(nodes: usize, length: usize, lose_link: bool) -> Answer {
    let mut stage = Stage::of(nodes, STANDARD, &[]);
    let tasks = (0..length).map(|task| Vec::from_iter(task.saturating_sub(2)..task)).collect_vec();
    submit(&mut stage, &tasks, 1);
    stage.wait(1);
    stage.nodes[2].conduct = Conduct::Paused(stage.now.plus_ms(2_500));
    stage.put(1, "finish(j, t0, 1)");
    if lose_link {
        stage.cuts.push((2, 0));
        stage.reset(0, 2);
        stage.put(0, "place(j, t1, r-2, 2)");
    }
    stage.wait(1);
    let at = stage.now.minus_ms(1);
    stage.wait(4);
    let mut question =
        stage.question(Subject::WhyNot { node: id(0), pattern: stage.pattern("done(j)") });
    (question.scope.from, question.scope.to) = (at, at);
    stage.walk(question).1.answer
}

#[test]
fn a_worker_that_stands_still_has_only_to_take_its_messages() {
    for (nodes, length) in [(12, 11), (6, 120)] {
        let answer = why_not_done_beside_a_pause(nodes, length, false);
        let edits = cure(&answer);
        assert_eq!(answer.outcome, Some(Outcome::SentNotReceived));
        assert_eq!((edits.len(), &*edits[0]), (length, "r-2 receives data(r-1, j, t0, t1)"));
    }
}

#[test]
fn the_cure_of_a_job_keeps_its_tasks() {
    let edits = cure(&why_not_done_beside_a_pause(6, 8, true));
    assert!(edits.contains(&"r-0 hears from r-2 again".to_owned()), "{edits:?}");
    assert!(edits.iter().all(|it| !it.contains("drops") && !it.contains("place")), "{edits:?}");
}

/// The "3/4 wedgie" of RFC 4264: `r-2` has its route from `r-3` only if the backup through `r-1` comes last.
#[test]
fn a_cure_that_works_only_in_some_orders_of_messages_is_left_out() {
    let rules = "
    input session(peer: node -> pref: int).
    input originate(prefix: prefix).
    message advert(peer: node, prefix: prefix -> path: path).
    derived route(prefix: prefix -> hop: node, pref: int, path: path) prefer max pref, min len(path).
    rule own: route(Prefix, me, 1000, [me]) :- originate(Prefix).
    rule learn: route(Prefix, Peer, Pref, [me] + Path) :- advert(Peer, Prefix, Path), session(Peer, Pref), me not in Path.
    rule tell: advert(Peer, Prefix, Path) :- route(Prefix, _, _, Path), session(Peer, _), Peer not in Path.";
    for (pref, has_one_state) in [(100, false), (300, true)] {
        let writes = format!(
            "0 session(r-4, 100);0 {ORIGIN};4 session(r-0, 200);4 session(r-3, 100);3 session(r-4, 200);\
             3 session(r-2, 100);2 session(r-3, {pref});2 session(r-1, 200);1 session(r-2, 100);\
             1 session(r-0, 50);0 session(r-1, 100);0 -{ORIGIN}"
        );
        let stage = played(5, rules, &writes.split(';').collect_vec());
        let answer = stage.why_not(2, &format!("route({PREFIX}, r-3)"));
        assert_reason(&answer, Outcome::Withdrawn, &format!("r-0 Retract {ORIGIN}"));
        assert_eq!(answer.cure.len(), usize::from(has_one_state));
        assert_eq!(answer.limits.iter().any(|it| it.contains("order")), !has_one_state);
    }
}

#[test]
fn a_change_that_forbids_a_choice_is_named_whatever_else_would_do() {
    let rules = "
    input host(host: text -> zone: text).
    input cordon(host: text).
    input pod(pod: text).
    choice bind(pod: text -> host: text).
    derived placed(zone: text, pod: text).
    derived load(zone: text -> pods: int).
    derived least(-> pods: int) prefer min pods.
    derived fits(pod: text, host: text).
    derived running(pod: text).
    rule places: placed(Zone, Pod) :- bind(Pod, Host), pod(Pod), host(Host, Zone).
    rule loads: load(Zone, Pods) :- host(_, Zone), Pods = count placed(Zone, _).
    rule lowest: least(Pods) :- load(_, Pods).
    rule filter: fits(Pod, Host) :- pod(Pod), host(Host, Zone), not cordon(Host), load(Zone, Pods), least(Least), Pods <= Least.
    allow binding: bind(Pod, Host) :- fits(Pod, Host).
    rule runs: running(Pod) :- bind(Pod, _).";
    for (zones, copies) in (3..=5).cartesian_product(1..=2) {
        let zones = "abcde".chars().take(zones);
        let mut writes = zones.clone().map(|it| format!("0 host({it}1, {it})")).collect_vec();
        for (copy, it) in (0..copies).cartesian_product(zones) {
            writes.extend([format!("0 pod({it}{copy}w)"), format!("0 bind({it}{copy}w, {it}1)")]);
        }
        writes.push("0 cordon(c1)".to_owned());
        for copy in 0..copies {
            writes.extend([format!("0 -bind(c{copy}w, c1)"), format!("0 -pod(c{copy}w)")]);
        }
        writes.push("0 pod(new)".to_owned());
        let stage = played(1, rules, &writes.iter().map(String::as_str).collect_vec());
        let answer = stage.why_not(0, "running(new)");
        let edits = answer.cure.iter().join("; ");
        assert_eq!(edits, "r-0 drops cordon(c1); r-0 puts bind(new, c1)", "{:?}", causes(&answer));
    }
}

#[test]
fn those_ahead_in_a_queue_come_before_the_askers_own_ticket() {
    let rules = "
    input ticket(who: text -> n: int).
    derived head(-> n: int, who: text) prefer min n.
    derived first(-> n: int) prefer min n.
    derived turn(who: text).
    rule lead: head(N, Who) :- ticket(Who, N).
    rule lowest: first(N) :- ticket(_, N).
    rule serve: turn(Who) :- ticket(Who, N), first(N).";
    let tickets = ["0 ticket(a, 1)", "0 ticket(b, 2)", "0 ticket(c, 3)", "0 ticket(d, 4)"];
    for asked in ["head(_, c)", "turn(c)"] {
        let answer = played(1, rules, &tickets).why_not(0, asked);
        assert_eq!(cure(&answer), ["r-0 drops ticket(a, 1)", "r-0 drops ticket(b, 2)"]);
        assert_eq!((answer.outcome, causes(&answer).len()), (Some(Outcome::LostSelection), 3));
    }
}

#[test]
fn a_task_that_was_never_placed_is_placed_and_finished() {
    let stage = played(3, STANDARD, &["0 task(j, t0)", "0 job(j)"]);
    let edits = cure(&stage.why_not(0, "done(j)"));
    assert!(edits[0].starts_with("r-0 puts place(j, t0") && edits.len() == 2, "{edits:?}");
}

#[test]
fn a_task_waits_for_its_parent_whichever_attempts_they_are_at() {
    let tasks = ["0 task(j, t0)", "0 task(j, t1)", "0 needs(j, t1, t0)"];
    let places = ["0 place(j, t0, r-0, 3)", "0 place(j, t1, r-0, 2)"];
    let answer =
        played(2, STANDARD, &[&tasks[..], &places].concat()).why_not(0, "partition(j, t1)");
    assert_eq!(answer.outcome, Some(Outcome::NotChosen));
    assert_eq!(cure(&answer), ["r-0 puts finish(j, t0, 3)", "r-0 puts finish(j, t1, 2)"]);
}

#[test]
fn each_origin_that_would_take_over_an_address_is_tested() {
    for mut stage in lines() {
        stage.put(4, ORIGIN);
        stage.put(4, "originate(10.1.0.0/16)");
        stage.put(0, "originate(10.1.0.0/16)");
        stage.wait(2);
        let answer = gone(&stage, 4, "route(10.1.2.3)");
        assert!(cure(&answer).len() > 2);
        let origins = causes(&answer).into_iter().filter(|it| it.contains("originate"));
        assert_eq!(origins.count(), 4, "{:?}", causes(&answer));
    }
}

const FITS: &str = "
    input need(item: text -> size: int).
    input host(name: text -> size: int).
    input on(name: text).
    derived fits(item: text).
    rule fit: fits(Item) :- need(Item, Least), host(Name, Size), on(Name), Size >= Least.";

#[test]
fn a_removal_is_not_blamed_where_every_candidate_was_too_small() {
    let hosts = ["0 host(h1, 4)", "0 on(h1)", "0 need(a, 8)"];
    for removal in ["0 -host(h1, 4)", "0 -on(h1)"] {
        let answer = played(1, FITS, &[&hosts[..], &[removal]].concat()).why_not(0, "fits(a)");
        assert_eq!(answer.outcome, Some(Outcome::Filtered), "{removal}");
        assert!(!causes(&answer)[0].contains("Retract"), "{:?}", causes(&answer));
        assert!(!cure(&answer).is_empty());
    }
    let large = ["0 host(h1, 9)", "0 on(h1)", "0 -host(h1, 9)", "0 need(a, 8)"];
    let answer = played(1, FITS, &large).why_not(0, "fits(a)");
    assert_reason(&answer, Outcome::Withdrawn, "r-0 Retract host(h1, 9)");
}

#[test]
fn a_cycle_across_nodes_is_not_blamed_on_a_node_outside_it() {
    let rules = "
        input run(name: text).
        input after(name: text -> other: text).
        input peer(peer: node).
        message status(peer: node, name: text).
        derived up(name: text).
        rule start: up(Name) :- run(Name), after(Name, Other), status(_, Other).
        rule tell: status(Peer, Name) :- up(Name), peer(Peer).";
    let writes =
        ["0 peer(r-1)", "1 peer(r-0)", "0 run(a)", "1 run(b)", "0 after(a, b)", "1 after(b, a)"];
    let answer = played(3, rules, &writes).why_not(0, "up(a)");
    assert_eq!(answer.outcome, Some(Outcome::Filtered));
    let found = causes(&answer).into_iter().sorted().collect_vec();
    assert_eq!(found, ["r-0 Input after(a, b)", "r-1 Input after(b, a)"]);
}

#[test]
fn a_deadlock_of_choices_comes_before_a_copy_that_nobody_runs() {
    let rules = "
        input run(name: text).
        input needs(name: text, other: text).
        input peer(peer: node).
        message status(peer: node, name: text).
        derived there(name: text).
        choice up(name: text).
        allow start: up(Name) :- run(Name), every needs(Name, Other) has there(Other).
        rule remote: there(Name) :- status(_, Name).
        rule local: there(Name) :- up(Name).
        rule tell: status(Peer, Name) :- up(Name), peer(Peer).";
    let writes =
        ["0 peer(r-1)", "1 peer(r-0)", "0 run(a)", "1 run(b)", "0 needs(a, b)", "1 needs(b, a)"];
    for nodes in [3, 20] {
        let answer = played(nodes, rules, &writes).why_not(0, "up(a)");
        assert_eq!(answer.outcome, Some(Outcome::Filtered));
        let first = causes(&answer).into_iter().take(2).sorted().collect_vec();
        assert_eq!(first, ["r-0 Input needs(a, b)", "r-1 Input needs(b, a)"], "{nodes} nodes");
        assert!(cure(&answer)[0].contains("drops needs"));
    }
}

#[test]
fn a_hop_and_a_cost_that_a_route_never_had_have_a_cure() {
    let mut stage = Stage::of(40, STANDARD, &mesh(40));
    stage.put(0, ORIGIN);
    stage.wait(7);
    for (node, hop, cost) in [(20, 19, 30), (20, 21, 3), (7, 8, 100), (33, 21, 12), (14, 9, 1)] {
        let answer = stage.why_not(node, &format!("route({PREFIX}, r-{hop}, {cost})"));
        assert!(answer.is_clean() && !cure(&answer).is_empty(), "r-{hop} at {cost}");
    }
}

#[test]
fn a_short_count_begins_with_what_is_missing() {
    let rules = "
        input pod(name: text -> app: text).
        input healthy(name: text).
        input boss(peer: node).
        input want(app: text -> count: int).
        message ready(peer: node, name: text -> app: text).
        derived ok(app: text).
        rule tell: ready(Peer, Name, App) :- pod(Name, App), healthy(Name), boss(Peer).
        rule enough: ok(App) :- want(App, Least), Count = count ready(_, _, App), Count >= Least.";
    let pods = ["1 boss(r-0)", "1 pod(p1, a)", "1 healthy(p1)", "1 pod(p2, a)", "0 want(a, 2)"];
    let stage = played(2, rules, &[&pods[..], &["1 pod(q1, b)", "1 healthy(q1)"]].concat());
    let answer = stage.why_not(0, "ok(a)");
    assert_reason(&answer, Outcome::Filtered, "r-1 Absent healthy(p2)");
    assert_eq!(cure(&answer), ["r-1 puts healthy(p2)"]);
}

#[test]
fn a_number_is_in_the_way_that_has_to_solve_an_equation_or_lie_in_a_range() {
    for (condition, value) in [
        ("Rate * 7 + 3 == Total", 41),
        ("Rate * 3 > Total * 10, Rate * 3 < Total * 10 + 3", 967),
        ("Rate % 100 == Total / 4", 72),
    ] {
        let rules = format!(
            "input rate(item: text -> n: int). input total(item: text -> n: int).
            derived ok(item: text).
            rule meet: ok(Item) :- rate(Item, Rate), total(Item, Total), {condition}."
        );
        let answer = played(1, &rules, &["0 rate(a, 5)", "0 total(a, 290)"]).why_not(0, "ok(a)");
        let cures = [&answer.cure].into_iter().chain(&answer.other_cures);
        let cures = cures.map(|it| it.iter().join("; ")).collect_vec();
        assert!(cures.contains(&format!("r-0 puts rate(a, {value})")), "{condition}: {cures:?}");
    }
}

#[test]
fn the_cure_has_the_least_number_that_will_do() {
    let rules = "input size(item: text -> n: int). derived big(item: text).
        rule twice: big(Item) :- size(Item, Size), Size * 2 > 999.";
    let answer = played(1, rules, &["0 size(a, 5)"]).why_not(0, "big(a)");
    let size = cure(&answer)[0].trim_start_matches("r-0 puts size(a, ").replace(')', "");
    assert!((500..1_001).contains(&size.parse().unwrap()), "{size}");
}

#[test]
fn a_failed_run_keeps_the_next_ones_away() {
    let rules = r#"input first(-> day: int). input due(day: int). choice result(day: int -> state: text).
        derived unblocked(day: int). rule begin: unblocked(Day) :- first(Day).
        rule follow: unblocked(Day + 1) :- result(Day, "success").
        allow run: result(Day, _) :- due(Day), unblocked(Day)."#;
    let writes = "0 first(1);0 due(1);0 result(1, success);0 due(2);0 result(2, success);0 due(3);\
                  0 result(3, failed);0 due(4);0 due(5)";
    let stage = played(1, rules, &writes.split(';').collect_vec());
    for day in [4, 5] {
        let answer = stage.why_not(0, &format!("unblocked({day})"));
        assert_reason(&answer, Outcome::NotChosen, "r-0 Absent result(3, success)");
        assert!(cure(&answer).iter().any(|it| it.contains("result(3, success)")), "{answer:#?}");
    }
}
