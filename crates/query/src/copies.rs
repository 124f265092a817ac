//! Which logs have too few whole copies. A recording owner says so itself. For one that is out, down
//! or waiting, the keepers are asked.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use inquest_check::{Certified, Row};
use inquest_net::{Request, Response};
use inquest_roster::{COPIES, NodeId, Time};
use itertools::Itertools;
use tokio::time::timeout;

use crate::Asker;
use crate::own_reports::OwnReport;

const PATIENCE: Duration = Duration::from_secs(2);
/// How many running nodes are asked for each log.
const ASKED: usize = 2 * COPIES;

type Reports = BTreeMap<NodeId, OwnReport>;
/// Each node that has admitted a lost span, and when the blocks closed that it may lack for that.
type Admitted = [(NodeId, RangeInclusive<Time>)];

impl Asker {
    pub(crate) async fn short_of_copies(
        &self,
        seal: &Certified,
        reports: &Reports,
        admitted: &Admitted,
    ) -> Vec<NodeId> {
        let cluster = self.cluster();
        let owners = cluster.roster().members().map(|(owner, _)| owner);
        let counts: Vec<_> =
            owners.map(|owner| self.if_short(owner, seal, reports, admitted)).collect();
        join_all(counts).await.into_iter().flatten().collect()
    }

    async fn if_short(
        &self,
        owner: NodeId,
        seal: &Certified,
        reports: &Reports,
        admitted: &Admitted,
    ) -> Option<NodeId> {
        let cluster = self.cluster();
        let wanted = cluster.rosters().duties().witness_line(owner).take(COPIES).count();
        if let Some(whole) = reports.get(&owner).and_then(|it| it.whole_copies) {
            return (whole < wanted).then_some(owner);
        }
        let (roster, row) = (cluster.roster(), seal.row(owner)?);
        let age_ms = seal.time().ms_since(row.head.body.closed);
        if !roster.is_active(owner) && age_ms > roster.timing.retention_ms {
            return None;
        }
        let line = cluster.rosters().duties().witness_line(owner);
        let keepers = row.holders.iter().copied().take(COPIES).chain(line).unique();
        let running = keepers.filter(|node| *node != owner && reports.contains_key(node));
        let calls: FuturesUnordered<_> =
            running.take(ASKED).map(|keeper| self.has_whole(keeper, row, admitted)).collect();
        let whole = calls.filter(|&is_whole| std::future::ready(is_whole)).take(wanted).count();
        (whole.await < wanted).then_some(owner)
    }

    async fn has_whole(&self, keeper: NodeId, row: &Row, admitted: &Admitted) -> bool {
        let request = Request::HasWhole { owner: row.head.signer, head: row.head.body };
        match timeout(PATIENCE, self.client().call(keeper, &request)).await {
            Ok(Ok(Response::Done)) => true,
            // The keeper's seal may be older, and has no losses before the third roster format.
            Ok(Ok(Response::HoleUntil(time))) => {
                admitted.iter().any(|(node, lost)| *node == row.head.signer && lost.contains(&time))
            }
            _ => false,
        }
    }
}
