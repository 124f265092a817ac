//! What the timelines of one block have in common. The steps of a job, or of a storm, read the same
//! keys again and again, at positions close together.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use inquest_log::{Read, Record, Unread, Version};
use inquest_roster::Position;
use inquest_rules::Pattern;
use parking_lot::Mutex;

use crate::View;
use crate::history::all_versions;

/// The most index entries that a view keeps.
const MAX_KEPT_ENTRIES: usize = 1 << 14;

/// The index of some keys, from one position to the end of a block.
///
/// Each part is read when it is first needed, so a replay needs the same pages whichever came
/// before it.
pub(super) struct Listing {
    from: Position,
    end: Position,
    /// What stood there, in key order.
    standing: OnceLock<Box<[Entry]>>,
    /// In order of position.
    pub changes: Box<[Entry]>,
}

pub(super) struct Entry {
    pub version: Version,
    record: OnceLock<Box<Record>>,
}

/// By keys and span, with the number of their entries.
#[derive(Default)]
pub(crate) struct Listings(Mutex<(HashMap<Listed, Arc<Listing>>, usize)>);

type Listed = (Pattern, Position, Position);

impl Listing {
    /// One that covers `span` and the rest of its last block.
    pub fn covering(view: &View, keys: &Pattern, span: &Range<Position>) -> Read<Arc<Self>> {
        let block = view.log.block_at(span.end.saturating_sub(1))?.positions;
        // A block's two ends can be on the other side of a snapshot from the rest of it.
        let is_inside = span.start > block.start && span.start < block.end && !keys.address();
        match is_inside.then(|| Self::read(view, keys, block.start + 1..block.end)) {
            None | Some(Err(Unread::TooLarge)) => Self::read(view, keys, span.start..block.end),
            Some(shared) => shared,
        }
    }

    /// What stood before a position, in key order.
    pub fn standing(&self, view: &View, keys: &Pattern, before: Position) -> Read<Vec<&Entry>> {
        let earlier = &self.changes[..self.changes_before(before)];
        if let Some(last) = earlier.last().filter(|_| keys.is_exact()) {
            return Ok(Vec::from_iter(last.version.live.then_some(last)));
        }
        let standing = once(&self.standing, || {
            let standing = view.indexed(keys, self.lookup_position(view)?)?;
            view.memo.listings.0.lock().1 += standing.len();
            Ok(standing.into_iter().map(Entry::new).collect())
        })?;
        let mut entries: Vec<_> = earlier.iter().rev().chain(standing).collect();
        if !earlier.is_empty() {
            // The sort is stable, so each key's last entry comes first.
            entries.sort_by(|a, b| a.version.key.cmp(&b.version.key));
            entries.dedup_by(|older, last| older.version.key == last.version.key);
            entries.retain(|entry| entry.version.live);
        }
        Ok(entries)
    }

    /// Where to look up what stood at the start. The listing of a whole block asks that block's
    /// directory, as one from inside it does, so that a cell starts from the same state as its steps.
    fn lookup_position(&self, view: &View) -> Read<Position> {
        let block = view.log.block_at(self.end.saturating_sub(1))?;
        let is_same_inside = block.positions.start == self.from
            && block.origin < self.from
            && self.changes_before(self.from + 1) == 0
            && view.log.has_directory(self.from)?;
        Ok(self.from + u64::from(is_same_inside))
    }

    pub fn changes_before(&self, position: Position) -> usize {
        self.changes.partition_point(|change| change.version.position < position)
    }

    /// One from before the listing may be a snapshot's copy. It is kept, unless it is read `among` too many.
    pub fn record(&self, view: &View, entry: &Entry, among: usize) -> Read<Record> {
        let position = entry.version.position;
        let read = || match position < self.from {
            true => view.log.standing(position, self.from),
            false => view.log.record(position),
        };
        if among > MAX_KEPT_ENTRIES {
            return read();
        }
        once(&entry.record, || read().map(Box::new)).map(|record| Record::clone(record))
    }

    fn read(view: &View, keys: &Pattern, span: Range<Position>) -> Read<Arc<Self>> {
        let (listings, listed) = (&view.memo.listings.0, (keys.clone(), span.start, span.end));
        if let Some(known) = listings.lock().0.get(&listed) {
            return Ok(known.clone());
        }
        let changes = all_versions(view, keys, span.clone())?.into_iter().map(Entry::new).collect();
        let listing =
            Arc::new(Self { from: span.start, end: span.end, standing: OnceLock::new(), changes });
        let (known, entries) = &mut *listings.lock();
        if *entries > MAX_KEPT_ENTRIES {
            known.clear();
            *entries = 0;
        }
        *entries += 1 + listing.changes.len();
        known.insert(listed, listing.clone());
        Ok(listing)
    }
}

impl Entry {
    fn new(version: Version) -> Self {
        Self { version, record: Default::default() }
    }
}

/// A failure is not kept.
fn once<T>(cell: &OnceLock<T>, read: impl FnOnce() -> Read<T>) -> Read<&T> {
    match cell.get() {
        Some(known) => Ok(known),
        None => read().map(|value| cell.get_or_init(|| value)),
    }
}
