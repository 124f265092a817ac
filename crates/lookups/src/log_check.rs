//! The part of a verification that concerns one log. These are independent, so any thread may
//! work on one.

mod finished;
mod signatures;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use foldhash::HashSet;
use inquest_log::{Head, Page, PageRef, Pages, Read, Unread};
use inquest_roster::{Hash, NodeId, Position, Signed};
use inquest_sealed::meter::{LogMeter, PAGE_WORK};
use inquest_sealed::view::message_in;
use inquest_sealed::{Cluster, Evidence, View};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

pub use self::finished::{Basis, Finished};
use self::signatures::Unverified;
use crate::queries::{Agenda, BATCH_WORK, Finding, Found, Leads, Reach};
use crate::{Frame, LogQuery, Task};

/// A liar can inflate its own part of a graph. Past this many tasks the rest is listed as a gap.
pub const MAX_TASKS_PER_LOG: usize = 2_000_000;
/// The most messages that the findings on one log may list.
pub const MAX_LISTED: usize = 2_000_000;

/// The tasks on one sealed log, and what they found.
///
/// Its caller is not trusted. It can hand in pages, which count only if their hashes descend from
/// the sealed head. It can also give up on tasks, which leaves a gap.
pub struct LogCheck {
    cluster: Arc<Cluster>,
    /// See [`Basis`].
    fleet: Hash,
    head: Signed<Head>,
    pub frame: Frame,
    added: Vec<Task>,
    agenda: Agenda,
    pending: Vec<usize>,
    lacking: Vec<PageRef>,
    /// They count as gaps, unless the pages that come for other tasks turn out to serve them too.
    abandoned: BTreeSet<usize>,
    follow_ups: Vec<(NodeId, LogQuery)>,
    /// What the owner's replies prove against it. The verdict checks it.
    pub evidence: Option<Evidence>,
    unheard: Option<String>,
    is_closed: bool,
    /// Set once its question has had no more time or memory for it.
    cut: Option<Cut>,
    /// How many messages its findings list. The verdict goes through them all, time and again.
    listed: AtomicUsize,
    /// Past so many it is cut.
    pub max_listed: usize,
    /// See [`Task::is_wide`].
    is_wide: AtomicBool,
    pub meter: LogMeter,
    /// In the proof of a check that was cut: the only tasks to run.
    pub finished_before_cut: Option<(Cut, HashSet<u64>)>,
    /// Whether it also runs what its tasks lead to.
    pub follows: bool,
    /// While this is set, it collects what other questions can take over.
    pub collected: Option<Vec<Finished>>,
}

/// Why a check was ended early.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cut {
    /// It met a limit on bytes, memory or work, and would again.
    TooLarge,
    /// An asker that is less busy may get further.
    OutOfTime,
}

/// Pages from anywhere, each held against the hash that its parent gives.
struct ByHash<'a> {
    pages: &'a dyn Pages,
    /// Ends a long task at its next page.
    is_spent: &'a (dyn Fn() -> bool + Sync),
    meter: &'a LogMeter,
    is_wide: &'a AtomicBool,
}

impl LogCheck {
    pub fn new(
        cluster: Arc<Cluster>,
        fleet: Hash,
        head: Signed<Head>,
        frame: Frame,
        meter: LogMeter,
    ) -> Self {
        Self {
            cluster,
            fleet,
            head,
            frame,
            added: Vec::new(),
            pending: Vec::new(),
            lacking: Vec::new(),
            abandoned: BTreeSet::new(),
            agenda: Agenda::default(),
            follow_ups: Vec::new(),
            evidence: None,
            unheard: None,
            is_closed: false,
            cut: None,
            listed: 0.into(),
            max_listed: MAX_LISTED,
            is_wide: false.into(),
            meter,
            finished_before_cut: None,
            follows: true,
            collected: None,
        }
    }

    /// The owner of the log.
    pub fn node(&self) -> NodeId {
        self.head.signer
    }

    pub fn head(&self) -> &Signed<Head> {
        &self.head
    }

    pub fn cluster(&self) -> &Arc<Cluster> {
        &self.cluster
    }

    pub fn frame(&self) -> Frame {
        self.frame
    }

    pub fn is_done(&self) -> bool {
        self.pending.is_empty() && self.added.is_empty()
    }

    /// How many tasks are finished.
    pub fn finished(&self) -> usize {
        self.agenda.finished()
    }

    /// Those tasks, in the order in which they were added.
    pub fn finished_tasks(&self) -> impl Iterator<Item = &Task> {
        self.agenda.all_found().map(|(task, _)| task)
    }

    /// How many messages their findings list.
    pub fn listed(&self) -> usize {
        self.listed.load(Relaxed)
    }

    /// The sends and receives that the verdict has looked at, in order.
    pub fn messages(&self) -> Vec<Position> {
        let position = |(_, found): (_, &Found)| match found.as_deref().ok()? {
            Finding::Step(step) => {
                let is_send = step.record.entry.event()?.tuple.is_outgoing();
                (is_send || message_in(&step.record).is_some()).then_some(step.record.position)
            }
            _ => None,
        };
        self.agenda.used().filter_map(position).sorted_unstable().collect()
    }

