//! The live rows of one table in one direction. They lie in the buckets of its family.

use inquest_roster::NodeId;

use super::fact::{Row, Shape, VALUES, copy};
use super::family::{Family, Member, Place};
use super::index::Index;
use super::origin::{LongSupports, Origin};
use super::slots::NONE;
use super::word::{self, Word, from_node, to_node};

/// About what a row takes besides its tuple.
const ROW_BYTES: usize = 48;

/// What a lookup reads comes first, in one cache line.
#[repr(C, align(64))]
pub(super) struct Space {
    rows: usize,
    pub indexes: Vec<Index>,
    pub member: Member,
    was_scanned: bool,
    pub shape: Shape,
    /// By peer. A table of the node's own counts as peer 0.
    shares: Vec<Share>,
    /// The buckets in which it has rows.
    stems: usize,
    supports: LongSupports,
    /// For [`Self::buckets_of`], until the next row is added: peers and their buckets, sorted.
    by_peer: Vec<(u16, u32)>,
}

/// What one peer has in a space.
#[derive(Clone, Copy, Default)]
struct Share {
    rows: usize,
    /// The lengths of its columns, if they were received.
    bytes: usize,
}

/// A space with its family, to read from.
#[derive(Clone, Copy)]
pub(super) struct Rows<'a> {
    pub space: &'a Space,
    pub family: &'a Family,
}

impl Space {
    pub fn new(shape: Shape, member: Member) -> Self {
        let (rows, indexes, was_scanned, shares, stems, supports, by_peer) = Default::default();
        Self { rows, indexes, member, was_scanned, shape, shares, stems, supports, by_peer }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.rows
    }

    #[inline]
    pub fn has_peer(&self, peer: u16) -> bool {
        self.shares.get(usize::from(peer)).is_some_and(|share| share.rows > 0)
    }

    /// The bytes of its rows.
    pub fn weight(&self) -> usize {
        self.rows * size_of::<Word>() * usize::from(self.member.width)
    }

    /// See [`Engine::weight_of_beliefs`](super::Engine::weight_of_beliefs).
    pub fn weight_of(&self, peer: NodeId) -> usize {
        let space_and_peer = 3;
        let weight = |share: &Share| share.bytes + (space_and_peer + ROW_BYTES) * share.rows;
        self.shares.get(peer.index()).map_or(0, weight)
    }

    pub fn rows_of(&self, peer: NodeId) -> usize {
        self.shares.get(peer.index()).map_or(0, |share| share.rows)
    }

    /// The buckets with a message to or from `peer`.
    ///
    /// There is no index by peer, which every change would pay for. But a restart asks for each peer
    /// in turn, so where peers share few stems, a second call in a row lists them all at once.
    pub fn buckets_of(&mut self, family: &Family, peer: u16) -> Vec<u32> {
        let member = self.member;
        let has_peer = |&id: &u32| family.place(member, id, peer).is_taken;
        if !self.has_peer(peer) {
            return Vec::new();
        }
        if self.rows >= 2 * self.stems || !std::mem::replace(&mut self.was_scanned, true) {
            return Rows { space: self, family }.buckets().filter(has_peer).collect();
        }
        if self.by_peer.is_empty() {
            let rows = Rows { space: self, family };
            let peers = |id| rows.in_bucket(id).map(move |row| (row.peer(), id));
            self.by_peer = rows.buckets().flat_map(peers).collect();
            self.by_peer.sort_unstable();
        }
        let listed = &self.by_peer[self.by_peer.partition_point(|&(other, _)| other < peer)..];
        let ids = listed.iter().take_while(|(other, _)| *other == peer).map(|&(_, id)| id);
        ids.filter(has_peer).collect()
    }

