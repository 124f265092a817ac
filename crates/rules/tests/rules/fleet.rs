//! The model of a whole fleet, against real engines.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Instant;

use inquest_roster::NodeId;
use inquest_rules::{
    Kind, Model, Pattern, Pin, Program, ROUTING, STANDARD, Slice, Tuple, Unsettled, Value,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::{DOMAIN, Model as RandomRules};
use crate::network::{Network, roster};

const PLENTY: u64 = 1 << 30;

pub fn settle(model: &mut Model) -> u64 {
    let mut left = PLENTY;
    model.settle(&mut left).unwrap();
    PLENTY - left
}

fn all_keys(program: &Program) -> Vec<Pattern> {
    let received = program.tables().iter().map(|table| program.pattern(table.id, &[]).unwrap());
    received.flat_map(|keys| [keys.outgoing(), keys]).collect()
}

pub fn state(model: &Model, program: &Program, nodes: u16) -> Vec<Vec<Tuple>> {
    let keys = all_keys(program);
    let at = |node| keys.iter().flat_map(|it| model.select(NodeId(node), it)).cloned().collect();
    (0..nodes).map(at).collect()
}

/// Holds the model against the engines, in all keys of its slice.
fn assert_same(model: &Model, network: &Network, context: &str) {
    for (node, keys) in network
        .nodes
        .iter()
        .flat_map(|node| all_keys(&network.program).into_iter().map(move |keys| (node, keys)))
    {
        let real = node.engine.select(&keys).into_iter().map(|(_, tuple)| tuple);
        let real = Vec::from_iter(real.filter(|it| model.slice().contains(it.key())));
        let modelled = Vec::from_iter(model.select(node.me, &keys).cloned());
        assert_eq!(modelled, real, "{:?} {context}", node.me);
    }
}

fn write(model: &mut Model, network: &mut Network, node: usize, text: &str, is_present: bool) {
    network.write(node, text, is_present).unwrap();
    let (program, roster, node) = (&network.program, &network.roster, NodeId(node as u16));
    match is_present {
        true => model.give(node, &program.parse_tuple(text, roster).unwrap()),
        false => model.take(node, &program.parse_key(text, roster).unwrap()),
    }
}

/// Random rules may never settle, or settle in several ways. So an engine is given each node's
/// inputs and beliefs, and must work out the rest as the model did.
#[test]
fn every_node_holds_what_an_engine_would_under_random_rules() {
    const NODES: u16 = DOMAIN as u16;
    let (mut settled, mut sends) = (0, 0);
    for seed in 0..400 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let rules = RandomRules::random(rng);
        // A relay gives random rules, whose peers all come from messages, something to start from.
        let relay = "input feed(to: node, value: int).\n".to_owned()
            + &[4, 5]
                .map(|id| {
                    let values = ", V".repeat(rules.tables[id].columns - 1);
                    format!("rule relay{id}: t{id}(P{values}) :- feed(P, V), V == V.\n")
                })
                .concat();
        let texts = [rules.text(), rules.with_new_rules(rng).text()].map(|it| it + &relay);
        let programs = texts.each_ref().map(|it| std::sync::Arc::new(Program::parse(it).unwrap()));
        let program = &*programs[0];
        let random_tuple = |table: &inquest_rules::Table, rng: &mut ChaCha8Rng| {
            let values = table.columns.iter().map(|column| match column.ty {
                inquest_rules::Type::Node => Value::Node(NodeId(rng.random_range(0..NODES))),
                _ => Value::Int(rules.unit * rng.random_range(0..DOMAIN)),
            });
            program.tuple(table.id, &Vec::from_iter(values)).unwrap()
        };
        let asked = match seed % 2 {
            0 => all_keys(program),
            _ => vec![program.pattern_of(&random_tuple(&program.tables()[8], rng)).unwrap()],
        };
        let mut model = Model::new(Slice::new(&[&programs[0], &programs[1]], &asked), 3);
        let given = program.tables().iter().filter(|it| it.kind == Kind::Input);
        let given = Vec::from_iter(given);
        let mut inputs = vec![BTreeMap::new(); 3];
        settle(&mut model);
        for _ in 0..40 {
            let (before, checkpoint) = (state(&model, program, NODES), model.checkpoint());
            let mut edited = inputs.clone();
            for _ in 0..rng.random_range(1..4) {
                let node = NodeId(rng.random_range(0..NODES));
                let tuple = random_tuple(given.choose(rng).unwrap(), rng);
                match rng.random_range(0..10) {
                    0 => model.set_rules(node, Some(programs.choose(rng).unwrap())),
                    1..4 => {
                        model.take(node, &tuple);
                        edited[node.index()].remove(&tuple.key_only());
                    }
                    _ => {
                        model.give(node, &tuple);
                        edited[node.index()].insert(tuple.key_only(), tuple);
                    }
                }
            }
            if model.settle(&mut 200_000).is_err() || rng.random_bool(0.2) {
                model.roll_back(checkpoint);
                assert_eq!(state(&model, program, NODES), before, "seed {seed}");
                continue;
            }
            (inputs, settled) = (edited, settled + 1);
            let mut network = Network::new(&texts[0], NODES);
            for (node, inputs) in network.nodes.iter_mut().zip(&inputs) {
                let me = node.me;
                let is_first = std::ptr::eq(model.rules(me).unwrap(), program);
                *node = crate::network::Node::new(&programs[usize::from(!is_first)], me);
                for tuple in inputs.values() {
                    node.step(|engine, at, out| {
                        engine.input(at, tuple.clone(), true, out).unwrap()
                    });
                }
                for sender in (0..NODES).map(NodeId) {
                    for keys in model.slice().messages() {
                        for sent in model.select(sender, &keys.outgoing().with_peer(me)) {
                            let tuple = sent.mirrored(sender);
                            node.step(|engine, at, out| engine.receive(at, tuple, true, 0, out));
                            sends += 1;
                        }
                    }
                }
                node.marker();
                node.step(inquest_rules::Engine::flush);
            }
            assert_same(&model, &network, &format!("seed {seed}\n{}", texts[0]));
        }
    }
    assert!(settled > 8_000 && sends > 8_000, "{settled} {sends}");
}

