//! Questions about a window: how its ends differ, what was held up in it, and what is still lost.

use std::collections::BTreeSet;

use inquest_check::answer::{Kind, WaitKind};
use inquest_check::{Answer, Subject};
use inquest_roster::Time;

use crate::bursts::{LINE, ORIGIN, burst, causes, named, quiet};
use crate::causes::DIAMOND;
use crate::stage::{ROUTE, Stage, id};
use crate::waits::{late, long_waits};

const DRAIN: (&str, Kind, &str) = ("r-1", Kind::Input, "link(r-0, 50)");
const FILTER: &str = "deny(r-2, 10.0.0.0/8)";

#[test]
fn flaps_on_both_sides_of_a_lasting_change_are_not_the_windows_causes() {
    for flaps in [1, 25] {
        let mut stage = quiet(&DIAMOND);
        let from = stage.now;
        flap(&mut stage, 1);
        stage.put(1, DRAIN.2);
        stage.wait(6);
        (0..flaps).for_each(|_| flap(&mut stage, 1));
        let answer = why_since(&stage, 4, from);
        assert_eq!(causes(&answer), [DRAIN], "after {flaps} flaps");
        let net = answer.net_change.as_ref().unwrap();
        let has = |value: &Option<String>, cost| value.as_ref().unwrap().contains(cost);
        assert!(has(&net.before, "r-3, 3,") && has(&net.after, "r-3, 11,"), "{net:?}");
        assert_eq!(answer.bursts.unwrap()[0].causes.len(), 2);
    }
}

#[test]
fn a_later_value_of_the_key_is_not_behind_the_end_of_the_asked_one() {
    let mut stage = quiet(&DIAMOND);
    let from = stage.now;
    stage.retract(3, "link(r-1, 1)");
    stage.put(3, "link(r-2, 1)");
    let later = format!("r-3@{}", stage.held(3, ROUTE));
    stage.now = stage.now.plus_ms(10);
    stage.retract(1, "link(r-0, 1)");
    stage.wait(1);
    let pattern = stage.pattern("route(10.0.0.0/8, r-1)");
    let answer = since(&stage, Subject::Burst { node: id(3), pattern }, from);
    assert_eq!(causes(&answer), [("r-3", Kind::Retract, "link(r-1, 1)")]);
    assert!(answer.vertices.iter().all(|it| it.id != later), "{answer:#?}");
}

#[test]
fn a_lasting_change_comes_before_the_repair_of_a_later_outage() {
    let mut stage = quiet(&DIAMOND);
    let from = stage.now;
    stage.put(1, DRAIN.2);
    stage.wait(6);
    flap(&mut stage, 6);
    assert_eq!(causes(&why_since(&stage, 4, from)), [DRAIN, ("r-4", Kind::Input, "link(r-3, 1)")]);
}

#[test]
fn a_window_that_starts_inside_a_burst_has_only_its_own_causes() {
    let mut stage = Stage::converged(&DIAMOND);
    let from = stage.now;
    stage.wait(1);
    stage.put(1, DRAIN.2);
    stage.wait(1);
    assert_eq!(causes(&why_since(&stage, 4, from)), [DRAIN]);
}

#[test]
fn a_backup_that_went_long_before_is_a_cause_if_the_window_has_that() {
    let mut stage = quiet(&DIAMOND);
    let from = stage.now;
    stage.retract(3, "link(r-2, 5)");
    stage.wait(30);
    stage.retract(1, "link(r-0, 1)");
    stage.wait(1);
    let [cut, backup] =
        [("r-1", Kind::Retract, "link(r-0, 1)"), ("r-3", Kind::Retract, "link(r-2, 5)")];
    assert_eq!(causes(&why_since(&stage, 4, from)), [cut, backup]);
    assert_eq!(causes(&burst(&stage, 4, ROUTE)), [cut]);
}

#[test]
fn a_change_that_took_over_from_an_undone_cause_long_after_is_named() {
    let mut stage = quiet(&LINE);
    let from = stage.now;
    stage.put(1, FILTER);
    stage.wait(20);
    stage.retract(0, ORIGIN);
    stage.wait(1);
    stage.retract(1, FILTER);
    stage.wait(1);
    assert_eq!(causes(&why_since(&stage, 3, from))[0], ("r-0", Kind::Retract, ORIGIN));
}

