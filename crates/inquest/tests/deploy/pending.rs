//! A roster version that is saved in the operator's folder, and that no node has.

use inquest_net::read_key;
use inquest_roster::{Roster, Standing};

use crate::site::{Site, eventually};

#[test]
fn status_says_that_a_quarantine_was_never_sent() {
    let site = Site::running(5);
    let (first, root) = (site.dir.rosters().unwrap(), read_key(&site.dir.root_key_path()).unwrap());
    let mut next = Roster { version: 1, ..first.latest().clone() };
    next.nodes[1].standing = Standing::Quarantined;
    site.dir.keep_rosters(&first.extended(&root, next).unwrap()).unwrap();
    assert_eq!(site.run(&["status"])["version_in_force"], 0);
    assert!(site.printed(&["status"]).contains("run `inquest roster push`"));

    site.run(&["roster", "push"]);
    eventually("the sealed version", || site.run(&["status"])["version_in_force"].is_null());
}
