//! Mends the tree of selected values after some edits.
//!
//! All that rests on a value is dropped as soon as that changes, so nobody hunts. A node is then
//! looked at once the least distance that it could get is the least of all.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::{MutexGuard, PoisonError};

use inquest_roster::NodeId;

use super::flips::Flips;
use super::links::{Link, Links};
use super::offers::{Grounds, Offers};
use super::shape::{Distance, Shape, UNREACHABLE};
use super::{Aim, Paths, Selected};
use crate::Tuple;
use crate::model::chunked::Chunked;
use crate::model::tables::{At, Tables};
use crate::model::{Model, Node, Pin};
use crate::solve::Scratch;

/// The distance that remains weighs this much, and the distance so far one more. So of two nodes on equally
/// short paths, the one that may send to the other has its turn first.
const AIM: Distance = 255;

/// The sender and the receiver of a pin that comes and goes for ever.
pub(super) struct Flapping(pub NodeId, pub NodeId);

pub(super) struct Search<'m> {
    shape: &'m Shape<'m>,
    tables: &'m Tables,
    nodes: &'m Chunked<Node>,
    links: &'m Chunked<std::sync::Arc<Links>>,
    watched: &'m [(NodeId, NodeId)],
    flips: Flips<(Vec<Due>, Chunked<Option<Selected>>)>,
    selections: &'m mut Chunked<Option<Selected>>,
    scratch: &'m mut Scratch,
    offers: MutexGuard<'m, Offers>,
    aim: Option<&'m Aim>,
    /// By node.
    due: Vec<Due>,
    turns: BinaryHeap<Reverse<Link>>,
    taken: usize,
    /// Whether `due` tells all that is in `turns`. It does while every distance fits.
    is_all_due: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Due {
    /// One more than the distance of its next turn, as far as that fits. Zero if it has none.
    after: u32,
    /// Its rules have turned down an offer, so each further one is worked out at once.
    is_choosy: bool,
    /// It sends over a watched link.
    is_watched: bool,
}

impl<'m> Search<'m> {
    pub fn new(model: &'m mut Model, shape: &'m Shape, aim: Option<&'m Aim>) -> Self {
        let Model { tables, nodes, scratch, paths, offered, .. } = model;
        let Paths { links, watched, selections, .. } = paths;
        let (mut due, turns) = (vec![Due::default(); nodes.len()], BinaryHeap::new());
        for (sender, _) in watched.iter() {
            due.get_mut(sender.index()).into_iter().for_each(|it| it.is_watched = true);
        }
        Self {
            shape,
            tables,
            nodes,
            links,
            flips: Flips::new(watched.len()),
            watched,
            selections: &mut selections.0,
            scratch,
            offers: offered.lock().unwrap_or_else(PoisonError::into_inner),
            aim,
            due,
            turns,
            taken: 0,
            is_all_due: true,
        }
    }

    /// The values of the `doubted` nodes may have lost their grounds. The `edited` are among them. Returns
    /// how many turns it took.
    pub fn run(mut self, edited: &[NodeId], doubted: &[NodeId]) -> Result<usize, Flapping> {
        let mut emptied = doubted.to_vec();
        for &node in doubted {
            if let Some(Selected { tuple, from, .. }) = self.selections[node].clone()
                && self.offer(node, from) != Some(tuple)
            {
                self.selections[node] = None;
                emptied.push(node);
                self.drop_below(node, &mut emptied);
            }
        }
        emptied.drain(..).for_each(|node| self.schedule(node, self.least_distance(node)));
        edited.iter().for_each(|&node| self.spread(node));

        while let Some(Reverse(turn)) = self.turns.pop() {
            let (node, distance) =
                (turn.node(), (turn.length() - AIM * self.remaining(turn.node())) / (AIM + 1));
            if self.due[node.index()].after != after(distance) {
                continue;
            } else if let Some(at) = self.flapping() {
                return Err(Flapping(self.watched[at].0, self.watched[at].1));
            }
            (self.due[node.index()].after, self.taken) = (0, self.taken + 1);
            if self.tables.work_left.get() == 0 {
                break;
            }
            let Some(best) = self.take_turn(node, distance) else { continue };
            let is_new = self.selections[node].as_ref().map(|it| it.tuple != best.tuple);
            self.selections[node] = Some(best);
            if self.aim.is_some_and(|it| it.node == node) {
                break;
            } else if is_new != Some(false) {
                if is_new.is_some() || !self.watched.is_empty() {
                    self.drop_below(node, &mut emptied);
                    emptied.drain(..).for_each(|it| self.schedule(it, self.least_distance(it)));
                }
                self.spread(node);
            }
        }
        Ok(self.taken)
    }

