//! Numbers that rise, and may or may not be clocks. A guess about that costs no cause, and spoils no cure.

use itertools::Itertools;

use crate::case::Case;
use crate::deadlines::{answer, answers, assert_keeps_the_time, causes, tested_causes};
use crate::play::Played;
use crate::verbs::screen;

const MEMBERS: &str = "
input store(peer: node).
input beat(-> tick: int).
input clock(-> tick: int).
input ttl(-> ticks: int).
input member(peer: node -> rank: int).
message renew(peer: node -> tick: int).
derived live(peer: node).
derived leader(-> peer: node, rank: int) prefer max rank.
derived quorum().
derived expired(peer: node).
derived chief(-> peer: node, rank: int) prefer max rank.
rule send: renew(Store, Tick) :- store(Store), beat(Tick).
rule alive: live(Peer) :- member(Peer, _), renew(Peer, Tick), ttl(Ttl), clock(Now), Now <= Tick + Ttl.
rule lead: leader(Peer, Rank) :- live(Peer), member(Peer, Rank).
rule enough: quorum() :- ttl(_), Live = count live(_), Live >= 2.
rule expire: expired(Peer) :- renew(Peer, Tick), ttl(Ttl), clock(Now), Now > Tick + Ttl.
rule head: chief(Peer, Rank) :- member(Peer, Rank), renew(Peer, _), not expired(Peer).
nodes 4
put r-0 member(r-1, 9)
put r-0 member(r-2, 5)
put r-0 ttl(3)
put r-1 store(r-0)
put r-2 store(r-0)
";
const THIRD: &str = "put r-0 member(r-3, 1)\nput r-3 store(r-0)\n";

/// Each phase is so many seconds, the members that renew in them, and what happens after. The first tick is 101.
fn members(set_up: &str, phases: &[(u64, &[usize], &str)]) -> String {
    let (mut story, mut tick) = (format!("{MEMBERS}{set_up}"), 100);
    for &(seconds, renewing, after) in phases {
        for _ in 0..seconds {
            tick += 1;
            story.extend(renewing.iter().map(|node| format!("put r-{node} beat({tick})\n")));
            story += &format!("wait 0\nput r-0 clock({tick})\nwait 1000\n");
        }
        story += &format!("{after}\n");
    }
    story
}

/// The clock ticks once a second, and after some ticks something else happens.
fn ticking(rules: &str, events: &[(u64, &str)]) -> String {
    let second = |tick| {
        let event = events.iter().find(|it| it.0 == tick).map_or("", |it| it.1);
        format!("put r-0 clock({tick})\n{event}\nwait 1000\n")
    };
    format!("\ninput clock(-> now: int).\n{rules}\nnodes 1\n{}", (0..=12).map(second).join(""))
}

#[test]
fn a_setting_that_was_raised_is_named_however_often_that_was_done() {
    let rules = "
input server(peer: node).
input build(-> version: int).
input min_version(-> version: int).
message hello(peer: node -> version: int).
derived admitted(peer: node).
rule greet: hello(Server, Version) :- server(Server), build(Version).
rule admit: admitted(Client) :- hello(Client, Version), min_version(Least), Version >= Least.
nodes 2
put r-1 server(r-0)
";
    let raise =
        |it| format!("put r-1 build({it})\nwait 200\nput r-0 min_version({it})\nwait 1000\n");
    for last in [4, 40] {
        let raises = (1..=3).map(raise).join("");
        let story = format!("{rules}{raises}wait 7000\nput r-0 min_version({last})\n");
        let answers = answers(&story, &["why r-0 admitted(r-1)", "why-not r-0 admitted(r-1)"]);
        for answer in &answers {
            assert_eq!(tested_causes(answer)[0], format!("r-0 min_version({last})"));
            assert!(last == 4 || !screen(answer).contains("ran out"), "{}", screen(answer));
        }
        assert_eq!(answers[1].cure.iter().join("; "), "r-0 puts min_version(3)");
    }
}

