//! Which nodes the seals show to be down. Such a node may have a log that it cannot offer to anyone.

use std::collections::BTreeMap;

use inquest_check::Certified;
use inquest_roster::{NodeId, Roster, Time};

/// A keeper whose own log ends this long before the seal may soon be passed over.
const SILENT_MS: u64 = 5_000;
/// One that is back has offered the logs of gone owners by then.
const RETURN_MS: u64 = 90_000;
/// Up to this many may well be down together, even if they are most of a fleet.
const MAX_DOWN_TOGETHER: usize = 32;

#[derive(Default)]
pub(super) struct Absences {
    /// When each was last seen to be down.
    seen: BTreeMap<NodeId, Time>,
    /// Whether the last seal had most nodes late. They are then more likely starved than down.
    pub is_fleet_late: bool,
}

impl Absences {
    pub fn note(&mut self, seal: &Certified, roster: &Roster, now: Time) {
        self.seen.retain(|_, seen| now.ms_since(*seen) < RETURN_MS);
        let nodes = seal.rows().map(|row| row.head.signer);
        self.seen.extend(nodes.filter(|&node| !runs(seal, node)).map(|node| (node, now)));
        let late = roster.active().filter(|&node| !runs(seal, node)).count();
        self.is_fleet_late = late > MAX_DOWN_TOGETHER.max(roster.active().count() / 2);
    }

    /// Whether the node is down, or only just back.
    pub fn has(&self, node: NodeId) -> bool {
        self.seen.contains_key(&node)
    }
}

pub(super) fn runs(seal: &Certified, node: NodeId) -> bool {
    seal.row(node).is_some_and(|row| seal.time().ms_since(row.head.body.closed) <= SILENT_MS)
}
