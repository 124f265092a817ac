//! Answers with thousands of vertices, whose pages are fetched and whose proofs are opened in other ways.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use inquest_check::{Answer, LogQuery, Question, Subject, Task, View};
use inquest_find::{Call, Reply, Walk, serve};
use inquest_log::{Page, PageRef, PageSet, Pages, Read};
use inquest_roster::{Hash, Incarnation, Signer};

use crate::stage::{Reading, Stage, id, operator};

const PARTS: usize = 2_500;

/// A tuple that rests on all parts, which came in several blocks.
fn gathered() -> (Stage, Question) {
    let rules = "input part(index: int). input start(). derived got(index: int). derived whole().
        rule take: got(Index) :- part(Index).
        rule gather: whole() :- start(), every part(Index) has got(Index).";
    let mut stage = Stage::of(1, rules, &[]);
    let from = stage.now;
    for index in 0..PARTS {
        stage.put(0, &format!("part({index})"));
        if index % 500 == 0 {
            stage.wait(1);
        }
    }
    stage.put(0, "start()");
    stage.wait(2);
    let mut question =
        stage.question(Subject::Burst { node: id(0), pattern: stage.pattern("whole()") });
    question.scope.from = from;
    (stage, question)
}

/// Also gives the number of blocks that it waited for.
fn ask_waiting(stage: &Stage, question: &Question, spoil: fn(&mut Reply)) -> (Walk, Answer, usize) {
    let (cluster, pages) = (stage.cluster.clone(), stage.nodes[0].pages.clone());
    let signer = Signer::new(operator(), cluster.rosters(), id(9), Incarnation::default());
    let waits = Arc::new(AtomicUsize::new(0));
    let counted = waits.clone();
    let call: Call = Arc::new(move |_, request| {
        counted.fetch_add(1, Relaxed);
        let mut reply = serve(&cluster, &signer, &pages, &request);
        spoil(&mut reply);
        Some(reply)
    });
    let mut walk = stage.start(question.clone());
    let verdict = walk.drive(|jobs| {
        for job in jobs {
            job.fetch_blocks_with(call.clone());
            job.complete(|source, request| stage.reply(source, request));
        }
    });
    (walk, verdict.answer, waits.load(Relaxed))
}

#[test]
fn blocks_that_tasks_wait_for_change_no_answer_whatever_their_source_sends() {
    let (stage, question) = gathered();
    let usual = stage.finish(stage.start(question.clone())).1.answer;
    assert!(usual.is_clean() && usual.vertices.len() > 2 * PARTS);
    let spoils: [fn(&mut Reply); 4] = [
        |_| {},
        |reply| reply.pages.clear(),
        |reply| reply.pages.truncate(1),
        |reply| reply.pages.iter_mut().for_each(|page| page.bytes = vec![0, 4, 4].into()),
    ];
    for spoil in spoils {
        let (walk, answer, waits) = ask_waiting(&stage, &question, spoil);
        assert!((1..20).contains(&waits), "{waits}");
        let offline = walk.proof().check(&stage.cluster).unwrap().answer;
        for other in [answer, offline] {
            assert!(Answer { stats: usual.stats, ..other } == usual);
        }
    }
}

#[test]
fn a_table_that_outlasts_a_reply_is_read_by_blocks() {
    let mut stage = Stage::of(1, "input item(index: int -> text: text).", &[]);
    for index in 0..30_000_u32 {
        let noise = (0..3).map(|part| {
            Hash::of_value("noise", &(index, part)).0.map(|it| format!("{it:02x}")).concat()
        });
        stage.put(0, &format!("item({index}, \"{}\")", String::from_iter(noise)));
        if index % 5_000 == 0 {
            stage.wait(1);
        }
    }
    stage.wait(2);
    let question = stage.question(Subject::Get { node: id(0), pattern: stage.pattern("item") });
    let (_, answer, waits) = ask_waiting(&stage, &question, |_| {});
    assert!(answer.is_clean() && answer.tuples.len() == 30_000 && waits > 0, "{waits}");
    assert_eq!(answer.stats.round_trips as usize, 1 + waits);
    let (_, unserved, _) = ask_waiting(&stage, &question, |reply| reply.pages.clear());
    assert!(Answer { stats: answer.stats, ..unserved } == answer);
}

#[test]
fn a_large_proof_needs_no_hints_and_gives_its_answer_whatever_starts_it_lists() {
    let (stage, question) = gathered();
    let event = Subject::Event { node: id(0), position: stage.held(0, "whole()") };
    for question in [question, stage.question(event)] {
        let (walk, verdict) = stage.finish(stage.start(question));
        assert!(walk.hints().is_empty());
        let junk = [0, 7].map(|node| (id(node), Task::Query(LogQuery::Cell([3, 9].into()))));
        let mut proof = walk.proof();
        proof.list_starts(&junk.each_ref());
        let offline = proof.check(&stage.cluster).unwrap().answer;
        assert!(Answer { stats: verdict.answer.stats, ..offline } == verdict.answer);
    }
}

const PREFIXES: usize = 2_000;

fn origin(number: usize) -> String {
    format!("originate(11.{}.{}.0/24)", number / 256, number % 256)
}

/// Neighbours by key lie far apart in each log, and a snapshot has them all.
fn scattered() -> Stage {
    let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1)]);
    for number in 0..PREFIXES {
        stage.put(0, &origin(number * 797 % PREFIXES));
        if number % 50 == 49 {
            stage.settle();
        }
    }
    stage.wait(90);
    stage
}

struct Counted<'a>(&'a PageSet, AtomicUsize);

impl Pages for Counted<'_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.1.fetch_add(1, Relaxed);
        self.0.page(reference)
    }
}

#[test]
fn a_whole_table_is_read_page_by_page_and_checked_in_the_same_request() {
    let stage = scattered();
    let pattern = stage.pattern("originate(_)");
    let (head, pages) = (stage.head(0), Counted(&stage.nodes[0].pages, 0.into()));
    let held = View::new(&stage.cluster, &head, &pages).live(&pattern, head.body.end).unwrap();
    assert!(held.len() == PREFIXES && held.is_sorted_by_key(|it| &it.0));
    assert!(pages.1.load(Relaxed) < PREFIXES / 2, "{:?} visits", pages.1);

    let answer = stage.ask(Subject::Get { node: id(0), pattern });
    assert!(answer.is_clean() && answer.tuples.len() == PREFIXES);
    assert_eq!(answer.stats.round_trips, 1);
}

#[test]
fn one_ignored_withdrawal_among_a_whole_table_names_its_node() {
    let mut stage = scattered();
    stage.retract(0, &origin(1_234));
    let withdrawal = stage.tell(0, 1);
    stage.admit(1, &withdrawal);
    stage.wait(2);
    let answer = stage.ask(Subject::Get { node: id(2), pattern: stage.pattern("route(_)") });
    assert_eq!((answer.named(), answer.tuples.len()), (vec!["r-1 bad-batch".into()], PREFIXES));
}