#[test]
fn routes_follow_random_edits_as_real_routers_do() {
    for seed in 0..60 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut network = Network::new(ROUTING, 7);
        let (program, asked) = (network.program.clone(), network.pattern("route(10.0.0.0/8)"));
        let mut model = Model::new(Slice::new(&[&program], &[asked]), 7);
        for _ in 0..150 {
            let (node, peer) = (rng.random_range(0..7), rng.random_range(0..7));
            let prefix = ["10.0.0.0/8", "10.0.0.0/8", "11.0.0.0/8"].choose(rng).unwrap();
            let (text, is_present) = match rng.random_range(0..10) {
                0 => (format!("originate({prefix})"), rng.random_bool(0.3)),
                1 => (format!("deny(r-{peer}, {prefix})"), rng.random_bool(0.5)),
                2 | 3 => (format!("link(r-{peer})"), false),
                _ => (format!("link(r-{peer}, {})", rng.random_range(0..5)), true),
            };
            write(&mut model, &mut network, node, &text, is_present);
            if rng.random_bool(0.6) {
                network.settle();
                settle(&mut model);
                assert_same(&model, &network, &format!("seed {seed}"));
            }
        }
    }
}

struct Routers {
    program: Program,
    /// Both ways.
    links: BTreeMap<(u16, u16), u64>,
    nodes: u16,
}

