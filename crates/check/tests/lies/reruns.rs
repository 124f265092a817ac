//! The reruns of `why` and `effects`, on large states and beside liars and resets.

use inquest_check::answer::Status;
use inquest_check::{Answer, Subject};
use inquest_log::notes::Note;
use inquest_log::{Entry, ResetReason};
use inquest_roster::{Standing, Time};
use inquest_rules::{Cause, Event, STANDARD};

use crate::bursts::{LINE, ORIGIN, burst, quiet};
use crate::stage::{ROUTE, Reading, Stage, id};

const RULES: &str = "
    input on(k: text). input down(peer: node). input yes(k: text). input room(k: text -> n: int).
    input item(i: int -> n: int). input ban(k: text).
    message vote(peer: node, k: text).
    derived tally(k: text -> n: int). derived won(k: text).
    derived size(k: text -> n: int). derived full(k: text).
    rule cast: vote(P, K) :- down(P), yes(K).
    rule sum: tally(K, N) :- on(K), N = count vote(_, K).
    rule win: won(K) :- tally(K, N), room(K, L), N > L, not ban(K).
    rule add: size(K, N) :- on(K), N = count item(_, 1).
    rule fill: full(K) :- size(K, N), room(K, L), N > L.";

#[test]
fn each_vote_of_a_large_quorum_is_found_to_count() {
    let mut stage = voters(60, 30);
    (1..=60).for_each(|voter| _ = stage.put(voter, "yes(k)"));
    stage.wait(7);
    let answer = burst(&stage, 0, "won(k)");
    assert!(answer.is_clean() && answer.limits.is_empty(), "{:?}", answer.limits);
    assert_eq!(answer.root_causes.len(), 31);
}

/// Any two of the three new parts would do.
#[test]
fn changes_that_take_over_together_from_an_undone_cause_are_named() {
    let rules = "input down(peer: node). input part(i: int). message few(peer: node, i: int).
        rule tell: few(P, I) :- part(I), down(P), N = count part(_), N < 3.";
    let mut stage = Stage::of(2, rules, &[]);
    ["down(r-1)", "part(0)"].iter().for_each(|it| _ = stage.put(0, it));
    stage.wait(7);
    stage.retract(0, "part(0)");
    stage.settle();
    let parts = [0, 1, 2, 3].map(|it| format!("r-0@{}", stage.put(0, &format!("part({it})"))));
    stage.wait(1);
    let causes = burst(&stage, 1, "few(r-0, 0)").root_causes;
    assert_eq!(parts.map(|it| causes.contains(&it)), [false, true, true, false]);
}

/// `r-0` counts anyone's vote, and nothing in its log points to `r-1`.
#[test]
fn a_cause_at_a_stranger_that_never_sent_anything_is_named() {
    let mut stage = voters(1, 0);
    let cause = format!("r-1@{}", stage.retract(1, "down(r-0)"));
    stage.put(1, "yes(other)");
    stage.put(0, "on(other)");
    stage.wait(1);
    let causes = burst(&stage, 0, "tally(other)").root_causes;
    assert!(causes.contains(&cause), "what kept the vote back is not named");
}

#[test]
fn a_threshold_on_a_large_table_is_explained_whole() {
    let answer = burst(&items(3_000, 40), 0, "full(k)");
    assert!(answer.is_clean() && answer.limits.is_empty(), "{:?}", answer.limits);
    assert_eq!(answer.root_causes.len(), 21);
}

#[test]
fn a_rerun_that_reads_too_much_stops_and_says_so() {
    let stage = items(3_000, 110);
    assert!(burst(&stage, 0, "size(k)").limits.is_empty());
    let subject = Subject::Burst { node: id(0), pattern: stage.pattern("size(k)") };
    let mut walk = stage.start(stage.question(subject)).trying_at_most(100_000);
    let answer = walk.run(|source, request| stage.reply(source, request)).answer;
    assert!(answer.is_clean(), "{:?}", answer.missing);
    assert_eq!(answer.root_causes.len(), 110);
    assert!(matches!(&answer.limits[..], [it] if it.starts_with("too much changed")));
}

