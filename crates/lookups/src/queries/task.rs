//! Running queries and proofs on one log, and following where each one leads.

use std::sync::Arc;

use inquest_log::{Log, LossNotice, Read, Unread};
use inquest_roster::{Hash, NodeId, Position, Time};
use inquest_sealed::meter::TASK_WORK;
use inquest_sealed::{Claim, Evidence, Follow, Scope, View};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::follow_ups::{ReplayQueries, ends_of};
use super::loss::Loss;
use super::part::Part;
use super::{Agenda, Finding, LogQuery, Source, TrailQuery};

/// Fewer tasks than this are not worth spreading over cores.
const PARALLEL_TASKS: usize = 512;
/// More are split into at most so many parts. What a view remembers saves work, so the parts do not
/// depend on the number of cores.
const MAX_PARTS: usize = 64;
const MANY_LEADS: usize = 1024;
const FEW_LONG_TASKS: usize = 16;
/// Where one run reads more records than this, or its question does, their checks are left to the
/// verdict, which has them done by blocks.
const MANY_IN_A_RUN: usize = 128;
const LONG_LOOKBACK_MS: u64 = 600_000;
const SHORT_BLOCK_MS: u64 = 2_000;
/// A log with fewer has yet to fill a file, so its first block is at hand.
const AGED_LOG_BLOCKS: u64 = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Task {
    Query(LogQuery),
    Prove(Box<Claim>),
    /// Proves the flaw in the log that this query runs into, by the one lookup that fails.
    Expose(Box<LogQuery>),
    /// A query about a time at which the node was excluded, and its log ended where this says.
    Until(Box<LogQuery>, Time),
    /// Reads the [`LossNotice`] for the head of a left branch.
    ConfirmLoss,
}

/// What every query of one question shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frame {
    pub scope: Scope,
    pub follow: Follow,
}

pub type Found = Result<Arc<Finding>, Unread>;
type Gate<'a> = dyn Fn(&Task, Option<&Finding>) -> bool + Sync + 'a;
/// What a finding leads to, in its own log and in others.
pub(crate) type Leads = Vec<(NodeId, LogQuery)>;

/// How far a run goes from its tasks.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reach {
    /// It does not even work out their leads.
    Tasks,
    /// To all that they lead to, but for the replays of steps.
    Records,
    Replays,
}

impl Frame {
    /// Runs up to about `limit` of `tasks` and what they lead to in the same log, for the sake of
    /// the pages that they read. Returns those that lead to another log.
    pub fn rehearse(&self, mut view: View, mut tasks: Vec<Task>, limit: usize) -> Vec<Task> {
        if tasks.iter().any(Task::needs_focus) && self.focus(&mut view).is_err() {
            // The asker still runs the others, and waits for their pages.
            tasks.retain(|task| !task.needs_focus());
        }
        let mut exits = Vec::new();
        let (mut agenda, mut done) = (Agenda::default(), 0);
        let due = tasks.into_iter().filter_map(|task| agenda.add(task)).collect();
        self.explore(
            &view,
            &mut agenda,
            due,
            Reach::Replays,
            &|_, _| true,
            |all, at, found, leads| {
                let is_exit = leads.iter().any(|(node, _)| *node != view.node());
                exits.extend(is_exit.then(|| all.task(at).clone()));
                exits.extend(self.way_upstream(all.task(at), &found));
                done += 1;
                done < limit && !all.task(at).is_wide(leads)
            },
        );
        exits
    }

    /// For a state that is followed upstream, a task for a belief that it rests on. A liar's records may not cite that.
    pub fn way_upstream(&self, task: &Task, found: &Found) -> Option<Task> {
        match found.as_deref() {
            Ok(Finding::Replay(replay)) if self.is_last_state(task) => {
                let relied = replay.beliefs.iter().find_map(|it| it.relied_on)?;
                Some(Task::Query(TrailQuery::Standing(relied).into()))
            }
            _ => None,
        }
    }

    /// The search for leads begins with the liar's senders, at about the time of the step.
    pub(super) fn behind_false_step(
        &self,
        node: NodeId,
        at: Position,
    ) -> Option<(NodeId, LogQuery)> {
        let senders = TrailQuery::Senders { time: self.scope.to, record: Some(at) };
        (self.follow == Follow::Standing).then(|| (node, senders.into()))
    }

    /// Whether a task checks a state at the end of the window.
    fn is_last_state(&self, task: &Task) -> bool {
        matches!(task, Task::Query(LogQuery::Interval(it)) if [it.from, it.to] == [self.scope.to; 2])
    }

