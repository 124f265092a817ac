//! Blocks that have given way to another history. A late report could still get them sealed, or
//! they may be the last copy of a write.
//!
//! Their frames stay where they were, and the file `aside` lists them. They are served like any
//! other block, by hash, until they expire or are [settled](LogStore::settle).

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;

use inquest_log::{Head, Packed, PageId};
use inquest_roster::Signed;

use super::LogStore;
use crate::cold::Stored;
use crate::{Folder, Label, SignedBlock};

const FILE: &str = "aside";
/// About 18 hours of blocks.
const MAX_BLOCKS: usize = 1 << 16;
/// How many blocks may be aside under one number. A read may have to try them all.
const MAX_RIVALS: usize = 8;

/// The number of each block, and the offset of its frame.
pub(super) type Aside = BTreeSet<(u64, u64)>;

pub(super) fn load(folder: &Folder) -> io::Result<Aside> {
    let saved = folder.load(FILE)?;
    Ok(saved.and_then(|bytes| inquest_roster::decode(&bytes).ok()).unwrap_or_default())
}

impl LogStore {
    /// Durably keeps what is stored under `numbers`, whatever takes its place. Fails with
    /// [`ErrorKind::QuotaExceeded`] if too much is aside already.
    pub fn set_aside(&self, numbers: impl IntoIterator<Item = u64>) -> io::Result<()> {
        let _writing = self.0.writing.lock();
        let mut aside = self.0.state.lock().aside.clone();
        let before = aside.len();
        for number in numbers {
            aside.extend(self.try_read(number, |it| Ok((number, it.frame(number)?)))?);
            if aside.len() > MAX_BLOCKS || aside.range(within(number..=number)).count() > MAX_RIVALS
            {
                let text = "a log has abandoned too many blocks since it was last sealed";
                return Err(io::Error::new(ErrorKind::QuotaExceeded, text));
            }
        }
        if aside.len() == before { Ok(()) } else { self.save_aside(aside) }
    }

    /// Lets go of what is aside wherever the store has the block that is under `sealed`.
    pub fn settle(&self, sealed: &Head) -> io::Result<()> {
        if self.0.state.lock().aside.is_empty() || !self.has(sealed) {
            return Ok(());
        }
        let settled = self.whole_from()..sealed.blocks;
        self.retain_aside(|number| !settled.contains(&number))
    }

    /// The block that ends in `head`, be it stored, aside or in a [branch](LogStore::branch).
    pub fn block_of(&self, head: &Head) -> Option<SignedBlock> {
        self.whole(self.stored_of(head)?, &|| true)
    }

    /// Whether it has that block's label, in any of those places.
    pub fn keeps(&self, head: &Head) -> bool {
        self.label_of(head).is_some() || self.branches().any(|branch| branch.has(head))
    }

    pub(super) fn stored_of(&self, head: &Head) -> Option<Stored> {
        let number = head.blocks.checked_sub(1)?;
        let mut rivals = self.stored(number).into_iter().chain(self.stored_aside(number));
        let own = rivals.find(|stored| stored.0.head().root == head.root);
        own.or_else(|| self.branches().find_map(|branch| branch.stored_of(head)))
    }

    /// Of the block that ends in `head`, be it stored or aside.
    pub fn label_of(&self, head: &Head) -> Option<Label> {
        let number = head.blocks.checked_sub(1)?;
        let frames = self.frames_aside(number..=number).into_iter();
        let aside = frames.filter_map(|frame| self.read(number, |it| it.label_at(frame, number)));
        let mut rivals = self.label(number).into_iter().chain(aside);
        rivals.find(|label| label.head.body.root == head.root)
    }

    pub fn blocks_aside(&self, number: u64) -> impl Iterator<Item = SignedBlock> {
        self.stored_aside(number).filter_map(|stored| self.whole(stored, &|| true))
    }

