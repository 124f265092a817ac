//! A log that is sealed anew after a rollback, without blocks that one of its witnesses has.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;

use inquest_check::{Evidence, Kept, KeptHeads};
use inquest_net::{Request, Response, read_key};
use inquest_roster::{COPIES, Incarnation, NodeId, Signer};

use crate::founding::lose_disk;
use crate::site::{Site, eventually};

const WRITE: &str = "originate(10.4.0.0/16)";

#[test]
fn a_witness_makes_the_replaced_time_a_gap_without_the_owners_help() {
    replace_the_past(|_, _, _| {});
}

#[test]
fn a_thief_of_its_old_key_cannot_fill_the_places_for_its_heads() {
    replace_the_past(|site, owner, witness| {
        let (key, rosters) = (read_key(&site.dir.key_path(witness)), site.dir.rosters().unwrap());
        let thief = Signer::new(key.unwrap(), &rosters, site.node(witness), Incarnation([7; 8]));
        site.run(&["roster", "rotate", witness]);
        site.await_exit(witness);
        site.start(witness);
        site.await_ready(witness);
        let notaries = rosters.duties().notaries().iter().map(|&it| rosters.latest().name(it));
        let notaries: Vec<_> = notaries.collect();
        let Ok(Response::Rollbacks(proofs)) = site.call(&notaries[0], &Request::Rollbacks) else {
            panic!("no proof of the rollback");
        };
        // More than notaries and askers have places for, each with a true head that makes no gap.
        let (owner, mut roots) = (site.node(owner), BTreeSet::new());
        eventually("the thief's heads", || {
            let asked = site.call(&notaries[0], &Request::Seal { after: None });
            let Ok(Response::Seal(Some(seal))) = asked else { return false };
            let head = seal.table.row(owner).unwrap().head.clone();
            if roots.insert(head.body.root) {
                let heads = thief.sign(KeptHeads { owner, heads: vec![head] });
                let kept = Kept { rollback: proofs[0].clone().map(Arc::new), heads };
                let accusation = Request::Accuse(Box::new(Evidence::Kept(Box::new(kept))));
                notaries.iter().for_each(|it| drop(site.call(it, &accusation).unwrap()));
            }
            roots.len() > 8
        });
    });
}

#[test]
fn no_question_is_answered_until_witnesses_have_had_time_to_publish() {
    replace_the_past(|site, owner, _| {
        site.run(&["get", owner, WRITE]);
        let rosters = site.dir.rosters().unwrap();
        let is_old = |&&notary: &&NodeId| {
            let age = site.call(&rosters.latest().name(notary), &Request::RollbackAge).unwrap();
            matches!(age, Response::RollbackAge(Some(age_ms)) if age_ms > 10_000)
        };
        assert!(rosters.duties().notaries().iter().filter(is_old).count() >= 3);
    });
}

#[test]
fn a_restart_does_not_make_a_rollback_new_again() {
    replace_the_past(|site, owner, _| {
        let age = |site: &Site| match site.call(owner, &Request::RollbackAge) {
            Ok(Response::RollbackAge(age_ms)) => age_ms,
            other => panic!("{other:?}"),
        };
        eventually("an old rollback", || age(site) > Some(14_000));
        site.kill(owner);
        site.start(owner);
        site.await_ready(owner);
        let proofs = site.call(owner, &Request::Rollbacks);
        assert!(matches!(proofs, Ok(Response::Rollbacks(proofs)) if !proofs.is_empty()));
        assert_eq!(age(site), None);
    });
}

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
    for name in restored.iter().filter(|&name| *name != owner) {
        eventually("the proof of the rollback", || {
            let proofs = site.call(name, &Request::Rollbacks);
            matches!(proofs, Ok(Response::Rollbacks(proofs)) if !proofs.is_empty())
        });
    }
    let questions: [&[&str]; 3] = [
        &["get", &owner, WRITE, "--at", &at],
        &["audit", &owner, "--from", &at, "--to", &at],
        &["changes", "originate", "--node", &owner, "--from", &at, "--to", &at],
    ];
    for question in questions {
        let output = site.command(question).arg("--json").output().unwrap();
        assert_eq!(output.status.code(), Some(3), "a confirmed write is denied: {output:?}");
        assert!(String::from_utf8_lossy(&output.stdout).contains("it lacked writes"), "{output:?}");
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

/// `meanwhile` gets the owner and the witness, while that has yet to find its old copy.
fn replace_the_past(meanwhile: impl Fn(&mut Site, &str, &str)) {
    let (mut site, restored, [owner, witness], at) = write_after_a_backup();
    let (owner, witness, node) = (&owner, &witness, site.node(&owner));
    restored.iter().for_each(|name| site.kill(name));
    let copy = format!("nodes/{witness}/logs/{}", node.0);
    site.copy(&copy, "copy");
    restored.iter().for_each(|name| lose_disk(&site, name));
    restored.iter().for_each(|name| site.start(name));
    restored.iter().for_each(|name| site.await_ready(name));
    site.put(owner, "originate(10.5.0.0/16)");
    meanwhile(&mut site, owner, witness);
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
