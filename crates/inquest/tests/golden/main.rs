//! Files that an earlier version wrote, and that every later one must open.
//!
//! Each folder under `sets/` has one cluster's roster, its nodes' data folders, saved answers and
//! evidence. Never change a set. A new format adds one, as `record.rs` describes.

#[path = "../common/mod.rs"]
mod common;
mod record;
mod skip;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use common::{Cluster, Ran, eventually, inquest};
use inquest_check::Answer;
use inquest_lab::cluster::Blueprint;
use inquest_lab::topology::Topology;
use inquest_net::{Dir, read_rosters, write_key, write_rosters};
use inquest_roster::{Format, Roster, SecretKey};
use serde_json::Value;

const LINKS: &str = "r-0 r-1 1\nr-1 r-2 1\nr-0 r-2 5\n";

/// These keys are public, and protect nothing. A node's seed is its number.
const ROOT_SEED: [u8; 32] = [200; 32];
const OPERATOR_SEED: [u8; 32] = [201; 32];

/// The questions, as `SET/FILE`, whose digest today is not the one that was saved. The changelog
/// says why for each. Their tuples and causes must still be the same.
const OTHER_DIGESTS: &[&str] = &["1/why-not", "2/why-not", "2/why", "3/why"];
/// What they have had since 0.4.0.
const LATER_DIGESTS: [&str; 3] = [
    "2e52181debecec20b94bf4810745d75ea693fb50ba47239dab87d4a84f44d568",
    "41db294d9a27764e40d83e1331edbc75e6f2dbbee3b349f8583bd3286f152cba",
    "5a4ea6f82f1415e934e88b2e93d939cb8339ff040f067ef568f645b3cdbd4ca7",
];

/// The answers whose proofs lack pages that today's walk needs to find every vertex.
const SHORT_PROOFS: &[&str] = &["1/effects", "2/effects"];

/// A cause that a saved answer left out: the origin was withdrawn in the window, behind its filters.
const FURTHER_CAUSE: (&str, &str) = ("why-not.json", "r-0@25");

/// From this checker on, a true answer stays confirmed.
const LASTING: u64 = 4;

/// If this fails, the check of a vertex reads more of an old block than it did.
#[test]
fn a_saved_answer_is_confirmed_or_said_not_to_be() {
    for set in entries(&sets()) {
        for file in entries(&set.join("answers")) {
            let (saved, checked, report) = check(&set, &file);
            assert_eq!(report["valid"], checked.code == 0, "{checked}");
            assert_eq!(report["faults"], saved["faults"], "{}", file.display());
            if checked.code != 0 {
                assert!(
                    checked.code == 3 && saved["checker"].as_u64() < Some(LASTING),
                    "{checked}"
                );
                let told = inquest(&set, &["check", file.to_str().unwrap()]);
                assert!(told.code == 3 && told.stdout.starts_with("REVISED"), "{told}");
            }
            let is_other = is_listed(OTHER_DIGESTS, &file) || is_listed(SHORT_PROOFS, &file);
            assert_eq!(report["digest"] != saved["digest"], is_other, "{}", file.display());
            if is_listed(OTHER_DIGESTS, &file) {
                let is_pinned = LATER_DIGESTS.iter().any(|it| report["digest"] == *it);
                assert!(is_pinned, "{}", file.display());
            }
            // An old proof may lack pages that are read today, and then has gaps.
            if checked.code == 0 {
                assert_eq!(report["complete"], saved["complete"], "{}", file.display());
            }
        }
    }
}

/// Release 0.4.0 saved these on 20 nodes, where `r-2` fell back on a route that was true, or made up by
/// `r-1`. Those in `wrong/` show that route and name nobody.
#[test]
fn an_earlier_answer_stays_confirmed_unless_a_newer_check_finds_it_wrong() {
    for (folder, code) in [("honest/true", 0), ("liar/true", 0), ("liar/wrong", 3)] {
        let folder = sets().with_file_name("fallback").join(folder);
        for file in entries(&folder) {
            let (_, checked, report) = check(folder.parent().unwrap(), &file);
            assert_eq!(checked.code, code, "{checked}");
            let is_at_liar = ["faults", "missing"].iter().any(|it| report[it][0]["node"] == "r-1");
            assert!(code == 0 || is_at_liar, "{checked}");
        }
    }
}

