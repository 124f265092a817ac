//! Which logs a node has yet to hold whole since it started, perhaps on an empty or an old disk.
//!
//! Until there are none, its disk is no reason to let another one go.

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::{Certified, Cluster};
use inquest_roster::{COPIES, NodeId, Time};

use super::replica::Replica;
use super::{Context, orphan};

/// How long an owner, or the keepers of one that is gone, have to offer a log. If they do not, they
/// have found other witnesses.
const OFFER_MS: u64 = 60_000;
const SEAL_AGE_MS: u64 = 5_000;
/// A keeper whose own log ends this long before the seal may soon be passed over.
const SILENT_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Refill {
    /// When the first seal came.
    since: Option<Time>,
    /// The logs that are not yet whole, from then on.
    lacking: BTreeSet<NodeId>,
}

impl Refill {
    /// The logs that are still lacking. None if that is not known yet, or was said to be none before.
    pub fn review(
        &mut self,
        replicas: &BTreeMap<NodeId, Replica>,
        context: &mut Context,
    ) -> Option<Vec<NodeId>> {
        if self.since.is_some() && self.lacking.is_empty() {
            return None;
        }
        let (me, now, cluster) = (context.me, context.now, context.cluster);
        if self.since.is_none_or(|since| now.ms_since(since) < OFFER_MS) {
            context.recent_seal(SEAL_AGE_MS);
        }
        let seal = context.last_seal()?;
        let since = *self.since.get_or_insert_with(|| {
            let is_kept = |&owner: &NodeId| owner == me || may_keep(me, owner, seal, cluster);
            let owners = cluster.roster().members().map(|(owner, _)| owner);
            self.lacking.extend(owners.filter(is_kept));
            now
        });
        self.lacking.retain(|&owner| {
            let Some(row) = seal.row(owner) else { return false };
            match replicas.get(&owner) {
                Some(replica) if owner == me || replica.is_on_duty() => !replica.is_whole(),
                Some(replica) if replica.has_all_up_to(&row.head.body) => false,
                _ => now.ms_since(since) < OFFER_MS,
            }
        });
        Some(self.lacking.iter().copied().collect())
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
