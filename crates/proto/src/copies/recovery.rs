//! Coming back: a starting node cannot know that its disk is current.
//!
//! It learns its sealed head, asks its witnesses for their tails, and takes the longest log that
//! extends the sealed head and that can still be had back to a snapshot. Then it claims that
//! log. Older blocks are left to the node's [`Witness`](super::Witness), which fills gaps in
//! the background.

mod claim;
mod descent;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use inquest_check::seal::Row;
use inquest_log::Head;
use inquest_roster::{COPIES, NodeId, Rosters, Signed, Time};
use inquest_store::LogStore;

use super::{CopyMessage, Outbox};
use claim::Claim;
use descent::{Descent, Progress};

const ASK_EVERY_MS: u64 = 250;
/// Witnesses recruited since the last seal are not in the row, but are among the next in line.
const FIRST_ASKED: usize = 12;
/// How far down the line to look for a log that its named holders do not have.
const MOST_ASKED: usize = 256;

/// How long to wait for the last witness, once the others have answered.
const LAST_WITNESS_MS: u64 = 1_000;
/// How long to wait for witnesses, if the node's own disk has all that is sealed. Only time in
/// which the fleet seals counts: in an outage even an old disk has that, and witnesses are down.
const CURRENT_DISK_MS: u64 = 3_000;
/// How long to wait for them otherwise.
const STALE_DISK_MS: u64 = 30_000;
/// How long to search before logging a loss, if every holder answers.
const CERTAIN_LOSS_MS: u64 = 5_000;
/// The same, while a holder is silent and might yet return with the data.
const PRESUMED_LOSS_MS: u64 = 300_000;

/// Feed it until [`Recovery::finish`] gives something. It signs nothing.
pub struct Recovery {
    rosters: Rosters,
    store: LogStore,
    sealed: Option<Sealed>,
    /// When this node first saw one seal follow another.
    sealing_since: Option<Time>,
    /// Each answer so far: a head that this node once signed, or none.
    tails: BTreeMap<NodeId, Option<Signed<Head>>>,
    next_ask: Time,
    /// The heads still to try after the current one, the best last.
    candidates: Vec<Head>,
    /// How many blocks each answer had when the candidates were listed.
    considered: BTreeMap<NodeId, u64>,
    descent: Option<Descent>,
    claim: Option<Claim>,
    failed_rounds: u32,
    next_round: Time,
    trouble: Option<String>,
    resume: Option<Resume>,
}

/// Where the log goes on from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resume {
    /// The store's tail, unless `lost`. [`Head::EMPTY`] for a new log.
    pub head: Head,
    /// Nobody has the data: `head` is the sealed head, and the next record must be `Entry::Lost`.
    pub lost: bool,
    pub sealed: Head,
    /// The store has every block from this one to `head`.
    pub base: u64,
}

struct Sealed {
    head: Head,
    /// A head under an earlier roster may be signed with a key that has since been given up.
    roster_version: u32,
    holders: Vec<NodeId>,
    since: Time,
    /// Whether the disk had every sealed head of this recovery without fetching it.
    on_disk: bool,
}

impl Recovery {
    /// `store` is the node's own log.
    pub fn new(rosters: Rosters, store: LogStore) -> Self {
        Self {
            rosters,
            store,
            sealed: None,
            sealing_since: None,
            tails: BTreeMap::new(),
            next_ask: Time(0),
            candidates: Vec::new(),
            considered: BTreeMap::new(),
            descent: None,
            claim: None,
            failed_rounds: 0,
            next_round: Time(0),
            trouble: None,
            resume: None,
        }
    }

    /// The node's row in the latest seal, or that it has none. Nothing is decided before this.
    pub fn sealed(&mut self, now: Time, row: Option<&Row>, out: &mut Outbox) {
        let head = row.map_or(Head::EMPTY, |row| row.head.body);
        if self.sealed.as_ref().is_some_and(|known| known.head == head) {
            return;
        }
        let mut holders = row.map_or_else(|| self.line(COPIES), |row| row.holders.clone());
        holders.retain(|&node| self.rosters.latest().is_active(node));
        let since = self.sealed.as_ref().map_or(now, |known| known.since);
        let roster_version = row.map_or(0, |row| row.head.roster_version);
        let on_disk = self.sealed.as_ref().is_none_or(|known| known.on_disk)
            && (head.blocks == 0 || self.store.has(&head));
        self.sealed = Some(Sealed { head, roster_version, holders, since, on_disk });
        (self.descent, self.claim, self.resume, self.next_ask) = (None, None, None, now);
        self.tick(now, out);
    }

