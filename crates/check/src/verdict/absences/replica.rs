//! The part of the computation that some keys depend on, run again with other inputs.
//!
//! It starts from the inputs and beliefs that the logs have at the end of the window. A cell is the
//! tuples under some keys at one node. It is read when a rule first asks for it, and a change spreads
//! from each cell to those that have read it.
//!
//! Tables that rest on themselves, as routes do, are *rebuilt*: every belief follows its sender, and a
//! trial that does not settle soon empties what rests on its edits. A sender whose link is down is left out.

mod contents;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Derivation, Facts, Kind, Pattern, Program, TableId, Tuple};
use itertools::Itertools;

use crate::WhyNotQuery;
use crate::queries::{Premises, WhyNotFinding};
use crate::verdict::graph::Graph;

/// How many cells and rows one trial may read. Routes can go through a great many paths before they settle.
const WORK_IN_ONE: usize = 1 << 19;
const WORK_IN_ONE_PER_CELL: usize = 256;
/// And one that is yet to empty anything. Most edits change little, and so settle much sooner that way.
const WORK_IN_PLACE: usize = 1 << 15;
/// What it costs to run the rules for a cell, in rows.
const WORK_PER_CELL: usize = 32;

type Rows = Rc<[Tuple]>;
/// A cell, and the index of a row in it.
type Place = (usize, usize);

pub(super) struct Replica<'g, 'w> {
    pub graph: &'g mut Graph<'w>,
    /// The vertex that gaps are listed under.
    root: usize,
    /// The first is the one that was asked about.
    cells: Vec<Cell<'w>>,
    index: HashMap<(NodeId, Pattern), usize>,
    by_table: HashMap<(NodeId, TableId), Vec<usize>>,
    /// The beliefs whose senders are yet to be read.
    unheard: Vec<usize>,
    rebuilding: Option<Rebuilding>,
    /// The cells that the last trial changed, each with how many it had changed before that one.
    changed: HashMap<usize, (usize, Rows)>,
    /// The cells and rows that have been read.
    pub work: usize,
}

#[derive(Default)]
struct Rebuilding {
    /// The nodes whose senders are all read, if not every one. A trial adds those that it changes.
    /// Elsewhere, only those are read that a standing tuple rests on.
    open: Option<HashSet<NodeId>>,
    /// The excluded nodes that are taken to be back, and where their logs end.
    departed: HashMap<NodeId, Time>,
    /// The beliefs that are not what their senders give. Each trial has them catch up.
    lagging: Vec<usize>,
    /// Unless they are to stay as they are, as a liar would keep them.
    keeps_lag: bool,
}

struct Cell<'w> {
    node: NodeId,
    keys: Pattern,
    premises: Option<&'w Premises>,
    /// In key order. None if a log that it depends on could not be read.
    rows: Option<Rows>,
    /// For beliefs, the cells of the senders that could be read.
    sends: Vec<usize>,
    is_heard: bool,
    /// For derived tuples, the cells that they rest on as things are.
    support: Vec<usize>,
    readers: BTreeSet<usize>,
}

/// One key of one node is otherwise.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Edit {
    pub node: NodeId,
    pub key: Tuple,
    pub to: Option<Tuple>,
}

/// Why a trial has no result.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stop {
    Unread,
    TooLong,
}

/// A tuple that a trial brings about, or ends.
#[derive(Clone)]
pub(super) enum Difference {
    Comes(NodeId, Pattern),
    Goes(NodeId, Pattern),
}

struct Reading<'r, 'g, 'w> {
    replica: &'r mut Replica<'g, 'w>,
    reader: usize,
    is_trial: bool,
    is_whole: bool,
    /// To the rules, a row's index here is its position.
    read: Vec<Place>,
}

/// A tuple that the rules give for a key, with the cells and keys that it rests on.
pub(super) struct Candidate {
    pub tuple: Tuple,
    pub support: Vec<(usize, Tuple)>,
}

