//! Planting confirms itself: what the nodes really hold is compared with what the oracle says.
//!
//! The oracle knows nothing of liars. One that keeps a withdrawn route, or offers a prefix too
//! cheaply, stops a planted change from ever happening at nodes whose true path avoids it.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anstream::eprintln;
use anyhow::{Context, Result};
use inquest_roster::{NodeId, Time};
use ipnet::IpNet;

use super::Bench;
use crate::cluster::node_id;
use crate::oracle::Route;
use crate::orders::{Order, Report};

/// How long routing gets to agree with the oracle. After that the questions are asked as they are.
const AGREEMENT_WAIT_MS: u64 = 30_000;
const REPLY_WAIT: Duration = Duration::from_secs(5);
const LOOK_AGAIN: Duration = Duration::from_secs(1);

/// One node's route to one prefix.
#[derive(Clone, Debug)]
pub struct Sighting {
    pub node: NodeId,
    pub prefix: IpNet,
    pub due: Option<Route>,
    /// From the node's own memory. The same as `due` until it has answered.
    pub held: Option<Route>,
    /// The real paths of the nodes on the oracle's path, if `held` is not `due`. A node that a liar
    /// has drawn onto a path through this one offers it nothing.
    pub upstream: Vec<usize>,
}

impl Sighting {
    pub fn of(node: NodeId, prefix: IpNet, routes: &[Option<Route>]) -> Self {
        let due = routes[node.index()].clone();
        Self { node, prefix, held: due.clone(), due, upstream: Vec::new() }
    }

    /// The nodes that can have made the route other than the oracle's.
    fn suspects(&self) -> impl Iterator<Item = NodeId> {
        let paths = self.due.iter().chain(&self.held).flat_map(|route| &route.path);
        paths.chain(&self.upstream).copied().map(node_id)
    }

    /// The nodes whose routes are to be read: at first only this one, and then the oracle's path.
    fn to_read(&self) -> impl Iterator<Item = NodeId> {
        let strayed = self.due.iter().filter(|_| self.held != self.due);
        strayed.flat_map(|due| &due.path[1..]).copied().map(node_id).chain([self.node])
    }

    /// Whether the route is not the oracle's, and a node outside `faithful` can be the reason.
    pub fn is_spoiled(&self, faithful: &[NodeId]) -> bool {
        self.held != self.due && self.suspects().any(|node| faithful.binary_search(&node).is_err())
    }
}

impl Bench {
    /// Fills in `held`, once every route is the oracle's or is spoiled. Returns the span of the
    /// nodes' clocks at which they were read.
    pub(super) async fn sight(&mut self, sightings: &mut [&mut Sighting]) -> Result<(Time, Time)> {
        let (faithful, started) = (self.truth.carriers(), self.now());
        let (mut open, mut clocks): (Vec<_>, _) = (sightings.iter_mut().collect(), Vec::new());
        loop {
            let mut wanted = BTreeMap::<_, Vec<_>>::new();
            for one in &open {
                one.to_read().for_each(|node| wanted.entry(node).or_default().push(one.prefix));
            }
            let replies = self.routes_held(wanted).await;
            clocks.extend(replies.values().map(|(clock, _)| *clock));
            open.retain_mut(|one| {
                let Some((_, routes)) = replies.get(&one.node) else { return true };
                let held = |node| replies.get(&node)?.1.get(&one.prefix);
                let upstream = one.to_read().filter(|&node| node != one.node).filter_map(held);
                one.upstream = upstream.flat_map(|route| route.path.clone()).collect();
                one.held = routes.get(&one.prefix).cloned();
                if one.held == one.due {
                    one.upstream.clear();
                }
                one.held != one.due && !one.is_spoiled(&faithful)
            });
            let Some(first) = open.first() else { break };
            if self.now().ms_since(started) > AGREEMENT_WAIT_MS {
                eprintln!("{} routes cannot be confirmed, such as {first:?}", open.len());
                break;
            }
            self.pause(LOOK_AGAIN).await;
        }
        let span = clocks.iter().copied().min().zip(clocks.iter().copied().max());
        span.context("no node says which routes it holds")
    }

    /// The clock and the routes of each node that answers.
    pub(super) async fn routes_held(
        &self,
        wanted: BTreeMap<NodeId, Vec<IpNet>>,
    ) -> HashMap<NodeId, (Time, HashMap<IpNet, Route>)> {
        if let Some(past) = &*self.past.lock() {
            return wanted
                .into_keys()
                .map(|node| (node, (past.now(), past.routes(node))))
                .collect();
        }
        let nodes: Vec<_> = wanted.keys().copied().collect();
        let replies = self.lab.each(&nodes, async |node| {
            let order = Order::Routes(wanted[&node].clone());
            match tokio::time::timeout(REPLY_WAIT, self.lab.order(node, &order)).await {
                Ok(Ok(Report::Routes(clock, routes))) => Some((node, (clock, routes))),
                _ => None,
            }
        });
        replies.await.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_liar_on_the_true_or_the_real_path_excuses_a_difference() {
        let via = |hop| Some(Route { next_hop: hop, cost: 2, path: vec![0, hop, 3] });
        let is_spoiled = |due, held| {
            let sighting =
                Sighting { node: NodeId(0), prefix: IpNet::default(), due, held, upstream: vec![] };
            sighting.is_spoiled(&[0, 1, 2, 3].map(NodeId))
        };
        assert!(is_spoiled(None, via(9)) && is_spoiled(via(9), None) && is_spoiled(via(1), via(9)));
        assert!(!is_spoiled(via(9), via(9)));
        assert!(!is_spoiled(None, via(1)) && !is_spoiled(via(1), via(2)));
        let drawn_away =
            Sighting { held: via(2), ..Sighting::of(NodeId(0), IpNet::default(), &[via(1)]) };
        assert!(
            Sighting { upstream: vec![1, 9, 0, 2, 3], ..drawn_away }
                .is_spoiled(&[0, 1, 2, 3].map(NodeId))
        );
    }
}
