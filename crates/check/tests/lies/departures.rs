//! Questions about nodes that have left the roster, or have yet to start.

use inquest_check::answer::{Kind, Outcome};
use inquest_check::{Answer, LostSeal, Question, Scope, Subject};
use inquest_log::{Entry, Message, ResetReason};
use inquest_roster::{Member, Standing, Time};
use inquest_rules::{Engine, STANDARD};
use itertools::Itertools;

use crate::bursts::{LINE, ORIGIN};
use crate::reruns::{before_detour, take_detour};
use crate::stage::{PREFIX, ROUTE, Reading, Stage, id, key};

const EXCLUDED: [Standing; 2] = [Standing::Retired, Standing::Quarantined];

/// Its log ends here, and a second later every other node takes up the roster without it.
pub fn exclude(stage: &mut Stage, node: usize, standing: Standing) {
    exclude_noting(stage, node, standing, true);
}

fn exclude_noting(stage: &mut Stage, node: usize, standing: Standing, notes_end: bool) {
    stage.nodes[node].is_dead = true;
    stage.close(1_000);
    stage.amend_noting(notes_end.then_some(node), |roster| roster.nodes[node].standing = standing);
    for other in (0..stage.nodes.len()).filter(|&other| other != node) {
        stage.upgrade(other);
        if stage.nodes[other].incoming[node].is_some() {
            stage.reset_for(other, node, ResetReason::Excluded);
        }
        stage.nodes[node].outgoing[other] = None;
    }
    stage.wait(3);
}

pub fn readmit(stage: &mut Stage, node: usize) {
    readmit_noting(stage, node, true);
}

fn readmit_noting(stage: &mut Stage, node: usize, notes_end: bool) {
    let noted = notes_end.then_some(node);
    stage.amend_noting(noted, |roster| roster.nodes[node].standing = Standing::Active);
    come_back(stage, node);
}

/// The node seals what it had logged before it stopped.
fn come_back(stage: &mut Stage, node: usize) {
    stage.nodes[node].is_dead = false;
    stage.close(1);
    (0..stage.nodes.len()).for_each(|node| stage.upgrade(node));
    stage.close(1_000);
}

fn add_a_node(stage: &mut Stage) {
    stage.amend(|roster| {
        let number = roster.nodes.len() as u8;
        let (name, key) = (format!("r-{number}"), key(number).public());
        let standing = Standing::Active;
        roster.nodes.push(Member { name, key, standing, ..roster.nodes[0].clone() });
    });
}

fn withdrawn_at(node: usize, links: &[(usize, usize, u32)]) -> Stage {
    let mut stage = Stage::new(links);
    stage.put(node, &format!("originate({PREFIX})"));
    stage.wait(1);
    stage.retract(node, &format!("originate({PREFIX})"));
    stage.wait(3);
    stage
}

fn answer(stage: &Stage, question: &Question) -> Answer {
    stage.walk(question.clone()).1.answer
}

#[track_caller]
fn assert_cause(answer: &Answer, outcome: Outcome, node: &str, kind: Kind) {
    assert!(answer.is_clean() && answer.outcome == Some(outcome), "{answer:#?}");
    let cause = answer.vertices.iter().find(|it| it.id == answer.root_causes[0]).unwrap();
    assert_eq!((&*cause.node, cause.kind), (node, kind));
}

#[test]
fn what_an_excluded_node_withdrew_stays_withdrawn() {
    for standing in EXCLUDED {
        for links in [&[][..], &[(0, 2, 1), (1, 2, 1)]] {
            let mut stage = withdrawn_at(1, links);
            exclude(&mut stage, 1, standing);
            for asked in [ROUTE, "route(10.1.2.3)"] {
                assert_cause(&stage.why_not(0, asked), Outcome::Withdrawn, "r-1", Kind::Retract);
            }
            let other = stage.why_not(0, "route(11.0.0.0/8)");
            assert!(other.is_clean() && other.outcome == Some(Outcome::NeverOriginated));
        }
    }
}

/// No cure is found, since nobody has the prefix. But none could do without that node.
#[test]
fn a_next_hop_that_is_excluded_keeps_any_route_away() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    exclude(&mut stage, 1, Standing::Retired);
    let answer = stage.why_not(2, "route(11.0.0.0/8, r-1)");
    assert!(answer.is_clean() && answer.outcome == Some(Outcome::Filtered), "{answer:#?}");
}

