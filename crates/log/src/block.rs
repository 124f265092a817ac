//! Whole blocks, as witnesses copy and check them.

use inquest_roster::{Hash, Position};
use serde::{Deserialize, Serialize};

use crate::audit::fingerprint;
use crate::header::{Located, Part};
use crate::history::Summary;
use crate::page::Kind;
use crate::pages::fetch;
use crate::probe::{Place, Probe, Target};
use crate::rows::Rows;
use crate::tree::{Leaf, Tree};
use crate::{BlockInfo, Head, Log, Packed, PageId, PageRef, PageSet, Read, Record, Unread};

/// The most that a block's pages may unpack to.
pub const MAX_CONTENT_BYTES: usize = 512 << 20;
/// The most memory that an opened block may take: about 5 million records.
const MAX_OPENED_BYTES: u64 = 1 << 30;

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

/// A block whose every page has been decoded and checked.
#[derive(Clone, Debug)]
pub struct Opened {
    pub info: BlockInfo,
    /// Leave these in place until [`IndexAudit`](crate::IndexAudit) has seen the block.
    pub records: Vec<Record>,
    previous: Summary,
    pub(crate) located: Located,
    pub(crate) own: Rows,
    pub(crate) digest: Rows,
    /// The position and fingerprint of each of a snapshot's copies.
    pub(crate) copies: Vec<(Position, [u8; 8])>,
}

impl Block {
    /// Checks that the pages are exactly those of the head's last block, none missing or stray.
    /// Needs no earlier block, and decodes no leaf.
    pub fn outline(&self) -> Read<Outline> {
        self.outline_from(&self.pages.iter().cloned().collect())
    }

    /// As `outline`, and then decodes and checks every page.
    pub fn open(&self) -> Read<Opened> {
        let pages = self.pages.iter().cloned().collect();
        self.outline_from(&pages)?;
        Log::new(&self.head, &pages).open(self.number)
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
            let slot = reached.get_mut(reference.id.index as usize);
            if slot.ok_or(Unread::Wrong(reference))?.replace(reference.hash).is_none() {
                pending.extend(page.refs().into_iter().filter(|r| r.id.block == self.number));
            }
        }
        let (peaks, block) = Log::new(&self.head, pages).numbered(self.number)?;
        for ((page, reached), index) in self.pages.iter().zip(reached).zip(0..) {
            if reached.is_none() || page.id != (PageId { block: self.number, index }) {
                return Err(Unread::Wrong(PageRef { id: page.id, hash: Hash::default() }));
            }
        }
        Ok(Outline { previous: peaks.head(block.header.events_before), info: block.info })
    }
}

impl Opened {
    /// Whether this is the next block after `previous`, which is `Head::EMPTY` for block 0.
    pub fn follows(&self, previous: &Head) -> bool {
        previous.blocks == self.info.number && Summary::of(previous) == self.previous
    }
}

impl Log<'_> {
    /// Reads and checks every page of a block.
    pub fn open(&self, number: u64) -> Read<Opened> {
        self.open_from(number, &mut Place::start(Part::Records))
    }

    /// If `open` is `Malformed`, the short way there.
    pub fn find_flaw(&self, number: u64) -> Read<Option<Probe>> {
        let mut at = Place::start(Part::Records);
        match self.open_from(number, &mut at) {
            Ok(_) => Ok(None),
            Err(Unread::Malformed(_)) => {
                Ok(Some(Probe { block: number, target: Target::Leaf(at) }))
            }
            Err(unread) => Err(unread),
        }
    }

    /// Keeps `at` on the leaf that is being read.
    fn open_from(&self, number: u64, at: &mut Place) -> Read<Opened> {
        let (peaks, located) = self.numbered(number)?;
        let (records, own, digest, copies) = Default::default();
        let (info, previous) = (located.info.clone(), peaks.summary());
        let mut opened = Opened { info, records, previous, located, own, digest, copies };
        let expected = opened.info.positions.end - opened.info.positions.start;
        let expected = expected.min(1 << 17) as usize;
        (opened.records, opened.own) =
            (Vec::with_capacity(expected), Rows::with_capacity(expected, 16 * expected));
        let mut weight = 0;
        for part in [Part::Records, Part::Own, Part::Digest, Part::Copies] {
            let Some(tree) = opened.located.tree(part, self.pages) else { continue };
            *at = Place::start(part);
            loop {
                let leaf = tree.floor(&at.key, at.position)?;
                weight += opened.absorb(&tree, &leaf, at)? as u64;
                if weight > MAX_OPENED_BYTES {
                    return Err(Unread::TooLarge);
                }
                let Some(next) = leaf.next else { break };
                (at.key, at.position) = (next.key, next.position);
            }
        }
        Ok(opened)
    }
}

impl Opened {
    /// Takes in a leaf, and says roughly how much memory that took.
    fn absorb(&mut self, tree: &Tree, leaf: &Leaf, at: &Place) -> Read<usize> {
        let content = leaf.page.content().len();
        if tree.kind == Kind::Run {
            let run = if at.part == Part::Own { &mut self.own } else { &mut self.digest };
            let before = run.weight();
            let extent = leaf.page.stream_run(run)?;
            return tree.check(leaf, &extent).map(|()| run.weight() - before + content);
        }
        let (mut scratch, mut tuple_bytes) = (Vec::new(), 0);
        let extent = leaf.page.stream(tree.kind, |record| {
            let tuple = record.entry.event().map(|event| &event.tuple);
            tuple_bytes += tuple.map_or(0, |tuple| tuple.key().len() + tuple.value().len());
            match at.part {
                Part::Copies => {
                    self.copies.push((record.position, fingerprint(&record, &mut scratch)))
                }
                _ => self.records.push(record),
            }
        })?;
        tree.check(leaf, &extent)?;
        at.check_start(tree, extent.least)?;
        Ok(match at.part {
            Part::Copies => 16 * extent.count + content,
            _ => size_of::<Record>() * extent.count + tuple_bytes + 8 * content,
        })
    }
}
