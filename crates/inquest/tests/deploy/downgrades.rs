//! No release starts on a data folder that a later one has written.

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

/// Releases up to 0.4.0 take a folder only if it is marked with the bare name.
#[test]
fn a_folder_of_an_earlier_release_opens_and_is_then_closed_to_that_release() {
    let mut site = marked("r-0");
    site.start("r-0");
    site.await_ready("r-0");
    site.kill("r-0");
    site.copy("nodes/r-0", "nodes/after");
    let mark = Folder::open(site.path("nodes/after")).unwrap().load("identity").unwrap().unwrap();
    assert!(decode::<(Hash, &str)>(&mark).unwrap().1.contains("needs inquest 0.5.0"));
    site.start("r-0");
    site.await_ready("r-0");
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
    let mark = Folder::open(site.path("nodes/r-0")).unwrap().load("identity").unwrap().unwrap();
    assert!(decode::<(Hash, &str)>(&mark).unwrap().1.contains("needs inquest 0.6.0"));
}
