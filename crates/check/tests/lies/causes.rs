//! `why` and `effects`, held to what would have happened without each change.

use std::ops::Range;

use inquest_check::answer::{Kind, Status};
use inquest_check::{Answer, Question, Scope, Subject};
use inquest_log::{Entry, ResetReason};
use itertools::{Itertools, iproduct};
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use crate::bursts::{LINE, ORIGIN, burst, causes, quiet};
use crate::cores::on_all_cores;
use crate::stage::{Conduct, PREFIX, ROUTE, Reading, Stage, id};
use crate::stories::{Disturbance, Story, World};

pub const DIAMOND: [(usize, usize, u32); 5] =
    [(0, 1, 1), (0, 2, 5), (1, 3, 1), (2, 3, 5), (3, 4, 1)];

#[test]
fn overlapping_changes_of_routes_keep_their_causes() {
    judge_stories(0..150, |random| World::routing(random, 6));
}

#[test]
fn overlapping_changes_in_a_large_fleet_keep_their_causes() {
    judge_stories(0..12, |random| World::routing(random, 36));
}

#[test]
fn overlapping_changes_in_an_election_keep_their_causes() {
    judge_stories(0..150, |_| World::election());
}

#[test]
fn a_voter_that_came_and_went_is_a_cause_if_its_vote_would_have_sufficed() {
    judge_stories(218..219, |_| World::election());
}

#[test]
fn overlapping_changes_under_negation_keep_their_causes() {
    judge_stories(0..200, |_| World::negation());
}

#[test]
fn overlapping_changes_in_a_pipeline_keep_their_causes() {
    judge_stories(0..150, |_| World::pipeline());
}

#[test]
fn overlapping_changes_in_a_quorum_keep_their_causes() {
    judge_stories(0..150, |_| World::quorum());
}

#[test]
fn overlapping_changes_under_generated_rules_keep_their_causes() {
    judge_stories(0..150, World::generated);
}

#[test]
fn of_two_changes_in_one_tick_the_idle_one_is_no_cause() {
    let mut stage = quiet(&LINE);
    stage.put(1, "link(r-0, 50)");
    stage.put(1, "link(r-2, 7)");
    stage.wait(1);
    let late = stage.ask(Subject::WhyLate { node: id(3), pattern: stage.pattern(ROUTE) });
    for answer in [burst(&stage, 3, ROUTE), stage.why(3, ROUTE), late] {
        assert_eq!(causes(&answer), [("r-1", Kind::Input, "link(r-0, 50)")]);
    }
}

#[test]
fn a_flap_around_an_incident_is_no_cause_of_it() {
    let mut stage = quiet(&DIAMOND);
    let filter = format!("deny(r-3, {PREFIX})");
    for is_before in [true, false] {
        stage.retract(4, "link(r-3, 1)");
        stage.wait(1);
        stage.put(4, "link(r-3, 1)");
        stage.wait(1);
        is_before.then(|| stage.put(1, &filter));
        stage.wait(1);
    }
    assert_eq!(causes(&burst(&stage, 4, ROUTE)), [("r-1", Kind::Input, &*filter)]);
}

