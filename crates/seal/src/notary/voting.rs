//! Judging a proposal, and voting on it.

use std::sync::Arc;

use bytes::Bytes;
use inquest_check::seal::{Header, Phase, Vote};
use inquest_roster::{Hash, NodeId, Signer, Time};

use super::Notary;
use super::height::{Height, Verdict};
use crate::ledger::{Changes, Draft};
use crate::saved::Entry;
use crate::tendermint::{Cast, Tendermint};
use crate::{Item, Message, Proposal, Quorum};

/// A relay passes changes on before it spends time on checking them.
const RELAY_FIRST_MS: u64 = 5;

impl Notary {
    pub(super) fn on_proposal(&mut self, from: NodeId, proposal: Arc<Proposal>) {
        // A late proposal for the tip's own height is common, and the next one will tell.
        if proposal.header.height < self.tip.header().height
            && self.is_after_rollback(&proposal.header)
        {
            return self.send(from, Message::Behind { after: 0 });
        }
        let (header, round) = (&proposal.header, &self.height.round);
        let (theirs, ours) = ((header.height, proposal.round), (self.height.number, round.number));
        if theirs > ours {
            if header.height > self.height.number {
                self.ahead.insert(from, Some(header.height - 1));
            }
            let signatures = proposal.prevotes.as_ref().map_or(0, |votes| votes.signatures.len());
            if signatures.max(header.passed_over.len()) <= self.rosters.latest().nodes.len() {
                self.early.insert(from, proposal);
            }
            return;
        }
        if theirs < ours || from != round.leader || round.proposal.is_some() || !self.takes_part() {
            return;
        }
        let justified = match proposal.prevotes.clone() {
            None => header.round == proposal.round,
            Some(votes) => {
                let quorum = Arc::new(Quorum { header: header.clone(), votes });
                let earlier = quorum.votes.round < proposal.round;
                let known = self.height.lock.as_ref() == Some(&quorum);
                let genuine = earlier && (known || self.is_genuine(from, Phase::Prevote, &quorum));
                if genuine {
                    self.lock_on(quorum);
                }
                genuine
            }
        };
        if !justified {
            return self.give_up();
        }
        let (now, cluster_time) = (self.now.steady, self.cluster_time());
        let Height { round, intervals, .. } = &mut self.height;
        round.give_up_at = now.plus_ms(intervals.decide_ms(round.number)).min(round.ends_at);
        round.proposal = Some((proposal, now, cluster_time));
    }

    pub(super) fn on_quorum(&mut self, from: NodeId, phase: Phase, quorum: Arc<Quorum>) {
        let news = match phase {
            Phase::Prevote => Some(quorum.votes.round) > self.height.locked_round(),
            Phase::Precommit => self.height.decision.is_none(),
        };
        if !news
            || quorum.header.height != self.height.number
            || !self.is_genuine(from, phase, &quorum)
        {
            return;
        }
        self.delivered(from, Item::Quorum(phase));
        match phase {
            Phase::Prevote => self.lock_on(quorum),
            Phase::Precommit => self.height.decision = Some(quorum),
        }
        self.serve_wants();
    }

    /// Whether a quorum has signed it, under roster versions that this notary has. Notaries that
    /// have handed over count no longer.
    pub(super) fn is_genuine(&mut self, from: NodeId, phase: Phase, quorum: &Quorum) -> bool {
        let Quorum { header, votes } = quorum;
        if self.rosters.version(header.next_roster_version).is_none() || self.is_usurped(header) {
            return false;
        }
        let genuine = from == self.me() || votes.verify(header, phase, &self.rosters).is_ok();
        if !genuine {
            self.shun(from);
        }
        genuine
    }

    /// Takes genuine prevotes of this height. Moving a lock to a later round's quorum is always
    /// safe: once a header is decided, no later round has a quorum for another.
    pub(super) fn lock_on(&mut self, prevotes: Arc<Quorum>) {
        let round = prevotes.votes.round;
        if Some(round) > self.height.locked_round() {
            self.save(&Entry::Locked(prevotes.clone()));
            self.height.lock = Some(prevotes);
        }
        if round > self.height.round.number {
            self.enter(round);
        }
    }

    pub(super) fn keep(&mut self, hash: Hash, changes: Bytes) {
        if self.height.keep(hash, changes.clone()) {
            self.save(&Entry::Changes(changes));
        }
    }

    pub(super) fn judge(&mut self) {
        if matches!(self.height.round.verdict, Verdict::Open) {
            self.prevote();
        }
        if let Some(prevotes) = self.height.prevotes().cloned()
            && let Verdict::Valid(tendermint) = &mut self.height.round.verdict
        {
            let casts = tendermint.prevotes(prevotes.header.hash(), &prevotes.votes);
            self.height.round.verdict = Verdict::Closed;
            self.cast(casts);
        }
    }

