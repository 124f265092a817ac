//! The logs of running owners that a starting node may have kept as a spare, on the disk before this one.
//!
//! Such a copy is made good once this node has the log whole again, or the spares that have taken its
//! place do. A node that is enlisted only after it was ready has lost nothing, and stays ready.

use std::collections::BTreeSet;

use inquest_check::Certified;
use inquest_roster::{COPIES, NodeId};

use super::Context;
use super::absences::runs;
use crate::copies::{CopyMessage, Span};

/// Only this many of the first in line that run can be made to wait, whomever a lying owner names.
const REACH: usize = 2 * COPIES;

#[derive(Default)]
pub(super) struct SpareLogs {
    has_been_ready: bool,
    /// The owners whose logs this node has had whole.
    whole: BTreeSet<NodeId>,
    /// Each owner and holder that has been asked for its word, and those that have given it.
    asked: BTreeSet<(NodeId, NodeId)>,
    vouched: BTreeSet<(NodeId, NodeId)>,
}

impl SpareLogs {
    /// Whether the node has to wait for `owner`'s log, unless its own copy is whole.
    pub fn awaits(&mut self, owner: NodeId, seal: &Certified, context: &mut Context) -> bool {
        let is_open = !self.has_been_ready && !self.whole.contains(&owner);
        let Some(row) = seal.row(owner).filter(|_| is_open) else { return false };
        let (me, holders) = (context.me, &row.holders[..row.holders.len().min(COPIES)]);
        let line = context.cluster.rosters().duties().witness_line(owner);
        let ahead = line.take_while(|&node| node != me);
        let ahead: Vec<_> =
            ahead.filter(|&node| runs(seal, node) || holders.contains(&node)).take(REACH).collect();
        if ahead.len() == REACH {
            return false;
        }
        if holders.contains(&me) {
            return true;
        }
        let mut awaited = holders.to_vec();
        awaited.retain(|&node| !ahead.contains(&node) && !self.vouched.contains(&(owner, node)));
        for &holder in &awaited {
            self.asked.insert((owner, holder));
            context.send(holder, CopyMessage::AskSpan(Span::whole(owner, row.head.body)));
        }
        !awaited.is_empty()
    }

    pub fn vouched(&mut self, holder: NodeId, span: &Span) {
        if span.is_whole() {
            self.vouched.extend(self.asked.take(&(span.owner, holder)));
        }
    }

    pub fn note_whole(&mut self, owner: NodeId) {
        self.whole.insert(owner);
    }

    pub fn note_ready(&mut self) {
        *self = Self { has_been_ready: true, ..Self::default() };
    }
}
