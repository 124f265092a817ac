//! What a why-not gets wrong in a fleet of over 16 nodes.

use inquest_log::Message;
use inquest_rules::{Cause, STANDARD};

use crate::bursts::ORIGIN;
use crate::stage::{Conduct, PREFIX, ROUTE, Stage};

#[test]
fn a_dead_node_that_was_cut_off_is_no_gap() {
    let mut stage = line();
    stage.cut_off(4);
    stage.nodes[4].is_dead = true;
    stage.nodes[4].conduct = Conduct::Paused(stage.now.plus_ms(60_000));
    stage.reset(3, 4);
    stage.wait(7);
    let withdrawal = format!("r-0@{}", stage.retract(0, ORIGIN));
    stage.wait(2);
    let answer = stage.why_not(2, ROUTE);
    assert_eq!(answer.root_causes, [withdrawal]);
    assert!(answer.complete, "the answer is partial");
}

/// Until the seal says that it is cut off, a node that is out of reach is a gap.
#[test]
fn the_gap_at_a_node_that_was_cut_off_can_hide_a_cause() {
    let mut stage = line();
    stage.nodes[4].conduct = Conduct::Paused(stage.now.plus_ms(60_000));
    stage.put(4, ORIGIN);
    stage.flush(4);
    stage.reset(3, 4);
    stage.wait(7);
    stage.retract(0, ORIGIN);
    stage.wait(2);
    let partial = stage.why_not(2, ROUTE);
    stage.nodes[4].conduct = Conduct::Correct;
    stage.close_block(4, stage.now);
    let later = stage.why_not(2, ROUTE);
    assert!(!partial.complete && later.complete, "{later:#?}");
    assert!(later.root_causes.len() > partial.root_causes.len(), "{later:#?}");
}

#[test]
fn a_false_belief_upstream_is_named_after_it_has_gone() {
    let mut stage = line();
    let belief = stage.event(2, stage.held(2, &format!("advert(r-1, {PREFIX})")));
    let Cause::Receive { sent_at } = belief.cause else { unreachable!() };
    let tuple = stage.tuple(&format!("advert(r-1, {PREFIX}, 7, [r-1, r-0])"));
    stage.receive(2, &Message { tuple, present: true, sent_at });
    stage.wait(1);
    assert!(stage.why(4, ROUTE).names_a_liar());
    let withdrawal = format!("r-0@{}", stage.retract(0, ORIGIN));
    stage.wait(2);
    let answer = stage.why_not(4, ROUTE);
    assert_eq!(answer.root_causes, [withdrawal]);
    assert!(answer.names_a_liar(), "the liar is not named");
}

/// From `r-0`, which has the prefix, to `r-4`, which has another.
fn line() -> Stage {
    let mut stage = Stage::of(20, STANDARD, &[(0, 1, 1), (1, 2, 1), (2, 3, 1), (3, 4, 1)]);
    stage.put(0, ORIGIN);
    stage.put(4, "originate(11.0.0.0/8)");
    stage.wait(7);
    stage
}
