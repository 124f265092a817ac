//! How far each node is at least from the one that is asked, so that a search can head for that (A*).

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use inquest_roster::NodeId;

use super::links::{Link, Links};
use super::shape::{Distance, UNREACHABLE};
use crate::model::chunked::Chunked;

/// Its distances only fall, so they hold for all links that it has seen. They alter no result.
pub(in crate::model) struct Aim {
    pub(super) node: NodeId,
    pub(super) remaining: Vec<Distance>,
    /// How many in a row have passed much of the fleet, as they do if the rules turn down the shortest paths.
    pub(super) long_searches: usize,
    /// None if they hold for all links that it will meet.
    seen: Option<Chunked<Arc<Links>>>,
}

impl Aim {
    pub(super) fn new(node: NodeId, links: &Chunked<Arc<Links>>) -> Self {
        let mut aim = Self {
            node,
            long_searches: 0,
            remaining: vec![UNREACHABLE; links.len()],
            seen: Some(links.clone()),
        };
        aim.remaining[node.index()] = 0;
        lower(&mut aim.remaining, vec![node], |it| &links[it].incoming, Link::length);
        aim
    }

    pub(super) fn fixed(node: NodeId, remaining: Vec<Distance>) -> Self {
        Self { node, remaining, long_searches: 0, seen: None }
    }

    pub(super) fn is_fixed(&self) -> bool {
        self.seen.is_none()
    }

    pub(super) fn allow_for(&mut self, links: &Chunked<Arc<Links>>) {
        let Some(seen) = &mut self.seen else { return };
        let changed = Vec::from_iter(links.replaced_since(seen));
        *seen = links.clone();
        lower(&mut self.remaining, changed, |it| &links[it].incoming, Link::length);
    }
}

/// Dijkstra's algorithm on the lengths alone, from some nodes on.
pub(super) fn lower<'a>(
    distances: &mut [Distance],
    from: Vec<NodeId>,
    links: impl Fn(NodeId) -> &'a [Link],
    length: impl Fn(Link) -> Distance,
) {
    let first = from.into_iter().map(|it| Reverse(Link::new(distances[it.index()], it)));
    let mut queue = BinaryHeap::from_iter(first);
    while let Some(Reverse(next)) = queue.pop() {
        if next.length() > distances[next.node().index()] {
            continue;
        }
        for &link in links(next.node()) {
            let (distance, peer) = (next.length() + length(link), link.node());
            if distance < distances[peer.index()] {
                distances[peer.index()] = distance;
                queue.push(Reverse(Link::new(distance, peer)));
            }
        }
    }
}
