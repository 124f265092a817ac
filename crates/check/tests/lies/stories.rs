//! Seeded stories of overlapping changes, and what would have come of any part of them.

mod custom;
mod spreading;

use std::collections::BTreeMap;
use std::fmt;

use inquest_roster::Time;
use inquest_rules::{Engine, STANDARD};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::stage::{PREFIX, ROUTE, Stage, id};

const ELECTION: &str = include_str!("../../../../programs/election.rules");
const NEGATION: &str = "
    input peer(peer: node). input stock(item: text -> price: int). input need(item: text).
    input ban(item: text). input pardon(item: text).
    message offer(peer: node, item: text -> price: int).
    derived barred(item: text). derived cheap(item: text). derived lacking(item: text).
    rule bar: barred(Item) :- ban(Item), not pardon(Item).
    rule sell: offer(Peer, Item, Price) :- stock(Item, Price), peer(Peer), not barred(Item).
    rule buy: cheap(Item) :- peer(Peer), offer(Peer, Item, Price), Price < 5.
    rule miss: lacking(Item) :- need(Item), not cheap(Item).";

/// An input that can change: its node, and the tuples that it can have.
struct Knob(usize, Vec<String>);

pub type Disturbance = fn(&mut Stage, &mut ChaCha8Rng);

pub struct World {
    pub program: String,
    nodes: usize,
    fixed: Vec<(usize, String)>,
    /// Each with the chance that it is given to begin with.
    knobs: Vec<(Knob, f64)>,
    /// The derived keys that are worth asking about.
    pub subjects: Vec<(usize, &'static str)>,
}

#[derive(Clone, Debug)]
pub struct Change {
    pub node: usize,
    /// For a removal, the tuple that went.
    pub tuple: String,
    pub present: bool,
    /// The id of its vertex.
    pub id: String,
    /// Changes of one round race one another. Between rounds, the fleet settles.
    pub round: usize,
    /// It gave its input the value that it had before the story.
    pub is_undoing: bool,
    knob: usize,
}

pub struct Story {
    pub world: World,
    pub stage: Stage,
    pub start: Time,
    pub changes: Vec<Change>,
    /// What each knob was to begin with.
    first: BTreeMap<usize, String>,
}

impl World {
    pub fn routing(random: &mut ChaCha8Rng, nodes: usize) -> Self {
        let subjects = (0..nodes).map(|node| (node, ROUTE)).collect();
        let mut world =
            Self { program: STANDARD.into(), nodes, fixed: vec![], knobs: vec![], subjects };
        let mut links: Vec<_> =
            (1..nodes).map(|node| (random.random_range(0..node), node)).collect();
        links.extend((0..3).map(|_| (random.random_range(0..3), random.random_range(3..nodes))));
        links.sort_unstable();
        links.dedup();
        for (node, peer) in links.into_iter().flat_map(|(a, b)| [(a, b), (b, a)]) {
            let costs = [1, 2, 5, 9].map(|cost| format!("link(r-{peer}, {cost})"));
            // In a large fleet, only changes near the origins overlap.
            if node.max(peer) < 8 {
                world.knobs.push((Knob(node, costs.into()), 1.0));
                world.knob(node, format!("deny(r-{peer}, {PREFIX})"), 0.1);
            } else {
                world.fixed.push((node, costs[0].clone()));
            }
        }
        world.knob(0, format!("originate({PREFIX})"), 0.9);
        world.knob(2, format!("originate({PREFIX})"), 0.5);
        world
    }

    pub fn election() -> Self {
        let subjects = vec![(0, "leader(db)"), (1, "leader(db)"), (2, "favourite(db)")];
        let mut world =
            Self { program: ELECTION.into(), nodes: 7, fixed: vec![], knobs: vec![], subjects };
        for candidate in 0..2 {
            let bids = [1, 4, 7].map(|bid| format!("stand(db, {})", bid + candidate));
            world.knobs.push((Knob(candidate, bids.into()), 0.9));
            for voter in 2..7 {
                world.knob(candidate, format!("voter(r-{voter})"), 0.8);
                world.knob(voter, format!("veto(db, r-{candidate})"), 0.3);
                world.fixed.push((voter, format!("candidate(r-{candidate})")));
            }
        }
        world
    }

    pub fn negation() -> Self {
        let (fixed, subjects) =
            (vec![(0, "need(nut)".into())], vec![(0, "lacking(nut)"), (0, "cheap(nut)")]);
        let mut world = Self { program: NEGATION.into(), nodes: 4, fixed, knobs: vec![], subjects };
        for seller in 1..3 {
            let prices = [3, 8, 9].map(|price| format!("stock(nut, {price})"));
            world.knobs.push((Knob(seller, prices.into()), 0.8));
            world.knob(seller, "ban(nut)".into(), 0.5);
            world.knob(seller, "pardon(nut)".into(), 0.5);
            world.knob(0, format!("peer(r-{seller})"), 0.9);
            world.fixed.push((seller, "peer(r-0)".into()));
        }
        world
    }

    fn knob(&mut self, node: usize, tuple: String, chance: f64) {
        self.knobs.push((Knob(node, vec![tuple]), chance));
    }
}

impl Story {
    /// A settled fleet, then a few changes less than a burst's quiet time apart, and then calm.
    pub fn play(seed: u64, world: impl Fn(&mut ChaCha8Rng) -> World) -> Self {
        Self::disturbed(seed, world, |_, _| {})
    }

