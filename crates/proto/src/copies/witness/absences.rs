//! Which nodes the seals show to be down. Such a node may have a log that it cannot offer to anyone.

use std::collections::BTreeMap;

use inquest_check::Certified;
use inquest_roster::{NodeId, Time};

/// A keeper whose own log ends this long before the seal may soon be passed over.
const SILENT_MS: u64 = 5_000;
/// One that is back has offered the logs of gone owners by then.
const RETURN_MS: u64 = 90_000;

/// When each was last seen to be down.
#[derive(Default)]
pub(super) struct Absences(BTreeMap<NodeId, Time>);

impl Absences {
    pub fn note(&mut self, seal: &Certified, now: Time) {
        self.0.retain(|_, seen| now.ms_since(*seen) < RETURN_MS);
        let nodes = seal.rows().map(|row| row.head.signer);
        self.0.extend(nodes.filter(|&node| !runs(seal, node)).map(|node| (node, now)));
    }

    /// Whether the node is down, or only just back.
    pub fn has(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }
}

pub(super) fn runs(seal: &Certified, node: NodeId) -> bool {
    seal.row(node).is_some_and(|row| seal.time().ms_since(row.head.body.closed) <= SILENT_MS)
}
