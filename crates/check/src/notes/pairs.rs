//! Whether the two ends of each link have noted the same value for it.

use foldhash::HashMap;
use inquest_roster::NodeId;
use inquest_rules::Program;
use itertools::Itertools;

use super::{FleetNotes, Note, Noted};

/// If more nodes differ from a peer, the fleet's links just have another value at each end.
const MAX_DISPUTED: usize = 32;
const MAX_HUBS: usize = 16;

/// Of the nodes whose notes are known.
#[derive(Debug)]
pub(crate) struct Pairs {
    /// Whether some two end with other values in their inputs that name each other.
    pub is_lopsided: bool,
    /// Of the links that both have noted: any hubs that have many, and both ends of the rest, if those are few.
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
        let disputed = suspects(noted.map(|(&(_, ends), _)| ends).collect());
        Self { is_lopsided: !links.is_empty(), disputed }
    }
}

/// One lying hub differs from all its peers. So those that differ most are set aside until the rest are few.
fn suspects(mut links: Vec<[NodeId; 2]>) -> Vec<NodeId> {
    let mut hubs = Vec::new();
    while hubs.len() <= MAX_HUBS {
        let counts = links.iter().flatten().copied().counts();
        if counts.len() <= MAX_DISPUTED {
            return hubs.into_iter().chain(counts.into_keys().sorted()).collect();
        }
        hubs.extend(counts.into_iter().max_by_key(|&(node, count)| (count, node)).map(|it| it.0));
        links.retain(|ends| ends.iter().all(|end| hubs.last() != Some(end)));
    }
    Vec::new()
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
        assert_eq!(suspects(links), [0, 3, 4].map(NodeId));
    }

    #[test]
    fn nobody_is_suspected_if_every_link_has_two_costs() {
        assert_eq!(suspects((0..500).map(|it| [NodeId(it), NodeId(it + 1)]).collect()), []);
    }
}