    pub fn labels_aside_at(&self, number: u64) -> impl Iterator<Item = Label> {
        self.stored_aside(number).map(|stored| stored.0.label)
    }

    fn stored_aside(&self, number: u64) -> impl Iterator<Item = Stored> {
        let frames = self.frames_aside(number..=number).into_iter();
        frames.filter_map(move |frame| self.read(number, |it| it.block_at(frame, number)))
    }

    pub fn count_aside(&self) -> usize {
        self.0.state.lock().aside.len()
    }

    /// The heads of the blocks aside, the longest first.
    pub fn heads_aside(&self) -> impl Iterator<Item = Signed<Head>> {
        self.labels_aside().map(|label| label.head)
    }

    /// Those of them that no other one extends.
    pub fn ends_aside(&self) -> Vec<Signed<Head>> {
        let mut extended = BTreeSet::new();
        let ends = self.labels_aside().filter(|label| {
            extended.insert(label.previous.root);
            !extended.remove(&label.head.body.root)
        });
        ends.map(|label| label.head).collect()
    }

    /// Every block of the log of `end` is stored or aside, from this one on.
    pub fn branch_start(&self, end: &Head) -> u64 {
        let fork = self.branch_aside(end).last().map_or(*end, |first| first.previous);
        if !self.has(&fork) {
            return fork.blocks;
        }
        let lower = |&start: &u64| Some(self.run_start(start)).filter(|&lower| lower < start);
        std::iter::successors(Some(fork.blocks), lower).last().unwrap_or(fork.blocks)
    }

    /// The labels of the blocks aside that lead to `end`, the last first.
    pub fn branch_aside(&self, end: &Head) -> impl Iterator<Item = Label> {
        let mut wanted = *end;
        self.labels_aside().filter(move |label| {
            let is_next = label.head.body == wanted;
            if is_next {
                wanted = label.previous;
            }
            is_next
        })
    }

    fn labels_aside(&self) -> impl Iterator<Item = Label> {
        let aside = self.0.state.lock().aside.clone();
        let label = |(number, frame)| self.read(number, |it| it.label_at(frame, number));
        aside.into_iter().rev().filter_map(label)
    }

    /// How many more blocks can be set aside.
    pub fn room_aside(&self) -> usize {
        MAX_BLOCKS.saturating_sub(self.count_aside())
    }

    /// Unchecked.
    pub(super) fn pages_aside(
        &self,
        id: PageId,
        is_wanted: &dyn Fn() -> bool,
    ) -> impl Iterator<Item = Packed> {
        let frames = self.frames_aside(id.block..=id.block).into_iter();
        frames.filter_map(move |frame| {
            let stored = || self.read(id.block, |it| it.block_at(frame, id.block));
            self.filled_in(self.read(id.block, |it| it.page_at(frame, id))?, stored, is_wanted)
        })
    }

    pub(super) fn frames_aside(&self, numbers: RangeInclusive<u64>) -> Vec<u64> {
        self.0.state.lock().aside.range(within(numbers)).map(|&(_, frame)| frame).collect()
    }

    pub(super) fn retain_aside(&self, keep: impl Fn(u64) -> bool) -> io::Result<()> {
        let _writing = self.0.writing.lock();
        let mut aside = self.0.state.lock().aside.clone();
        let before = aside.len();
        aside.retain(|&(number, _)| keep(number));
        if aside.len() == before { Ok(()) } else { self.save_aside(aside) }
    }

    fn save_aside(&self, aside: Aside) -> io::Result<()> {
        match aside.is_empty() {
            true => self.0.folder.remove(FILE)?,
            false => self.0.folder.save(FILE, &inquest_roster::encode(&aside))?,
        }
        self.0.state.lock().aside = aside;
        Ok(())
    }
}

fn within(numbers: RangeInclusive<u64>) -> RangeInclusive<(u64, u64)> {
    (*numbers.start(), 0)..=(*numbers.end(), u64::MAX)
}
