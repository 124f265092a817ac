//! Exports, read back by the tools that they are for.

use std::collections::BTreeSet;
use std::process::Command;

use inquest_check::Answer;
use inquest_check::answer::Gap;
use serde_json::Value;

use crate::http::Gateway;
use crate::{ROUTE, routed};

/// Would end a label, start an edge, or be read as an escape or an entity.
const AWKWARD: &str = r#"a"]; "x" -> "y" [label="\N &lt; <b> é \"#;

/// Prints what `prov` read, after a trip through its own serializers.
const READ_PROV: &str = "
import json, sys, urllib.parse
from prov.model import ProvDocument, ProvDerivation, ProvEntity
read = ProvDocument.deserialize(sys.argv[1])
assert ProvDocument.deserialize(content=read.serialize()) == read and read.get_provn()
name = lambda id: urllib.parse.unquote(id.localpart)
print(json.dumps({
    'edges': [[name(d.args[1]), name(d.args[0])] for d in read.get_records(ProvDerivation)],
    'labels': [str(e.label) for e in read.get_records(ProvEntity)],
}))";

#[test]
#[ignore = "needs Graphviz and Python's prov package, which .ci/run installs"]
fn graphviz_and_prov_read_back_every_edge_and_awkward_text() {
    let (cluster, at) = routed();
    cluster.run(&["put", "r-1", "deny(r-2, 10.1.0.0/16)", "--why", AWKWARD]).ok();
    cluster.await_tuples("r-3", ROUTE, &[]);
    let mut answer = cluster.ask(&["why-not", "r-3", ROUTE]).ok().answer();
    let (node, under, reason) = ("r-4".into(), answer.root.clone(), "x".repeat(20_000));
    answer.missing.push(Gap { node, under, reason, on_trigger_path: true, retry: true });
    let file = cluster.file("answer.json", serde_json::to_string(&answer).unwrap());
    let show = |file, format| cluster.run(&["show", file, "--format", format]).ok().stdout;

    let drawn = read("dot", &["-Tjson", &cluster.file("answer.dot", show(&file, "dot"))]);
    let name = |end: &Value| drawn["objects"][end.as_u64().unwrap() as usize]["name"].clone();
    let edges = list(&drawn["edges"]).map(|edge| pair(&name(&edge["tail"]), &name(&edge["head"])));
    assert_eq!(edges.collect::<BTreeSet<_>>(), expected_edges(&answer));
    assert_eq!(list(&drawn["objects"]).count(), answer.vertices.len() + 1);
    let mut lines = list(&drawn["objects"]).flat_map(|object| list(&object["_ldraw_"]));
    assert!(lines.any(|line| has_awkward(&line["text"])), "{drawn}");

    let prov = cluster.file("answer.prov.json", show(&file, "prov"));
    let records = read("python3", &["-c", READ_PROV, &prov]);
    let edges = list(&records["edges"]).map(|edge| pair(&edge[0], &edge[1]));
    assert_eq!(edges.collect::<BTreeSet<_>>(), expected_edges(&answer));
    assert!(list(&records["labels"]).any(has_awkward), "{records}");

    let (gateway, saved) = (Gateway::start(&cluster, &[]), cluster.path("saved.json"));
    cluster.run(&["why", "r-3", ROUTE, "--at", &at, "--save", &saved]).ok();
    for format in ["dot", "prov"] {
        let served =
            gateway.get(&format!("/api/why?node=r-3&tuple={ROUTE}&at={at}&format={format}"));
        assert_eq!(served.text().trim(), show(&saved, format).trim());
    }
}

fn expected_edges(answer: &Answer) -> BTreeSet<(String, String)> {
    let causes =
        answer.vertices.iter().flat_map(|v| v.causes.iter().map(|c| (c.clone(), v.id.clone())));
    causes.chain([("gap0".into(), answer.root.clone().unwrap())]).collect()
}

fn read(tool: &str, args: &[&str]) -> Value {
    let output = Command::new(tool).args(args).output().unwrap();
    assert!(output.status.success(), "{tool}: {}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().unwrap().iter()
}

fn pair(cause: &Value, effect: &Value) -> (String, String) {
    (cause.as_str().unwrap().into(), effect.as_str().unwrap().into())
}

fn has_awkward(text: &Value) -> bool {
    text.as_str().is_some_and(|text| text.contains(AWKWARD))
}
