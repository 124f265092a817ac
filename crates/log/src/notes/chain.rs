//! Finds the pages of a chain that tell about a period.

use std::collections::BTreeMap;
use std::ops::Deref;

use inquest_roster::Time;
use smallvec::SmallVec;

use super::{Book, Dated, List, Note, NotesPage};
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

    /// Whether each later checkpoint has what the changes before it add up to. The notaries go by those
    /// checkpoints, and a reader of the chain does not. Only a liar's differ.
    pub fn adds_up(&self) -> bool {
        let Ok((first, changes)) = self.read() else { return false };
        let is_dated = first.list.notes.iter().all(|it| it.time <= self.pages[0].closed())
            && changes.iter().all(|list| list.notes.is_sorted_by_key(|it| it.time));
        let books = self.pages.iter().enumerate().skip(1);
        let mut books = books.filter_map(|(at, page)| Some((at, page.body().ok()?.book.as_ref()?)));
        is_dated && books.all(|(at, book)| follows(book, first, &changes[..at]))
    }
}

/// Whether `book` has nothing but what these do, and all their inputs that stand. Other rules may note other tables.
fn follows(book: &Book, first: &Book, changes: &[&List]) -> bool {
    let lists = || [&first.list].into_iter().chain(changes.iter().copied());
    let is_shared = |it: &&Dated| match &it.what {
        Note::Input { tuple, .. } => {
            [book, first].iter().all(|it| it.tables.contains_key(&tuple.table()))
        }
        _ => true,
    };
    let notes = lists().flat_map(|list| &list.notes).filter(is_shared);
    let mut last = BTreeMap::from_iter(notes.map(|it| (it.what.key(), it)));
    let is_known = |new: &Dated| {
        last.remove(&new.what.key()).is_some_and(|old| match (&old.what, &new.what) {
            (
                Note::Input { tuple, present, .. },
                Note::Input { tuple: other, present: also, .. },
            ) => (old.position, old.time, tuple, present) == (new.position, new.time, other, also),
            _ => old == new,
        })
    };
    let was_sent = |&(peer, tables): &(_, super::Tables)| {
        let earlier = lists().flat_map(|list| &list.sent).filter(|it| it.0 == peer);
        earlier.fold(tables.0, |new, it| new & !it.1.0) == 0
    };
    book.list.notes.iter().filter(is_shared).all(is_known)
        && !last.values().any(|it| it.what.is_standing_input())
        && book.list.sent.iter().all(was_sent)
}
