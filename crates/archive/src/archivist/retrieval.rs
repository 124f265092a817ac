//! Takes back onto the disk what only the archive has of a log.
//!
//! | the archive has blocks | they are taken | as |
//! |---|---|---|
//! | beyond the tail | before an operator gives anything up | the tail, with the files back to a snapshot |
//! | in a hole | then too, and whenever no peer fills it | blocks below a hole, or a branch if nothing proves them |
//! | of another history | then too, and once a recovery has put their time in doubt | a branch |
//!
//! Afterwards the keeper is like one whose disk has survived. So `recover`, `accept-loss` and the return of late
//! writes need no rule of their own for the archive. What no sealed head proves has the owner's signature
//! behind it, as any tail has that a witness shows, and as a rule its own [proof](super::proof).

use std::cmp::Reverse;
use std::io;
use std::ops::Range;

use inquest_log::{Head, Log};
use inquest_roster::Doubt;
use inquest_store::{Label, LogStore, SignedBlock};

use super::search::{Doubts, Search};
use super::{Job, retrievers};

/// So much is stored with one sync.
const RUN_BYTES: usize = 8 << 20;
/// Of the histories that one doubt has left behind. A lying owner can sign any number.
const MAX_BRANCHES: usize = 4;
/// How far below its end a branch is followed for the sake of its fork.
const MAX_BRANCH_FILES: u64 = 24;

/// Why a hole is looked for in the archive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Occasion {
    /// No peer gives its blocks.
    Repair,
    /// An operator is about to give up what no disk has.
    Loss,
}

