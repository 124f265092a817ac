//! Which logs have too few whole copies, or all in one rack. A recording owner says so itself. For one
//! that is out, down or waiting, the keepers are asked.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use inquest_check::{Certified, Row};
use inquest_net::{Request, Response};
use inquest_roster::{COPIES, HEIRS, NodeId, Time};
use itertools::Itertools;
use tokio::time::timeout;

use crate::Asker;
use crate::own_reports::OwnReport;

const PATIENCE: Duration = Duration::from_secs(2);
/// How many running nodes are asked for each log at first. The log passes those that have no room.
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
        let duties = cluster.rosters().duties();
        if let Some(whole) = reports.get(&owner).and_then(|it| it.whole_copies.as_ref()) {
            return (duties.missing_copies(owner, whole) > 0).then_some(owner);
        }
        let (roster, row) = (cluster.roster(), seal.row(owner)?);
        let age_ms = seal.time().ms_since(row.head.body.closed);
        if !roster.is_active(owner) && age_ms > roster.timing.retention_ms {
            return None;
        }
        let running = || {
            let line = duties.witness_line(owner);
            let keepers = row.holders.iter().copied().take(COPIES).chain(line).unique();
            keepers.filter(|node| *node != owner && reports.contains_key(node))
        };
        let (mut further, mut running) = (Vec::from_iter(running().take(HEIRS)), running());
        let mut asked: Vec<_> = running.by_ref().take(ASKED).collect();
        if let Some(&first) = asked.first() {
            let is_apart = |node: &NodeId| !duties.fail_together(first, *node);
            let more = COPIES.saturating_sub(asked.iter().copied().filter(is_apart).count());
            asked.extend(running.filter(is_apart).take(more));
        }
        let ask = async |keeper| self.has_whole(keeper, row, admitted).await.then_some(keeper);
        further.retain(|node| !asked.contains(node));
        let mut whole = Vec::new();
        for wave in [asked, further] {
            let mut calls = FuturesUnordered::from_iter(wave.into_iter().map(&ask));
            while let Some(keeper) = calls.next().await {
                whole.extend(keeper);
                if duties.missing_copies(owner, &whole) == 0 {
                    return None;
                }
            }
        }
        Some(owner)
    }

    async fn has_whole(&self, keeper: NodeId, row: &Row, admitted: &Admitted) -> bool {
        let request = Request::HasWhole { owner: row.head.signer, head: row.head.body };
        match timeout(PATIENCE, self.client().call(keeper, &request)).await {
            Ok(Ok(Response::Done)) => true,
            // The keeper's seal may be older, and has no losses before the third roster format.
            Ok(Ok(Response::HoleUntil(time))) => is_admitted(admitted, row.head.signer, time),
            _ => false,
        }
    }
}

fn is_admitted(admitted: &Admitted, owner: NodeId, closed: Time) -> bool {
    admitted.iter().any(|(node, lost)| *node == owner && lost.contains(&closed))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_admitted_loss_excuses_only_a_hole_of_its_node_and_time() {
        let admitted = [(NodeId(1), Time(30)..=Time(40)), (NodeId(2), Time(50)..=Time(50))];
        let holes = [(0, 30), (1, 29), (1, 30), (1, 40), (1, 41), (1, 50), (2, 30), (2, 50)];
        let is_excused = |&(owner, closed): &_| is_admitted(&admitted, NodeId(owner), Time(closed));
        assert_eq!(holes.into_iter().filter(is_excused).collect_vec(), [(1, 30), (1, 40), (2, 50)]);
    }
}
