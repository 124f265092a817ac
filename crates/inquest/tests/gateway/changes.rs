//! From "something is flapping" to its cause.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;

use inquest_net::Dir;
use inquest_roster::Time;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::{eventually, root_causes};
use crate::http::{Gateway, replaying};
use crate::{ROUTE, routed};

const FLAPPING: &str = "originate(10.7.0.0/16)";

fn keys(changes: &Value) -> Vec<(&str, &str, u64)> {
    let keys = changes["keys"].as_array().unwrap().iter();
    let keys = keys.map(|key| {
        (
            key["node"].as_str().unwrap(),
            key["tuple"].as_str().unwrap(),
            key["count"].as_u64().unwrap(),
        )
    });
    let mut keys: Vec<_> = keys.collect();
    assert!(keys.is_sorted_by(|a, b| a.2 >= b.2), "{changes}");
    keys.sort_by_key(|&(node, _, count)| (u64::MAX - count, node));
    keys
}

#[test]
fn the_busiest_key_comes_first_with_the_command_that_explains_it() {
    let (cluster, _) = routed();
    let route = "route(10.7.0.0/16)";
    // The first route must have reached the end of the line before the window starts.
    let far = "route(10.1.0.0/16, r-3, 4, [r-4, r-3, r-2, r-1, r-0])";
    let from = cluster.await_tuples("r-4", ROUTE, &[far]).parse::<jiff::Timestamp>().unwrap();
    let from = Time::from(from).plus_ms(1).to_string();
    for _ in 0..2 {
        cluster.write("put", "r-4", FLAPPING);
        cluster.await_tuples(
            "r-0",
            route,
            &["route(10.7.0.0/16, r-1, 4, [r-0, r-1, r-2, r-3, r-4])"],
        );
        cluster.write("drop", "r-4", FLAPPING);
        cluster.await_tuples("r-0", route, &[]);
    }
    cluster.write("put", "r-2", "deny(r-3, 10.9.0.0/16)");
    let to = cluster.await_tuples("r-2", "deny", &["deny(r-3, 10.9.0.0/16)"]);
    let gateway = Gateway::start(&cluster, &[]);
    let nodes = ["r-0", "r-1", "r-2", "r-3", "r-4"];

    let flaps = nodes.map(|node| (node, route, 4));
    for via in [&[][..], &["--gateway", &gateway.url]] {
        let changes = |args: &[&str]| {
            cluster.ask(&[&["changes", "--from", &from, "--to", &to], args, via].concat())
        };
        assert_eq!(keys(&changes(&["route"]).ok().json()), flaps);
        assert_eq!(keys(&changes(&["10.7.1.1", "--node", "r-2"]).ok().json()), flaps[2..3]);
        let inputs = changes(&["_"]).ok().json();
        assert_eq!(keys(&inputs), [("r-4", FLAPPING, 4), ("r-2", "deny(r-3, 10.9.0.0/16)", 1)]);
        assert!(keys(&changes(&["reset"]).ok().json()).is_empty());
        let quiet = changes(&[ROUTE]).ok().json();
        assert!(keys(&quiet).is_empty() && !quiet["notes"].to_string().contains("spelling"));
        changes(&["route(_, r-1)"]).exits(2);
    }
    let all = gateway.get("/api/changes?tuple=route&at=sealed").json();
    assert_eq!(keys(&all)[..5], flaps);
    assert_eq!(
        (&all["tuples"][0]["count"], &all["tuples"][1]["tuple"]),
        (&20.into(), &ROUTE.into())
    );
    let command = shlex::split(all["keys"][0]["command"].as_str().unwrap()).unwrap();
    let why =
        cluster.ask(&command[1..].iter().map(String::as_str).collect::<Vec<_>>()).ok().answer();
    assert!(root_causes(&why).iter().any(|&(node, _, tuple)| (node, tuple) == ("r-4", FLAPPING)));

    // A witness counts for a node that is silent, and what that node has not sealed is a gap.
    cluster.write("put", "r-4", "originate(10.8.0.0/16)");
    let later = cluster.await_tuples("r-3", "advert(r-4)", &["advert(r-4, 10.8.0.0/16, 0, [r-4])"]);
    cluster.signal("r-4", Signal::STOP);
    let past = cluster.ask(&["changes", "route", "--from", &from, "--to", &to]).ok().json();
    assert_eq!(keys(&past), flaps);
    let mut listed = past["keys"].as_array().unwrap().iter();
    assert!(listed.any(|key| key["node"] == "r-4" && key["counted_by"].is_string()), "{past}");
    let reset = eventually(|| {
        let ran = cluster.ask(&["changes", "--from", &later]);
        if ran.stdout.contains("reset(r-4)") { Ok(ran) } else { Err(ran.to_string()) }
    });
    let reset = reset.exits(3).json();
    assert_eq!(keys(&reset), [("r-3", "reset(r-4)", 1)]);
    let by_name = cluster.ask(&["changes", "reset", "--from", &later]).exits(3).json();
    assert_eq!(keys(&by_name), keys(&reset));
    assert_eq!(reset["missing"][0]["node"], "r-4");
    cluster.run(&["why", "--event", reset["keys"][0]["last"].as_str().unwrap()]).ok();
    cluster.signal("r-4", Signal::CONT);
}

