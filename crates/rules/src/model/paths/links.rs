//! The links over which a value may pass, with the least that each adds to its distance.

use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::sync::{Arc, LazyLock};

use inquest_roster::NodeId;

use super::Selected;
use super::shape::{Distance, Shape, UNREACHABLE};
use crate::Tuple;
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
    /// Its best value that rests on no link: on its inputs, or on a [`Pin::Always`].
    pub own: Option<Selected>,
    /// Whether it has a [`Pin::While`].
    pub is_watching: bool,
    /// Of its inputs, pins, sessions and rules.
    pub fingerprint: u64,
}

/// Added to the length of a link that is down or pinned, which puts that beyond [`UNREACHABLE`].
const CLOSED: Distance = 2 * UNREACHABLE;

/// A distance and a node, in that order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Link(u128);

impl Link {
    #[inline]
    pub fn new(length: Distance, node: NodeId) -> Self {
        Self(length.min(CLOSED + UNREACHABLE) << u16::BITS | u128::from(node.0))
    }

    #[inline]
    pub fn length(self) -> Distance {
        self.0 >> u16::BITS
    }

    /// As if the link were up, and not pinned.
    #[inline]
    pub fn open_length(self) -> Distance {
        self.length() & !CLOSED
    }

    #[inline]
    pub fn node(self) -> NodeId {
        NodeId(self.0 as u16)
    }
}

impl Model<'_> {
    /// Works out a node's links again, with some `peers` or else with all. Adds those whose values rested on
    /// it to the `doubted`.
    pub(super) fn update_links(
        &mut self,
        shape: &Shape,
        node: NodeId,
        peers: Option<Vec<NodeId>>,
        doubted: &mut Vec<NodeId>,
    ) {
        let (old, selections) = (&self.paths.links[node], &self.paths.selections);
        let peers = peers.filter(|_| old.fingerprint != 0);
        let is_edited =
            |peer: &NodeId| peers.as_ref().is_none_or(|it| it.binary_search(peer).is_ok());
        let follows = |&peer: &NodeId| selections.follows(peer, node);
        doubted.extend(old.outgoing.iter().map(|it| it.node()).filter(is_edited).filter(follows));
        let pinned = self.nodes[node].pins.keys().map(Tuple::peer);
        let mut grounds = pinned.chain(old.own.as_ref().and_then(|it| it.from));
        if peers.is_none() || old.is_watching || grounds.any(|it| is_edited(&it)) {
            self.update_own(shape, node);
        }
        match peers {
            Some(peers) => peers.into_iter().for_each(|peer| self.update_link(shape, node, peer)),
            None => self.update_all_links(shape, node),
        }
        self.update_fingerprint(node);
    }

    /// In both directions.
    fn update_link(&mut self, shape: &Shape, node: NodeId, peer: NodeId) {
        if peer.index() >= self.nodes.len() {
            return;
        }
        let share = shape.cost_to(&At(&self.tables, node), peer, &mut self.scratch);
        self.set_share(shape, [node, peer], share.filter(|_| self.may_send(shape, node, peer)));
        self.update_length(shape, [peer, node]);
    }

    fn update_all_links(&mut self, shape: &Shape, node: NodeId) {
        let Links { outgoing, incoming, .. } = &*self.paths.links[node];
        let [old, senders] =
            [outgoing, incoming].map(|it| Vec::from_iter(it.iter().map(|it| it.node())));
        let mut receivers = shape.receivers(&At(&self.tables, node), &mut self.scratch);
        receivers.retain(|&(peer, _)| self.may_send(shape, node, peer));
        for peer in old {
            if receivers.binary_search_by_key(&peer, |it| it.0).is_err() {
                self.set_link(shape, [node, peer], None);
            }
        }
        receivers.into_iter().for_each(|it| self.set_share(shape, [node, it.0], Some(it.1)));
        senders.into_iter().for_each(|sender| self.update_length(shape, [sender, node]));
    }

    fn update_own(&mut self, shape: &Shape, node: NodeId) {
        let (state, at) = (&self.nodes[node], At(&self.tables, node));
        let (mut best, mut from) = (None, None);
        self.paths.watched.retain(|it| it.1 != node);
        if state.version.is_some() {
            best = shape.own(&at, &mut self.scratch);
        }
        for (key, pin) in &state.pins {
            let is_heard = state.version.is_some() && !state.is_deaf_to.contains(&key.peer());
            match pin {
                Pin::Always(Some(belief)) if is_heard => {
                    let offer = shape.learn(&at, belief, &mut self.scratch);
                    if offer.is_some_and(|it| shape.table.keep_better(&mut best, it)) {
                        from = Some(key.peer());
                    }
                }
                Pin::Always(_) => {}
                Pin::While { .. } => self.paths.watched.push((key.peer(), node)),
            }
        }
        self.paths.watched.sort_unstable();
        let links = Arc::make_mut(&mut self.paths.links[node]);
        links.own = best.map(|tuple| Selected { distance: shape.distance(&tuple), tuple, from });
        links.is_watching = self.paths.watched.iter().any(|it| it.1 == node);
        self.paths.sources.retain(|&it| it != node);
        self.paths.sources.extend((links.own.is_some() || links.is_watching).then_some(node));
    }

    fn update_fingerprint(&mut self, node: NodeId) {
        let (mut hasher, state) = (KEYED.build_hasher(), &self.nodes[node]);
        self.tables.all_of(node).for_each(|it| hasher.write(it.bytes()));
        // No tuple begins with this byte.
        (0u8, state.version, &state.is_deaf_to, &state.pins).hash(&mut hasher);
        if state.sends.is_some() {
            self.paths.links[node].outgoing.iter().for_each(|it| it.node().hash(&mut hasher));
            hasher.write_u8(0);
        }
        let new = KEYED.hash_one((node, hasher.finish()));
        let links = Arc::make_mut(&mut self.paths.links[node]);
        self.paths.fingerprint ^= new ^ std::mem::replace(&mut links.fingerprint, new);
    }

    pub(super) fn may_send(&self, shape: &Shape, node: NodeId, peer: NodeId) -> bool {
        let (state, send) = (&self.nodes[node], || shape.belief_key(node).mirrored(peer));
        state.version.is_some()
            && peer.index() < self.nodes.len()
            && state.sends.as_ref().is_none_or(|keys| keys.contains(send().key()))
    }

    fn set_share(
        &mut self,
        shape: &Shape,
        ends @ [sender, node]: [NodeId; 2],
        new: Option<Distance>,
    ) {
        let links = &self.paths.links[node];
        if find(&links.incoming, sender).ok().map(|_| links.share_of(sender)) != new {
            self.set_link(shape, ends, new);
        }
    }

    fn update_length(&mut self, shape: &Shape, ends @ [sender, node]: [NodeId; 2]) {
        let links = &self.paths.links[node];
        let Ok(at) = find(&links.incoming, sender) else { return };
        let (old, share) = (links.incoming[at].length(), links.share_of(sender));
        if self.length(shape, ends, share) != old {
            self.set_link(shape, ends, Some(share));
        }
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
        if state.version.is_none() {
            return UNREACHABLE;
        }
        let cost = shape.cost_from(&At(&self.tables, node), sender, &mut self.scratch);
        let is_closed = is_pinned || state.is_deaf_to.contains(&sender);
        (share + cost).min(UNREACHABLE) + if is_closed { CLOSED } else { 0 }
    }
}

impl Links {
    pub fn share_of(&self, sender: NodeId) -> Distance {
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