impl<'g, 'w> Replica<'g, 'w> {
    pub fn whole(graph: &'g mut Graph<'w>, root: usize, keys: &Pattern) -> Self {
        let node = graph.vertices[root].id.node();
        Self::new(graph, root, node, keys, None)
    }

    pub fn rebuilt(graph: &'g mut Graph<'w>, root: usize, keys: &Pattern) -> Self {
        let node = graph.vertices[root].id.node();
        Self::new(graph, root, node, keys, Some(Rebuilding::default()))
    }

    /// One that is rebuilt if the keys rest on themselves.
    pub fn of(graph: &'g mut Graph<'w>, root: usize, keys: &Pattern, is_recursive: bool) -> Self {
        if is_recursive { Self::rebuilt(graph, root, keys) } else { Self::whole(graph, root, keys) }
    }

    /// For keys at an excluded node. It is taken to be back, with the others that have `departed`.
    pub fn readmitted(
        graph: &'g mut Graph<'w>,
        root: usize,
        node: NodeId,
        keys: &Pattern,
        departed: HashMap<NodeId, Time>,
    ) -> Self {
        let open = Some(departed.keys().copied().collect());
        let rebuilding = Rebuilding { open, departed, ..Rebuilding::default() };
        Self::new(graph, root, node, keys, Some(rebuilding))
    }

    fn new(
        graph: &'g mut Graph<'w>,
        root: usize,
        node: NodeId,
        keys: &Pattern,
        rebuilding: Option<Rebuilding>,
    ) -> Self {
        let (cells, index, by_table, unheard, changed, work) = Default::default();
        let mut replica =
            Self { graph, root, cells, index, by_table, unheard, rebuilding, changed, work };
        replica.cell(node, keys);
        replica.hear_senders();
        replica
    }

    pub fn node_count(&self) -> usize {
        self.cells.iter().map(|cell| cell.node).unique().count()
    }

    /// Leaves it one of so many parts of the work that trials may take.
    pub fn with_share(mut self, parts: usize) -> Self {
        self.work += self.graph.verifier.max_tried - self.graph.verifier.max_tried / parts;
        self
    }

    /// The candidates for what was asked about, best first: as it is, or after the last trial.
    pub fn candidates(&mut self, is_trial: bool) -> Vec<Candidate> {
        self.candidates_of(0, is_trial)
    }

    fn candidates_of(&mut self, at: usize, is_trial: bool) -> Vec<Candidate> {
        let Some((candidates, read)) = self.evaluate(at, is_trial) else { return Vec::new() };
        let key = |&position: &Position| {
            let (cell, place) = read[position as usize];
            Some((cell, self.rows(cell, is_trial)?[place].key_only()))
        };
        let candidate = |it: Derivation| Candidate {
            support: it.support.iter().filter_map(key).collect(),
            tuple: it.tuple,
        };
        candidates.into_iter().map(candidate).collect()
    }

    /// Whether the rules would allow a choice under the asked key, after some edits.
    pub fn would_allow(&mut self, choice: &Pattern, edits: &[&Edit]) -> Result<bool, Stop> {
        loop {
            self.trial(edits)?;
            let known = self.cells.len();
            let ways = self.ways(self.cells[0].node, choice, true).ok_or(Stop::Unread)?;
            // The trial has not reached a cell that was read only now.
            if self.cells.len() == known {
                return Ok(ways.iter().any(|way| way.obstacles.is_empty()));
            }
        }
    }