#[test]
fn a_spell_within_the_window_has_the_causes_of_both_its_ends() {
    let mut stage = Stage::new(&LINE);
    let from = stage.now;
    for write in [Stage::put, Stage::retract] {
        write(&mut stage, 0, ORIGIN);
        stage.wait(2);
    }
    let both = [("r-0", Kind::Retract, ORIGIN), ("r-0", Kind::Input, ORIGIN)];
    assert_eq!(causes(&why_since(&stage, 4, from)), both);
    let instant = burst(&stage, 4, ROUTE);
    assert_eq!(named(&instant, &instant.bursts.as_ref().unwrap()[0].causes), both);
}

/// The window ends while the withdrawal is on its way, so only a trail leads to the announcement.
#[test]
fn a_route_that_dropped_out_for_a_moment_is_explained_from_its_announcement() {
    for is_withdrawn in [false, true] {
        let mut stage = Stage::new(&DIAMOND);
        stage.wait(6);
        let from = stage.now;
        stage.put(0, ORIGIN);
        stage.wait(6);
        bounce(&mut stage, 3, 4);
        stage.wait(6);
        stage.put(1, DRAIN.2);
        stage.wait(1);
        if is_withdrawn {
            stage.retract(0, ORIGIN);
            stage.flush(0);
            stage.close(10);
        }
        let answer = why_since(&stage, 4, from);
        assert_eq!(causes(&answer), [DRAIN, ("r-0", Kind::Input, ORIGIN)]);
        assert_eq!(answer.net_change.unwrap().first, answer.bursts.unwrap()[2].first);
    }
}

#[test]
fn a_link_that_bounced_just_before_a_lasting_change_is_not_the_windows_cause() {
    let mut stage = quiet(&DIAMOND);
    let from = stage.now;
    bounce(&mut stage, 3, 4);
    stage.wait(2);
    stage.put(1, DRAIN.2);
    stage.wait(1);
    assert_eq!(causes(&why_since(&stage, 4, from)), [DRAIN]);
}

#[test]
fn news_on_its_way_long_after_the_net_change_is_verified() {
    let mut stage = quiet(&DIAMOND);
    let from = stage.now;
    stage.put(1, DRAIN.2);
    stage.wait(7);
    stage.put(3, "deny(r-4, 10.0.0.0/8)");
    stage.flush(3);
    stage.close(10);
    let answer = why_since(&stage, 4, from);
    assert_eq!(causes(&answer), [DRAIN]);
    let untaken = answer.vertices.iter().find(|it| it.kind == Kind::Send && it.note.is_some());
    assert_eq!(untaken.unwrap().behind, answer.root);
}

/// Either end would have been enough, so neither is needed.
#[test]
fn a_cut_at_both_ends_soon_after_an_announcement_is_a_cause() {
    let mut stage = Stage::new(&DIAMOND);
    stage.wait(6);
    stage.put(0, ORIGIN);
    stage.wait(2);
    stage.retract(1, "link(r-0, 1)");
    stage.settle();
    stage.retract(0, "link(r-1, 1)");
    stage.wait(1);
    let both = [("r-1", Kind::Retract, "link(r-0, 1)"), ("r-0", Kind::Input, ORIGIN)];
    assert_eq!(causes(&burst(&stage, 4, ROUTE)), both);
}

#[test]
fn the_time_behind_a_filter_is_its_nodes() {
    let mut stage = Stage::new(&LINE);
    stage.put(1, FILTER);
    let from = stage.now;
    stage.put(0, ORIGIN);
    stage.wait(6);
    stage.retract(1, FILTER);
    stage.wait(1);
    let asked = Subject::WhyLate { node: id(3), pattern: stage.pattern(ROUTE) };
    for answer in [late(&stage, 3, ROUTE), since(&stage, asked.clone(), from)] {
        assert_eq!(long_waits(&answer), [("r-1", WaitKind::Held, 6)]);
        assert_eq!(causes(&answer), [("r-1", Kind::Retract, FILTER)]);
        assert!(!answer.more_waits);
    }
    let narrow = since(&stage, asked, from.plus_ms(3_000));
    assert_eq!(long_waits(&narrow), [("r-1", WaitKind::Held, 3)]);
    assert!(narrow.more_waits && narrow.limits.len() == 1, "{narrow:#?}");
}

