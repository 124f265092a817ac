//! An operator's commands, as docs/questions.md and docs/incident.md give them.

mod common;

use common::{Cluster, Ran, eventually, root_causes};
use inquest_check::answer::{Kind, Outcome};
use inquest_net::{Dir, read_key};
use inquest_roster::SecretKey;
use serde_json::json;

/// `r-3` reaches `r-0` through `r-1` at cost 2, or through `r-2` at cost 10.
const DIAMOND: &str = "r-0 r-1 1\nr-1 r-3 1\nr-0 r-2 5\nr-2 r-3 5\nr-3 r-4 1\n";
const ORIGIN: &str = "originate(10.4.0.0/16)";
const ROUTE: &str = "route(10.4.0.0/16)";
const NEAR: &str = "route(10.4.0.0/16, r-1, 2, [r-3, r-1, r-0])";
const BEHIND_NEAR: &str = "route(10.4.0.0/16, r-3, 3, [r-4, r-3, r-1, r-0])";
const FAR: &str = "route(10.4.0.0/16, r-2, 10, [r-3, r-2, r-0])";

#[test]
fn a_flip_and_its_return_are_found_by_every_question() {
    let cluster = routed();
    let dropped = cluster.ask(&["drop", "r-1", "link(r-0)", "--why", "new optics"]).ok().json();
    let dropped = dropped["time"].as_str().unwrap();
    cluster.await_tuples("r-1", ROUTE, &["route(10.4.0.0/16, r-3, 11, [r-1, r-3, r-2, r-0])"]);
    let while_far = cluster.await_tuples("r-3", ROUTE, &[FAR]);
    cluster.write("put", "r-1", "link(r-0, 1)");
    let end = cluster.await_tuples("r-4", ROUTE, &[BEHIND_NEAR]);

    let history = cluster.ask(&["history", "r-3", ROUTE, "--from", dropped, "--to", &end]).ok();
    let changes = history.answer().changes;
    assert_eq!(changes.iter().map(|change| &change.tuple).collect::<Vec<_>>(), [FAR, NEAR]);

    let saved = cluster.path("flip.json");
    let flip = cluster.run(&["why", "--event", &changes[0].id, "--save", &saved]).ok();
    says(&flip, "r-3  10.4.0.0/16 is reached via r-1 at cost 2  ->  via r-2 at cost 10\n");
    says(&flip, "CAUSE   r-1 dropped link(r-0, 1) (by operator: new optics)  (self-reported)\n");
    assert_eq!(cluster.run(&["show", &saved]).ok().stdout, flip.stdout);
    says(&cluster.run(&["show", &saved, "--unfold", "root"]).ok(), "received the withdrawal of");
    let unfolded = cluster.ask(&["show", &saved, "--unfold", "root", "--depth", "0"]).ok().json();
    assert_eq!(unfolded["vertices"][0]["tuple"], FAR);

    let back =
        cluster.run(&["why", "r-3", "route(10.4.9.9)", "--around", &while_far, "--last"]).ok();
    says(&back, "won on cost, runner-up: via r-2 at cost 10\n");
    says(&back, &format!("changes matched; this explains the last, {}\n", changes[1].id));
    let repeated = shlex::split(back.stdout.rsplit("ASKED   inquest ").next().unwrap()).unwrap();
    let repeated: Vec<_> = repeated.iter().map(String::as_str).collect();
    assert_eq!(cluster.run(&repeated).ok().stdout, back.stdout);

    let first = cluster.ask(&["why", "r-3", ROUTE, "--change", "appear", "--at", &end]).ok();
    assert_eq!(root_causes(&first.answer())[0], ("r-0", Kind::Input, ORIGIN));
    let quiet = cluster.run(&["why", "r-2", ROUTE, "--from", dropped, "--to", &end]).ok();
    assert!(quiet.stdout.starts_with("NONE "), "{quiet}");
    says(&quiet, "NEAREST ");

    let found = cluster.ask(&["find", "route(_, r-2)", "--at", &while_far]).ok().json();
    assert_eq!(found["nodes"], json!(["r-3"]));
    let lost = cluster.ask(&["why-not", "r-3", "route(10.4.0.0/16, r-2)", "--at", &end]).ok();
    assert_eq!(lost.answer().outcome, Some(Outcome::LostSelection));
    let stayed = cluster.ask(&["why-not", "r-3", ROUTE, "--gone", "--at", &end]).ok();
    assert_eq!(stayed.answer().outcome, Some(Outcome::NeverRetracted));
    let effects = cluster.run(&["effects", "r-1", "link(r-0)", "--at", &end]).ok();
    says(&effects, "LIVE    3 of route, on r-1, r-3, r-4\n");
}

