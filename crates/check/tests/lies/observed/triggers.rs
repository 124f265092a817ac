//! A trigger is a change without which the rules would give something else.

use super::*;

const RULES: &str = "feed bgp.
    observed clock(-> now: int) from bgp.
    observed config(-> digest: text) from bgp.
    observed peer(node: node) from bgp.
    observed lease(lock: text -> until: int) from bgp.
    observed fenced(lock: text) from bgp.
    observed drained() from bgp.
    observed blind(table: text) from bgp.
    observed holder(lock: text) from bgp.
    explain held: holder(Lock) :- peer(Node), lease(Lock, Until) at Node, clock(Now), Now <= Until,
        not fenced(Lock), not drained().
    explain policy within 15s: holder(_) :- changed config(_).
    doubt unseen_lease: lease(_, _) :- blind(\"lease\").
    doubt unseen_fence: fenced(_) :- blind(\"fenced\").";

impl Lab {
    fn ready() -> Self {
        let mut lab = Self::under(RULES);
        lab.find(0, "config(first)");
        lab.play(&[(0, "peer(r-1)", 0), (0, "clock(1)", 70_000)]);
        lab
    }

    fn holding() -> Self {
        let mut lab = Self::ready();
        lab.play(&[(1, "lease(db, 100)", 10), (0, "holder(db)", 70_000)]);
        lab
    }

    #[track_caller]
    fn assert_why(&mut self, causes: &[&str], marked: &[&str]) {
        let answer = self.why_of(0, "holder(db)");
        assert_causes(&answer, causes);
        assert_eq!(untested(&answer), marked, "{answer:#?}");
    }
}

#[test]
fn a_tick_a_renewal_or_an_undone_change_after_the_cause_is_no_cause() {
    let noises = [
        [(0, "clock(2)"), (0, "clock(3)")],
        [(0, "drained()"), (0, "-drained()")],
        [(0, "config(second)"), (0, "config(first)")],
    ];
    for (noise, pause_ms) in noises.into_iter().flat_map(|it| [(it, 20), (it, 1_000)]) {
        let (mut lab, noise) = (Lab::ready(), noise.map(|(node, text)| (node, text, pause_ms)));
        for (cause, effect) in
            [("lease(db, 100)", "holder(db)"), ("-lease(db, 100)", "-holder(db)")]
        {
            lab.play(&[(1, cause, pause_ms), noise[0], noise[1], (0, "", 10), (0, effect, 0)]);
            lab.assert_why(&["r-1 lease"], &[]);
        }
    }
    let mut lab = Lab::holding();
    lab.play(&[(0, "fenced(db)", 50), (1, "lease(db, 200)", 50), (0, "-holder(db)", 0)]);
    lab.assert_why(&["r-0 fenced"], &[]);
}

#[test]
fn a_change_with_only_harmless_ones_before_it_is_unseen() {
    let mut lab = Lab::holding();
    lab.play(&[(0, "config(second)", 2_000), (0, "config(first)", 2_000), (0, "clock(2)", 5)]);
    lab.play(&[(1, "lease(db, 200)", 5), (0, "-holder(db)", 0)]);
    lab.assert_why(&["r-0 holder"], &["r-0 holder"]);
}

#[test]
fn a_lease_that_runs_out_is_blamed_on_its_last_renewal() {
    let mut lab = Lab::holding();
    let from = lab.stage.now;
    (102..=104).for_each(|until| lab.play(&[(1, &format!("lease(db, {until})"), 1_000)]));
    (101..=105).for_each(|now| lab.play(&[(0, "", 1_000), (0, &format!("clock({now})"), 5)]));
    lab.play(&[(0, "-holder(db)", 1_000), (0, "clock(106)", 0)]);
    let to = lab.stage.now;
    lab.assert_why(&["r-1 lease"], &[]);
    let vertices = lab.why_of(0, "holder(db)").vertices.into_iter();
    assert!(vertices.filter(|it| it.ran_out.is_some()).map(|it| it.tuple).eq(["lease(db, 104)"]));
    let (node, pattern) = (id(0), || lab.stage.pattern("holder(db)"));
    for subject in
        [Subject::Burst { node, pattern: pattern() }, Subject::WhyLate { node, pattern: pattern() }]
    {
        assert_causes(&lab.ask_about(subject, from, to), &["r-1 lease"]);
    }
    assert_causes(
        &lab.ask_about(Subject::WhyNot { node, pattern: pattern() }, to, to),
        &["r-1 lease"],
    );
}

#[test]
fn a_tick_is_a_cause_if_nothing_was_renewed_and_the_only_one_if_no_renewal_was_overdue() {
    for (renewals, causes) in [(0, &["r-1 lease", "r-0 clock"][..]), (4, &["r-0 clock"])] {
        let mut lab = Lab::holding();
        (1..=renewals)
            .for_each(|it| lab.play(&[(0, "", 3_000), (1, &format!("lease(db, 10{it})"), 0)]));
        lab.play(&[
            (0, "clock(2)", 100),
            (0, "clock(3)", 100),
            (0, "clock(900)", 5),
            (0, "-holder(db)", 0),
        ]);
        lab.assert_why(causes, &[]);
    }
}

#[test]
fn two_changes_that_would_each_have_done_are_both_named_as_guesses() {
    let mut lab = Lab::holding();
    lab.play(&[(0, "fenced(db)", 300), (0, "drained()", 300), (0, "-holder(db)", 0)]);
    lab.assert_why(&["r-0 drained", "r-0 fenced"], &["r-0 drained", "r-0 fenced"]);
}

#[test]
fn the_end_of_all_grounds_is_the_cause_however_long_ago_and_whatever_was_edited_since() {
    for pause_ms in [16_000, 120_000] {
        let mut lab = Lab::holding();
        lab.play(&[(1, "-lease(db, 100)", pause_ms), (0, "config(second)", 9_000)]);
        lab.see(0, "-holder(db)");
        lab.assert_why(&["r-1 lease"], &[]);
    }
}

#[test]
fn a_tuple_that_is_marked_as_stale_and_then_goes_has_one_cause_for_both() {
    let mut lab = Lab::under(
        "feed bgp. observed offer(item: text) from bgp. observed kept(item: text -> mark: text) from bgp.
        explain keep: kept(Item, _) :- offer(Item).",
    );
    lab.play(&[(0, "offer(a)", 0), (0, "kept(a, fresh)", 10_000), (0, "-offer(a)", 0)]);
    let cause = format!("r-0@{}", lab.last_position);
    for change in ["kept(a, stale)", "-kept(a, stale)"] {
        lab.play(&[(0, "", 70_000), (0, change, 0)]);
        assert_eq!(lab.why_of(0, "kept(a)").root_causes, [&*cause]);
    }
}

#[test]
fn each_change_of_a_copy_that_lags_by_several_has_its_own_cause() {
    let mut lab = Lab::under(
        "feed bgp. observed source(-> version: int) from bgp. observed copy(-> version: int) from bgp.
        observed stall() from bgp.
        explain follow: copy(Version) :- source(Version), not stall().",
    );
    lab.play(&[(0, "source(1)", 0), (0, "copy(1)", 70_000)]);
    let causes = ["source(2)", "source(3)", "-source(3)"].map(|change| {
        lab.play(&[(0, "", 1_000), (0, change, 0)]);
        let cause = format!("r-0@{}", lab.last_position);
        lab.play(&[(0, "", 500), (0, "stall()", 300), (0, "-stall()", 0)]);
        cause
    });
    for (change, cause) in ["copy(2)", "copy(3)", "-copy(3)"].into_iter().zip(causes) {
        lab.play(&[(0, "", 7_000), (0, change, 0)]);
        assert_eq!(lab.why_of(0, "copy").root_causes, [cause], "{change}");
    }
}

#[test]
fn a_blip_of_its_upstream_is_no_tested_cause_of_a_copy_that_lags() {
    let blips = [
        [(0, "-upstream(r-1)"), (0, "upstream(r-1)")],
        [(0, "upstream(r-2)"), (0, "upstream(r-1)")],
        [(1, "-session()"), (1, "session()")],
    ];
    let mut wrong = Vec::new();
    for (blip, place, step_ms) in itertools::iproduct!(blips, 1..=3, [400, 2_000, 7_000, 40_000]) {
        let mut lab = Lab::under(
            "feed bgp. observed source(-> version: int) from bgp. observed copy(-> version: int) from bgp.
            observed upstream(-> node: node) from bgp. observed session() from bgp.
            explain follow: copy(Version) :- upstream(Node), source(Version) at Node, session() at Node.",
        );
        lab.play(&[
            (0, "upstream(r-1)", 0),
            (1, "session()", 0),
            (1, "source(1)", 0),
            (0, "copy(1)", 70_000),
        ]);
        let (mut ids, mut times) = (Vec::new(), Vec::new());
        let changes = [(1, "source(2)"), (1, "source(3)"), (0, "copy(2)"), (0, "copy(3)")];
        for (at, (node, change)) in changes.into_iter().enumerate() {
            if at == place {
                lab.play(&blip.map(|(node, text)| (node, text, 100)));
            }
            lab.play(&[(node, change, 0)]);
            ids.push(format!("r-{node}@{}", lab.last_position));
            times.push(lab.stage.now);
            lab.play(&[(0, "", step_ms)]);
        }
        lab.wait(7);
        for (cause, &time) in ids.iter().zip(&times[2..]) {
            let subject =
                Subject::Why { node: id(0), pattern: lab.stage.pattern("copy"), change: None };
            let answer = lab.ask_about(subject, time, time);
            let tested = answer.vertices.iter().filter(|it| it.tested == Some(true));
            let others = tested.filter(|it| it.id != *cause).map(|it| it.tuple.clone());
            wrong.extend(
                others.map(|it| format!("{it} for {cause} with {blip:?} at {place}, {step_ms} ms")),
            );
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn an_offer_that_has_been_replaced_is_no_tested_cause_of_the_last_value() {
    let mut lab = Lab::under(
        "feed bgp. observed offer(peer: text, item: text) from bgp. observed filter(peer: text) from bgp.
        observed best(item: text -> peer: text) from bgp. observed copy(item: text -> peer: text) from bgp.
        explain select: best(Item, Peer) :- offer(Peer, Item), not filter(Peer).
        explain follow: copy(Item, Peer) :- best(Item, Peer).",
    );
    lab.play(&[(0, "offer(old, a)", 0), (0, "best(a, old)", 0), (0, "copy(a, old)", 70_000)]);
    let from = lab.stage.now;
    lab.play(&[(0, "offer(leak, a)", 5), (0, "best(a, leak)", 5), (0, "copy(a, leak)", 2_000)]);
    lab.play(&[(0, "offer(owner, a)", 2_000), (0, "filter(leak)", 5)]);
    lab.play(&[(0, "best(a, owner)", 5), (0, "copy(a, owner)", 5)]);
    let to = lab.stage.now;
    lab.wait(7);
    for (key, from) in itertools::iproduct!(["best(a)", "copy(a)"], [from, to]) {
        let answer = lab.ask_about(
            Subject::Burst { node: id(0), pattern: lab.stage.pattern(key) },
            from,
            to,
        );
        let tested = answer.vertices.iter().filter(|it| it.tested == Some(true));
        let tested = Vec::from_iter(tested.map(|it| &*it.tuple));
        assert!(!tested.contains(&"offer(leak, a)") && !tested.is_empty(), "{key}: {tested:?}");
    }
}

#[test]
fn an_edit_that_lay_dormant_is_a_guess_once_the_grounds_are_back() {
    let mut lab = Lab::holding();
    let from = lab.stage.now;
    lab.play(&[
        (0, "config(second)", 20_000),
        (1, "-lease(db, 100)", 5),
        (0, "-holder(db)", 2_000),
    ]);
    lab.play(&[(1, "lease(db, 100)", 10_000)]);
    let (to, pattern) = (lab.stage.now, lab.stage.pattern("holder(db)"));
    let why_not = lab.ask(Subject::WhyNot { node: id(0), pattern: pattern.clone() });
    for answer in [why_not, lab.ask_about(Subject::Burst { node: id(0), pattern }, from, to)] {
        assert!(
            answer.is_clean() && untested(&answer).contains(&"r-0 config".into()),
            "{answer:#?}"
        );
    }
}

#[test]
fn a_ground_or_a_blocker_that_is_in_doubt_is_a_gap() {
    for (node, blindness) in [(1, "blind(lease)"), (0, "blind(fenced)")] {
        let mut lab = Lab::ready();
        lab.play(&[(0, "drained()", 0), (1, "lease(db, 100)", 10), (node, blindness, 10)]);
        lab.play(&[(0, "-drained()", 10), (0, "holder(db)", 10_000)]);
        let pattern = lab.stage.pattern("holder(db)");
        let mut answers = vec![
            lab.why_of(0, "holder(db)"),
            lab.ask(Subject::WhyStill { node: id(0), pattern: pattern.clone() }),
        ];
        lab.play(&[(0, "fenced(db)", 10), (0, "-holder(db)", 10_000)]);
        answers.push(lab.ask(Subject::WhyNot { node: id(0), pattern }));
        for answer in answers {
            let is_there = answer.missing.iter().all(|it| it.node == format!("r-{node}"));
            assert!(!answer.complete && is_there, "{answer:#?}");
        }
    }
}

#[test]
fn copies_that_lean_on_each_other_stay_because_the_first_outlived_its_source() {
    let mut lab = Lab::under(
        "feed bgp. observed peer(node: node) from bgp. observed member(name: text) from bgp.
        explain gossip: member(Name) :- peer(Node), member(Name) at Node.
        explain join: member(_) :- not peer(_).",
    );
    lab.play(&[(1, "peer(r-0)", 0), (1, "peer(r-2)", 0), (2, "peer(r-1)", 7_000)]);
    (0..3).for_each(|node| lab.play(&[(node, "member(a)", 10)]));
    lab.play(&[(0, "", 10_000), (0, "-member(a)", 10_000)]);
    let answer =
        lab.ask(Subject::WhyStill { node: id(2), pattern: lab.stage.pattern("member(a)") });
    assert_causes(&answer, &["r-1 member"]);
    assert_eq!(answer.outcome, Some(Outcome::SentNotReceived));
}

#[test]
fn the_loss_of_a_backup_that_was_never_held_is_an_untested_cause() {
    let mut lab = Lab::under(
        "feed bgp. observed offer(peer: text, item: text) from bgp.
        observed best(item: text -> peer: text) from bgp.
        explain select: best(Item, Peer) :- offer(Peer, Item).",
    );
    lab.play(&[(0, "offer(main, a)", 0), (0, "best(a, main)", 0), (0, "offer(backup, a)", 7_000)]);
    let from = lab.stage.now;
    lab.play(&[
        (0, "-offer(backup, a)", 7_000),
        (0, "-offer(main, a)", 0),
        (0, "-best(a, main)", 0),
    ]);
    let (to, pattern) = (lab.stage.now, lab.stage.pattern("best(a)"));
    lab.wait(7);
    let answer = lab.ask_about(Subject::Burst { node: id(0), pattern }, from, to);
    let cause = |id: &String| {
        answer.vertices.iter().find(|it| it.id == *id).map(|it| (&*it.tuple, it.tested))
    };
    let causes = Vec::from_iter(answer.root_causes.iter().filter_map(cause));
    assert_eq!(causes, [("offer(main, a)", Some(true)), ("offer(backup, a)", Some(false))]);
    assert!(answer.is_clean());
}

#[test]
fn a_tuple_that_goes_and_comes_back_after_its_ground_did_is_a_guess_and_an_effect() {
    let mut lab = Lab::holding();
    let from = lab.stage.now;
    lab.play(&[(1, "-lease(db, 100)", 3_000), (1, "lease(db, 100)", 3_000)]);
    lab.play(&[(0, "-holder(db)", 3_000), (0, "holder(db)", 7_000)]);
    let (to, pattern) = (lab.stage.now, lab.stage.pattern("lease(db)"));
    lab.assert_why(&["r-1 lease", "r-1 lease"], &["r-1 lease", "r-1 lease"]);
    let effects = lab.ask_about(Subject::Effects { node: id(1), pattern: Some(pattern) }, from, to);
    assert_eq!(untested(&effects), ["r-0 holder"], "{effects:#?}");
}
