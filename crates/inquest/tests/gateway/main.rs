//! `inquest serve` on real processes, as scripts and the command line use it. web/test has the page.

mod changes;
#[path = "../common/mod.rs"]
mod common;
mod exports;
mod http;
mod proxy;
mod relay;
mod slow_clients;
mod typing;

use common::{Cluster, eventually, inquest};
use http::{Gateway, replaying, replaying_cut};
use inquest_check::answer::Stats;
use inquest_check::{Answer, Proof, Task};
use inquest_net::{Dir, read_key};
use inquest_query::{Query, Verb};
use inquest_roster::{NodeId, SecretKey, Time};
use rustix::process::Signal;

const ROUTE: &str = "route(10.1.0.0/16)";
const TOKEN: &str = "correct-horse-battery-staple";

/// A line of five nodes, and a time at which r-3 had a route from r-0.
fn routed() -> (Cluster, String) {
    let cluster = Cluster::line(5);
    cluster.write("put", "r-0", "originate(10.1.0.0/16)");
    let route = "route(10.1.0.0/16, r-2, 3, [r-3, r-2, r-1, r-0])";
    let at = cluster.await_tuples("r-3", ROUTE, &[route]);
    (cluster, at)
}

#[test]
fn every_question_has_one_digest_by_every_way() {
    let (cluster, at) = routed();
    let gateway = Gateway::start(&cluster, &[]);
    let far = gateway.far_away();
    let only_roster = tempfile::tempdir().unwrap();
    std::fs::copy(cluster.path("roster.json"), only_roster.path().join("roster.json")).unwrap();
    let event = cluster.ask(&["why", "r-3", ROUTE, "--at", &at]).ok().answer().root.unwrap();
    let about = format!("node=r-3&tuple={ROUTE}&at={at}");
    let questions: [(&[&str], String); 8] = [
        (&["why", "r-3", ROUTE], format!("why?{about}")),
        (&["why", "--event", &event], format!("why?event={event}")),
        (&["why-not", "r-3", "route(_)"], format!("why-not?node=r-3&tuple=route(_)&at={at}")),
        (&["why-not", "r-3", ROUTE, "--gone"], format!("why-not?{about}&gone=true")),
        (&["effects", "r-3", ROUTE], format!("effects?{about}")),
        (&["history", "r-3", ROUTE], format!("history?{about}")),
        (&["get", "r-3", ROUTE], format!("get?{about}")),
        (&["find", ROUTE], format!("find?tuple={ROUTE}&at={at}&node=")),
    ];
    for (command, path) in questions {
        let command = [command, &["--at", &at, "--json"]].concat();
        let digest = cluster.run(&command).ok().answer().digest;
        assert_eq!(gateway.get(&format!("/api/{path}")).json()["digest"], digest, "{path}");
        for url in [&gateway.url, &far] {
            let through = [&command[..], &["--gateway", url]].concat();
            assert_eq!(
                inquest(only_roster.path(), &through).ok().answer().digest,
                digest,
                "{path}"
            );
        }
    }

    let [near, distant] = [("near.json", &gateway.url), ("far.json", &far)].map(|(name, url)| {
        cluster.run(&["why", "r-3", ROUTE, "--gateway", url, "--save", &cluster.path(name)]).ok();
        cluster.path(name)
    });
    let served = gateway.get(&format!("/api/why?{about}&format=saved"));
    for file in [near, distant, cluster.file("served.json", served.body)] {
        cluster.run(&["check", &file]).ok();
    }
    assert!(gateway.get(&format!("/api/why?{about}&format=text")).text().contains("CAUSE   r-0"));
}

