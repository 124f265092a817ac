//! The search for shortest paths, against a model that follows every message.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use inquest_roster::NodeId;
use inquest_rules::{
    Bounds, Changed, Leeway, Model, Pin, Program, ROUTING, Recall, Selections, Slice, Tuple,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fleet::{settle, state};
use crate::network::roster;

const NODES: u16 = 9;

/// Edits to the standard rules, and whether they still compute shortest paths on a shared topology.
const VARIANTS: [(&[(&str, &str)], bool); 9] = [
    (&[], true),
    (&[("min cost, min len(path)", "min len(path), min cost")], true),
    (&[("len(Path) < 128", "len(Path) < 3, Cost % 3 != 1")], true),
    (&[("Cost + LinkCost", "Cost + LinkCost + len(Path) * 2")], true),
    (
        &[
            ("export: advert(Peer, Prefix, Cost,", "export: advert(Peer, Prefix, Cost + 2 * Out,"),
            ("link(Peer, _)", "link(Peer, Out)"),
        ],
        true,
    ),
    (
        &[
            ("link(Peer, _)", "cheap(Peer)"),
            (
                "rule origin",
                "derived cheap(peer: node). rule cheap: cheap(P) :- link(P, C), C < 4. rule origin",
            ),
        ],
        false,
    ),
    (&[("len(Path) < 128", "len(Prefix) < 25")], false),
    (&[("min cost, min len(path)", "min cost"), ("Cost + LinkCost", "Cost + LinkCost + 1")], true),
    (&[("Cost + LinkCost", "2 * Cost + LinkCost")], false),
];

#[derive(Default)]
struct Kept(Mutex<HashMap<u64, Arc<Selections>>>);

impl Recall for Kept {
    fn get(&self, fingerprint: u64) -> Option<Arc<Selections>> {
        self.0.lock().unwrap().get(&fingerprint).cloned()
    }

    fn keep(&self, fingerprint: u64, selections: Selections) {
        self.0.lock().unwrap().insert(fingerprint, Arc::new(selections));
    }
}

fn slice(program: &Program) -> Slice<'_> {
    let key = program.parse_key("route(10.0.0.0/8)", &roster(1)).unwrap();
    Slice::new(&[program], &[program.pattern_of(&key).unwrap()])
}

fn edit<'p>(
    model: &mut Model<'p>,
    program: &'p Program,
    tuple: &dyn Fn(String) -> Tuple,
    nodes: u16,
    rng: &mut ChaCha8Rng,
) {
    let [node, peer, far] = [(); 3].map(|()| rng.random_range(0..nodes));
    let (node, cost) = (NodeId(node), [0, 1, 1, 2, 3, 5, 1 << 40, u64::MAX].choose(rng).unwrap());
    let (text, odds) = match rng.random_range(0..20) {
        0 => return model.set_rules(node, rng.random_bool(0.8).then_some(program)),
        1 => return model.set_session(node, NodeId(peer), rng.random_bool(0.7)),
        2 | 3 => {
            let offer = tuple(format!("advert(r-{peer}, 10.0.0.0/8, {cost}, [r-{peer}, r-{far}])"));
            let pin = Pin::Always(rng.random_bool(0.5).then(|| offer.clone()));
            return model.pin(node, &offer, rng.random_bool(0.2).then_some(pin));
        }
        4..7 => ("originate(10.0.0.0/8)".to_owned(), 0.2),
        7 => (format!("deny(r-{peer}, 10.0.0.0/8)"), 0.5),
        _ => {
            let back = tuple(format!("link(r-{}, {cost})", node.0));
            rng.random_bool(0.7).then(|| model.give(NodeId(peer), &back));
            (format!("link(r-{peer}, {cost})"), 0.7)
        }
    };
    (if rng.random_bool(odds) { Model::give } else { Model::take })(model, node, &tuple(text));
}

#[test]
fn it_ends_as_a_model_that_follows_every_message_does() {
    let (roster, mut changes) = (roster(NODES), 0);
    for (seed, (edits, is_shared)) in (0..135).zip(VARIANTS.iter().cycle()) {
        let text = edits.iter().fold(ROUTING.to_owned(), |text, (old, new)| {
            assert!(text.contains(old), "{old}");
            text.replace(old, new)
        });
        let program = &Program::parse(&text).unwrap();
        let tuple = |text: String| program.parse_tuple(&text, &roster).unwrap();
        let mut runs = [Model::new, Model::without_shortcuts]
            .map(|new| (new(slice(program), NODES.into()), ChaCha8Rng::seed_from_u64(seed)));
        if seed >= 90 {
            runs[0].0.mend_at_once();
        }
        assert_eq!(runs[0].0.shares_topology().is_some(), *is_shared, "{edits:?}");
        for _ in 0..100 {
            let [fast, plain] = runs.each_mut().map(|(model, rng)| {
                settle(model);
                let checkpoint = model.checkpoint();
                (0..rng.random_range(1..5)).for_each(|_| edit(model, program, &tuple, NODES, rng));
                let route = tuple("route(10.0.0.0/8, r-0, 0, [r-0])".into());
                let aimed = Vec::from_iter((0..rng.random_range(0..3)).map(|_| {
                    let node = NodeId(rng.random_range(0..2));
                    model.settle_as_far_as(Some(node), &mut 1_000_000).unwrap();
                    model.get(node, route.key()).cloned()
                }));
                settle(model);
                let (held, mut changed) =
                    (state(model, program, NODES), model.changes_since(checkpoint));
                changed.sort_by_key(|Changed { node, key, .. }| (*node, key.clone()));
                rng.random_bool(0.3).then(|| model.roll_back(checkpoint));
                model.commit();
                (held, changed, aimed)
            });
            assert_eq!(fast, plain, "seed {seed}");
            changes += fast.1.len();
        }
    }
    assert!(changes > 50_000, "{changes}");
}

