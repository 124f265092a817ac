//! `effects`: what only trials can tell, and what an answer costs.

use inquest_check::answer::{Kind, Status};
use inquest_check::{Answer, Subject};
use inquest_rules::STANDARD;

use crate::bursts::ORIGIN;
use crate::partial::withhold;
use crate::stage::{Conduct, Reading, Stage, id};

fn effects(stage: &Stage, node: usize, input: &str) -> Answer {
    stage.ask(Subject::Effects { node: id(node), pattern: Some(stage.pattern(input)) })
}

fn status_of(answer: &Answer, kind: Kind, tuple: &str) -> Option<Status> {
    answer.vertices.iter().find(|it| it.kind == kind && it.tuple == tuple).map(|it| it.status)
}

/// The first send is lost. The second repeats its value, and cites nothing that the drop caused.
#[test]
fn a_receive_that_depends_on_the_input_comes_with_its_send() {
    let rules = "
        input go(k: text). input ban(k: text). input to(peer: node). message news(peer: node, k: text).
        derived known(k: text).
        rule tell: news(P, K) :- go(K), to(P), not ban(K). rule learn: known(K) :- news(_, K).";
    let mut stage = Stage::of(2, rules, &[]);
    stage.put(0, "to(r-1)");
    stage.put(0, "ban(k)");
    stage.wait(7);
    stage.retract(0, "ban(k)");
    stage.wait(1);
    stage.put(0, "go(k)");
    stage.tell(0, 1);
    stage.close(1_000);
    stage.reopen(0, 1);
    stage.wait(1);
    let answer = effects(&stage, 0, "ban(k)");
    assert!(answer.is_clean(), "{answer:#?}");
    let receive = answer.vertex(1, Kind::Receive);
    let send = answer.vertices.iter().find(|it| receive.causes.contains(&it.id));
    assert_eq!(send.map(|it| it.kind), Some(Kind::Send), "{answer:#?}");
}

/// Without the call, `r-1` would object, and the halt would end `idle` anyway. Only its log shows that.
#[test]
fn a_loss_that_may_have_come_anyway_is_not_verified_beside_a_gap() {
    let rules = "
        input ask(peer: node). input up(peer: node). input item(k: text). input go(k: text). input halt(k: text).
        message call(peer: node). message object(peer: node).
        derived on(k: text). derived stopped(k: text). derived idle(k: text).
        rule calling: call(P) :- ask(P). rule sulk: object(P) :- up(P), not call(P).
        rule start: on(K) :- go(K), ask(_). rule stop: stopped(K) :- halt(K), up(P), object(P).
        rule rest: idle(K) :- item(K), not on(K), not stopped(K).";
    let mut stage = Stage::of(2, rules, &[]);
    for (node, input) in [(0, "up(r-1)"), (1, "up(r-0)"), (0, "item(k)")] {
        stage.put(node, input);
    }
    stage.wait(7);
    stage.put(0, "ask(r-1)");
    stage.wait(1);
    stage.put(0, "go(k)");
    stage.put(0, "halt(k)");
    stage.wait(1);
    let whole = effects(&stage, 0, "ask(r-1)");
    assert!(whole.is_clean(), "{whole:#?}");
    withhold(&mut stage, 1);
    let partial = effects(&stage, 0, "ask(r-1)");
    assert_eq!(status_of(&partial, Kind::Appear, "on(k)"), Some(Status::Verified));
    let losses = [whole, partial].map(|it| status_of(&it, Kind::Disappear, "idle(k)"));
    assert_eq!(losses, [None, Some(Status::Unverified)]);
}

