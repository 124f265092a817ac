//! Records in, blocks out.

use inquest_roster::{Incarnation, Position, Time};

use crate::codec::put_body;
use crate::directory::Directory;
use crate::directory::recent::Unlisted;
use crate::directory::topic::Listed;
use crate::filed::open::Unfiled;
use crate::filing::unfiled;
use crate::header::{Contents, Digest, Header, Supplement, Tagged};
use crate::history::{Peaks, Summary, peaks_of};
use crate::index::{Index, MAX_AGE};
use crate::notes::{self, Plan};
use crate::page::{Kind, content_of, hash_of};
use crate::rows::Row;
use crate::tape::Tape;
use crate::ticks::{TickWriter, Ticks};
use crate::writer::{ChunkTree, PageWriter};
use crate::{Block, Extension, Head, Log, Packed, PageId, PageRef, Read, Record};

/// A snapshot is due after this many records for each key that was live at the last one.
const RECORDS_PER_LIVE_KEY: u64 = 8;
const DEFAULT_SNAPSHOT_FLOOR: u64 = 1 << 18;
/// A large state gets snapshots sooner than that, to keep a restart short.
const SNAPSHOT_CEILING: u64 = 1 << 23;
const MAX_EPOCH_MS: u64 = 6 * MAX_QUIET_MS;
const MAX_QUIET_MS: u64 = 3_600_000;
/// The most that a block's trees may take, packed. Witnesses take a little more.
pub const MAX_PACKED_BYTES: usize = 240 << 20;
/// A snapshot that did not fit is tried again after this many blocks with records.
const RETRY_BLOCKS: u64 = 64;
/// A directory takes at most one part in so many of a block's limit.
const DIRECTORY_SHARE: usize = 64;

/// The writing end of a log. Its pages depend only on the records and on the calls to `close`, so
/// a resumed packer goes on exactly as the first would have, unless blocks come near their limit.
///
/// A block that is too large can never be copied. So a snapshot that does not fit is put off, and a
/// merged run that does not fit goes in the next block.
#[derive(Clone, Debug)]
pub struct Packer {
    head: Head,
    peaks: Peaks,
    index: Index,
    chunks: ChunkTree,
    /// Has the open block's records in place of `chunks`, for as long as that can be filed.
    unfiled: Unfiled,
    files_blocks: bool,
    ticks: TickWriter,
    out: PageWriter,
    next: Position,
    step: Position,
    events: u64,
    /// When the last block with records closed.
    active: Time,
    snapshot_floor: u64,
    limit: usize,
    loads: Loads,
    /// Where the merged run starts that the last block had no room for.
    owed_merge: Option<Position>,
    /// The age from which a snapshot may be tried.
    retry_age: u64,
    is_supplemented: bool,
    /// That of the last block with records.
    directory: Option<Directory>,
    notes: notes::Writer,
    unlisted: Vec<(Listed, Unlisted)>,
}

/// By [`PageWriter::load`]. After a restart they are estimates, on the high side.
#[derive(Clone, Copy, Debug, Default)]
struct Loads {
    /// Of the last snapshot, and of the records and own runs since.
    snapshot: usize,
    since: usize,
    /// Of the snapshot that the last block had or tried, without its tombstones.
    live: Option<usize>,
}

impl Default for Packer {
    fn default() -> Self {
        Self::new()
    }
}

impl Packer {
    pub fn new() -> Self {
        Self::after_loss(&Head::EMPTY)
    }

    /// Goes on from the log's head. Reads no block before the last snapshot.
    pub fn resume(log: &Log) -> Read<Self> {
        Self::resume_with(log, drop)
    }

    /// Also gives `each` the snapshot's records, and then all later ones.
    pub fn resume_with(log: &Log, mut each: impl FnMut(Record)) -> Read<Self> {
        Self::try_resume_with(log, |record| {
            each(record);
            Ok(())
        })
    }