/// Nothing cites the lifting of the ban, and `r-1` sends nothing until the last change.
#[test]
fn a_rerun_goes_on_past_a_liar_a_reset_and_a_message_in_flight() {
    let nothing: fn(&mut Stage) = |_| {};
    let unsent_vote = |stage: &mut Stage| {
        stage.forge(2, Event { tuple: stage.tuple("yes(k)"), present: true, cause: Cause::Input });
    };
    let mended = |stage: &mut Stage| {
        stage.reset(0, 3);
        stage.reopen(3, 0);
    };
    let cut = |stage: &mut Stage| {
        stage.nodes[2].outgoing[0] = None;
        stage.reset(0, 2);
    };
    let in_flight = |stage: &mut Stage| {
        stage.retract(3, "yes(k)");
        stage.flush(3);
        stage.nodes[3].outgoing[0] = None;
    };
    for (case, spoil) in [nothing, unsent_vote, mended, cut, in_flight].into_iter().enumerate() {
        let mut stage = voters(3, 1);
        stage.put(2, "yes(other)");
        stage.put(3, "yes(k)");
        stage.put(0, "ban(k)");
        stage.wait(7);
        spoil(&mut stage);
        let lifted = format!("r-0@{}", stage.retract(0, "ban(k)"));
        stage.wait(1);
        let vote = format!("r-1@{}", stage.put(1, "yes(k)"));
        stage.wait(2);
        let why = burst(&stage, 0, "won(k)");
        assert_eq!(why.root_causes, [vote, lifted], "case {case}");
        let pattern = Some(stage.pattern("ban(k)"));
        let effects = stage.ask(Subject::Effects { node: id(0), pattern });
        assert!(effects.vertices.iter().any(|it| it.tuple == "won(k)"), "case {case}");
        for Answer { limits, .. } in [why, effects] {
            assert!(limits.is_empty(), "case {case}: {limits:?}");
        }
    }
}

#[test]
fn a_message_that_no_rules_account_for_stays_as_it_was_logged() {
    let mut stage = voters(2, 1);
    let yes = stage.put(2, "yes(other)");
    stage.wait(7);
    stage.log(2, Entry::Flush);
    stage.forge(2, stage.derived(2, "cast", "vote(to r-0, k)", yes, &[yes]));
    stage.wait(1);
    let vote = format!("r-1@{}", stage.put(1, "yes(k)"));
    stage.wait(2);
    let why = burst(&stage, 0, "won(k)");
    assert_eq!(why.root_causes, [vote]);
    assert!(why.limits.is_empty() && why.faults.iter().any(|it| it.node == "r-2"), "{why:#?}");
}

/// By the end, the vote follows from what its sender holds.
#[test]
fn an_input_that_makes_good_a_false_send_is_no_cause() {
    let mut stage = voters(1, 0);
    let other = stage.put(1, "yes(other)");
    stage.wait(7);
    stage.log(1, Entry::Flush);
    stage.forge(1, stage.derived(1, "cast", "vote(to r-0, k)", other, &[other]));
    stage.wait(1);
    let late = format!("r-1@{}", stage.put(1, "yes(k)"));
    stage.wait(2);
    let why = burst(&stage, 0, "won(k)");
    assert!(!why.faults.is_empty() && !why.root_causes.contains(&late), "{why:#?}");
}

