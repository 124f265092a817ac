//! Losses that a node has admitted beside its log.

use std::sync::Arc;

use inquest_check::answer::{Gap, Outcome, Status};
use inquest_check::seal::{LossKind, SealedLoss};
use inquest_check::{
    Answer, Cluster, Evidence, KnownLie, LostSpan, Match, Question, Subject, check_file,
    save_answer,
};
use inquest_find::Walk;
use inquest_log::{Entry, Log, Packer, PageSet};
use inquest_roster::{Doubt, Era, Hash, Signer, Time};
use inquest_rules::Engine;

use crate::bursts::ORIGIN;
use crate::reruns::detour;
use crate::rosters::rotate;
use crate::stage::{Conduct, ROUTE, Reading, Stage, id, key, operator};

const LOST: &str = "originate(172.16.0.0/16)";
const LOST_ROUTE: &str = "route(172.16.0.0/16)";

#[test]
fn a_search_that_finds_nothing_has_a_gap_for_a_span_that_it_went_through() {
    for was_withdrawn in [false, true] {
        let mut stage = Stage::converged(&[(0, 1, 1), (2, 3, 1)]);
        if was_withdrawn {
            give_and_withdraw(&mut stage);
        }
        let (loss, _) = lose_some_seconds(&mut stage);
        for subject in searches(&stage) {
            let answer = ask(&stage, stage.question(subject), &loss);
            assert!(has_gap(&answer), "{was_withdrawn} {:?} {:?}", answer.question, answer.outcome);
            assert_ne!(answer.outcome, Some(Outcome::NeverOriginated));
        }
    }
}

#[test]
fn but_not_for_one_before_the_last_withdrawal_or_the_lookback() {
    for is_withdrawn in [false, true] {
        let mut stage = Stage::converged(&[(0, 1, 1), (2, 3, 1)]);
        let (loss, _) = lose_some_seconds(&mut stage);
        match is_withdrawn {
            true => give_and_withdraw(&mut stage),
            false => stage.lookback_ms = 2_000,
        }
        let standing =
            Subject::Why { node: id(1), pattern: stage.pattern("route(_)"), change: None };
        for subject in searches(&stage).into_iter().chain([standing, get(&stage)]) {
            let answer = ask(&stage, stage.question(subject), &loss);
            assert!(answer.complete, "{:?} {:?}", answer.question, answer.missing);
        }
    }
}

#[test]
fn no_absence_is_verified_in_a_span() {
    let mut stage = Stage::converged(&[(0, 1, 1), (2, 3, 1)]);
    let (loss, within) = lose_some_seconds(&mut stage);
    let status_at = |time| {
        let subject = Subject::WhyNot { node: id(0), pattern: stage.pattern(LOST) };
        ask(&stage, at(&stage, subject, time), &loss).root_status()
    };
    assert_eq!(status_at(within), Status::Unverified);
    assert_eq!(status_at(within.plus_ms(4_000)), Status::Verified);
}

/// A gateway passes on the proof of a walk that was told of no admission.
#[test]
fn a_proof_that_leaves_out_an_admission_has_a_gap() {
    let mut stage = Stage::converged(&[(0, 1, 1), (2, 3, 1)]);
    let (loss, within) = lose_some_seconds(&mut stage);
    let question = at(&stage, get(&stage), within);
    assert!(has_gap(&ask(&stage, question.clone(), &loss)));
    assert!(!ask_knowing(&stage, question, &[]).complete, "the loss is hidden");
}

