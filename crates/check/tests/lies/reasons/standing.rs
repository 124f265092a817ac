//! The causes are those that stand at the end of the window, in a fleet of any size.

use inquest_check::answer::{Kind, Outcome};
use inquest_check::{Answer, Subject};
use inquest_log::Entry;
use inquest_roster::Time;
use inquest_rules::STANDARD;

use super::{ORIGIN, assert_reason, causes, chain};
use crate::stage::{PREFIX, ROUTE, Stage, id};

pub const DIAMOND: [(usize, usize, u32); 4] = [(0, 1, 1), (1, 3, 1), (0, 2, 5), (2, 3, 5)];

/// Each act is a node and a tuple, with `-` before it if it is taken back. They are a second apart.
pub fn play(stage: &mut Stage, acts: &[(usize, &str)]) {
    for &(node, act) in acts {
        let text = act.replace('P', PREFIX);
        match text.strip_prefix('-') {
            Some(text) => stage.retract(node, text),
            None => stage.put(node, &text),
        };
        stage.wait(1);
    }
}

pub fn since(stage: &Stage, from: Time, subject: Subject) -> Answer {
    let mut question = stage.question(subject);
    question.scope.from = from;
    stage.walk(question).1.answer
}

fn in_both_sizes(links: &[(usize, usize, u32)], test: impl Fn(Stage)) {
    [6, 34].into_iter().for_each(|nodes| test(Stage::of(nodes, STANDARD, links)));
}

#[test]
fn a_message_that_arrived_before_a_reset_is_not_in_flight() {
    let mut stage = Stage::converged(&chain(3));
    stage.reset(2, 1);
    stage.close(1_000);
    let answer = stage.why_not(2, ROUTE);
    assert_reason(&answer, Outcome::SentNotReceived, "r-2 Reset reset(r-1)");
    assert!(answer.vertices.iter().all(|vertex| vertex.kind != Kind::InFlight), "{answer:#?}");
}

#[test]
fn a_filter_on_a_prefix_that_moved_comes_before_its_withdrawal() {
    in_both_sizes(&chain(6), |mut stage| {
        let moves = [(0, "originate(P)"), (0, "-originate(P)"), (5, "originate(P)")];
        play(&mut stage, &[&[(5, "deny(r-4, P)")], &moves[..]].concat());
        let (filter, old) =
            (format!("r-5 Input deny(r-4, {PREFIX})"), format!("r-0 Retract {ORIGIN}"));
        assert_eq!(causes(&stage.why_not(3, ROUTE)), [filter, old]);
    });
}

#[test]
fn a_withdrawal_behind_a_cut_link_is_no_cause_while_another_origin_stands() {
    in_both_sizes(&chain(6), |mut stage| {
        play(&mut stage, &[(0, "originate(P)"), (0, "-originate(P)"), (4, "-link(r-5, 1)")]);
        play(&mut stage, &[(5, "-link(r-4, 1)"), (2, "originate(P)")]);
        let cut = ["r-5 Retract link(r-4, 1)", "r-4 Retract link(r-5, 1)"];
        assert_eq!(causes(&stage.why_not(5, ROUTE)), cut);
    });
}

#[test]
fn a_filter_that_went_during_the_window_is_no_cause() {
    in_both_sizes(&chain(6), |mut stage| {
        play(&mut stage, &[(3, "deny(r-4, P)"), (0, "originate(P)")]);
        let from = stage.now;
        play(&mut stage, &[(0, "-originate(P)"), (3, "-deny(r-4, P)")]);
        let answer =
            since(&stage, from, Subject::WhyNot { node: id(5), pattern: stage.pattern(ROUTE) });
        assert_eq!(causes(&answer), [format!("r-0 Retract {ORIGIN}")]);
    });
}

/// `r-2` stands still with its offer, which `r-3` falls back on and loses in a reset.
#[test]
fn a_stopped_backup_is_no_cause_of_a_withdrawal() {
    in_both_sizes(&[(0, 1, 1), (1, 3, 1), (1, 2, 1), (2, 3, 5)], |mut stage| {
        play(&mut stage, &[(0, "originate(P)")]);
        stage.retract(0, ORIGIN);
        for (from, to) in [(0, 1), (1, 3)] {
            stage.flush(from);
            stage.deliver(from, to);
        }
        stage.close(2_000);
        stage.reset(3, 2);
        stage.flush(3);
        stage.close(1_000);
        assert_eq!(causes(&stage.why_not(3, ROUTE)), [format!("r-0 Retract {ORIGIN}")]);
    });
}

#[test]
fn a_route_through_one_next_hop_is_not_ended_by_another() {
    let mut stage = Stage::new(&[(0, 2, 1), (1, 2, 5), (2, 3, 1)]);
    play(&mut stage, &[(0, "originate(P)"), (1, "originate(P)")]);
    play(&mut stage, &[(0, "-originate(P)"), (1, "-originate(P)")]);
    for node in [2, 0] {
        let answer = stage.why_not(node, &format!("route({PREFIX}, r-0)"));
        assert_eq!(causes(&answer), [format!("r-0 Retract {ORIGIN}")]);
    }
}