/// `r-1` falls back on what the paused `r-4` offered, and loses that in a later burst. The second
/// origin is dearer, so its withdrawal changes nothing that `r-1` hears.
#[test]
fn a_rerun_goes_on_if_the_old_value_rested_on_a_paused_node() {
    let mut stage = quiet(&[(0, 1, 1), (1, 2, 1), (2, 3, 9), (0, 4, 1), (4, 1, 1)]);
    stage.put(3, ORIGIN);
    stage.wait(7);
    stage.pause(4, 8_000);
    let cause = format!("r-0@{}", stage.retract(0, ORIGIN));
    stage.wait(1);
    let fallback = format!("r-3@{}", stage.retract(3, ORIGIN));
    stage.wait(9);
    let why = burst(&stage, 1, ROUTE);
    assert!(why.vertices.iter().any(|it| it.id == fallback), "the fallback is not shown");
    assert!(why.is_clean() && why.root_causes.contains(&cause), "{why:#?}");
    assert!(why.limits.is_empty(), "{:?}", why.limits);
}

#[test]
fn a_dead_node_beyond_what_changed_leaves_no_gap() {
    let mut stage = quiet(&LINE);
    stage.nodes[4].is_dead = true;
    stage.put(2, ORIGIN);
    stage.wait(7);
    let change = format!("r-1@{}", stage.put(1, "link(r-2, 7)"));
    stage.put(1, "link(r-0, 3)");
    stage.wait(2);
    let why = burst(&stage, 1, ROUTE);
    assert!(why.is_clean() && why.limits.is_empty(), "{why:#?}");
    assert!(why.vertices.iter().any(|it| it.id == change));
}

/// `r-3` gives and drops a dearer origin while it is not being sealed. A nearer one makes that moot.
#[test]
fn an_unsealed_node_is_a_gap_only_if_what_it_sent_could_have_mattered() {
    for is_fallback in [false, true] {
        let mut stage = quiet(&[(0, 1, 1), (1, 2, 1), (2, 3, 9)]);
        stage.nodes[3].is_dead = true;
        stage.put(1, if is_fallback { "originate(11.0.0.0/8)" } else { ORIGIN });
        stage.wait(7);
        stage.put(3, ORIGIN);
        stage.wait(7);
        stage.retract(3, ORIGIN);
        stage.wait(1);
        let cause = format!("r-0@{}", stage.retract(0, ORIGIN));
        stage.wait(1);
        let why = burst(&stage, 0, ROUTE);
        let gaps = Vec::from_iter(why.missing.iter().map(|gap| &*gap.node));
        assert!(
            why.root_causes == [cause] && gaps == ["r-3"][..usize::from(is_fallback)],
            "{why:#?}"
        );
    }
}

#[test]
fn a_large_fleet_has_no_limit() {
    let links: Vec<_> = (1..200).map(|node| ((node - 1) / 4, node, 1)).collect();
    let mut stage = Stage::of(200, STANDARD, &links);
    stage.wait(7);
    for (write, node) in [(Stage::put as fn(&mut Stage, usize, &str) -> _, 4), (Stage::retract, 1)]
    {
        let cause = format!("r-199@{}", write(&mut stage, 199, ORIGIN));
        stage.wait(7);
        let why = burst(&stage, node, ROUTE);
        assert!(why.is_clean() && why.root_causes == [cause], "{:?}", why.root_causes);
        assert!(why.limits.is_empty(), "{:?}", why.limits);
    }
}

#[test]
fn a_far_fallback_is_shown_however_busy_the_fleet_is() {
    [0, 10_000].into_iter().for_each(withdraw_both_ends);
}

/// The last prefix takes the detour because of the cut, and does not cite that.
#[test]
fn a_very_large_answer_has_the_effects_that_only_a_trial_finds() {
    for prefixes in [100, 1_100] {
        let mut stage = quiet(&[(0, 1, 1), (1, 2, 1), (2, 3, 1), (0, 3, 9)]);
        for prefix in 0..prefixes {
            stage.put(0, &format!("originate(20.{}.{}.0/24)", prefix / 256, prefix % 256));
        }
        stage.wait(7);
        stage.retract(1, "link(r-0, 1)");
        stage.wait(1);
        stage.put(0, "originate(30.0.0.0/8)");
        stage.wait(2);
        let pattern = Some(stage.pattern("link(r-0)"));
        let effects = stage.ask(Subject::Effects { node: id(1), pattern });
        assert!(effects.is_clean() && effects.vertices.len() > 10 * prefixes);
        assert!(effects.limits.is_empty(), "{:?}", effects.limits);
        let detour = "route(30.0.0.0/8, r-2, 11, [r-1, r-2, r-3, r-0])";
        assert!(effects.vertices.iter().any(|it| it.tuple == detour));
    }
}

