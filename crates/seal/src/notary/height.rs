//! What a notary knows about the seal in the making.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use inquest_check::seal::Phase;
use inquest_roster::{Hash, NodeId, Rosters, Time};

use super::timeline::Timeline;
use crate::committee::Committee;
use crate::intervals::Intervals;
use crate::ledger::{Draft, Tip, hash_changes};
use crate::saved::Entry;
use crate::tally::Tally;
use crate::tendermint::Tendermint;
use crate::{Item, Proposal, Quorum};

pub(super) struct Height {
    pub number: u64,
    pub roster_version: u32,
    pub committee: Committee,
    pub intervals: Intervals,
    pub round: Round,
    /// Never less than the round's number.
    pub wished: u32,
    /// When the others were last told of that.
    pub wished_at: Time,
    /// The quorum of prevotes from the latest round that is known to have one.
    pub lock: Option<Arc<Quorum>>,
    /// A quorum of precommits, until its changes are here.
    pub decision: Option<Arc<Quorum>>,
    /// The changes that are saved, oldest first.
    kept: Vec<(Hash, Bytes)>,
    /// The last header that was found valid, and its table.
    pub checked: Option<(Hash, Draft)>,
    /// What this notary is fetching: when to ask next, and how often it has asked.
    pub fetches: BTreeMap<Item, (Time, usize)>,
    /// How often it has tried to catch up without a whole ledger.
    pub tries_to_follow: u32,
    /// What other notaries wait for from this one, and since when.
    pub wants: BTreeMap<NodeId, BTreeMap<Item, Time>>,
}

pub(super) struct Round {
    pub number: u32,
    pub leader: NodeId,
    pub relays: Vec<NodeId>,
    pub began: Time,
    /// When the leader last said anything.
    pub heard_at: Option<Time>,
    /// When to wish for the next round.
    pub give_up_at: Time,
    /// The latest that a proposal can put that off.
    pub ends_at: Time,
    /// How often the wish for a later round has been repeated.
    pub repeats: u32,
    /// At the leader, until it has proposed.
    pub propose_at: Option<Time>,
    /// At the leader: until when it may wait for reports, and when it next shows that it is up.
    pub gather_until: Time,
    /// How much of the time that it is held up the leader may still spend on reading reports.
    pub make_up_ms: u64,
    pub show_life_at: Option<Time>,
    /// The proposal, when it came, and the cluster's time then.
    pub proposal: Option<(Arc<Proposal>, Time, Time)>,
    /// Changes that have come and are not saved yet.
    pub changes: Option<(Hash, Bytes)>,
    /// From when the proposal's changes are here until it is judged.
    pub judge_at: Option<Time>,
    pub verdict: Verdict,
    /// At the leader.
    pub tallies: BTreeMap<Phase, Tally>,
    pub timeline: Timeline,
}

pub(super) enum Verdict {
    Open,
    /// Waiting for a quorum of prevotes.
    Valid(Box<Tendermint>),
    /// This notary casts no more votes in the round.
    Closed,
}

impl Height {
    pub fn after(tip: &Tip, rosters: &Rosters, now: Time) -> Self {
        let roster_version = tip.header().next_roster_version;
        let known = rosters.version(roster_version).zip(rosters.duties_at(roster_version));
        let (roster, duties) = known.expect("a tip's versions are checked before it is taken");
        let (committee, intervals) =
            (Committee::after(tip.seal(), roster, duties), Intervals::of(roster));
        Self {
            number: tip.header().height + 1,
            roster_version,
            round: Round::new(&committee, intervals, 0, now),
            committee,
            intervals,
            wished: 0,
            wished_at: now,
            lock: None,
            decision: None,
            kept: Vec::new(),
            checked: None,
            fetches: BTreeMap::new(),
            tries_to_follow: 0,
            wants: BTreeMap::new(),
        }
    }

    /// The inverse of [`Self::entries`].
    pub fn restore(&mut self, entries: Vec<Entry>, now: Time) {
        for entry in entries {
            match entry {
                Entry::Wished(round) => self.wished = self.wished.max(round),
                Entry::Changes(changes) => _ = self.keep(hash_changes(&changes), changes),
                Entry::Locked(lock) if Some(lock.votes.round) > self.locked_round() => {
                    self.lock = Some(lock);
                }
                _ => {}
            }
        }
        // A notary wishes for one round more than a quorum has.
        let round = self.wished.saturating_sub(1).max(self.locked_round().unwrap_or(0));
        self.wished = self.wished.max(round);
        self.round = Round::new(&self.committee, self.intervals, round, now);
    }

    pub fn entries(&self) -> Vec<Entry> {
        let lock = self.lock.iter().cloned().map(Entry::Locked);
        let kept = self.kept.iter().map(|(_, changes)| Entry::Changes(changes.clone()));
        lock.chain(kept).chain([Entry::Wished(self.wished)]).collect()
    }

    /// Whether some notaries get the changes from relays, and not from the leader.
    pub fn has_followers(&self) -> bool {
        self.round.relays.len() + 1 < self.committee.notaries.len()
    }

    pub fn locked_round(&self) -> Option<u32> {
        self.lock.as_ref().map(|lock| lock.votes.round)
    }

    /// The quorum of prevotes of this very round.
    pub fn prevotes(&self) -> Option<&Arc<Quorum>> {
        self.lock.as_ref().filter(|lock| lock.votes.round == self.round.number)
    }

    pub fn changes(&self, hash: Hash) -> Option<&Bytes> {
        let mut all = self.round.changes.iter().chain(&self.kept);
        all.find(|(held, _)| *held == hash).map(|(_, changes)| changes)
    }

    /// Returns whether they are new. None are dropped before the height is decided: a leader can show
    /// a quorum of prevotes at any later time, and only those who hold its changes can finish that seal.
    pub fn keep(&mut self, hash: Hash, changes: Bytes) -> bool {
        if self.kept.iter().any(|(held, _)| *held == hash) {
            return false;
        }
        self.kept.push((hash, changes));
        true
    }

    pub fn deadline(&self) -> Option<Time> {
        let Round { propose_at, judge_at, show_life_at, .. } = self.round;
        [propose_at, judge_at, show_life_at].into_iter().flatten().min()
    }

    pub fn fetch_deadline(&self) -> Option<Time> {
        self.fetches.values().map(|&(at, _)| at).min()
    }
}

impl Round {
    pub fn new(committee: &Committee, intervals: Intervals, number: u32, now: Time) -> Self {
        let leader = committee.leader(number);
        let due_ms = if number == 0 { intervals.seal_ms } else { intervals.gather_ms() };
        let length_ms =
            if number == 0 { intervals.stale_ms() } else { due_ms + intervals.decide_ms(number) };
        Self {
            number,
            leader,
            relays: committee.relays(leader),
            began: now,
            heard_at: None,
            give_up_at: now.plus_ms(due_ms + intervals.propose_ms(number)),
            ends_at: now.plus_ms(length_ms),
            repeats: 0,
            propose_at: None,
            gather_until: now,
            make_up_ms: intervals.gather_ms(),
            show_life_at: None,
            proposal: None,
            changes: None,
            judge_at: None,
            verdict: Verdict::Open,
            tallies: BTreeMap::new(),
            timeline: Timeline::default(),
        }
    }
}
