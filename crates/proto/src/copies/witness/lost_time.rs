//! Holds an owner to the blocks that this copy had when the notaries lost their seals.
//!
//! Nothing is published while the sealed row is in the copy, and that is so for a correct owner unless this
//! node lags. Otherwise askers get the [heads](KeptHeads), and look for them in the sealed log.

use std::iter::successors;
use std::mem::take;

use inquest_check::KeptHeads;
use inquest_log::Head;
use inquest_roster::{Signed, Time};
use inquest_store::{LogStore, SignedBlock};

use super::{Context, WitnessOutput};
use crate::NEVER;

/// How long a sealed head may take to get into the copy.
const PATIENCE_MS: u64 = 5_000;
/// A witness that comes back can get the new branch before the proof of the rollback.
const EARLIER_MS: u64 = 60_000;
/// The wait for a newer seal grows with the time since the rollback, between these two.
const SEAL_AGE_MS: [u64; 2] = [2_000, 30_000];

#[derive(Default)]
pub(super) struct LostTime {
    /// The latest lost seal that is known, and since when.
    lost: (Time, Time),
    /// Those that are neither published nor sealed again.
    branches: Vec<Branch>,
    /// The copy as it was before a block came that did not extend it, and until when that counts.
    earlier: (Branch, Time),
}

#[derive(Default)]
struct Branch {
    heads: Vec<Signed<Head>>,
    /// A sealed head that is not known to be of this branch, and since when.
    stranger: Option<(Head, Time)>,
}

impl LostTime {
    /// Call it before `block` becomes the tail.
    pub fn note_tail(&mut self, store: &LogStore, block: &SignedBlock, context: &Context) {
        let is_leap = store.head().is_some_and(|tail| tail.body != block.label.previous);
        self.note_rollback(store, context);
        if is_leap && context.now >= self.earlier.1 {
            self.earlier = (Branch::until(store, NEVER), context.now.plus_ms(EARLIER_MS));
        }
    }

    /// Call it about once a second.
    pub fn tend(&mut self, store: &LogStore, context: &mut Context) {
        self.note_rollback(store, context);
        if self.branches.is_empty() {
            return;
        }
        let ((lost, since), [least_ms, most_ms]) = (self.lost, SEAL_AGE_MS);
        context.recent_seal((context.now.ms_since(since) / 8).clamp(least_ms, most_ms));
        let seal = context.last_seal().filter(|seal| seal.time() > lost);
        if let Some(row) = seal.and_then(|seal| seal.row(store.owner())) {
            self.branches.retain_mut(|branch| branch.review(store, row.head.body, context));
        }
    }

    fn note_rollback(&mut self, store: &LogStore, context: &Context) {
        let Some(lost) = context.lost_seal.filter(|&lost| lost != self.lost.0) else { return };
        let (earlier, until) = take(&mut self.earlier);
        self.lost = (lost, context.now);
        self.branches.extend((context.now < until).then_some(earlier));
        self.branches.push(Branch::until(store, lost));
    }
}

impl Branch {
    fn until(store: &LogStore, time: Time) -> Self {
        Self { heads: heads_by(store, time), stranger: None }
    }

    /// Whether it is still open, after a look at the `sealed` head.
    fn review(&mut self, store: &LogStore, sealed: Head, context: &mut Context) -> bool {
        let Some(last) = self.heads.first().map(|head| head.body) else { return false };
        let (sealed, since) = self.stranger.take().unwrap_or((sealed, context.now));
        if are_of_one_branch(store, &last, &sealed) {
            return sealed.blocks < last.blocks;
        }
        if store.has(&last) && context.now.ms_since(since) < PATIENCE_MS {
            self.stranger = Some((sealed, since));
            return true;
        }
        let heads = KeptHeads { owner: store.owner(), heads: take(&mut self.heads) };
        context.out.push(WitnessOutput::Kept(heads));
        false
    }
}

/// The last head that closed by `time`, and earlier ones as far as the copy has them.
fn heads_by(store: &LogStore, time: Time) -> Vec<Signed<Head>> {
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
