//! Clients that run their own questions, and read through a gateway.

use std::fs::{File, read_to_string};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use inquest_net::{CallError, Change, Client, Dir, RELAY_PROTOCOL, Refusal, Request, Tunnel};
use inquest_roster::NodeId;
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::common::{Cluster, Ran, eventually};
use crate::http::Gateway;
use crate::{ROUTE, routed};

/// A busy machine can make a gateway seem far away, so this asks until one question was relayed.
fn relayed(gateway: &Gateway, ask: impl Fn() -> Ran) -> Ran {
    eventually(|| {
        let (before, ran) = (gateway.metric("relayed_questions_total"), ask());
        let is_relayed = gateway.metric("relayed_questions_total") > before;
        if is_relayed { Ok(ran) } else { Err(format!("a relayed question: {ran}")) }
    })
}

fn why(cluster: &Cluster, at: &str, url: &str) -> Ran {
    cluster.ask(&["why", "r-3", ROUTE, "--at", at, "--gateway", url])
}

/// An edit for [`Gateway::behind`] that leaves all but the relay's messages alone.
fn in_relay(
    mut edit: impl FnMut(usize, &mut [u8]) -> bool + Clone,
) -> impl FnMut(usize, &mut [u8]) -> bool + Clone {
    let mut start = None;
    move |place, bytes| {
        let end_of_head = || bytes.windows(4).position(|it| it == b"\r\n\r\n");
        if bytes.starts_with(b"HTTP/1.1 101") {
            start = end_of_head().map(|at| place + at + 4);
        }
        start.is_none_or(|start| {
            edit(place.saturating_sub(start), &mut bytes[start.saturating_sub(place)..])
        })
    }
}

#[test]
fn a_near_client_runs_its_question_and_the_gateway_logs_what_it_read() {
    let ((cluster, at), log) = (routed(), tempfile::NamedTempFile::new().unwrap());
    let gateway = Gateway::logging_to(File::create(&log).unwrap().into(), &cluster, &[]);
    let direct = why(&cluster, &at, "").ok().answer();
    assert_eq!(why(&cluster, &at, &gateway.far_away()).ok().answer().digest, direct.digest);
    assert_eq!(gateway.metric("relayed_questions_total"), 0.0);

    let walks = AtomicUsize::new(0);
    let near = relayed(&gateway, || {
        walks.store(gateway.metric("walk_seconds_count") as usize, Relaxed);
        why(&cluster, &at, &gateway.url)
    });
    assert_eq!(near.ok().answer().digest, direct.digest);
    assert_eq!(gateway.metric("walk_seconds_count") as usize, walks.into_inner());
    let line = eventually(|| {
        let log = read_to_string(&log).unwrap();
        log.lines().find(|it| it.contains("/api/relay")).map(str::to_owned).ok_or(log)
    });
    for part in ["served", "question=\"why r-3 route(10.1.0.0/16", "logs=\"r-0 r-1 r-2 r-3"] {
        assert!(line.contains(part), "{line}");
    }
    gateway.await_text("/metrics", "inquest_gateway_relayed_clients 0\n");
}

#[test]
fn a_relay_that_changes_a_byte_cannot_change_an_answer() {
    let (cluster, at) = routed();
    let (gateway, length) = (Gateway::start(&cluster, &[]), Arc::new(AtomicUsize::new(0)));
    let measured = length.clone();
    let url = gateway.behind(in_relay(move |place, bytes| {
        measured.fetch_max(place + bytes.len(), Relaxed);
        true
    }));
    let digest = relayed(&gateway, || why(&cluster, &at, &url)).ok().answer().digest;
    let (length, before) = (length.load(Relaxed), gateway.metric("relayed_questions_total"));
    let forge = |first: usize, every: usize| {
        let url = gateway.behind(in_relay(move |place, bytes| {
            let is_forged = |at: usize| at.checked_sub(first).is_some_and(|it| it % every == 0);
            (place..).zip(bytes).filter(|it| is_forged(it.0)).for_each(|(_, byte)| *byte ^= 1);
            true
        }));
        let ran = why(&cluster, &at, &url);
        assert!(matches!(ran.code, 0 | 3), "byte {first}: {ran}");
        assert!(ran.answer().faults.is_empty(), "byte {first}: {ran}");
        assert!(ran.code == 3 || ran.answer().digest == digest, "byte {first}: {ran}");
    };
    // A reply that is lost is waited for, so several commands run at once.
    std::thread::scope(|scope| {
        for (turn, every) in (0..4).zip([length, 1_000].into_iter().cycle()) {
            let places = (0..length).step_by(length / 40).skip(turn).step_by(4);
            scope.spawn(move || places.for_each(|first| forge(first, every)));
        }
    });
    assert!(gateway.metric("relayed_questions_total") > before);
}

