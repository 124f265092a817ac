//! Clients that read or write slowly keep nobody else waiting.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use serde_json::json;

use crate::common::Cluster;
use crate::http::Gateway;

#[test]
fn an_unfinished_upload_takes_no_turn() {
    let cluster = Cluster::line(4);
    let gateway = Gateway::start(&cluster, &["--max-running", "1", "--max-waiting", "0"]);
    let mut upload = TcpStream::connect(gateway.url.trim_start_matches("http://")).unwrap();
    let head = "Host: localhost\r\nExpect: 100-continue\r\nContent-Length: 1000";
    write!(upload, "POST /api/export?format=dot HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    // The gateway says "continue" once it reads the body.
    upload.read_exact(&mut [0]).unwrap();
    let reply = gateway.get("/api/get?node=r-0&tuple=link(_)&at=sealed");
    assert_eq!(reply.status, 200, "{}", reply.text());
}

/// A cluster that has run a chain of tasks, and a time at which that was done.
fn after_chain(tasks: usize) -> (Cluster, String) {
    let cluster = Cluster::up(&["--nodes", "5", "--tick-ms", "1"]);
    let task = |n: usize| {
        let parents = Vec::from_iter(n.checked_sub(1).map(|parent| format!("t{parent}")));
        json!({"id": format!("t{n}"), "parents": parents, "worker": format!("r-{}", 1 + n % 4)})
    };
    let job = json!({"workflow": {"tasks": Vec::from_iter((0..tasks).map(task))}});
    let file = cluster.file("job.json", job.to_string());
    cluster.run(&["lab", "submit", "r-0", &file, "--job", "j", "--no-retry"]).ok();
    let at = cluster.await_tuples("r-0", "done(j)", &["done(j)"]);
    (cluster, at)
}

#[test]
fn a_proof_that_comes_in_parts_is_checked_and_saved_whole() {
    let (cluster, at) = after_chain(1_000);
    let (gateway, saved) = (Gateway::start(&cluster, &[]), cluster.path("parts.json"));
    let ask = ["why", "r-0", "done(j)", "--at", &at];
    let url = gateway.far_away();
    let through = [&ask[..], &["--gateway", &url, "--save", &saved]].concat();
    assert_eq!(cluster.ask(&through).ok().answer().digest, cluster.ask(&ask).ok().answer().digest);
    assert!(!gateway.get("/metrics").text().contains("inquest_gateway_parts_total 0\n"));
    cluster.run(&["check", &saved]).ok();
}

#[test]
fn large_answers_that_are_still_being_read_hold_no_memory_slot() {
    let (cluster, at) = after_chain(3_000);
    let gateway = Gateway::start(&cluster, &[]);
    let path = |hours| format!("/api/why?node=r-0&tuple=done(j)&at={at}&lookback={hours}h");

    let (readers, added) = channel::<TcpStream>();
    std::thread::spawn(move || {
        let mut streams = Vec::new();
        loop {
            match added.recv_timeout(Duration::from_millis(100)) {
                Ok(stream) => streams.push(stream),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            streams.iter_mut().for_each(|stream| _ = stream.read(&mut [0; 16 << 10]));
        }
    });
    // There are four slots for answers of this size.
    for hours in 1..=5 {
        let mut stream = gateway.send(&format!("GET {}", path(hours)), "Host: localhost", b"");
        let mut status = [0; 12];
        stream.read_exact(&mut status).unwrap();
        assert_eq!(&status, b"HTTP/1.1 200");
        readers.send(stream).unwrap();
    }
    assert_eq!(gateway.get(&path(6)).json()["complete"], true);
}