    /// Stores a row at the `place` of its key.
    #[inline]
    pub fn put(&mut self, family: &mut Family, place: Place, row: Row, origin: Option<Origin>) {
        let (peer, values, replaces) = (row.peer(), self.shape.values_of(row), place.is_taken);
        let (place, is_first) = match replaces {
            true => (place, false),
            false => self.add(family, place, row),
        };
        let moves = |index: &&mut Index| is_first || index.covers_values;
        if replaces {
            self.indexes.iter_mut().filter(moves).for_each(|it| it.remove(family, place.bucket));
        }
        let (cells, room) =
            family.cells_mut(self.member, place).split_at_mut(VALUES + values.len());
        if let Some(origin) = origin {
            self.supports.forget(if replaces { cells[0] } else { 0 });
            cells[0] = self.supports.write(peer, origin, room);
        } else {
            cells[0] = from_node(peer);
            if let Some(share) = self.shares.get_mut(usize::from(peer)) {
                share.bytes += bytes(values) + if replaces { 0 } else { bytes(row.stem) };
                share.bytes -= if replaces { bytes(&cells[VALUES..]) } else { 0 };
            }
        }
        cells[1] = row.position();
        copy(&mut cells[VALUES..], values);
        if values.iter().any(|&word| word::is_young(word)) {
            family.note_young(place.bucket);
        }
        self.indexes.iter_mut().filter(moves).for_each(|it| it.insert(family, place.bucket));
    }

    /// Removes the row at `place`, if there is one.
    #[inline]
    pub fn remove(&mut self, family: &mut Family, place: Place) {
        let Some((stem, cells)) = family.at(self.member, place) else { return };
        self.supports.forget(cells[0]);
        self.rows -= 1;
        if let Some(share) = self.shares.get_mut(usize::from(to_node(cells[0]))) {
            share.rows -= 1;
            share.bytes -=
                if self.shape.is_derived() { 0 } else { bytes(stem) + bytes(&cells[VALUES..]) };
        }
        if family.rows(self.member, place.bucket).len() == cells.len() {
            self.stems -= 1;
            self.indexes.iter_mut().for_each(|index| index.remove(family, place.bucket));
        }
        family.remove(self.member, place);
    }

    #[inline]
    fn add(&mut self, family: &mut Family, place: Place, row: Row) -> (Place, bool) {
        let (place, is_first) = family.add(self.member, place, row.stem);
        self.rows += 1;
        self.stems += usize::from(is_first);
        if self.shape.is_message() || !self.shape.is_derived() {
            let peer = usize::from(row.peer());
            if self.shares.len() <= peer {
                self.shares.resize(peer + 1, Share::default());
            }
            self.shares[peer].rows += 1;
            if std::mem::take(&mut self.was_scanned) {
                self.by_peer = Vec::new();
            }
        }
        (place, is_first)
    }
}

impl<'a> Rows<'a> {
    #[inline(always)]
    pub fn shape(self) -> &'a Shape {
        &self.space.shape
    }

    #[inline(always)]
    pub fn find(self, stem: impl Iterator<Item = Word> + Clone, peer: u16) -> Place {
        self.place(self.family.bucket_of(stem), peer)
    }

    /// Where the key of a row is.
    #[inline]
    pub fn place_of(self, row: Row) -> Place {
        self.find(row.stem.iter().copied(), row.peer())
    }

    #[inline(always)]
    pub fn place(self, bucket: u32, peer: u16) -> Place {
        self.family.place(self.space.member, bucket, peer)
    }

    #[inline(always)]
    pub fn at(self, place: Place) -> Option<Row<'a>> {
        self.family.at(self.space.member, place).map(|(stem, cells)| Row { stem, cells })
    }

    /// For a row of a derived space.
    #[inline]
    pub fn origin(self, row: Row<'a>) -> Origin<'a> {
        self.space.supports.read(row.cells[0], &row.cells[VALUES + self.shape().values()..])
    }

    /// Those in which the space has rows.
    pub fn buckets(self) -> impl Iterator<Item = u32> {
        self.buckets_from(0)
    }

    pub fn buckets_from(self, start: u32) -> impl Iterator<Item = u32> {
        let from = move |first| {
            Some(self.family.next_with(self.space.member, first)).filter(|&id| id != NONE)
        };
        std::iter::successors(from(start), move |id| from(id + 1))
    }

    /// The bucket may be free or `NONE`.
    pub fn in_bucket(self, id: u32) -> impl Iterator<Item = Row<'a>> {
        let (family, member) = (self.family, self.space.member);
        let rows = family.rows(member, id).chunks_exact(member.width.into());
        rows.map(move |cells| Row { stem: family.stem(id), cells })
    }

    pub fn live(self) -> impl Iterator<Item = Row<'a>> {
        self.buckets().flat_map(move |id| self.in_bucket(id))
    }
}

#[inline]
fn bytes(words: &[Word]) -> usize {
    words.iter().map(|&word| word::len(word)).sum()
}