#[test]
fn a_mistake_gets_its_cause_and_a_fix() {
    let cluster = Cluster::line(5);
    let gateway = Gateway::start(&cluster, &[]);
    for (path, status, cause) in [
        ("why?node=r-77&tuple=route(_)", 400, "usage"),
        ("why?node=r-1&tuple=rout(_)", 400, "usage"),
        ("why?node=r-1&tuple=route(_)&at=noon", 400, "usage"),
        ("why?node=r-1&tuple=route(_)&when=now", 400, "usage"),
        ("why?node=r-1&tuple=route(_)&format=xml", 400, "usage"),
        ("why?node=r-1&tuple=route(_)&at=2999-01-01T00:00:00Z", 409, "too_new"),
        ("why?node=r-1&tuple=route(_)&at=2001-01-01T00:00:00Z", 410, "too_old"),
        ("how", 404, "not_found"),
        ("%ff", 404, "not_found"),
        ("faults/%ff/lied", 404, "not_found"),
        ("faults/r-1/lied", 404, "not_found"),
    ] {
        assert_eq!(
            gateway.get(&format!("/api/{path}")).refusal(),
            (status, cause.into()),
            "{path}"
        );
    }
    assert_eq!(gateway.post("/api/proof", b"\xff\xff").refusal(), (400, "usage".into()));
    for path in ["/api/proof", "/api/present", "/api/leads"] {
        for (bytes, error) in [(64 << 10, "not an encoded"), ((64 << 10) + 1, "over 64 KiB")] {
            let reply = gateway.post(path, &vec![0xff; bytes]);
            assert_eq!(reply.refusal(), (400, "usage".into()));
            assert!(reply.json()["error"].as_str().unwrap().contains(error), "{path}");
        }
    }
    for url in [&gateway.url, &gateway.far_away()] {
        let ask = |at| cluster.run(&["get", "r-1", ROUTE, "--at", at, "--gateway", url]);
        ask("2999-01-01T00:00:00Z").exits(5);
        ask("2001-01-01T00:00:00Z").exits(6);
    }
}

#[test]
fn a_gateway_answers_its_own_machine_or_whoever_has_the_token() {
    let (cluster, at) = routed();
    let refused = cluster.run(&["serve", "--listen", "0.0.0.0:0"]).exits(1);
    assert!(refused.stderr.contains("needs a token"), "{refused}");
    let local = Gateway::start(&cluster, &[]);
    for headers in ["Host: rebound.example", "Host: localhost\r\nSec-Fetch-Site: cross-site"] {
        assert_eq!(local.get_with("/api/status", headers).refusal(), (403, "foreign".into()));
    }

    for header in ["X-Forwarded-For: 192.0.2.1", "Forwarded: for=192.0.2.1", "Via: 1.1 squid"] {
        let reply = local.get_with("/api/status", &format!("Host: localhost\r\n{header}"));
        assert_eq!(reply.refusal(), (403, "foreign".into()));
    }

    let token = cluster.file("token", format!("{TOKEN}\n"));
    let guarded = Gateway::start(&cluster, &["--token-file", &token]);
    let bearer = format!("Host: proxy.example\r\nAuthorization: Bearer {TOKEN}");
    for path in
        ["/api/status", "/api/faults", "/api/roster", "/api/find?tuple=route(_)", "/metrics"]
    {
        assert_eq!(guarded.get(path).refusal(), (401, "token".into()), "{path}");
        assert_eq!(guarded.get_with(path, &bearer).status, 200, "{path}");
    }
    let upgrade = format!("Connection: upgrade\r\nUpgrade: {}", inquest_net::RELAY_PROTOCOL);
    let relay = |gateway: &Gateway, host| {
        gateway.get_with("/api/relay", &format!("Host: {host}\r\n{upgrade}"))
    };
    assert_eq!(relay(&guarded, "localhost").refusal(), (401, "token".into()));
    assert_eq!(relay(&local, "rebound.example").refusal(), (403, "foreign".into()));
    let ask = ["get", "r-3", ROUTE, "--at", &at, "--gateway", &guarded.url];
    assert!(cluster.run(&ask).exits(1).stderr.contains("INQUEST_TOKEN"));
    cluster.run(&[&ask[..], &["--token-file", &token]].concat()).ok();
    let from_windows = cluster.file("marked", format!("\u{feff}{TOKEN}\r\n"));
    cluster.run(&[&ask[..], &["--token-file", &from_windows]].concat()).ok();
    let empty = cluster.file("empty", "");
    let refused = cluster.run(&[&ask[..], &["--token-file", &empty]].concat()).exits(1);
    assert!(refused.stderr.contains(&empty), "{}", refused.stderr);
}

