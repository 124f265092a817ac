//! The owner's side of copying: stores each block, offers it, and says when it is safe.

mod backlog;
mod candidate;
mod challenge;
mod overload;
mod parting;
mod promise;
mod relief;
mod reserve;
mod reunion;
mod seals;
mod size;
mod spares;
mod spread;
mod uplink;

use std::io;

use inquest_log::{Head, Log, Packed, Page, Pages};
use inquest_roster::{COPIES, NodeId, Rosters, Signed, Time};
use inquest_store::{Label, LogStore, SignedBlock};

use super::wholeness::{Hole, retained_holes};
use super::{CopyMessage, Holding, MAX_COPIED_BYTES, Offer, Outbox, Resume};
use backlog::Backlog;
use candidate::Candidate;
use challenge::CHALLENGE_EVERY_MS;
use overload::SpareLimit;
use parting::Parting;
use promise::Promise;
use reserve::Reserve;
use spares::Shortage;
use spread::Spread;

/// How often a slow witness is reminded, and the search for a spare is widened.
const REVIEW_MS: u64 = 250;
/// A witness's time to acknowledge starts once a block would be with it at this rate.
const SLOWEST_BYTES_PER_MS: u64 = 5_000;
/// How many blocks are sealed between looks for a later snapshot.
const REBASE_BLOCKS: u64 = 8;
/// No more are enlisted while this many ahead of them are. When witnesses stall because the fleet
/// is busy, each further copy only makes it busier.
const MAX_ENLISTED: usize = 2 * COPIES;
/// The most that one review widens the search, so that an owner that is cut off does not dial the
/// whole fleet at once.
const MAX_WIDENING: usize = 12;
/// How long a new incarnation looks for other witnesses before it [insists](Offer::insists).
const INSIST_MS: u64 = 10_000;

/// Works down the owner's line of witnesses until three keep up, and not all in its own rack.
pub struct Replicator {
    rosters: Rosters,
    store: LogStore,
    head: Head,
    sealed: Head,
    /// See [`Offer::base`].
    base: u64,
    next_rebase: u64,
    /// The start of the line, as far as it has been needed.
    candidates: Vec<Candidate>,
    line_length: usize,
    copied: Option<Copied>,
    /// The blocks of this incarnation's first head.
    first: u64,
    promise: Promise,
    parting: Parting,
    /// The blocks of the last row that went to witnesses which it does not name.
    proven: u64,
    reserve: Reserve,
    backlog: Backlog,
    shortage: Shortage,
    spread: Spread,
    next_review: Option<Time>,
    next_challenge: Time,
    challenges: usize,
    brake: SpareLimit,
    began: Time,
    block_limit: usize,
    /// Says which block is too large to copy, if one is.
    oversize: Option<String>,
}

/// A head that enough witnesses hold for it to be sealed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Copied {
    pub head: Signed<Head>,
    pub holders: Vec<NodeId>,
}

impl Replicator {
    /// For one incarnation. It confirms only heads that are appended to it.
    pub fn new(rosters: Rosters, store: LogStore, resume: &Resume, now: Time) -> Self {
        let mut replicator = Self {
            rosters: rosters.clone(),
            store,
            head: resume.head,
            sealed: resume.sealed,
            base: resume.base,
            next_rebase: 0,
            candidates: Vec::new(),
            line_length: 0,
            copied: None,
            first: resume.head.blocks + 1,
            promise: Promise::default(),
            parting: Parting::new(),
            proven: 0,
            reserve: Reserve::default(),
            backlog: Backlog::default(),
            shortage: Shortage::default(),
            spread: Spread::default(),
            next_review: None,
            next_challenge: now.plus_ms(CHALLENGE_EVERY_MS),
            challenges: 0,
            brake: SpareLimit::default(),
            began: now,
            block_limit: MAX_COPIED_BYTES,
            oversize: None,
        };
        replicator.set_rosters(rosters);
        // Without a row, the blocks before the base may be a month's, and were copied when they were new.
        for number in resume.sealed.blocks.max(resume.base)..resume.head.blocks {
            replicator.store.block(number).inspect(|block| replicator.weigh(block));
        }
        replicator
    }

