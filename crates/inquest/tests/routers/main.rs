//! Incidents on Debian's FRR, GoBGP and BIRD. Without root or a daemon, each test says so and passes,
//! unless `INQUEST_NEEDS_ROUTERS` is set.

#![cfg(all(feature = "lab", target_os = "linux"))]

mod faults;
mod restarts;

use std::collections::BTreeMap;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use inquest_check::Answer;
use inquest_check::answer::{Basis, Outcome, Vertex};
use inquest_lab::routers::{OUTSIDE, Routers};
use inquest_roster::Time;
use rand::Rng;
use rand::seq::SliceRandom;

/// Changes that are closer are one burst.
const QUIET: Duration = Duration::from_secs(6);
const OUTSIDE_PREFIX: &str = "203.0.113.0/24";

fn lab() -> Option<Routers> {
    if let Some(lack) = Routers::lacking() {
        assert!(std::env::var_os("INQUEST_NEEDS_ROUTERS").is_none(), "{lack}");
        eprintln!("skipped: {lack}");
        return None;
    }
    let lab = Routers::up(Path::new(env!("CARGO_BIN_EXE_inquest")), &std::env::temp_dir()).unwrap();
    sleep(QUIET);
    Some(lab)
}

/// Until r6 has a path through this AS, or none, and its node knows.
fn settle(lab: &Routers, prefix: &str, through: Option<&str>) {
    let fits = |it: Option<&String>| {
        it.is_some() == through.is_some()
            && it.zip(through).is_none_or(|(it, asn)| it.contains(asn))
    };
    lab.wait_for(prefix, || Ok(fits(lab.table("r6")?.get(prefix)))).unwrap();
    lab.wait_for(prefix, || Ok(fits(lab.answer(&["get", "r6", prefix])?.tuples.first()))).unwrap();
}

/// Asks about the present, and again about the same time while that may fill a gap.
fn ask(lab: &Routers, question: &[&str]) -> Answer {
    ask_at(lab, question, &Time::now().to_string())
}

fn ask_at(lab: &Routers, question: &[&str], at: &str) -> Answer {
    let answer = || lab.answer(&[question, &["--to", at, "--from", at]].concat());
    lab.wait_for("a whole answer", || Ok(answer()?.missing.iter().all(|gap| !gap.retry))).unwrap();
    answer().unwrap()
}

fn vertex<'a>(answer: &'a Answer, id: &str) -> &'a Vertex {
    answer.vertices.iter().find(|vertex| vertex.id == id).unwrap()
}

#[track_caller]
fn assert_first_cause(answer: &Answer, node: &str, words: &str) {
    let first = answer.root_causes.first();
    let cause = vertex(answer, first.unwrap_or_else(|| panic!("{}\nno cause", outline(answer))));
    let said = format!("{} {}", cause.tuple, cause.note.as_deref().unwrap_or_default());
    let is_right = cause.node == node && said.contains(words);
    assert!(is_right, "{}\nthe cause is {} {said}, not {node} {words}", outline(answer), cause.id);
    assert!(answer.is_clean() && answer.unexplained.is_empty(), "{}\nnot clean", outline(answer));
}

/// A line for each vertex, and then what is amiss. CI keeps only parts of a long output.
fn outline(Answer { vertices, unexplained, faults, missing, .. }: &Answer) -> String {
    let line = |Vertex { time, id, kind, tuple, status, trigger, observed, .. }: &Vertex| {
        format!("{time} {id} {kind:?} {tuple} {status:?} after {trigger:?} {observed:?}\n")
    };
    let lines = String::from_iter(vertices.iter().map(line));
    format!("{lines}unexplained: {unexplained:?}\nfaults: {faults:?}\nmissing: {missing:?}")
}

/// What `get` says of a router's best paths, beside what the daemon says.
fn tables(lab: &Routers, router: &str) -> [BTreeMap<String, String>; 2] {
    let answer = lab.answer(&["get", router, "route"]).unwrap();
    [paths(&answer), lab.table(router).unwrap()]
}