    /// The inputs and choices that some of the asked tuples rest on after the last trial. Each comes as
    /// the edit that takes it away, with the keys between the two.
    pub fn holders_of(&mut self, tuples: &[Tuple]) -> Vec<(Edit, Vec<Difference>)> {
        let mut steps = tuples.iter().map(|it| (0, it.key_only(), None::<usize>)).collect_vec();
        let (mut seen, mut supports) = (HashSet::default(), HashMap::default());
        let (mut given, mut next) = (Vec::new(), 0);
        while let Some((at, key, _)) = steps.get(next).cloned() {
            let Cell { node, premises, ref sends, .. } = self.cells[at];
            let below = match premises {
                Some(Premises::Derived(_)) => {
                    let winners = supports.entry(at).or_insert_with(|| {
                        let candidates = self.candidates_of(at, true).into_iter().rev();
                        HashMap::from_iter(candidates.map(|it| (it.tuple.key_only(), it.support)))
                    });
                    winners.remove(&key).unwrap_or_default()
                }
                Some(Premises::Believed { .. }) => {
                    let sends = sends.iter().filter(|&&it| self.cells[it].node == key.peer());
                    sends.map(|&send| (send, key.mirrored(node))).collect()
                }
                _ => {
                    given.push((Edit { node, key, to: None }, next));
                    Vec::new()
                }
            };
            let new =
                below.into_iter().filter(|it| seen.insert((self.cells[it.0].node, it.1.clone())));
            steps.extend(new.map(|(cell, key)| (cell, key, Some(next))));
            next += 1;
        }
        let names = self.graph.cluster.latest_program();
        let path_to = |last: usize| {
            let above = std::iter::successors(steps[last].2, |&step| steps[step].2).collect_vec();
            let between = above.into_iter().rev().skip(1).map(|step| &steps[step]);
            Vec::from_iter(between.filter_map(|(at, key, _)| {
                Some(Difference::Goes(self.cells[*at].node, names.pattern_of_key(key.key())?))
            }))
        };
        given.into_iter().map(|(edit, step)| (edit, path_to(step))).collect()
    }

    /// The nodes that what was asked about rests on, as it is.
    pub fn upholders(&self) -> HashSet<NodeId> {
        let (mut queue, mut seen) = (vec![0], HashSet::from_iter([0]));
        while let Some(at) = queue.pop() {
            let Cell { support, sends, .. } = &self.cells[at];
            queue.extend(support.iter().chain(sends).filter(|&&it| seen.insert(it)));
        }
        seen.into_iter().map(|at| self.cells[at].node).collect()
    }

    /// Whether later trials leave the beliefs that lag as they are. Returns whether there are any.
    pub fn keep_lag(&mut self, keeps_lag: bool) -> bool {
        self.rebuilding.as_mut().is_some_and(|it| {
            it.keeps_lag = keeps_lag;
            !it.lagging.is_empty()
        })
    }

    /// What was asked about, as it is.
    pub fn asked(&self) -> Option<Rows> {
        self.cells[0].rows.clone()
    }

    /// Whether a trial that is no cure proves anything. A change might also have allowed a choice.
    pub fn is_whole(&self) -> bool {
        let is_choice = |cell: &Cell| self.graph.kind_of(&cell.keys) == Some(Kind::Choice);
        self.is_read() && !self.cells.iter().any(is_choice)
    }

    /// For each belief that is not what its sender's rules give, the edit that would make it so. A
    /// sender that cannot say is taken to stand by what was dropped in a reset.
    pub fn undelivered(&self) -> Vec<Edit> {
        let mut edits = Vec::new();
        for cell in &self.cells {
            let Some(Premises::Believed { rows, dropped, .. }) = cell.premises else { continue };
            let heard: HashSet<_> = cell.sends.iter().map(|&it| self.cells[it].node).collect();
            let (believed, sent) = (by_key(rows.iter().cloned()), self.sent_to(cell, false));
            let differing = believed
                .keys()
                .chain(sent.keys())
                .filter(|&key| heard.contains(&key.peer()) && believed.get(key) != sent.get(key));
            let edit =
                |key: Tuple, to: Option<&Tuple>| Edit { node: cell.node, key, to: to.cloned() };
            edits.extend(differing.map(|key| edit(key.clone(), sent.get(key))));
            let unheard = dropped.iter().filter(|it| !heard.contains(&it.peer()));
            edits.extend(unheard.map(|it| edit(it.key_only(), Some(it))));
        }
        edits.into_iter().unique().collect()
    }

