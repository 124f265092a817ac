//! A newer disk that turns up after a recovery.

use std::fs;

use crate::founding::{back_up, lose_disk};
use crate::site::{Site, eventually};

#[test]
fn status_asks_for_another_recovery_once_a_retired_node_shows_a_newer_disk() {
    let (mut site, names) = (Site::running(5), ["r-1", "r-2", "r-3", "r-4"].map(String::from));
    let restart = |site: &mut Site, meanwhile: fn(&Site, &str)| {
        names.iter().for_each(|name| site.kill(name));
        names.iter().for_each(|name| meanwhile(site, name));
        names.iter().for_each(|name| site.start(name));
    };
    restart(&mut site, back_up);
    names.iter().for_each(|name| site.await_ready(name));
    site.put("r-0", "originate(10.4.0.0/16)");
    site.sealed_now();
    site.kill("r-0");
    restart(&mut site, lose_disk);
    site.recover(&names);
    site.run(&["roster", "retire", "r-0"]);
    site.sealed_now();
    let is_due = |site: &Site| site.printed(&["status"]).contains("RECOVER");
    eventually("sealing", || !is_due(&site));

    fs::copy(site.dir.roster_path(), site.path("r-0.json")).unwrap();
    site.start("r-0");
    eventually("the late disk", || is_due(&site));
    site.run(&["recover", "--yes"]);
    eventually("the end of the recovery", || !is_due(&site));
}