    /// The same, with something else that happens after the first change.
    pub fn disturbed(
        seed: u64,
        world: impl Fn(&mut ChaCha8Rng) -> World,
        disturb: Disturbance,
    ) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let world = world(random);
        let (mut stage, mut now) = (Stage::of(world.nodes, &world.program, &[]), BTreeMap::new());
        world.fixed.iter().for_each(|(node, tuple)| _ = stage.put(*node, tuple));
        for (knob, (Knob(node, tuples), chance)) in world.knobs.iter().enumerate() {
            if random.random_bool(*chance) {
                stage.put(*node, now.entry(knob).or_insert(tuples.choose(random).unwrap().clone()));
            }
        }
        stage.wait(7);
        let (start, first, mut changes, mut round) = (stage.now, now.clone(), Vec::new(), 0);
        // Few knobs, so that some are turned back. The last ones are those that move the most.
        let mut knobs: Vec<_> = (0..5).map(|_| random.random_range(0..world.knobs.len())).collect();
        knobs.push(world.knobs.len() - random.random_range(1..=2));
        for _ in 0..random.random_range(2..=5) {
            let knob = *knobs.choose(random).unwrap();
            let (Knob(node, tuples), old) = (&world.knobs[knob].0, now.remove(&knob));
            let new = tuples.choose(random).filter(|&new| Some(new) != old.as_ref());
            let tuple = new.or(old.as_ref()).unwrap().clone();
            let write = if new.is_some() { Stage::put } else { Stage::retract };
            let id = format!("r-{node}@{}", write(&mut stage, *node, &tuple));
            now.extend(new.map(|new| (knob, new.clone())));
            let (present, is_undoing) = (new.is_some(), new == first.get(&knob));
            changes.push(Change { node: *node, tuple, present, id, round, is_undoing, knob });
            if changes.len() == 1 {
                disturb(&mut stage, random);
            }
            match random.random_range(0..4) {
                0 => {}
                1 => tick(&mut stage, random),
                pause => {
                    (0..8).for_each(|_| tick(&mut stage, random));
                    stage.wait(pause - 2);
                    stage.settle();
                    stage.close(300);
                    round += 1;
                }
            }
        }
        (0..8).for_each(|_| tick(&mut stage, random));
        stage.wait(2);
        Self { world, stage, start, changes, first }
    }

    /// What each subject would have settled at, had only the changes with these indexes been made.
    pub fn outcome(&self, is_made: impl Fn(usize) -> bool) -> Vec<Option<String>> {
        let mut knobs = self.first.clone();
        for (_, change) in self.changes.iter().enumerate().filter(|(index, _)| is_made(*index)) {
            knobs.remove(&change.knob);
            knobs.extend(change.present.then(|| (change.knob, change.tuple.clone())));
        }
        let given = knobs.into_iter().map(|(knob, tuple)| (self.world.knobs[knob].0.0, tuple));
        let engines = self.settled(self.world.fixed.iter().cloned().chain(given));
        let cluster = &self.stage.cluster;
        let value = |&(node, key): &(usize, &str)| {
            let held = engines[node].select(&self.stage.pattern(key));
            held.first().map(|(_, tuple)| cluster.latest_program().show(tuple, cluster.roster()))
        };
        self.world.subjects.iter().map(value).collect()
    }

    /// Engines with these inputs and no logs, once they have nothing left to send.
    pub fn settled(&self, inputs: impl IntoIterator<Item = (usize, String)>) -> Vec<Engine> {
        let program = self.stage.cluster.latest_program();
        let mut engines: Vec<_> =
            (0..self.world.nodes).map(|node| Engine::new(program.clone(), id(node))).collect();
        let (mut positions, out) = ((1..).map(|step| step << 16), &mut Vec::new());
        let mut next = || positions.next().unwrap();
        for (node, tuple) in inputs {
            engines[node].input(next(), self.stage.tuple(&tuple), true, out).unwrap();
        }
        while let Some(node) = engines.iter().position(Engine::has_pending) {
            let mut sends = Vec::new();
            engines[node].flush(next(), &mut sends);
            for send in sends {
                let (peer, tuple) = (send.tuple.peer().index(), send.tuple.mirrored(id(node)));
                engines[peer].receive(next(), tuple, send.present, 0, out);
            }
        }
        engines
    }
}

impl fmt::Display for Story {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for Change { id, present, tuple, round, .. } in &self.changes {
            write!(f, "{id} {}{tuple} (round {round}), ", if *present { '+' } else { '-' })?;
        }
        write!(f, "from")?;
        self.first
            .iter()
            .try_for_each(|(&knob, it)| write!(f, " {}:{it}", self.world.knobs[knob].0.0))
    }
}

/// Some of the nodes end a tick, in any order.
fn tick(stage: &mut Stage, random: &mut ChaCha8Rng) {
    let mut nodes: Vec<_> = (0..stage.nodes.len()).collect();
    nodes.shuffle(random);
    stage.now = stage.now.plus_ms(20);
    for node in nodes {
        let peers = stage.nodes[node].engine.pending_peers();
        if stage.has_sends_due(node) && random.random_bool(0.7) {
            stage.flush(node);
            peers.into_iter().for_each(|peer| stage.deliver(node, peer.index()));
        }
    }
}
