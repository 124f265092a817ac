//! From "something is flapping" to its cause.

use rustix::process::Signal;
use serde_json::Value;

use crate::common::root_causes;
use crate::http::Gateway;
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
    let (cluster, from) = routed();
    let route = "route(10.7.0.0/16)";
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
    let reset = crate::common::eventually(|| {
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
