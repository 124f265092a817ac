//! What failed to happen, and the time that it took.

use super::*;
use inquest_check::answer::WaitKind;

const RULES: &str = "feed bgp.
    observed clock(-> now: int) from bgp.
    observed peer(node: node) from bgp.
    observed beat(-> until: int) from bgp.
    observed dead(peer: node) from bgp.
    observed due(job: text -> slot: int) from bgp.
    observed approved(job: text) from bgp.
    observed active(job: text) from bgp.
    observed started(job: text) from bgp.
    observed deployed(job: text) from bgp.
    explain silent: dead(Peer) :- peer(Peer), beat(Until) at Peer, clock(Now), Now > Until.
    explain launch: started(Job) :- due(Job, Slot), approved(Job), clock(Now),
        Now >= Slot, Now <= Slot + 4, not active(Job).
    explain deploy: deployed(Job) :- due(Job, _), approved(Job).";

#[test]
fn a_run_that_missed_its_slot_is_blamed_on_what_was_in_its_way_then() {
    for (before, after, cause, outcome) in [
        ("active(backup)", "-active(backup)", "r-0 active", Outcome::Filtered),
        ("-approved(backup)", "approved(backup)", "r-0 approved", Outcome::Filtered),
        ("", "", "r-0 started", Outcome::NotChosen),
    ] {
        let mut lab = Lab::under(RULES);
        lab.play(&[(0, "due(backup, 6)", 0), (0, "approved(backup)", 7_000)]);
        for tick in 1..16 {
            let event = [(2, before), (13, after)].into_iter().find(|it| it.0 == tick);
            lab.play(&[(0, &format!("clock({tick})"), 0), (0, event.map_or("", |it| it.1), 1_000)]);
        }
        let pattern = lab.stage.pattern("started(backup)");
        let answer = lab.ask(Subject::WhyNot { node: id(0), pattern });
        assert_causes(&answer, &[cause]);
        assert_eq!(answer.outcome, Some(outcome));
    }
}

#[test]
fn the_time_until_a_lease_ran_out_is_its_holders() {
    let mut lab = Lab::under(RULES);
    lab.play(&[(0, "peer(r-1)", 7_000)]);
    for tick in 0..=10 {
        let beat = if tick <= 6 { format!("beat({})", tick + 3) } else { String::new() };
        let dead = if tick == 10 { "dead(r-1)" } else { "" };
        lab.play(&[(1, &beat, 0), (0, &format!("clock({tick})"), 10), (0, dead, 1_000)]);
    }
    let longest = why_late(&mut lab, "dead(r-1)").waits.unwrap().remove(0);
    assert_eq!((&*longest.node, longest.kind, longest.ms / 1_000), ("r-1", WaitKind::Held, 4));
}

#[test]
fn no_answer_says_that_nothing_waited_unless_it_knows() {
    let mut lab = Lab::under(RULES);
    lab.play(&[(0, "due(fix, 1)", 9_000), (0, "approved(fix)", 0), (0, "deployed(fix)", 0)]);
    let answer = why_late(&mut lab, "deployed(fix)");
    assert!(answer.more_waits && answer.limits.len() == 1, "{answer:#?}");
    lab.play(&[(0, "", 70_000), (0, "-deployed(fix)", 0)]);
    assert!(why_late(&mut lab, "deployed(fix)").more_waits);
}

fn why_late(lab: &mut Lab, tuple: &str) -> Answer {
    let pattern = lab.stage.pattern(tuple);
    lab.ask(Subject::WhyLate { node: id(0), pattern })
}
