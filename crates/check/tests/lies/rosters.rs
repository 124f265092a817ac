//! Answers across changes of the roster.

use std::sync::Arc;

use inquest_check::answer::{Kind, Status};
use inquest_check::seal::Uncertified;
use inquest_check::{
    Answer, Claim, Content, Damaged, Evidence, KnownLie, Match, Proof, Rejected, Row, Seal, Served,
    Subject, check_file, save_answer,
};
use inquest_find::{Reply, Walk, serve};
use inquest_log::{Batch, Cursor, Entry, Head, Message};
use inquest_roster::{Hash, Member, Signed, Signer, Standing};

use crate::files::resaved;
use crate::stage::{PREFIX, ROUTE, Reading, Stage, id, key, operator};

#[test]
fn quarantining_a_node_does_not_change_an_older_answer() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    let pattern = stage.pattern(&format!("advert(_, {PREFIX})"));
    let question = stage.question(Subject::WhyNot { node: id(1), pattern });
    let before = stage.walk(question.clone()).1.answer;
    stage.amend(|roster| roster.nodes[4].standing = Standing::Quarantined);
    let after = stage.walk(question).1.answer;
    assert!(before.complete && after.complete);
    assert_eq!(before.digest, after.digest);
}

/// Walks under a seal from the first roster's notaries, in which `r-0` has this head.
fn sealed_by_founders(stage: &Stage, head: Signed<Head>) -> (Proof, Answer) {
    let first = stage.cluster.rosters().up_to(0).unwrap();
    let heads = (1..5).map(|node| stage.head(node)).chain([head]);
    let rows = heads.map(|head| Row::new(head, Vec::new()));
    let signers = stage.nodes[1..].iter().map(|node| &node.signer);
    let seal = Seal::signed_by(signers, &first, 1, stage.now, rows).certify(&first).unwrap();
    let subject = Subject::Why { node: id(1), pattern: stage.pattern(ROUTE), change: None };
    let mut walk = Walk::new(stage.cluster.clone(), seal, stage.question(subject)).unwrap();
    let verdict = walk.run(|_, request| {
        let node = &stage.nodes[request.head.signer.index()];
        Some(serve(&stage.cluster, &node.signer, &node.pages, request))
    });
    (walk.proof(), verdict.answer)
}

/// Four of the five first notaries are among the five that may lie in a fleet of 100.
#[test]
fn former_notaries_speak_neither_for_a_correct_node_nor_for_a_later_roster() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let made_up = Signer { key: key(1), ..stage.nodes[0].signer.clone() }.sign(stage.head(0).body);
    let (forged, _) = sealed_by_founders(&stage, made_up);
    let (old, answer) = sealed_by_founders(&stage, stage.head(0));
    let file = save_answer(&answer, &old, stage.cluster.rosters(), &operator());
    let is_former =
        |stage: &Stage| match check_file(file.as_bytes(), &stage.cluster).unwrap().content {
            Content::Answer { has_former_notaries, .. } => has_former_notaries,
            Content::Evidence { .. } => panic!(),
        };
    assert!(!is_former(&stage));

    stage.amend(|roster| {
        let first = roster.nodes[0].clone();
        let added = |n| Member { name: format!("r-{n}"), key: key(n).public(), ..first.clone() };
        roster.nodes.extend((5..100).map(added));
    });
    assert!(is_former(&stage));
    assert!(!check_file(file.as_bytes(), &stage.cluster).unwrap().is_confirmed());
    let (new, _) = sealed_by_founders(&stage, stage.head(0));
    assert!(matches!(forged.check(&stage.cluster), Err(Rejected::Seal(Uncertified::Head))));
    assert!(matches!(new.check(&stage.cluster), Err(Rejected::Seal(Uncertified::Former))));
}