#[test]
fn an_older_withdrawal_does_not_hide_the_exclusion_of_the_last_origin() {
    for standing in EXCLUDED {
        let mut stage = withdrawn_at(2, &[(0, 1, 1), (1, 2, 1)]);
        stage.put(0, &format!("originate({PREFIX})"));
        stage.wait(9);
        exclude(&mut stage, 0, standing);
        let answer = stage.why_not(2, ROUTE);
        assert_cause(&answer, Outcome::Withdrawn, "r-1", Kind::Reset);
        assert_eq!(answer.root_causes.len(), 2, "the older withdrawal is a cure too");
    }
}

/// The prefix has moved from `r-4` to `r-0`, at the other end of a chain.
fn after_a_move() -> Stage {
    let mut stage = withdrawn_at(4, &[(0, 1, 1), (1, 2, 1), (2, 3, 1), (3, 4, 1)]);
    stage.put(0, &format!("originate({PREFIX})"));
    stage.wait(9);
    stage
}

#[test]
fn an_older_withdrawal_does_not_hide_the_exclusion_of_a_node_on_the_way() {
    for standing in EXCLUDED {
        let mut stage = after_a_move();
        exclude(&mut stage, 2, standing);
        let question =
            stage.question(Subject::WhyNot { node: id(4), pattern: stage.pattern(ROUTE) });
        let before = answer(&stage, &question);
        assert_cause(&before, Outcome::Withdrawn, "r-3", Kind::Reset);
        assert_eq!(before.root_causes.len(), 2, "the older withdrawal is a cure too");
        readmit(&mut stage, 2);
        assert_eq!(answer(&stage, &question).digest, before.digest);
    }
}

#[test]
fn an_older_withdrawal_does_not_hide_a_node_that_died_before_it_was_retired() {
    for dead in [0, 2] {
        let mut stage = after_a_move();
        stage.nodes[dead].is_dead = true;
        stage.nodes[dead].outgoing.fill(None);
        stage.wait(4);
        stage.reset(dead + 1, dead);
        stage.wait(1);
        exclude(&mut stage, dead, Standing::Retired);
        let answer = stage.why_not(4, ROUTE);
        assert_eq!(answer.root_causes[0], answer.vertex(dead + 1, Kind::Reset).id);
    }
}

#[test]
fn an_older_withdrawal_does_not_hide_the_exclusion_of_two_nodes_in_a_row() {
    let mut stage = after_a_move();
    (1..3).for_each(|node| stage.nodes[node].is_dead = true);
    stage.amend(|roster| roster.nodes[1].standing = Standing::Retired);
    exclude(&mut stage, 2, Standing::Retired);
    assert_cause(&stage.why_not(4, ROUTE), Outcome::Withdrawn, "r-3", Kind::Reset);
}

/// Were it back, it would run the rules of the others.
#[test]
fn an_exclusion_is_a_cause_by_the_rules_that_came_after_it() {
    for (condition, causes) in [("Cost != 9", 2), ("Cost != 2", 1)] {
        let mut stage = after_a_move();
        exclude(&mut stage, 2, Standing::Retired);
        let body = format!("Peer not in Path, {condition},");
        stage.amend(|roster| roster.program = roster.program.replace("Peer not in Path,", &body));
        [0, 1, 3, 4].into_iter().for_each(|node| stage.upgrade(node));
        stage.wait(2);
        let answer = stage.why_not(4, ROUTE);
        assert!(
            answer.is_clean() && answer.root_causes.len() == causes,
            "{condition}: {:?} {:?}",
            answer.root_causes,
            answer.missing
        );
    }
}

/// `r-2` took its route from `r-3`, and so had offered it none.
#[test]
fn an_excluded_node_that_would_have_offered_another_route_is_a_cause() {
    let mut stage = Stage::converged(&[(0, 1, 9), (1, 2, 1), (2, 3, 1), (3, 4, 1)]);
    stage.put(4, &format!("originate({PREFIX})"));
    stage.wait(9);
    exclude(&mut stage, 2, Standing::Retired);
    // It is gone, and does not answer what the stage goes on delivering.
    stage.nodes[2].engine = Engine::new(stage.cluster.latest_program().clone(), id(2));
    stage.retract(4, &format!("originate({PREFIX})"));
    stage.wait(2);
    let answer = stage.why_not(4, ROUTE);
    let causes = answer.vertices.iter().filter(|it| answer.root_causes.contains(&it.id));
    let causes: Vec<_> = causes.map(|it| format!("{} {}", it.node, it.tuple)).collect();
    assert!(answer.is_clean() && causes.len() == 2, "{causes:?}");
    assert!(causes.iter().any(|it| it.starts_with("r-3") && it.contains("(r-2")), "{causes:?}");
}

