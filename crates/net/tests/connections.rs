//! Meshes and clients on loopback.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use inquest_net::{Call, CallError, Client, Former, Handler, Lane, Mesh, Request, Response};
use inquest_roster::{
    Member, NodeId, Operator, Roster, Rosters, SecretKey, Standing, Timing, decode,
};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

const ROOT: u8 = 100;
const OPERATOR: u8 = 101;
const STRANGER: u8 = 102;

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

/// Echoes calls and passes messages on. It holds an empty call until that is abandoned, and then
/// passes on an empty message.
struct Echo(mpsc::UnboundedSender<(NodeId, Bytes)>);

impl Handler for Echo {
    fn message(&self, from: NodeId, _: Lane, message: Bytes) -> bool {
        self.0.send((from, message)).is_ok()
    }

    fn message_of_former(&self, from: NodeId, _: Former, _: Lane, _: Bytes) -> bool {
        self.0.send((from, "outgoing".into())).is_ok()
    }

    fn connected(&self, _: NodeId) {}

    fn offered(&self, offer: Bytes) {
        let _ = self.0.send((NodeId(STRANGER.into()), offer));
    }

    fn call(&self, call: Call) {
        match decode(&call.request) {
            Ok(Request::Custom(bytes)) if bytes.is_empty() => {
                let inbox = self.0.clone();
                tokio::spawn(async move {
                    while !call.responder.is_abandoned() {
                        tokio::time::sleep(Duration::from_millis(1)).await;
                    }
                    inbox.send((NodeId(0), bytes))
                });
            }
            Ok(Request::Custom(bytes)) => call.responder.send(&Response::Custom(bytes)),
            _ => call.responder.send_raw(b"\xff\xff"),
        }
    }
}

struct Node {
    mesh: Mesh,
    inbox: mpsc::UnboundedReceiver<(NodeId, Bytes)>,
}

fn start(key: SecretKey, rosters: &Rosters, listener: TcpListener) -> Node {
    let (sender, inbox) = mpsc::unbounded_channel();
    let mesh = Mesh::new(key, rosters.clone(), 0, Arc::new(Echo(sender))).unwrap();
    tokio::spawn(mesh.clone().listen(listener));
    Node { mesh, inbox }
}

async fn roster_of_two() -> (Rosters, [TcpListener; 2]) {
    let bind = || TcpListener::bind("127.0.0.1:0");
    let listeners = [bind().await.unwrap(), bind().await.unwrap()];
    let nodes = listeners.iter().zip(0..).map(|(listener, number)| Member {
        name: format!("r-{number}"),
        key: key(number).public(),
        address: listener.local_addr().unwrap().to_string(),
        standing: Standing::Active,
    });
    let operator = Operator { name: "ops".into(), key: key(OPERATOR).public(), may_write: true };
    let roster = Roster {
        version: 0,
        nodes: nodes.collect(),
        operators: vec![operator],
        program: String::new(),
        timing: Timing::default(),
    };
    (Rosters::found(&key(ROOT), roster).unwrap(), listeners)
}

async fn pair() -> (Rosters, Node, Node) {
    let (rosters, [first, second]) = roster_of_two().await;
    let nodes = (start(key(0), &rosters, first), start(key(1), &rosters, second));
    (rosters, nodes.0, nodes.1)
}