/// Thieves of the former keys could have made the same bytes, so no offline check can do better.
#[test]
#[should_panic(expected = "a true answer is not confirmed")]
fn known_issue_a_saved_answer_is_confirmed_after_its_notaries_get_new_keys() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let (proof, answer) = sealed_by_founders(&stage, stage.head(0));
    let file = save_answer(&answer, &proof, stage.cluster.rosters(), &operator());
    let of_its_time = stage.cluster.clone();
    replace_the_keys_of_notaries(&mut stage);
    assert!(check_file(file.as_bytes(), &of_its_time).unwrap().is_confirmed());
    let today = check_file(file.as_bytes(), &stage.cluster).unwrap();
    assert!(today.is_confirmed(), "a true answer is not confirmed");
}

/// `r-0` lies and keeps its key. With the former keys of the others it seals a second log of its own.
#[test]
fn a_second_past_from_former_notaries_is_not_confirmed_although_its_logs_have_present_keys() {
    let [true_past, made_up] = [PREFIX, "10.9.0.0/16"].map(|prefix| {
        let mut stage = Stage::new(&[]);
        stage.put(0, &format!("originate({prefix})"));
        stage.wait(1);
        let subject = Subject::Get { node: id(0), pattern: stage.pattern("originate(_)") };
        let (walk, verdict) = stage.walk(stage.question(subject));
        let file =
            save_answer(&verdict.answer, &walk.proof(), stage.cluster.rosters(), &operator());
        replace_the_keys_of_notaries(&mut stage);
        let checked = check_file(file.as_bytes(), &stage.cluster).unwrap();
        assert!(verdict.answer.is_clean() && !checked.is_confirmed());
        (verdict.answer, checked.rosters.fingerprint())
    });
    assert_eq!((true_past.0.question, true_past.1), (made_up.0.question, made_up.1));
    assert_ne!(true_past.0.digest, made_up.0.digest);
}

fn replace_the_keys_of_notaries(stage: &mut Stage) {
    stage.amend(|roster| {
        (1..5).for_each(|node| roster.nodes[node].key = key(50 + node as u8).public())
    });
}

/// Gives `r-0` a new key, and returns the old one.
pub fn rotate(stage: &mut Stage) -> Signer {
    let stolen = stage.nodes[0].signer.clone();
    stage.amend(|roster| roster.nodes[0].key = key(50).public());
    stage.nodes[0].signer.key = key(50);
    stage.nodes.iter_mut().for_each(|node| node.signer.follow(stage.cluster.rosters()));
    stage.wait(1);
    stolen
}

fn rotated(links: &[(usize, usize, u32)]) -> (Stage, Signer) {
    let mut stage = Stage::new(links);
    let stolen = rotate(&mut stage);
    (stage, stolen)
}

/// A batch for `r-1` with an offer that `r-0` has not logged, under its key or a stolen one.
fn unlogged_offer(stage: &mut Stage, stolen: Option<&Signer>) -> Batch {
    stage.open(0, 1);
    stage.flush(0);
    let mut forged = stage.batch(0, 1);
    let span = forged.commitment.body.sent.as_mut().unwrap();
    let tuple = stage.tuple(&format!("advert(r-0, {PREFIX}, 0, [r-0])"));
    forged.messages = vec![Message { tuple, present: true, sent_at: span.until - 1 }];
    (span.count, span.hash) = (1, Message::hash_all(&forged.messages));
    forged.commitment = stolen.unwrap_or(&stage.nodes[0].signer).sign(forged.commitment.body);
    forged
}

