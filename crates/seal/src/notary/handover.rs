//! The move to the notaries of a newer roster, which the present ones must seal first.
//!
//! It cannot be taken back, so it waits until a quorum of the new notaries is known to run. Until
//! then the present ones stay in office, whatever the newer versions say of them.

use std::collections::{BTreeMap, VecDeque};

use inquest_check::seal::Header;
use inquest_roster::{NodeId, Time};

use super::Notary;

pub(super) struct Handover {
    /// The versions that this notary has been given and that are not sealed, with when each came.
    pending: VecDeque<(u32, Time)>,
    /// Since when a leader could have handed over.
    possible_since: Option<Time>,
    /// A proposal to hand over fails while a quorum lacks the version, so it is not repeated at once.
    /// Holds the version that was in office then.
    tried: Option<(u32, Time)>,
    /// When each node last answered a greeting.
    heard: BTreeMap<NodeId, Time>,
    review_at: Time,
}

/// Time for a new roster to reach the other notaries.
const DELAY_MS: u64 = 300;
const RETRY_MS: u64 = 3_000;
/// A leader that has not handed over by then is given up on.
const PATIENCE_MS: u64 = 5_000;
const MAX_PENDING: usize = 16;

impl Handover {
    pub fn new(now: Time) -> Self {
        let (pending, heard) = Default::default();
        Self { pending, possible_since: None, tried: None, heard, review_at: now }
    }

    pub fn hear(&mut self, node: NodeId, now: Time) {
        self.heard.insert(node, now);
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.pending.is_empty()).then_some(self.review_at)
    }
}

impl Notary {
    pub(super) fn prepare_handover(&mut self) {
        let (now, latest) = (self.now.steady, self.rosters.latest().version);
        let (in_office, handover) = (self.height.roster_version, &mut self.handover);
        if handover.pending.front().is_some_and(|&(version, _)| version <= in_office) {
            handover.pending.retain(|&(version, _)| version > in_office);
            handover.possible_since = None;
        }
        if latest > handover.pending.back().map_or(in_office, |&(version, _)| version) {
            handover.pending.truncate(MAX_PENDING - 1);
            handover.pending.push_back((latest, now));
            handover.review_at = now;
        }
        if handover.deadline().is_none_or(|at| now < at) {
            return;
        }
        handover.review_at = now.plus_ms(self.height.intervals.repeat_ms());
        // Asks before the last sign of life runs out.
        let recent_ms = self.height.intervals.grace_ms() - self.height.intervals.seal_ms;
        let unheard = self.unheard_notaries(latest, recent_ms);
        if !self.leaves_quorum(latest, &unheard) {
            unheard.into_iter().for_each(|notary| self.hello(notary));
        }
        let since = self.handover.possible_since.unwrap_or(now);
        self.handover.possible_since = self.is_staffed(latest).then_some(since);
    }

    /// The version that this leader's proposal hands over to, or else the one in office.
    pub(super) fn version_to_propose(&mut self) -> u32 {
        let (now, in_office) = (self.now.steady, self.height.roster_version);
        let has_failed = |(then, at)| then == in_office && now.ms_since(at) < RETRY_MS;
        // After a failed round, the first duty is to get any seal out.
        if self.height.round.number > 0 || self.handover.tried.is_some_and(has_failed) {
            return in_office;
        }
        let mut pending = self.handover.pending.iter().rev();
        let spread = pending.find(|&&(_, since)| now.ms_since(since) >= DELAY_MS);
        match spread.filter(|&&(version, _)| self.is_staffed(version)) {
            Some(&(version, _)) => {
                self.handover.tried = Some((in_office, now));
                version
            }
            None => in_office,
        }
    }

    /// Whether `header` hands over to notaries that are down, or does not hand over although its
    /// leader has had ample time.
    pub(super) fn objects_to_handover(&self, header: &Header) -> bool {
        if header.next_roster_version > header.roster_version {
            return !self.is_staffed(header.next_roster_version);
        }
        let is_overdue = |since| self.now.steady.ms_since(since) > PATIENCE_MS;
        header.round == 0 && self.handover.possible_since.is_some_and(is_overdue)
    }

    /// Whether the notaries of `version` are those in office, or a quorum of them runs.
    fn is_staffed(&self, version: u32) -> bool {
        let notaries = self.rosters.duties_at(version).map(|duties| duties.notaries());
        let recent_ms = self.height.intervals.grace_ms();
        notaries == Some(&self.height.committee.notaries)
            || self.leaves_quorum(version, &self.unheard_notaries(version, recent_ms))
    }

    fn leaves_quorum(&self, version: u32, absent: &[NodeId]) -> bool {
        let duties = self.rosters.duties_at(version);
        duties.is_some_and(|duties| duties.notaries().len() - absent.len() >= duties.quorum())
    }

    /// Those of `version` that have neither closed a sealed block nor answered within `recent_ms`.
    fn unheard_notaries(&self, version: u32, recent_ms: u64) -> Vec<NodeId> {
        let (now, time) = (self.now.steady, self.cluster_time());
        let is_heard = |node: NodeId| {
            let closed = self.tip.table().row(node).map(|row| row.head.body.closed);
            node == self.me()
                || closed.is_some_and(|at| time.0.abs_diff(at.0) <= recent_ms)
                || self.handover.heard.get(&node).is_some_and(|&at| now.ms_since(at) <= recent_ms)
        };
        let notaries = self.rosters.duties_at(version).map_or(&[][..], |duties| duties.notaries());
        notaries.iter().copied().filter(|&node| !is_heard(node)).collect()
    }
}
