//! One page of notes. Notaries read only its links and times.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use inquest_roster::{Time, decode, encode};
use serde::{Deserialize, Serialize};

use super::{Book, Dated, List};
use crate::page::{Kind, hash_of};
use crate::pages::fetch;
use crate::{BlockInfo, Packed, PageId, PageRef, Pages, Read, Unread};

/// A page links to the last one whose number is a multiple of each power of 2 to this.
const SKIP_BITS: usize = 3;
const MAX_LINKS: usize = u64::BITS as usize / SKIP_BITS + 2;
const MALFORMED: Unread = Unread::Malformed("a page of notes does not decode");

/// The notes of one block. Nothing has changed between two pages of a chain.
#[derive(Debug)]
pub struct NotesPage {
    reference: PageRef,
    packed: Packed,
    spine: Spine,
    /// Where the body starts in `packed`, which is never compressed.
    body_from: usize,
    body: OnceLock<Option<Body>>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Spine {
    /// How many pages came before it.
    number: u64,
    /// Earlier pages with their closing times, the latest first.
    links: Vec<(PageRef, Time)>,
    opened: Time,
    closed: Time,
    is_checkpoint: bool,
    /// Whether it lists what its block changed.
    has_changes: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body {
    /// That of its block, and of all up to the next page.
    pub roster_version: u32,
    /// None if they were too many, or if the notes did not go on from the block before.
    pub changes: Option<List>,
    /// All notes as of the end of the block. A page that has them is a checkpoint.
    pub book: Option<Book>,
}

impl NotesPage {
    pub(super) fn new(id: PageId, last: Option<&Self>, span: [Time; 2], body: &Body) -> Self {
        let spine = Spine {
            number: last.map_or(0, |last| last.spine.number.saturating_add(1)),
            links: last.map(Self::links_of_next).unwrap_or_default(),
            opened: span[0],
            closed: span[1],
            is_checkpoint: body.book.is_some(),
            has_changes: body.changes.is_some(),
        };
        // Thousands are read at once, and compression would save a third at several times the cost.
        let bytes = encode(&(0u8, Kind::Notes as u8, &spine, Bytes::from(encode(body))));
        Self::unpack(&Packed { id, bytes: bytes.into() }).expect("it has just been encoded")
    }

    /// Takes only a page that is not compressed.
    pub fn unpack(packed: &Packed) -> Read<Self> {
        let content = packed.bytes.strip_prefix(&[0]).ok_or(MALFORMED)?;
        let rest = content.strip_prefix(&[Kind::Notes as u8]).ok_or(MALFORMED)?;
        let (spine, body): (Spine, &[u8]) = decode(rest).map_err(|_| MALFORMED)?;
        let earlier = spine.links.iter().map(|&(_, closed)| closed);
        let is_sound = spine.links.len() <= MAX_LINKS
            && spine.opened <= spine.closed
            && [spine.opened].into_iter().chain(earlier).is_sorted_by(|later, it| later >= it);
        is_sound.then_some(()).ok_or(MALFORMED)?;
        Ok(Self {
            reference: PageRef { id: packed.id, hash: hash_of(packed.id, content) },
            // It must not keep a whole message in memory.
            packed: Packed { id: packed.id, bytes: Bytes::copy_from_slice(&packed.bytes) },
            spine,
            body_from: packed.bytes.len() - body.len(),
            body: OnceLock::new(),
        })
    }

    pub fn read(pages: &dyn Pages, reference: &PageRef) -> Read<Arc<Self>> {
        let bytes = [&[0], fetch(pages, reference)?.content()].concat().into();
        Self::unpack(&Packed { id: reference.id, bytes }).map(Arc::new)
    }

    pub fn reference(&self) -> PageRef {
        self.reference
    }

    pub fn packed(&self) -> &Packed {
        &self.packed
    }

    pub(super) fn number(&self) -> u64 {
        self.spine.number
    }

    /// When the block before closed.
    pub fn opened(&self) -> Time {
        self.spine.opened
    }

    pub fn closed(&self) -> Time {
        self.spine.closed
    }

    pub(crate) fn is_checkpoint(&self) -> bool {
        self.spine.is_checkpoint
    }

    pub(super) fn has_changes(&self) -> bool {
        self.spine.has_changes
    }

    /// Whether it shows that there was nothing to note at any time up to its own.
    pub(super) fn starts_empty(&self) -> bool {
        let is_empty = |body: &Body| body.book.as_ref().is_some_and(|book| book.list.is_empty());
        self.reference.id.block == 0
            && self.spine.links.is_empty()
            && self.body().is_ok_and(is_empty)
    }

    pub fn previous(&self) -> Option<PageRef> {
        self.spine.links.first().map(|&(page, _)| page)
    }

    /// The earliest page that it links to, of those that closed at or after `time`.
    pub(super) fn furthest_from(&self, time: Time) -> Option<PageRef> {
        self.spine.links.iter().rfind(|(_, closed)| *closed >= time).map(|&(page, _)| page)
    }

    /// Whether it comes next, and links to no page that `last` does not. Every way along the links
    /// of a chain that passes this test leads to the same pages.
    pub(super) fn follows(&self, last: &Self) -> bool {
        self.spine.links.split_first().is_some_and(|(first, rest)| {
            *first == (last.reference, last.closed())
                && rest.iter().all(|link| last.spine.links.contains(link))
        })
    }

    /// Whether it is for this block, after one whose latest page was `earlier`.
    pub(super) fn fits(&self, block: &BlockInfo, earlier: Option<PageRef>) -> bool {
        (self.opened(), self.closed()) == (block.opened, block.closed)
            && (!self.has_changes() || self.previous() == earlier)
            && self.body().is_ok_and(|body| body.roster_version == block.roster_version)
    }

    /// Each change is dated within the page's span, and each list is in the order of the log.
    pub fn body(&self) -> Read<&Body> {
        let is_sound = |body: &Body| {
            let Spine { opened, closed, is_checkpoint, has_changes, .. } = self.spine;
            let lists = body.changes.iter().chain(body.book.iter().map(|book| &book.list));
            let is_within = |note: &Dated| opened < note.time && note.time <= closed;
            (body.book.is_some(), body.changes.is_some()) == (is_checkpoint, has_changes)
                && body.changes.iter().flat_map(|list| &list.notes).all(is_within)
                && lists.into_iter().all(List::is_in_order)
        };
        let body = self
            .body
            .get_or_init(|| decode(&self.packed.bytes[self.body_from..]).ok().filter(is_sound));
        body.as_ref().ok_or(MALFORMED)
    }

    pub fn size(&self) -> usize {
        self.packed.bytes.len()
    }

    fn links_of_next(&self) -> Vec<(PageRef, Time)> {
        let own = self.spine.number;
        let linked = own.checked_sub(1).into_iter().flat_map(numbers_linked_after);
        let kept = linked.zip(&self.spine.links);
        let kept = kept.filter(|(number, _)| numbers_linked_after(own).any(|it| it == *number));
        [(self.reference, self.closed())].into_iter().chain(kept.map(|(_, link)| *link)).collect()
    }
}

/// The numbers of the pages that the one after page `number` links to, descending.
fn numbers_linked_after(number: u64) -> impl Iterator<Item = u64> {
    let without_last_digit = |&number: &u64| {
        let kept_from = (number.trailing_zeros() as usize / SKIP_BITS + 1) * SKIP_BITS;
        (number > 0).then(|| number & u64::MAX.checked_shl(kept_from as u32).unwrap_or(0))
    };
    std::iter::successors(Some(number), without_last_digit)
}