    /// Sets where the view's standing causes end.
    pub(crate) fn focus(&self, view: &mut View) -> Read<()> {
        let (cutoff, head) = (self.scope.cutoff(), &view.head.body);
        let is_cutoff_lost = || match view.log.loss_before(self.scope.to) {
            Ok(loss) => Ok(loss.is_some_and(|loss| cutoff <= loss)),
            // If the window itself is lost, each task finds that and says so.
            Err(error) => Loss::explaining(view, error).map(|_| true),
        };
        view.floor = if head.closed < cutoff {
            head.end
        } else if is_cutoff_lost()? {
            // The cutoff is in a part that nobody has, which must not hide what came after.
            0
        } else {
            self.distant_floor(view)?.map_or_else(|| view.position_after(cutoff), Ok)?
        };
        Ok(())
    }

    /// A long lookback takes in the whole of its first block. To place it within that would have every
    /// question read an old block, which a witness must first rebuild.
    fn distant_floor(&self, view: &View) -> Read<Option<Position>> {
        let cutoff = self.scope.cutoff();
        if self.scope.lookback_ms < LONG_LOOKBACK_MS || cutoff == Time(0) {
            return Ok(None);
        }
        let ([opened, closed], block) = view.log.bounds_by_time(cutoff)?;
        // A log's first block counts as opened in 1970. If it closes later still, it has nothing from before the cutoff.
        let is_before_log = opened == Time(0)
            && closed >= cutoff.plus_ms(SHORT_BLOCK_MS)
            && view.head.body.blocks >= AGED_LOG_BLOCKS;
        Ok((is_before_log || cutoff.ms_since(opened) <= SHORT_BLOCK_MS).then_some(block.start))
    }

    /// Runs the tasks that are `due` and then, level by level, the new ones that they lead to in the same
    /// log. `report` takes each result and any of its leads, and says whether to go on. A task is too large
    /// unless `gate` lets it pass both before it runs and after, with what it found. The replays of steps
    /// come last, and not at all if there are many steps. Returns the tasks that it has not got to.
    pub(crate) fn explore(
        &self,
        view: &View,
        agenda: &mut Agenda,
        mut due: Vec<usize>,
        reach: Reach,
        gate: &Gate,
        mut report: impl FnMut(&mut Agenda, usize, Found, &mut Leads) -> bool,
    ) -> Vec<usize> {
        let attempt = |view: &View, task: &Task| {
            let found = task.run(view, self).map(Arc::new);
            let finding = found.as_ref().ok().filter(|_| reach != Reach::Tasks);
            let leads = finding.map(|finding| finding.follow_ups(task, view, self));
            (found, leads.unwrap_or_default())
        };
        let run = |view: &View, task: &Task| {
            let ran = gate(task, None).then(|| attempt(view, task));
            let ran = ran.filter(|(found, _)| gate(task, found.as_deref().ok()));
            ran.unwrap_or((Err(Unread::TooLarge), Vec::new()))
        };
        let (mut go_on, mut steps, mut checks) = (true, 0, Vec::new());
        let mut is_wide = false;
        while go_on && !due.is_empty() {
            // Neighbours in the log read the same things, which a view remembers for a while.
            due.sort_by_cached_key(|&at| agenda.task(at).position());
            let parts = parts(agenda, &due, is_wide);
            // Threads that shared one view would queue for its memory of blocks.
            let run_part = |part: &[usize]| {
                let pages = Part::of(view.pages);
                let view = View { floor: view.floor, ..View::new(view.cluster, view.head, &pages) };
                part.iter().map(|&at| run(&view, agenda.task(at))).collect::<Vec<_>>()
            };
            let shared_out = match parts.len() {
                1 => Vec::new(),
                _ => parts.into_par_iter().with_max_len(1).map(run_part).collect(),
            };
            let mut results = shared_out.into_iter().flatten();
            for at in std::mem::take(&mut due) {
                let task = agenda.task(at);
                let (found, mut leads) = results.next().unwrap_or_else(|| run(view, task));
                let is_step = matches!(task, Task::Query(LogQuery::Step { .. }));
                steps += usize::from(is_step);
                is_wide |= task.is_wide(&leads);
                go_on &= report(agenda, at, found, &mut leads);
                for (_, query) in leads.into_iter().filter(|(node, _)| *node == view.node()) {
                    if !is_step || !matches!(query, LogQuery::Replay { .. }) {
                        due.extend(agenda.add(Task::Query(query)));
                    } else if reach == Reach::Replays && steps <= MANY_IN_A_RUN {
                        checks.push(query);
                    }
                }
            }
            if due.is_empty() && steps <= MANY_IN_A_RUN {
                due.extend(checks.drain(..).filter_map(|check| agenda.add(Task::Query(check))));
            }
        }
        due
    }
}

