//! `status` and `faults`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use inquest_check::{FaultKind, save_evidence};
use inquest_net::Dir;
use inquest_query::screen::fault_in_full;
use inquest_query::{Asker, Fleet};

use crate::exit;

/// How many names a line lists.
const LISTED: usize = 12;

#[derive(clap::Args)]
pub struct Faults {
    /// Write each piece of evidence to FOLDER/NODE.KIND.json, for `check`
    #[arg(long, value_name = "FOLDER")]
    save: Option<PathBuf>,
}

/// A report on the fleet, not an answer: it exits 0 whatever it lists.
pub async fn status(dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    let fleet = Asker::open(dir)?.status().await?;
    if json {
        exit::print_json(&fleet)?;
    } else {
        exit::print(&summary(&fleet));
    }
    Ok(ExitCode::SUCCESS)
}

pub async fn faults(args: Faults, dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    let asker = Asker::open(dir)?;
    let fleet = asker.status().await?;
    for (fault, evidence) in fleet.faults.iter().zip(&fleet.evidence) {
        if !json {
            exit::print(&fault_in_full(fault));
        }
        let Some(folder) = &args.save else { continue };
        let kind = if fault.kind == FaultKind::Lied { "lied" } else { "lost_data" };
        let path = folder.join(format!("{}.{kind}.json", fault.node.replace('/', "_")));
        let text = save_evidence(evidence, &asker.cluster())?;
        std::fs::create_dir_all(folder)
            .and_then(|()| std::fs::write(&path, text))
            .with_context(|| format!("cannot write {}", path.display()))?;
        eprintln!("saved {}", path.display());
    }
    if json {
        exit::print_json(&serde_json::json!({ "faults": fleet.faults }))?;
    } else if fleet.faults.is_empty() {
        exit::print("no proven faults\n");
    }
    Ok(ExitCode::SUCCESS)
}

fn summary(fleet: &Fleet) -> String {
    let names = |names: &[String]| match names.len() {
        0 => "none".to_owned(),
        ..=LISTED => names.join(", "),
        all => format!("{} and {} more", names[..LISTED].join(", "), all - LISTED),
    };
    let at_fault = |kind| {
        let faults = fleet.faults.iter().filter(|fault| fault.kind == kind);
        names(&faults.map(|fault| fault.node.clone()).collect::<Vec<_>>())
    };
    let Fleet { horizon, seal_height, roster_version, events, .. } = fleet;
    let lag = fleet.horizon_lag_ms as f64 / 1e3;
    let notaries = fleet.nodes.iter().filter(|node| node.notary).count();
    let lines = [
        format!("HORIZON {horizon}, {lag:.1} s behind now (seal {seal_height})"),
        format!(
            "NODES   {}, of which {notaries} notaries (roster version {roster_version})",
            fleet.nodes.len()
        ),
        format!("EVENTS  {events} sealed"),
        format!("OVERDUE {}", names(&fleet.overdue)),
        format!("LATE    {}", names(&fleet.late)),
        format!("LIARS   {}", at_fault(FaultKind::Lied)),
        format!("LOST    {}", at_fault(FaultKind::LostData)),
    ];
    let more = if fleet.faults.is_empty() { "" } else { "`inquest faults` gives the evidence\n" };
    lines.join("\n") + "\n" + more
}
