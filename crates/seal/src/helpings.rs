//! A short request can have a reply of megabytes. So a peer gets each such reply once, and again only
//! when the first must have been lost.

use std::collections::BTreeMap;

use inquest_roster::{Hash, NodeId, Time};

use crate::intervals::Intervals;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Large {
    Changes(Hash),
    Ledger,
    Seal,
}

/// When each peer may have each again.
#[derive(Default)]
pub(crate) struct Helpings(BTreeMap<(NodeId, Large), Time>);

impl Helpings {
    pub fn grant(&mut self, peer: NodeId, reply: Large, intervals: Intervals, now: Time) -> bool {
        self.0.retain(|_, again_at| now < *again_at);
        let is_first = !self.0.contains_key(&(peer, reply));
        self.0.entry((peer, reply)).or_insert(now.plus_ms(intervals.transfer_ms()));
        is_first
    }
}
