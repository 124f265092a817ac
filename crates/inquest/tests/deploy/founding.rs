//! A cluster is founded once.

use std::fs;

use crate::site::Site;

#[test]
fn a_cluster_that_is_founded_again_has_another_identity() {
    let site = Site::new(2);
    let first = site.dir.rosters().unwrap().cluster();
    fs::remove_file(site.dir.roster_path()).unwrap();
    site.refuse(&["roster", "init", "nodes.txt"], "is an earlier cluster's");
    assert!(!site.dir.roster_path().exists());

    fs::remove_file(site.dir.root_key_path()).unwrap();
    site.run(&["roster", "init", "nodes.txt"]);
    assert_ne!(site.dir.rosters().unwrap().cluster(), first);
}
