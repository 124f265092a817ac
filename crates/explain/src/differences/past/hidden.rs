//! The nodes whose notes end too early or cannot be read, and the changes that they may have made unseen.
//!
//! A filter or a missing link can keep all news of a change from a node's peers, and is a cause once
//! it is known. So each such node is tried at its most open. If the value stays, it is no gap.

use std::collections::BTreeMap;

use inquest_roster::{NodeId, Time};
use inquest_rules::{Pattern, Program, Tuple, Type};
use inquest_sealed::notes::{Note, Noted, Unknown, mirror_image};
use itertools::Itertools;

use super::{Keys, Past};
use crate::differences::trials::Edit;
use crate::graph::Graph;
use crate::notes::with_numbers;

/// The numbers that a hidden input is tried with. A few of the larger can be added without an overflow.
const EXTREMES: [u64; 2] = [0, 1 << 60];

type Edits<'w> = Vec<(NodeId, Edit<'w>)>;

/// One such node, or several that act together.
#[derive(Clone, Default)]
pub(in crate::differences) struct Hidden<'w> {
    pub nodes: Vec<NodeId>,
    /// Nothing is known of the inputs of one of them.
    pub is_unread: bool,
    /// A filter may hold back a value that none of the edits below stands for.
    pub is_unguessable: bool,
    /// What each known peer that may hear them has from them.
    pub beliefs: Vec<Keys>,
    /// These let a node pass everything on: they take its inputs that are under `not`, and give it the
    /// mirror image of each other input that names it.
    pub as_relay: Edits<'w>,
    /// Each of these comes on top of that, and gives its links an extreme number.
    pub with_other_links: [Edits<'w>; 2],
    /// Each gives it the inputs that name no node, such as an origin: as other nodes have them, or with an
    /// extreme number.
    pub as_source: [Edits<'w>; 3],
}

impl Hidden<'_> {
    pub fn join(&mut self, other: Self) {
        self.nodes.extend(other.nodes);
        self.is_unread |= other.is_unread;
        self.beliefs.extend(other.beliefs);
        self.as_relay.extend(other.as_relay);
        let links = self.with_other_links.iter_mut().zip(other.with_other_links);
        self.as_source
            .iter_mut()
            .zip(other.as_source)
            .chain(links)
            .for_each(|(all, more)| all.extend(more));
    }
}

impl<'w> Past<'w> {
    /// Reads from their peers' logs what they sent, where the notes do not tell. They do if the sender's reach
    /// into the period, and the receiver has given it up by the end.
    pub(super) fn hear_hidden(&mut self, graph: &mut Graph<'w>) {
        for sender in self.hidden_members(graph) {
            let mut beliefs = self.beliefs_from(graph, sender);
            if matches!(self.unknown[&sender], Unknown::Unsealed { end } if end >= self.period.since)
            {
                beliefs.retain(|it| !self.has_given_up(it.0, sender, self.period.until));
            }
            for keys in beliefs {
                if let Ok(ends) = self.ends(graph, &keys) {
                    self.heard.insert(keys, ends);
                }
            }
        }
    }

