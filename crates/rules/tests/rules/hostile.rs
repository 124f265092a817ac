//! Forged events, and bytes and text that are not what they should be.

use inquest_roster::{NodeId, Position, decode, encode};
use inquest_rules::{Cause, Engine, Event, Misstep, Pattern, Program, RuleId, STANDARD, Tuple};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::Network;
use crate::{jobs, routing};

/// Networks whose logs hold appearances, flips and disappearances of both programs.
fn histories() -> [Network; 2] {
    let (mut routing, mut jobs) = (routing::diamond(), jobs::finished(3));
    routing.drop(1, "link(r-3)");
    routing.put(3, "deny(r-2, 2001:db8::/32)");
    jobs.put(1, "evict(j, a.1)");
    routing.settle();
    jobs.settle();
    [routing, jobs]
}

fn damaged(bytes: &[u8], rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..3) {
        let at = rng.random_range(0..bytes.len().max(1));
        match rng.random_range(0..4) {
            _ if bytes.is_empty() => {}
            0 => drop(bytes.remove(at)),
            1 => bytes.insert(at, *bytes.choose(rng).unwrap()),
            2 => bytes[at] ^= 1 << rng.random_range(0..8),
            _ => bytes[at] = *bytes.choose(rng).unwrap(),
        }
    }
    bytes
}

/// Each forgery changes one part of a true event.
fn forgeries(event: &Event, unrelated: Position) -> Vec<Event> {
    let Cause::Rule { rule, trigger, support, replaces } = event.cause.clone() else {
        return Vec::new();
    };
    let forged = |rule, trigger, support, replaces| Event {
        cause: Cause::Rule { rule, trigger, support, replaces },
        ..event.clone()
    };
    let mut all = vec![
        Event { cause: Cause::Input, ..event.clone() },
        Event { cause: Cause::Receive { sent_at: 0 }, ..event.clone() },
        Event { present: !event.present, ..event.clone() },
        forged(RuleId(rule.0 + 1), trigger, support.clone(), replaces),
        forged(rule, unrelated, support.clone(), replaces),
        forged(rule, trigger, support.clone(), Some(unrelated)),
        forged(rule, trigger, support.iter().copied().chain([trigger]).collect(), replaces),
    ];
    for place in 0..support.len() {
        let (mut swapped, mut shortened) = (support.clone(), support.clone());
        swapped[place] = unrelated;
        shortened.remove(place);
        all.extend([swapped, shortened].map(|support| forged(rule, trigger, support, replaces)));
    }
    for place in 0..event.tuple.value().len() {
        let mut value = event.tuple.value().to_vec();
        value[place] ^= 1;
        all.push(Event { tuple: Tuple::new(event.tuple.key(), &value), ..event.clone() });
    }
    all
}

#[test]
fn no_forgery_follows() {
    let mut tried = 0;
    for mut network in histories() {
        for node in 0..network.nodes.len() {
            let unrelated = network.nodes[node].log.len() as Position;
            network.put(node, "deny(r-0, 192.0.2.0/24)");
            let node = &network.nodes[node];
            for forgery in node.log.iter().flatten().flat_map(|event| forgeries(event, unrelated)) {
                assert!(
                    network.program.follows(node.me, &forgery, |at| node.event(at)).is_err(),
                    "{forgery:?}"
                );
                tried += 1;
            }
        }
    }
    assert!(tried > 1_000);
}

#[test]
fn a_change_to_another_peer_or_prefix_is_no_trigger() {
    let mut network = routing::diamond();
    network.drop(0, "link(r-2)");
    network.drop(0, "link(r-1)");
    let (event, node) = (network.last(0, "route(10.4.0.0/16)"), &network.nodes[0]);
    let Cause::Rule { trigger: real, .. } = event.cause else { panic!("a route is derived") };
    for other in (0..node.log.len() as Position).filter(|&at| node.event(at).is_some()) {
        let mut forgery = event.clone();
        if let Cause::Rule { trigger, .. } = &mut forgery.cause {
            *trigger = other;
        }
        let expected = if other == real { Ok(()) } else { Err(Misstep::IrrelevantTrigger(other)) };
        assert_eq!(network.program.follows(node.me, &forgery, |at| node.event(at)), expected);
    }
}