#[test]
fn a_relay_that_hangs_up_or_freezes_leaves_no_gap() {
    let (cluster, at) = routed();
    let (gateway, digest) = (Gateway::start(&cluster, &[]), why(&cluster, &at, "").answer().digest);
    for freezes in [false, true] {
        let has_failed = Arc::new(AtomicBool::new(false));
        let failing = has_failed.clone();
        let url = gateway.behind(in_relay(move |place, _| {
            let fails = place > 4_000;
            failing.fetch_or(fails, Relaxed);
            if fails && freezes {
                std::thread::sleep(std::time::Duration::MAX);
            }
            !fails
        }));
        eventually(|| {
            assert_eq!(why(&cluster, &at, &url).ok().answer().digest, digest);
            has_failed.load(Relaxed).then_some(()).ok_or("a relay that fails".to_owned())
        });
    }
}

#[test]
fn a_relayed_question_gets_past_silent_nodes_and_has_its_evidence_published() {
    let (cluster, at) = routed();
    let (gateway, digest) = (Gateway::start(&cluster, &[]), why(&cluster, &at, "").answer().digest);
    cluster.signal("r-1", Signal::STOP);
    assert_eq!(relayed(&gateway, || why(&cluster, &at, &gateway.url)).ok().answer().digest, digest);
    cluster.signal("r-1", Signal::CONT);

    cluster.run(&["lab", "lie", "r-2", "rewrite-log"]).ok();
    let names_liar = |faults: &serde_json::Value| faults["faults"][0]["node"] == "r-2";
    eventually(|| {
        let answer = relayed(&gateway, || why(&cluster, &at, &gateway.url)).json();
        assert_eq!(answer["digest"], digest);
        names_liar(&answer).then_some(()).ok_or(answer.to_string())
    });
    eventually(|| {
        let listed = cluster.ask(&["faults"]).json();
        names_liar(&listed).then_some(()).ok_or(listed.to_string())
    });
}

/// The gateway's own key may write here.
#[tokio::test(flavor = "multi_thread")]
async fn only_reads_are_passed_on_and_only_to_the_rosters_nodes() {
    let (cluster, _) = routed();
    let gateway = Gateway::start(&cluster, &[]);
    assert_eq!(gateway.get("/api/relay").refusal(), (400, "usage".into()));
    let address = gateway.url.trim_start_matches("http://");
    let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
    let headers = format!("Host: localhost\r\nConnection: upgrade\r\nUpgrade: {RELAY_PROTOCOL}");
    stream
        .write_all(format!("GET /api/relay HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes())
        .await
        .unwrap();
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap());
    }
    let rosters = Dir::new(cluster.dir()).rosters().unwrap();
    let program = inquest_rules::Program::parse(&rosters.latest().program).unwrap();
    let tuple = program.parse_tuple("originate(10.9.0.0/16)", rosters.latest()).unwrap();
    let client = Client::relayed(rosters, Tunnel::open(stream));

    let refusal = async |node, request| match client.call(NodeId(node), &request).await {
        Err(CallError::Refused(Refusal::Invalid(reason))) => reason,
        other => panic!("{other:?}"),
    };
    for request in [
        Request::Write { changes: vec![Change { tuple, present: true }], why: String::new() },
        Request::AcceptLoss { why: "test".into() },
        Request::Amend { known: 0, amendments: Vec::new() },
        Request::Custom("order".into()),
    ] {
        assert!(refusal(0, request).await.contains("only what reads"));
    }
    assert!(refusal(5, Request::LogTime).await.contains("no such node"));
    assert!(client.call(NodeId(0), &Request::LogTime).await.is_ok());
    assert!(cluster.ask(&["get", "r-0", "originate(10.9.0.0/16)"]).ok().answer().tuples.is_empty());
}
