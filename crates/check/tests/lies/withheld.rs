//! Whoever fetches the pages can leave any of them out, and must get no more than a gap for it.

use inquest_check::{
    Answer, Cluster, Conclude, Damaged, Excerpt, Proof, Question, Subject, Verifier,
};
use inquest_find::Reply;
use inquest_log::{Packed, Page, PageSet};
use inquest_roster::Standing;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::departures::exclude;
use crate::sources::random_run;
use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

/// `r-1` leaves out a better offer and its withdrawal, both well inside the window.
#[test]
fn no_page_that_is_left_out_turns_a_lie_into_a_clean_answer() {
    let (mut stage, origin) = (Stage::new(&[(0, 1, 9), (1, 2, 1)]), format!("originate({PREFIX})"));
    stage.open(2, 1);
    stage.put(0, &origin);
    stage.wait(10);
    let from = stage.now;
    stage.wait(3);
    for write in [Stage::put, Stage::retract] {
        write(&mut stage, 2, &origin);
        let batch = stage.tell(2, 1);
        stage.admit(1, &batch);
        stage.wait(3);
    }
    let mut question =
        stage.question(Subject::History { node: id(1), pattern: stage.pattern(ROUTE) });
    question.scope.from = from;
    assert_eq!(stage.walk(question.clone()).1.answer.named(), ["r-1 bad-batch"]);
    assert_eq!(without_each_page(&stage, 2, question).iter().position(Answer::is_clean), None);
}

#[test]
fn damage_to_an_owners_copy_is_listed_only_if_no_witness_makes_it_good() {
    for has_witnesses in [true, false] {
        let mut stage = Stage::converged(&[(0, 1, 1)]);
        stage.meddle = Box::new(move |signer, request, reply| {
            let (owner, page) = (request.head.signer, request.head.body.root_page()?);
            if owner == id(0) && signer.node == owner {
                let damaged = Some(signer.sign(Damaged { owner, page }));
                return Some(Reply { damaged, pages: Vec::new().into(), served: None, ..reply });
            }
            (owner != id(0) || has_witnesses).then_some(reply)
        });
        let answer = stage.why(1, ROUTE);
        assert_eq!(answer.is_clean(), has_witnesses, "{answer:#?}");
        assert_eq!(answer.named() == ["r-0 damage"], !has_witnesses);
    }
}

#[test]
fn a_page_that_is_left_out_changes_no_complete_answer() {
    for seed in 0..6 {
        let stage = random_run(&mut ChaCha8Rng::seed_from_u64(seed));
        let (node, pattern) = (id(3), stage.pattern(ROUTE));
        let subjects = [
            Subject::Burst { node, pattern: pattern.clone() },
            Subject::WhyNot { node, pattern: pattern.clone() },
            Subject::Effects { node: id(0), pattern: Some(pattern.clone()) },
            Subject::History { node: id(1), pattern },
        ];
        for subject in subjects {
            let mut question = stage.question(subject);
            question.scope.from = question.scope.to.minus_ms(1_500);
            let whole = stage.walk(question.clone()).1.answer;
            let answers = (0..4).flat_map(|log| without_each_page(&stage, log, question.clone()));
            for answer in answers.filter(|answer| answer.complete) {
                assert_eq!(Answer { stats: whole.stats, ..answer }, whole, "seed {seed}");
            }
        }
    }
}

/// The walk must get all that the other pages give, also those that it asks for after the loss.
#[test]
fn a_page_that_nobody_serves_costs_no_other_page() {
    let mut stage = random_run(&mut ChaCha8Rng::seed_from_u64(1));
    let subject = Subject::Burst { node: id(3), pattern: stage.pattern(ROUTE) };
    let mut question = stage.question(subject);
    question.scope.from = question.scope.to.minus_ms(1_500);
    for log in 0..4 {
        let (whole, best) =
            (loose(&stage.nodes[log].pages), without_each_page(&stage, log, question.clone()));
        for (lost, best) in best.into_iter().enumerate() {
            let others = whole.iter().filter(|page| **page != whole[lost]);
            stage.nodes[log].pages = others.cloned().collect();
            // An asker that has kept no pages of notes from the last walk.
            stage.cluster = Cluster::new(stage.cluster.rosters().clone()).unwrap().into();
            let answer = stage.walk(question.clone()).1.answer;
            assert_eq!(answer.vertices.len(), best.vertices.len(), "log {log}, page {lost}");
            assert_eq!(answer.missing.len(), best.missing.len(), "log {log}, page {lost}");
        }
        stage.nodes[log].pages = whole.into_iter().collect();
    }
}