/// A gateway checks a lie once, and the words for it depend on the roster.
#[test]
fn a_lie_that_was_checked_before_a_rotation_is_saved_as_a_check_finds_it() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    let (question, batch) = (
        stage.question(Subject::Get { node: id(1), pattern: stage.pattern("link(_)") }),
        unlogged_offer(&mut stage, None),
    );
    let position = stage.log(1, Entry::Batch(batch.commitment.into()));
    stage.close(1_000);
    let (head, claim) = (stage.head(1), Claim::BadBatch { position });
    let evidence = Evidence::prove(&stage.cluster, &head, &stage.nodes[1].pages, claim);
    let lie = Arc::new(KnownLie::check(evidence.unwrap().unwrap(), &stage.cluster).unwrap());
    let save = |stage: &Stage| {
        let mut walk = stage.start(question.clone());
        assert!(walk.know(lie.clone()) && !walk.know(lie.clone()));
        let answer = walk.run(|source, request| stage.reply(source, request)).answer;
        assert_eq!(answer.known_liars.as_ref().unwrap().len(), 1);
        save_answer(&answer, &walk.proof(), stage.cluster.rosters(), &operator())
    };
    let before = save(&stage);
    rotate(&mut stage);
    let check = |file: &str| check_file(file.as_bytes(), &stage.cluster).unwrap().matches;
    let after = save(&stage);
    assert_eq!([check(&before), check(&after)], [Match::Exact; 2]);
    let stale = resaved(&after, ", under a key that has since been replaced", "");
    assert_eq!(check(&stale), Match::Reworded);
}

#[test]
fn a_replaced_key_does_not_frame_its_node() {
    let (mut stage, stolen) = rotated(&[(0, 1, 1)]);
    let forged = unlogged_offer(&mut stage, Some(&stolen));
    stage.accept(1, &forged);
    stage.close(1_000);
    let answer = stage.why_event(1, stage.held(1, "advert(r-0)"));
    assert!(answer.faults.is_empty(), "{:?}", answer.named());
    assert_eq!(answer.vertex(1, Kind::Receive).status, Status::Unverified);
}

#[test]
fn a_replaced_key_acknowledges_nothing() {
    let (mut stage, stolen) = rotated(&[(0, 1, 1)]);
    stage.close(1_000);
    stage.put(1, &format!("originate({PREFIX})"));
    let span = stage.tell(1, 0).commitment.body.sent.unwrap();
    let mut ack = stage.batch(0, 1);
    ack.commitment.body.received = Some(Cursor { session: span.session, until: span.until });
    ack.commitment = stolen.sign(ack.commitment.body);
    stage.close(100);
    stage.accept(1, &ack);
    stage.close(1_000);
    let mut question =
        stage.question(Subject::History { node: id(0), pattern: stage.pattern(ROUTE) });
    question.scope.from = question.scope.to.minus_ms(1_500);
    let answer = stage.walk(question).1.answer;
    assert!(answer.is_clean(), "{answer:#?}");
}

/// `r-0` rightly routes by `r-2`, since the better offer of `r-1` never reached it.
#[test]
fn an_acknowledgement_under_a_replaced_key_casts_no_doubt_on_any_step() {
    for (beyond, wait_ms) in [(0, 100), (1_000, 100), (0, 3_000)] {
        let (mut stage, stolen) = rotated(&[(0, 1, 1), (0, 2, 9)]);
        stage.close(1_000);
        stage.put(1, &format!("originate({PREFIX})"));
        let span = stage.tell(1, 0).commitment.body.sent.unwrap();
        let mut ack = stage.batch(0, 1);
        let until = span.until + beyond;
        ack.commitment.body.received = Some(Cursor { session: span.session, until });
        ack.commitment = stolen.sign(ack.commitment.body);
        stage.accept(1, &ack);
        stage.close(wait_ms);
        stage.put(2, &format!("originate({PREFIX})"));
        let offer = stage.tell(2, 0);
        stage.accept(0, &offer);
        (0..3).for_each(|_| stage.close(1_000));
        let (node, pattern) = (id(0), stage.pattern(ROUTE));
        for subject in [
            Subject::Get { node, pattern: pattern.clone() },
            Subject::Burst { node, pattern: pattern.clone() },
            Subject::Why { node, pattern, change: None },
        ] {
            let answer = stage.ask(subject);
            assert!(answer.is_clean(), "{beyond} {wait_ms} {answer:#?}");
        }
    }
}