/// A gateway answers under the seal and the roster version from before a recovery.
#[test]
fn a_proof_from_before_a_doubt_has_its_gap() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let from = stage.now;
    stage.wait(8);
    let doubt = Doubt { node: id(0), from, until: from.plus_ms(3_000) };
    let answers = [(0, false), (1, true), (3_000, true), (3_001, false)].map(|(ms, is_doubted)| {
        let (walk, verdict) = stage.walk(at(&stage, get(&stage), from.plus_ms(ms)));
        let file =
            save_answer(&verdict.answer, &walk.proof(), stage.cluster.rosters(), &operator());
        (walk.proof(), file, is_doubted)
    });
    let rosters =
        stage.cluster.rosters().extended_recovering(&key(200), None, vec![doubt], Vec::new());
    stage.cluster = Arc::new(Cluster::new(rosters.unwrap()).unwrap());
    for (proof, file, is_doubted) in answers {
        assert_eq!(has_gap(&proof.check(&stage.cluster).unwrap().answer), is_doubted);
        assert_eq!(has_gap(&stage.walk(proof.question().clone()).1.answer), is_doubted);
        let matches = check_file(file.as_bytes(), &stage.cluster).unwrap().matches;
        assert_eq!(matches, if is_doubted { Match::Doubted } else { Match::Exact });
    }
}

/// The fleet is restored to before its last recovery, and only the client's roster has that.
#[test]
fn a_seal_does_not_speak_for_the_time_of_a_later_era() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let time = stage.now;
    stage.wait(3);
    let era = Era { height: 9, time, horizon: time, table: Hash::default(), unheard: Vec::new() };
    let rosters = stage.cluster.rosters().extended_recovering(&key(200), Some(era), vec![], vec![]);
    let client = Arc::new(Cluster::new(rosters.unwrap()).unwrap());
    for ms in [0, 1] {
        let question = at(&stage, get(&stage), time.plus_ms(ms));
        let (gateway, verdict) = stage.walk(question.clone());
        assert_eq!(gateway.proof().check(&client).unwrap().answer.complete, ms == 0);
        let mut direct = Walk::new(client.clone(), gateway.seal().clone(), question).unwrap();
        assert_eq!(direct.run(|source, it| stage.reply(source, it)).answer.complete, ms == 0);
        let file =
            save_answer(&verdict.answer, &gateway.proof(), stage.cluster.rosters(), &operator());
        let matches = check_file(file.as_bytes(), &client).unwrap().matches;
        assert_eq!(matches, if ms == 0 { Match::Exact } else { Match::Doubted });
    }
}

#[test]
fn a_rollback_that_awaits_recovery_is_a_gap_in_the_proof_too() {
    let stage = Stage::converged(&[(0, 1, 1)]);
    let mut walk = stage.start(stage.question(get(&stage)));
    walk.note_rollback();
    let gaps = stage.finish(walk).1.answer.missing;
    assert!(matches!(&gaps[..], [gap] if gap.node == "r-0" && gap.retry), "{gaps:?}");
}

#[test]
fn blocks_whose_loss_is_accepted_leave_only_permanent_gaps() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let first = stage.nodes[0].packer.head().blocks;
    let time = stage.now.plus_ms(1_500);
    stage.put(0, LOST);
    stage.wait(3);
    let (lost, until) = (first..stage.nodes[0].packer.head().blocks, stage.now);
    stage.wait(5);
    let loss = lose_blocks(&mut stage, lost, until);
    let answer = ask(&stage, at(&stage, get(&stage), time), &loss);
    assert!(has_gap(&answer));
    assert!(answer.missing.iter().all(|gap| !gap.retry), "the gap is said to be temporary");
}

/// The lookback's cutoff is before the first block, and the way there leads through block 15 but not 14.
#[test]
fn the_present_can_be_read_after_the_accepted_loss_of_any_old_block() {
    for number in [14, 15] {
        let mut stage = Stage::converged(&[(0, 1, 1)]);
        while stage.nodes[0].packer.head().blocks < number {
            stage.close(1_000);
        }
        stage.close(1_000);
        let until = stage.nodes[0].packer.head().closed;
        stage.wait(5);
        // Enough records for a snapshot.
        (0..200).for_each(|_| stage.flush(0));
        stage.wait(5);
        let loss = lose_blocks(&mut stage, number..number + 1, until);
        let answer = ask(&stage, at(&stage, get(&stage), stage.now.minus_ms(1_500)), &loss);
        assert!(answer.complete, "block {number} hides the present: {:?}", answer.missing);
    }
}