/// Each page by itself, as in a proof, with the pieces of bundles.
fn loose(stored: &PageSet) -> Vec<Packed> {
    let tops = stored.packed().into_iter().map(|packed| Page::unpack(&packed).unwrap());
    let with_pieces = |top: Page| {
        let pieces = Vec::from_iter((1..).map_while(|piece| top.piece(piece)));
        [top].into_iter().chain(pieces)
    };
    tops.flat_map(with_pieces).map(|page| page.packed().clone()).collect()
}

/// The answers from all pages but one of a node's log.
pub fn without_each_page(stage: &Stage, log: usize, question: Question) -> Vec<Answer> {
    let walk = stage.start(question.clone());
    let seal = walk.proof().seal.as_ref().clone().certify(stage.cluster.rosters()).unwrap();
    let verifier = Verifier::new(stage.cluster.clone(), seal, question).unwrap();
    // Each proof then has the notaries' pages too.
    let keys = ["link(_)", "originate(_)", "deny(_, _)"].map(|it| stage.pattern(it)).into();
    let all =
        inquest_check::notes::NotesQuery { keys, to: stage.now.minus_ms(1), ..Default::default() };
    verifier.fleet_notes([], &all).ok();
    let whole = |node: usize| Excerpt {
        pages: loose(&stage.nodes[node].pages).into(),
        ..Excerpt::default()
    };
    let without = |page| {
        let mut excerpts: Vec<_> =
            (0..stage.nodes.len()).map(|node| (id(node), whole(node))).collect();
        excerpts[log].1.pages.remove(page);
        Proof::new(&verifier, excerpts).check(&stage.cluster).unwrap().answer
    };
    (0..whole(log).pages.len()).map(without).collect()
}

/// Without its sender's log, each of a link's messages is in doubt.
#[test]
fn a_long_account_of_a_sender_that_is_not_served_has_no_permanent_gap() {
    let (mut stage, origin) = (Stage::new(&[(0, 1, 1)]), format!("originate({PREFIX})"));
    stage.wait(2);
    let from = stage.now;
    for write in [Stage::put, Stage::retract].repeat(300) {
        write(&mut stage, 0, &origin);
        stage.settle();
    }
    stage.wait(3);
    let mut question =
        stage.question(Subject::History { node: id(1), pattern: stage.pattern(ROUTE) });
    question.scope.from = from;
    let ask = |stage: &Stage, most| {
        let mut walk = stage.start(question.clone()).comparing_at_most(most);
        walk.run(|source, request| stage.reply(source, request)).answer
    };
    assert!(ask(&stage, 50_000).complete);
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(0)).then_some(reply));
    for most in [usize::MAX, 50_000] {
        let missing = ask(&stage, most).missing;
        assert!(!missing.is_empty() && missing.iter().all(|gap| gap.retry), "{missing:?}");
        assert_eq!(missing.iter().any(|gap| gap.reason.contains("compare")), most == 50_000);
    }
}

/// A head is sealed on its owner's word that witnesses have the log.
#[test]
#[should_panic(expected = "the answer has become partial")]
fn known_issue_a_complete_answer_outlasts_a_liar_that_gave_its_log_to_no_witness() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let subject = Subject::Burst { node: id(1), pattern: stage.pattern(ROUTE) };
    let question = stage.question(subject);
    stage.meddle = Box::new(|signer, request, reply| {
        (request.head.signer != id(0) || signer.node == id(0)).then_some(reply)
    });
    assert!(stage.walk(question.clone()).1.answer.complete);
    exclude(&mut stage, 0, Standing::Retired);
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(0)).then_some(reply));
    assert!(stage.walk(question).1.answer.complete, "the answer has become partial");
}
