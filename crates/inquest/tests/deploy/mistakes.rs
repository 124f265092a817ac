//! What an operator is told after a slip.

use std::fs;

use crate::site::{Site, eventually};

#[test]
fn a_node_that_cannot_start_says_why_and_what_to_do() {
    let mut site = Site::new(2);
    site.start("r-0");
    eventually("r-0", || site.status("r-0").is_some());
    let good = site.configure("r-1");
    let running = site.configure("r-0");
    let refuse = |site: &Site, config: String, expected| {
        fs::write(site.path("bad.toml"), config).unwrap();
        site.refuse(&["node", "--config", "bad.toml"], expected);
    };
    refuse(&site, good.replace("socket =", "soket ="), "did you mean `socket`?");
    refuse(&site, good.replace("'r-1'", "'r_1'"), "the nearest name is `r-1`");
    refuse(&site, good.replace("r-1.key", "r-0.key"), "is not the key that roster version 0 lists");
    refuse(&site, good.replace("r-1.key", "none.key"), "there is no key at");
    refuse(&site, good.replace("r-1.json", "nodes.txt"), "not a roster");
    refuse(&site, running.clone(), "another process is using");
    refuse(&site, running.replace("nodes/r-0", "elsewhere"), "another process has that port");
    refuse(&site, good.replace("sockets/r-1", "sockets/r-0"), "another process listens there");
    site.kill("r-0");
    refuse(&site, good.replace("nodes/r-1", "nodes/r-0"), "holds the data of r-0");
    site.refuse(&["node", "--config", "absent.toml"], "cannot read the config absent.toml");
}

#[test]
fn a_refused_change_leaves_the_roster_and_keys_alone() {
    let site = Site::new(2);
    let files = || [site.dir.roster_path(), site.dir.key_path("r-1")].map(|p| fs::read(p).unwrap());
    let (before, shown) = (files(), site.run(&["roster", "show"]));
    let of_r0 = |field: &str| shown["nodes"][0][field].as_str().unwrap();
    fs::write(site.path("other.rules"), "input other(n: int).").unwrap();
    fs::write(site.path("broken.rules"), "\ninput other(n: integer).").unwrap();

    site.refuse(&["roster", "init", "nodes.txt"], "exists");
    fs::write(site.path("empty.rules"), "").unwrap();
    let empty = ["--dir", "other", "roster", "init", "nodes.txt", "--program", "empty.rules"];
    site.refuse(&empty, "declares no tables");
    site.refuse(&["keygen", "keys/r-1.key"], "exists");
    site.refuse(&["roster", "add", "r-1", "127.0.0.1:1"], "names are not reused");
    site.refuse(&["roster", "add", "r-2", "127.0.0.1"], "such as 10.0.0.7:7400");
    site.refuse(&["roster", "add", "r-2", of_r0("address")], "would both be at");
    site.refuse(&["roster", "quarantine", "r1"], "the nearest name is `r-1`");
    site.refuse(&["roster", "readmit", "r-1"], "is not in quarantine");
    site.refuse(&["roster", "rotate", "r-1", "--key", of_r0("key")], "r-0 has had that key");
    site.refuse(&["roster", "rules", "other.rules"], "cannot replace the present rules");
    site.refuse(&["roster", "rules", "broken.rules"], "broken.rules:2:");
    site.refuse(&["roster", "revoke", "operator"], "could not push it");
    site.refuse(&["roster", "push"], "no node took it");
    fs::remove_file(site.dir.root_key_path()).unwrap();
    site.refuse(&["roster", "rotate", "r-1"], "takes the root key");
    assert!(files() == before);
}

#[test]
#[cfg(target_os = "linux")]
fn a_node_goes_on_when_its_messages_cannot_be_written() {
    let mut site = Site::new(1);
    std::os::unix::fs::symlink("/dev/full", site.path("r-0.log")).unwrap();
    site.start("r-0");
    // A failing test prints the log, and this one would have no end.
    fs::remove_file(site.path("r-0.log")).unwrap();
    site.await_ready("r-0");
    site.put("r-0", "originate(10.4.0.0/16)");
}

#[test]
fn a_reader_that_has_gone_causes_no_panic() {
    let site = Site::new(1);
    let cases = [("roster show", 0), ("roster push", 1), ("lab simulate --runs 1 --seed 1", 0)];
    for (line, code) in cases {
        let (_, pipe) = std::io::pipe().unwrap();
        let mut command = site.command(&line.split(' ').collect::<Vec<_>>());
        command.stdout(pipe.try_clone().unwrap()).stderr(pipe);
        assert_eq!(command.status().unwrap().code(), Some(code));
    }
}

#[test]
fn a_shorter_retention_is_signed_only_with_consent() {
    let site = Site::running(1);
    let days = || site.dir.rosters().unwrap().latest().timing.retention_ms / 86_400_000;
    site.run(&["roster", "retention", "365"]);
    site.refuse(&["roster", "retention", "3"], "from 365 days to 3");
    assert_eq!(days(), 365);
    site.run(&["roster", "retention", "3", "--yes"]);
    assert_eq!(days(), 3);
}

#[test]
fn a_mistake_in_the_taps_config_is_named() {
    let site = Site::new(1);
    let good = "socket = 'app.sock'\nspool = 'spool'\nrouter = '127.0.0.1'\n";
    for (text, cause) in [
        (good.replace("'spool'", "''"), "`spool` is empty"),
        (good.replace("router ", "router\u{a0}"), "line 3 has the special space U+00A0"),
    ] {
        fs::write(site.path("tap.toml"), text).unwrap();
        site.refuse(&["tap", "bgp", "--config", "tap.toml"], cause);
    }
}
