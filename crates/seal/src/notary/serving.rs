//! A notary's service to nodes: it sees their reports into a seal, and shows them what is sealed.

use std::sync::Arc;

use inquest_roster::{NodeId, Signed};

use super::Notary;
use crate::helpings::Large;
use crate::{Admission, Message, Milestone, Report, WitnessedRow};

const MAX_REPORTS_PER_MESSAGE: usize = 64;
/// How many notaries, on average, pass a complaint on at once. The rest do so if two more seals lack it.
const MESSENGERS: u64 = 12;
const MAX_OVERDUE_WAIT_MS: u64 = 8_000;

impl Notary {
    pub(super) fn on_report(&mut self, from: NodeId, report: Arc<Report>) {
        if self.is_seated()
            && from == report.head.signer
            && self.reports.accept(report, &self.tip, &self.rosters, self.now.steady)
        {
            self.forward_soon();
        }
    }

    pub(super) fn on_hurry(&mut self, from: NodeId) {
        let leader = self.height.round.leader;
        if !self.height.intervals.hurries() || !self.takes_part() {
            return;
        }
        let is_carried = self.reports.has(from);
        if is_carried {
            self.forward_at = Some(self.now.steady);
            self.forward();
        }
        if leader == self.me() && (is_carried || self.height.committee.seats(from)) {
            self.propose_soon();
        } else if is_carried {
            self.send(leader, Message::Hurry);
        }
    }

    pub(super) fn on_admit(&mut self, from: NodeId, admission: Signed<Admission>) {
        if !self.takes_part() || !self.admissions.wants(&admission, &self.tip) {
            return;
        }
        if admission.verify(&self.rosters).is_err() {
            return self.shun(from);
        }
        self.admissions.add(admission.clone(), self.now.steady);
        self.send(self.height.round.leader, Message::Admit(admission));
    }

    pub(super) fn on_overlooked(&mut self, from: NodeId, report: &Arc<Report>) {
        let is_drawn =
            self.lots.draw() % (self.height.committee.notaries.len() as u64) < MESSENGERS;
        let told_at = is_drawn.then_some(self.now.steady);
        match self.reports.watch(from, report, (&self.tip, &self.rosters), self.now.steady, told_at)
        {
            Ok(true) if is_drawn => self.pass_on(vec![report.clone()]),
            Ok(_) => {}
            Err(_) => self.shun(from),
        }
        if self.reports.complainers(self.now.steady) >= self.height.committee.blocking() {
            self.give_up();
        }
    }

    pub(super) fn on_ask_row(&mut self, from: NodeId, node: NodeId, after: u64) {
        if after > self.height.number && self.is_seated() && self.shown.is_none() {
            self.ask_seen(from);
        }
        self.serve_row(from, node, after);
    }

    fn serve_row(&mut self, from: NodeId, node: NodeId, after: u64) {
        let is_sound = self.current && self.tip.is_sealed() && !self.holds_back();
        if is_sound && self.is_seated() && self.tip.header().height > after {
            self.row_asks.remove(&from);
            self.send(from, Message::Row(self.tip.excerpt(node)));
            self.send(from, Message::WitnessedRows(WitnessedRow::all_in(&self.tip, from)));
        } else {
            self.row_asks.insert(from, (node, after));
        }
    }

    pub(super) fn on_ask_seal(&mut self, from: NodeId, after: u64) {
        if let Some(seal) = self.latest().filter(|seal| seal.header.height > after) {
            self.reply(from, Message::Seal(seal.clone()), Large::Seal);
        }
    }

    pub(super) fn reply(&mut self, to: NodeId, message: Message, large: Large) {
        let (intervals, now) = (self.height.intervals, self.now.steady);
        if self.helpings.grant(to, large, intervals, now) {
            self.send(to, message);
        }
    }

    pub(super) fn on_ask_longest(&mut self, from: NodeId, nonce: u64, since: &Milestone) {
        if let Some(head) = self.recollection.longest_since(from, since) {
            let roster_version = self.rosters.latest().version;
            self.send(from, Message::Longest { nonce, roster_version, head });
        }
    }

    pub(super) fn forward(&mut self) {
        let now = self.now.steady;
        if self.forward_at.take_if(|at| *at <= now).is_some() {
            let reports = self.reports.unforwarded();
            if !reports.is_empty() {
                self.forwarded_at = now;
            }
            self.pass_on(reports);
        }
    }

    pub(super) fn forward_to_new_leader(&mut self) {
        let reports = self.reports.for_new_leader(self.now.steady);
        self.pass_on(reports);
        self.admissions.restart_watch(self.now.steady);
        self.pass_on_admissions();
    }

    /// The tip has moved. Reports have been going to `leader`.
    pub(super) fn sealed(&mut self, leader: NodeId) {
        for (from, (node, after)) in std::mem::take(&mut self.row_asks) {
            self.serve_row(from, node, after);
        }
        let (intervals, busy_ms) = (self.height.intervals, self.busy_ms());
        let overlooked = self.reports.sealed(&self.tip, intervals, busy_ms, self.now.steady);
        for (node, report) in self.reports.take_premature() {
            self.on_report(node, report);
        }
        if leader != self.height.round.leader {
            return self.forward_to_new_leader();
        }
        if let Some(report) = overlooked {
            self.broadcast(&Message::Overlooked(report));
        }
        let watched = self.reports.watched_for_leader(self.now.steady);
        self.pass_on(watched);
        self.pass_on_admissions();
        self.forward_soon();
    }

    /// Most of what a leader receives is these batches, so a slow one gets fewer. While a seal is overdue,
    /// each report is larger than the last, and only a new leader has use for it. That one is sent all.
    fn forward_soon(&mut self) {
        let intervals = self.height.intervals;
        let wait_ms = (intervals.batch_ms() + self.busy_ms() / 2).min(intervals.seal_ms);
        let due = self.height.round.began.plus_ms(intervals.stale_ms() + self.busy_ms());
        let overdue_ms = self.forwarded_at.ms_since(due).min(MAX_OVERDUE_WAIT_MS);
        self.forward_at = Some(self.forwarded_at.plus_ms(wait_ms + overdue_ms));
    }

    fn pass_on_admissions(&mut self) {
        for admission in self.admissions.all() {
            self.send(self.height.round.leader, Message::Admit(admission));
        }
    }

    fn pass_on(&mut self, reports: Vec<Arc<Report>>) {
        for batch in reports.chunks(MAX_REPORTS_PER_MESSAGE) {
            self.send(self.height.round.leader, Message::Forward(batch.to_vec()));
        }
    }
}