    /// Call it between two turns.
    #[inline]
    fn flapping(&mut self) -> Option<usize> {
        match self.flips.is_due() && self.is_all_due {
            true => self.flips.foresee((self.due.clone(), self.selections.clone())),
            false => self.flips.flapping(),
        }
    }

    /// A node's best value, unless that is beyond a `distance` and has to wait.
    fn take_turn(&mut self, node: NodeId, distance: Distance) -> Option<Selected> {
        let best = self.best_within(node, distance);
        let found = best.as_ref().map_or(UNREACHABLE, |it| it.distance);
        if found <= distance {
            return best;
        }
        let mut next = self.least_over_links(node);
        if next <= distance {
            self.due[node.index()].is_choosy = true;
            next = self.best_within(node, UNREACHABLE - 1).map_or(UNREACHABLE, |it| it.distance);
        }
        self.schedule(node, next.min(found));
        None
    }

    /// The best of a node's own value, its pins, and the offers that may be within a distance.
    pub fn best_within(&mut self, node: NodeId, most: Distance) -> Option<Selected> {
        let (links, watched) = (&self.links[node], self.watched);
        let own = links.own.as_ref();
        let (mut best, mut from) = (own.map(|it| it.tuple.clone()), own.and_then(|it| it.from));
        let mut weigh = |search: &mut Self, sender| {
            let offer = search.offer(node, sender);
            if offer.is_some_and(|it| search.shape.table.keep_better(&mut best, it)) {
                from = sender;
            }
        };
        if links.is_watching {
            watched.iter().filter(|it| it.1 == node).for_each(|it| weigh(self, Some(it.0)));
        }
        for link in &links.incoming {
            if self.distance(link.node()) + link.length() <= most {
                weigh(self, Some(link.node()));
            }
        }
        best.map(|tuple| Selected { distance: self.shape.distance(&tuple), tuple, from })
    }

    /// What a node's rules make of what it has from a sender, or of no message.
    fn offer(&mut self, node: NodeId, sender: Option<NodeId>) -> Option<Tuple> {
        self.nodes[node].version?;
        let Some(sender) = sender else {
            return self.shape.own(&At(self.tables, node), self.scratch);
        };
        let fingerprint = |node| self.links.get(node).map_or(0, |it| it.fingerprint);
        let value = self.selections.get(sender).and_then(Option::as_ref);
        let grounds = Grounds {
            ends: [(sender, fingerprint(sender)), (node, fingerprint(node))],
            senders_value: value.map(|it| it.tuple.clone()),
        };
        if let Some(known) = self.offers.get(&grounds) {
            return known.clone();
        }
        let offer = self.by_the_rules(node, sender);
        if self.tables.work_left.get() > 0 {
            self.offers.keep(grounds, &offer, self.nodes.len());
        }
        offer
    }

    fn by_the_rules(&mut self, node: NodeId, sender: NodeId) -> Option<Tuple> {
        let (shape, state, at) = (self.shape, &self.nodes[node], At(self.tables, node));
        let sent = self.sent(sender, node);
        let belief = state.belief(sender, || shape.belief_key(sender), sent.as_ref())?;
        shape.learn(&at, belief, self.scratch)
    }

    /// What a sender gives, as its receiver would have it.
    fn sent(&mut self, sender: NodeId, receiver: NodeId) -> Option<Tuple> {
        super::links::find(&self.links[receiver].incoming, sender).ok()?;
        let (at, value) = (At(self.tables, sender), self.selections[sender].as_ref()?);
        Some(self.shape.send(&at, &value.tuple, receiver, self.scratch)?.mirrored(sender))
    }

