//! Getting one job done, from its log's owner or from a witness.
//!
//! Sources are asked in turn, each after the last has had a head start. All such calls go on until one reply takes
//! the job as far as a reply can. Only checked progress counts, since a liar can say "working" for ever.
//!
//! A small question does not wait out the first head start. Once a reply is later than nine in ten, it hedges: it
//! asks one more holder. If that is late too while the first is up, the request is a heavy one, and the hedge is
//! called off before it sends a second copy.

mod blocks;
mod wave;
mod window;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use inquest_find::{Job, Progress};
use inquest_roster::NodeId;
use parking_lot::Mutex;
use tokio::sync::{RwLock, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tracing::debug;

use self::wave::Wave;
pub(crate) use self::window::Window;
use crate::budget::Allowance;
use crate::lane::{Lane, Size};
use crate::latency::{Pace, for_bytes, prompt};
use crate::read::{Served, read, read_blocks};
use crate::sources::{Call, Reply, Sources};

/// How long a job waits for sources that are late while the whole fleet is, or [`BUSY_HOLDERS`] are.
const CROWD_PATIENCE: Duration = Duration::from_secs(30);
/// When so many sources of one log are up and late, the cause is more likely load than a liar.
const BUSY_HOLDERS: usize = 2;
/// How often a waiting job looks at what has been learned about its sources.
const LOOK_AGAIN: Duration = Duration::from_millis(20);
/// For how long a crowd puts off asking a second source, for a small and for a large question.
const CROWD_WAIT: [Duration; 2] = [Duration::from_millis(300), Duration::from_secs(20)];
/// The same while jobs wait for the [`Window`], which shows that the asker has more to do than it can.
const FULL_WAIT: Duration = Duration::from_secs(3);
/// Each source that is still at work makes the next head start this many times longer.
const HEAD_START_GROWTH: u32 = 2;
/// A correct node that has nothing of use sends no more than this.
const SMALL_REPLY_BYTES: usize = 64 << 10;
/// A question's first so many races go first in the [`Window`] while it has got little, so that a brief one waits
/// for no other. More would fetch for young questions what older ones are about to cache.
const FIRST_RACES: usize = 8;

/// Fetches for one question. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Fetcher {
    sources: Sources,
    lane: Lane,
    allowance: Allowance,
    /// The logs and sources for which this question has waited in vain, and will not wait again.
    dead_ends: Arc<Mutex<HashSet<(NodeId, NodeId)>>>,
    /// Who has last served each log. A large question comes back often, and would wait for a stalling owner each time.
    winners: Arc<Mutex<HashMap<NodeId, NodeId>>>,
    pace: Arc<Mutex<Pace>>,
    wave: Wave,
    races: Arc<AtomicUsize>,
    /// The bytes of all replies so far. One job alone can outgrow a question's memory.
    received: watch::Sender<u64>,
    called_off: watch::Sender<()>,
    /// No request is sent while this is locked for writing.
    gate: Arc<RwLock<()>>,
}

/// One job's calls.
struct Race<'a> {
    fetcher: &'a Fetcher,
    is_large: bool,
    /// The sources that are yet to be asked.
    untried: VecDeque<NodeId>,
    /// The last so many of those are not known to have the log.
    long_shots: usize,
    /// In the order in which they began.
    calls: Vec<(Call<'a>, BoxFuture<'static, Reply>)>,
    /// The sources that cannot be reached, or have no copy.
    failed: Vec<NodeId>,
    /// Those that run another checker, and have not picked the pages that this one lacks.
    by_blocks: Vec<NodeId>,
    next_start: Instant,
    crowd_until: Instant,
    deadline: Instant,
    is_probed: bool,
    began: Instant,
    hedge: Hedge,
}

#[derive(Clone, Copy, PartialEq)]
enum Hedge {
    Unplanned,
    /// It is to begin then.
    Planned(Instant),
    /// It has gone to this source, which is to reply by then.
    Out(NodeId, Instant),
    Over,
}

impl Fetcher {
    pub fn new(sources: Sources, lane: Lane, allowance: Allowance) -> Self {
        let (dead_ends, winners, pace, wave, races, received, called_off, gate) =
            Default::default();
        Self {
            sources,
            lane,
            allowance,
            dead_ends,
            winners,
            pace,
            wave,
            races,
            received,
            called_off,
            gate,
        }
    }

