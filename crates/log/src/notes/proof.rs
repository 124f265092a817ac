//! How a head's notes get into its row of the seal.
//!
//! A notary takes notes only with their pages, and only if they go on from the row's. So no later row
//! gives other notes for a time that an earlier one covered, and the notaries have seen every page.
//!
//! From roster format 5 on, they also check the header of every new block. So whoever reads the notes of some time
//! through the node's log, as after a recovery, finds those that the notaries filed.

use std::sync::Arc;

use inquest_roster::{Hash, Roster, Time};
use serde::{Deserialize, Serialize};

use super::NotesPage;
use crate::extension::RECENT_BLOCKS;
use crate::history::Summary;
use crate::page::{hash_of_header, hash_of_header_front};
use crate::pages::fetch;
use crate::{Extension, Head, Log, Packed, PageId, PageRef, Read};

/// If all nodes sent as much as they may, a seal would bring this much. Liars have 5% of it.
const FLEET_BYTES: usize = 32 << 20;
const REPORT_BYTES: [usize; 2] = [12 << 10, 256 << 10];
/// Notes that have fallen this far behind their head may start again without the pages in between.
const RESTART_AFTER_MS: u64 = 60_000;
/// No page has this id. On the wire it marks the fronts of earlier headers, which older formats lack.
const FRONTS: PageId = PageId { block: u64::MAX, index: 0, piece: 0 };

/// What a row of the seal says of its node's notes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedNotes {
    pub last: PageRef,
    /// The chain speaks for the time from `since` to `until`. Only the log does for any other.
    pub since: Time,
    pub until: Time,
}

/// Shows which page of notes a head's last header names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(Hash, Vec<Packed>)", into = "(Hash, Vec<Packed>)")]
pub struct NotesProof {
    /// The hash of the header without that page's hash.
    front: Hash,
    /// The row's page and all since. Empty if there is none since.
    pages: Vec<Packed>,
    /// The fronts of the headers just before, the latest first.
    earlier: Vec<Hash>,
}

/// The last head that a row took, with its notes.
pub type SealedRow<'a> = (&'a Head, Option<&'a SealedNotes>);

/// The most that the pages of one [`NotesProof`] may take.
pub fn report_bytes(roster: &Roster) -> usize {
    (FLEET_BYTES / roster.nodes.len().max(1)).clamp(REPORT_BYTES[0], REPORT_BYTES[1])
}

impl SealedNotes {
    /// What notaries make of the log's head, in a row that had `sealed`. For tests and tools that seal
    /// without them.
    pub fn after(sealed: Option<Self>, log: &Log, roster: &Roster) -> Option<Self> {
        let next = || {
            let proof = NotesProof::of(log, sealed.as_ref(), report_bytes(roster)).ok()??;
            let extension = log.extension(log.head().blocks - 1).ok()?;
            Some(proof.check(sealed.as_ref(), log.head(), &extension)?.0)
        };
        next().or(sealed)
    }

    pub fn covers(&self, from: Time, to: Time) -> bool {
        self.since <= from && to <= self.until
    }
}

impl NotesProof {
    /// For the log's head, to a notary whose row has `sealed`. None if it has no notes to show.
    pub fn of(log: &Log, sealed: Option<&SealedNotes>, max_bytes: usize) -> Read<Option<Self>> {
        let Some(number) = log.head().blocks.checked_sub(1) else { return Ok(None) };
        let (_, block) = log.numbered(number)?;
        let Some(last) = block.last_notes() else { return Ok(None) };
        let (front, earlier) = (front_of(log, number)?, Vec::new());
        let known = sealed.map(|sealed| sealed.last);
        if known == Some(last) {
            return Ok(Some(Self { front, pages: Vec::new(), earlier }));
        }
        let (mut pages, mut bytes, mut next) = (Vec::new(), 0, Some(last));
        // Without a way back to the row's page, the chain starts again at a checkpoint.
        let mut whole = None;
        while let Some(Ok(page)) = next.map(|page| log.notes_page(&page)) {
            bytes += page.size();
            if bytes > max_bytes {
                break;
            }
            pages.push(page.packed().clone());
            let is_known = Some(page.reference()) == known;
            whole = (is_known || page.is_checkpoint()).then_some(pages.len()).or(whole);
            next = page.previous().filter(|_| !is_known);
        }
        pages.truncate(whole.unwrap_or(1));
        pages.reverse();
        Ok((!pages.is_empty()).then_some(Self { front, pages, earlier }))
    }

    /// With what [`Self::binds`] takes, for a row of so many blocks or more.
    pub fn with_headers_after(self, log: &Log, sealed_blocks: u64) -> Read<Self> {
        let numbers = (sealed_blocks..log.head().blocks).rev().take(RECENT_BLOCKS).skip(1);
        Ok(Self { earlier: numbers.map(|it| front_of(log, it)).collect::<Read<_>>()?, ..self })
    }

    /// With no more than the last few headers.
    pub fn with_headers_up_to(mut self, most: u64) -> Self {
        self.earlier.truncate(most.saturating_sub(1).min(RECENT_BLOCKS as u64) as usize);
        self
    }

    /// How many of the last headers it speaks of.
    pub fn headers(&self) -> usize {
        self.earlier.len() + 1
    }

