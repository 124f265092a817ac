//! Asking one source for many nodes' pages of notes. Notaries and gateways answer alike.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use inquest_log::notes::{NoteShelf, NotesPage, pages_for};
use inquest_log::{Packed, PageRef, Read, Unread};
use inquest_roster::{NodeId, Time};
use serde::{Deserialize, Serialize};

/// One request names at most so many walks. A reply ends at the first page beyond so many bytes.
const MAX_WANTED: usize = 1 << 13;
const REPLY_BYTES: usize = 12 << 20;
/// How many pages the walks of one request may pass in all.
const MAX_PASSED: usize = 1 << 17;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NotesRequest(Vec<(NodeId, Wanted)>);

/// It need not be believed: a page counts only if a row of the seal leads to its hash.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NotesReply(Vec<(NodeId, Packed)>);

/// A walk along one chain, from `page` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Wanted {
    pub(crate) page: PageRef,
    pub(crate) span: [Time; 2],
    pub(crate) max_bytes: usize,
}

impl Wanted {
    /// The pages that it passes, and why it has stopped if that was for lack of one.
    pub(crate) fn walk(
        &self,
        mut get: impl FnMut(&PageRef) -> Read<Arc<NotesPage>>,
    ) -> (Vec<Arc<NotesPage>>, Read<()>) {
        let mut pages = Vec::new();
        let get = |page: &PageRef| get(page).inspect(|it| pages.push(it.clone()));
        let ended = pages_for(self.page, self.span, self.max_bytes, get).map(drop);
        (pages, ended)
    }
}

impl NotesRequest {
    pub(crate) fn of(wanted: impl Iterator<Item = (NodeId, Wanted)>) -> Option<Self> {
        Some(Self(wanted.take(MAX_WANTED).collect())).filter(|request| !request.0.is_empty())
    }

    /// How many walks it names.
    pub fn walks(&self) -> usize {
        self.0.len()
    }

    /// All that `get` has of the pages that were asked for.
    pub fn serve(
        &self,
        mut get: impl FnMut(NodeId, &PageRef) -> Read<Arc<NotesPage>>,
    ) -> NotesReply {
        let (mut reply, mut sent) = (NotesReply::default(), HashSet::default());
        let (mut bytes, mut passed) = (0, 0);
        for &(node, wanted) in self.0.iter().take(MAX_WANTED) {
            let _as_far_as_it_gets =
                pages_for(wanted.page, wanted.span, wanted.max_bytes, |page| {
                    passed += 1;
                    let page =
                        get(node, page).ok().filter(|_| bytes < REPLY_BYTES && passed < MAX_PASSED);
                    let page = page.ok_or(Unread::TooLarge)?;
                    if sent.insert((node, page.reference().hash)) {
                        bytes += page.size();
                        reply.0.push((node, page.packed().clone()));
                    }
                    Ok(page)
                });
        }
        reply
    }

    /// Shelves the pages of a reply that its walks reach. Gives how many were new.
    pub fn accept(&self, reply: &NotesReply, shelf: &NoteShelf) -> usize {
        let offered = reply.0.iter().take(MAX_PASSED).filter_map(|(node, page)| {
            let page = Arc::new(NotesPage::unpack(page).ok()?);
            Some(((*node, page.reference().hash), page))
        });
        let (offered, mut new): (HashMap<_, _>, _) = (offered.collect(), 0);
        for &(node, wanted) in &self.0 {
            let get = |page: &PageRef| {
                shelf
                    .get(node, page)
                    .or_else(|lack| offered.get(&(node, page.hash)).cloned().ok_or(lack))
            };
            // The earliest go first when the shelf is full.
            let pages = wanted.walk(get).0.into_iter().rev();
            new += pages.filter(|page| shelf.insert(node, page.clone())).count();
        }
        new
    }
}

impl NotesReply {
    /// The bytes of its pages.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(_, page)| page.bytes.len()).sum()
    }
}
