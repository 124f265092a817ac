//! Nothing is done for an operator who has been revoked, or has left.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use inquest_net::{CallError, Client, Request, Response, read_key};
use inquest_roster::SecretKey;
use serde_json::json;
use tokio::time::timeout;

use crate::site::{Site, eventually};

const TUPLE: &str = "originate(10.66.0.0/16)";

fn allow(site: &Site, name: &str) -> SecretKey {
    let public = site.run(&["keygen", "other.key"])["key"].as_str().unwrap().to_owned();
    site.run(&["roster", "allow", name, &public, "--write"]);
    read_key(&site.path("other.key")).unwrap()
}

fn is_shut_out(site: &Site, key: &SecretKey, name: &str) -> bool {
    let reply = site.call_as(key.clone(), name, &Request::Status);
    matches!(reply, Err(CallError::Unreachable(why)) if why.contains("does not list this key"))
}

/// Sends a write to `r-0`, which cannot record without `r-1`. Then does `meanwhile`, and ends the call.
fn assert_waiting_write_is_dropped(meanwhile: fn(&Site)) {
    let mut site = Site::new(2);
    let bob = allow(&site, "bob");
    site.start("r-0");
    eventually("r-0", || site.status("r-0").is_some());
    let (client, node) = (Client::new(site.dir.rosters().unwrap(), bob), site.node("r-0"));
    let (runtime, write) = (tokio::runtime::Runtime::new().unwrap(), site.write_request(TUPLE));
    runtime.block_on(async {
        let mut call = Box::pin(client.call(node, &write));
        assert!(timeout(Duration::ZERO, &mut call).await.is_err());
        client.call(node, &Request::Status).await.unwrap();
        meanwhile(&site);
        drop(call);
        // By the reply to this, the node has read all that came before.
        let _ = client.call(node, &Request::Status).await;
    });

    site.start("r-1");
    site.await_ready("r-0");
    site.put("r-0", "originate(10.1.0.0/16)");
    let held = site.run(&["get", "r-0", "originate(_)"]);
    assert_eq!(held["tuples"], json!(["originate(10.1.0.0/16)"]));
}

#[test]
fn a_waiting_write_ends_with_its_call() {
    assert_waiting_write_is_dropped(|_| {});
}

#[test]
fn a_waiting_write_ends_with_its_operators_rights() {
    assert_waiting_write_is_dropped(|site| drop(site.run(&["roster", "revoke", "bob"])));
}

#[test]
fn a_node_that_cannot_save_a_revocation_obeys_it_and_saves_it_later() {
    let site = Site::running(4);
    let (bob, obstacle) = (allow(&site, "bob"), site.dir.data_path("r-0").join("roster.new"));
    fs::create_dir(&obstacle).unwrap();
    assert_eq!(site.run(&["roster", "revoke", "bob"])["missed"], json!(["r-0"]));
    assert!(is_shut_out(&site, &bob, "r-0"));
    fs::remove_dir(obstacle).unwrap();
    eventually("the version", || site.status("r-0").unwrap().roster_version == 2);
}

#[test]
fn a_key_that_was_taken_off_the_roster_gets_no_other_role() {
    let mut site = Site::new(4);
    let address = site.free_address().to_string();
    let revoked = hex::encode(allow(&site, "bob").public().0);
    let replaced = hex::encode(site.dir.rosters().unwrap().latest().nodes[0].key.0);
    site.run(&["roster", "revoke", "bob"]);
    site.run(&["roster", "rotate", "r-0"]);
    site.run(&["roster", "quarantine", "r-3"]);
    for change in [&["readmit", "r-3"][..], &["rotate", "r-1"], &["add", "r-4", &address]] {
        site.refuse(&[&["roster"], change, &["--key", &revoked]].concat(), "bob has had that key");
    }
    site.refuse(&["roster", "allow", "eve", &replaced], "r-0 has had that key");
    site.run(&["roster", "allow", "bob", &revoked]);
}

#[test]
fn an_older_roster_file_lets_nobody_back_in() {
    let mut site = Site::new(1);
    let (bob, older) = (allow(&site, "bob"), fs::read(site.dir.roster_path()).unwrap());
    site.run(&["roster", "revoke", "bob"]);
    site.start("r-0");
    site.await_ready("r-0");
    site.kill("r-0");
    fs::write(site.path("r-0.json"), older).unwrap();
    site.start("r-0");
    eventually("r-0", || site.status("r-0").is_some());
    assert!(is_shut_out(&site, &bob, "r-0"));
}

#[test]
fn a_starting_node_serves_no_log_before_its_peers_could_tell_of_a_revocation() {
    let mut site = Site::new(4);
    let (bob, owner) = (allow(&site, "bob"), site.node("r-0"));
    let started = Instant::now();
    site.start("r-0");
    let read = Request::Blocks { owner, from: 0, until: 1 };
    eventually("the blocks", || site.call_as(bob.clone(), "r-0", &read).is_ok());
    assert!(started.elapsed() >= Duration::from_millis(1_500));
}

