//! Which logs a node has yet to hold whole since it started, perhaps on an empty or an old disk,
//! or since the roster gave it another duty.
//!
//! Until there are none, its disk is no reason to let another one go. No wait ends with time: only a
//! whole copy ends it, or a seal or roster by which others are to keep the log. Any notary may hand out
//! an old seal, so the node's own log is lacking until a seal has its present incarnation, and no
//! earlier seal settles anything.

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::{Certified, Cluster};
use inquest_roster::{COPIES, Hash, Incarnation, NodeId, Time};

use super::absences::runs;
use super::former_duties::FormerDuties;
use super::replica::Replica;
use super::{Context, orphan};
use crate::copies::wholeness::is_retained;

/// How long the keepers of a gone owner have to offer its log. Then this node looks for it itself.
const OFFER_MS: u64 = 30_000;
/// How old a seal may be in that time, and afterwards.
const SEAL_AGE_MS: u64 = 5_000;
const LATER_SEAL_AGE_MS: u64 = 15_000;
/// A copy that lacks no more than this of the newest blocks stays whole.
const TRAILING_BLOCKS: u64 = 2;
/// One that has kept up with its owner has this long to fetch more, as after a burst.
const CATCH_UP_MS: u64 = 30_000;

#[derive(Default)]
pub(super) struct Refill {
    /// When the first seal came.
    since: Option<Time>,
    /// The one that this node records under. A seal without it may be of any age.
    incarnation: Option<Incarnation>,
    whole: BTreeMap<NodeId, Whole>,
    pub former_duties: FormerDuties,
    /// As of the last review.
    lacking: Option<Vec<NodeId>>,
    /// The seal of that review, and the logs that this node has nothing to do with under it. To find a log's
    /// keepers among nodes that are mostly late takes long, and such a seal stays the latest for long.
    unconcerned: Option<(Hash, BTreeSet<NodeId>)>,
}

/// A copy as it was when it was last seen whole.
#[derive(Default)]
struct Whole {
    blocks: u64,
    setbacks: u64,
    /// When, if it was level with its owner's offers. A seal alone may not show all of the log.
    kept_up: Option<Time>,
}

impl Refill {
    /// Judges every copy afresh, since the last incarnation may have ended with a lost seal.
    pub fn announced(&mut self, incarnation: Incarnation) {
        (self.incarnation, self.lacking, self.unconcerned) = (Some(incarnation), None, None);
        self.whole.clear();
        self.former_duties = FormerDuties::default();
    }

    /// Call it with each roster version, and with the first seal of an era, which may have other rows.
    pub fn roster_changed(&mut self) {
        (self.lacking, self.unconcerned) = (None, None);
    }

    /// Whether any copy has turned out not to be whole after all.
    pub fn revoke(&mut self, replicas: &BTreeMap<NodeId, Replica>, now: Time) -> bool {
        let known = self.whole.len();
        self.whole
            .retain(|owner, whole| replicas.get(owner).is_none_or(|it| whole.follow(it, now)));
        let has_revoked = self.whole.len() < known;
        self.lacking.take_if(|_| has_revoked);
        has_revoked
    }