#[test]
fn an_address_lacks_every_prefix_that_covers_it() {
    let mut stage = Stage::new(&chain(4));
    play(&mut stage, &[(1, "deny(r-2, 10.4.8.0/22)"), (0, "originate(P)")]);
    play(&mut stage, &[(0, "originate(10.4.8.0/22)"), (0, "-originate(P)")]);
    let answer = stage.why_not(3, "route(10.4.9.9)");
    assert_reason(&answer, Outcome::Filtered, "r-1 Input deny(r-2, 10.4.8.0/22)");
}

#[test]
fn a_selection_is_not_lost_to_what_was_undone_or_helped_the_loser() {
    let mut stage = Stage::converged(&DIAMOND);
    play(&mut stage, &[(3, "-link(r-1, 1)"), (3, "link(r-1, 50)"), (2, "link(r-0, 6)")]);
    let answer = stage.why_not(3, &format!("route({PREFIX}, r-1)"));
    assert_reason(&answer, Outcome::LostSelection, "r-3 Input link(r-1, 50)");
    let is_bystander = |it: &String| it.contains("Retract") || it.contains("link(r-0, 6)");
    assert!(!causes(&answer).iter().any(is_bystander), "{:?}", causes(&answer));
}

#[test]
fn a_search_for_a_cut_link_goes_on_and_says_where_it_stopped() {
    let (stage, from) = long_after_a_cut(Stage::in_second_format(&chain(3)));
    assert!(stage.why_not(2, ROUTE).searched_from > Some(from.to_string()));
    let wide = since(&stage, from, Subject::WhyNot { node: id(2), pattern: stage.pattern(ROUTE) });
    assert_reason(&wide, Outcome::Withdrawn, "r-1 Retract link(r-0, 1)");
}

#[test]
fn with_directories_a_cut_link_is_found_at_any_age() {
    let (stage, _) = long_after_a_cut(Stage::new(&chain(3)));
    assert_reason(&stage.why_not(2, ROUTE), Outcome::Withdrawn, "r-1 Retract link(r-0, 1)");
}

fn long_after_a_cut(mut stage: Stage) -> (Stage, inquest_roster::Time) {
    let from = stage.now;
    play(&mut stage, &[(0, "-link(r-1, 1)"), (1, "-link(r-0, 1)"), (0, "originate(P)")]);
    for second in 0..300 {
        (0..50).for_each(|_| _ = stage.log(1, Entry::Flush));
        stage.wait(1);
        if second == 40 {
            assert_reason(&stage.why_not(2, ROUTE), Outcome::Withdrawn, "r-1 Retract link(r-0, 1)");
        }
    }
    (stage, from)
}

/// `r-3` keeps a withdrawn route, and has nobody to offer it to.
#[test]
fn a_liar_that_owes_nothing_is_not_blamed() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1), (1, 3, 1)]);
    stage.retract(0, ORIGIN);
    stage.flush(0);
    stage.deliver(0, 1);
    let batch = stage.tell(1, 3);
    stage.admit(3, &batch);
    stage.forge_receive(3, &batch.messages[0]);
    stage.wait(2);
    let answer = stage.why_not(2, ROUTE);
    assert!(answer.names_a_liar());
    assert_eq!(answer.outcome, Some(Outcome::Withdrawn));
    assert_eq!(causes(&answer), [format!("r-0 Retract {ORIGIN}")]);
}

#[test]
fn new_rules_change_no_word_of_an_answer() {
    let mut stage = Stage::converged(&chain(4));
    play(&mut stage, &[(0, "-originate(P)")]);
    let question = stage.question(Subject::WhyNot { node: id(3), pattern: stage.pattern(ROUTE) });
    let before = stage.walk(question.clone()).1.answer;
    stage.amend(|roster| {
        let rules = roster.program.replace("originates here", "lives here");
        roster.program = rules.replace("min cost, min len(path)", "min len(path), min cost");
    });
    (0..5).for_each(|node| stage.upgrade(node));
    stage.wait(1);
    let after = stage.walk(question).1.answer;
    assert!(before.is_clean() && after.is_clean());
    assert_eq!((after.vertices, after.root_causes), (before.vertices, before.root_causes));
}

#[test]
fn a_nearer_origin_ends_an_old_cost_although_every_peer_now_offers_it() {
    let mut stage = Stage::converged(&[(0, 1, 5), (1, 2, 5), (2, 3, 2), (2, 4, 1), (4, 3, 3)]);
    play(&mut stage, &[(2, "originate(P)")]);
    let answer = stage.why_not(3, &format!("route({PREFIX}, r-2, 12)"));
    assert_reason(&answer, Outcome::LostSelection, &format!("r-2 Input {ORIGIN}"));
}