#[test]
fn a_gauge_that_fills_comes_before_its_threshold() {
    let rules = "
input used(-> percent: int).
input high_water(-> percent: int).
derived writable().
rule fits: writable() :- used(Used), high_water(Most), Used <= Most.
nodes 1
";
    let steps = [("high_water", [70, 80, 90]), ("used", [39, 59, 79])].into_iter();
    let mut steps =
        steps.flat_map(|(table, all)| all.map(|it| format!("put r-0 {table}({it})\nwait 1000\n")));
    let story = format!("{rules}{}put r-0 used(99)\n", steps.join(""));
    for answer in answers(&story, &["why r-0 writable()", "why-not r-0 writable()"]) {
        assert_eq!(tested_causes(&answer)[0], "r-0 used(99)", "{}", screen(&answer));
    }
}

#[test]
fn a_holder_that_falls_silent_again_is_named_again() {
    let story = members("", &[(6, &[1, 2], ""), (10, &[2], ""), (7, &[1, 2], ""), (7, &[2], "")]);
    for answer in answers(&story, &["why r-0 leader()", "why-late r-0 leader()"]) {
        let expected = ["r-1 beat(123)", "r-0 clock(127)"];
        assert_eq!(tested_causes(&answer), expected, "{}", screen(&answer));
    }
}

/// Its beat is then a rising number that crosses a condition, and the clock one that stood still for a while.
#[test]
fn a_holder_that_comes_back_between_two_ticks_does_not_make_the_clock_overdue() {
    let back = "put r-1 beat(121)\nwait 0\nput r-0 clock(121)";
    let story = members("", &[(10, &[1, 2], ""), (10, &[2], back)]);
    for answer in answers(&story, &["why r-0 leader()", "why-late r-0 leader()"]) {
        assert_eq!(tested_causes(&answer), ["r-1 beat(121)"], "{}", screen(&answer));
    }
}

#[test]
fn the_wait_for_a_holder_whose_log_is_not_served_is_not_denied() {
    let story = members("", &[(8, &[1, 2], ""), (7, &[2], "why-late r-0 leader()")]);
    let case = Case::parse(&story);
    let answer = Played::new(&case).unwrap().ask_without(&case.questions[0], 1);
    assert!(!answer.complete && answer.more_waits, "{}", screen(&answer));
}

#[test]
fn a_standby_that_fell_silent_first_is_named_too() {
    let story =
        members("", &[(10, &[1, 2], "from"), (2, &[1, 2], ""), (8, &[1], ""), (6, &[], "")]);
    let questions = ["leader()", "chief()"].map(|key| {
        [format!("why r-0 {key}"), format!("why r-0 {key} --from"), format!("why-not r-0 {key}")]
    });
    for answer in answers(&story, &questions.iter().flatten().map(String::as_str).collect_vec()) {
        let causes = tested_causes(&answer);
        assert_eq!(causes[..2], ["r-1 beat(120)", "r-2 beat(112)"], "{}", screen(&answer));
        assert_eq!(screen(&answer).matches("ran out 4.0 s later").take(2).count(), 2);
        assert_keeps_the_time(&answer);
    }
}

#[test]
fn so_is_one_beside_a_leader_that_left_and_each_member_of_a_lost_quorum() {
    let drained = members("", &[(10, &[1, 2], ""), (8, &[1], "drop r-1 store(r-0)"), (2, &[], "")]);
    let lost = members(THIRD, &[(10, &[1, 2, 3], ""), (8, &[1, 3], ""), (6, &[3], "")]);
    for (story, key) in [(drained, "leader()"), (lost, "quorum()")] {
        for answer in answers(&story, &[&format!("why r-0 {key}"), &format!("why-not r-0 {key}")]) {
            let causes = tested_causes(&answer);
            assert!(causes.contains(&"r-2 beat(110)".to_owned()), "{}", screen(&answer));
            assert!(causes.iter().any(|it| it.starts_with("r-1")), "{}", screen(&answer));
        }
    }
}

