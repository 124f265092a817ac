//! What is left of a node's inputs when its log is not whole.

use std::collections::BTreeMap;
use std::io;
use std::iter::successors;

use inquest_check::seal::{LossKind, SealedLoss};
use inquest_log::{Head, Log, Read, Unchanged};
use inquest_roster::{Rosters, Time};
use inquest_rules::Tuple;
use inquest_store::{LogStore, SignedBlock};

use super::stranded::{Kind, LastWrites, Stranded, writes_in};
use super::verdict::writer;
use crate::copies::is_oversize;
use crate::recorder::Recorder;

/// The writes in whichever blocks can still be read, back to the latest snapshot among them. A damaged
/// block costs only its own writes, and a damaged snapshot not even those.
#[derive(Default)]
pub(crate) struct Remnants {
    /// By the time at which each block was closed, and its number.
    blocks: BTreeMap<(Time, u64), Vec<Stranded>>,
    /// The latest block that needs no earlier one.
    base: Option<(Time, u64)>,
    /// The head before and after each block that was read, by its number.
    read: BTreeMap<u64, [Head; 2]>,
}

/// What a node goes on with, when it cannot rebuild its state.
#[derive(Default)]
pub(crate) struct Remains {
    /// The inputs and choices that stand, in the order in which they were given.
    pub standing: Vec<Tuple>,
    /// The blocks since the last snapshot that nobody gave.
    pub holes: Vec<SealedLoss>,
}

impl Remnants {
    pub fn read(store: &LogStore) -> io::Result<Self> {
        let (mut remnants, mut end) = (Self::default(), u64::MAX);
        store.reread()?;
        while let Some(number) = store.try_last_before(end)?.filter(|_| remnants.base.is_none()) {
            end = number;
            store.try_block(number)?.inspect(|block| remnants.add(block, Some(store)));
        }
        Ok(remnants)
    }

    /// Whether the block that ends in `head`, or one before it, can matter.
    pub fn may_need(&self, head: &Head) -> bool {
        head.blocks > 0 && Some((head.closed, head.blocks)) > self.base
    }

    /// `store` has the block, if any does.
    pub fn add(&mut self, block: &SignedBlock, store: Option<&LogStore>) {
        let (pages, head) = (block.page_set(), block.head());
        let Some(info) = block.outline_from(&pages).filter(|_| self.may_need(head)) else { return };
        let writes = info.has_snapshot.then(|| standing_in(block, store)).flatten();
        let writes = writes.or_else(|| writes_in(block)).unwrap_or_default();
        self.read.insert(block.number(), [block.label.previous, *head]);
        let place = (head.closed, head.blocks);
        if info.is_self_contained() {
            (self.blocks, self.base) = (self.blocks.split_off(&place), Some(place));
        }
        self.blocks.extend((!writes.is_empty()).then_some((place, writes)));
    }

    /// Of the log up to `sealed`.
    pub fn remains(self, sealed: Head) -> Remains {
        let (mut holes, mut end) = (Vec::new(), sealed);
        let base = self.base.map_or(0, |(_, blocks)| blocks);
        let read = self.read.range(..sealed.blocks).rev().map(|(_, heads)| *heads);
        for [previous, head] in read.chain([[Head::EMPTY; 2]]) {
            if base.max(head.blocks) < end.blocks {
                let (from, until, blocks) = (head.closed, end.closed, (head.blocks, end.blocks));
                holes.push(SealedLoss {
                    kind: LossKind::Blocks,
                    from: from.min(until),
                    until,
                    blocks,
                });
            }
            end = previous;
        }
        let mut last_writes = LastWrites::default();
        self.blocks.into_values().rev().for_each(|writes| last_writes.add_earlier(writes));
        let standing = last_writes.in_order().into_iter().filter(|write| write.present);
        Remains { standing: standing.map(|write| write.tuple).collect(), holes }
    }
}

/// The inputs and choices in a block's snapshot. `store` has the block, if any does.
pub(super) fn standing_in(block: &SignedBlock, store: Option<&LogStore>) -> Option<Vec<Stranded>> {
    let (pages, head) = (block.page_set(), block.head());
    let log = Log::new(head, &pages);
    let mut writes = Vec::new();
    // Its copy of the last write that changed nothing may be of a key that has gone since.
    for record in log.snapshot_before(head.end).ok()?.records {
        writes.extend(Stranded::of(record.ok()?));
    }
    let owed = store.map_or_else(|| owed_at(&log), |it| owed_at(&Log::new(head, it)));
    writes.extend(owed.unwrap_or_default());
    writes.iter_mut().for_each(|write| write.kind = Kind::Standing);
    Some(writes)
}

/// The choices that wait at the end of a log. A snapshot says only where they are listed.
fn owed_at(log: &Log) -> Read<Vec<Stranded>> {
    let Head { end, closed, .. } = *log.head();
    let Some(last) = log.version(&Unchanged::index_key(), end)? else { return Ok(Vec::new()) };
    let since = Unchanged::owed_since(&log.record(last.position)?.entry).flatten().unwrap_or(end);
    let owed = Unchanged::owed_in(log, since..end)?.into_values();
    Ok(owed.map(|choice| Stranded::unchanged(end, closed, choice)).collect())
}

/// If the node has gone back to `resumed` to get rid of an oversize block, gives the writes of the
/// blocks that it has left. They cannot wait for a [`Salvage`](super::Salvage): the next block has
/// the same snapshot to take, and it fits only with what the operator has dropped since.
pub(crate) fn carry_past_oversize(
    store: &LogStore,
    rosters: &Rosters,
    resumed: &Head,
    recorder: &mut Recorder,
) {
    let follows = |block: &SignedBlock| block.label.previous == *resumed && is_oversize(block);
    if !store.blocks_aside(resumed.blocks).any(|block| follows(&block)) {
        return;
    }
    let latest = store.ends_aside().into_iter().map(|end| end.body).max_by_key(|end| end.closed);
    let before = |block: &SignedBlock| {
        (block.number() > resumed.blocks).then(|| store.block_of(&block.label.previous))?
    };
    let mut last_writes = LastWrites::default();
    for block in successors(latest.and_then(|end| store.block_of(&end)), before) {
        let previous = store.label_of(&block.label.previous).map(|it| it.head);
        let writer = writer(&block.label.head, previous.as_ref(), rosters);
        let mut writes = writes_in(&block).unwrap_or_default();
        writes.iter_mut().for_each(|write| write.place(writer));
        last_writes.add_earlier(writes);
    }
    for write in last_writes.in_order() {
        recorder.restore_at_start(&write);
    }
}
