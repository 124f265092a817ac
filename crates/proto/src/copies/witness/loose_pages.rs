//! Copies the sound pages of blocks that a source cannot give whole.
//!
//! Each is asked for by a hash that a page already in hand names, so a source can add nothing.

use std::collections::BTreeSet;
use std::ops::Range;

use inquest_log::{Head, Packed, Page, PageRef, Unread};
use inquest_store::LogStore;

use crate::copies::fetch::REPLY_BYTES;
use crate::copies::wholeness::first_hidden;

const MAX_ASKED: usize = 256;

/// The pages of some `blocks` that a store lacks, and that one source has yet to be asked for.
#[derive(Clone)]
pub(crate) struct PageSearch {
    blocks: Range<u64>,
    lacking: Vec<PageRef>,
}

/// What the store has of the first few that are `wanted`.
pub(super) fn answer(store: Option<&LogStore>, wanted: &[PageRef]) -> Vec<Option<Packed>> {
    let mut bytes = 0;
    let next = |reference| {
        let page = (bytes < REPLY_BYTES).then(|| store?.stored_page(reference))?;
        bytes += page.as_ref().map_or(0, |it| it.bytes.len());
        Some(page)
    };
    wanted.iter().take(MAX_ASKED).map_while(next).collect()
}

impl PageSearch {
    pub fn under(heads: impl Iterator<Item = Head>, blocks: Range<u64>) -> Self {
        let roots = BTreeSet::from_iter(heads.filter_map(|head| head.root_page()));
        Self { blocks, lacking: roots.into_iter().collect() }
    }

    /// Goes down through the pages that the store has.
    pub fn descend(&mut self, store: &LogStore) {
        let mut due = std::mem::take(&mut self.lacking);
        self.lacking = self.lacking_under(&mut due, store);
    }

    /// Empty at the end.
    pub fn wanted(&self) -> &[PageRef] {
        &self.lacking[..self.lacking.len().min(MAX_ASKED)]
    }

    /// Takes the [`answer`] to what is wanted.
    pub fn take(&mut self, reply: Vec<Option<Packed>>, store: &LogStore) -> std::io::Result<()> {
        let answered = self.lacking.drain(..reply.len().max(1).min(self.wanted().len()));
        let genuine = answered.zip(reply).filter_map(|(reference, packed)| {
            let is_it = |it: &Packed| Page::unpack(it).is_ok_and(|it| it.reference() == reference);
            Some((reference, packed.filter(is_it)?))
        });
        let (mut due, pages): (Vec<_>, Vec<_>) = genuine.unzip();
        store.keep_pages(&pages)?;
        self.lacking.extend(self.lacking_under(&mut due, store));
        Ok(())
    }

    fn lacking_under(&self, due: &mut Vec<PageRef>, store: &LogStore) -> Vec<PageRef> {
        let (mut lacking, mut seen) = (Vec::new(), BTreeSet::new());
        while let Some(reference) = due.pop() {
            let Some(page) = store.stored_page(&reference).and_then(|it| Page::unpack(&it).ok())
            else {
                lacking.push(reference);
                continue;
            };
            let leads_there = |it: &PageRef| {
                self.blocks.start <= it.id.block
                    && first_hidden(Unread::Missing(*it)) < self.blocks.end
            };
            // A bundle has all that is under it.
            let below = page.refs().into_iter().filter(|it| it.id.piece == 0);
            due.extend(below.filter(|it| leads_there(it) && seen.insert(it.id)));
        }
        lacking
    }
}