#[test]
fn an_instant_has_as_many_changes_as_were_logged_in_it() {
    let (cluster, _) = routed();
    let count = |at: &str| {
        let changes = cluster.ask(&["changes", FLAPPING, "--from", at, "--to", at]).ok().json();
        changes["change_count"].as_u64().unwrap()
    };
    let mut app = UnixStream::connect(Dir::new(cluster.dir()).socket_path("r-1")).unwrap();
    let batch = json!({ "id": 1, "changes": [{ "put": FLAPPING }, { "drop": FLAPPING }] });
    writeln!(app, "{batch}").unwrap();
    let reply = BufReader::new(app).lines().nth(1).unwrap().unwrap();
    let reply: Value = serde_json::from_str(&reply).unwrap();
    assert_eq!(count(reply["time"].as_str().unwrap()), 2);
}

#[test]
fn a_change_of_the_rules_is_listed_with_the_inputs() {
    let (cluster, _) = routed();
    let (file, before) = (cluster.dir().join("next.rules"), Time::now().to_string());
    std::fs::write(&file, inquest_rules::STANDARD.replace("< 128", "< 100")).unwrap();
    cluster.ask(&["roster", "rules", file.to_str().unwrap()]).ok();
    let changes = |words: &[&str]| cluster.ask(&[&["changes"], words].concat()).ok().json();
    let is_everywhere =
        |it: &Value| it["new_rules"] == json!([{ "version": 1, "nodes": it["nodes_counted"] }]);
    eventually(|| {
        let all = changes(&["--from", &before]);
        is_everywhere(&all).then_some(()).ok_or_else(|| all.to_string())
    });
    let after = Time::now().to_string();
    let at_one = changes(&["--from", &before, "--node", "r-1"]);
    assert!(
        at_one["notes"].to_string().contains("1 node took up those of roster version 1"),
        "{at_one}"
    );
    for other in [&["--to", &before][..], &["--from", &after], &["route", "--from", &before]] {
        assert_eq!(changes(other)["new_rules"], Value::Null, "{other:?}");
    }
}

