//! `changes`.

use std::process::ExitCode;

use inquest_net::Dir;
use inquest_query::{Asker, Query, ask_changes, unless_starved};
use jiff::tz::TimeZone;
use tokio::time::Instant;

use crate::ask::{Via, Window};
use crate::exit;

#[derive(clap::Args)]
pub struct Args {
    /// Such as `route` or 10.4.0.0/16; `reset` means links that were reset, and `_` adds every input
    #[arg(default_value = "_")]
    tuple: String,
    /// Only at this node
    #[arg(long)]
    node: Option<String>,
    #[command(flatten)]
    window: Window,
    #[command(flatten)]
    via: Via,
}

pub async fn run(args: Args, dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    let query = Query { node: args.node, tuple: Some(args.tuple), ..args.window.into() };
    let (began, now) = (Instant::now(), crate::ask::local_now());
    let changes = match args.via.gateway(dir)? {
        None => unless_starved(began, ask_changes(&Asker::open(dir)?, query, &now)).await???,
        Some(remote) => {
            remote.prepare();
            let changes = unless_starved(began, ask_changes(&remote, query, &now)).await;
            remote.flush().await;
            changes???
        }
    };
    if json {
        exit::print_json(&changes)?;
    } else {
        exit::print(&changes.text(&TimeZone::system()));
    }
    Ok(if changes.complete { ExitCode::SUCCESS } else { exit::INCOMPLETE.into() })
}
