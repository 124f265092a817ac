//! The manual says what the product does: its commands run, and its links lead somewhere.

mod common;

use std::path::{Path, PathBuf};
use std::process::Command;

use common::{Cluster, eventually};

/// They change nothing, so they are given again until the cluster has got that far.
const QUESTIONS: [&str; 9] =
    ["why", "why-not", "why-late", "effects", "get", "find", "history", "changes", "faults"];

macro_rules! pages {
    ($($test:ident: $page:literal),*) => {
        const PAGES: &[&str] = &[$($page),*];
        $(#[test] fn $test() { run($page) })*
    };
}

pages! {
    the_tutorial_works_as_typed: "incident.md",
    why_works_as_typed: "why.md",
    why_not_works_as_typed: "why-not.md",
    why_late_works_as_typed: "why-late.md",
    effects_works_as_typed: "effects.md",
    lookups_work_as_typed: "lookups.md",
    the_election_works_as_typed: "rules.md"
}

#[test]
fn every_page_with_commands_is_run() {
    for path in markdown_in("docs") {
        let is_run = PAGES.iter().any(|page| path.ends_with(page));
        assert_eq!(is_run, !commands(&read(&path)).is_empty(), "{}", path.display());
    }
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let mut broken = Vec::new();
    let crates = std::fs::read_dir(root().join("crates")).unwrap();
    let crates = crates.map(|entry| entry.unwrap().path()).filter(|path| path.is_dir());
    let folders = [".", "docs", "crates", "journal", "tools/history"].map(PathBuf::from);
    for path in folders.into_iter().chain(crates).flat_map(markdown_in) {
        let text = read(&path);
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { path.clone() } else { path.with_file_name(file) };
            let has_anchor = || read(&target).lines().any(|line| anchor_of(line) == anchor);
            if !(target.exists() && (anchor.is_empty() || has_anchor())) {
                broken.push(format!("{}: {link}", path.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

/// Runs a page's commands in order, in a folder that has only the example rules.
fn run(page: &str) {
    let cluster = Cluster::empty();
    cluster.file("election.rules", read(&root().join("programs/election.rules")));
    let programs = Path::new(env!("CARGO_BIN_EXE_inquest")).parent().unwrap();
    let path = format!("{}:{}", programs.display(), std::env::var("PATH").unwrap());
    for (command, shown) in commands(&read(&root().join("docs").join(page))) {
        let attempt = || {
            let mut shell = Command::new("bash");
            shell.args(["-ec", command]).current_dir(cluster.dir()).env_remove("INQUEST_DIR");
            let ran = shell.env("PATH", &path).env("TZ", "UTC").output().unwrap();
            let printed = String::from_utf8_lossy(&[ran.stdout, ran.stderr].concat()).into_owned();
            let mut lines = printed.lines();
            let lacked = shown.iter().find(|shown| !lines.any(|line| is_shown_as(line, shown)));
            match (ran.status.code(), lacked) {
                (Some(0), None) => Ok(()),
                (Some(4), None) if printed.contains("\nLIAR ") => Ok(()),
                (code, _) => Err(format!("{command}\nexit {code:?}, lacks {lacked:?}\n{printed}")),
            }
        };
        match command.split(' ').nth(1).is_some_and(|verb| QUESTIONS.contains(&verb)) {
            true => eventually(attempt),
            false => attempt().unwrap_or_else(|failure| panic!("{failure}")),
        }
    }
}

/// The commands of the `console` blocks, each with the lines that are shown after it.
fn commands(page: &str) -> Vec<(&str, Vec<&str>)> {
    let blocks = page.split("```console\n").skip(1).filter_map(|rest| rest.split("```").next());
    let mut commands: Vec<(_, Vec<_>)> = Vec::new();
    for line in blocks.flat_map(str::lines).filter(|&line| line != "...") {
        match line.strip_prefix("$ ") {
            Some(command) => commands.push((command, Vec::new())),
            None => commands.last_mut().expect("a block begins with a command").1.push(line),
        }
    }
    commands
}

/// Times, ids and plain numbers differ from run to run. A shown line may end early, with `...`.
fn is_shown_as(line: &str, shown: &str) -> bool {
    fn words(line: &str) -> Vec<&str> {
        let varies = |word: &str| {
            word.starts_with(|it: char| it.is_ascii_digit()) && !word.contains('/')
                || word.contains('@')
        };
        line.split_whitespace().map(|word| if varies(word) { "#" } else { word }).collect()
    }
    match shown.strip_suffix(" ...") {
        Some(start) => words(line).starts_with(&words(start)),
        None => words(line) == words(shown),
    }
}

/// Empty unless the line is a heading.
fn anchor_of(line: &str) -> String {
    let title = line.strip_prefix('#').unwrap_or_default().trim_start_matches('#').trim();
    let kept = title.chars().filter(|it| it.is_alphanumeric() || "-_ ".contains(*it));
    kept.collect::<String>().to_lowercase().replace(' ', "-")
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn markdown_in(folder: impl AsRef<Path>) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(root().join(folder)).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "md")).collect()
}

fn read(path: &Path) -> String {
    std::fs::read_to_string(path).unwrap()
}
