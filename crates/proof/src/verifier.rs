//! One question under one seal. Every answer, live or saved, ends here.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use inquest_lookups::{Finding, Frame, LogCheck, LogQuery, Task};
use inquest_roster::{Doubt, Hash, NodeId, Rosters, Time};
use inquest_sealed::losses::{as_read_by, readable_scope};
use inquest_sealed::meter::MAX_WORK;
use inquest_sealed::notes::{Chains, FleetFetch, Lookup};
use inquest_sealed::{Certified, Cluster, Fault, KnownLie, LostSeal, Meter, Question, Subject};
use parking_lot::{Mutex, RwLock};

use crate::cells::MANY_VERTICES;
use crate::notes::NotesRead;
use crate::retry::Retries;
use crate::screen::Screenings;
use crate::work::{MAX_COMPARED, MAX_TRIED};

/// Call [`Verifier::conclude`]. It either gives the verdict or says which tasks it needs: then
/// [`Verifier::assign`] each to its log's [`LogCheck`], run those, and call it again.
pub struct Verifier {
    cluster: Arc<Cluster>,
    seal: Certified,
    /// See [`Basis`](inquest_lookups::Basis).
    fleet: Hash,
    question: Question,
    /// The subject as it was given, which may name a branch.
    asked: Subject,
    /// Retention for a question about one record, whose window is at first when it is asked.
    pub kept_from: Time,
    /// In an order that does not depend on when each was learned.
    known: Vec<Arc<KnownLie>>,
    /// Those that the verdict rests on, once there is one.
    pub used_lies: Mutex<Option<Vec<Arc<KnownLie>>>>,
    pub relied_on: Mutex<foldhash::HashSet<NodeId>>,
    /// By node.
    pub(crate) doubts: HashMap<NodeId, Vec<Doubt>>,
    /// Whether the notaries are known to have lost seals, and no era has followed yet.
    pub is_rolled_back: bool,
    /// The nodes of which the asker could not learn whether they have admitted a loss.
    pub unknown_losses: BTreeSet<NodeId>,
    /// The seals that rollbacks have lost, by the nodes that may have had a row in them. They only add gaps.
    pub lost_seals: BTreeSet<(NodeId, LostSeal)>,
    /// With this many new vertices, their steps are checked by blocks. No verdict depends on it.
    pub many_vertices: usize,
    /// From this many vertices on, a step shares its check with those that set it off. No verdict depends on it.
    /// Earlier releases did so from the start, and their proofs have only the pages for that.
    pub chains_from: usize,
    /// On by default. Off, each step has its own replay, which takes several times as long. Tests turn it
    /// off to compare the answers; see journal/decisions/cells.md.
    pub uses_cells: bool,
    /// On by default. Off, a log runs only the tasks that the verdict asks for, which takes many more tries.
    /// Tests turn it off to compare the answers; see journal/bugs/an-answer-rested-on-a-prefetch.md.
    pub looks_ahead: bool,
    /// How many messages the verdict goes through. The rest is a gap.
    pub max_compared: usize,
    /// How many cells and rows the trials of a why-not read.
    pub max_tried: usize,
    /// Replace it only before a log is opened.
    pub meter: Meter,
    pub notes: NotesRead,
    /// What a search keeps from one try to the next. No check reads it.
    pub kept_by_search: OnceLock<Box<dyn Any + Send + Sync>>,
    pub screenings: RwLock<Screenings>,
    pub to_retry: Mutex<Retries>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error("{asked} is newer than the sealed horizon, {horizon}")]
    TooNew { asked: Time, horizon: Time },
    #[error("that is past retention; history is kept back to {oldest}")]
    TooOld { oldest: Time },
}

impl Refused {
    /// Refuses a window that begins before the retention. Seals can be dated ahead, and logs do not
    /// expire by that, so it counts back from the asker's clock if that is earlier.
    pub fn unless_retained(
        from: Time,
        now: Time,
        seal: &Certified,
        cluster: &Cluster,
    ) -> Result<(), Self> {
        let oldest = kept_from(now, seal, cluster);
        if from < oldest { Err(Self::TooOld { oldest }) } else { Ok(()) }
    }
}

fn kept_from(now: Time, seal: &Certified, cluster: &Cluster) -> Time {
    seal.time().min(now).minus_ms(cluster.roster().timing.retention_ms)
}

impl Verifier {
    pub fn new(
        cluster: Arc<Cluster>,
        seal: Certified,
        question: Question,
    ) -> Result<Self, Refused> {
        let scope = question.scope;
        if !matches!(question.subject, Subject::Event { .. }) && scope.to > seal.horizon() {
            return Err(Refused::TooNew { asked: scope.to, horizon: seal.horizon() });
        }
        let (known, to_retry) = Default::default();
        let (many_vertices, max_compared) = (MANY_VERTICES, MAX_COMPARED);
        let kept_from = kept_from(scope.to, &seal, &cluster);
        let meter = Meter::for_asker(MAX_WORK, seal.rows().count());
        let (seal, table) = as_read_by(&question, cluster.rosters(), seal);
        let mut verifier = Self {
            cluster: cluster.clone(),
            fleet: Hash::of_value("fleet", &(table, cluster.rosters().fingerprint())),
            seal,
            question: question.without_branch(),
            asked: question.subject,
            kept_from,
            known,
            used_lies: Mutex::default(),
            relied_on: Mutex::default(),
            doubts: HashMap::default(),
            is_rolled_back: false,
            unknown_losses: BTreeSet::new(),
            lost_seals: BTreeSet::new(),
            many_vertices,
            chains_from: many_vertices,
            uses_cells: true,
            looks_ahead: true,
            screenings: RwLock::default(),
            max_compared,
            max_tried: MAX_TRIED,
            meter,
            notes: NotesRead::default(),
            kept_by_search: OnceLock::new(),
            to_retry,
        };
        verifier.heed(cluster.rosters());
        Ok(verifier)
    }

