//! Each field of a saved answer, changed or removed or added by an operator who then signs the file again.

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::{Answer, CHECKER, Cluster, Content, check_file, read_unchecked};
use inquest_roster::Rosters;
use itertools::Itertools;
use serde_json::{Value, json};

use super::{Saved, saved_files};
use crate::cores::on_all_cores;
use crate::files::resaved;

/// A field by its name, as `/vertices/*/note`, and its value.
type Field = (String, Value);

/// Whatever a file has in these only says less, or says nothing of the past.
const CAVEATS: [&str; 8] = [
    "/digest",
    "/digested",
    "/stats/bytes",
    "/stats/nodes",
    "/stats/round_trips",
    "/searched_from",
    "/checked_from",
    "/missing/*/under",
];

#[test]
fn no_field_of_a_file_that_passes_shows_what_is_not_so() {
    let files = saved_files(|it| it.file.contains(r#""checker":6"#));
    let answers = files.iter().map(|it| serde_json::to_value(answer_of(it)).unwrap()).collect_vec();
    // The smallest file that has each field, and the value that it has there.
    let mut examples = BTreeMap::new();
    for (at, answer) in answers.iter().enumerate().sorted_by_key(|it| files[it.0].file.len()) {
        for (name, _, value) in places(answer) {
            if !value.is_null() && *value != json!([]) {
                examples.entry(name).or_insert((at, value));
            }
        }
    }
    assert!(examples.len() > 130, "{:?}", examples.keys());
    let grafts = examples.iter().map(|(name, it)| (name.clone(), it.1.clone())).collect_vec();
    let chosen = examples.values().map(|it| it.0).sorted().dedup().collect_vec();
    on_all_cores(&chosen, |&at| {
        let own = examples.iter().filter(|it| it.1.0 == at).map(|it| it.0).collect_vec();
        let mut edits = changed(&answers[at], |name| own.contains(&name));
        edits.extend(grafted(&answers[at], &grafts));
        try_all(&files[at], &answers[at], edits);
    });
}

fn answer_of(saved: &Saved) -> Answer {
    serde_json::from_str(&saved.file).unwrap()
}

fn try_all(saved: &Saved, true_answer: &Value, edits: Vec<Value>) {
    let cluster = Cluster::new(Rosters::from_json(&saved.roster).unwrap()).unwrap();
    let shown = |answer: &Value, checker: u32| {
        let mut answer: Answer = serde_json::from_value(answer.clone()).ok()?;
        answer.digested.take_if(|it| *it > answer.vertices.len());
        answer.digest = answer.digest().to_string();
        let (old, _) = saved.file.split_once(r#","rosters":"#).unwrap();
        let new = serde_json::to_string(&answer).unwrap();
        let new = format!(r#"{},"checker":{checker}"#, &new[..new.len() - 1]);
        let text = resaved(&saved.file, old, &new);
        let checked = check_file(text.as_bytes(), &cluster).ok().filter(|it| it.is_confirmed())?;
        let Content::Answer { answer, .. } = checked.content else { unreachable!() };
        Some(
            [*answer, read_unchecked(text.as_bytes()).unwrap().0]
                .iter()
                .flat_map(said)
                .collect_vec(),
        )
    };
    let mut is_so = BTreeSet::from_iter(said(&answer_of(saved)));
    is_so.extend(shown(true_answer, CHECKER - 1).expect(&saved.name));
    for (edit, checker) in edits.iter().cartesian_product([CHECKER - 1, CHECKER]) {
        let false_ones =
            shown(edit, checker).into_iter().flatten().filter(|it| !is_so.contains(it));
        assert_eq!(false_ones.collect_vec(), [""; 0], "{} as checker {checker}", saved.name);
    }
}

/// Each thing that an answer claims, with the vertex that it is about.
fn said(answer: &Answer) -> Vec<String> {
    let whole = serde_json::to_value(answer).unwrap();
    let claim = |(name, pointer, value): (String, String, &Value)| {
        let is_weak = match (name.rsplit('/').next()?, value) {
            ("status", it) => it == "unverified",
            ("outcome" | "basis", it) => it == "unknown",
            ("tested" | "complete", it) => it == false,
            ("more_waits" | "guessed", it) => it == true,
            (_, Value::String(it)) => it.starts_with("its release "),
            (_, it) => it.is_null() || it.is_array() || it.is_object(),
        };
        let vertex = pointer.strip_prefix("/vertices/").and_then(|it| it.split('/').next());
        let id = vertex.map(|at| &answer.vertices[at.parse::<usize>().unwrap()].id);
        (!is_weak && !CAVEATS.contains(&&*name)).then(|| format!("{name} {id:?} {value}"))
    };
    places(&whole).into_iter().filter_map(claim).collect()
}

/// Each part of a value, with its name and its JSON pointer.
fn places(whole: &Value) -> Vec<(String, String, &Value)> {
    let (mut all, mut at) = (vec![(String::new(), String::new(), whole)], 0);
    while let Some((name, pointer, value)) = all.get(at).cloned() {
        let items = value.as_array().into_iter().flatten().enumerate();
        all.extend(items.map(|(at, it)| (format!("{name}/*"), format!("{pointer}/{at}"), it)));
        let fields = value.as_object().into_iter().flatten();
        all.extend(
            fields.map(|(key, it)| (format!("{name}/{key}"), format!("{pointer}/{key}"), it)),
        );
        at += 1;
    }
    all.split_off(1)
}

/// The answer with other values in the first and the last place of each field that `is_meant`, or without it.
fn changed(answer: &Value, is_meant: impl Fn(&String) -> bool) -> Vec<Value> {
    let (all, mut edits) = (places(answer), Vec::new());
    for alike in all.iter().filter(|it| is_meant(&it.0)).into_group_map_by(|it| &it.0).values() {
        for (_, pointer, value) in [alike[0], alike[alike.len() - 1]].into_iter().dedup() {
            let mut others = vec![Value::Null];
            others.extend(alike.iter().map(|it| it.2.clone()).find(|it| it != *value));
            match value {
                Value::Bool(it) => others.push(json!(!it)),
                Value::Number(it) => others.push(json!(it.as_u64().unwrap() + 1)),
                Value::String(_) => {
                    others.extend([json!("r-1"), json!("1970-01-01T00:00:01.000Z")])
                }
                Value::Array(_) => others.push(json!([])),
                _ => {}
            }
            for other in others {
                edits.push(answer.clone());
                *edits.last_mut().unwrap().pointer_mut(pointer).unwrap() = other;
            }
        }
    }
    edits
}

/// The answer with each field of another, at the top or in its root.
fn grafted(answer: &Value, fields: &[Field]) -> Vec<Value> {
    let graft = |(name, value): &Field| {
        let ((parent, field), mut edit) = (name.rsplit_once('/')?, answer.clone());
        ["", "/vertices/*"].contains(&parent).then_some(())?;
        let mut value = value.clone();
        // A field that names no vertex of the file is too easy to refuse.
        for (name, pointer, _) in places(&value.clone()) {
            if ["/vertex", "/cause", "/under"].iter().any(|it| name.ends_with(it)) {
                *value.pointer_mut(&pointer)? = answer["root"].clone();
            }
        }
        edit.pointer_mut(&parent.replace('*', "0"))?[field] = value;
        (edit != *answer).then_some(edit)
    };
    fields.iter().filter_map(graft).collect()
}
