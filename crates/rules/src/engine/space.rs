//! The live rows of one table in one direction.
//!
//! The rows that share a stem make a bucket, so one lookup finds what all peers say about one thing.
//! Each bucket has a record in one array. In a table of the node's own that is the stem and the only
//! row. In a message table it is the stem and the number of rows, which lie in a list, by peer.

use hashbrown::HashTable;
use inquest_roster::NodeId;

use super::fact::{Row, Shape, VALUES, copy, same};
use super::index::{Index, NONE, Records};
use super::marks::release;
use super::origin::{LongSupports, Origin};
use super::word::{self, Mixer, Word, from_node, to_node};

/// About what a row takes besides its tuple.
const ROW_BYTES: usize = 48;
/// An emptied space with no more buckets than this keeps their memory for the next rows.
const KEPT_BUCKETS: usize = 4_096;
/// An emptied bucket keeps this much memory for the next stem.
const KEPT_WORDS: usize = 128;
/// The head in a free record of a table of the node's own.
const FREE: Word = Word::MAX;

pub(super) struct Space {
    pub shape: Shape,
    /// The cells in a row.
    pub width: usize,
    stride: usize,
    rows: usize,
    mixer: Mixer,
    by_stem: HashTable<u32>,
    records: Vec<Word>,
    lists: Vec<Vec<Word>>,
    pub indexes: Vec<Index>,
    buckets: u32,
    free: Vec<u32>,
    supports: LongSupports,
    /// By peer, in a message table.
    shares: Vec<Share>,
    /// For [`Self::buckets_of`], until the next row is added: peers and their buckets, sorted.
    by_peer: Vec<(u16, u32)>,
    was_scanned: bool,
}

/// What one peer has in a space.
#[derive(Clone, Copy, Default)]
struct Share {
    rows: usize,
    /// The lengths of its columns, if they were received.
    bytes: usize,
}

/// Where a key's row is or would go, until its bucket next changes.
#[derive(Clone, Copy)]
pub(super) struct Place {
    /// `NONE` if no row has the stem.
    pub bucket: u32,
    /// Among the bucket's cells.
    start: usize,
    pub is_taken: bool,
}

impl Space {
    /// A derived row gets `room` cells for its support.
    pub fn new(shape: Shape, room: usize) -> Self {
        let width = VALUES + shape.values + room;
        let stride = shape.stem + if shape.is_message() { 1 } else { width };
        let (mixer, by_stem, records, lists, indexes, free, supports, shares, by_peer) =
            Default::default();
        let (rows, buckets, was_scanned) = Default::default();
        Self {
            shape,
            width,
            stride,
            rows,
            mixer,
            by_stem,
            records,
            lists,
            indexes,
            buckets,
            free,
            supports,
            shares,
            by_peer,
            was_scanned,
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.rows
    }

    /// Buckets are numbered below this. Some are free, and have no rows.
    #[inline]
    pub fn buckets(&self) -> u32 {
        self.buckets
    }

    #[inline]
    pub fn records(&self) -> Records<'_> {
        Records { words: &self.records, stride: self.stride }
    }

    /// The bucket with this stem, or `NONE`.
    #[inline(always)]
    pub fn bucket_of(&self, stem: impl Iterator<Item = Word> + Clone) -> u32 {
        let is_it = |&id: &u32| same(stem.clone(), &self.records[id as usize * self.stride..]);
        self.by_stem.find(self.mixer.hash(stem.clone()), is_it).copied().unwrap_or(NONE)
    }

    /// What [`Self::bucket_of`] probably gives, found without reading a record.
    #[inline]
    pub fn likely_bucket(&self, stem: &[Word]) -> Option<u32> {
        self.by_stem.find(self.mixer.hash(stem.iter().copied()), |_| true).copied()
    }

    /// A bucket's stem, and the cells of all its rows.
    #[inline(always)]
    pub fn bucket(&self, id: u32) -> (&[Word], &[Word]) {
        let record = &self.records[id as usize * self.stride..][..self.stride];
        match record.split_at(self.shape.stem) {
            (stem, _) if self.shape.is_message() => (stem, &self.lists[id as usize]),
            (stem, [FREE, ..]) => (stem, &[]),
            row => row,
        }
    }

    #[inline]
    pub fn find(&self, stem: &[Word], peer: u16) -> Place {
        self.place(self.bucket_of(stem.iter().copied()), peer)
    }