impl Routers {
    fn scale_free(nodes: u16) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(7);
        let (mut links, mut ends, mut degrees) = (BTreeMap::new(), vec![0], vec![0; nodes.into()]);
        for new in (1..nodes).flat_map(|new| [new; 4]) {
            let mut draws = std::iter::repeat_with(|| *ends.choose(rng).unwrap());
            let old = draws.find(|&old| old != new && degrees[usize::from(old)] < 64).unwrap();
            let cost = rng.random_range(1..=20);
            links.extend([((new, old), cost), ((old, new), cost)]);
            [new, old].into_iter().for_each(|end| degrees[usize::from(end)] += 1);
            ends.extend([new, old]);
        }
        Self { program: Program::parse(ROUTING).unwrap(), links, nodes }
    }

    fn line(nodes: u16) -> Self {
        let links = (1..nodes).flat_map(|node| [((node - 1, node), 1), ((node, node - 1), 1)]);
        Self { program: Program::parse(ROUTING).unwrap(), links: links.collect(), nodes }
    }

    fn tuple(&self, text: &str) -> Tuple {
        let roster = roster(self.nodes.min(8));
        let whole = self.program.parse_tuple(text, &roster);
        whole.or_else(|_| self.program.parse_key(text, &roster)).unwrap()
    }

    fn link_tuples(&self) -> Vec<(NodeId, Tuple)> {
        let table = self.program.table_named("link").unwrap().id;
        let link = |(&(node, peer), &cost): (&(u16, u16), &u64)| {
            let values = [Value::Node(NodeId(peer)), Value::Int(cost)];
            (NodeId(node), self.program.tuple(table, &values).unwrap())
        };
        self.links.iter().map(link).collect()
    }

    /// With node 0 as the origin.
    fn model(&self, links: &[(NodeId, Tuple)]) -> Model<'_> {
        let asked = self.program.pattern_of(&self.tuple("route(10.0.0.0/8)")).unwrap();
        let mut model = Model::new(Slice::new(&[&self.program], &[asked]), self.nodes.into());
        links.iter().for_each(|(node, link)| model.give(*node, link));
        model.give(NodeId(0), &self.tuple("originate(10.0.0.0/8)"));
        model
    }

    fn costs(&self, model: &Model) -> Vec<Option<u64>> {
        let key = self.tuple("route(10.0.0.0/8)");
        let cost = |node| match self.program.values(model.get(NodeId(node), key.key())?)[2] {
            Some(Value::Int(cost)) => Some(cost),
            _ => None,
        };
        (0..self.nodes).map(cost).collect()
    }

    fn shortest_from(&self, origin: u16) -> Vec<Option<u64>> {
        let mut costs = vec![None; self.nodes.into()];
        let mut queue = BinaryHeap::from([Reverse((0, origin))]);
        while let Some(Reverse((cost, node))) = queue.pop() {
            if costs[usize::from(node)].is_none() {
                costs[usize::from(node)] = Some(cost);
                let links = self.links.range((node, 0)..(node + 1, 0));
                queue.extend(links.map(|(link, step)| Reverse((cost + step, link.1))));
            }
        }
        costs
    }
}

#[test]
fn the_work_goes_by_the_links_that_a_change_touches_and_nobody_hunts() {
    let routers = Routers::scale_free(2400);
    let (links, origin) = (routers.link_tuples(), routers.tuple("originate(10.0.0.0/8)"));
    let (mut model, most) = (routers.model(&links), 40 * links.len() as u64);
    assert!(settle(&mut model) < most);
    assert_eq!(routers.costs(&model), routers.shortest_from(0));

    let checkpoint = model.checkpoint();
    model.take(NodeId(0), &origin);
    assert!(settle(&mut model) < most);
    assert_eq!(routers.costs(&model), vec![None; 2400]);
    model.roll_back(checkpoint);

    model.take(NodeId(0), &origin);
    model.give(NodeId(2399), &origin);
    assert!(settle(&mut model) < 2 * most);
    assert_eq!(routers.costs(&model), routers.shortest_from(2399));
    model.roll_back(checkpoint);

    let mut work = 0;
    for (node, link) in links.iter().step_by(19) {
        model.take(*node, link);
        work += settle(&mut model);
        model.roll_back(checkpoint);
    }
    assert!(work < 2 * most, "a thousand cuts took {work}");
    assert_eq!(routers.costs(&model), routers.shortest_from(0));
}

#[test]
fn pins_resets_and_stopped_nodes_decide_what_is_believed() {
    let routers = Routers::line(4);
    let mut model = routers.model(&routers.link_tuples());
    settle(&mut model);
    let (checkpoint, [r1, r2]) = (model.checkpoint(), [1, 2].map(NodeId));
    let offer = |cost| Some(routers.tuple(&format!("advert(r-1, 10.0.0.0/8, {cost}, [r-1, r-0])")));
    let key = offer(1).unwrap();
    let last_cost = |model: &mut Model| {
        settle(model);
        routers.costs(model)[3]
    };
    model.pin(r2, &key, Some(Pin::While { sent: offer(1), believed: offer(50) }));
    assert_eq!(last_cost(&mut model), Some(52));
    model.give(r1, &routers.tuple("link(r-0, 5)"));
    assert_eq!(last_cost(&mut model), Some(7));
    model.pin(r2, &key, Some(Pin::Always(offer(20))));
    model.set_rules(r1, None);
    assert_eq!(last_cost(&mut model), Some(22));
    model.set_session(r2, r1, false);
    assert_eq!(last_cost(&mut model), None);
    model.set_session(r2, r1, true);
    assert_eq!(last_cost(&mut model), Some(22));
    model.pin(r2, &key, None);
    assert_eq!(last_cost(&mut model), None);
    let changed = model.changes_since(checkpoint);
    assert!(changed.iter().any(|it| it.node == r2 && it.before == offer(1) && it.after.is_none()));

    model.roll_back(checkpoint);
    assert_eq!((last_cost(&mut model), model.changes_since(checkpoint)), (Some(3), Vec::new()));
    let route = routers.program.pattern_of(&routers.tuple("route(10.0.0.0/8)")).unwrap();
    let support = &model.candidates(r2, &route, &mut 100).unwrap()[0].support;
    assert_eq!(*support, [key, routers.tuple("link(r-1, 1)")]);
}

