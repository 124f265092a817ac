//! What a notary would propose as leader: the newest genuine report of each node.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_roster::{NodeId, Rosters, Signed, Time};

use crate::ledger::{Changes, Tip, sealed_blocks};
use crate::{Admission, Holding, Report};

#[derive(Default)]
pub(crate) struct Offers {
    /// With the notary that forwarded each. Their signatures wait for a batch.
    unchecked: BTreeMap<NodeId, Vec<(NodeId, Arc<Report>)>>,
    waiting: usize,
    heads: BTreeMap<NodeId, Arc<Report>>,
    holdings: BTreeMap<NodeId, Signed<Holding>>,
}

/// A signature costs less in a larger batch. This one holds the leader up for about 10 ms.
const BATCH: usize = 1_024;

impl Offers {
    /// Returns whether the report has anything new. Call [`Self::check`] once [`Self::is_full`].
    pub fn add(&mut self, notary: NodeId, report: Arc<Report>, tip: &Tip) -> bool {
        let node = report.head.signer;
        let mut queued = self.unchecked.get(&node).into_iter().flatten();
        let new = (self.has_new_head(&report, tip) || self.new_holding(&report).is_some())
            && !queued.any(|(_, other)| *other == report)
            && tip.lacks(&report);
        if new {
            self.unchecked.entry(node).or_default().push((notary, report));
            self.waiting += 1;
        }
        new
    }

    /// The time of a node's newest head, whether or not that has been checked.
    pub fn closed(&self, node: NodeId) -> Option<Time> {
        let unchecked = self.unchecked.get(&node).into_iter().flatten().map(|(_, report)| report);
        unchecked.chain(self.heads.get(&node)).map(|it| it.head.body.closed).max()
    }

    pub fn is_full(&self) -> bool {
        self.waiting >= BATCH
    }

    /// Takes in the reports that are genuine. Returns the notaries that forwarded others.
    pub fn check(&mut self, tip: &Tip, rosters: &Rosters) -> Vec<NodeId> {
        self.waiting = 0;
        let batch: Vec<_> = std::mem::take(&mut self.unchecked).into_values().flatten().collect();
        let heads = batch.iter().map(|(_, report)| &report.head);
        let holdings = batch.iter().filter_map(|(_, report)| report.holding.as_ref());
        let all_signed = Signed::verify_all(heads, rosters).is_ok()
            && Signed::verify_all(holdings, rosters).is_ok();
        let mut forgers = Vec::new();
        for (notary, report) in batch {
            if !all_signed && !report.is_signed(rosters) {
                forgers.push(notary);
                continue;
            }
            let node = report.head.signer;
            self.holdings.extend(self.new_holding(&report).map(|holding| (node, holding.clone())));
            // The tip lacks only the holders of a head that is no longer than the sealed one.
            let longer = report.head.body.blocks > sealed_blocks(tip.table(), node);
            if longer && self.has_new_head(&report, tip) {
                self.heads.insert(node, report);
            }
        }
        forgers
    }

    pub fn changes(
        &self,
        tip: &Tip,
        lot_proof: Vec<u8>,
        admissions: Vec<Signed<Admission>>,
    ) -> Changes {
        let heads = self.heads.values().map(|report| (report.head.clone(), tip.abridge(report)));
        // Only a head with a holding may have come with notes that do not hold.
        let noted = self.heads.values().filter(|it| it.holding.is_none() || tip.takes_notes_of(it));
        let notes = noted.filter_map(|report| tip.abridge_notes(report)).collect();
        let mut holdings = self.holdings.clone();
        // A head without notes needs its own.
        holdings
            .extend(self.heads.iter().filter_map(|(&node, it)| Some((node, it.holding.clone()?))));
        let holdings = holdings.into_values().collect();
        Changes { heads: heads.collect(), holdings, lot_proof, admissions, notes }
    }

    /// Forgets what the new `tip` has settled or ruled out.
    pub fn sealed(&mut self, tip: &Tip) {
        self.unchecked.values_mut().for_each(|all| all.retain(|(_, report)| tip.lacks(report)));
        self.heads.retain(|_, report| tip.takes_head_of(report));
        self.holdings.retain(|node, holding| {
            self.heads.get(node).is_some_and(|report| report.holding.as_ref() == Some(holding))
        });
    }

    /// No signature covers a report's notes, so the first notary to pass it on may have spoilt them.
    fn has_new_head(&self, report: &Report, tip: &Tip) -> bool {
        self.heads.get(&report.head.signer).is_none_or(|known| {
            let is_variant = known.head == report.head && **known != *report;
            known.head.body.blocks < report.head.body.blocks
                || is_variant && !tip.takes_notes_of(known) && tip.takes_notes_of(report)
        })
    }

    fn new_holding<'a>(&self, report: &'a Report) -> Option<&'a Signed<Holding>> {
        let known = self.holdings.get(&report.head.signer);
        let holding = report.holding.as_ref();
        holding.filter(|new| known.is_none_or(|known| known.body.blocks < new.body.blocks))
    }
}
