//! The application stream, by hand and through the Python client.

use std::net::Shutdown;
use std::process::Command;

use serde_json::{Value, json};

use crate::site::Site;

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
