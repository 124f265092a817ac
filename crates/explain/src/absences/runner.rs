//! Runs trials: what some keys would be at the end of the window, if some inputs were otherwise.
//!
//! The rules run in a [`Model`]. It gets its inputs from the logs, as the rules ask for them, or from
//! the notes where that would take all logs of a large fleet. A belief that is not what its sender's
//! rules give *lags*, and is pinned.

mod cells;
mod changes;
mod contents;
mod cures;
mod paths;

use std::cell::OnceCell;

use foldhash::{HashMap, HashSet};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Changed, Checkpoint, Model, Pattern, Pin, Program, Tuple};
use itertools::Itertools;

use self::cells::Cell;
use self::changes::Changes;
pub(super) use self::contents::Change;
use self::cures::Testing;
pub(super) use self::cures::{HeldBack, Lent, Remedy};
pub(super) use self::paths::{Candidate, Difference};
use super::fleet::Fleet;
use crate::graph::Graph;

/// How many rows one trial may read, besides so many for each cell or node. Some rules never settle.
const WORK_IN_ONE: usize = 1 << 19;
const WORK_IN_ONE_PER_CELL: usize = 256;
const WORK_IN_ONE_PER_NODE: usize = 4096;
/// What a trial costs even if it changes nothing, in rows.
const WORK_PER_TRIAL: usize = 16;

pub(super) struct Runner<'g, 'w> {
    pub graph: Lent<'g, 'w>,
    /// The vertex that gaps are listed under.
    root: usize,
    model: Model<'w>,
    /// Set if the inputs come from the notes.
    fleet: Option<Fleet<'w>>,
    /// The keys that the rules have read. The first is what was asked about.
    cells: Vec<Cell<'w>>,
    index: HashMap<(NodeId, Pattern), usize>,
    by_node: HashMap<NodeId, Vec<usize>>,
    /// How many of them the model has been given.
    loaded: usize,
    /// Each derived cell, with a number of cells read and the changes to those, that read no other.
    read_in: HashSet<(usize, usize, Vec<Row>)>,
    /// The nodes of which some cell could not be read. What they have sent stays as it was logged.
    unread: HashSet<NodeId>,
    /// The excluded nodes that are taken to be back, and where their logs end.
    departed: HashMap<NodeId, Time>,
    /// Whether a link that had been reset stays down.
    keeps_resets: bool,
    /// The keys of the beliefs that lag, and whether trials leave those as they are.
    lagging: Vec<(NodeId, Tuple)>,
    keeps_lag: bool,
    /// The state that the logs have, unless the rules do not settle there, and the one that trials
    /// start from.
    logged: Option<Checkpoint>,
    start: Option<Checkpoint>,
    /// With a large fleet, a copy of the first.
    as_logged: Option<Model<'w>>,
    /// Those of the last trial, and by node what they have changed.
    edits: Option<Vec<Edit>>,
    changed: OnceCell<Vec<OnceCell<Changes>>>,
    /// The rules that all nodes are under in this trial, in place of their own.
    other_rules: Option<&'w Program>,
    /// See [`Self::settled`].
    settled: OnceCell<Model<'w>>,
    testing: Option<Testing>,
    /// The rows that have been read.
    pub work: usize,
}

/// A key, and what it holds.
type Row = (Tuple, Option<Tuple>);

/// One key of one node is otherwise.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Edit {
    pub node: NodeId,
    pub key: Tuple,
    pub to: Option<Tuple>,
}

/// Why a trial has no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stop {
    Unread,
    TooLong,
}

impl<'g, 'w> Runner<'g, 'w> {
    /// Every belief that lags stays as it is, unless an edit names it.
    pub fn as_logged(graph: &'g mut Graph<'w>, root: usize, keys: &Pattern) -> Self {
        let node = graph.vertices[root].id.node();
        Self::new(graph, root, keys).reading(node, keys)
    }