    /// Makes a gap of what these rosters doubt too.
    pub fn heed(&mut self, rosters: &Rosters) {
        let until = self.dating().map_or(self.question.scope.to, |_| self.seal.horizon());
        self.is_rolled_back |= self.seal.seal().header.is_superseded_at(until, rosters);
        for doubt in rosters.doubts() {
            let known = self.doubts.entry(doubt.node).or_default();
            known.extend((!known.contains(doubt)).then_some(doubt));
        }
    }

    pub fn cluster(&self) -> &Arc<Cluster> {
        &self.cluster
    }

    pub fn seal(&self) -> &Certified {
        &self.seal
    }

    pub fn question(&self) -> &Question {
        &self.question
    }

    /// The same with the branch that it names, if any.
    pub fn asked(&self) -> Question {
        Question { subject: self.asked.clone(), ..self.question }
    }

    pub fn doubts_of(&self, node: NodeId) -> &[Doubt] {
        self.doubts.get(&node).map_or(&[], Vec::as_slice)
    }

    pub fn known(&self) -> &[Arc<KnownLie>] {
        &self.known
    }

    /// The nodes whose word the last verdict rests on, although it may show none of their records.
    pub fn relied_on(&self) -> foldhash::HashSet<NodeId> {
        self.relied_on.lock().clone()
    }

    /// The known lies that a proof needs.
    pub fn lies_for_proof(&self) -> Vec<Arc<KnownLie>> {
        self.used_lies.lock().clone().unwrap_or_else(|| self.known.clone())
    }

    /// Has the verdict use a lie that was proven elsewhere. True if it is new.
    pub fn know(&mut self, lie: Arc<KnownLie>) -> bool {
        let Some(lie) = lie.under(&self.cluster) else { return false };
        let rank = |lie: &Arc<KnownLie>| {
            let Fault { node, disproves, offence, .. } = lie.fault();
            let kept = lie.evidence().kept().map(|kept| kept.name());
            (*node, disproves.start, *offence, lie.evidence().lost_span(), kept, lie.key())
        };
        let place = self.known.binary_search_by_key(&rank(&lie), rank);
        let Err(at) = place else { return false };
        self.known.insert(at, lie);
        *self.used_lies.get_mut() = None;
        true
    }

    /// Whether a node's sealed log ends so long before a time that no session in it can have lasted.
    pub fn was_silent(&self, node: NodeId, time: Time) -> bool {
        self.seal.row(node).is_none_or(|row| {
            let hold_ms = self.cluster.longest_hold_ms(row.head.roster_version);
            row.head.body.closed.plus_ms(hold_ms) < time
        })
    }

    /// None if the node has sealed nothing.
    pub fn open(&self, node: NodeId) -> Option<LogCheck> {
        self.open_under(node, &self.meter)
    }

    pub(crate) fn open_under(&self, node: NodeId, meter: &Meter) -> Option<LogCheck> {
        let head = self.seal.row(node)?.head.clone();
        let (cluster, frame) = (self.cluster.clone(), self.frame(node));
        let mut log = LogCheck::new(cluster, self.fleet, head, frame, meter.for_log());
        log.follows = self.looks_ahead;
        Some(log)
    }

    pub fn assign(&self, log: &mut LogCheck, tasks: Vec<Task>) {
        log.frame = self.frame(log.node());
        log.add(tasks);
    }

    /// A question about one record takes its window from that record, so call this on each log
    /// that has run. Only then is it known whether the question is past retention.
    pub fn date_event(&mut self, log: &LogCheck) -> Result<(), Refused> {
        let Some((node, task)) = self.dating() else { return Ok(()) };
        let oldest = self.kept_from;
        if log.node() == node
            && let Some(Ok(finding)) = log.agenda().found(&task)
            && let Finding::Dated(time) = **finding
        {
            let time = time.ok_or(Refused::TooOld { oldest })?;
            (self.question.scope.from, self.question.scope.to) = (time, time);
        }
        Ok(())
    }

    /// The task that gives such a question its window.
    pub fn dating(&self) -> Option<(NodeId, Task)> {
        let Subject::Event { node, position } = self.question.subject else { return None };
        Some((node, Task::Query(LogQuery::Dated { position, kept_from: self.kept_from })))
    }

    /// The pages of notes that its tries have read, for each span.
    pub fn chains(&self) -> Vec<Arc<Chains>> {
        self.notes.chains.lock().values().cloned().collect()
    }

    /// What tries have lacked of the notaries' log. Whatever of it is not given before the next try is a gap.
    pub fn take_lookups(&self) -> Vec<Lookup> {
        self.notes.lookups.take_lacking()
    }

    pub fn give_notes(&self, fetched: &FleetFetch) {
        self.notes.lookups.pages.extend(fetched.got.all());
    }

    fn frame(&self, node: NodeId) -> Frame {
        let asked = self.question.scope;
        let scope = self.seal.row(node).map_or(asked, |row| readable_scope(row, asked));
        Frame { scope, follow: self.question.follow() }
    }
}
