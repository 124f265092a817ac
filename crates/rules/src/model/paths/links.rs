//! The links over which a value may pass, with the least that each adds to its distance.

use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::sync::{Arc, LazyLock};

use inquest_roster::NodeId;

use super::shape::{Distance, Shape, UNREACHABLE};
use crate::model::tables::At;
use crate::model::{Model, Pin};

pub(super) static KEYED: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// One node's, by peer. A link is listed if its sender's rules may send over it.
#[derive(Clone, Default)]
pub(super) struct Links {
    pub outgoing: Vec<Link>,
    pub incoming: Vec<Link>,
    /// The senders' share in the length of each incoming link, where they have any.
    shares: Vec<Link>,
    /// Whether it has a value or a pin that rests on no link.
    pub has_own: bool,
    fingerprint: u64,
}

/// A distance and a node, in that order. A link that is down or pinned is [`UNREACHABLE`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Link(u128);

impl Link {
    #[inline]
    pub fn new(length: Distance, node: NodeId) -> Self {
        Self(length.min(UNREACHABLE) << u16::BITS | u128::from(node.0))
    }

    #[inline]
    pub fn length(self) -> Distance {
        self.0 >> u16::BITS
    }

    #[inline]
    pub fn node(self) -> NodeId {
        NodeId(self.0 as u16)
    }
}

impl Model<'_> {
    /// Works out a node's links again, and adds the peers whose values rested on it to the `doubted`.
    pub(super) fn update_links(&mut self, shape: &Shape, node: NodeId, doubted: &mut Vec<NodeId>) {
        let (old, state) = (self.paths.links[node].clone(), self.nodes[node].clone());
        let selections = &self.paths.selections.0;
        let follows =
            |&peer: &NodeId| selections[peer].as_ref().is_some_and(|it| it.from == Some(node));
        doubted.extend(old.outgoing.iter().map(|it| it.node()).filter(follows));

        let mut receivers = shape.receivers(&At(&self.tables, node), &mut self.scratch);
        receivers.retain(|&(peer, _)| {
            let send = || shape.belief_key(node).mirrored(peer);
            state.version.is_some()
                && peer.index() < self.nodes.len()
                && state.sends.as_ref().is_none_or(|keys| keys.contains(send().key()))
        });
        for peer in old.outgoing.iter().map(|it| it.node()) {
            if receivers.binary_search_by_key(&peer, |it| it.0).is_err() {
                self.set_link(shape, [node, peer], None);
            }
        }
        for (peer, share) in receivers {
            let known = find(&old.outgoing, peer).map(|_| self.paths.links[peer].share_of(node));
            if known != Ok(share) {
                self.set_link(shape, [node, peer], Some(share));
            }
        }
        for link in &old.incoming {
            let (ends, share) = ([link.node(), node], old.share_of(link.node()));
            if self.length(shape, ends, share) != link.length() {
                self.set_link(shape, ends, Some(share));
            }
        }

        let mut hasher = KEYED.build_hasher();
        self.tables.all_of(node).for_each(|it| hasher.write(it.bytes()));
        // No tuple begins with this byte.
        (0u8, state.version, &state.is_deaf_to, &state.pins).hash(&mut hasher);
        if state.sends.is_some() {
            self.paths.links[node].outgoing.iter().for_each(|it| it.node().hash(&mut hasher));
            hasher.write_u8(0);
        }
        let links = Arc::make_mut(&mut self.paths.links[node]);
        links.fingerprint = KEYED.hash_one((node, hasher.finish()));
        links.has_own = state.version.is_some()
            && (state.pins.values().any(|it| *it != Pin::Always(None))
                || shape.own(&At(&self.tables, node), &mut self.scratch).is_some());
        self.paths.fingerprint ^= old.fingerprint ^ links.fingerprint;
        self.paths.sources.retain(|&it| it != node);
        self.paths.sources.extend(links.has_own.then_some(node));
        self.paths.watched.retain(|it| it.1 != node);
        let watched = state.pins.iter().filter(|it| matches!(it.1, Pin::While { .. }));
        self.paths.watched.extend(watched.map(|(key, _)| (key.peer(), node)));
        self.paths.watched.sort_unstable();
    }

    /// `share` is what the sender adds, if it may send at all.
    fn set_link(&mut self, shape: &Shape, ends: [NodeId; 2], share: Option<Distance>) {
        let ([sender, receiver], length) = (ends, share.map(|it| self.length(shape, ends, it)));
        set(&mut Arc::make_mut(&mut self.paths.links[sender]).outgoing, receiver, length);
        let links = Arc::make_mut(&mut self.paths.links[receiver]);
        set(&mut links.incoming, sender, length);
        set(&mut links.shares, sender, share.filter(|&it| it > 0));
    }

    fn length(&mut self, shape: &Shape, [sender, node]: [NodeId; 2], share: Distance) -> Distance {
        let state = &self.nodes[node];
        let is_pinned =
            !state.pins.is_empty() && state.pins.contains_key(&shape.belief_key(sender));
        if state.version.is_none() || is_pinned || state.is_deaf_to.contains(&sender) {
            return UNREACHABLE;
        }
        (share + shape.cost_from(&At(&self.tables, node), sender, &mut self.scratch))
            .min(UNREACHABLE)
    }
}

impl Links {
    fn share_of(&self, sender: NodeId) -> Distance {
        find(&self.shares, sender).map_or(0, |at| self.shares[at].length())
    }
}

pub(super) fn find(links: &[Link], peer: NodeId) -> Result<usize, usize> {
    links.binary_search_by_key(&peer, |it| it.node())
}

pub(super) fn set(links: &mut Vec<Link>, peer: NodeId, length: Option<Distance>) {
    match (find(links, peer), length.map(|it| Link::new(it, peer))) {
        (Ok(at), Some(link)) => links[at] = link,
        (Ok(at), None) => _ = links.remove(at),
        (Err(at), Some(link)) => links.insert(at, link),
        (Err(_), None) => {}
    }
}
