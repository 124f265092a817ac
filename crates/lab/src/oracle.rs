//! What routing must converge to, by Dijkstra's algorithm. It shares no code with the engine.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::topology::{Link, Topology};

/// The most nodes on a path, as `programs/routing.rules` caps it.
const MAX_PATH: usize = 128;

/// The routing inputs of every node, which are numbered as in the topology. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Oracle {
    names: Arc<[String]>,
    /// The cost that each node has given for each of its links.
    links: Arc<Vec<BTreeMap<usize, u32>>>,
    origins: BTreeMap<IpNet, BTreeSet<usize>>,
    /// The prefix, the node that filters it, and the peer that it is kept from.
    denied: BTreeSet<(IpNet, usize, usize)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub next_hop: usize,
    pub cost: u64,
    /// From the node that holds the route to the origin.
    pub path: Vec<usize>,
}

impl Oracle {
    /// With every link up, and no prefixes.
    pub fn new(topology: &Topology) -> Self {
        let names: Arc<[_]> = topology.names.clone().into();
        let links = Arc::new(vec![BTreeMap::new(); names.len()]);
        let mut oracle = Self { names, links, origins: BTreeMap::new(), denied: BTreeSet::new() };
        for &Link { a, b, cost } in &topology.links {
            oracle.link(a, b, Some(cost));
            oracle.link(b, a, Some(cost));
        }
        oracle
    }

    /// Gives or drops one end of a link.
    pub fn link(&mut self, node: usize, peer: usize, cost: Option<u32>) {
        let links = &mut Arc::make_mut(&mut self.links)[node];
        links.remove(&peer);
        links.extend(cost.map(|cost| (peer, cost)));
    }

    pub fn originate(&mut self, node: usize, prefix: IpNet, present: bool) {
        let origins = self.origins.entry(prefix).or_default();
        origins.remove(&node);
        origins.extend(present.then_some(node));
    }

    pub(crate) fn deny(&mut self, node: usize, peer: usize, prefix: IpNet) {
        self.denied.insert((prefix, node, peer));
    }

    pub(crate) fn allow(&mut self, node: usize, peer: usize, prefix: IpNet) {
        self.denied.remove(&(prefix, node, peer));
    }

    /// Drops every link of a node that is down.
    pub(crate) fn isolate(&mut self, node: usize) {
        Arc::make_mut(&mut self.links)[node].clear();
    }

    /// Every prefix that has ever been originated.
    pub fn prefixes(&self) -> impl Iterator<Item = IpNet> + '_ {
        self.origins.keys().copied()
    }

    /// Each node's route: lowest cost, then shortest path, then lowest next hop.
    pub fn routes(&self, prefix: IpNet) -> Vec<Option<Route>> {
        let mut routes: Vec<Option<Route>> = vec![None; self.names.len()];
        let origins = self.origins.get(&prefix).into_iter().flatten();
        let mut offers: BinaryHeap<_> = origins.map(|&node| Reverse((0, 1, node, node))).collect();
        while let Some(Reverse((cost, length, next_hop, node))) = offers.pop() {
            if routes[node].is_some() {
                continue;
            }
            let onward = routes[next_hop].iter().flat_map(|route| route.path.iter().copied());
            let path = std::iter::once(node).chain(onward).collect();
            routes[node] = Some(Route { next_hop, cost, path });
            for &peer in self.links[node].keys() {
                if let Some(&step) = self.links[peer].get(&node)
                    && length < MAX_PATH
                    && !self.denied.contains(&(prefix, node, peer))
                {
                    offers.push(Reverse((cost + u64::from(step), length + 1, node, peer)));
                }
            }
        }
        routes
    }

    /// The tuple as `inquest get` prints it.
    pub fn show(&self, prefix: IpNet, route: &Route) -> String {
        let path: Vec<_> = route.path.iter().map(|&node| self.names[node].as_str()).collect();
        let next_hop = &self.names[route.next_hop];
        format!("route({prefix}, {next_hop}, {}, [{}])", route.cost, path.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cost_then_length_then_next_hop_decide() {
        let square = "r-0 r-1 1\nr-0 r-2 1\nr-1 r-3 1\nr-2 r-3 1\nr-0 r-3 2";
        let mut oracle = Oracle::new(&Topology::parse(square).unwrap());
        let prefix = "10.4.0.0/16".parse().unwrap();
        let at_far_end = |oracle: &Oracle| Some(oracle.routes(prefix).remove(3)?.path);
        oracle.originate(0, prefix, true);
        assert_eq!(at_far_end(&oracle), Some(vec![3, 0]));
        oracle.link(3, 0, Some(3));
        assert_eq!(at_far_end(&oracle), Some(vec![3, 1, 0]));
        oracle.deny(1, 3, prefix);
        assert_eq!(at_far_end(&oracle), Some(vec![3, 2, 0]));
        oracle.link(0, 2, None);
        assert_eq!(at_far_end(&oracle), Some(vec![3, 0]));
        oracle.originate(0, prefix, false);
        assert_eq!(at_far_end(&oracle), None);
    }
}
