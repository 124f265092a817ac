//! The standard topology: scale-free, by preferential attachment.

use rand::Rng;
use rand::seq::SliceRandom;

use super::{Link, Topology};

/// Each node brings this many links, so the mean degree tends to twice it.
const LINKS_PER_NODE: usize = 4;
const MAX_DEGREE: usize = 64;
const MAX_COST: u32 = 20;

impl Topology {
    /// A connected graph of mean degree 8 and at most 64, with costs from 1 to 20.
    pub fn scale_free(nodes: usize, seed: u64) -> Self {
        let mut rng = crate::seeded(seed, "topology", 0);
        let mut links: Vec<Link> = Vec::new();
        let mut degrees = vec![0; nodes];
        for b in 1..nodes {
            let mut peers: Vec<_> = if b <= LINKS_PER_NODE { (0..b).collect() } else { Vec::new() };
            while peers.len() < LINKS_PER_NODE.min(b) {
                // A random end of a random link is a node drawn in proportion to its degree.
                let link = links[rng.random_range(0..links.len())];
                let a = if rng.random() { link.a } else { link.b };
                if degrees[a] < MAX_DEGREE && !peers.contains(&a) {
                    peers.push(a);
                }
            }
            for a in peers {
                degrees[a] += 1;
                degrees[b] += 1;
                links.push(Link { a, b, cost: rng.random_range(1..=MAX_COST) });
            }
        }
        Self { names: (0..nodes).map(|number| format!("r-{number}")).collect(), links }
    }

    /// The same graph, with its nodes in random order. [`Topology::scale_free`] has its hubs first,
    /// where they would all witness one another.
    pub fn renumbered(mut self, seed: u64) -> Self {
        let mut numbers: Vec<_> = (0..self.names.len()).collect();
        numbers.shuffle(&mut crate::seeded(seed, "numbers", 0));
        for link in &mut self.links {
            let ends = [numbers[link.a], numbers[link.b]];
            (link.a, link.b) = (ends[0].min(ends[1]), ends[0].max(ends[1]));
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fleet_has_the_standard_shape() {
        let topology = Topology::scale_free(2_400, 7);
        let degrees: Vec<_> = topology.neighbours().iter().map(Vec::len).collect();
        assert_eq!(degrees.iter().max(), Some(&MAX_DEGREE));
        assert!((7.9..=8.0).contains(&(degrees.iter().sum::<usize>() as f64 / 2_400.0)));
        assert_eq!(topology, Topology::scale_free(2_400, 7));
        assert_ne!(topology, Topology::scale_free(2_400, 8));
    }

    #[test]
    fn renumbering_keeps_the_degrees_and_scatters_the_hubs() {
        let degrees = |of: Topology| of.neighbours().iter().map(Vec::len).collect::<Vec<_>>();
        let busiest_four = |all: &[usize]| all.windows(4).map(|it| it.iter().sum::<usize>()).max();
        let topology = Topology::scale_free(2_400, 7);
        let (mut before, mut after) = (degrees(topology.clone()), degrees(topology.renumbered(7)));
        assert_eq!(busiest_four(&before), Some(4 * MAX_DEGREE));
        assert!(busiest_four(&after) < Some(3 * MAX_DEGREE));
        before.sort_unstable();
        after.sort_unstable();
        assert_eq!(before, after);
    }

    #[test]
    fn tiny_clusters_are_complete_graphs() {
        for nodes in 1..=5 {
            assert_eq!(Topology::scale_free(nodes, 0).links.len(), nodes * (nodes - 1) / 2);
        }
    }
}