    /// A seal has come that is newer than one which this run of the node had seen.
    pub fn sealing_goes_on(&mut self, now: Time) {
        self.sealing_since.get_or_insert(now);
    }

    pub fn receive(&mut self, now: Time, from: NodeId, message: CopyMessage, out: &mut Outbox) {
        match (message, &mut self.descent) {
            (CopyMessage::Tail(tail), _) if self.claim.is_none() => {
                self.tails.insert(from, self.genuine(tail));
            }
            (CopyMessage::Claimed(blocks, tail), _) => self.claimed(from, blocks, tail),
            (CopyMessage::Fetched(fetch, blocks), Some(descent)) => {
                descent.fetched(&self.rosters, from, fetch, blocks);
            }
            _ => return,
        }
        self.tick(now, out);
    }

    pub fn tick(&mut self, now: Time, out: &mut Outbox) {
        if self.resume.is_some() {
            return;
        }
        if now >= self.next_ask {
            self.ask(now, out);
        }
        let idle = self.descent.is_none() && self.claim.is_none();
        if idle && now >= self.next_round && self.has_heard_enough(now) {
            self.candidates = self.candidates();
            self.considered = self.shown().map(|(node, tail)| (node, tail.blocks)).collect();
            self.try_next(now, out);
        }
        while let Some(descent) = &mut self.descent {
            match descent.advance(now, &self.store, out) {
                Ok(Progress::Waiting) => break,
                Ok(Progress::Failed) => self.try_next(now, out),
                Ok(Progress::Stored(resume)) => self.begin_claim(now, resume, out),
                Err(error) => {
                    self.trouble = Some(error.to_string());
                    (self.descent, self.next_round) = (None, now.plus_ms(1_000));
                }
            }
        }
        self.resume = self.claim.as_ref().filter(|it| self.is_safe(now, it)).map(|it| it.resume);
        if self.resume.is_some_and(|resume| resume.lost) {
            tracing::error!("no copy of this node's log can be found; its state starts empty");
        }
    }

    pub fn next_deadline(&self) -> Time {
        self.next_ask
    }

    pub fn set_rosters(&mut self, rosters: Rosters) {
        self.rosters = rosters;
    }

    pub fn finish(&self) -> Option<Resume> {
        self.resume
    }

    /// What the node is waiting for, for an operator.
    pub fn waiting_for(&self) -> String {
        let Some(sealed) = &self.sealed else { return "a seal".into() };
        let silent = sealed.holders.iter().filter(|node| !self.tails.contains_key(node));
        let silent: Vec<_> = silent.map(|&node| self.rosters.latest().name(node)).collect();
        match (&self.trouble, &self.descent) {
            (Some(trouble), _) => format!("the disk: {trouble}"),
            (None, None) if !silent.is_empty() => format!("its witnesses {}", silent.join(", ")),
            (None, _) => "a copy of its log".into(),
        }
    }

    fn ask(&mut self, now: Time, out: &mut Outbox) {
        self.next_ask = now.plus_ms(ASK_EVERY_MS);
        if let Some(claim) = &self.claim {
            return claim.ask(out);
        }
        let Some(sealed) = &self.sealed else { return };
        let mut asked = self.line(if self.failed_rounds == 0 { FIRST_ASKED } else { MOST_ASKED });
        asked.extend(&sealed.holders);
        asked.sort_unstable();
        asked.dedup();
        asked.retain(|node| !self.tails.contains_key(node));
        out.extend(asked.into_iter().map(|node| (node, CopyMessage::AskTail)));
    }

    fn line(&self, count: usize) -> Vec<NodeId> {
        self.rosters.duties().witness_line(self.store.owner()).take(count).collect()
    }

    /// A confirmed block is with all three witnesses, so of any two answers, one has it even if
    /// the other is a lie.
    fn has_heard_enough(&self, now: Time) -> bool {
        let since = self.sealed.as_ref().map(|sealed| sealed.since);
        since.is_some_and(|since| {
            self.has_waited(now, since, |node| !self.tails.contains_key(&node))
        })
    }

    /// Nobody has been promised anything of a log with no blocks.
    fn is_safe(&self, now: Time, claim: &Claim) -> bool {
        claim.resume.head.blocks == 0
            || claim.is_answered()
            || (claim.is_overdue(now)
                && self.has_waited(now, claim.since, |node| claim.awaits(node)))
    }

