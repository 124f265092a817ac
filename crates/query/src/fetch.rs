//! Getting one job done, from its log's owner or from a witness.

use std::collections::VecDeque;
use std::time::Duration;

use inquest_find::{Job, Progress};
use inquest_net::{CallError, Client, Exchange, Refusal, Request, Response};
use inquest_roster::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::habits::Habits;
use crate::hedge::{Race, Turn};
use crate::lane::Lane;

/// How long one job may take in all, however much its sources drip.
const JOB_DEADLINE: Duration = Duration::from_secs(30);
const BUSY_PAUSE: Duration = Duration::from_millis(20);
/// For how long a crowd puts off asking a second source, in each lane.
const CROWD_WAIT: [Duration; 2] = [Duration::from_millis(300), Duration::from_secs(5)];

/// A node that keeps huge questions waiting may be prompt with small ones, so each lane has its own.
#[derive(Default)]
pub(crate) struct Fetcher([Mutex<Habits>; 2]);

/// Counts a job as late for as long as it lives.
struct Late<'a>(&'a Mutex<Habits>);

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
        let (habits, mut sources) = (&self.0[lane as usize], job.sources());
        let holders = sources.len().min(1 + inquest_roster::COPIES);
        let is_shunned = |node| self.0[..=lane as usize].iter().any(|of| of.lock().shuns(node));
        sources[..holders].sort_by_key(|&node| client.lately_failed(node) || is_shunned(node));
        let (mut sources, mut asked) = (VecDeque::from(sources), Vec::new());
        let (mut race, mut advanced, mut late) = (Race::new(), false, None);
        let crowd_until = Instant::now() + CROWD_WAIT[lane as usize];
        loop {
            match race.turn(!sources.is_empty()).await {
                Turn::Start => {
                    if !asked.is_empty() {
                        late.get_or_insert_with(|| Late::new(habits));
                        if Instant::now() < crowd_until && habits.lock().is_crowded() {
                            race.wait(BUSY_PAUSE);
                            continue;
                        }
                    }
                    let Some(source) = sources.pop_front() else { continue };
                    let request = job.request(source);
                    let (head_start, patience) = habits.lock().call(source, request.tasks.len());
                    race.start(read(client, source, request, lane), head_start, patience);
                    asked.push((source, Instant::now()));
                }
                Turn::Reply((source, reply)) => {
                    let Some(index) = asked.iter().position(|(node, _)| *node == source) else {
                        continue;
                    };
                    let took = asked.remove(index).1.elapsed();
                    let Ok(exchange) = reply else { continue };
                    let lane = lane.max(Lane::for_bytes(exchange.bytes));
                    let progress;
                    (job, progress) =
                        lane.run(job, move |job| accept(job, source, &exchange)).await;
                    let mut habits = habits.lock();
                    match progress {
                        None => {}
                        Some(Progress::None) => habits.resent(source, false),
                        Some(Progress::Partial) => advanced = true,
                        Some(Progress::Padded) => {
                            habits.resent(source, false);
                            return (job, true);
                        }
                        Some(Progress::Full) => {
                            habits.note_win(source, took);
                            asked[..index].iter().for_each(|&(node, _)| habits.resent(node, false));
                            return (job, true);
                        }
                    }
                }
                Turn::Over => {
                    asked.iter().for_each(|&(node, _)| habits.lock().resent(node, true));
                    return (job, advanced);
                }
            }
        }
    }
}

impl<'a> Late<'a> {
    fn new(habits: &'a Mutex<Habits>) -> Self {
        habits.lock().late += 1;
        Self(habits)
    }
}

impl Drop for Late<'_> {
    fn drop(&mut self) {
        self.0.lock().late -= 1;
    }
}

/// Leaves the decoding to the caller. A future that waited for a lane here could hold a seat in it
/// while nobody polls the race.
async fn read(
    client: &Client,
    source: NodeId,
    request: inquest_find::Request,
    lane: Lane,
) -> (NodeId, Result<Exchange, CallError>) {
    let can_wait = lane == Lane::Slow;
    let request = Request::Read(Box::new(inquest_find::Request { can_wait, ..request }));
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