    /// Stores the next block durably, and then offers it. After a failure nothing has left the
    /// node, and it is safe to try the same block again.
    pub fn append(
        &mut self,
        now: Time,
        head: Signed<Head>,
        pages: Vec<Packed>,
        out: &mut Outbox,
    ) -> io::Result<()> {
        let block = SignedBlock { label: Label { head, previous: self.head }, pages };
        assert_eq!(block.number(), self.head.blocks, "a log grows by one block at a time");
        self.store.append(&block)?;
        self.head = *block.head();
        self.weigh(&block);
        self.reserve.keep(&block);
        if self.oversize.is_some() {
            return Ok(());
        }
        if self.next_review.is_none() {
            self.candidates.iter_mut().for_each(|candidate| candidate.answered(now));
        }
        self.enlist_and_release(now, out);
        let arrival = now.plus_ms(block.packed_bytes() as u64 / SLOWEST_BYTES_PER_MS);
        let offer = self.offer(now, Some(block));
        for candidate in self.candidates.iter_mut().filter(|candidate| candidate.is_enlisted()) {
            candidate.offered(arrival, self.head.blocks);
            out.push((candidate.node, offer.clone()));
        }
        self.next_review.get_or_insert(now.plus_ms(REVIEW_MS));
        self.count_copies();
        Ok(())
    }

    /// The latest head to report. It only moves forward.
    pub fn copied(&self) -> Option<&Copied> {
        self.copied.as_ref()
    }

    /// How many witnesses are keeping up.
    pub(crate) fn copies(&self) -> usize {
        self.tally(Candidate::counts)
    }

    /// How far each enlisted witness is, for the operator.
    pub(crate) fn describe_witnesses(&self) -> String {
        let describe = |it: &Candidate| {
            let name = self.rosters.latest().name(it.node);
            match it.held() {
                _ if !it.counts() && !it.lags() => format!("{name} is silent"),
                0 => format!("{name} lacks recent blocks"),
                held => {
                    format!("{name} is {} blocks behind", self.head.blocks.saturating_sub(held))
                }
            }
        };
        Vec::from_iter(self.candidates.iter().filter(|it| it.is_enlisted()).map(describe))
            .join(", ")
    }

    /// Those of them that hold the whole log.
    pub fn whole_copies(&self) -> Vec<NodeId> {
        let is_whole = |it: &&Candidate| it.is_settled() && it.held() >= self.sealed.blocks;
        self.candidates.iter().filter(is_whole).map(|it| it.node).collect()
    }

    /// When the last block closed that nobody has, if the log is not whole without it.
    pub fn hole_until(&self) -> Option<Time> {
        Some(self.holes().first()?.until)
    }

    /// The blocks within the retention that nobody has, the newest first.
    pub(crate) fn holes(&self) -> Vec<Hole> {
        retained_holes(&self.store, &self.head, &self.rosters, self.head.closed)
    }

    /// Takes the node's row in the seal of `time`. False if this log does not extend its head: the
    /// row has moved elsewhere, and the node must recover again under another incarnation.
    #[must_use]
    pub fn sealed(&mut self, now: Time, time: Time, head: &Head, holders: &[NodeId]) -> bool {
        self.brake.sealed(now, time);
        if head.blocks > self.sealed.blocks && !self.advance_seal(head) {
            return false;
        }
        if head.blocks == self.sealed.blocks {
            self.promise.sealed(time, head, holders);
        }
        true
    }

    fn advance_seal(&mut self, head: &Head) -> bool {
        let ours = self.store.label(head.blocks - 1).map(|label| label.head.body);
        if head.blocks > self.head.blocks || ours.is_some_and(|ours| ours.root != head.root) {
            return false;
        }
        self.sealed = *head;
        if ours.is_some() && head.blocks >= self.first {
            self.promise.keep(*head);
        }
        if head.blocks >= self.next_rebase {
            self.next_rebase = head.blocks + REBASE_BLOCKS;
            if let Ok(snapshot) = Log::new(head, &self.store.in_passing()).snapshot_before(head.end)
            {
                self.base = self.base.max(snapshot.block.map_or(snapshot.next_block, |b| b.number));
            }
        }
        true
    }

