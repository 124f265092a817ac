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
mod lost_log;
mod order;
mod remnants;
mod sound_pages;
mod stranded;
mod verdict;

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, TryRecvError, channel};

use inquest_check::LostSpan;
use inquest_check::seal::SealedLoss;
use inquest_log::{Head, Read};
use inquest_roster::{Hash, NodeId, Position, Rosters, Signed, Signer, Time};
use inquest_store::LogStore;

use crate::Aside;
use crate::copies::{CopyMessage, Outbox};
use crate::recorder::{Moment, Recorder};
use branch::{Branch, Fork, was_quarantined};
pub use gathering::FormerKeys;
pub(crate) use gathering::Gathering;
use lost_log::LostLog;
use order::Lineages;
pub(crate) use remnants::{Remains, carry_past_oversize};
pub(crate) use stranded::{Stranded, unmarked};
use verdict::{Verdict, Verdicts};

/// How many writes are given in one tick.
const WRITES_PER_TICK: usize = 64;
const POLL_MS: u64 = 20;
/// How many branches with a missing block are taken from one keeper in one incarnation.
const MAX_BROKEN: usize = 64;

/// For one incarnation, once it is recording.
pub(crate) struct Salvage {
    rosters: Rosters,
    store: LogStore,
    aside: Aside,
    /// Only a branch that ends at one of these times is taken.
    spans: Vec<LostSpan>,
    /// At most one from each keeper, so that a slow one holds up only its own.
    branches: BTreeMap<NodeId, Branch>,
    restoring: Option<Restoring>,
    /// The root of each abandoned block that has been dealt with, and the head where its branch began.
    settled: BTreeMap<Hash, Head>,
    /// The heads that each keeper has shown, and could not give back to the log.
    broken: BTreeMap<NodeId, Vec<Hash>>,
    lineages: Lineages,
    lost_log: LostLog,
    next_poll: Time,
}

struct Restoring {
    keeper: NodeId,
    branch: Branch,
    fork: Fork,
    /// The latest first.
    writes: Vec<Stranded>,
    /// The recorder knows which keys have been written from here on.
    traced_from: Position,
    /// Begun once the stored blocks have reached that far.
    judging: Option<Receiver<Verdicts>>,
    /// One for each of the `writes`, once that is done.
    verdicts: Vec<Read<Verdict>>,
    restored: usize,
    conflicts: usize,
}

impl Salvage {
    pub fn new(rosters: Rosters, store: LogStore, aside: Aside) -> Self {
        Self {
            spans: doubts(&rosters, store.owner()).collect(),
            rosters,
            store,
            aside,
            branches: BTreeMap::new(),
            restoring: None,
            settled: BTreeMap::new(),
            broken: BTreeMap::new(),
            lineages: Lineages::default(),
            lost_log: LostLog::default(),
            next_poll: Time(0),
        }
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
        doubts(&rosters, self.store.owner()).for_each(|span| self.allow(span));
        (self.rosters, self.lost_log.unlisted) = (rosters, None);
    }

    /// Who has a part of a lost log that nobody copies, since the roster does not list it.
    pub fn keeper_of_unlisted_part(&self) -> Option<String> {
        self.lost_log.unlisted.map(|keeper| self.rosters.latest().name(keeper))
    }

    pub fn receive(&mut self, now: Time, from: NodeId, message: CopyMessage, signer: &Signer) {
        match message {
            CopyMessage::Stray(head)
                if self.is_news(from, &head, signer) && self.is_genuine(from, &head) =>
            {
                self.branches.insert(from, Branch::new(head.body, self.was_own(from, &head), now));
            }
            CopyMessage::Stray(head) => {
                let is_genuine = || branch::is_genuine(&self.rosters, self.store.owner(), &head);
                self.lost_log.shown(from, &head, is_genuine, &self.store, &self.rosters)
            }
            CopyMessage::SealedStray(excerpt) => {
                let Self { rosters, store, .. } = self;
                let is_vouched =
                    || excerpt.has_correct_signer(rosters) && excerpt.verify(rosters).is_ok();
                if let Some(row) = excerpt.row.as_ref().filter(|it| it.head.signer == store.owner())
                {
                    self.lost_log.shown(from, &row.head, is_vouched, store, rosters);
                }
            }
            CopyMessage::Fetched(fetch, blocks) => {
                let given = blocks.first().map(|block| *block.head());
                if let Some(end) = given.filter(|&it| Some(it) == self.lost_log.end)
                    && self.may_read(from, &end)
                {
                    self.branches.insert(from, Branch::of_lost_log(end, now));
                }
                let Self { rosters, store, settled, .. } = self;
                if let Some(branch) = self.branches.get_mut(&from) {
                    let own = branch::Own { rosters, store, settled };
                    branch.fetched(now, fetch, blocks, &own);
                }
            }
            _ => return,
        }
        self.next_poll = self.next_poll.min(now);
    }

