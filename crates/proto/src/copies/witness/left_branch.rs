//! A copy of a branch that a recovery has left. Whoever keeps a log keeps these too, and repairs them alike.

use std::io;
use std::ops::Range;

use inquest_log::{Head, Log, LossNotice};
use inquest_roster::{LeftBranch, NodeId, Time};
use inquest_store::{LogStore, SignedBlock};

use super::repair::{Repair, Target};
use super::scrubber::Scrubber;
use super::sources::Sources;
use super::{Context, intake};
use crate::copies::Fetch;

pub(super) struct BranchCopy {
    pub head: Head,
    pub store: LogStore,
    pub repair: Repair,
    from: Time,
    /// Those that the roster lists.
    keepers: Vec<NodeId>,
    scrubber: Scrubber,
}

impl BranchCopy {
    pub fn open(log: &LogStore, head: Head, listed: &LeftBranch) -> io::Result<Self> {
        let store = log.open_branch(&head)?;
        let (repair, scrubber) = (Repair::default(), Scrubber::load(&store));
        let (from, keepers) = (listed.from, listed.keepers.clone());
        let copy = Self { head, store, repair, from, keepers, scrubber };
        copy.find_start();
        Ok(copy)
    }

    pub fn upkeep(&mut self, context: &Context) {
        self.repair.inspect(&self.store, &mut self.scrubber, context);
    }

    pub fn work(&mut self, log: &LogStore, sources: Sources, context: &mut Context) {
        let target = (!self.store.has(&self.head)).then_some(Target::Last(self.head));
        self.repair.step(&self.store, target, (&sources.after(&self.keepers), false), context);
        if self.repair.next_deadline().is_none()
            && let Err(error) = self.bridge_holes(log)
        {
            tracing::error!("{error}");
        }
    }

    /// Rebuilds the way through each block of which only the `log`'s store has a damaged copy. If the last
    /// block is lost, it tells askers so.
    fn bridge_holes(&self, log: &LogStore) -> io::Result<()> {
        let head_at = |blocks: u64| Some(self.store.label(blocks.checked_sub(1)?)?.head.body);
        let above = |hole: Range<u64>| Some(self.store.label(hole.end)?.previous);
        let lost_end = self.store.has_given_up_end(&self.head).then_some(self.head);
        for head in self.store.given_up().into_iter().filter_map(above).chain(lost_end) {
            let previous = head.blocks.checked_sub(1).and_then(head_at);
            previous.iter().try_for_each(|it| self.store.rebuild_history_from(log, it, &head))?;
        }
        let notice = lost_end.map(|head| LossNotice::of(&head));
        let news = notice.filter(|it| self.store.stored_page(&it.reference).is_none());
        self.store.keep_pages(news.map(|it| it.page).as_slice())
    }

    /// Stores what is genuine of `blocks`. Whether there was any.
    pub fn take(&self, fetch: Fetch, blocks: Vec<SignedBlock>, context: &mut Context) -> bool {
        let outcome = match self.store.head().is_none_or(|it| it.body.blocks < fetch.head.blocks) {
            true => intake::append(&self.store, fetch, blocks, false, context).map(drop),
            false => intake::fill(&self.store, fetch, blocks, context),
        };
        self.find_start();
        outcome.is_ok()
    }

    /// The copy goes back to the snapshot before the fork, which may expire sooner in the sealed log.
    /// If all blocks since are lost, the last one before them stays, or it would be fetched again and again.
    fn find_start(&self) {
        let needed = Log::new(&self.head, &self.store.in_passing()).oldest_needed(self.from);
        let last = self.store.tail().map_or(u64::MAX, |tail| tail.number());
        if let Ok(first) = needed.map(|it| it.min(last))
            && first > self.store.floor()
            && let Err(error) = self.store.expire(first)
        {
            tracing::error!("{error}");
        }
    }
}
