//! Takes back writes that were confirmed under seals which the notaries have lost.
//!
//! A starting node hears the witnesses that its row names. After a restore of the fleet from a backup,
//! that row may be from before the only sound copy's keeper became a witness. When that keeper later
//! shows blocks that the node once signed and its log lacks, the node gives the last write of each key
//! in them again, unless that key has been written since. It does the same if a [lost log](lost_log) turns up.
//!
//! | a keeper might | why it cannot |
//! |---|---|
//! | make up a write | Each block must lead by hash to a head that the node signed with the key that it has now, that it has set aside itself, or that the roster notes. |
//! | bring back an overwritten one | A write returns only if it is [proven](order) to be later than each that the log has of its key, even one that changed nothing. |
//! | show the same blocks twice | The log notes where a restored write was first logged, and it is no later than itself. |
//! | bring in one that was never confirmed | A branch is taken only if it ends at a time that the roster has in doubt, or in which the node [saw them sealed](Salvage::allow). |

mod branch;
mod damaged;
mod gathering;
mod giving;
mod job;
mod lost_log;
mod order;
mod remnants;
mod runs;
mod sound_pages;
mod stranded;
mod unfinished;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use inquest_check::LostSpan;
use inquest_check::seal::SealedLoss;
use inquest_log::Head;
use inquest_roster::{Hash, Incarnation, NodeId, Position, Rosters, Signed, Signer, Time};
use inquest_store::{Folder, LogStore, SignedBlock};

use crate::copies::{CopyMessage, Fetch, Outbox};
use crate::recorder::{Moment, Recorder};
use crate::{Aside, Tuning};
use branch::{Branch, Own, was_quarantined};
pub use gathering::FormerKeys;
pub(crate) use gathering::Gathering;
use giving::Giving;
use job::Job;
use lost_log::LostLog;
use order::Lineages;
pub(crate) use remnants::{Reading, Remains, carry_past_oversize};
use runs::Workspace;
use stranded::writes_in;
pub(crate) use stranded::{Stranded, unmarked};
use unfinished::{Begun, Unfinished};
use verdict::Judge;

/// How often to look whether work on another thread is done, or the recorder has room again.
const POLL_MS: u64 = 20;
/// How many branches with a missing block are taken from one keeper in one incarnation.
const MAX_BROKEN: usize = 64;

/// For one incarnation, once it is recording.
pub(crate) struct Salvage {
    own: Own,
    aside: Aside,
    /// Only a branch that ends at one of these times is taken.
    spans: Vec<LostSpan>,
    /// At most one from each keeper, so that a slow one holds up only its own.
    branches: BTreeMap<NodeId, Job<Branch>>,
    giving: Option<Giving>,
    /// The keepers whose latest branch [was finished](Unfinished::was_finished) before.
    repeating: BTreeSet<NodeId>,
    unfinished: Unfinished,
    /// A loss that was accepted at this start, if its block has had no room for all that was left. With it, where
    /// the rest ends in the log once it is given.
    remnants: Option<(Begun, Option<Position>)>,
    /// The end of the last branch that has to be tried again, its keeper, and why.
    obstacle: Option<(Head, NodeId, String)>,
    /// The heads that each keeper has shown, and could not give back to the log, each with the end of its first hole.
    broken: BTreeMap<NodeId, BTreeMap<Hash, Option<Head>>>,
    lineages: Lineages,
    lost_log: LostLog,
    next_poll: Time,
}

impl Salvage {
    /// `data` is the node's folder, and `store` its own log.
    pub fn new(
        rosters: Rosters,
        store: LogStore,
        data: &Folder,
        tuning: &Tuning,
    ) -> io::Result<Self> {
        let workspace = Workspace { folder: data.clone(), max_writes: tuning.late_writes };
        let mut unfinished = Unfinished::load(data)?;
        // A recovery may have gone on from it since, or a lost log has turned up before its loss was logged.
        let tail = store.head().map(|it| it.body);
        unfinished
            .remove(|it| if it.is_lost_log { tail == Some(it.end) } else { store.has(&it.end) })?;
        Ok(Self {
            spans: doubts(&rosters, store.owner()).collect(),
            own: Own { rosters, store, settled: Arc::default(), workspace },
            aside: tuning.aside,
            branches: BTreeMap::new(),
            giving: None,
            repeating: BTreeSet::new(),
            unfinished,
            remnants: None,
            obstacle: None,
            broken: BTreeMap::new(),
            lineages: Lineages::default(),
            lost_log: LostLog::default(),
            next_poll: Time(0),
        })
    }

