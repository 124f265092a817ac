//! Proof that a head extends an earlier one, for a notary that keeps nothing but heads.

use serde::{Deserialize, Serialize};

use crate::history::{Fork, Peaks, Summary, peaks_of, seek};
use crate::{Block, Head, Log, Page, Read, Unread};

/// The latest blocks are listed one by one, and older ones in as few subtrees as possible.
pub(crate) const RECENT_BLOCKS: usize = 32;
const MAX_STEPS: usize = RECENT_BLOCKS + 2 * 64;

/// Proves a head against its base, and against any of the 32 heads before the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extension {
    base: Peaks,
    /// The subtrees since, with their levels.
    steps: Vec<(u32, Summary)>,
}

/// An [`Extension`] without its base, if the receiver has that already.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abridged {
    base: Option<Peaks>,
    steps: Vec<(u32, Summary)>,
}

impl Abridged {
    /// The inverse of [`Extension::abridged`].
    pub fn restored(self, known: Option<&Extension>) -> Option<Extension> {
        let base = self.base.or_else(|| Some(known?.base.clone()))?;
        Some(Extension { base, steps: self.steps })
    }
}

impl Extension {
    pub(crate) fn at(base: Peaks) -> Self {
        Self { base, steps: Vec::new() }
    }

    /// Whether `new` is `old` with one or more blocks appended.
    pub fn proves(&self, old: Option<&Head>, new: &Head) -> bool {
        self.peaks_proven(old, new).is_some()
    }

    /// What [`Self::ending_at`] gives for `new`, if this [proves](Self::proves) it.
    pub fn proven_end(&self, old: Option<&Head>, new: &Head) -> Option<Self> {
        self.peaks_proven(old, new).filter(|it| !it.peaks.is_empty()).map(Self::at)
    }

    fn peaks_proven(&self, old: Option<&Head>, new: &Head) -> Option<Peaks> {
        let is = |peaks: &Peaks, head: &Head| {
            peaks.blocks == head.blocks && peaks.summary() == Summary::of(head)
        };
        let grows = old.is_none_or(|old| old.blocks < new.blocks);
        if !grows || !self.base.is_valid() || self.steps.len() > MAX_STEPS {
            return None;
        }
        let mut peaks = self.base.clone();
        let mut met_old = old.is_none_or(|old| *old == Head::EMPTY || is(&peaks, old));
        for &(level, summary) in &self.steps {
            peaks.push(level, summary, |_, _| {})?;
            met_old = met_old || old.is_some_and(|old| is(&peaks, old));
        }
        (met_old && is(&peaks, new)).then_some(peaks)
    }

    /// Adds the next block, which this node packed.
    pub fn push(&mut self, block: &Block) {
        let Some(Ok(header)) = block.pages.get(1).map(Page::unpack) else { return };
        self.steps.push((0, Summary { hash: header.hash(), ..Summary::of(&block.head) }));
        if let Some(aged) = self.steps.len().checked_sub(RECENT_BLOCKS + 1) {
            self.merge_back(aged, block.head.blocks.saturating_sub(RECENT_BLOCKS as u64));
        }
    }

    /// Moves the base up to `blocks`. False if that head is no longer provable: use
    /// [`Log::extension`] then.
    pub fn rebase(&mut self, blocks: u64) -> bool {
        let (mut base, mut steps) = (self.base.clone(), self.steps.iter());
        while base.blocks < blocks {
            let step = steps.next();
            if step.and_then(|&(level, summary)| base.push(level, summary, |_, _| {})).is_none() {
                return false;
            }
        }
        let exact = base.blocks == blocks;
        if exact {
            *self = Self { base, steps: steps.copied().collect() };
        }
        exact
    }

    /// The smallest extension that proves the same head against exactly `old`.
    pub fn narrowed(&self, old: Option<&Head>) -> Self {
        let lengths = self.steps.iter().map(|&(level, _)| 1 << level.min(63));
        let end = lengths.fold(self.base(), u64::saturating_add);
        let mut narrow = self.clone();
        if self.base.is_valid()
            && narrow.rebase(old.filter(|old| old.blocks > 0).map_or(end, |old| old.blocks))
        {
            let mut blocks = narrow.base();
            for (level, summary) in std::mem::take(&mut narrow.steps) {
                blocks = blocks.saturating_add(1 << level.min(63));
                narrow.steps.push((level, summary));
                narrow.merge_back(narrow.steps.len() - 1, blocks);
            }
        }
        narrow
    }

