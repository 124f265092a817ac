//! Where no single change keeps a tuple away, the causes are what stands in its way, and nothing else.

use inquest_check::answer::Outcome;
use inquest_check::{Answer, Subject};
use inquest_rules::STANDARD;
use itertools::Itertools;

use super::jobs::{submit, work};
use super::{assert_reason, causes, chain};
use crate::stage::{ROUTE, Stage, id};

const QUOTA: &str = "input quota(-> most: int). input pod(name: text). input request(job: text).
    derived admitted(job: text). choice start(job: text). derived running(job: text).
    rule admit: admitted(Job) :- request(Job), quota(Most), N = count pod(_), N < Most.
    allow starting: start(Job) :- admitted(Job).
    rule run: running(Job) :- start(Job).";

fn give(stage: &mut Stage, node: usize, inputs: impl IntoIterator<Item = impl AsRef<str>>) {
    inputs.into_iter().for_each(|it| _ = stage.put(node, it.as_ref()));
    stage.wait(1);
}

#[track_caller]
fn sorted_causes(answer: &Answer) -> Vec<String> {
    assert!(answer.is_clean() && answer.limits.is_empty(), "{answer:#?}");
    causes(answer).into_iter().sorted().collect()
}

#[test]
fn a_full_quota_is_named_with_its_numbers_even_behind_a_choice() {
    let mut stage = Stage::of(1, QUOTA, &[]);
    give(&mut stage, 0, (0..13).map(|n| format!("pod(old{n})")));
    give(&mut stage, 0, ["quota(10)", "request(build)"]);
    for asked in ["admitted(build)", "start(build)", "running(build)"] {
        let answer = stage.why_not(0, asked);
        assert_eq!(sorted_causes(&answer), ["r-0 Input quota(10)"], "{asked}");
        let mut notes = answer.vertices.iter().filter_map(|it| it.note.as_deref());
        assert!(notes.contains(&"`N < Most` did not hold, with Most = 10 and N = 13"));
    }
}

#[test]
fn a_leak_that_trips_a_limit_comes_first_however_large_it_is() {
    let rules = STANDARD.replace("    me not in Path,\n", "    me not in Path, not over(Peer),\n")
        + "input limit(peer: node -> most: int). derived over(peer: node).
        rule trip: over(Peer) :- limit(Peer, Most), N = count advert(Peer, _, _, _), N > Most.";
    for leak in [3, 10, 200] {
        let mut stage = Stage::of(5, &rules, &[(0, 1, 1), (1, 2, 1), (2, 3, 1), (1, 4, 1)]);
        give(&mut stage, 2, ["limit(r-1, 5)"]);
        give(&mut stage, 0, (0..3).map(|n| format!("originate(10.{n}.0.0/16)")));
        give(&mut stage, 4, (0..leak).map(|n| format!("originate(172.16.{n}.0/24)")));
        give(&mut stage, 3, ["originate(192.168.0.0/24)"]);
        let answer = stage.why_not(3, "route(10.1.0.0/16)");
        let causes = causes(&answer);
        assert!(answer.is_clean(), "{:?}", answer.missing);
        assert!(causes[0].starts_with("r-4 Input originate(172."), "{causes:?}");
        assert_eq!(causes.iter().find(|it| it.contains("Absent") || it.contains("(192.")), None);
        assert_eq!(answer.limits.is_empty(), leak < 200);
    }
}