    /// For a bucket that has rows, or `NONE`.
    #[inline(always)]
    pub fn place(&self, bucket: u32, peer: u16) -> Place {
        if bucket == NONE || !self.shape.is_message() {
            return Place { bucket, start: 0, is_taken: bucket != NONE };
        }
        let list = &self.lists[bucket as usize];
        let (mut start, mut left) = (0, self.records[self.count_at(bucket)] as usize);
        while left > 1 {
            let middle = start + left / 2 * self.width;
            start = std::hint::select_unpredictable(to_node(list[middle]) <= peer, middle, start);
            left -= left / 2;
        }
        let found = list.get(start).map(|&head| to_node(head));
        let start = start + self.width * usize::from(found.is_some_and(|found| found < peer));
        Place { bucket, start, is_taken: found == Some(peer) }
    }

    #[inline(always)]
    pub fn at(&self, place: Place) -> Option<Row<'_>> {
        let (stem, cells) = place.is_taken.then(|| self.bucket(place.bucket))?;
        Some(Row { stem, cells: cells.get(place.start..place.start + self.width)? })
    }

    /// For a row of a derived space.
    #[inline]
    pub fn origin<'a>(&'a self, row: Row<'a>) -> Origin<'a> {
        self.supports.read(row.cells[0], &row.cells[VALUES + self.shape.values..])
    }

    pub fn rows_in(&self, bucket: u32) -> impl Iterator<Item = Row<'_>> {
        let (stem, cells) = self.bucket(bucket);
        cells.chunks_exact(self.width).map(move |cells| Row { stem, cells })
    }

    pub fn live(&self) -> impl Iterator<Item = Row<'_>> {
        (0..self.buckets).flat_map(|bucket| self.rows_in(bucket))
    }

    #[inline]
    pub fn has_peer(&self, peer: u16) -> bool {
        self.shares.get(usize::from(peer)).is_some_and(|share| share.rows > 0)
    }

    /// See [`Engine::weight_of_beliefs`](super::Engine::weight_of_beliefs).
    pub fn weight_of(&self, peer: NodeId) -> usize {
        let space_and_peer = 3;
        let weight = |share: &Share| share.bytes + (space_and_peer + ROW_BYTES) * share.rows;
        self.shares.get(peer.index()).map_or(0, weight)
    }

    /// The buckets with a message to or from `peer`.
    ///
    /// There is no index by peer, which every change would pay for. But a restart asks for each peer
    /// in turn, so where peers share few stems, a second call in a row lists them all at once.
    pub fn buckets_of(&mut self, peer: u16) -> Vec<u32> {
        if !self.has_peer(peer) {
            return Vec::new();
        }
        let is_sparse = self.rows < 2 * self.by_stem.len();
        if !is_sparse || !std::mem::replace(&mut self.was_scanned, true) {
            return (0..self.buckets).filter(|&id| self.place(id, peer).is_taken).collect();
        }
        if self.by_peer.is_empty() {
            let peers = |id| self.rows_in(id).map(move |row| (row.peer(), id));
            self.by_peer = (0..self.buckets).flat_map(peers).collect();
            self.by_peer.sort_unstable();
        }
        let listed = &self.by_peer[self.by_peer.partition_point(|&(other, _)| other < peer)..];
        let ids = listed.iter().take_while(|(other, _)| *other == peer).map(|&(_, id)| id);
        ids.filter(|&id| self.place(id, peer).is_taken).collect()
    }

    /// Stores a row at the `place` of its key, and returns its bucket.
    pub fn put(&mut self, place: Place, row: Row, origin: Option<Origin>) -> u32 {
        let (peer, values, is_new) = (row.peer(), self.shape.values_of(row), place.bucket == NONE);
        let id = if is_new { self.new_bucket(row.stem) } else { place.bucket };
        let moves = |index: &Index| is_new || index.covers_values;
        if !is_new {
            self.reindex(id, moves, Index::remove);
        }
        if !place.is_taken {
            self.add_row(id, place.start, peer);
        }
        let cells = match self.shape.is_message() {
            true => &mut self.lists[id as usize][place.start..],
            false => &mut self.records[id as usize * self.stride + self.shape.stem..],
        };
        let (cells, room) = cells[..self.width].split_at_mut(VALUES + values.len());
        if let Some(origin) = origin {
            self.supports.forget(if place.is_taken { cells[0] } else { 0 });
            cells[0] = self.supports.write(peer, origin, room);
        } else {
            cells[0] = from_node(peer);
            if let Some(share) = self.shares.get_mut(usize::from(peer)) {
                share.bytes += bytes(values) + if place.is_taken { 0 } else { bytes(row.stem) };
                share.bytes -= if place.is_taken { bytes(&cells[VALUES..]) } else { 0 };
            }
        }
        cells[1] = row.position();
        copy(&mut cells[VALUES..], values);
        self.reindex(id, moves, Index::insert);
        id
    }

    /// Removes the row at `place`, if there is one. Returns its bucket, unless that goes too.
    pub fn remove(&mut self, place: Place) -> u32 {
        let (Some(row), id) = (self.at(place), place.bucket) else { return place.bucket };
        let (head, is_received) =
            (row.cells[0], self.shape.is_message() && !self.shape.is_derived());
        let weight = if is_received { bytes(row.stem) + bytes(&row.cells[VALUES..]) } else { 0 };
        self.supports.forget(head);
        self.rows -= 1;
        if self.shape.is_message() {
            let share = &mut self.shares[usize::from(to_node(head))];
            (share.rows, share.bytes) = (share.rows - 1, share.bytes - weight);
            let count = self.count_at(id);
            self.records[count] -= 1;
            let list = &mut self.lists[id as usize];
            if list.len() > place.start + self.width {
                list.copy_within(place.start + self.width.., place.start);
            }
            list.truncate(list.len() - self.width);
            if !list.is_empty() {
                return id;
            }
        }
        self.free_bucket(id);
        NONE
    }

    #[inline]
    fn add_row(&mut self, id: u32, start: usize, peer: u16) {
        self.rows += 1;
        if !self.shape.is_message() {
            return;
        }
        let count = self.count_at(id);
        let (list, rows) = (&mut self.lists[id as usize], &mut self.records[count]);
        let len = list.len();
        if len + self.width > list.capacity() {
            list.reserve_exact(self.width * (1 + *rows as usize / 4));
        }
        *rows += 1;
        list.resize(len + self.width, 0);
        if start < len {
            list.copy_within(start..len, start + self.width);
        }
        if self.shares.len() <= usize::from(peer) {
            self.shares.resize(usize::from(peer) + 1, Share::default());
        }
        self.shares[usize::from(peer)].rows += 1;
        if std::mem::take(&mut self.was_scanned) {
            self.by_peer = Vec::new();
        }
    }

    fn new_bucket(&mut self, stem: &[Word]) -> u32 {
        let id = self.free.pop().unwrap_or_else(|| {
            self.records.resize(self.records.len() + self.stride, 0);
            self.lists.extend(self.shape.is_message().then(Vec::new));
            self.buckets += 1;
            self.buckets - 1
        });
        copy(&mut self.records[id as usize * self.stride..], stem);
        let hash = |&id: &u32| {
            self.mixer.hash(self.records[id as usize * self.stride..][..stem.len()].iter().copied())
        };
        self.by_stem.insert_unique(hash(&id), id, hash);
        id
    }

    fn free_bucket(&mut self, id: u32) {
        self.reindex(id, |_| true, Index::remove);
        let hash = self.mixer.hash(self.bucket(id).0.iter().copied());
        if let Ok(entry) = self.by_stem.find_entry(hash, |&other| other == id) {
            entry.remove();
        }
        match self.lists.get_mut(id as usize) {
            Some(list) if list.capacity() > KEPT_WORDS => *list = Vec::new(),
            Some(_) => {}
            None => self.records[id as usize * self.stride + self.shape.stem] = FREE,
        }
        self.free.push(id);
        if self.rows == 0 && self.buckets as usize > KEPT_BUCKETS {
            release(&mut self.records);
            release(&mut self.lists);
            release(&mut self.free);
            (self.buckets, self.by_stem, self.by_peer) = Default::default();
        }
    }

    #[inline(always)]
    fn reindex(
        &mut self,
        id: u32,
        moves: impl Fn(&Index) -> bool,
        change: impl Fn(&mut Index, Records, u32),
    ) {
        let records = Records { words: &self.records, stride: self.stride };
        self.indexes.iter_mut().filter(|it| moves(it)).for_each(|it| change(it, records, id));
    }

    /// Where the records of a message table hold a bucket's number of rows.
    #[inline(always)]
    fn count_at(&self, id: u32) -> usize {
        id as usize * self.stride + self.shape.stem
    }
}

#[inline]
fn bytes(words: &[Word]) -> usize {
    words.iter().map(|&word| word::len(word)).sum()
}
