//! Gives the writes of one branch again, once all of it has been read.
//!
//! Each key is judged once, by its last write in the whole branch, and the writes are given in the order
//! in which they were first logged. So the size of a branch changes nothing but the time that it takes.

use std::io;
use std::iter::Peekable;

use inquest_check::LostSpan;
use inquest_log::Head;
use inquest_roster::{NodeId, Position, Time};

use super::branch::{Branch, Fork};
use super::job::Job;
use super::order::Lineages;
use super::runs::Stream;
use super::stranded::Stranded;
use super::verdict::{Judge, Verdict};
use crate::Aside;
use crate::recorder::{Moment, Recorder};

/// How many writes are given before the node turns to its other work.
const WRITES_IN_A_TURN: usize = 4_096;

pub(super) struct Giving {
    pub keeper: NodeId,
    pub branch: Branch,
    pub fork: Fork,
    /// Since when the log has lacked its writes.
    pub from: Time,
    pub restored: usize,
    pub conflicts: usize,
    /// Why some of its writes are still to be given, when all others have been.
    pub obstacle: Option<String>,
    stage: Stage,
}

enum Stage {
    /// Until the stored blocks reach this position. The recorder knows which keys have been written after it.
    Tracing(Position, Stream<Stranded>),
    Judging(Job<io::Result<Stream<(Stranded, Verdict)>>>),
    Giving(Peekable<Stream<(Stranded, Verdict)>>),
    /// The last record that it has added ends here.
    Given(Position),
}

impl Giving {
    pub fn new(
        (keeper, mut branch): (NodeId, Branch),
        fork: Fork,
        spans: &[LostSpan],
        recorder: &mut Recorder,
    ) -> Self {
        let writes = branch.take_writes(&fork, || recorder.given());
        let (from, stage) =
            (branch.start(&fork, spans), Stage::Tracing(recorder.trace_writes(true), writes));
        Self { keeper, branch, fork, from, restored: 0, conflicts: 0, obstacle: None, stage }
    }

    /// Where the log must be confirmed up to, once there is nothing more to give.
    pub fn given_until(&self) -> Option<Position> {
        if let Stage::Given(end) = self.stage { Some(end) } else { None }
    }

    /// Takes one turn, of at most `max_writes`. Says whether the next one need not wait.
    pub fn advance(
        &mut self,
        now: Moment,
        recorder: &mut Recorder,
        (lineages, max_writes): (&Lineages, usize),
        (aside, judge): (Aside, impl FnOnce(Head) -> Judge),
    ) -> bool {
        let mut stage = std::mem::replace(&mut self.stage, Stage::Given(0));
        let head = recorder.head();
        if let Stage::Tracing(from, writes) = stage {
            stage = match head.end < from {
                true => Stage::Tracing(from, writes),
                false => {
                    let judge = judge(head);
                    Stage::Judging(Job::start(aside, move || judge.judge_all(writes)))
                }
            };
        }
        if let Stage::Judging(mut job) = stage {
            stage = match (job.here().is_some(), job) {
                (true, Job::Here(judged)) => {
                    let failed = |error| Box::new([Err(error)].into_iter()) as Stream<_>;
                    Stage::Giving(judged.unwrap_or_else(failed).peekable())
                }
                (_, job) => Stage::Judging(job),
            };
        }
        let mut has_room = false;
        if let Stage::Giving(writes) = &mut stage {
            let mut take = |next: &io::Result<_>| {
                next.as_ref().is_ok_and(|next| self.take(now, next, recorder, lineages))
            };
            has_room =
                (0..max_writes.min(WRITES_IN_A_TURN)).all(|_| writes.next_if(&mut take).is_some());
            if let Some(Err(error)) = writes.peek() {
                self.obstacle = Some(error.to_string());
            }
            let read_until = (self.branch.has_whole_state() && self.obstacle.is_none())
                .then_some(self.branch.end.end);
            if writes.peek().is_none_or(Result::is_err)
                && read_until.is_none_or(|end| recorder.note_read_until(now, end))
            {
                stage = Stage::Given(recorder.trace_writes(false));
            }
        }
        self.stage = stage;
        has_room
    }

    /// False if the recorder has no room for it just now.
    fn take(
        &mut self,
        now: Moment,
        (write, verdict): &(Stranded, Verdict),
        recorder: &mut Recorder,
        lineages: &Lineages,
    ) -> bool {
        let key = write.tuple.key();
        recorder.settle_conflict(key, |listed| lineages.precedes(listed, write.origin));
        // Most writes of a lost log were taken when its loss was accepted. They need marks only if an earlier
        // part can still turn up.
        if recorder.has_traced(key)
            || (self.branch.has_whole_state() || self.branch.is_regathered) && recorder.shows(write)
            || recorder.is_left_to_feed(write)
        {
            return true;
        }
        match verdict {
            Verdict::Superseded => {}
            Verdict::Unordered => self.conflicts += usize::from(recorder.note_conflict(write)),
            Verdict::Unread(why) => drop(self.obstacle.get_or_insert_with(|| why.clone())),
            Verdict::Last => {
                let Some(has_changed) = recorder.restore_write(now, write) else { return false };
                self.restored += usize::from(has_changed);
            }
        }
        true
    }
}
