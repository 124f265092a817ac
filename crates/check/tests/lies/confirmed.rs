//! What a later roster, or an older label, does to an answer about the past.

use std::sync::Arc;

use inquest_check::{
    Answer, CHECKER, Content, Evidence, Excerpt, KnownLie, Match, Proof, Subject, Verifier,
    check_file, save_answer,
};
use inquest_log::Head;
use inquest_roster::{Hash, Member, Standing};
use inquest_rules::STANDARD;

use crate::bursts::ORIGIN;
use crate::files::resaved;
use crate::stage::{PREFIX, ROUTE, Stage, id, key, operator};

fn get(stage: &Stage) -> Subject {
    Subject::Get { node: id(1), pattern: stage.pattern(ROUTE) }
}

/// What whoever has the key of `r-1` can sign.
fn two_heads(stage: &Stage) -> Evidence {
    let (head, root) = (stage.head(1), Hash::of("made up", &[]));
    let other = stage.nodes[1].signer.sign(Head { root, ..head.body });
    Evidence::TwoHeads([head, other].into())
}

/// A true seal with no pages, and this beside the log of `r-1`.
fn without_pages(stage: &Stage, evidence: Option<Evidence>) -> Proof {
    let question = stage.question(get(stage));
    let seal = Arc::unwrap_or_clone(stage.walk(question.clone()).0.proof().seal);
    let seal = seal.certify(stage.cluster.rosters()).unwrap();
    let verifier = Verifier::new(stage.cluster.clone(), seal, question).unwrap();
    Proof::new(&verifier, vec![(id(1), Excerpt { evidence, ..Excerpt::default() })])
}

#[test]
fn an_older_label_does_not_pass_an_answer_without_its_pages() {
    let stage = crate::older::converged(&[(0, 1, 1)]);
    let proof = without_pages(&stage, None);
    let empty = proof.check(&stage.cluster).unwrap().answer;
    let false_answer = Answer { complete: true, missing: Vec::new(), ..empty };
    let text = save_answer(&false_answer, &proof, stage.cluster.rosters(), &operator());
    for older in 1..CHECKER {
        let label = |number| format!(r#""checker":{number}"#);
        let text = resaved(&text, &label(CHECKER), &label(older));
        assert!(!check_file(text.as_bytes(), &stage.cluster).unwrap().is_confirmed());
    }
}

#[test]
fn a_proof_from_before_a_rotation_brings_no_evidence_under_the_old_key() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let beside_log = without_pages(&stage, Some(two_heads(&stage)));
    let mut walk = stage.walk(stage.question(get(&stage))).0;
    walk.know(Arc::new(KnownLie::check(two_heads(&stage), &stage.cluster).unwrap()));
    let then = stage.cluster.clone();
    stage.amend(|roster| roster.nodes[1].key = key(50).public());

    let accuses =
        |answer: &Answer| answer.names_a_liar() || answer.known_liars.iter().flatten().count() > 0;
    for proof in [beside_log, walk.proof()] {
        let answer = proof.check(&then).unwrap().answer;
        assert!(accuses(&answer));
        assert!(!accuses(&proof.check(&stage.cluster).unwrap().answer));

        let file = save_answer(&answer, &proof, then.rosters(), &operator());
        assert!(check_file(file.as_bytes(), &then).unwrap().is_confirmed());
        let checked = check_file(file.as_bytes(), &stage.cluster).unwrap();
        assert!(checked.matches == Match::FormerKey && !checked.is_confirmed());
        assert!(matches!(checked.content, Content::Answer { answer, .. } if !accuses(&answer)));
    }
}

#[test]
fn nodes_that_joined_later_do_not_outvote_the_roster_of_the_time() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let question = stage.question(Subject::Find { pattern: stage.pattern(ROUTE) });
    let before = stage.walk(question.clone()).1.answer;
    stage.amend(|roster| {
        roster.nodes[1].standing = Standing::Quarantined;
        let first = roster.nodes[0].clone();
        let added = |n| Member { name: format!("r-{n}"), key: key(n).public(), ..first.clone() };
        roster.nodes.extend((5..11).map(added));
    });
    stage.join_new_nodes();
    (0..5).for_each(|node| stage.upgrade(node));
    stage.close(1_000);
    let after = stage.walk(question).1.answer;
    assert!(before.complete && after.complete, "{after:#?}");
    assert_eq!((&after.nodes, &after.digest), (&before.nodes, &before.digest));
}

#[test]
fn new_rules_change_no_answer_about_the_time_before_them() {
    let mut stage = Stage::converged(&[(0, 1, 1), (0, 2, 4), (1, 2, 1), (1, 3, 7), (2, 3, 1)]);
    let (node, pattern, from) = (id(3), stage.pattern(ROUTE), stage.now);
    stage.retract(0, &format!("originate({PREFIX})"));
    stage.wait(3);
    let questions = [
        Subject::Burst { node, pattern: pattern.clone() },
        Subject::WhyLate { node, pattern: pattern.clone() },
        Subject::WhyNot { node, pattern: pattern.clone() },
        Subject::WhyStill { node, pattern: pattern.clone() },
        Subject::History { node, pattern },
        Subject::Effects { node: id(0), pattern: Some(stage.pattern("originate(_)")) },
    ];
    let mut questions = questions.map(|subject| stage.question(subject));
    questions[0].scope.from = from;
    stage.wait(3);
    let past = |stage: &Stage| {
        let answers = questions.clone().map(|question| stage.walk(question).1.answer);
        answers.map(|it| Answer { seal: <_>::default(), stats: <_>::default(), ..it })
    };
    let before = past(&stage);
    assert!(before.iter().all(|answer| answer.complete));

    let order = "min cost, min len(path), min next_hop";
    assert!(stage.cluster.roster().program.contains(order));
    stage.amend(|it| it.program = it.program.replace(order, "max cost, max next_hop"));
    (0..5).for_each(|node| stage.upgrade(node));
    stage.close(1_000);
    for (before, after) in before.into_iter().zip(past(&stage)) {
        assert_eq!(before, Answer { nearest: before.nearest.clone(), ..after });
    }
}

/// `r-3` had a dear route over its own link, and then for a short while a cheaper and longer one.
#[test]
fn a_new_preference_changes_no_past_why_not_in_a_large_fleet() {
    let mut stage = Stage::of(17, STANDARD, &[(0, 3, 10), (0, 1, 1), (1, 2, 1), (2, 3, 1)]);
    let filter = format!("deny(r-1, {PREFIX})");
    stage.put(0, &filter);
    stage.put(0, ORIGIN);
    stage.wait(2);
    stage.retract(0, &filter);
    stage.wait(1);
    stage.retract(0, ORIGIN);
    stage.wait(2);
    let question = stage.question(Subject::WhyNot { node: id(3), pattern: stage.pattern(ROUTE) });
    let before = stage.walk(question.clone()).1.answer;

    stage.amend(|it| {
        it.program = it.program.replace("min cost, min len(path)", "min len(path), min cost")
    });
    (0..17).for_each(|node| stage.upgrade(node));
    stage.close(1_000);
    let after = stage.walk(question).1.answer;
    assert!(before.is_clean() && after.is_clean());
    assert_eq!(after.digest, before.digest);
}
