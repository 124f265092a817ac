//! A job against holders on loopback that are up and slow.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use inquest_check::{Cluster, Question, Row, Scope, Seal, Subject};
use inquest_find::Walk;
use inquest_log::Head;
use inquest_net::{Client, Former, Handler, Mesh, Request, Response};
use inquest_roster::{
    Hash, Incarnation, Member, Operator, Roster, Rosters, SecretKey, Signer, Standing, Time,
    Timing, decode,
};
use tokio::net::TcpListener;

use super::*;
use crate::allowance::Deadlines;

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

fn first_job(rosters: &Rosters) -> Job {
    let (cluster, at) = (Cluster::new(rosters.clone()).unwrap(), Time(1_000_000_000));
    let signer = |it| Signer::new(key(it), rosters, NodeId(it.into()), Incarnation::default());
    let signers: Vec<_> = (0..NODES).map(signer).collect();
    let head = Head { blocks: 1, end: 1, closed: at, root: Hash([1; 32]), events: 0 };
    let rows = signers.iter().map(|signer| Row::new(signer.sign(head), Vec::new()));
    let seal = Seal::signed_by(&signers, rosters, 1, at, rows).certify(rosters).unwrap();
    let pattern = cluster.latest_program().parse_pattern("link(_)", cluster.roster()).unwrap();
    let subject = Subject::Get { node: NodeId(0), pattern };
    let question = Question { subject, scope: Scope { from: at, to: at, lookback_ms: 0 } };
    let mut walk = Walk::new(cluster.into(), seal, question).unwrap();
    assert!(walk.conclude().is_none());
    walk.jobs().remove(0)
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
    let asked_once_late = async || {
        let mut race = Race::new(&fetcher, &job);
        let owner = race.untried.pop_front().unwrap();
        race.start(&job, owner, 0);
        race.hedge(&job);
        assert_eq!(race.calls.len(), 1);
        tokio::time::advance(race.calls[0].due).await;
        race.hedge(&job);
        race.calls.len()
    };
    assert_eq!(asked_once_late().await, usize::from(NODES));
    while fetcher.sources.latency(false).take_hedges(1) {}
    assert_eq!(asked_once_late().await, 1);
}
