//! The latest seal that a node has seen, which notaries on old disks may lack.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inquest_check::Certified;
use inquest_check::seal::Header;
use inquest_net::{Request, Response};
use inquest_roster::{NodeId, Time};
use tokio::time::{Instant, timeout_at};

use crate::Asker;
use crate::liveness::draw;

const ASKED: usize = 64;
const PATIENCE: Duration = Duration::from_secs(1);

impl Asker {
    /// The header of the latest seal after `known` that a node can prove.
    pub(crate) async fn seen_after(&self, known: Option<&Certified>) -> Option<Header> {
        if self.has_fresh_seal() {
            return None;
        }
        let nodes = draw(self.client(), self.cluster().roster().active().collect(), ASKED);
        self.seen_by(nodes, known).await
    }

    /// The same of just these nodes.
    pub(crate) async fn seen_by(
        &self,
        nodes: Vec<NodeId>,
        known: Option<&Certified>,
    ) -> Option<Header> {
        let (cluster, known) = (self.cluster(), known.map(|it| &it.seal().header));
        let request = Request::Seen { after: known.map_or(Time(0), |it| it.time) };
        let mut calls: FuturesUnordered<_> =
            nodes.into_iter().map(|node| self.client().call(node, &request)).collect();
        let (mut latest, deadline) = (None::<Header>, Instant::now() + PATIENCE);
        let rank = |header: &Header| header.rank(cluster.rosters());
        while let Ok(Some(reply)) = timeout_at(deadline, calls.next()).await {
            if let Ok(Response::Seen(Some(seen))) = reply
                && Some(rank(&seen.header)) > latest.as_ref().or(known).map(rank)
                && seen.certificate.has_correct_signer(&seen.header, cluster.rosters())
                && seen.verify(cluster.rosters()).is_ok()
            {
                latest = Some(seen.header);
            }
        }
        latest
    }
}
