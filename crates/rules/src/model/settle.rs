//! Follows changes through the rules and across links, until none is left.
//!
//! Under a loop, a key that selects takes a new value only when no node has a better one waiting, and
//! is empty meanwhile if its old value has gone. That is Dijkstra's order. So most keys take one
//! value, and what rested on a lost one is gone before any node can fall back on it.

use std::cmp::Reverse;
use std::sync::Arc;

use inquest_roster::NodeId;
use inquest_roster::short::{order, same};

use super::tables::At;
use super::{KeySet, Model, Pin, Undo, Unsettled};
use crate::rule::{Role, Rule};
use crate::solve::Solver;
use crate::{Table, Tuple};

/// What a change costs besides the rows that it has the rules read.
const WORK_PER_CHANGE: u64 = 4;
/// How often a [`Pin::While`] may begin to hold before the model has settled.
const MAX_RETURNS: u32 = 64;

/// News about the candidates for a key.
#[derive(Clone)]
pub(super) struct Mark {
    tuple: Tuple,
    news: News,
}

#[derive(Clone, PartialEq, Eq)]
enum News {
    Gained,
    /// One of its derivations has gone.
    Lost,
    /// The tuple is a key alone, whose candidates have to be worked out again. A group may have lost this row.
    Unknown(Option<Box<Tuple>>),
}

/// A value that waits for its turn. No candidate for its key is better.
#[derive(Clone)]
pub(super) struct Offer {
    tuple: Tuple,
    rank: Rank,
    /// It may no longer be a candidate itself.
    is_doubted: bool,
}

/// Lower for a better value, as far as a word can tell.
pub(super) type Rank = u64;

