//! `status` and `faults`.

use std::cmp::Reverse;
use std::path::PathBuf;
use std::process::ExitCode;

use inquest_check::{FaultKind, save_evidence};
use inquest_net::Dir;
use inquest_query::screen::{fault_in_full, printable};
use inquest_query::{ArchiveStatus, Asker, Fleet, HorizonState, date_to_type};
use inquest_roster::{Standing, Time};

use crate::admin::racks;
use crate::exit;
use crate::saving::{Destination, Kind};

/// How many names a line lists.
const LISTED: usize = 12;
const TOO_FEW: &str = "too few notaries replied";

#[derive(clap::Args)]
pub struct Faults {
    /// Write each piece of evidence to FOLDER/NODE.KIND.json, for `check`
    // Lets anyone check the faults offline. Off because it writes files. Turn it on to keep the
    // grounds for a quarantine.
    #[arg(long, value_name = "FOLDER")]
    save: Option<PathBuf>,
}

/// A report on the fleet, not an answer: it exits 0 whatever it lists, unless it is out of date.
pub async fn status(dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    let asker = Asker::open(dir)?;
    let fleet = asker.status().await?;
    if json {
        exit::print_json(&fleet)?;
    } else {
        let racks = racks::warning(asker.cluster().rosters()).map(|it| format!("RACKS   {it}\n"));
        exit::print(&(summary(&fleet) + &racks.unwrap_or_default()));
    }
    let is_stale = fleet.horizon_state == HorizonState::Stale;
    Ok(if is_stale { exit::TOO_NEW.into() } else { ExitCode::SUCCESS })
}

pub async fn faults(args: Faults, dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    let asker = Asker::open(dir)?;
    let fleet = asker.status().await?;
    let suggests_a_time = !json && !fleet.faults.is_empty();
    let has_led = suggests_a_time && asker.leads([Time::now(); 2]).await[0].has_led;
    let current = fleet.faults.iter().zip(&fleet.evidence).map(|proven| (proven, false));
    let former = fleet.former_faults.iter().zip(&fleet.former_evidence).map(|p| (p, true));
    for ((fault, evidence), is_former) in current.chain(former) {
        if !json {
            let note = format!("FORMER  under a key that {} no longer has:\n", fault.node);
            exit::print(&(if is_former { note } else { String::new() } + &fault_in_full(fault)));
            if fault.kind == FaultKind::Lied && !is_former {
                exit::print(&next_steps(&fleet, &fault.node, args.save.is_some(), has_led));
            }
        }
        let Some(folder) = &args.save else { continue };
        let kind = if fault.kind == FaultKind::Lied { "lied" } else { "lost_data" };
        let (node, former) = (fault.node.replace('/', "_"), if is_former { ".former" } else { "" });
        let path = folder.join(format!("{node}.{kind}{former}.json"));
        let text = save_evidence(evidence, &asker.cluster())?;
        Destination::new(&path, Kind::Evidence)?.write(&text)?;
        exit::complain(&format!("saved {}", path.display()));
    }
    if json {
        let report = serde_json::json!({ "faults": fleet.faults, "former_faults": fleet.former_faults, "faults_complete": fleet.faults_complete });
        exit::print_json(&report)?;
    } else if !fleet.faults_complete {
        exit::print(&format!("other faults may be proven: {TOO_FEW}\n"));
    } else if fleet.faults.is_empty() {
        exit::print("no node has a proven fault\n");
    }
    Ok(ExitCode::SUCCESS)
}

/// What is left to do about a proven liar.
fn next_steps(fleet: &Fleet, liar: &str, is_saved: bool, has_led: bool) -> String {
    let status = fleet.nodes.iter().find(|node| node.name == liar);
    let standing = status.map_or(Standing::Active, |node| node.standing);
    let end =
        status.and_then(|node| node.sealed_until.as_ref()).filter(|_| standing != Standing::Active);
    let at = end.map(|end| format!(" --at {}", date_to_type(end, has_led))).unwrap_or_default();
    let steps = [
        (!is_saved, "keep the evidence: inquest faults --save proofs".to_owned()),
        (true, format!("see what rests on its lies: inquest effects {liar}{at}")),
        (standing == Standing::Active, format!("throw it out: inquest roster quarantine {liar}")),
        (
            standing == Standing::Quarantined,
            format!("once its machine is rebuilt: inquest roster readmit {liar}"),
        ),
    ];
    let steps = steps.iter().filter(|(applies, _)| *applies);
    let labels = std::iter::once("NEXT").chain(std::iter::repeat(""));
    labels.zip(steps).map(|(label, (_, step))| format!("{label:<7} {step}\n")).collect()
}

