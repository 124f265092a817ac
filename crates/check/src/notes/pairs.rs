//! Whether the two ends of each link have noted the same value for it.

use foldhash::HashMap;
use inquest_roster::NodeId;
use inquest_rules::Program;
use itertools::Itertools;

use super::{FleetNotes, Note, Noted};

/// If more nodes differ from a peer, the fleet's links just have another value at each end.
const MAX_DISPUTED: usize = 32;

/// Of the nodes whose notes are known.
#[derive(Debug)]
pub(crate) struct Pairs {
    /// Whether some two end with other values in their inputs that name each other.
    pub is_lopsided: bool,
    /// In order: both ends of each such link that both have noted, if they are few.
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
        let disputed = noted.flat_map(|(&(_, ends), _)| ends).sorted().dedup().collect_vec();
        let disputed = if disputed.len() <= MAX_DISPUTED { disputed } else { Vec::new() };
        Self { is_lopsided: !links.is_empty(), disputed }
    }
}

fn value(note: &Note) -> Option<&[u8]> {
    if let Note::Input { tuple, present: true, .. } = note { Some(tuple.value()) } else { None }
}
