//! Keeps a certified row whose head this copy has, where the rows that the notaries give would not do.
//!
//! Those name a replaced witness no longer, and they run ahead of a disk from a backup. After a rollback
//! or a loss, this one shows the [survey](crate::survey) that the copy was sealed.
//!
//! A row proves no block below a gap in the copy, and once the owner has a new key nothing else does. So an
//! earlier row stays for as long as such a gap lies above it.

use std::io;
use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_roster::{Time, decode, encode};
use inquest_store::LogStore;

use super::Context;

/// The pause after one that fails, since each costs the check of a certificate.
const DISTRUST_MS: u64 = 500;
/// Most copies catch up this soon after a start, and then no write is needed.
const CATCH_UP_MS: u64 = 3_000;
/// For so many runs of blocks below a gap, the latest, a row is kept.
const MAX_LOWER: usize = 3;

pub(crate) struct HeldRow {
    pub excerpt: Option<Arc<Excerpt>>,
    /// Those below a gap, oldest first.
    lower: Vec<Arc<Excerpt>>,
    /// One that the node started with, when that was, and how many blocks the copy had then.
    at_start: Option<(Arc<Excerpt>, Time, u64)>,
    distrusted_until: Time,
}

impl HeldRow {
    pub fn load(store: &LogStore) -> Self {
        let [last, lower] = [store.held_row(), store.lower_rows()]
            .map(|bytes| bytes.inspect_err(|error| tracing::error!("{error}")).ok().flatten());
        let excerpt = last.and_then(|bytes| decode(&bytes).ok());
        let lower = lower.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default();
        Self { excerpt, lower, at_start: None, distrusted_until: Time(0) }
    }

    /// Those that have come with blocks from the archive. The copy has only the way from their heads to those.
    pub fn archived(store: &LogStore) -> impl Iterator<Item = Arc<Excerpt>> {
        store.archived_rows().into_iter().filter_map(|bytes| decode(&bytes).ok())
    }

    /// The latest first.
    pub fn all(&self) -> impl Iterator<Item = &Arc<Excerpt>> {
        self.excerpt.iter().chain(self.lower.iter().rev())
    }

    pub(super) fn start_with(&mut self, excerpt: Arc<Excerpt>, store: &LogStore, now: Time) {
        if is_held(&excerpt, store) {
            self.at_start = Some((excerpt, now, blocks(store)));
        }
    }

    /// Call it about once a second.
    pub(super) fn tend(&mut self, store: &LogStore, context: &Context) {
        self.at_start.take_if(|(.., then)| {
            *then != blocks(store) && store.is_complete() && store.given_up().is_empty()
        });
        let row = context.last_seal().and_then(|seal| seal.row(store.owner()));
        let is_behind = |(_, since, then): &mut (_, Time, u64)| {
            context.now.ms_since(*since) >= CATCH_UP_MS
                && row.is_some_and(|it| it.head.body.blocks > *then)
        };
        if let Some((excerpt, ..)) = self.at_start.take_if(is_behind) {
            self.keep(excerpt, store, context);
        }
    }

    pub(super) fn keep(&mut self, excerpt: Arc<Excerpt>, store: &LogStore, context: &Context) {
        if let Some((first, ..)) = self.at_start.take() {
            self.keep(first, store, context);
        }
        let rosters = context.cluster.rosters();
        let is_news = self.excerpt.as_ref().is_none_or(|it| it.header.time < excerpt.header.time);
        if !is_news || context.now < self.distrusted_until || !is_held(&excerpt, store) {
            return;
        }
        if excerpt.verify(rosters).is_err() {
            return self.distrusted_until = context.now.plus_ms(DISTRUST_MS);
        }
        if let Err(error) = self.replace(excerpt, store) {
            tracing::error!("{error}");
        }
    }

    fn replace(&mut self, excerpt: Arc<Excerpt>, store: &LogStore) -> io::Result<()> {
        let is_below_a_gap = |it: &Arc<Excerpt>| {
            it.row.as_ref().is_some_and(|row| row.head.body.blocks < store.whole_from())
                && is_held(it, store)
        };
        if let Some(old) = self.excerpt.clone().filter(is_below_a_gap) {
            let run = |it: &Excerpt| it.row.as_ref().map(|it| store.run_start(it.head.body.blocks));
            self.lower.retain(|it| is_below_a_gap(it) && run(it) != run(&old));
            self.lower.push(old);
            self.lower.drain(..self.lower.len().saturating_sub(MAX_LOWER));
            store.keep_lower_rows(&encode(&self.lower))?;
        }
        store.keep_held_row(&encode(self.excerpt.insert(excerpt)))
    }
}

fn is_held(excerpt: &Excerpt, store: &LogStore) -> bool {
    excerpt.row.as_ref().is_some_and(|row| store.has(&row.head.body))
}

fn blocks(store: &LogStore) -> u64 {
    store.head().map_or(0, |tail| tail.body.blocks)
}
