//! Rows that a rollback has taken back from nodes that are gone.
//!
//! Only a node's witnesses can offer its head again. One of them may hold a branch that the node had
//! abandoned, so a notary waits a little for the others, and passes on the head that was closed last.
//! Every keeper of a log offers it to the [same notaries](rescuers).

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_roster::{NodeId, Rosters, Time};

use crate::Report;
use crate::ledger::Tip;

/// How long an offer must have been the latest.
const WAIT_MS: u64 = 5_000;
const RESCUERS: usize = 10;

/// The latest offer for each node, and when it came.
#[derive(Default)]
pub(crate) struct Rescues(BTreeMap<NodeId, (Arc<Report>, Time)>);

/// The notaries to which the head of `owner` is offered.
pub fn rescuers(rosters: &Rosters, owner: NodeId) -> impl Iterator<Item = NodeId> {
    let notaries = rosters.duties().notaries();
    let (seats, count) = (notaries.len(), RESCUERS.min(notaries.len()));
    (0..count).map(move |it| notaries[(owner.index() + it * seats / count) % seats])
}

impl Rescues {
    /// Takes a report from another node than its signer. Gives the one to pass on, if it is time to.
    pub fn take(
        &mut self,
        report: Arc<Report>,
        tip: &Tip,
        rosters: &Rosters,
        now: Time,
    ) -> Option<Arc<Report>> {
        let node = report.head.signer;
        let is_open = |report: &Report| {
            report.holding.is_none()
                && tip.rollbacks_since_row(node).next().is_some()
                && tip.admits(&report.head, &report.extension)
        };
        let known = self.0.get(&node).filter(|(known, _)| is_open(known));
        if let Some((known, since)) =
            known.filter(|(known, _)| known.head.body.closed >= report.head.body.closed)
        {
            return (now.ms_since(*since) >= WAIT_MS).then(|| known.clone());
        }
        if is_open(&report) && report.is_signed(rosters) {
            self.0.insert(node, (report, now));
        }
        None
    }
}