#[test]
fn after_a_flap_why_not_names_the_last_retraction() {
    let cluster = Cluster::up(&["--nodes", "8", "--seed", "3"]);
    let from = cluster.write("put", "r-0", ORIGIN);
    for _ in 0..10 {
        cluster.write("drop", "r-0", ORIGIN);
        cluster.write("put", "r-0", ORIGIN);
    }
    cluster.write("drop", "r-0", ORIGIN);
    let end = eventually(|| match cluster.ask(&["find", ROUTE]).tried()?.answer() {
        found if found.tuples.is_empty() => Ok(found.question.to),
        found => Err(format!("{:?} remain", found.tuples)),
    });
    let flaps = cluster.run(&["why", "r-0", ROUTE, "--from", &from, "--to", &end]).ok();
    says(&flaps, "came and went; 22 changes\nCAUSE   r-0 dropped originate(10.4.0.0/16)");
    let older = cluster.run(&["why", "r-0", ROUTE, "--lookback", "1ms"]).ok();
    assert!(older.stdout.starts_with("NONE ") && older.stdout.contains(", back to 20"), "{older}");
    for node in ["r-1", "r-4", "r-7"] {
        let absent = cluster.ask(&["why-not", node, ROUTE, "--at", &end]).ok().answer();
        assert_eq!(root_causes(&absent)[0], ("r-0", Kind::Retract, ORIGIN), "at {node}");
    }
}

#[test]
fn a_rotation_that_was_signed_offline_clears_no_liar() {
    let cluster = routed();
    cluster.run(&["lab", "lie", "r-2", "false-send", "--about", ROUTE, "--to", "r-3"]).ok();
    cluster.write("put", "r-3", "link(r-2, 1)");
    eventually(|| {
        let faults = cluster.ask(&["faults"]).tried()?;
        (faults.json()["faults"][0]["node"] == "r-2").then_some(()).ok_or(faults.to_string())
    });
    let dir = Dir::new(cluster.dir());
    let (rosters, root) = (dir.rosters().unwrap(), read_key(&dir.root_key_path()).unwrap());
    let mut next = rosters.latest().clone();
    (next.version, next.nodes[2].key) = (next.version + 1, SecretKey::from_seed([7; 32]).public());
    dir.keep_rosters(&rosters.extended(&root, next).unwrap()).unwrap();

    let push = cluster.run(&["roster", "push"]).exits(1);
    assert!(push.stderr.contains("r-2 is a proven liar"), "{push}");
    cluster.run(&["roster", "quarantine", "r-2"]).ok();
    cluster.await_tuples("r-3", ROUTE, &[NEAR]);
}

#[test]
fn a_liar_is_thrown_out_and_a_rebuilt_machine_starts_with_a_clean_name() {
    let cluster = routed();
    cluster.run(&["lab", "lie", "r-2", "false-send", "--about", ROUTE, "--to", "r-3"]).ok();
    cluster.write("put", "r-3", "link(r-2, 1)");
    let (answer, proofs) = (cluster.path("answer.json"), cluster.path("proofs"));
    eventually(|| {
        let why = cluster.ask(&["why", "r-4", ROUTE, "--save", &answer]);
        let faults = cluster.ask(&["faults", "--save", &proofs]).tried()?;
        let named = why.code == 4 && faults.json()["faults"][0]["node"] == "r-2";
        named.then_some(()).ok_or(format!("{why}{faults}"))
    });
    let effects = cluster.run(&["effects", "r-2"]).exits(4);
    assert!(effects.stdout.starts_with("TAINTED "), "{effects}");
    says(&effects, "of route, on r-3, r-4");

    let faults = cluster.run(&["faults"]).ok();
    says(&faults, "r-2 told r-3 \"10.4.0.0/16 is offered to r-3 at cost 0\"");
    says(&faults, "inquest roster quarantine r-2");

    let rotation = cluster.run(&["roster", "rotate", "r-2"]).exits(1);
    assert!(rotation.stderr.contains("r-2 is a proven liar"), "{rotation}");

    cluster.run(&["roster", "quarantine", "r-2"]).ok();
    cluster.await_tuples("r-3", ROUTE, &[NEAR]);
    says(&cluster.run(&["status"]).ok(), "LIARS   r-2\nLOST    none\nBARRED  r-2\n");
    eventually(|| {
        let get = cluster.run(&["get", "r-2", ROUTE]);
        get.stdout.contains("the roster excludes it").then_some(()).ok_or(get.to_string())
    });

    let rest = eventually(|| match cluster.ask(&["find", ROUTE]) {
        found if found.code == 0 => Ok(found.answer()),
        found => Err(found.to_string()),
    });
    assert!(rest.nodes.contains(&"r-3".into()) && !rest.nodes.contains(&"r-2".into()));
    cluster.run(&["changes", "route"]).ok();
    cluster.run(&["why-not", "r-4", "route(10.77.0.0/16)"]).ok();
    let lost = cluster.ask(&["why-not", "r-3", "route(10.4.0.0/16, r-2)"]).ok().answer();
    assert_eq!(root_causes(&lost)[0], ("r-3", Kind::Reset, "reset(r-2)"));
    let effects = cluster.ask(&["effects", "r-2"]).exits(4).answer();
    assert!(effects.vertices.iter().any(|vertex| vertex.node == "r-4"));
    assert!(effects.missing.iter().all(|gap| gap.node == "r-2") && !effects.complete);

    cluster.kill("r-2");
    std::fs::remove_dir_all(cluster.data_path("r-2")).unwrap();
    std::fs::remove_dir_all(cluster.path("orders/r-2")).unwrap();
    cluster.run(&["roster", "readmit", "r-2"]).ok();
    cluster.run(&["lab", "start", "r-2"]).ok();
    cluster.await_tuples("r-3", "advert(r-2, _)", &["advert(r-2, 10.4.0.0/16, 5, [r-2, r-0])"]);

    let again = cluster.ask(&["find", ROUTE, "--at", &rest.question.to]).ok().answer();
    assert_eq!(again.digest, rest.digest, "the readmission changed an answer about the past");
    assert!(cluster.ask(&["find", "link(r-0)"]).ok().answer().nodes.contains(&"r-2".into()));

    // The old lie is still in its log, but finding it again does not count against the new key.
    cluster.run(&["audit", "r-2"]).exits(4);
    let status = cluster.ask(&["status"]).ok().json();
    assert_eq!(
        (&status["faults"], &status["former_faults"][0]["node"]),
        (&json!([]), &json!("r-2"))
    );
    cluster.run(&["check", &answer]).ok();
    cluster.run(&["check", &format!("{proofs}/r-2.lied.json")]).ok();
}

