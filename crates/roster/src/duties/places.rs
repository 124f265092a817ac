//! Which nodes fail together. A host without a rack counts as a rack of its own.

use std::collections::HashMap;

use crate::{NodeId, Racks, Roster};

#[derive(Clone, Debug)]
pub(super) struct Places {
    /// By node.
    places: Vec<Place>,
    pub racks: Sizes,
    pub hosts: Sizes,
    pub active: usize,
}

/// Racks and hosts are numbered in the order in which the roster first names them.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    pub rack: u16,
    pub host: u16,
    pub is_active: bool,
}

/// How many active nodes each rack has, or each host.
#[derive(Clone, Debug, Default)]
pub(super) struct Sizes {
    sizes: Vec<u16>,
    occupied: usize,
}

impl Places {
    pub fn of(roster: &Roster, racks: &Racks) -> Self {
        let mut all = Self {
            places: Vec::new(),
            racks: Sizes::default(),
            hosts: Sizes::default(),
            active: 0,
        };
        let (mut rack_numbers, mut host_numbers) = (HashMap::new(), HashMap::new());
        for (node, member) in roster.members() {
            let (next_rack, next_host) = (rack_numbers.len() as u16, host_numbers.len() as u16);
            let rack = racks.get(&node).ok_or(member.host());
            let rack = *rack_numbers.entry(rack).or_insert(next_rack);
            let host = *host_numbers.entry((rack, member.host())).or_insert(next_host);
            let is_active = roster.is_active(node);
            all.racks.add(rack, is_active);
            all.hosts.add(host, is_active);
            all.active += usize::from(is_active);
            all.places.push(Place { rack, host, is_active });
        }
        all
    }

    pub fn of_node(&self, node: NodeId) -> Place {
        self.places[node.index()]
    }

    /// The number of the largest part of the fleet that fails with the node, and that the rest can
    /// outlive: its rack, or its host if there is only one rack. None if there is only one host.
    pub fn domain(&self, node: NodeId) -> Option<u16> {
        let place = self.places.get(node.index())?;
        let rack = (self.racks.occupied > 1).then_some(place.rack);
        rack.or((self.hosts.occupied > 1).then_some(place.host))
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn all(&self) -> impl Iterator<Item = (NodeId, Place)> {
        (0..=u16::MAX).map(NodeId).zip(self.places.iter().copied())
    }
}

impl Sizes {
    pub fn len(&self) -> usize {
        self.sizes.len()
    }

    pub fn size(&self, number: u16) -> usize {
        self.sizes[usize::from(number)].into()
    }

    pub fn all(&self) -> impl Iterator<Item = usize> {
        self.sizes.iter().map(|&size| size.into())
    }

    /// How many have an active node.
    pub fn occupied(&self) -> usize {
        self.occupied
    }

    /// How many others have an active node.
    pub fn besides(&self, number: u16) -> usize {
        self.occupied - usize::from(self.size(number) > 0)
    }

    fn add(&mut self, number: u16, is_active: bool) {
        self.sizes.resize(self.sizes.len().max(usize::from(number) + 1), 0);
        self.occupied += usize::from(is_active && self.size(number) == 0);
        self.sizes[usize::from(number)] += u16::from(is_active);
    }
}