    /// Whether a correct node can show every header since a row.
    pub fn can_bind((old, sealed): SealedRow, head: &Head) -> bool {
        sealed.is_some_and(|it| it.until == old.closed)
            && head.blocks.saturating_sub(old.blocks) <= RECENT_BLOCKS as u64
    }

    /// Whether each block since a row has its own time's page or none, and its header names the latest. `pages`
    /// are from [`Self::check`].
    pub fn binds(
        &self,
        row: Option<SealedRow>,
        head: &Head,
        extension: &Extension,
        pages: &[Arc<NotesPage>],
    ) -> bool {
        let (old, mut named) =
            row.map_or((&Head::EMPTY, None), |it| (it.0, it.1.map(|it| it.last)));
        let known = pages.iter().position(|page| Some(page.reference()) == named);
        let mut new = pages[known.map_or(0, |at| at + 1)..].iter().peekable();
        let count = usize::try_from(head.blocks.saturating_sub(old.blocks)).unwrap_or(usize::MAX);
        let fronts = [&self.front].into_iter().chain(&self.earlier);
        let headers = Vec::from_iter(extension.last_headers().zip(fronts).take(count));
        let mut opened = old.closed;
        let is_named = |((header, &front), number): ((&Summary, _), _)| {
            let span = (std::mem::replace(&mut opened, header.closed), header.closed);
            let own = new.next_if(|page| page.reference().id.block == number);
            named = own.map(|page| page.reference()).or(named);
            own.is_none_or(|page| span.0 <= page.opened() && span.1 == page.closed())
                && named.map(|it| hash_of_header(PageId::new(number, 1), front, it.hash))
                    == Some(header.hash)
        };
        row.is_none_or(|row| Self::can_bind(row, head))
            && headers.len() == count
            && headers.into_iter().rev().zip(old.blocks..).all(is_named)
            && new.next().is_none()
    }

    /// Without the pages that a notary whose row has `sealed` does not need.
    pub fn since(&self, sealed: Option<&SealedNotes>) -> Self {
        let known = self.pages.iter().position(|it| sealed.is_some_and(|row| row.last.id == it.id));
        let pages = &self.pages[known.unwrap_or(0)..];
        let is_news = known.is_none() || pages.len() > 1;
        let pages = if is_news { pages.to_vec() } else { Vec::new() };
        Self { front: self.front, pages, earlier: self.earlier.clone() }
    }

    pub fn bytes(&self) -> usize {
        self.pages.iter().map(|page| page.content_bytes().max(size_of::<PageRef>())).sum()
    }

    /// The notes of `head`, with the pages that came, if they may take the place of those `sealed`.
    /// `extension` has been checked to lead to that head.
    pub fn check(
        &self,
        sealed: Option<&SealedNotes>,
        head: &Head,
        extension: &Extension,
    ) -> Option<(SealedNotes, Vec<Arc<NotesPage>>)> {
        let pages = self.pages.iter().map(|page| NotesPage::unpack(page).ok().map(Arc::new));
        let pages = pages.collect::<Option<Vec<_>>>()?;
        let last = pages.last().map(|page| page.reference()).or(sealed.map(|it| it.last))?;
        let header = PageId::new(head.blocks.checked_sub(1)?, 1);
        let is_bound = extension.last_headers().next()?.hash
            == hash_of_header(header, self.front, last.hash)
            && pages.is_sorted_by(|page, next| next.follows(page) && page.closed() < next.closed())
            && pages.last().is_none_or(|page| page.closed() <= head.closed);
        let goes_on = |sealed: &&SealedNotes| {
            let known = pages.iter().position(|page| page.reference() == sealed.last);
            let first_new = known.and_then(|known| pages.get(known + 1));
            (known.is_some() || pages.is_empty())
                && first_new
                    .is_none_or(|it| sealed.until <= it.opened() && sealed.until < it.closed())
        };
        let may_start = sealed.is_none_or(|it| head.closed.ms_since(it.until) > RESTART_AFTER_MS);
        let since = match sealed.filter(goes_on) {
            Some(sealed) => sealed.since,
            None => {
                let first = pages.first().filter(|_| may_start)?;
                if first.starts_empty() { Time(0) } else { first.closed() }
            }
        };
        is_bound.then_some((SealedNotes { last, since, until: head.closed }, pages))
    }
}

fn front_of(log: &Log, number: u64) -> Read<Hash> {
    let header = PageRef { id: PageId::new(number, 1), hash: log.numbered(number)?.1.info.hash };
    Ok(hash_of_header_front(fetch(log.pages, &header)?.content()))
}

impl From<(Hash, Vec<Packed>)> for NotesProof {
    fn from((front, mut pages): (Hash, Vec<Packed>)) -> Self {
        let fronts = pages.pop_if(|it| it.id == FRONTS).map(|it| it.bytes).unwrap_or_default();
        let earlier = fronts.as_chunks().0.iter().take(RECENT_BLOCKS).copied().map(Hash).collect();
        Self { front, pages, earlier }
    }
}

impl From<NotesProof> for (Hash, Vec<Packed>) {
    fn from(NotesProof { front, mut pages, earlier }: NotesProof) -> Self {
        let bytes = earlier.iter().flat_map(|it| it.0).collect();
        pages.extend((!earlier.is_empty()).then_some(Packed { id: FRONTS, bytes }));
        (front, pages)
    }
}
