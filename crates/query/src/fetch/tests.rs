//! A job against holders on loopback that are slow, or of another release.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use inquest_check::{CHECKER, Cluster, Question, Row, Scope, Seal, Subject};
use inquest_find::{Reply, Walk};
use inquest_log::{Head, Packer};
use inquest_net::{Client, Former, Handler, Mesh, Request, Response};
use inquest_roster::{
    Format, Hash, Incarnation, Member, Operator, Roster, Rosters, SecretKey, Signer, Standing,
    Time, Timing, decode,
};
use tokio::net::TcpListener;

use super::*;
use crate::budget::Deadlines;
use crate::scripted;

const NODES: u8 = 4;
const OPERATOR: u8 = 101;
/// Twice what a lone source gets.
const WORK: Duration = Duration::from_secs(12);

/// Notes when it has got to the end of a request that takes work.
struct Busy(Arc<AtomicBool>);

impl Handler for Busy {
    fn message(&self, _: NodeId, _: inquest_net::Lane, _: Bytes) -> bool {
        false
    }

    fn message_of_former(&self, _: NodeId, _: Former, _: inquest_net::Lane, _: Bytes) -> bool {
        false
    }

    fn connected(&self, _: NodeId) {}

    fn offered(&self, _: Bytes) {}

    fn call(&self, call: inquest_net::Call) {
        let has_worked = self.0.clone();
        tokio::spawn(async move {
            if matches!(decode(&call.request), Ok(Request::Read(it)) if !it.tasks.is_empty()) {
                tokio::time::sleep(WORK).await;
                has_worked.store(true, Relaxed);
            }
            call.responder.send(&Response::Read(<_>::default()));
        });
    }
}

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

async fn busy_fleet(has_worked: &Arc<AtomicBool>) -> Rosters {
    let (mut nodes, mut listeners) = (Vec::new(), Vec::new());
    for number in 0..NODES {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (name, address) = (format!("r-{number}"), listener.local_addr().unwrap().to_string());
        nodes.push(Member { name, key: key(number).public(), address, standing: Standing::Active });
        listeners.push(listener);
    }
    let operator = Operator { name: "ops".into(), key: key(OPERATOR).public(), may_write: false };
    let (program, timing) = (inquest_rules::STANDARD.into(), Timing::default());
    let nodes = nodes.into_iter().collect();
    let roster = Roster { version: 0, nodes, operators: vec![operator], program, timing };
    let rosters = Rosters::found(&key(100), roster).unwrap();
    for (listener, number) in listeners.into_iter().zip(0..) {
        let handler = Arc::new(Busy(has_worked.clone()));
        tokio::spawn(Mesh::new(key(number), rosters.clone(), 0, handler).unwrap().listen(listener));
    }
    rosters
}

/// A `get` from logs that all have this head.
fn walk_under(head: Head, rosters: &Rosters) -> Walk {
    let (cluster, at) = (Cluster::new(rosters.clone()).unwrap(), head.closed);
    let signer = |it| Signer::new(key(it), rosters, NodeId(it.into()), Incarnation::default());
    let signers: Vec<_> = (0..NODES).map(signer).collect();
    let rows = signers.iter().map(|signer| Row::new(signer.sign(head), Vec::new()));
    let seal = Seal::signed_by(&signers, rosters, 1, at, rows).certify(rosters).unwrap();
    let pattern = cluster.latest_program().parse_pattern("link(_)", cluster.roster()).unwrap();
    let subject = Subject::Get { node: NodeId(0), pattern };
    let question = Question { subject, scope: Scope { from: at, to: at, lookback_ms: 0 } };
    Walk::new(cluster.into(), seal, question).unwrap()
}

fn first_job(rosters: &Rosters) -> Job {
    let head =
        Head { blocks: 1, end: 1, closed: Time(1_000_000_000), root: Hash([1; 32]), events: 0 };
    let mut walk = walk_under(head, rosters);
    assert!(walk.conclude().is_none());
    let mut job = walk.jobs().remove(0);
    job.work();
    job
}

#[tokio::test]
async fn a_log_whose_holders_are_all_busy_is_waited_for_though_they_are_too_few_for_a_crowd() {
    let has_worked = Arc::default();
    let rosters = busy_fleet(&has_worked).await;
    let sources = Sources::new(Client::new(rosters.clone(), key(OPERATOR)));
    let fetcher = Fetcher::new(sources, Lane::default(), Deadlines::starting_now().attempt());
    fetcher.complete(first_job(&rosters)).await;
    assert!(has_worked.load(Relaxed), "the job has given up before any holder had replied");
}