/// Only the log of `r-3` shows that the second origin went.
#[test]
fn a_retired_node_whose_log_is_out_of_reach_is_a_gap_in_a_rerun() {
    let mut stage = quiet(&[(0, 1, 1), (1, 2, 1), (2, 3, 9)]);
    stage.put(3, ORIGIN);
    stage.wait(7);
    stage.put(3, "deny(r-2, 10.0.0.0/8)");
    stage.retract(0, ORIGIN);
    stage.wait(1);
    let question = stage.question(Subject::Burst { node: id(0), pattern: stage.pattern(ROUTE) });
    stage.wait(1);
    stage.amend_noting(Some(3), |roster| roster.nodes[3].standing = Standing::Retired);
    let whole = stage.walk(question.clone()).1.answer;
    assert!(whole.is_clean() && whole.vertices.iter().any(|it| it.node == "r-3"), "{whole:#?}");
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(3)).then_some(reply));
    let answer = stage.walk(question).1.answer;
    assert!(answer.missing.iter().any(|gap| gap.node == "r-3"), "{answer:#?}");
}

/// The new rule reads the ban, and its tuple does not cite that.
#[test]
fn effects_have_what_a_new_rule_makes_of_the_change() {
    let mut stage = voters(1, 0);
    stage.put(0, "ban(k)");
    stage.wait(7);
    stage.retract(0, "ban(k)");
    stage.wait(1);
    let rule = " derived free(k: text). rule clear: free(K) :- on(K), not ban(K).";
    stage.amend(|roster| roster.program += rule);
    stage.upgrade(0);
    stage.wait(1);
    let effects =
        stage.ask(Subject::Effects { node: id(0), pattern: Some(stage.pattern("ban(k)")) });
    assert!(effects.is_clean() && effects.limits.is_empty(), "{effects:#?}");
    assert!(effects.vertices.iter().any(|it| it.tuple == "free(k)"), "{effects:#?}");
}

/// The old rule would have turned the vote down, and nothing cites the upgrade that replaced it.
#[test]
fn an_upgrade_that_the_new_value_needs_is_a_cause() {
    let mut stage = voters(2, 1);
    stage.amend(|roster| roster.program = RULES.replacen("N > L", "N >= L", 1));
    (0..3).for_each(|node| stage.upgrade(node));
    let upgrade = format!("r-0@{}", stage.nodes[0].records.len() - 1);
    stage.wait(1);
    let vote = format!("r-1@{}", stage.put(1, "yes(k)"));
    stage.wait(2);
    let why = burst(&stage, 0, "won(k)");
    assert!(why.is_clean() && why.limits.is_empty(), "{why:#?}");
    assert_eq!(why.root_causes, [vote, upgrade]);
}

/// One program turns pings into pongs, and the other pongs into pings.
#[test]
fn two_programs_that_make_a_loop_together_are_rerun() {
    let tables = "input peer(peer: node). input go(k: text). input on(k: text). derived heard(k: text).
        message ping(peer: node, k: text). message pong(peer: node, k: text).
        rule start: ping(P, K) :- peer(P), go(K). rule hear: heard(K) :- on(K), peer(P), pong(P, K).";
    let old = format!("{tables} rule turn: pong(P, K) :- ping(P, K).");
    let mut stage = Stage::of(2, &old, &[]);
    (0..2).for_each(|node| _ = stage.put(node, &format!("peer(r-{})", 1 - node)));
    stage.wait(7);
    let on = format!("r-0@{}", stage.put(0, "on(k)"));
    stage.wait(1);
    let go = format!("r-0@{}", stage.put(0, "go(k)"));
    stage.wait(1);
    stage.amend(|roster| roster.program = format!("{tables} rule turn: ping(P, K) :- pong(P, K)."));
    stage.upgrade(0);
    stage.close(1_000);
    let why = burst(&stage, 0, "heard(k)");
    assert!(why.is_clean() && why.limits.is_empty(), "{why:#?}");
    assert_eq!(why.root_causes, [go, on]);
}

