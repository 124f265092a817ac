//! Decides when a client may be told that a block is saved.
//!
//! Three copies are not enough. Another process with this key may be taking over the log, and it
//! looks only where the seal points. So a block is saved once it is sealed, or else once every
//! witness that a seal may name holds it, and none of them has seen a [`Claim`] that is still live.
//!
//! That process may have an old seal, but then goes on from no block later than that seal's time. So
//! a replaced witness is needed until the sealed head has passed the time of its replacement.
//!
//! [`Claim`]: crate::copies::CopyMessage::Claim

use inquest_log::Head;
use inquest_roster::{COPIES, NodeId, Time};

use super::{Candidate, Replicator};

#[derive(Default)]
pub(super) struct Promise {
    /// The first holders in the sealed row.
    sealed: Vec<NodeId>,
    /// Each holder of a head that is reported and not yet sealed, with the last such head's blocks.
    reported: Vec<(NodeId, u64)>,
    /// Each holder that an earlier seal may name, with a time at which it no longer was.
    former: Vec<(NodeId, Time)>,
    saved: Option<Head>,
}

impl Promise {
    /// Takes the row of the seal of `time`.
    pub fn sealed(&mut self, time: Time, head: &Head, holders: &[NodeId]) {
        let named: Vec<_> = holders.iter().copied().take(COPIES).collect();
        let settled = self.reported.extract_if(.., |&mut (_, blocks)| blocks <= head.blocks);
        let dropped = self.sealed.iter().copied().chain(settled.map(|(node, _)| node));
        let dropped = dropped.filter(|node| !named.contains(node));
        self.former.extend(dropped.map(|node| (node, time.max(head.closed))));
        self.former.retain(|&(_, until)| head.closed <= until);
        self.sealed = named;
    }

    pub fn reported(&mut self, head: &Head, holders: &[NodeId]) {
        self.reported.retain(|(node, _)| !holders.contains(node));
        self.reported.extend(holders.iter().map(|&node| (node, head.blocks)));
    }

    /// Whether a process that is starting now may take `node` for one of the witnesses.
    pub fn names(&self, node: NodeId) -> bool {
        self.named().any(|named| named == node)
    }

    fn named(&self) -> impl Iterator<Item = NodeId> {
        let reported = self.reported.iter().map(|&(node, _)| node);
        self.sealed.iter().copied().chain(reported).chain(self.former.iter().map(|&(node, _)| node))
    }

    pub fn keep(&mut self, head: Head) {
        if head.blocks > self.blocks() {
            self.saved = Some(head);
        }
    }

    fn blocks(&self) -> u64 {
        self.saved.map_or(0, |head| head.blocks)
    }
}

impl Replicator {
    /// The latest head that every later sealed head will extend. It only moves forward.
    pub fn saved(&self) -> Option<&Head> {
        self.promise.saved.as_ref()
    }

    /// Saves what the named witnesses hold, ahead of its seal.
    pub(super) fn save(&mut self) {
        // Until one of its blocks is sealed, an earlier incarnation can still displace this one.
        let Some(copied) = self.copied.as_ref().filter(|_| self.promise.saved.is_some()) else {
            return;
        };
        if self.promise.sealed.len() < copied.holders.len() {
            return;
        }
        let held_by = |node: NodeId| {
            let candidate = self.candidates.iter().find(|candidate| candidate.node == node);
            candidate
                .filter(|candidate| !candidate.is_claimed(&self.sealed))
                .map_or(0, Candidate::held)
        };
        let named = self.promise.named().filter(|&node| self.rosters.latest().is_active(node));
        let blocks = named.map(held_by).fold(copied.head.body.blocks, u64::min);
        if blocks == copied.head.body.blocks {
            self.promise.keep(copied.head.body);
        } else if blocks > self.promise.blocks()
            && let Some(label) = self.store.label(blocks - 1)
        {
            self.promise.keep(label.head.body);
        }
    }
}
