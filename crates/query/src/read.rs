//! One request for pages, and its reply.

use std::time::Duration;

use futures_util::future::try_join_all;
use inquest_check::{Follow, Frame, Scope, Task};
use inquest_find::{Job, Progress};
use inquest_log::Head;
use inquest_net::{CallError, Client, Exchange, Refusal, Request, Response};
use inquest_roster::{NodeId, Signed};

const BUSY_PAUSE: Duration = Duration::from_millis(20);

/// Not yet decoded, since only the caller knows where a long reply should be.
pub(crate) enum Served {
    Pages(Exchange),
    Blocks(Vec<Exchange>),
}

/// A node of another release may not understand the request. It is asked for `blocks`,
/// whole, which is slow but lets a fleet be questioned while it is being upgraded.
pub(crate) async fn read(
    client: Client,
    source: NodeId,
    request: inquest_find::Request,
    blocks: Vec<u64>,
) -> (NodeId, Result<Served, CallError>) {
    let owner = request.head.signer;
    match exchange(&client, source, Request::Read(Box::new(request))).await {
        Ok(reply) if reply.is(Refusal::unreadable()) => {
            read_blocks(client, source, owner, blocks).await
        }
        reply => (source, reply.map(Served::Pages)),
    }
}

pub(crate) async fn read_blocks(
    client: Client,
    source: NodeId,
    owner: NodeId,
    blocks: Vec<u64>,
) -> (NodeId, Result<Served, CallError>) {
    let block = |from: u64| Request::Blocks { owner, from, until: from.saturating_add(1) };
    let calls = blocks.into_iter().map(|number| exchange(&client, source, block(number)));
    (source, try_join_all(calls).await.map(Served::Blocks))
}

/// A request that is no part of a question.
pub(crate) fn bare_request(head: &Signed<Head>, tasks: Vec<Task>) -> inquest_find::Request {
    let scope = Scope { from: head.body.closed, to: head.body.closed, lookback_ms: 0 };
    inquest_find::Request {
        head: head.clone(),
        frame: Frame { scope, follow: Follow::Causes },
        tasks,
        families: Vec::new(),
        hops: Vec::new(),
        have: Vec::new(),
        queries: 0,
        can_wait: false,
    }
}

async fn exchange(client: &Client, node: NodeId, request: Request) -> Result<Exchange, CallError> {
    loop {
        match client.exchange(node, &request).await {
            Ok(exchange) if exchange.is(Refusal::Busy) => tokio::time::sleep(BUSY_PAUSE).await,
            Err(CallError::Refused(Refusal::Busy)) => tokio::time::sleep(BUSY_PAUSE).await,
            outcome => return outcome,
        }
    }
}

impl Served {
    pub fn bytes(&self) -> usize {
        match self {
            Self::Pages(exchange) => exchange.bytes,
            Self::Blocks(exchanges) => exchanges.iter().map(|exchange| exchange.bytes).sum(),
        }
    }

    /// How long ago it came.
    pub fn age(&self) -> Duration {
        let arrived = match self {
            Self::Pages(exchange) => Some(exchange.arrived),
            Self::Blocks(exchanges) => exchanges.iter().map(|exchange| exchange.arrived).max(),
        };
        arrived.map(|at| at.elapsed()).unwrap_or_default()
    }

    /// None for a refusal, which is no reason to ask that node last.
    pub fn give_to(&self, job: &mut Job, source: NodeId) -> Option<Progress> {
        match self {
            Self::Pages(exchange) => match exchange.open() {
                Ok(Response::Read(reply)) => Some(job.accept(source, &reply, exchange.bytes)),
                Err(CallError::Refused(_)) => None,
                _ => Some(Progress::None),
            },
            Self::Blocks(exchanges) => {
                let blocks = exchanges.iter().flat_map(|exchange| match exchange.open() {
                    Ok(Response::Blocks(blocks)) => blocks,
                    _ => Vec::new(),
                });
                Some(job.accept_blocks(blocks.flatten().collect(), self.bytes()))
            }
        }
    }
}