    /// Changes with each reply that is not small, before that is unpacked.
    pub fn received(&self) -> watch::Receiver<u64> {
        self.received.subscribe()
    }

    /// Ends the guesses that have been started, since nothing waits for their pages.
    pub fn call_off_guesses(&self) {
        self.called_off.send_replace(());
    }

    /// Until this is dropped, jobs begin no requests and use none of their time. Never returns.
    pub async fn pause(&self) {
        let _shut = self.gate.write().await;
        self.allowance.stand_still().await;
    }

    pub fn complete(&self, job: Job) -> impl Future<Output = Job> + use<> {
        self.clone().work_on(job, self.called_off.subscribe())
    }

    async fn work_on(self, mut job: Job, mut called_off: watch::Receiver<()>) -> Job {
        job.limit(self.allowance.for_job());
        job.fetch_blocks_with(self.clone().blocking_call());
        job = self.lane.run(Size::Pages(job.page_count()), job, Job::work).await.0;
        while !job.is_done() {
            drop(self.gate.read().await);
            let advanced;
            (job, advanced) = match job.is_only_a_guess() {
                true => (self.guess(job, &mut called_off).await, false),
                false => self.race(job).await,
            };
            if !job.is_done() && !advanced {
                debug!(log = job.node().0, is_a_guess = job.is_only_a_guess(), "gave up");
                let size = Size::Pages(job.page_count());
                job = self.lane.run(size, job, Job::give_up).await.0;
            }
        }
        job
    }

    /// Large questions give way at the nodes, so their jobs would fill the window for long.
    async fn race(&self, job: Job) -> (Job, bool) {
        let race = Box::pin(async { Race::new(self, &job).run(job).await });
        if self.lane.is_large() {
            return race.await;
        }
        let is_brief = self.races.fetch_add(1, Relaxed) < FIRST_RACES
            && *self.received.borrow() <= SMALL_REPLY_BYTES as u64;
        let began = self.lane.began().filter(|_| !is_brief);
        let usual = self.sources.latency(false).late_after(true);
        self.sources.window().run(began, usual, race).await
    }

    /// Pages that may not be needed are asked of one prompt source, and not waited for once they are late.
    /// Meanwhile the log's other tasks wait too.
    async fn guess(&self, job: Job, called_off: &mut watch::Receiver<()>) -> Job {
        let mut holders = self.holders(&job).0.into_iter();
        let Some(source) = holders.find(|&it| !self.sources.is_suspect(it, false)) else {
            return job;
        };
        let (client, request) = (self.sources.client().clone(), job.request(source));
        let call = self.sources.call(source, request.work(), false);
        let mut reply = read(client, source, request, Vec::new()).boxed();
        tokio::select! {
            reply = timeout(call.head_start().min(call.due), &mut reply) => match reply {
                Ok((_, Ok(served))) => return self.accept(job, source, served).await.0,
                Ok(_) => return job,
                Err(_) => {}
            },
            _ = called_off.changed() => return job,
        }
        self.sources.hear_out(&call, reply);
        job
    }

    async fn accept(&self, job: Job, source: NodeId, served: Served) -> (Job, Option<Progress>) {
        let size = Size::Bytes(served.bytes());
        if size.is_long() {
            self.lane.set_large();
        }
        self.note_received(served.bytes());
        self.lane.run(size, job, move |job| served.give_to(job, source)).await
    }

    fn note_received(&self, bytes: usize) {
        self.received.send_if_modified(|sum| {
            *sum += bytes as u64;
            self.allowance.note_moved(*sum);
            bytes > SMALL_REPLY_BYTES
        });
    }

    /// The owner and its witnesses, those in good standing first; and all others that may have the log.
    fn holders(&self, job: &Job) -> (Vec<NodeId>, Vec<NodeId>) {
        let mut holders = job.sources();
        let mut others = holders.split_off(holders.len().min(1 + inquest_roster::COPIES));
        let dead_ends = self.dead_ends.lock();
        for sources in [&mut holders, &mut others] {
            sources.retain(|&source| !dead_ends.contains(&(job.node(), source)));
        }
        drop(dead_ends);
        self.sources.drop_empty_handed(job.node(), &mut others);
        let (is_large, winner) =
            (self.lane.is_large(), self.winners.lock().get(&job.node()).copied());
        holders
            .sort_by_cached_key(|&it| (self.sources.comes_last(it, is_large), Some(it) != winner));
        (holders, others)
    }
}

