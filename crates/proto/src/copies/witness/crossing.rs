//! Gets a refill past a hole.
//!
//! A source that lacks a block shows the last one that it has below it. The asker fetches that one at once
//! if its own head proves it. If the way there leads through a damaged block, it has first fetched the
//! [sound pages](super::loose_pages) of that. If nobody has a page of the way, the owner's signature has
//! to do. No answer reads such a block unless a recovery lists it, or the page turns up.

use std::sync::Arc;

use inquest_log::{Head, Log, Page, PageRef, PageSet, Pages, Read, Touched};
use inquest_store::{LogStore, SignedBlock};

use crate::copies::Fetch;
use crate::copies::wholeness::first_hidden;

/// What to show in place of the block that `fetch` asks for, if anything may be of use.
pub(super) fn show(store: &LogStore, fetch: &Fetch) -> Option<SignedBlock> {
    let leads_there =
        |it: &LogStore| it.label(fetch.head.blocks).is_some_and(|next| next.previous == fetch.head);
    let branch = store.branch(&fetch.head).or_else(|| store.branches().find(leads_there));
    branch.iter().chain([store]).find_map(|store| {
        let last = store.last_sound_before(fetch.head.blocks).filter(|&it| it >= fetch.down_to);
        let label = store.label(last?)?;
        // The end of the way is in the block itself.
        let end = Touched::new(store.in_passing());
        Log::new(&label.head.body, &end).begins_with(&label.head.body).ok()?;
        Some(SignedBlock { label, pages: end.packed() })
    })
}

/// What to ask next of the source that has answered `fetch` with the block `shown`. None if it has
/// nothing more to give. A head without a root asks only to be shown the last block before it.
pub(super) fn follow(
    store: &LogStore,
    top: &Head,
    fetch: &Fetch,
    shown: &SignedBlock,
) -> Option<Head> {
    let head = *Some(shown.head()).filter(|it| (1..=fetch.head.blocks).contains(&it.blocks))?;
    let blocks = match Log::new(top, &Both(store, shown.page_set())).begins_with(&head) {
        Ok(true) => return (head != fetch.head && lacks(store, &head)).then_some(head),
        // The source has another branch. Each half that is fetched raises `down_to` for the next search.
        Ok(false) => fetch.down_to.midpoint(head.blocks),
        Err(unread) => first_hidden(unread),
    };
    (fetch.down_to + 1..head.blocks).contains(&blocks).then_some(Head { blocks, ..Head::EMPTY })
}

/// Whether the log of `later` has `block`. None if the store lacks a page that would tell.
pub(super) fn is_under(store: &LogStore, later: &Head, block: &SignedBlock) -> Option<bool> {
    Log::new(later, &Both(store, block.page_set())).begins_with(block.head()).ok()
}

/// Whether the block that ends in `head` is to be kept, and is missing, damaged or cannot be rebuilt.
pub(super) fn lacks(store: &LogStore, head: &Head) -> bool {
    let is_sound = |number| store.check(number).is_some() && !store.is_stranded(number);
    head.blocks > store.floor() && !(store.has(head) && is_sound(head.blocks - 1))
}

/// A store's pages, and a peer's.
struct Both<'a>(&'a LogStore, PageSet);

impl Pages for Both<'_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.0.uncached().page(reference).or_else(|_| self.1.page(reference))
    }
}
