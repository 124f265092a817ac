//! `accept-loss`.

use std::process::ExitCode;
use std::time::Duration;

use inquest_check::Cluster;
use inquest_net::{CallError, Dir, Request, Response};
use inquest_query::screen::printable;
use inquest_query::{AskError, Asker, resolve_at_node};
use inquest_roster::NodeId;
use inquest_rules::find_node;

use crate::admin::accept_lost_end;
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
}

pub async fn run(args: Args, dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    let asker = Asker::open(dir)?;
    let read = |cluster: &Cluster| Ok((find_node(cluster.roster(), &args.node)?, ()));
    let (node, ()) = resolve_at_node(&asker, &[&args.node], read).await?;
    let name = asker.cluster().roster().name(node);
    let kept_until = match args.whole_log {
        true => None,
        false => {
            accept_lost_end(dir, asker.client(), (node, &name), args.trust_former_keys).await?
        }
    };
    let awaited = match kept_until {
        Some(time) => format!("the end of its log, after {time}"),
        None => tell_node(args, &asker, node, &name).await?,
    };
    if json {
        exit::print_json(&serde_json::json!({ "node": name, "awaited": awaited }))?;
    } else {
        let awaited = printable(&awaited);
        exit::print(&format!("{name} goes on, and logs a loss. It was waiting for {awaited}\n"));
    }
    Ok(ExitCode::SUCCESS)
}

/// Gives what the node was waiting for.
async fn tell_node(args: Args, asker: &Asker, node: NodeId, name: &str) -> anyhow::Result<String> {
    // Off by default, since a thief could have made those inputs up: journal/parts-under-a-replaced-key.md.
    let request = match args.trust_former_keys {
        true => Request::AcceptLossTrusting { why: args.why },
        false => Request::AcceptLoss { why: args.why },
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
