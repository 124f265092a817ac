//! The nodes whose sealed logs end too early, and the changes that they may have made unseen.
//!
//! A filter or a missing link can keep all news of a change from a node's peers, and is a cause once
//! it is sealed. So each such node is tried at its most open. If the value stays, it is no gap.

use std::collections::BTreeMap;

use inquest_roster::NodeId;
use inquest_rules::{Pattern, Program, Tuple, Value};
use itertools::Itertools;

use super::{Keys, Past};
use crate::notes::{Note, Noted, Unknown};
use crate::verdict::differences::trials::Edit;
use crate::verdict::graph::Graph;

pub(in crate::verdict::differences) struct Unsealed<'w> {
    pub node: NodeId,
    /// What each peer that may hear it has from it.
    pub beliefs: Vec<Keys>,
    /// These let it pass everything on: they take its inputs that are under `not`, and give it the
    /// mirror image of each other input that names it.
    pub as_relay: Vec<(NodeId, Edit<'w>)>,
    /// These give it what other nodes were given and names no node, such as an origin.
    pub as_source: Vec<(NodeId, Edit<'w>)>,
}

impl<'w> Past<'w> {
    /// Reads from their peers' logs what they sent.
    pub(super) fn hear_unsealed(&mut self, graph: &mut Graph<'w>) {
        let senders = self.unsealed_members(graph);
        let messages = if senders.is_empty() { Vec::new() } else { self.slice().messages() };
        for sender in senders {
            for peer in self.named_by(graph, sender) {
                if !self.may_hear(graph, peer, sender) {
                    continue;
                }
                for keys in messages.iter().map(|it| (peer, it.with_peer(sender))) {
                    if let Ok(ends) = self.ends(graph, &keys) {
                        self.heard.insert(keys, ends);
                    }
                }
            }
        }
    }

    /// Those that some peer may hear, and that are no gap yet.
    pub fn unsealed(&self, graph: &mut Graph<'w>) -> Vec<Unsealed<'w>> {
        let mut nodes = self.unsealed_members(graph);
        nodes.retain(|node| self.logs.get(node).is_none_or(Option::is_none));
        if nodes.is_empty() {
            return Vec::new();
        }
        let (slice, names) = (self.slice(), graph.cluster.latest_program());
        let filters = slice.given().iter().map(Pattern::table).collect_vec();
        let filters = filters.into_iter().filter(|&it| slice.negates(it)).collect_vec();
        let (mut sources, mut naming) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for noted in self.notes.iter().flat_map(|it| it.earlier.iter().chain(&it.changes)) {
            for tuple in values(noted).filter(|it| !filters.contains(&it.table())) {
                match graph.nodes_in(tuple)[..] {
                    [] => _ = sources.entry(tuple.key()).or_insert(tuple),
                    [named] if nodes.contains(&named) => {
                        naming.entry(named).or_default().push((noted.node, tuple));
                    }
                    _ => {}
                }
            }
        }
        let (messages, mut all) = (slice.messages(), Vec::new());
        for node in nodes {
            let naming = naming.remove(&node).unwrap_or_default();
            let peers = naming.iter().map(|it| it.0).chain(self.named_by(graph, node));
            let peers = peers.sorted().dedup().filter(|&peer| self.may_hear(graph, peer, node));
            let beliefs = peers.cartesian_product(&messages);
            let beliefs = beliefs.map(|(peer, keys)| (peer, keys.with_peer(node))).collect_vec();

            let mut own = BTreeMap::new();
            for noted in self.noted_by(node) {
                if let Note::Input { tuple, present, .. } = &noted.what {
                    own.insert(tuple.key(), present.then_some(tuple));
                }
            }
            let edit = |key: &Tuple, tuple| (node, Edit::Given(key.key_only(), tuple));
            let give = |tuple: Tuple| {
                let is_lacking = own.get(tuple.key()).is_none_or(Option::is_none);
                is_lacking.then(|| edit(&tuple, Some(tuple.clone())))
            };
            let taken = own.values().flatten().filter(|it| filters.contains(&it.table()));
            let mirrored = naming.iter().filter_map(|&(peer, it)| naming_instead(names, it, peer));
            let as_relay = taken.map(|it| edit(it, None)).chain(mirrored.filter_map(give));
            let as_source = sources.values().filter_map(|&it| give(it.clone()));
            if !beliefs.is_empty() {
                let (as_relay, as_source) = (as_relay.collect(), as_source.collect());
                all.push(Unsealed { node, beliefs, as_relay, as_source });
            }
        }
        all
    }

    fn unsealed_members(&self, graph: &mut Graph<'w>) -> Vec<NodeId> {
        let unsealed = self.unknown.iter().filter(|it| matches!(it.1, Unknown::Unsealed { .. }));
        unsealed.map(|(&node, _)| node).filter(|&node| !graph.is_out(node)).collect()
    }

    /// False if the receiver's own notes are unknown, or it had given the sender up before the period.
    fn may_hear(&self, graph: &Graph, receiver: NodeId, sender: NodeId) -> bool {
        let last = self.noted_by(receiver).rfind(|it| {
            matches!(it.what, Note::Reset { peer, .. } | Note::Opened { peer } if peer == sender)
        });
        let is_down = last.is_some_and(|it| {
            it.time <= self.period.since && matches!(it.what, Note::Reset { .. })
        });
        !is_down && !self.is_unknown(graph, receiver)
    }
}

/// The tuples that stood before an input and after it.
fn values(noted: &Noted) -> impl Iterator<Item = &Tuple> {
    let both = match &noted.what {
        Note::Input { tuple, present, before } => [before.as_ref(), present.then_some(tuple)],
        _ => [None, None],
    };
    both.into_iter().flatten()
}

fn naming_instead(names: &Program, tuple: &Tuple, node: NodeId) -> Option<Tuple> {
    let values = names.values(tuple).into_iter().map(|value| match value? {
        Value::Node(_) => Some(Value::Node(node)),
        other => Some(other),
    });
    names.tuple(tuple.table(), &values.collect::<Option<Vec<_>>>()?).ok()
}