/// The AS path of each IPv4 prefix, if the answer is complete.
fn paths(answer: &Answer) -> BTreeMap<String, String> {
    let routes = answer.tuples.iter().filter(|_| answer.complete).map(|tuple| {
        let (prefix, rest) = tuple.strip_prefix("route(").unwrap().split_once(',').unwrap();
        let path = rest.split_once('[').unwrap().1.split_once(']').unwrap().0;
        (prefix.to_owned(), path.replace(',', ""))
    });
    routes.filter(|(prefix, _)| !prefix.contains(':')).collect()
}

#[test]
fn a_local_pref_and_a_shut_session_are_first_causes() {
    let Some(lab) = lab() else { return };
    lab.configure("r4", &["route-map r3-in permit 20", "set local-preference 200"]).unwrap();
    settle(&lab, "10.4.0.0/16", Some("65003"));
    assert_first_cause(
        &ask(&lab, &["why", "r6", "10.4.0.0/16"]),
        "r4",
        "+ set local-preference 200",
    );
    let late = ask(&lab, &["why-late", "r6", "10.4.0.0/16"]);
    assert_eq!(late.waits.unwrap()[0].node, "r4", "FRR applies a route-map 5 s later");

    lab.birdc("r3", &["disable", "to_r1"]).unwrap();
    settle(&lab, "10.4.0.0/16", Some("65002"));
    assert_first_cause(&ask(&lab, &["why", "r6", "10.4.0.0/16"]), "r3", "administrative shutdown");
    let logged = lab.ask(&["history", "r4", "config", "--json"]).unwrap();
    let kept = std::fs::read_to_string(lab.dir().join("r4-spool/configuration")).unwrap();
    assert!(kept.contains("password") && !(logged + &kept).contains("lab-only"));

    // An edit of BIRD's file is logged only once it is loaded.
    let file = lab.dir().join("r3/config");
    let edited =
        std::fs::read_to_string(&file).unwrap().replace("password", "description \"r4\"; password");
    let logged = ask(&lab, &["get", "r3", "config"]).tuples;
    std::fs::write(&file, edited).unwrap();
    let has_changed = || anyhow::Ok(ask(&lab, &["get", "r3", "config"]).tuples != logged);
    assert!((0..3).all(|_| !has_changed().unwrap()));
    lab.birdc("r3", &["configure"]).unwrap();
    lab.wait_for("the edit", has_changed).unwrap();
    assert_first_cause(
        &ask(&lab, &["why", "r3", "config"]),
        "r3",
        "description (hidden); password (hidden);",
    );

    // So is one of an included file, and the return to what was loaded before.
    let including = std::fs::read_to_string(&file).unwrap() + "include \"*.conf\";\n";
    let constant = "define A = 7;\nfilter with_a { bgp_med = A; accept; }";
    let edits = [("config", &*including, "+ include"), ("a.conf", constant, "+ define A = 7;")];
    let is_logged =
        |words| anyhow::Ok(lab.ask(&["why", "r3", "config", "--last", "--json"])?.contains(words));
    for (name, text, words) in edits {
        std::fs::write(file.with_file_name(name), text).unwrap();
        lab.birdc("r3", &["configure"]).unwrap();
        lab.wait_for(words, || is_logged(words)).unwrap();
    }
    lab.birdc("r3", &["configure", "undo"]).unwrap();
    lab.wait_for("the undoing", || is_logged("- define A = 7;")).unwrap();
}

