//! Who is a notary, and who witnesses whom: pure functions of a roster.
//!
//! From the third format on, a version's duties follow from those of the version before, so that a change
//! moves only its own share of logs and seats.

mod places;
mod ring;
mod seats;
mod size;
mod spread;

use std::collections::BTreeSet;

use self::places::Places;
use self::size::Size;
use crate::{Format, NodeId, Racks, Roster};

/// How many witnesses keep a copy of each log.
pub const COPIES: usize = 3;
/// The log of an owner that is gone stays among the first so many of its line that run. Askers look as far.
pub const HEIRS: usize = 32;

#[derive(Clone, Debug)]
pub struct Duties {
    notaries: Vec<NodeId>,
    /// Every node, dealt out so that neighbours in the ring fail apart.
    ring: Vec<NodeId>,
    /// By node.
    ring_indices: Vec<u16>,
    places: Places,
    size: Size,
    format: Format,
}

/// How far a witness fails apart from the owner and from those ahead of it in line.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Apart {
    Rack,
    Host,
    OnlyFromOwner,
}

impl Duties {
    /// `before` are the duties of the last version, with the nodes that are in another place since.
    pub(crate) fn of(
        roster: &Roster,
        racks: &Racks,
        format: Format,
        before: Option<(&Self, &[NodeId])>,
    ) -> Self {
        let places = Places::of(roster, racks);
        let size = Size::of(&places, Self::outlive_a_rack(format, racks));
        let (mut notaries, ring) = match before {
            None => (seats::dealt(&places, size), ring::dealt(&places)),
            Some((before, moved)) => {
                (seats::after(before, &places, size), ring::after(&before.ring, moved, &places))
            }
        };
        notaries.sort_unstable();
        let mut ring_indices = vec![0; ring.len()];
        ring.iter().zip(0..=u16::MAX).for_each(|(node, index)| ring_indices[node.index()] = index);
        Self { notaries, ring, ring_indices, places, size, format }
    }

    /// Whether the seats are chosen so that sealing goes on without any one rack.
    pub(crate) fn outlive_a_rack(format: Format, racks: &Racks) -> bool {
        format >= Format::Sixth && !racks.is_empty()
    }

    /// `f`: 5% of the active nodes, and at least one.
    pub fn max_liars(&self) -> usize {
        self.size.liars
    }

    /// How many notaries may lie, or be misled after a lost disk.
    pub fn max_misled(&self) -> usize {
        self.size.misled.min(self.size.spare())
    }

    /// In ascending order.
    pub fn notaries(&self) -> &[NodeId] {
        &self.notaries
    }

    pub fn is_notary(&self, node: NodeId) -> bool {
        self.notaries.binary_search(&node).is_ok()
    }

    /// How many notaries must sign a seal. Any two quorums share more than [may be misled](Self::max_misled).
    pub fn quorum(&self) -> usize {
        self.size.quorum()
    }

    /// The node and its first witnesses. Beside the notaries, they keep the evidence of its losses.
    pub fn keepers(&self, owner: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        std::iter::once(owner).chain(self.witness_line(owner).take(COPIES))
    }

    /// Every other active node, in the order in which `owner` takes them as witnesses: the first
    /// [`COPIES`] that respond hold its log. One node of each other rack comes first, then one of each
    /// further host. Nodes on the owner's own host come last.
    pub fn witness_line(&self, owner: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        self.ring_indices.get(owner.index()).into_iter().flat_map(move |&index| {
            let (places, own) = (&self.places, self.places.of_node(owner));
            let (before, after) = self.ring.split_at(index.into());
            let others = after[1..].iter().chain(before).copied();
            let active = others.filter(move |&node| places.of_node(node).is_active);
            let at_home = move |&node: &NodeId| places.of_node(node).host == own.host;
            let away = active.clone().filter(move |node| !at_home(node));
            // The counts spare each part a search of the whole ring for more.
            let part = |wanted: Apart, count: usize| {
                let (mut racks, mut hosts) = (BTreeSet::new(), BTreeSet::new());
                let is_wanted = move |&node: &NodeId| {
                    let place = places.of_node(node);
                    let apart = match self.format > Format::First && hosts.insert(place.host) {
                        true if place.rack != own.rack && racks.insert(place.rack) => Apart::Rack,
                        true => Apart::Host,
                        false => Apart::OnlyFromOwner,
                    };
                    apart == wanted
                };
                away.clone().filter(is_wanted).take(count)
            };
            let (racks, hosts) = match self.format {
                Format::First => (0, 0),
                _ => (places.racks.besides(own.rack), places.hosts.besides(own.host)),
            };
            let rest = places.active - places.hosts.size(own.host) - hosts;
            let apart = part(Apart::Rack, racks).chain(part(Apart::Host, hosts - racks));
            apart.chain(part(Apart::OnlyFromOwner, rest)).chain(active.filter(at_home))
        })
    }
}