    /// The log goes on from `end` after a loss that began at `from`, and the recorder [has more](Recorder::has_remnants)
    /// to give. If the node stops first, that comes back with the [lost log](lost_log).
    pub fn await_remnants(&mut self, end: Head, from: Time) -> io::Result<()> {
        let begun = Begun { end, keeper: self.own.store.owner(), from, is_lost_log: true };
        self.remnants = Some((begun, None));
        self.unfinished.add(begun)
    }

    /// The notaries have lost seals of this time, and the log has no block of it.
    pub fn allow(&mut self, span: LostSpan) {
        if !self.spans.contains(&span) {
            self.spans.push(span);
            // A recovery may have noted heads that lead further down.
            self.broken.clear();
        }
    }

    pub fn set_rosters(&mut self, rosters: Rosters) {
        doubts(&rosters, self.own.store.owner()).for_each(|span| self.allow(span));
        (self.own.rosters, self.lost_log.unlisted) = (rosters, None);
    }

    /// Who has a part of a lost log that nobody copies, since the roster does not list it.
    pub fn keeper_of_unlisted_part(&self) -> Option<String> {
        self.lost_log.unlisted.map(|keeper| self.name(keeper))
    }

    /// What the node is at, while it may lack writes that a keeper has shown.
    pub fn progress(&self) -> Option<String> {
        if let Some(keeper) = self.keeper_at_work() {
            return Some(format!("it is taking back writes that {} has kept", self.name(keeper)));
        }
        let in_gap = || "it has just taken back writes, and answers about now are still partial";
        self.awaited()
            .map(|it| format!("it is waiting for {it}"))
            .or_else(|| self.unfinished.is_in_gap().then(in_gap).map(Into::into))
    }

    /// The writes that it knows of and cannot get just now. An operator may [give them up](Self::give_up).
    pub fn awaited(&self) -> Option<String> {
        let obstacle = self.obstacle.as_ref().map(|(_, keeper, why)| (*keeper, format!(": {why}")));
        let (keeper, why) =
            obstacle.or_else(|| Some((self.unfinished.keeper()?, String::new())))?;
        let awaited = format!("the rest of the writes that {} has kept{why}", self.name(keeper));
        self.keeper_at_work().is_none().then_some(awaited)
    }

    /// They still come back if a keeper shows them again.
    pub fn give_up(&mut self) -> io::Result<()> {
        self.obstacle = None;
        self.unfinished.remove(|_| true)
    }

    /// The span to admit before a head of `now` is reported, while a branch is back only in part.
    pub fn gap(&mut self, now: Time) -> Option<LostSpan> {
        let given =
            self.giving.iter().find(|it| it.given_until().is_some() && it.obstacle.is_none());
        self.unfinished.gap(now, given.map(|it| it.branch.end))
    }

