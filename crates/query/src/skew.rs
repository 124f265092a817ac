//! How far each machine's clock is from the asker's.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inquest_net::{Request, Response};
use inquest_roster::{NodeId, Time};
use tokio::time::{Instant, timeout_at};

use crate::Asker;

const PATIENCE: Duration = Duration::from_secs(2);
/// How long each further reply is waited for, once most nodes have given one.
const GRACE: Duration = Duration::from_millis(150);

impl Asker {
    /// In milliseconds, for the active nodes that reply. A clock that is ahead is positive.
    pub(crate) async fn clock_skews(&self) -> BTreeMap<NodeId, i64> {
        let cluster = self.cluster();
        let mut calls: FuturesUnordered<_> =
            cluster.roster().active().map(|node| self.clock_skew(node)).collect();
        let (asked, latest) = (calls.len(), Instant::now() + PATIENCE);
        let (mut skews, mut deadline) = (BTreeMap::new(), latest);
        while let Ok(Some(skew)) = timeout_at(deadline, calls.next()).await {
            skews.extend(skew);
            if 2 * calls.len() < asked {
                deadline = latest.min(Instant::now() + GRACE);
            }
        }
        skews
    }

    /// The least skew that explains the reply, so that a slow one does not look like a wrong clock.
    async fn clock_skew(&self, node: NodeId) -> Option<(NodeId, i64)> {
        let asked = Time::now();
        let Ok(Response::Status(status)) = self.client().call(node, &Request::Status).await else {
            return None;
        };
        let nearest = status.clock.max(asked).min(Time::now());
        let skew_ms = i64::try_from(status.clock.0).ok()?.saturating_sub_unsigned(nearest.0);
        Some((node, skew_ms))
    }
}