/// Each gives the other's sender a route, which that does not pass on.
#[test]
fn two_pins_that_go_on_holding_settle() {
    let (program, roster) = (&Program::parse(ROUTING).unwrap(), roster(NODES));
    let tuple = |text: &str| program.parse_tuple(text, &roster).unwrap();
    let mut model = Model::new(slice(program), NODES.into());
    for (node, peer) in
        [(0, 1), (1, 2), (2, 3), (3, 0)].into_iter().flat_map(|(a, b)| [(a, b), (b, a)])
    {
        model.give(NodeId(node), &tuple(&format!("link(r-{peer}, 1)")));
    }
    for (node, sender) in [(0, 1), (2, 3)] {
        let offer = tuple(&format!("advert(r-{sender}, 10.0.0.0/8, 1, [r-{sender}, r-8])"));
        model.give(NodeId(sender), &tuple(&format!("deny(r-{node}, 10.0.0.0/8)")));
        model.pin(
            NodeId(node),
            &offer,
            Some(Pin::While { sent: None, believed: Some(offer.clone()) }),
        );
    }
    model.settle(&mut 10_000).unwrap();
    let route = tuple("route(10.0.0.0/8, r-2, 3, [r-1, r-2, r-3, r-8])");
    assert_eq!(model.get(NodeId(1), route.key()), Some(&route));
}

#[test]
fn what_it_recalls_alters_no_result_and_no_count_of_work() {
    let (program, roster) = (&Program::parse(ROUTING).unwrap(), roster(60));
    let tuple = |text: String| program.parse_tuple(&text, &roster).unwrap();
    let (kept, origin) = (Arc::new(Kept::default()), tuple("originate(10.0.0.0/8)".into()));
    let run = |recalls: bool| {
        let (mut model, rng) = (tree(program, &tuple, 60), &mut ChaCha8Rng::seed_from_u64(1));
        recalls.then(|| model.recall_from(kept.clone()));
        let checkpoint = model.checkpoint();
        Vec::from_iter((0..300).map(|trial| {
            model.roll_back(checkpoint);
            model.give(NodeId(trial % 40), &origin);
            edit(&mut model, program, &tuple, 4, rng);
            (settle(&mut model), state(&model, program, 60))
        }))
    };
    let alone = run(false);
    assert!(alone == run(true) && alone == run(true));
    assert!(kept.0.lock().unwrap().len() > 30);
}

/// A settled binary tree with no origin.
fn tree<'p>(program: &'p Program, tuple: &dyn Fn(String) -> Tuple, nodes: u16) -> Model<'p> {
    let mut model = Model::new(slice(program), nodes.into());
    for (node, peer) in (1..nodes).flat_map(|node| [(node, node / 2), (node / 2, node)]) {
        model.give(NodeId(node), &tuple(format!("link(r-{peer}, 1)")));
    }
    settle(&mut model);
    model
}

#[test]
fn a_trial_costs_what_sets_it_apart_from_a_recent_one() {
    let (program, roster) = (&Program::parse(ROUTING).unwrap(), roster(1_000));
    let tuple = |text: String| program.parse_tuple(&text, &roster).unwrap();
    let offer = tuple("advert(r-998, 10.0.0.0/8, 99, [r-998])".into());
    let watched = Pin::While { sent: None, believed: Some(offer.clone()) };
    // Beside a watched link each trial sets out from the start, and the first two keep no offers.
    for (pin, first_cheap) in [(None, 1), (Some(watched), 3)] {
        let mut model = tree(program, &tuple, 1_000);
        model.pin(NodeId(499), &offer, pin);
        settle(&mut model);
        let checkpoint = model.checkpoint();
        for (trial, leaf) in (500..540).enumerate() {
            let before = model.offers_worked_out();
            model.roll_back(checkpoint);
            model.give(NodeId(0), &tuple("originate(10.0.0.0/8)".into()));
            model.give(NodeId(leaf), &tuple(format!("link(r-{}, 5)", leaf / 2)));
            settle(&mut model);
            let offers = model.offers_worked_out() - before;
            assert!(if trial == 0 { offers > 900 } else { trial < first_cheap || offers < 20 });
        }
    }
}

