//! Compares the accounts of a replay apart from the graph: on any core, and once for all tries.
//!
//! The comparison runs on a blank graph, and stops short of any dispute. An account that passes and
//! leaves that graph blank would have done the same in the real one. Any other is compared again there.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use inquest_lookups::{Finding, LogQuery, ReplayQueries, Task};
use inquest_roster::{NodeId, Position};
use inquest_sealed::rule::{Beliefs, Replay};
use rayon::prelude::*;

use crate::gaps::Gap;
use crate::prover::{Prover, Trust};

/// Fewer replays than this are not worth spreading over cores.
const PARALLEL_REPLAYS: usize = 16;
/// The accounts of one replay are compared in runs of this many, which cores can share.
const ACCOUNTS_RUN: usize = 2048;

/// The replays of one question that have been screened.
#[derive(Default)]
pub struct Screenings(HashMap<NodeId, HashMap<LogQuery, Arc<Screened>>>);

/// Which parts of a replay hold without a dispute.
#[derive(Default)]
pub struct Screened {
    /// For each account that passed, the first send that had not arrived by its end.
    pub accounts: Vec<Option<Option<Position>>>,
    pub(crate) strangers: Vec<bool>,
    /// The first of the findings that it lacked, which have been asked for.
    pub(crate) lacked: Option<Box<(NodeId, Task)>>,
    /// Whether it lacked a page, which may yet come.
    lacked_pages: bool,
    read: Vec<NodeId>,
    has_asked_fleet: bool,
    work: usize,
}

/// Where a blank graph is in a screening.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Screening {
    #[default]
    No,
    Plain,
    Disputed,
}

impl Screenings {
    /// Forgets what the next try may find otherwise.
    pub fn end_try(&mut self) {
        for log in self.0.values_mut() {
            log.retain(|_, it| it.lacked.is_none() && !it.lacked_pages);
        }
    }

    fn get(&self, node: NodeId, query: &LogQuery) -> Option<Arc<Screened>> {
        self.0.get(&node)?.get(query).cloned()
    }
}

impl<'w> Prover<'w> {
    /// None if its work would pass the verdict's limit.
    pub fn screened(
        &mut self,
        node: NodeId,
        query: &LogQuery,
        replay: &'w Replay,
    ) -> Option<Arc<Screened>> {
        if !self.can_afford(0) {
            return None;
        }
        let known = self.verifier.screenings.read().get(node, query);
        self.wanted.extend(known.as_ref().and_then(|it| it.lacked.as_deref().cloned()));
        let screened = known.unwrap_or_else(|| {
            let mut blank = self.blank_for_screening();
            let screened = blank.screen(node, query, replay, &AtomicUsize::new(0));
            self.wanted.append(&mut blank.wanted);
            screened
        });
        self.work = self.work.saturating_add(screened.work);
        self.read.extend(&screened.read);
        self.has_asked_fleet |= screened.has_asked_fleet;
        self.can_afford(0).then_some(screened)
    }

    /// Screens many replays on all cores, and then the conditions of their steps. It only saves time.
    pub fn screen_all(&mut self, replays: &[(NodeId, LogQuery)]) {
        if replays.len() < PARALLEL_REPLAYS.min(self.verifier.many_vertices.max(1)) {
            return;
        }
        let work = AtomicUsize::new(0);
        let screen = |blank: &mut Self, (node, query): &(NodeId, LogQuery)| {
            let found = blank.find(*node, &Task::Query(query.clone()));
            let mut conditions = Vec::new();
            if let Some(Ok(Finding::Replay(replay))) = found {
                let is_known = self.verifier.screenings.read().get(*node, query).is_some();
                if !is_known && self.can_afford(work.load(Relaxed)) {
                    blank.screen(*node, query, replay, &work);
                }
                conditions.extend(replay.conditions().map(|query| (*node, query)));
            }
            blank.spend_screening(*node);
            (std::mem::take(&mut blank.wanted), conditions)
        };
        let (wanted, conditions): (Vec<_>, Vec<_>) =
            replays.par_iter().map_init(|| self.blank_for_screening(), screen).unzip();
        self.wanted.extend(wanted.into_iter().flatten());
        self.screen_all(&conditions.concat());
    }

