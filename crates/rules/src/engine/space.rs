//! The live tuples of one table in one direction, and cursors over them.

use std::hash::{BuildHasher, Hasher};
use std::ops::Range;
use std::sync::LazyLock;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use inquest_roster::short::same;
use inquest_roster::{NodeId, Position};

use super::bucket::{self, Bucket, Origin};
use super::index::{Index, Link, NONE, Projection};
use super::marks::release;
use crate::row::Row;
use crate::solve::Rows;
use crate::{Kind, Pattern, RuleId, Table, Tuple};

/// About what a row takes besides its tuple.
const ROW_BYTES: usize = 48;
/// An emptied space with no more buckets than this keeps their memory for the next rows.
const KEPT_BUCKETS: usize = 4_096;

/// The tuples of one table in one direction.
#[derive(Default)]
pub(super) struct Space {
    /// A free bucket has no rows.
    pub buckets: Vec<Bucket>,
    free: Vec<u32>,
    pub by_stem: HashTable<u32>,
    pub indexes: Vec<Index>,
    /// The stem's columns, one bit each.
    pub stem_mask: u32,
    pub peer_len: usize,
    /// By peer. A table of the node's own counts as peer 0.
    peers: Vec<Share>,
    rows: usize,
    /// The lengths of all tuples.
    bytes: usize,
    entry: Vec<u8>,
    /// For [`Self::keys_of`], until the next row is added: peers and their buckets, sorted.
    by_peer: Vec<(u16, u32)>,
    was_scanned: bool,
    /// The spaces in which a change here, or a new evaluation, looks up the same stem.
    pub companions: Vec<u8>,
}

/// What one peer has in a space.
#[derive(Clone, Copy, Default)]
struct Share {
    rows: usize,
    /// The lengths of its tuples.
    bytes: usize,
}

/// Where a key's row is or would go, until its space next changes.
#[derive(Clone, Copy)]
pub(super) struct Place {
    bucket: Option<u32>,
    row: Result<usize, usize>,
    peer: u16,
}

/// The rows of one bucket, of an index's group, or of the whole space.
pub(super) struct Cursor<'a> {
    buckets: &'a [Bucket],
    pub onward: Onward<'a>,
    peer: Option<u16>,
    current: usize,
    next: u32,
    unread: Range<usize>,
}

#[derive(Clone, Copy)]
pub(super) enum Onward<'a> {
    Stop,
    Linked(&'a [Link]),
    All,
}

impl Space {
    pub fn new(table: &Table) -> Self {
        let peers = usize::from(table.kind == Kind::Message);
        Self {
            stem_mask: (1 << (table.key_columns - peers)) - 1,
            peer_len: 2 * peers,
            ..Self::default()
        }
    }

    pub fn len(&self) -> usize {
        self.rows
    }

    #[inline]
    pub fn find(&self, key: &[u8]) -> Place {
        let (stem, peer) = split_peer(key, self.peer_len != 0);
        let (bucket, peer) = (self.bucket_of(stem), peer.unwrap_or(0));
        Place {
            bucket,
            row: bucket.map_or(Err(0), |id| self.buckets[id as usize].find(peer)),
            peer,
        }
    }

    #[inline]
    pub fn at(&self, place: Place) -> Option<(Row<'_>, Option<Origin<'_>>)> {
        Some(self.buckets[place.bucket? as usize].row_with_origin(place.row.ok()?))
    }

    pub fn live(&self) -> impl Iterator<Item = (Row<'_>, Option<Origin<'_>>)> {
        self.buckets
            .iter()
            .flat_map(|bucket| (0..bucket.len()).map(|row| bucket.row_with_origin(row)))
    }

    pub fn has_peer(&self, peer: NodeId) -> bool {
        self.rows_of(peer.0) > 0
    }

    pub fn weight(&self) -> usize {
        self.bytes + ROW_BYTES * self.rows
    }

    /// See [`Engine::weight_of_beliefs`](super::Engine::weight_of_beliefs).
    pub fn weight_of(&self, peer: NodeId) -> usize {
        self.peers.get(peer.index()).map_or(0, |share| share.bytes + ROW_BYTES * share.rows)
    }