/// Each stale offer reaches the sender of the other, and so ends that.
#[test]
fn pins_that_end_each_other_are_released() {
    let routers = Routers::line(4);
    let mut model = routers.model(&routers.link_tuples());
    model.take(NodeId(0), &routers.tuple("originate(10.0.0.0/8)"));
    for (node, sender) in [(0, 3), (2, 1)] {
        model.give(NodeId(node), &routers.tuple(&format!("link(r-{sender}, 1)")));
        model.give(NodeId(sender), &routers.tuple(&format!("link(r-{node}, 1)")));
        let stale = routers.tuple(&format!("advert(r-{sender}, 10.0.0.0/8, 1, [r-{sender}])"));
        model.pin(
            NodeId(node),
            &stale,
            Some(Pin::While { sent: None, believed: Some(stale.clone()) }),
        );
    }
    assert!(settle(&mut model) < 2_000);
}

#[test]
fn a_resumed_model_leaves_the_saved_state_as_it_was() {
    let routers = Routers::line(3);
    let mut model = routers.model(&routers.link_tuples());
    settle(&mut model);
    let saved = model.save();
    let resume =
        || Model::resume(Slice::new(&[&routers.program], &model.slice().messages()), &saved);
    let mut resumed = resume();
    resumed.limit_sends(NodeId(1), Default::default());
    settle(&mut resumed);
    assert_eq!(routers.costs(&resumed), [Some(0), Some(1), None]);
    assert_eq!([routers.costs(&model), routers.costs(&resume())], [[0, 1, 2].map(Some); 2]);
}

#[test]
fn rules_that_never_settle_run_out_of_work() {
    let mut network = Network::new(
        "input peer(peer: node). message on(peer: node).
         rule invert: on(Peer) :- peer(Peer), not on(_).",
        3,
    );
    let program = network.program.clone();
    let mut model = Model::new(Slice::new(&[&program], &all_keys(&program)), 3);
    for node in 0..3 {
        write(&mut model, &mut network, node, &format!("peer(r-{})", (node + 1) % 3), true);
    }
    assert_eq!(model.settle(&mut 10_000), Err(Unsettled));
}

#[test]
fn made_up_tuples_and_nodes_are_harmless() {
    let (routers, rng) = (Routers::line(4), &mut ChaCha8Rng::seed_from_u64(1));
    let mut model = routers.model(&routers.link_tuples());
    let mut taken = 0;
    for _ in 0..50_000 {
        let mut bytes = |most| -> Vec<u8> {
            (0..rng.random_range(0..most)).map(|_| rng.random_range(0..11)).collect()
        };
        let (tuple, node) = (Tuple::new(&bytes(6), &bytes(3)), NodeId(rng.random_range(0..6)));
        model.give(node, &tuple);
        model.pin(node, &tuple, Some(Pin::Always(Some(tuple.clone()))));
        model.set_session(node, tuple.peer(), true);
        settle(&mut model);
        taken += usize::from(model.get(node, tuple.key()) == Some(&tuple));
        model.take(node, &tuple);
    }
    assert!(taken > 10, "{taken}");
}

