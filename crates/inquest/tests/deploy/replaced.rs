//! A log that is sealed anew after a rollback, without blocks that one of its witnesses has.

use std::fs;

use inquest_roster::{COPIES, NodeId};

use crate::founding::lose_disk;
use crate::site::{Site, eventually};

const WRITE: &str = "originate(10.4.0.0/16)";

/// The node is correct, and would admit the loss if it ran.
#[test]
fn a_node_that_is_down_when_a_rollback_is_proven_has_a_gap() {
    let (mut site, restored, [owner, _], at) = write_after_a_backup();
    site.kill("r-7");
    restored.iter().for_each(|name| site.kill(name));
    restored.iter().for_each(|name| lose_disk(&site, name));
    restored.iter().for_each(|name| site.start(name));
    eventually("a write in the new history", || {
        let mut put = site.command(&["put", &owner, "originate(10.5.0.0/16)"]);
        put.output().unwrap().status.success()
    });
    site.sealed_now();
    site.kill(&owner);
    site.start("r-7");
    eventually("the halt", || site.printed(&["status"]).contains("inquest recover"));
    let halted = site.command(&["get", &owner, WRITE, "--at", &at]).output().unwrap();
    assert_eq!(halted.status.code(), Some(3), "a confirmed write is denied: {halted:?}");
    site.recover(&restored);
    let questions: [&[&str]; 3] = [
        &["get", &owner, WRITE, "--at", &at],
        &["audit", &owner, "--from", &at, "--to", &at],
        &["changes", "originate", "--node", &owner, "--from", &at, "--to", &at],
    ];
    for question in questions {
        let output = site.command(question).arg("--json").output().unwrap();
        assert_eq!(output.status.code(), Some(3), "a confirmed write is denied: {output:?}");
        assert!(String::from_utf8_lossy(&output.stdout).contains("writes from"), "{output:?}");
    }
}

/// Gives the nodes that have a backup, the owner of the write and its first witness, and a time after it.
fn write_after_a_backup() -> (Site, Vec<String>, [String; 2], String) {
    let mut site = Site::running(8);
    // r-7 is no notary, and keeps its disk.
    let restored: Vec<_> = (0..7).map(|number| format!("r-{number}")).collect();
    let rosters = site.dir.rosters().unwrap();
    let witnesses = |node| rosters.duties().witness_line(node).take(COPIES).collect::<Vec<_>>();
    let node = (0..7).map(NodeId).find(|&it| !witnesses(it).contains(&NodeId(7))).unwrap();
    let [owner, witness] = [node, witnesses(node)[0]].map(|it| restored[it.index()].clone());
    restored.iter().for_each(|name| site.kill(name));
    for name in &restored {
        site.copy(&format!("nodes/{name}"), &format!("{name}.backup"));
    }
    restored.iter().for_each(|name| site.start(name));
    restored.iter().for_each(|name| site.await_ready(name));
    site.put(&owner, WRITE);
    let at = site.sealed_now().to_string();
    (site, restored, [owner, witness], at)
}

#[test]
fn a_replaced_time_is_a_gap_without_the_owners_help() {
    let (mut site, restored, [owner, witness], at) = write_after_a_backup();
    let (owner, witness, node) = (&owner, &witness, site.node(&owner));
    restored.iter().for_each(|name| site.kill(name));
    let copy = format!("nodes/{witness}/logs/{}", node.0);
    site.copy(&copy, "copy");
    restored.iter().for_each(|name| lose_disk(&site, name));
    restored.iter().for_each(|name| site.start(name));
    site.recover(&restored);
    restored.iter().for_each(|name| site.await_ready(name));
    site.put(owner, "originate(10.5.0.0/16)");
    [owner, witness].iter().for_each(|name| site.kill(name));
    fs::remove_dir_all(site.path(&copy)).unwrap();
    site.copy("copy", &copy);
    site.start(witness);

    let questions: [&[&str]; 3] = [
        &["get", owner, WRITE, "--at", &at],
        &["find", WRITE, "--at", &at],
        &["changes", "originate", "--node", owner, "--from", &at, "--to", &at],
    ];
    for question in questions {
        let output = site.command(question).arg("--json").output().unwrap();
        assert_eq!(output.status.code(), Some(3), "a confirmed write is denied: {output:?}");
        assert!(String::from_utf8_lossy(&output.stdout).contains("writes from"), "{output:?}");
    }
    assert!(site.faults().iter().all(|fault| fault.kind != inquest_check::FaultKind::Lied));
}
