//! Keeps the certified row with which an excluded owner's log ends.
//!
//! After a rollback, it shows the notaries exactly how far that log was sealed. The owner's signature
//! cannot: its key may have been stolen, and a copy may go on beyond the seal.
//! The last row under a replaced key is kept too, since the owner may never run with the new one.

use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_check::{Certified, Row};
use inquest_log::Head;
use inquest_roster::{NodeId, Signed, Time, decode, encode};
use inquest_seal::ends_a_key;
use inquest_store::LogStore;
use serde::{Deserialize, Serialize};

use super::Context;

/// How often a seal is fetched, until one has the exclusion or the new key.
const SEAL_AGE_MS: u64 = 1_000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct LastRow {
    excerpt: Option<Arc<Excerpt>>,
    /// Whether the notaries have since had a shorter row.
    was_lost: bool,
}

impl LastRow {
    pub fn load(store: &LogStore) -> Self {
        let bytes = store.last_row().inspect_err(|error| tracing::error!("{error}"));
        bytes.ok().flatten().and_then(|bytes| decode(&bytes).ok()).unwrap_or_default()
    }

    /// Call it about once a second.
    pub fn tend(&mut self, store: &LogStore, context: &mut Context) {
        let (owner, cluster) = (store.owner(), context.cluster);
        let Some(seal) = context.last_seal().filter(|seal| excludes(seal, owner, context)) else {
            if !cluster.roster().is_active(owner) {
                context.recent_seal(SEAL_AGE_MS);
            } else if owner != context.me {
                self.keep_at_rotation(store, context);
            }
            return;
        };
        let kept = self.closed();
        if kept < closed(seal.row(owner))
            || kept == closed(seal.row(owner)) && self.is_from_rotation(context)
        {
            *self = Self { excerpt: Some(Arc::new(seal.seal().excerpt(owner))), was_lost: false };
        } else if kept > closed(seal.row(owner)) && !self.was_lost {
            self.was_lost = true;
        } else {
            return;
        }
        self.save(store);
    }

    /// Once a new key is sealed, the row has all that was confirmed under the key of this copy's tail.
    fn keep_at_rotation(&mut self, store: &LogStore, context: &mut Context) {
        let (owner, rosters) = (store.owner(), context.cluster.rosters());
        let is_replaced =
            |head: &Signed<Head>, version| rosters.is_rotated(owner, head.roster_version, version);
        let Some(tail) = store.head().filter(|it| is_replaced(it, rosters.latest().version)) else {
            return;
        };
        let version = |seal: &Certified| seal.seal().header.next_roster_version;
        let Some(seal) = context.last_seal().filter(|it| is_replaced(&tail, version(it))) else {
            context.recent_seal(SEAL_AGE_MS);
            return;
        };
        let row = seal.row(owner).filter(|row| is_replaced(&row.head, version(seal)));
        if self.closed() < closed(row) {
            self.keep(Arc::new(seal.seal().excerpt(owner)), store);
        }
    }

    /// Then the owner was active, and its log may have gone on.
    fn is_from_rotation(&self, context: &Context) -> bool {
        let rosters = context.cluster.rosters();
        self.excerpt.as_deref().is_some_and(|it| {
            !rosters.excludes(it.node, it.header.next_roster_version) && ends_a_key(it, rosters)
        })
    }

    /// Takes a row, if that is later than the one that it has.
    pub fn keep(&mut self, excerpt: Arc<Excerpt>, store: &LogStore) {
        if self.closed() < closed(excerpt.row.as_ref()) {
            *self = Self { excerpt: Some(excerpt), was_lost: false };
            self.save(store);
        }
    }

    /// The row that the notaries have lost, whether or not its log had ended there.
    pub fn taken_back(&self) -> Option<&Arc<Excerpt>> {
        self.excerpt.as_ref().filter(|_| self.was_lost)
    }

    pub fn into_excerpt(self) -> Option<Arc<Excerpt>> {
        self.excerpt
    }

    fn closed(&self) -> Time {
        closed(self.excerpt.as_ref().and_then(|it| it.row.as_ref()))
    }

    fn save(&self, store: &LogStore) {
        if let Err(error) = store.keep_last_row(&encode(self)) {
            tracing::error!("{error}");
        }
    }

    /// Whether it is from before the rollback, and `seal` has that row or can get it back.
    pub fn is_final(&self, seal: &Certified, context: &Context) -> bool {
        self.excerpt.as_ref().is_some_and(|it| {
            Some(it.header.time) <= context.lost_seal
                && !self.is_from_rotation(context)
                && (self.closed() <= closed(seal.row(it.node))
                    || self.lost(seal, context).is_some())
        })
    }

    /// The owner's head in the lost seal, if it was excluded all the way from this row to that seal.
    /// A later readmission does not change that.
    pub fn head_at_rollback(&self, context: &Context) -> Option<Head> {
        let Excerpt { header, node, row, .. } = self.excerpt.as_deref()?;
        let (rosters, versions) =
            (context.cluster.rosters(), header.next_roster_version..=context.lost_version);
        let is_out = |version| rosters.excludes(*node, version);
        let was_out =
            Some(header.time) <= context.lost_seal && !versions.is_empty() && { versions }
                .all(is_out);
        row.as_ref().filter(|_| was_out).map(|row| row.head.body)
    }

    /// The row to give back, if the notaries have lost it and `seal` still excludes the owner.
    pub fn lost(&self, seal: &Certified, context: &Context) -> Option<&Arc<Excerpt>> {
        let is_last = |it: &&Arc<Excerpt>| {
            let rosters = context.cluster.rosters();
            rosters.is_excluded_since(it.node, it.header.next_roster_version)
                && it.certificate.has_correct_signer(&it.header, rosters)
                && excludes(seal, it.node, context)
        };
        self.taken_back().filter(is_last)
    }

    /// Likewise if the owner was let back in or given a new key meanwhile and is now out, and this copy
    /// has no block from that time.
    pub fn lost_before_return(
        &self,
        tail: &Signed<Head>,
        seal: &Certified,
        context: &Context,
    ) -> Option<&Arc<Excerpt>> {
        let rosters = context.cluster.rosters();
        self.taken_back().filter(|it| {
            let version = it.header.next_roster_version;
            tail.roster_version <= version
                && (!self.is_from_rotation(context)
                    || rosters.is_rotated(it.node, tail.roster_version, version))
                && self.closed() > closed(seal.row(it.node))
                && rosters.is_excluded_since(it.node, seal.seal().header.next_roster_version)
                && it.certificate.has_correct_signer(&it.header, rosters)
        })
    }
}

fn closed(row: Option<&Row>) -> Time {
    row.map_or(Time(0), |row| row.head.body.closed)
}

/// Whether the seal after this one can take no head of `owner`.
pub(super) fn excludes(seal: &Certified, owner: NodeId, context: &Context) -> bool {
    context.cluster.rosters().excludes(owner, seal.seal().header.next_roster_version)
}
