//! Why a tuple never went away.

use inquest_check::Subject;
use inquest_check::answer::Outcome;
use inquest_rules::STANDARD;

use super::jobs::{submit, work};
use super::standing::{DIAMOND, play, since};
use super::{assert_reason, causes};
use crate::stage::{PREFIX, ROUTE, Stage, id};

fn gone(stage: &Stage, node: usize, text: &str) -> Subject {
    Subject::WhyStill { node: id(node), pattern: stage.pattern(text) }
}

#[test]
fn it_went_only_if_a_match_ended_in_the_window() {
    let mut stage = Stage::converged(&DIAMOND);
    let (start, via) = (stage.now, |hop: usize| format!("route({PREFIX}, r-{hop})"));
    play(&mut stage, &[(3, "link(r-1, 50)"), (3, "link(r-1, 1)")]);
    let left = since(&stage, start, gone(&stage, 3, &via(1)));
    assert_reason(&left, Outcome::Happened, "r-3 Input link(r-1, 50)");
    for stayed in [ROUTE, "route(10.1.1.1)"] {
        assert_eq!(
            since(&stage, start, gone(&stage, 3, stayed)).outcome,
            Some(Outcome::NeverRetracted)
        );
    }
    let never = since(&stage, start, gone(&stage, 3, &via(4)));
    assert!(never.is_clean() && never.outcome == Some(Outcome::NeverHeld));
    assert!(never.vertices.iter().all(|vertex| !vertex.withdrawal), "nothing was kept");

    play(&mut stage, &[(0, "-originate(P)")]);
    let later = stage.now;
    stage.wait(2);
    assert_eq!(since(&stage, later, gone(&stage, 3, ROUTE)).outcome, Some(Outcome::NeverHeld));
}

#[test]
fn an_address_stays_although_its_prefix_went_for_a_moment() {
    let mut stage = Stage::converged(&DIAMOND);
    play(&mut stage, &[(0, "originate(10.1.0.0/16)")]);
    let start = stage.now;
    play(&mut stage, &[(0, "-originate(10.1.0.0/16)")]);
    play(&mut stage, &[(0, "originate(10.1.0.0/16)")]);
    let answer = since(&stage, start, gone(&stage, 3, "route(10.1.1.1)"));
    assert!(answer.is_clean() && answer.outcome == Some(Outcome::NeverRetracted));
    assert!(answer.vertices[0].tuple.starts_with("route(10.1.1.1"), "{:?}", answer.vertices[0]);
    assert_eq!(causes(&answer)[0], "r-0 Input originate(10.1.0.0/16)");
}

#[test]
fn an_absence_can_hold_a_tuple_up() {
    let rules = "input peer(node: node). input serves(service: text). input drain(service: text).
        input want(service: text). message up(peer: node, service: text).
        derived available(service: text). derived alarm(service: text).
        rule tell: up(Peer, Service) :- peer(Peer), serves(Service), not drain(Service).
        rule pool: available(Service) :- peer(Peer), up(Peer, Service).
        rule alert: alarm(Service) :- want(Service), not available(Service).";
    let mut stage = Stage::of(3, rules, &[]);
    play(&mut stage, &[(1, "peer(r-0)"), (1, "serves(web)"), (0, "peer(r-1)"), (0, "want(web)")]);
    play(&mut stage, &[(1, "drain(web)")]);
    let answer = stage.ask(gone(&stage, 0, "alarm(web)"));
    assert_eq!(answer.outcome, Some(Outcome::NeverRetracted));
    assert_eq!(causes(&answer), ["r-0 Input want(web)", "r-1 Input drain(web)"]);
}

#[test]
fn every_task_of_a_large_job_is_followed() {
    let mut stage = Stage::of(3, STANDARD, &[]);
    submit(&mut stage, &vec![Vec::new(); 100], 1);
    work(&mut stage, None);
    // The last task by name, whose worker logs its eviction and nothing that follows from it.
    let (tuple, cause) = (stage.tuple("evict(j, t99)"), inquest_rules::Cause::Input);
    stage.forge(1, inquest_rules::Event { tuple, present: true, cause });
    stage.wait(1);
    let answer = stage.ask(gone(&stage, 0, "done(j)"));
    assert!(answer.names_a_liar() && answer.faults.iter().all(|fault| fault.node == "r-1"));
}
