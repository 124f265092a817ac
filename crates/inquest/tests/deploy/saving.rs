//! Commands that write files.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

use crate::site::Site;

const GET: [&str; 3] = ["get", "r-0", "originate(_)"];

/// Whether the command succeeds if no file can grow, as on a full disk.
fn succeeds_without_room(site: &Site, arguments: &[&str]) -> bool {
    let mut shell = Command::new("sh");
    shell.args([
        "-c",
        "trap '' XFSZ; ulimit -f 0; exec \"$@\"",
        "sh",
        env!("CARGO_BIN_EXE_inquest"),
    ]);
    let shell = shell.args(arguments).current_dir(site.dir.path()).env_remove("INQUEST_DIR");
    shell.output().unwrap().status.success()
}

#[test]
fn an_answer_replaces_only_an_answer_and_in_one_step() {
    let site = Site::running(1);
    let saving_to = |name| [&GET[..], &["--save", name]].concat();
    let read = |name| fs::read(site.path(name)).unwrap();
    symlink("root.key", site.path("link.json")).unwrap();
    for name in ["root.key", "link.json", "keys/r-0.key", "roster.json", "nodes.txt"] {
        let before = read(name);
        site.refuse(&saving_to(name), "is not a saved answer");
        site.refuse(&["audit", "r-0", "--save", name], "is not a file of evidence");
        assert!(read(name) == before, "{name}");
    }

    fs::write(site.path("a.json"), "").unwrap();
    site.run(&saving_to("a.json"));
    assert_eq!(fs::metadata(site.path("a.json")).unwrap().permissions().mode() & 0o777, 0o600);
    site.refuse(&["audit", "r-0", "--save", "a.json"], "is not a file of evidence");
    let first = read("a.json");
    site.put("r-0", "originate(10.4.0.0/16)");
    assert!(!succeeds_without_room(&site, &saving_to("a.json")));
    assert!(read("a.json") == first);
    site.run(&saving_to("a.json"));
    assert!(read("a.json") != first);
    assert_eq!(site.run(&["check", "a.json"])["valid"], true);

    fs::write(site.path("a.json"), [b"\xef\xbb\xbf", &first[..], b"\r\n"].concat()).unwrap();
    site.run(&saving_to("a.json"));
    symlink("later.json", site.path("latest.json")).unwrap();
    site.run(&saving_to("latest.json"));
    assert!(site.path("latest.json").is_symlink() && site.path("later.json").exists());

    let log = fs::File::create(site.path("log")).unwrap();
    assert!(site.command(&saving_to("/dev/stdout")).stdout(log).status().unwrap().success());
    let log = String::from_utf8(read("log")).unwrap();
    assert!(log.contains("TRUST") && log.contains("\"proof\":"), "{log}");
}

#[test]
fn a_key_that_could_not_be_written_does_not_block_the_next_try() {
    let site = Site::new(1);
    assert!(!succeeds_without_room(&site, &["keygen", "new/node.key"]));
    assert_eq!(fs::read_dir(site.path("new")).unwrap().count(), 0);
    site.run(&["keygen", "new/node.key"]);
}
