//! Finds the pages of a chain that tell about a period.

use std::ops::Deref;

use inquest_roster::Time;
use smallvec::SmallVec;

use super::{Book, List, NotesPage};
use crate::{PageRef, Read, Unread};

/// The least that a page counts for.
const MIN_PAGE_BYTES: usize = 256;

/// A checkpoint, and the pages after it.
#[derive(Clone, Debug)]
pub struct Period<P> {
    pages: SmallVec<[P; 4]>,
    /// Set if the notes leave out what came after this time.
    pub cut_at: Option<Time>,
}

/// The pages from the last checkpoint that closed by `from`, up to the first that closed at or after
/// `to`. None if the notes do not tell about `from`. Any later page of the chain gives the same notes.
/// It reads at most `max_bytes`.
pub fn pages_for<P: Deref<Target = NotesPage>>(
    last: PageRef,
    [from, to]: [Time; 2],
    max_bytes: usize,
    mut get: impl FnMut(&PageRef) -> Read<P>,
) -> Read<Option<Period<P>>> {
    let mut left = max_bytes;
    let mut get = |reference: PageRef| {
        let page = get(&reference)?;
        left = left.checked_sub(page.size().max(MIN_PAGE_BYTES)).ok_or(Unread::TooLarge)?;
        Read::Ok(page)
    };
    let (mut page, mut pages) = (get(last)?, SmallVec::new());
    while let Some(earlier) = page.furthest_from(to) {
        page = get(earlier)?;
    }
    let mut cut_at = None;
    while !(page.is_checkpoint() && (page.closed() <= from || page.starts_empty())) {
        let is_later = page.opened() >= to;
        let is_cut = !is_later && !page.has_changes();
        let Some(previous) = page.previous().filter(|_| !is_cut || page.opened() >= from) else {
            return Ok(None);
        };
        let later = std::mem::replace(&mut page, get(previous)?);
        if is_cut {
            (pages, cut_at) = (SmallVec::new(), Some(later.opened()));
        } else if !is_later {
            pages.push(later);
        }
    }
    pages.push(page);
    pages.reverse();
    Ok(Some(Period { pages, cut_at }))
}

impl<P: Deref<Target = NotesPage>> Period<P> {
    /// The oldest first.
    pub fn pages(&self) -> &[P] {
        &self.pages
    }

    /// The checkpoint's book, and the changes of each block since.
    pub fn read(&self) -> Read<(&Book, SmallVec<[&List; 4]>)> {
        const LACKS: Unread = Unread::Malformed("a page of notes lacks what it announces");
        let book = self.pages[0].body()?.book.as_ref().ok_or(LACKS)?;
        let changes = self.pages[1..].iter().map(|page| page.body()?.changes.as_ref().ok_or(LACKS));
        Ok((book, changes.collect::<Read<_>>()?))
    }
}
