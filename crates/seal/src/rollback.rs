//! Proof that the notaries have gone on from an earlier seal than their last.

use std::cmp::Reverse;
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

/// The latest rollbacks, each with the last of its lost seals that is known.
#[derive(Default)]
pub struct Rollbacks(Vec<Arc<Rollback>>);

impl Rollback {
    /// How many a node remembers.
    pub const MAX_KEPT: usize = 4;

    /// None if the later seal can be of the same history. Signatures are not checked.
    pub fn between(lost: &Arc<Excerpt>, later: &Arc<Excerpt>) -> Option<Self> {
        later.rules_out(lost).then(|| Self { lost: lost.clone(), later: later.clone() })
    }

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
        Self::between(&self.lost, &self.later).is_some()
            && is_vouched(&self.lost, rosters)
            && is_vouched(&self.later, rosters)
    }

    /// Whether `other` has the same lost seal or an earlier one, and shows the notaries to have gone no further back.
    pub(crate) fn implies(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| {
            let head = it.later.row.as_ref().map(|row| &row.head);
            head.map_or((Time(0), 0), |head| (head.body.closed, head.roster_version))
        });
        let is_lost = self.lost.header == other.lost.header || self.spans(other);
        is_lost && own.0 <= others.0 && own.1 <= others.1
    }

    /// Whether the seal of `other` lies between the backup and this one's, and both proofs show about
    /// the same backup. That seal may be made up, so nothing in it may reach further than this one.
    fn spans(&self, other: &Self) -> bool {
        let (Some(own_row), Some(others_row)) = (&self.later.row, &other.later.row) else {
            return false;
        };
        let (own, others) = (&self.lost.header, &other.lost.header);
        let kept = others_row.head.body.closed;
        kept <= own_row.head.body.closed.plus_ms(LostSeal::KEPT_SLACK_MS)
            && (kept < others.time && others.time < own.time)
            && others.horizon <= own.horizon
            && others.next_roster_version <= own.next_roster_version
    }

    /// Whether `other` is about the same rollback, and shows no later seal to be lost.
    fn covers(&self, other: &Self) -> bool {
        let kept = self.later.row.as_ref().map_or(Time(0), |row| row.head.body.closed);
        let lost = self.lost.header.time;
        // Without a row, it would pass for every earlier rollback.
        (kept.min(lost)..=lost).contains(&other.lost.header.time)
            && (self.later.row.is_some() || other.later.header.time > lost)
    }
}

impl Rollbacks {
    pub fn all(&self) -> &[Arc<Rollback>] {
        &self.0
    }

    pub fn wants(&self, new: &Rollback) -> bool {
        let later = self.0.iter().filter(|kept| kept.lost.header.time > new.lost.header.time);
        later.count() < Rollback::MAX_KEPT && !self.0.iter().any(|kept| kept.covers(new))
    }

    pub fn add(&mut self, new: Arc<Rollback>) {
        self.0.retain(|kept| !new.covers(kept));
        self.0.push(new);
        self.0.sort_by_key(|kept| Reverse(kept.lost.header.time));
        self.0.truncate(Rollback::MAX_KEPT);
    }
}

/// Whether it is certified, and not by liars alone.
pub(crate) fn is_vouched(excerpt: &Excerpt, rosters: &Rosters) -> bool {
    excerpt.has_correct_signer(rosters) && excerpt.verify(rosters).is_ok()
}