    /// Every message arrives, unless its link is down.
    pub fn caught_up(graph: &'g mut Graph<'w>, root: usize, keys: &Pattern) -> Self {
        let node = graph.vertices[root].id.node();
        Self { keeps_resets: true, keeps_lag: false, ..Self::new(graph, root, keys) }
            .reading(node, keys)
    }

    /// One that has caught up if the keys rest on themselves.
    pub fn of(graph: &'g mut Graph<'w>, root: usize, keys: &Pattern, is_recursive: bool) -> Self {
        (if is_recursive { Self::caught_up } else { Self::as_logged })(graph, root, keys)
    }

    /// For keys at an excluded node. It is taken to be back, with the others that have `departed`.
    pub fn readmitted(
        graph: &'g mut Graph<'w>,
        root: usize,
        node: NodeId,
        keys: &Pattern,
        departed: HashMap<NodeId, Time>,
    ) -> Self {
        Self { keeps_resets: true, keeps_lag: false, departed, ..Self::new(graph, root, keys) }
            .reading(node, keys)
    }

    fn new(graph: &'g mut Graph<'w>, root: usize, keys: &Pattern) -> Self {
        Self::with(graph, root, keys, None)
    }

    fn with(
        graph: &'g mut Graph<'w>,
        root: usize,
        keys: &Pattern,
        testing: Option<Testing>,
    ) -> Self {
        let large = graph.large_fleet(graph.vertices[root].id.node(), keys);
        let load = if testing.is_some() { Graph::reload_fleet } else { Graph::load_fleet };
        let (fleet, model) = large.and_then(|it| load(graph, it, keys)).unzip();
        let blank = || Model::new(graph.slice(keys), graph.cluster.roster().nodes.len());
        let mut model = model.unwrap_or_else(blank);
        let mut unread = HashSet::default();
        if fleet.is_none() {
            model.stop_all();
            unread
                .extend(large.iter().flat_map(|_| graph.cluster.roster().members()).map(|it| it.0));
        }
        let (cells, index, by_node, loaded, departed, lagging) = Default::default();
        let (logged, start, edits, changed, work) = Default::default();
        Self {
            graph: Lent(Some(graph)),
            root,
            model,
            fleet,
            cells,
            index,
            by_node,
            loaded,
            read_in: HashSet::default(),
            unread,
            departed,
            keeps_resets: false,
            lagging,
            keeps_lag: true,
            logged,
            start,
            edits,
            changed,
            other_rules: None,
            settled: OnceCell::new(),
            as_logged: None,
            testing,
            work,
        }
    }

    fn reading(mut self, node: NodeId, keys: &Pattern) -> Self {
        self.cell(node, keys);
        self.join_fleet();
        self.load();
        self
    }

    /// See [`Model::mend_at_once`].
    pub fn mend_at_once(&mut self) {
        self.model.mend_at_once();
    }

    /// Leaves it one of so many parts of the work that trials may take.
    pub fn with_share(mut self, parts: usize) -> Self {
        self.work += self.graph.verifier.max_tried - self.graph.verifier.max_tried / parts;
        self
    }

    /// Whether later trials leave the beliefs that lag as they are. Returns whether there are any.
    pub fn keep_lag(&mut self, keeps_lag: bool) -> bool {
        if std::mem::replace(&mut self.keeps_lag, keeps_lag) != keeps_lag
            && !self.lagging.is_empty()
        {
            self.start = None;
        }
        !self.lagging.is_empty()
    }

    pub fn keeps_lag(&self) -> bool {
        self.keeps_lag
    }

    /// The one that was asked.
    pub fn node(&self) -> NodeId {
        self.cells[0].node
    }

    /// What was asked about, as it is.
    pub fn asked(&self) -> Option<Vec<Tuple>> {
        let Cell { node, ref keys, .. } = self.cells[0];
        (self.logged.is_some() && !self.unread.contains(&node))
            .then(|| self.rows(node, keys, false))
    }

