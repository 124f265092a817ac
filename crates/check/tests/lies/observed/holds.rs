//! A value that waits at a copy until a pin goes.

use inquest_check::answer::WaitKind;

use super::*;

const RULES: &str = "feed bgp.
    observed origin(-> node: node) from bgp.
    observed stored(key: text -> version: int) from bgp.
    observed pinned(key: text) from bgp.
    explain copy: stored(Key, Version) :- origin(Node), stored(Key, Version) at Node, not pinned(Key).
    explain write: stored(_, _) :- not origin(_).";

#[test]
fn a_write_that_was_held_up_is_a_cause_with_its_wait_and_its_effect_but_only_once() {
    for seconds in [8, 90] {
        let mut lab = Lab::under(RULES);
        ["origin(r-0)", "pinned(b)"].into_iter().for_each(|it| lab.see(1, it));
        lab.wait(7);
        let (from, pattern) = (lab.stage.now, lab.stage.pattern("stored(b)"));
        let release = |lab: &mut Lab| {
            lab.wait(seconds);
            ["-pinned(b)", "stored(b, 1)"].into_iter().for_each(|it| lab.see(1, it));
            let to = lab.stage.now;
            (lab.ask(Subject::WhyLate { node: id(1), pattern: pattern.clone() }), to)
        };
        lab.see(0, "stored(b, 1)");
        let (late, to) = release(&mut lab);
        let longest = &late.waits.as_ref().unwrap()[0];
        assert_eq!((longest.kind, (longest.ms + 500) / 1_000), (WaitKind::Held, seconds));
        let why = lab.ask_about(Subject::Burst { node: id(1), pattern: pattern.clone() }, from, to);
        assert_causes(&why, &["r-1 pinned", "r-0 stored"]);
        let effects = Subject::Effects { node: id(0), pattern: Some(pattern.clone()) };
        let effects = lab.ask_about(effects, from, to);
        assert!(effects.is_clean() && effects.vertices.len() == 2, "{effects:#?}");

        ["pinned(b)", "-stored(b, 1)"].into_iter().for_each(|it| lab.see(1, it));
        assert_causes(&release(&mut lab).0, &["r-1 pinned"]);
    }
}

#[test]
fn the_effects_of_a_write_that_nothing_held_up_need_no_later_time() {
    let mut lab = Lab::under(RULES);
    lab.see(1, "origin(r-0)");
    lab.wait(7);
    lab.see(0, "stored(b, 1)");
    lab.wait(70);
    for since in [None, Some(lab.stage.now.plus_ms(9_000))] {
        lab.taps[1] = since;
        lab.wait(10);
    }
    let pattern = Some(lab.stage.pattern("stored(b)"));
    let effects = lab.ask(Subject::Effects { node: id(0), pattern });
    assert!(effects.is_clean(), "{effects:#?}");
}

/// The origin goes from version 1 to 2 and back. The copy has yet to follow the last write.
fn rolled_back() -> Lab {
    let mut lab = Lab::under(RULES);
    lab.see(1, "origin(r-0)");
    for version in [1, 2] {
        (0..2).for_each(|node| lab.see(node, &format!("stored(b, {version})")));
        lab.wait(7);
    }
    lab.see(0, "stored(b, 1)");
    lab.wait(3);
    lab
}

#[test]
fn a_copy_that_lags_behind_a_rollback_is_not_blamed_on_the_write_that_was_undone() {
    let mut lab = rolled_back();
    let pattern = lab.stage.pattern("stored(b, 1)");
    let answer = lab.ask(Subject::WhyNot { node: id(1), pattern });
    assert_eq!(answer.outcome, Some(Outcome::SentNotReceived), "{answer:#?}");
    assert_causes(&answer, &["r-1 stored"]);
}

#[test]
fn one_write_sets_off_both_the_end_of_a_copy_and_the_next_copy() {
    let mut lab = rolled_back();
    lab.see(1, "-stored(b, 2)");
    lab.wait(8);
    lab.see(1, "stored(b, 1)");
    let pattern = lab.stage.pattern("stored(b)");
    let late = lab.ask(Subject::WhyLate { node: id(1), pattern: pattern.clone() });
    assert_causes(&late, &["r-0 stored"]);
    assert_eq!(late.waits.iter().flatten().map(|it| it.ms).sum::<u64>() / 1_000, 11);
    let effects = lab.ask(Subject::Effects { node: id(0), pattern: Some(pattern) });
    assert!(effects.is_clean() && effects.vertices.len() == 3, "{effects:#?}");
}