    /// What was asked about, once the fleet has settled after some edits.
    pub fn trial(&mut self, edits: &[&Edit]) -> Result<Rows, Stop> {
        self.changed.clear();
        let mut first = edits.iter().flat_map(|it| self.cells_with(it)).collect_vec();
        if let Some(Rebuilding { open, lagging, keeps_lag, .. }) = &self.rebuilding {
            if open.is_none() {
                // A belief that catches up is an edit too, and may take a route away.
                first.extend(lagging.iter().filter(|_| !keeps_lag));
                match self.settle(first.clone(), edits, WORK_IN_PLACE, 0) {
                    Err(Stop::TooLong) => self.changed.clear(),
                    settled => return settled,
                }
            }
            first = self.clear_above(first);
        }
        self.settle(first, edits, WORK_IN_ONE, WORK_IN_ONE_PER_CELL)
    }

    /// Runs some cells, and all that they change, with so much `work` and so much more for each cell.
    fn settle(
        &mut self,
        first: Vec<usize>,
        edits: &[&Edit],
        work: usize,
        per_cell: usize,
    ) -> Result<Rows, Stop> {
        let limit = self.work + work;
        let mut queue: VecDeque<_> = first.into_iter().unique().collect();
        let mut queued: HashSet<_> = queue.iter().copied().collect();
        let mut is_known = true;
        while let Some(at) = queue.pop_front() {
            if self.work > self.graph.verifier.max_tried.min(limit + per_cell * self.cells.len()) {
                return Err(Stop::TooLong);
            }
            queued.remove(&at);
            let first_new = self.cells.len();
            let rows = self.run(at, edits);
            is_known &= rows.is_some() || self.cells[at].rows.is_none();
            let rows = rows.filter(|rows| self.rows(at, true).is_some_and(|it| it != *rows));
            if rows.is_some() && matches!(self.cells[at].premises, Some(Premises::Derived(_))) {
                self.open(self.cells[at].node);
            }
            let heard = self.hear_senders();
            let mut next = Vec::from_iter((first_new..self.cells.len()).chain(heard));
            if let Some(rows) = rows {
                self.change(at, rows);
                next.extend(&self.cells[at].readers);
            }
            queue.extend(next.into_iter().filter(|&next| queued.insert(next)));
        }
        self.rows(0, true).filter(|_| is_known).ok_or(Stop::Unread)
    }

    /// How an edit of the last trial reached what was asked about: from just below that, down to the
    /// edited key. Of the rules that read that key, it goes by the first that gave something else.
    pub fn path_from(&self, edit: &Edit) -> Vec<Difference> {
        let readers = self.cells_with(edit).into_iter().flat_map(|at| &self.cells[at].readers);
        let readers = readers.filter(|&&at| self.differs(at));
        let mut readers =
            readers.sorted_by_key(|at| self.changed.get(at).map_or(usize::MAX, |it| it.0));
        readers.find_map(|&first| self.path_through(first)).unwrap_or_default()
    }

    /// What was asked about may have got only part of the way.
    fn differs(&self, at: usize) -> bool {
        at == 0 || self.rows(at, true) != self.rows(at, false)
    }

    fn path_through(&self, first: usize) -> Option<Vec<Difference>> {
        let (mut queue, mut below) = (VecDeque::from([first]), HashMap::from_iter([(first, None)]));
        while let Some(at) = queue.pop_front() {
            for &reader in &self.cells[at].readers {
                if !below.contains_key(&reader) && self.differs(reader) {
                    below.insert(reader, Some(at));
                    queue.push_back(reader);
                }
            }
        }
        let step = |at: &usize| below.get(at).copied().flatten();
        let between = std::iter::successors(*below.get(&0)?, step);
        Some(between.filter_map(|at| self.difference(at)).collect())
    }

