//! What the rules read, and how the model gets it. A cell is the tuples under some keys at one node.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use foldhash::{HashMap, HashSet};
use inquest_lookups::{Premises, WhyNotFinding, WhyNotQuery};
use inquest_roster::{NodeId, Position};
use inquest_rules::{Facts, Pattern, Pin, Program, Tuple};
use inquest_sealed::cap::Cap;
use itertools::Itertools;

use super::Runner;

/// For how many of a large fleet's inputs the logs are read, and from how long before the tuple ended.
const HISTORIES: Cap =
    Cap::new(64, "earlier values were tried for only the {} inputs that changed last");
const MAX_REWIND_MS: u64 = 1 << 15;

pub(super) struct Cell<'w> {
    pub node: NodeId,
    pub keys: Pattern,
    /// None if its log could not be read, or was not asked.
    pub premises: Option<&'w Premises>,
    /// What its rules have read. For beliefs, the cells of their senders.
    pub reads: BTreeSet<usize>,
}

/// One node's tuples, for the rules.
pub(super) struct Reading<'r, 'g, 'w> {
    runner: &'r Runner<'g, 'w>,
    node: NodeId,
    is_trial: bool,
    /// See [`Runner::staying`].
    pub staying: Option<&'r HashMap<Pattern, Tuple>>,
    pub patterns: Vec<Pattern>,
    /// To the rules, a tuple's index here is its position.
    pub rows: Vec<Tuple>,
}

/// Some beliefs of a node, as it has logged them.
type Believed = (NodeId, Pattern, Vec<Tuple>);

impl<'g, 'w> Runner<'g, 'w> {
    /// The model has a new one only after [`Self::load`].
    pub(super) fn cell(&mut self, node: NodeId, keys: &Pattern) -> usize {
        *self.index.entry((node, keys.keys_only())).or_insert_with_key(|(_, keys)| {
            let (keys, reads) = (keys.clone(), BTreeSet::new());
            self.by_node.entry(node).or_default().push(self.cells.len());
            self.cells.push(Cell { node, keys, premises: None, reads });
            self.cells.len() - 1
        })
    }

    /// Gives the model the new cells and all that they depend on. If there were any, that ends the
    /// last trial.
    pub(super) fn load(&mut self) -> bool {
        if self.fleet.is_some() || self.loaded == self.cells.len() {
            return false;
        } else if let Some(logged) = self.logged {
            self.model.roll_back(logged);
        }
        while self.loaded < self.cells.len() {
            let (first, mut believed) = (self.loaded, Vec::new());
            while self.loaded < self.cells.len() {
                believed.extend(self.load_cell(self.loaded));
                self.loaded += 1;
            }
            self.pin_as_logged(believed);
            // A node may hold other tuples than its rules give, which then read other keys.
            (first..self.loaded).for_each(|at| self.note_reads(at));
        }
        true
    }

    fn load_cell(&mut self, at: usize) -> Option<Believed> {
        let (node, keys) = (self.cells[at].node, self.cells[at].keys.clone());
        let premises = self.premises(node, &keys);
        let program = premises.and_then(|_| self.program_of(node));
        self.unread.extend(program.is_none().then_some(node));
        self.model.set_rules(node, program.filter(|_| !self.unread.contains(&node)));
        self.cells[at].premises = premises;
        let speakers = self.speakers(&keys, premises?);
        let is_asked = |peer| speakers.as_ref().is_none_or(|it| it.contains(&peer));
        let mut sources = premises?.sources((node, &keys), |it| is_asked(it) && self.is_within(it));
        if let Some(staying) = self.staying().filter(|_| at == 0) {
            sources.retain(|(_, read)| !staying.contains_key(read));
        }
        self.cells[at].reads = sources.iter().map(|(node, keys)| self.cell(*node, keys)).collect();
        match premises? {
            Premises::Given { rows, unsearched, .. } => {
                self.graph.unsearched = self.graph.unsearched.max(*unsearched);
                rows.iter().for_each(|row| self.model.give(node, row));
                None
            }
            Premises::Believed { rows, dropped, .. } => {
                let peers = sources.iter().map(|it| it.0).chain(dropped.iter().map(Tuple::peer));
                let peers = peers.chain(keys.peer()).filter(|&peer| peer != node);
                self.sever(node, peers.filter(|&peer| rows.iter().all(|it| it.peer() != peer)));
                let heard: HashSet<_> = sources.iter().map(|it| it.0).collect();
                let heard = |peer| heard.contains(&peer) || rows.iter().any(|it| it.peer() == peer);
                let members = self.graph.cluster.roster().members().map(|(peer, _)| peer);
                let members = members.take_while(|_| self.keeps_resets);
                let peers = keys.peer().map_or_else(|| members.collect(), |peer| vec![peer]);
                for peer in peers.into_iter().filter(|&peer| !heard(peer) && self.keeps_resets) {
                    self.model.set_session(node, peer, false);
                }
                Some((node, keys, rows.clone()))
            }
            Premises::Derived(_) => None,
        }
    }

