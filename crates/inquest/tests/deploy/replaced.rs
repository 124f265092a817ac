//! A log that is sealed anew after a rollback, without blocks that one of its witnesses has.

use std::fs;

use inquest_roster::{COPIES, NodeId};

use crate::founding::lose_disk;
use crate::site::{Site, eventually};

const WRITE: &str = "originate(10.4.0.0/16)";

#[test]
fn a_witness_makes_the_replaced_time_a_gap_without_the_owners_help() {
    let mut site = Site::running(8);
    // r-7 is no notary, and keeps its disk.
    let restored: Vec<_> = (0..7).map(|number| format!("r-{number}")).collect();
    let rosters = site.dir.rosters().unwrap();
    let witnesses = |node| rosters.duties().witness_line(node).take(COPIES).collect::<Vec<_>>();
    let node = (0..7).map(NodeId).find(|&it| !witnesses(it).contains(&NodeId(7))).unwrap();
    let [owner, witness] = [node, witnesses(node)[0]].map(|it| &restored[it.index()]);
    restored.iter().for_each(|name| site.kill(name));
    for name in &restored {
        site.copy(&format!("nodes/{name}"), &format!("{name}.backup"));
    }
    restored.iter().for_each(|name| site.start(name));
    restored.iter().for_each(|name| site.await_ready(name));
    site.put(owner, WRITE);
    let at = site.sealed_now().to_string();

    restored.iter().for_each(|name| site.kill(name));
    let copy = format!("nodes/{witness}/logs/{}", node.0);
    site.copy(&copy, "copy");
    restored.iter().for_each(|name| lose_disk(&site, name));
    restored.iter().for_each(|name| site.start(name));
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
        eventually("the gap", || {
            let output = site.command(question).arg("--json").output().unwrap();
            let text = String::from_utf8_lossy(&output.stdout);
            output.status.code() == Some(3) && text.contains("lacks blocks that it had signed")
        });
    }
    assert!(site.faults().iter().all(|fault| fault.offence != "kept-heads"));
}