    pub fn receive(&mut self, now: Time, from: NodeId, message: CopyMessage, out: &mut Outbox) {
        let Some(rank) = self.candidates.iter().position(|candidate| candidate.node == from) else {
            return;
        };
        self.candidates[rank].heard();
        self.brake.reunion.heard(from);
        match message {
            CopyMessage::Holding(holding) => {
                let wanted = (self.needed_from(), self.head.blocks);
                let holding = self.is_ours(&holding).then_some(holding);
                self.candidates[rank].acknowledged(now, holding, wanted, self.brake.patience_ms());
                self.count_copies();
            }
            CopyMessage::Tail(_) => {
                self.candidates[rank].answered(now);
                self.enlist_and_release(now, out);
            }
            CopyMessage::Cramped(bytes) => self.cramped(now, rank, bytes, out),
            CopyMessage::HasRoom => self.has_room(now, rank),
            CopyMessage::Decline => {
                self.brake.declined(self.candidates[rank].declined(now));
            }
            CopyMessage::Sample(_) if self.brake.uplink.sampled(now, from) => {
                self.candidates[rank].answered(now);
                self.enlist_and_release(now, out);
            }
            CopyMessage::Sample(packed) => {
                let page = packed.and_then(|packed| Page::unpack(&packed).ok());
                let genuine =
                    page.filter(|page| self.store.in_passing().page(&page.reference()).is_ok());
                self.candidates[rank].sampled(genuine.map(|page| page.id()));
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, now: Time, out: &mut Outbox) {
        if self.next_review.is_none_or(|due| now < due) {
            return;
        }
        if self.oversize.is_some() {
            self.next_review = None;
            return;
        }
        // After a pause of this node, the acknowledgements may only be waiting in its queue.
        let late_ms = self.next_review.map_or(0, |due| now.ms_since(due));
        self.next_review = Some(now.plus_ms(REVIEW_MS));
        self.brake.reviewed(late_ms);
        let patience_ms = self.brake.patience_ms();
        self.candidates
            .iter_mut()
            .for_each(|candidate| candidate.review(now, late_ms, patience_ms));
        self.review_spread(now, out);
        self.note_shortage(now);
        self.review_uplink(now);
        self.cope_with_lag(now, out);
        self.enlist_and_release(now, out);
        if self.spares_from(now).is_some() {
            if self.candidates.len() == self.line_length {
                self.candidates.iter_mut().for_each(|candidate| candidate.forgive(now));
            }
            self.consider_up_to(self.candidates.len() + self.candidates.len().min(MAX_WIDENING));
        }
        self.remind_and_ask(now, out);
        self.challenge(now, out);
        self.count_copies();
    }

    fn remind_and_ask(&mut self, now: Time, out: &mut Outbox) {
        let (reminder, spares_from) = (self.offer(now, None), self.spares_from(now));
        let (wanted, mut ahead) = (self.wanted(), self.empty_tally());
        for (rank, candidate) in self.candidates.iter_mut().enumerate() {
            if candidate.needs_reminder(now, self.head.blocks) {
                out.push((candidate.node, reminder.clone()));
            }
            let may_serve = candidate.has_copy(now) || spares_from.is_some_and(|from| rank >= from);
            let has_place = ahead.count < wanted && ahead.has_place_for(candidate);
            let is_candidate = has_place && may_serve && !candidate.is_enlisted();
            if candidate.needs_ping(now) || is_candidate && candidate.needs_asking(now, rank) {
                out.push((candidate.node, CopyMessage::AskTail));
            }
            if candidate.counts() {
                ahead.add(candidate);
            }
        }
    }

    pub(crate) fn next_deadline(&self) -> Option<Time> {
        self.next_review
    }

    pub fn set_rosters(&mut self, rosters: Rosters) {
        let line: Vec<_> = rosters.duties().witness_line(self.store.owner()).collect();
        let mut old = std::mem::take(&mut self.candidates);
        let in_use = |node: &NodeId| {
            old.iter().any(|candidate| candidate.node == *node && candidate.is_enlisted())
        };
        let considered = line.iter().rposition(in_use).map_or(0, |last| last + 1).max(COPIES);
        for (rank, &node) in line.iter().enumerate().take(considered) {
            let kept = old.iter().position(|candidate| candidate.node == node);
            let is_apart = !rosters.duties().fail_together(self.store.owner(), node);
            let mut candidate =
                kept.map_or_else(|| Candidate::new(node, is_apart), |index| old.swap_remove(index));
            candidate.is_apart = is_apart;
            candidate.set_usual(rank < COPIES);
            self.candidates.push(candidate);
        }
        if !std::ptr::eq(rosters.duties(), self.rosters.duties()) {
            self.spread = Spread::Required;
        }
        (self.rosters, self.line_length) = (rosters, line.len());
    }

    fn wanted(&self) -> usize {
        COPIES.min(self.line_length)
    }

    fn enlisted(&self) -> usize {
        self.candidates.iter().filter(|candidate| candidate.is_enlisted()).count()
    }

    fn consider_up_to(&mut self, count: usize) {
        let (owner, duties) = (self.store.owner(), self.rosters.duties());
        let new = duties.witness_line(owner).take(count).skip(self.candidates.len());
        self.candidates.extend(new.map(|it| Candidate::new(it, !duties.fail_together(owner, it))));
    }

    /// Enlists the first in line that answer. Releases a surplus one once no seal names it.
    fn enlist_and_release(&mut self, now: Time, out: &mut Outbox) {
        let (wanted, mut enlisted, mut counted) = (self.wanted(), 0, self.empty_tally());
        let mut spares_from = self.spares_from(now);
        for rank in 0..self.candidates.len() {
            let surplus = self.candidates[rank].is_enlisted() && self.is_surplus(rank);
            let candidate = &self.candidates[rank];
            let has_place = counted.count < wanted
                && counted.has_place_for(candidate)
                && !self.is_relieved(candidate);
            let fits = has_place && enlisted < MAX_ENLISTED && candidate.is_ready(now);
            let returns =
                fits && self.may_return(candidate, now) || self.would_spread(candidate, now);
            // Spares that have had no room would otherwise take turns, ahead of one that has some.
            let yields = self.candidates[rank].was_full()
                && self.candidates[rank..].iter().any(|it| it.is_ready(now) && !it.was_full());
            let is_wanted = fits && !yields && spares_from.is_some_and(|from| rank >= from);
            let has_copy = self.candidates[rank].has_copy(now);
            let is_new =
                !returns && is_wanted && (has_copy || self.may_load_uplink(now, rank, out));
            let candidate = &mut self.candidates[rank];
            if returns {
                candidate.enlist(now, self.head.blocks);
            } else if is_new {
                self.brake.enlisted_spare(has_copy);
                self.brake.uplink.enlisted_spare(now);
                candidate.enlist(now, self.head.blocks);
                spares_from = self.spares_from(now);
            } else if surplus && !self.promise.names(candidate.node) {
                if !candidate.is_long_silent() && self.head.blocks > self.sealed.blocks {
                    self.parting.insert(candidate.node, self.head.blocks);
                }
                candidate.release(now);
                out.push((candidate.node, CopyMessage::Release));
            }
            let candidate = &self.candidates[rank];
            enlisted += usize::from(candidate.is_enlisted());
            if candidate.counts() || candidate.is_awaited(now) {
                counted.add(candidate);
            }
        }
        let enlisted = self.candidates.iter().filter(|candidate| candidate.is_enlisted());
        self.store.set_keepers(enlisted.map(|candidate| candidate.node).collect());
    }

    fn offer(&mut self, now: Time, block: Option<SignedBlock>) -> CopyMessage {
        let (head, base, keepers) = (self.head, self.needed_from(), self.store.keepers());
        let insists = self.copied.is_none() && now.ms_since(self.began) >= INSIST_MS;
        let backfill = self.wants_backfill(now);
        CopyMessage::Offer(Box::new(Offer { head, block, base, keepers, insists, backfill }))
    }

    fn is_ours(&self, holding: &Holding) -> bool {
        holding.head == self.head
            || (holding.head.blocks < self.head.blocks && self.store.has(&holding.head))
    }

    fn choose<'a>(&self, able: impl Iterator<Item = &'a Candidate>) -> Vec<NodeId> {
        self.rosters.duties().choose_keepers(self.store.owner(), able.map(|it| it.node))
    }

    fn count_copies(&mut self) {
        // Spares on their way out are left out, so that the seal stops naming them.
        let is_needed = |rank: usize| self.candidates[rank].held() > 0 && !self.is_surplus(rank);
        let ranks = (0..self.candidates.len()).filter(|&rank| is_needed(rank));
        let candidates: Vec<_> = ranks.map(|rank| &self.candidates[rank]).collect();
        // Four nodes can seal with one of them down, and then there are only two witnesses.
        let short_handed =
            self.candidates.len() == self.line_length && self.copies() < self.wanted();
        let floor = if short_handed { self.rosters.duties().quorum() - 1 } else { COPIES };
        let mut held: Vec<_> = candidates.iter().map(|candidate| candidate.held()).collect();
        held.sort_unstable_by(|a, b| b.cmp(a));
        let blocks = match self.wanted().min(floor).checked_sub(1) {
            Some(last) => held.get(last).copied().unwrap_or(0).min(self.spread_blocks(&candidates)),
            None => self.head.blocks,
        };
        if blocks <= self.copied.as_ref().map_or(0, |copied| copied.head.body.blocks) {
            return;
        }
        let Some(tail) = self.store.head() else { return };
        let head = match blocks == tail.body.blocks {
            true => Some(tail.clone()),
            false => self.store.label(blocks - 1).map(|label| label.head),
        };
        let mut holders: Vec<_> =
            candidates.iter().filter(|candidate| candidate.held() >= blocks).collect();
        holders.sort_by_key(|candidate| (!candidate.is_settled(), candidate.is_cramped()));
        let holders = self.choose(holders.into_iter().copied());
        let Some(head) = head.filter(|head| head.incarnation == tail.incarnation) else { return };
        if self
            .copied
            .as_ref()
            .is_some_and(|last| holders.iter().any(|n| !last.holders.contains(n)))
        {
            let names: Vec<_> =
                holders.iter().map(|&node| self.rosters.latest().name(node)).collect();
            tracing::info!("this node's witnesses are now {}", names.join(", "));
        }
        self.promise.reported(&head.body, &holders);
        self.reserve.release(head.body.blocks);
        self.backlog.release(head.body.blocks);
        self.copied = Some(Copied { head, holders });
    }
}
