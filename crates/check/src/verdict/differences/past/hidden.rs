//! The nodes whose notes end too early or cannot be read, and the changes that they may have made unseen.
//!
//! A filter or a missing link can keep all news of a change from a node's peers, and is a cause once
//! it can be read. So each such node is tried at its most open. If the value stays, it is no gap.

use std::collections::BTreeMap;

use inquest_log::Unread;
use inquest_roster::NodeId;
use inquest_rules::{Pattern, Program, Slice, Tuple, Value};
use itertools::Itertools;

use super::{Keys, Past};
use crate::notes::{Note, Noted, Unknown};
use crate::verdict::differences::trials::Edit;
use crate::verdict::graph::Graph;

pub(in crate::verdict::differences) struct Hidden<'w> {
    pub node: NodeId,
    /// Not even its earlier inputs are known.
    pub is_unread: bool,
    /// What each peer that may hear it has from it.
    pub beliefs: Vec<Keys>,
    /// These let it pass everything on: they take its inputs that are under `not`, and give it the
    /// mirror image of each other input that names it.
    pub as_relay: Vec<(NodeId, Edit<'w>)>,
    /// These give it what other nodes were given and names no node, such as an origin.
    pub as_source: Vec<(NodeId, Edit<'w>)>,
}

/// The fleet's inputs that bear on the hidden nodes.
#[derive(Default)]
struct Inputs<'a> {
    /// By key, those that name no node.
    sources: BTreeMap<&'a [u8], &'a Tuple>,
    /// For each hidden node, those that name it, with their own nodes.
    naming: BTreeMap<NodeId, Vec<(NodeId, &'a Tuple)>>,
}

impl<'w> Past<'w> {
    /// Reads from their peers' logs what they sent. One that nobody listens to is cleared.
    pub(super) fn hear_hidden(&mut self, graph: &mut Graph<'w>) {
        let Some((slice, Inputs { naming, .. })) = self.hidden_inputs(graph) else { return };
        let beliefs =
            naming.iter().map(|(&node, it)| (node, self.beliefs_from(graph, &slice, node, it)));
        for (node, beliefs) in beliefs.collect_vec() {
            if beliefs.is_empty() && !slice.hears_anyone() {
                self.clear(node);
            }
            for keys in beliefs {
                if let Ok(ends) = self.ends(graph, &keys) {
                    self.heard.insert(keys, ends);
                }
            }
        }
    }

    /// Says that a node's notes could not alter the trials, so that they are no gap.
    pub fn clear(&mut self, node: NodeId) {
        self.cleared.insert(node);
    }

    /// Those that some peer may hear. One that is unread is left out, and so stays a gap, unless the
    /// edits cover each kind of input and each node that could hear it.
    pub fn hidden(&self, graph: &mut Graph<'w>) -> Vec<Hidden<'w>> {
        let Some((slice, Inputs { sources, naming })) = self.hidden_inputs(graph) else {
            return Vec::new();
        };
        let (names, mut all) = (graph.cluster.latest_program(), Vec::new());
        let (filters, others): (Vec<_>, Vec<_>) =
            slice.given().into_iter().partition(|it| slice.negates(it.table()));
        let is_filter = |tuple: &Tuple| filters.iter().any(|it| it.table() == tuple.table());
        for (node, naming) in naming {
            let beliefs = self.beliefs_from(graph, &slice, node, &naming);
            let is_unread = matches!(self.unknown.get(&node), Some(Unknown::Unread(_)));
            let is_covered = |keys: &Pattern| {
                keys.exact_key().is_some_and(|key| sources.contains_key(key))
                    || naming.iter().any(|(_, it)| keys.matches_key(it.key()))
            };
            if beliefs.is_empty()
                || self.logs.get(&node).is_some_and(Option::is_some)
                || is_unread && (slice.hears_anyone() || !others.iter().all(is_covered))
            {
                continue;
            }
            let mut own = BTreeMap::new();
            for noted in self.noted_by(node) {
                if let Note::Input { tuple, present, .. } = &noted.what {
                    own.insert(tuple.key(), present.then_some(tuple));
                }
            }
            let edit = |key: &Tuple, tuple| (node, Edit::Given(key.key_only(), tuple));
            let give = |tuple: Tuple| {
                let is_lacking = own.get(tuple.key()).is_none_or(Option::is_none);
                (is_lacking && !is_filter(&tuple)).then(|| edit(&tuple, Some(tuple.clone())))
            };
            let taken = own.values().flatten().filter(|it| is_filter(it)).map(|it| edit(it, None));
            let mirrored = naming.iter().filter_map(|&(peer, it)| naming_instead(names, it, peer));
            let as_relay = taken.chain(mirrored.filter_map(give)).collect();
            let as_source = sources.values().filter_map(|&it| give(it.clone())).collect();
            all.push(Hidden { node, is_unread, beliefs, as_relay, as_source });
        }
        all
    }

    /// None if no node is hidden. Where an asker ran out of time or memory, nothing more is tried.
    fn hidden_inputs(&self, graph: &mut Graph<'w>) -> Option<(Slice<'w>, Inputs<'_>)> {
        let mut inputs = Inputs::default();
        for (&node, unknown) in &self.unknown {
            let is_hidden = match unknown {
                Unknown::Unsealed { .. } => !graph.is_out(node),
                Unknown::Lost | Unknown::Unread(Unread::TooLarge) => false,
                Unknown::Unread(_) => true,
            };
            inputs.naming.extend(is_hidden.then_some((node, Vec::new())));
        }
        inputs.naming.first_key_value()?;
        for noted in self.notes.iter().flat_map(|it| it.earlier.iter().chain(&it.changes)) {
            for tuple in values(noted) {
                let named = graph.nodes_in(tuple);
                if named.is_empty() {
                    inputs.sources.entry(tuple.key()).or_insert(tuple);
                }
                for node in named {
                    inputs.naming.entry(node).and_modify(|it| it.push((noted.node, tuple)));
                }
            }
        }
        Some((self.slice(), inputs))
    }

    /// The keys under which its peers may have something from a node. `naming` are their inputs.
    fn beliefs_from(
        &self,
        graph: &Graph,
        slice: &Slice,
        node: NodeId,
        naming: &[(NodeId, &Tuple)],
    ) -> Vec<Keys> {
        let peers = naming.iter().map(|it| it.0).chain(self.named_by(graph, node));
        let peers = peers.sorted().dedup().filter(|&peer| self.may_hear(graph, peer, node));
        let beliefs = peers.cartesian_product(slice.messages());
        beliefs.map(|(peer, keys)| (peer, keys.with_peer(node))).collect()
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