#[test]
fn evidence_still_proves_its_fault() {
    for set in entries(&sets()) {
        for file in entries(&set.join("evidence")) {
            let (saved, checked, report) = check(&set, &file);
            assert_eq!(checked.code, 0, "{checked}");
            for field in ["node", "kind", "offence"] {
                assert_eq!(report["faults"][0][field], saved["fault"][field], "{checked}");
            }
        }
    }
}

#[test]
fn show_does_not_guess_at_a_question_that_it_does_not_know() {
    let (cluster, text) = (Cluster::empty(), fs::read_to_string(sets().join("2/answers/get.json")));
    let file =
        cluster.file("get.json", text.unwrap().replace(r#""verb":"get""#, r#""verb":"GET""#));
    assert!(cluster.run(&["show", &file]).exits(1).stderr.contains("unknown variant `GET`"));
}

#[test]
fn output_that_cannot_be_written_is_an_error() {
    let full = fs::File::create("/dev/full").unwrap();
    let mut show = common::command(&sets().join("2"));
    let show = show.arg("show").arg(sets().join("2/answers/why.json")).stdout(full);
    let ended = show.output().unwrap();
    assert_eq!(ended.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&ended.stderr).contains("cannot write the output"));
}

#[test]
fn nodes_start_on_old_data_folders_and_give_the_same_answers() {
    for set in entries(&sets()) {
        let cluster = restored(&set);
        cluster.run(&["lab", "start", "--all"]).ok();
        assert_eq!(Dir::new(cluster.dir()).rosters().unwrap().format(), Format::LATEST);

        // The old inputs still stand, and the old logs grow.
        cluster.write("drop", "r-2", "link(r-0)");
        cluster.await_tuples("r-2", "link(_)", &["link(r-1, 1)"]);
        cluster.await_tuples("r-1", "route(_)", &["route(10.1.0.0/16, r-0, 1, [r-1, r-0])"]);
        assert_same_answers(&cluster, &set);
    }
}

#[test]
fn nodes_only_answer_under_a_roster_in_the_first_format_and_record_once_it_is_upgraded() {
    let set = sets().join("2");
    let cluster = restored(&set);
    let _nodes = ["r-0", "r-1", "r-2"].map(|name| {
        Process(
            common::command(cluster.dir())
                .args(["node", name])
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        )
    });
    assert_same_answers(&cluster, &set);
    let refusal = cluster.run(&["drop", "r-2", "link(r-0)"]).exits(1);
    assert!(refusal.stderr.contains("`inquest roster upgrade`"), "{refusal}");
    assert_eq!(cluster.ask(&["roster", "upgrade"]).ok().json()["format"], Format::LATEST as u32);
    cluster.write("drop", "r-2", "link(r-0)");
    cluster.await_tuples("r-2", "link(_)", &["link(r-1, 1)"]);
    assert_same_answers(&cluster, &set);
}

/// The replay starts from the last snapshot, so the first false page that it meets has copies, and no record.
#[test]
fn an_audit_names_an_owner_that_serves_a_rewritten_snapshot() {
    let cluster = restored(&sets().join("6"));
    cluster.run(&["lab", "start", "--all"]).ok();
    cluster.run(&["lab", "lie", "r-2", "rewrite-log"]).ok();
    let audit = eventually(|| match cluster.ask(&["audit", "r-2"]) {
        ran if ran.code == 4 => Ok(ran.json()),
        ran => Err(ran.to_string()),
    });
    assert_eq!(audit["faults"][0]["offence"], "false-reply");
}

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A lab folder with the set's data, and its roster in the same format, at addresses that are free.
fn restored(set: &Path) -> Cluster {
    let cluster = Cluster::empty();
    let (here, old) = (furnish(&cluster), read_rosters(&set.join("roster.json")).unwrap());
    let moved = Roster { version: 1, nodes: here.nodes, ..old.latest().clone() };
    let rosters = old.extended_in(old.format(), &SecretKey::from_seed(ROOT_SEED), moved).unwrap();
    write_rosters(&Dir::new(cluster.dir()).roster_path(), &rosters).unwrap();
    copy(&set.join("nodes"), &cluster.dir().join("nodes"));
    cluster
}

fn assert_same_answers(cluster: &Cluster, set: &Path) {
    for file in entries(&set.join("answers")) {
        let mut saved: Answer = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
        saved.root_causes.extend(file.ends_with(FURTHER_CAUSE.0).then(|| FURTHER_CAUSE.1.into()));
        let asked = &saved.question;
        let subject = asked.node.iter().chain(&asked.tuple).map(String::as_str);
        let window = ["--from", &asked.from, "--to", &asked.to];
        let last = (asked.verb == "why" && !asked.burst).then_some("--last");
        let args = [&*asked.verb].into_iter().chain(subject).chain(last).chain(window);
        let args: Vec<_> = args.collect();
        let again = eventually(|| match cluster.ask(&args) {
            ran if ran.code == 0 => Ok(ran.answer()),
            ran => Err(ran.to_string()),
        });
        let name = file.display();
        assert_eq!(findings(&again), findings(&saved), "{name}");
        assert_eq!(again.digest != saved.digest, is_listed(OTHER_DIGESTS, &file), "{name}");
        if check(set, &file).0["checker"].as_u64() >= Some(LASTING) {
            let report = cluster.ask(&["check", file.to_str().unwrap()]).ok().json();
            assert_eq!(report["lacks_newer_checks"], false, "{name}");
        }
    }
}

/// The file, and how `check --json` ended, with its report.
fn check(set: &Path, file: &Path) -> (Value, Ran, Value) {
    let saved = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
    let checked = inquest(set, &["check", file.to_str().unwrap(), "--json"]);
    let report = serde_json::from_str(&checked.stdout).unwrap_or_else(|_| panic!("{checked}"));
    (saved, checked, report)
}

fn is_listed(list: &[&str], file: &Path) -> bool {
    let name = |listed: &str| listed.replace('/', "/answers/") + ".json";
    list.iter().any(|listed| file.ends_with(name(listed)))
}

/// What an answer found, apart from how it is drawn.
fn findings(answer: &Answer) -> impl PartialEq + Debug {
    let causes: BTreeSet<_> = answer.root_causes.iter().collect();
    (&answer.tuples, &answer.nodes, &answer.changes, answer.change_count, &answer.root, causes)
}

fn sets() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/sets")
}