#[test]
fn neither_a_fallback_nor_a_route_that_comes_back_was_held_up() {
    let mut stage = quiet(&DIAMOND);
    for write in [Stage::put, Stage::retract] {
        write(&mut stage, 1, "deny(r-3, 10.0.0.0/8)");
        stage.wait(6);
        let answer = late(&stage, 4, ROUTE);
        assert!(long_waits(&answer).is_empty() && !answer.more_waits, "{answer:#?}");
    }
}

/// The link goes down at its receiving end first.
#[test]
fn a_link_that_flaps_holds_up_only_a_route_that_had_not_arrived() {
    for had_arrived in [true, false] {
        let mut stage = Stage::new(&LINE);
        let from = stage.now;
        stage.put(0, ORIGIN);
        stage.wait(had_arrived.into());
        stage.retract(2, "link(r-1, 1)");
        stage.wait(1);
        stage.retract(1, "link(r-2, 1)");
        stage.wait(2);
        stage.put(2, "link(r-1, 1)");
        stage.put(1, "link(r-2, 1)");
        stage.wait(1);
        let asked = Subject::WhyLate { node: id(2), pattern: stage.pattern(ROUTE) };
        let answer = since(&stage, asked, from);
        let held = Vec::from_iter((!had_arrived).then_some(("r-1", WaitKind::Held, 2)));
        assert_eq!(long_waits(&answer), held);
        let earliest = answer.vertices.iter().map(|it| &it.time).min().unwrap();
        assert!(answer.waits.iter().flatten().all(|wait| wait.from >= *earliest));
    }
}

#[test]
fn effects_list_only_the_losses_that_lasted() {
    let mut stage = quiet(&LINE);
    stage.put(3, FILTER);
    stage.retract(1, "link(r-0, 1)");
    stage.wait(6);
    stage.put(4, ORIGIN);
    stage.wait(1);
    let pattern = Some(stage.pattern("link(r-0)"));
    let answer = stage.ask(Subject::Effects { node: id(1), pattern });
    let lost = named(&answer, &answer.lost).into_iter().map(|(node, ..)| node);
    assert_eq!(Vec::from_iter(lost), ["r-1", "r-2"]);
}

fn flap(stage: &mut Stage, seconds: u64) {
    stage.retract(4, "link(r-3, 1)");
    stage.wait(seconds);
    stage.put(4, "link(r-3, 1)");
    stage.wait(6);
}

fn bounce(stage: &mut Stage, sender: usize, receiver: usize) {
    stage.reset(receiver, sender);
    stage.settle();
    stage.reopen(sender, receiver);
}

pub fn why_since(stage: &Stage, node: usize, from: Time) -> Answer {
    let answer =
        since(stage, Subject::Burst { node: id(node), pattern: stage.pattern(ROUTE) }, from);
    assert!(answer.limits.is_empty(), "{:?}", answer.limits);
    answer
}

pub fn since(stage: &Stage, subject: Subject, from: Time) -> Answer {
    let mut question = stage.question(subject);
    question.scope.from = from;
    let answer = stage.walk(question).1.answer;
    assert!(answer.is_clean(), "{answer:#?}");
    answer
}

/// Two origins flap, and news takes 100 ms a hop, so some is on its way at both ends of the window.
#[test]
fn a_net_change_within_flapping_names_nothing_that_was_undone_long_before() {
    let mut wrong = Vec::new();
    for (one, other, steps) in itertools::iproduct!([2, 3, 5], [7, 11], 120..128) {
        let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1), (2, 3, 2), (3, 4, 2), (1, 3, 5)]);
        let (mut from, mut written) = (stage.now, Vec::new());
        for step in 0..steps {
            for (node, every) in [(0, one), (4, other)].into_iter().filter(|it| step % it.1 == 0) {
                let write = if step / every % 2 == 0 { Stage::put } else { Stage::retract };
                written
                    .push((format!("r-{node}@{}", write(&mut stage, node, ORIGIN)), step + every));
            }
            let links = itertools::iproduct!(0..5, 0..5);
            let links = Vec::from_iter(
                links.filter(|&(from, to)| stage.nodes[from].outgoing[to].is_some()),
            );
            links.into_iter().for_each(|(from, to)| stage.deliver(from, to));
            (0..5).for_each(|node| stage.flush(node));
            stage.close(99);
            from = if step == steps / 2 { stage.now } else { from };
        }
        let mut question =
            stage.question(Subject::Burst { node: id(2), pattern: stage.pattern(ROUTE) });
        question.scope.from = from;
        let answer = stage.finish(stage.start(question)).1.answer;
        assert!(answer.is_clean() && !answer.root_causes.is_empty(), "{answer:#?}");
        written.retain(|(id, undone)| answer.root_causes.contains(id) && undone + 10 < steps);
        wrong.extend(written.into_iter().map(|it| (one, other, steps, it)));
    }
    assert!(wrong.is_empty(), "{wrong:?}");
}