    /// What was asked about, once the fleet has settled after some edits.
    pub fn trial(&mut self, edits: &[&Edit]) -> Result<Vec<Tuple>, Stop> {
        let unread = self.unread.len();
        self.edits = Some(edits.iter().copied().cloned().collect());
        // With other inputs, the rules may read further ones.
        loop {
            self.run()?;
            self.read_on();
            if !self.load() {
                break;
            }
        }
        let is_read = self.unread.len() == unread && !self.unread.contains(&self.node());
        is_read.then(|| self.asked_now()).ok_or(Stop::Unread)
    }

    /// What was asked about, after the last trial.
    fn asked_now(&self) -> Vec<Tuple> {
        self.asked_without(&[])
    }

    /// The same. It is quicker if that fails for want of some tuples that have `gone` at the asked node.
    fn asked_without(&self, gone: &[Tuple]) -> Vec<Tuple> {
        let Cell { node, ref keys, .. } = self.cells[0];
        match self.staying() {
            None => self.model.select(node, keys).cloned().collect(),
            Some(_) => {
                let candidates =
                    self.evaluate(node, keys, true, gone).0.into_iter().map(|it| it.tuple);
                candidates.dedup_by(|one, other| one.key() == other.key()).collect()
            }
        }
    }

    /// The same with all nodes under other rules if there are any.
    pub fn trial_under(
        &mut self,
        rules: Option<&'w Program>,
        edits: &[&Edit],
    ) -> Result<Vec<Tuple>, Stop> {
        self.other_rules = rules;
        let rows = self.trial(edits);
        self.other_rules = None;
        rows
    }