#[test]
fn a_silent_member_that_would_not_have_led_is_not_named() {
    let story = members(THIRD, &[(10, &[1, 2, 3], ""), (8, &[1, 2], ""), (6, &[2], "")]);
    for answer in answers(&story, &["why r-0 leader()", "why-not r-0 leader(r-1, _)"]) {
        assert!(causes(&answer).iter().all(|it| !it.starts_with("r-3")), "{}", screen(&answer));
    }
}

#[test]
fn a_rivals_lapse_that_only_helped_is_no_cause() {
    let story = members(THIRD, &[(4, &[1, 2, 3], ""), (5, &[1, 3], ""), (6, &[3], "")]);
    let answer = answer(&story, "why-not r-0 leader(r-2, _)");
    let causes = causes(&answer);
    assert_eq!(causes[0], "r-2 beat(104)", "{}", screen(&answer));
    assert!(causes.iter().all(|it| !it.starts_with("r-1")), "{}", screen(&answer));
}

#[test]
fn a_lapse_beside_a_ban_is_named_however_often_it_was_renewed() {
    let rules = "input clock(-> now: int). input want(-> until: int). input ban(). derived live().
rule alive: live() :- want(Until), clock(Now), Now <= Until, not ban().
nodes 1";
    for renewals in [9, 19, 60] {
        let second = |tick| {
            let renewal = format!("put r-0 want({})", tick + 3);
            let ban = if tick == renewals + 5 { "put r-0 ban()" } else { "" };
            let event = if tick < renewals { &renewal } else { ban };
            format!("put r-0 clock({tick})\n{event}\nwait 1000\n")
        };
        let story = format!("\n{rules}\n{}", (0..renewals + 7).map(second).join(""));
        let answer = answer(&story, "why-not r-0 live()");
        let last = format!("r-0 want({})", renewals + 2);
        assert!(tested_causes(&answer).contains(&last), "{}", screen(&answer));
        assert_eq!(answer.cure.len(), 2, "{}", screen(&answer));
    }
}

#[test]
fn no_cure_turns_back_the_unix_time_although_it_was_just_given_afresh() {
    // The story begins at this time.
    let start = 1_800_000_000;
    let story = format!(
        "
input clock(-> now: int).
input cert(name: text -> expires: int).
derived valid(name: text).
rule check: valid(Name) :- cert(Name, Expires), clock(Now), Now < Expires.
nodes 1
put r-0 cert(www, {})
put r-0 clock({start})
wait 8000
put r-0 clock({})
",
        start + 6,
        start + 8
    );
    assert_keeps_the_time(&answer(&story, "why-not r-0 valid(www)"));
}

#[test]
fn what_came_after_a_failover_is_no_cause_of_it() {
    let story = members("", &[(12, &[1, 2], ""), (6, &[2], "drop r-1 store(r-0)"), (2, &[2], "")]);
    let answer = answer(&story, "why r-0 leader()");
    assert_eq!(tested_causes(&answer), ["r-1 beat(112)", "r-0 clock(116)"], "{}", screen(&answer));
}

#[test]
fn the_cure_of_a_lease_that_ran_out_before_its_holder_left_is_a_renewal() {
    let story = members("", &[(12, &[1, 2], ""), (6, &[2], "drop r-1 store(r-0)"), (2, &[2], "")]);
    let answer = answer(&story, "why-not r-0 leader(r-1, _)");
    assert_eq!(tested_causes(&answer)[0], "r-1 beat(112)", "{}", screen(&answer));
    let edits = answer.cure.iter().map(ToString::to_string).sorted().collect_vec();
    assert!(edits[0].starts_with("r-1 puts beat(1") && edits.len() == 2, "{}", screen(&answer));
    assert_keeps_the_time(&answer);
}

#[test]
fn a_token_that_was_given_once_comes_before_the_tick_that_ended_it() {
    let rules = "
input token(name: text -> until: int).
derived good(name: text).
rule check: good(Name) :- token(Name, Until), clock(Now), Now < Until.";
    let story = ticking(rules, &[(0, "put r-0 token(ci, 6)")]);
    let answers = answers(&story, &["why r-0 good(ci)", "why-not r-0 good(ci)"]);
    for answer in &answers {
        assert_eq!(
            tested_causes(answer),
            ["r-0 token(ci, 6)", "r-0 clock(6)"],
            "{}",
            screen(answer)
        );
        assert_keeps_the_time(answer);
    }
    assert_eq!(answers[1].cure.iter().join("; "), "r-0 puts token(ci, 13)");
}

