//! Applications that come and go, or ask too much, on a node's socket.

mod common;

use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use common::Cluster;
use rustix::process::Signal;
use serde_json::{Value, json};

struct Application(BufReader<UnixStream>);

impl Application {
    fn connect(cluster: &Cluster) -> Self {
        let socket = UnixStream::connect(cluster.path("sockets/r-0")).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        Self(BufReader::new(socket))
    }

    fn send(&mut self, line: &Value) {
        self.0.get_mut().write_all(format!("{line}\n").as_bytes()).unwrap();
    }

    fn put(&mut self, number: usize) {
        let tuple = format!("originate(10.{}.{}.0/24)", number / 256, number % 256);
        self.send(&json!({"id": number, "changes": [{"put": tuple}]}));
    }

    fn expect(&mut self, kind: &str) -> Value {
        let mut line = String::new();
        self.0.read_line(&mut line).unwrap();
        let reply: Value = serde_json::from_str(&line).unwrap();
        assert_eq!(reply["type"], kind, "{reply}");
        reply
    }
}

#[test]
fn applications_that_have_left_in_a_partition_hold_no_place() {
    let cluster = Cluster::line(4);
    let others = ["r-1", "r-2", "r-3"];
    others.iter().for_each(|node| cluster.signal(node, Signal::STOP));
    let mut listening = Application::connect(&cluster);
    listening.put(0);
    listening.0.get_ref().shutdown(Shutdown::Write).unwrap();
    for number in 1..=100 {
        let mut script = Application::connect(&cluster);
        script.expect("hello");
        script.put(number);
        script.expect("logged");
    }
    others.iter().for_each(|node| cluster.signal(node, Signal::CONT));
    ["hello", "logged", "confirmed"].into_iter().for_each(|kind| drop(listening.expect(kind)));
}

#[test]
fn the_65th_application_is_told_why_it_gets_no_place() {
    let cluster = Cluster::line(2);
    let mut all: Vec<_> = (0..64).map(|_| Application::connect(&cluster)).collect();
    all.iter_mut().for_each(|application| drop(application.expect("hello")));
    let refusal = Application::connect(&cluster).expect("error");
    assert!(refusal["message"].as_str().unwrap().contains("64 connections"), "{refusal}");
}

#[test]
fn all_that_an_application_sent_is_logged_although_it_reads_no_reply() {
    let cluster = Cluster::line(2);
    let mut script = Application::connect(&cluster);
    script.0.get_ref().shutdown(Shutdown::Read).unwrap();
    (0..3_000).for_each(|number| script.put(number));
    drop(script);
    cluster.await_tuples("r-0", "originate(10.11.183.0/24)", &["originate(10.11.183.0/24)"]);
}

#[test]
fn a_watch_gets_its_state_although_the_application_has_closed_its_sending_side() {
    let cluster = Cluster::line(2);
    let mut script = Application::connect(&cluster);
    ["link", "job"].into_iter().for_each(|table| script.send(&json!({"watch": [table]})));
    script.0.get_ref().shutdown(Shutdown::Write).unwrap();
    ["hello", "state", "state"].into_iter().for_each(|kind| drop(script.expect(kind)));
    assert_eq!(script.0.read_line(&mut String::new()).unwrap(), 0);
}