/// `r-1` objects only while it is not asked. Without its log, the objection seems to stand in any
/// case, and so the win seems to need that `r-0` stopped asking.
#[test]
fn a_rerun_beside_a_gap_verifies_no_effect_that_the_complete_answer_lacks() {
    let rules = "input ask(peer: node). input up(peer: node). input go(k: text).
        message call(peer: node). message object(peer: node).
        derived blocked(). derived won(k: text).
        rule calling: call(P) :- ask(P). rule sulk: object(P) :- up(P), not call(P).
        rule block: blocked() :- ask(P), object(P). rule win: won(K) :- go(K), not blocked().";
    let mut stage = Stage::of(2, rules, &[]);
    stage.put(0, "ask(r-1)");
    stage.wait(1);
    stage.put(1, "up(r-0)");
    stage.wait(7);
    stage.retract(0, "ask(r-1)");
    stage.wait(1);
    stage.put(0, "go(k)");
    stage.wait(1);
    let effects = Subject::Effects { node: id(0), pattern: Some(stage.pattern("ask(r-1)")) };
    let whole = stage.ask(effects.clone());
    assert!(whole.is_clean() && whole.vertices.iter().all(|it| it.tuple != "won(k)"), "{whole:#?}");
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(1)).then_some(reply));
    for vertex in stage.ask(effects).vertices.iter().filter(|it| it.status == Status::Verified) {
        assert!(whole.vertices.iter().any(|it| it.id == vertex.id), "{vertex:#?}");
    }
}

#[test]
fn a_repeated_retraction_is_not_the_change() {
    let mut stage = quiet(&LINE);
    let real = format!("r-0@{}", stage.retract(0, ORIGIN));
    stage.wait(1);
    stage.forge(0, Event { tuple: stage.tuple(ORIGIN), present: false, cause: Cause::Input });
    stage.wait(1);
    for answer in [burst(&stage, 0, ORIGIN), stage.why(0, ORIGIN)] {
        assert_eq!((answer.root.as_ref(), &answer.root_causes), (Some(&real), &vec![real.clone()]));
    }
}

/// `r-0` counts the votes of so many others, and needs more than `room`.
fn voters(count: usize, room: usize) -> Stage {
    let mut stage = Stage::of(count + 1, RULES, &[]);
    stage.put(0, "on(k)");
    stage.put(0, &format!("room(k, {room})"));
    (1..=count).for_each(|voter| _ = stage.put(voter, "down(r-0)"));
    stage.wait(7);
    stage
}

/// A burst of items that count, in a table of others that do not.
fn items(idle: usize, counted: usize) -> Stage {
    let mut stage = voters(0, 20);
    stage.retract(0, "on(k)");
    (0..idle).for_each(|item| _ = stage.put(0, &format!("item({item}, 0)")));
    stage.put(0, "on(k)");
    stage.wait(7);
    (idle..idle + counted).for_each(|item| _ = stage.put(0, &format!("item({item}, 1)")));
    stage.wait(7);
    stage
}

/// Thirty nodes with an origin at each end. `r-1` has just been given so many other inputs.
fn long_line(inputs: usize) -> Stage {
    let links: Vec<_> = (1..30).map(|node| (node - 1, node, 1)).collect();
    let mut stage = Stage::of(30, STANDARD, &links);
    stage.put(0, ORIGIN);
    stage.put(29, ORIGIN);
    stage.wait(7);
    (0..inputs).for_each(|job| _ = stage.put(1, &format!("job(j{job})")));
    stage
}

