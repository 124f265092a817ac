//! Getting one job done, from its log's owner or from a witness.
//!
//! Sources are asked in turn, each after the last has had a head start, and all calls go on until one
//! reply takes the job as far as a reply can. Only checked progress counts, since a liar can say
//! "working" for ever.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use inquest_find::{Job, Progress};
use inquest_net::{CallError, Client};
use inquest_roster::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use crate::lane::{Lane, Size};
use crate::latency::Latency;
use crate::liveness::Liveness;
use crate::read::{Served, read};

/// How long a source that is up has to reply, and how long if it has let that time run out before.
const PATIENCE: Duration = Duration::from_secs(6);
const SHORT_PATIENCE: Duration = Duration::from_millis(100);
/// How long it has for a small question, if its witnesses have been beating it time after time.
const LOSER_PATIENCE: Duration = Duration::from_secs(1);
/// How long one job may take in all, however much its sources drip.
const JOB_DEADLINE: Duration = Duration::from_secs(30);
/// How often a waiting job looks at what has been learned about its sources.
const LOOK_AGAIN: Duration = Duration::from_millis(20);
/// For how long a crowd puts off asking a second source, for a small and for a large question.
const CROWD_WAIT: [Duration; 2] = [Duration::from_millis(300), Duration::from_secs(20)];
/// Each source that is still at work makes the next head start this many times longer.
const HEAD_START_GROWTH: u32 = 3;
const GUESS_HEAD_STARTS: u32 = 2;

type Reply = (NodeId, Result<Served, CallError>);

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Fetcher {
    client: Client,
    liveness: Liveness,
    /// A node that keeps large questions waiting may be prompt with small ones.
    latency: Arc<[Mutex<Latency>; 2]>,
}

/// A call that has not been answered.
struct Call<'a> {
    source: NodeId,
    started: Instant,
    head_start: Duration,
    is_pinged: bool,
    late: Option<Late<'a>>,
}

/// Counts a node as late for as long as it lives.
struct Late<'a>(&'a Mutex<Latency>, NodeId);

impl Fetcher {
    pub fn new(client: Client) -> Self {
        Self { client, liveness: Liveness::default(), latency: Arc::default() }
    }

    pub async fn complete(self, mut job: Job, lane: Lane) -> Job {
        job = lane.run(Size::Pages(job.page_count()), job, Job::work).await.0;
        let deadline = Instant::now() + JOB_DEADLINE;
        while !job.is_done() {
            let advanced;
            (job, advanced) = match job.is_only_a_guess() {
                true => (self.guess(job, &lane).await, false),
                false => self.advance(job, &lane, deadline).await,
            };
            if !job.is_done() && (!advanced || Instant::now() > deadline) {
                let reason = "neither it nor its witnesses served its log".to_owned();
                job =
                    lane.run(Size::Pages(job.page_count()), job, |job| job.give_up(reason)).await.0;
            }
        }
        job
    }

    /// Pages that may not be needed are asked of one source, and not waited for long.
    async fn guess(&self, job: Job, lane: &Lane) -> Job {
        let (latency, source) = (&self.latency[0], self.sources(&job, lane)[0]);
        let patience = GUESS_HEAD_STARTS * latency.lock().call(source, 0);
        let reply = read(self.client.clone(), source, job.request(source), Vec::new());
        match timeout(patience, reply).await {
            Ok((_, Ok(served))) => {
                let size = Size::Bytes(served.bytes());
                lane.run(size, job, move |job| served.give_to(job, source)).await.0
            }
            _ => job,
        }
    }