#[test]
fn the_exclusion_of_a_node_on_the_way_is_no_cause_once_the_origin_has_withdrawn() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1), (2, 3, 1), (0, 4, 1)]);
    stage.put(3, &format!("originate({PREFIX})"));
    stage.wait(1);
    stage.retract(3, &format!("originate({PREFIX})"));
    stage.wait(9);
    stage.retract(0, "link(r-1, 1)");
    stage.retract(0, &format!("originate({PREFIX})"));
    stage.flush(0);
    stage.nodes[0].outgoing[1] = None;
    exclude(&mut stage, 1, Standing::Retired);
    let answer = stage.why_not(2, ROUTE);
    assert_cause(&answer, Outcome::Withdrawn, "r-3", Kind::Retract);
    assert_eq!(answer.root_causes.len(), 1);
}

#[test]
fn what_only_an_excluded_node_had_is_unreachable() {
    for (lookback_ms, kind) in [(60_000, Kind::Input), (6_000, Kind::Standing)] {
        let mut stage = Stage::new(&[]);
        stage.put(1, &format!("originate({PREFIX})"));
        stage.wait(9);
        exclude(&mut stage, 1, Standing::Retired);
        stage.lookback_ms = lookback_ms;
        assert_cause(&stage.why_not(0, ROUTE), Outcome::Unreachable, "r-1", kind);
    }
}

#[test]
fn an_excluded_node_is_asked_where_a_rule_takes_a_message_from_anyone() {
    let rules = "
        input offer(to: node, thing: int).
        message offered(peer: node, thing: int).
        derived known(thing: int).
        rule tell: offered(To, Thing) :- offer(To, Thing).
        rule hear: known(Thing) :- offered(_, Thing).";
    let mut stage = Stage::of(5, rules, &[]);
    stage.put(1, "offer(r-0, 7)");
    stage.wait(1);
    stage.retract(1, "offer(r-0, 7)");
    stage.wait(3);
    assert_cause(&stage.why_not(0, "known(7)"), Outcome::Withdrawn, "r-1", Kind::Retract);
    exclude(&mut stage, 1, Standing::Retired);
    assert_cause(&stage.why_not(0, "known(7)"), Outcome::Withdrawn, "r-1", Kind::Retract);
    assert_eq!(stage.why_not(2, "offer(r-0, 7)").outcome, Some(Outcome::NeverOriginated));
}

#[test]
fn an_unread_excluded_node_is_a_gap_until_the_lookback_has_passed() {
    let mut stage = withdrawn_at(1, &[]);
    exclude(&mut stage, 1, Standing::Retired);
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(1)).then_some(reply));
    let unread = stage.why_not(0, ROUTE);
    assert_eq!((unread.complete, unread.outcome), (false, Some(Outcome::Unknown)));
    stage.lookback_ms = 2_000;
    assert!(stage.why_not(0, ROUTE).complete);
}

#[test]
fn excluding_an_origin_withdraws_its_route() {
    for standing in EXCLUDED {
        let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
        exclude(&mut stage, 0, standing);
        assert_cause(&stage.why_not(2, ROUTE), Outcome::Withdrawn, "r-1", Kind::Reset);
        assert!(stage.why(2, ROUTE).is_clean());
    }
}

#[test]
fn a_readmission_changes_no_answer_about_the_quarantine() {
    [true, false].into_iter().for_each(readmit_between_answers);
}

fn readmit_between_answers(notes_end: bool) {
    let mut stage = withdrawn_at(1, &[]);
    exclude(&mut stage, 1, Standing::Quarantined);
    let subjects = [
        Subject::WhyNot { node: id(0), pattern: stage.pattern(ROUTE) },
        Subject::Find { pattern: stage.pattern(ROUTE) },
        Subject::Effects { node: id(0), pattern: None },
        Subject::Members,
    ];
    let questions = subjects.map(|subject| stage.question(subject));
    let before = questions.each_ref().map(|question| answer(&stage, question));
    readmit_noting(&mut stage, 1, notes_end);
    for (question, before) in questions.iter().zip(before) {
        let after = answer(&stage, question);
        assert!(before.complete && after.complete, "{after:#?}");
        assert_eq!((after.digest, after.nodes), (before.digest, before.nodes));
    }
}

#[test]
fn an_input_that_is_sealed_only_after_a_readmission_enters_no_earlier_answer() {
    seal_an_input_after_a_readmission(true);
}

/// As when no node answers the command.
#[test]
fn such_an_input_is_a_gap_if_the_readmission_is_signed_without_a_seal() {
    seal_an_input_after_a_readmission(false);
}