#[test]
fn a_replaced_key_does_not_vouch_for_records_that_its_node_lacks() {
    let (mut stage, stolen) = rotated(&[(0, 1, 1)]);
    let mut forged = unlogged_offer(&mut stage, None);
    forged.commitment.body.sent.as_mut().unwrap().until += 1_000;
    forged.commitment = stolen.sign(forged.commitment.body);
    stage.accept(1, &forged);
    stage.close(1_000);
    let answer = stage.why(1, ROUTE);
    assert!(answer.faults.is_empty(), "{:?}", answer.named());
    assert_eq!(answer.root_status(), Status::Unverified);
}

#[test]
fn evidence_that_needs_a_replaced_key_counts_against_that_key() {
    let (stage, stolen) = rotated(&[(0, 1, 1)]);
    let (head, root) = (stage.head(0), Hash::of("made up", &[]));
    let two_heads =
        Evidence::TwoHeads([head.clone(), stolen.sign(Head { root, ..head.body })].into());
    let listed = vec![(head.body.root_page().unwrap().id, root)];
    let served = Box::new(stolen.sign(Served::of(head.body.root, &listed)));
    for evidence in [two_heads, Evidence::FalseReply { head, served, listed, path: Vec::new() }] {
        assert!(evidence.verify(&stage.cluster).unwrap().summary.ends_with("since been replaced"));
        assert_eq!(evidence.roster_version(), 0);
    }
}

#[test]
fn a_gateway_cannot_accuse_a_node_with_a_key_that_the_client_knows_to_be_replaced() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let (head, root) = (stage.head(0), Hash::of("made up", &[]));
    let forged = stage.nodes[0].signer.sign(Head { root, ..head.body });
    let two_heads = Evidence::TwoHeads([head, forged].into());
    let question = stage.question(Subject::Event { node: id(1), position: stage.held(1, ROUTE) });
    let (mut walk, _) = stage.walk(question);
    let beside_pages = walk.edited_proof(|node, excerpt| {
        excerpt.evidence = (node == id(0)).then(|| two_heads.clone());
    });
    assert!(walk.know(KnownLie::check(two_heads, &stage.cluster).unwrap().into()));
    let proofs = [beside_pages, walk.proof()];
    let accuse = |stage: &Stage| {
        let answers = proofs.each_ref().map(|it| it.check(&stage.cluster).unwrap().answer);
        answers.map(|it| it.names_a_liar() || it.known_liars.is_some_and(|it| !it.is_empty()))
    };
    assert_eq!(accuse(&stage), [true; 2], "while the key is the node's");
    rotate(&mut stage);
    assert_eq!(accuse(&stage), [false; 2]);
}

#[test]
fn a_reply_does_not_bring_in_what_a_replaced_key_admits() {
    let (mut stage, stolen) = rotated(&[(0, 1, 1)]);
    let page = stage.head(0).body.root_page().unwrap();
    let damaged = Some(stolen.sign(Damaged { owner: id(0), page }));
    stage.meddle = Box::new(move |_, _, reply| Some(Reply { damaged: damaged.clone(), ..reply }));
    let answer = stage.why_not(1, ROUTE);
    assert!(answer.is_clean(), "{:?}", answer.named());
}

#[test]
fn replacing_a_liars_key_does_not_change_an_older_answer() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    let batch = unlogged_offer(&mut stage, None);
    stage.accept(1, &batch);
    stage.close(1_000);
    let question = stage.question(Subject::Event { node: id(1), position: stage.held(1, ROUTE) });
    let before = stage.walk(question.clone()).1;
    rotate(&mut stage);
    let after = stage.walk(question).1;
    assert_eq!(after.answer.named(), ["r-0 sent-otherwise"]);
    assert_eq!(before.answer.vertices, after.answer.vertices);
    assert_eq!(after.evidence[0].roster_version(), 0, "it counts against the old key only");
}

