//! Shows an owner the heads in this copy that its log may lack, so that it can take back their writes.
//!
//! Only the owner can tell what is abandoned, and it may be down or be rolled back again. So it is
//! shown them ever more seldom, for as long as they are kept.

use std::iter::successors;

use inquest_log::Head;
use inquest_roster::{Signed, Time};
use inquest_store::LogStore;

use super::Context;
use super::rescue::once_sealed;
use crate::copies::{CopyMessage, was_quarantined};

const FIRST_PAUSE_MS: u64 = 1_000;
const MAX_PAUSE_MS: u64 = 16_000;
/// How many runs of blocks below a gap are looked at.
const MAX_RUNS: usize = 8;
/// The newest this many are shown.
const MAX_SHOWN: usize = 32;

#[derive(Default)]
pub(super) struct Strays {
    /// How many blocks were aside at the last look, and the heads that they end in.
    aside: (usize, Vec<Signed<Head>>),
    shown: Vec<Signed<Head>>,
    pause_ms: u64,
    next_showing: Time,
}

impl Strays {
    /// The tail may be a stray too, unless the owner's latest known incarnation `is_extending` it.
    pub fn show(&mut self, store: &LogStore, is_extending: bool, context: &mut Context) {
        if self.aside.0 != store.count_aside() {
            self.aside = (store.count_aside(), store.ends_aside());
        }
        let tail = store.head();
        let is_earlier = |head: &Signed<Head>| {
            tail.as_ref().is_some_and(|tail| tail.incarnation != head.incarnation)
        };
        let mut heads: Vec<_> = ends_below_gaps(store).filter(is_earlier).collect();
        heads.extend(tail.filter(|_| !is_extending));
        heads.extend(self.aside.1.iter().take(MAX_SHOWN).cloned());
        if heads != self.shown {
            (self.shown, self.pause_ms) = (heads, FIRST_PAUSE_MS);
        } else if context.now >= self.next_showing {
            self.pause_ms = (2 * self.pause_ms).min(MAX_PAUSE_MS);
        } else {
            return;
        }
        self.next_showing = context.now.plus_ms(self.pause_ms);
        for head in &self.shown {
            context.send(store.owner(), CopyMessage::Stray(head.clone()));
        }
        let (owner, rosters) = (store.owner(), context.cluster.rosters());
        let has_returned = rosters.latest().is_active(owner);
        if has_returned && self.shown.iter().any(|head| was_quarantined(rosters, head)) {
            context.send(owner, once_sealed(store, rosters));
        }
    }
}

fn ends_below_gaps(store: &LogStore) -> impl Iterator<Item = Signed<Head>> {
    let first = store.last_before(store.whole_from()).filter(|&last| last >= store.floor());
    let lasts = successors(first, |&last| store.last_before(store.run_start(last + 1)));
    lasts.take(MAX_RUNS).filter_map(|last| Some(store.label(last)?.head))
}