fn seal_an_input_after_a_readmission(notes_end: bool) {
    for lookback_ms in [60_000, 2_000] {
        let mut stage = Stage::new(&[]);
        stage.wait(3);
        stage.lookback_ms = lookback_ms;
        stage.put(1, &format!("originate({PREFIX})"));
        exclude(&mut stage, 1, Standing::Quarantined);
        let questions = [ROUTE, "route(10.1.2.3)"].map(|asked| {
            stage.question(Subject::WhyNot { node: id(0), pattern: stage.pattern(asked) })
        });
        let before = questions.each_ref().map(|question| answer(&stage, question));
        readmit_noting(&mut stage, 1, notes_end);
        // Nor does a later exclusion open the first.
        exclude(&mut stage, 1, Standing::Retired);
        for (question, before) in questions.iter().zip(before) {
            let after = answer(&stage, question);
            assert!(before.is_clean() && before.outcome == Some(Outcome::NeverOriginated));
            // The short lookback does not reach the quarantine.
            match notes_end || lookback_ms == 2_000 {
                true => assert!(after.is_clean() && after.digest == before.digest),
                false => assert_end_is_in_doubt(&after),
            }
        }
    }
}

#[track_caller]
fn assert_end_is_in_doubt(answer: &Answer) {
    let gaps = &answer.missing;
    assert!(!answer.complete && gaps.iter().all(|it| it.node == "r-1" && !it.retry), "{gaps:?}");
}

/// The quarantine was signed without a seal too, or on a row that a restore had cut.
#[test]
fn a_readmission_that_notes_no_end_hides_no_input_after_an_early_one() {
    for notes_start in [true, false] {
        let mut stage = Stage::new(&[]);
        stage.wait(3);
        let (backup, from) = (stage.nodes[1].packer.clone(), stage.now);
        stage.wait(3);
        stage.put(1, &format!("originate({PREFIX})"));
        stage.wait(3);
        let whole = std::mem::replace(&mut stage.nodes[1].packer, backup);
        stage.amend_noting(Some(0), |roster| roster.timing.retention_ms += 1);
        exclude_noting(&mut stage, 1, Standing::Quarantined, notes_start);
        let why_not =
            stage.question(Subject::WhyNot { node: id(0), pattern: stage.pattern(ROUTE) });
        let mut members = stage.question(Subject::Members);
        members.scope.from = from;
        stage.nodes[1].packer = whole;
        readmit_noting(&mut stage, 1, false);
        assert_end_is_in_doubt(&answer(&stage, &why_not));
        assert_end_is_in_doubt(&answer(&stage, &members));
        assert!(stage.why_not(0, ROUTE).is_clean(), "the time after the readmission");
    }
}

#[test]
fn nor_does_a_liars_message_that_it_took_in_that_second() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.open(0, 1);
    stage.wait(3);
    let (from, sent_at) = (stage.now.minus_ms(500), stage.log(0, Entry::Flush));
    let tuple = stage.tuple(&format!("advert(r-0, {PREFIX}, 0, [r-0])"));
    stage.nodes[0].outgoing[1].as_mut().unwrap().1.push(Message { tuple, present: true, sent_at });
    let batch = stage.tell(0, 1);
    stage.accept(1, &batch);
    exclude(&mut stage, 1, Standing::Quarantined);
    let mut question = stage.question(Subject::Effects { node: id(0), pattern: None });
    question.scope.from = from;
    let before = answer(&stage, &question);
    readmit(&mut stage, 1);
    assert!(before.complete, "{:?}", before.missing);
    assert_eq!(answer(&stage, &question).digest, before.digest);
}

/// The notaries have been restored from a backup, and its witnesses have yet to give its row back.
#[test]
fn an_excluded_node_whose_row_has_gone_back_is_a_gap() {
    for standing in EXCLUDED {
        let mut stage = Stage::new(&[]);
        stage.wait(3);
        let backup = stage.nodes[1].packer.clone();
        stage.wait(30);
        let from = stage.now;
        stage.put(1, &format!("originate({PREFIX})"));
        stage.wait(3);
        exclude(&mut stage, 1, standing);
        let mut questions = vec![stage.question(Subject::Members)];
        questions[0].scope.from = from;
        for lookback_ms in [60_000, 10_000] {
            stage.lookback_ms = lookback_ms;
            let why_not = |asked| Subject::WhyNot { node: id(0), pattern: stage.pattern(asked) };
            questions.extend([ROUTE, "route(10.1.2.3)"].map(|it| stage.question(why_not(it))));
        }
        assert!(questions.iter().all(|question| answer(&stage, question).complete));
        stage.nodes[1].packer = backup;
        for question in &questions {
            let gaps = answer(&stage, question).missing;
            assert!(gaps.iter().any(|gap| gap.node == "r-1" && gap.retry), "{question:?}");
        }
        stage.lookback_ms = 2_000;
        assert!(stage.why_not(0, ROUTE).complete);
    }
}

