//! Keeps the certified row with which a log ends under a key that is excluded or replaced.
//!
//! After a rollback, it shows the [survey](crate::survey) exactly how far that log was sealed. The
//! owner's signature cannot: its key may have been stolen, and a copy may go on beyond the seal.

use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_check::{Certified, Row};
use inquest_roster::{Time, decode, encode};
use inquest_store::LogStore;
use serde::{Deserialize, Serialize};

use super::Context;

/// How often a seal is fetched, until one has the exclusion or the new key.
const SEAL_AGE_MS: u64 = 1_000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LastRow {
    pub excerpt: Option<Arc<Excerpt>>,
    /// Part of the file's format.
    _unused: bool,
}

impl LastRow {
    pub fn load(store: &LogStore) -> Self {
        let bytes = store.last_row().inspect_err(|error| tracing::error!("{error}"));
        bytes.ok().flatten().and_then(|bytes| decode(&bytes).ok()).unwrap_or_default()
    }

    /// Call it about once a second.
    pub(super) fn tend(&mut self, store: &LogStore, context: &mut Context) {
        let Some(tail) = store.head() else { return };
        let (owner, rosters) = (store.owner(), context.cluster.rosters());
        let ends_key = |version| {
            rosters.excludes(owner, version)
                || rosters.is_rotated(owner, tail.roster_version, version)
        };
        let version = |seal: &Certified| seal.seal().header.next_roster_version;
        let Some(seal) = context.last_seal().filter(|seal| ends_key(version(seal))) else {
            if ends_key(rosters.latest().version) {
                context.recent_seal(SEAL_AGE_MS);
            }
            return;
        };
        // Of two proofs of one row, an exclusion says more: that the log did not go on.
        let rank = |row, version| (closed(row), rosters.excludes(owner, version));
        let kept = self.excerpt.as_ref();
        let kept = kept.map(|it| rank(it.row.as_ref(), it.header.next_roster_version));
        if kept < Some(rank(seal.row(owner), version(seal))) {
            self.save(Arc::new(seal.seal().excerpt(owner)), store);
        }
    }

    /// Takes a row, if that is later than the one that it has.
    pub(super) fn keep(&mut self, excerpt: Arc<Excerpt>, store: &LogStore) {
        let kept = self.excerpt.as_ref().and_then(|it| it.row.as_ref());
        if closed(kept) < closed(excerpt.row.as_ref()) {
            self.save(excerpt, store);
        }
    }

    fn save(&mut self, excerpt: Arc<Excerpt>, store: &LogStore) {
        self.excerpt = Some(excerpt);
        if let Err(error) = store.keep_last_row(&encode(self)) {
            tracing::error!("{error}");
        }
    }
}

fn closed(row: Option<&Row>) -> Time {
    row.map_or(Time(0), |row| row.head.body.closed)
}