#[test]
fn damaged_events_and_patterns_cause_no_panic() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut valid = 0;
    for Network { program, roster, nodes } in histories() {
        let mut engine = Engine::new(program.clone(), NodeId(0));
        let events: Vec<_> = nodes[0].log.iter().flatten().collect();
        let (mut out, mut previous) = (Vec::new(), events[0].clone());
        for at in 0..30_000 {
            let real = *events.choose(&mut rng).unwrap();
            let event: Event =
                decode(&damaged(&encode(real), &mut rng)).unwrap_or_else(|_| real.clone());
            let Event { tuple, present, .. } = event.clone();
            let _ = program.follows(NodeId(0), &event, |at| nodes[0].event(at).or(Some(&previous)));
            let _ = (program.affected(NodeId(0), &event), program.sentence(&tuple, &roster));
            let shown = program.show(&tuple, &roster);
            if program.validate(&tuple, present).is_ok() {
                let parse = if present { Program::parse_tuple } else { Program::parse_key };
                assert_eq!(parse(&program, &shown, &roster), Ok(tuple.clone()), "{shown}");
                valid += 1;
            }
            match rng.random_range(0..12) {
                0..3 => engine.restore(at, &event),
                3..6 => drop(engine.input(at, tuple, present, &mut out)),
                6 => drop(engine.choose(at, tuple, present, &mut out)),
                7 => engine.reset(at, tuple.peer(), at, &mut out),
                8 => engine.reopen(tuple.peer(), at),
                9 => engine.flush(at, &mut out),
                _ => engine.receive(Position::MAX, tuple, present, at, &mut out),
            }
            out.clear();

            let bytes = encode(&program.pattern_of(&real.tuple).unwrap());
            if let Ok(pattern) = decode::<Pattern>(&damaged(&bytes, &mut rng)) {
                let _ = (pattern.matches(&event.tuple), pattern.covering(), pattern.exact_key());
                let _ = (pattern.mirrored(NodeId(1)).keys_only().peer(), engine.select(&pattern));
                let _ = program.show_pattern(&pattern, &roster);
                let _ = program.evaluate(NodeId(0), &pattern, &mut engine);
                let _ = program.obstacles(NodeId(0), &pattern, &mut engine);
            }
            previous = event;
        }
    }
    assert!(valid > 10_000);
}

#[test]
fn damaged_text_gives_an_error_within_the_text() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let Network { program, roster, .. } = Network::new(STANDARD, 3);
    let rules = Vec::from_iter(STANDARD.lines().filter(|line| !line.starts_with('#'))).join("\n");
    let tuples = ["advert(to r-1, 10.0.0.0/8, 3, [r-1, r-2])", r#"needs("é\"", 'b,', …)"#];
    for round in 0..40_000 {
        let original = if round < 2_000 { &rules } else { tuples[round % 2] };
        let text = String::from_utf8_lossy(&damaged(original.as_bytes(), &mut rng)).into_owned();
        let errors = [
            Program::parse(&text).map(|program| Engine::new(program.into(), NodeId(0))).err(),
            program.parse_tuple(&text, &roster).err(),
            program.parse_pattern(&text, &roster).err(),
        ];
        for error in errors.into_iter().flatten() {
            let line = text.split('\n').nth(error.line - 1).unwrap();
            assert!(error.column <= line.chars().count() + 1, "{}", error.render("text", &text));
        }
    }
}

#[test]
fn deep_nesting_is_an_error_and_not_an_overflow() {
    for piece in ["(", "[", "len(", "1 + "] {
        let text = format!("rule r: a(X) :- X = {}", piece.repeat(100_000));
        assert_eq!(Program::parse(&text).unwrap_err().message, "this expression is too long");
    }
}

#[test]
fn the_deepest_expression_that_parses_runs() {
    let rules = |depth: usize| {
        let sum = format!("{}X{}", "X + (".repeat(depth), ")".repeat(depth));
        format!("input a(x: int). derived b(y: int). rule r: b({sum}) :- a(X).")
    };
    let depth = (1..).take_while(|&depth| Program::parse(&rules(depth)).is_ok()).last().unwrap();
    let mut network = Network::new(&rules(depth), 1);
    network.put(0, "a(1)");
    assert_eq!(network.get(0, "b(_)"), [format!("b({})", depth + 1)]);
}