    pub fn receive(
        &mut self,
        now: Time,
        from: NodeId,
        message: CopyMessage,
        signer: &Signer,
        out: &mut Outbox,
    ) {
        // The archive may have filled the hole since.
        if let CopyMessage::Stray(shown) = &message
            && self.own.rosters.archive().is_some()
            && let Some(&Some(head)) =
                self.broken.get(&from).and_then(|it| it.get(&shown.body.root))
        {
            let (owner, down_to) = (signer.node, head.blocks.saturating_sub(1));
            out.push((from, CopyMessage::Fetch(Fetch { owner, head, down_to, recovering: true })));
        }
        match message {
            CopyMessage::Stray(head)
                if self.is_news(from, &head, signer) && self.is_genuine(from, &head) =>
            {
                let branch = Branch::new(head.body, self.was_own(from, &head), &self.own);
                self.begin_reading(from, branch, Some(head.incarnation));
            }
            CopyMessage::Stray(head) => {
                let is_genuine = |rosters: &_| branch::is_genuine(rosters, signer.node, &head);
                self.take_up_part(from, &head, is_genuine)
            }
            CopyMessage::ProvenStray(stray) => {
                let is_true = |rosters: &_| stray.is_true(signer.node, rosters);
                if self.is_news(from, &stray.end, signer) && is_true(&self.own.rosters) {
                    let branch = Branch::new(stray.end.body, true, &self.own);
                    self.begin_reading(from, branch, Some(stray.end.incarnation));
                } else {
                    self.take_up_part(from, &stray.end, is_true);
                }
            }
            CopyMessage::SealedStray(excerpt) => {
                let is_vouched =
                    |it: &_| excerpt.has_correct_signer(it) && excerpt.verify(it).is_ok();
                if let Some(row) = excerpt.row.as_ref().filter(|it| it.head.signer == signer.node) {
                    self.take_up_part(from, &row.head, is_vouched);
                }
            }
            CopyMessage::Fetched(fetch, blocks) => self.fetched(from, fetch, blocks),
            _ => return,
        }
        self.next_poll = self.next_poll.min(now);
    }

    pub fn next_deadline(&self) -> Option<Time> {
        (self.giving.is_some() || self.remnants.is_some() || !self.branches.is_empty())
            .then_some(self.next_poll)
    }

    /// Gives the span in which the node has lacked writes, with the first and the last that it restores
    /// of a branch. The caller saves that before the writes are durable. The log is `confirmed` up to that position,
    /// once the node records.
    pub fn tick(
        &mut self,
        now: Moment,
        (recorder, confirmed): (&mut Recorder, Option<Position>),
        losses: &[SealedLoss],
        out: &mut Outbox,
    ) -> io::Result<Option<LostSpan>> {
        if self.remnants.is_some() {
            return self.give_remnants(now, recorder, confirmed);
        }
        self.lost_log.ask(now.steady, &recorder.head(), (&self.own, self.aside), losses, out);
        let store = &self.own.store;
        let owner = store.owner();
        if self.is_free(owner)
            && let Some(end) = self.lost_log.has_gained(store, losses)
        {
            self.begin_reading(owner, Branch::regathered(end, &self.own), None);
        }
        if self.next_deadline().is_none_or(|due| now.steady < due) {
            return Ok(None);
        }
        self.next_poll = now.steady.plus_ms(POLL_MS);
        let settled = &self.own.settled;
        self.branches.retain(|&keeper, job| {
            job.here().is_none_or(|branch| {
                !settled.contains_key(&branch.end.root)
                    && branch.ask(now.steady, (keeper, owner), out)
            })
        });
        if self.giving.is_none() {
            self.begin_giving(recorder);
        }
        let span = self.give(now, recorder, losses)?;
        let is_saved = |it: &mut Giving| {
            it.given_until().is_some_and(|end| it.restored == 0 || Some(end) <= confirmed)
        };
        self.giving.take_if(is_saved).map(|work| self.finish(work)).transpose()?;
        Ok(span)
    }

    fn name(&self, keeper: NodeId) -> String {
        self.own.rosters.latest().name(keeper)
    }

    fn keeper_at_work(&self) -> Option<NodeId> {
        let is_read = |job: &Job<Branch>| !matches!(job, Job::Here(it) if !it.has_begun());
        let read = self.branches.iter().filter(|(_, job)| is_read(job)).map(|(&it, _)| it);
        let mut all = self.giving.iter().map(|it| it.keeper).chain(read);
        self.remnants
            .map(|(it, _)| it.keeper)
            .or_else(|| all.find(|it| !self.repeating.contains(it)))
    }

    fn is_news(&self, keeper: NodeId, head: &Signed<Head>, signer: &Signer) -> bool {
        head.incarnation != signer.incarnation
            && branch::is_within(&self.spans, &head.body)
            && self.may_read(keeper, &head.body)
            && branch::is_abandoned(&self.own.store, &head.body) == Some(true)
    }

