//! Which nodes do not serve their own logs.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inquest_check::{Certified, LogQuery, Row, Task};
use inquest_log::Page;
use inquest_net::{CallError, Refusal, Request, Response};
use inquest_roster::NodeId;
use itertools::Itertools;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::Asker;
use crate::read::bare_request;

const PATIENCE: Duration = Duration::from_secs(3);
/// How long the rest are waited for, once most nodes have replied.
const GRACE: Duration = Duration::from_secs(1);
/// How many nodes a survey probes at a time, how often, and the least time for the whole fleet.
const PROBED_TOGETHER: usize = 32;
const PROBE_EVERY: Duration = Duration::from_millis(100);
const SURVEY_EVERY: Duration = Duration::from_secs(5);

impl Asker {
    /// Keeps a connection open to every node, and learns which are silent and which have lied before a
    /// question needs them. Never returns.
    pub async fn survey(self) {
        let lies = async {
            loop {
                self.walker().known_lies(&self.cluster(), |_| true).await;
                sleep(SURVEY_EVERY).await;
            }
        };
        tokio::join!(lies, self.probe_in_turn());
    }

    async fn probe_in_turn(&self) {
        loop {
            let next = Instant::now() + SURVEY_EVERY;
            let nodes: Vec<_> = self.cluster().roster().active().collect();
            nodes.iter().for_each(|&node| self.client().warm(node));
            let head = self.seal().await.ok().and_then(|it| Some(it.rows().next()?.head.clone()));
            let groups = nodes.len().div_ceil(PROBED_TOGETHER);
            for (head, group) in head.iter().cartesian_product(0..groups) {
                // Neighbours in the roster fail together, so a group is spread over it.
                let group = nodes.iter().copied().skip(group).step_by(groups);
                self.sources().probe(group.collect(), head);
                sleep(PROBE_EVERY).await;
            }
            sleep_until(next).await;
        }
    }

    /// The active nodes that do not give the top page of their sealed log when they are asked to.
    pub(crate) async fn unserved(&self, seal: &Certified) -> BTreeSet<NodeId> {
        let cluster = self.cluster();
        let rows = || seal.rows().filter(|row| cluster.roster().is_active(row.head.signer));
        let mut unserved: BTreeSet<_> = rows().map(|row| row.head.signer).collect();
        let mut calls: FuturesUnordered<_> = rows().map(|row| self.serves(row)).collect();
        let (asked, mut deadline) = (calls.len(), Instant::now() + PATIENCE);
        while let Ok(Some(served)) = timeout_at(deadline, calls.next()).await {
            served.inspect(|node| _ = unserved.remove(node));
            if 2 * calls.len() < asked {
                deadline = deadline.min(Instant::now() + GRACE);
            }
        }
        unserved
    }

    async fn serves(&self, Row { head, .. }: &Row) -> Option<NodeId> {
        let last = head.body.end.saturating_sub(1);
        let top = Task::Query(LogQuery::Dated { position: last, kept_from: head.body.closed });
        let request = Request::Read(Box::new(bare_request(head, vec![top])));
        let reply = match self.client().call(head.signer, &request).await {
            Ok(Response::Read(reply)) => reply,
            // A node of another release is up, and serves whole blocks.
            Err(CallError::Refused(why)) if why == Refusal::unreadable() => {
                return Some(head.signer);
            }
            _ => return None,
        };
        let mut pages = reply.pages.iter().filter_map(|packed| Page::unpack(packed).ok());
        pages.any(|page| page.hash() == head.body.root).then_some(head.signer)
    }
}