    pub fn next_deadline(&self) -> Option<Time> {
        (self.restoring.is_some() || !self.branches.is_empty()).then_some(self.next_poll)
    }

    /// Gives the span in which the node has lacked writes, with the first and the last that it restores
    /// of a branch. The caller saves that before the writes are durable.
    #[must_use]
    pub fn tick(
        &mut self,
        now: Moment,
        recorder: &mut Recorder,
        losses: &[SealedLoss],
        out: &mut Outbox,
    ) -> Option<LostSpan> {
        self.lost_log.ask(now.steady, &recorder.head(), (&self.store, &self.rosters), losses, out);
        let owner = self.store.owner();
        if self.is_free(owner)
            && let Some(end) = self.lost_log.has_gained(&self.store, losses)
        {
            self.branches.insert(owner, Branch::regathered(end, now.steady));
        }
        self.next_deadline().filter(|&due| due <= now.steady)?;
        self.next_poll = now.steady.plus_ms(POLL_MS);
        self.branches.retain(|&keeper, branch| branch.ask(now.steady, (keeper, owner), out));
        if self.restoring.is_none() {
            self.begin_restoring(recorder);
        }
        let mut work = self.restoring.take()?;
        let had_begun = work.restored > 0;
        let outcome = self.restore_some(now, &mut work, recorder);
        let from = work.branch.start(&work.fork, &self.spans);
        let until = now.clock.max(work.branch.end.closed);
        let span = (work.restored > 0).then_some(LostSpan { from, until });
        match outcome {
            Ok(()) if !work.writes.is_empty() => {
                self.restoring = Some(work);
                return span.filter(|_| !had_begun);
            }
            Ok(()) => self.finish(now, from, work),
            // The keeper shows it again, and by then the log may have been repaired.
            Err(error) => {
                tracing::warn!("cannot yet restore abandoned writes: {error}");
                self.lost_log.forget_reading();
            }
        }
        recorder.trace_writes(false);
        span
    }

    fn is_news(&self, keeper: NodeId, head: &Signed<Head>, signer: &Signer) -> bool {
        head.incarnation != signer.incarnation
            && branch::is_within(&self.spans, &head.body)
            && self.may_read(keeper, &head.body)
            && branch::is_abandoned(&self.store, &head.body) == Some(true)
    }

    /// Whether the keeper is free, and the branch has not been dealt with.
    fn may_read(&self, keeper: NodeId, end: &Head) -> bool {
        let broken = self.broken.get(&keeper).map_or(&[][..], Vec::as_slice);
        self.is_free(keeper)
            && !self.settled.contains_key(&end.root)
            && broken.len() < MAX_BROKEN
            && !broken.contains(&end.root)
    }

    fn is_free(&self, keeper: NodeId) -> bool {
        !self.branches.contains_key(&keeper)
            && self.restoring.as_ref().is_none_or(|work| work.keeper != keeper)
    }

    fn is_genuine(&self, keeper: NodeId, head: &Signed<Head>) -> bool {
        self.was_own(keeper, head) || branch::is_genuine(&self.rosters, self.store.owner(), head)
    }

    /// Whether the node itself has set the branch aside. No thief of a former key can put one there.
    fn was_own(&self, keeper: NodeId, head: &Signed<Head>) -> bool {
        keeper == self.store.owner() && !was_quarantined(&self.rosters, head)
    }