/// The span may have had a drop.
#[test]
fn what_has_stood_since_before_a_span_has_its_gap() {
    for is_given_again in [false, true] {
        let mut stage = Stage::converged(&[(0, 1, 1), (2, 3, 1)]);
        let (loss, _) = lose_some_seconds(&mut stage);
        if is_given_again {
            for write in [Stage::retract, Stage::put] {
                write(&mut stage, 0, ORIGIN);
                stage.wait(7);
            }
        }
        let (node, input) = (id(0), || stage.pattern(ORIGIN));
        for subject in [
            Subject::WhyStill { node, pattern: input() },
            Subject::WhyStill { node, pattern: stage.pattern(ROUTE) },
            Subject::Why { node, pattern: input(), change: None },
            Subject::Burst { node, pattern: input() },
            Subject::History { node, pattern: input() },
            Subject::Effects { node, pattern: Some(input()) },
        ] {
            let answer = ask(&stage, stage.question(subject), &loss);
            assert_eq!(has_gap(&answer), !is_given_again, "{:?}", answer.question);
            let outcome = if is_given_again { Outcome::NeverRetracted } else { Outcome::Unknown };
            assert_eq!(answer.outcome, answer.question.gone.then_some(outcome));
        }
        assert!(
            ask(&stage, stage.question(Subject::Get { node, pattern: input() }), &loss).complete
        );
    }
}

#[test]
fn an_input_that_was_logged_again_after_a_loss_may_have_been_taken_back() {
    let mut stage = Stage::converged(&[]);
    start_empty(&mut stage, false);
    stage.put(0, ORIGIN);
    stage.wait(9);
    let answer = stage.ask(Subject::WhyStill { node: id(0), pattern: stage.pattern(ORIGIN) });
    assert!(matches!(&answer.missing[..], [gap, ..] if !gap.retry), "{:?}", answer.outcome);
    assert!(stage.ask(Subject::Get { node: id(0), pattern: stage.pattern(ORIGIN) }).is_clean());
}

/// No trail goes through `r-0`. Only a rerun of its rules shows that the `deny` is a cause.
#[test]
fn a_rerun_has_a_gap_for_a_log_that_lost_its_period() {
    for is_total in [false, true] {
        let (mut stage, from) = detour();
        let question =
            stage.question(Subject::Burst { node: id(4), pattern: stage.pattern(ROUTE) });
        let before = stage.walk(question.clone()).1.answer;
        assert!(before.is_clean() && before.root_causes.len() == 2, "{:?}", before.root_causes);
        let after = if is_total {
            stage.wait(2);
            start_empty(&mut stage, true);
            stage.close(1_000);
            stage.walk(question).1.answer
        } else {
            let loss = admit(&mut stage, from, from.plus_ms(1_000));
            ask(&stage, question, &loss)
        };
        let is_the_loss = |gap: &Gap| gap.node == "r-0" && !gap.retry;
        assert!(after.missing.iter().any(is_the_loss), "{is_total} {:?}", after.limits);
    }
}

/// Nothing links the node that is asked to the one with the loss.
#[test]
fn a_why_not_that_asks_the_whole_fleet_has_a_gap_for_a_span_in_its_window() {
    let mut stage = Stage::converged(&[(0, 1, 1), (2, 3, 1)]);
    let (loss, during) = lose_some_seconds(&mut stage);
    let subject = Subject::WhyNot { node: id(3), pattern: stage.pattern(LOST_ROUTE) };
    let answer = ask(&stage, at(&stage, subject, during), &loss);
    assert!(has_gap(&answer) && answer.outcome == Some(Outcome::Unknown));
}

#[test]
fn in_the_second_format_once_no_further_span_can_be_kept_any_time_under_that_key_is_a_gap() {
    let mut stage = Stage::in_second_format(&[(0, 1, 1)]);
    let most = LostSpan::MOST_KEPT;
    let old = (1..=most as u64).map(|end| sign(&stage.nodes[0].signer, Time(0), Time(end)));
    let (old, question): (Vec<_>, _) = (old.collect(), stage.question(get(&stage)));
    assert!(ask_knowing(&stage, question.clone(), &old[1..]).complete);
    assert!(!ask_knowing(&stage, question.clone(), &old).complete);
    rotate(&mut stage);
    stage.wait(2);
    assert!(!ask_knowing(&stage, question, &old).complete);
    assert!(ask_knowing(&stage, stage.question(get(&stage)), &old).complete);
}

