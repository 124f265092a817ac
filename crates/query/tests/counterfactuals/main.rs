//! Holds the answers under random rules and stories to what would have happened otherwise.
//! CONTRIBUTING.md says how to run a sweep.

mod caps;
mod case;
mod clocks;
#[path = "../../../check/tests/lies/cores.rs"]
mod cores;
mod cures;
mod deadlines;
mod draw;
mod events;
mod facts;
mod fallbacks;
mod incidents;
mod mended;
mod model;
mod observed;
mod past;
mod play;
mod reach;
mod recorded;
mod shrink;
#[allow(dead_code, reason = "the checker's tests use the rest")]
#[path = "../../../check/tests/lies/stage.rs"]
mod stage;
mod sweep;
mod syntax;
mod universe;
mod unsettled;
mod verbs;

use std::path::PathBuf;
use std::{env, fs};

use itertools::Itertools;

use crate::case::{Case, Verb};
use crate::cores::on_all_cores;
use crate::sweep::{Sweep, finds};

#[test]
fn why_names_the_true_causes_under_any_rules() {
    assert_seldom_marked(&judge_fixed_seeds(&[Verb::Why]), Verb::Why);
}

#[test]
fn why_not_names_the_true_obstacles_under_any_rules() {
    assert_seldom_marked(&judge_fixed_seeds(&[Verb::WhyNot]), Verb::WhyNot);
}

/// Past 16 nodes, a loop through messages is followed by the notes.
#[test]
fn why_not_and_gone_are_as_true_in_a_large_fleet() {
    let sweep = Sweep::run(0, 600, &[Verb::WhyNot, Verb::Gone], 16);
    assert!(sweep.finds.is_empty(), "wrong answers: {}", sweep.counts());
    assert_seldom_marked(&sweep, Verb::WhyNot);
    assert_seldom_marked(&sweep, Verb::Gone);
}

#[test]
fn gone_names_what_holds_a_tuple_up_under_any_rules() {
    assert_seldom_marked(&judge_fixed_seeds(&[Verb::Gone]), Verb::Gone);
}

#[test]
fn why_late_has_the_true_waits_under_any_rules() {
    assert_seldom_marked(&judge_fixed_seeds(&[Verb::WhyLate]), Verb::WhyLate);
}

#[test]
fn effects_has_the_true_effects_under_any_rules() {
    assert_seldom_marked(&judge_fixed_seeds(&[Verb::Effects]), Verb::Effects);
}

#[test]
fn get_and_history_have_the_true_values_under_any_rules() {
    judge_fixed_seeds(&[Verb::Get, Verb::History]);
}

#[test]
fn renewals_and_quotas_alter_no_cause_wait_or_effect() {
    let verbs = [Verb::Why, Verb::WhyLate, Verb::Effects];
    let sweep = Sweep::run(draw::FIRST_WITH_SERVICES, 800, &verbs, 0);
    assert!(sweep.finds.is_empty(), "wrong answers: {}", sweep.counts());
    assert_seldom_marked(&sweep, Verb::Why);
    assert_seldom_marked(&sweep, Verb::Effects);
    assert_seldom_marked(&sweep, Verb::WhyLate);
}

/// One asker runs trials for shortest paths, and then for another table on top of them.
#[test]
fn questions_about_other_tables_share_no_topology() {
    let sweep = Sweep::run(94_600_331, 1, &[], 0);
    assert!(sweep.finds.is_empty(), "wrong answers: {}", sweep.counts());
}

/// An input is dropped, put and dropped again, and only the first drop is sent.
#[test]
fn a_drop_that_repeats_one_just_before_has_its_removal() {
    let sweep = Sweep::run(3_892_205_071, 1, &[Verb::Effects], 0);
    assert!(sweep.finds.is_empty(), "wrong answers: {}", sweep.counts());
}

/// A holder beats as slowly as ever, beside a clock that has stalled since its last beat.
#[test]
fn a_slow_beat_does_not_make_a_clock_overdue() {
    let sweep = Sweep::run(10_173_000_104, 1, &[Verb::Why, Verb::WhyNot], 0);
    assert!(sweep.finds.is_empty(), "wrong answers: {}", sweep.counts());
}

#[test]
fn resets_new_rules_addresses_and_large_groups_alter_no_cause_wait_or_effect() {
    let verbs = [Verb::Why, Verb::WhyLate, Verb::Effects, Verb::Get, Verb::History];
    let sweep = Sweep::run(draw::FIRST_WITH_EVENTS, 800, &verbs, 0);
    assert!(sweep.finds.is_empty(), "wrong answers: {}", sweep.counts());
    assert_seldom_marked(&sweep, Verb::Why);
    assert_seldom_marked(&sweep, Verb::Effects);
    assert_seldom_marked(&sweep, Verb::WhyLate);
}

#[test]
fn the_examples_are_answered_rightly() {
    let folder = env::var("INQUEST_EXAMPLES");
    let folder = folder.as_deref().unwrap_or("tests/counterfactuals/examples");
    let reports = reports_on(folder).concat();
    assert!(reports.is_empty(), "wrong answers:{reports}");
}

#[test]
#[ignore = "takes minutes, and draws fresh seeds"]
fn sweep() {
    let number = |name| env::var(name).ok().map(|it| it.parse::<usize>().expect(name));
    let fresh = draw::FIRST_WITH_EVENTS + u64::from(rand::random::<u32>());
    let seed = number("INQUEST_SEED").map_or(fresh, |seed| seed as u64);
    let verbs = env::var("INQUEST_VERBS").unwrap_or_default();
    let verbs = verbs.split_terminator(',').map(Verb::parse).collect_vec();
    let sweep = Sweep::run(
        seed,
        number("INQUEST_QUESTIONS").unwrap_or(20_000),
        &verbs,
        number("INQUEST_IDLE").unwrap_or(0),
    );
    print!("{}", sweep.counts());
    sweep.print_examples(number("INQUEST_SHRINK").unwrap_or(1));
    assert!(sweep.finds.is_empty(), "there are wrong answers");
}

/// The mistakes in each case of a folder.
fn reports_on(folder: &str) -> Vec<String> {
    let files: Vec<PathBuf> =
        fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).sorted().collect();
    on_all_cores(&files, |file| {
        let case = Case::parse(&fs::read_to_string(file).unwrap());
        let finds = finds(&case, |_| true).expect("the rules allow the story's choices");
        let mut reports =
            finds.iter().map(|find| format!("\n{}\n{}", file.display(), find.comments));
        reports.join("")
    })
}

fn judge_fixed_seeds(verbs: &[Verb]) -> Sweep {
    let sweep = Sweep::run(0, 400, verbs, 0);
    assert!(sweep.finds.is_empty(), "wrong answers: {}", sweep.counts());
    sweep
}

/// A mark excuses a wrong cause, so few answers may have one. Most why-nots that do ask for what no input could give.
fn assert_seldom_marked(sweep: &Sweep, verb: Verb) {
    let most = match verb {
        Verb::WhyNot => 0.06,
        Verb::Why | Verb::WhyLate | Verb::Effects => 0.025,
        _ => 0.01,
    };
    assert!(sweep.marked_share(verb) <= most, "too many are untested: {}", sweep.counts());
}