#[test]
fn the_error_for_a_text_that_is_not_unicode_has_its_batchs_id() {
    let cluster = Cluster::line(2);
    let mut script = Application::connect(&cluster);
    script.expect("hello");
    for why in [&br"caf\udce9"[..], b"caf\xe9"] {
        let line = [br#"{"why":""#, why, br#"","changes":[],"id":7}"#, b"\n"].concat();
        script.0.get_mut().write_all(&line).unwrap();
        assert_eq!(script.expect("error")["id"], 7);
    }
}

#[test]
fn a_node_is_taken_only_by_its_exact_name() {
    let cluster = Cluster::line(2);
    let mut script = Application::connect(&cluster);
    script.expect("hello");
    for change in [json!({"put": "link(r-1.fra, 9)"}), json!({"drop": "link(r-1.fra)"})] {
        script.send(&json!({"id": 1, "changes": [change]}));
        let refusal = script.expect("error");
        assert!(refusal["message"].as_str().unwrap().contains("write `r-1`"), "{refusal}");
    }
    script.send(&json!({"id": 2, "changes": [{"put": "link( 'r-1' , 9)"}]}));
    assert_eq!(script.expect("logged")["rejected"], json!([]));
}

#[test]
fn each_watch_gets_a_table_once_however_often_it_names_it() {
    let cluster = Cluster::line(2);
    cluster.write("put", "r-0", "originate(10.1.0.0/16)");
    let mut watcher = Application::connect(&cluster);
    watcher.expect("hello");
    (0..20).for_each(|_| watcher.send(&json!({"watch": vec!["route"; 100]})));
    for _ in 0..20 {
        assert_eq!(watcher.expect("state")["changes"].as_array().unwrap().len(), 1);
    }
}

#[test]
fn lines_and_batches_are_taken_up_to_their_limits_and_refused_past_them() {
    const MAX_LINE_BYTES: usize = 4 << 20;
    let cluster = Cluster::line(2);
    let mut script = Application::connect(&cluster);
    script.expect("hello");
    let batch = |count| json!({"id": 1, "changes": vec![json!({"drop": "link(r-0)"}); count]});
    script.send(&batch(16_385));
    assert!(script.expect("error")["message"].as_str().unwrap().contains("16384"));
    script.send(&json!({"id": 1, "changes": [{"put": "x".repeat(1 << 20)}]}));
    assert!(script.expect("error")["message"].as_str().unwrap().len() < 3_000);

    let line = batch(16_384).to_string();
    let padded = |bytes: usize| format!("{line}{}\n", " ".repeat(bytes - line.len() - 1));
    script.0.get_mut().write_all(padded(MAX_LINE_BYTES).as_bytes()).unwrap();
    ["logged", "confirmed"].into_iter().for_each(|kind| drop(script.expect(kind)));
    // The node may close before it has read the last byte.
    let _ = script.0.get_mut().write_all(padded(MAX_LINE_BYTES + 1).as_bytes());
    assert!(script.expect("error")["message"].as_str().unwrap().contains("split the batch"));
}

#[test]
fn rejections_free_their_room_once_they_are_read() {
    let cluster = Cluster::line(2);
    let mut script = Application::connect(&cluster);
    script.expect("hello");
    let changes = vec![json!({"put": "finish(job, task, 1)"}); 16_384];
    for id in 0..10 {
        script.send(&json!({"id": id, "changes": changes, "urgent": true}));
        assert_eq!(script.expect("logged")["rejected"].as_array().unwrap().len(), 16_384);
        script.expect("confirmed");
    }
}

#[test]
fn too_long_a_line_blocks_no_application_in_a_partition() {
    let cluster = Cluster::line(4);
    ["r-1", "r-2", "r-3"].iter().for_each(|node| cluster.signal(node, Signal::STOP));
    let mut script = Application::connect(&cluster);
    script.0.get_ref().set_write_timeout(Some(Duration::from_secs(60))).unwrap();
    script.put(0);
    ["hello", "logged"].into_iter().for_each(|kind| drop(script.expect(kind)));
    let long = json!({"id": 1, "changes": [], "why": "x".repeat(10 << 20)});
    script.send(&long);
    assert!(script.expect("error")["message"].as_str().unwrap().contains("split the batch"));
    let later = script.0.get_mut().write_all(long.to_string().as_bytes());
    assert_eq!(later.unwrap_err().kind(), ErrorKind::BrokenPipe);
    ["r-1", "r-2", "r-3"].iter().for_each(|node| cluster.signal(node, Signal::CONT));
    script.expect("confirmed");
}

#[test]
fn texts_past_their_limits_are_refused_with_the_limit_and_never_cut_short() {
    let cluster = Cluster::line(2);
    let mut script = Application::connect(&cluster);
    script.expect("hello");
    let batch = |job: usize, who: usize, why: usize| {
        let [job, who, why] = [job, who, why].map(|bytes| "x".repeat(bytes));
        json!({"id": 1, "changes": [{"put": format!("job({job})")}], "who": who, "why": why})
    };
    for (line, limit) in
        [(batch(256, 1, 1), "255"), (batch(1, 1_025, 1), "1024"), (batch(1, 1, 1_025), "1024")]
    {
        script.send(&line);
        let refusal = script.expect("error");
        assert!(refusal["message"].as_str().unwrap().contains(limit), "{refusal}");
    }
    script.send(&batch(255, 1_024, 1_024));
    assert_eq!(script.expect("logged")["rejected"], json!([]));
}