#[test]
fn a_replaced_key_does_not_keep_a_withdrawn_belief_alive() {
    let (mut stage, stolen) = rotated(&[(0, 1, 1)]);
    stage.put(0, &format!("originate({PREFIX})"));
    stage.wait(1);
    let mut heartbeat = stage.batch(0, 1);
    stage.retract(0, &format!("originate({PREFIX})"));
    stage.flush(0);
    stage.close(60_000);
    heartbeat.commitment.body.time = stage.now;
    heartbeat.commitment = stolen.sign(heartbeat.commitment.body);
    stage.admit(1, &heartbeat);
    stage.put(1, "link(r-0, 2)");
    stage.close(1_000);
    assert_eq!(stage.why_event(1, stage.held(1, ROUTE)).root_status(), Status::Unverified);
}

#[test]
fn what_a_key_signed_before_it_was_replaced_stands_for_the_hold_time() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.amend(|roster| roster.nodes[0].key = key(50).public());
    stage.nodes[0].signer.key = key(50);
    stage.nodes.iter_mut().for_each(|node| node.signer.follow(stage.cluster.rosters()));
    stage.retract(0, &format!("originate({PREFIX})"));
    stage.flush(0);
    stage.close(1_000);
    stage.put(1, "link(r-0, 2)");
    stage.close(1_000);
    let answer = stage.why(1, ROUTE);
    assert!(answer.is_clean(), "{answer:#?}");
}

/// `r-0` is quarantined before it has sealed its last offer, and comes back with a new key.
#[test]
fn a_node_that_is_back_with_a_new_key_is_the_only_gap_until_it_has_sealed() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, &format!("originate({PREFIX})"));
    stage.settle();
    stage.nodes[0].is_dead = true;
    stage.close(500);
    let pattern = stage.pattern(ROUTE);
    let question = stage.question(Subject::Why { node: id(1), pattern, change: None });
    stage.amend(|roster| roster.nodes[0].standing = Standing::Quarantined);
    stage.amend(|roster| {
        (roster.nodes[0].standing, roster.nodes[0].key) = (Standing::Active, key(50).public());
    });
    (1..stage.nodes.len()).for_each(|node| stage.upgrade(node));
    stage.nodes[0].signer.key = key(50);
    stage.nodes[0].signer.follow(stage.cluster.rosters());
    stage.close(1_000);
    let gaps = stage.walk(question.clone()).1.answer.missing;
    assert!(!gaps.is_empty() && gaps.iter().all(|gap| gap.node == "r-0" && gap.retry), "{gaps:#?}");
    stage.nodes[0].is_dead = false;
    stage.close(1_000);
    let answer = stage.walk(question).1.answer;
    assert!(answer.is_clean(), "{answer:#?}");
}

#[test]
fn a_true_upgrade_is_a_verified_cause() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let rules = "derived known(p: prefix). rule know: known(P) :- route(P, _, _, _).";
    stage.amend(|roster| roster.program += rules);
    stage.upgrade(1);
    stage.wait(1);
    let answer = stage.why(1, &format!("known({PREFIX})"));
    assert!(answer.is_clean(), "{answer:#?}");
    assert_eq!(answer.vertex(1, Kind::Input).tuple, "rules(1)");
}

#[test]
fn a_new_table_is_judged_by_what_it_reads_at_the_upgrade() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let rules = "derived known(p: prefix). rule know: known(P) :- route(P, _, _, _).";
    stage.amend(|roster| roster.program += rules);
    let from = stage.now;
    stage.put(0, "originate(10.9.0.0/16)");
    stage.wait(1);
    stage.upgrade(1);
    stage.wait(1);
    stage.put(0, "originate(10.8.0.0/16)");
    stage.wait(1);
    for prefix in ["10.9.0.0/16", "10.8.0.0/16"] {
        let pattern = stage.pattern(&format!("known({prefix})"));
        let mut question = stage.question(Subject::History { node: id(1), pattern });
        question.scope.from = from;
        let answer = stage.walk(question).1.answer;
        assert!(answer.is_clean() && answer.changes.len() == 1, "{answer:#?}");
    }
}
