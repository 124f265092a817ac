//! The logs that a starting node may have kept on the disk before this one, as a spare or under an
//! earlier roster.
//!
//! Such a copy is made good once this node has the log whole again, or the nodes that have taken its
//! place do. A node that is enlisted only after it was ready has lost nothing, and stays ready.

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::{Certified, Row};
use inquest_roster::{COPIES, Duties, NodeId};

use super::Context;
use super::absences::runs;
use crate::copies::{CopyMessage, Span};

/// Only this many of the first in line that run can be made to wait, whomever a lying owner names.
/// So can as many in other racks, one of which may have the only copy there.
const REACH: usize = 2 * COPIES;

#[derive(Default)]
pub(super) struct FormerDuties {
    has_been_ready: bool,
    /// The owners whose logs this node has had whole.
    whole: BTreeSet<NodeId>,
    /// For each owner, who was ahead of this node in each earlier line that had it within reach.
    once_ahead: BTreeMap<NodeId, BTreeSet<Vec<NodeId>>>,
    /// Each owner and holder that has been asked for its word, and those that have given it.
    asked: BTreeSet<(NodeId, NodeId)>,
    vouched: BTreeSet<(NodeId, NodeId)>,
}

impl FormerDuties {
    /// Whether the node has to wait for the log that is now with the `holders`, unless its own copy is whole.
    pub fn awaits(
        &mut self,
        row: &Row,
        holders: &[NodeId],
        seal: &Certified,
        context: &mut Context,
    ) -> bool {
        let (me, owner, rosters) = (context.me, row.head.signer, context.cluster.rosters());
        if self.has_been_ready || self.whole.contains(&owner) {
            return false;
        }
        let ahead_under = |duties: &Duties| {
            let counts = |&node: &NodeId| node == me || runs(seal, node) || holders.contains(&node);
            let mut line: Vec<_> = duties.witness_line(owner).filter(counts).take(REACH).collect();
            line.truncate(line.iter().position(|&node| node == me)?);
            Some(line)
        };
        let once_ahead = self.once_ahead.entry(owner);
        let once_ahead =
            once_ahead.or_insert_with(|| rosters.former_duties().filter_map(ahead_under).collect());
        let ahead = ahead_under(rosters.duties());
        let mut awaited = holders.to_vec();
        awaited.retain(|node| {
            once_ahead.iter().chain(&ahead).any(|ahead| !ahead.contains(node))
                && !self.vouched.contains(&(owner, *node))
        });
        let duties = rosters.duties();
        let apart = duties.witness_line(owner).filter(|&node| !duties.fail_together(owner, node));
        let mut apart = apart.filter(|&node| node == me || runs(seal, node)).take(REACH);
        if awaited.contains(&me) || holders.contains(&me) && apart.any(|node| node == me) {
            return true;
        }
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