/// The command then notes an end that is too early, and the node seals the rest again itself.
#[test]
fn a_readmission_while_its_row_has_gone_back_hides_no_sealed_input() {
    let (stage, question, before, _) = readmit_on_a_short_row(false);
    let after = answer(&stage, &question);
    assert!(after.is_clean());
    assert_eq!((after.outcome, after.digest), (before.outcome, before.digest));
}

/// The command notes that end if no node that it reaches knows of the restore. The node proves the
/// restore as it returns.
#[test]
fn such_an_input_is_a_gap_if_the_quarantine_too_is_signed_on_the_short_row() {
    let (stage, question, _, lost) = readmit_on_a_short_row(true);
    let gaps = answer_after_losing(&stage, &question, lost).missing;
    assert!(gaps.iter().any(|gap| gap.node == "r-1"), "the input is hidden");
}

#[test]
fn a_restore_after_a_readmission_leaves_its_end_as_it_is() {
    let mut stage = withdrawn_at(1, &[]);
    exclude(&mut stage, 1, Standing::Quarantined);
    stage.lookback_ms = 2_000;
    let question = stage.question(Subject::WhyNot { node: id(0), pattern: stage.pattern(ROUTE) });
    readmit(&mut stage, 1);
    stage.wait(3);
    let lost = stage.now;
    stage.wait(3);
    assert!(answer_after_losing(&stage, &question, lost).is_clean());
}

fn answer_after_losing(stage: &Stage, question: &Question, time: Time) -> Answer {
    let mut walk = stage.start(question.clone());
    walk.know_lost_seal(id(1), LostSeal { reach: time, time, kept: None, proven: stage.now });
    stage.finish(walk).1.answer
}

/// Also gives a question about the quarantine, its true answer, and the time of a lost seal.
fn readmit_on_a_short_row(is_short_all_along: bool) -> (Stage, Question, Answer, Time) {
    let mut stage = Stage::new(&[]);
    stage.wait(3);
    let backup = stage.nodes[1].packer.clone();
    stage.wait(3);
    stage.put(1, &format!("originate({PREFIX})"));
    stage.wait(3);
    let (whole, lost) = (stage.nodes[1].packer.clone(), stage.now.minus_ms(1_000));
    if is_short_all_along {
        stage.nodes[1].packer = backup.clone();
    }
    exclude(&mut stage, 1, Standing::Quarantined);
    stage.nodes[1].packer = whole.clone();
    let question = stage.question(Subject::WhyNot { node: id(0), pattern: stage.pattern(ROUTE) });
    let before = answer(&stage, &question);

    stage.nodes[1].packer = backup;
    stage.amend_noting(Some(1), |roster| roster.nodes[1].standing = Standing::Active);
    stage.nodes[1].packer = whole;
    come_back(&mut stage, 1);
    assert!(before.is_clean());
    (stage, question, before, lost)
}

#[test]
fn a_history_past_the_end_of_a_log_lists_the_sealed_part() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    let from = stage.now;
    for write in [Stage::put, Stage::retract] {
        write(&mut stage, 0, &format!("originate({PREFIX})"));
        stage.wait(2);
    }
    let histories = |stage: &Stage| {
        [ROUTE, "route(10.1.2.3)"].map(|asked| {
            let pattern = stage.pattern(asked);
            let mut question = stage.question(Subject::History { node: id(1), pattern });
            question.scope.from = from;
            answer(stage, &question)
        })
    };
    let before = histories(&stage);
    exclude(&mut stage, 1, Standing::Retired);
    for (before, after) in before.into_iter().zip(histories(&stage)) {
        assert_eq!((before.changes.len(), &after.changes), (2, &before.changes));
        assert!(matches!(&after.missing[..], [gap] if gap.node == "r-1"), "{:?}", after.missing);
    }
}

