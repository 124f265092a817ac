//! A lab cluster, as its operator sees it: making it, starting and stopping it, giving it orders.

mod hosts;
mod launch;
mod plan;
mod process;
mod work;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use futures::{FutureExt, StreamExt, stream};
pub use hosts::{Hosts, listen_address};
use inquest_check::Seal;
use inquest_net::{CallError, Change, Client, Dir, Refusal, Request, Response, Status};
use inquest_roster::{NodeId, Roster, Rosters, Time, decode, encode};
use inquest_rules::Program;
pub use launch::{Interrupted, down, with_scratch};
pub use plan::{Blueprint, Plan, Site};

use crate::orders::{Order, Report};

/// How long a node may take over a call, and a whole cluster over a step such as its first seal.
const CALL_WAIT: Duration = Duration::from_secs(30);
const STEP_WAIT: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(50);
const MAX_CALLS: usize = 256;

/// Cheap to clone.
#[derive(Clone)]
pub struct Lab {
    pub dir: Dir,
    pub plan: Arc<Plan>,
    pub rosters: Rosters,
    pub program: Arc<Program>,
    pub client: Client,
}

impl Lab {
    pub fn open(dir: &Dir) -> Result<Self> {
        let plan = Arc::new(Plan::read(dir)?);
        let rosters = dir.rosters()?;
        let program = Arc::new(Program::parse(&rosters.latest().program)?);
        let client = Client::new(rosters.clone(), dir.operator_key()?);
        Ok(Self { dir: dir.clone(), plan, rosters, program, client })
    }

    pub fn roster(&self) -> &Roster {
        self.rosters.latest()
    }

    pub fn name(&self, node: NodeId) -> String {
        self.roster().name(node)
    }

    /// The nodes that the lab made. A later roster may have more.
    pub fn nodes(&self) -> Vec<NodeId> {
        (0..self.plan.topology.names.len()).map(node_id).collect()
    }

    pub async fn order(&self, node: NodeId, order: &Order) -> Result<Report> {
        match self.call(node, &Request::Custom(encode(order).into())).await? {
            Response::Custom(bytes) => {
                decode::<Result<Report, String>>(&bytes)?.map_err(|reason| anyhow!(reason))
            }
            _ => bail!("{} is not a lab node", self.name(node)),
        }
    }

    pub(crate) async fn status(&self, node: NodeId) -> Result<Status> {
        match self.call(node, &Request::Status).await? {
            Response::Status(status) => Ok(*status),
            _ => bail!("{} gave no status", self.name(node)),
        }
    }

    /// Gives or retracts inputs, and returns once they are saved.
    pub async fn write(&self, node: NodeId, tuples: &[String], present: bool) -> Result<Time> {
        self.apply(node, self.changes(tuples, present)?).await
    }

    pub fn changes(&self, tuples: &[String], present: bool) -> Result<Vec<Change>> {
        let parse = if present { Program::parse_tuple } else { Program::parse_key };
        let change = |text: &String| {
            let tuple = parse(&self.program, text, self.roster());
            Ok(Change { tuple: tuple.with_context(|| format!("cannot give {text}"))?, present })
        };
        tuples.iter().map(change).collect()
    }

    pub(crate) async fn apply(&self, node: NodeId, changes: Vec<Change>) -> Result<Time> {
        let request = Request::Write { changes, why: String::new() };
        let started = Instant::now();
        loop {
            match self.call(node, &request).await {
                Ok(Response::Written(written)) => return Ok(written.time),
                Ok(_) => bail!("{} did not take the write", self.name(node)),
                Err(error) if passes(&error) && started.elapsed() < STEP_WAIT => {}
                Err(error) => return Err(error),
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// Waits until `node` knows of a seal whose horizon covers `time`.
    pub(crate) async fn sealed(&self, node: NodeId, time: Time) -> Result<()> {
        let covers = async || {
            Ok(self.seal(node, None).await?.is_some_and(|seal| seal.header.horizon >= time))
        };
        self.wait_for(node, covers).await
    }

    /// The latest seal that `node` can get, if it is higher than `after`. Unchecked.
    pub(crate) async fn seal(&self, node: NodeId, after: Option<u64>) -> Result<Option<Seal>> {
        match self.call(node, &Request::Seal { after }).await? {
            Response::Seal(seal) => Ok(seal.map(|seal| *seal)),
            _ => bail!("{} gave no seal", self.name(node)),
        }
    }

    /// Runs `task` for many nodes at once, and gives the results in order.
    pub(crate) async fn each<T, F: Future<Output = T>>(
        &self,
        nodes: &[NodeId],
        task: impl FnMut(NodeId) -> F,
    ) -> Vec<T> {
        // Unordered, so that a node that is cut off holds up only its own task.
        let tasks = nodes.iter().copied().map(task).enumerate();
        let tasks: Vec<_> =
            tasks.map(|(index, task)| task.map(move |done| (index, done))).collect();
        let mut results: Vec<_> = stream::iter(tasks).buffer_unordered(MAX_CALLS).collect().await;
        results.sort_unstable_by_key(|&(index, _)| index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    pub(crate) async fn call(&self, node: NodeId, request: &Request) -> Result<Response> {
        let reply = tokio::time::timeout(CALL_WAIT, self.client.call(node, request)).await;
        let name = self.name(node);
        match reply.with_context(|| format!("{name} does not answer"))? {
            Err(CallError::Unreachable(cause)) => {
                bail!(
                    "cannot reach {name} ({cause}); if it was killed, run `inquest lab start {name}`"
                )
            }
            reply => reply.context(name),
        }
    }
}

/// A topology's index as a place in the roster.
pub fn node_id(index: usize) -> NodeId {
    NodeId(u16::try_from(index).expect("a topology has fewer nodes than a roster can"))
}

fn passes(error: &anyhow::Error) -> bool {
    use Refusal::{Busy, Interrupted, NotRecording, Stalled, Unconfirmed};
    matches!(
        error.downcast_ref(),
        Some(CallError::Refused(Busy | NotRecording(_) | Unconfirmed(_) | Stalled | Interrupted))
    )
}
