//! Both ends of a [`Fetch`].

use std::iter::successors;

use inquest_log::{Head, Touched};
use inquest_roster::Rosters;
use inquest_store::{LogStore, SignedBlock};

use super::{Fetch, leads_to};

/// A reply ends with the block that takes it past this size.
pub(super) const REPLY_BYTES: usize = 1 << 20;
const MAX_REPLY_BLOCKS: usize = 256;

impl Fetch {
    /// What a store can give at once.
    pub(super) fn answer(&self, store: &LogStore) -> Vec<SignedBlock> {
        let (mut blocks, mut bytes, mut wanted) = (Vec::new(), 0, self.head);
        while wanted.blocks > self.down_to && bytes < REPLY_BYTES && blocks.len() < MAX_REPLY_BLOCKS
        {
            let Some(block) = store.block_at_hand(&wanted) else { break };
            bytes += block.packed_bytes();
            wanted = block.label.previous;
            blocks.push(block);
        }
        blocks
    }

    /// The label of the last block that a store has before the one that is asked for. A replaced key
    /// proves nothing, so under one that follows the last which the pages with it link to the `sealed` head or the tail.
    pub(super) fn next_best(
        &self,
        store: &LogStore,
        rosters: &Rosters,
        sealed: Option<Head>,
    ) -> Option<Vec<SignedBlock>> {
        let is_above = |it: &LogStore| {
            it.label(self.head.blocks).is_some_and(|next| next.previous.root == self.head.root)
        };
        let branch = store.branches().find(is_above).filter(|_| !is_above(store));
        let store = branch.as_ref().unwrap_or(store);
        let aside = store.label_of(&self.head).filter(|_| !store.has(&self.head));
        let stored = || store.label(store.last_before(self.head.blocks.checked_sub(1)?)?);
        let label = aside.and_then(|it| store.label_of(&it.previous)).or_else(stored)?;
        let last = SignedBlock { label, pages: Vec::new() };
        if rosters.later_keys(self.owner, last.label.head.roster_version).is_empty() {
            return Some(vec![last]);
        }
        let tail = store.head()?.body;
        let linked = |blocks: u64| {
            let (label, pages) =
                (store.label(blocks.checked_sub(1)?)?, Touched::new(store.in_passing()));
            let links =
                sealed.iter().chain([&tail]).filter(|it| leads_to(&label.head.body, it, &pages));
            (links.count() > 0).then(|| SignedBlock { label, pages: pages.packed() })
        };
        // Where a taller subtree of the history ends, fewer of the missing pages are needed.
        let mut ends = successors(Some(last.head().blocks), |it| Some(it & it.checked_sub(1)?));
        Some(ends.find_map(linked).into_iter().chain([last]).collect())
    }

    /// The blocks of a reply, up to the first that is not what was asked for or fails `check`.
    pub(crate) fn verified<T>(
        self,
        rosters: &Rosters,
        blocks: Vec<SignedBlock>,
        mut check: impl FnMut(&SignedBlock) -> Option<T>,
    ) -> impl Iterator<Item = (SignedBlock, T)> {
        blocks.into_iter().take(MAX_REPLY_BLOCKS).scan(self.head, move |wanted, block| {
            let head = block.head();
            let asked_for = (head.root, head.blocks) == (wanted.root, wanted.blocks);
            if !asked_for || head.blocks <= self.down_to || !block.is_signed_by(rosters, self.owner)
            {
                return None;
            }
            *wanted = block.label.previous;
            check(&block).map(|content| (block, content))
        })
    }
}
