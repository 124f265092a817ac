//! Offers the notaries the head of an owner that is gone, if a rollback may have taken its row back.
//!
//! Without a rollback nothing is offered: what was not sealed was never confirmed.

use std::sync::Arc;

use inquest_check::Row;
use inquest_roster::Time;
use inquest_seal::{Report, has_lapsed, rescuers};
use inquest_store::LogStore;

use super::{Context, WitnessOutput};
use crate::copies::extension;

/// The notaries may never take the head, so after this many offers they become rare.
const PROMPT_OFFERS: u32 = 60;
const PAUSE_MS: u64 = 1_000;
const LONG_PAUSE_MS: u64 = 20_000;

#[derive(Default)]
pub(super) struct Rescue {
    /// The latest lost seal, and how many offers have been made since that became known.
    offers: (Time, u32),
    next_offer: Time,
}

/// Whether the copy goes beyond a row from before a seal that is lost.
pub(super) fn is_wanted(store: &LogStore, context: &Context) -> bool {
    let Some(((lost, seal), tail)) = context.lost_seal.zip(context.last_seal()).zip(store.head())
    else {
        return false;
    };
    let is_behind =
        |row: &Row| row.head.body.closed < lost && row.head.body.blocks < tail.body.blocks;
    seal.row(store.owner()).is_none_or(is_behind)
}

impl Rescue {
    pub fn offer(&mut self, store: &LogStore, context: &mut Context) {
        let Some(lost) = context.lost_seal else { return };
        if self.offers.0 != lost {
            *self = Self { offers: (lost, 0), next_offer: context.now };
        }
        // A seal from before the rollback still has the row.
        if context.last_seal().is_none_or(|seal| seal.time() <= lost) {
            context.wants_seal = true;
        }
        if context.now < self.next_offer || !is_wanted(store, context) {
            return;
        }
        let Some((seal, head)) = context.last_seal().zip(store.head()) else { return };
        self.offers.1 = self.offers.1.saturating_add(1);
        let pause_ms = if self.offers.1 < PROMPT_OFFERS { PAUSE_MS } else { LONG_PAUSE_MS };
        self.next_offer = context.now.plus_ms(pause_ms);
        context.recent_seal(4 * pause_ms);

        let (rosters, owner) = (context.cluster.rosters(), store.owner());
        let row = seal.row(owner).map(|row| &row.head);
        let has_lapsed =
            row.is_some_and(|row| has_lapsed(row, seal.time(), rosters, rosters.latest().version));
        let sealed = row.map_or(0, |row| row.body.blocks);
        let Ok(extension) = extension(store, &head.body, sealed, has_lapsed) else { return };
        let report = Arc::new(Report { head, extension, holding: None });
        let offer = |notary| WitnessOutput::Report(notary, report.clone());
        context.out.extend(rescuers(rosters, owner).map(offer));
    }
}