impl<'a> Race<'a> {
    fn new(fetcher: &'a Fetcher, job: &Job) -> Self {
        let (is_large, now) = (fetcher.lane.is_large(), Instant::now());
        let (holders, others) = fetcher.holders(job);
        Self {
            fetcher,
            is_large,
            long_shots: others.len(),
            untried: holders.into_iter().chain(others).collect(),
            calls: Vec::new(),
            failed: Vec::new(),
            by_blocks: Vec::new(),
            next_start: now,
            crowd_until: now + CROWD_WAIT[usize::from(is_large)],
            deadline: now + CROWD_PATIENCE,
            is_probed: false,
            began: now,
            hedge: if is_large { Hedge::Over } else { Hedge::Unplanned },
        }
    }

    /// Also says whether the job got any further.
    async fn run(mut self, mut job: Job) -> (Job, bool) {
        let (sources, log, mut advanced) = (&self.fetcher.sources, job.node(), false);
        while let Some((index, (source, reply))) = self.next_reply(&job).await {
            let Call { started, tasks, due, .. } = self.calls.remove(index).0;
            let unread = reply.as_ref().map(Served::age).unwrap_or_default();
            let took = started.elapsed().saturating_sub(unread);
            self.next_start = Instant::now();
            let (bytes, mut progress) = (reply.as_ref().map_or(0, Served::bytes), None);
            if let Ok(served) = reply {
                sources.forgive(source);
                (job, progress) = self.fetcher.accept(job, source, served).await;
                if progress.is_none() {
                    sources.note_refusal(log, source);
                }
            }
            debug!(log = log.0, source = source.0, ?took, bytes, ?progress, "replied");
            if matches!(progress, Some(Progress::Full | Progress::Partial)) && took <= prompt(tasks)
            {
                self.fetcher.allowance.note_prompt_reply(started);
            }
            let mut latency = sources.latency(self.is_large);
            match progress {
                None => self.failed.push(source),
                Some(Progress::None) => latency.back_off(source, bytes > SMALL_REPLY_BYTES),
                Some(Progress::OtherChecker) => {
                    if bytes > SMALL_REPLY_BYTES {
                        latency.back_off(source, true);
                    }
                    self.by_blocks.push(source);
                    self.untried.push_front(source);
                }
                Some(Progress::Partial) => advanced = true,
                Some(Progress::Padded) => {
                    latency.back_off(source, true);
                    return (job, true);
                }
                Some(Progress::Full) => {
                    let due = due + for_bytes(bytes);
                    latency.note_win(source, took, due);
                    latency.note_job(job.breadth() > 0, started + took - self.began);
                    drop(latency);
                    self.fetcher.pace.lock().note(took);
                    self.fetcher.winners.lock().extend(self.is_large.then_some((log, source)));
                    match self.calls.into_iter().next().filter(|it| it.0.started <= started) {
                        Some((first, reply)) if bytes <= SMALL_REPLY_BYTES => {
                            sources.hear_out(&first, reply)
                        }
                        Some((first, _)) => {
                            let waited = started + took - first.started;
                            sources.latency(self.is_large).note_reply(first.source, waited, due);
                        }
                        None => {}
                    }
                    return (job, true);
                }
            }
        }
        if job.is_spent() {
            return (job, advanced);
        }
        let calls = self.calls.into_iter().map(|(call, reply)| (call.source, reply));
        let (silent, replies): (Vec<_>, FuturesUnordered<_>) = calls.unzip();
        let in_vain = silent.iter().chain(self.failed.iter().filter(|_| !advanced));
        self.fetcher.dead_ends.lock().extend(in_vain.map(|&source| (log, source)));
        sources.note_ignored(silent, replies, self.is_large);
        (job, advanced)
    }