#[test]
fn each_mistake_has_its_exit_code_and_names_a_fix() {
    let cluster = Cluster::line(4);
    let future = "2099-01-01T00:00:00Z";
    for (command, code, fix) in [
        (&["why", "r-33", ROUTE][..], 2, "the nearest name is `r-3`"),
        (&["why", ROUTE, "r-3"], 2, "the node comes first"),
        (&["why", "r-3", "rout(_)"], 2, "did you mean `route`?"),
        (&["get", "r-3", "route(10.4.0.1/16)"], 2, "did you mean 10.4.0.0/16?"),
        (&["why", "r-3", ROUTE, "--at", "3pm"], 2, "write 03:12"),
        (&["why", "--event", "e7c1"], 2, "`history` lists them"),
        (&["why", "--event", "r-3@1", "--change", "flip"], 2, "cannot be used with"),
        (&["put", "r-3", NEAR], 2, "only inputs can be given"),
        (&["lab", "start", "r3"], 2, "the nearest name is `r-3`"),
        (&["lab", "lie", "r-3", "drip", "--about", "rout"], 2, "did you mean `route`?"),
        (&["why", "r-3", ROUTE, "--at", future], 5, "newer than the sealed horizon"),
        (&["audit", "r-3", "--at", future], 5, "newer than the sealed horizon"),
        (&["find", ROUTE, "--at", "31d ago"], 6, "history is kept back to"),
        (&["audit", "r-3", "--at", "-31d"], 6, "history is kept back to"),
        (&["check", &cluster.path("links.txt")], 1, "not a saved answer or evidence"),
    ] {
        let ran = cluster.ask(command).exits(code);
        assert!(ran.stderr.contains(fix), "{ran}");
        assert_eq!(ran.json()["exit"], code);
    }
}

#[test]
fn a_saved_answer_checks_after_windows_has_rewritten_it() {
    let cluster = Cluster::line(4);
    cluster.run(&["why", "r-1", "link(r-0)", "--save", &cluster.path("saved.json")]).ok();
    let rewrite = |name: &str| {
        let text = std::fs::read_to_string(cluster.path(name)).unwrap().replace('\n', "\r\n");
        let units = "\u{feff}".encode_utf16().chain(text.encode_utf16());
        cluster.file(&format!("{name}.16"), Vec::from_iter(units.flat_map(u16::to_le_bytes)))
    };
    cluster.run(&["check", &rewrite("saved.json"), "--roster", &rewrite("roster.json")]).ok();
}

fn routed() -> Cluster {
    let cluster = Cluster::with_links(DIAMOND);
    cluster.write("put", "r-0", ORIGIN);
    cluster.await_tuples("r-4", ROUTE, &[BEHIND_NEAR]);
    cluster.await_tuples("r-3", "advert(r-2, _)", &["advert(r-2, 10.4.0.0/16, 5, [r-2, r-0])"]);
    cluster
}

#[track_caller]
fn says(ran: &Ran, text: &str) {
    assert!(ran.stdout.contains(text), "no `{text}` in {ran}");
}