    /// The logs that are still lacking, if that is known and has changed.
    pub fn review(
        &mut self,
        replicas: &mut BTreeMap<NodeId, Replica>,
        context: &mut Context,
    ) -> Option<Vec<NodeId>> {
        let (me, now, cluster) = (context.me, context.now, context.cluster);
        if self.lacking.as_ref().is_some_and(Vec::is_empty) {
            return None;
        }
        let own_row = context.last_seal().and_then(|seal| seal.row(me));
        let is_fresh = own_row.is_some_and(|row| Some(row.head.incarnation) == self.incarnation);
        if !is_fresh || self.lacking.is_some() {
            context.recent_seal(if self.is_overdue(now) { LATER_SEAL_AGE_MS } else { SEAL_AGE_MS });
        }
        context.wants_seal |= !is_fresh && self.incarnation.is_some();
        let seal = context.last_seal()?;
        self.since.get_or_insert(now);
        let rowless = cluster.roster().active().filter(|&node| seal.row(node).is_none());
        let mut lacking = Vec::new();
        let rows = seal.rows().filter(|row| is_retained(row, cluster.rosters(), seal.time()));
        let name = seal.seal().header.hash();
        let known = self.unconcerned.take().filter(|(under, _)| *under == name);
        let mut unconcerned = known.map(|(_, owners)| owners).unwrap_or_default();
        for owner in rows.map(|row| row.head.signer).chain(rowless) {
            if unconcerned.contains(&owner) && !replicas.contains_key(&owner) {
                continue;
            }
            let sealed = seal.row(owner).map(|row| &row.head.body);
            let keepers = keepers(me, owner, seal, cluster);
            let is_keeper = owner == me || keepers.contains(&me);
            if !is_keeper {
                self.whole.remove(&owner);
            }
            let mut is_lacking = match seal.row(owner).filter(|_| is_fresh) {
                _ if is_keeper => !self.whole.contains_key(&owner),
                Some(row) => {
                    let named = &row.holders[..row.holders.len().min(COPIES)];
                    let holders = if is_gone(owner, seal, cluster) { &keepers } else { named };
                    self.former_duties.awaits(row, holders, seal, context)
                }
                None => false,
            };
            unconcerned.extend((!is_keeper && !is_lacking).then_some(owner));
            let replica = replicas.get(&owner);
            let is_whole = || match replica {
                Some(replica) if owner == me => is_fresh && replica.is_whole(),
                Some(replica) if replica.is_on_duty() => replica.is_whole_with(sealed),
                _ => sealed
                    .is_none_or(|head| replica.is_some_and(|it| it.has_all_up_to(head, context))),
            };
            if is_lacking && is_whole() {
                is_lacking = false;
                if !is_keeper {
                    self.former_duties.note_whole(owner);
                } else if is_fresh {
                    let whole = replica.map(|replica| Whole::of(replica, now));
                    self.whole.insert(owner, whole.unwrap_or_default());
                }
            }
            if let Some(replica) = replicas.get_mut(&owner) {
                replica.set_awaited(is_lacking && self.is_overdue(now));
            }
            lacking.extend(is_lacking.then_some(owner));
        }
        self.unconcerned = Some((name, unconcerned));
        if is_fresh && lacking.is_empty() {
            self.former_duties.note_ready();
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

impl Whole {
    fn of(replica: &Replica, now: Time) -> Self {
        let kept_up = replica.is_witnessing().then_some(now);
        Self { blocks: replica.blocks(), setbacks: replica.setbacks(), kept_up }
    }

    /// Whether the copy still counts as whole.
    fn follow(&mut self, replica: &Replica, now: Time) -> bool {
        // A block may be damaged, or one that was given up may turn up.
        if replica.setbacks() != self.setbacks {
            return false;
        }
        if !replica.is_on_duty() {
            return true;
        }
        if !replica.has_branches() {
            return false;
        }
        if replica.is_whole() {
            *self = Self::of(replica, now);
            return true;
        }
        replica.lacks_up_to() <= self.blocks.saturating_add(TRAILING_BLOCKS)
            || self.kept_up.is_some_and(|at| now.ms_since(at) < CATCH_UP_MS)
    }
}

/// An owner that is gone does not go back to its line. Its log stays with those who hold it, and
/// passes on only in place of one that is silent.
pub(super) fn keepers(
    me: NodeId,
    owner: NodeId,
    seal: &Certified,
    cluster: &Cluster,
) -> Vec<NodeId> {
    let Some(row) = seal.row(owner).filter(|_| is_gone(owner, seal, cluster)) else {
        return cluster.rosters().duties().witness_line(owner).take(COPIES).collect();
    };
    orphan::keepers(row, seal, cluster.rosters(), |node| node == me || runs(seal, node))
}

fn is_gone(owner: NodeId, seal: &Certified, cluster: &Cluster) -> bool {
    !cluster.roster().is_active(owner) || orphan::is_gone(seal, owner)
}