    /// The same, until `each` fails.
    pub fn try_resume_with(log: &Log, mut each: impl FnMut(Record) -> Read<()>) -> Read<Self> {
        let head = log.head();
        let (mut notes, (epoch, _)) =
            (notes::Writer::before(log, head.blocks), log.epoch(head.end)?);
        let each = |record: Record| {
            if record.position >= epoch {
                notes.recall(&record);
            }
            each(record)
        };
        let index = Index::resume(put_body, log, head.end, each)?;
        let mut packer = Self::at(head, peaks_of(head, log.pages)?, index);
        packer.notes = notes;
        if let Some(last) = head.end.checked_sub(1) {
            let block = log.locate(last)?;
            packer.active = block.info.closed;
            packer.directory = block.directory().cloned();
            packer.is_supplemented = block.supplement.is_some();
            packer.files_blocks = block.info.is_filed;
            let merged = packer.index.merged().filter(|_| matches!(block.digest, Digest::None));
            packer.owed_merge = merged.map(|(from, _)| from);
        }
        let since = packer.index.weight_since_epoch();
        packer.loads = Loads { snapshot: packer.index.weight() - since, since, live: None };
        Ok(packer)
    }

    /// See [`Header::origin`].
    pub fn origin(&self) -> Position {
        self.index.origin
    }

    /// Extends a head of which no page is left. Push `Entry::Lost` first.
    pub fn after_loss(head: &Head) -> Self {
        Self::without_state(head, Peaks::after_loss(head))
    }

    /// The same for one whose root page is left, so that its other blocks stay in the log.
    pub fn after_hole(log: &Log) -> Read<Self> {
        Ok(Self::without_state(log.head(), peaks_of(log.head(), log.pages)?))
    }

    fn without_state(head: &Head, peaks: Peaks) -> Self {
        let mut index = Index::new(put_body);
        (index.origin, index.epoch) = (head.end, head.end);
        Self::at(head, peaks, index)
    }

    /// Sets the fewest records that make a snapshot due. Tests want few.
    pub fn with_snapshot_floor(self, records: u64) -> Self {
        Self { snapshot_floor: records, ..self }
    }

    /// In place of [`MAX_PACKED_BYTES`], which is too much for a test.
    pub fn with_limit(self, bytes: usize) -> Self {
        Self { limit: bytes, ..self }
    }

    /// Whether blocks are in the format of roster format 3, from the next that closes. They are,
    /// unless this goes on from a block that is not.
    pub fn set_supplemented(&mut self, is_supplemented: bool) {
        self.is_supplemented = is_supplemented;
    }

    /// Whether blocks are filed, as under roster format 5, from the next that gets its first record. One that
    /// is very large is not. They are not, unless this goes on from a block that is.
    pub fn set_filed(&mut self, is_filed: bool) {
        self.files_blocks = is_filed;
    }

    /// Hashes are the same without compression, as long as no block comes near its limit.
    pub fn set_compressing(&mut self, is_compressing: bool) {
        self.out.is_compressing = is_compressing;
    }

    /// What blocks note, from the next that closes. Without a plan they have no notes.
    pub fn plan_notes(&mut self, plan: Option<Plan>) {
        self.notes.plan = plan;
    }

    /// Begins a new chain of notes, from what stands in the index. Call it between blocks.
    pub fn disown_notes(&mut self) {
        self.notes.disown();
    }

    /// What a snapshot takes without its tombstones, if the last block had one or tried one.
    pub fn snapshot_bytes(&self) -> Option<usize> {
        self.loads.live
    }

    /// As of the last closed block.
    pub fn head(&self) -> Head {
        self.head
    }

    pub fn next_position(&self) -> Position {
        self.next
    }

    /// True after an hour without a record. Log a `Flush` then: only a block with records can
    /// carry a snapshot, and old blocks cannot expire without one.
    pub fn wants_record(&self, now: Time) -> bool {
        self.next == self.head.end && self.next > 0 && now.ms_since(self.active) >= MAX_QUIET_MS
    }

    /// Whether `close` would write a snapshot, or sort and merge more than this many `rows`.
    pub fn is_slow_to_close(&self, closed: Time, rows: usize) -> bool {
        let records = (self.next - self.head.end) as usize;
        let sorted = self.index.rows_to_merge() + self.index.recent.groups_to_list() / 4;
        let is_large = records + sorted > rows || self.owed_merge.is_some();
        records > 0 && (is_large || self.snapshot_is_due(closed))
    }

    /// An extension based at `head()`, to push later blocks on.
    pub fn extension(&self) -> Extension {
        Extension::at(self.peaks.clone())
    }

    /// Appends a record. Its position and step follow from the records before it, whatever it says.
    pub fn push(&mut self, record: &Record) {
        self.append(record, true);
    }

