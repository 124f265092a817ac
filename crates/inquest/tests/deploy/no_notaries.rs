//! Questions while no notary is in reach.

use inquest_net::{Request, Response};
use inquest_roster::Time;
use serde_json::{Value, json};

use crate::site::{Site, eventually};

const WRITE: &str = "originate(10.4.0.0/16)";
/// The one node of eight that is no notary.
const OTHER: &str = "r-7";

fn kill_notaries(site: &mut Site) {
    assert!(!site.dir.rosters().unwrap().duties().is_notary(site.node(OTHER)));
    (0..7).for_each(|index| site.kill(&format!("r-{index}")));
}

fn get_at(site: &Site, at: Time) -> Value {
    let question = ["get", OTHER, WRITE, "--at", &at.to_string(), "--json"];
    let output = site.command(&question).output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3)), "a sealed time is refused: {output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn a_seal_that_another_node_holds_is_used() {
    let mut site = Site::running(8);
    site.put(OTHER, WRITE);
    let at = site.sealed_now();
    eventually("a seal at the other node", || {
        let reply = site.call(OTHER, &Request::Seal { after: None });
        matches!(reply, Ok(Response::Seal(Some(seal))) if seal.header.horizon > at)
    });
    kill_notaries(&mut site);
    assert_eq!(get_at(&site, at)["tuples"], json!([WRITE]));
}

/// The other node is down while that time is sealed, so it cannot have the seal by chance.
#[test]
#[should_panic(expected = "a sealed time is called too new")]
fn known_issue_a_time_that_only_notaries_have_a_seal_of_is_answered() {
    let mut site = Site::running(8);
    site.kill(OTHER);
    let at = site.sealed_now();
    kill_notaries(&mut site);
    site.start(OTHER);
    eventually("the other node", || site.status(OTHER).is_some());
    let output = site.command(&["get", OTHER, WRITE, "--at", &at.to_string()]).output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3 | 5)), "{output:?}");
    assert_ne!(output.status.code(), Some(5), "a sealed time is called too new");
}
