//! Questions about routes, on real processes.

mod common;

use std::collections::BTreeSet;

use common::{Cluster, all_verified, eventually, inquest, root_causes, vertex};
use inquest_check::answer::{Kind, Outcome, Status};
use inquest_lab::oracle::Oracle;
use inquest_lab::public_data;
use inquest_lab::topology::Topology;
use rustix::process::Signal;

const ROUTE: &str = "route(10.4.0.0/16)";
const ORIGINATE: &str = "originate(10.4.0.0/16)";

#[test]
#[ignore = "needs the public data in INQUEST_TEST_DATA"]
fn public_data_real_updates_on_a_real_network_match_the_oracle_and_a_dropped_link_is_found() {
    let graph = public_data("topologies/Geant2012.graphml").display().to_string();
    let updates = public_data("mrt/ris.rrc06.updates.1427846400.gz").display().to_string();
    let topology = Topology::read(graph.as_ref()).unwrap();
    let mut oracle = Oracle::new(&topology);
    for change in inquest_lab::mrt::read(updates.as_ref(), 40).unwrap() {
        oracle.originate(change.node, change.prefix, change.present);
    }
    let cluster = Cluster::up(&["--topology", &graph]);
    cluster.run(&["lab", "replay", &updates]).ok();
    routes_match_before_and_after_a_cut(&cluster, oracle, 15_000);
}

#[test]
fn routes_on_a_ring_match_the_oracle_and_a_dropped_link_is_found() {
    const NODES: usize = 12;
    let links = (0..NODES).map(|node| format!("r-{node} r-{} 1\n", (node + 1) % NODES));
    let cluster = Cluster::with_links(&links.collect::<String>());
    let mut oracle = Oracle::new(&Topology::read(cluster.path("links.txt").as_ref()).unwrap());
    for node in 0..NODES {
        let prefix = format!("10.{node}.0.0/16");
        oracle.originate(node, prefix.parse().unwrap(), true);
        cluster.write("put", &format!("r-{node}"), &format!("originate({prefix})"));
    }
    routes_match_before_and_after_a_cut(&cluster, oracle, NODES * NODES - 1);
}

/// Cuts the last link of the longest path, so that the news has the farthest to go.
fn routes_match_before_and_after_a_cut(cluster: &Cluster, mut oracle: Oracle, more_than: usize) {
    await_oracle(cluster, &oracle, more_than);
    let routes = oracle.prefixes().flat_map(|prefix| {
        oracle.routes(prefix).into_iter().flatten().map(move |route| (prefix, route.path))
    });
    let (prefix, path) = routes.max_by_key(|(_, path)| path.len()).unwrap();
    let &[asked, .., near, origin] = &path[..] else { panic!("{path:?} is too short") };
    assert!(path.len() >= 6);
    let [asked, near_name, link] =
        [format!("r-{asked}"), format!("r-{near}"), format!("link(r-{origin}, 1)")];
    cluster.write("drop", &near_name, &link);
    oracle.link(near, origin, None);
    await_oracle(cluster, &oracle, more_than);

    let answer = cluster.ask(&["why", &asked, &format!("route({prefix})")]).ok().answer();
    assert!(answer.complete && all_verified(&answer));
    assert_eq!(root_causes(&answer)[0], (&*near_name, Kind::Retract, &*link));
    assert!(vertex(&answer, &answer.root_causes[0]).self_reported);
}

#[test]
fn why_not_finds_a_deny_two_hops_upstream() {
    let cluster = Cluster::line(5);
    cluster.write("put", "r-1", "deny(r-2, 10.4.0.0/16)");
    let from = cluster.write("put", "r-0", ORIGINATE);
    let to = cluster.await_tuples("r-1", ROUTE, &["route(10.4.0.0/16, r-0, 1, [r-1, r-0])"]);

    let answer =
        cluster.ask(&["why-not", "r-3", ROUTE, "--from", &from, "--to", &to]).ok().answer();
    assert!(answer.complete && all_verified(&answer));
    assert_eq!(answer.outcome, Some(Outcome::Filtered));
    assert_eq!(root_causes(&answer)[0], ("r-1", Kind::Input, "deny(r-2, 10.4.0.0/16)"));
}