#[test]
fn a_full_gateway_says_busy_until_its_client_hangs_up() {
    let (cluster, at) = routed();
    let gateway = Gateway::start(&cluster, &["--max-running", "1", "--max-waiting", "0"]);
    let nodes = ["r-0", "r-1", "r-2", "r-3", "r-4"];
    nodes.iter().for_each(|node| cluster.signal(node, Signal::STOP));
    let path = format!("/api/why?node=r-3&tuple={ROUTE}&at={at}");
    let stuck = gateway.send(&format!("GET {path}"), "Host: localhost", b"");
    gateway.await_text("/metrics", "inquest_gateway_running 1\n");
    let sharing = gateway.send(&format!("GET {path}"), "Host: localhost", b"");
    let turned_away = gateway.get(&path.replace("r-3", "r-2"));
    assert_eq!(turned_away.refusal(), (503, "busy".into()));
    assert!(turned_away.headers.contains("retry-after: 1"), "{turned_away:?}");

    drop(stuck);
    gateway.await_text("/metrics", "inquest_gateway_abandoned_total 1\n");
    gateway.await_text("/metrics", "inquest_gateway_running 1\n");
    drop(sharing);
    gateway.await_text("/metrics", "inquest_gateway_abandoned_total 2\n");
    gateway.await_text("/metrics", "inquest_gateway_turned_away_total 1\n");
    gateway.await_text("/metrics", "inquest_gateway_walk_seconds_count 0\n");
    nodes.iter().for_each(|node| cluster.signal(node, Signal::CONT));
    gateway.await_text(&path, "\"complete\":true");
}

#[test]
fn a_client_of_another_release_is_sent_no_tasks_and_gets_the_same_answer() {
    let (cluster, at) = routed();
    let trusted = inquest_check::Cluster::new(Dir::new(cluster.dir()).rosters().unwrap()).unwrap();
    let (node, tuple) = (Some("r-3".into()), Some(ROUTE.into()));
    let query = Query { node, tuple, at: Some(at.clone()), ..Query::default() };
    let question = query.question(Verb::Why, &trusted, &jiff::Zoned::now()).unwrap();
    let body = inquest_roster::encode(&(&question, None::<()>));
    let gateway = Gateway::start(&cluster, &[]);
    let digest = cluster.ask(&["why", "r-3", ROUTE, "--at", &at]).ok().answer().digest;
    let own = env!("CARGO_PKG_VERSION");
    for release in [None, Some("0.1.0"), Some("99.0.0"), Some(own)] {
        let named = release.map(|it| format!("\r\nInquest-Release: {it}")).unwrap_or_default();
        let reply = gateway.send("POST /api/proof", &format!("Host: localhost{named}"), &body);
        let (proof, hints, _): (Proof, Vec<(NodeId, Task)>, Stats) =
            inquest_roster::decode(&http::Reply::read(reply).body).unwrap();
        assert_eq!(hints.is_empty(), release != Some(own), "{release:?}");
        assert_eq!(proof.check_knowing(&trusted, None, hints).unwrap().0.answer.digest, digest);
    }
}

#[test]
fn a_false_gateway_cannot_change_an_answer() {
    let (cluster, at) = routed();
    let trusted = inquest_check::Cluster::new(Dir::new(cluster.dir()).rosters().unwrap()).unwrap();
    let (node, tuple) = (Some("r-3".into()), Some(ROUTE.into()));
    let query = Query { node, tuple, at: Some(at.clone()), ..Query::default() };
    let question = query.question(Verb::Why, &trusted, &jiff::Zoned::now()).unwrap();
    let proof = Gateway::start(&cluster, &[])
        .post("/api/proof", &inquest_roster::encode(&(&question, None::<()>)))
        .body;
    let ask = |node, at, body| {
        cluster.ask(&["why", node, ROUTE, "--at", at, "--gateway", &replaying(body)])
    };
    let digest = ask("r-3", &at, proof.clone()).ok().answer().digest;

    // A reply that is cut short is asked for once more.
    for (cuts, code) in [(&[0][..], 0), (&[200], 0), (&[200, 200], 1)] {
        let url = replaying_cut(proof.clone(), cuts);
        cluster.ask(&["why", "r-3", ROUTE, "--at", &at, "--gateway", &url]).exits(code);
    }
    for (node, at) in [("r-2", &*at), ("r-3", "-1s")] {
        let ran = ask(node, at, proof.clone()).exits(1);
        assert!(ran.stderr.contains("another question"), "{ran}");
    }
    let mut noticed = 0;
    for place in (0..proof.len()).step_by(proof.len() / 60) {
        let mut forged = proof.clone();
        forged[place] ^= 1;
        match ask("r-3", &at, forged) {
            ran if ran.code == 0 => assert_eq!(ran.answer().digest, digest, "byte {place}"),
            ran => {
                assert!(matches!(ran.code, 1 | 3), "byte {place}: {ran}");
                noticed += 1;
            }
        }
    }
    assert!(noticed > 30, "only {noticed} changed bytes mattered");

    // Once the notaries' keys have been replaced, a gateway may hold the old ones.
    let (dir, mut next) = (Dir::new(cluster.dir()), trusted.roster().clone());
    next.version += 1;
    next.nodes.iter_mut().for_each(|node| node.key = SecretKey::generate().public());
    let root = read_key(&dir.root_key_path()).unwrap();
    dir.keep_rosters(&trusted.rosters().extended(&root, next).unwrap()).unwrap();
    let ran = ask("r-3", &at, proof).exits(1);
    assert!(ran.stderr.contains("former notaries"), "{ran}");
}