    /// Appends a record that lookups will not find, so its block is not filed. Only a liar has a use for this.
    #[doc(hidden)]
    pub fn push_unindexed(&mut self, record: &Record) {
        self.append(record, false);
    }

    /// Appends a record, of which snapshots will have a false `copy`. Only a liar has a use for this.
    #[doc(hidden)]
    pub fn push_miscopied(&mut self, record: &Record, copy: &Record) {
        self.append(record, false);
        self.index.push(copy);
    }

    /// Appends a record that its block's run has, and that directories pass over. Only a liar has a
    /// use for this.
    #[doc(hidden)]
    pub fn push_unlisted(&mut self, record: &Record, how: Unlisted) {
        self.push(record);
        self.unlisted
            .extend(record.entry.key().map(|(key, live)| (Listed::under(&key, live), how)));
    }

    /// Files a second record, of another key, under a position of the open block, which is filed. It comes after
    /// any other of its key. Only a liar has a use for this.
    #[doc(hidden)]
    pub fn push_stray(&mut self, record: &Record) {
        self.index.push(record);
        self.unfiled.strays.push(record.clone());
    }

    /// Leaves a record of a closed block out of all later merged runs and snapshots. Only a liar has a
    /// use for this.
    #[doc(hidden)]
    pub fn forget(&mut self, position: Position) {
        self.index.forget(position);
    }

    /// Ends the open block, at the time of the last if that is later than `closed`.
    pub fn close(&mut self, closed: Time, incarnation: Incarnation, roster_version: u32) -> Block {
        let (number, closed) = (self.head.blocks, closed.max(self.head.closed));
        let contents = self.contents(closed);
        let has_snapshot = contents.is_some_and(|it| matches!(it.digest, Digest::Snapshot { .. }));
        self.notes.plan.take_if(|_| !self.is_supplemented);
        let block = ([self.head.closed, closed], roster_version);
        self.notes.close(block, has_snapshot, &self.index, &mut self.out);
        let (events_before, origin) = (self.head.events, self.index.origin);
        let header = Header { incarnation, roster_version, events_before, origin, contents };
        let ticks = self.ticks.close((self.head.end, self.head.closed));
        let header = match self.is_supplemented {
            true => content_of(Kind::Header, &(header, self.supplement(ticks))),
            false => content_of(Kind::Header, &header),
        };
        let id = PageId::new(number, 1);
        let leaf = Summary { end: self.next, closed, hash: hash_of(id, &header) };

        let mut pages = vec![Packed::new(id, &header)];
        let pushed = self.peaks.push(0, leaf, |id, fork| pages.push(Packed::new(id, fork)));
        pushed.expect("positions and times never decrease");
        let root = content_of(Kind::Root, &self.peaks);
        pages.insert(0, Packed::new(PageId::new(number, 0), &root));
        pages.append(&mut self.out.pages);

        (self.head, self.out.is_filed) = (self.peaks.head(self.events), false);
        (self.out.next, self.step) = (page_writer(&self.peaks).next, self.next);
        Block { number, head: self.head, pages }
    }

    fn at(head: &Head, peaks: Peaks, index: Index) -> Self {
        Self {
            head: *head,
            out: page_writer(&peaks),
            peaks,
            index,
            chunks: ChunkTree::new(Kind::Records),
            unfiled: Unfiled::default(),
            files_blocks: false,
            ticks: TickWriter::default(),
            next: head.end,
            step: head.end,
            events: head.events,
            active: head.closed,
            snapshot_floor: DEFAULT_SNAPSHOT_FLOOR,
            limit: MAX_PACKED_BYTES,
            loads: Loads::default(),
            owed_merge: None,
            retry_age: 0,
            is_supplemented: true,
            directory: None,
            notes: notes::Writer::new(),
            unlisted: Vec::new(),
        }
    }

