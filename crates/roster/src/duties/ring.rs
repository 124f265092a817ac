//! The order in which nodes witness one another.

use super::COPIES;
use super::places::Places;
use crate::NodeId;

/// One node of each host in turn, and those hosts one of each rack in turn.
pub(super) fn dealt(places: &Places) -> Vec<NodeId> {
    let mut rack_counts = vec![0; places.racks.len()];
    // For each host: its rank in its rack, and how many of its nodes are dealt.
    let mut hosts = vec![(0, 0); places.hosts.len()];
    let mut dealt = Vec::new();
    for (node, place) in places.all() {
        let (rank, count) = &mut hosts[usize::from(place.host)];
        if *count == 0 {
            *rank = rack_counts[usize::from(place.rack)];
            rack_counts[usize::from(place.rack)] += 1;
        }
        dealt.push((*count, *rank, place.rack, node));
        *count += 1;
    }
    dealt.sort_unstable();
    dealt.into_iter().map(|(.., node)| node).collect()
}

/// Every node keeps its place, unless it has `moved` next to another of its rack. If most nodes are new
/// or have moved, as when racks are first named, all are dealt afresh.
pub(super) fn after(before: &[NodeId], moved: &[NodeId], places: &Places) -> Vec<NodeId> {
    if 2 * (moved.len() + places.len() - before.len()) > places.len() {
        return dealt(places);
    }
    let mut ring = before.to_vec();
    for &node in moved {
        let Some(index) = ring.iter().position(|&it| it == node) else { continue };
        let steps = (1..=COPIES).flat_map(|step| [step, step * (ring.len() - 1)]);
        let mut near = steps.map(|step| ring[(index + step) % ring.len()]);
        if near.any(|it| places.of_node(it).rack == places.of_node(node).rack) {
            ring.remove(index);
            ring.insert(widest_gap(&ring, node, places).unwrap_or(index), node);
        }
    }
    for (node, _) in places.all().skip(before.len()) {
        ring.insert(widest_gap(&ring, node, places).unwrap_or(ring.len()), node);
    }
    ring
}

/// The place that is furthest from the others of its rack, if there are any and there is room between them.
fn widest_gap(ring: &[NodeId], node: NodeId, places: &Places) -> Option<usize> {
    let rack = places.of_node(node).rack;
    let own: Vec<_> = (0..ring.len()).filter(|&at| places.of_node(ring[at]).rack == rack).collect();
    let ends = own.iter().skip(1).copied().chain([own.first()? + ring.len()]);
    let (width, start) = own.iter().zip(ends).map(|(&start, end)| (end - start, start)).max()?;
    (width > 1).then(|| (start + width / 2) % ring.len() + 1)
}