    /// Whether the keeper is free, and the branch has not been dealt with.
    fn may_read(&self, keeper: NodeId, end: &Head) -> bool {
        let broken = self.broken.get(&keeper);
        self.is_free(keeper)
            && !self.own.settled.contains_key(&end.root)
            && broken.is_none_or(|it| it.len() < MAX_BROKEN && !it.contains_key(&end.root))
    }

    fn is_free(&self, keeper: NodeId) -> bool {
        !self.branches.contains_key(&keeper)
            && self.giving.as_ref().is_none_or(|work| work.keeper != keeper)
    }

    fn is_genuine(&self, keeper: NodeId, head: &Signed<Head>) -> bool {
        self.was_own(keeper, head)
            || branch::is_genuine(&self.own.rosters, self.own.store.owner(), head)
    }

    /// Whether the node itself has set the branch aside. No thief of a former key can put one there.
    fn was_own(&self, keeper: NodeId, head: &Signed<Head>) -> bool {
        keeper == self.own.store.owner() && !was_quarantined(&self.own.rosters, head)
    }

    /// Reads the blocks up to `head`, if they are a part of a lost log.
    fn take_up_part(
        &mut self,
        keeper: NodeId,
        head: &Signed<Head>,
        is_genuine: impl FnOnce(&Rosters) -> bool,
    ) {
        let Some(lost_end) = self.lost_log.shown(keeper, head, is_genuine, &self.own) else {
            return;
        };
        if self.may_read(keeper, &head.body) {
            let part = Branch::of_lost_log(head.body, lost_end, &self.own);
            self.begin_reading(keeper, part, Some(head.incarnation));
        }
    }

    fn begin_reading(&mut self, keeper: NodeId, branch: Branch, writer: Option<Incarnation>) {
        let end = branch.end;
        match self.unfinished.was_finished(&end, writer) && !self.unfinished.has(&end) {
            true => self.repeating.insert(keeper),
            false => self.repeating.remove(&keeper),
        };
        self.branches.insert(keeper, Job::Here(branch));
    }

    fn fetched(&mut self, keeper: NodeId, fetch: Fetch, blocks: Vec<SignedBlock>) {
        let given = blocks.first().map(|block| *block.head());
        if let Some(broken) = self.broken.get_mut(&keeper).filter(|_| given == Some(fetch.head)) {
            let is_filled =
                || fetch.verified(&self.own.rosters, blocks.clone(), writes_in).next().is_some();
            broken.retain(|_, hole| *hole != given || !is_filled());
        }
        if let Some(end) = self.lost_log.end.filter(|&it| it == fetch.head) {
            if given != Some(end) {
                self.lost_log.lacking.insert(keeper);
            } else if self.may_read(keeper, &end) {
                self.begin_reading(keeper, Branch::of_lost_log(end, end, &self.own), None);
            }
        }
        let owner = self.own.store.owner();
        let awaited = self.branches.extract_if(keeper..=keeper, |_, job| {
            job.here().is_some_and(|branch| branch.awaits(&fetch, owner))
        });
        if let Some(mut branch) = awaited.last().and_then(|(_, job)| job.into_value()) {
            let own = self.own.clone();
            let read = move || {
                branch.fetched(fetch, blocks, &own);
                branch
            };
            self.branches.insert(keeper, Job::start(self.aside, read));
        }
    }

    fn give_remnants(
        &mut self,
        now: Moment,
        recorder: &mut Recorder,
        confirmed: Option<Position>,
    ) -> io::Result<Option<LostSpan>> {
        let due = self.remnants.as_mut().filter(|_| self.next_poll <= now.steady);
        let Some((Begun { end, from, .. }, given_until)) = due else { return Ok(None) };
        self.next_poll = now.steady.plus_ms(POLL_MS);
        if given_until.is_none() {
            *given_until = confirmed.and_then(|_| recorder.give_remnants(now));
            return Ok(given_until.map(|_| LostSpan { from: *from, until: now.clock }));
        }
        if *given_until <= confirmed {
            self.unfinished.remove(|it| it.end == *end)?;
            self.remnants = None;
        }
        Ok(None)
    }