#[test]
fn a_span_stays_a_gap_under_a_new_key_and_names_nobody() {
    for found in [Stage::new, Stage::in_second_format] {
        let mut stage = found(&[(0, 1, 1)]);
        let (loss, during) = lose_some_seconds(&mut stage);
        let question = at(&stage, get(&stage), during);
        assert_eq!(ask(&stage, question.clone(), &loss).named(), ["r-0 lost-span"]);
        rotate(&mut stage);
        let answer = ask(&stage, question, &loss);
        assert!(has_gap(&answer) && answer.faults.is_empty());
    }
}

#[test]
fn a_thief_of_the_old_key_makes_no_gap_after_the_first_block_under_the_new_one() {
    let (stage, forged, _) = forge_a_span_for_all_time(Stage::in_second_format(&[(0, 1, 1)]));
    assert!(ask(&stage, stage.question(get(&stage)), &forged).is_clean());
}

#[test]
fn a_thief_of_the_old_key_makes_no_gap_at_all_once_losses_are_sealed() {
    let (stage, forged, before) = forge_a_span_for_all_time(Stage::converged(&[(0, 1, 1)]));
    assert!(ask(&stage, at(&stage, get(&stage), before), &forged).is_clean());
}

/// Also gives a time before the rotation.
fn forge_a_span_for_all_time(mut stage: Stage) -> (Stage, Evidence, Time) {
    let (before, stolen) = (stage.now.minus_ms(1), rotate(&mut stage));
    stage.wait(2);
    (stage, sign(&stolen, Time(0), Time(u64::MAX)), before)
}

fn searches(stage: &Stage) -> [Subject; 6] {
    let (input, route) = (|| stage.pattern(LOST), || stage.pattern(LOST_ROUTE));
    [
        Subject::WhyNot { node: id(0), pattern: input() },
        Subject::WhyNot { node: id(1), pattern: route() },
        Subject::WhyNot { node: id(3), pattern: route() },
        Subject::WhyNot { node: id(3), pattern: stage.pattern("route(172.16.1.1)") },
        Subject::Why { node: id(0), pattern: route(), change: None },
        Subject::Effects { node: id(0), pattern: Some(input()) },
    ]
}

fn get(stage: &Stage) -> Subject {
    Subject::Get { node: id(0), pattern: stage.pattern(LOST) }
}

fn give_and_withdraw(stage: &mut Stage) {
    stage.put(0, LOST);
    stage.wait(2);
    stage.retract(0, LOST);
    stage.wait(2);
}

/// At `r-0`. Gives its admission, and a time in the span.
fn lose_some_seconds(stage: &mut Stage) -> (Evidence, Time) {
    let from = stage.now;
    stage.wait(3);
    let loss = admit(stage, from, stage.now);
    stage.wait(5);
    (loss, from.plus_ms(1_500))
}

/// `r-0` logs a loss, of the time since its last block or of all its pages.
pub fn start_empty(stage: &mut Stage, is_total: bool) {
    let node = &mut stage.nodes[0];
    node.engine = Engine::new(stage.cluster.latest_program().clone(), id(0));
    if is_total {
        (node.packer, node.pages) = (Packer::after_loss(&node.packer.head()), PageSet::new());
    }
    stage.log(0, Entry::Lost);
}

/// `r-0` loses blocks that end at `until`. It admits those, and the earlier ones that they hide.
pub fn lose_blocks(stage: &mut Stage, lost: std::ops::Range<u64>, until: Time) -> Evidence {
    let node = &mut stage.nodes[0];
    let left: PageSet =
        node.pages.packed().into_iter().filter(|page| !lost.contains(&page.id.block)).collect();
    let head = node.packer.head();
    let first = (0..).find(|&number| Log::new(&head, &left).block(number).is_err()).unwrap();
    let from = Log::new(&head, &node.pages).head_at(first).unwrap().closed;
    node.pages = left;
    node.lost.push(SealedLoss { kind: LossKind::Blocks, from, until, blocks: (first, lost.end) });
    sign(&node.signer, from, until)
}