    /// Whether a screening has ended, by this task or an earlier one that only a dispute needs.
    pub(crate) fn stops_screening(&mut self, task: &Task) -> bool {
        use LogQuery::{Away, Batches, LastSent, Missed, Settle};
        let is_dispute = matches!(
            task.query(),
            None | Some(
                Away { .. } | Batches { .. } | LastSent { .. } | Missed { .. } | Settle { .. }
            )
        );
        if self.screening == Screening::Plain && (!self.faults.is_empty() || is_dispute) {
            self.screening = Screening::Disputed;
        }
        self.screening == Screening::Disputed
    }

    fn blank_for_screening(&self) -> Self {
        let mut blank = self.blank();
        blank.screening = Screening::Plain;
        blank
    }

    /// `total` is the work of all cores.
    fn screen(
        &mut self,
        node: NodeId,
        query: &LogQuery,
        replay: &'w Replay,
        total: &AtomicUsize,
    ) -> Arc<Screened> {
        let (mut screened, wanted) = (Screened::default(), self.wanted.len());
        (self.work, self.has_asked_fleet) = (0, false);
        self.read.clear();
        self.screen_accounts(&mut screened, if replay.is_false { &[] } else { &replay.beliefs });
        for strangers in replay.strangers.iter().filter(|_| !replay.is_false) {
            let passed =
                self.passes(&mut screened, |it| (it.verify_strangers(strangers, None), ()));
            screened.strangers.push(passed.is_some());
        }
        total.fetch_add(self.work, Relaxed);
        self.spend_screening(node);
        screened.lacked = self.wanted.get(wanted).cloned().map(Box::new);
        (screened.work, screened.has_asked_fleet) = (self.work, self.has_asked_fleet);
        screened.read.extend(&self.read);
        let screened = Arc::new(screened);
        let all = &mut self.verifier.screenings.write().0;
        all.entry(node).or_default().insert(query.clone(), screened.clone());
        screened
    }

    fn screen_accounts(&mut self, screened: &mut Screened, accounts: &'w [Beliefs]) {
        if accounts.len() <= ACCOUNTS_RUN {
            for account in accounts {
                let passed = self.passes(screened, |it| it.verify_beliefs(account, None));
                screened.accounts.push(passed);
            }
            return;
        }
        let runs = accounts.par_chunks(ACCOUNTS_RUN).map(|run| {
            let (mut blank, mut part) = (self.blank_for_screening(), Screened::default());
            blank.screen_accounts(&mut part, run);
            (blank, part)
        });
        for (mut blank, mut part) in runs.collect::<Vec<_>>() {
            screened.accounts.append(&mut part.accounts);
            screened.lacked_pages |= part.lacked_pages;
            self.wanted.append(&mut blank.wanted);
            self.read.extend(blank.read);
            *self.unspent.get_mut() += blank.unspent.into_inner();
            self.work = self.work.saturating_add(blank.work);
            self.has_asked_fleet |= blank.has_asked_fleet;
        }
    }

    /// Runs a check, and leaves the graph blank again.
    fn passes<T>(
        &mut self,
        screened: &mut Screened,
        check: impl FnOnce(&mut Self) -> (Trust, T),
    ) -> Option<T> {
        let wanted = self.wanted.len();
        let (trust, found) = check(self);
        let is_plain = self.screening == Screening::Plain && self.is_blank();
        if is_plain && trust == Trust::Verified && self.wanted.len() == wanted {
            return Some(found);
        }
        if !is_plain {
            screened.lacked_pages |= self.gaps.iter().any(Gap::is_undone_lookup);
            let stained = std::mem::replace(self, self.blank_for_screening());
            (self.wanted, self.read) = (stained.wanted, stained.read);
            (self.work, self.has_asked_fleet) = (stained.work, stained.has_asked_fleet);
            self.unspent = stained.unspent;
        }
        None
    }
}
