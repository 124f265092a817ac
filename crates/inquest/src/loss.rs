//! `accept-loss`.

use std::process::ExitCode;
use std::time::Duration;

use inquest_check::Cluster;
use inquest_net::{CallError, Dir, Refusal, Request, Response};
use inquest_query::screen::printable;
use inquest_query::{AskError, Asker, resolve_at_node};
use inquest_roster::NodeId;
use inquest_rules::find_node;

use crate::admin::{Kept, Retrieval, accept_for_gone_owner, accept_lost_end, goes_on};
use crate::exit;

/// Longer than a node takes to search for its data, and then to get the loss sealed.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    node: String,
    /// The reason, which is logged with your name
    #[arg(long)]
    why: String,
    /// No thief had the node's former keys: also take the inputs in blocks that only they vouch for
    #[arg(long)]
    trust_former_keys: bool,
    /// Give up all of the past, even if only the end of the log is lost
    #[arg(long)]
    whole_log: bool,
    #[command(flatten)]
    retrieval: Retrieval,
}

pub async fn run(args: Args, dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    let asker = Asker::open(dir)?;
    let read = |cluster: &Cluster| Ok((find_node(cluster.roster(), &args.node)?, ()));
    let (node, ()) = resolve_at_node(&asker, &[&args.node], read).await?;
    let name = asker.cluster().roster().name(node);
    args.retrieval.run(dir, Some(node)).await?;
    let awaited = match asker.cluster().roster().is_active(node) {
        true if args.whole_log => tell_node(&args, &asker, node, &name).await?,
        true => accept_keeping_the_past(&args, dir, &asker, (node, &name)).await?,
        false => {
            let whole = Refusal::Invalid("there is no loss to accept: its log is whole".into());
            let refusal = AskError::Call { node: name.clone(), error: CallError::Refused(whole) };
            let until =
                accept_for_gone_owner(dir, (node, &name), args.whole_log).await?.ok_or(refusal)?;
            format!("blocks of its log up to {until}, which no keeper has")
        }
    };
    if json {
        exit::print_json(&serde_json::json!({ "node": name, "awaited": awaited }))?;
    } else {
        let awaited = printable(&awaited);
        exit::print(&match asker.cluster().roster().is_active(node) {
            true => format!("{name} goes on, and logs a loss. It was waiting for {awaited}\n"),
            false => format!("the seal now says that {name} has lost {awaited}\n"),
        });
    }
    Ok(ExitCode::SUCCESS)
}

async fn accept_keeping_the_past(
    args: &Args,
    dir: &Dir,
    asker: &Asker,
    (node, name): (NodeId, &str),
) -> anyhow::Result<String> {
    let tell = async || tell_node(args, asker, node, name).await;
    let kept = accept_lost_end(dir, asker, (node, name), args.trust_former_keys).await?;
    let time = match kept {
        None => return tell().await,
        Some(Kept::Linked(time)) => tell().await.map(|_| time)?,
        Some(Kept::Sealed(time)) => {
            anyhow::ensure!(
                goes_on(asker.client(), node, async || tell().await.is_ok()).await,
                "the loss is sealed, but {name} does not record yet; `inquest status` shows what it waits for"
            );
            time
        }
    };
    Ok(format!("the end of its log, after {time}"))
}

/// Gives what the node was waiting for.
async fn tell_node(args: &Args, asker: &Asker, node: NodeId, name: &str) -> anyhow::Result<String> {
    // Off by default, since a thief could have made those inputs up: journal/bugs/parts-under-a-replaced-key.md.
    let request = match args.trust_former_keys {
        true => Request::AcceptLossTrusting { why: args.why.clone() },
        false => Request::AcceptLoss { why: args.why.clone() },
    };
    let Ok(reply) = tokio::time::timeout(PATIENCE, asker.client().call(node, &request)).await
    else {
        anyhow::bail!(
            "{name} did not answer in time; `inquest status` shows whether it still waits"
        );
    };
    match reply {
        Ok(Response::LossAccepted { awaited }) => Ok(awaited),
        other => Err(AskError::Call {
            node: name.into(),
            error: other.err().unwrap_or(CallError::Garbled),
        })?,
    }
}
