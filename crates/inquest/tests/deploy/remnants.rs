//! Copies that have only the start of a log.

use std::fs;

use crate::site::{Site, eventually};

const EARLY: &str = "originate(10.0.0.0/16)";

#[test]
#[should_panic(expected = "the write that the retired witness has")]
fn known_issue_a_retired_witness_does_not_give_back_the_start_of_a_lost_log() {
    let mut site = Site::running(5);
    let witness = site.node("r-1");
    eventually("a copy at r-1", || site.status("r-0").unwrap().holders.contains(&witness));
    site.put("r-0", EARLY);
    site.run(&["roster", "retire", "r-1"]);
    site.kill("r-1");
    site.put("r-0", "originate(10.1.0.0/16)");

    let active = ["r-4", "r-3", "r-2", "r-0"];
    active.iter().for_each(|name| site.kill(name));
    site.start("r-1");
    for name in active {
        let copy = site.path(&format!("nodes/{name}/logs/0"));
        if copy.exists() {
            fs::remove_dir_all(copy).unwrap();
        }
        site.start(name);
    }
    eventually("r-0 to record", || {
        if site.page("r-0", "/ready").contains("waiting for an operator") {
            site.command(&["accept-loss", "r-0", "--why", "all disks"]).output().unwrap();
        }
        site.status("r-0").is_some_and(|status| status.recording)
    });
    let mut stream = site.attach("r-0");
    stream.send(r#"{"watch": ["originate"]}"#);
    assert!(stream.receive().to_string().contains(EARLY), "the write that the retired witness has");
}