impl Job<'_> {
    /// Stores the last archived block, if that is beyond the tail. It may have done so although it fails.
    pub(super) fn take_end(&self) -> io::Result<()> {
        let (search, mut doubts) = (Search::new(self), Doubts::default());
        let stored = self.store.head().map(|it| it.body);
        let tail = stored.unwrap_or(Head::EMPTY);
        let (mut best, mut other, mut proven) = (None, None, Ok(()));
        for copies in
            search.files(tail.blocks.saturating_sub(1) / self.store.file_blocks()..=u64::MAX)?
        {
            for end in search.ends(&copies, u64::MAX, &mut doubts)? {
                if end.head().blocks <= tail.blocks && self.store.has(end.head()) {
                    continue;
                }
                // The way between the two may have expired, or have a hole.
                let is_later = tail.closed < end.head().closed;
                let extends = search.links(end.head(), &tail)?.unwrap_or(is_later);
                if extends {
                    self.keep_better(&mut best, end);
                } else if self.is_beyond_doubt(&end)
                    && search.links(&tail, end.head())? == Some(false)
                {
                    self.keep_better(&mut other, end);
                }
            }
            if best.iter().chain(&other).any(|it| self.is_beyond_doubt(it)) {
                break;
            }
        }
        if let Some(end) = best.filter(|it| self.may_trust(it)) {
            // If that fails, the end is still worth having.
            proven = self.keep_proof(&end);
            if self.store.append_after(stored, &end)? {
                self.report("the end of a log", &end);
            }
        }
        other.iter().try_for_each(|end| self.take_branch(end))?;
        proven.and(doubts.settle(self))
    }

    /// Afterwards each hole is one that the archive has too. After an error, another call goes on from there.
    pub(super) fn take_holes(&self) -> io::Result<()> {
        let mut above = u64::MAX;
        while let Some(tail) = self.store.head()
            && let Some(hole) = self.holes().find(|it| it.end < above)
        {
            above = hole.end;
            self.take_gap(&tail.body, hole.end, Occasion::Loss)?;
        }
        Ok(())
    }

    /// Takes the last that the archive has of the gap before block `end`: a stub, or up to one file of blocks.
    /// Whether the gap ends there no longer.
    pub(super) fn take_gap(&self, anchor: &Head, end: u64, occasion: Occasion) -> io::Result<bool> {
        if self.may_stay_archived(anchor, end, occasion) && self.adopt_below(end)? {
            return Ok(true);
        }
        let Some(above) = self.store.label(end) else { return Ok(false) };
        if let Some(block) = Search::new(self).block(&above.previous)? {
            self.store.fill(std::slice::from_ref(&block))?;
            return self.fill_file(&block).map(|()| true);
        }
        let start = self.store.last_before(end).map_or(0, |it| it + 1).max(self.store.floor());
        let (search, mut doubts) = (Search::new(self), Doubts::default());
        let (mut proven, mut unproven) = (None, None);
        for copies in
            search.files(start / self.store.file_blocks()..=(end - 1) / self.store.file_blocks())?
        {
            for block in search.ends(&copies, end, &mut doubts)? {
                if block.number() < start || block.head().closed > above.previous.closed {
                    continue;
                }
                match search.links(&above.head.body, block.head())? {
                    Some(true) => self.keep_better(&mut proven, block),
                    Some(false) => {}
                    None => self.keep_better(&mut unproven, block),
                }
            }
            if proven.is_some() || unproven.iter().any(|it| self.is_beyond_doubt(it)) {
                break;
            }
        }
        let trusted = unproven.take_if(|it| occasion == Occasion::Loss && self.may_trust(it));
        trusted.iter().try_for_each(|block| self.keep_proof(block))?;
        if let Some(block) = proven.or(trusted) {
            self.store.fill_under(&above.head.body, std::slice::from_ref(&block))?;
            self.fill_file(&block)?;
            self.report("a part below a hole", &block);
        } else if let Some(block) = unproven {
            self.take_branch(&block)?;
        }
        doubts.settle(self).map(|()| false)
    }

    /// Keeps the last that the archive has of each history which ends within that `doubt`, and is not the log's.
    pub(super) fn take_abandoned(&self, doubt: &Doubt) -> io::Result<()> {
        let Some(tail) = self.store.head().map(|it| it.body) else { return Ok(()) };
        let ends_before = |file: &u64| {
            let last = self.store.dated((file + 1) * self.store.file_blocks() - 1);
            last.is_some_and(|(_, closed)| closed <= doubt.from)
        };
        let files = self.store.stubs().into_keys().chain(self.store.files());
        let first = files.filter(ends_before).max().map_or(0, |it| it + 1);
        let (search, mut doubts, mut left) = (Search::new(self), Doubts::default(), Vec::new());
        for copies in search.files(first..=u64::MAX)?.iter().rev() {
            let ends = search.ends(copies, u64::MAX, &mut doubts)?;
            if !ends.is_empty() && ends.iter().all(|it| it.head().closed > doubt.until) {
                break;
            }
            let is_within =
                |it: &SignedBlock| doubt.from < it.head().closed && it.head().closed <= doubt.until;
            for end in ends.into_iter().filter(is_within) {
                if search.links(&tail, end.head())? != Some(true) {
                    // One incarnation writes one history, of which a later file has more.
                    left.retain(|it: &SignedBlock| {
                        it.label.head.incarnation != end.label.head.incarnation
                    });
                    left.push(end);
                    left.sort_by_key(|it| Reverse(it.head().closed));
                    left.truncate(MAX_BRANCHES);
                }
            }
        }
        left.iter().try_for_each(|end| self.take_branch(end))?;
        doubts.settle(self)
    }

    /// Keeps a stub for the first copy of the file that passes a spot check. Whether there was one.
    pub(super) fn adopt(&self, anchor: &Head, file: u64, wanted: Option<u64>) -> io::Result<bool> {
        let passed = Search::new(self).find(file, |copy| copy.spot_check(anchor, wanted))?;
        passed.map_or(Ok(false), |it| self.store.keep_stub(&it.receipt, &it.catalog).map(|()| true))
    }

    /// Whether the archive has the block before `end`. Then the floor rises above its file.
    fn adopt_below(&self, end: u64) -> io::Result<bool> {
        let Some(next) = self.store.label(end.next_multiple_of(self.store.file_blocks())) else {
            return Ok(false);
        };
        self.adopt(&next.head.body, (end - 1) / self.store.file_blocks(), Some(end - 1))
    }

    /// Whether the file of the block before `end` need not be on the disk: a snapshot follows it there, and it is old.
    /// An operator does not wait for the rest, which has been due before.
    fn may_stay_archived(&self, anchor: &Head, end: u64, occasion: Occasion) -> bool {
        let (next, store) = (end.next_multiple_of(self.store.file_blocks()), self.store);
        let hot_ms = self.rosters.least_hot_ms().unwrap_or(u64::MAX);
        // The way to the snapshot may lead into the gap itself, so this goes by the first block after the file.
        let is_old = store.label(next).is_some_and(|it| {
            occasion == Occasion::Loss || anchor.closed.ms_since(it.previous.closed) >= hot_ms
        });
        // The anchor's snapshot may be in a hole.
        let near =
            store.last_before(next + self.store.file_blocks()).and_then(|it| store.label(it));
        // That of a log which has begun anew is of no use for what it has lost.
        let lost = Log::new(anchor, &self.reaching.in_passing()).loss_before(anchor.closed);
        let is_lost = near
            .as_ref()
            .is_some_and(|it| lost.is_ok_and(|lost| lost >= Some(it.head.body.closed)));
        let mut heads =
            (!is_lost).then_some(*anchor).into_iter().chain(near.map(|it| it.head.body));
        is_old && heads.any(|head| self.due_until(&head, 0) >= next)
    }

    fn holes(&self) -> impl Iterator<Item = Range<u64>> {
        while self.store.survey() {}
        self.store.holes().into_iter()
    }

    /// Stores the blocks before `last` in its file, down to one that the disk has or the archive lacks.
    fn fill_file(&self, last: &SignedBlock) -> io::Result<()> {
        self.fill_down(self.store, last, |block| {
            let previous = &block.label.previous;
            previous.blocks.is_multiple_of(self.store.file_blocks())
                || previous.blocks <= self.store.floor()
                || self.store.has(previous) && self.store.check(previous.blocks - 1).is_some()
        })
    }

    /// A branch that it has already is only taken further down, if the store failed to give the rest before.
    fn take_branch(&self, end: &SignedBlock) -> io::Result<()> {
        // The roster may list one whose copies have all been lost since.
        if let Some(listed) = self.store.branch(end.head()).filter(|it| it.head().is_none()) {
            listed.append_after(None, end)?;
        }
        let search = Search::new(self);
        for branch in self.store.branches() {
            if let Some(head) = branch.head().map(|it| it.body)
                && search.links(&head, end.head())? == Some(true)
            {
                while branch.survey() {}
                let fill = |lowest| self.fill_branch(&branch, &head, &lowest);
                return branch.block(branch.whole_from()).map_or(Ok(()), fill);
            }
        }
        let is_kept = self.store.keeps(end.head()) && has_base(self.store, end.head());
        if is_kept || self.store.has(end.head()) || !self.may_trust(end) {
            return Ok(());
        }
        self.keep_proof(end)?;
        self.store.add_branch(end, |branch| self.fill_branch(branch, end.head(), end))?;
        self.report("a branch", end);
        Ok(())
    }

    /// It goes back to a snapshot, and on to the log. If that is far, it stops at the start of a file. The owner then
    /// cannot tell which side wrote a key last, and lists conflicts.
    fn fill_branch(&self, branch: &LogStore, end: &Head, lowest: &SignedBlock) -> io::Result<()> {
        let file_blocks = self.store.file_blocks();
        let deepest =
            self.reaching.block(end.blocks.saturating_sub(MAX_BRANCH_FILES * file_blocks));
        let links = deepest.map(|it| Search::new(self).links(end, it.head())).transpose()?;
        let (is_near, mut has_base) = (links == Some(Some(true)), has_base(branch, end));
        let mut next = Some(lowest.clone());
        while let Some(lowest) = next.take() {
            let mut above_hole = None;
            self.fill_down(branch, &lowest, |block| {
                let previous = &block.label.previous;
                has_base |= block.outline().is_some_and(|it| it.is_self_contained());
                let is_lowest = has_base
                    && (!is_near && previous.blocks.is_multiple_of(file_blocks)
                        || self.is_in_log(previous));
                above_hole = (!is_lowest).then(|| block.label.clone());
                is_lowest
            })?;
            if let Some(above) = above_hole {
                next = self.below_hole(&above)?.filter(|it| !self.is_in_log(it.head()));
                next.iter().try_for_each(|block| {
                    branch.fill_under(&above.head.body, std::slice::from_ref(block))
                })?;
            }
        }
        Ok(())
    }

    /// The last block that the archive has of the same history, if it lacks the one before `above`.
    fn below_hole(&self, above: &Label) -> io::Result<Option<SignedBlock>> {
        let (search, mut doubts) = (Search::new(self), Doubts::default());
        let Some(missing) = above.previous.blocks.checked_sub(1) else { return Ok(None) };
        let file = missing / self.store.file_blocks();
        for copies in search.files(file.saturating_sub(MAX_BRANCH_FILES)..=file)? {
            let mut best = None;
            for block in search.ends(&copies, missing, &mut doubts)? {
                let is_same = block.label.head.incarnation == above.head.incarnation
                    && block.head().closed <= above.previous.closed
                    && self.may_trust(&block);
                if search.links(&above.head.body, block.head())?.unwrap_or(is_same) {
                    self.keep_better(&mut best, block);
                }
            }
            if best.is_some() {
                return Ok(best);
            }
        }
        doubts.settle(self).map(|()| None)
    }

    fn is_in_log(&self, head: &Head) -> bool {
        let archived = || self.reaching.block(head.blocks.checked_sub(1)?);
        self.store.has(head)
            || head.blocks <= self.store.floor() && archived().is_none_or(|it| it.head() == head)
    }

    /// Stores the blocks before `last`, which `into` has, until one `is_lowest` or none is to be had.
    fn fill_down(
        &self,
        into: &LogStore,
        last: &SignedBlock,
        mut is_lowest: impl FnMut(&SignedBlock) -> bool,
    ) -> io::Result<()> {
        if !self.store.has_room() {
            return Err(io::Error::other("this node has no room for what only the archive has"));
        }
        let (search, mut run, mut run_bytes) = (Search::wide(self), Vec::new(), 0);
        let mut next = |block: &SignedBlock| (!is_lowest(block)).then_some(block.label.previous);
        let mut wanted = next(last);
        while let Some(head) = wanted {
            let found =
                self.store.block_of(&head).map_or_else(|| search.block(&head), |it| Ok(Some(it)));
            if !matches!(found, Ok(Some(_))) || run_bytes >= RUN_BYTES {
                into.fill(&std::mem::take(&mut run))?;
                run_bytes = 0;
            }
            let Some(block) = found? else { break };
            (wanted, run_bytes) = (next(&block), run_bytes + block.packed_bytes());
            run.push(block);
        }
        into.fill(&run)
    }

    /// One that a recovery may have left behind, or that a thief of a former key may have signed, is taken only
    /// for want of another.
    fn keep_better(&self, best: &mut Option<SignedBlock>, block: SignedBlock) {
        let rank = |block: &SignedBlock| (self.is_beyond_doubt(block), block.head().closed);
        if best.as_ref().map(rank) < Some(rank(&block)) {
            *best = Some(block);
        }
    }

    fn is_beyond_doubt(&self, block: &SignedBlock) -> bool {
        let head = &block.label.head;
        !self.has_former_key(block)
            && self.rosters.doubt_about(head.signer, head.body.closed).is_none()
    }

    /// Only its [`retrievers`] keep blocks of a log that nothing proves. A node believes its own disk, so no thief
    /// must be able to put one there.
    fn may_trust(&self, block: &SignedBlock) -> bool {
        retrievers(self.store.owner(), self.rosters).contains(&self.me)
            && (self.store.owner() != self.me || !self.has_former_key(block))
    }

    fn has_former_key(&self, block: &SignedBlock) -> bool {
        let head = &block.label.head;
        self.rosters.is_rotated(head.signer, head.roster_version, self.rosters.latest().version)
    }

    fn report(&self, what: &str, end: &SignedBlock) {
        let log = self.rosters.latest().name(self.store.owner());
        tracing::warn!(%log, "took {what} back from the archive, up to {}", end.head().closed);
    }
}

/// Whether the store has every block from a snapshot up to `head`.
fn has_base(store: &LogStore, head: &Head) -> bool {
    let needed = Log::new(head, &store.in_passing()).oldest_needed(head.closed);
    needed.is_ok_and(|it| it >= store.branch_start(head))
}
