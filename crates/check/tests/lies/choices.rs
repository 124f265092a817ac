//! A choice leads on to what its application can have acted on.

use inquest_check::answer::{Kind, WaitKind};

use crate::bursts::{burst, causes};
use crate::stage::{Conduct, Stage};
use crate::waits::{late, long_waits, placed, retry};

const RULES: &str = "
    input up(peer: node). input down(peer: node). input holds(k: text). input spare(k: text).
    choice told(peer: node, k: text). choice best(k: text -> peer: node).
    message offer(peer: node, k: text). derived here(k: text).
    rule own: here(K) :- holds(K). rule reserve: here(K) :- spare(K).
    allow tell: told(P, K) :- here(K), down(P).
    rule pass: offer(P, K) :- told(P, K).
    allow take: best(K, P) :- up(P), offer(P, K).";
const WITHDRAWAL: (&str, Kind, &str) = ("r-0", Kind::Retract, "holds(k)");
const BACKUP: (&str, Kind, &str) = ("r-1", Kind::Input, "holds(k)");

#[test]
fn a_fallback_or_a_drop_leads_to_the_withdrawal_and_not_to_the_backup() {
    let reactions: [fn(&mut Stage); 3] = [
        |stage| _ = stage.put(2, "best(k, r-1)"),
        |stage| _ = stage.retract(2, "best(k, r-0)"),
        |stage| {
            stage.retract(2, "best(k, r-0)");
            stage.put(2, "best(k, r-1)");
        },
    ];
    for react in reactions {
        let mut stage = chosen();
        announce(&mut stage, 1);
        stage.wait(7);
        withdraw(&mut stage);
        stage.wait(2);
        react(&mut stage);
        stage.wait(1);
        let late = late(&stage, 2, "best(k)");
        assert_eq!(long_waits(&late), [("r-2", WaitKind::Choice, 2)]);
        for answer in [burst(&stage, 2, "best(k)"), stage.why(2, "best(k)"), late] {
            let causes = causes(&answer);
            assert!(answer.is_clean(), "{answer:#?}");
            assert!(causes.contains(&WITHDRAWAL) && !causes.contains(&BACKUP), "{causes:?}");
        }
    }
}

#[test]
fn a_choice_of_an_offer_that_came_after_the_withdrawal_leads_to_both() {
    let mut stage = chosen();
    withdraw(&mut stage);
    stage.wait(7);
    announce(&mut stage, 1);
    stage.put(2, "best(k, r-1)");
    stage.wait(1);
    for answer in [burst(&stage, 2, "best(k)"), stage.why(2, "best(k)"), late(&stage, 2, "best(k)")]
    {
        let causes = causes(&answer);
        assert!(causes.contains(&WITHDRAWAL) && causes.contains(&BACKUP), "{causes:?}");
    }
}

#[test]
fn a_choice_that_replaces_a_sound_one_waited_since_its_offer_came() {
    let mut stage = chosen();
    announce(&mut stage, 1);
    stage.wait(6);
    stage.put(2, "best(k, r-1)");
    stage.wait(1);
    assert_eq!(long_waits(&late(&stage, 2, "best(k)")), [("r-2", WaitKind::Choice, 6)]);
}

#[test]
fn a_renewal_of_its_grounds_does_not_shorten_the_wait_for_a_choice() {
    let mut stage = chosen();
    stage.put(1, "spare(k)");
    stage.wait(4);
    announce(&mut stage, 1);
    stage.wait(1);
    assert_eq!(long_waits(&late(&stage, 1, "told(r-2, k)")), [("r-1", WaitKind::Choice, 4)]);
}

#[test]
fn a_retry_leads_to_the_eviction_or_the_dead_worker() {
    let evict: fn(&mut Stage) = |stage| _ = stage.put(2, "evict(j, a)");
    let kill: fn(&mut Stage) = |stage| {
        stage.nodes[2].outgoing.fill(None);
        stage.nodes[2].conduct = Conduct::Paused(stage.now.plus_ms(60_000));
        stage.reset(0, 2);
    };
    let eviction = ("r-2", Kind::Input, "evict(j, a)");
    for (fail, cause) in [(evict, eviction), (kill, ("r-0", Kind::Reset, "reset(r-2)"))] {
        let mut stage = placed();
        stage.wait(9);
        fail(&mut stage);
        stage.wait(7);
        retry(&mut stage);
        let late = late(&stage, 0, "done(j)");
        assert_eq!(long_waits(&late), [("r-2", WaitKind::Choice, 9), ("r-0", WaitKind::Choice, 7)]);
        for answer in [burst(&stage, 0, "done(j)"), late] {
            assert!(answer.is_clean() && causes(&answer).contains(&cause), "{answer:#?}");
            assert!(answer.retries[0].earlier[0].lapse.is_some());
        }
    }
}