    fn begin_restoring(&mut self, recorder: &mut Recorder) {
        let ready = self.branches.extract_if(.., |_, branch| branch.is_ready()).next();
        let work = ready.map(|(keeper, mut branch)| {
            let Self { rosters, store, settled, lineages, .. } = self;
            let (own, fork) =
                (branch::Own { rosters, store, settled }, branch.locate(store, lineages));
            let writes = branch.take_writes(&fork, &own, || recorder.given());
            let (traced_from, (judging, verdicts)) =
                (recorder.trace_writes(true), Default::default());
            Restoring {
                keeper,
                branch,
                fork,
                writes,
                traced_from,
                judging,
                verdicts,
                restored: 0,
                conflicts: 0,
            }
        });
        self.restoring = work;
    }

    /// Waits until each later write is in a stored block, or else is known to the recorder.
    fn restore_some(
        &mut self,
        now: Moment,
        work: &mut Restoring,
        recorder: &mut Recorder,
    ) -> Read<()> {
        let head = recorder.head();
        if work.writes.is_empty() || head.end < work.traced_from {
            return Ok(());
        }
        if work.verdicts.is_empty() {
            let judging = work.judging.take().unwrap_or_else(|| self.judge(work, head));
            match judging.try_recv() {
                Ok(verdicts) => work.verdicts = verdicts?,
                Err(TryRecvError::Disconnected) => return Ok(()),
                Err(TryRecvError::Empty) => {
                    work.judging = Some(judging);
                    return Ok(());
                }
            }
            work.writes.truncate(work.verdicts.len());
        }
        let lineages = &self.lineages;
        for _ in 0..WRITES_PER_TICK {
            let Some((write, &verdict)) = work.writes.last().zip(work.verdicts.last()) else {
                break;
            };
            let key = write.tuple.key();
            recorder.settle_conflict(key, |listed| lineages.precedes(listed, write.origin));
            // Most writes of a lost log were taken when its loss was accepted.
            let is_settled =
                recorder.has_traced(key) || work.branch.is_lost_log && recorder.shows(write);
            match (!is_settled).then_some(verdict).transpose()? {
                None | Some(Verdict::Superseded) => {}
                Some(Verdict::Unordered) => {
                    work.conflicts += usize::from(recorder.note_conflict(write))
                }
                Some(Verdict::Last) => {
                    let Some(has_changed) = recorder.restore_write(now, write) else { break };
                    work.restored += usize::from(has_changed);
                }
            }
            work.writes.pop();
            work.verdicts.pop();
        }
        Ok(())
    }

    /// On another thread, since the log after the fork may be in the archive.
    fn judge(&self, work: &Restoring, head: Head) -> Receiver<Verdicts> {
        let (writes, fork, (tell, told)) = (work.writes.clone(), work.fork, channel());
        let (store, rosters, order) =
            (self.store.clone(), self.rosters.clone(), self.lineages.clone());
        (self.aside)(Box::new(move || {
            let _ =
                tell.send(verdict::judge_all(&writes, (fork, &order), (&store, &head), &rosters));
        }));
        told
    }

    fn finish(&mut self, now: Moment, from: Time, work: Restoring) {
        let Restoring { keeper, branch, restored, conflicts, .. } = work;
        let name = self.rosters.latest().name(keeper);
        if restored > 0 {
            tracing::warn!("restored {restored} writes from after {from}, which {name} had kept");
        }
        if conflicts > 0 {
            tracing::warn!(
                "a branch that {name} has kept conflicts in {conflicts} of the keys, and nothing \
                 tells which write is the later; see `inquest status`"
            );
        }
        let (end, is_lost_log) = (branch.end.root, branch.is_lost_log);
        let may_gain = branch.is_regathered && branch.hole_end.is_some();
        if let Some(fork) = branch.fork.filter(|_| !may_gain) {
            self.settled.extend(branch.roots.iter().map(|&root| (root, fork)));
            if is_lost_log {
                self.lost_log.stop();
            }
        } else if let Some(rest) = branch.rest(now.steady) {
            self.branches.insert(keeper, rest);
        } else if !may_gain {
            self.lost_log.tried.extend(is_lost_log.then_some(keeper));
            self.broken.entry(keeper).or_default().push(end);
        }
    }
}

fn doubts(rosters: &Rosters, node: NodeId) -> impl Iterator<Item = LostSpan> {
    let own = rosters.doubts().iter().filter(move |doubt| doubt.node == node);
    own.map(|doubt| LostSpan { from: doubt.from, until: doubt.until })
}