#[test]
fn a_withdrawal_a_prefix_list_and_a_cut_link_are_first_causes() {
    let Some(lab) = lab() else { return };
    let six = ask(&lab, &["why", "r3", "2001:db8:ff::1"]);
    assert_first_cause(&six, "r1", "heard(2001:db8:ff::/48");

    lab.configure(
        "r1",
        &["router bgp 65001", "address-family ipv4 unicast", "no network 10.5.0.0/16"],
    )
    .unwrap();
    lab.configure("r4", &["ip prefix-list r5-out seq 10 permit 10.6.0.0/16"]).unwrap();
    settle(&lab, "10.5.0.0/16", None);
    settle(&lab, "10.6.0.0/16", None);
    for (verb, outcomes) in
        [("why", [None; 2]), ("why-not", [Outcome::Withdrawn, Outcome::Filtered].map(Some))]
    {
        let [withdrawn, filtered] =
            ["10.5.0.0/16", "10.6.0.0/16"].map(|it| ask(&lab, &[verb, "r6", it]));
        assert_first_cause(&withdrawn, "r1", "- network 10.5.0.0/16");
        assert_first_cause(&filtered, "r4", "+ ip prefix-list r5-out seq 10 permit 10.6.0.0/16");
        assert_eq!([withdrawn.outcome, filtered.outcome], outcomes);
    }
    assert_first_cause(&ask(&lab, &["why", "r1", "network(10.5.0.0/16)"]), "r1", "- network");
    let effects = ask(&lab, &["effects", "r1", "config"]);
    let lost = effects
        .lost
        .iter()
        .map(|id| vertex(&effects, id))
        .filter(|it| it.tuple.starts_with("route"));
    assert_eq!(lost.count(), 6, "{effects:#?}");

    lab.run("r4", "ip", &["link", "set", "to-r2", "down"]).unwrap();
    settle(&lab, "10.4.0.0/16", Some("65003"));
    assert_first_cause(
        &ask(&lab, &["why", "r6", "10.4.0.0/16"]),
        "r4",
        &Routers::address("r2", "r4"),
    );
}

#[test]
fn history_has_every_flap_and_a_forged_path_marks_only_its_router() {
    let Some(lab) = lab() else { return };
    lab.run("r2", "gobgp", &["global", "rib", "add", "10.9.0.0/16", "aspath", "65001"]).unwrap();
    settle(&lab, "10.9.0.0/16", Some("65002"));
    // FRR counts each change of a best path in its table's version.
    let version = || {
        let shown = lab.vtysh("r6", &["show bgp ipv4 unicast json"]).unwrap();
        serde_json::from_str::<serde_json::Value>(&shown).unwrap()["tableVersion"].as_u64().unwrap()
    };
    let (from, first_version) = (Time::now().to_string(), version());
    for verb in ["disable", "enable"].repeat(40) {
        lab.birdc(OUTSIDE, &[verb, "own"]).unwrap();
        sleep(Duration::from_millis(115));
    }
    settle(&lab, OUTSIDE_PREFIX, Some("65002"));
    let changes = |router, tuple| lab.answer(&["history", router, tuple, "--from", &from]).unwrap();
    let heard = format!("heard({OUTSIDE_PREFIX}, {})", Routers::address(OUTSIDE, "r1"));
    let (first, last) = (changes("r1", &heard), changes("r6", OUTSIDE_PREFIX));
    assert!(first.complete && last.complete);
    assert_eq!((first.change_count, last.change_count), (80, version() - first_version));

    let answer = ask(&lab, &["why", "r6", "10.9.0.0/16", "--save", "forged.json"]);
    let marked = answer
        .vertices
        .iter()
        .filter(|it| it.observed.as_ref().unwrap().basis == Some(Basis::Unexplained));
    assert_eq!(Vec::from_iter(marked.map(|it| &*it.node)), ["r2"], "{answer:#?}");
    assert!(answer.is_clean() && answer.root_causes == answer.unexplained, "{answer:#?}");
    let checked = lab.inquest(&["check", "forged.json", "--roster", "roster.json"]).unwrap();
    assert!(checked.status.success(), "{checked:?}");
}

#[test]
fn five_thousand_prefixes_load_and_nothing_is_unexplained() {
    let Some(lab) = lab() else { return };
    let prefixes =
        Vec::from_iter((0..5_000).map(|at| format!("100.{}.{}.0/24", 64 + at / 256, at % 256)));
    lab.announce(
        &prefixes.iter().map(|prefix| format!("route {prefix} blackhole;\n")).collect::<String>(),
    )
    .unwrap();
    lab.wait_for("the table", || {
        let [observed, real] = tables(&lab, "r6");
        anyhow::ensure!(
            real.len() == 5_004 && observed == real,
            "{} of {}",
            observed.len(),
            real.len()
        );
        Ok(true)
    })
    .unwrap();
    ask(&lab, &["why", "r6", &prefixes[0]]);
    let now = lab.answer(&["get", "r6", "config", "--at", "sealed"]).unwrap().question.to;
    for prefix in prefixes.iter().step_by(83) {
        assert_first_cause(
            &lab.answer(&["why", "r6", prefix, "--at", &now]).unwrap(),
            "r1",
            &format!("heard({prefix}"),
        );
    }
}