/// `listed(2)` cites the first part. Its own part gives it too, unless that is banned.
#[test]
fn other_grounds_count_only_if_they_held_throughout() {
    let rules = "
        input part(n: int). input ban(n: int). input to(peer: node).
        message any(peer: node). message each(peer: node, n: int). derived listed(n: int).
        rule some: any(P) :- to(P), part(N), not ban(N). rule all: each(P, N) :- to(P), part(N).
        rule list: listed(N) :- any(P), each(P, N).";
    let mut stage = Stage::of(2, rules, &[]);
    for input in ["to(r-1)", "part(1)", "part(2)"] {
        stage.put(0, input);
        stage.wait(7);
    }
    let listed = |stage: &Stage| {
        let answer = effects(stage, 0, "part(1)");
        assert!(answer.is_clean(), "{answer:#?}");
        ["listed(1)", "listed(2)"].map(|it| status_of(&answer, Kind::Appear, it).is_some())
    };
    assert_eq!(listed(&stage), [true, false]);
    stage.put(0, "ban(2)");
    stage.wait(1);
    stage.retract(0, "ban(2)");
    stage.wait(1);
    assert_eq!(listed(&stage), [true, true]);
}

/// `r-0` and `r-1` pass a number to and fro. Only `after` says which send a receive leads to.
fn chain(hops: usize) -> Stage {
    let rules = "
        input start(peer: node). input peer(peer: node). input after(m: int -> n: int).
        message ping(peer: node, n: int).
        rule first: ping(Peer, 0) :- start(Peer).
        rule next: ping(Peer, M) :- after(M, N), peer(Peer), ping(Peer, N).";
    let mut stage = Stage::of(2, rules, &[]);
    (0..2).for_each(|node| _ = stage.put(node, &format!("peer(r-{})", 1 - node)));
    (0..hops).for_each(|hop| _ = stage.put(1 - hop % 2, &format!("after({}, {hop})", hop + 1)));
    stage.wait(1);
    stage.put(0, "start(r-1)");
    stage
}

fn pass_on(stage: &mut Stage, hops: usize) {
    for hop in 0..hops {
        let batch = stage.tell(hop % 2, 1 - hop % 2);
        stage.accept(1 - hop % 2, &batch);
        stage.flush(1 - hop % 2);
        if hop % 50 == 49 {
            stage.close(500);
        }
    }
}

#[test]
fn the_work_for_a_chain_grows_in_step_with_it() {
    let [short, long] = [200, 800].map(|hops| {
        let mut stage = chain(hops);
        pass_on(&mut stage, hops + 1);
        stage.wait(1);
        let question = stage.question(Subject::Effects { node: id(0), pattern: None });
        let (walk, verdict) = stage.finish(stage.start(question));
        assert!(verdict.answer.is_clean(), "{:?}", verdict.answer.missing);
        assert_eq!(verdict.answer.vertices.len(), 2 * (hops + 1));
        walk.work()
    });
    assert!(long < 5 * short, "{short} and {long}");
}

#[test]
fn a_long_chain_is_checked_whole_with_work_in_step_with_it() {
    let [short, long] = [2_000, 8_000].map(|hops| {
        let mut stage = chain(hops);
        pass_on(&mut stage, hops + 1);
        stage.wait(1);
        let question = stage.question(Subject::Effects { node: id(0), pattern: None });
        let mut walk = stage.start(question);
        let answer = walk.run(|source, request| stage.reply(source, request)).answer;
        assert!(answer.is_clean(), "{:?}", answer.missing.first());
        assert_eq!(answer.vertices.len(), 2 * (hops + 1));
        walk.work()
    });
    assert!(long < 6 * short, "{short} and {long}");
}

fn counting_chain(hops: usize) -> Stage {
    let rules = format!(
        "input start(peer: node). input peer(peer: node). message ping(peer: node, n: int).
         rule first: ping(Peer, 0) :- start(Peer).
         rule next: ping(Peer, N + 1) :- peer(Peer), ping(Peer, N), N < {hops}."
    );
    let mut stage = Stage::of(2, &rules, &[]);
    (0..2).for_each(|node| _ = stage.put(node, &format!("peer(r-{})", 1 - node)));
    stage.put(0, "start(r-1)");
    pass_on(&mut stage, hops + 1);
    stage.wait(1);
    stage
}