    fn difference(&self, at: usize) -> Option<Difference> {
        let (node, names) = (self.cells[at].node, self.graph.cluster.latest_program());
        let before = by_key(self.rows(at, false)?.iter().cloned());
        let after = by_key(self.rows(at, true)?.iter().cloned());
        Some(match after.iter().find(|&(key, row)| before.get(key) != Some(row)) {
            Some((key, row)) if before.contains_key(key) => {
                Difference::Comes(node, names.pattern_of(row)?)
            }
            Some((key, _)) => Difference::Comes(node, names.pattern_of_key(key.key())?),
            None => {
                let gone = before.keys().find(|key| !after.contains_key(key))?;
                Difference::Goes(node, names.pattern_of_key(gone.key())?)
            }
        })
    }

    fn cells_with(&self, edit: &Edit) -> Vec<usize> {
        let cells = self.by_table.get(&(edit.node, edit.key.table())).into_iter().flatten();
        cells.copied().filter(|&at| self.cells[at].keys.matches_key(edit.key.key())).collect()
    }

    /// Recurses once for each derived table, since none depends on itself.
    fn cell(&mut self, node: NodeId, keys: &Pattern) -> usize {
        let (at, keys) = (self.cells.len(), keys.keys_only());
        let known = *self.index.entry((node, keys.clone())).or_insert(at);
        if known != at {
            return known;
        }
        let query = match self.rebuilding.as_ref().map(|it| it.departed.get(&node)) {
            None => WhyNotQuery::Premises(Box::new(keys.clone())),
            Some(None) => WhyNotQuery::LinkedPremises(Box::new(keys.clone())),
            Some(Some(&end)) => WhyNotQuery::LeftPremises(Box::new(keys.clone()), end),
        };
        let premises = match self.graph.why_not_query(node, query, Some(self.root)) {
            Some(
                WhyNotFinding::Premises(premises)
                | WhyNotFinding::LinkedPremises(premises)
                | WhyNotFinding::LeftPremises(premises, _),
            ) => Some(premises),
            _ => None,
        };
        self.by_table.entry((node, keys.table())).or_default().push(at);
        let (rows, sends, is_heard, support, readers) = Default::default();
        self.cells.push(Cell { node, keys, premises, rows, sends, is_heard, support, readers });
        self.cells[at].rows = match premises {
            Some(Premises::Given { rows, unsearched, .. }) => {
                self.graph.unsearched = self.graph.unsearched.max(*unsearched);
                Some(rows[..].into())
            }
            Some(Premises::Believed { rows, .. }) => {
                let open = self.rebuilding.as_ref().and_then(|it| it.open.as_ref());
                if open.is_none_or(|open| open.contains(&node)) {
                    self.listen(at);
                }
                Some(rows[..].into())
            }
            Some(Premises::Derived(_)) => self.derive(at, false),
            None => None,
        };
        at
    }

    /// Empties all that rests on some cells, so that a trial builds it up again and does not try every
    /// dead path. Returns the cells to run.
    fn clear_above(&mut self, edited: Vec<usize>) -> Vec<usize> {
        let (mut cleared, mut done) = (edited, 0);
        let mut is_cleared: HashSet<_> = cleared.iter().copied().collect();
        while let Some(&at) = cleared.get(done) {
            done += 1;
            let first_new = self.cells.len();
            if !matches!(self.cells[at].premises, Some(Premises::Given { .. })) {
                self.change(at, Rows::default());
                self.open(self.cells[at].node);
            }
            let heard = self.hear_senders();
            let new = (first_new..self.cells.len()).chain(heard);
            for above in new.chain(self.cells[at].readers.iter().copied()) {
                let Cell { support, sends, .. } = &self.cells[above];
                if support.iter().chain(sends).any(|it| is_cleared.contains(it))
                    && is_cleared.insert(above)
                {
                    cleared.push(above);
                }
            }
            self.work += WORK_PER_CELL;
        }
        let readers = cleared.iter().flat_map(|&at| &self.cells[at].readers);
        let lagging = self.rebuilding.iter().flat_map(|it| &it.lagging);
        cleared.iter().chain(readers).chain(lagging).copied().collect()
    }