    /// The keys of the messages to or from `peer`.
    ///
    /// There is no index by peer, which every change would pay for. But a restart asks for each peer
    /// in turn, so where peers share few stems, a second call in a row lists them all at once.
    pub fn keys_of(&mut self, peer: NodeId) -> Vec<Tuple> {
        if !self.has_peer(peer) {
            return Vec::new();
        }
        let is_sparse = self.rows < 2 * self.by_stem.len();
        if !is_sparse || !std::mem::replace(&mut self.was_scanned, true) {
            return self.cursor(0, Onward::All, Some(peer.0)).map(|row| row.key()).collect();
        }
        if self.by_peer.is_empty() {
            for (id, bucket) in (0..).zip(&self.buckets) {
                self.by_peer.extend(bucket.peers().map(|peer| (peer, id)));
            }
            self.by_peer.sort_unstable();
        }
        let listed = &self.by_peer[self.by_peer.partition_point(|&(other, _)| other < peer.0)..];
        let ids = listed.iter().take_while(|(other, _)| *other == peer.0);
        ids.flat_map(|&(_, id)| self.cursor(id, Onward::Stop, Some(peer.0)))
            .map(|row| row.key())
            .collect()
    }

    /// Rows that include all that match, by the narrowest index that there is.
    pub fn narrowed(&self, pattern: &Pattern) -> Cursor<'_> {
        let peer_mask = if pattern.peer().is_some() { self.stem_mask + 1 } else { 0 };
        let masks = self.indexes.iter().map(|index| index.columns.mask).chain([0, self.stem_mask]);
        let lookups = masks.filter_map(|mask| {
            let mut columns = Projection::from(&[pattern.space][..]);
            for (column, given) in pattern.given().enumerate() {
                if (mask | peer_mask) >> column & 1 == 1 {
                    columns.append(given?);
                }
            }
            Some(self.lookup(mask | peer_mask, &columns))
        });
        let narrowest =
            lookups.min_by_key(|(cursor, size)| (matches!(cursor.onward, Onward::All), *size));
        narrowest.map_or_else(|| self.cursor(0, Onward::All, None), |(cursor, _)| cursor)
    }

    /// Stores a tuple at the `place` of its key.
    pub fn put(
        &mut self,
        place: Place,
        tuple: &Tuple,
        position: Position,
        origin: Option<(RuleId, &[Position])>,
    ) {
        let (stem, tail) = tuple.bytes().split_at(tuple.key().len() - self.peer_len);
        bucket::encode(&mut self.entry, tail, position, origin);
        let id = place.bucket.unwrap_or_else(|| self.new_bucket(stem));
        let moves = |index: &&mut Index| place.bucket.is_none() || index.covers_values;
        if place.bucket.is_some() {
            self.indexes.iter_mut().filter(moves).for_each(|index| index.remove(&self.buckets, id));
        }
        let (bucket, peer) = (&mut self.buckets[id as usize], usize::from(place.peer));
        let old_bytes = place.row.map_or(0, |row| bucket.row(row).len());
        bucket.put(place.row, place.peer, &self.entry);
        if self.peers.len() <= peer {
            self.peers.resize(peer + 1, Share::default());
        }
        self.peers[peer].bytes = self.peers[peer].bytes + tuple.bytes().len() - old_bytes;
        self.bytes = self.bytes + tuple.bytes().len() - old_bytes;
        self.indexes.iter_mut().filter(moves).for_each(|index| index.insert(&self.buckets, id));
        if place.row.is_err() {
            self.peers[peer].rows += 1;
            self.rows += 1;
            if std::mem::take(&mut self.was_scanned) {
                self.by_peer = Vec::new();
            }
        }
    }

    /// Removes the row at `place`, if there is one.
    pub fn remove(&mut self, place: Place) {
        let Place { bucket: Some(id), row: Ok(row), peer } = place else { return };
        let is_last = self.buckets[id as usize].len() == 1;
        if is_last {
            self.indexes.iter_mut().for_each(|index| index.remove(&self.buckets, id));
            let hash = hash_stem(self.buckets[id as usize].stem());
            if let Ok(entry) = self.by_stem.find_entry(hash, |&other| other == id) {
                entry.remove();
            }
            self.free.push(id);
        }
        let (bucket, share) = (&mut self.buckets[id as usize], &mut self.peers[usize::from(peer)]);
        (share.rows, share.bytes) = (share.rows - 1, share.bytes - bucket.row(row).len());
        self.bytes -= bucket.row(row).len();
        bucket.remove(row);
        self.rows -= 1;
        if is_last {
            self.buckets[id as usize].release();
        }
        if self.rows == 0 && self.buckets.len() > KEPT_BUCKETS {
            release(&mut self.buckets);
            release(&mut self.free);
        }
    }

    fn new_bucket(&mut self, stem: &[u8]) -> u32 {
        let id = self.free.pop().unwrap_or_else(|| {
            self.buckets.push(Bucket::default());
            self.buckets.len() as u32 - 1
        });
        self.buckets[id as usize].start(stem, self.peer_len);
        let hash = |&id: &u32| hash_stem(self.buckets[id as usize].stem());
        self.by_stem.insert_unique(hash(&id), id, hash);
        id
    }

    #[inline]
    fn bucket_of(&self, stem: &[u8]) -> Option<u32> {
        let is_it = |&id: &u32| same(self.buckets[id as usize].stem(), stem);
        self.by_stem.find(hash_stem(stem), is_it).copied()
    }

    /// The rows that have `columns` under `mask`, and their number. Through an index, that counts
    /// buckets instead.
    #[inline]
    pub fn lookup(&self, mask: u32, columns: &[u8]) -> (Cursor<'_>, usize) {
        let stem_part = self.without_peer(mask);
        let (columns, peer) = split_peer(columns, stem_part != mask);
        if stem_part == self.stem_mask {
            let mut cursor = self.cursor(NONE, Onward::Stop, peer);
            self.bucket_of(columns).into_iter().for_each(|id| cursor.enter(id as usize));
            let size = cursor.unread.len();
            return (cursor, size);
        }
        let Some(index) = self.indexes.iter().find(|index| index.columns.mask == stem_part) else {
            let size = peer.map_or(self.rows, |peer| self.rows_of(peer));
            return (self.cursor(if size == 0 { NONE } else { 0 }, Onward::All, peer), size);
        };
        let (first, size) = index.group(&self.buckets, columns);
        (self.cursor(first, Onward::Linked(&index.links), peer), size)
    }

    #[inline]
    pub fn cursor<'a>(&'a self, next: u32, onward: Onward<'a>, peer: Option<u16>) -> Cursor<'a> {
        Cursor { buckets: &self.buckets, onward, peer, current: 0, next, unread: 0..0 }
    }

    #[inline]
    pub fn without_peer(&self, mask: u32) -> u32 {
        if self.peer_len == 0 { mask } else { mask & self.stem_mask }
    }

    fn rows_of(&self, peer: u16) -> usize {
        self.peers.get(usize::from(peer)).map_or(0, |share| share.rows)
    }
}