    /// The tasks that the verdict may rest on. The others were only guesses.
    pub fn used(&self) -> impl Iterator<Item = &Task> {
        self.agenda.used().map(|(task, _)| task)
    }

    /// The tasks that wait for a page.
    pub fn pending(&self) -> impl ExactSizeIterator<Item = &Task> {
        self.pending.iter().map(|&at| self.agenda.task(at))
    }

    /// The pages at which they stopped.
    pub fn lacking(&self) -> &[PageRef] {
        &self.lacking
    }

    /// What the verdict is likely to need from other logs, given the findings since the last call.
    pub fn take_follow_ups(&mut self) -> Vec<(NodeId, LogQuery)> {
        std::mem::take(&mut self.follow_ups)
    }

    /// Gives it more tasks. [`LogCheck::accept_added`] picks the new ones.
    pub fn add(&mut self, tasks: Vec<Task>) {
        if tasks.iter().any(|task| self.agenda.number(task).is_none()) {
            self.added.extend(tasks);
        }
    }

    /// Makes the added tasks pending, without running them.
    pub fn accept_added(&mut self) {
        let added = std::mem::take(&mut self.added).into_iter();
        self.pending.extend(added.filter_map(|task| self.agenda.add(task)));
    }

    /// Its tasks, and what they have found.
    pub fn agenda(&self) -> &Agenda {
        &self.agenda
    }

    /// Runs what can be run on `pages`. Once `limit` gives a cut, which it must then go on doing,
    /// all that is unfinished or added later is a gap.
    pub fn run(&mut self, pages: &dyn Pages, limit: &(dyn Fn() -> Option<Cut> + Sync)) {
        self.accept_added();
        let (was_cut, listed, max_listed) = (self.cut, &self.listed, self.max_listed);
        let (meter, spent_before) = (&self.meter, self.meter.spent());
        let is_too_large = || listed.load(Relaxed) > max_listed || meter.is_spent();
        let cut = || was_cut.or_else(|| is_too_large().then_some(Cut::TooLarge)).or_else(limit);
        let is_spent = &|| cut().is_some();
        let (is_final, follows) = (self.is_closed, self.follows);
        let Self {
            cluster,
            fleet,
            head,
            frame,
            pending,
            lacking,
            abandoned,
            agenda,
            is_wide,
            follow_ups,
            collected,
            finished_before_cut,
            ..
        } = self;
        let (node, pages) = (head.signer, ByHash { pages, is_spent, meter, is_wide });
        let may_run = &|task: &Task| {
            !is_spent()
                && finished_before_cut.as_ref().is_none_or(|(_, ids)| ids.contains(&task.id()))
        };
        let mut view = View::new(cluster, head, &pages);
        let mut tasks = std::mem::take(pending);
        tasks.extend(&*abandoned);
        lacking.clear();
        let mut records = 0;
        let reach = match follows || collected.is_some() {
            false => Reach::Tasks,
            true if meter.is_large() => Reach::Records,
            true => Reach::Replays,
        };
        let mut report = |agenda: &mut Agenda, at: usize, result: Found, next: &mut Leads| {
            match result {
                Err(Unread::Missing(_) | Unread::Wrong(_)) if abandoned.contains(&at) => {}
                Err(Unread::Missing(page) | Unread::Wrong(page)) if !is_final => {
                    pending.push(at);
                    lacking.push(page);
                }
                _ => {
                    if let Some(collected) = collected.as_mut().filter(|_| Finished::lasts(&result))
                    {
                        let (task, found, follow_ups) =
                            (agenda.task(at).clone(), result.clone(), next.clone());
                        let basis = Basis::of(&task, *fleet, node, *frame);
                        collected.push(Finished { basis, task, found, follow_ups, work: 0 });
                    }
                    records += u64::from(matches!(result.as_deref(), Ok(Finding::Step(_))));
                    abandoned.remove(&at);
                    agenda.finish(at, result);
                    if agenda.task(at).is_wide(next) {
                        is_wide.store(true, Relaxed);
                        meter.set_wide();
                    }
                    next.retain(|_| follows);
                    follow_ups.extend(next.extract_if(.., |(other, _)| *other != node));
                }
            }
            agenda.finished() < MAX_TASKS_PER_LOG
        };
        for at in tasks.extract_if(.., |at| !may_run(agenda.task(*at))).collect_vec() {
            report(agenda, at, Err(Unread::TooLarge), &mut Vec::new());
        }
        let needs_focus = tasks.iter().any(|&at| agenda.task(at).needs_focus());
        if needs_focus && let Err(error) = frame.focus(&mut view) {
            // A saved answer may have a false send, and not the pages that place the lookback in its log.
            let is_stopped =
                |it: &Task| it.needs_focus() && !(it.traces_a_send() && cluster.claims.is_some());
            for at in tasks.extract_if(.., |at| is_stopped(agenda.task(*at))).collect_vec() {
                report(agenda, at, Err(error), &mut Vec::new());
            }
        }
        let unverified = Unverified::new(node, cluster);
        // Counted as each is found, since one level of tasks can list far more than the limit.
        let gate = &|task: &Task, finding: Option<&Finding>| {
            listed.fetch_add(finding.map_or(0, messages_listed), Relaxed);
            // The verdict would check them on one core. A node that serves the pages never does.
            if let Some(Finding::Replay(replay)) = finding {
                unverified.add(replay);
            }
            may_run(task)
        };
        let left = frame.explore(&view, agenda, tasks, reach, gate, &mut report);
        unverified.finish();
        meter.count_records(records);
        left.into_iter().for_each(|at| agenda.finish(at, Err(Unread::TooLarge)));
        if let Some(collected) = collected.as_mut().filter(|it| !it.is_empty()) {
            let each = (meter.spent() - spent_before) as usize / collected.len();
            collected.iter_mut().for_each(|finished| finished.work = each);
        }
        self.cut = cut();
    }

