//! Reports on their way into a seal, and the watch on a leader that leaves them out.
//!
//! A node reports to two notaries, which pass its head to the leader. If two seals go by without
//! it, they show it to every notary. A few pass it on at once, and the rest after two more seals, since the
//! first may have been proposed already. Each then refuses a proposal that lacks it,
//! which ends that leader's term. So do complaints from a third of the notaries.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_check::seal::Table;
use inquest_roster::{NodeId, Rosters, Time};

use crate::Report;
use crate::intervals::Intervals;
use crate::ledger::{MAX_HOLDERS, Tip, has_notes_until, lacks_holding, sealed_blocks};

/// Every map has one entry for a node at most.
#[derive(Default)]
pub(crate) struct Reports {
    /// From the nodes that report to this notary.
    direct: BTreeMap<NodeId, Direct>,
    /// Reports that build on a seal which their node has seen, and this notary not yet.
    premature: BTreeMap<NodeId, Arc<Report>>,
    /// By the notary that complained.
    watched: BTreeMap<NodeId, Watched>,
    /// When each notary last complained about the present leader.
    complained: BTreeMap<NodeId, Time>,
    /// Whether the seals lack many notes, and the present leader has left out some that it was sent.
    pub are_notes_left_out: bool,
}

struct Direct {
    newest: Arc<Report>,
    forwarded: bool,
    /// The oldest report that is not sealed yet, and when it came.
    awaited: Arc<Report>,
    since: Time,
    missed_seals: u32,
}

struct Watched {
    report: Arc<Report>,
    /// When this notary first told the present leader.
    told_at: Option<Time>,
    missed_seals: u32,
}

const COMPLAINTS_LAST_MS: u64 = 60_000;

/// A signature in the report does not verify.
pub(crate) struct Forged;

impl Reports {
    /// Takes a report from its own node. Returns whether there is now something to forward.
    pub fn accept(&mut self, report: Arc<Report>, tip: &Tip, rosters: &Rosters, now: Time) -> bool {
        let head = &report.head;
        if report.extension.base() > sealed_blocks(tip.table(), head.signer) && !tip.lacks(&report)
        {
            let small = report.extension.ending_at(&head.body).is_some()
                && tip.has_room_for_notes(&report)
                && report.holding.iter().all(|holding| holding.body.holders.len() <= MAX_HOLDERS);
            self.premature.extend(small.then_some((head.signer, report)));
            return false;
        }
        let known = self.direct.get(&head.signer).map(|direct| &direct.newest.head);
        let same_run = known.filter(|known| known.incarnation == head.incarnation);
        let stale = same_run.is_some_and(|known| known.body.blocks > head.body.blocks);
        if stale || !matches!(check(&report, tip, rosters), Ok(true)) {
            return false;
        }
        let direct = self.direct.entry(head.signer).or_insert_with(|| Direct::new(&report, now));
        (direct.newest, direct.forwarded) = (report, false);
        true
    }

    /// Whether this node has a report here that is not sealed yet.
    pub fn has(&self, node: NodeId) -> bool {
        self.direct.contains_key(&node)
    }

    /// To be accepted again once the tip has moved.
    pub fn take_premature(&mut self) -> BTreeMap<NodeId, Arc<Report>> {
        std::mem::take(&mut self.premature)
    }

    /// The reports that the leader has not been sent.
    pub fn unforwarded(&mut self) -> Vec<Arc<Report>> {
        let unsent = self.direct.values_mut().filter(|direct| !direct.forwarded);
        unsent.map(Direct::forward).collect()
    }

    /// Everything that a new leader should have. Its time to include it starts now.
    pub fn for_new_leader(&mut self, now: Time) -> Vec<Arc<Report>> {
        for direct in self.direct.values_mut() {
            (direct.since, direct.missed_seals) = (now, 0);
        }
        self.complained.clear();
        self.are_notes_left_out = false;
        self.watched.values_mut().for_each(|it| it.told_at = None);
        let direct: Vec<_> = self.direct.values_mut().map(Direct::forward).collect();
        [self.watched_for_leader(now), direct].concat()
    }

