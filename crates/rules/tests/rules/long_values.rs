//! Values that do not fit in a word are moved and forgotten while the engine runs. None of that may
//! show: each engine holds what its log says, and that is what the rules give.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use inquest_roster::Position;
use inquest_rules::{Cause, Facts, Kind, Pattern, Program, STANDARD, Tuple};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::{Network, Node};

const NODES: usize = 9;
/// These compare paths, but look nothing up by one.
const COMPARING: &str = r#"
    input pinned(prefix: prefix -> path: path).
    derived kept(prefix: prefix -> path: path, note: text) prefer max path.
    rule keep_path: kept(P, min(A, B), "a constant that is long") :-
        route(P, _, _, A), pinned(P, B), A != B.
    rule keep_same: kept(P, A + B, "the same") :- route(P, _, _, A), pinned(P, B), A == B.
"#;
/// With these, no path can start young.
const JOINING: &str = "
    derived used(path: path -> prefixes: int).
    rule use: used(Path, N) :- route(_, _, _, Path), N = count route(_, _, _, Path).
";

#[test]
fn engines_hold_what_their_logs_say_through_churn_and_upgrades() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let rules = [STANDARD, COMPARING].concat();
    let mut network = Network::new(&rules, NODES as u16);
    for round in 0..450 {
        for _ in 0..rng.random_range(1..4) {
            change(&mut network, round, &mut rng);
        }
        if round % 100 == 99 {
            let more =
                if round % 200 == 99 { JOINING } else { JOINING.split_once("rule").unwrap().0 };
            network.program = Arc::new(Program::parse(&[&rules, more].concat()).unwrap());
            for node in &mut network.nodes {
                let (program, upgrade) = (network.program.clone(), node.marker());
                node.step(|engine, at, out| engine.upgrade(at, program, upgrade, out));
            }
        }
        network.settle();
        check(&network.program, &network.nodes[round % NODES]);
    }
    let events = network.nodes.iter().flat_map(|node| node.log.iter().flatten());
    let long = events.filter(|event| event.tuple.value().len() > 20).count();
    assert!(long > 2_000, "only {long} events had long values");
    for node in &network.nodes {
        assert!(node.engine.weight() < 200 * node.engine.live_keys() + 16_384);
    }
}

#[test]
fn two_copies_of_a_long_path_are_one_value() {
    let tables = "input a(k: int -> p: path). input b(k: int -> p: path). derived both(k: int).
        derived longer(k: int -> p: path). rule extend: longer(K, [me] + P) :- a(K, P).";
    let joining = format!("{tables} rule join: both(K) :- a(K, P), b(K, P).");
    let mut network = Network::new(tables, 5);
    let put = |network: &mut Network, key: u64| {
        let before = network.nodes[0].log.len();
        for table in ["a", "b"] {
            network.put(0, &format!("{table}({key}, [r-1, r-2, r-3, r-4])"));
        }
        network.nodes[0].log.len() - before
    };
    put(&mut network, 0);
    assert_eq!((put(&mut network, 1), put(&mut network, 1)), (3, 0), "a repeat changes nothing");
    for (rules, events) in [(tables, 0), (&joining, 2)] {
        put(&mut network, 0);
        network.drop(0, "b(1)");
        put(&mut network, 1);
        let (program, node) = (Arc::new(Program::parse(rules).unwrap()), &mut network.nodes[0]);
        let upgrade = node.marker();
        assert_eq!(node.step(|it, at, out| it.upgrade(at, program, upgrade, out)).len(), events);
    }
    put(&mut network, 2);
    assert_eq!(network.get(0, "both(_)"), ["both(0)", "both(1)", "both(2)"]);
}

fn change(network: &mut Network, round: usize, rng: &mut ChaCha8Rng) {
    let (node, present) = (rng.random_range(0..NODES), rng.random_bool(0.75));
    let prefix = format!("2001:db8:0:{}::/64", rng.random_range(0..6));
    let mut write = |node, table: &str, key: &str, value: &str| {
        let text =
            if present { format!("{table}({key}{value})") } else { format!("{table}({key})") };
        network.write(node, &text, present).unwrap();
    };
    match rng.random_range(0..6) {
        0 | 1 => {
            let peer = (node + [1, 1, 1, 2][rng.random_range(0..4)]) % NODES;
            let cost = format!(", {}", rng.random_range(1..9_u64) << 50);
            write(node, "link", &format!("r-{peer}"), &cost);
            write(peer, "link", &format!("r-{node}"), &cost);
        }
        2 => write(node % 2, "originate", &prefix, ""),
        3 => {
            let held = network.get(node, &format!("route({prefix})")).concat();
            let path =
                held.find('[').map_or("[r-1, r-2, r-3, r-4]", |at| &held[at..held.len() - 1]);
            network.put(node, &format!("pinned({prefix}, {path})"));
        }
        _ => {
            let task = |round: usize| format!("the-job-of-round-{round}, a-task-with-a-long-name");
            let node = round % 3;
            network.put(node, &format!("task({})", task(round)));
            network.put(node, &format!("place({}, r-{}, 1)", task(round), round % NODES));
            for table in ["place", "task"] {
                network.drop(node, &format!("{table}({})", task(round.saturating_sub(9))));
            }
        }
    }
}

/// The live records of a log, with no engine involved.
struct Logged(BTreeMap<Vec<u8>, (Position, Tuple)>);

impl Facts for Logged {
    type Error = Infallible;

    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Infallible> {
        Ok(self.0.values().filter(|(_, tuple)| pattern.matches(tuple)).cloned().collect())
    }
}

fn check(program: &Program, node: &Node) {
    let mut logged = Logged(BTreeMap::new());
    for (at, event) in (0..).zip(&node.log).filter_map(|(at, it)| Some((at, it.as_ref()?))) {
        match event.present {
            true => logged.0.insert(event.tuple.key().to_vec(), (at, event.tuple.clone())),
            false => logged.0.remove(event.tuple.key()),
        };
    }
    assert_eq!(node.engine.live_keys(), logged.0.len());
    for record @ (_, tuple) in logged.0.values() {
        assert_eq!(node.engine.get(tuple.key()).as_ref(), Some(record));
        assert_eq!(
            node.engine.select(&program.pattern_of(tuple).unwrap()),
            std::slice::from_ref(record)
        );
    }
    for table in
        program.tables().iter().filter(|it| matches!(it.kind, Kind::Derived | Kind::Message))
    {
        let all = program.pattern(table.id, &[]).unwrap().outgoing();
        let Ok(mut best) = program.evaluate(node.me, &all, &mut logged);
        best.dedup_by(|a, b| a.tuple.key() == b.tuple.key());
        let held = node.engine.select(&all).into_iter().map(|(at, tuple)| {
            let Cause::Rule { rule, support, .. } = &node.event(at).unwrap().cause else {
                panic!()
            };
            (tuple, *rule, support.clone())
        });
        let best = best.into_iter().map(|it| (it.tuple, it.rule, it.support));
        assert_eq!(Vec::from_iter(held), Vec::from_iter(best), "{}", table.name);
    }
}