#[test]
fn what_only_changed_a_blocker_before_a_deadline_is_no_cause() {
    let rules = "
input due(job: text, slot: int).
input note(job: text, n: int).
input strict(job: text).
derived level(job: text -> n: int).
derived shipped(job: text).
rule rate: level(Job, N) :- strict(Job), N = count note(Job, _).
rule ship: shipped(Job) :- due(Job, Slot), clock(Now), Now <= Slot, not level(Job, _).";
    for after in ["", "drop r-0 strict(z)"] {
        let events = [
            (0, "put r-0 strict(z)"),
            (1, "put r-0 note(z, 1)"),
            (2, "put r-0 due(z, 4)"),
            (9, after),
        ];
        let answer = answer(&ticking(rules, &events), "why-not r-0 shipped(z)");
        assert_eq!(
            tested_causes(&answer),
            ["r-0 strict(z)", "r-0 clock(5)"],
            "{}",
            screen(&answer)
        );
    }
}

#[test]
fn the_tick_that_allowed_a_blocker_is_not_that_of_the_deadline() {
    let rules = "
input due(job: text, slot: int).
input finished(job: text, slot: int).
choice start(job: text, slot: int).
derived active(job: text, slot: int).
derived on_time(job: text, slot: int).
rule running: active(Job, Slot) :- start(Job, Slot), not finished(Job, Slot).
rule punctual: on_time(Job, Slot) :- due(Job, Slot), clock(Now), Now <= Slot, not active(Job, _).
allow launch: start(Job, Slot) :- due(Job, Slot), clock(Now), Now >= Slot, not active(Job, _).";
    let due = "put r-0 due(a, 3)\nput r-0 due(a, 8)";
    let events = [(0, due), (3, "put r-0 start(a, 3)"), (10, "put r-0 finished(a, 3)")];
    let answer = answer(&ticking(rules, &events), "why-not r-0 on_time(a, 8)");
    assert_eq!(tested_causes(&answer), ["r-0 start(a, 3)", "r-0 clock(9)"], "{}", screen(&answer));
}

#[test]
fn a_follower_that_stopped_comes_before_the_write_that_left_it_behind() {
    let mut story = "
input leader(-> peer: node).
input offset(topic: text -> at: int).
input end(topic: text -> at: int).
message fetched(peer: node, topic: text -> at: int).
derived writable(topic: text).
rule fetch: fetched(Leader, Topic, At) :- leader(Leader), offset(Topic, At).
rule in_sync: writable(Topic) :- fetched(_, Topic, At), end(Topic, End), End <= At + 100.
nodes 2
put r-1 leader(r-0)
"
    .to_owned();
    for end in (0..=14).map(|second| 1_000 + 30 * second) {
        story += &format!(
            "put r-0 end(orders, {end})\nput r-1 offset(orders, {})\nwait 1000\n",
            end.min(1_240)
        );
    }
    for answer in answers(&story, &["why r-0 writable(orders)", "why-not r-0 writable(orders)"]) {
        let causes = tested_causes(&answer);
        assert_eq!(causes[0], "r-1 offset(orders, 1240)", "{}", screen(&answer));
        assert!(causes[1].starts_with("r-0 end(orders"), "{}", screen(&answer));
    }
}

#[test]
fn a_cutoff_that_was_set_to_the_present_is_taken_back() {
    let start = 1_800_000_000;
    let story = |before: u64| {
        format!(
            "
input cutoff(-> at: int).
input build(name: text -> at: int).
derived fresh(name: text).
rule recent: fresh(Name) :- build(Name, Built), cutoff(Cutoff), Built >= Cutoff.
nodes 1
put r-0 build(a, {before})
put r-0 cutoff({before})
wait 8000
put r-0 cutoff({})
",
            start + 8
        )
    };
    let [setting, clock] =
        [start - 1_000, start].map(|it| answer(&story(it), "why-not r-0 fresh(a)"));
    assert_eq!(setting.cure.iter().join("; "), format!("r-0 puts cutoff({})", start - 1_000));
    // It has been the time twice, so nothing tells it from a clock.
    assert!(!clock.cure.is_empty() || !clock.limits.is_empty(), "{}", screen(&clock));
    assert!(!clock.cure.iter().join("").contains("cutoff"), "{}", screen(&clock));
}