fn withdraw_both_ends(inputs: usize) {
    let mut stage = long_line(inputs);
    let fallback = format!("r-29@{}", stage.retract(29, ORIGIN));
    stage.wait(1);
    stage.retract(0, ORIGIN);
    stage.wait(1);
    let is_shown = burst(&stage, 1, ROUTE).vertices.iter().any(|it| it.id == fallback);
    assert!(is_shown, "the withdrawal of the fallback is not shown");
}

/// `r-6` originates and denies `r-5` at once, so `r-4` takes the way through `r-2`, and not the better
/// one through `r-5`, `r-0` and `r-1`. Also gives the time of that.
pub fn detour() -> (Stage, Time) {
    let mut stage = before_detour();
    let time = stage.now;
    take_detour(&mut stage);
    stage.wait(13);
    (stage, time)
}

pub fn before_detour() -> Stage {
    let links = [(6, 5, 1), (5, 0, 1), (0, 1, 1), (1, 4, 1), (6, 2, 5), (2, 4, 5)];
    let mut stage = Stage::of(7, STANDARD, &links);
    stage.put(6, "originate(11.0.0.0/8)");
    stage.wait(7);
    stage
}

pub fn take_detour(stage: &mut Stage) {
    stage.put(6, ORIGIN);
    stage.put(6, "deny(r-5, 10.0.0.0/8)");
}

#[test]
fn a_neighbour_that_was_cut_off_counts_as_one_that_was_down() {
    [20_000, 4_000].into_iter().for_each(assert_cut_off_is_like_dead);
}

#[test]
fn a_neighbour_that_was_cut_off_for_over_ten_minutes_counts_as_down() {
    assert_cut_off_is_like_dead(620_000);
}

/// `r-2` has never said anything to `r-1`, so no record ends the search for its reset.
#[test]
fn the_search_for_a_silent_neighbour_does_not_grow_with_the_log() {
    let [short, long, longer] = [10, 1_000, 4_000].map(|blocks| {
        let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1)]);
        stage.put(1, "deny(r-2, 10.0.0.0/8)");
        for _ in 0..blocks {
            for write in [Stage::put, Stage::retract].repeat(8) {
                write(&mut stage, 1, "job(j)");
            }
            stage.close(1_000);
        }
        stage.put(0, ORIGIN);
        stage.wait(1);
        burst(&stage, 1, ROUTE).stats.bytes
    });
    assert!(longer < long + long / 4, "{short}, {long} and {longer} bytes");
}

/// Only its own log can show that it had nothing to offer.
#[test]
fn a_neighbour_with_nothing_to_say_is_a_gap_until_it_is_sealed() {
    for had_a_session in [false, true] {
        let mut stage = Stage::new(&[(0, 1, 9), (1, 2, 1)]);
        if had_a_session {
            stage.open(2, 1);
            stage.deliver(2, 1);
            stage.nodes[2].outgoing[1] = None;
            stage.wait(5);
            stage.reset(1, 2);
        }
        stage.nodes[2].is_dead = true;
        stage.wait(14);
        stage.put(0, ORIGIN);
        let offer = stage.tell(0, 1);
        stage.accept(1, &offer);
        stage.flush(1);
        stage.close(1_000);
        let question =
            stage.question(Subject::Burst { node: id(1), pattern: stage.pattern(ROUTE) });
        let early = stage.walk(question.clone()).1.answer;
        let gaps = Vec::from_iter(early.missing.iter().map(|gap| (&*gap.node, gap.retry)));
        assert_eq!(gaps, [("r-2", true)]);
        stage.nodes[2].is_dead = false;
        stage.close_block(2, question.scope.to);
        let whole = stage.walk(question).1.answer;
        assert!(whole.is_clean(), "{whole:#?}");
    }
}