    fn append(&mut self, record: &Record, indexed: bool) {
        let position = self.next;
        let step = if record.entry.opens_step() { position } else { self.step };
        if (record.position, record.step) != (position, step) {
            return self.append(&Record { position, step, ..record.clone() }, indexed);
        }
        if position == self.head.end {
            self.index.begin(record);
        }
        self.out.is_supplemented = self.is_supplemented;
        let is_filed = match position == self.head.end {
            true => self.files_blocks,
            false => !self.unfiled.records.is_empty(),
        };
        if !is_filed {
            self.chunks.push(record, self.step, &mut self.out);
        } else if !self.unfiled.push(record) || !indexed {
            self.lay_by_position();
        }
        self.ticks.push(record);
        self.notes.push(record);
        if indexed {
            self.index.push(record);
        }
        self.events = self.events.saturating_add(record.entry.event().is_some().into());
        (self.next, self.step) = (position + 1, step);
    }

    /// Gives up filing the open block.
    fn lay_by_position(&mut self) {
        let mut step = self.head.end;
        for record in &std::mem::take(&mut self.unfiled).records {
            self.chunks.push(record, std::mem::replace(&mut step, record.step), &mut self.out);
        }
    }

    fn contents(&mut self, closed: Time) -> Option<Contents> {
        (self.loads.live, self.out.is_supplemented) = (None, self.is_supplemented);
        if !(self.files_blocks && self.is_supplemented) {
            self.lay_by_position();
        }
        self.out.is_filed = !self.unfiled.records.is_empty();
        let rows = (self.next > self.head.end)
            .then(|| self.index.close(self.head.end..self.next, closed))?;
        let (records, own) = match self.chunks.finish(&mut self.out) {
            Some(records) => (records, self.out.run(rows.iter())),
            None => self.unfiled.file(&rows, &mut self.out),
        };
        let epoch = self.index.epoch;
        self.loads.since += self.out.load(0);
        let is_due = self.snapshot_is_due(closed);
        self.write_directory(is_due);
        let digest = is_due.then(|| self.snapshot()).flatten().unwrap_or_else(|| self.merge());
        if let Digest::Merged { from, .. } = digest {
            self.index.recent.merged_from(from);
        }
        self.active = closed;
        Some(Contents { epoch, records, own, digest })
    }

    /// Call after `contents`.
    fn supplement(&self, ticks: Ticks) -> Tagged {
        let directory = self.directory.clone().filter(|_| self.next > self.head.end);
        let notes = self.notes.last().unwrap_or(PageRef::NONE);
        let rest = Supplement { ticks: Ticks::default(), is_filed: false, directory, notes };
        match self.next > self.head.end {
            true if self.out.is_filed => Tagged::Filed(ticks, None, rest),
            true => Tagged::WithTicks(ticks, rest),
            false => Tagged::Plain(rest),
        }
    }

    fn write_directory(&mut self, is_last: bool) {
        let previous = self.directory.take().filter(|_| self.index.origin < self.head.end);
        let unlisted = std::mem::take(&mut self.unlisted);
        let false_one = (!unlisted.is_empty()).then(|| self.index.recent.falsify(&unlisted));
        if self.is_supplemented {
            let limit = (self.out.load(0) + self.limit / DIRECTORY_SHARE).min(self.limit);
            let out = (&mut self.out, limit);
            self.directory = Some(false_one.as_ref().unwrap_or(&self.index.recent).write(
                previous.as_ref(),
                is_last,
                out,
            ));
        }
    }

    /// None if it does not fit in this block.
    fn snapshot(&mut self) -> Option<Digest> {
        let (used, pages) = (self.out.load(0), self.out.pages.len());
        // Lookups could not pass the runs of many more blocks.
        let is_forced = self.index.age >= 2 * MAX_AGE;
        let digest =
            if is_forced || used + 2 * (self.loads.snapshot + self.loads.since) <= self.limit {
                self.index
                    .snapshot(self.next, |run| write_snapshot(run, &mut self.out, &mut self.loads))
            } else if used > self.limit / 4 {
                return None;
            } else {
                let run = self.index.flattened();
                let digest =
                    self.out.within(self.limit, |out| write_snapshot(&run, out, &mut self.loads));
                self.retry_age = self.index.age + RETRY_BLOCKS;
                let digest = digest?;
                self.index.start_epoch(self.next, run);
                digest
            };
        (self.loads.snapshot, self.loads.since) = (self.out.load(pages), 0);
        (self.owed_merge, self.retry_age) = (None, 0);
        Some(digest)
    }