#[test]
fn only_a_withdrawal_that_would_pass_the_condition_is_a_cause() {
    let rules = STANDARD.to_owned()
        + "input aggregate(prefix: prefix). derived summary(prefix: prefix).
        rule sum_up: summary(Whole) :- aggregate(Whole), route(Part, _, _, _), Part in Whole, Part != Whole.
        rule announce: advert(Peer, Whole, 0, [me]) :- summary(Whole), link(Peer, _).";
    for has_other_routes in [false, true] {
        let mut stage = Stage::of(4, &rules, &chain(4));
        give(&mut stage, 2, has_other_routes.then_some("originate(172.16.0.0/24)"));
        let origins = ["originate(10.8.1.0/24)", "originate(192.168.0.0/24)"];
        give(&mut stage, 0, origins);
        origins.iter().for_each(|it| _ = stage.retract(0, it));
        stage.wait(1);
        give(&mut stage, 1, ["aggregate(10.8.0.0/16)", "aggregate(10.9.0.0/16)"]);
        for (node, table) in [(3, "route"), (1, "summary")] {
            let never = stage.why_not(node, &format!("{table}(10.9.0.0/16)"));
            let causes = sorted_causes(&never);
            assert!(
                !causes.is_empty() && !never.root_causes.contains(never.root.as_ref().unwrap())
            );
            assert!(causes.iter().all(|it| !it.contains("/24")), "{causes:?}");
            let withdrawn = stage.why_not(node, &format!("{table}(10.8.0.0/16)"));
            assert_eq!(sorted_causes(&withdrawn), ["r-0 Retract originate(10.8.1.0/24)"]);
        }
    }
}

#[test]
fn of_two_labels_that_differ_the_one_at_the_asked_node_comes_first() {
    let rules = "input registry(node: node). input member(node: node).
        input serves(service: text -> zone: text). input site(-> name: text).
        message register(peer: node, service: text -> zone: text).
        message publish(peer: node, service: text, backend: node -> zone: text).
        derived endpoint(service: text, backend: node).
        rule enrol: register(R, S, Zone) :- registry(R), serves(S, Zone).
        rule spread: publish(C, S, B, Zone) :- member(C), member(B), register(B, S, Zone).
        rule use: endpoint(S, B) :- registry(R), publish(R, S, B, Zone), site(Zone).";
    let mut stage = Stage::of(3, rules, &[]);
    give(&mut stage, 0, ["member(r-1)", "member(r-2)"]);
    give(&mut stage, 2, ["registry(r-0)", "site(east-1)"]);
    give(&mut stage, 1, ["registry(r-0)", "serves(cache, east1)"]);
    let causes = causes(&stage.why_not(2, "endpoint(cache, r-1)"));
    assert_eq!(causes, ["r-2 Input site(east-1)", "r-1 Input serves(cache, east1)"]);
}

/// `r-2` is a client of both reflectors, and would pass the route on if it were one itself.
#[test]
fn what_refused_a_route_is_the_cause_and_not_a_way_round_it() {
    let rules = "input session(peer: node). input client(peer: node). input cluster(-> id: int).
        input originate(prefix: prefix).
        message update(peer: node, prefix: prefix -> cluster: int, path: path).
        derived route(prefix: prefix -> via: node, path: path) prefer min len(path), min via.
        rule own: route(P, me, [me]) :- originate(P).
        rule learn: route(P, N, [me] + Path) :-
            session(N), update(N, P, Id, Path), cluster(Mine), Id != Mine, me not in Path.
        rule tell: update(N, P, 0, [me]) :- session(N), originate(P).
        rule to_client: update(N, P, Mine, Path) :-
            route(P, Via, Path), Via != me, session(N), client(N), cluster(Mine), N not in Path.
        rule from_client: update(N, P, Mine, Path) :-
            route(P, Via, Path), client(Via), session(N), cluster(Mine), N not in Path.";
    let mut stage = Stage::of(5, rules, &[]);
    for (node, id) in [7, 7, 102, 103, 104].into_iter().enumerate() {
        stage.put(node, &format!("cluster({id})"));
    }
    for (one, other) in [(0, 1), (0, 2), (0, 4), (1, 2), (1, 3)] {
        stage.put(one, &format!("session(r-{other})"));
        stage.put(other, &format!("session(r-{one})"));
        give(&mut stage, one, (other > 1).then(|| format!("client(r-{other})")));
    }
    give(&mut stage, 4, [super::ORIGIN]);
    let answer = stage.why_not(3, ROUTE);
    assert_eq!(sorted_causes(&answer), ["r-0 Input cluster(7)", "r-1 Input cluster(7)"]);
}