fn summary(fleet: &Fleet) -> String {
    let at_fault = |kind, in_doubt: &[String]| {
        let faults = fleet.faults.iter().filter(|fault| fault.kind == kind);
        let mut nodes: Vec<_> = faults.map(|fault| fault.node.clone()).collect();
        let unproven = in_doubt.iter().filter(|it| !nodes.contains(it));
        nodes.extend(unproven.map(|it| format!("{it} (perhaps)")).collect::<Vec<_>>());
        match (nodes, fleet.faults_complete) {
            (nodes, true) => names(&nodes),
            (nodes, false) if nodes.is_empty() => format!("unknown: {TOO_FEW}"),
            (nodes, false) => format!("{}, and perhaps more: {TOO_FEW}", names(&nodes)),
        }
    };
    let Fleet { roster_version, events, .. } = fleet;
    let skewed = fleet.nodes.iter().filter(|node| fleet.skewed.contains(&node.name));
    let mut skewed: Vec<_> =
        skewed.filter_map(|node| Some((node.clock_skew_ms?, &node.name))).collect();
    skewed.sort_by_key(|(skew_ms, _)| Reverse(skew_ms.unsigned_abs() / 1_000));
    let skewed = skewed.iter().map(|(skew_ms, name)| {
        format!(
            "{name} {} {}",
            span(skew_ms.unsigned_abs()),
            if *skew_ms > 0 { "fast" } else { "slow" }
        )
    });
    let notaries = fleet.nodes.iter().filter(|node| node.notary).count();
    let barred = fleet.nodes.iter().filter(|node| node.standing == Standing::Quarantined);
    let barred: Vec<_> = barred.map(|node| node.name.clone()).collect();
    let older = fleet.table_height.map(|height| match height {
        0 => "\nOLDER   no notary in reach has any seal, so little else is known".to_owned(),
        _ => format!(
            "\nOLDER   no notary in reach has that seal, so the lines below are from seal {height}"
        ),
    });
    let mut lines = vec![
        horizon(fleet) + &older.unwrap_or_default(),
        format!(
            "NODES   {}, of which {notaries} notaries (roster version {roster_version})",
            fleet.nodes.len()
        ),
        format!("EVENTS  {events} sealed"),
        format!("OVERDUE {}", names(&fleet.overdue)),
        format!("LATE    {}", names(&fleet.late)),
        format!("SILENT  {}", names(&fleet.not_serving)),
        format!("SKEWED  {}", names(&skewed.collect::<Vec<_>>())),
        format!("LIARS   {}", at_fault(FaultKind::Lied, &[])),
        format!("LOST    {}", at_fault(FaultKind::LostData, &fleet.cut_short)),
        format!("BARRED  {}", names(&barred)),
    ];
    if fleet.table_height == Some(0) {
        lines.truncate(2);
    }
    let more = if fleet.faults.is_empty() {
        ""
    } else if fleet.faults.iter().any(|fault| fault.kind == FaultKind::Lied) {
        "`inquest faults` says what was false, and what to do\n"
    } else {
        "`inquest faults` says what was lost, and what to do\n"
    };
    let waiting = fleet.waiting.iter().take(LISTED);
    let waiting = waiting.map(|(node, why)| format!("WAITING {node}: {}\n", printable(why)));
    let unlisted = Vec::from_iter(fleet.waiting.keys().skip(LISTED).cloned());
    let waiting = waiting.chain(
        (!unlisted.is_empty())
            .then(|| format!("WAITING {}: `inquest status --json` says why\n", names(&unlisted))),
    );
    let short = match &fleet.short_of_copies[..] {
        [] => String::new(),
        nodes => format!("COPIES  too few whole copies of the logs of {}\n", names(nodes)),
    };
    let lapsed = fleet.lapsed_feeds.iter().map(|it| match &it.until {
        Some(until) => format!("{} at {} since {until}", it.feed, it.node),
        None => format!("{} at {}", it.feed, it.node),
    });
    let feeds = match &lapsed.collect::<Vec<_>>()[..] {
        [] => String::new(),
        lapsed => format!("FEEDS   nothing from {}\n", names(lapsed)),
    };
    let recovery = fleet.needs_recovery.iter().map(|why| format!("RECOVER {}\n", printable(why)));
    let pending = fleet.version_in_force.map(|version| {
        format!(
            "PENDING the lines above are by roster version {roster_version}, but the cluster still goes by \
             version {version}.\n        If that lasts, run `inquest roster push`\n"
        )
    });
    lines.join("\n")
        + "\n"
        + &pending.unwrap_or_default()
        + &recovery.collect::<String>()
        + &conflicts(fleet)
        + &short
        + &feeds
        + &fleet.archive.as_ref().map(archive).unwrap_or_default()
        + &waiting.collect::<String>()
        + more
}