    /// What notaries have complained about and two seals have missed since, each report once.
    pub fn watched_for_leader(&mut self, now: Time) -> Vec<Arc<Report>> {
        let missed = self.watched.values_mut().filter(|it| it.missed_seals >= 2);
        let mut all = Vec::from_iter(missed.map(|it| {
            it.told_at.get_or_insert(now);
            it.report.clone()
        }));
        all.sort_by_key(|it| (it.head.signer, it.head.body.blocks));
        all.dedup();
        all
    }

    /// Takes one complaint at a time from each notary. Returns whether it is new.
    pub fn watch(
        &mut self,
        notary: NodeId,
        report: &Arc<Report>,
        (tip, rosters): (&Tip, &Rosters),
        now: Time,
        told_at: Option<Time>,
    ) -> Result<bool, Forged> {
        self.complained.insert(notary, now);
        let new = !self.watched.contains_key(&notary) && check(report, tip, rosters)?;
        if new {
            self.watched
                .insert(notary, Watched { report: report.clone(), told_at, missed_seals: 0 });
        }
        Ok(new)
    }

    /// How many notaries have lately complained about the present leader.
    pub fn complainers(&self, now: Time) -> usize {
        self.complained.values().filter(|&&at| now.ms_since(at) < COMPLAINTS_LAST_MS).count()
    }

    /// Whether `table` lacks a report that the leader was sent before `told_by`.
    pub fn left_out_of(&self, table: &Table, tip: &Tip, told_by: Time) -> bool {
        let mut due = self.watched.values().filter(|it| it.told_at.is_some_and(|at| at <= told_by));
        due.any(|Watched { report, .. }| {
            let unsealed = sealed_blocks(table, report.head.signer) < report.head.body.blocks;
            unsealed && tip.takes_head_of(report) || lacks_holding(table, report)
        })
    }

    /// Forgets what `tip` has settled. Returns a report to complain about, if any is overlooked.
    /// `busy_ms` is how much longer than usual a seal may take.
    pub fn sealed(
        &mut self,
        tip: &Tip,
        intervals: Intervals,
        busy_ms: u64,
        now: Time,
    ) -> Option<Arc<Report>> {
        self.are_notes_left_out = tip.lacks_notes()
            && (self.are_notes_left_out
                || self.direct.values().any(|it| it.is_sealed_without_notes(tip)));
        self.watched.retain(|_, it| tip.lacks(&it.report));
        self.watched.values_mut().for_each(|it| it.missed_seals += 1);
        self.direct.retain(|_, direct| tip.lacks(&direct.newest));
        for direct in self.direct.values_mut() {
            if tip.lacks(&direct.awaited) {
                direct.missed_seals += 1;
                direct.forwarded &= now.ms_since(direct.since) < intervals.seal_ms;
            } else {
                *direct =
                    Direct { forwarded: direct.forwarded, ..Direct::new(&direct.newest, now) };
            }
        }
        let patience_ms = intervals.seal_ms + intervals.propose_ms(0) + 2 * busy_ms;
        let overlooked = self
            .direct
            .values()
            .filter(|direct| direct.missed_seals >= 2 && now.ms_since(direct.since) >= patience_ms);
        overlooked.min_by_key(|direct| direct.since).map(|direct| direct.newest.clone())
    }
}

impl Direct {
    fn new(report: &Arc<Report>, since: Time) -> Self {
        let (newest, awaited) = (report.clone(), report.clone());
        Self { newest, forwarded: false, awaited, since, missed_seals: 0 }
    }

    /// Not if the node has held its notes back since.
    fn is_sealed_without_notes(&self, tip: &Tip) -> bool {
        let head = &self.awaited.head;
        tip.table().row(head.signer).is_some_and(|row| {
            row.head.body.blocks >= head.body.blocks && !has_notes_until(row, head.body.closed)
        }) && self.newest.notes.is_some()
            && tip.takes_notes_of(&self.awaited)
    }

    fn forward(&mut self) -> Arc<Report> {
        self.forwarded = true;
        self.newest.clone()
    }
}

/// Whether the report is genuine and has something for the next seal.
fn check(report: &Report, tip: &Tip, rosters: &Rosters) -> Result<bool, Forged> {
    match tip.lacks(report) {
        true if !report.is_signed(rosters) => Err(Forged),
        lacks => Ok(lacks),
    }
}
