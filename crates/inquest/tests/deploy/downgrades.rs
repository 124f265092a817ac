//! No release starts on a data folder that a later one has written.

use std::path::PathBuf;

use inquest_roster::{Hash, decode, encode};
use inquest_store::Folder;

use crate::site::Site;

/// The test locks only copies of the folder, since a process that another test starts inherits a lock for a moment.
fn marked(owner: &str) -> Site {
    let site = Site::new(1);
    let mark = encode(&(site.dir.rosters().unwrap().cluster(), owner));
    Folder::open(site.path("nodes/before")).unwrap().save("identity", &mark).unwrap();
    site.copy("nodes/before", "nodes/r-0");
    site
}

/// Each earlier release refuses every mark but its own and those before it.
const EARLIER_MARKS: [&str; 3] = [
    "r-0",
    "r-0 in a format that needs inquest 0.5.0 or later",
    "r-0 in a format that needs inquest 0.6.0 or later",
];

fn assert_needs_this_release(folder: PathBuf) {
    let mark = Folder::open(folder).unwrap().load("identity").unwrap().unwrap();
    let (_, mark) = decode::<(Hash, &str)>(&mark).unwrap();
    let release = env!("CARGO_PKG_VERSION").rsplit_once('.').unwrap().0;
    assert_eq!(mark, format!("r-0 in a format that needs inquest {release}.0 or later"));
    assert!(!EARLIER_MARKS.contains(&mark));
}

#[test]
fn a_folder_of_an_earlier_release_opens_and_is_then_closed_to_that_release() {
    for mark in EARLIER_MARKS {
        let mut site = marked(mark);
        site.start("r-0");
        site.await_ready("r-0");
        site.kill("r-0");
        site.copy("nodes/r-0", "nodes/after");
        assert_needs_this_release(site.path("nodes/after"));
        site.start("r-0");
        site.await_ready("r-0");
    }
}

#[test]
fn a_folder_of_a_later_release_is_refused() {
    let mut site = marked("r-0 in a format that needs inquest 9.0.0 or later");
    site.start("r-0");
    assert!(site.await_exit("r-0").contains("needs inquest 9.0.0 or later; install that"));
}

/// Release 0.5.0 would ignore the mark, and vote.
#[test]
fn a_folder_that_is_marked_as_restored_is_closed_to_earlier_releases() {
    let site = marked("r-0 in a format that needs inquest 0.5.0 or later");
    site.run(&["restore", "r-0"]);
    assert_needs_this_release(site.path("nodes/r-0"));
}
