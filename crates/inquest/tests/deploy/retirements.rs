//! `roster apply --retire-others` with more nodes than one version can take out.

use std::fs;

use serde_json::json;

use crate::site::Site;

const WRITE: &str = "originate(10.4.0.0/16)";

/// The three are all of `r-0`'s witnesses, and more notaries than a quorum can spare.
#[test]
fn neighbours_are_retired_by_one_command_and_every_past_stays() {
    let mut site = Site::running(7);
    let gone = ["r-0", "r-1", "r-2", "r-3"];
    gone.iter().for_each(|name| site.put(name, WRITE));
    let at = site.sealed_now().to_string();
    let list = fs::read_to_string(site.path("nodes.txt")).unwrap();
    let stays = |line: &&str| !gone[1..].iter().any(|name| line.starts_with(name));
    fs::write(site.path("nodes.txt"), Vec::from_iter(list.lines().filter(stays)).join("\n"))
        .unwrap();

    site.run(&["roster", "apply", "nodes.txt", "--retire-others"]);
    assert_eq!(site.dir.rosters().unwrap().latest().active().count(), 4);
    gone.iter().for_each(|name| site.kill(name));
    for name in gone {
        assert_eq!(site.run(&["get", name, WRITE, "--at", &at])["tuples"], json!([WRITE]));
    }
    site.assert_nobody_is_accused();
}
