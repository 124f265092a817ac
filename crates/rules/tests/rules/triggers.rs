//! Which of several changes a record blames.

use std::sync::Arc;

use inquest_roster::NodeId;
use inquest_rules::{Cause, Program};

use crate::network::Network;

#[test]
fn a_reset_that_takes_two_causes_blames_the_first() {
    let rules = "input to(peer: node). message m(peer: node). message n(peer: node).
        derived both(peer: node). rule a: m(P) :- to(P). rule b: n(P) :- to(P).
        rule c: both(P) :- m(P), n(P).";
    let mut network = Network::new(rules, 3);
    network.put(1, "to(r-0)");
    network.put(2, "to(r-0)");
    network.settle();
    let reset = network.nodes[0].marker();
    network.nodes[0].step(|engine, at, out| engine.reset(at, NodeId(1), reset, out));
    let cause = &network.last(0, "both(r-1)").cause;
    assert!(matches!(cause, Cause::Rule { trigger, .. } if *trigger == reset + 1));
}

#[test]
fn a_withdrawal_blames_the_end_of_what_was_sent_and_not_of_what_came_and_went() {
    let rules = "input to(peer: node). input have(v: int). message offer(peer: node -> v: int).
        rule r: offer(P, V) :- to(P), have(V).";
    let mut network = Network::new(rules, 2);
    network.put(0, "to(r-1)");
    network.put(0, "have(1)");
    network.settle();
    network.drop(0, "have(1)");
    network.put(0, "have(2)");
    network.drop(0, "have(2)");
    network.settle();
    assert_eq!(network.root_cause(1, "offer(r-0)"), "r-0 dropped have(1)");
}

#[test]
fn a_tuple_that_the_new_rule_could_never_give_is_ended_by_the_upgrade() {
    let tables = "input a(k: int -> v: int). derived comes(). derived goes(k: int).
        derived d(k: int -> v: int).";
    let old = "rule r: d(K, V) :- a(K, V). rule s: goes(K) :- a(K, _).";
    let new = "rule r: d(K, K) :- goes(K), comes(). rule s: comes() :- a(_, _).";
    let mut network = Network::new(&[tables, old].concat(), 1);
    network.put(0, "a(0, 5)");
    let program = Arc::new(Program::parse(&[tables, new].concat()).unwrap());
    let upgrade = network.nodes[0].marker();
    network.nodes[0].step(|engine, at, out| engine.upgrade(at, program, upgrade, out));
    let cause = &network.last(0, "d(0)").cause;
    assert!(matches!(cause, Cause::Rule { trigger, .. } if *trigger == upgrade));
}