async fn echo(client: &Client, bytes: impl Into<Bytes>) -> Result<Bytes, CallError> {
    match client.call(NodeId(0), &Request::Custom(bytes.into())).await? {
        Response::Custom(bytes) => Ok(bytes),
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn two_nodes_share_one_connection() {
    let (_, mut first, mut second) = pair().await;
    first.mesh.send(NodeId(1), Lane::Quick, "ping".into());
    assert_eq!(second.inbox.recv().await, Some((NodeId(0), "ping".into())));
    second.mesh.send(NodeId(0), Lane::Bulk, "pong".into());
    assert_eq!(first.inbox.recv().await, Some((NodeId(1), "pong".into())));
    assert_eq!(first.mesh.traffic().connections.load(Relaxed), 1);
}

/// The first node's address is a relay. In the cut it carries nothing, and its full backlog drops each dial.
#[tokio::test]
async fn a_node_that_misses_heartbeats_dials_again_as_soon_as_a_cut_ends() {
    let (rosters, [relay, listener]) = roster_of_two().await;
    let hidden = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (front, back) = (relay.local_addr().unwrap(), hidden.local_addr().unwrap());
    let (mut first, mut second) =
        (start(key(0), &rosters, hidden), start(key(1), &rosters, listener));
    let accept =
        async || (relay.accept().await.unwrap().0, TcpStream::connect(back).await.unwrap());

    second.mesh.send(NodeId(0), Lane::Bulk, "hello".into());
    let (mut near, mut far) = accept().await;
    let heartbeat = async {
        first.inbox.recv().await;
        first.mesh.send(NodeId(1), Lane::Quick, "before".into());
        second.inbox.recv().await
    };
    tokio::select! {
        ended = copy_bidirectional(&mut near, &mut far) => panic!("{ended:?}"),
        _ = heartbeat => {}
    }

    socket2::SockRef::from(&relay).listen(0).unwrap();
    let _queued = TcpStream::connect(front).await.unwrap();
    sleep(Duration::from_secs(4)).await;
    socket2::SockRef::from(&relay).listen(16).unwrap();

    let carry = async {
        loop {
            let (mut near, mut far) = accept().await;
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    };
    let heartbeats = async {
        loop {
            first.mesh.send(NodeId(1), Lane::Quick, "after".into());
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        () = carry => {}
        () = heartbeats => {}
        heard = timeout(Duration::from_secs(10), second.inbox.recv()) => {
            assert_eq!(heard.unwrap(), Some((NodeId(0), "after".into())));
        }
    }
}

#[tokio::test]
async fn a_node_answers_pings_during_a_call_and_learns_that_its_caller_has_left() {
    let (rosters, mut node, _) = pair().await;
    let client = Client::new(rosters, key(OPERATOR));
    let pinged = async {
        client.ping(NodeId(0));
        while !client.silence(NodeId(0)).is_zero() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        biased;
        reply = echo(&client, "") => panic!("{reply:?}"),
        message = node.inbox.recv() => panic!("{message:?}"),
        () = pinged => {}
    }
    assert_eq!(node.inbox.recv().await, Some((NodeId(0), Bytes::new())));
    assert_eq!(echo(&client, "still here").await.unwrap(), "still here");
}

#[tokio::test]
async fn nodes_that_dial_at_once_lose_and_reorder_nothing() {
    let (_, mut first, mut second) = pair().await;
    for number in 0..100_u8 {
        first.mesh.send(NodeId(1), Lane::Quick, vec![number].into());
        second.mesh.send(NodeId(0), Lane::Quick, vec![number].into());
        tokio::task::yield_now().await;
    }
    for number in 0..100_u8 {
        assert_eq!(first.inbox.recv().await.unwrap().1, vec![number]);
        assert_eq!(second.inbox.recv().await.unwrap().1, vec![number]);
    }
}

#[tokio::test]
async fn concurrent_calls_get_their_own_replies_past_an_unanswered_one() {
    let (rosters, ..) = pair().await;
    let client = Client::new(rosters, key(OPERATOR));
    assert!(tokio::time::timeout(Duration::from_millis(50), echo(&client, "")).await.is_err());
    let mut calls = tokio::task::JoinSet::new();
    for number in 1..=100_u8 {
        let (client, body) = (client.clone(), vec![number; usize::from(number) * 700]);
        calls.spawn(async move { assert_eq!(echo(&client, body.clone()).await.unwrap(), body) });
    }
    calls.join_all().await;
    assert_eq!(client.call(NodeId(0), &Request::Status).await.unwrap_err(), CallError::Garbled);
}

#[tokio::test]
async fn an_unlisted_key_is_told_so() {
    let (rosters, ..) = pair().await;
    let error = echo(&Client::new(rosters, key(STRANGER)), "hello").await.unwrap_err();
    assert_eq!(error.to_string(), "unreachable: its roster does not list this key");
}

#[tokio::test]
async fn a_node_that_is_refused_offers_the_versions_that_list_it_and_nothing_else() {
    let (rosters, [one, other]) = roster_of_two().await;
    let mut next = Roster { version: 1, ..rosters.latest().clone() };
    next.nodes[1].key = key(STRANGER).public();
    let later = rosters.extended(&key(ROOT), next).unwrap();
    let (mut behind, ahead) = (start(key(0), &rosters, one), start(key(STRANGER), &later, other));
    ahead.mesh.send(NodeId(0), Lane::Quick, "x".into());
    let (from, offer) = behind.inbox.recv().await.unwrap();
    assert_eq!(from, NodeId(STRANGER.into()));
    assert_eq!(decode(&offer), Ok((0_u32, later.page_after(0))));
}

#[tokio::test]
async fn a_node_with_a_former_key_is_offered_the_version_that_replaced_it_and_no_later_one() {
    let (first, [one, other]) = roster_of_two().await;
    let rotated = |rosters: &Rosters, seed| {
        let mut next = rosters.latest().clone();
        (next.version, next.nodes[0].key) = (next.version + 1, key(seed).public());
        rosters.extended(&key(ROOT), next).unwrap()
    };
    let second = rotated(&first, 7);
    let (mut behind, ahead) =
        (start(key(0), &first, one), start(key(1), &rotated(&second, 8), other));
    ahead.mesh.send(NodeId(0), Lane::Quick, "x".into());
    let (_, offer) = behind.inbox.recv().await.unwrap();
    assert_eq!(decode(&offer), Ok((0_u32, second.page_after(0))));
}

#[tokio::test]
async fn a_node_key_cannot_call() {
    let (rosters, mut first, _) = pair().await;
    let client = Client::new(rosters, key(1));
    tokio::select! {
        answered = echo(&client, "hello") => panic!("{answered:?}"),
        message = first.inbox.recv() => assert_eq!(message.unwrap().0, NodeId(1)),
    }
}

#[tokio::test]
async fn a_listener_with_another_key_is_not_taken_for_the_node() {
    let (rosters, [listener, _]) = roster_of_two().await;
    start(key(1), &rosters, listener);
    let client = Client::new(rosters, key(OPERATOR));
    let error = echo(&client, "hello").await.unwrap_err();
    assert_eq!(error.to_string(), "unreachable: it does not hold the key that the roster lists");
    assert!(client.lately_failed(NodeId(0)));
    assert!(!client.lately_failed(NodeId(1)));
}

#[tokio::test]
async fn a_removed_operator_loses_an_open_connection() {
    let (rosters, first, _) = pair().await;
    let client = Client::new(rosters.clone(), key(OPERATOR));
    echo(&client, "hello").await.unwrap();
    let next = Roster { version: 1, operators: Vec::new(), ..rosters.latest().clone() };
    first.mesh.set_rosters(rosters.extended(&key(ROOT), next).unwrap(), 0);
    assert!(matches!(echo(&client, "").await, Err(CallError::Unreachable(_))));
}

#[tokio::test]
async fn a_rotated_key_loses_a_connection_however_busy() {
    let (rosters, first, mut second) = pair().await;
    (0..50_000).for_each(|_| first.mesh.send(NodeId(1), Lane::Quick, "x".into()));
    second.inbox.recv().await.unwrap();
    let mut next = Roster { version: 1, ..rosters.latest().clone() };
    next.nodes[0].key = key(STRANGER).public();
    second.mesh.set_rosters(rosters.extended(&key(ROOT), next).unwrap(), 0);
    let delivered = second.inbox.len();
    while !second.mesh.connected_peers().is_empty() {
        tokio::task::yield_now().await;
    }
    assert_eq!(second.inbox.len(), delivered);
}

#[tokio::test]
async fn a_quarantined_notary_stays_connected_only_until_that_is_sealed() {
    let (rosters, first, mut second) = pair().await;
    let mut next = Roster { version: 1, ..rosters.latest().clone() };
    next.nodes[0].standing = Standing::Quarantined;
    let rosters = rosters.extended(&key(ROOT), next).unwrap();
    second.mesh.set_rosters(rosters.clone(), 0);
    first.mesh.send(NodeId(1), Lane::Seal, "a vote".into());
    assert_eq!(second.inbox.recv().await.unwrap(), (NodeId(0), "outgoing".into()));
    second.mesh.set_rosters(rosters, 1);
    while !second.mesh.connected_peers().is_empty() {
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn the_queue_for_a_stuck_peer_is_bounded() {
    let (rosters, [listener, _never_accepts]) = roster_of_two().await;
    let node = start(key(0), &rosters, listener);
    let megabyte = Bytes::from(vec![0; 1 << 20]);
    (0..100).for_each(|_| node.mesh.send(NodeId(1), Lane::Bulk, megabyte.clone()));
    assert_eq!(node.mesh.traffic().dropped.load(Relaxed), 92);
    node.mesh.send(NodeId(1), Lane::Quick, "a link still has room".into());
    assert_eq!(node.mesh.traffic().dropped.load(Relaxed), 92);
}