    /// Has its tasks wait for the pages that they lack, since they are too long to start again.
    pub fn expect_long_tasks(&mut self) {
        *self.is_wide.get_mut() = true;
    }

    /// Makes a gap of all that it has not been given yet.
    pub fn cut(&mut self, cut: Cut) {
        self.cut.get_or_insert(cut);
    }

    /// The cut that came before it had finished `task`, which then need not be tried.
    pub fn cut_before(&self, task: &Task) -> Option<Cut> {
        match &self.finished_before_cut {
            Some((cut, finished)) => (!finished.contains(&task.id())).then_some(*cut),
            None => {
                let is_unfinished = |found: &Found| matches!(found, Err(Unread::TooLarge));
                self.cut.filter(|_| self.agenda.found(task).is_none_or(is_unfinished))
            }
        }
    }

    /// If it was cut, why, and the tasks that it had finished. A proof lists them, so that its check
    /// does the same work and no more.
    pub fn finished_before_cut(&self) -> Option<(Cut, Vec<u64>)> {
        let finished =
            self.agenda.all_found().filter(|(_, it)| !matches!(it, Err(Unread::TooLarge)));
        Some((self.cut?, finished.map(|(task, _)| task.id()).sorted_unstable().collect()))
    }

    /// Leaves the tasks at which the last run stopped as gaps with this reason. Later tasks wait for
    /// their pages as usual.
    pub fn abandon_pending(&mut self, reason: String) {
        for (at, page) in self.pending.drain(..).zip(self.lacking.drain(..)) {
            self.agenda.finish(at, Err(Unread::Missing(page)));
            self.abandoned.insert(at);
        }
        self.unheard = Some(reason);
    }

    /// From now on, what cannot be read from the pages at hand is a gap with this reason.
    pub fn close(&mut self, reason: String) {
        (self.unheard, self.is_closed) = (Some(reason), true);
    }

    /// Why some pages could not be had.
    pub fn unheard(&self) -> Option<&str> {
        self.unheard.as_deref()
    }

    /// What came with its pages, if that is against the log's owner under the key of its head.
    /// Whoever has a replaced key can make evidence against that key at will.
    pub fn evidence_against_owner(&self) -> Option<&Evidence> {
        self.evidence.as_ref().filter(|evidence| {
            let (signed, sealed) = (evidence.roster_version(), self.head.roster_version);
            evidence.accused() == self.node()
                && !self.cluster.key_changed(self.node(), signed, sealed)
        })
    }
}

impl Task {
    /// See [`LogQuery::only_confirms`].
    pub fn only_confirms(&self) -> bool {
        matches!(self, Self::Query(query) if query.only_confirms())
    }
}

fn messages_listed(finding: &Finding) -> usize {
    match finding {
        Finding::Replay(replay) => replay.beliefs.iter().map(|it| it.records.len()).sum(),
        Finding::Told(told) => told.later.len(),
        _ => 0,
    }
}

impl Pages for ByHash<'_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        if (self.is_spent)() {
            return Err(Unread::TooLarge);
        }
        self.meter.spend(PAGE_WORK);
        let page = match self.pages.page(reference) {
            Err(Unread::Missing(_))
                if self.is_wide.load(Relaxed) && self.pages.wait_for(reference) =>
            {
                self.pages.page(reference)?
            }
            page => page?,
        };
        if page.hash() == reference.hash { Ok(page) } else { Err(Unread::Wrong(*reference)) }
    }

    fn spend(&self, work: usize) -> Read<()> {
        // A batch may stand for many pages.
        let goes_on = self.meter.affords(work) && (work < BATCH_WORK || !(self.is_spent)());
        if goes_on { Ok(()) } else { Err(Unread::TooLarge) }
    }
}

impl LogCheck {
    /// Whether it has been asked for pages of notes and nothing else, and has found them all.
    pub fn has_only_found_note_pages(&self) -> bool {
        let has_pages = |task| matches!(self.agenda.found(task), Some(Ok(it)) if matches!(**it, Finding::NotePages(_)));
        self.finished() > 0
            && self.finished_before_cut().is_none()
            && self.finished_tasks().all(has_pages)
    }
}
