//! Holds answers to those that were recorded, so that no change to one goes unnoticed.
//!
//! A record has one line for each answer: what it found, and a hash of all of it but `stats`. The answers
//! themselves are kept in the temporary folder, so a run before and a run after a change can be compared in full.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{env, fs};

use inquest_check::Answer;
use inquest_check::answer::Status;
use inquest_roster::Hash;
use itertools::Itertools;

const TO_RECORD: &str = "INQUEST_RECORD=1 cargo nextest run --workspace -E 'test(recorded::)'";

/// `file` is from the crate's folder. Each answer has a name without a tab.
pub fn assert_as_recorded(file: &str, answers: Vec<(String, Answer)>) {
    assert!(!answers.is_empty());
    let text = answers.into_iter().map(|(name, it)| format!("{name}\t{}\n", line(it))).join("");
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(file);
    if env::var_os("INQUEST_RECORD").is_some() {
        return fs::write(path, text).unwrap();
    }
    let recorded = fs::read_to_string(path).unwrap();
    let [old, new] = [&recorded, &text]
        .map(|it| BTreeMap::from_iter(it.lines().filter_map(|it| it.split_once('\t'))));
    let changed = old.keys().merge(new.keys()).dedup().filter(|it| old.get(*it) != new.get(*it));
    let changes = changed.map(|name| {
        let [old, new] = [&old, &new].map(|it| it.get(name).copied().unwrap_or("none"));
        format!("{name}\n  - {old}\n  + {new}\n{}", first_difference(old, new).unwrap_or_default())
    });
    let changes = changes.collect_vec();
    let (count, shown) = (changes.len(), changes.iter().take(20).join(""));
    assert!(
        count == 0,
        "{count} answers differ from {file}:\n{shown}If that is meant, run: {TO_RECORD}"
    );
}

fn line(answer: Answer) -> String {
    let answer = Answer { stats: Default::default(), ..answer };
    let json = serde_json::to_string_pretty(&answer).unwrap();
    let hash = hex_of(&json);
    fs::create_dir_all(kept("").parent().unwrap()).unwrap();
    fs::write(kept(&hash), json).unwrap();

    let count = |status| answer.vertices.iter().filter(|it| it.status == status).count();
    let some = |name: &str, items: Vec<String>| {
        let more = if items.len() > 4 { format!(" +{}", items.len() - 4) } else { String::new() };
        (!items.is_empty()).then(|| format!("{name} {}{more}", items.iter().take(4).join(",")))
    };
    let statuses = [Status::Verified, Status::Unverified, Status::Faulty].map(count);
    let parts = [
        Some(answer.question.verb.clone()),
        answer.outcome.map(|it| format!("{it:?}")),
        Some(format!("vertices {}", statuses.iter().join("/"))),
        some("causes", answer.root_causes.clone()),
        some("gaps", answer.missing.iter().map(|it| it.node.clone()).unique().collect()),
        some("faults", answer.faults.iter().map(|it| it.node.clone()).collect()),
        (!answer.limits.is_empty()).then(|| format!("limits {}", answer.limits.len())),
        Some(hash),
    ];
    parts.into_iter().flatten().join("; ")
}

fn hex_of(json: &str) -> String {
    Hash::of("recorded answer", json.as_bytes()).0[..6]
        .iter()
        .map(|it| format!("{it:02x}"))
        .join("")
}

fn kept(hash: &str) -> PathBuf {
    env::temp_dir().join("inquest-answers").join(format!("{hash}.json"))
}

/// None unless both answers have been seen on this machine.
fn first_difference(old: &str, new: &str) -> Option<String> {
    let [old, new] = [old, new].map(|line| kept(line.rsplit(' ').next().unwrap_or(line)));
    let texts = [fs::read_to_string(&old).ok()?, fs::read_to_string(&new).ok()?];
    let [one, other] =
        texts.each_ref().map(|it| it.lines().filter(|it| !it.contains("\"digest\"")));
    let (was, is) = one.zip(other).find(|(one, other)| one != other)?;
    Some(format!(
        "  first {} -> {}\n  diff {} {}\n",
        was.trim(),
        is.trim(),
        old.display(),
        new.display()
    ))
}
