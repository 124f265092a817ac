//! One question's way through the logs, without I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_roster::{NodeId, Time};

use crate::look::Finding;
use crate::pace::Pace;
use crate::{
    Answer, Certified, Cluster, Evidence, Frame, Job, Look, PageCache, Proof, Question, Subject,
    Task, verdict,
};

/// Take [`Walk::jobs`], get each one done and [`Walk::finish`] it, in any order. Whenever none is
/// out, call [`Walk::conclude`], which either gives the verdict or makes more jobs.
pub struct Walk {
    cluster: Arc<Cluster>,
    seal: Certified,
    question: Question,
    /// The jobs that are not out.
    jobs: BTreeMap<NodeId, Job>,
    /// Tasks that wait for their log's job, with the round trips that led to them.
    waiting: BTreeMap<NodeId, (Vec<Task>, u32)>,
    pace: Pace,
    out: foldhash::HashSet<NodeId>,
    round_trips: u32,
    findings: usize,
    bytes: u64,
    cache: Option<Arc<dyn PageCache>>,
}

/// A checked answer.
pub struct Verdict {
    pub answer: Answer,
    /// The evidence for each of the answer's faults.
    pub evidence: Vec<Evidence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error("{asked} is newer than the sealed horizon, {horizon}")]
    TooNew { asked: Time, horizon: Time },
    #[error("that is past retention; history is kept back to {oldest}")]
    TooOld { oldest: Time },
}

impl Walk {
    pub fn new(
        cluster: Arc<Cluster>,
        seal: Certified,
        question: Question,
    ) -> Result<Self, Refused> {
        let scope = question.scope;
        let oldest = seal.time().minus_ms(cluster.roster().timing.retention_ms);
        if !matches!(question.subject, Subject::Event { .. }) {
            if scope.to > seal.horizon() {
                return Err(Refused::TooNew { asked: scope.to, horizon: seal.horizon() });
            } else if scope.from < oldest {
                return Err(Refused::TooOld { oldest });
            }
        }
        let (jobs, waiting, out) = Default::default();
        Ok(Self {
            cluster,
            seal,
            question,
            jobs,
            waiting,
            out,
            round_trips: 0,
            findings: 0,
            bytes: 0,
            pace: Pace::default(),
            cache: None,
        })
    }

    /// Shares pages with other walks. They are found by hash, so this cannot change what is true.
    pub fn with_cache(self, cache: Arc<dyn PageCache>) -> Self {
        Self { cache: Some(cache), ..self }
    }

    /// For a walk that has all its pages already, and so gains nothing from looking ahead.
    pub(crate) fn at_hand(self) -> Self {
        Self { pace: Pace::at_hand(), ..self }
    }

    /// The jobs that have something to do and are not out already.
    pub fn jobs(&mut self) -> Vec<Job> {
        let mut jobs = self.ready_jobs();
        while self.out.is_empty()
            && let Some(held) = self.pace.release()
        {
            for (node, look) in held {
                self.queue(node, Task::Look(look), self.round_trips);
            }
            jobs = self.ready_jobs();
        }
        jobs
    }

    fn queue(&mut self, node: NodeId, task: Task, after_round_trips: u32) {
        let (tasks, round_trips) = self.waiting.entry(node).or_default();
        tasks.push(task);
        *round_trips = after_round_trips.max(*round_trips);
    }

    fn ready_jobs(&mut self) -> Vec<Job> {
        let frame = self.frame();
        let ready = self.waiting.extract_if(.., |node, _| !self.out.contains(node));
        let mut jobs = Vec::new();
        for (node, (tasks, round_trips)) in ready {
            let Some(row) = self.seal.row(node) else { continue };
            let mut job = (self.jobs.remove(&node))
                .unwrap_or_else(|| Job::new(self.cluster.clone(), row, frame, self.cache.clone()));
            job.add(tasks);
            if job.is_done() {
                self.jobs.insert(node, job);
            } else {
                job.frame = frame;
                job.round_trips = job.round_trips.max(round_trips);
                jobs.push(job);
            }
        }
        self.out.extend(jobs.iter().map(Job::node));
        jobs
    }

    /// Takes back a job that is done.
    pub fn finish(&mut self, mut job: Job) {
        self.out.remove(&job.node());
        self.round_trips = self.round_trips.max(job.round_trips);
        self.findings += job.news();
        job.counted = job.found.len();
        self.bytes += std::mem::take(&mut job.bytes);
        let leads = std::mem::take(&mut job.leads);
        let scope = self.question.scope;
        for (node, look) in self.pace.sort(leads, job.round_trips, &self.cluster, scope) {
            self.queue(node, Task::Look(look), job.round_trips);
        }
        self.jobs.insert(job.node(), job);
        if let Some(Ok(time)) = self.event_time() {
            (self.question.scope.from, self.question.scope.to) = (time, time);
        }
    }

    /// For a question about one record, its time once that has been read. Only then is it known
    /// whether the question is past retention.
    pub fn event_time(&self) -> Option<Result<Time, Refused>> {
        let Subject::Event { node, position } = self.question.subject else { return None };
        let look = Look::dated(position, &self.cluster, &self.seal);
        let Look::Dated { kept_from: oldest, .. } = look else { return None };
        match **self.jobs.get(&node)?.found.get(&Task::Look(look))?.as_ref().ok()? {
            Finding::Dated(time) => Some(time.ok_or(Refused::TooOld { oldest })),
            _ => None,
        }
    }

    /// How many records and lookups the finished jobs have checked.
    pub fn progress(&self) -> usize {
        self.findings
    }

    /// How many bytes they have moved.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn conclude(&mut self) -> Option<Verdict> {
        assert!(self.out.is_empty(), "a verdict needs every job back");
        match verdict::reach(&self.cluster, &self.seal, &self.question, &self.jobs) {
            Ok(mut verdict) => {
                verdict.answer.stats.round_trips = self.round_trips;
                verdict.answer.stats.bytes = self.bytes;
                Some(verdict)
            }
            Err(wanted) => {
                for (node, task) in wanted {
                    self.queue(node, task, self.round_trips);
                }
                None
            }
        }
    }

    /// Drives the walk to its end, with `work` getting each round of jobs done.
    pub fn drive(&mut self, mut work: impl FnMut(&mut [Job])) -> Verdict {
        loop {
            let mut jobs = self.jobs();
            if jobs.is_empty()
                && let Some(verdict) = self.conclude()
            {
                return verdict;
            }
            work(&mut jobs);
            jobs.into_iter().for_each(|job| self.finish(job));
        }
    }

    /// All that it takes to repeat this walk offline.
    pub fn proof(&self) -> Proof {
        Proof::of(&self.cluster, &self.seal, &self.question, self.jobs.values())
    }

    fn frame(&self) -> Frame {
        let forward = matches!(self.question.subject, Subject::Effects { .. });
        Frame { scope: self.question.scope, forward }
    }
}