/// `r-1` was not running, so it would have offered `r-0` nothing.
#[test]
fn a_loss_does_not_turn_an_idle_reset_into_a_verified_cause() {
    let mut stage = Stage::new(&[(2, 0, 9), (2, 1, 1), (1, 0, 1)]);
    stage.put(1, "originate(11.0.0.0/8)");
    stage.wait(7);
    stage.nodes[1].conduct = Conduct::Paused(stage.now.plus_ms(60_000));
    stage.wait(5);
    [0, 2].into_iter().for_each(|node| stage.reset(node, 1));
    stage.wait(1);
    let from = stage.now;
    let origin = format!("r-2@{}", stage.put(2, "originate(10.0.0.0/8)"));
    stage.wait(7);
    let question = stage.question(Subject::Burst { node: id(0), pattern: stage.pattern(ROUTE) });
    stage.nodes[1].conduct = Conduct::Correct;
    stage.log(1, Entry::Away { since: stage.head(1).body.closed });
    stage.close(1);
    let complete = stage.walk(question.clone()).1.answer;
    assert!(complete.is_clean() && complete.root_causes == [origin]);
    admit(&mut stage, from, from.plus_ms(1_000));
    let partial = stage.walk(question).1.answer;
    assert_eq!(partial.root_causes, complete.root_causes);
}

/// `r-0` signs it, and has it sealed if the roster's format allows.
fn admit(stage: &mut Stage, from: Time, until: Time) -> Evidence {
    let loss = SealedLoss { kind: LossKind::Writes, from, until, blocks: (0, 0) };
    stage.nodes[0].lost.extend(stage.cluster.seals_losses().then_some(loss));
    sign(&stage.nodes[0].signer, from, until)
}

fn sign(signer: &Signer, from: Time, until: Time) -> Evidence {
    Evidence::LostSpan(signer.sign(LostSpan { from, until }))
}

fn at(stage: &Stage, subject: Subject, time: Time) -> Question {
    let mut question = stage.question(subject);
    (question.scope.from, question.scope.to) = (time, time);
    question
}

fn ask(stage: &Stage, question: Question, loss: &Evidence) -> Answer {
    ask_knowing(stage, question, std::slice::from_ref(loss))
}

fn ask_knowing(stage: &Stage, question: Question, losses: &[Evidence]) -> Answer {
    let mut walk = stage.start(question);
    for known in losses.iter().filter_map(|loss| KnownLie::check(loss.clone(), &stage.cluster)) {
        walk.know(Arc::new(known));
    }
    stage.finish(walk).1.answer
}

fn has_gap(answer: &Answer) -> bool {
    let mut gaps = answer.missing.iter();
    gaps.any(|gap| gap.node == "r-0" && !gap.retry && gap.reason.contains("lacked writes"))
}

/// A node of another release serves only whole blocks, and only those that the asker names.
#[test]
fn a_whole_loss_is_found_by_an_asker_that_fetches_block_by_block() {
    let mut stage = Stage::converged(&[]);
    let question = stage.question(Subject::Get { node: id(0), pattern: stage.pattern(ROUTE) });
    start_empty(&mut stage, true);
    (0..5).for_each(|_| stage.close(1_000));
    let mut walk = stage.start(question);
    assert!(walk.conclude().is_none());
    let mut job = walk.jobs().into_iter().find(|job| job.node() == id(0)).unwrap();
    job.accept_blocks(Vec::new(), 0);
    while !job.is_done() {
        let (blocks, mut pages) = (job.lacking_blocks(), stage.nodes[0].pages.packed());
        pages.retain(|page| blocks.contains(&page.id.block));
        assert!(!pages.is_empty(), "it asks only for the lost blocks {blocks:?}");
        job.accept_blocks(pages, 0);
    }
}
