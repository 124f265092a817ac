//! The changes that decide between dead values.
//!
//! The notes give no value that only a liar keeps alive. So a change that turned a node from one such value to another
//! seems to do nothing, unless the trials have what the changed node was offered. That is read from its log.

use std::collections::{BTreeMap, BTreeSet};

use inquest_roster::NodeId;
use inquest_sealed::notes::Note;
use itertools::Itertools;

use super::WhyTrials;
use crate::differences::past::Past;
use crate::graph::Graph;

impl<'w> WhyTrials<'w> {
    /// Has the trials take from the logs the beliefs of each node that has changed a link or a filter for good, and
    /// that lies on the path of an offer to a node in the answer. Gives those nodes, and none unless the value is dead.
    pub(super) fn hear_rivals(&self, graph: &mut Graph<'w>, past: &mut Past<'w>) -> Vec<NodeId> {
        if self.change.after.is_none() || graph.trails.dead_ends.sends.is_empty() {
            return Vec::new();
        }
        let mut changed = self.changed_nodes(graph, past);
        if changed.is_empty() {
            return changed;
        }
        let shown = graph.vertices.iter().take(graph.trails.digested.unwrap_or(usize::MAX));
        let mut passed = BTreeSet::from_iter(shown.map(|it| it.id.node()));
        for node in passed.clone().into_iter().filter(|&it| !past.is_unknown(it)).collect_vec() {
            let offers = past.beliefs_at_ends(graph, node).into_iter().flatten().flatten();
            passed.extend(offers.flat_map(|it| graph.nodes_in(it)));
        }
        changed.retain(|node| passed.contains(node) && !past.is_unknown(*node));
        changed.iter().for_each(|&node| past.hear_all(graph, node));
        changed
    }

    /// Those with a lasting change that is on no trail, to an input that names a node.
    fn changed_nodes(&self, graph: &Graph, past: &Past) -> Vec<NodeId> {
        let mut ends = BTreeMap::new();
        for noted in past.notes().iter().flat_map(|it| &it.changes) {
            if let Note::Input { tuple, present, before } = &noted.what
                && !graph.nodes_in(tuple).is_empty()
            {
                let key = (noted.node, tuple.key());
                let first = ends.get(&key).map_or(before.as_ref(), |&(first, _, _)| first);
                ends.insert(key, (first, present.then_some(tuple), noted.position));
            }
        }
        let lasting = ends.into_iter().filter(|&((node, _), (first, last, position))| {
            first != last && !self.on_trails.contains(&(node, position))
        });
        lasting.map(|((node, _), _)| node).dedup().collect()
    }
}
