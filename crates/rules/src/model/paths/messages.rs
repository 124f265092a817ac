//! Reads the selected values, and the messages that follow from them.

use std::cell::{OnceCell, RefCell};

use inquest_roster::NodeId;

use super::Shape;
use super::links::find;
use crate::Tuple;
use crate::model::tables::At;
use crate::model::{Changed, Model};
use crate::solve::Scratch;

/// For each outgoing link of one node, its message as sent and as received.
type Sends = Box<[OnceCell<Option<Box<[Tuple; 2]>>>]>;

/// Those that have been read since the model last changed. A clone has none.
#[derive(Default)]
pub(in crate::model) struct Messages {
    by_sender: OnceCell<Box<[OnceCell<Sends>]>>,
    senders: RefCell<Vec<NodeId>>,
    scratch: RefCell<Scratch>,
}

impl Messages {
    pub fn clear(&mut self) {
        let Some(by_sender) = self.by_sender.get_mut() else { return };
        self.senders.get_mut().drain(..).for_each(|it| _ = by_sender[it.index()].take());
    }
}

impl Clone for Messages {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl<'p> Model<'p> {
    /// Its shape, if the tuples of a space are not in the tables.
    pub(in crate::model) fn shape_for(&self, space: u8) -> Option<&Shape<'p>> {
        self.shape.as_deref().filter(|it| it.has(space))
    }

    /// A node's tuples in such a space, in key order. Of messages, only those of a `peer` if one is given.
    pub(in crate::model) fn path_rows(
        &self,
        shape: &Shape,
        node: NodeId,
        space: u8,
        peer: Option<NodeId>,
    ) -> Vec<&Tuple> {
        let Some((links, state)) = self.paths.links.get(node).zip(self.nodes.get(node)) else {
            return Vec::new();
        };
        if space / 2 == shape.table.id.0 {
            return Vec::from_iter(self.paths.value(node));
        }
        let is_sent = space == shape.message.head_space();
        let mut peers = Vec::from_iter(peer);
        if peer.is_none() {
            let links = if is_sent { &links.outgoing } else { &links.incoming };
            peers
                .extend(links.iter().map(|it| it.node()).chain(state.pins.keys().map(Tuple::peer)));
            peers.sort();
            peers.dedup();
        }
        peers.into_iter().filter_map(|peer| self.path_row(shape, node, space, peer)).collect()
    }

    /// A node's value, or else its message to or from a peer.
    pub(in crate::model) fn path_row(
        &self,
        shape: &Shape,
        node: NodeId,
        space: u8,
        peer: NodeId,
    ) -> Option<&Tuple> {
        if space / 2 == shape.table.id.0 {
            return self.paths.value(node);
        } else if space == shape.message.head_space() {
            return self.message(shape, node, peer).map(|it| &it[0]);
        }
        let sent = self.message(shape, peer, node).map(|it| &it[1]);
        self.nodes.get(node)?.belief(peer, || shape.belief_key(peer), sent)
    }

    /// The values and messages that were otherwise in an `old` state of this model.
    pub(in crate::model) fn path_changes(&self, shape: &Shape, old: &Self) -> Vec<Changed> {
        let [new_links, old_links] = [self, old].map(|it| &it.paths.links);
        let edited = Vec::from_iter(new_links.replaced_since(old_links));
        let (received, sent) = (shape.message.space(), shape.message.head_space());
        let mut places = Vec::from_iter(edited.iter().map(|&node| (node, received, None)));
        for node in self.paths.changed_since(&old.paths).chain(edited.iter().copied()) {
            places.extend([(node, shape.table.space(), None), (node, sent, None)]);
            let links = new_links[node].outgoing.iter().chain(&old_links[node].outgoing);
            let peers = links.map(|it| it.node()).filter(|it| edited.binary_search(it).is_err());
            places.extend(peers.map(|peer| (peer, received, Some(node))));
        }
        places.sort_unstable();
        places.dedup();
        let changes = places.into_iter().flat_map(|(node, space, peer)| {
            let [before, after] = [old, self].map(|it| it.path_rows(shape, node, space, peer));
            Changed::between(node, before, after)
        });
        changes.collect()
    }

    fn message(&self, shape: &Shape, sender: NodeId, receiver: NodeId) -> Option<&[Tuple; 2]> {
        let Messages { by_sender, senders, scratch } = &self.messages;
        let (value, links) = (self.paths.value(sender)?, &self.paths.links[sender].outgoing);
        let by_sender = by_sender.get_or_init(|| vec![OnceCell::new(); self.nodes.len()].into());
        let sends = by_sender[sender.index()].get_or_init(|| {
            senders.borrow_mut().push(sender);
            vec![OnceCell::new(); links.len()].into()
        });
        let message = sends[find(links, receiver).ok()?].get_or_init(|| {
            let (at, work_left) = (At(&self.tables, sender), &self.tables.work_left);
            // What is read must not alter the work that an edit is counted for.
            let before = work_left.replace(crate::model::WORK_IN_EDITS);
            let sent = shape.send(&at, value, receiver, &mut scratch.borrow_mut());
            work_left.set(before);
            sent.map(|it| Box::new([it.clone(), it.mirrored(sender)]))
        });
        message.as_deref()
    }
}
