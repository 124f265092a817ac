//! The application stream, by hand and through the Python client.

use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::process::Command;

use serde_json::{Value, json};

use crate::site::{Site, eventually};

#[test]
fn bad_lines_get_errors_and_later_lines_still_count() {
    let site = Site::running(1);
    let mut stream = site.attach("r-0");
    for (line, id, expected) in [
        ("put originate(10.0.0.0/8)", Value::Null, "expected"),
        (r#"{"id": 1, "change": []}"#, json!(1), "unknown field `change`"),
        (r#"{"changes": []}"#, Value::Null, "`id` and `changes`"),
        (r#"{"id": 2, "changes": [{"put": "link(r-7, 1)"}]}"#, json!(2), "r-7"),
        (r#"{"watch": ["routes"]}"#, Value::Null, "no table `routes`"),
    ] {
        stream.send(line);
        let reply = stream.receive();
        assert_eq!((&reply["type"], &reply["id"]), (&json!("error"), &id), "{reply}");
        assert!(reply["message"].as_str().unwrap().contains(expected), "{reply}");
    }

    // An application may close its side as soon as it has written, as `nc -N` does.
    stream.send(r#"{"id": 3, "changes": [{"put": "originate(10.0.0.0/8)"}], "who": "me"}"#);
    stream.0.get_ref().shutdown(Shutdown::Write).unwrap();
    assert_eq!(stream.receive()["type"], "logged");
    assert_eq!(stream.receive(), json!({"type": "confirmed", "id": 3}));
    assert_eq!(stream.receive(), Value::Null);
}

#[test]
fn a_note_from_the_socket_never_reads_like_an_operators() {
    let site = Site::running(1);
    let mut stream = site.attach("r-0");
    for (id, (who, why, note)) in (0..).zip([
        ("operator", "ticket 7", "(socket) operator: ticket 7"),
        ("", "Operator: ticket 7", "(socket): Operator: ticket 7"),
        ("bgpd", "the operator asked", "bgpd: the operator asked"),
    ]) {
        let tuple = numbered(id);
        let batch = json!({"id": id, "changes": [{"put": tuple}], "who": who, "why": why});
        stream.send(&batch.to_string());
        assert_eq!(stream.receive()["type"], "logged");
        assert_eq!(stream.receive()["type"], "confirmed");
        assert_eq!(site.run(&["why", "r-0", &tuple, "--last"])["vertices"][0]["note"], note);
    }
}

fn numbered(id: u32) -> String {
    format!("originate(10.{}.{}.0/24)", id / 256, id % 256)
}

/// `r-0` cannot record until the others start. Of an open connection it reads only 1,024 batches meanwhile.
fn with_a_closed_backlog() -> Site {
    let mut site = Site::new(4);
    site.start("r-0");
    eventually("the socket", || UnixStream::connect(site.dir.socket_path("r-0")).is_ok());
    let put = |id| json!({"id": id, "changes": [{"put": numbered(id)}]}).to_string();
    let mut closed = site.attach("r-0");
    closed.send(&Vec::from_iter((0..1_200).map(put)).join("\n"));
    closed.0.get_ref().shutdown(Shutdown::Both).unwrap();
    site
}

#[test]
fn what_a_closed_connection_left_unread_is_logged_before_the_changes_of_a_new_one() {
    let mut site = with_a_closed_backlog();
    let mut successor = site.attach("r-0");
    successor.send(&json!({"id": 0, "changes": [{"drop": numbered(1_199)}]}).to_string());

    ["r-1", "r-2", "r-3"].into_iter().for_each(|name| site.start(name));
    assert_eq!(successor.receive()["type"], "logged");
    site.await_holding("r-0", &numbered(1_198), true);
    site.put("r-0", "link(r-1, 1)");
    assert_eq!(site.run(&["get", "r-0", &numbered(1_199)])["tuples"], json!([]));
}

#[test]
fn closed_connections_behind_a_backlog_keep_no_places() {
    let site = with_a_closed_backlog();
    // A connection that is refused gets an error in place of the greeting.
    for _ in 0..70 {
        let mut brief = site.attach("r-0");
        brief.send(r#"{"id": 0, "changes": [{"put": "originate(11.0.0.0/8)"}]}"#);
        brief.0.get_ref().shutdown(Shutdown::Both).unwrap();
    }
}

#[test]
fn a_watcher_that_stops_reading_holds_nothing_up_and_gets_the_state_again() {
    let site = Site::running(1);
    let (mut watcher, mut writer) = (site.attach("r-0"), site.attach("r-0"));
    watcher.send(r#"{"watch": ["originate", "route"]}"#);
    assert_eq!(watcher.receive(), json!({"type": "state", "changes": [], "more": false}));

    let flap = [json!({"put": "originate(10.0.0.0/8)"}), json!({"drop": "originate(10.0.0.0/8)"})];
    let changes: Vec<_> = flap.iter().cycle().take(10_001).collect();
    for id in 0..16 {
        writer.send(&json!({"id": id, "changes": changes}).to_string());
    }
    while writer.receive() != json!({"type": "confirmed", "id": 15}) {}
    let state = std::iter::repeat_with(|| watcher.receive()).find(|line| line["type"] != "changes");
    assert_eq!(state.unwrap()["changes"].as_array().unwrap().len(), 2);
}

#[test]
fn the_python_client_works_with_real_nodes() {
    let mut python = Command::new("python3");
    python.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python"));
    python.args(["-B", "-m", "unittest", "discover", "-s", "tests"]);
    let Ok(output) = python.env("INQUEST", env!("CARGO_BIN_EXE_inquest")).output() else {
        return eprintln!("skipped: there is no python3");
    };
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
