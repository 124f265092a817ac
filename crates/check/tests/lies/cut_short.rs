//! Questions that run out of time or memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use inquest_check::{
    Answer, Cut, Evidence, KnownLie, LogQuery, LostSpan, Meter, Question, Rejected, Subject, Task,
};
use inquest_find::{Job, Progress, Walk, serve};
use inquest_roster::Time;
use itertools::iproduct;

use crate::stage::{ROUTE, Stage, id};

/// The answer if the question's allowance ends at its `looks`-th look, and how many looks it took.
fn cut_after(stage: &Stage, question: &Question, looks: usize) -> (Answer, usize) {
    let taken = Arc::new(AtomicUsize::new(0));
    let answer = limited(stage, question, |job| {
        let taken = taken.clone();
        job.limit(move || (taken.fetch_add(1, Relaxed) >= looks).then_some(Cut::TooLarge));
    });
    (answer, taken.load(Relaxed))
}

/// The answer must also check offline.
fn limited(stage: &Stage, question: &Question, limit: impl Fn(&mut Job)) -> Answer {
    let mut walk = stage.start(question.clone());
    let verdict = walk.drive(|jobs| {
        for job in jobs {
            limit(job);
            complete(stage, job);
        }
    });
    assert_checks_offline(stage, &walk, &verdict.answer);
    verdict.answer
}

fn complete(stage: &Stage, job: &mut Job) {
    let node = &stage.nodes[job.node().index()];
    job.work();
    while !job.is_done() {
        let reply = serve(&stage.cluster, &node.signer, &node.pages, &job.request(job.node()));
        assert_ne!(job.accept(job.node(), &reply, 0), Progress::None);
    }
}

fn assert_checks_offline(stage: &Stage, walk: &Walk, answer: &Answer) {
    let offline = walk.proof().check(&stage.cluster).unwrap().answer;
    assert_eq!(&Answer { stats: answer.stats, ..offline }, answer);
}

fn assert_only_lacks_what_is_too_large(answer: &Answer) {
    assert!(answer.faults.is_empty(), "{:?}", answer.faults);
    assert!(answer.missing.iter().all(|it| !it.retry && it.reason.contains("too large")));
}

fn ring() -> Stage {
    Stage::converged(&[(0, 1, 1), (1, 2, 1), (2, 3, 1), (0, 3, 5)])
}

fn questions(stage: &Stage) -> [Question; 5] {
    let (node, pattern) = (id(3), stage.pattern(ROUTE));
    [
        Subject::Burst { node, pattern: pattern.clone() },
        Subject::WhyStill { node, pattern: pattern.clone() },
        Subject::WhyNot { node, pattern: stage.pattern("route(10.99.0.0/16)") },
        Subject::Effects { node: id(0), pattern: Some(pattern.clone()) },
        Subject::Find { pattern },
    ]
    .map(|subject| stage.question(subject))
}

#[test]
fn wherever_a_question_is_cut_it_says_so_and_its_proof_gives_the_same_answer() {
    let stage = ring();
    for question in questions(&stage) {
        let (whole, looks) = cut_after(&stage, &question, usize::MAX);
        assert!(whole.complete && !cut_after(&stage, &question, 0).0.complete);
        for looks in (0..looks).step_by(looks / 40 + 1) {
            let (answer, _) = cut_after(&stage, &question, looks);
            assert_only_lacks_what_is_too_large(&answer);
            if answer.complete {
                assert_eq!(Answer { stats: whole.stats, ..answer }, whole, "at {looks}");
            }
        }
    }
}

/// A log can run out of its own time while the others go on.
#[test]
fn wherever_one_log_or_all_run_out_of_time_every_gap_may_be_retried() {
    let stage = ring();
    for (question, late) in iproduct!(questions(&stage), [0..4, 0..1, 1..2, 2..3, 3..4]) {
        let (whole, looks) = cut_after(&stage, &question, usize::MAX);
        for looks in (0..looks).step_by(looks / 8 + 1) {
            let taken = Arc::new(AtomicUsize::new(0));
            let answer = limited(&stage, &question, |job| {
                let (taken, is_late) = (taken.clone(), late.contains(&job.node().index()));
                let is_over = move || taken.fetch_add(1, Relaxed) >= looks && is_late;
                job.limit(move || is_over().then_some(Cut::OutOfTime));
            });
            assert!(answer.faults.is_empty(), "{:?}", answer.faults);
            assert!(answer.missing.iter().all(|it| it.retry), "{:?}", answer.missing);
            if answer.complete {
                assert_eq!(Answer { stats: whole.stats, ..answer }, whole, "at {looks}");
            }
        }
    }
}

