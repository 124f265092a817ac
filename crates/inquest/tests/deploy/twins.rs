//! A second process with a running node's key.

use std::fs;
use std::time::Duration;

use serde_json::json;

use crate::site::{Site, Stream};

#[test]
fn no_write_that_either_twin_confirmed_is_lost() {
    let mut site = Site::running(7);
    let original = site.attach("r-0");
    let mut confirmed = std::thread::scope(|scope| {
        let first = scope.spawn(|| write_until_unconfirmed(original, 1));
        site.start_twin("r-0", "twin");
        let mut confirmed = write_until_unconfirmed(site.attach_as("twin", "r-0"), 2);
        confirmed.extend(first.join().unwrap());
        confirmed
    });
    assert!(!confirmed.is_empty());

    ["twin", "r-0"].into_iter().for_each(|process| site.kill(process));
    fs::remove_dir_all(site.path("nodes/r-0")).unwrap();
    site.start("r-0");
    site.await_ready("r-0");
    let mut stream = site.attach("r-0");
    stream.send(r#"{"watch": ["originate"]}"#);
    let standing = stream.receive().to_string();
    confirmed.retain(|tuple| !standing.contains(tuple));
    assert_eq!(confirmed, Vec::<String>::new());
    site.assert_nobody_is_accused();
}

/// Gives the tuples that were confirmed. The twin that yields may never answer.
fn write_until_unconfirmed(mut stream: Stream, twin: u8) -> Vec<String> {
    stream.0.get_ref().set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    let write = |id: u8| {
        let tuple = format!("originate(10.{twin}.{id}.0/24)");
        stream.send(&json!({"id": id, "changes": [{"put": tuple}], "urgent": true}).to_string());
        let mut is_next = |kind: &str| stream.try_receive().is_ok_and(|it| it["type"] == kind);
        (is_next("logged") && is_next("confirmed")).then_some(tuple)
    };
    (0..60).map_while(write).collect()
}