#[test]
fn a_standby_is_named_although_its_last_renewal_came_again_after_a_reset() {
    let phases: [(_, &[_], _); 4] =
        [(3, &[1, 2], "from"), (2, &[1, 2], "pause r-2 7000"), (10, &[1], ""), (7, &[], "")];
    let questions = ["why r-0 leader() --from", "why r-0 leader()", "why-not r-0 leader()"];
    for answer in answers(&members("", &phases), &questions) {
        assert_eq!(
            tested_causes(&answer)[..2],
            ["r-1 beat(115)", "r-2 beat(105)"],
            "{}",
            screen(&answer)
        );
    }
}

#[test]
fn all_members_of_a_quorum_that_fell_silent_at_once_are_named() {
    let story = members(THIRD, &[(3, &[1, 2, 3], "from"), (5, &[1, 2, 3], ""), (7, &[], "")]);
    let questions = ["why r-0 quorum() --from", "why r-0 quorum()", "why-not r-0 quorum()"];
    for answer in answers(&story, &questions) {
        let causes = tested_causes(&answer);
        let is_named = |node| causes.contains(&format!("r-{node} beat(108)"));
        assert!((1..=3).all(is_named), "{}", screen(&answer));
    }
}

#[test]
fn a_successor_is_named_only_if_it_came_within_the_window() {
    let earlier: [(&[_], &[_], _); 3] =
        [(&[1], &[1], true), (&[1, 2], &[1], true), (&[1, 2], &[1, 2], false)];
    for (first, then, is_named) in earlier {
        let phases =
            [(4, first, ""), (6, then, "from"), (2, then, ""), (8, &[1, 2], ""), (5, &[2], "")];
        let answer = answer(&members("", &phases), "why r-0 leader() --from");
        let causes = tested_causes(&answer);
        assert_eq!(causes[0], "r-1 beat(120)", "{}", screen(&answer));
        assert_eq!(causes.iter().any(|it| it.starts_with("r-2")), is_named, "{}", screen(&answer));
    }
}

#[test]
fn a_standby_that_lapsed_and_was_removed_has_both_as_causes() {
    for (first, seconds) in [&[1][..], &[]].into_iter().cartesian_product(4..8) {
        let all = [first, &[2, 3]].concat();
        let rest = [first, &[3]].concat();
        let phases = [
            (4, &all[..], ""),
            (5, &rest, ""),
            (seconds, &[3], "drop r-0 member(r-2)"),
            (1, &[3], ""),
        ];
        let answer = answer(&members(THIRD, &phases), "why-not r-0 leader(r-2, _)");
        let causes = tested_causes(&answer);
        assert!(causes.contains(&"r-2 beat(104)".to_owned()), "{}", screen(&answer));
        assert!(screen(&answer).contains("r-0 dropped member(r-2"), "{}", screen(&answer));
        assert!(causes.iter().all(|it| !it.starts_with("r-1")), "{}", screen(&answer));
        assert_eq!(answer.cure.len(), 2, "{}", screen(&answer));
    }
}

#[test]
fn a_clock_that_stalled_with_a_holder_does_not_run_out_when_that_goes_on_first() {
    for seconds in [3, 9] {
        let second =
            |it| format!("put r-1 beat({it})\nwait 0\nput r-0 clock({})\nwait 1000\n", it + 4);
        let beats = (0..seconds).map(second).join("");
        let story = format!("{MEMBERS}{beats}wait 7000\nput r-1 beat({seconds})\n");
        let answer = answer(&story, "why r-0 live(r-1)");
        assert_eq!(causes(&answer), [format!("r-1 beat({seconds})")], "{}", screen(&answer));
    }
}
