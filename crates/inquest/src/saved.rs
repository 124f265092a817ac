//! `check` and `show`: saved files, offline.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use inquest_check::{Answer, Checked, Cluster, check_file};
use inquest_lab::read_text;
use inquest_net::{Dir, read_rosters};
use inquest_query::export;
use inquest_query::screen::{Screen, fault_in_full};
use jiff::tz::TimeZone;
use serde_json::json;

use crate::{ask, exit};

#[derive(clap::Args)]
pub struct Check {
    file: PathBuf,
    /// The roster to trust [default: the one in --dir]
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Show {
    file: PathBuf,
    /// Unfold the causes of this vertex, or of `root`
    #[arg(long, value_name = "ID")]
    unfold: Option<String>,
    /// How many levels to unfold
    #[arg(long, default_value_t = 4)]
    depth: usize,
    /// Print the whole graph for another tool
    #[arg(long, conflicts_with = "unfold")]
    format: Option<Format>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// Graphviz
    Dot,
    /// W3C PROV-JSON
    Prov,
}

pub fn check(args: Check, dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    let rosters = read_rosters(&args.roster.unwrap_or_else(|| dir.roster_path()))?;
    let (fingerprint, cluster) = (rosters.fingerprint().to_string(), Cluster::new(rosters)?);
    let checked = check_file(read_text(&args.file)?.as_bytes(), &cluster);
    let checked = checked.with_context(|| format!("{} does not check", args.file.display()))?;
    let faults = match &checked {
        Checked::Answer(answer) => &answer.faults[..],
        Checked::Evidence(fault) => std::slice::from_ref(fault),
    };
    if json {
        let mut report = json!({ "valid": true, "roster": fingerprint, "faults": faults });
        if let Checked::Answer(answer) = &checked {
            report["digest"] = json!(answer.digest);
            report["complete"] = json!(answer.complete);
            report["missing"] = json!(answer.missing);
            report["signed_by"] = json!(answer.signed_by);
        }
        exit::print_json(&report)?;
        return Ok(ExitCode::SUCCESS);
    }
    exit::print(&format!("VALID   against the roster with fingerprint {fingerprint}\n"));
    if let Checked::Answer(answer) = &checked {
        let saver = answer.signed_by.as_deref().unwrap_or_default();
        exit::print(&format!("SAVED   by {saver}; digest {}\n", answer.digest));
        ask::report(answer, false)?;
    }
    faults.iter().for_each(|fault| exit::print(&format!("\n{}", fault_in_full(fault))));
    Ok(ExitCode::SUCCESS)
}

pub fn show(args: Show, json: bool) -> anyhow::Result<ExitCode> {
    let name = args.file.display();
    let mut answer: Answer = serde_json::from_str(&read_text(&args.file)?)
        .with_context(|| format!("{name} is not an answer; `check` reads evidence"))?;
    (answer.proof, answer.signature) = (None, None);
    eprintln!("This is what the file says. `inquest check {name}` checks it.");
    match (args.format, args.unfold.as_deref()) {
        (Some(Format::Dot), _) => exit::print(&export::dot(&answer)),
        (Some(Format::Prov), _) => exit::print_json(&export::prov(&answer))?,
        (None, None) => ask::report(&answer, json)?,
        (None, Some(id)) => {
            let id = answer.root.as_deref().filter(|_| id == "root").unwrap_or(id);
            let screen = Screen::new(&answer, TimeZone::system());
            let unknown = || format!("{name} has no vertex `{id}`; `--unfold root` lists the ids");
            match json {
                true => {
                    let vertices =
                        screen.unfolded_vertices(id, args.depth).with_context(unknown)?;
                    exit::print_json(&json!({ "root": id, "vertices": vertices }))?
                }
                false => exit::print(&screen.unfolded(id, args.depth).with_context(unknown)?),
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
