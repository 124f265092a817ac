//! Shows an owner the heads in this copy that its log may lack, so that it can take back their writes.
//!
//! Only the owner can tell what is abandoned, and it may be down or be rolled back again. So it is
//! shown them ever more seldom, for as long as they are kept.

use inquest_check::seal::Excerpt;
use inquest_log::{Head, Log};
use inquest_roster::{Rosters, Signed, Time};
use inquest_store::LogStore;

use super::Context;
use super::held_row::HeldRow;
use crate::copies::branches::{ends_below_gaps, is_noted, noted_heads};
use crate::copies::message::ProvenStray;
use crate::copies::{CopyMessage, leads_to};

const FIRST_PAUSE_MS: u64 = 1_000;
const MAX_PAUSE_MS: u64 = 16_000;
/// The newest this many are shown.
const MAX_SHOWN: usize = 32;

#[derive(Default)]
pub(super) struct Strays {
    /// How many blocks were aside at the last look, and the heads that they end in.
    aside: (usize, Vec<Signed<Head>>),
    /// The roster version at the last look, and the heads here that the roster notes.
    noted: (u32, Vec<Signed<Head>>),
    /// With the era, since its doubts let the owner take what it has passed over.
    shown: (u32, Vec<Signed<Head>>),
    pause_ms: u64,
    next_showing: Time,
}

impl Strays {
    /// The tail and its incarnation's earlier runs may be strays too, unless the owner's latest known
    /// incarnation `is_extending` it.
    pub fn show(
        &mut self,
        store: &LogStore,
        is_extending: bool,
        held: &HeldRow,
        context: &mut Context,
    ) {
        if self.aside.0 != store.count_aside() {
            self.aside = (store.count_aside(), store.ends_aside());
        }
        let (below_tail, mut heads) = ends_below_gaps(store);
        if !is_extending {
            heads.extend(store.head().into_iter().chain(below_tail));
        }
        heads.extend(self.aside.1.iter().take(MAX_SHOWN).cloned());
        heads.extend(store.branches().filter_map(|branch| branch.head()).take(MAX_SHOWN));
        // Under a former key, the owner takes no other head.
        let rosters = context.cluster.rosters();
        let version = rosters.latest().version;
        let has_former_key =
            heads.iter().any(|head| rosters.is_rotated(head.signer, head.roster_version, version));
        if has_former_key {
            if self.noted.0 != version {
                self.noted = (version, noted_heads(store, rosters));
            }
            heads.extend(self.noted.1.iter().rev().take(MAX_SHOWN).cloned());
        }
        let held = Vec::from_iter(held.all().filter(|it| has_former_key && is_cut_off(it, store)));
        let heads = (rosters.era_of(version), heads);
        if heads != self.shown {
            (self.shown, self.pause_ms) = (heads, FIRST_PAUSE_MS);
        } else if context.now >= self.next_showing {
            self.pause_ms = (2 * self.pause_ms).min(if held.is_empty() {
                MAX_PAUSE_MS
            } else {
                MAX_PAUSE_MS / 4
            });
        } else {
            return;
        }
        self.next_showing = context.now.plus_ms(self.pause_ms);
        for head in &self.shown.1 {
            context.send(store.owner(), CopyMessage::Stray(head.clone()));
        }
        for held in held {
            context.send(store.owner(), CopyMessage::SealedStray(held.clone()));
        }
        if has_former_key {
            for stray in proven_strays(&self.shown.1, store, rosters) {
                context.send(store.owner(), CopyMessage::ProvenStray(stray.into()));
            }
        }
    }
}

/// Those `ends` that the roster does not name, and that lead to a row from the archive.
fn proven_strays(ends: &[Signed<Head>], store: &LogStore, rosters: &Rosters) -> Vec<ProvenStray> {
    let rows = Vec::from_iter(HeldRow::archived(store));
    let prove = |end: &Signed<Head>| {
        rows.iter().find_map(|seal| {
            let (sealed, pages) = (seal.row.as_ref()?.head.body, store.in_passing());
            leads_to(&end.body, &sealed, &pages).then_some(())?;
            let extension = Log::new(&sealed, &pages).extension(end.body.blocks).ok()?;
            Some(ProvenStray { end: end.clone(), extension, seal: seal.clone() })
        })
    };
    ends.iter().filter(|it| !is_noted(rosters, it)).filter_map(prove).collect()
}

/// Whether no block of a later incarnation follows the row's head without a gap.
fn is_cut_off(held: &Excerpt, store: &LogStore) -> bool {
    held.row.as_ref().zip(store.head()).is_some_and(|(row, tail)| {
        row.head.incarnation == tail.incarnation || row.head.body.blocks < store.whole_from()
    })
}
