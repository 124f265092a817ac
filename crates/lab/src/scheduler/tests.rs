//! Schedulers on real engines, joined by perfect links under a virtual clock.

use inquest_rules::{Cause, Engine, Event, Facts, STANDARD, Value};

use super::*;
use crate::cluster::node_id;
use crate::load::jobs::{EVENTS_PER_JOB, Jobs};
use crate::workflow::{Task, Workflow};

struct Fleet {
    program: Arc<Program>,
    nodes: Vec<Node>,
    now: Time,
}

struct Node {
    engine: Engine,
    scheduler: Scheduler,
    end: u64,
    dead: bool,
}

impl Node {
    fn step(
        &mut self,
        now: Time,
        act: impl FnOnce(&mut Engine, u64, &mut Vec<Event>),
    ) -> Vec<Event> {
        let mut events = Vec::new();
        act(&mut self.engine, self.end, &mut events);
        self.end += events.len() as u64;
        let followed = self.scheduler.followed();
        for event in events.iter().filter(|event| followed.contains(&event.tuple.table())) {
            self.scheduler.observe(now, &event.tuple, event.present);
        }
        events
    }

    fn apply(&mut self, now: Time, change: Change) {
        let is_choice = self.scheduler.out.tables.is_choice(change.tuple.table());
        let give = if is_choice { Engine::choose } else { Engine::input };
        let mut taken = false;
        self.step(now, |engine, at, out| {
            taken = give(engine, at, change.tuple.clone(), change.present, out).is_ok();
        });
        if !taken {
            self.scheduler.refused(now, &change);
        }
    }
}

impl Fleet {
    fn new(count: usize) -> Self {
        let program = Arc::new(Program::parse(STANDARD).unwrap());
        let node = |index| Node {
            engine: Engine::new(program.clone(), node_id(index)),
            scheduler: Scheduler::new(&program).unwrap(),
            end: 0,
            dead: false,
        };
        Self { nodes: (0..count).map(node).collect(), program, now: Time(1_000_000) }
    }

    /// Node 0 coordinates a → b → c, of which c is pinned to itself.
    fn with_chain(retry: bool) -> Self {
        let mut fleet = Self::new(4);
        let tasks = vec![
            Task::new("a".into(), vec![], None),
            Task::new("b".into(), vec![0], None),
            Task::new("c".into(), vec![1], Some(NodeId(0))),
        ];
        let (workflow, workers) = (Workflow { tasks }, [1, 2, 3].map(NodeId).into());
        let job = Job { name: "j".into(), workflow, workers, retry, passing: false };
        fleet.nodes[0].scheduler.submit(fleet.now, job).unwrap();
        fleet
    }

    fn run(&mut self, ms: u64) -> Progress {
        for _ in 0..ms / 10 {
            self.now = self.now.plus_ms(10);
            let alive: Vec<_> = (0..self.nodes.len()).filter(|&i| !self.nodes[i].dead).collect();
            alive.into_iter().for_each(|index| self.tick(index));
        }
        let none = Progress {
            done: false,
            tasks: 0,
            finished: 0,
            retries: 0,
            waiting: None,
            failed: false,
        };
        self.nodes[0].scheduler.progress("j", |node| format!("r-{}", node.0)).unwrap_or(none)
    }

    fn tick(&mut self, index: usize) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        for change in node.scheduler.poll(now) {
            node.apply(now, change);
        }
        for send in node.step(now, |engine, at, out| engine.flush(at, out)) {
            assert!(matches!(send.cause, Cause::Rule { .. }));
            let (peer, tuple) = (send.tuple.peer().index(), send.tuple.mirrored(node_id(index)));
            self.nodes[peer]
                .step(now, |engine, at, out| engine.receive(at, tuple, send.present, 0, out));
        }
    }

    fn input(&mut self, node: usize, table: &str, names: &[&str]) {
        let values: Vec<_> = names.iter().map(|&name| Value::Text(name.into())).collect();
        let tuple =
            self.program.tuple(self.program.table_named(table).unwrap().id, &values).unwrap();
        self.nodes[node].apply(self.now, Change { tuple, present: true });
    }

    fn kill(&mut self, victim: usize) {
        self.nodes[victim].dead = true;
        for node in &mut self.nodes {
            node.end += 1;
            node.step(self.now, |engine, at, out| engine.reset(at, node_id(victim), at - 1, out));
        }
    }
}

