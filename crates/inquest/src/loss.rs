//! `accept-loss`.

use std::process::ExitCode;
use std::time::Duration;

use inquest_check::Cluster;
use inquest_net::{CallError, Dir, Request, Response};
use inquest_query::screen::printable;
use inquest_query::{AskError, Asker, resolve_at_node};
use inquest_rules::find_node;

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
}

pub async fn run(args: Args, dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    let asker = Asker::open(dir)?;
    let read = |cluster: &Cluster| Ok((find_node(cluster.roster(), &args.node)?, ()));
    let (node, ()) = resolve_at_node(&asker, &[&args.node], read).await?;
    let name = asker.cluster().roster().name(node);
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
    let awaited = match reply {
        Ok(Response::LossAccepted { awaited }) => awaited,
        other => Err(AskError::Call {
            node: name.clone(),
            error: other.err().unwrap_or(CallError::Garbled),
        })?,
    };
    if json {
        exit::print_json(&serde_json::json!({ "node": name, "awaited": awaited }))?;
    } else {
        let awaited = printable(&awaited);
        exit::print(&format!("{name} goes on, and logs a loss. It was waiting for {awaited}\n"));
    }
    Ok(ExitCode::SUCCESS)
}