impl Model<'_> {
    /// Runs the rules until no node has anything more to do, and takes from `work_left` about one
    /// for each row that they read. After an error, all that is of use is [`Self::roll_back`].
    pub fn settle(&mut self, work_left: &mut u64) -> Result<(), Unsettled> {
        self.settle_as_far_as(None, work_left)
    }

    /// The same, but it may stop once the `asked` node's derived tuples and all that they rest on are final. Until
    /// [`Self::settle`], other derived tuples and messages may then be lacking.
    pub fn settle_as_far_as(
        &mut self,
        asked: Option<NodeId>,
        work_left: &mut u64,
    ) -> Result<(), Unsettled> {
        if std::mem::take(&mut self.is_new) {
            self.due.make_contiguous().sort_unstable();
        }
        let editing = self.tables.work_left.get();
        *work_left = work_left.saturating_sub(super::WORK_IN_EDITS - editing);
        self.tables.work_left.set(if editing == 0 { 0 } else { *work_left });
        while self.tables.work_left.get() > 0 {
            if let Some(node) = self.due.remove(self.order.next_among(self.due.len())) {
                self.run(node);
            } else if let Some(Reverse((rank, node, key))) = self.turns.pop() {
                self.take_offer(node, key, rank);
            } else if self.settle_paths(asked).is_err() || self.tables.work_left.get() == 0 {
                break;
            } else if self.edited.is_empty() {
                *work_left = self.tables.work_left.replace(super::WORK_IN_EDITS);
                self.returns.clear();
                return Ok(());
            }
        }
        *work_left = if editing == 0 { *work_left } else { 0 };
        Err(Unsettled)
    }

    /// Makes a key of the slice have `tuple`, or nothing.
    pub(super) fn set(&mut self, node: NodeId, tuple: Tuple, is_present: bool) {
        if self.is_new && !std::mem::replace(&mut self.nodes[node].is_stale, true) {
            self.make_due(node);
        }
        let state = &self.nodes[node];
        let may_send = |keys: &Arc<KeySet>| !tuple.is_outgoing() || keys.contains(tuple.key());
        let is_present = is_present && state.sends.as_ref().is_none_or(may_send);
        if tuple.is_outgoing() || state.is_stale || state.version.is_none() {
            let before = self.tables.set(node, tuple.clone(), is_present);
            if before.as_ref() != is_present.then_some(&tuple) {
                self.note(node, &tuple, before);
                if tuple.is_outgoing() {
                    self.deliver(tuple.peer(), tuple.mirrored(node), is_present);
                }
            }
            return;
        }
        let before = self.tables.get(node, tuple.key()).cloned();
        let after = is_present.then_some(&tuple);
        if before.as_ref() != after {
            self.mark_readers(node, before.as_ref(), after, News::Lost);
            self.tables.set(node, tuple.clone(), is_present);
            self.mark_readers(node, after, before.as_ref(), News::Gained);
            self.note(node, &tuple, before);
        }
    }

    /// Has a node believe what its sender gives for a key, unless a pin or a reset is in the way.
    pub(super) fn deliver(&mut self, node: NodeId, sent: Tuple, is_present: bool) {
        let Some(state) = self.nodes.get(node) else { return };
        if !state.pins.is_empty() && self.is_pin_flapping(node, &sent, is_present) {
            return self.pin(node, &sent, None);
        }
        match self.nodes[node].belief(sent.peer(), || sent.key_only(), is_present.then_some(&sent))
        {
            Some(believed) if std::ptr::eq(believed, &sent) => self.set(node, sent, true),
            Some(believed) => self.set(node, believed.clone(), true),
            None => self.set(node, sent, false),
        }
    }

    /// Counts a delivery. A stale belief can come round a loop, and end the very state that it is pinned for.
    fn is_pin_flapping(&mut self, node: NodeId, sent: &Tuple, is_present: bool) -> bool {
        let (key, sent) = (sent.key_only(), is_present.then_some(sent));
        match self.nodes[node].pins.get(&key) {
            Some(Pin::While { sent: usual, .. }) if usual.as_ref() == sent => {
                let count = self.returns.entry((node, key)).or_default();
                *count += 1;
                *count > MAX_RETURNS
            }
            _ => false,
        }
    }

    pub(super) fn make_due(&mut self, node: NodeId) {
        if !std::mem::replace(&mut self.nodes[node].is_due, true) {
            self.due.push_back(node);
        }
    }

    #[inline]
    fn note(&mut self, node: NodeId, tuple: &Tuple, before: Option<Tuple>) {
        self.tables.spend(WORK_PER_CHANGE);
        self.mark_edited(node, if self.is_new { None } else { self.slice.peer_of(tuple) });
        if let Some(journal) = &mut self.journal {
            let is_present = before.is_some();
            journal.push(Undo::Row(node, before.unwrap_or_else(|| tuple.key_only()), is_present));
        }
    }

    /// Marks the derivations that a change bears on, as the tables are now. They have `standing`,
    /// and on the other side of the change they have `other`.
    fn mark_readers(
        &mut self,
        node: NodeId,
        standing: Option<&Tuple>,
        other: Option<&Tuple>,
        news: News,
    ) {
        let Self { slice, tables, nodes, scratch, shape, .. } = self;
        let is_stored = |rule: &Rule| shape.as_ref().is_none_or(|it| !it.has(rule.head.space));
        let state = &mut nodes[node];
        let (Some(version), Some(either)) = (state.version, standing.or(other)) else { return };
        let (program, source) = (slice.versions[version].program, At(tables, node));
        let marks = &mut state.marks;
        for reader in program.readers.get(usize::from(either.space())).into_iter().flatten() {
            let rule = &program.rules[usize::from(reader.rule.0)];
            let is_plain = matches!(reader.role, Role::Plain(_));
            let seeds = [standing, other.filter(|_| !is_plain)].into_iter().flatten();
            for seed in seeds.filter(|_| slice.has_space(rule.head.space) && is_stored(rule)) {
                let mut solver = Solver::new(rule, node, &source, scratch);
                if !reader.seed.unify(seed, &mut solver.scratch.env) {
                    continue;
                }
                let mut mark = |tuple: Tuple, news| {
                    marks.extend(slice.contains(tuple.key()).then_some(Mark { tuple, news }));
                };
                // Otherwise each member of a group would have the whole group counted.
                if reader.names_key && rule.body.gathers() {
                    let mut key = Tuple::EMPTY;
                    rule.head.project(rule.head.key_mask(), &solver.scratch.env, key.bytes_mut());
                    key.end_key();
                    let has_gone =
                        reader.role == Role::Gathered && news == News::Lost && other.is_none();
                    mark(key, News::Unknown(has_gone.then(|| Box::new(seed.clone()))));
                } else {
                    solver.solve(&reader.plan, |solver| mark(solver.head(), news.clone()));
                }
            }
        }
        if !marks.is_empty() {
            self.make_due(node);
        }
    }

    /// Doubts all that a node has worked out, and marks all that its rules give.
    fn mark_all(&mut self, node: NodeId) {
        let Self { slice, tables, nodes, scratch, shape, .. } = self;
        let is_stored = |rule: &Rule| shape.as_ref().is_none_or(|it| !it.has(rule.head.space));
        let (state, source) = (&mut nodes[node], At(tables, node));
        state.marks.clear();
        for space in slice.worked_out().filter(|&space| !tables.is_empty(node, space)) {
            let held = tables.starting_with(node, &[space]).cloned();
            state.marks.extend(held.map(|tuple| Mark { tuple, news: News::Lost }));
        }
        for (rule, plan) in state.version.iter().flat_map(|&it| &slice.versions[it].rules) {
            if is_stored(rule)
                && rule.body.atoms.iter().all(|atom| !tables.is_empty(node, atom.space))
            {
                Solver::new(rule, node, &source, scratch).solve(plan, |solver| {
                    let mark = Mark { tuple: solver.head(), news: News::Gained };
                    state.marks.extend(slice.contains(mark.tuple.key()).then_some(mark));
                });
            }
        }
    }

    /// Works out a node's marked keys, each table after those that it reads.
    fn run(&mut self, node: NodeId) {
        if std::mem::take(&mut self.nodes[node].is_stale) {
            self.mark_all(node);
        }
        let mut taken = std::mem::take(&mut self.taken);
        while self.tables.work_left.get() > 0 {
            let state = &mut self.nodes[node];
            let levels = state.version.map(|it| &self.slice.versions[it].levels);
            let level = |mark: &Mark| levels.map_or(0, |it| it[usize::from(mark.tuple.space())]);
            let Some(lowest) = state.marks.iter().map(level).min() else { break };
            taken.extend(state.marks.extract_if(.., |mark| level(mark) == lowest));
            taken.sort_by(|one, other| order(one.tuple.key(), other.tuple.key()));
            for marks in taken.chunk_by(|one, other| same(one.tuple.key(), other.tuple.key())) {
                self.revise(node, marks);
            }
            taken.clear();
        }
        self.taken = taken;
        let state = &mut self.nodes[node];
        state.is_due = false;
        state.marks.clear();
    }

    /// `marks` are all of one key, oldest first.
    fn revise(&mut self, node: NodeId, marks: &[Mark]) {
        let key = &marks[0].tuple;
        let Some(version) = self.nodes[node].version else {
            return self.set(node, key.clone(), false);
        };
        let version = &self.slice.versions[version];
        let Some(table) = version.program.table(key.table()) else {
            return self.set(node, key.clone(), false);
        };
        let is_ranked = version.is_ranked[usize::from(key.space())];
        let held = self.tables.get(node, key.key());
        let offer = is_ranked.then(|| self.offers.get(&(node, key.key_only()))).flatten();
        let known = offer.map(|it| &it.tuple).or(held);
        let was_doubted = offer.is_some_and(|it| it.is_doubted);
        let (mut best, mut is_doubted, mut is_unknown) = (known, was_doubted, false);
        let mut gone = Vec::new();
        for Mark { tuple, news } in marks {
            match news {
                News::Gained
                    if best
                        .is_none_or(|it| table.rank_values(tuple.value(), it.value()).is_le()) =>
                {
                    (best, is_doubted) = (Some(tuple), false);
                }
                News::Gained => {}
                News::Lost => is_doubted |= best == Some(tuple),
                News::Unknown(row) => {
                    is_unknown = true;
                    gone.extend(row.as_deref().cloned());
                }
            }
        }
        // Nothing rests on an offer, so a doubt about one can wait for its turn.
        let best = if is_unknown || is_doubted && (held.is_some() || !is_ranked) {
            is_doubted = false;
            self.best(node, key, &gone)
        } else if (best, is_doubted) == (known, was_doubted) {
            return;
        } else {
            best.cloned()
        };
        match best {
            _ if is_ranked => self.offer(node, table, key, best, is_doubted),
            Some(best) => self.set(node, best, true),
            None => self.set(node, key.clone(), false),
        }
    }

    fn offer(
        &mut self,
        node: NodeId,
        table: &Table,
        key: &Tuple,
        best: Option<Tuple>,
        is_doubted: bool,
    ) {
        let (held, key) = (self.tables.get(node, key.key()), key.key_only());
        let is_worse = held.is_some_and(|held| {
            best.as_ref().is_none_or(|it| table.rank_values(it.value(), held.value()).is_gt())
        });
        match best.filter(|best| held != Some(best)) {
            None => _ = self.offers.remove(&(node, key.clone())),
            Some(tuple) => {
                let waiting = || self.offers.get(&(node, key.clone())).map(|it| it.rank);
                let rank = match self.order.next_turn() {
                    Some(turn) => waiting().unwrap_or(turn),
                    None => table.rank_in_a_word(tuple.value()),
                };
                let old =
                    self.offers.insert((node, key.clone()), Offer { tuple, rank, is_doubted });
                if old.is_none_or(|old| old.rank != rank) {
                    self.turns.push(Reverse((rank, node, key.clone())));
                }
            }
        }
        if is_worse {
            self.set(node, key, false);
        }
    }

    fn take_offer(&mut self, node: NodeId, key: Tuple, rank: Rank) {
        let std::collections::hash_map::Entry::Occupied(entry) = self.offers.entry((node, key))
        else {
            return;
        };
        if entry.get().rank == rank {
            let ((_, key), offer) = entry.remove_entry();
            if offer.is_doubted {
                self.nodes[node].marks.push(Mark { tuple: key, news: News::Unknown(None) });
                self.make_due(node);
            } else {
                self.set(node, offer.tuple, true);
            }
        }
    }

    /// What a node's rules give for a key, from all its candidates.
    fn best(&mut self, node: NodeId, key: &Tuple, gone: &[Tuple]) -> Option<Tuple> {
        let program = self.slice.versions[self.nodes[node].version?].program;
        let (table, source) = (program.table(key.table())?, At(&self.tables, node));
        source.best(table, program.writers_of(key.space()), (key, gone), &mut self.scratch)
    }
}