    /// Those that are no gap yet.
    pub fn hidden(&self, graph: &mut Graph<'w>) -> Vec<Hidden<'w>> {
        let mut nodes = self.hidden_members(graph);
        nodes.retain(|node| self.logs.get(node).is_none_or(Option::is_none));
        if !graph.cut_offs.is_wary() {
            let is_unsealed = |node| matches!(self.unknown[&node], Unknown::Unsealed { .. });
            nodes.retain(|&node| !(is_unsealed(node) && graph.spares(node, Some(self.under))));
        }
        if nodes.is_empty() {
            return Vec::new();
        }
        let (slice, names) = (self.slice(), graph.cluster.latest_program());
        let is_open = |it: &&Tuple| !slice.negates(it.table());
        let given = self.naming(names, None).flat_map(Noted::values).filter(is_open).cloned();
        let keys = slice.given().into_iter().filter(|it| !slice.negates(it.table()));
        let keys = keys.filter_map(|it| Some(Tuple::new(it.exact_key()?, &[])));
        let sources = given.chain(keys).unique_by(Tuple::key_only).collect_vec();
        let has_filters = slice.keys().any(|keys| slice.negates(keys.table()));
        let is_unguessable = has_filters && !self.has_plain_inputs(names);
        let hide = |node| {
            let mut own = BTreeMap::new();
            for noted in self.noted_by(node) {
                if let Note::Input { tuple, present, .. } = &noted.what {
                    own.insert(tuple.key(), present.then_some(tuple));
                }
            }
            let (open, filters): (Vec<&Tuple>, _) = own.into_values().flatten().partition(is_open);
            let (links, own_sources): (Vec<_>, Vec<_>) =
                open.into_iter().cloned().partition(|it| names.nodes_named(it).count() > 0);
            let mirrored = self.naming(names, Some(node)).flat_map(|noted| {
                let links = noted.values().filter(is_open);
                let links = links.filter(|it| names.nodes_named(it).count() == 1);
                links.filter_map(|it| mirror_image(names, it, noted.node))
            });
            let known = links.len();
            let links = links.into_iter().chain(mirrored).unique_by(Tuple::key_only).collect_vec();
            let sources = own_sources.iter().chain(&sources).cloned();
            let sources = sources.unique_by(Tuple::key_only).collect_vec();
            let give = |tuples: &[Tuple], number: Option<u64>| {
                let tuples = tuples.iter().filter_map(|it| with_numbers(names, it, number));
                tuples.map(|it| (node, Edit::Given(it.key_only(), Some(it)))).collect_vec()
            };
            let taken = filters.iter().map(|it| (node, Edit::Given(it.key_only(), None)));
            Hidden {
                nodes: vec![node],
                is_unread: matches!(self.unknown[&node], Unknown::Unread(_)),
                is_unguessable,
                beliefs: self.beliefs_from(graph, node),
                as_relay: taken.chain(give(&links[known..], None)).collect(),
                with_other_links: EXTREMES.map(|it| give(&links, Some(it))),
                as_source: [None, Some(EXTREMES[0]), Some(EXTREMES[1])]
                    .map(|it| give(&sources, it)),
            }
        };
        nodes.into_iter().map(hide).collect()
    }

    /// Says that these nodes could not alter the trials.
    pub fn clear(&mut self, nodes: Vec<NodeId>) {
        self.cleared = nodes;
    }

    fn hidden_members(&self, graph: &mut Graph<'w>) -> Vec<NodeId> {
        let hidden = self.unknown.iter().filter(|it| match it.1 {
            Unknown::Unsealed { .. } => true,
            // It would be a gap once its log is served.
            Unknown::Unread(_) if graph.may_have_lost(*it.0) => false,
            Unknown::Unread(_) => self.can_guess_inputs(graph.rules),
            Unknown::Lost => false,
        });
        let mut nodes = hidden.map(|(&node, _)| node).collect_vec();
        nodes.retain(|&node| !graph.is_out(node));
        nodes
    }

    /// Whether the edits of a [`Hidden`] stand for all that a node could have been given: it is heard only
    /// by those that name it, and its inputs are plain.
    fn can_guess_inputs(&self, names: &Program) -> bool {
        self.has_plain_inputs(names)
            && !self.slice.messages().iter().any(|it| names.is_taken_from_anyone(it.table()))
    }

    /// Whether they are numbers under the asked key or under one peer, of which an extreme does best.
    fn has_plain_inputs(&self, names: &Program) -> bool {
        let slice = self.slice();
        let is_plain = |keys: &Pattern| {
            let columns = names.table(keys.table()).into_iter().flat_map(|it| &it.columns);
            let open = columns.zip(names.pattern_values(keys)).filter(|it| it.1.is_none());
            let open =
                open.map(|(it, _)| (it.is_key, it.ty)).filter(|&it| it != (false, Type::Int));
            match slice.negates(keys.table()) {
                true => !names.is_joined(keys.table()),
                false => matches!(open.collect_vec()[..], [] | [(true, Type::Node)]),
            }
        };
        slice.given().iter().all(is_plain) && slice.keeps_numbers_in_order()
    }

    fn beliefs_from(&self, graph: &Graph, sender: NodeId) -> Vec<Keys> {
        let naming = self.naming(graph.cluster.latest_program(), Some(sender)).map(|it| it.node);
        let peers = naming.chain(self.named_by(graph, sender)).sorted().dedup();
        let peers = peers.filter(|&peer| self.may_hear(peer, sender));
        let beliefs = peers.cartesian_product(self.slice().messages());
        beliefs.map(|(peer, keys)| (peer, keys.with_peer(sender))).collect()
    }

    fn naming(&self, names: &'w Program, node: Option<NodeId>) -> impl Iterator<Item = &Noted> {
        self.notes.iter().flat_map(move |it| it.naming(names, node))
    }

    /// False if the receiver's own notes are unknown, or it had given the sender up before the period.
    fn may_hear(&self, receiver: NodeId, sender: NodeId) -> bool {
        !self.has_given_up(receiver, sender, self.period.since) && !self.is_unknown(receiver)
    }

    /// Whether it had by a time, for the rest of the period.
    fn has_given_up(&self, receiver: NodeId, sender: NodeId, by: Time) -> bool {
        let last = self.noted_by(receiver).rfind(|it| {
            matches!(it.what, Note::Reset { peer, .. } | Note::Opened { peer } if peer == sender)
        });
        last.is_some_and(|it| it.time <= by && matches!(it.what, Note::Reset { .. }))
    }
}
