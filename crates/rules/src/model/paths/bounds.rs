//! How good a value could at best be that comes over some link, in any of several states of a fleet.
//!
//! A search for one node never passes a link or a node whose bound is above the value that it finds.
//! So no edit there, among those states, can alter that value.

use std::sync::Arc;

use inquest_roster::NodeId;

use super::aim::lower;
use super::links::{Links, find, set};
use super::search::Search;
use super::shape::{Distance, UNREACHABLE};
use crate::model::Model;
use crate::model::chunked::Chunked;

/// For one asked node. They are [ranks](crate::Slice::rank).
pub struct Bounds {
    /// Each at its shortest.
    links: Chunked<Arc<Links>>,
    /// By node: the least distance that it has by itself, that it has at all, and that it has yet to go.
    own: Vec<Distance>,
    reached: Vec<Distance>,
    remaining: Vec<Distance>,
    /// The receiver and sender of each pin, in order.
    pinned: Vec<(NodeId, NodeId)>,
}

impl Bounds {
    /// They hold for any state in which each link and each node's own value is as in one of the `models`.
    /// None unless those compute shortest paths.
    pub fn over(models: &mut [Model], asked: NodeId) -> Option<Self> {
        let (shape, first) = (models.first()?.shape.clone()?, models[0].paths.links.clone());
        let (mut links, mut own) = (first.clone(), vec![UNREACHABLE; first.len()]);
        let (mut remaining, mut sources, mut pinned) = (own.clone(), Vec::new(), Vec::new());
        for model in models {
            model.paths.watched.is_empty().then_some(())?;
            for node in model.paths.links.replaced_since(&first) {
                for link in &model.paths.links[node].incoming {
                    let (sender, shorter) = (link.node(), Some(link.length()));
                    if link.length() < length(&links, sender, node) {
                        set(&mut Arc::make_mut(&mut links[node]).incoming, sender, shorter);
                        set(&mut Arc::make_mut(&mut links[sender]).outgoing, node, shorter);
                    }
                }
            }
            for (node, state) in (0..=u16::MAX).map(NodeId).zip(model.nodes.iter()) {
                pinned.extend(state.pins.keys().map(|key| (node, key.peer())));
            }
            let listed = model.paths.sources.clone();
            let mut search = Search::new(model, &shape, None);
            for &node in &listed {
                let least = search.best_within(node, 0).map_or(UNREACHABLE, |it| it.distance);
                own[node.index()] = least.min(own[node.index()]);
            }
            sources.extend(listed);
        }
        let mut reached = own.clone();
        lower(&mut reached, sources, |node| &links[node].outgoing);
        *remaining.get_mut(asked.index())? = 0;
        lower(&mut remaining, vec![asked], |node| &links[node].incoming);
        pinned.sort_unstable();
        Some(Self { links, own, reached, remaining, pinned })
    }

    /// For any edits at all that concern only the links between two nodes, if nothing else is edited.
    pub fn between(&self, one: NodeId, other: NodeId) -> u128 {
        let over = |sender, receiver| {
            let is_pinned = self.pinned.binary_search(&(receiver, sender)).is_ok();
            get(&self.remaining, receiver) + if is_pinned { 0 } else { get(&self.reached, sender) }
        };
        over(one, other).min(over(other, one))
    }

    /// For an edit at a node, which may concern only its links with one `peer`.
    pub fn at(&self, node: NodeId, peer: Option<NodeId>) -> u128 {
        let over = |sender, receiver| {
            let offered = get(&self.reached, sender) + length(&self.links, sender, receiver);
            offered.min(get(&self.own, receiver)) + get(&self.remaining, receiver)
        };
        match peer {
            Some(peer) => over(node, peer).min(over(peer, node)),
            None => get(&self.reached, node) + get(&self.remaining, node),
        }
    }
}

fn get(distances: &[Distance], node: NodeId) -> Distance {
    *distances.get(node.index()).unwrap_or(&UNREACHABLE)
}

fn length(links: &Chunked<Arc<Links>>, sender: NodeId, receiver: NodeId) -> Distance {
    let incoming = links.get(receiver).map_or(&[][..], |it| &it.incoming);
    find(incoming, sender).map_or(UNREACHABLE, |at| incoming[at].length())
}