    fn prevote(&mut self) {
        let Some((proposal, came, cluster_time)) = self.height.round.proposal.clone() else {
            return;
        };
        let header = &proposal.header;
        let Some(changes) = self.height.changes(header.changes).cloned() else {
            self.height.round.judge_at = None;
            return self.need(Item::Changes(header.changes));
        };
        if !self.is_time_to_judge() {
            return;
        }
        self.height.round.verdict = Verdict::Closed;
        self.congestion.begin_work(self.now.steady);
        let Some(proposed) = Changes::decode(&changes) else { return self.give_up() };
        if !self.is_valid(&proposal, &proposed) {
            return self.give_up();
        }
        self.keep(header.changes, changes);
        if !self.may_vote() || !self.is_seated() {
            return;
        }
        // A header that has won a quorum of prevotes may be decided, so it stands as it is.
        let objects = proposal.prevotes.is_none() && self.objects_to(header, came, cluster_time);
        let (committee, lock) = (&self.height.committee, self.height.lock.as_deref());
        let mut tendermint = Tendermint::enter(committee, self.me(), proposal.round, lock);
        let casts = tendermint.proposal(&proposal, objects);
        self.height.round.verdict = Verdict::Valid(Box::new(tendermint));
        self.cast(casts);
    }

    /// Also keeps a leader from sealing faster than the others can afford.
    fn is_time_to_judge(&mut self) -> bool {
        let (now, me) = (self.now.steady, self.me());
        let gather_ms = self.height.intervals.gather_ms();
        let has_followers = self.height.has_followers() && self.height.round.relays.contains(&me);
        let round = &mut self.height.round;
        let soonest = now.plus_ms(if has_followers { RELAY_FIRST_MS } else { 0 });
        round.judge_at.get_or_insert(soonest.max(round.began.plus_ms(gather_ms / 2)));
        round.judge_at.take_if(|at| *at <= now).is_some()
    }

    /// The same for every notary that has the roster version.
    fn is_valid(&mut self, proposal: &Proposal, changes: &Changes) -> bool {
        let header = &proposal.header;
        let hash = header.hash();
        if self.height.checked.as_ref().is_some_and(|(checked, _)| *checked == hash) {
            return true;
        }
        let &Header { time, next_roster_version: version, round, .. } = header;
        let forward = time > self.tip.header().time && version >= self.height.roster_version;
        let Some(draft) = self.tip.draft(changes, time).filter(|_| forward) else { return false };
        let expected = self.header_for(&draft, (header.changes, changes), time, version, round);
        let fits = |it: Header| {
            it == *header || self.passing_overdue(&it, &draft).as_ref() == Some(header)
        };
        let valid = expected.is_some_and(fits) && changes.are_signed(&self.rosters);
        if valid {
            self.out.proposed_log.clone_from(&draft.fleet_log);
            self.height.checked = Some((hash, draft));
        }
        valid
    }

    /// This notary's own view: the time is off, or the leader has left something out or let it in.
    fn objects_to(&mut self, header: &Header, came: Time, cluster_time: Time) -> bool {
        let intervals = self.height.intervals;
        let tolerance_ms = intervals.tolerance_ms(header.round);
        // If the last seal was dated ahead, seal time creeps until the clocks catch up.
        let latest = cluster_time.plus_ms(tolerance_ms).max(self.tip.header().time.plus_ms(1));
        let busy_ms = self.busy_ms();
        if !(cluster_time.minus_ms(tolerance_ms + busy_ms)..=latest).contains(&header.time) {
            self.doubt_clocks();
            return true;
        }
        let told_by = came.minus_ms(intervals.propose_ms(0) + busy_ms);
        // An admission goes to the leader again with each seal, in case it came a seal too soon.
        let told_twice_by = told_by.minus_ms(2 * intervals.seal_ms);
        let is_amiss = |(_, draft): &(_, Draft)| {
            draft.has_former_key
                || self.reports.left_out_of(&draft.table, &self.tip, told_by)
                || self.admissions.left_out_of(&draft.table, &self.tip, told_twice_by)
        };
        self.height.checked.as_ref().is_some_and(is_amiss)
            || self.objects_to_handover(header)
            || self.falls_short(header)
    }

    fn cast(&mut self, casts: Vec<Cast>) {
        for cast in casts {
            let Cast::For(phase, header) = cast else {
                self.give_up();
                continue;
            };
            let (height, round) = (&self.height, &self.height.round);
            match height.checked.as_ref().filter(|(checked, _)| *checked == header) {
                _ if phase == Phase::Prevote => {}
                Some((_, draft)) => self.recollection.precommitted(height.number, &draft.table),
                None => self.recollection.forget(),
            }
            self.halting.first_vote.get_or_insert(height.number);
            let signer = Signer { roster_version: height.roster_version, ..self.signer.clone() };
            let vote = Vote { height: height.number, round: round.number, phase, header };
            self.send(round.leader, Message::Vote(signer.sign(vote)));
        }
    }
}