/// It sees just what the last running node of a fleet with no revocation sees, and that must answer.
#[test]
#[should_panic(expected = "the revoked key was served")]
fn known_issue_a_node_that_missed_a_revocation_refuses_that_key_before_it_reaches_a_peer() {
    let mut site = Site::running(4);
    let (bob, owner) = (allow(&site, "bob"), site.node("r-0"));
    site.kill("r-0");
    assert_eq!(site.run(&["roster", "revoke", "bob"])["missed"], json!(["r-0"]));
    ["r-1", "r-2", "r-3"].iter().for_each(|name| site.kill(name));
    site.start("r-0");
    let read = Request::Blocks { owner, from: 0, until: 1 };
    eventually("a listed key's read", || site.call("r-0", &read).is_ok());
    let was_served = site.call_as(bob.clone(), "r-0", &read).is_ok();

    site.start("r-1");
    eventually("one peer to end that", || is_shut_out(&site, &bob, "r-0"));
    assert!(!was_served, "the revoked key was served");
}

/// A node checks a seal against its roster version, so it then learns of the revocation before it confirms.
#[test]
fn a_revocation_that_misses_a_node_returns_only_once_it_is_sealed() {
    let mut site = Site::running(5);
    allow(&site, "bob");
    site.kill("r-0");
    let revoked = site.run(&["roster", "revoke", "bob"]);
    assert_eq!(revoked["missed"], json!(["r-0"]));
    let is_sealed = |name: &&str| match site.call(name, &Request::Seal { after: None }) {
        Ok(Response::Seal(Some(seal))) => revoked["version"] == seal.header.roster_version,
        _ => false,
    };
    assert!(OTHERS.iter().any(is_sealed));
}

const OTHERS: [&str; 4] = ["r-1", "r-2", "r-3", "r-4"];

/// Revokes a key while `r-0` is paused, and sends its write once that node runs again. If it `is_cut_off`,
/// the others stand still until it has logged that. Says whether the write stands in the end.
fn does_revoked_write_stand(is_cut_off: bool) -> bool {
    let site = Site::running(5);
    let client = Client::new(site.dir.rosters().unwrap(), allow(&site, "bob"));
    let (runtime, node) = (tokio::runtime::Runtime::new().unwrap(), site.node("r-0"));
    runtime.block_on(client.call(node, &Request::Status)).unwrap();
    site.signal("r-0", "STOP");
    assert_eq!(site.run(&["roster", "revoke", "bob"])["missed"], json!(["r-0"]));
    OTHERS.iter().filter(|_| is_cut_off).for_each(|name| site.signal(name, "STOP"));
    let write = site.write_request(TUPLE);
    let reply = runtime.block_on(async {
        let mut call = Box::pin(client.call(node, &write));
        assert!(timeout(Duration::from_millis(100), &mut call).await.is_err());
        site.signal("r-0", "CONT");
        if is_cut_off {
            site.await_holding("r-0", TUPLE, true);
            OTHERS.iter().for_each(|name| site.signal(name, "CONT"));
        }
        call.await
    });
    assert!(reply.is_err(), "the write was confirmed");
    eventually("r-0 to record", || {
        site.call("r-0", &site.write_request("originate(10.1.0.0/16)")).is_ok()
    });
    site.run(&["get", "r-0", "originate(_)"])["tuples"].to_string().contains(TUPLE)
}

#[test]
fn a_node_that_wakes_logs_no_write_of_a_key_that_was_revoked_meanwhile() {
    assert!(!does_revoked_write_stand(false));
}

/// It must go on recording, as a node that is cut off from a fleet with no revocation must.
#[test]
#[should_panic(expected = "the revoked key's write stands")]
fn known_issue_a_node_that_is_cut_off_logs_no_write_of_a_revoked_key() {
    assert!(!does_revoked_write_stand(true), "the revoked key's write stands");
}

#[test]
fn nodes_that_are_out_and_still_run_learn_of_a_revocation() {
    let site = Site::running(6);
    let bob = allow(&site, "bob");
    site.run(&["roster", "retire", "r-0"]);
    site.run(&["roster", "quarantine", "r-3"]);
    site.run(&["roster", "revoke", "bob"]);
    assert!(is_shut_out(&site, &bob, "r-0") && is_shut_out(&site, &bob, "r-3"));
}

#[test]
fn other_users_of_the_machine_cannot_read_a_data_folder() {
    let site = Site::running(1);
    assert_eq!(
        fs::metadata(site.dir.data_path("r-0")).unwrap().permissions().mode() & 0o777,
        0o700
    );
}
