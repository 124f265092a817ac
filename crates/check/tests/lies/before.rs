//! The state before a step is checked as well as the state after it.

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};
use inquest_check::answer::Status;
use inquest_check::{Answer, Claim, Evidence, Subject};
use inquest_log::Key;
use inquest_rules::{Cause, Event};

#[test]
fn a_step_taken_late_cannot_be_blamed_on_a_correct_peer() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 9)]);
    // r-1 cuts its own link, and logs no effect.
    let tuple = stage.tuple("link(r-0, 1)").key_only();
    let cut = stage.forge(1, Event { tuple, present: false, cause: Cause::Input });
    let key = Key::from_slice(stage.event(1, stage.held(1, ROUTE)).tuple.key());
    stage.close(1_000);
    stage.close(1_000);
    stage.retract(0, &format!("originate({PREFIX})"));
    let withdrawal = stage.tell(0, 1);
    stage.admit(1, &withdrawal);
    let trigger = stage.forge_receive(1, &withdrawal.messages[0]);
    let text = format!("route({PREFIX}, r-0, 1, [r-1, r-0])");
    stage.forge(1, stage.derived(1, "learn", &text, trigger, &[]));
    stage.close(1_000);
    let answer =
        stage.ask(Subject::Why { node: id(1), pattern: stage.pattern(ROUTE), change: None });

    // r-1's own log proves the lie, so the answer must not be clean.
    let claim = Claim::Inconsistent { key, before: cut + 1 };
    let proof = Evidence::prove(&stage.cluster, &stage.head(1), &stage.nodes[1].pages, claim);
    assert!(proof.unwrap().is_some());
    assert!(answer.root_causes.is_empty(), "blames {:?}", answer.root_causes);
    assert_eq!(answer.named(), ["r-1 inconsistent"]);
}

/// `r-0` runs a job of many tasks by itself, and leaves the last to the caller.
fn nearly_done(tasks: usize) -> Stage {
    let mut stage = Stage::new(&[]);
    (0..tasks).for_each(|task| _ = stage.put(0, &format!("task(j, t{task})")));
    stage.put(0, "job(j)");
    for task in 0..tasks {
        stage.put(0, &format!("place(j, t{task}, r-0, 1)"));
        if task + 1 < tasks {
            stage.put(0, &format!("finish(j, t{task}, 1)"));
        }
    }
    stage
}

fn history_of_the_job(stage: &Stage) -> Answer {
    let mut question =
        stage.question(Subject::History { node: id(0), pattern: stage.pattern("done(j)") });
    question.scope.from = question.scope.to.minus_ms(5_000);
    stage.walk(question).1.answer
}

/// Running the rule again for each task would be past the limit on work.
#[test]
fn the_whole_run_of_a_large_job_is_checked() {
    let mut stage = nearly_done(4_000);
    stage.put(0, "finish(j, t3999, 1)");
    stage.close(1_000);
    let answer = history_of_the_job(&stage);
    assert!(answer.is_clean() && answer.changes.len() == 1, "{:?}", answer.missing);
}

#[test]
fn a_large_job_cannot_be_done_unseen_for_a_moment() {
    let mut stage = nearly_done(300);
    // Without its last task the job is done, until that is given again.
    for present in [false, true] {
        stage.forge(0, Event { tuple: stage.tuple("task(j, t299)"), present, cause: Cause::Input });
    }
    stage.close(1_000);
    assert_eq!(history_of_the_job(&stage).named(), ["r-0 inconsistent"]);
}

/// `r-0` withdraws one prefix and then offers another. `r-1` says that it has had only the offer, and
/// may put its link back to before the withdrawal by logging an old heartbeat.
#[test]
fn two_steps_cannot_disagree_on_how_far_a_link_had_got() {
    for rewinds in [false, true] {
        let mut stage = Stage::converged(&[(0, 1, 1)]);
        stage.amend(|roster| {
            roster.program += "derived routes(n: int). rule both: routes(Cost) :-
                advert(Peer, prefix(\"10.0.0.0/8\"), _, _), advert(Peer, prefix(\"11.0.0.0/8\"), _, _), link(Peer, Cost).";
        });
        stage.upgrade(1);
        stage.wait(1);
        let heartbeat = stage.batch(0, 1);
        stage.retract(0, &format!("originate({PREFIX})"));
        stage.flush(0);
        stage.put(0, "originate(11.0.0.0/8)");
        let both = stage.tell(0, 1);
        stage.accept(1, &heartbeat);
        if rewinds {
            stage.admit(1, &both);
        }
        stage.receive(1, &both.messages[1]);
        if rewinds {
            stage.admit(1, &heartbeat);
            stage.put(1, "link(r-0, 2)");
        }
        stage.flush(1);
        stage.close(1_000);
        let answer = stage.why_event(1, stage.held(1, "routes(_)"));
        assert_ne!(answer.root_status(), Status::Verified, "{rewinds}");
    }
}

/// The same, where no one step reads both prefixes, so that each matches the batch that was held.
#[test]
fn a_link_cannot_be_put_back_between_a_choice_and_a_later_step() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.amend(|roster| {
        roster.program += "choice seen(peer: node). derived routes(n: int).
            allow sight: seen(Peer) :- advert(Peer, prefix(\"11.0.0.0/8\"), _, _).
            rule both: routes(Cost) :-
                seen(Peer), advert(Peer, prefix(\"10.0.0.0/8\"), _, _), link(Peer, Cost).";
    });
    stage.upgrade(1);
    stage.wait(1);
    let heartbeat = stage.batch(0, 1);
    stage.retract(0, &format!("originate({PREFIX})"));
    stage.flush(0);
    stage.put(0, "originate(11.0.0.0/8)");
    let both = stage.tell(0, 1);
    stage.accept(1, &heartbeat);
    stage.admit(1, &both);
    stage.receive(1, &both.messages[1]);
    stage.put(1, "seen(r-0)");
    stage.admit(1, &heartbeat);
    stage.put(1, "link(r-0, 2)");
    stage.flush(1);
    stage.close(1_000);
    assert_ne!(stage.why_event(1, stage.held(1, "routes(_)")).root_status(), Status::Verified);
}
