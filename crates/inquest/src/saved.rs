//! `check` and `show`: saved files.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use inquest_check::answer::Accusation;
use inquest_check::{
    Answer, Checked, Cluster, Content, Match, Rejected, check_file, read_unchecked,
};
use inquest_net::{Dir, read_rosters};
use inquest_query::screen::{Screen, fault_in_full};
use inquest_query::{Asker, Verb, export, in_front, unless_starved};
use jiff::tz::TimeZone;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::{ask, exit};

#[derive(clap::Args)]
pub struct Check {
    file: PathBuf,
    /// Trust this roster, and never ask the cluster [default: the one in --dir]
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Show {
    file: PathBuf,
    /// Check it against this roster [default: the one in --dir, if there is one]
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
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

pub async fn check(args: Check, dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    let may_ask = args.roster.is_none();
    let trusted = Cluster::new(read_rosters(&args.roster.unwrap_or_else(|| dir.roster_path()))?)?;
    let checking = in_front(move || {
        let checked = check_file(read_text(&args.file)?.as_bytes(), &trusted);
        let checked = checked.with_context(|| format!("{} does not check", args.file.display()))?;
        anyhow::Ok((checked, trusted))
    });
    let (mut checked, trusted) = unless_starved(Instant::now(), checking).await??;
    // A folder without an operator's key is a third party's.
    if let Some(file) = checked.unconfirmed.as_ref().filter(|_| may_ask)
        && let Ok(asker) = Asker::open(dir)
    {
        let again = async {
            let new = asker.ask(file.question.clone()).await?.answer;
            let drawn =
                if file.is_older { Some(asker.ask_again(file).await?.answer) } else { None };
            anyhow::Ok((new, drawn))
        };
        match again.await {
            Ok((new, drawn)) => checked.compare_with(new, drawn),
            Err(error) => exit::complain(&format!("The cluster could not be asked again: {error}")),
        }
    }
    if json {
        exit::print_json(&checked_json(&checked, &trusted))?;
    } else {
        exit::print(&checked_text(&checked, &trusted));
    }
    let is_confirmed = checked.is_confirmed();
    // The process is about to end, which frees a large answer much sooner.
    std::mem::forget(checked);
    Ok(if is_confirmed { ExitCode::SUCCESS } else { exit::INCOMPLETE.into() })
}

fn checked_json(checked: &Checked, trusted: &Cluster) -> Value {
    let mut report = json!({
        "valid": checked.is_confirmed(),
        "reworded": checked.matches == Match::Reworded,
        "redrawn": checked.matches == Match::Redrawn,
        "roster": trusted.rosters().fingerprint().to_string(),
        "roster_version": checked.rosters.latest().version,
        "faults": faults(checked),
    });
    if let Content::Answer { answer, saved_by, has_former_notaries } = &checked.content {
        report["digest"] = json!(answer.digest);
        report["complete"] = json!(answer.complete);
        report["missing"] = json!(answer.missing);
        report["signed_by"] = json!(saved_by);
        report["former_key"] = json!(checked.matches == Match::FormerKey);
        report["doubted"] = json!(checked.matches == Match::Doubted);
        report["former_notaries"] = json!(has_former_notaries);
        report["lacks_newer_checks"] = json!(checked.matches == Match::Unsearched);
        report["asked_again"] = json!(was_asked_again(checked));
    }
    if let Content::Evidence { is_under_former_key, .. } = checked.content {
        report["former_key"] = json!(is_under_former_key);
    }
    report
}

fn checked_text(checked: &Checked, trusted: &Cluster) -> String {
    let against =
        format!("against the roster with fingerprint {}", trusted.rosters().fingerprint());
    let mut text = match checked.matches {
        Match::Exact | Match::Redrawn | Match::Unsearched if checked.is_confirmed() => {
            format!("VALID   {against}\n")
        }
        Match::Exact | Match::Redrawn | Match::Unsearched => format!("UNSURE  {against}\n"),
        Match::Repeated => format!(
            "VALID   {against}\nAGAIN   its own proof is no longer enough, but the cluster gives the same answer\n"
        ),
        Match::Refuted => format!(
            "REVISED {against}\nAGAIN   its own proof is not enough, and the cluster gives another answer, which is below\n"
        ),
        Match::Reworded if checked.is_confirmed() => format!(
            "VALID   {against}\nWORDS   the file words some things differently; these are from its proof\n"
        ),
        Match::Reworded => format!(
            "REVISED {against}\nWORDS   its facts are confirmed, but not all of its notes and sentences; these are from its proof\n"
        ),
        Match::Doubted => format!(
            "UNSURE  {against}\nLOST    a recovery has since found that a log in it may lack writes of that time\n        below is what its proof gives with that gap\n"
        ),
        Match::FormerKey => format!(
            "UNSURE  {against}\nKEY     it rests on evidence under a key that has since been replaced, which a thief could have made\n        below is what its proof gives without that\n"
        ),
        Match::Revised(part) => format!(
            "REVISED {against}\n        an older checker saved it, and this one does not confirm its {part}\n        below is what its proof gives today\n"
        ),
    };
    let (held, used) = (trusted.roster().version, checked.rosters.latest().version);
    if used > held {
        text += &format!(
            "ROSTER  that is version {held}; the file adds up to {used}, signed by the same root key\n"
        );
    }
    if let Content::Answer { answer, saved_by, has_former_notaries } = &checked.content {
        text += &format!("SAVED   by {saved_by}; digest {}\n", answer.digest);
        if *has_former_notaries && !was_asked_again(checked) {
            text += &format!(
                "SEAL    by former notaries, so whoever has their old keys could have made all of this; that\n        it is the cluster's past is only {saved_by}'s word. Ask again for a new proof\n"
            );
        }
        if checked.matches == Match::Unsearched {
            text += "CHECKS  an earlier release saved it. Its vertices, links and faults are proven, and its causes were tested again\n        as far as its pages allow. What else it says is shown only where that was confirmed.\n        There may be further causes, or a liar beyond its pages. In reach of the cluster,\n        `check` without --roster searches again\n";
        }
        text += &Screen::new(answer, TimeZone::system()).verdict();
    }
    faults(checked).iter().fold(text, |text, fault| text + "\n" + &fault_in_full(fault))
}

fn was_asked_again(checked: &Checked) -> bool {
    matches!(checked.matches, Match::Repeated | Match::Refuted)
}

fn faults(checked: &Checked) -> &[Accusation] {
    match &checked.content {
        Content::Answer { answer, .. } => &answer.faults,
        Content::Evidence { fault, .. } => std::slice::from_ref(fault),
    }
}

pub fn show(args: Show, dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    let name = args.file.display();
    let rosters = match &args.roster {
        Some(path) => Some(read_rosters(path)?),
        None => dir.rosters().ok(),
    };
    let answer = answer_in(&args.file, rosters.map(Cluster::new).transpose()?)?;
    serde_json::from_value::<Verb>(json!(answer.question.verb))
        .with_context(|| format!("{name} is not about a question that inquest knows"))?;
    match (args.format, args.unfold.as_deref()) {
        (Some(Format::Dot), _) => exit::print(&export::dot(&answer)),
        (Some(Format::Prov), _) => exit::print_json(&export::prov(&answer))?,
        (None, None) => ask::report(&answer, &Default::default(), false, json)?,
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

/// What a file's proof gives. Only without a proof, or its cluster's roster, is that the file's own word.
fn answer_in(path: &Path, trusted: Option<Cluster>) -> anyhow::Result<Answer> {
    let (name, text) = (path.display(), read_text(path)?);
    let not_an_answer = || format!("{name} is not an answer; `check` reads evidence");
    match trusted.map(|it| check_file(text.as_bytes(), &it)) {
        Some(Ok(checked)) => {
            if !checked.is_confirmed() || checked.matches == Match::Unsearched {
                exit::complain(&format!(
                    "This is what the file's proof gives today. `inquest check {name}` says more."
                ));
            }
            match checked.content {
                Content::Answer { answer, .. } => Ok(*answer),
                Content::Evidence { .. } => anyhow::bail!(not_an_answer()),
            }
        }
        None | Some(Err(Rejected::NoProof | Rejected::OtherCluster | Rejected::Newer(..))) => {
            let (answer, is_cut) = read_unchecked(text.as_bytes()).with_context(not_an_answer)?;
            exit::complain(&format!(
                "This is what the file says. `inquest check {name}` checks it."
            ));
            if is_cut {
                exit::complain(
                    "An earlier release saved it, so its outcome, tests, cures and waits are left out. \
                     Give --roster to have them proven.",
                );
            }
            Ok(answer)
        }
        Some(Err(rejected)) => Err(rejected).with_context(|| format!("{name} does not check")),
    }
}

fn read_text(path: &Path) -> anyhow::Result<String> {
    inquest_net::read_text(path).with_context(|| format!("cannot read {}", path.display()))
}
