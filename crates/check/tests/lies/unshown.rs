//! Proven liars that an answer rests on, although it shows none of their records and meets no lie.

use std::sync::Arc;

use inquest_check::{Claim, Evidence, KnownLie, Subject};
use inquest_rules::STANDARD;

use crate::bursts::ORIGIN;
use crate::stage::{ROUTE, Stage, id};

/// A node makes up a route to another prefix.
fn lie(stage: &mut Stage, node: usize) -> Arc<KnownLie> {
    let link = stage.held(node, "link(r-0)");
    let route = format!("route(11.0.0.0/8, r-0, 1, [r-{node}, r-0])");
    let position = stage.forge(node, stage.derived(node, "learn", &route, link, &[link]));
    stage.wait(90);
    let (head, claim) = (stage.head(node), Claim::DoesNotFollow { position });
    let evidence = Evidence::prove(&stage.cluster, &head, &stage.nodes[node].pages, claim);
    KnownLie::check(evidence.unwrap().unwrap(), &stage.cluster).unwrap().into()
}

#[test]
fn a_liar_upstream_is_listed_however_old_its_lie_and_one_beside_the_way_is_not() {
    let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1), (2, 3, 1), (0, 4, 1)]);
    let (lies, from) = ([1, 4].map(|node| lie(&mut stage, node)), stage.now);
    stage.put(0, ORIGIN);
    stage.wait(2);
    let (node, pattern, now) = (id(3), || stage.pattern(ROUTE), stage.now.minus_ms(1));
    for (subject, from) in [
        (Subject::Get { node, pattern: pattern() }, now),
        (Subject::History { node, pattern: pattern() }, from),
        (Subject::Effects { node, pattern: Some(pattern()) }, from),
    ] {
        let mut question = stage.question(subject);
        question.scope.from = from;
        let mut walk = stage.start(question);
        lies.iter().for_each(|lie| _ = walk.know(lie.clone()));
        let answer = stage.finish(walk).1.answer;
        let listed = Vec::from_iter(answer.known_liars.iter().flatten().map(|it| &it.node));
        assert!(answer.is_clean() && answer.vertices.iter().all(|it| it.node != "r-1"));
        assert_eq!(listed, ["r-1"], "{}", answer.question.verb);
    }
}

/// Its witnesses have had its log, and the notaries no head of it.
#[test]
fn a_proof_has_the_evidence_against_a_liar_that_has_sealed_nothing() {
    let mut stage = Stage::of(7, STANDARD, &[(0, 6, 1)]);
    let lie = lie(&mut stage, 6);
    stage.nodes.pop();
    let subject = Subject::Get { node: id(6), pattern: stage.pattern(ROUTE) };
    let mut walk = stage.start(stage.question(subject));
    assert!(walk.know(lie));
    assert_eq!(stage.finish(walk).1.answer.known_liars.unwrap().len(), 1);
}