    /// The same, where each of some `choices` is made once the rules allow it.
    pub fn trial_with_choices<'e>(
        &mut self,
        mut made: Vec<&'e Edit>,
        mut choices: Vec<&'e Edit>,
    ) -> Result<Vec<Tuple>, Stop> {
        loop {
            let (rows, count) = (self.trial(&made)?, made.len());
            made.extend(choices.extract_if(.., |edit| self.allows(edit)));
            if made.len() == count {
                return Ok(rows);
            }
        }
    }

    pub fn choice_of(&self, edit: &Edit) -> Option<Pattern> {
        let tuple = self.program().pattern_of(edit.to.as_ref()?);
        tuple.filter(|it| self.graph.is_choice_table(it))
    }

    /// Whether an edit could be made after the last trial.
    pub fn allows(&mut self, edit: &Edit) -> bool {
        self.choice_of(edit).is_none_or(|choice| {
            let ways = self.ways(edit.node, &choice, true).unwrap_or_default();
            ways.iter().any(|way| way.obstacles.is_empty())
        })
    }

    /// Whether the rules would allow a choice under the asked key, after some edits.
    pub fn would_allow(&mut self, choice: &Pattern, edits: &[&Edit]) -> Result<bool, Stop> {
        self.trial(edits)?;
        let ways = self.ways(self.cells[0].node, choice, true).ok_or(Stop::Unread)?;
        Ok(ways.iter().any(|way| way.obstacles.is_empty()))
    }

    /// Makes the edits of the last trial.
    fn run(&mut self) -> Result<(), Stop> {
        let logged = self.logged.ok_or(Stop::TooLong)?;
        (self.changed, self.settled) = Default::default();
        self.model.roll_back(self.start.unwrap_or(logged));
        if self.start.is_none() {
            for (node, key) in &self.lagging {
                if !self.is_held_back(*node, key) {
                    self.model.pin(*node, key, None);
                }
            }
            self.settle()?;
            self.start = Some(self.model.checkpoint());
        }
        for (node, _) in
            self.graph.cluster.roster().members().take_while(|_| self.other_rules.is_some())
        {
            self.model.set_rules(node, self.model.rules(node).and(self.other_rules));
        }
        self.reconnect();
        let edits = self.edits.take();
        let made = edits.iter().flatten().try_for_each(|edit| {
            self.apply(edit);
            if self.is_stepwise() { self.settle() } else { Ok(()) }
        });
        self.edits = edits;
        made.and_then(|()| self.settle_edits())
    }

    fn apply(&mut self, Edit { node, key, to }: &Edit) {
        if self.graph.is_message_table(key) {
            // A belief catches up with its sender, if that can say.
            let is_unheard = self.model.rules(key.peer()).is_none();
            self.model.pin(*node, key, is_unheard.then(|| Pin::Always(to.clone())));
        } else if let Some(tuple) = to {
            self.model.give(*node, tuple);
        } else {
            self.model.take(*node, key);
        }
    }

    fn settle_edits(&mut self) -> Result<(), Stop> {
        (self.changed, self.settled) = Default::default();
        let Cell { node, ref keys, .. } = self.cells[0];
        self.settle_as_far_as((self.fleet.is_some() && !keys.is_message()).then_some(node))
    }

    /// The model after the last trial. Most trials are run only as far as the asked node.
    fn settled(&self) -> &Model<'w> {
        if !self.model.is_partial() {
            return &self.model;
        }
        self.settled.get_or_init(|| {
            let mut model = self.model.clone();
            let _such_rules_always_settle = model.settle(&mut { u64::MAX });
            model
        })
    }

    fn settle(&mut self) -> Result<(), Stop> {
        self.settle_as_far_as(None)
    }

    fn settle_as_far_as(&mut self, asked: Option<NodeId>) -> Result<(), Stop> {
        let nodes = self.fleet.as_ref().map_or(0, |it| it.roster.nodes.len());
        let most =
            WORK_IN_ONE + WORK_IN_ONE_PER_CELL * self.cells.len() + WORK_IN_ONE_PER_NODE * nodes;
        let allowed = most.min(self.graph.verifier.max_tried.saturating_sub(self.work)) as u64;
        let mut left = allowed;
        let settled = self.model.settle_as_far_as(asked, &mut left);
        self.spend(WORK_PER_TRIAL + (allowed - left) as usize);
        self.graph.why_not.is_cut_short |= settled.is_err() && allowed < most as u64;
        settled.map_err(|_| Stop::TooLong)
    }

    fn spend(&mut self, work: usize) {
        self.work += work;
        self.graph.spend(self.cells[0].node, work);
    }

    /// What the last trial has changed under some keys.
    fn changes_at(&self, node: NodeId, keys: &Pattern) -> Vec<&Changed> {
        let Some(changes) = self.changes().get(node.index()) else { return Vec::new() };
        let changes = changes.get_or_init(|| {
            let compared =
                self.as_logged.iter().flat_map(|old| old.slice().keys().map(move |it| (old, it)));
            let changes = compared.flat_map(|(old, keys)| {
                Changed::between(node, old.select(node, keys), self.settled().select(node, keys))
            });
            Changes::new(changes.collect())
        });
        changes.under([keys])
    }

    /// By node. With a large fleet, each part is filled when it is first read.
    fn changes(&self) -> &[OnceCell<Changes>] {
        self.changed.get_or_init(|| {
            let mut by_node = vec![OnceCell::new(); self.graph.cluster.roster().nodes.len()];
            let since = self.logged.filter(|_| self.as_logged.is_none());
            let changes = since.into_iter().flat_map(|it| self.model.changes_since(it));
            for (node, changes) in changes.into_group_map_by(|it| it.node) {
                by_node[node.index()] = Changes::new(changes).into();
            }
            by_node
        })
    }

    /// The tuples under some keys, in key order: as they are, or after the last trial.
    fn rows(&self, node: NodeId, keys: &Pattern, is_trial: bool) -> Vec<Tuple> {
        let keys = keys.keys_only();
        if let Some(old) = self.as_logged.as_ref().filter(|_| !is_trial) {
            return old.select(node, &keys).cloned().collect();
        }
        let mut rows = self.settled().select(node, &keys).cloned().collect_vec();
        let changes = if is_trial { Vec::new() } else { self.changes_at(node, &keys) };
        if !changes.is_empty() {
            let changed: HashSet<_> = changes.iter().map(|it| it.key.key()).collect();
            rows.retain(|row| !changed.contains(row.key()));
            rows.extend(changes.iter().filter_map(|it| it.before.clone()));
            rows.sort_by(|one, other| one.key().cmp(other.key()));
        }
        rows
    }
}
