//! Asking one source for many nodes' pages of notes. Notaries and gateways answer alike.

use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use inquest_log::notes::{NoteShelf, NotesPage, pages_for};
use inquest_log::{Packed, PageRef, Read, Unread};
use inquest_roster::{NodeId, Time};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// One request names at most so many walks. A reply ends at the first page beyond so many bytes.
const MAX_WANTED: usize = 1 << 13;
const REPLY_BYTES: usize = 12 << 20;
/// How many pages the walks of one request may pass in all.
const MAX_PASSED: usize = 1 << 17;
const MAX_HELD: usize = 8;
const PAGES_PER_CORE: usize = 2_048;

/// Blocks whose pages the asker has.
type Held = Vec<RangeInclusive<u64>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NotesRequest(Vec<(NodeId, Wanted, Held)>);

/// It need not be believed: a page counts only if a row of the seal leads to its hash.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NotesReply {
    /// One for each page.
    nodes: Vec<NodeId>,
    #[serde(with = "inquest_log::parcel")]
    pages: Vec<Packed>,
}

/// A walk along one chain, from `page` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Wanted {
    pub page: PageRef,
    pub(crate) span: [Time; 2],
    pub(crate) max_bytes: usize,
}

impl Wanted {
    /// The pages that it passes, and why it has stopped if that was for lack of one.
    pub fn walk(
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
    pub(crate) fn of(
        wanted: impl Iterator<Item = (NodeId, Wanted)>,
        shelf: &NoteShelf,
    ) -> Option<Self> {
        let walk =
            |(node, it): (_, Wanted)| (node, it, shelf.held(node, it.page.id.block, MAX_HELD));
        Some(Self(wanted.take(MAX_WANTED).map(walk).collect()))
            .filter(|request| !request.0.is_empty())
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
        for &(node, wanted, ref held) in self.0.iter().take(MAX_WANTED) {
            let is_held = |block| held.iter().take(MAX_HELD).any(|it| it.contains(&block));
            let _as_far_as_it_gets =
                pages_for(wanted.page, wanted.span, wanted.max_bytes, |page| {
                    passed += 1;
                    let page =
                        get(node, page).ok().filter(|_| bytes < REPLY_BYTES && passed < MAX_PASSED);
                    let page = page.ok_or(Unread::TooLarge)?;
                    let PageRef { id, hash } = page.reference();
                    if !is_held(id.block) && sent.insert((node, hash)) {
                        bytes += page.size();
                        reply.nodes.push(node);
                        reply.pages.push(page.packed().clone());
                    }
                    Ok(page)
                });
        }
        reply
    }

    /// Shelves the pages of a reply that its walks reach. Gives how many were new.
    pub fn accept(&self, reply: &NotesReply, shelf: &NoteShelf) -> usize {
        let new = self.reached(reply, |node, page| shelf.get(node, page)).into_iter();
        new.filter(|(node, page)| shelf.insert(*node, page.clone())).count()
    }

    /// The pages that its walks reach and only the reply has. Each node's earliest come first, and so are
    /// the first to leave a full shelf.
    pub(super) fn reached(
        &self,
        reply: &NotesReply,
        at_hand: impl Fn(NodeId, &PageRef) -> Read<Arc<NotesPage>>,
    ) -> Vec<(NodeId, Arc<NotesPage>)> {
        let offered =
            reply.nodes.par_iter().zip(&reply.pages).take(MAX_PASSED).with_min_len(PAGES_PER_CORE);
        let offered = offered.filter_map(|(node, page)| {
            let page = Arc::new(NotesPage::unpack(page).ok()?);
            Some(((*node, page.reference().hash), page))
        });
        let (offered, mut new) = (HashMap::from_iter(offered.collect::<Vec<_>>()), Vec::new());
        for &(node, wanted, _) in &self.0 {
            let _as_far_as_it_gets =
                pages_for(wanted.page, wanted.span, wanted.max_bytes, |page| {
                    at_hand(node, page).or_else(|lack| {
                        let page = offered.get(&(node, page.hash)).ok_or(lack)?;
                        new.push((node, page.clone()));
                        Ok(page.clone())
                    })
                });
        }
        new.reverse();
        new
    }
}

impl NotesReply {
    /// The bytes of its pages.
    pub fn bytes(&self) -> usize {
        self.pages.iter().map(|page| page.bytes.len()).sum()
    }
}
