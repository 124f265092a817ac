//! Engines joined by lossless queues, with the log that each would have written.

use std::sync::Arc;

use inquest_roster::{Member, NodeId, Position, PublicKey, Roster, Standing, Timing};
use inquest_rules::{Cause, Engine, Event, Kind, Obstacle, Pattern, Program, Refused, Tuple};

pub fn roster(nodes: u16) -> Roster {
    let member = |index| Member {
        name: format!("r-{index}"),
        key: PublicKey([0; 32]),
        address: String::new(),
        standing: Standing::Active,
    };
    let (nodes, timing) = ((0..nodes).map(member).collect(), Timing::default());
    Roster { version: 0, nodes, operators: Vec::new(), program: String::new(), timing }
}

pub struct Node {
    pub me: NodeId,
    pub engine: Engine,
    /// `None` is a record that is not an event.
    pub log: Vec<Option<Event>>,
}

impl Node {
    pub fn new(program: &Arc<Program>, me: NodeId) -> Self {
        Self { me, engine: Engine::new(program.clone(), me), log: Vec::new() }
    }

    /// Logs a record that is not an event.
    pub fn marker(&mut self) -> Position {
        self.log.push(None);
        self.log.len() as Position - 1
    }

    pub fn event(&self, position: Position) -> Option<&Event> {
        self.log.get(position as usize)?.as_ref()
    }

    /// Runs one step and logs its events, each of which must follow.
    pub fn step(&mut self, run: impl FnOnce(&mut Engine, Position, &mut Vec<Event>)) -> Vec<Event> {
        let mut events = Vec::new();
        run(&mut self.engine, self.log.len() as Position, &mut events);
        for event in &events {
            let verdict = self.engine.program().follows(self.me, event, |at| self.event(at));
            assert_eq!(verdict, Ok(()), "{event:?}");
            self.log.push(Some(event.clone()));
        }
        events
    }
}

pub struct Network {
    pub program: Arc<Program>,
    pub roster: Roster,
    pub nodes: Vec<Node>,
}

impl Network {
    pub fn new(rules: &str, nodes: u16) -> Self {
        let program = Arc::new(Program::parse(rules).unwrap_or_else(|error| panic!("{error}")));
        let node = |index| Node::new(&program, NodeId(index));
        Self { nodes: (0..nodes).map(node).collect(), roster: roster(nodes), program }
    }

    /// Gives an input or makes a choice.
    pub fn put(&mut self, node: usize, tuple: &str) {
        self.write(node, tuple, true).unwrap();
    }

    pub fn drop(&mut self, node: usize, key: &str) {
        self.write(node, key, false).unwrap();
    }

    pub fn write(&mut self, node: usize, text: &str, present: bool) -> Result<(), Refused> {
        let parse = if present { Program::parse_tuple } else { Program::parse_key };
        let tuple = parse(&self.program, text, &self.roster).unwrap();
        let is_choice = self.program.table(tuple.table()).unwrap().kind == Kind::Choice;
        let write = if is_choice { Engine::choose } else { Engine::input };
        let mut result = Ok(());
        self.nodes[node].step(|engine, at, out| result = write(engine, at, tuple, present, out));
        result
    }

    /// Flushes and delivers until nothing is pending.
    pub fn settle(&mut self) {
        while self.nodes.iter().any(|node| node.engine.has_pending()) {
            for sender in 0..self.nodes.len() {
                let first = self.nodes[sender].marker() + 1;
                for (sent_at, send) in (first..).zip(self.nodes[sender].step(Engine::flush)) {
                    let tuple = send.tuple.mirrored(NodeId(sender as u16));
                    self.nodes[send.tuple.peer().index()].step(|engine, at, out| {
                        engine.receive(at, tuple, send.present, sent_at, out)
                    });
                }
            }
        }
    }

    pub fn pattern(&self, text: &str) -> Pattern {
        self.program.parse_pattern(text, &self.roster).unwrap()
    }

    pub fn get(&self, node: usize, pattern: &str) -> Vec<String> {
        let rows = self.nodes[node].engine.select(&self.pattern(pattern));
        rows.iter().map(|(_, tuple)| self.program.show(tuple, &self.roster)).collect()
    }

    pub fn why_not(&mut self, node: usize, pattern: &str) -> Vec<String> {
        let pattern = self.pattern(pattern);
        let Node { me, engine, .. } = &mut self.nodes[node];
        let Ok(obstacles) = self.program.obstacles(*me, &pattern, engine);
        let show = |tuple: &Tuple| self.program.show(tuple, &self.roster);
        let describe = |obstacle: &Obstacle| match obstacle {
            Obstacle::Missing(it) | Obstacle::Unmet(it) | Obstacle::TooFew(it) => {
                format!("missing {}", self.program.show_pattern(it, &self.roster))
            }
            Obstacle::Blocked { by, .. } => {
                format!("blocked by {}", show(&self.nodes[node].event(*by).unwrap().tuple))
            }
            Obstacle::Condition { text, .. } | Obstacle::TooWide { text, .. } => {
                format!("not {text}")
            }
            Obstacle::Outranked { candidate, winner } => {
                format!("lost on {}", self.program.decided_by(winner, candidate))
            }
            Obstacle::Owed(it) => format!("owed {}", show(&it.tuple)),
        };
        obstacles.iter().map(describe).collect()
    }

    /// The last record of a key.
    pub fn last(&self, node: usize, key: &str) -> &Event {
        let key = self.program.parse_key(key, &self.roster).unwrap();
        self.nodes[node].log.iter().flatten().rfind(|event| event.tuple.key() == key.key()).unwrap()
    }

    /// Follows triggers from the last change of a key, across nodes, to where they end.
    pub fn root_cause(&self, mut node: usize, key: &str) -> String {
        let mut event = self.last(node, key);
        loop {
            let (at, verb) = match event.cause {
                Cause::Rule { trigger, .. } => (trigger, ""),
                Cause::Receive { sent_at } => {
                    node = event.tuple.peer().index();
                    (sent_at, "")
                }
                Cause::Reset { .. } => (0, "reset"),
                Cause::Input | Cause::Choice { .. } => {
                    (0, if event.present { "put" } else { "dropped" })
                }
            };
            if !verb.is_empty() {
                return format!(
                    "r-{node} {verb} {}",
                    self.program.show(&event.tuple, &self.roster)
                );
            }
            event = self.nodes[node].event(at).unwrap();
        }
    }
}