#[test]
fn effects_go_through_the_sealed_part_of_an_excluded_node_and_it_holds_none_of_them() {
    for standing in EXCLUDED {
        let mut stage = Stage::converged(&LINE);
        exclude(&mut stage, 3, standing);
        let answer =
            stage.ask(Subject::Effects { node: id(0), pattern: Some(stage.pattern(ORIGIN)) });
        let routes = || answer.vertices.iter().filter(|it| it.tuple.starts_with("route"));
        let live = routes().filter(|it| it.live == Some(true));
        assert!(routes().any(|it| it.node == "r-4"), "{:?}", answer.missing);
        assert!(live.map(|it| &it.node).eq(["r-0", "r-1", "r-2"]));
        assert!(answer.missing.iter().all(|gap| gap.node == "r-3" && !gap.retry));
    }
}

#[test]
fn a_send_to_a_neighbour_that_has_left_is_no_gap_in_effects() {
    for standing in EXCLUDED {
        let mut stage = Stage::new(&LINE);
        stage.wait(1);
        exclude(&mut stage, 2, standing);
        stage.put(0, ORIGIN);
        stage.wait(2);
        let answer =
            stage.ask(Subject::Effects { node: id(0), pattern: Some(stage.pattern(ORIGIN)) });
        assert!(answer.is_clean(), "{answer:#?}");
        assert!(
            answer
                .vertex(1, Kind::Send)
                .note
                .as_ref()
                .is_some_and(|it| it.contains("r-2 had left"))
        );
    }
}

/// It takes an input that it seals only once it is back.
#[test]
fn a_readmission_fills_no_gap_of_the_quarantine() {
    let mut stage = Stage::new(&LINE);
    let from = stage.now;
    stage.put(0, ORIGIN);
    stage.wait(2);
    stage.put(3, ORIGIN);
    stage.nodes[3].is_dead = true;
    stage.nodes[3].outgoing.fill(None);
    stage.flush(3);
    exclude(&mut stage, 3, Standing::Quarantined);
    let (node, route) = (id(3), || stage.pattern(ROUTE));
    let subjects = [
        Subject::Effects { node: id(0), pattern: Some(stage.pattern(ORIGIN)) },
        Subject::Effects { node: id(2), pattern: None },
        Subject::Effects { node, pattern: Some(route()) },
        Subject::Effects { node, pattern: None },
        Subject::History { node, pattern: route() },
        Subject::Get { node, pattern: route() },
        Subject::Burst { node, pattern: route() },
        Subject::WhyLate { node, pattern: route() },
        Subject::WhyNot { node, pattern: stage.pattern("route(11.0.0.0/8)") },
        Subject::WhyStill { node, pattern: route() },
    ];
    let instants = subjects.map(|subject| stage.question(subject));
    let windows = instants.clone().map(|it| Question { scope: Scope { from, ..it.scope }, ..it });
    let questions = [instants, windows].concat();
    let before: Vec<_> = questions.iter().map(|question| answer(&stage, question)).collect();
    readmit(&mut stage, 3);
    for (question, before) in questions.iter().zip(before) {
        let after = answer(&stage, question);
        let facts = |it: Answer| (it.missing, it.changes, it.vertices, it.digest);
        assert_eq!(facts(after), facts(before), "{:?}", question);
    }
}

#[test]
fn what_a_node_lost_before_its_quarantine_is_not_known_to_have_stayed_lost() {
    let mut stage = withdrawn_at(0, &LINE);
    exclude(&mut stage, 3, Standing::Quarantined);
    let question =
        stage.question(Subject::Effects { node: id(0), pattern: Some(stage.pattern(ORIGIN)) });
    let before = answer(&stage, &question);
    assert!(!before.lost.is_empty() && !before.lost.iter().any(|it| it.starts_with("r-3@")));
    readmit(&mut stage, 3);
    assert_eq!(answer(&stage, &question).lost, before.lost);
}

/// The fleet has taken it in again, and it has yet to start.
#[test]
fn but_it_fills_one_of_the_time_since() {
    let mut stage = Stage::converged(&[]);
    exclude(&mut stage, 0, Standing::Quarantined);
    stage.amend_noting(Some(0), |roster| roster.nodes[0].standing = Standing::Active);
    (1..5).for_each(|node| stage.upgrade(node));
    stage.close(1_000);
    let question = stage.question(Subject::Get { node: id(0), pattern: stage.pattern(ROUTE) });
    assert!(answer(&stage, &question).missing[0].retry);
    stage.nodes[0].is_dead = false;
    stage.close(1);
    assert!(answer(&stage, &question).is_clean());
}

