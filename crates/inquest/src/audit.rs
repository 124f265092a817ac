//! `audit`.

use std::path::PathBuf;
use std::process::ExitCode;

use inquest_check::answer::Accusation;
use inquest_check::{FaultKind, save_evidence};
use inquest_net::Dir;
use inquest_query::screen::fault_in_full;
use inquest_query::{
    Asker, Audit, Query, default_start, read_in_cluster_time, resolve, unless_starved,
};
use inquest_rules::find_node;
use serde_json::json;
use tokio::time::Instant;

use crate::ask::Window;
use crate::exit;
use crate::saving::{Destination, Kind};

/// How long the window is when its start is not given.
const DEFAULT_SPAN_MS: u64 = 15 * 60_000;

#[derive(clap::Args)]
pub struct Args {
    node: String,
    #[command(flatten)]
    window: Window,
    /// Write the evidence of the first fault, for `check`
    // Lets anyone check the fault offline. Off because it writes a file. Turn it on to show a lie
    // to someone who cannot reach the fleet.
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
}

pub async fn run(args: Args, dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    let (began, asker) = (Instant::now(), Asker::open(dir)?);
    let save = args.save.map(|path| Destination::new(&path, Kind::Evidence)).transpose()?;
    let mut query = Query::from(args.window);
    let node =
        resolve(&asker, &[&args.node], |cluster| Ok(find_node(cluster.roster(), &args.node)?))
            .await?;
    let (now, about) = (crate::ask::local_now(), |&scope: &_| Some((Some(node), scope)));
    let dated = read_in_cluster_time(&asker, &mut query, &now, Query::scope, about).await??;
    let (mut scope, notes) = dated.covering_both(|scope| scope);
    notes.iter().for_each(|note| exit::complain(&format!("note: {note}")));
    if [&query.at, &query.around, &query.from].iter().all(|time| time.is_none()) {
        scope.from =
            default_start(scope.to, DEFAULT_SPAN_MS, &asker.cluster(), now.timestamp().into());
    }
    let Audit { from, to, blocks, records, faults, missing } =
        unless_starved(began, asker.audit(node, scope)).await??;

    let cluster = asker.cluster();
    let name = &cluster.roster().name(node);
    let (faults, evidence): (Vec<_>, Vec<_>) = faults.into_iter().unzip();
    let faults: Vec<_> = faults.iter().map(|f| Accusation::of(f, cluster.roster())).collect();
    if json {
        let gaps: Vec<_> = missing.iter().map(|why| json!({"node": name, "reason": why})).collect();
        exit::print_json(&json!({
            "node": name, "from": from.to_string(), "to": to.to_string(), "blocks": blocks,
            "records": records, "complete": missing.is_empty(), "missing": gaps, "faults": faults,
        }))?;
    } else {
        let verdict = match (faults.is_empty(), missing.is_empty()) {
            (false, _) => "FAULTY ",
            (true, false) => "PARTIAL",
            (true, true) => "CLEAN  ",
        };
        exit::print(&format!("{verdict} {name}: replayed {records} records in {blocks} blocks\n"));
        exit::print(&format!("WINDOW  {from} to {to}\n"));
        missing.iter().for_each(|why| exit::print(&format!("MISSING {why}\n")));
        faults.iter().for_each(|fault| exit::print(&fault_in_full(fault)));
    }
    match (save, evidence.first()) {
        (Some(file), Some(first)) => file.write(&save_evidence(first, &cluster)?)?,
        (Some(file), None) => exit::complain(&format!(
            "no fault, so nothing was written to {}",
            file.path().display()
        )),
        (None, _) => {}
    }
    asker.publish(&evidence).await;
    Ok(if faults.iter().any(|fault| fault.kind == FaultKind::Lied) {
        exit::LIAR.into()
    } else if faults.is_empty() && missing.is_empty() {
        ExitCode::SUCCESS
    } else {
        exit::INCOMPLETE.into()
    })
}
