//! `status` and `faults`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use inquest_check::{FaultKind, save_evidence};
use inquest_net::Dir;
use inquest_query::screen::fault_in_full;
use inquest_query::{Asker, Fleet};
use inquest_roster::Standing;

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
    let current = fleet.faults.iter().zip(&fleet.evidence).map(|proven| (proven, false));
    let former = fleet.former_faults.iter().zip(&fleet.former_evidence).map(|p| (p, true));
    for ((fault, evidence), is_former) in current.chain(former) {
        if !json {
            let note = format!("FORMER  under a key that {} no longer has:\n", fault.node);
            exit::print(&(if is_former { note } else { String::new() } + &fault_in_full(fault)));
        }
        let Some(folder) = &args.save else { continue };
        let kind = if fault.kind == FaultKind::Lied { "lied" } else { "lost_data" };
        let (node, former) = (fault.node.replace('/', "_"), if is_former { ".former" } else { "" });
        let path = folder.join(format!("{node}.{kind}{former}.json"));
        let text = save_evidence(evidence, &asker.cluster())?;
        std::fs::create_dir_all(folder)
            .and_then(|()| std::fs::write(&path, text))
            .with_context(|| format!("cannot write {}", path.display()))?;
        eprintln!("saved {}", path.display());
    }
    if json {
        let report =
            serde_json::json!({ "faults": fleet.faults, "former_faults": fleet.former_faults });
        exit::print_json(&report)?;
    } else if fleet.faults.is_empty() {
        exit::print("no node has a proven fault\n");
    }
    Ok(ExitCode::SUCCESS)
}

fn summary(fleet: &Fleet) -> String {
    let names = |names: &[String]| match names.len() {
        0 => "none".to_owned(),
        1..=LISTED => names.join(", "),
        all => format!("{} and {} more", names[..LISTED].join(", "), all - LISTED),
    };
    let at_fault = |kind| {
        let faults = fleet.faults.iter().filter(|fault| fault.kind == kind);
        names(&faults.map(|fault| fault.node.clone()).collect::<Vec<_>>())
    };
    let Fleet { horizon, seal_height, roster_version, events, .. } = fleet;
    let lag = fleet.horizon_lag_ms as f64 / 1e3;
    let notaries = fleet.nodes.iter().filter(|node| node.notary).count();
    let barred = fleet.nodes.iter().filter(|node| node.standing == Standing::Quarantined);
    let barred: Vec<_> = barred.map(|node| node.name.clone()).collect();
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
        format!("BARRED  {}", names(&barred)),
    ];
    let more = if fleet.faults.is_empty() { "" } else { "`inquest faults` gives the evidence\n" };
    lines.join("\n") + "\n" + more
}
