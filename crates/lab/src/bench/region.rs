//! Connected parts of a topology, sized so that the answers about them stay within 500 vertices.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rand::Rng;

pub type Neighbours = [Vec<(usize, u32)>];

/// The links that a withdrawal is chased over. Its answers grow by about eight vertices a link,
/// whatever the size of the fleet.
const CHASED_LINKS: RangeInclusive<usize> = 6..=56;
/// The size of the answer about a region that is cut off.
const CUT_OFF_VERTICES: RangeInclusive<usize> = 15..=500;

/// Where a prefix is kept, so that its withdrawal is chased only there.
pub fn to_chase(neighbours: &Neighbours, first: usize, rng: &mut impl Rng) -> Vec<usize> {
    let most = rng.random_range(CHASED_LINKS);
    grow(neighbours, first, rng, |region| {
        let ends = region.iter().flat_map(|&node| &neighbours[node]);
        ends.filter(|(peer, _)| region.contains(peer)).count() <= 2 * most
    })
}

/// Where a prefix is kept out of. A why-not there has two absences for each node, and at most two
/// absences and a filter for each of its links.
pub fn to_cut_off(neighbours: &Neighbours, first: usize, rng: &mut impl Rng) -> Vec<usize> {
    let most = rng.random_range(CUT_OFF_VERTICES);
    grow(neighbours, first, rng, |region| {
        let vertices: usize = region.iter().map(|&node| 2 + 3 * neighbours[node].len()).sum();
        vertices <= most && 2 * region.len() <= neighbours.len()
    })
}

/// The links that leave `region`, each as its inner end and its outer end.
pub fn border(neighbours: &Neighbours, region: &[usize]) -> Vec<(usize, usize)> {
    let links = |node: usize| neighbours[node].iter().map(move |&(peer, _)| (node, peer));
    region.iter().copied().flat_map(links).filter(|(_, peer)| !region.contains(peer)).collect()
}

/// Takes in the node with the most links to the region, for as long as the region `fits`. In a
/// large fleet any other order would give a tree, in which nothing is chased.
fn grow(
    neighbours: &Neighbours,
    first: usize,
    rng: &mut impl Rng,
    fits: impl Fn(&[usize]) -> bool,
) -> Vec<usize> {
    let mut region = vec![first];
    loop {
        let mut links = BTreeMap::<_, usize>::new();
        for (_, peer) in border(neighbours, &region) {
            *links.entry(peer).or_default() += 1;
        }
        let ranked = links.into_iter().map(|(peer, links)| (links, rng.random::<u32>(), peer));
        let Some((.., next)) = ranked.max() else { return region };
        region.push(next);
        if !fits(&region) {
            region.pop();
            return region;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topology::Topology;

    #[test]
    fn regions_have_cycles_and_stay_small_in_a_fleet_of_any_size() {
        for nodes in [64, 2_400] {
            let neighbours = Topology::scale_free(nodes, 1).neighbours();
            let mut rng = crate::seeded(1, "regions", nodes);
            let links_and_nodes = |first| {
                let region = to_chase(&neighbours, first, &mut rng);
                let ends: usize = region.iter().map(|&node| neighbours[node].len()).sum();
                ((ends - border(&neighbours, &region).len()) / 2, region.len())
            };
            let sizes: Vec<_> = (0..64).map(links_and_nodes).collect();
            assert!(sizes.iter().all(|(links, _)| links <= CHASED_LINKS.end()), "{sizes:?}");
            assert!(sizes.iter().any(|&(links, nodes)| links >= 2 * nodes), "{sizes:?}");
        }
    }
}