#[test]
fn a_walk_that_runs_out_of_time_has_its_verdict_at_the_next_try_and_may_be_asked_again() {
    let stage = ring();
    for question in questions(&stage) {
        for tries in 0.. {
            let mut walk = stage.start(question.clone());
            let is_answered = (0..tries).any(|_| {
                let is_answered = walk.conclude().is_some();
                while let Some(jobs) = Some(walk.jobs()).filter(|jobs| !jobs.is_empty()) {
                    for mut job in jobs {
                        complete(&stage, &mut job);
                        walk.finish(job);
                    }
                }
                is_answered
            });
            walk.cut(Cut::OutOfTime);
            let answer = walk.conclude().expect("no round follows a cut").answer;
            assert!(answer.faults.is_empty(), "{:?}", answer.faults);
            assert!(answer.missing.iter().all(|it| it.retry && it.reason.contains("out of time")));
            assert_checks_offline(&stage, &walk, &answer);
            assert!(walk.proof().was_only_cut());
            if is_answered {
                assert!(answer.complete && tries > 1);
                break;
            }
        }
    }
}

/// A deep walk prefetches the sends of a chain before it has come to their receives.
#[test]
fn a_chain_that_is_cut_after_any_job_has_the_answer_that_its_proof_gives() {
    let rules = "input start(peer: node, job: text). input peer(peer: node).
        message ping(peer: node, job: text, n: int).
        rule first: ping(Peer, Job, 0) :- start(Peer, Job).
        rule next: ping(Peer, Job, N + 1) :- ping(Peer, Job, N), peer(Peer), N < 40.";
    let mut stage = Stage::of(2, rules, &[]);
    for (node, input) in [(0, "peer(r-1)"), (1, "peer(r-0)"), (0, "start(r-1, j)")] {
        stage.put(node, input);
    }
    for step in 0..=40 {
        stage.flush(step % 2);
        stage.close(100);
        stage.deliver(step % 2, 1 - step % 2);
    }
    stage.wait(1);
    let pattern = stage.pattern("ping(r-0, j, 40)");
    let question = stage.question(Subject::Why { node: id(1), pattern, change: None });
    for jobs in 0..30 {
        let done = AtomicUsize::new(0);
        limited(&stage, &question, |job| {
            let is_late = done.fetch_add(1, Relaxed) >= jobs;
            job.limit(move || is_late.then_some(Cut::OutOfTime));
        });
    }
}

#[test]
fn a_verdict_stops_comparing_at_its_limit_and_at_the_same_place_on_any_number_of_cores() {
    let stage = ring();
    let [one_core, four_cores] =
        [1, 4].map(|it| rayon::ThreadPoolBuilder::new().num_threads(it).build().unwrap());
    for question in questions(&stage) {
        let whole = limited(&stage, &question, |_| {});
        let within = |most, prepare: fn(Walk) -> Walk, cores: &rayon::ThreadPool| {
            let mut walk = prepare(stage.start(question.clone()).comparing_at_most(most));
            let verdict = loop {
                let mut jobs = walk.jobs();
                if jobs.is_empty()
                    && let Some(verdict) = cores.install(|| walk.conclude())
                {
                    break verdict;
                }
                jobs.iter_mut().for_each(|job| complete(&stage, job));
                jobs.into_iter().for_each(|job| walk.finish(job));
            };
            Answer { stats: whole.stats, ..verdict.answer }
        };
        for prepare in [|walk| walk, Walk::as_if_large] {
            for most in (0..).step_by(3) {
                let answer = within(most, prepare, &one_core);
                assert_only_lacks_what_is_too_large(&answer);
                assert_eq!(within(most, prepare, &four_cores), answer, "at {most}");
                if answer.complete {
                    assert!(most > 0);
                    assert_eq!(answer, whole);
                    break;
                }
            }
        }
    }
}

/// The key of a send cannot be solved for `N`, so each step lists every message before it.
fn pings(steps: usize) -> (Stage, Question) {
    pings_with("max(N + 1, 1)", steps)
}

fn pings_with(next: &str, steps: usize) -> (Stage, Question) {
    let rules = &format!(
        "input start(peer: node). input peer(peer: node -> limit: int).
        message ping(peer: node, n: int).
        rule first: ping(Peer, 0) :- start(Peer).
        rule next: ping(Peer, {next}) :- ping(Peer, N), peer(Peer, Limit), N < Limit."
    );
    let mut stage = Stage::of(2, rules, &[]);
    for (node, peer) in [(0, 1), (1, 0)] {
        stage.put(node, &format!("peer(r-{peer}, {steps})"));
        stage.open(node, peer);
    }
    stage.put(0, "start(r-1)");
    for step in 0..=steps {
        stage.deliver(step % 2, 1 - step % 2);
    }
    stage.wait(3);
    let pattern = stage.pattern(&format!("ping(r-0, {steps})"));
    let question = stage.question(Subject::Why { node: id(1), pattern, change: None });
    (stage, question)
}

