//! The proof that release 0.3.0 kept when its notaries went on from an earlier seal than their last.

use std::sync::Arc;

use inquest_check::LostSeal;
use inquest_check::seal::Excerpt;
use inquest_roster::{NodeId, Rosters, Time};
use serde::{Deserialize, Serialize};

/// Two certified seals that no one history has, shown by one node's rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    /// From the history that was given up.
    pub lost: Arc<Excerpt>,
    pub later: Arc<Excerpt>,
}

impl Rollback {
    /// How many a node has.
    pub const MAX_KEPT: usize = 4;

    pub fn lost_seal(&self) -> LostSeal {
        LostSeal::of(&self.lost.header, &self.later)
    }

    /// Whether `node` was active under any roster that the lost seals may have been under.
    pub fn may_concern(&self, node: NodeId, rosters: &Rosters) -> bool {
        let last = self.lost.header.next_roster_version;
        let first = self.later.row.as_ref().map_or(0, |row| row.head.roster_version.min(last));
        (first..=last).any(|version| rosters.version(version).is_none_or(|it| it.is_active(node)))
    }

    /// Whether `node`, whose row is now `closed` at this time, may have had a later one in the lost seals.
    pub fn may_have_cut(&self, node: NodeId, closed: Time, rosters: &Rosters) -> bool {
        closed < self.lost.header.time && self.may_concern(node, rosters)
    }

    /// Former notaries can make up one that passes this, but none that [is genuine](Self::is_genuine).
    pub fn is_certified(&self, rosters: &Rosters) -> bool {
        self.later.rules_out(&self.lost)
            && [&self.lost, &self.later].iter().all(|it| it.verify(rosters).is_ok())
    }

    pub fn is_genuine(&self, rosters: &Rosters) -> bool {
        [&self.lost, &self.later].iter().all(|it| it.has_correct_signer(rosters))
            && self.is_certified(rosters)
    }
}
