//! Which logs a node has yet to hold whole since it started, perhaps on an empty or an old disk.
//!
//! Until there are none, its disk is no reason to let another one go. No wait ends with time: only a
//! whole copy ends it, or a seal or roster by which others are to keep the log.

use std::collections::BTreeMap;

use inquest_check::{Certified, Cluster};
use inquest_roster::{COPIES, NodeId, Time};

use super::replica::Replica;
use super::{Context, orphan};

/// How long the keepers of a gone owner have to offer its log. Then this node looks for it itself.
const OFFER_MS: u64 = 30_000;
/// How old a seal may be in that time, and afterwards.
const SEAL_AGE_MS: u64 = 5_000;
const LATER_SEAL_AGE_MS: u64 = 15_000;
/// A keeper whose own log ends this long before the seal may soon be passed over.
const SILENT_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Refill {
    /// When the first seal came.
    since: Option<Time>,
    /// The logs that have been whole since, each with the end of any gap that was given up.
    whole: BTreeMap<NodeId, Option<u64>>,
    /// As of the last review.
    lacking: Option<Vec<NodeId>>,
}

impl Refill {
    /// The logs that are still lacking, if that is known and has changed.
    pub fn review(
        &mut self,
        replicas: &mut BTreeMap<NodeId, Replica>,
        context: &mut Context,
    ) -> Option<Vec<NodeId>> {
        let (me, now, cluster) = (context.me, context.now, context.cluster);
        let known = self.whole.len();
        // Blocks that were given up may turn up, as when a retired keeper is started again.
        self.whole.retain(|owner, given_up| {
            let gap_end = replicas.get(owner).and_then(Replica::gap_end);
            gap_end.zip(*given_up).is_none_or(|(end, given_up)| end >= given_up)
        });
        if self.whole.len() == known && self.lacking.as_ref().is_some_and(Vec::is_empty) {
            return None;
        }
        context.recent_seal(if self.is_overdue(now) { LATER_SEAL_AGE_MS } else { SEAL_AGE_MS });
        let seal = context.last_seal()?;
        self.since.get_or_insert(now);
        let mut lacking = Vec::new();
        for row in seal.rows() {
            let owner = row.head.signer;
            let mut is_lacking = !self.whole.contains_key(&owner)
                && (owner == me || may_keep(me, owner, seal, cluster));
            if let Some(replica) = replicas.get_mut(&owner) {
                let is_whole = || match owner == me || replica.is_on_duty() {
                    true => replica.is_whole(),
                    false => replica.has_all_up_to(&row.head.body),
                };
                if is_lacking && is_whole() {
                    self.whole.insert(owner, replica.gap_end());
                    is_lacking = false;
                }
                replica.set_awaited(is_lacking && self.is_overdue(now));
            }
            lacking.extend(is_lacking.then_some(owner));
        }
        (self.lacking.replace(lacking.clone()).as_ref() != Some(&lacking)).then_some(lacking)
    }

    /// The lacking logs, once they should have been offered.
    pub fn overdue(&self, now: Time) -> Vec<NodeId> {
        self.lacking.clone().filter(|_| self.is_overdue(now)).unwrap_or_default()
    }

    fn is_overdue(&self, now: Time) -> bool {
        self.since.is_some_and(|since| now.ms_since(since) >= OFFER_MS)
    }
}

/// An owner that is gone does not go back to its line. Its log stays with those who hold it, and
/// passes on only in place of one that is silent.
fn may_keep(me: NodeId, owner: NodeId, seal: &Certified, cluster: &Cluster) -> bool {
    let is_gone = !cluster.roster().is_active(owner) || orphan::is_gone(seal, owner);
    let Some(row) = seal.row(owner).filter(|_| is_gone) else {
        return cluster.rosters().duties().witness_line(owner).take(COPIES).any(|node| node == me);
    };
    let runs = |node| {
        seal.row(node).is_some_and(|row| seal.time().ms_since(row.head.body.closed) <= SILENT_MS)
    };
    let candidates = orphan::candidates(row, cluster.rosters());
    candidates.filter(|&node| node == me || runs(node)).take(COPIES).any(|node| node == me)
}
