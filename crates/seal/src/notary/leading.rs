//! The leader's work: it gathers reports, proposes, and collects the votes.

use std::sync::Arc;

use bytes::Bytes;
use inquest_check::seal::{Header, Row, Summary, Vote};
use inquest_roster::{Hash, NodeId, Signed, Time};

use super::Notary;
use super::height::Height;
use crate::ledger::{Changes, Draft, hash_changes};
use crate::tally::{Tallied, Tally};
use crate::{Message, Proposal, Quorum, Report, vrf};

impl Notary {
    pub(super) fn on_forward(&mut self, from: NodeId, reports: Vec<Arc<Report>>) {
        for report in reports {
            let sealed = self.tip.table().row(report.head.signer).map(|row| row.head.incarnation);
            let other_run = sealed != Some(report.head.incarnation);
            let starting = self.offers.add(from, report, &self.tip) && other_run;
            if self.offers.is_full() && self.check_offers().contains(&from) {
                return;
            }
            let (intervals, round) = (self.height.intervals, &mut self.height.round);
            if starting && intervals.hurries() {
                // That node records nothing until it is sealed.
                let soon = self.now.steady.max(round.began).plus_ms(2 * intervals.gather_ms());
                round.propose_at = round.propose_at.map(|at| at.min(soon));
            }
        }
    }

    /// A moment is left for the report that a second carrier, or this notary itself, is passing on.
    pub(super) fn propose_soon(&mut self) {
        let (intervals, round) = (self.height.intervals, &mut self.height.round);
        let soon = self.now.steady.plus_ms(1).max(round.began.plus_ms(intervals.gather_ms()));
        self.is_hurried = round.propose_at.is_none();
        if let Some(at) = round.propose_at.as_mut().filter(|at| soon < **at) {
            self.regular_at = std::mem::replace(at, soon);
        }
    }

    pub(super) fn plan_proposal(&mut self) {
        let (intervals, round) = (self.height.intervals, &self.height.round);
        let is_hurried = std::mem::take(&mut self.is_hurried);
        if round.leader != self.me() {
            return;
        }
        let due = self.tip.header().time.plus_ms(intervals.seal_ms);
        // Reports are held up when the seal is. A leader that is on time waits for no dead node.
        let late_ms = self.cluster_time().ms_since(due).min(intervals.backlog_ms() / 12);
        let gather_until = self.now.steady.plus_ms(late_ms + self.patience.allowance_ms * 2 / 3);
        let waits = round.number == 0 && !is_hurried;
        let wait_ms = if waits { due.ms_since(self.cluster_time()) } else { 0 };
        // Nodes close their blocks at a steady beat, so the regular seals keep theirs.
        let regular_ms = Some(self.regular_at.ms_since(self.now.steady)).filter(|&ms| ms > 0);
        let wait_ms = wait_ms.min(regular_ms.unwrap_or(u64::MAX));
        let wait_ms = wait_ms.clamp(intervals.gather_ms(), intervals.seal_ms);
        self.height.round.propose_at = Some(self.now.steady.plus_ms(wait_ms));
        self.height.round.gather_until = gather_until;
    }

    pub(super) fn propose(&mut self) {
        let (now, round) = (self.now.steady, &mut self.height.round);
        let Some(due) = round.propose_at.take_if(|at| *at <= now) else { return };
        // The reports that came while the leader was held up are still unread.
        let held_ms = now.ms_since(due).min(round.make_up_ms);
        round.make_up_ms -= held_ms;
        round.gather_until = round.gather_until.max(now.plus_ms(held_ms));
        if self.is_seated() && !self.may_vote() {
            return self.give_up();
        }
        if self.awaits_reports() {
            let again = now.plus_ms(self.height.intervals.gather_ms() / 2 + 1);
            self.height.round.propose_at = Some(again.min(self.height.round.gather_until));
            return;
        }
        let (header, prevotes) = match &self.height.lock {
            Some(lock) => (lock.header.clone(), Some(lock.votes.clone())),
            None => match self.compose() {
                Some(header) if self.falls_short(&header) => {
                    let again = now.plus_ms(self.height.intervals.gather_ms());
                    self.height.round.propose_at = Some(again);
                    return;
                }
                Some(header) => (header, None),
                None => return self.give_up(),
            },
        };
        let changes = self.height.changes(header.changes).cloned();
        let round = self.height.round.number;
        self.broadcast(&Message::Propose(Arc::new(Proposal { round, header, prevotes })));
        if let Some(changes) = changes {
            self.send_to_relays(&Message::Changes(changes));
        }
    }