/// `t1`, `t2` and `t3` wait for one another. `t1` also reads `t0`, and `t4` waits behind them.
#[test]
fn a_cycle_of_tasks_is_named_edge_by_edge() {
    for (nodes, hangs) in [1, 2, 6].into_iter().cartesian_product([None, Some(0)]) {
        let mut stage = Stage::of(nodes, STANDARD, &[]);
        submit(&mut stage, &[vec![], vec![0, 3], vec![1], vec![2], vec![3]], 1);
        work(&mut stage, hangs);
        let cycle = ["t1, t3", "t2, t1", "t3, t2"].map(|it| format!("r-0 Input needs(j, {it})"));
        for asked in ["done(j)", "partition(j, t4)"] {
            assert_eq!(sorted_causes(&stage.why_not(0, asked)), cycle, "{nodes} {hangs:?} {asked}");
        }
    }
}

#[test]
fn a_parent_that_does_not_exist_is_named_with_what_asks_for_it() {
    for (nodes, parents) in [1, 2, 4].into_iter().cartesian_product([vec![9], vec![0, 9]]) {
        let mut stage = Stage::of(nodes, STANDARD, &[]);
        submit(&mut stage, &[vec![], parents.clone()], 1);
        work(&mut stage, None);
        let causes = sorted_causes(&stage.why_not(0, "done(j)"));
        assert_eq!(
            causes,
            ["r-0 Absent task(j, t9)", "r-0 Input needs(j, t1, t9)"],
            "{nodes} {parents:?}"
        );

        give(&mut stage, 0, ["task(j, t9)"]);
        let unplaced = stage.why_not(0, "partition(j, t1)");
        assert_reason(&unplaced, Outcome::NotChosen, "r-0 Absent place(j, t9)");
        assert_eq!(unplaced.root_causes.len(), 1);
    }
}

#[test]
fn what_forbids_an_awaited_choice_is_named_and_no_value_that_would_empty_an_every() {
    let program =
        "input server(peer: node). input pod(pod: text). input file(name: text -> gb: int).
        input worker(peer: node). input drain(peer: node). derived full().
        message ready(peer: node, pod: text). derived runs(peer: node, pod: text).
        derived spare(-> pods: int). choice evict(pod: text). derived drained(peer: node).
        rule fill: full() :- server(_), Used = sum Gb of file(_, Gb), Used > 85.
        rule report: ready(Server, Pod) :- server(Server), pod(Pod), not full().
        rule hear: runs(Peer, Pod) :- worker(Peer), ready(Peer, Pod).
        rule tally: spare(N - 1) :- worker(_), N = count runs(_, _).
        allow eviction: evict(Pod) :- drain(Peer), runs(Peer, Pod), spare(N), N > 0.
        rule empty: drained(Peer) :- drain(Peer), every runs(Peer, Pod) has evict(Pod).";
    let mut stage = Stage::of(3, program, &[]);
    for node in [1, 2] {
        stage.put(0, &format!("worker(r-{node})"));
        for input in ["server(r-0)", &format!("pod(db{node})"), "file(logs, 10)", "file(lock, 0)"] {
            stage.put(node, input);
        }
    }
    stage.wait(6);
    stage.put(2, "file(logs, 90)");
    stage.wait(1);
    stage.put(0, "drain(r-1)");
    stage.wait(1);
    let named = causes(&stage.why_not(0, "drained(r-1)"));
    let files = named.iter().filter(|it| it.contains("file(")).collect_vec();
    assert_eq!(files, ["r-2 Input file(logs, 90)"], "{named:?}");
}

#[test]
fn a_question_about_any_prefix_takes_work_in_proportion_to_their_number() {
    let [few, many] = [40, 160].map(|prefixes| {
        let mut stage = Stage::of(3, STANDARD, &[(0, 1, 1), (1, 2, 1), (0, 2, 1)]);
        (0..prefixes).for_each(|n| _ = stage.put(0, &format!("originate(10.0.{n}.0/24)")));
        stage.wait(6);
        let pattern = stage.pattern("route(_, r-1)");
        let question = stage.question(Subject::WhyNot { node: id(2), pattern });
        let (walk, verdict) = stage.finish(stage.start(question));
        assert_eq!(verdict.answer.outcome, Some(Outcome::LostSelection));
        walk.work()
    });
    assert!(many < 8 * few, "{few} for 40 prefixes, and {many} for 160");
}

