//! Notices that a seal which this node once saw had a head that its log has since left behind.
//!
//! If a longer branch takes its place, the two seals show no conflict, and only the node can tell. It
//! confirmed writes on the first. So it admits that span, and takes them back from the blocks that it has set aside.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use inquest_check::LostSpan;
use inquest_check::seal::Excerpt;
use inquest_log::{Head, Log};
use inquest_roster::{Hash, Rosters, Signed, Time, decode, encode};
use inquest_store::{Folder, LogStore};

use crate::survey::restarts;

const FILE: &str = "earlier-rows";
const MAX_KEPT: usize = 8;

pub(super) struct Abandoned {
    store: LogStore,
    folder: Folder,
    /// The node's head in the latest seal that it has seen.
    sealed: Option<Signed<Head>>,
    /// The last sealed heads of earlier incarnations that are not known to be in the log, each with
    /// its span if it is known not to be. None until they are loaded.
    earlier: Option<Vec<(Head, Option<LostSpan>)>>,
    /// What is admitted so far of each head, by its root, while the refill has yet to reach its fork.
    unplaced: BTreeMap<Hash, LostSpan>,
}

impl Abandoned {
    /// `store` is the node's own log.
    pub fn new(store: LogStore, folder: Folder) -> Self {
        Self { store, folder, sealed: None, earlier: None, unplaced: BTreeMap::new() }
    }

    /// Takes the node's row in the latest seal. Gives the spans to admit, each once in a run.
    pub fn see(&mut self, seen: Option<&Arc<Excerpt>>, rosters: &Rosters) -> Vec<LostSpan> {
        let sealed = seen.and_then(|seen| seen.row.as_ref()).map(|row| &row.head);
        let news = sealed.filter(|&head| Some(head) != self.sealed.as_ref());
        // A failure changes nothing, so the next call tries again.
        news.and_then(|head| self.try_see(head, rosters).ok()).unwrap_or_default()
    }

    fn try_see(&mut self, sealed: &Signed<Head>, rosters: &Rosters) -> io::Result<Vec<LostSpan>> {
        let before = match &self.earlier {
            Some(earlier) => earlier.clone(),
            None => self.folder.load(FILE)?.and_then(|it| decode(&it).ok()).unwrap_or_default(),
        };
        let (mut earlier, mut unplaced) = (before.clone(), self.unplaced.clone());
        let ended = self.sealed.iter().filter(|last| last.incarnation != sealed.incarnation);
        earlier.extend(ended.map(|last| (last.body, None)));
        if !earlier.is_empty() && self.store.has(&sealed.body) {
            earlier.retain_mut(|(head, span)| {
                self.judge(head, &sealed.body, span, &mut unplaced, rosters)
            });
        }
        earlier.drain(..earlier.len().saturating_sub(MAX_KEPT));
        if earlier != before {
            self.folder.save(FILE, &encode(&earlier))?;
        }
        let news = earlier.iter().filter(|it| self.earlier.is_none() || !before.contains(it));
        let parts = unplaced.iter().filter(|(root, _)| !self.unplaced.contains_key(root));
        let spans = news.filter_map(|(_, span)| *span).chain(parts.map(|(_, it)| *it)).collect();
        self.unplaced = unplaced;
        (self.sealed, self.earlier) = (Some(sealed.clone()), Some(earlier));
        Ok(spans)
    }

    /// Whether `head` is still worth keeping, now that the store has the `sealed` one.
    fn judge(
        &self,
        head: &Head,
        sealed: &Head,
        span: &mut Option<LostSpan>,
        unplaced: &mut BTreeMap<Hash, LostSpan>,
        rosters: &Rosters,
    ) -> bool {
        if span.is_some() || sealed.closed <= head.closed {
            return true;
        }
        match self.is_in_log(head, sealed) {
            Some(true) => return false,
            None => return head.blocks > self.store.expired_before(),
            Some(false) => {}
        }
        let branch = std::iter::successors(Some(*head), |head| {
            self.store.block_of(head).map(|block| block.label.previous)
        });
        let branch = branch.map(|head| (head.closed, self.is_in_log(&head, sealed)));
        let mut branch = branch.skip_while(|it| it.1 == Some(false)).peekable();
        let until = unplaced.get(&head.root).map_or(sealed.closed, |it| it.until);
        // A span cannot be taken back, so it grows only once no block can come that places the fork.
        if let Some(&(from, None)) = branch.peek()
            && !self.store.is_complete_up_to(sealed)
        {
            unplaced.entry(head.root).or_insert(LostSpan { from, until });
            return true;
        }
        let fork = branch.find(|it| it.1 == Some(true)).map(|(closed, _)| closed);
        let from = fork.unwrap_or_else(|| self.earliest_fork(head, rosters));
        *span = Some(LostSpan { from, until });
        true
    }

    /// For a branch whose blocks are gone. Unless a recovery has placed it, it can have left at any restart.
    fn earliest_fork(&self, head: &Head, rosters: &Rosters) -> Time {
        let doubt = rosters.doubt_about(self.store.owner(), head.closed);
        let restart = || {
            let tail = self.store.tail().filter(|_| self.store.is_complete())?;
            restarts(&self.store, &tail).first().map(|it| it.from).filter(|&it| it < head.closed)
        };
        doubt.map(|it| it.from).or_else(restart).unwrap_or_default()
    }

    /// None while that cannot be told. What is stored below a gap may be of either branch.
    fn is_in_log(&self, head: &Head, sealed: &Head) -> Option<bool> {
        let Some(number) = head.blocks.checked_sub(1) else { return Some(true) };
        if head.blocks > sealed.blocks {
            return Some(false);
        }
        if let Ok(is_in) = Log::new(sealed, &self.store.in_passing()).begins_with(head) {
            return Some(is_in);
        }
        let own = self.store.label(number.max(self.store.whole_from()))?.head.body;
        match own.blocks == head.blocks {
            true => Some(own.root == head.root),
            false => (own.closed < head.closed).then_some(false),
        }
    }
}
