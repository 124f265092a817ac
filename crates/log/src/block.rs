//! Whole blocks, as witnesses copy and check them.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use inquest_roster::Hash;
use serde::{Deserialize, Serialize};

use crate::branch::Child;
use crate::directory::leaf::Bucket;
use crate::filed::Filed;
use crate::filed::gather::Gather;
use crate::filed::reader::{InOrder, MAX_KEPT_BYTES, MISFILED, STRAY};
use crate::header::{Located, Part};
use crate::history::Summary;
use crate::page::Kind;
use crate::pages::fetch;
use crate::probe::{Place, Probe, Target};
use crate::rows::{Row, Rows};
use crate::tree::{Leaf, Separator, Tree};
use crate::{
    BlockInfo, Entry, Head, Log, Packed, PageId, PageRef, PageSet, Pages, Read, Record, Unread,
};

/// The most that a block's pages may unpack to.
pub const MAX_CONTENT_BYTES: usize = 512 << 20;
/// The most records in a block. An audit keeps 8 bytes for each.
pub(crate) const MAX_BLOCK_RECORDS: u64 = 1 << 26;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub number: u64,
    /// The head that ends with this block.
    pub head: Head,
    /// `pages[i].id` is `(number, i)`.
    pub pages: Vec<Packed>,
}

/// What a block's history pages and header say.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outline {
    pub info: BlockInfo,
    /// The head that this block extends, by its own account.
    pub previous: Head,
}

/// A block that is ready to be read from end to end, a leaf at a time.
#[derive(Clone)]
pub struct Opened<'a> {
    pub info: BlockInfo,
    previous: Summary,
    pub(crate) located: Located,
    pages: &'a dyn Pages,
    /// The leaf that was read last.
    place: RefCell<Place>,
    /// The leaves of a filed block, each with the first entry of the next, from when its records have been
    /// read until its run has.
    filed: RefCell<Option<Arc<FiledLeaves>>>,
    /// A block whose leaves take more memory than this is [`Unread::TooLarge`].
    pub(crate) max_bytes: Cell<usize>,
}

type FiledLeaves = Vec<FiledLeaf>;
type FiledLeaf = (Filed, Option<Separator>);

impl Block {
    /// Checks that the pages are exactly those of the head's last block, none missing or stray.
    /// Needs no earlier block, and decodes no leaf.
    pub fn outline(&self) -> Read<Outline> {
        self.outline_from(&self.pages.iter().cloned().collect())
    }

    pub fn packed_bytes(&self) -> usize {
        self.pages.iter().map(|page| page.bytes.len()).sum()
    }

    /// As `outline`, for a caller that wants to keep this block's `pages` once they are unpacked.
    pub fn outline_from(&self, pages: &PageSet) -> Read<Outline> {
        if self.pages.iter().map(Packed::content_bytes).sum::<usize>() > MAX_CONTENT_BYTES {
            return Err(Unread::TooLarge);
        }
        let root = self.head.root_page().filter(|root| root.id.block == self.number);
        let mut reached = vec![None::<Hash>; self.pages.len()];
        let mut pending = vec![root.ok_or(Unread::Unsealed)?];
        while let Some(reference) = pending.pop() {
            let page = fetch(pages, &reference)?;
            // A bundle has all that is under it, and a piece can only have come from one.
            if reference.id.piece > 0 {
                continue;
            }
            let slot = reached.get_mut(reference.id.index as usize);
            let is_new = slot.ok_or(Unread::Wrong(reference))?.replace(reference.hash).is_none();
            if is_new && !page.is_bundle() {
                pending.extend(page.refs().into_iter().filter(|r| r.id.block == self.number));
            }
        }
        let (peaks, block) = Log::new(&self.head, pages).numbered(self.number)?;
        if block.info.positions.end - block.info.positions.start > MAX_BLOCK_RECORDS {
            return Err(Unread::TooLarge);
        }
        for ((page, reached), index) in self.pages.iter().zip(reached).zip(0..) {
            if reached.is_none() || page.id != PageId::new(self.number, index) {
                return Err(Unread::Wrong(PageRef { id: page.id, hash: Hash::default() }));
            }
        }
        Ok(Outline { previous: peaks.head(block.header.events_before), info: block.info })
    }
}