/// Each receive still searches the index of all sends, so a much longer chain may grow faster.
#[test]
fn the_work_for_a_counting_chain_grows_in_step_with_it() {
    let [short, long] = [50, 200].map(|hops| work_for_effects(&counting_chain(hops), "start(r-1)"));
    assert!(long < 5 * short, "the work grows faster: {short} and {long}");
}

/// Each receive had all sends worked out again, which passed the limit on one replay.
#[test]
fn a_long_counting_chain_is_checked_whole() {
    let (hops, subject) = (8_000, Subject::Effects { node: id(0), pattern: None });
    let stage = counting_chain(hops);
    let mut walk = stage.start(stage.question(subject));
    let answer = walk.run(|source, request| stage.reply(source, request)).answer;
    assert!(answer.is_clean(), "{:?}", answer.missing.first());
    assert_eq!(answer.vertices.len(), 2 * (hops + 1));
}

#[test]
fn a_chain_from_a_tuple_is_not_fetched_hop_by_hop() {
    let [short, long] = [500, 2_000].map(|hops| {
        let mut stage = chain(hops);
        for _ in 0..=hops / 2 {
            pass_on(&mut stage, 2);
            stage.close(50);
        }
        stage.wait(1);
        let subject = Subject::Effects { node: id(0), pattern: Some(stage.pattern("start(r-1)")) };
        let mut walk = stage.start(stage.question(subject));
        let answer = walk.run(|source, request| stage.reply(source, request)).answer;
        assert!(answer.is_clean() && answer.vertices.len() > 2 * hops, "{:?}", answer.missing);
        (answer.stats.round_trips, walk.work())
    });
    assert!(long.0 < 2 * short.0 && long.1 < 6 * short.1, "{short:?} and {long:?}");
}

/// Each task that starts needs the place that the first to end had left.
#[test]
fn the_work_for_a_full_pool_grows_in_step_with_its_tasks() {
    let rules = "
        input task(n: int). input ended(n: int). choice began(n: int). derived active(n: int).
        rule active: active(N) :- began(N), not ended(N).
        allow begin: began(N) :- task(N), Used = count active(_), Used < 4.";
    let [few, many] = [400, 1_600].map(|tasks| {
        let mut stage = Stage::of(1, rules, &[]);
        (0..tasks + 4).for_each(|it| _ = stage.put(0, &format!("task({it})")));
        (0..4).for_each(|it| _ = stage.put(0, &format!("began({it})")));
        stage.wait(7);
        for task in 0..tasks {
            match task {
                0 => stage.put(0, "ended(0)"),
                _ => stage.retract(0, &format!("began({task})")),
            };
            stage.put(0, &format!("began({})", task + 4));
            stage.close(10);
        }
        stage.wait(1);
        assert!(effects(&stage, 0, "ended(0)").vertices.len() > 2 * tasks);
        work_for_effects(&stage, "ended(0)")
    });
    assert!(many < 6 * few, "the work grows faster: {few} and {many}");
}

#[test]
#[should_panic(expected = "the work grows faster")]
fn known_issue_the_work_for_a_chain_from_a_tuple_grows_in_step_with_it() {
    let [short, long] = [50, 200].map(|hops| {
        let mut stage = chain(hops);
        pass_on(&mut stage, hops + 1);
        stage.wait(1);
        work_for_effects(&stage, "start(r-1)")
    });
    assert!(long < 5 * short, "the work grows faster: {short} and {long}");
}

#[test]
fn the_work_for_a_link_grows_in_step_with_its_prefixes() {
    let [few, many] = [200, 800].map(|prefixes| {
        let mut stage = Stage::new(&[(1, 2, 1), (2, 3, 1), (1, 3, 3), (3, 4, 1), (2, 4, 1)]);
        stage.put(1, "link(r-0, 1)");
        (0..prefixes).for_each(|it| {
            _ = stage.put(0, &format!("originate(10.{}.{}.0/24)", it / 256, it % 256))
        });
        stage.wait(7);
        stage.put(0, "link(r-1, 1)");
        stage.wait(1);
        work_for_effects(&stage, "link(r-1)")
    });
    assert!(many < 5 * few, "the work grows faster: {few} and {many}");
}