    /// Whether a seal would pass by a node whose report has probably just been held up by a backlog.
    fn awaits_reports(&self) -> bool {
        let Height { round, intervals, lock, .. } = &self.height;
        let time = self.cluster_time();
        let (horizon, due) = (self.tip.header().horizon, time.minus_ms(intervals.grace_ms()));
        let is_missed = |row: &Row| {
            let (node, sealed) = (row.head.signer, row.head.body.closed);
            (horizon..due).contains(&sealed) && self.offers.closed(node) < Some(due)
        };
        lock.is_none()
            && self.now.steady < round.gather_until
            && !self.tip.resumes_at(time)
            && self.tip.table().rows().any(is_missed)
    }

    pub(super) fn on_vote(&mut self, from: NodeId, vote: Signed<Vote>) {
        let (height, me) = (&mut self.height, self.signer.node);
        let round = &mut height.round;
        let Some((proposal, ..)) = round.proposal.clone().filter(|_| round.leader == me) else {
            return;
        };
        let Vote { phase, header, .. } = vote.body;
        let expected = Vote { height: height.number, round: round.number, phase, header };
        if (vote.signer, vote.roster_version, vote.body) != (from, height.roster_version, expected)
        {
            return;
        }
        let tally =
            round.tallies.entry(phase).or_insert_with(|| Tally::new(proposal.header.hash()));
        match tally.add(vote, height.committee.quorum, &self.rosters) {
            Tallied::Nothing => {}
            Tallied::Quorum(votes) => {
                self.announce(phase, Arc::new(Quorum { header: proposal.header.clone(), votes }));
            }
            Tallied::Twice(votes) => {
                if Signed::<Vote>::verify_all(votes.iter(), &self.rosters).is_ok() {
                    self.out.double_votes.push(*votes);
                }
                self.shun(from);
            }
        }
    }

    /// The header that the leader of `round` must have proposed for this table and time.
    pub(super) fn header_for(
        &self,
        draft: &Draft,
        (changes, Changes { lot_proof, .. }): (Hash, &Changes),
        time: Time,
        next_roster_version: u32,
        round: u32,
    ) -> Option<Header> {
        let roster = self.rosters.version(next_roster_version)?;
        let (leader, version) = (self.height.committee.leader(round), self.height.roster_version);
        let lot =
            self.known_lot(leader).or_else(|| vrf::open(lot_proof, leader, &self.rosters, version));
        Some(Header {
            height: self.height.number,
            time,
            horizon: self.tip.horizon(&draft.table, time, roster),
            roster_version: self.height.roster_version,
            next_roster_version,
            table: draft.tree.root(),
            changes,
            round,
            leader,
            lot: lot?,
            passed_over: self.height.committee.passed_over(round),
            summary: Summary::is_signed_under(version, &self.rosters).then(|| Summary {
                notes: draft.fleet_log.as_ref().and_then(|log| log.builder.head()),
                ..Summary::of(&draft.table, time, Some(self.tip.header()))
            }),
        })
    }

    fn known_lot(&self, leader: NodeId) -> Option<Hash> {
        let last = self.tip.header();
        let same = (last.leader, last.roster_version) == (leader, self.height.roster_version);
        (same && self.tip.is_sealed()).then_some(last.lot)
    }

    /// Returns who forwarded forgeries.
    fn check_offers(&mut self) -> Vec<NodeId> {
        let forgers = self.offers.check(&self.tip, &self.rosters);
        forgers.iter().for_each(|&forger| self.shun(forger));
        forgers
    }

    fn compose(&mut self) -> Option<Header> {
        let (version, round) = (self.version_to_propose(), self.height.round.number);
        self.check_offers();
        let time = self.cluster_time().max(self.tip.header().time.plus_ms(1));
        let lot_proof = match self.known_lot(self.me()) {
            Some(_) => Vec::new(),
            None => vrf::prove(&self.signer.key, &self.rosters, self.height.roster_version)?,
        };
        let changes = self.offers.changes(&self.tip, lot_proof, self.admissions.all());
        let encoded = Bytes::from(changes.encode());
        let (hash, draft) = (hash_changes(&encoded), self.tip.draft(&changes, time)?);
        let mut header = self.header_for(&draft, (hash, &changes), time, version, round)?;
        if self.falls_short(&header) {
            header = self.passing_overdue(&header, &draft)?;
        }
        self.height.round.changes = Some((hash, encoded));
        self.height.checked = Some((header.hash(), draft));
        Some(header)
    }
}