    fn merge(&mut self) -> Digest {
        if let Some(from) = self.owed_merge.take() {
            let all = self.index.flattened();
            let run = self.out.run(all.iter().filter(|row| row.position >= from));
            return Digest::Merged { from, run };
        }
        let Some((from, rows)) = self.index.merged() else { return Digest::None };
        let run = self.out.within(self.limit, |out| out.run(rows.iter()));
        self.owed_merge = run.is_none().then_some(from);
        run.map_or(Digest::None, |run| Digest::Merged { from, run })
    }

    fn snapshot_is_due(&self, closed: Time) -> bool {
        let live = self.index.live_at_epoch() as u64;
        let volume = (RECORDS_PER_LIVE_KEY * live).min(SNAPSHOT_CEILING.max(live));
        let is_due = self.next - self.index.epoch >= volume.max(self.snapshot_floor)
            || self.index.age >= MAX_AGE
            || closed.ms_since(self.index.since) >= MAX_EPOCH_MS
            // Tombstones take room in the next snapshot.
            || self.loads.since > self.limit / 4;
        is_due && self.index.age >= self.retry_age.min(2 * MAX_AGE)
    }
}

fn write_snapshot(run: &Tape, out: &mut PageWriter, loads: &mut Loads) -> Digest {
    let (mut tree, first) = (ChunkTree::new(Kind::Copies), out.pages.len());
    for row in run.live_by_position() {
        tree.push(&Row { key: &unfiled(row.key), ..row }.record(), 0, out);
    }
    let copies = tree.finish(out);
    let (copied, first) = (out.load(first), out.pages.len());
    let index = out.run(run.iter());
    let (live, all) = run.iter().fold((0, 1), |(live, all), row| {
        (live + usize::from(row.live) * row.key.len(), all + row.key.len())
    });
    loads.live = Some(copied + (out.load(first) as f64 * live as f64 / all as f64) as usize);
    Digest::Snapshot { run: index, copies }
}

/// For the block after `peaks`: its root, header and forks come first.
fn page_writer(peaks: &Peaks) -> PageWriter {
    let next = PageId::new(peaks.blocks, 2 + peaks.since_loss().trailing_ones());
    PageWriter {
        next,
        pages: Vec::new(),
        is_supplemented: false,
        is_filed: false,
        is_compressing: true,
    }
}

#[cfg(test)]
mod tests {
    use inquest_roster::Hash;
    use inquest_rules::{Cause, Event, Tuple};

    use super::*;
    use crate::{Entry, Findings, IndexAudit, PageSet};

    const LIMIT: usize = 1 << 20;

    fn key(number: u64) -> Vec<u8> {
        [&[2, 32][..], &Hash::of_value("key", &number).0].concat()
    }

    /// Block 7 is due a merged run, and its own records leave no room for one. The state is too large
    /// for a snapshot.
    #[test]
    fn a_merged_run_that_does_not_fit_comes_in_the_next_block_even_after_a_restart() {
        for restarts in [false, true] {
            let (mut packer, mut pages) = (Packer::new().with_limit(LIMIT), PageSet::new());
            for number in 0..20 {
                let count = if number == 7 { 14_200 } else { 200 };
                for _ in 0..count {
                    let tuple = Tuple::new(&key(packer.next_position()), &[]);
                    let event = Event { tuple, present: true, cause: Cause::Input };
                    let entry = Entry::Event { event, note: None };
                    packer.push(&Record { position: 0, time: Time(number + 1), step: 0, entry });
                }
                let block = packer.close(Time(number + 1), Incarnation::default(), 0);
                assert!(block.packed_bytes() < LIMIT + 1_024, "block {number}");
                pages.extend(block.pages);
                if restarts {
                    let resumed = Packer::resume(&Log::new(&packer.head(), &pages));
                    packer = resumed.unwrap().with_limit(LIMIT);
                }
            }
            let (head, mut merged) = (packer.head(), Vec::new());
            let log = Log::new(&head, &pages);
            let mut audit = IndexAudit::resume(&log, 0, usize::MAX, |_| Ok(())).unwrap();
            for number in 0..head.blocks {
                let block = log.open(number).unwrap();
                assert_eq!(audit.check(&block, |_| Ok(())), Ok(Findings::default()));
                merged.extend(
                    matches!(block.located.digest, Digest::Merged { .. }).then_some(number),
                );
            }
            assert_eq!(merged, [8, 15]);
            assert!((0..head.end).all(|it| log.version(&key(it), head.end).unwrap().is_some()));
        }
    }
}