    fn premises(&mut self, node: NodeId, keys: &Pattern) -> Option<&'w Premises> {
        let keys = Box::new(keys.clone());
        // A try that is lost goes on, so that one wave brings all that the log lacks.
        let is_given_up = self.unread.contains(&node) && self.graph.wanted.is_empty();
        let query = match self.departed.get(&node) {
            _ if self.fleet.is_none() && is_given_up => return None,
            Some(&end) => WhyNotQuery::LeftPremises(keys, end),
            None if self.keeps_resets => WhyNotQuery::LinkedPremises(keys),
            None => WhyNotQuery::Premises(keys),
        };
        match self.graph.why_not_query(node, query, Some(self.root))? {
            WhyNotFinding::Premises(premises)
            | WhyNotFinding::LinkedPremises(premises)
            | WhyNotFinding::LeftPremises(premises, _) => Some(premises),
            _ => None,
        }
    }

    /// Whether a sender is read. An excluded one sends nothing, unless it is taken to be back. Nor does
    /// one that is cut off, and that the search has done without.
    fn is_within(&self, sender: NodeId) -> bool {
        let fleet = self.graph.why_not.outset.filter(|_| self.keeps_resets).map(|it| &it.fleet);
        self.departed.contains_key(&sender)
            || fleet.is_none_or(|it| it.binary_search(&sender).is_ok())
                && !self.graph.cut_offs.has_spared(sender)
    }

    /// The rules that a node is under.
    pub(super) fn program_of(&mut self, node: NodeId) -> Option<&'w Program> {
        // An excluded node would come back to the rules of the node that misses it.
        let has_left = self.departed.contains_key(&node);
        let ruled = if has_left { self.graph.vertices[self.root].id.node() } else { node };
        let to = self.graph.question.scope.to;
        self.graph.program_at(ruled, to, Some(self.root))
    }

    /// With the inputs from the notes, the logs still say what the nodes of the answer believe.
    pub(super) fn join_fleet(&mut self) {
        let Some(fleet) = &self.fleet else { return };
        let names = self.graph.cluster.latest_program();
        let (messages, severed) =
            (self.model.slice().messages(), HashSet::from_iter(fleet.severed()));
        let is_open = messages.iter().any(|it| names.is_taken_from_anyone(it.table()));
        let is_heard = |sender| {
            let mut listeners = fleet.listeners(names, sender);
            is_open || listeners.any(|node| !severed.contains(&(node, sender)))
        };
        self.graph.doubt_notes(fleet.roster, &[&fleet.own, &fleet.shared], is_heard);
        let unknown: HashSet<_> = fleet.unknown().map(|it| it.0).collect();
        let mut shown = self.graph.vertices.iter().map(|it| it.id.node()).unique().collect_vec();
        shown.retain(|node| fleet.roster.is_active(*node) && !unknown.contains(node));
        for (node, _) in self.departed.clone().into_iter().sorted() {
            self.bring_back(node);
        }
        let mut believed = Vec::new();
        for (node, keys) in shown.into_iter().cartesian_product(messages) {
            let Some(state) = self.graph.state(node, &keys, Some(self.root)) else { continue };
            let rows = state.held.iter().filter_map(|it| Some(it.entry.event()?.tuple.clone()));
            believed.push((node, keys, rows.collect()));
        }
        // Other questions have this state too, and a pin that agrees with it then costs nothing.
        if self.model.slice().has_shortest_paths() {
            _ = self.settle();
        }
        self.pin_as_logged(believed);
        if self.testing.is_none() {
            self.read_histories(&unknown);
        }
    }

    /// A note has only the value before a key's last change. Going back to when the tuple stood takes
    /// those before that too, which the logs have.
    fn read_histories(&mut self, unknown: &HashSet<NodeId>) -> Option<()> {
        let needs_trials = self.program().needs_trials(self.cells[0].keys.table());
        let (ended, shown) = (self.graph.ended()?, self.graph.owners());
        let reads_all = needs_trials || self.graph.why_not.needs_trials;
        let mut changes = self.last_changes();
        changes.retain(|(node, it)| {
            it.time >= ended.minus_ms(MAX_REWIND_MS)
                && !unknown.contains(node)
                && (reads_all || shown.contains(node))
        });
        changes.sort_by_key(|(node, it)| Reverse((it.time, *node, it.position)));
        for (node, change) in
            HISTORIES.take(changes, self.graph.cluster, &mut self.graph.why_not.unrewound)
        {
            let key = self.program().pattern_of_key(change.key.key())?;
            self.read_history(node, &key);
        }
        Some(())
    }

    /// The same for one key. Without notes, all that is loaded has its history.
    pub fn read_history(&mut self, node: NodeId, key: &Pattern) {
        if self.fleet.is_some() && key.is_exact() {
            let at = self.cell(node, key);
            self.cells[at].premises = self.premises(node, key);
        }
    }

    /// Gives an excluded node the inputs with which its log ended, and its links.
    fn bring_back(&mut self, node: NodeId) {
        for keys in self.model.slice().given() {
            let noted = self.model.select(node, &keys).cloned().collect_vec();
            noted.iter().for_each(|row| self.model.take(node, row));
            if let Some(Premises::Given { rows, .. }) = self.premises(node, &keys) {
                rows.iter().for_each(|row| self.model.give(node, row));
            }
        }
        let severed = self.fleet.iter().flat_map(|it| it.severed()).filter(|it| it.0 == node);
        severed.for_each(|(_, sender)| self.model.set_session(node, sender, true));
        let program = self.program_of(node);
        self.model.set_rules(node, program);
    }

    /// Settles the model on some beliefs, and leaves those pinned that are not what their senders give.
    fn pin_as_logged(&mut self, believed: Vec<Believed>) {
        let rows = believed.iter().flat_map(|(node, _, rows)| rows.iter().map(|it| (*node, it)));
        let mut new =
            rows.map(|(node, it)| ((node, it.key_only()), Some(it.clone()))).collect_vec();
        let mut pins = BTreeMap::new();
        (self.logged, self.start, self.as_logged) = (None, None, None);
        (self.changed, self.settled) = Default::default();
        loop {
            for ((node, key), row) in new.drain(..) {
                self.model.pin(node, &key, Some(Pin::Always(row.clone())));
                pins.insert((node, key), row);
            }
            if self.settle().is_err() {
                return;
            }
            for (node, keys, _) in &believed {
                let keys = self.model.select(*node, keys).map(|it| (*node, it.key_only()));
                new.extend(keys.filter(|it| !pins.contains_key(it)).map(|it| (it, None)));
            }
            if new.is_empty() {
                break;
            }
        }
        for ((node, key), believed) in pins {
            let sent = self.sent_to(node, &key);
            if sent == believed {
                self.model.pin(node, &key, None);
            } else if self.model.rules(key.peer()).is_some() {
                // The sender may differ from its model for the sake of a node that was not read.
                if self.fleet.is_some() {
                    self.model.pin(node, &key, Some(Pin::While { sent, believed }));
                }
                self.lagging.push((node, key));
            }
        }
        self.logged = self.settle().ok().map(|()| self.model.checkpoint());
        self.as_logged = self.logged.filter(|_| self.fleet.is_some()).map(|_| self.model.clone());
    }

    /// What a sender stands by under the key of a belief, as its receiver would have it.
    pub(super) fn sent_to(&self, node: NodeId, key: &Tuple) -> Option<Tuple> {
        self.settled().get(key.peer(), key.mirrored(node).key()).map(|it| it.mirrored(key.peer()))
    }

    /// Notes what the rules read now for each cell that the last trial has touched.
    pub(super) fn read_on(&mut self) {
        if self.fleet.is_some() {
            return;
        } else if self.other_rules.is_some() {
            return (0..self.loaded).for_each(|at| self.note_reads(at));
        }
        let mut touched = Vec::new();
        let changes = (0..=u16::MAX).map(NodeId).zip(self.changes());
        for (node, changes) in changes.filter_map(|(node, it)| Some((node, it.get()?))) {
            let own =
                self.by_node.get(&node).into_iter().flatten().filter(|&&at| self.is_derived(at));
            for &at in own {
                let reads = self.cells[at].reads.iter().map(|&it| &self.cells[it].keys);
                let read = changes.under(reads).into_iter();
                let read = read.map(|it| (it.key.clone(), it.after.clone())).collect_vec();
                touched.extend((!read.is_empty()).then_some((at, read)));
            }
        }
        touched.sort_unstable_by_key(|it| it.0);
        for (at, read) in touched {
            // With the same rows as in an earlier trial, it reads the same cells.
            let state = (at, self.cells[at].reads.len(), read);
            if !self.read_in.contains(&state) {
                self.note_reads(at);
                if self.loaded == self.cells.len() && self.cells[at].reads.len() == state.1 {
                    self.read_in.insert(state);
                }
            }
        }
    }

    fn is_derived(&self, at: usize) -> bool {
        matches!(self.cells[at].premises, Some(Premises::Derived(_)))
    }

    fn note_reads(&mut self, at: usize) {
        if self.is_derived(at) {
            let (node, keys) = (self.cells[at].node, self.cells[at].keys.clone());
            self.read_once(at, true, &|program, facts| program.evaluate(node, &keys, facts));
        }
    }

    /// Runs the rules of a cell's node on the other cells. Also returns what the positions stand for.
    pub(super) fn read<T>(
        &mut self,
        at: usize,
        is_trial: bool,
        run: impl Fn(&Program, &mut Reading) -> Result<T, Infallible>,
    ) -> Option<(T, Vec<Tuple>)> {
        loop {
            while self.load() && self.edits.is_some() {
                self.run().ok()?;
                self.read_on();
            }
            let result = self.read_once(at, is_trial, &run)?;
            if self.fleet.is_some() || self.loaded == self.cells.len() {
                return self.logged.map(|_| result);
            }
        }
    }

    fn read_once<T>(
        &mut self,
        at: usize,
        is_trial: bool,
        run: &impl Fn(&Program, &mut Reading) -> Result<T, Infallible>,
    ) -> Option<(T, Vec<Tuple>)> {
        let node = self.cells[at].node;
        let (program, mut reading) = (self.model.rules(node)?, self.reading_at(node, is_trial));
        reading.staying = self.staying().filter(|_| at == 0);
        let Ok(result) = run(program, &mut reading);
        let Reading { patterns, rows, .. } = reading;
        self.spend(patterns.len() + rows.len());
        for keys in &patterns {
            let read = self.cell(node, keys);
            self.cells[at].reads.insert(read);
        }
        Some((result, rows))
    }

    pub(super) fn reading_at(&self, node: NodeId, is_trial: bool) -> Reading<'_, 'g, 'w> {
        Reading {
            runner: self,
            node,
            is_trial,
            staying: None,
            patterns: Vec::new(),
            rows: Vec::new(),
        }
    }
}

impl Facts for Reading<'_, '_, '_> {
    type Error = Infallible;

    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Infallible> {
        let (first, keys) = (self.rows.len(), pattern.keys_only());
        let rows = match self.staying.and_then(|it| it.get(&keys)) {
            Some(row) => vec![row.clone()],
            None => {
                self.patterns.push(keys);
                self.runner.rows(self.node, pattern, self.is_trial)
            }
        };
        self.rows.extend_from_slice(&rows);
        Ok((first as Position..).zip(rows).collect())
    }
}