#[test]
fn a_tap_or_a_node_that_is_down_gives_a_gap_or_the_true_trail() {
    let Some(mut lab) = lab() else { return };
    let withdraw = |lab: &Routers, prefix: &str| {
        lab.configure(
            "r1",
            &["router bgp 65001", "address-family ipv4 unicast", &format!("no network {prefix}")],
        )
        .unwrap();
        settle(lab, prefix, None);
        let at = Time::now().to_string();
        let answer = lab.answer(&["why", "r6", prefix, "--at", &at]).unwrap();
        let is_at_r4 = answer.missing.iter().all(|gap| gap.node == "r4" && gap.retry);
        assert!(
            !answer.complete
                && is_at_r4
                && answer.root_causes.is_empty()
                && answer.unexplained.is_empty(),
            "{answer:#?}"
        );
        at
    };
    let is_whole = |lab: &Routers| {
        let [observed, real] = tables(lab, "r4");
        Ok(observed == real)
    };
    let outage = Duration::from_secs(30);

    let began = std::time::Instant::now();
    lab.kill("r4-node");
    let at = withdraw(&lab, "10.4.0.0/16");
    sleep(outage.saturating_sub(began.elapsed()));
    lab.start_node("r4").unwrap();
    let why = |lab: &Routers, prefix, at: &str| lab.answer(&["why", "r6", prefix, "--at", at]);
    lab.wait_for("the spool", || Ok(why(&lab, "10.4.0.0/16", &at)?.complete)).unwrap();
    assert_first_cause(&why(&lab, "10.4.0.0/16", &at).unwrap(), "r1", "- network 10.4.0.0/16");
    lab.wait_for("r4's table", || is_whole(&lab)).unwrap();

    let began = std::time::Instant::now();
    lab.kill("r4-tap");
    let at = withdraw(&lab, "10.5.0.0/16");
    assert!(!lab.answer(&["get", "r4", "10.5.0.0/16"]).unwrap().complete);
    assert!(lab.ask(&["status"]).unwrap().contains("FEEDS   nothing from bgp at r4 since"));
    sleep(outage.saturating_sub(began.elapsed()));
    lab.start_tap("r4").unwrap();
    lab.wait_for("r4's table", || is_whole(&lab)).unwrap();
    let answer = why(&lab, "10.5.0.0/16", &at).unwrap();
    assert!(
        !answer.complete && answer.missing.iter().all(|gap| gap.node == "r4" && !gap.retry),
        "{answer:#?}"
    );
    assert!(answer.unexplained.is_empty() && !lab.ask(&["status"]).unwrap().contains("FEEDS"));

    let counted = lab.inquest(&["changes", "route", "--from", &at]).unwrap();
    let screen = String::from_utf8_lossy(&counted.stdout);
    assert!(counted.status.code() == Some(3) && screen.contains("did not run from"), "{counted:?}");

    // BIRD marks the ends of a refresh, so the tap sees all of that session again.
    let blind = format!("blind(heard, {})", Routers::address("r3", "r4"));
    let is_blind = || anyhow::Ok(!lab.answer(&["get", "r4", &blind])?.tuples.is_empty());
    assert!(is_blind().unwrap());
    lab.vtysh("r4", &["clear bgp * in"]).unwrap();
    lab.wait_for("the refresh", || is_blind().map(|it| !it)).unwrap();
    let heard =
        lab.answer(&["get", "r4", &format!("heard(_, {})", Routers::address("r3", "r4"))]).unwrap();
    assert!(heard.complete && heard.tuples.len() == 2, "{heard:#?}");
}