    fn begin_giving(&mut self, recorder: &mut Recorder) {
        let is_ready = |_: &_, job: &mut Job<Branch>| job.here().is_some_and(|it| it.is_ready());
        if let Some((keeper, Job::Here(branch))) = self.branches.extract_if(.., is_ready).next() {
            let fork = branch.locate(&self.own.store, &mut self.lineages);
            self.giving = Some(Giving::new((keeper, branch), fork, &self.spans, recorder));
        }
    }

    fn give(
        &mut self,
        now: Moment,
        recorder: &mut Recorder,
        losses: &[SealedLoss],
    ) -> io::Result<Option<LostSpan>> {
        let Self { own, lineages, giving, .. } = self;
        let Some(work) = giving.as_mut().filter(|it| it.given_until().is_none()) else {
            return Ok(None);
        };
        let (had_begun, fork, end) = (work.restored > 0, work.fork, work.branch.end);
        let branch = (end, work.branch.hole_end.map(|it| it.end));
        let is_lost_log = work.branch.is_lost_log() && !work.branch.is_regathered;
        let judge = |head| Judge {
            own: own.clone(),
            head,
            losses: losses.to_vec(),
            order: lineages.clone(),
            fork,
            branch,
            is_lost_log,
        };
        if work.advance(now, recorder, (lineages, own.workspace.max_writes), (self.aside, judge)) {
            self.next_poll = now.steady.plus_ms(1);
        }
        let is_given = work.given_until().is_some();
        if work.restored > 0 {
            self.repeating.remove(&work.keeper);
        }
        if work.restored > 0 && !(is_given && work.obstacle.is_none()) {
            let (keeper, from, is_lost_log) = (work.keeper, work.from, work.branch.is_lost_log());
            self.unfinished.add(Begun { end, keeper, from, is_lost_log })?;
        }
        let span = LostSpan { from: work.from, until: now.clock.max(end.closed) };
        Ok((work.restored > 0 && (is_given || !had_begun)).then_some(span))
    }

    fn finish(&mut self, work: Giving) -> io::Result<()> {
        let Giving { keeper, branch, from, restored, conflicts, obstacle, .. } = work;
        let (name, end) = (self.name(keeper), branch.end);
        if restored > 0 {
            tracing::warn!("restored {restored} writes from after {from}, which {name} had kept");
        }
        if conflicts > 0 {
            tracing::warn!(
                "a branch that {name} has kept conflicts in {conflicts} of the keys, and nothing \
                 tells which write is the later; see `inquest status`"
            );
        }
        // The keeper shows it again, and by then the log may have been repaired.
        if let Some(why) = obstacle {
            tracing::warn!("cannot yet restore abandoned writes: {why}");
            if !self.repeating.contains(&keeper) {
                self.obstacle = Some((end, keeper, why));
            }
            self.lost_log.forget_reading();
            return Ok(());
        }
        let is_whole = branch.fork.is_some() && branch.hole_end.is_none();
        if let Some(fork) = branch.fork.filter(|_| is_whole || !branch.is_regathered) {
            let roots = branch.roots.iter().map(|&root| (root, fork));
            Arc::make_mut(&mut self.own.settled).extend(roots);
        }
        let ends_lost_log = branch.lost_end == Some(end);
        if is_whole && ends_lost_log {
            self.lost_log.stop();
        } else if !is_whole && !branch.is_regathered {
            // Another keeper may have what this one lacks.
            self.lost_log.tried.extend(ends_lost_log.then_some(keeper));
            self.broken.entry(keeper).or_default().insert(end.root, branch.hole_end);
        }
        self.unfinished.note_finished(end, branch.writer())?;
        let is_done = |it: &Head| *it == end || self.own.settled.contains_key(&it.root);
        self.obstacle.take_if(|(it, ..)| is_done(it));
        self.unfinished.remove(|it| is_done(&it.end))
    }
}

fn doubts(rosters: &Rosters, node: NodeId) -> impl Iterator<Item = LostSpan> {
    let own = rosters.doubts().iter().filter(move |doubt| doubt.node == node);
    own.map(|doubt| LostSpan { from: doubt.from, until: doubt.until })
}
