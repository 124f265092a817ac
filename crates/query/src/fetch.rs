//! Getting one job done, from its log's owner or from a witness.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use inquest_check::{Job, Progress};
use inquest_net::{CallError, Client, Exchange, Refusal, Request, Response};
use inquest_roster::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::hedge::{Race, Turn};
use crate::lane::Lane;

/// How long a source has before it counts as silent, and how long if it has lately been silent.
const PATIENCE: Duration = Duration::from_secs(6);
const SHORT_PATIENCE: Duration = Duration::from_millis(400);
/// How long one job may take in all, however much its sources drip.
const JOB_DEADLINE: Duration = Duration::from_secs(30);
/// How long a slow or silent node is asked last. It doubles each time that the node fails again.
const FIRST_GRUDGE: Duration = Duration::from_millis(500);
const LONGEST_GRUDGE: Duration = Duration::from_secs(32);
/// The least head start of a source in good standing, and the one before any reply has been timed.
const HEAD_START: Duration = Duration::from_millis(25);
const FIRST_HEAD_START: Duration = Duration::from_millis(100);
const HEAD_START_PER_TASK: Duration = Duration::from_micros(100);
const BUSY_PAUSE: Duration = Duration::from_millis(20);

/// What an asker has learned of how nodes respond. It only decides who is asked first.
#[derive(Default)]
pub(crate) struct Fetcher {
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    grudges: HashMap<NodeId, Grudge>,
    /// Tracks each lane's median reply, which 5% of slow nodes cannot move.
    typical: [Option<Duration>; 2],
}

#[derive(Clone, Copy)]
struct Grudge {
    until: Instant,
    length: Duration,
    /// Nobody answered for its log, so it was not merely beaten.
    was_silent: bool,
}

impl Fetcher {
    pub async fn complete(&self, client: &Client, mut job: Job, lane: Lane) -> Job {
        job = lane.max(Lane::for_pages(job.page_count())).run(job, Job::work).await.0;
        let deadline = Instant::now() + JOB_DEADLINE;
        while !job.is_done() {
            let advanced;
            (job, advanced) = self.advance(client, job, lane).await;
            if !job.is_done() && (!advanced || Instant::now() > deadline) {
                job.give_up("neither it nor its witnesses served its log".to_owned());
            }
        }
        job
    }

    /// Races the sources until one has taken the job as far as a reply can.
    async fn advance(&self, client: &Client, mut job: Job, lane: Lane) -> (Job, bool) {
        let mut sources = job.sources();
        let holders = sources.len().min(1 + inquest_roster::COPIES);
        sources[..holders].sort_by_key(|&node| client.lately_failed(node) || self.is_shunned(node));
        let (mut sources, mut asked) = (VecDeque::from(sources), Vec::new());
        let (mut race, mut advanced) = (Race::new(), false);
        loop {
            match race.turn(!sources.is_empty()).await {
                Turn::Start => {
                    let Some(source) = sources.pop_front() else { continue };
                    let request = job.request(source);
                    let (head_start, patience) = self.allowance(source, request.tasks.len(), lane);
                    race.start(read(client, source, request, lane), head_start, patience);
                    asked.push((source, Instant::now()));
                }
                Turn::Reply((source, reply)) => {
                    let Some(index) = asked.iter().position(|(node, _)| *node == source) else {
                        continue;
                    };
                    let (_, since) = asked.remove(index);
                    let Ok(exchange) = reply else { continue };
                    let progress;
                    let took = since.elapsed();
                    (job, progress) = lane
                        .max(Lane::for_bytes(exchange.bytes))
                        .run(job, move |job| accept(job, source, &exchange))
                        .await;
                    let Some(progress) = progress else { continue };
                    advanced |= progress != Progress::None;
                    match progress {
                        Progress::Full => self.note_win(source, took, &asked[..index], lane),
                        Progress::Partial => continue,
                        Progress::None | Progress::Padded => {
                            self.memory.lock().resent(&[(source, since)], false)
                        }
                    }
                    if progress != Progress::None {
                        return (job, true);
                    }
                }
                Turn::Over => {
                    self.memory.lock().resent(&asked, true);
                    return (job, advanced);
                }
            }
        }
    }

    fn is_shunned(&self, node: NodeId) -> bool {
        self.memory.lock().grudges.get(&node).is_some_and(|grudge| grudge.until > Instant::now())
    }

    /// The head start and the patience that a source gets.
    fn allowance(&self, source: NodeId, tasks: usize, lane: Lane) -> (Duration, Duration) {
        let memory = self.memory.lock();
        let grudge = memory.grudges.get(&source);
        let least = if grudge.is_some() { Duration::ZERO } else { HEAD_START };
        let usual =
            memory.typical[lane as usize].map_or(FIRST_HEAD_START, |typical| least + 3 * typical);
        let head_start = usual + HEAD_START_PER_TASK * u32::try_from(tasks).unwrap_or(u32::MAX);
        match grudge {
            Some(grudge) if grudge.was_silent && grudge.until > Instant::now() => {
                (Duration::ZERO, SHORT_PATIENCE + head_start)
            }
            _ => (head_start, PATIENCE + head_start),
        }
    }

    /// `beaten` were asked before the winner, and have not replied.
    fn note_win(&self, winner: NodeId, took: Duration, beaten: &[(NodeId, Instant)], lane: Lane) {
        let mut memory = self.memory.lock();
        let typical = memory.typical[lane as usize].unwrap_or(took.min(FIRST_HEAD_START));
        memory.typical[lane as usize] =
            Some(typical.mul_f64(if took > typical { 1.05 } else { 0.95 }));
        memory.grudges.remove(&winner);
        // A node that keeps huge questions waiting may be prompt with small ones.
        if lane == Lane::Quick {
            memory.resent(beaten, false);
        }
    }
}

impl Memory {
    fn resent(&mut self, asked: &[(NodeId, Instant)], was_silent: bool) {
        let now = Instant::now();
        for (node, _) in asked {
            let length = match self.grudges.get(node) {
                _ if was_silent => LONGEST_GRUDGE,
                Some(old) if old.until > now => continue,
                Some(old) => LONGEST_GRUDGE.min(2 * old.length),
                None => FIRST_GRUDGE,
            };
            self.grudges.insert(*node, Grudge { until: now + length, length, was_silent });
        }
    }
}

/// Leaves the decoding to the caller. A future that waited for a lane here could hold a seat in it
/// while nobody polls the race.
async fn read(
    client: &Client,
    source: NodeId,
    request: inquest_check::Request,
    lane: Lane,
) -> (NodeId, Result<Exchange, CallError>) {
    let can_wait = lane == Lane::Slow;
    let request = Request::Read(Box::new(inquest_check::Request { can_wait, ..request }));
    loop {
        match client.exchange(source, &request).await {
            Ok(exchange) if exchange.is_busy() => tokio::time::sleep(BUSY_PAUSE).await,
            Err(CallError::Refused(Refusal::Busy)) => tokio::time::sleep(BUSY_PAUSE).await,
            outcome => return (source, outcome),
        }
    }
}

/// None for a refusal, which is no reason to ask that node last.
fn accept(job: &mut Job, source: NodeId, exchange: &Exchange) -> Option<Progress> {
    match exchange.open() {
        Ok(Response::Read(reply)) => Some(job.accept(source, &reply, exchange.bytes)),
        Err(CallError::Refused(_)) => None,
        _ => Some(Progress::None),
    }
}