#[tokio::test(start_paused = true)]
async fn a_late_owner_costs_one_wait_while_hedges_are_spare() {
    let rosters = busy_fleet(&Arc::default()).await;
    let sources = Sources::new(Client::new(rosters.clone(), key(OPERATOR)));
    let fetcher = Fetcher::new(sources, Lane::default(), Deadlines::starting_now().attempt());
    let job = first_job(&rosters);
    fetcher.sources.latency(false).note_job(true, Duration::from_millis(2));
    let asked_once_late = async || {
        let mut race = Race::new(&fetcher, &job);
        assert!(race.next_reply(&job).now_or_never().is_none());
        assert_eq!(race.calls.len(), 1);
        let late = fetcher.sources.latency(false).late_after(true);
        tokio::time::advance(late).await;
        assert!(race.next_reply(&job).now_or_never().is_none());
        race.calls.len()
    };
    assert_eq!(asked_once_late().await, 2);

    let mut others = Vec::from_iter((0..100).map(|_| fetcher.wave.join()));
    assert_eq!(asked_once_late().await, 1, "the whole wave is late");
    others.truncate(40);
    assert_eq!(asked_once_late().await, 2);

    while fetcher.sources.latency(false).take_hedge() {}
    assert_eq!(asked_once_late().await, 1);
}

#[tokio::test]
async fn a_heavy_request_is_not_served_twice_at_once_by_a_hedge() {
    let rosters = busy_fleet(&Arc::default()).await;
    let sources = Sources::new(Client::new(rosters.clone(), key(OPERATOR)));
    let fetcher = Fetcher::new(sources, Lane::default(), Deadlines::starting_now().attempt());
    let (job, never) = (first_job(&rosters), Instant::now() + WORK);
    let mut race = Race::new(&fetcher, &job);
    let mut most = 0;
    while race.hedge != Hedge::Over && Instant::now() < never {
        race.next_start = never;
        if let Hedge::Planned(at) = &mut race.hedge {
            *at = race.began;
        }
        assert!(race.next_reply(&job).now_or_never().is_none());
        most = most.max(race.calls.len());
        tokio::time::sleep(LOOK_AGAIN).await;
    }
    assert_eq!((most, race.calls.len(), race.calls[0].0.source), (2, 1, job.node()));
    assert_eq!(
        race.untried.len(),
        usize::from(NODES) - 1,
        "the hedge's source is asked in its turn"
    );
}

/// Asks nodes with empty logs, which pick no pages and say that they run this checker. Gives whether the
/// answer is complete, and how many blocks they were asked for.
async fn ask_nodes_of(checker: u32) -> (bool, usize) {
    let (listeners, rosters) = scripted::found(Format::LATEST, NODES.into()).await;
    let (at, asked) = (Time(1_000_000_000), Arc::new(AtomicUsize::new(0)));
    let block = Packer::new().close(at, Incarnation::default(), 0);
    for (node, listener) in listeners.into_iter().enumerate() {
        let (pages, asked) = (block.pages.clone(), asked.clone());
        scripted::serve(node, &rosters, listener, move |call| {
            call.responder.send(&match decode(&call.request).unwrap() {
                Request::Blocks { .. } => {
                    asked.fetch_add(1, Relaxed);
                    Response::Blocks(vec![pages.clone()])
                }
                _ => Response::Read(Reply { checker: Some(checker), ..Reply::default() }.into()),
            });
        });
    }
    let sources = Sources::new(Client::new(rosters.clone(), scripted::key(scripted::OPERATOR)));
    let fetcher = Fetcher::new(sources, Lane::default(), Deadlines::starting_now().attempt());
    let mut walk = walk_under(block.head, &rosters);
    loop {
        let jobs = walk.jobs();
        if let Some(verdict) = jobs.is_empty().then(|| walk.conclude()).flatten() {
            return (verdict.answer.complete, asked.load(Relaxed));
        }
        for job in jobs {
            walk.finish(fetcher.complete(job).await);
        }
    }
}

#[tokio::test]
async fn only_a_node_of_another_checker_that_picks_too_few_pages_is_asked_for_blocks() {
    assert!(matches!(ask_nodes_of(CHECKER + 1).await, (true, 1..)));
    assert_eq!(ask_nodes_of(CHECKER).await, (false, 0));
}
