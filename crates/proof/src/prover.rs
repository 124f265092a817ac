//! What has been read and checked for one try at an answer. Its methods cannot reach the search.

mod faults;
mod programs;
mod trust;
mod vertex;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use foldhash::{HashMap, HashSet};
use inquest_log::Unread;
use inquest_lookups::{
    Changed, Changes, Finding, LogCheck, LogQuery, State, Step, Task, TrailFinding, TrailQuery,
};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Pattern, Program, Tuple};
use inquest_sealed::meter::FINDING_WORK;
use inquest_sealed::{Certified, Cluster, KnownLie, Question, Subject};

pub(crate) use self::faults::Faults;
pub use self::trust::Trust;
pub(crate) use self::trust::{Doubt, DoubtKind};
pub use self::vertex::{Body, Id, Vertex};
use crate::Verifier;
use crate::cells::Cells;
use crate::cut_offs::CutOffs;
use crate::findings::Findings;
use crate::gaps::{GapReason, Gaps};
use crate::kernel::{Compared, Ledger, Mark};
use crate::optional::Deferred;
use crate::retry::Retry;
use crate::screen::Screening;

pub struct Prover<'w> {
    pub cluster: &'w Cluster,
    pub seal: &'w Certified,
    pub question: &'w Question,
    pub verifier: &'w Verifier,
    pub logs: &'w HashMap<NodeId, &'w LogCheck>,
    pub(crate) findings: &'w Findings<'w>,
    pub cells: Cells<'w>,
    pub(crate) ledger: Ledger<'w>,
    pub(crate) screening: Screening,
    pub known: &'w [Arc<KnownLie>],
    pub forward: bool,
    /// The findings that are needed and not there yet.
    pub wanted: Vec<(NodeId, Task)>,
    /// See [`Prover::go_ahead`].
    pub put_aside: Vec<(NodeId, Task)>,
    /// The checks that they are for.
    pub retries: Vec<Retry>,
    /// The logs that it rests on: those that were read, and all if a question was put to the fleet.
    pub read: HashSet<NodeId>,
    pub has_asked_fleet: bool,
    /// See [`Verifier::relied_on`].
    pub relied_on: HashSet<NodeId>,
    pub(crate) convictions: HashMap<NodeId, usize>,
    pub(crate) compared: Vec<Compared<'w>>,
    /// See [`Prover::charge`].
    pub(crate) work: usize,
    /// See [`Prover::spend_screening`].
    pub(crate) unspent: AtomicUsize,
    pub vertices: Vec<Vertex<'w>>,
    index: HashMap<Id, usize>,
    pub root: Option<usize>,
    /// Where a question without a root starts.
    pub starts: Vec<usize>,
    pub gaps: Gaps,
    pub(crate) deferred: Deferred<'w>,
    pub cut_offs: CutOffs,
    /// See [`Prover::doubt_guessed`].
    pub guessed_from: Option<usize>,
    pub faults: Faults<'w>,
    /// The records that admitted evidence shows to be false.
    pub(crate) disproved: Vec<(NodeId, Position, Trust)>,
    /// See [`Prover::find_rules`].
    pub rules: &'w Program,
    pub changes: Option<(NodeId, &'w Changes)>,
    /// Set if a node's word is taken that something had no other change before this time.
    pub checked_from: Option<Time>,
    pub nearest: Vec<(NodeId, &'w Changed)>,
    pub held: Vec<(NodeId, &'w Tuple)>,
    pub members: Vec<NodeId>,
    pub leavers: Vec<(NodeId, Time)>,
    pub new_rules: Vec<(NodeId, u32)>,
    /// See [`Prover::end_before_return`].
    pub ends: HashMap<NodeId, Option<Time>>,
}

impl<'w> Prover<'w> {
    pub fn new(verifier: &'w Verifier, findings: &'w Findings<'w>) -> Self {
        let (cluster, seal, question) =
            (&**verifier.cluster(), verifier.seal(), verifier.question());
        Self {
            known: verifier.known(),
            checked_from: None,
            cluster,
            seal,
            question,
            verifier,
            logs: &findings.logs,
            findings,
            cells: Cells::default(),
            ledger: Ledger::default(),
            screening: Screening::No,
            forward: matches!(question.subject, Subject::Effects { .. }),
            wanted: Vec::new(),
            put_aside: Vec::new(),
            retries: Vec::new(),
            has_asked_fleet: false,
            relied_on: HashSet::default(),
            read: HashSet::default(),
            convictions: HashMap::default(),
            compared: Vec::new(),
            work: 0,
            unspent: 0.into(),
            vertices: Vec::new(),
            index: HashMap::default(),
            root: None,
            starts: Vec::new(),
            gaps: Gaps(Vec::new()),
            deferred: Deferred::default(),
            cut_offs: CutOffs::default(),
            guessed_from: None,
            faults: Faults(Vec::new()),
            disproved: Vec::new(),
            rules: cluster.latest_program(),
            changes: None,
            nearest: Vec::new(),
            held: Vec::new(),
            members: Vec::new(),
            leavers: Vec::new(),
            new_rules: Vec::new(),
            ends: HashMap::default(),
        }
    }

    /// Makes room for a vertex for each record that has been read.
    pub fn reserve(&mut self) {
        let records = self.verifier.meter.records() as usize;
        self.vertices.reserve(records);
        self.index.reserve(records);
    }

    pub fn blank(&self) -> Self {
        Self {
            rules: self.rules,
            cut_offs: self.cut_offs.blank(),
            ..Self::new(self.verifier, self.findings)
        }
    }

    /// Whether it has noted nothing that could bear on a later check, or that an answer shows.
    pub(crate) fn is_blank(&self) -> bool {
        self.vertices.is_empty()
            && self.gaps.is_empty()
            && self.faults.is_empty()
            && self.disproved.is_empty()
            && self.convictions.is_empty()
            && self.upstream().is_empty()
            && self.checked_from.is_none()
    }

    /// A finding. If it cannot be had, that is listed as a gap under a vertex.
    pub fn query(
        &mut self,
        node: NodeId,
        query: LogQuery,
        under: Option<usize>,
    ) -> Option<&'w Finding> {
        let reads_to_the_end = query.reads_to_the_end(&self.question.scope);
        let task = match reads_to_the_end.then(|| self.end_before_return(node)).flatten() {
            Some(end) => Task::Until(Box::new(query), end),
            None => Task::Query(query),
        };
        if reads_to_the_end {
            self.doubt_return(node, under);
        }
        match self.find(node, &task)? {
            Ok(Finding::Lost(loss)) => {
                self.gap(node, under, GapReason::LoggedLoss(*loss));
                None
            }
            Ok(finding) => {
                if let Some(query) = task.query() {
                    self.note_losses_under(node, query, finding);
                }
                Some(finding)
            }
            Err(error) => {
                self.unread(node, task, error, under);
                None
            }
        }
    }

    /// None if the task has yet to be run.
    pub fn find(&mut self, node: NodeId, task: &Task) -> Option<Result<&'w Finding, Unread>> {
        if !self.logs.contains_key(&node) && self.seal.row(node).is_none() {
            return Some(Err(Unread::Unsealed));
        } else if self.stops_screening(task) {
            return None;
        }
        self.read.insert(node);
        self.spend(node, FINDING_WORK);
        let mut found = self.findings.get(node, task);
        if found.is_none() {
            if self.cut_before(node, task).is_some() {
                return Some(Err(Unread::TooLarge));
            }
            found = self.findings.take(node, task);
            self.wanted.extend(found.is_none().then(|| (node, task.clone())));
        }
        found.map(|found| found.as_deref().map_err(|error| *error))
    }

    /// Goes on as if the findings that it lacks had changed nothing, so that one wave also brings those that
    /// come next. The try is lost in any case. False if it lacks none.
    pub fn go_ahead(&mut self) -> bool {
        let lacks_any = !self.wanted.is_empty();
        self.put_aside.append(&mut self.wanted);
        lacks_any
    }

    /// A finding that happens to be there. What is made of it must not depend on that.
    pub(crate) fn at_hand(&mut self, node: NodeId, task: &Task) -> Option<&'w Finding> {
        self.read.insert(node);
        self.peek(node, task)
    }

    /// The same, without counting the log as read.
    pub(crate) fn peek(&self, node: NodeId, task: &Task) -> Option<&'w Finding> {
        self.findings.get(node, task)?.as_deref().ok()
    }

    pub fn unread(&mut self, node: NodeId, task: Task, error: Unread, under: Option<usize>) {
        match error {
            Unread::Missing(page) | Unread::Wrong(page) => {
                let unheard = self.logs.get(&node).and_then(|log| log.unheard());
                let unserved = || GapReason::Unserved(unheard.map(str::to_owned));
                let reason = self.fate_of_page(node, page).unwrap_or_else(unserved);
                self.gap(node, under, reason);
            }
            Unread::Unsealed => match task.query() {
                Some(it) if it.reads_to_the_end(&self.question.scope) => self.unsealed(node, under),
                _ => self.unsealed_earlier(node, under),
            },
            Unread::TooLarge => self.too_large(node, &task, under),
            Unread::Malformed(flaw) => {
                if let Some(query) = task.query() {
                    self.convict_by(node, Task::Expose(Box::new(query.clone())), under);
                }
                self.gap(node, under, GapReason::Malformed(flaw));
            }
        }
    }

    /// Lists that a node has not sealed its log up to the end of the window.
    pub fn unsealed(&mut self, node: NodeId, under: Option<usize>) {
        let retry = !self.stays_out(node);
        self.list_log_end(node, under, retry);
    }

    /// The same for what an earlier step rests on. That is read even if it is sealed after a readmission.
    pub fn unsealed_earlier(&mut self, node: NodeId, under: Option<usize>) {
        self.list_log_end(node, under, self.may_seal_more(node));
    }

    fn list_log_end(&mut self, node: NodeId, under: Option<usize>, retry: bool) {
        let (end, is_excluded) = (self.sealed_until(node), self.is_out(node));
        let is_silent = self.seal.row(node).is_some_and(|row| row.is_silent());
        self.gap(node, under, GapReason::Unsealed { end, is_excluded, is_silent, retry });
    }

    pub fn state(
        &mut self,
        node: NodeId,
        keys: &Pattern,
        under: Option<usize>,
    ) -> Option<&'w State> {
        match self.query(node, LogQuery::state(keys), under)? {
            Finding::State(state) => Some(state),
            _ => None,
        }
    }

    /// The vertex of a record, added if it is new.
    pub fn record(
        &mut self,
        node: NodeId,
        position: Position,
        under: Option<usize>,
    ) -> Option<usize> {
        let id = Id::Record(node, position);
        if let Some(&known) = self.index.get(&id) {
            return Some(known);
        }
        let Finding::Step(step) = self.query(node, LogQuery::step(position), under)? else {
            return None;
        };
        let added = self.add(id, Body::Step(step), under);
        self.vertices[added].before = step.before.as_ref();
        self.vertices[added].block = step.block_for_cell().filter(|_| self.uses_cells_at(node));
        Some(added)
    }

    pub fn index_of(&self, id: &Id) -> Option<usize> {
        self.index.get(id).copied()
    }

    pub fn has(&self, id: &Id) -> bool {
        self.index.contains_key(id)
    }

    pub fn add(&mut self, id: Id, body: Body<'w>, under: Option<usize>) -> usize {
        let depth = under.map_or(0, |under| self.vertices[under].depth + 1);
        let cited_at = match under.map(|under| &self.vertices[under]) {
            Some(Vertex { body: Body::Step(step), .. }) => step.record.time,
            _ => self.question.scope.from,
        };
        self.insert(Vertex::new(id, body, depth, cited_at))
    }

    /// Where the vertex is, or the earlier one with its id.
    pub fn insert(&mut self, vertex: Vertex<'w>) -> usize {
        *self.index.entry(vertex.id.clone()).or_insert_with(|| {
            self.vertices
                .push(Vertex { trust: Mark::unchecked(Some(self.vertices.len())), ..vertex });
            self.vertices.len() - 1
        })
    }

    pub fn step_at(&self, at: usize) -> Option<&'w Step> {
        match self.vertices[at].body {
            Body::Step(step) => Some(step),
            _ => None,
        }
    }

    /// A finding that is listed as a gap under a vertex if it cannot be had.
    pub fn trail_query(
        &mut self,
        node: NodeId,
        query: TrailQuery,
        under: Option<usize>,
    ) -> Option<&'w TrailFinding> {
        match self.query(node, query.into(), under)? {
            Finding::Trail(found) => Some(found),
            _ => None,
        }
    }
}