#[test]
fn a_retry_on_the_same_worker_leads_past_the_tidying_up() {
    let mut stage = placed();
    stage.put(2, "evict(j, a)");
    stage.wait(7);
    stage.put(0, "place(j, a, r-2, 2)");
    stage.settle();
    stage.retract(2, "evict(j, a)");
    stage.wait(7);
    stage.put(2, "finish(j, a, 2)");
    stage.wait(1);
    let answer = burst(&stage, 0, "done(j)");
    assert!(causes(&answer).contains(&("r-2", Kind::Input, "evict(j, a)")), "{answer:#?}");
    assert_eq!(answer.retries[0].earlier[0].tuple, "place(j, a, r-2, 1)");
}

#[test]
fn a_retry_that_cost_no_time_is_listed_and_is_no_cause() {
    let mut stage = placed();
    ["task(j, b)", "place(j, b, r-4, 1)"].iter().for_each(|it| _ = stage.put(0, it));
    let eviction = format!("r-2@{}", stage.put(2, "evict(j, a)"));
    stage.wait(1);
    retry(&mut stage);
    stage.put(4, "finish(j, b, 1)");
    stage.wait(1);
    let answer = late(&stage, 0, "done(j)");
    assert_eq!(long_waits(&answer), [("r-4", WaitKind::Choice, 2)]);
    assert_eq!(answer.retries[0].earlier[0].tuple, "place(j, a, r-2, 1)");
    assert!(answer.vertices.iter().any(|it| it.id == eviction));
    assert!(!answer.root_causes.contains(&eviction));
}

#[test]
fn a_ban_that_is_lifted_at_once_hides_no_earlier_wait() {
    let mut stage = placed();
    stage.put(2, "evict(j, a)");
    stage.wait(3);
    stage.put(0, "place(j, a, r-2, 2)");
    let task = stage.tell(0, 2);
    stage.accept(2, &task);
    stage.retract(2, "evict(j, a)");
    stage.put(2, "finish(j, a, 2)");
    stage.wait(1);
    assert_eq!(long_waits(&late(&stage, 0, "done(j)")), [("r-0", WaitKind::Choice, 3)]);
}

#[test]
fn the_time_in_which_a_choice_was_forbidden_is_not_its_applications() {
    let mut stage = placed();
    for seconds in [2, 5] {
        stage.wait(seconds - 1);
        stage.put(2, "disk_failed()");
        stage.wait(seconds);
        stage.retract(2, "disk_failed()");
    }
    stage.wait(3);
    stage.put(2, "finish(j, a, 1)");
    stage.wait(1);
    let answer = late(&stage, 0, "done(j)");
    let [held, own] = [WaitKind::Held, WaitKind::Choice].map(|kind| move |s| ("r-2", kind, s));
    assert_eq!(long_waits(&answer), [held(5), own(4), own(3), held(2), own(1)]);
    assert!(causes(&answer).contains(&("r-2", Kind::Retract, "disk_failed()")));
}

/// `r-2` has long had the offer of `r-0`, and has taken it.
fn chosen() -> Stage {
    let mut stage = Stage::of(4, RULES, &[]);
    for node in 0..2 {
        stage.put(node, "down(r-2)");
        stage.put(2, &format!("up(r-{node})"));
    }
    announce(&mut stage, 0);
    stage.put(2, "best(k, r-0)");
    stage.wait(7);
    stage
}

fn announce(stage: &mut Stage, node: usize) {
    ["holds(k)", "told(r-2, k)"].iter().for_each(|it| _ = stage.put(node, it));
    stage.settle();
}

fn withdraw(stage: &mut Stage) {
    ["holds(k)", "told(r-2, k)"].iter().for_each(|it| _ = stage.retract(0, it));
}