/// Pins that hold only for a while can leave several settled states, so no other model can say which is right.
#[test]
fn earlier_trials_alter_no_result_and_no_count_of_work() {
    const NODES: u16 = 14;
    let (program, roster) = (&Program::parse(ROUTING).unwrap(), roster(NODES));
    let tuple = |text: String| program.parse_tuple(&text, &roster).unwrap();
    for seed in 0..40 {
        let start = || {
            let (mut model, rng) =
                (tree(program, &tuple, NODES), &mut ChaCha8Rng::seed_from_u64(seed));
            (0..30).for_each(|_| edit(&mut model, program, &tuple, NODES, rng));
            for node in (0..seed % 4).map(|_| rng.random_range(1..NODES)) {
                let offer = tuple(format!("advert(r-{node}, 10.0.0.0/8, 1, [r-{node}])"));
                let pin = Pin::While { sent: None, believed: Some(offer.clone()) };
                model.pin(NodeId(node / 2), &offer, Some(pin));
            }
            settle(&mut model);
            model
        };
        let run = |model: &mut _, trial: u64| {
            // Each shares its first edits with others.
            for (seed, edits) in [(trial % 3, 3), (100 + trial, 1)] {
                let rng = &mut ChaCha8Rng::seed_from_u64(seed);
                (0..edits).for_each(|_| edit(model, program, &tuple, NODES, rng));
            }
            let (work, route) = (settle(model), tuple("route(10.0.0.0/8, r-0, 0, [r-0])".into()));
            let ways = Vec::from_iter((0..NODES).map(|it| model.belief_under(NodeId(it), &route)));
            (work, ways, state(model, program, NODES))
        };
        let mut model = start();
        let checkpoint = model.checkpoint();
        for trial in 0..60 {
            model.roll_back(checkpoint);
            assert_eq!(run(&mut model, trial), run(&mut start(), trial), "{seed}, {trial}");
        }
    }
}

#[test]
fn no_edits_that_the_bounds_rule_out_alter_a_value_even_together() {
    let (program, roster) = (&Program::parse(ROUTING).unwrap(), roster(NODES));
    let tuple = |text: String| program.parse_tuple(&text, &roster).unwrap();
    let (route, asked) = (tuple("route(10.0.0.0/8, r-0, 0, [r-0])".into()), NodeId(0));
    let (mut model, mut counts) = (Model::new(slice(program), NODES.into()), [0; 3]);
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..5_000 {
        edit(&mut model, program, &tuple, NODES, rng);
        settle(&mut model);
        let sites = (0..4).map(|_| [(); 2].map(|()| NodeId(rng.random_range(0..NODES))));
        let sites = Vec::from_iter(std::collections::BTreeSet::from_iter(sites));
        let edits = Vec::from_iter(sites.into_iter().map(|ends @ [_, peer]| {
            let link = tuple(format!("link(r-{}, {})", peer.0, rng.random_range(0..NODES)));
            (ends, link, rng.random_range(0..4))
        }));
        let apply = |model: &mut Model, (ends, link, how): &([NodeId; 2], Tuple, u8)| match how {
            0 => model.take(ends[0], link),
            1 => model.set_session(ends[0], ends[1], true),
            _ => model.give(ends[0], link),
        };
        let (mut leeway, mut probe) = (Leeway::default(), model.clone());
        for it @ (ends @ [node, peer], ..) in &edits {
            let belief = tuple(format!("advert(r-{}, 10.0.0.0/8, 0, [r-0])", peer.0));
            let pinned = match model.pin_of(*node, &belief) {
                Some(Pin::Always(it)) => Vec::from_iter(it),
                _ => Vec::new(),
            };
            leeway.allow_link(&mut probe, *ends, &pinned);
            apply(&mut probe, it);
            leeway.allow_link(&mut probe, *ends, &pinned);
        }
        let mut steered = model.clone();
        steered.settle_links(&mut { u64::MAX }).unwrap();
        let Some(bounds) = Bounds::of(&mut steered, leeway, asked) else { continue };
        bounds.steer(&mut steered);
        steered.settle_as_far_as(Some(asked), &mut { u64::MAX }).unwrap();
        let value = model.get(asked, route.key());
        assert_eq!(steered.get(asked, route.key()), value);
        let value_after = |is_made: &dyn Fn([NodeId; 2]) -> bool| {
            let mut other = model.clone();
            let made = edits.iter().filter(|it| is_made(it.0));
            let count = made.map(|it| apply(&mut other, it)).count();
            settle(&mut other);
            (other.get(asked, route.key()).cloned(), count)
        };
        let rank = model.slice().rank(value);
        let off_the_way = value_after(&|[node, peer]| bounds.at(node, Some(peer)) > rank);
        let far = value_after(&|[node, peer]| !bounds.may_alter(&steered, node, Some(peer)));
        assert_eq!([off_the_way.0.as_ref(), far.0.as_ref()], [value; 2]);
        counts[0] += usize::from(off_the_way.1 > 1);
        counts[1] += usize::from(value_after(&|_| true).0.as_ref() != value);
        counts[2] += usize::from(far.1 > 1);
    }
    assert!(counts[0] > 2_000 && counts[1] > 50 && counts[2] > 2_000, "{counts:?}");
}
