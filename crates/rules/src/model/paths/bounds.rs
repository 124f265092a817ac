//! How good a value could at best be that comes over some link, in any of several states of a fleet.
//!
//! A search for one node never passes a link or a node whose bound is above the value that it finds.
//! So no edits there, among those states and however many, can alter that value.

use std::cell::OnceCell;
use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use inquest_roster::NodeId;

use super::aim::{Aim, lower};
use super::links::{Link, Links, find, set};
use super::shape::{Distance, UNREACHABLE};
use crate::Tuple;
use crate::model::Model;
use crate::model::chunked::Chunked;
use crate::model::tables::At;

/// A sender and a receiver.
type Ends = [NodeId; 2];

/// How the states may differ from one model. Any session and any pin may come and go.
#[derive(Default)]
pub struct Leeway {
    /// The least that the sender adds to each link, and that the receiver does.
    shares: HashMap<Ends, Distance>,
    costs: HashMap<Ends, Distance>,
    /// The least distance that the receiver makes of a pinned belief.
    pinned: HashMap<Ends, Distance>,
    sources: Vec<NodeId>,
}

/// For one asked node. They are [ranks](crate::Slice::rank).
pub struct Bounds {
    asked: NodeId,
    /// Each at its shortest.
    links: Chunked<Arc<Links>>,
    pinned: HashMap<Ends, Distance>,
    /// The nodes that may have a value of their own, with its least distance.
    sources: Vec<(NodeId, Distance)>,
    /// By node: the least distance that it has yet to go, and that it has at all.
    remaining: Vec<Distance>,
    reached: OnceCell<Vec<Distance>>,
}

impl Leeway {
    /// Allows a node's inputs about one peer to be as they are in a model, which need not be settled, with any of
    /// some `beliefs` pinned. Call it for each combination of those inputs.
    pub fn allow_link(&mut self, model: &mut Model, [node, peer]: Ends, beliefs: &[&Tuple]) {
        let is_known = [node, peer].iter().all(|it| it.index() < model.nodes.len());
        let Some(shape) = model.shape.clone().filter(|_| is_known) else { return };
        let (may_send, at) = (model.may_send(&shape, node, peer), At(&model.tables, node));
        let work_left = model.tables.work_left.replace(crate::model::WORK_IN_EDITS);
        let keep_least = |all: &mut HashMap<_, Distance>, ends, new: Distance| {
            all.entry(ends).and_modify(|it| *it = new.min(*it)).or_insert(new);
        };
        if let Some(share) = shape.cost_to(&at, peer, &mut model.scratch).filter(|_| may_send) {
            keep_least(&mut self.shares, [node, peer], share);
        }
        keep_least(&mut self.costs, [peer, node], shape.cost_from(&at, peer, &mut model.scratch));
        for value in beliefs.iter().filter_map(|it| shape.learn(&at, it, &mut model.scratch)) {
            keep_least(&mut self.pinned, [peer, node], shape.distance(&value));
        }
        model.tables.work_left.set(work_left);
    }

    /// The same for any such inputs and beliefs at all.
    pub fn allow_any_link(&mut self, [node, peer]: Ends) {
        self.shares.insert([node, peer], 0);
        self.costs.insert([peer, node], 0);
        self.pinned.insert([peer, node], 0);
    }

    /// Allows a node any inputs that [alter no link](crate::Slice::alters_no_link).
    pub fn allow_source(&mut self, node: NodeId) {
        self.sources.push(node);
    }
}