impl Opened<'_> {
    /// Whether this is the next block after `previous`, which is `Head::EMPTY` for block 0.
    pub fn follows(&self, previous: &Head) -> bool {
        previous.blocks == self.info.number && Summary::of(previous) == self.previous
    }

    pub fn pages(&self) -> &dyn Pages {
        self.pages
    }

    /// Decodes and checks every page.
    pub fn verify(&self) -> Read<()> {
        self.chunks(Part::Records, |_| Ok(()))?;
        self.run(Part::Own, |_, _| Ok(()))?;
        self.run(Part::Digest, |_, _| Ok(()))?;
        self.chunks(Part::Copies, |_| Ok(()))?;
        self.buckets(|_| {})
    }

    /// The records that can be read although other pages of the block are damaged or missing, in order.
    pub fn sound_records(&self) -> Vec<Record> {
        self.sound(Part::Records)
    }

    /// The same for the copies in its snapshot.
    pub fn sound_copies(&self) -> Vec<Record> {
        self.sound(Part::Copies)
    }

    fn sound(&self, part: Part) -> Vec<Record> {
        let (mut sound, Some(tree)) = (Vec::new(), self.located.tree(part, self.pages)) else {
            return Vec::new();
        };
        let mut filed = InOrder::new(self.located.clone().into(), self.pages);
        tree.sound_leaves(&mut |leaf| {
            if tree.kind == Kind::Sequence {
                let Ok(sequence) = tree.sequence(&leaf) else { return };
                let positions = sequence.first..sequence.end();
                return sound.extend(positions.flat_map(|at| filed.record(sequence, at)));
            }
            let mut records = Vec::new();
            let extent = leaf.page.stream(tree.kind, &mut records);
            if extent.and_then(|extent| tree.check(&leaf, &extent)).is_ok() {
                sound.append(&mut records);
            }
        });
        sound
    }

    /// Shows each leaf of the directory's table, once it is checked.
    pub(crate) fn buckets(&self, mut each: impl FnMut(&[Bucket])) -> Read<()> {
        self.leaves(Part::Directory, |tree, leaf| tree.buckets(leaf).map(&mut each))
    }

    /// Shows each chunk of records or of copies, once it is checked.
    pub(crate) fn chunks(
        &self,
        part: Part,
        mut each: impl FnMut(&[Record]) -> Read<()>,
    ) -> Read<()> {
        if part == Part::Records && self.info.is_filed {
            return self.filed_records(each);
        }
        let mut records = Vec::new();
        self.leaves(part, |tree, leaf| {
            records.clear();
            let extent = leaf.page.stream(tree.kind, &mut records)?;
            tree.check(leaf, &extent)?;
            self.place.borrow().check_start(tree, extent.least)?;
            each(&records)
        })
    }

    /// Reads all leaves, and then shows their records in order, a few at a time. Unless this fails, the own run
    /// has just those records that have a key.
    fn filed_records(&self, mut each: impl FnMut(&[Record]) -> Read<()>) -> Read<()> {
        const AT_A_TIME: usize = 64;
        let (leaves, mut filed) = (self.filed_leaves()?, 0);
        self.filed.replace(Some(leaves.clone()));
        let gather = Gather::new(&leaves, self.info.positions.start);
        let blank = Record { position: 0, time: self.info.opened, step: 0, entry: Entry::Flush };
        let mut records = vec![blank; self.info.positions.clone().take(AT_A_TIME).count()];
        self.leaves(Part::Records, |tree, leaf| {
            let sequence = tree.sequence(leaf)?;
            self.place.borrow().check_start(tree, sequence.first)?;
            for first in (sequence.first..sequence.end()).step_by(AT_A_TIME) {
                let records = &mut records[..AT_A_TIME.min((sequence.end() - first) as usize)];
                gather.prefetch(sequence, first..first + records.len() as u64);
                for (position, record) in (first..).zip(&mut *records) {
                    self.place.borrow_mut().position = position;
                    let Some((leaf, row)) = gather.find(sequence, position)? else {
                        *record = sequence.unfiled_record(position);
                        continue;
                    };
                    leaf.read_into(row, record).ok_or(MISFILED)?;
                    filed += 1;
                }
                each(records)?;
            }
            Ok(())
        })?;
        let entries: usize = leaves.iter().map(|(leaf, _)| leaf.rows.len()).sum();
        if entries == filed { Ok(()) } else { Err(STRAY) }
    }

    fn filed_leaves(&self) -> Read<Arc<FiledLeaves>> {
        if let Some(known) = self.filed.take() {
            return Ok(known);
        }
        let (mut leaves, mut room) = (Vec::new(), self.info.positions.clone().count());
        let mut free_bytes = self.max_bytes.get();
        self.leaves(Part::Own, |tree, leaf| {
            let (filed, extent) = leaf.page.stream_filed()?;
            tree.check(leaf, &extent)?;
            room = room.checked_sub(extent.count).ok_or(STRAY)?;
            let next_key = leaf.next.as_ref().map_or(0, |next| next.key.len());
            let bytes = 2 * size_of::<FiledLeaf>() + filed.weight() + next_key;
            free_bytes = free_bytes.checked_sub(bytes).ok_or(Unread::TooLarge)?;
            leaves.push((filed, leaf.next.clone()));
            Ok(())
        })?;
        Ok(leaves.into())
    }

    /// The first entry of a filed block's own run that is not the record at its position. There is one.
    fn first_stray(&self, log: &Log) -> Read<Place> {
        let found = self.leaves(Part::Own, |tree, leaf| {
            tree.rows(leaf)?.iter().try_for_each(|Row { key, position, .. }| {
                self.place.replace(Place { part: Part::Own, key: key.into(), position });
                log.check_filed(&self.located, key, position)
            })
        });
        match found {
            Ok(()) | Err(Unread::Malformed(_)) => Ok(self.place.borrow().clone()),
            Err(unread) => Err(unread),
        }
    }

    /// Shows each leaf of a run, once it is checked, with the first entry of the next.
    pub(crate) fn run(
        &self,
        part: Part,
        mut each: impl FnMut(&Rows, Option<&Separator>) -> Read<()>,
    ) -> Read<()> {
        if part == Part::Own && self.info.is_filed {
            let leaves = self.filed_leaves()?;
            return leaves.iter().try_for_each(|(leaf, next)| each(&leaf.rows, next.as_ref()));
        }
        let mut rows = Rows::default();
        self.leaves(part, |tree, leaf| {
            rows.clear();
            tree.check(leaf, &leaf.page.stream_run(&mut rows)?)?;
            each(&rows, leaf.next.as_ref())
        })
    }

    fn leaves(&self, part: Part, mut each: impl FnMut(&Tree, &Leaf) -> Read<()>) -> Read<()> {
        let Some(tree) = self.located.tree(part, self.pages) else { return Ok(()) };
        self.place.replace(Place::start(part));
        let mut enters = |branch: &[Child], index: usize| {
            let Separator { key, position, .. } = &branch[index].first;
            if index > 0 {
                self.place.replace(Place { part, key: key[..].into(), position: *position });
            }
            true
        };
        tree.walk(&mut enters, &mut |leaf| each(&tree, &leaf))
    }
}

