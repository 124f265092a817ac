//! Admitted losses on their way into a seal, and the watch on a leader that leaves them out.

use std::collections::BTreeMap;

use inquest_check::seal::Table;
use inquest_roster::{NodeId, Signed, Time};

use crate::Admission;
use crate::ledger::Tip;

/// One for each node at most, with the time when the leader was told.
#[derive(Default)]
pub(crate) struct Admissions(BTreeMap<NodeId, (Signed<Admission>, Time)>);

impl Admissions {
    pub fn wants(&self, admission: &Signed<Admission>, tip: &Tip) -> bool {
        !self.0.contains_key(&admission.signer) && tip.lacks_admission(admission)
    }

    pub fn add(&mut self, admission: Signed<Admission>, now: Time) {
        self.0.insert(admission.signer, (admission, now));
    }

    /// By ascending signer.
    pub fn all(&self) -> Vec<Signed<Admission>> {
        self.0.values().map(|(admission, _)| admission.clone()).collect()
    }

    /// A new leader's time to include them starts now.
    pub fn restart_watch(&mut self, now: Time) {
        self.0.values_mut().for_each(|(_, since)| *since = now);
    }

    /// Whether `table` has no new loss of a node whose admission the leader was sent before `told_by`.
    /// Any will do, since a liar can send each notary another one.
    pub fn left_out_of(&self, table: &Table, tip: &Tip, told_by: Time) -> bool {
        let mut due = self.0.iter().filter(|(_, (_, since))| *since <= told_by);
        due.any(|(&node, _)| !has_grown(node, tip.table(), table))
    }

    /// Forgets what `tip` has settled, which follows the table `before`.
    pub fn sealed(&mut self, before: &Table, tip: &Tip, now: Time) {
        self.0.retain(|&node, (admission, since)| {
            if has_grown(node, before, tip.table()) {
                *since = now;
            }
            tip.lacks_admission(admission)
        });
    }
}

fn has_grown(node: NodeId, before: &Table, after: &Table) -> bool {
    before.row(node).map(|row| &row.lost) != after.row(node).map(|row| &row.lost)
}