impl Bounds {
    /// None unless the model computes shortest paths, and has only pins that always hold. It must have been
    /// settled as far as some node since its last edit.
    pub fn of(model: &mut Model, leeway: Leeway, asked: NodeId) -> Option<Self> {
        let (shape, nodes) = (model.shape.clone()?, model.nodes.len());
        (model.paths.watched.is_empty() && asked.index() < nodes).then_some(())?;
        let Leeway { shares, costs, pinned, sources } = leeway;
        let mut links = model.paths.links.clone();
        let ends = shares.keys().chain(costs.keys());
        for ends @ &[sender, node] in ends.filter(|it| it.iter().all(|it| it.index() < nodes)) {
            let listed = &model.paths.links[node];
            let now = find(&listed.incoming, sender).ok().map(|_| listed.share_of(sender));
            let Some(share) = shares.get(ends).copied().into_iter().chain(now).min() else {
                continue;
            };
            let cost = || shape.cost_from(&At(&model.tables, node), sender, &mut model.scratch);
            let least = share + costs.get(ends).copied().unwrap_or_else(cost);
            if least < length(&links, *ends) {
                set(&mut Arc::make_mut(&mut links[node]).incoming, sender, Some(least));
                set(&mut Arc::make_mut(&mut links[sender]).outgoing, node, Some(least));
            }
        }
        let own = model.paths.sources.iter().filter_map(|&node| {
            let at = At(&model.tables, node);
            let own = shape.own(&at, &mut model.scratch).map(|it| shape.distance(&it));
            let now = model.paths.links[node].own.as_ref().map(|it| it.distance);
            Some((node, own.into_iter().chain(now).min()?))
        });
        let others = sources.into_iter().filter(|it| it.index() < nodes).map(|node| (node, 0));
        let others = others.chain(pinned.iter().map(|(&[_, node], &least)| (node, least)));
        let sources = own.chain(others.filter(|it| it.0.index() < nodes)).collect();
        let mut remaining = vec![UNREACHABLE; nodes];
        remaining[asked.index()] = 0;
        lower(&mut remaining, vec![asked], |node| &links[node].incoming, Link::open_length);
        Some(Self { asked, links, pinned, sources, remaining, reached: OnceCell::new() })
    }

    /// Has a model's searches for the asked node go by these bounds, and be remembered nowhere.
    pub fn steer(&self, model: &mut Model) {
        let aim = Aim::fixed(self.asked, self.remaining.clone());
        (model.aim, model.recall) = (Arc::new(Mutex::new(Some(aim))), None);
    }

    /// For an edit at a node, which may concern only its links with one `peer`.
    pub fn at(&self, node: NodeId, peer: Option<NodeId>) -> u128 {
        let reached = self.reached.get_or_init(|| {
            let mut reached = vec![UNREACHABLE; self.remaining.len()];
            for &(node, least) in &self.sources {
                reached[node.index()] = least.min(reached[node.index()]);
            }
            let sources = self.sources.iter().map(|it| it.0).collect();
            lower(&mut reached, sources, |node| &self.links[node].outgoing, Link::open_length);
            reached
        });
        self.through(node, peer, |it| get(reached, it))
    }

    /// Whether such an edit could alter the asked node's value in a model that it [steers](Self::steer), and that has
    /// been settled as far as that node.
    pub fn may_alter(&self, model: &Model, node: NodeId, peer: Option<NodeId>) -> bool {
        let selected = |node| model.paths.selections.0.get(node)?.as_ref().map(|it| it.distance);
        let most = selected(self.asked).unwrap_or(UNREACHABLE - 1);
        self.through(node, peer, |it| selected(it).unwrap_or(UNREACHABLE)) <= most
    }

    fn through(
        &self,
        node: NodeId,
        peer: Option<NodeId>,
        reached: impl Fn(NodeId) -> Distance,
    ) -> Distance {
        let over = |ends @ [sender, receiver]: Ends| {
            let offered = match reached(sender) {
                UNREACHABLE => UNREACHABLE,
                distance => distance + length(&self.links, ends),
            };
            let pinned = self.pinned.get(&ends).copied().unwrap_or(UNREACHABLE);
            offered.min(pinned) + get(&self.remaining, receiver)
        };
        match peer {
            Some(peer) => over([node, peer]).min(over([peer, node])),
            None => get(&self.remaining, node),
        }
    }
}

fn get(distances: &[Distance], node: NodeId) -> Distance {
    *distances.get(node.index()).unwrap_or(&UNREACHABLE)
}

fn length(links: &Chunked<Arc<Links>>, [sender, receiver]: Ends) -> Distance {
    let incoming = links.get(receiver).map_or(&[][..], |it| &it.incoming);
    find(incoming, sender).map_or(UNREACHABLE, |at| incoming[at].open_length())
}