impl<'a> Log<'a> {
    /// Reads the block's header, and nothing under it yet.
    pub fn open(&self, number: u64) -> Read<Opened<'a>> {
        let (peaks, located) = self.numbered(number)?;
        let (info, previous) = (located.info.clone(), peaks.summary());
        let place = RefCell::new(Place::start(Part::Records));
        let (filed, max_bytes) = (RefCell::default(), Cell::new(MAX_KEPT_BYTES));
        Ok(Opened { info, previous, located, pages: self.pages, place, filed, max_bytes })
    }

    /// If any page of the block is malformed, the short way there. It holds no more than `max_bytes` of a filed block.
    pub fn find_flaw(&self, number: u64, max_bytes: usize) -> Read<Option<Probe>> {
        let (outcome, at) = match self.open(number).inspect(|it| it.max_bytes.set(max_bytes)) {
            Ok(block) => match block.verify() {
                Err(STRAY) => (Err(STRAY), block.first_stray(self)?),
                outcome => (outcome, block.place.into_inner()),
            },
            Err(unread) => (Err(unread), Place::start(Part::Records)),
        };
        match outcome {
            Err(Unread::Malformed(_)) => {
                Ok(Some(Probe { block: number, target: Target::Leaf(at) }))
            }
            other => other.map(|()| None),
        }
    }
}
