use inquest_rules::{ROUTING, STANDARD};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::Network;

fn link(network: &mut Network, a: usize, b: usize, cost: u64) {
    network.put(a, &format!("link(r-{b}, {cost})"));
    network.put(b, &format!("link(r-{a}, {cost})"));
}

/// r-0 reaches r-3 through r-1 at cost 2, or through r-2 at cost 6.
pub fn diamond() -> Network {
    let mut network = Network::new(STANDARD, 4);
    for (a, b, cost) in [(0, 1, 1), (1, 3, 1), (0, 2, 5), (2, 3, 1)] {
        link(&mut network, a, b, cost);
    }
    network.put(3, "originate(10.4.0.0/16)");
    network.put(3, "originate(2001:db8::/32)");
    network.settle();
    network
}

#[test]
fn a_flip_leads_back_to_the_dropped_link() {
    let mut network = diamond();
    assert_eq!(network.get(3, "route(10.4.0.0/16)"), ["route(10.4.0.0/16, r-3, 0, [r-3])"]);
    assert_eq!(
        network.get(0, "route(2001:db8::/32)"),
        ["route(2001:db8::/32, r-1, 2, [r-0, r-1, r-3])"]
    );
    network.drop(1, "link(r-3)");
    network.settle();
    assert_eq!(
        network.get(0, "route(10.4.0.0/16)"),
        ["route(10.4.0.0/16, r-2, 6, [r-0, r-2, r-3])"]
    );
    assert_eq!(network.root_cause(0, "route(10.4.0.0/16)"), "r-1 dropped link(r-3)");
}

#[test]
fn a_withdrawal_names_the_last_change_of_its_tick() {
    let mut network = diamond();
    network.put(1, "link(r-3, 2)");
    network.drop(1, "link(r-3)");
    network.settle();
    assert_eq!(network.root_cause(0, "route(10.4.0.0/16)"), "r-1 dropped link(r-3)");
}

#[test]
fn obstacles_tell_the_reasons_apart() {
    let mut network = diamond();
    assert_eq!(network.why_not(0, "route(10.4.0.0/16, r-2)"), ["lost on cost"]);
    assert_eq!(network.why_not(1, "advert(to r-3, 10.4.0.0/16)"), ["not Peer not in Path"]);
    assert_eq!(
        network.why_not(0, "route(10.9.0.0/16)"),
        [
            "missing originate(10.9.0.0/16)",
            "missing advert(r-1, 10.9.0.0/16)",
            "missing advert(r-2, 10.9.0.0/16)"
        ]
    );
    network.put(3, "deny(r-1, 10.4.0.0/16)");
    assert_eq!(
        network.why_not(3, "advert(to r-1, 10.4.0.0/16)"),
        ["blocked by deny(r-1, 10.4.0.0/16)"]
    );
    network.put(3, "originate(10.9.0.0/16)");
    assert_eq!(
        network.why_not(3, "advert(to r-1, 10.9.0.0/16)"),
        ["owed advert(to r-1, 10.9.0.0/16, 0, [r-3])"]
    );
    network.drop(0, "link(r-1)");
    network.drop(0, "link(r-2)");
    assert!(network.why_not(0, "route(10.4.0.0/16)").contains(&"missing link(r-2)".to_owned()));
}

#[test]
fn routes_converge_to_the_shortest_paths() {
    const NODES: usize = 12;
    for seed in 0..10 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut network = Network::new(ROUTING, NODES as u16);
        let mut costs = [[None; NODES]; NODES];
        network.put(0, "originate(10.0.0.0/8)");
        for _ in 0..80 {
            let (a, b) = (rng.random_range(0..NODES), rng.random_range(0..NODES));
            let cost = rng.random_bool(0.5).then(|| rng.random_range(1..4));
            (costs[a][b], costs[b][a]) = (cost, cost);
            match cost {
                Some(cost) => link(&mut network, a, b, cost),
                None => [(a, b), (b, a)]
                    .iter()
                    .for_each(|(a, b)| network.drop(*a, &format!("link(r-{b})"))),
            }
            network.settle();

            // Bellman-Ford over (cost, hops, next hop).
            let mut best = [None; NODES];
            best[0] = Some((0, 0, 0));
            for node in (1..NODES).cycle().take(NODES * NODES) {
                let via = |peer: usize| {
                    best[peer]
                        .zip(costs[node][peer])
                        .map(|((cost, hops, _), link)| (cost + link, hops + 1, peer))
                };
                best[node] = (0..NODES).filter_map(via).min();
            }
            for (node, best) in best.into_iter().enumerate() {
                let pattern = best.map_or("route".to_owned(), |(cost, _, hop)| {
                    format!("route(_, r-{hop}, {cost})")
                });
                assert_eq!(
                    network.get(node, &pattern).len(),
                    usize::from(best.is_some()),
                    "seed {seed}"
                );
            }
        }
    }
}

#[test]
fn a_path_holds_at_most_128_nodes() {
    let mut network = Network::new(ROUTING, 130);
    (1..130).for_each(|node| link(&mut network, node - 1, node, 1));
    network.put(0, "originate(10.0.0.0/8)");
    network.settle();
    assert_eq!(network.get(127, "route(_, r-126, 127)").len(), 1);
    assert!(network.why_not(128, "route(10.0.0.0/8)").contains(&"not len(Path) < 128".to_owned()));
}