#[test]
fn a_rewritten_log_is_named_and_the_saved_answer_checks_offline() {
    let (cluster, at) = announced_along_a_line(6);
    let question = ["why", "r-5", ROUTE, "--at", &at];
    let honest = cluster.ask(&question).ok().answer();

    cluster.run(&["lab", "lie", "r-2", "rewrite-log"]).ok();
    let saved = cluster.path("answer.json");
    // On a slow machine a witness may answer first, and then nobody has heard the lie.
    let answer = eventually(|| {
        let ran = cluster.ask(&[&question[..], &["--save", &saved]].concat());
        if ran.code == 0 { Err(ran.to_string()) } else { Ok(ran.exits(4).answer()) }
    });
    assert!(answer.complete && answer.names_a_liar());
    assert!(answer.faults.iter().all(|fault| fault.node == "r-2"));
    assert_eq!(answer.digest, honest.digest);
    assert_eq!(root_causes(&answer)[0], ("r-0", Kind::Input, ORIGINATE));
    assert_eq!(vertex(&answer, &answer.root_causes[0]).status, Status::Verified);

    // Once it is proven, an answer names it even if only its witnesses are heard.
    cluster.kill("r-2");
    let later = cluster.path("later.json");
    let known = eventually(|| {
        let known = cluster.ask(&[&question[..], &["--save", &later]].concat()).tried()?.answer();
        let is_named = known.known_liars.as_ref().is_some_and(|liars| !liars.is_empty());
        is_named.then_some(known).ok_or("the evidence has not spread".to_owned())
    });
    assert_eq!((&known.digest, &*known.known_liars.unwrap()[0].node), (&honest.digest, "r-2"));
    let checked = cluster.run(&["check", &later]).ok();
    assert!(checked.stdout.contains("KNOWN   r-2"), "{checked}");

    cluster.run(&["lab", "down"]).ok();
    let elsewhere = tempfile::tempdir().unwrap();
    let check =
        |file: &str, roster: &str| inquest(elsewhere.path(), &["check", file, "--roster", roster]);
    let roster =
        cluster.file("kept-roster.json", std::fs::read(cluster.path("roster.json")).unwrap());
    check(&saved, &roster).ok();
    let bytes = std::fs::read(&saved).unwrap();
    for place in (0..bytes.len()).step_by(bytes.len() / 40) {
        let mut changed = bytes.clone();
        changed[place] ^= 1;
        check(&cluster.file("changed.json", changed), &roster).exits(1);
    }
    cluster.run(&["lab", "up", "--topology", &cluster.path("links.txt")]).ok();
    check(&saved, &cluster.path("roster.json")).exits(1);
}

#[test]
fn witnesses_answer_for_a_dead_node_and_without_them_the_gap_is_listed() {
    let (cluster, at) = announced_along_a_line(12);
    let question = ["why", "r-11", ROUTE, "--at", &at];
    let before = cluster.ask(&question).ok().answer();

    // All at once, since a witness that outlived the others for long would pass its copy on.
    let witnesses = cluster.witnesses("r-2");
    let holders = || witnesses.iter().map(String::as_str).chain(["r-2"]);
    holders().for_each(|holder| cluster.signal(holder, Signal::KILL));
    holders().for_each(|holder| cluster.await_exit(holder));
    let partial = cluster.ask(&question).exits(3).answer();
    assert!(!partial.complete && partial.faults.is_empty());
    assert!(partial.vertices.len() < before.vertices.len());
    assert!(partial.missing.iter().all(|gap| gap.node == "r-2"));
    let on_path = partial.missing.iter().filter(|gap| gap.on_trigger_path);
    let mut needy = on_path.filter_map(|gap| Some(vertex(&partial, gap.under.as_ref()?)));
    assert!(needy.any(|vertex| vertex.node == "r-3" && vertex.kind == Kind::Receive));

    for witness in &witnesses {
        cluster.run(&["lab", "start", witness]).ok();
        assert_eq!(cluster.ask(&question).ok().answer().digest, before.digest);
    }
}

/// A line whose first node's prefix has reached its last, and a sealed time after that.
fn announced_along_a_line(nodes: usize) -> (Cluster, String) {
    let cluster = Cluster::line(nodes);
    cluster.write("put", "r-0", ORIGINATE);
    let path: Vec<_> = (0..nodes).rev().map(|node| format!("r-{node}")).collect();
    let route = format!("route(10.4.0.0/16, {}, {}, [{}])", path[1], nodes - 1, path.join(", "));
    let at = cluster.await_tuples(&path[0], ROUTE, &[&route]);
    (cluster, at)
}

/// Waits until, at one instant, every node holds exactly the oracle's routes, `more_than` so many in all.
fn await_oracle(cluster: &Cluster, oracle: &Oracle, more_than: usize) {
    let nodes = oracle.routes(oracle.prefixes().next().unwrap()).len();
    let mut expected = vec![BTreeSet::new(); nodes];
    for prefix in oracle.prefixes() {
        for (held, route) in expected.iter_mut().zip(oracle.routes(prefix)) {
            held.extend(route.map(|route| oracle.show(prefix, &route)));
        }
    }
    assert!(expected.iter().map(BTreeSet::len).sum::<usize>() > more_than);
    eventually(|| {
        let at = inquest_roster::Time::now().to_string();
        expected.iter().enumerate().try_for_each(|(node, expected)| {
            let ran = cluster.ask(&["get", &format!("r-{node}"), "route(_)", "--at", &at]);
            if ran.code != 0 {
                return Err(ran.to_string());
            }
            let held: BTreeSet<_> = ran.answer().tuples.into_iter().collect();
            let odd = held.symmetric_difference(expected).next();
            odd.map_or(Ok(()), |odd| Err(format!("r-{node} and the oracle differ on {odd}")))
        })
    });
}
