//! Which nodes are notaries. Each rack and each host gets its share, so that none takes a quorum down.

use std::cmp::Reverse;

use super::Duties;
use super::places::{Place, Places};
use crate::NodeId;

struct Seats<'a> {
    places: &'a Places,
    count: usize,
    taken: usize,
    /// By node, by rack and by host.
    is_seated: Vec<bool>,
    in_rack: Vec<usize>,
    in_host: Vec<usize>,
}

pub(super) fn dealt(places: &Places, count: usize) -> Vec<NodeId> {
    let mut active: Vec<_> = places.all().filter(|(_, place)| place.is_active).collect();
    active.sort_by_key(|(_, place)| (place.rack, place.host));
    (0..count).map(|seat| active[seat * active.len() / count].0).collect()
}

/// A notary keeps its seat unless there are fewer seats, or its rack has a whole seat too many.
///
/// A node cannot run before a version lists it, and a quorum of the new notaries must run to take over.
/// So those that this version brings in get under a third of the seats. But if most nodes are new,
/// all seats are dealt afresh, or the few founders would stay a quorum.
pub(super) fn after(before: &Duties, places: &Places, count: usize) -> Vec<NodeId> {
    let mut seats = Seats {
        places,
        count,
        taken: 0,
        is_seated: vec![false; places.len()],
        in_rack: vec![0; places.racks.len()],
        in_host: vec![0; places.hosts.len()],
    };
    let is_new = |node: NodeId| {
        node.index() >= before.places.len() || !before.places.of_node(node).is_active
    };
    if 2 * places.all().filter(|&(node, it)| it.is_active && is_new(node)).count() > places.active {
        return dealt(places, count);
    }
    let kept = before.notaries.iter().filter(|&&node| places.of_node(node).is_active);
    kept.for_each(|&node| seats.set(node, true));
    loop {
        let has_room = seats.with(true).filter(|&(node, _)| is_new(node)).count() < (count - 1) / 3;
        let is_barred = |node| is_new(node) && !has_room;
        let (most, least) = (seats.most_over(), seats.most_under(is_barred, is_new));
        let is_uneven = most.zip(least).is_some_and(|(most, least)| {
            let [over, under] = [most, least].map(|it| seats.excess(places.of_node(it)).0);
            over >= places.active as i64 && under < 0 && !is_barred(least)
        });
        match (most, least) {
            (_, Some(node)) if seats.taken < count => seats.set(node, true),
            (Some(node), _) if seats.taken > count || is_uneven => seats.set(node, false),
            _ => return seats.with(true).map(|(node, _)| node).collect(),
        }
    }
}

impl Seats<'_> {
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
        self.with(true).max_by_key(|&(node, place)| (self.excess(place), node)).map(|it| it.0)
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
            (is_barred(node), self.excess(place), is_new(node), Reverse(distance), node)
        };
        self.with(false).min_by_key(rank).map(|it| it.0)
    }
}