/// Runs of about the same work, for cores to share. Where one tuple rests on very many, the few tasks
/// that go over it `are_long`.
fn parts<'a>(agenda: &Agenda, tasks: &'a [usize], are_long: bool) -> Vec<&'a [usize]> {
    let spanning = tasks.partition_point(|&at| agenda.task(at).position().is_none());
    if are_long && (1..=FEW_LONG_TASKS).contains(&spanning) {
        let (long, rest) = tasks.split_at(spanning);
        return long.chunks(1).chain(parts(agenda, rest, false)).collect();
    }
    let total: usize = tasks.iter().map(|&at| agenda.task(at).size()).sum();
    let each =
        if total < PARALLEL_TASKS { total } else { (total / MAX_PARTS).max(PARALLEL_TASKS / 2) };
    let mut size = 0;
    let is_in_same_part = |&at: &usize, _: &usize| {
        size += agenda.task(at).size();
        let goes_on = size < each;
        size *= usize::from(goes_on);
        goes_on
    };
    tasks.chunk_by(is_in_same_part).collect()
}

impl Task {
    /// Whether the graph can have more vertices once this is done.
    pub fn adds_vertices(&self) -> bool {
        use LogQuery::{Arrival, Effects, Source, Step};
        matches!(self.query(), Some(Step { .. } | Source(_) | Effects { .. } | Arrival { .. }))
    }

    /// Whether a trail can go on to other logs once this is done.
    pub fn extends_a_trail(&self) -> bool {
        use TrailQuery::{Across, Trigger};
        self.adds_vertices()
            || matches!(self.query(), Some(LogQuery::Trail(Trigger(_) | Across { .. })))
    }

    /// Whether it may be about a send that another log has led to.
    pub fn follows_a_message(&self) -> bool {
        use TrailQuery::{Across, Difference, SentGrounds};
        match self.query() {
            Some(LogQuery::Interval(window)) => window.keys.is_outgoing(),
            Some(
                LogQuery::Trail(Across { .. } | Difference(_) | SentGrounds(..))
                | LogQuery::Source(_),
            ) => true,
            _ => false,
        }
    }

    pub fn traces_a_send(&self) -> bool {
        matches!(self, Self::Query(LogQuery::Trail(TrailQuery::SentGrounds(..))))
    }

    /// Whether it has met a tuple that rests on very many, such as a large job that is done. The tasks that
    /// follow are long, and read most of each block. So a node leaves them to the asker.
    pub(crate) fn is_wide(&self, leads: &Leads) -> bool {
        leads.len() >= MANY_LEADS * self.size()
    }

    /// About how many lookups of one record it is worth.
    pub fn size(&self) -> usize {
        match self {
            Self::Query(LogQuery::Cell(positions)) => positions.len().max(1),
            _ => 1,
        }
    }

    /// Whether all that it reads is under the head of `log`. Two kinds start at a hash of their own.
    pub fn stays_in(&self, log: &Log) -> bool {
        let query = match self {
            Self::ConfirmLoss => return false,
            Self::Expose(query) => Some(&**query),
            other => other.query(),
        };
        let Some(LogQuery::NotePages(wanted)) = query else { return true };
        log.last_notes(wanted.page.id.block) == Ok(Some(wanted.page))
    }

    pub fn query(&self) -> Option<&LogQuery> {
        match self {
            Self::Query(query) => Some(query),
            Self::Until(query, _) => Some(query),
            Self::Prove(_) | Self::Expose(_) | Self::ConfirmLoss => None,
        }
    }

    /// A short name for it. A clash only lets one more task run.
    pub(crate) fn id(&self) -> u64 {
        u64::from_le_bytes(*Hash::of_value("task", self).0.first_chunk().expect("a hash is longer"))
    }

    /// Whether it reads causes, and so needs [`Frame::focus`].
    pub(crate) fn needs_focus(&self) -> bool {
        !(self.only_confirms()
            || matches!(
                self,
                Self::Expose(_) | Self::ConfirmLoss | Self::Query(LogQuery::Version(_))
            ))
    }

    fn position(&self) -> Option<Position> {
        match *self {
            Self::Query(
                LogQuery::Step { position }
                | LogQuery::Replay { position }
                | LogQuery::Batch { position }
                | LogQuery::Effects { position }
                | LogQuery::Session { before: position, .. },
            ) => Some(position),
            Self::Query(LogQuery::Cell(ref positions)) => positions.last().copied(),
            _ => None,
        }
    }

