//! The engine, the top-down functions and a naive interpreter agree on random programs.
//!
//! `INQUEST_RULE_SEEDS` sets how many programs to try.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use inquest_roster::{NodeId, Position};
use inquest_rules::{
    Cause, Derivation, Engine, Event, Obstacle, Pattern, Program, TableId, Tuple, Value,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::{DOMAIN, Model, State};
use crate::network::{Network, Node};

const ME: NodeId = NodeId(0);

#[test]
fn random_programs_mean_the_same_to_all() {
    let seeds = std::env::var("INQUEST_RULE_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    let mut derived = 0;
    for seed in 0..seeds {
        let mut trial = Trial::new(seed);
        (0..150).for_each(|_| trial.act());
        derived += trial
            .node
            .log
            .iter()
            .flatten()
            .filter(|it| matches!(it.cause, Cause::Rule { .. }))
            .count();
    }
    println!("{derived} derived events in {seeds} programs");
    assert!(derived as u64 > 30 * seeds, "the programs do too little to test anything");
}

/// Large groups take other paths, both in the engine and top-down.
#[test]
fn a_large_every_holds_exactly_when_nothing_is_missing() {
    let rules =
        "input job(j: int). input task(j: int, t: int). input part(j: int, t: int -> v: int).
        derived done(j: int). rule r: done(J) :- job(J), every task(J, T) has part(J, T, 1).";
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut network = Network::new(rules, 1);
    network.put(0, "job(0)");
    network.put(0, "job(1)");
    let mut missing = BTreeSet::new();
    let mut completions = 0;
    for round in 0..20_000 {
        let (job, task) = match missing.first() {
            Some(&first) if rng.random_bool(0.65) => first,
            _ => (rng.random_range(0..2), rng.random_range(0..80)),
        };
        let (has_task, part) = (rng.random_bool(0.9), [0, 1, 1, 1, 2][rng.random_range(0..5)]);
        network.write(0, &format!("task({job}, {task})"), has_task).unwrap();
        network.write(0, &format!("part({job}, {task}, {part})"), part != 0).unwrap();
        missing.remove(&(job, task));
        missing.extend((has_task && part != 1).then_some((job, task)));

        let left = missing.iter().filter(|(other, _)| *other == job).count();
        assert_eq!(
            network.get(0, &format!("done({job})")).len(),
            usize::from(left == 0),
            "round {round}"
        );
        assert_eq!(network.why_not(0, &format!("done({job})")).len(), left);
        completions += usize::from(left == 0);
    }
    assert!((1_000..19_000).contains(&completions));
}

struct Trial {
    seed: u64,
    rng: ChaCha8Rng,
    model: Model,
    program: Arc<Program>,
    node: Node,
    /// Rebuilt from the live records now and then, and given the same calls.
    rebuilt: Engine,
    /// Takes each event as it is logged, so it has the state that a checker sees.
    replica: Engine,
    last_flush: Position,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let model = Model::random(&mut rng);
        let program = compile(&model);
        let [rebuilt, replica] = [(); 2].map(|()| Engine::new(program.clone(), ME));
        Self {
            seed,
            rng,
            model,
            node: Node::new(&program, ME),
            program,
            rebuilt,
            replica,
            last_flush: 0,
        }
    }

    fn act(&mut self) {
        let (peer, here) =
            (NodeId(self.rng.random_range(1..DOMAIN as u16)), self.node.log.len() as Position);
        match self.rng.random_range(0..100) {
            0 => {
                self.model = self.model.with_new_rules(&mut self.rng);
                self.program = compile(&self.model);
                self.replica.restore_program(self.program.clone());
                let (program, upgrade) = (self.program.clone(), self.node.marker());
                self.step(here, |engine, at, out| {
                    engine.upgrade(at, program.clone(), upgrade, out)
                });
            }
            1..4 => {
                let reset = self.node.marker();
                self.step(here, |engine, at, out| engine.reset(at, peer, reset, out));
                assert!(!self.node.engine.has_beliefs(peer));
            }
            4..7 => {
                let open = self.node.marker();
                self.step(here, |engine, _, _| engine.reopen(peer, open));
                self.flush();
                let sends = self.sent().into_iter().filter(|(_, tuple)| tuple.peer() == peer);
                assert!(sends.into_iter().all(|(at, _)| at > open), "seed {}", self.seed);
            }
            7..25 => self.flush(),
            25..32 => self.try_and_take_back(here),
            _ => self.write(here),
        }
        (6..self.model.tables.len()).for_each(|table| self.check_table(table));
    }

    /// Only one of the two engines makes the attempt, so later steps show any trace of it.
    fn try_and_take_back(&mut self, here: Position) {
        self.rebuilt.begin(inquest_rules::Budget::of(self.rng.random_range(0..4_000)));
        let mut out = Vec::new();
        for _ in 0..4 {
            let (table, present) = (self.rng.random_range(0..6), self.rng.random_bool(0.65));
            let (tuple, at) = (self.random_tuple(table).1, here + out.len() as Position);
            let tuple = if present { tuple } else { tuple.key_only() };
            match self.model.tables[table].kind {
                "input" => drop(self.rebuilt.input(at, tuple, present, &mut out)),
                "choice" => drop(self.rebuilt.choose(at, tuple, present, &mut out)),
                _ => self.rebuilt.receive(at, tuple, present, 0, &mut out),
            }
        }
        self.rebuilt.roll_back();
    }

    fn write(&mut self, here: Position) {
        let (table, present) = (self.rng.random_range(0..6), self.rng.random_bool(0.65));
        let (row, tuple) = self.random_tuple(table);
        let tuple = if present { tuple } else { tuple.key_only() };
        let is_allowed = !present
            || self.model.candidates(table, &self.state()).contains(&row)
            || self.node.engine.get(tuple.key()).is_some_and(|(_, held)| held == tuple);
        let (kind, seed) = (self.model.tables[table].kind, self.seed);
        self.step(here, |engine, at, out| match kind {
            "input" => engine.input(at, tuple.clone(), present, out).unwrap(),
            "choice" => assert_eq!(
                engine.choose(at, tuple.clone(), present, out).is_ok(),
                is_allowed,
                "seed {seed}"
            ),
            _ => engine.receive(at, tuple.clone(), present, 0, out),
        });
    }

    fn flush(&mut self) {
        let (peers, flush) = (self.node.engine.pending_peers(), self.node.marker());
        let sends = self.step(self.last_flush, Engine::flush);
        self.last_flush = flush;
        assert!(sends.is_sorted_by_key(|send| (send.tuple.peer(), send.tuple.key())));
        assert!(sends.iter().all(|send| peers.contains(&send.tuple.peer())));
        (4..6).for_each(|table| self.check_table(table));

        if self.rng.random_bool(0.3) {
            let records =
                (0..).zip(&self.node.log).filter_map(|(at, event)| Some((at, event.as_ref()?)));
            let last: BTreeMap<_, _> =
                records.map(|record| (record.1.tuple.key(), record)).collect();
            self.rebuilt = Engine::new(self.program.clone(), ME);
            for (at, event) in last.into_values().filter(|(_, event)| event.present) {
                self.rebuilt.restore(at, event);
            }
        }
    }

    /// Runs a step whose triggers must lie at or after `start`, and checks each of its events.
    fn step(
        &mut self,
        start: Position,
        run: impl Fn(&mut Engine, Position, &mut Vec<Event>),
    ) -> Vec<Event> {
        let (first, mut again) = (self.node.log.len() as Position, Vec::new());
        run(&mut self.rebuilt, first, &mut again);
        let events = self.node.step(run);
        assert_eq!(events, again, "seed {}", self.seed);
        assert_eq!(BTreeSet::from_iter(events.iter().map(|it| it.tuple.key())).len(), events.len());

        for (at, event) in (first..).zip(&events) {
            if let Cause::Rule { trigger, support, replaces, .. } = &event.cause {
                let key = self.program.pattern_of_key(event.tuple.key()).unwrap();
                let Ok(candidates) = self.program.evaluate(ME, &key, &mut self.replica);
                assert_eq!(candidates.first().cloned(), derivation(event), "seed {}", self.seed);
                assert_eq!(*replaces, self.replica.get(event.tuple.key()).map(|(at, _)| at));
                assert!((start..at).contains(trigger), "seed {}", self.seed);
                for cause in support.iter().chain([trigger]).filter_map(|&at| self.node.event(at)) {
                    assert!(
                        self.program.affected(ME, cause).iter().any(|it| it.matches(&event.tuple))
                    );
                }
            }
            self.replica.restore(at, event);
        }
        events
    }

    /// The table holds what the interpreter and `evaluate` give, and what it lacks has an obstacle.
    fn check_table(&mut self, table: usize) {
        let all = self.all(table).outgoing();
        let held = self.node.engine.select(&all);
        let context = || format!("seed {}, table t{table}\n{}", self.seed, self.model.text());
        assert_eq!(self.rows(&all), self.model.winners(table, &self.state()), "{}", context());

        let Ok(mut best) = self.program.evaluate(ME, &all, &mut self.replica);
        assert_eq!(best.len(), self.model.candidates(table, &self.state()).len(), "{}", context());
        best.dedup_by(|a, b| a.tuple.key() == b.tuple.key());
        let logged = held.iter().filter_map(|&(at, _)| derivation(self.node.event(at)?));
        assert_eq!(best, Vec::from_iter(logged), "{}", context());

        let (_, tuple) = self.random_tuple(table);
        let pattern = self.program.pattern_of(&tuple).unwrap().outgoing();
        let Ok(obstacles) = self.program.obstacles(ME, &pattern, &mut self.replica);
        assert!(!obstacles.iter().any(|it| matches!(it, Obstacle::Owed(_))), "seed {}", self.seed);
        if held.is_empty() {
            let Ok(obstacles) = self.program.obstacles(ME, &all, &mut self.replica);
            assert!(!obstacles.is_empty(), "seed {}", self.seed);
        }
    }

    fn random_tuple(&mut self, table: usize) -> (Vec<u64>, Tuple) {
        let unit = |column| if self.model.is_node(table, column) { 1 } else { self.model.unit };
        let units = (0..self.model.tables[table].columns).map(unit);
        let row = Vec::from_iter(units.map(|unit| unit * self.rng.random_range(0..DOMAIN)));
        let value = |(column, &number)| match self.model.is_node(table, column) {
            true => Value::Node(NodeId(number as u16)),
            false => Value::Int(number),
        };
        let values: Vec<_> = row.iter().enumerate().map(value).collect();
        (row, self.program.tuple(TableId(table as u8 + 1), &values).unwrap())
    }

    fn all(&self, table: usize) -> Pattern {
        self.program.pattern(TableId(table as u8 + 1), &[]).unwrap()
    }

    fn sent(&self) -> Vec<(Position, Tuple)> {
        (4..6).flat_map(|table| self.node.engine.select(&self.all(table).outgoing())).collect()
    }

    fn state(&self) -> State {
        (0..self.model.tables.len()).map(|table| self.rows(&self.all(table))).collect()
    }

    fn rows(&self, pattern: &Pattern) -> Vec<Vec<u64>> {
        let number = |value| match value {
            Some(Value::Int(number)) => number,
            Some(Value::Node(node)) => node.0.into(),
            other => panic!("{other:?} in a model's table"),
        };
        let row =
            |(_, tuple): &(_, Tuple)| self.program.values(tuple).into_iter().map(number).collect();
        let mut rows: Vec<_> = self.node.engine.select(pattern).iter().map(row).collect();
        rows.sort();
        rows
    }
}

fn compile(model: &Model) -> Arc<Program> {
    let text = model.text();
    Arc::new(
        Program::parse(&text).unwrap_or_else(|error| panic!("{}", error.render("model", &text))),
    )
}

fn derivation(event: &Event) -> Option<Derivation> {
    let Cause::Rule { rule, support, .. } = event.cause.clone() else { return None };
    event.present.then(|| Derivation { tuple: event.tuple.clone(), rule, support })
}