/// Only a rerun of its rules shows that the `deny` is a cause.
#[test]
fn a_rerun_keeps_its_gap_for_a_dead_node_that_is_retired() {
    let mut stage = before_detour();
    stage.nodes[0].is_dead = true;
    take_detour(&mut stage);
    stage.wait(2);
    let question = stage.question(Subject::Burst { node: id(4), pattern: stage.pattern(ROUTE) });
    assert!(answer(&stage, &question).missing.iter().any(|gap| gap.node == "r-0" && gap.retry));
    exclude(&mut stage, 0, Standing::Retired);
    let after = answer(&stage, &question);
    assert!(after.missing.iter().any(|gap| gap.node == "r-0" && !gap.retry), "{:?}", after.limits);
}

/// The questions that go to every node.
fn fleet_questions(stage: &Stage) -> [Question; 3] {
    let find = Subject::Find { pattern: stage.pattern(ROUTE) };
    let subjects = [find, Subject::Effects { node: id(0), pattern: None }, Subject::Members];
    subjects.map(|subject| stage.question(subject))
}

#[test]
fn a_node_that_is_excluded_before_its_last_second_is_sealed_is_a_gap_in_that_second() {
    for standing in EXCLUDED {
        let mut stage = Stage::new(&[]);
        stage.put(1, &format!("originate({PREFIX})"));
        stage.wait(3);
        let (sealed, unsealed) = (fleet_questions(&stage), stage.now.plus_ms(100));
        exclude(&mut stage, 1, standing);
        assert_eq!(answer(&stage, &sealed[0]).nodes, ["r-1"]);
        for (mut question, now) in sealed.into_iter().zip(fleet_questions(&stage)) {
            assert!(answer(&stage, &question).complete);
            question.scope.to = unsealed;
            let gaps = answer(&stage, &question).missing;
            assert!(!gaps.is_empty() && gaps.iter().all(|it| it.node == "r-1"), "{question:?}");
            question.scope.to = now.scope.to;
            assert!(answer(&stage, &question).complete && answer(&stage, &now).complete);
        }
    }
}

#[test]
fn nodes_that_have_yet_to_start_are_gaps_only_since_they_were_added() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let past = fleet_questions(&stage);
    let before = past.each_ref().map(|question| answer(&stage, question));
    stage.close(1_000);
    add_a_node(&mut stage);
    (0..5).for_each(|node| stage.upgrade(node));
    stage.close(1_000);
    for ((question, before), now) in past.iter().zip(before).zip(fleet_questions(&stage)) {
        let after = answer(&stage, question);
        assert!(after.complete, "{after:#?}");
        assert_eq!((after.digest, after.nodes), (before.digest, before.nodes));
        assert_eq!(answer(&stage, &now).missing[0].node, "r-5");
    }
}

fn members(stage: &Stage, from: Time, to: Time) -> Answer {
    let mut question = stage.question(Subject::Members);
    (question.scope.from, question.scope.to) = (from, to);
    answer(stage, &question)
}

#[test]
fn a_window_that_begins_before_the_cluster_has_the_nodes_that_left() {
    for standing in EXCLUDED {
        let mut stage = Stage::new(&[]);
        stage.put(1, &format!("originate({PREFIX})"));
        stage.wait(3);
        exclude(&mut stage, 1, standing);
        let (from, to) = (stage.now.minus_ms(600_000), stage.now.minus_ms(1));
        let before = members(&stage, from, to);
        assert!(before.complete && before.nodes.contains(&"r-1".into()), "{:?}", before.nodes);
        readmit_noting(&mut stage, 1, standing == Standing::Retired);
        assert_eq!(members(&stage, from, to).nodes, before.nodes);
    }
}

#[test]
fn the_time_before_the_cluster_has_its_founders() {
    let mut stage = Stage::new(&[]);
    let time = stage.now.minus_ms(600_000);
    let before = members(&stage, time, time);
    exclude(&mut stage, 1, Standing::Retired);
    add_a_node(&mut stage);
    let after = members(&stage, time, time);
    assert!(after.complete && after.nodes == before.nodes, "{:?}", after.nodes);
}

#[test]
fn nodes_that_had_yet_to_start_do_not_retire_those_that_were_running() {
    let mut stage = Stage::of(3, STANDARD, &[]);
    stage.put(1, &format!("originate({PREFIX})"));
    stage.wait(1);
    add_a_node(&mut stage);
    (0..3).for_each(|node| stage.upgrade(node));
    stage.close(1_000);
    let [find, ..] = fleet_questions(&stage);
    stage.amend(|roster| (0..3).for_each(|node| roster.nodes[node].standing = Standing::Retired));
    stage.join_new_nodes();
    stage.nodes[..3].iter_mut().for_each(|node| node.is_dead = true);
    stage.close(1_000);
    let found = answer(&stage, &find);
    assert!(found.complete && found.nodes == ["r-1"], "{found:#?}");
}

