//! Which nodes do not serve their own logs.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inquest_check::{Certified, Follow, Frame, LogQuery, Row, Scope, Task};
use inquest_log::Page;
use inquest_net::{CallError, Refusal, Request, Response};
use inquest_roster::NodeId;
use tokio::time::{Instant, timeout_at};

use crate::Asker;

const PATIENCE: Duration = Duration::from_secs(3);
/// How long the rest are waited for, once most nodes have replied.
const GRACE: Duration = Duration::from_secs(1);

impl Asker {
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
        let closed = head.body.closed;
        let scope = Scope { from: closed, to: closed, lookback_ms: 0 };
        let request = Request::Read(Box::new(inquest_find::Request {
            head: head.clone(),
            frame: Frame { scope, follow: Follow::Causes },
            tasks: vec![Task::Query(LogQuery::Version(closed))],
            families: Vec::new(),
            hops: Vec::new(),
            have: Vec::new(),
            takes_attestations: false,
            can_wait: false,
        }));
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