#[test]
#[ignore = "prints timings"]
fn measure_one_prefix_on_2400_nodes() {
    let routers = Routers::scale_free(2400);
    let (links, origin) = (routers.link_tuples(), routers.tuple("originate(10.0.0.0/8)"));
    let mut times: BTreeMap<&str, Vec<_>> = BTreeMap::new();
    for _ in 0..101 {
        let mut start = Instant::now();
        let mut lap = |name| {
            times.entry(name).or_default().push(start.elapsed());
            start = Instant::now();
        };
        routers.shortest_from(0);
        lap("0 Dijkstra");
        let mut model = routers.model(&links);
        lap("1 load");
        settle(&mut model);
        lap("2 settle");
        let checkpoint = model.checkpoint();
        for (node, link) in links.iter().step_by(19) {
            model.take(*node, link);
            settle(&mut model);
            model.roll_back(checkpoint);
        }
        lap("3 a thousand cuts");
        let mut mending = model.clone();
        mending.mend_at_once();
        for (name, model) in
            [("3a a hundred cuts, searched", &mut model), ("3b mended", &mut mending)]
        {
            for (node, link) in links.iter().step_by(190) {
                model.take(*node, link);
                model.settle_as_far_as(Some(NodeId(2399)), &mut { PLENTY }).unwrap();
                settle(&mut model.clone());
                model.roll_back(checkpoint);
            }
            lap(name);
        }
        model.take(NodeId(0), &origin);
        settle(&mut model);
        lap("4 withdraw");
        model.roll_back(checkpoint);
        lap("5 roll that back");
        for (node, _) in links.iter().step_by(19) {
            model.take(NodeId(0), &origin);
            model.give(*node, &origin);
            model.settle_as_far_as(Some(NodeId(2399)), &mut { PLENTY }).unwrap();
            model.roll_back(checkpoint);
        }
        lap("5a a thousand other origins, at one node");
        model.take(NodeId(0), &origin);
        model.give(NodeId(2399), &origin);
        settle(&mut model);
        lap("5b another origin, at all nodes");
        let slice = Slice::new(&[&routers.program], &model.slice().messages());
        drop(Model::resume(slice, &model.save()));
        lap("6 save and resume");
        drop(model);
        lap("7 free");
    }
    for (name, mut times) in times {
        times.sort();
        println!("{name}: least {:.2?}, median {:.2?}", times[0], times[50]);
    }
}

/// The key of a send is computed, so its candidates take a pass over every message.
#[test]
fn the_rows_that_are_read_for_candidates_count_as_work() {
    let mut network = Network::new(
        "input start(peer: node). message ping(peer: node, n: int).
         rule first: ping(Peer, 0) :- start(Peer).
         rule next: ping(Peer, N + 1) :- ping(Peer, N), N < 2000.",
        2,
    );
    let program = network.program.clone();
    let mut model = Model::new(Slice::new(&[&program], &all_keys(&program)), 2);
    write(&mut model, &mut network, 0, "start(r-1)", true);
    settle(&mut model);
    let last = model.select(NodeId(1), &model.slice().messages()[0]).last().unwrap();
    let send = program.pattern_of_key(last.mirrored(NodeId(1)).key()).unwrap();
    let mut left = 10_000;
    assert_eq!(model.candidates(NodeId(0), &send, &mut left).unwrap().len(), 1);
    assert!(left <= 9_000, "{left}");
    assert_eq!(model.candidates(NodeId(0), &send, &mut 500), Err(Unsettled));
}

/// Each output is read by a key that does not begin with it, and is one of many that an `every` needs.
#[test]
fn one_input_of_a_wide_task_goes_at_a_cost_that_does_not_grow_with_the_others() {
    let [narrow, wide] = [100, 400].map(|width| {
        let mut network = Network::new(STANDARD, 1);
        let program = network.program.clone();
        let mut model = Model::new(Slice::new(&[&program], &all_keys(&program)), 1);
        let task = |name: &str| [format!("task(j, {name})"), format!("place(j, {name}, r-0, 1)")];
        let maps = (0..width).flat_map(|it| {
            let own = [format!("needs(j, sum, t{it})"), format!("finish(j, t{it}, 1)")];
            task(&format!("t{it}")).into_iter().chain(own)
        });
        for text in task("sum").into_iter().chain(maps) {
            write(&mut model, &mut network, 0, &text, true);
        }
        settle(&mut model);
        let [lost, _] = [false, true].map(|is_present| {
            write(&mut model, &mut network, 0, "finish(j, t50, 1)", is_present);
            let work = settle(&mut model);
            assert_same(&model, &network, "after one output");
            work
        });
        lost
    });
    assert_eq!(narrow, wide);
}