/// Any node may assign a task, and only the notaries can show that this one has not.
#[test]
fn a_bystander_that_hides_its_log_leaves_a_job_complete_by_every_way() {
    let cluster = Cluster::line(5);
    for lie in ["withhold-log", "stonewall"] {
        cluster.run(&["lab", "lie", "r-4", lie]).ok();
    }
    for input in ["task(j, t)", "job(j)", "place(j, t, r-1, 1)"] {
        cluster.write("put", "r-0", input);
    }
    let at = cluster.await_tuples("r-1", "assigned(j, t, r-0)", &["assigned(j, t, r-0, 1, 0)"]);
    let (gateway, saved) = (Gateway::start(&cluster, &[]), cluster.path("job.json"));
    let question = ["why", "r-1", "ready(j, t)", "--at", &at, "--json"];
    let direct = cluster.run(&question).ok().answer();
    assert_eq!(direct.stats.nodes, 2);
    for url in [&gateway.url, &gateway.far_away()] {
        let through = [&question[..], &["--gateway", url, "--save", &saved]].concat();
        assert_eq!(cluster.run(&through).ok().answer().digest, direct.digest);
        cluster.run(&["check", &saved]).ok();
    }
}

#[test]
fn a_settled_window_keeps_its_seal_unless_a_change_has_followed_it() {
    let (cluster, at) = routed();
    let gateway = Gateway::start(&cluster, &[]);
    let why_not = |(prefix, at): (&str, Time)| -> Answer {
        let path = format!("/api/why-not?node=r-3&tuple=route({prefix})&at={at}");
        serde_json::from_value(gateway.get(&path).json()).unwrap()
    };
    let (young, [stays, comes]) = (Time::parse(&at).unwrap(), ["10.2.0.0/16", "10.3.0.0/16"]);
    let settled = young.minus_ms(100_000);
    // The questions keep their seals in use meanwhile.
    let await_horizon = |time: Time| {
        let path = format!("/api/get?node=r-3&tuple={ROUTE}&at={time}");
        eventually(|| {
            why_not((stays, settled));
            gateway.get(&path).json()["digest"].as_str().map(drop).ok_or(path.clone())
        });
    };
    await_horizon(young.plus_ms(5_000));
    let questions = [(stays, settled), (comes, settled), (stays, young)];
    let first = questions.map(why_not);
    assert!(first.iter().all(|it| it.complete && it.nearest.is_empty()));

    cluster.write("put", "r-0", &format!("originate({comes})"));
    let route = format!("route({comes}, r-2, 3, [r-3, r-2, r-1, r-0])");
    let came = cluster.await_tuples("r-3", &format!("route({comes})"), &[&route]);
    await_horizon(Time::parse(&came).unwrap().plus_ms(63_000));
    let second = questions.map(why_not);
    assert_eq!((&second[0].seal, &second[0].nearest), (&first[0].seal, &Vec::new()));
    assert_eq!((&second[1].digest, &second[1].nearest[0].tuple), (&first[1].digest, &route));
    assert!([1, 2].iter().all(|&at| second[at].seal.height > first[at].seal.height));
}