fn names(names: &[String]) -> String {
    match names.len() {
        0 => "none".to_owned(),
        1..=LISTED => names.join(", "),
        all => format!("{} and {} more", names[..LISTED].join(", "), all - LISTED),
    }
}

fn archive(ArchiveStatus { url, failing, damaged_files, waiting_files }: &ArchiveStatus) -> String {
    let listed = |nodes: &mut dyn Iterator<Item = &String>| names(&Vec::from_iter(nodes.cloned()));
    let mut lines = Vec::new();
    if let Some((node, why)) = failing.first_key_value() {
        lines.push(format!("{url} fails for {}", listed(&mut failing.keys())));
        lines.push(format!("{node} says: {}", printable(why)));
    }
    if !damaged_files.is_empty() {
        let nodes = listed(&mut damaged_files.keys());
        lines.push(format!(
            "{url} gives no sound copy of some files to {nodes}; their logs say which"
        ));
    }
    if lines.is_empty() {
        lines.push(format!("{url} works"));
    }
    if !waiting_files.is_empty() {
        lines.push(format!(
            "files are still to go there from {}",
            listed(&mut waiting_files.keys())
        ));
    }
    format!("ARCHIVE {}\n", lines.join("\n        "))
}

fn conflicts(fleet: &Fleet) -> String {
    let all = fleet.conflicts.iter().flat_map(|it| it.keys.iter().map(|key| (&it.node, key)));
    let lines = all.take(LISTED).map(|(node, key)| {
        let (kept, other) = (key.kept.as_deref(), key.other.as_deref());
        let (kept, given) = (kept.unwrap_or("no value"), &key.other_given);
        let other = other.map_or("dropped it".to_owned(), |it| format!("put {it}"));
        let line = format!("CONFLICT {node} has {kept}; another history {other} at {given}");
        format!("{}\n", printable(&line))
    });
    let count = fleet.conflicts.iter().fold(0, |sum, it| it.count.saturating_add(sum));
    let advice = "Either may be the later. Put or drop each key to settle it";
    lines.collect::<String>()
        + &match count.saturating_sub(LISTED as u64) {
            _ if count == 0 => String::new(),
            0 => format!("        {advice}\n"),
            more => format!("        and {more} more: see `inquest status --json`. {advice}\n"),
        }
}

fn horizon(fleet: &Fleet) -> String {
    let Fleet { horizon, seal_height, .. } = fleet;
    let (lag, lead) = (span(fleet.horizon_lag_ms), span(fleet.horizon_lead_ms));
    match fleet.horizon_state {
        HorizonState::Stale if *seal_height == 0 => {
            "HORIZON none: no node in reach has a seal".into()
        }
        HorizonState::Current => {
            format!("HORIZON {horizon}, {lag} behind now (seal {seal_height})")
        }
        HorizonState::Stale => format!(
            "HORIZON {horizon}, {lag} behind now (seal {seal_height})\n\
             STALE   this report is that old, and newer seals may exist. Too few notaries are in reach,\n        \
             or this machine's clock is ahead of the cluster's time"
        ),
        HorizonState::Ahead => format!(
            "HORIZON {horizon}, {lead} ahead of this machine's clock (seal {seal_height})\n\
             AHEAD   this machine's clock is slow, or the cluster was started with clocks that were fast.\n        \
             Events are dated by the cluster's time, and \"now\" in a question means that time"
        ),
    }
}

pub fn span(ms: u64) -> String {
    let units = [("days", 86_400_000), ("h", 3_600_000), ("min", 60_000)];
    let (name, unit_ms) =
        units.into_iter().find(|(_, unit_ms)| ms >= 2 * unit_ms).unwrap_or(("s", 1_000));
    format!("{:.1} {name}", ms as f64 / unit_ms as f64)
}