#[test]
fn tasks_take_their_staged_time() {
    let mut fleet = Fleet::with_chain(true);
    fleet.nodes[2].scheduler.stage("j".into(), vec![("b".into(), 500)]);
    let early = fleet.run(400);
    assert_eq!(early.waiting.as_deref(), Some("task b has not finished on r-2"));
    assert!(fleet.run(400).done);
}

#[test]
fn every_kind_of_loss_is_retried() {
    let losses: [fn(&mut Fleet); 4] = [
        |fleet| fleet.input(1, "evict", &["j", "a"]),
        |fleet| fleet.input(0, "evict", &["j", "c"]),
        |fleet| fleet.input(2, "disk_failed", &[]),
        |fleet| fleet.kill(2),
    ];
    for lose in losses {
        let mut fleet = Fleet::with_chain(true);
        assert!(fleet.run(300).done);
        lose(&mut fleet);
        assert!(!fleet.run(100).done);
        let after = fleet.run(20_000);
        assert_eq!((after.done, after.retries), (true, 1));
    }
}

#[test]
fn a_worker_that_never_accepts_is_passed_over() {
    let mut fleet = Fleet::with_chain(true);
    fleet.kill(1);
    assert_eq!(fleet.run(1_000).waiting.as_deref(), Some("r-1 has not accepted task a"));
    assert!(fleet.run(8_000).done);
}

#[test]
fn without_retries_a_loss_is_final() {
    let mut fleet = Fleet::with_chain(false);
    assert!(fleet.run(300).done);
    fleet.input(1, "evict", &["j", "a"]);
    let after = fleet.run(20_000);
    assert_eq!((after.done, after.failed, after.retries), (false, true, 0));
    assert_eq!(after.waiting.as_deref(), Some("task a was lost on r-1"));
}

#[test]
fn restarted_schedulers_leave_a_finished_job_alone() {
    let mut fleet = Fleet::with_chain(true);
    assert!(fleet.run(300).done);
    let mut fresh = Fleet::with_chain(true);
    for (node, restarted) in fleet.nodes.iter_mut().zip(&mut fresh.nodes) {
        std::mem::swap(&mut node.scheduler, &mut restarted.scheduler);
        let mut held = Vec::new();
        for table in node.scheduler.followed() {
            held.extend(node.engine.matching(&fleet.program.pattern(table, &[]).unwrap()).unwrap());
        }
        node.scheduler.restore(fleet.now, held.iter().map(|(_, tuple)| tuple));
    }
    let before: Vec<_> = fleet.nodes.iter().map(|node| node.end).collect();
    assert!(fleet.run(20_000).done);
    assert_eq!(fleet.nodes.iter().map(|node| node.end).collect::<Vec<_>>(), before);
}

#[test]
fn the_loads_jobs_cost_what_it_assumes_and_leave_nothing() {
    let mut fleet = Fleet::new(4);
    for job in Jobs::new(0, 4, fleet.now).step(10.0 * EVENTS_PER_JOB) {
        fleet.nodes[0].scheduler.submit(fleet.now, job).unwrap();
    }
    fleet.run(2_000);
    let events = fleet.nodes.iter().map(|node| node.end).sum::<u64>() as f64 / 10.0;
    assert!((events / EVENTS_PER_JOB - 1.0).abs() < 0.05, "a job gives {events} events");
    for node in &fleet.nodes {
        assert_eq!((node.engine.live_keys(), node.scheduler.next_deadline()), (0, None));
    }
}