#[test]
fn an_input_is_in_the_way_whichever_of_many_values_would_do() {
    for condition in ["host(H, Zone)", "host(H, Other), Other == Zone", "placed(H, Zone)"] {
        let rules = format!(
            "input want(pod: text -> zone: text). input host(name: text -> at: text). input healthy(name: text).
            derived placed(name: text, area: text). rule place: placed(H, Area) :- host(H, Area).
            derived fits(pod: text). rule fit: fits(Pod) :- want(Pod, Zone), {condition}, healthy(H)."
        );
        for healthy in [0, 9] {
            let mut stage = Stage::of(1, &rules, &[]);
            give(&mut stage, 0, (0..10).map(|n| format!("host(h{n}, z{n})")));
            give(&mut stage, 0, ["want(web, west)", &format!("healthy(h{healthy})")]);
            let host = format!("r-0 Input host(h{healthy}, z{healthy})");
            let causes = sorted_causes(&stage.why_not(0, "fits(web)"));
            assert!(causes.ends_with(&[host, "r-0 Input want(web, west)".into()]), "{causes:?}");
            assert_eq!(sorted_causes(&stage.why_not(0, "fits(db)")), ["r-0 Absent want(db)"]);
        }
    }
}

#[test]
fn a_block_or_a_missing_input_that_is_not_known_to_be_enough_has_a_limit() {
    for (condition, cause) in
        [("not frozen(J)", "Input frozen(a)"), ("owner(J)", "Absent owner(a)")]
    {
        let [few, many] = [2, 200].map(|least| {
            let rules = format!(
                "input job(name: text). input frozen(job: text). input owner(job: text). input part(job: text, n: int).
                derived size(job: text -> parts: int). rule sum_up: size(J, N) :- job(J), {condition}, N = count part(J, _).
                derived full(job: text). rule fill: full(J) :- size(J, N), N >= {least}."
            );
            let mut stage = Stage::of(1, &rules, &[]);
            give(&mut stage, 0, ["frozen(a)", "job(a)"]);
            stage.why_not(0, "full(a)")
        });
        let cause = format!("r-0 {cause}");
        let both = [&cause, "r-0 Absent part(a, _)"].into_iter().sorted().collect_vec();
        assert_eq!(sorted_causes(&few), both);
        assert_eq!(causes(&many), [cause]);
        assert!(many.limits.iter().any(|it| it.starts_with("no whole cure was found")));
    }
}

#[test]
fn what_one_rule_lacks_is_named_beside_the_comparison_that_fails_in_another() {
    let tables = "input request(job: text -> size: int). input approval(job: text). input signed(job: text, by: text).
        derived approved(job: text). rule approve: approved(J) :- approval(J).
        derived granted(job: text). rule small: granted(J) :- request(J, Size), Size <= 2.
        derived started(job: text). rule start: started(J) :- granted(J).";
    let (request, approval) = ("r-0 Input request(a, 4)", "r-0 Absent approval(a)");
    for (body, expected) in [
        ("request(J, _), approval(J)", &[request, approval][..]),
        ("approved(J), request(J, _)", &[request, approval]),
        ("request(J, _), signed(J, _)", &[request, "r-0 Absent signed(a, _)"]),
        ("approval(J)", &[request]),
    ] {
        let mut stage = Stage::of(1, &format!("{tables} rule large: granted(J) :- {body}."), &[]);
        give(&mut stage, 0, ["request(a, 4)"]);
        for asked in ["granted(a)", "started(a)"] {
            let answer = stage.why_not(0, asked);
            assert_reason(&answer, Outcome::Filtered, request);
            assert_eq!(causes(&answer), expected, "{body}");
        }
    }
}
