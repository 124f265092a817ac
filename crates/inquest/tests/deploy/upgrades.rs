//! Roster changes in a cluster that release 0.2.0 has founded, beside its nodes and its command.

use std::sync::Arc;

use bytes::Bytes;
use inquest_net::{
    Call, Former, Handler, Lane, Mesh, Refusal, Request, Response, Status, read_key,
};
use inquest_roster::{Format, NodeId, Roster, decode};
use tokio::runtime::Runtime;

use crate::site::{Site, eventually};

/// Answers roster commands as a node of 0.2.0 does, and does nothing else.
struct OldNode(Status);

impl Handler for OldNode {
    fn call(&self, call: Call) {
        call.responder.send(&match decode(&call.request) {
            Ok(Request::Status) => Response::Status(Box::new(self.0.clone())),
            Ok(Request::Adopt(_)) => Response::Done,
            _ => Response::Refused(Refusal::unreadable()),
        });
    }

    fn message(&self, _: NodeId, _: Lane, _: Bytes) -> bool {
        true
    }

    fn message_of_former(&self, _: NodeId, _: Former, _: Lane, _: Bytes) -> bool {
        true
    }

    fn connected(&self, _: NodeId) {}

    fn offered(&self, _: Bytes) {}
}

/// Puts an [`OldNode`] in the place of `name`, until the runtime is dropped.
fn downgrade(site: &mut Site, name: &str) -> Runtime {
    let (old, rosters) = (OldNode(site.status(name).unwrap()), site.dir.rosters().unwrap());
    site.kill(name);
    let address = rosters.latest().member(site.node(name)).unwrap().address.clone();
    let (key, runtime) = (read_key(&site.dir.key_path(name)).unwrap(), Runtime::new().unwrap());
    runtime.block_on(async {
        let listener = tokio::net::TcpListener::bind(address).await.unwrap();
        tokio::spawn(Mesh::new(key, rosters, 0, Arc::new(old)).unwrap().listen(listener));
    });
    runtime
}

#[test]
fn beside_an_old_node_no_version_is_signed_that_could_be_taken_for_another() {
    let mut site = Site::founded_in_the_first_format(4);
    let (old, address) = (downgrade(&mut site, "r-3"), site.free_address().to_string());
    let rules = inquest_rules::STANDARD.replace("route(Prefix, me, 0,", "route(Prefix, me, 1,");
    std::fs::write(site.path("other.rules"), rules).unwrap();
    for change in [
        &["roster", "hold", "7"][..],
        &["roster", "rules", "other.rules"],
        &["roster", "rotate", "r-3"],
        &["roster", "add", "r-4", &address],
    ] {
        site.refuse(change, "upgrade or stop r-3 first");
        assert_eq!(site.dir.rosters().unwrap().latest().version, 0);
    }
    assert_eq!(site.run(&["roster", "retention", "40"])["adopted"], 4);
    assert_eq!(site.dir.rosters().unwrap().format(), Format::First);

    drop(old);
    assert_eq!(site.run(&["roster", "hold", "7"])["adopted"], 3);
    assert_eq!(site.dir.rosters().unwrap().format(), Format::Second);
}

#[test]
fn a_node_takes_no_such_version_from_the_old_command() {
    let site = Site::founded_in_the_first_format(4);
    let (first, root) = (site.dir.rosters().unwrap(), read_key(&site.dir.root_key_path()).unwrap());
    let push = |name: &str, change: fn(&mut Roster)| {
        let mut next = Roster { version: 1, ..first.latest().clone() };
        change(&mut next);
        site.call(name, &Request::Adopt(first.extended(&root, next).unwrap().to_json()))
    };
    let refusal = push("r-0", |next| next.timing.hold_ms = 3_000).unwrap_err();
    assert!(refusal.to_string().contains("upgrade the command"), "{refusal}");
    assert_eq!(site.status("r-0").unwrap().roster_version, 0);
    push("r-0", |next| next.timing.retention_ms *= 2).unwrap();
    eventually("version 1", || site.status("r-3").unwrap().roster_version == 1);
}

/// The old command has signed it offline, and perhaps another of that number for nodes that are down.
#[test]
fn nor_is_one_pushed_that_no_running_node_has() {
    let site = Site::founded_in_the_first_format(4);
    let (first, root) = (site.dir.rosters().unwrap(), read_key(&site.dir.root_key_path()).unwrap());
    let mut next = Roster { version: 1, ..first.latest().clone() };
    next.timing.hold_ms = 3_000;
    let second = first.extended(&root, next).unwrap();
    std::fs::write(site.dir.roster_path(), second.to_json()).unwrap();
    for change in [&["roster", "push"][..], &["roster", "retention", "40"]] {
        site.refuse(change, "If a node has ever had it, start that node");
        assert_eq!(site.status("r-0").unwrap().roster_version, 0);
    }
    let amendments = second.amendments().collect();
    site.call("r-0", &Request::Amend { known: 0, amendments }).unwrap();
    assert_eq!(site.run(&["roster", "push"])["adopted"], 4);
}

/// It cannot read that version, and so cannot vote for it.
#[test]
fn the_last_old_node_is_not_taken_out_while_that_needs_its_vote() {
    let mut site = Site::founded_in_the_first_format(5);
    let _old = downgrade(&mut site, "r-4");
    site.kill("r-3");
    for change in ["quarantine", "retire"] {
        site.refuse(&["roster", change, "r-4"], "too few can; start r-3");
        assert_eq!(site.dir.rosters().unwrap().latest().version, 0);
    }
}

#[test]
fn a_liar_that_poses_as_an_old_node_holds_up_changes_only_until_its_quarantine() {
    let mut site = Site::founded_in_the_first_format(4);
    site.sealed_now();
    let _liar = downgrade(&mut site, "r-3");
    site.refuse(&["roster", "hold", "7"], "quarantine");
    assert_eq!(site.run(&["roster", "quarantine", "r-3"])["adopted"], 3);
    assert_eq!(site.run(&["roster", "hold", "7"])["adopted"], 3);
}