fn work_for_effects(stage: &Stage, input: &str) -> u64 {
    let subject = Subject::Effects { node: id(0), pattern: Some(stage.pattern(input)) };
    let mut walk = stage.start(stage.question(subject));
    let answer = walk.run(|source, request| stage.reply(source, request)).answer;
    assert!(answer.is_clean() && answer.limits.is_empty(), "{:?}", answer.limits);
    walk.work()
}

/// Without the origin, an offer whose withdrawal is on its way would come and go for ever.
#[test]
fn the_trial_of_an_origin_settles_beside_withdrawals_in_flight() {
    let mut stage =
        Stage::of(5, STANDARD, &[(2, 0, 4), (3, 0, 8), (3, 2, 3), (4, 0, 7), (4, 1, 4)]);
    for node in [1, 0] {
        stage.put(node, ORIGIN);
        stage.flush(node);
    }
    for (from, to) in [(1, 4), (0, 2), (0, 3), (3, 2), (4, 0), (0, 4), (2, 3)] {
        stage.deliver(from, to);
        stage.flush(to);
    }
    stage.close(100);
    let work = work_for_effects(&stage, ORIGIN);
    assert!(work < 1_000_000, "{work}");
}

#[test]
fn a_liar_that_ends_a_long_chain_is_named() {
    let mut stage = chain(300);
    pass_on(&mut stage, 200);
    stage.nodes[1].conduct = Conduct::Deaf;
    stage.wait(2);
    let answer = stage.ask(Subject::Effects { node: id(0), pattern: None });
    assert_eq!(answer.named(), ["r-1 inconsistent"]);
}

#[test]
fn the_end_of_a_block_has_the_choices_that_it_allowed() {
    let rules = "
        input want(j: text). input paused(). choice run(j: text). choice note(j: text). derived busy(j: text).
        allow a: run(J) :- want(J), not paused(), N = count run(_), N < 1.
        allow b: note(J) :- want(J), not paused(). allow c: note(J) :- want(J).
        rule d: busy(J) :- run(J).";
    let mut stage = Stage::of(2, rules, &[]);
    ["want(a)", "want(b)", "paused()"].into_iter().for_each(|it| _ = stage.put(0, it));
    for (block, job) in [("paused()", "a"), ("run(a)", "b")] {
        stage.wait(7);
        stage.retract(0, block);
        stage.wait(7);
        ["run", "note"].into_iter().for_each(|it| _ = stage.put(0, &format!("{it}({job})")));
        stage.wait(1);
        let answer = effects(&stage, 0, block);
        assert!(answer.is_clean() && answer.limits.is_empty(), "{answer:#?}");
        let listed = Vec::from_iter(
            answer.vertices.iter().filter(|it| it.live == Some(true)).map(|it| &it.tuple),
        );
        assert_eq!(listed, [&format!("run({job})"), &format!("busy({job})")]);
    }
}

/// Choices lead to choices here, so the table has no trials. The larger sum is too long to test by itself.
#[test]
fn a_member_that_adds_nothing_is_no_cause_of_a_sum_of_any_size() {
    let rules = "
        input part(n: int -> size: int). choice begin(). choice end(). derived total(-> size: int).
        allow a: begin(). allow b: end() :- begin().
        rule c: total(All) :- end(), All = sum Size of part(_, Size).";
    for parts in [3, 140] {
        let mut stage = Stage::of(2, rules, &[]);
        (0..parts).for_each(|part| _ = stage.put(0, &format!("part({part}, {part})")));
        stage.wait(7);
        ["begin()", "end()"].into_iter().for_each(|it| _ = stage.put(0, it));
        stage.wait(1);
        for (input, vertices) in [("part(0)", 1), ("part(1)", 2)] {
            let answer = effects(&stage, 0, input);
            assert!(answer.is_clean() && answer.limits.is_empty(), "{answer:#?}");
            assert_eq!(answer.vertices.len(), vertices, "{input} of {parts}");
        }
    }
}