/// The fleet settles within the limit, and the way back from the last message does not.
#[test]
fn a_rerun_whose_way_back_grows_with_its_square_stops_and_says_so() {
    let (stage, _) = pings(200);
    let pattern = stage.pattern("ping(r-0, 200)");
    let question = stage.question(Subject::Burst { node: id(1), pattern });
    let [cut, whole] = [50_000, 200_000].map(|rows| {
        let mut walk = stage.start(question.clone()).trying_at_most(rows);
        walk.run(|source, request| stage.reply(source, request)).answer
    });
    assert!(whole.complete && whole.limits.is_empty(), "{:?}", whole.limits);
    assert!(matches!(&cut.limits[..], [it] if it.starts_with("too much changed")));
    assert_eq!(cut.root_causes, whole.root_causes);
}

#[test]
fn a_question_whose_findings_grow_with_its_square_ends_in_a_gap() {
    const STEPS: usize = 40;
    let (stage, question) = pings(STEPS);
    assert!(limited(&stage, &question, |_| {}).complete);
    let answer = limited(&stage, &question, |job| job.list_at_most(5 * STEPS));
    assert!(!answer.complete && answer.vertices.len() > 4);
    assert_only_lacks_what_is_too_large(&answer);
}

#[test]
fn a_step_that_counts_on_lists_only_the_message_before_it() {
    for next in ["N + 1", "1 + N"] {
        let (stage, question) = pings_with(next, 40);
        assert!(limited(&stage, &question, |job| job.list_at_most(5 * 40)).is_clean());
    }
}

#[test]
fn a_question_is_cut_at_its_limit_on_work_and_its_proof_checks_within_twice_that() {
    let stage = ring();
    for question in questions(&stage) {
        let within = |most| {
            let mut walk = stage.start(question.clone()).working_at_most(most);
            let verdict = walk.drive(|jobs| jobs.iter_mut().for_each(|job| complete(&stage, job)));
            (walk, verdict.answer)
        };
        let (walk, whole) = within(u64::MAX);
        assert!(whole.complete && !within(walk.work() / 2).1.complete);
        for most in (8..=36).map(|sixteenths| walk.work() * sixteenths / 16) {
            let (walk, answer) = within(most);
            assert_only_lacks_what_is_too_large(&answer);
            if answer.complete {
                assert_eq!(answer, Answer { stats: answer.stats, ..whole.clone() }, "at {most}");
            }
            let offline =
                walk.proof().check_within(&stage.cluster, None, vec![], Meter::for_proof(most));
            assert_eq!(Answer { stats: answer.stats, ..offline.unwrap().0.answer }, answer);
        }
    }
}

/// A gateway may name any tasks as hints, and each is run.
#[test]
fn a_proof_that_takes_too_much_work_is_refused_after_the_same_work_on_any_number_of_cores() {
    let stage = ring();
    let (walk, _) = stage.walk(questions(&stage)[0].clone());
    let hint = |n: u64| (id(n as usize % 4), Task::Query(LogQuery::Version(Time(n))));
    let check = |hints: u64, meter: &Meter, cores| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(cores).build().unwrap();
        let (proof, cluster, hints) =
            (walk.proof(), &stage.cluster, (0..hints).map(hint).collect());
        pool.install(|| proof.check_within(cluster, None, hints, meter.clone())).map(drop)
    };
    let [needed, with_more_cores] = [1, 8].map(|cores| {
        let meter = Meter::for_proof(u64::MAX);
        check(8_000, &meter, cores).unwrap();
        meter.spent()
    });
    assert_eq!(needed, with_more_cores);
    for cores in [1, 8] {
        check(8_000, &Meter::for_proof(needed.div_ceil(2)), cores).unwrap();
        for hints in [8_000, 80_000] {
            let meter = Meter::for_proof(needed.div_ceil(2) - 1);
            assert!(matches!(check(hints, &meter, cores), Err(Rejected::TooMuchWork)));
            assert!(meter.spent() < needed + needed / 10, "it went on past its limit");
        }
    }
}

/// A proof about the whole fleet has up to 48 for each node, and any node may sign that many.
#[test]
fn the_lost_spans_of_the_largest_fleet_leave_a_true_proof_within_the_limit() {
    const SPANS: u64 = 48;
    let stage = ring();
    let work_with = |spans| {
        let mut walk = stage.start(stage.question(Subject::Find { pattern: stage.pattern(ROUTE) }));
        for end in 1..=spans {
            let span = stage.nodes[0].signer.sign(LostSpan { from: Time(0), until: Time(end) });
            let known = KnownLie::check(Evidence::LostSpan(span), &stage.cluster).unwrap();
            assert!(walk.know(Arc::new(known)));
        }
        walk.run(|source, request| stage.reply(source, request));
        let meter = Meter::for_proof(u64::MAX);
        walk.proof().check_within(&stage.cluster, None, vec![], meter.clone()).unwrap();
        meter.spent()
    };
    let (for_one_node, margin) = (work_with(SPANS) - work_with(0), 1 << 33);
    assert!(for_one_node > 0 && for_one_node * u64::from(u16::MAX) < margin, "{for_one_node}");
}
