//! When a notary gives up on a leader.
//!
//! A round has its usual time, and an allowance. That is what slow disks and busy machines are measured to
//! cost, or else the notary's [`Patience`](crate::patience::Patience). It is only for a leader that is
//! up, so one that is late keeps saying so.

use inquest_check::seal::{Header, Phase};
use inquest_roster::{NodeId, Time};

use super::Notary;
use super::height::Height;
use crate::Message;

impl Notary {
    /// How much longer than usual a seal may take, apart from its waits for disks.
    pub(super) fn busy_ms(&self) -> u64 {
        self.congestion.allowance_ms.max(self.patience.allowance_ms)
    }

    /// Proposing takes no write, so only a leader that has done so gets more time for slow disks.
    pub(super) fn give_up_at(&self) -> Time {
        let Height { wished, round, intervals, .. } = &self.height;
        let is_voting = round.proposal.is_some() && *wished == round.number;
        let due =
            round.give_up_at.plus_ms(if is_voting { self.slow_disks.allowance_ms } else { 0 });
        let silent_at = round.heard_at.map_or(due, |at| at.plus_ms(intervals.stale_ms()));
        silent_at.plus_ms(self.congestion.allowance_ms / 2).clamp(due, due.plus_ms(self.busy_ms()))
    }

    pub(super) fn note_speaker(&mut self, from: NodeId) {
        if from == self.height.round.leader {
            self.height.round.heard_at = Some(self.now.steady);
        }
    }

    /// Any message would do. Every release takes this one for old news.
    pub(super) fn show_life(&mut self) {
        let (Height { number, round, intervals, wished, .. }, now) =
            (&mut self.height, self.now.steady);
        if round.show_life_at.take_if(|at| *at <= now).is_some() && *wished == round.number {
            round.show_life_at = Some(now.plus_ms(intervals.propose_ms(0)));
            let height = *number - 1;
            self.broadcast(&Message::Ready { height, phase: Phase::Precommit });
        }
    }

    pub(super) fn time_round(&mut self) {
        let (now, intervals) = (self.now.steady, self.height.intervals);
        let lag_ms = self.cluster_time().ms_since(self.tip.header().horizon);
        self.patience.round_begins(lag_ms, intervals);
        let round = &mut self.height.round;
        if round.leader == self.signer.node {
            let late_at = round.give_up_at.minus_ms(intervals.propose_ms(0) / 2);
            round.show_life_at = Some(if self.patience.allowance_ms > 0 { now } else { late_at });
        }
    }

    /// The round ends without a seal. A proposal that was refused at once says nothing about the machines.
    pub(super) fn note_failed_round(&mut self) {
        let Height { round, intervals, .. } = &self.height;
        let has_lasted = self.now.steady.ms_since(round.began) >= intervals.decide_ms(0);
        if round.proposal.is_some() && has_lasted {
            self.patience.leader_ran_out_of_time();
        }
    }

    /// Goes by the seals' own times, so that delays and backdating cannot add up.
    pub(super) fn time_leader(&mut self, before: &Header) {
        let (now, intervals, header) =
            (self.cluster_time(), self.height.intervals, self.tip.header());
        let age_ms =
            now.minus_ms(self.slow_disks.allowance_ms + self.busy_ms()).ms_since(header.time);
        let round = &mut self.height.round;
        round.ends_at = round.ends_at.minus_ms(age_ms);
        round.give_up_at = round.give_up_at.min(round.ends_at);
        // Patience does not count here, so a slow leader cannot live off that for good.
        let measured_ms = self.slow_disks.allowance_ms + self.congestion.allowance_ms;
        let due_ms = intervals.seal_ms + intervals.propose_ms(0) + 2 * measured_ms;
        let is_late = now.ms_since(before.time) > due_ms;
        self.patience.sealed(header.round == 0 && !is_late);
        if header.round == 0 {
            self.punctuality.sealed(is_late);
            self.notes_punctuality.sealed(self.reports.are_notes_left_out);
        } else {
            self.punctuality.leader_changed();
            self.notes_punctuality.leader_changed();
        }
        if self.punctuality.has_run_out() || self.notes_punctuality.has_run_out() {
            self.give_up();
        }
    }
}