impl Cursor<'_> {
    #[inline]
    fn enter(&mut self, id: usize) {
        let bucket = &self.buckets[id];
        self.current = id;
        self.unread = match self.peer {
            None => 0..bucket.len(),
            Some(peer) => bucket.find(peer).map_or(0..0, |row| row..row + 1),
        };
    }
}

impl<'a> Iterator for Cursor<'a> {
    type Item = Row<'a>;

    #[inline]
    fn next(&mut self) -> Option<Row<'a>> {
        loop {
            if let Some(row) = self.unread.next() {
                return Some(self.buckets[self.current].row(row));
            }
            let id = Some(self.next as usize).filter(|&id| id < self.buckets.len())?;
            self.enter(id);
            self.next = match self.onward {
                Onward::Stop => NONE,
                Onward::Linked(links) => links[id].next,
                Onward::All => self.next + 1,
            };
        }
    }
}

impl Rows for Cursor<'_> {
    #[inline]
    fn next_row(&mut self) -> Option<Row<'_>> {
        self.next()
    }
}

/// Leaves out the space, so that one hash serves a key's companions too.
#[inline]
pub(super) fn hash_stem(stem: &[u8]) -> u64 {
    static SEED: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    let mut hasher = SEED.build_hasher();
    hasher.write(stem.get(1..).unwrap_or_default());
    hasher.finish()
}

#[inline]
pub(super) fn split_peer(columns: &[u8], has_peer: bool) -> (&[u8], Option<u16>) {
    match columns.split_last_chunk() {
        Some((stem, &peer)) if has_peer => (stem, Some(u16::from_be_bytes(peer))),
        _ => (columns, None),
    }
}