    /// Starts calls as they fall due. Gives a reply and the place of its call, or None once no reply is worth
    /// waiting for.
    async fn next_reply(&mut self, job: &Job) -> Option<(usize, Reply)> {
        let Fetcher { sources, wave, .. } = self.fetcher;
        let _out = wave.join();
        while !job.is_spent() {
            let now = Instant::now();
            self.calls.iter_mut().for_each(|(call, _)| call.watch());
            let working = self.calls.iter().filter(|(call, _)| call.is_late_and_up()).count();
            let is_crowded = working > 0 && sources.latency(self.is_large).is_crowded();
            let is_early = !wave.is_mostly_back();
            let is_full =
                !self.is_large && sources.window().is_full() && now < self.began + FULL_WAIT;
            if !is_crowded && !is_early && !is_full && self.hedge(job) {
                continue;
            }
            let is_patient = (is_crowded || working >= BUSY_HOLDERS) && now < self.deadline;
            let is_waiting = self.calls.iter().any(|(call, _)| call.is_awaited(is_patient));
            let has_head_start = self.calls.last().is_some_and(|it| it.0.started < self.next_start);
            let is_put_off = now < self.next_start
                || is_full
                || (is_crowded || is_early && has_head_start && !self.is_large)
                    && now < self.crowd_until;
            if !(is_waiting && is_put_off)
                && let Some(source) = self.untried.pop_front()
            {
                self.start(job, source, working);
                continue;
            }
            if !is_waiting {
                return None;
            }
            if working > 0 && self.untried.is_empty() && !self.is_probed {
                self.is_probed = true;
                sources.probe(job.sources(), job.head());
            }
            let hedge = match self.hedge {
                Hedge::Planned(at) | Hedge::Out(_, at) => at,
                Hedge::Unplanned | Hedge::Over => now,
            };
            let wakes = [hedge, self.next_start].into_iter().filter(|&at| at > now);
            let is_held_back = is_early && hedge.min(self.next_start) < now;
            let reply = poll_fn(|context| {
                let mut replies = self.calls.iter_mut().map(|(_, reply)| reply).enumerate();
                let ready = replies.find_map(|(at, it)| {
                    Some(it.poll_unpin(context).map(|it| (at, it))).filter(Poll::is_ready)
                });
                ready.unwrap_or(Poll::Pending)
            });
            tokio::select! {
                biased;
                reply = reply => return Some(reply),
                () = sleep_until(wakes.fold(now + LOOK_AGAIN, Instant::min)) => {}
                () = wave.mostly_back(), if is_held_back => {}
            }
        }
        None
    }

    /// Begins the hedge or calls it off, if it is time. True if it did.
    fn hedge(&mut self, job: &Job) -> bool {
        let (sources, now) = (&self.fetcher.sources, Instant::now());
        let holders = self.untried.len().saturating_sub(self.long_shots);
        match (self.hedge, &self.calls[..]) {
            (Hedge::Planned(at), [_]) if at <= now && holders > 0 => {
                self.hedge = Hedge::Over;
                if sources.latency(false).take_hedge() {
                    let source = self.untried.pop_front().expect("it was counted");
                    self.start(job, source, 1);
                    self.hedge = Hedge::Out(source, now + self.calls[1].0.due);
                }
                true
            }
            (Hedge::Out(source, until), [(first, _), (hedge, _)])
                if until <= now && hedge.source == source && first.has_answered_ping() =>
            {
                self.hedge = Hedge::Over;
                self.calls.pop();
                self.untried.insert(holders, source);
                true
            }
            _ => false,
        }
    }

    /// A node that probably has no copy gets no head start.
    fn start(&mut self, job: &Job, source: NodeId, working: usize) {
        let sources = &self.fetcher.sources;
        let request = inquest_find::Request { can_wait: self.is_large, ..job.request(source) };
        let mut call = sources.call(source, request.work(), self.is_large);
        call.due = call.due.max(self.fetcher.pace.lock().due());
        let is_long_shot = self.untried.len() < self.long_shots;
        let growth = if is_long_shot { 0 } else { HEAD_START_GROWTH.pow(working.min(3) as u32) };
        let head_start = growth * call.head_start();
        let tasks = request.tasks.len();
        debug!(log = job.node().0, source = source.0, tasks, ?head_start, "asked");
        let (client, blocks) = (sources.client().clone(), job.lacking_blocks());
        let reply = match self.by_blocks.contains(&source) {
            true => read_blocks(client, source, job.node(), blocks).boxed(),
            false => read(client, source, request, blocks).boxed(),
        };
        self.next_start = call.started + head_start;
        if self.calls.is_empty() && matches!(self.hedge, Hedge::Unplanned | Hedge::Planned(_)) {
            let late = sources.latency(false).late_after(job.breadth() > 0).min(head_start);
            self.hedge =
                if late.is_zero() { Hedge::Unplanned } else { Hedge::Planned(call.started + late) };
        }
        self.calls.push((call, reply));
    }
}

#[cfg(test)]
mod tests;
