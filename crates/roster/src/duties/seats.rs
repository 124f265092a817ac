//! Which nodes are notaries. Each rack and each host gets its share, so that none takes a quorum down.

use std::cmp::{Ordering, Reverse};

use super::Duties;
use super::places::{Place, Places};
use super::size::Size;
use crate::NodeId;

struct Seats<'a> {
    places: &'a Places,
    count: usize,
    most_per_rack: usize,
    taken: usize,
    /// By node, by rack and by host.
    is_seated: Vec<bool>,
    in_rack: Vec<usize>,
    in_host: Vec<usize>,
}

pub(super) fn dealt(places: &Places, size: Size) -> Vec<NodeId> {
    let mut active: Vec<_> = places.all().filter(|(_, place)| place.is_active).collect();
    active.sort_by_key(|(_, place)| (place.rack, place.host));
    let dealt = (0..size.seats).map(|seat| active[seat * active.len() / size.seats].0);
    Seats::of(places, size, dealt).settled(|_| false)
}

/// A notary keeps its seat unless there are fewer seats, or its rack has a whole seat too many, or more than it may.
///
/// A node cannot run before a version lists it, and a quorum of the new notaries must run to take over.
/// So those that this version brings in get under a third of the seats. But if most nodes are new,
/// all seats are dealt afresh, or the few founders would stay a quorum.
pub(super) fn after(before: &Duties, places: &Places, size: Size) -> Vec<NodeId> {
    let is_new = |node: NodeId| {
        node.index() >= before.places.len() || !before.places.of_node(node).is_active
    };
    if 2 * places.all().filter(|&(node, it)| it.is_active && is_new(node)).count() > places.active {
        return dealt(places, size);
    }
    let kept = before.notaries.iter().copied().filter(|&node| places.of_node(node).is_active);
    Seats::of(places, size, kept).settled(is_new)
}

impl<'a> Seats<'a> {
    fn of(places: &'a Places, size: Size, seated: impl Iterator<Item = NodeId>) -> Self {
        let mut seats = Self {
            places,
            count: size.seats,
            most_per_rack: size.seats_per_rack,
            taken: 0,
            is_seated: vec![false; places.len()],
            in_rack: vec![0; places.racks.len()],
            in_host: vec![0; places.hosts.len()],
        };
        seated.for_each(|node| seats.set(node, true));
        seats
    }

    fn settled(mut self, is_new: impl Fn(NodeId) -> bool + Copy) -> Vec<NodeId> {
        loop {
            let new = self.with(true).filter(|&(node, _)| is_new(node)).count();
            let is_barred = |node| is_new(node) && new >= (self.count - 1) / 3;
            let (most, least) = (self.most_over(), self.most_under(is_barred, is_new));
            let is_uneven = most.zip(least).is_some_and(|(most, least)| {
                let [from, to] = [most, least].map(|it| self.places.of_node(it));
                let [over, under] = [from, to].map(|it| self.excess(it).0);
                let is_due = over >= self.places.active as i64 && under < 0;
                (is_due || self.room(from).is_lt()) && self.room(to).is_gt() && !is_barred(least)
            });
            match (most, least) {
                (_, Some(node)) if self.taken < self.count => self.set(node, true),
                (Some(node), _) if self.taken > self.count || is_uneven => self.set(node, false),
                _ => return self.with(true).map(|(node, _)| node).collect(),
            }
        }
    }

    /// Greater if its rack may have more seats, and less if it has too many.
    fn room(&self, place: Place) -> Ordering {
        self.most_per_rack.cmp(&self.in_rack[usize::from(place.rack)])
    }

    fn set(&mut self, node: NodeId, is_seated: bool) {
        let Place { rack, host, .. } = self.places.of_node(node);
        self.is_seated[node.index()] = is_seated;
        let (rack, host) = (usize::from(rack), usize::from(host));
        for seats in [&mut self.taken, &mut self.in_rack[rack], &mut self.in_host[host]] {
            *seats = if is_seated { *seats + 1 } else { *seats - 1 };
        }
    }

    /// The active nodes with a seat, or without one.
    fn with(&self, is_seated: bool) -> impl Iterator<Item = (NodeId, Place)> {
        let active = self.places.all().filter(|(_, place)| place.is_active);
        active.filter(move |(node, _)| self.is_seated[node.index()] == is_seated)
    }

    /// How many seats its rack and its host have beyond their shares, times the number of active nodes.
    fn excess(&self, Place { rack, host, .. }: Place) -> (i64, i64) {
        let Places { racks, hosts, active, .. } = self.places;
        let excess =
            |seats: usize, size: usize| (seats * active) as i64 - (size * self.count) as i64;
        let in_rack = excess(self.in_rack[usize::from(rack)], racks.size(rack));
        (in_rack, excess(self.in_host[usize::from(host)], hosts.size(host)))
    }

    fn most_over(&self) -> Option<NodeId> {
        self.with(true)
            .max_by_key(|&(node, place)| (self.room(place).is_lt(), self.excess(place), node))
            .map(|it| it.0)
    }

    /// Nodes with close numbers tend to witness one another, so they should not all have seats.
    fn most_under(
        &self,
        is_barred: impl Fn(NodeId) -> bool,
        is_new: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let seated: Vec<_> = self.with(true).map(|(node, _)| node).collect();
        let rank = |&(node, place): &(NodeId, Place)| {
            let after = seated.partition_point(|&it| it < node);
            let near = seated[after.saturating_sub(1)..].iter().take(2);
            let distance = near.map(|it| it.0.abs_diff(node.0)).min();
            (
                is_barred(node),
                self.room(place).is_le(),
                self.excess(place),
                is_new(node),
                Reverse(distance),
                node,
            )
        };
        self.with(false).min_by_key(rank).map(|it| it.0)
    }
}