#[test]
fn a_link_that_came_back_before_the_news_is_a_cause() {
    let mut stage = Stage::new(&LINE);
    stage.put(0, "originate(11.0.0.0/8)");
    stage.wait(1);
    stage.cuts.push((0, 1));
    stage.reset(1, 0);
    stage.wait(7);
    let from = stage.now;
    stage.cuts.clear();
    stage.reopen(0, 1);
    stage.wait(1);
    stage.put(0, ORIGIN);
    stage.wait(1);
    for node in [1, 3] {
        let answer = why_since(&stage, node, from);
        let found = Vec::from_iter(causes(&answer).into_iter().map(|(node, kind, _)| (node, kind)));
        assert_eq!(found, [("r-0", Kind::Input), ("r-0", Kind::Reset)]);
    }
}

/// The longer prefix never reached the node, so that key has no change there.
#[test]
fn the_withdrawal_of_a_longer_prefix_that_would_have_come_is_a_cause() {
    let mut stage = Stage::new(&[]);
    [ORIGIN, "originate(10.4.0.0/16)", "link(r-1, 1)"]
        .into_iter()
        .for_each(|it| _ = stage.put(0, it));
    stage.wait(7);
    let from = stage.now;
    stage.retract(0, "originate(10.4.0.0/16)");
    stage.wait(1);
    stage.put(1, "link(r-0, 1)");
    stage.wait(1);
    let subject = Subject::Burst { node: id(1), pattern: stage.pattern("route(10.4.1.1)") };
    let withdrawal = ("r-0", Kind::Retract, "originate(10.4.0.0/16)");
    assert_eq!(
        causes(&since(&stage, subject, from)),
        [("r-1", Kind::Input, "link(r-0, 1)"), withdrawal]
    );
}

#[test]
fn each_change_of_the_window_that_allowed_a_choice_is_a_cause() {
    let rules = "
        input commit(repo: text -> sha: int). input approve(repo: text, who: text -> sha: int). input freeze().
        derived release(repo: text -> sha: int). choice rollout(repo: text -> sha: int). derived live(repo: text -> sha: int).
        rule ready: release(R, S) :- commit(R, S), N = count approve(R, _, S), N >= 2.
        allow roll: rollout(R, S) :- release(R, S), not freeze(). rule serve: live(R, S) :- rollout(R, S).";
    let mut stage = Stage::of(2, rules, &[]);
    stage.wait(1);
    let from = stage.now;
    let needed = ["approve(web, ann, 2)", "commit(web, 2)", "approve(web, bob, 2)"];
    for input in needed.into_iter().chain(["freeze()", "approve(web, eve, 2)"]) {
        stage.put(0, input);
        stage.wait(6);
    }
    stage.retract(0, "freeze()");
    stage.put(0, "rollout(web, 2)");
    stage.wait(1);
    for asked in ["live(web)", "rollout(web)"] {
        let answer =
            since(&stage, Subject::Burst { node: id(0), pattern: stage.pattern(asked) }, from);
        let found = BTreeSet::from_iter(causes(&answer).into_iter().map(|it| it.2));
        assert_eq!(found, needed.into_iter().chain(["freeze()", "rollout(web, 2)"]).collect());
    }
}

#[test]
fn the_first_of_two_filters_that_each_keep_a_longer_prefix_away_is_a_cause() {
    let mut stage = Stage::new(&LINE);
    stage.wait(7);
    let (from, first) = (stage.now, "deny(r-1, 10.4.0.0/16)");
    let inputs =
        [(0, first), (1, "deny(r-2, 10.4.0.0/16)"), (0, "originate(10.4.0.0/16)"), (0, ORIGIN)];
    for (node, input) in inputs {
        stage.put(node, input);
        stage.wait(1);
    }
    let subject = Subject::Burst { node: id(2), pattern: stage.pattern("route(10.4.1.1)") };
    assert_eq!(
        causes(&since(&stage, subject, from)),
        [ORIGIN, first].map(|it| ("r-0", Kind::Input, it))
    );
}
