//! How a head's notes get into its row of the seal.
//!
//! A notary takes notes only with their pages, and only if they go on from the row's. So no later row
//! gives other notes for a time that an earlier one covered, and the notaries have seen every page.

use std::sync::Arc;

use inquest_roster::{Hash, Roster, Time};
use serde::{Deserialize, Serialize};

use super::NotesPage;
use crate::page::{hash_of_header, hash_of_header_front};
use crate::pages::fetch;
use crate::{Extension, Head, Log, Packed, PageId, PageRef, Read};

/// If all nodes sent as much as they may, a seal would bring this much. Liars have 5% of it.
const FLEET_BYTES: usize = 32 << 20;
const REPORT_BYTES: [usize; 2] = [12 << 10, 256 << 10];
/// Notes that have fallen this far behind their head may start again without the pages in between.
const RESTART_AFTER_MS: u64 = 60_000;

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
pub struct NotesProof {
    /// The hash of the header without that page's hash.
    front: Hash,
    /// The row's page and all since. Empty if there is none since.
    pages: Vec<Packed>,
}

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
        let header = PageRef { id: PageId::new(number, 1), hash: block.info.hash };
        let front = hash_of_header_front(fetch(log.pages, &header)?.content());
        let known = sealed.map(|sealed| sealed.last);
        if known == Some(last) {
            return Ok(Some(Self { front, pages: Vec::new() }));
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
        Ok((!pages.is_empty()).then_some(Self { front, pages }))
    }

    /// Without the pages that a notary whose row has `sealed` does not need.
    pub fn since(&self, sealed: Option<&SealedNotes>) -> Self {
        let known = self.pages.iter().position(|it| sealed.is_some_and(|row| row.last.id == it.id));
        let pages = &self.pages[known.unwrap_or(0)..];
        let is_news = known.is_none() || pages.len() > 1;
        Self { front: self.front, pages: if is_news { pages.to_vec() } else { Vec::new() } }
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
        let is_bound = extension.last_header()? == hash_of_header(header, self.front, last.hash)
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