    /// The one extension that is based at `head` and has no steps, if this one leads there.
    pub fn ending_at(&self, head: &Head) -> Option<Self> {
        let mut end = self.clone();
        let arrives =
            self.base.is_valid() && self.steps.len() <= MAX_STEPS && end.rebase(head.blocks);
        let exact = arrives && end.steps.is_empty() && !end.base.peaks.is_empty();
        (exact && end.base.summary() == Summary::of(head)).then_some(end)
    }

    /// Leaves out the base if `known` has the same one.
    pub fn abridged(self, known: Option<&Self>) -> Abridged {
        let base = Some(self.base).filter(|base| known.is_none_or(|known| known.base != *base));
        Abridged { base, steps: self.steps }
    }

    /// The last blocks that each have a step of their own, the latest first.
    pub(crate) fn last_headers(&self) -> impl Iterator<Item = &Summary> {
        self.steps.iter().rev().map_while(|(level, header)| (*level == 0).then_some(header))
    }

    /// As [`Self::narrowed`], but it still shows the headers of so many last blocks.
    pub fn narrowed_to_last_blocks(&self, old: Option<&Head>, blocks: usize) -> Self {
        let mut earlier = self.clone();
        let last = earlier.steps.split_off(self.steps.len().saturating_sub(blocks));
        let mut narrow = earlier.narrowed(old);
        narrow.steps.extend(last);
        narrow
    }

    /// The number of blocks in the base.
    pub fn base(&self) -> u64 {
        self.base.blocks
    }

    /// The extension that ends at this one's base, and that head without its count of events.
    pub fn start(&self) -> Option<(Self, Head)> {
        self.base.is_valid().then(|| (Self::at(self.base.clone()), self.base.head(0)))
    }

    /// Merges the step at `index`, which ends at `blocks`, with its left siblings.
    fn merge_back(&mut self, mut index: usize, blocks: u64) {
        let since_loss = blocks.saturating_sub(self.base.blocks - self.base.since_loss());
        while index > 0 && self.steps[index].0 < since_loss.max(1).trailing_zeros() {
            let ((left_level, left), (level, right)) = (self.steps[index - 1], self.steps[index]);
            if left_level != level {
                break;
            }
            self.steps.remove(index);
            index -= 1;
            self.steps[index] = (level + 1, Fork(left, right).seal(blocks, level + 1).0.summary);
        }
    }
}

impl Log<'_> {
    /// Whether this log once had the head `earlier`. It reads only the way to that head's last block.
    pub fn begins_with(&self, earlier: &Head) -> Read<bool> {
        let reached = |blocks, _: &Summary| blocks >= earlier.blocks;
        let (mut peaks, last) = seek(self.head(), self.pages, 0, reached)?;
        let fits = peaks.push(0, last.summary, |_, _| {}).is_some();
        Ok(fits && peaks.head(earlier.events) == *earlier)
    }

    /// The longest head of fewer `blocks` that follows from the way to the block `number` alone.
    pub fn head_beside(&self, number: u64, blocks: u64) -> Read<Option<Head>> {
        Ok(seek(self.head(), self.pages, 0, |end, _| end > number)?.0.head_before(blocks))
    }

    /// Proves this head to a notary whose row has `base` blocks, or is one of the latest heads.
    /// No extension reaches back over a total loss.
    pub fn extension(&self, base: u64) -> Read<Extension> {
        let latest = peaks_of(self.head(), self.pages)?;
        let loss = latest.blocks - latest.since_loss();
        if base >= latest.blocks {
            return (base == latest.blocks).then(|| Extension::at(latest)).ok_or(Unread::Unsealed);
        }
        let from = |level, start| seek(self.head(), self.pages, level, |blocks, _| blocks > start);
        let mut extension = Extension::at(from(0, base.max(loss))?.0);
        let recent = latest.blocks.saturating_sub(RECENT_BLOCKS as u64);
        let mut at = extension.base();
        while at < latest.blocks {
            let fits = recent.saturating_sub(at).max(1).ilog2();
            let (_, subtree) = from(fits.min((at - loss).trailing_zeros()), at)?;
            extension.steps.push((subtree.level, subtree.summary));
            at = subtree.blocks;
        }
        Ok(extension)
    }
}