/// The others are cut off from the notaries, who confirm the new node's writes.
#[test]
fn a_new_node_counts_once_more_nodes_have_its_roster_than_can_be_liars() {
    for (informed, holders) in [(1, &[][..]), (2, &["r-5"])] {
        let mut stage = Stage::new(&[]);
        add_a_node(&mut stage);
        stage.join_new_nodes();
        (0..informed).for_each(|node| stage.upgrade(node));
        stage.put(5, &format!("originate({PREFIX})"));
        stage.close(1_000);
        let [find, _, members] = fleet_questions(&stage).map(|it| answer(&stage, &it));
        assert!(find.complete && find.nodes == holders, "{find:#?}");
        assert_eq!(members.nodes.len(), 5 + holders.len());
    }
}

/// It is cut off with the notaries, who still confirm its writes.
#[test]
fn a_node_that_most_have_excluded_is_read_as_far_as_it_has_sealed() {
    let mut stage = Stage::new(&[]);
    stage.amend(|roster| roster.nodes[1].standing = Standing::Retired);
    [0, 2, 3].into_iter().for_each(|node| stage.upgrade(node));
    stage.close(1_000);
    let from = stage.now;
    stage.put(1, &format!("originate({PREFIX})"));
    stage.close(1_000);
    let window = members(&stage, from, stage.now.minus_ms(1));
    assert!(window.complete && window.nodes.contains(&"r-1".into()), "{:?}", window.nodes);
}

/// The `retry` of each gap at `r-0`, while that is quarantined and once it is readmitted.
fn gaps_around_readmission(
    mut stage: Stage,
    question: &Question,
    notes_end: bool,
) -> [Vec<bool>; 2] {
    let gaps = |stage: &Stage| {
        let missing = answer(stage, question).missing.into_iter();
        missing.filter(|gap| gap.node == "r-0").map(|gap| gap.retry).dedup().collect()
    };
    let before = gaps(&stage);
    readmit_noting(&mut stage, 0, notes_end);
    [before, gaps(&stage)]
}

/// Excludes `r-0`, and gives a question to it about a time after its log's end.
fn asked_after_its_end(ms: u64, standing: Standing) -> (Stage, Question) {
    let mut stage = Stage::converged(&[]);
    let mut question = stage.question(Subject::Get { node: id(0), pattern: stage.pattern(ROUTE) });
    let at = question.scope.to.plus_ms(ms);
    (question.scope.from, question.scope.to) = (at, at);
    exclude(&mut stage, 0, standing);
    (stage, question)
}

#[test]
fn a_permanent_gap_outlasts_a_readmission() {
    let (stage, question) = asked_after_its_end(2_000, Standing::Quarantined);
    assert_eq!(gaps_around_readmission(stage, &question, true), [[false], [false]]);
}

#[test]
fn a_permanent_gap_outlasts_a_readmission_that_notes_no_end() {
    let (stage, question) = asked_after_its_end(2_000, Standing::Quarantined);
    assert_eq!(gaps_around_readmission(stage, &question, false), [[false], [false]]);
}

#[test]
fn a_gap_from_before_the_fleet_took_up_the_quarantine_says_that_it_may_fill() {
    for notes_end in [true, false] {
        let (stage, question) = asked_after_its_end(500, Standing::Quarantined);
        assert_eq!(gaps_around_readmission(stage, &question, notes_end), [vec![true], vec![]]);
    }
    let (stage, question) = asked_after_its_end(500, Standing::Retired);
    assert!(matches!(&answer(&stage, &question).missing[..], [gap] if !gap.retry));
}

#[test]
fn so_does_one_for_a_send_that_it_had_not_sealed() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, ORIGIN);
    let offer = stage.tell(0, 1);
    stage.accept(1, &offer);
    let position = stage.held(1, ROUTE);
    exclude(&mut stage, 0, Standing::Quarantined);
    let question = stage.question(Subject::Event { node: id(1), position });
    assert_eq!(gaps_around_readmission(stage, &question, true), [vec![true], vec![]]);
}

/// So a node that was away, and gets no renewals from an excluded peer, cannot choose the later date.
#[test]
fn a_belief_that_is_kept_past_the_hold_time_until_an_exclusion_proves_a_lie() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.close(8_000);
    let route = stage.question(Subject::Get { node: id(1), pattern: stage.pattern(ROUTE) });
    exclude(&mut stage, 0, Standing::Quarantined);
    assert_eq!(answer(&stage, &route).named(), ["r-1 overheld"]);
}