/// Makes a lab folder with the fixed keys. Returns a roster of them, at addresses that are free.
fn furnish(cluster: &Cluster) -> Roster {
    let dir = Dir::new(cluster.dir());
    let topology = Topology::read(cluster.file("links.txt", LINKS).as_ref()).unwrap();
    Blueprint::standard(topology, 1).write(&dir).unwrap();
    let replace = |path: PathBuf, seed| {
        let key = SecretKey::from_seed(seed);
        fs::remove_file(&path).unwrap();
        write_key(&path, &key).unwrap();
        key.public()
    };
    let mut roster = dir.rosters().unwrap().latest().clone();
    replace(dir.root_key_path(), ROOT_SEED);
    roster.operators[0].key = replace(dir.operator_key_path(), OPERATOR_SEED);
    for (number, node) in (0..).zip(roster.nodes.iter_mut()) {
        node.key = replace(dir.key_path(&node.name), [number; 32]);
    }
    roster
}

/// What a folder holds, which must be something.
fn entries(folder: &Path) -> Vec<PathBuf> {
    let paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!paths.is_empty(), "{} is empty", folder.display());
    paths
}

fn copy(from: &Path, to: &Path) {
    if from.is_dir() {
        fs::create_dir_all(to).unwrap();
        for name in fs::read_dir(from).unwrap().map(|entry| entry.unwrap().file_name()) {
            copy(&from.join(&name), &to.join(&name));
        }
    } else {
        fs::copy(from, to).unwrap();
    }
}