    fn open(&mut self, node: NodeId) {
        let open = self.rebuilding.as_mut().and_then(|it| it.open.as_mut());
        if open.is_some_and(|open| open.insert(node)) {
            for table in self.graph.cluster.latest_program().tables() {
                let cells = self.by_table.get(&(node, table.id)).cloned().unwrap_or_default();
                cells.into_iter().for_each(|at| self.listen(at));
            }
        }
    }

    /// If a cell has beliefs, its senders are to be read.
    fn listen(&mut self, at: usize) {
        let is_belief = matches!(self.cells[at].premises, Some(Premises::Believed { .. }));
        if is_belief && !std::mem::replace(&mut self.cells[at].is_heard, true) {
            self.unheard.push(at);
        }
    }

    /// Whether a sender is read. An excluded one sends nothing, unless it is taken to be back.
    fn is_within(&self, sender: NodeId) -> bool {
        let fleet = self.graph.why_not.outset.map(|outset| &outset.fleet);
        let is_within = |it: &Rebuilding| {
            it.departed.contains_key(&sender)
                || fleet.is_none_or(|it| it.binary_search(&sender).is_ok())
        };
        self.rebuilding.as_ref().is_none_or(is_within)
    }

    /// Returns the beliefs whose senders it has read.
    fn hear_senders(&mut self) -> Vec<usize> {
        let mut heard = Vec::new();
        while let Some(at) = self.unheard.pop() {
            let Some(Premises::Believed { senders, rows, .. }) = self.cells[at].premises else {
                continue;
            };
            for (sender, keys) in senders {
                if !self.is_within(*sender) {
                    continue;
                }
                let send = self.cell(*sender, keys);
                if self.cells[send].rows.is_some() {
                    self.cells[send].readers.insert(at);
                    self.cells[at].sends.push(send);
                }
            }
            let is_lagging = by_key(rows.iter().cloned()) != self.sent_to(&self.cells[at], false);
            self.rebuilding.iter_mut().for_each(|it| it.lagging.extend(is_lagging.then_some(at)));
            heard.push(at);
        }
        heard
    }

    fn rows(&self, at: usize, is_trial: bool) -> Option<Rows> {
        let changed = self.changed.get(&at).filter(|_| is_trial).map(|(_, rows)| rows);
        changed.or(self.cells[at].rows.as_ref()).cloned()
    }

    fn change(&mut self, at: usize, rows: Rows) {
        let turn = self.changed.get(&at).map_or(self.changed.len(), |&(turn, _)| turn);
        self.changed.insert(at, (turn, rows));
    }

    /// What a cell has, given the other cells as a trial has left them so far.
    fn run(&mut self, at: usize, edits: &[&Edit]) -> Option<Rows> {
        let cell = &self.cells[at];
        let mut rows = by_key(cell.rows.as_ref()?.iter().cloned());
        self.work += WORK_PER_CELL + rows.len() + cell.sends.len();
        if matches!(cell.premises?, Premises::Derived(_)) {
            return self.derive(at, true);
        }
        let mut own = edits.iter().filter(|it| it.node == cell.node).collect_vec();
        own.retain(|edit| cell.keys.matches_key(edit.key.key()));
        own.iter().for_each(|edit| set(&mut rows, &edit.key, edit.to.as_ref()));
        let (sent, resent) = (self.sent_to(cell, false), self.sent_to(cell, true));
        let catches_up = self.rebuilding.as_ref().is_some_and(|it| !it.keeps_lag);
        if catches_up && !cell.sends.is_empty() {
            let heard: HashSet<_> = cell.sends.iter().map(|&it| self.cells[it].node).collect();
            rows.retain(|key, _| !heard.contains(&key.peer()));
        }
        for key in sent.keys().chain(resent.keys()).unique() {
            // Otherwise a belief that has not kept up with its sender would not follow it now.
            if catches_up || rows.get(key) == sent.get(key) {
                set(&mut rows, key, resent.get(key));
            }
        }
        Some(rows.into_values().sorted_by(|one, other| one.key().cmp(other.key())).collect())
    }

