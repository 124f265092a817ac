//! The few pages of a block that searches read on their way to other blocks.

use std::collections::BTreeSet;

use crate::page::Body;
use crate::pages::fetch;
use crate::{Log, PageId, Read};

impl Log<'_> {
    /// The stored pages of the last block that are of the history tree, its directory or its notes.
    pub fn summary_pages(&self) -> Read<BTreeSet<PageId>> {
        let (mut found, mut pending) = (BTreeSet::new(), Vec::from_iter(self.head().root_page()));
        while let Some(reference) = pending.pop() {
            let id = reference.id;
            if id.block == self.head().blocks - 1 && id.piece == 0 && found.insert(id) {
                let page = fetch(self.pages, &reference)?;
                pending.extend(match (id.index == 1).then(|| page.body()) {
                    Some(Ok(Body::Header(_, None))) => Vec::new(),
                    Some(Ok(Body::Header(_, Some(supplement)))) => supplement.refs(id.block),
                    _ => page.refs(),
                });
            }
        }
        Ok(found)
    }
}
