//! Holds an owner to the blocks that this copy had when the notaries lost their seals.
//!
//! Nothing is published if those blocks are soon sealed again, and that is so for a correct owner that runs,
//! unless this node lags. Otherwise askers get the [heads](KeptHeads), and look for them in the sealed log.

use std::iter::successors;
use std::mem::take;

use inquest_check::KeptHeads;
use inquest_log::Head;
use inquest_roster::{Signed, Time};
use inquest_store::{LogStore, SignedBlock};

use super::last_row::LastRow;
use super::{Context, WitnessOutput};
use crate::NEVER;

/// How long the blocks may take to be sealed again. Askers wait that out, and could not wait for a
/// liar that takes its time.
pub const UNSEALED_PATIENCE_MS: u64 = 6_000;
/// A witness that comes back can get the new branch before the proof of the rollback.
const EARLIER_MS: u64 = 60_000;
/// The wait for a newer seal grows with the time since the rollback, between these two.
const SEAL_AGE_MS: [u64; 2] = [900, 30_000];

#[derive(Default)]
pub(super) struct LostTime {
    /// The latest lost seal that is known, and since when.
    lost: (Time, Time),
    /// Those that are neither published nor sealed again.
    branches: Vec<Branch>,
    has_published: bool,
    /// The copy as it was before a block came that did not extend it, and until when that counts.
    earlier: (Branch, Time),
}

#[derive(Default)]
struct Branch {
    heads: Vec<Signed<Head>>,
}

impl LostTime {
    pub fn load(store: &LogStore) -> Self {
        let resealed = store.resealed().inspect_err(|error| tracing::error!("{error}"));
        Self { lost: (resealed.ok().flatten().unwrap_or_default(), Time(0)), ..Self::default() }
    }

    /// Call it before `block` becomes the tail.
    pub fn note_tail(
        &mut self,
        store: &LogStore,
        block: &SignedBlock,
        last_row: &LastRow,
        context: &Context,
    ) {
        let is_leap = store.head().is_some_and(|tail| tail.body != block.label.previous);
        self.note_rollback(store, last_row, context);
        if is_leap && context.now >= self.earlier.1 {
            self.earlier = (Branch::until(store, NEVER), context.now.plus_ms(EARLIER_MS));
        }
    }

    /// Call it with each seal, and about once a second. A row that is short of the copy is left alone
    /// unless it `may_lack` confirmed writes.
    pub fn tend(
        &mut self,
        store: &LogStore,
        last_row: &LastRow,
        may_lack: bool,
        context: &mut Context,
    ) {
        self.note_rollback(store, last_row, context);
        if self.branches.is_empty() {
            return;
        }
        let ((lost, since), [least_ms, most_ms]) = (self.lost, SEAL_AGE_MS);
        context.recent_seal((context.now.ms_since(since) / 8).clamp(least_ms, most_ms));
        let Some(seal) = context.last_seal().filter(|seal| seal.time() > lost) else { return };
        let (owner, sealed) = (store.owner(), seal.row(store.owner()).map(|row| row.head.body));
        let is_late = may_lack && context.now.ms_since(since) >= UNSEALED_PATIENCE_MS;
        for branch in take(&mut self.branches) {
            let Some(last) = branch.heads.first().map(|head| head.body) else { continue };
            let is_on_it = sealed.is_none_or(|it| are_of_one_branch(store, &last, &it));
            let is_short = sealed.is_none_or(|it| it.blocks < last.blocks);
            if !is_on_it || is_short && is_late {
                self.has_published = true;
                context.out.push(WitnessOutput::Kept(KeptHeads { owner, heads: branch.heads }));
            } else if is_short {
                self.branches.push(branch);
            }
        }
        // Or else each start would find the copy behind the seal, and publish.
        if self.branches.is_empty()
            && !self.has_published
            && let Err(error) = store.note_resealed(lost)
        {
            tracing::error!("{error}");
        }
    }

    fn note_rollback(&mut self, store: &LogStore, last_row: &LastRow, context: &Context) {
        let Some(lost) = context.lost_seal.filter(|&lost| lost > self.lost.0) else { return };
        let (earlier, until) = take(&mut self.earlier);
        (self.lost, self.has_published) = ((lost, context.now), false);
        // What an excluded owner signed beyond its last row was never sealed, and it may come back without.
        let end = last_row.head_at_rollback(context).filter(|head| store.has(head));
        self.branches.extend((end.is_none() && context.now < until).then_some(earlier));
        self.branches.push(Branch::until(store, end.map_or(lost, |head| head.closed)));
    }
}

impl Branch {
    fn until(store: &LogStore, time: Time) -> Self {
        Self { heads: heads_by(store, time) }
    }
}

/// The last head that closed by `time`, and earlier ones as far as the copy has them.
pub(super) fn heads_by(store: &LogStore, time: Time) -> Vec<Signed<Head>> {
    let head = |blocks: u64| Some(store.label(blocks.checked_sub(1)?)?.head);
    let tail = store.head().map_or(Head::EMPTY, |tail| tail.body);
    let (mut low, mut high) = (if tail.closed <= time { tail.blocks } else { 0 }, tail.blocks);
    while low < high {
        let middle = high - (high - low) / 2;
        let stored = store.last_before(middle).and_then(|number| head(number + 1));
        match stored.is_none_or(|it| it.body.closed <= time) {
            true => low = middle,
            false => high = middle - 1,
        }
    }
    let last = store.last_before(low);
    last.into_iter().flat_map(|last| KeptHeads::lengths(last + 1)).map_while(head).collect()
}

/// Blocks on both sides of a gap may be of different branches.
fn are_of_one_branch(store: &LogStore, one: &Head, other: &Head) -> bool {
    let (shorter, longer) = (one.blocks.min(other.blocks), one.blocks.max(other.blocks));
    let lower = |&start: &u64| Some(store.run_start(start)).filter(|&lower| lower < start);
    store.has(one) && store.has(other) && successors(Some(longer), lower).any(|it| it < shorter)
}