    /// What the senders of some beliefs stand by, as the receiver would have it.
    fn sent_to(&self, beliefs: &Cell, is_trial: bool) -> BTreeMap<Tuple, Tuple> {
        by_key(beliefs.sends.iter().flat_map(|&send| {
            let (sender, rows) = (self.cells[send].node, self.rows(send, is_trial));
            rows.iter().flat_map(|it| it.iter()).map(|row| row.mirrored(sender)).collect_vec()
        }))
    }

    fn derive(&mut self, at: usize, is_trial: bool) -> Option<Rows> {
        let (candidates, read) = self.evaluate(at, is_trial)?;
        let winners = Derivation::winners(candidates);
        let support = winners.iter().flat_map(|it| &it.support).map(|&it| read[it as usize].0);
        if self.rebuilding.is_some() {
            let support = support.sorted().dedup().collect_vec();
            support.iter().for_each(|&it| self.listen(it));
            if !is_trial {
                self.cells[at].support = support;
            }
        }
        Some(winners.into_iter().map(|it| it.tuple).collect())
    }

    /// The candidates for a cell, and what their positions stand for.
    fn evaluate(&mut self, at: usize, is_trial: bool) -> Option<(Vec<Derivation>, Vec<Place>)> {
        let keys = self.cells[at].keys.clone();
        self.read(at, is_trial, |program, node, facts| program.evaluate(node, &keys, facts))
    }

    /// The rules that a cell is under.
    pub fn program_of(&mut self, at: usize) -> Option<&'w Program> {
        let node = self.cells[at].node;
        // An excluded node would come back to the rules of the node that misses it.
        let has_left = self.rebuilding.as_ref().is_some_and(|it| it.departed.contains_key(&node));
        let ruled = if has_left { self.graph.vertices[self.root].id.node() } else { node };
        self.graph.program_at(ruled, self.graph.question.scope.to, Some(self.root))
    }

    /// Runs the rules of a cell's node on the other cells.
    fn read<T>(
        &mut self,
        at: usize,
        is_trial: bool,
        run: impl FnOnce(&Program, NodeId, &mut Reading) -> Result<T, Infallible>,
    ) -> Option<(T, Vec<Place>)> {
        let (node, program) = (self.cells[at].node, self.program_of(at)?);
        let mut reading =
            Reading { replica: self, reader: at, is_trial, is_whole: true, read: Vec::new() };
        let Ok(result) = run(program, node, &mut reading);
        // A try that wants findings is not the last. By going on, a trial wants the next ones too.
        let Reading { is_whole, read, .. } = reading;
        let goes_on = is_trial && self.rebuilding.is_some() && !self.graph.wanted.is_empty();
        (is_whole || goes_on).then_some((result, read))
    }
}

impl Facts for Reading<'_, '_, '_> {
    type Error = Infallible;

    /// It goes on past a cell that is not known, so that the others are fetched at the same time.
    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Infallible> {
        let at = self.replica.cell(self.replica.cells[self.reader].node, pattern);
        self.replica.cells[at].readers.insert(self.reader);
        let rows = self.replica.rows(at, self.is_trial);
        self.is_whole &= rows.is_some();
        let rows = rows.unwrap_or_default();
        self.replica.work += 1 + rows.len();
        self.replica.graph.spend(self.replica.cells[at].node, 1 + rows.len());
        let first = self.read.len() as Position;
        self.read.extend((0..rows.len()).map(|place| (at, place)));
        Ok((first..).zip(rows.iter().cloned()).collect())
    }
}

fn by_key(rows: impl Iterator<Item = Tuple>) -> BTreeMap<Tuple, Tuple> {
    rows.map(|row| (row.key_only(), row)).collect()
}

fn set(rows: &mut BTreeMap<Tuple, Tuple>, key: &Tuple, to: Option<&Tuple>) {
    match to {
        Some(row) => rows.insert(key.clone(), row.clone()),
        None => rows.remove(key),
    };
}