    fn run(&self, view: &View, frame: &Frame) -> Read<Finding> {
        view.pages.spend(TASK_WORK)?;
        self.attempt(view, frame).or_else(|error| Loss::explaining(view, error).map(Finding::Lost))
    }

    fn attempt(&self, view: &View, frame: &Frame) -> Read<Finding> {
        match self {
            Self::Query(query) => query.run(view, frame),
            Self::Until(query, end) => {
                query.run_until(view, frame, view.head.body.closed.min(*end))
            }
            Self::ConfirmLoss => view
                .pages
                .page(&LossNotice::of(&view.head.body).reference)
                .map(|_| Finding::Proof(None)),
            Self::Prove(claim) => {
                let evidence = Evidence::prove_in(view, (**claim).clone())?;
                let fault = evidence.as_ref().and_then(|it| it.verify(view.cluster).ok());
                Ok(Finding::Proof(evidence.zip(fault).map(Box::new)))
            }
            Self::Expose(query) => {
                let mut view = View::new(view.cluster, view.head, view.pages);
                let outcome = frame.focus(&mut view).and_then(|()| query.run(&view, frame));
                match view.log.flaw().cloned() {
                    Some(lookup) => {
                        Self::Prove(Box::new(Claim::Malformed(lookup))).run(&view, frame)
                    }
                    None => outcome.map(|_| Finding::Proof(None)),
                }
            }
        }
    }
}

impl Finding {
    /// The looks that the verdict is likely to need next. They only save round trips: the verdict
    /// asks for whatever else it needs, and ignores the rest.
    fn follow_ups(&self, task: &Task, view: &View, frame: &Frame) -> Vec<(NodeId, LogQuery)> {
        let node = view.node();
        let step = |position| (node, LogQuery::step(position));
        match self {
            Self::Step(found) => found.follow_ups(node, frame),
            Self::Changes(changes) => {
                let scope = &frame.scope;
                let (from, to) = (changes.checked_from(scope).max(scope.cutoff()), scope.to);
                let checks =
                    changes.keys.iter().map(|keys| (node, LogQuery::interval(keys, from, to)));
                changes.lead.map(step).into_iter().chain(checks).collect()
            }
            Self::Resolved(resolved) if resolved.pattern.is_exact() => {
                vec![(node, LogQuery::interval(&resolved.pattern, frame.scope.to, frame.scope.to))]
            }
            Self::Replay(replay) => {
                let mut next = replay.follow_ups(node);
                if let Task::Query(LogQuery::Replay { position }) = *task
                    && replay.offence.is_some()
                {
                    next.extend(frame.behind_false_step(node, position));
                }
                // A state at the end of the window is followed upstream.
                if frame.is_last_state(task) {
                    let state = |keys| LogQuery::interval(&keys, frame.scope.to, frame.scope.to);
                    let sends = replay.relied_sends(view.cluster.latest_program());
                    next.extend(sends.map(|(peer, keys)| (peer, state(keys))));
                }
                next
            }
            Self::Told(told) => match task {
                Task::Query(LogQuery::ToldInSession(asked)) if told.standing.is_none() => {
                    ends_of(asked).map(|query| (node, query)).into()
                }
                _ => Vec::new(),
            },
            Self::Trail(found) => match task {
                Task::Query(LogQuery::Trail(query)) => query.follow_ups(found, node, frame.follow),
                _ => Vec::new(),
            },
            Self::Absence(absence) => match task {
                Task::Query(LogQuery::Absence(keys)) => {
                    absence.follow_ups(view, keys, &frame.scope, None)
                }
                Task::Query(LogQuery::Lacking(keys, stood)) => {
                    absence.follow_ups(view, keys, &frame.scope.as_span(), Some(*stood))
                }
                _ => Vec::new(),
            },
            Self::Covering(covering) => match task {
                Task::Query(LogQuery::Covering(window)) => covering.follow_ups(node, window),
                _ => Vec::new(),
            },
            Self::WhyNot(found) => match task.query() {
                Some(LogQuery::WhyNot(query)) => found.follow_ups(query, view, &frame.scope),
                _ => Vec::new(),
            },
            Self::Effects(effects) => effects.records.iter().copied().map(step).collect(),
            Self::Removal(removal) => removal.follow_ups(node),
            Self::Position(Some(position)) => match task.query() {
                Some(LogQuery::Arrival { .. } | LogQuery::FirstRecord { .. }) => {
                    vec![step(*position)]
                }
                _ => Vec::new(),
            },
            Self::Source(Source { is_the_send: true, .. }) => match task {
                Task::Query(LogQuery::Source(received)) => vec![step(received.message.sent_at)],
                _ => Vec::new(),
            },
            _ => Vec::new(),
        }
    }
}
