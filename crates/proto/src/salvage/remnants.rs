//! What is left of a node's inputs when its log is not whole.

use std::io;
use std::iter::successors;

use inquest_log::{Head, Log, Read, Unchanged};
use inquest_rules::Tuple;
use inquest_store::{LogStore, SignedBlock};

use super::branch::{writes_among, writes_in};
use super::verdict::{LastWrites, Stranded};
use crate::copies::is_oversize;
use crate::recorder::Recorder;

/// The inputs and choices that stand by the blocks that can still be read, in the order in which
/// they were given. A damaged block costs only its own writes, and a damaged snapshot not even those.
pub(crate) fn remnants(store: &LogStore) -> io::Result<Vec<Tuple>> {
    let (mut last_writes, mut end) = (LastWrites::default(), u64::MAX);
    store.reread()?;
    while let Some(number) = store.try_last_before(end)? {
        end = number;
        let Some(block) = store.try_block(number)? else { continue };
        let (pages, Some(info)) = (block.page_set(), block.outline()) else { continue };
        let log = Log::new(block.head(), &pages);
        let snapshot = info.has_snapshot.then(|| log.snapshot_before(info.positions.end));
        if info.has_snapshot {
            last_writes.add_earlier(owed_at(&Log::new(block.head(), store)).unwrap_or_default());
        }
        let writes = match snapshot {
            // Its copy of the last write that changed nothing may be of a key that has gone since.
            Some(Ok(snapshot)) => writes_among(snapshot.records, None),
            _ => writes_in(&block),
        };
        last_writes.add_earlier(writes.unwrap_or_default());
        if info.is_self_contained() {
            break;
        }
    }
    let standing = last_writes.in_order().into_iter().filter(|write| write.present);
    Ok(standing.map(|write| write.tuple).collect())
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
pub(crate) fn carry_past_oversize(store: &LogStore, resumed: &Head, recorder: &mut Recorder) {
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
        last_writes.add_earlier(writes_in(&block).unwrap_or_default());
    }
    for write in last_writes.in_order() {
        recorder.restore_at_start(&write);
    }
}
