//! Whether the two ends of each link have noted the same value for it.

use foldhash::{HashMap, HashSet};
use inquest_roster::NodeId;
use inquest_rules::Program;
use itertools::Itertools;

use super::{FleetNotes, Note, Noted};

/// Links that so many liars can account for are checked in a fleet of any size.
const MIN_LIARS: usize = 32;
const NODES_PER_LIAR: usize = 20;

/// Of the nodes whose notes are known.
#[derive(Debug)]
pub struct Pairs {
    /// Whether some two end with other values in their inputs that name each other.
    pub is_lopsided: bool,
    /// Of the links that both have noted: any hubs that have many, and both ends of the rest, if liars can account for all.
    pub disputed: Vec<NodeId>,
}

impl Pairs {
    pub fn of(fleet: &FleetNotes, names: &Program) -> Self {
        let mut links = HashMap::<_, [Option<&Note>; 2]>::default();
        links.reserve(fleet.earlier.len() / 2);
        for Noted { node, what, .. } in fleet.earlier.iter().chain(&fleet.changes) {
            let Note::Input { tuple, .. } = what else { continue };
            for peer in names.nodes_named(tuple) {
                let ends = links.entry((tuple.table(), [peer.min(*node), peer.max(*node)]));
                ends.or_default()[usize::from(peer < *node)] = Some(what);
            }
        }
        links.retain(|(_, ends), &mut [one, other]| {
            one.and_then(value) != other.and_then(value)
                && fleet.unknown.iter().all(|it| !ends.contains(&it.0))
        });
        let noted = links.iter().filter(|(_, notes)| notes.iter().all(Option::is_some));
        let nodes = fleet.earlier.iter().next_back().map_or(0, |it| it.node.index() + 1);
        let liars = nodes.div_ceil(NODES_PER_LIAR).max(MIN_LIARS);
        let disputed = suspects(noted.map(|(&(_, ends), _)| ends).sorted().collect(), liars);
        Self { is_lopsided: !links.is_empty(), disputed }
    }
}

/// Each liar accounts for one of a set of links with no common end. With more, the fleet's links just have
/// another value at each end. A hub that differs from more peers than can lie is checked without them.
fn suspects(links: Vec<[NodeId; 2]>, liars: usize) -> Vec<NodeId> {
    let mut apart = HashSet::default();
    for ends in &links {
        if ends.iter().all(|end| !apart.contains(end)) {
            apart.extend(*ends);
        }
    }
    if apart.len() > 2 * liars {
        return Vec::new();
    }
    let counts = links.iter().flatten().copied().counts();
    let is_hub = |node: &NodeId| counts[node] > liars;
    let rest = links.into_iter().filter(|ends| !ends.iter().any(is_hub)).flatten();
    counts.keys().copied().filter(is_hub).sorted().chain(rest.sorted().dedup()).collect()
}

fn value(note: &Note) -> Option<&[u8]> {
    if let Note::Input { tuple, present: true, .. } = note { Some(tuple.value()) } else { None }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hub_that_differs_from_all_its_peers_hides_no_other_dispute() {
        let spokes = (10..100).map(|peer| [NodeId(0), NodeId(peer)]);
        let links = spokes.chain([[NodeId(3), NodeId(4)]]).collect();
        assert_eq!(suspects(links, MIN_LIARS), [0, 3, 4].map(NodeId));
    }

    #[test]
    fn nobody_is_suspected_if_every_link_has_two_costs() {
        assert_eq!(
            suspects((0..500).map(|it| [NodeId(it), NodeId(it + 1)]).collect(), MIN_LIARS),
            []
        );
    }

    #[test]
    fn all_the_liars_of_a_fleet_cannot_switch_the_check_off() {
        let links = (0..120).map(|it| [NodeId(2 * it), NodeId(2 * it + 1)]).collect();
        assert_eq!(suspects(links, 120), (0..240).map(NodeId).collect_vec());
    }
}