    fn has_waited(&self, now: Time, since: Time, is_silent: impl Fn(NodeId) -> bool) -> bool {
        let Some(sealed) = &self.sealed else { return false };
        let holders = sealed.holders.iter().take(COPIES);
        let has_waited = self.sealing_since.is_some_and(|at| now.ms_since(at) >= CURRENT_DISK_MS);
        let patience_ms = match holders.filter(|&&node| is_silent(node)).count() {
            0 => 0,
            1 => LAST_WITNESS_MS,
            _ if sealed.head.blocks == 0 => CURRENT_DISK_MS,
            _ if has_waited && sealed.on_disk => 0,
            _ => STALE_DISK_MS,
        };
        now.ms_since(since) >= patience_ms
    }

    fn genuine(&self, tail: Option<Signed<Head>>) -> Option<Signed<Head>> {
        let me = self.store.owner();
        tail.filter(|head| head.signer == me && head.verify(&self.rosters).is_ok())
    }

    fn begin_claim(&mut self, now: Time, resume: Resume, out: &mut Outbox) {
        let holders = self.sealed.as_ref().map_or(&[][..], |sealed| &sealed.holders);
        let named = &holders[..holders.len().min(COPIES)];
        let keeps = |(node, tail): &(&NodeId, &Option<_>)| tail.is_some() || named.contains(node);
        let awake = self.tails.iter().filter(keeps).map(|(&node, _)| node).collect();
        (self.descent, self.claim) = (None, Some(Claim::new(resume, now, named, awake)));
        if resume.head.blocks > 0 {
            self.ask(now, out);
        }
    }

    /// A tail that has grown past the claim sends the node back to choose again. That happens once
    /// for each witness and claim, so a liar cannot deal out an abandoned tail block by block.
    fn claimed(&mut self, from: NodeId, blocks: u64, tail: Option<Signed<Head>>) {
        let tail = self.genuine(tail);
        let is_it = |claim: &&mut Claim| claim.resume.head.blocks == blocks && claim.awaits(from);
        let Some(claim) = self.claim.as_mut().filter(is_it) else { return };
        let tried = self.considered.get(&from).is_some_and(|&shown| shown > blocks);
        if tail.as_ref().is_some_and(|tail| tail.body.blocks > blocks) && !tried {
            self.tails.insert(from, tail);
            self.claim = None;
        } else {
            claim.answered(from);
        }
    }

    fn candidates(&self) -> Vec<Head> {
        let sealed = self.sealed.as_ref().map_or(Head::EMPTY, |sealed| sealed.head);
        let own = self.store.head().map(|head| head.body);
        let oldest = self.sealed.as_ref().map_or(0, |sealed| sealed.roster_version);
        let tails = self.tails.values().flatten().filter(|tail| tail.roster_version >= oldest);
        let mut heads: Vec<_> = tails.map(|tail| tail.body).chain(own).collect();
        heads.retain(|head| head.blocks > sealed.blocks);
        heads.push(sealed);
        heads.sort_by_key(|&head| (head.blocks, Some(head) == own, head.closed, head.root));
        heads.dedup();
        heads
    }

    fn shown(&self) -> impl Iterator<Item = (NodeId, Head)> {
        self.tails.iter().filter_map(|(&node, tail)| Some((node, tail.as_ref()?.body)))
    }

    fn try_next(&mut self, now: Time, out: &mut Outbox) {
        let Some(sealed) = &self.sealed else { return };
        let mut sources: Vec<_> = self.shown().collect();
        sources.sort_by_key(|(_, tail)| Reverse(tail.blocks));
        let sources = sources.into_iter().map(|(node, _)| node);
        self.descent = self.candidates.pop().map(|head| Descent::new(head, sealed.head, sources));
        if self.descent.is_some() {
            return;
        }

        let all_answered = sealed.holders.iter().all(|node| self.tails.contains_key(node));
        let patience_ms = if all_answered { CERTAIN_LOSS_MS } else { PRESUMED_LOSS_MS };
        if self.failed_rounds >= 2 && now.ms_since(sealed.since) >= patience_ms {
            let head = sealed.head;
            let resume = Resume { head, lost: true, sealed: head, base: head.blocks };
            return self.begin_claim(now, resume, out);
        }
        self.failed_rounds = self.failed_rounds.saturating_add(1);
        self.next_round = now.plus_ms(1_000);
        self.tails.clear();
    }
}