/// By the kernel's count of the bytes that the node reads.
#[cfg(target_os = "linux")]
#[test]
fn a_count_of_derived_keys_does_not_read_a_page_again_for_each_record() {
    const FLAPS: u64 = 10_000;
    let (cluster, _) = routed();
    let mut app = UnixStream::connect(Dir::new(cluster.dir()).socket_path("r-1")).unwrap();
    let flaps =
        (0..FLAPS / 20).flat_map(|_| [json!({ "put": FLAPPING }), json!({ "drop": FLAPPING })]);
    let batch = json!({ "id": 1, "changes": Vec::from_iter(flaps) });
    (0..20).for_each(|_| writeln!(app, "{batch}").unwrap());
    writeln!(app, "{}", json!({ "id": 2, "changes": [{ "put": "disk_failed()" }] })).unwrap();
    let to = cluster.await_tuples("r-1", "disk_failed", &["disk_failed()"]);
    let bytes_read = || -> u64 {
        let io =
            std::fs::read_to_string(format!("/proc/{}/io", cluster.pid("r-1").as_raw_nonzero()));
        io.unwrap().split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    // Other work of the node may add to one measurement.
    let costs = [(); 3].map(|()| {
        let before = bytes_read();
        let asked = ["changes", "route(10.7.0.0/16)", "--node", "r-1", "--to", &to];
        assert_eq!(cluster.ask(&asked).ok().json()["change_count"], 2 * FLAPS);
        (bytes_read() - before) / (2 * FLAPS)
    });
    assert!(costs.iter().any(|&each| each < 10), "{costs:?} bytes for each record");
}

#[test]
fn a_gateway_chooses_neither_the_question_nor_the_commands_nor_the_time() {
    let (cluster, at) = routed();
    let gateway = Gateway::start(&cluster, &[]);
    let mut reply = gateway.get(&format!("/api/changes?tuple=originate&to={at}")).json();
    let honest = reply.clone();
    for planted in ["/command", "/keys/0/command", "/tuples/0/busiest/command"] {
        *reply.pointer_mut(planted).unwrap() = json!("echo planted");
    }
    reply["notes"] = json!(["run `echo planted`"]);
    let through = |reply: &Value, args: &[&str]| {
        cluster.ask(&[args, &["--gateway", &replaying(reply.to_string().into())]].concat())
    };
    let told = through(&reply, &["changes", "originate", "--to", &at]).ok();
    assert!(!told.stdout.contains("planted"), "{told}");
    assert_eq!(told.json()["keys"][0]["command"], honest["keys"][0]["command"]);
    assert_eq!(told.json()["command"], honest["command"]);

    let mut other_key = honest.clone();
    other_key["keys"][0]["tuple"] = json!(ROUTE);
    for (reply, table) in [(&honest, "deny"), (&other_key, "originate")] {
        let told = through(reply, &["changes", table, "--to", &at]).exits(1);
        assert!(told.stderr.contains("another question"), "{told}");
    }

    let replayed = json!({ "horizon": Time::now().minus_ms(15_000).to_string() });
    through(&replayed, &["get", "r-3", ROUTE, "--at", "sealed"]).exits(5);
}

#[test]
fn a_parameter_that_would_be_ignored_is_refused() {
    let (cluster, at) = routed();
    let gateway = Gateway::start(&cluster, &[]);
    for asked in [
        "history?change=disappear",
        "find?",
        "effects?event=r-3@1",
        "why?event=r-3@1&change=flip",
        "why?gone=true",
        "get?last=true",
        "changes?change=flip",
    ] {
        let reply = gateway.get(&format!("/api/{asked}&node=r-3&tuple={ROUTE}&at={at}"));
        assert_eq!(reply.status, 400, "{asked}");
    }
}

#[test]
fn a_count_is_verified_through_a_gateway_only_if_it_is_the_sealed_one() {
    let (cluster, at) = routed();
    let gateway = Gateway::start(&cluster, &[]);
    let is_verified = |url: &str| {
        let ran = cluster.ask(&["changes", "originate", "--to", &at, "--gateway", url]).ok().json();
        assert_eq!(ran["keys"][0], ran["tuples"][0]["busiest"]);
        ran["keys"][0]["self_reported"] == false
    };
    // A proof that takes long is left out, by any way.
    for url in ["", &gateway.url, &gateway.far_away()] {
        eventually(|| is_verified(url).then_some(()).ok_or(format!("a proof through `{url}`")));
    }
    let doubled = gateway.behind(|_, bytes| {
        let (honest, false_) = (br#""count":1,"#, br#""count":2,"#);
        while let Some(at) = bytes.windows(honest.len()).position(|it| it == honest) {
            bytes[at..at + honest.len()].copy_from_slice(false_);
        }
        true
    });
    assert!(!is_verified(&doubled));
}