#[test]
fn a_neighbour_that_answers_nothing_is_no_gap_once_another_has_given_it_up() {
    let give_up = |stage: &mut Stage| stage.reset(3, 2);
    let [dead, cut_off] = [true, false].map(|is_dead| beside_silence(is_dead, false, give_up));
    assert!(dead.is_clean() && cut_off.is_clean(), "{dead:#?} {cut_off:#?}");
    assert_eq!(dead.vertices, cut_off.vertices);
    for partial in [beside_silence(true, false, |_| {}), beside_silence(true, true, give_up)] {
        assert!(partial.missing.iter().any(|gap| gap.node == "r-2"), "{partial:#?}");
    }
}

#[test]
fn a_reset_that_is_only_noted_excuses_no_gap() {
    let answer = beside_silence(true, false, |stage| {
        stage.put(3, "originate(13.0.0.0/8)");
        stage.retract(3, "originate(13.0.0.0/8)");
        stage.nodes[3].misnotes = Some(|body| {
            let lists = body.changes.iter_mut().chain(body.book.iter_mut().map(|it| &mut it.list));
            for note in lists.flat_map(|list| &mut list.notes) {
                if matches!(note.what, Note::Input { present: false, .. }) {
                    note.what = Note::Reset { peer: id(2), reason: ResetReason::Silent };
                }
            }
        });
    });
    assert!(answer.missing.iter().any(|gap| gap.node == "r-2"), "{answer:#?}");
    assert_eq!(answer.named(), ["r-3 misnoted"]);
}

/// `r-2` has all its routes from `r-1`, so only `r-3` has anything to drop when it falls silent.
fn beside_silence(is_dead: bool, answers: bool, meanwhile: fn(&mut Stage)) -> Answer {
    let mut stage = Stage::new(&[(0, 1, 9), (1, 2, 1), (2, 3, 1)]);
    stage.put(0, "originate(11.0.0.0/8)");
    stage.wait(3);
    stage.open(2, 1);
    stage.deliver(2, 1);
    stage.close(1_000);
    stage.nodes[2].is_dead = is_dead;
    for second in 0..20 {
        if second == 5 {
            meanwhile(&mut stage);
        }
        let other = format!("originate(12.{second}.0.0/16)");
        stage.put(0, if second == 19 { ORIGIN } else { &other });
        let offer = stage.tell(0, 1);
        stage.accept(1, &offer);
        let offer = stage.tell(1, 2);
        if answers {
            stage.accept(2, &offer);
            stage.deliver(2, 1);
        }
        stage.close(1_000);
    }
    burst(&stage, 1, ROUTE)
}

/// A node that is cut off is not sealed until it is back, and till then looks like a dead one.
fn assert_cut_off_is_like_dead(cut_for_ms: u64) {
    let vertices = [false, true].map(|is_dead| {
        let mut stage = Stage::new(&[(0, 1, 15), (0, 2, 1), (1, 2, 1)]);
        stage.put(2, "originate(11.0.0.0/8)");
        stage.wait(10);
        stage.nodes[2].is_dead = is_dead;
        for second in 0..6 + cut_for_ms / 1_000 {
            if second == 6 {
                [(0, 2), (1, 2), (2, 0), (2, 1)].into_iter().for_each(|it| stage.reset(it.0, it.1));
            }
            stage.deliver(0, 1);
            stage.deliver(1, 0);
            stage.close(1_000);
        }
        stage.put(0, ORIGIN);
        let offer = stage.tell(0, 1);
        stage.accept(1, &offer);
        stage.flush(1);
        stage.close(1_000);
        if is_dead {
            // Until the seal says that it is cut off, it may yet turn out to have gone on hearing `r-1`.
            let gaps = burst(&stage, 1, ROUTE).missing;
            assert!(gaps.iter().all(|it| it.node == "r-2" && it.retry), "{gaps:?}");
            stage.cut_off(2);
        }
        let answer = burst(&stage, 1, ROUTE);
        assert!(answer.is_clean() && answer.root.is_some(), "{answer:#?}");
        Vec::from_iter(answer.vertices.into_iter().map(|it| (it.node, it.tuple)))
    });
    assert_eq!(vertices[0], vertices[1], "the answer changes once the neighbour is sealed");
}