/// `INQUEST_TEST_DATA` names the folder of public data.
#[test]
#[ignore = "a measurement"]
fn measure_real_updates_through_real_daemons() {
    let lab = lab().unwrap();
    let file = Path::new(&std::env::var_os("INQUEST_TEST_DATA").unwrap())
        .join("mrt/ris.rrc06.updates.1427846400.gz");
    let (from, prefixes) = (Time::now().to_string(), lab.replay(&file, 10.0).unwrap());
    sleep(QUIET * 2);
    for router in ["r1", "r4", "r6"] {
        let [observed, real] = tables(&lab, router);
        assert!(observed == real, "{router}");
    }
    let to = lab.answer(&["get", "r6", "config"]).unwrap().question.to;
    let (mut explained, mut changes) = (0, 0);
    for prefix in prefixes.iter().map(ToString::to_string) {
        let answer = lab.answer(&["why", "r6", &prefix, "--from", &from, "--to", &to]).unwrap();
        if answer.root.is_some() {
            assert_first_cause(&answer, "r1", &format!("heard({prefix}, 198.18."));
            (explained, changes) = (explained + 1, changes + answer.change_count);
        }
    }
    println!(
        "{} prefixes; {explained} reached r6, with {changes} changes, and all were traced to their feed",
        prefixes.len()
    );
}

/// r1 hears each prefix from two feeds, and sends it to three peers. `PREFIXES` sets another number.
#[test]
#[ignore = "a measurement"]
fn measure_a_million_prefixes() {
    let count = std::env::var("PREFIXES").map_or(1_000_000, |count| count.parse::<u32>().unwrap());
    let mut lab = lab().unwrap();
    lab.kill("r1-node");
    lab.start_node_with("r1", "state_limit = \"768 MiB\"").unwrap();
    let lists = ["isp", "r2", "r3"]
        .map(|peer| format!("ip prefix-list {peer}-out seq 10 permit 0.0.0.0/0 le 32"));
    lab.configure("r1", &lists.each_ref().map(String::as_str)).unwrap();
    sleep(QUIET);
    let mut speakers = [2, 3, 4, 5, 6]
        .map(|number| lab.speaker(number, 64_000 + u32::from(number), number > 3).unwrap());
    let (mut rng, began) = (rand::rng(), std::time::Instant::now());
    let prefix = |at: u32| {
        format!("{}/24", std::net::Ipv4Addr::from((11 << 24) + (at << 10))).parse().unwrap()
    };
    let mut order = Vec::from_iter(0..count);
    order.shuffle(&mut rng);
    // As in the Internet's table, about seven prefixes share their attributes.
    for group in order.chunks(7) {
        let (group, origin) =
            (Vec::from_iter(group.iter().copied().map(prefix)), rng.random_range(1..60_000));
        for (feed, asn) in speakers.iter_mut().zip([64_002, 64_003]) {
            let transit =
                Vec::from_iter((0..rng.random_range(1..5)).map(|_| rng.random_range(1..3_000)));
            let tags = Vec::from_iter(
                (0..rng.random_range(0..6)).map(|_| asn << 16 | rng.random_range(0..200)),
            );
            feed.announce(&group, &[&[asn][..], &transit, &[origin]].concat(), &tags).unwrap();
        }
    }
    let last = prefix(order[order.len() - 1]);
    let sent = format!("sent({last}, {})", speakers[4].address);
    while !lab.answer(&["get", "r1", &sent]).is_ok_and(|it| it.complete && !it.tuples.is_empty()) {
        assert!(began.elapsed() < Duration::from_secs(900));
        println!("{:.0?}: {}", began.elapsed(), lab.memory("r1"));
    }
    println!("loaded in {:.0?}", began.elapsed());
    sleep(QUIET * 3);
    speakers[..2].iter_mut().for_each(|feed| feed.withdraw(&[last]).unwrap());
    let withdrawn = ask(&lab, &["why", "r1", &sent]);
    assert_first_cause(&withdrawn, "r1", &format!("heard({last}"));
    let mut waits = Vec::from_iter(order.iter().step_by(order.len() / 20).map(|&at| {
        let (sent, began) =
            (format!("sent({}, {})", prefix(at), speakers[3].address), std::time::Instant::now());
        let answer = lab.answer(&["why", "r1", &sent, "--at", &withdrawn.question.to]).unwrap();
        let wait = began.elapsed();
        assert_first_cause(&answer, "r1", &format!("heard({}", prefix(at)));
        wait
    }));
    waits.sort();
    println!(
        "why: median {:.0?}, longest {:.0?}; {}",
        waits[waits.len() / 2],
        waits[waits.len() - 1],
        lab.memory("r1")
    );
    println!(
        "the other nodes: {}",
        ["r2", "r3", "r4", "r5", "r6"].map(|it| lab.memory(it)).join("; ")
    );
}