    fn count_flips(&mut self, sender: NodeId) {
        for (at, &(_, node)) in self.watched.iter().enumerate().filter(|it| it.1.0 == sender) {
            let (pin, now) = (
                self.nodes[node].pins.get(&self.shape.belief_key(sender)),
                self.sent(sender, node),
            );
            let holds = matches!(pin, Some(Pin::While { sent, .. }) if *sent == now);
            self.flips.note(at, holds, self.taken);
        }
    }

    /// Empties all that rested on a node's former value, and lists the nodes that have to choose again.
    fn drop_below(&mut self, node: NodeId, emptied: &mut Vec<NodeId>) {
        let mut senders = vec![node];
        while let Some(sender) = senders.pop() {
            let mut watching = Vec::new();
            if self.due[sender.index()].is_watched {
                self.count_flips(sender);
                watching.extend(self.watched.iter().filter(|it| it.0 == sender).map(|it| it.1));
            }
            emptied.extend(&watching);
            // The sender's new value may rest on a pin that still holds.
            watching.retain(|&it| {
                self.offer(it, Some(sender)).as_ref()
                    != self.selections[it].as_ref().map(|it| &it.tuple)
            });
            let links = self.links[sender].outgoing.iter().filter(|it| it.length() < UNREACHABLE);
            for peer in links.map(|it| it.node()).chain(watching) {
                if self.selections[peer].as_ref().is_some_and(|it| it.from == Some(sender)) {
                    self.selections[peer] = None;
                    emptied.push(peer);
                    senders.push(peer);
                }
            }
        }
    }

    /// Gives a turn to each peer that may take a node's value.
    fn spread(&mut self, node: NodeId) {
        let (links, distance) = (self.links, self.distance(node));
        for link in &links[node].outgoing {
            let (peer, mut least) = (link.node(), distance + link.length());
            if self.due[peer.index()].is_choosy && self.is_earlier(peer, least) {
                let offer = self.offer(peer, Some(node));
                least = offer.map_or(UNREACHABLE, |it| self.shape.distance(&it));
            }
            self.schedule(peer, least);
        }
    }

    #[inline]
    fn schedule(&mut self, node: NodeId, least: Distance) {
        if self.is_earlier(node, least) {
            self.due[node.index()].after = after(least);
            self.is_all_due &= after(least) < u32::MAX;
            self.turns
                .push(Reverse(Link::new((AIM + 1) * least + AIM * self.remaining(node), node)));
        }
    }

    /// Whether a value at this distance could win before the node's next turn.
    #[inline]
    fn is_earlier(&self, node: NodeId, least: Distance) -> bool {
        let due = self.due[node.index()].after;
        least + self.remaining(node) < UNREACHABLE
            && (due == 0 || due == u32::MAX || after(least) < due)
            && least <= self.distance(node)
    }

    #[inline]
    fn remaining(&self, node: NodeId) -> Distance {
        self.aim.map_or(0, |it| it.remaining[node.index()])
    }

    fn least_distance(&self, node: NodeId) -> Distance {
        let Links { own, is_watching, .. } = &*self.links[node];
        let own = own.as_ref().map_or(UNREACHABLE, |it| it.distance);
        if *is_watching { 0 } else { own.min(self.least_over_links(node)) }
    }

    fn least_over_links(&self, node: NodeId) -> Distance {
        let links = self.links[node].incoming.iter();
        links.map(|it| self.distance(it.node()) + it.length()).min().unwrap_or(UNREACHABLE)
    }

    #[inline]
    fn distance(&self, node: NodeId) -> Distance {
        self.selections[node].as_ref().map_or(UNREACHABLE, |it| it.distance)
    }
}

/// See [`Due::after`].
#[inline]
fn after(distance: Distance) -> u32 {
    u32::try_from(distance + 1).unwrap_or(u32::MAX)
}