    /// Races the sources, and says whether the job got any further.
    async fn advance(&self, mut job: Job, lane: &Lane, deadline: Instant) -> (Job, bool) {
        let is_large = lane.is_large();
        let (latency, mut sources) =
            (&self.latency[usize::from(is_large)], self.sources(&job, lane));
        let (mut replies, mut calls) = (FuturesUnordered::new(), Vec::<Call>::new());
        let (mut advanced, mut next_start) = (false, Instant::now());
        let crowd_until = Instant::now() + CROWD_WAIT[usize::from(is_large)];
        loop {
            let now = Instant::now();
            calls.iter_mut().for_each(|call| self.watch(call, latency));
            let working = calls.iter().filter(|call| call.late.is_some()).count();
            let is_crowded = working > 0 && latency.lock().is_crowded();
            let is_awaited =
                |call: &Call| self.is_awaited(call, is_large, is_crowded && now < deadline);
            let is_waiting = calls.iter().any(is_awaited);
            let is_due = !is_waiting || (now >= next_start && !(is_crowded && now < crowd_until));
            if is_due && let Some(source) = sources.pop_front() {
                let request = inquest_find::Request { can_wait: is_large, ..job.request(source) };
                let head_start = latency.lock().call(source, request.tasks.len());
                replies.push(read(self.client.clone(), source, request, job.lacking_blocks()));
                calls.push(Call { source, started: now, head_start, is_pinged: false, late: None });
                next_start = match self.is_absent(source, is_large) {
                    true => now,
                    false => now + head_start * HEAD_START_GROWTH.pow(working.min(3) as u32),
                };
                continue;
            }
            if !is_waiting {
                let sources = calls.iter().map(|call| call.source).collect();
                self.note_ignored(sources, replies, is_large);
                return (job, advanced);
            }

            let wake = Some(next_start).filter(|&start| start > now).unwrap_or(now + LOOK_AGAIN);
            let wake = wake.min(now + LOOK_AGAIN);
            let Ok(Some((source, reply))) = timeout_at(wake, replies.next()).await else {
                continue;
            };
            let index = calls.iter().position(|call| call.source == source).expect("it was called");
            let took = calls.remove(index).started.elapsed();
            next_start = Instant::now();
            let Ok(served) = reply else { continue };
            let (size, progress) =
                (Size::Bytes(served.bytes()), move |job: &mut Job| served.give_to(job, source));
            let (accepted, progress) = lane.run(size, job, progress).await;
            job = accepted;
            forgive(&self.latency, source);
            let mut latency = latency.lock();
            match progress {
                None => {}
                Some(Progress::None) => latency.back_off(source),
                Some(Progress::Partial) => advanced = true,
                Some(Progress::Padded) => {
                    latency.back_off(source);
                    return (job, true);
                }
                Some(Progress::Full) => {
                    latency.note_win(source, took);
                    calls[..index].iter().for_each(|call| latency.back_off(call.source));
                    return (job, true);
                }
            }
        }
    }

    /// The owner and its witnesses, those in good standing first, and then the rest.
    fn sources(&self, job: &Job, lane: &Lane) -> VecDeque<NodeId> {
        let mut sources = job.sources();
        let holders = sources.len().min(1 + inquest_roster::COPIES);
        let latencies = &self.latency[..=usize::from(lane.is_large())];
        sources[..holders].sort_by_cached_key(|&node| {
            self.client.lately_failed(node)
                || self.liveness.is_away(&self.client, node)
                || latencies.iter().any(|latency| latency.lock().is_slow(node))
        });
        sources.into()
    }

    /// Pings the source of a call that is late, and counts it once it proves to be up.
    fn watch<'a>(&self, call: &mut Call<'a>, latency: &'a Mutex<Latency>) {
        if call.started.elapsed() < call.head_start {
            return;
        }
        if !std::mem::replace(&mut call.is_pinged, true) {
            self.client.ping(call.source);
        }
        // An overloaded asker reads the answer to a ping late too, so it counts until it is doubted.
        if self.client.silence(call.source) > LOOK_AGAIN.max(call.head_start) {
            call.late = None;
        } else if call.late.is_none() {
            latency.lock().begin_late(call.source);
            call.late = Some(Late(latency, call.source));
        }
    }

    /// Whether the reply is still worth waiting for. In a crowd, that of any node that is up is.
    fn is_awaited(&self, call: &Call, is_large: bool, is_crowded: bool) -> bool {
        let overdue = call.started.elapsed().saturating_sub(call.head_start);
        if self.liveness.is_away(&self.client, call.source) {
            overdue.is_zero()
        } else if self.ignores(call.source, is_large) {
            overdue < SHORT_PATIENCE
        } else {
            let is_loser = !is_large && self.latency[0].lock().keeps_losing(call.source);
            overdue < if is_loser { LOSER_PATIENCE } else { PATIENCE }
                || (is_crowded && call.late.is_some())
        }
    }

    fn is_absent(&self, node: NodeId, is_large: bool) -> bool {
        self.liveness.is_away(&self.client, node) || self.ignores(node, is_large)
    }

    fn ignores(&self, node: NodeId, is_large: bool) -> bool {
        let latencies = &self.latency[..=usize::from(is_large)];
        latencies.iter().any(|latency| latency.lock().ignoring.contains(&node))
    }

    /// No question waits long for these sources again, until one of them replies after all.
    fn note_ignored(
        &self,
        mut sources: Vec<NodeId>,
        mut replies: impl Stream<Item = Reply> + Unpin + Send + 'static,
        is_large: bool,
    ) {
        sources.retain(|&source| !self.liveness.is_away(&self.client, source));
        if sources.is_empty() {
            return;
        }
        let latencies = self.latency.clone();
        latencies[usize::from(is_large)].lock().ignoring.extend(sources);
        tokio::spawn(timeout(PATIENCE, async move {
            while let Some((source, _)) = replies.next().await {
                forgive(&latencies, source);
            }
        }));
    }
}

impl Drop for Late<'_> {
    fn drop(&mut self) {
        self.0.lock().end_late(self.1);
    }
}

fn forgive(latencies: &[Mutex<Latency>; 2], node: NodeId) {
    latencies.iter().for_each(|latency| _ = latency.lock().ignoring.remove(&node));
}
