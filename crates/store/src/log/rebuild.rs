//! Reading [cold](crate::cold) blocks.

use std::iter::successors;
use std::sync::Arc;

use inquest_log::{Head, Packed};

use super::LogStore;
use crate::SignedBlock;
use crate::cold::{Rebuilder, Stored, is_left_out};

impl LogStore {
    /// Whether the block that ends in `head` is here in the cold form, so that reading it may take seconds.
    pub fn is_cold(&self, head: &Head) -> bool {
        self.stored_of(head).is_some_and(|it| it.is_cold())
    }

    /// As [`LogStore::block_of`], but None if the block would have to be rebuilt first.
    pub fn block_at_hand(&self, head: &Head) -> Option<SignedBlock> {
        self.whole(self.stored_of(head)?, &|| false)
    }

    /// If the block that ends in `head` is cold: the head before the snapshot that it is rebuilt from.
    pub fn before_span(&self, head: &Head) -> Option<Head> {
        let (first, _) = self.stored_of(head)?.recipe()?;
        Some(self.label(first.checked_sub(1)?)?.previous)
    }

    /// Rebuilds a cold block, for as long as it `is_wanted`. A later call goes on from there.
    pub(super) fn whole(
        &self,
        stored: Stored,
        is_wanted: &dyn Fn() -> bool,
    ) -> Option<SignedBlock> {
        let Some((first, _)) = stored.recipe() else { return Some(stored.0) };
        let head = stored.0.head();
        let pages = self.0.caches.workshop.rebuilt(head);
        let pages = pages.or_else(|| self.rebuild(first, head, is_wanted))?;
        Some(SignedBlock { pages: pages.to_vec(), ..stored.0 })
    }

    /// The page, from its rebuilt block if the `stored` one leaves it out.
    pub(super) fn filled_in(
        &self,
        page: Packed,
        stored: impl FnOnce() -> Option<Stored>,
        is_wanted: &dyn Fn() -> bool,
    ) -> Option<Packed> {
        match is_left_out(&page) {
            true => self.whole(stored()?, is_wanted)?.pages.into_iter().nth(page.id.index as usize),
            false => Some(page),
        }
    }

    /// The span is followed by hash, since any part of it may have been set aside.
    fn rebuild(
        &self,
        first: u64,
        end: &Head,
        is_wanted: &dyn Fn() -> bool,
    ) -> Option<Arc<[Packed]>> {
        let workshop = &self.0.caches.workshop;
        let cluster = workshop.cluster.lock().clone().filter(|_| is_wanted())?;
        let mut place = workshop.rebuilder((self.owner(), first), is_wanted)?;
        if let Some(pages) = workshop.rebuilt(end) {
            return Some(pages);
        }
        let reached = place.as_ref().map(|it| it.head()).filter(|it| it.blocks < end.blocks);
        let before = |head: &Head| {
            (head.blocks > first && Some(*head) != reached)
                .then(|| Some(self.label_of(head)?.previous))?
        };
        let mut heads: Vec<_> = successors(Some(*end), before).collect();
        let start = heads.pop()?;
        let mut rebuilder =
            match place.take().filter(|it| it.goes_on_from(self.owner(), first, &start)) {
                Some(rebuilder) => rebuilder,
                None if start.blocks != first => return None,
                None => {
                    let snapshot = if first == 0 { None } else { Some(self.stored_of(&start)?.0) };
                    Box::new(Rebuilder::after(snapshot.as_ref(), (&cluster, self.owner()), None)?)
                }
            };
        let wanted = heads.iter().rev().take_while(|_| is_wanted());
        // A node can start with an older roster than it once had.
        let has_rules = |it: &Stored| cluster.program(it.0.label.head.roster_version).is_some();
        let blocks = wanted.map_while(|head| self.stored_of(head).filter(has_rules));
        let mut found = None;
        let keep = |head: &Head, pages: Vec<Packed>| {
            let pages = Arc::<[Packed]>::from(pages);
            found = (head == end).then(|| pages.clone());
            workshop.keep(head, pages);
        };
        if rebuilder.write_all(blocks, &cluster, keep).ok()?.is_some() {
            *place = Some(rebuilder);
        } else {
            let (log, block) = (cluster.roster().name(self.owner()), rebuilder.head().blocks);
            tracing::error!(%log, block, "a compacted block does not rebuild to its signed head");
            self.0.state.lock().note_damage(end.blocks - 1, false);
        }
        found
    }
}
