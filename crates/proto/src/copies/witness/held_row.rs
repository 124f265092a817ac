//! Keeps the last certified row that an owner has given to a witness which the row does not name.
//!
//! After a rollback, it shows the [survey](crate::survey) that the copy was sealed.

use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_roster::{Time, decode, encode};
use inquest_store::LogStore;

use super::Context;

/// The pause after one that fails, since each costs the check of a certificate.
const DISTRUST_MS: u64 = 500;

#[derive(Default)]
pub(crate) struct HeldRow {
    /// The time of the last seal that this process has saved.
    sealed_at: Time,
    distrusted_until: Time,
}

impl HeldRow {
    pub fn load(store: &LogStore) -> Option<Arc<Excerpt>> {
        decode(&store.held_row().inspect_err(|error| tracing::error!("{error}")).ok()??).ok()
    }

    pub(super) fn keep(&mut self, excerpt: &Excerpt, store: &LogStore, context: &Context) {
        let is_news = excerpt.header.time > self.sealed_at && context.now >= self.distrusted_until;
        if !is_news || excerpt.row.as_ref().is_none_or(|row| !store.has(&row.head.body)) {
            return;
        }
        if excerpt.verify(context.cluster.rosters()).is_err() {
            return self.distrusted_until = context.now.plus_ms(DISTRUST_MS);
        }
        self.sealed_at = excerpt.header.time;
        if let Err(error) = store.keep_held_row(&encode(excerpt)) {
            tracing::error!("{error}");
        }
    }
}