/// The filter only moved the route. It is gone because of a withdrawal, amid others that were undone.
#[test]
fn the_last_withdrawal_of_a_flapping_prefix_is_why_it_is_gone() {
    let mut wrong = Vec::new();
    for case in iproduct!([4, 5, 6], 0..4, 0..5, 1..4) {
        let (quiet_s, opens, hops_back, on_their_way) = case;
        let mut stage = quiet(&DIAMOND);
        stage.retract(0, ORIGIN);
        stage.wait(7);
        stage.put(0, ORIGIN);
        stage.wait(quiet_s);
        stage.put(1, &format!("deny(r-3, {PREFIX})"));
        stage.wait(1);
        let mut starts = Vec::new();
        for _ in 0..4 {
            stage.retract(0, ORIGIN);
            stage.wait(1);
            starts.push(stage.now.minus_ms(500));
            stage.put(0, ORIGIN);
            stage.wait(1);
            starts.push(stage.now.minus_ms(500));
        }
        let withdrawal = format!("r-0@{}", stage.retract(0, ORIGIN));
        stage.settle();
        stage.close(200);
        let writes = [Stage::put, Stage::retract].into_iter().cycle().take(on_their_way);
        for write in writes.filter(|_| hops_back > 0) {
            write(&mut stage, 0, ORIGIN);
            for &(from, to) in &[(0, 1), (0, 2), (2, 3)][..hops_back - 1] {
                let batch = stage.tell(from, to);
                stage.accept(to, &batch);
            }
        }
        stage.close(10);
        let mut question =
            stage.question(Subject::Burst { node: id(4), pattern: stage.pattern(ROUTE) });
        question.scope.from = [question.scope.to, starts[4], starts[6], starts[7]][opens];
        stage.wait(2);
        let answer = stage.walk(question).1.answer;
        if !answer.root_causes.contains(&withdrawal) {
            wrong.push(format!("{case:?}: {:?}", causes(&answer)));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_withdrawal_at_the_end_of_a_fold_comes_first() {
    let mut stage = quiet(&LINE);
    for node in 1..4 {
        stage.put(node, &format!("link(r-{}, 2)", node - 1));
        stage.settle();
        stage.close(300);
    }
    stage.retract(0, ORIGIN);
    stage.wait(1);
    assert_eq!(causes(&burst(&stage, 4, ROUTE))[0], ("r-0", Kind::Retract, ORIGIN));
}

#[test]
fn a_dead_next_hop_does_not_hide_what_ended_the_other_candidates() {
    for origin in [0, 2] {
        let mut stage = quiet(&DIAMOND);
        stage.put(origin, ORIGIN);
        stage.retract(2, "link(r-0, 5)");
        (origin == 0).then(|| stage.put(2, "link(r-0, 5)"));
        stage.wait(13);
        stage.nodes[1].outgoing.fill(None);
        stage.nodes[0].outgoing[1] = None;
        stage.retract(origin, ORIGIN);
        for (from, to) in [(0, 2), (2, 3)] {
            let batch = stage.tell(from, to);
            stage.accept(to, &batch);
        }
        stage.close(2_000);
        stage.reset(3, 1);
        stage.close(1_000);
        let (answer, origin) = (burst(&stage, 3, ROUTE), format!("r-{origin}"));
        assert!(answer.is_clean(), "{answer:#?}");
        let both = [("r-3", Kind::Reset, "reset(r-1)"), (&*origin, Kind::Retract, ORIGIN)];
        assert_eq!(causes(&answer), both);
    }
}

#[test]
fn a_removal_that_came_first_makes_no_circle() {
    let mut stage = quiet(&[(0, 1, 2), (1, 2, 1)]);
    stage.put(2, ORIGIN);
    stage.wait(6);
    stage.put(2, &format!("deny(r-1, {PREFIX})"));
    stage.settle();
    stage.retract(2, ORIGIN);
    stage.wait(1);
    let answer = stage.ask(Subject::Effects { node: id(2), pattern: Some(stage.pattern(ORIGIN)) });
    assert!(answer.is_clean() && answer.vertices.iter().any(|it| it.node == "r-1"), "{answer:#?}");
}

/// `r-1` takes nothing, so the better route through it is never offered to `r-3`.
#[test]
fn a_better_offer_that_never_came_is_shown() {
    let mut stage = Stage::new(&DIAMOND);
    stage.put(0, ORIGIN);
    for (from, to) in [(0, 2), (2, 3)] {
        let offer = stage.tell(from, to);
        stage.accept(to, &offer);
    }
    stage.close(1_000);
    let answer = burst(&stage, 3, ROUTE);
    let is_shown = answer.vertices.iter().any(|it| it.node == "r-1" || it.tuple.contains("r-1"));
    assert!(is_shown, "the stalled node is not shown");
    assert!(answer.is_clean(), "{answer:#?}");
    let noted = answer.vertices.iter().filter_map(|it| Some((&*it.node, it.note.as_deref()?)));
    let note = "r-1 had not taken this, which would have given another value";
    assert_eq!(noted.collect_vec(), [("r-0", note)]);
}

/// `r-1` signs that it has the better offer, and logs nothing of it.
#[test]
fn an_offer_that_was_acknowledged_is_not_verified_as_untaken() {
    let mut stage = Stage::new(&DIAMOND);
    stage.put(0, ORIGIN);
    let inquest_log::Span { session, until, .. } = stage.tell(0, 1).commitment.body.sent.unwrap();
    stage.nodes[1].incoming[0] = Some(inquest_log::Cursor { session, until });
    stage.deliver(1, 0);
    for (from, to) in [(0, 2), (2, 3)] {
        let offer = stage.tell(from, to);
        stage.accept(to, &offer);
    }
    stage.close(1_000);
    let answer = burst(&stage, 3, ROUTE);
    assert_eq!(answer.named(), ["r-1 false-ack"]);
    let noted = answer.vertices.iter().filter(|it| it.note.is_some()).map(|it| it.status);
    assert_eq!(noted.collect_vec(), [Status::Unverified]);
}

/// `r-1` takes the offer of `r-0`, and then a dear one that `r-0` signs and does not log.
#[test]
fn an_offer_that_an_unlogged_one_replaced_is_not_called_untaken() {
    let mut stage = Stage::new(&DIAMOND);
    stage.put(0, ORIGIN);
    let offer = stage.tell(0, 1);
    stage.accept(1, &offer);
    let sent_at = stage.log(0, Entry::Flush);
    let tuple = stage.tuple(&format!("advert(r-0, {PREFIX}, 50, [r-0])"));
    let dear = inquest_log::Message { tuple, present: true, sent_at };
    stage.nodes[0].outgoing[1].as_mut().unwrap().1.push(dear);
    stage.deliver(0, 1);
    for (from, to) in [(0, 2), (2, 3), (1, 3)] {
        let offer = stage.tell(from, to);
        stage.accept(to, &offer);
    }
    stage.close(1_000);
    let answer = burst(&stage, 3, ROUTE);
    let mut notes = answer.vertices.iter().filter_map(|it| it.note.as_deref());
    assert_eq!(notes.find(|it| it.starts_with("r-1 had not taken")), None);
    assert_eq!(answer.named(), ["r-0 sent-otherwise"]);
}

/// `r-0` signs a dearer offer for `r-1` than it logs. Long after, `r-3` gets a cheaper link to `r-2`,
/// which the true offer would still have beaten.
#[test]
fn an_old_false_offer_that_decides_a_change_is_named() {
    let mut stage = Stage::new(&DIAMOND);
    stage.put(0, ORIGIN);
    stage.flush(0);
    let dear = stage.tuple(&format!("advert(r-0, {PREFIX}, 50, [r-0])"));
    stage.nodes[0].outgoing[1].as_mut().unwrap().1[0].tuple = dear;
    stage.wait(12);
    stage.put(3, "link(r-2, 4)");
    stage.wait(1);
    assert_eq!(burst(&stage, 3, ROUTE).named(), ["r-0 sent-otherwise"]);
}

/// The way to the offer that `r-1` had not taken leads from `r-3` to `r-0` with no receive between.
#[test]
fn a_false_offer_that_was_not_taken_is_no_gap_at_a_node_that_does_not_exist() {
    let mut stage = Stage::new(&DIAMOND);
    stage.put(0, ORIGIN);
    let (route, link) = (stage.held(0, ROUTE), stage.held(0, "link(r-2)"));
    (1..=2).for_each(|peer| stage.open(0, peer));
    stage.log(0, Entry::Flush);
    // Both cite the link to `r-2`.
    let [send, _] = [1, 2].map(|peer| {
        let sent = format!("advert(to r-{peer}, {PREFIX}, 0, [r-0])");
        stage.forge(0, stage.derived(0, "export", &sent, route, &[route, link]))
    });
    stage.deliver(0, 2);
    let offer = stage.tell(2, 3);
    stage.accept(3, &offer);
    stage.close(1_000);
    let answer = burst(&stage, 3, ROUTE);
    let send = answer.vertices.iter().find(|it| it.id == format!("r-0@{send}")).unwrap();
    assert_eq!(send.status, Status::Faulty);
    assert!(answer.complete, "{:?}", answer.missing);
}

/// `r-1` also leaves the offer of `r-2` untaken, which is too dear to matter.
#[test]
fn of_two_offers_that_were_not_taken_only_the_one_that_matters_is_shown() {
    let mut stage = Stage::new(&[DIAMOND.as_slice(), &[(1, 2, 9)]].concat());
    stage.put(0, ORIGIN);
    for (from, to) in [(0, 2), (2, 3)] {
        let offer = stage.tell(from, to);
        stage.accept(to, &offer);
    }
    stage.close(1_000);
    let answer = burst(&stage, 3, ROUTE);
    let noted = answer.vertices.iter().filter(|it| it.note.is_some()).map(|it| &*it.node);
    assert_eq!(noted.collect_vec(), ["r-0"]);
}

/// Dropping a voter lowers both counts.
#[test]
fn a_change_that_cancels_out_in_a_count_is_no_cause() {
    for seed in [159, 207, 214, 367, 403] {
        judge_stories(seed..seed + 1, |_| World::election());
    }
}

#[test]
fn a_peer_that_never_sent_anything_can_hold_a_cause() {
    judge_stories(256..257, |_| World::election());
    judge_stories(280..281, |_| World::quorum());
}

#[test]
fn overlapping_changes_under_a_loop_keep_their_causes() {
    judge_stories(0..100, |_| World::relay());
    judge_stories(0..50, |_| World::widest("closed"));
}

/// Each of these changes alters an offer that is on the way to the new value, but not that value.
#[test]
fn a_change_that_only_echoes_round_a_loop_is_no_cause() {
    for seed in [341, 897, 1388, 1450] {
        judge_stories(seed..seed + 1, |_| World::relay());
    }
    for seed in [598, 780, 1015, 1212] {
        judge_stories(seed..seed + 1, |random| World::routing(random, 6));
    }
}

#[test]
fn many_passing_offers_hide_no_cause() {
    for offers in [10, 70] {
        let (mut stage, mut last) = (quiet(&LINE), 0);
        for cost in 2..offers {
            last = stage.put(1, &format!("link(r-0, {cost})"));
            stage.settle();
        }
        stage.wait(1);
        let answer = burst(&stage, 2, ROUTE);
        assert!(answer.is_clean() && answer.limits.is_empty(), "{answer:#?}");
        assert_eq!(answer.root_causes[0], format!("r-1@{last}"));
    }
}

#[test]
fn a_rerun_of_too_many_changes_says_so() {
    let rules = "input item(i: int -> n: int). derived size(i: int -> n: int).
        rule add: size(I, N) :- item(I, N).";
    for (changes, limits) in [(4_096, 0), (4_097, 1)] {
        let (mut stage, mut last) = (Stage::of(1, rules, &[]), 0);
        stage.wait(7);
        (0..changes).for_each(|value| last = stage.put(0, &format!("item(0, {value})")));
        stage.wait(1);
        let answer = burst(&stage, 0, "size(0)");
        assert!(answer.is_clean() && answer.root_causes.contains(&format!("r-0@{last}")));
        assert_eq!(answer.limits.len(), limits, "{:?}", answer.limits);
        assert!(answer.limits.iter().all(|it| it.starts_with("too much changed")));
    }
}

#[test]
fn a_rerun_weighs_hundreds_of_changes() {
    let rules = "input on(k: text). input item(i: int). derived size(k: text -> n: int).
        rule add: size(K, N) :- on(K), N = count item(_).";
    for items in [128, 129, 500] {
        let mut stage = Stage::of(1, rules, &[]);
        stage.put(0, "on(k)");
        stage.wait(7);
        (0..items).for_each(|item| _ = stage.put(0, &format!("item({item})")));
        stage.wait(1);
        let answer = burst(&stage, 0, "size(k)");
        assert!(answer.is_clean() && answer.root_causes.len() == items, "{:?}", answer.root_causes);
        assert!(answer.limits.is_empty(), "{:?}", answer.limits);
    }
}

/// `near` comes back with a later offer, and does not cite the filter whose removal it needs.
#[test]
fn under_a_loop_effects_have_a_change_that_another_set_off() {
    judge_stories(665..666, |_| World::relay());
}

/// The second origin is dearer, so its withdrawal changes nothing that `r-1` hears.
#[test]
fn under_a_loop_a_change_that_no_message_showed_is_shown() {
    let mut stage = quiet(&[(0, 1, 1), (1, 2, 1), (2, 3, 9)]);
    stage.put(3, ORIGIN);
    stage.wait(7);
    let fallback = format!("r-3@{}", stage.retract(3, ORIGIN));
    stage.wait(1);
    stage.retract(0, ORIGIN);
    stage.wait(1);
    let answer = burst(&stage, 1, ROUTE);
    let is_shown = answer.vertices.iter().any(|it| it.id == fallback);
    assert!(is_shown, "the withdrawal of the fallback is not shown");
}

#[test]
fn a_link_that_resets_during_a_burst_changes_no_cause() {
    judge_disturbed(0..60, |_| World::election(), reset_a_link);
    judge_disturbed(0..60, |_| World::quorum(), reset_a_link);
    judge_disturbed(0..60, World::generated, reset_a_link);
    judge_disturbed(0..60, |random| World::routing(random, 6), reset_a_link);
}

/// The changes that the pause held up make a second burst. Every other time, links are reset.
#[test]
fn a_pause_does_not_stop_the_rerun() {
    let pause: Disturbance = |stage, random| {
        stage.pause(random.random_range(0..stage.nodes.len()), 13_000);
    };
    let worlds: [fn(&mut ChaCha8Rng) -> World; 4] =
        [|it| World::routing(it, 6), |_| World::relay(), |_| World::quorum(), World::generated];
    for (seed, world) in more_seeds().unwrap_or(0..30).cartesian_product(worlds) {
        let mut story = Story::disturbed(seed, world, pause);
        let stage = &mut story.stage;
        let paused = stage.nodes.iter().position(|it| it.conduct != Conduct::Correct).unwrap();
        let peers = stage.nodes.iter().positions(|it| it.incoming[paused].is_some());
        let cut = peers.filter(|_| seed % 2 == 1).collect_vec();
        stage.wait(3);
        cut.iter().for_each(|&peer| stage.reset(peer, paused));
        stage.wait(seed % 3);
        stage.nodes[paused].conduct = Conduct::Correct;
        cut.iter().for_each(|&peer| stage.reopen(paused, peer));
        stage.wait(7);
        for &(node, key) in &story.world.subjects {
            let answer = burst(&story.stage, node, key);
            let Answer { limits, missing, faults, .. } = &answer;
            assert!(
                answer.is_clean() && limits.iter().all(|it| !it.contains("do not account")),
                "seed {seed}, r-{node} {key}: {limits:?} {missing:?} {faults:?}, in {story}",
            );
        }
    }
}

#[test]
fn a_key_that_rests_on_a_choice_keeps_its_causes() {
    let on_a_choice = |mut world: World, atom: &str| {
        world.program = world.program.replacen(atom, &format!("{atom}, not paused()"), 1);
        world.program += " choice paused(). input may(). allow pause: paused() :- may().";
        world
    };
    judge_stories(0..100, |_| on_a_choice(World::quorum(), ":- b(K)"));
    judge_stories(0..100, |_| on_a_choice(World::pipeline(), ":- up(P)"));
}

#[test]
fn new_rules_for_other_tables_change_no_cause() {
    let add_a_rule: Disturbance = |stage, _| {
        add_rules(
            stage,
            " input lit(k: text). derived seen(k: text). rule see: seen(K) :- lit(K).",
        );
    };
    judge_disturbed(0..60, |_| World::election(), add_a_rule);
    judge_disturbed(0..60, |random| World::routing(random, 6), add_a_rule);
}

#[test]
fn an_idle_new_rule_for_the_asked_table_changes_no_cause() {
    judge_disturbed(
        0..60,
        |random| World::routing(random, 6),
        |stage, _| {
            let rule = " input lit(p: prefix). rule light: route(P, me, 0, [me]) :- lit(P).";
            add_rules(stage, rule);
        },
    );
    judge_disturbed(
        0..60,
        |_| World::election(),
        |stage, _| {
            add_rules(stage, " input lit(k: text). rule crown: leader(K) :- lit(K).");
        },
    );
}

fn add_rules(stage: &mut Stage, rules: &str) {
    stage.settle();
    stage.close(1);
    stage.amend(|roster| roster.program += rules);
    (0..stage.nodes.len()).for_each(|node| stage.upgrade(node));
}

/// The sender opens a new session at once.
fn reset_a_link(stage: &mut Stage, random: &mut ChaCha8Rng) {
    stage.settle();
    let links = (0..stage.nodes.len()).cartesian_product(0..stage.nodes.len());
    let links = links.filter(|&(from, to)| stage.nodes[to].incoming[from].is_some());
    if let Some((from, to)) = links.choose(random) {
        stage.reset_for(to, from, ResetReason::Restarted);
        stage.reopen(from, to);
        stage.flush(from);
        stage.deliver(from, to);
    }
}

fn judge_stories(seeds: Range<u64>, world: impl Fn(&mut ChaCha8Rng) -> World + Sync) {
    judge_disturbed(seeds, world, |_, _| {});
}

fn judge_disturbed(
    seeds: Range<u64>,
    world: impl Fn(&mut ChaCha8Rng) -> World + Sync,
    disturb: Disturbance,
) {
    let verdicts = on_all_cores(&Vec::from_iter(more_seeds().unwrap_or(seeds)), |&seed| {
        let (mut mistakes, mut judged) = (Vec::new(), 0);
        let story = Story::disturbed(seed, &world, disturb);
        let parts = 0..1 << story.changes.len();
        let outcomes: Vec<_> = parts.map(|part| story.outcome(|at| part >> at & 1 == 1)).collect();
        for (index, &(node, key)) in story.world.subjects.iter().enumerate().rev().take(8) {
            let values = outcomes.iter().map(|outcome| outcome[index].as_deref()).collect();
            let judge = Judge { story: &story, node, key, values };
            judged += judge.decisive().count();
            let told = |what| format!("seed {seed}, r-{node} {key}: {what}, in {story}");
            mistakes.extend(judge.why().into_iter().chain(judge.effects()).map(told));
        }
        (mistakes, judged)
    });
    let mistakes = verdicts.iter().flat_map(|it| &it.0).cloned().collect_vec();
    assert!(mistakes.is_empty(), "{} mistakes:\n{}", mistakes.len(), mistakes.join("\n"));
    assert!(verdicts.iter().any(|&(_, judged)| judged > 0));
}

/// For a longer hunt, as with `INQUEST_STORIES=1000..5000`.
pub fn more_seeds() -> Option<Range<u64>> {
    let seeds = std::env::var("INQUEST_STORIES").ok()?;
    let (first, end) = seeds.split_once("..").unwrap();
    Some(first.parse().unwrap()..end.parse().unwrap())
}

struct Judge<'a> {
    story: &'a Story,
    node: usize,
    key: &'a str,
    /// What the key would have settled at, by the set of changes that were made, one bit each.
    values: Vec<Option<&'a str>>,
}

impl Judge<'_> {
    fn why(&self) -> Option<String> {
        let (all, changes) = (self.values.len() - 1, &self.story.changes);
        let (old, new) = (self.values[0], self.values[all]);
        if old == new {
            return None;
        }
        let pattern = self.story.stage.pattern(self.key);
        let answer = self.ask(Subject::Burst { node: id(self.node), pattern });
        let [burst] = answer.bursts.as_deref()? else { return None };
        if !answer.is_clean() || (burst.before.as_deref(), burst.after.as_deref()) != (old, new) {
            return Some(format!("{:?} {:?} {burst:?}", answer.missing, answer.faults));
        }
        let is_named = |at: usize| answer.root_causes.contains(&changes[at].id);
        let is_shown = |at: usize| answer.vertices.iter().any(|it| it.id == changes[at].id);
        let mut unnamed = self.decisive().filter(|&at| !is_named(at));
        let without = |at: usize| self.values[all & !(1 << at)];
        let what = if self.values[unnamed.clone().fold(all, |rest, at| rest & !(1 << at))] == old {
            "its causes would not have ended the old value"
        } else if unnamed.clone().any(|at| without(at) == old) {
            "it omits what ended the old value"
        } else if unnamed.any(|at| without(at) != new && !is_shown(at)) {
            "it omits what the new value needs"
        } else if self
            .needed()
            .any(|at| without(at) == old && !is_named(at) && !changes[at].is_undoing)
        {
            "it omits a change without which the old value would stand"
        } else if self.needed().any(|at| !is_shown(at)) {
            "it hides a change without which the new value would not hold"
        } else if (0..changes.len())
            .any(|at| is_named(at) && (0..=all).all(|it| !self.moves(at, it)))
        {
            "it blames a bystander"
        } else {
            return None;
        };
        Some(format!("{what}: {old:?} to {new:?} by {:?}", answer.root_causes))
    }

    fn effects(&self) -> Option<String> {
        let changes = &self.story.changes;
        let lacks_it = |&at: &usize| {
            let change = &changes[at];
            let pattern = self.story.stage.pattern(&change.tuple).keys_only();
            let answer =
                self.ask(Subject::Effects { node: id(change.node), pattern: Some(pattern) });
            let mut at_node =
                answer.vertices.iter().filter(|it| it.node == format!("r-{}", self.node));
            answer.root.as_ref() == Some(&change.id)
                && !at_node.any(|it| it.tuple.starts_with(self.key.trim_end_matches(')')))
        };
        let all = self.values.len() - 1;
        let alone = self
            .needed()
            .filter(|&at| !changes[at].is_undoing && self.values[0] != self.values[all]);
        self.decisive()
            .chain(alone)
            .unique()
            .find(lacks_it)
            .map(|at| format!("it is no effect of {}", changes[at].id))
    }

    /// The changes that moved the value, whichever of those that raced them came first.
    fn decisive(&self) -> impl Iterator<Item = usize> + Clone {
        let changes = &self.story.changes;
        (0..changes.len()).filter(move |&at| {
            let is_possible = |made: &usize| {
                changes.iter().enumerate().all(|(other, it)| {
                    it.round == changes[at].round
                        || (made >> other & 1 == 1) == (it.round < changes[at].round)
                })
            };
            (0..self.values.len()).filter(is_possible).all(|made| self.moves(at, made))
        })
    }

    /// The changes without which the key would have settled at something else.
    fn needed(&self) -> impl Iterator<Item = usize> {
        (0..self.story.changes.len()).filter(move |&at| self.moves(at, self.values.len() - 1))
    }

    fn moves(&self, change: usize, others: usize) -> bool {
        self.values[others | 1 << change] != self.values[others & !(1 << change)]
    }

    fn ask(&self, subject: Subject) -> Answer {
        let Story { stage, start, .. } = self.story;
        let scope =
            Scope { from: *start, to: stage.now.minus_ms(1), lookback_ms: stage.lookback_ms };
        stage.walk(Question { subject, scope }).1.answer
    }
}
