//! Reruns of keys that depend on themselves through messages, as routes do.
//!
//! Those can depend on the whole fleet. So only the senders of a region are followed, and messages
//! from outside it stay as they were logged. A run passes messages round until none changes.

use std::collections::{BTreeSet, VecDeque};

use foldhash::{HashMap, HashSet};
use inquest_roster::NodeId;
use inquest_rules::Pattern;
use itertools::Itertools;

use super::{Keys, Rerun, Run, Set, Tuples, Unfit};
use crate::TrailQuery;
use crate::queries::TrailFinding;

/// The fewest and the most nodes that a region has room for.
const MIN_NODES: usize = 8;
const MAX_NODES: usize = 128;
/// About how many entries its logs may take to read, since those fill the asker's memory.
const MAX_ENTRIES: u64 = 150_000;
/// So many times more if causes compete, which is rare, and then one may be a bystander.
const CONTEST_FACTOR: u64 = 3;
/// The most vertices of an answer whose loops are rerun. Each hop takes more findings, and each wait
/// for those another try at the whole verdict.
const MAX_VERTICES: usize = 10_000;
/// The most keys of one node in it. The lookups for each can pass a whole table.
const MAX_KEYS: usize = 128;

#[derive(Default)]
pub(super) struct Loops {
    region: HashSet<NodeId>,
    /// How many nodes it may have. Zero until that is known.
    room: usize,
    start: Start,
    /// Once that is known, the bound that the answer exceeds, if any, and what it counts.
    excess: Option<Option<(usize, &'static str)>>,
    /// By sender: the beliefs that follow it.
    readers: HashMap<NodeId, BTreeSet<Keys>>,
    /// The run with nothing undone, and the latest other one.
    runs: [Settling; 2],
}

/// What the nodes believe when a run starts.
#[derive(Clone, Copy, Default)]
pub(super) enum Start {
    /// This settles fastest, since no dead path is hunted.
    #[default]
    Nothing,
    /// What they did at the start of the period. It takes this if a loop can keep itself going.
    First,
}

#[derive(Default)]
struct Settling {
    undone: Set,
    beliefs: HashMap<Keys, Tuples>,
    derived: HashMap<NodeId, HashMap<Pattern, Tuples>>,
    /// The beliefs whose senders may have something new.
    due: VecDeque<Keys>,
    is_due: HashSet<Keys>,
}

impl Loops {
    pub fn has(&self, node: NodeId) -> bool {
        self.region.contains(&node)
    }

    pub fn has_no_room_for(&self, node: NodeId) -> bool {
        self.region.len() == self.room && !self.has(node)
    }

    pub fn were_met(&self) -> bool {
        !self.readers.is_empty()
    }

    pub fn add_reader(&mut self, sender: NodeId, beliefs: &Keys) {
        self.readers.entry(sender).or_default().insert(beliefs.clone());
    }

    pub fn start_from(&mut self, start: Start) {
        self.start = start;
        self.forget_runs();
    }

    pub fn forget_readers(&mut self) {
        self.readers.clear();
    }

    pub fn forget_runs(&mut self) {
        self.runs = Default::default();
    }

    fn run(&mut self, undone: Set) -> &mut Settling {
        let run = &mut self.runs[usize::from(undone != 0)];
        if run.undone != undone {
            *run = Settling { undone, ..Settling::default() };
        }
        run
    }
}

impl Settling {
    fn make_due(&mut self, beliefs: &Keys) {
        if self.beliefs.contains_key(beliefs) && self.is_due.insert(beliefs.clone()) {
            self.due.push_back(beliefs.clone());
        }
    }
}

impl Rerun<'_, '_> {
    /// Whether the answer is small enough to rerun a loop. If not, it says so.
    pub fn can_afford_loops(&mut self) -> bool {
        let vertices = self.graph.trails.digested.unwrap_or(self.graph.vertices.len());
        let graph = &*self.graph;
        let key = |at: usize| {
            let event = graph.step_at(at)?.record.entry.event()?;
            Some((graph.vertices[at].id.node(), event.tuple.key()))
        };
        let is_wide = || {
            let by_node = (0..vertices).filter_map(key).unique().counts_by(|(node, _)| node);
            by_node.values().any(|&keys| keys > MAX_KEYS)
        };
        let size = *self.loops.excess.get_or_insert_with(|| match vertices > MAX_VERTICES {
            true => Some((MAX_VERTICES, "events")),
            false => is_wide().then_some((MAX_KEYS, "keys of one node")),
        });
        self.limits.extend(size.map(|(most, what)| {
            format!(
                "it has over {most} {what}, so changes under a loop were weighed one key at a time"
            )
        }));
        size.is_none()
    }

    /// Sizes the region by how much there is to read at its first node. False until that is known.
    pub fn make_room(&mut self, (node, keys): &Keys, is_contested: bool) -> Result<bool, Unfit> {
        if self.loops.room > 0 {
            return Ok(true);
        }
        let mut extents = Vec::new();
        for source in self.sources(*node, keys)? {
            // They are needed next, and have the same pages.
            self.courses(&(*node, source.clone()))?;
            let query = TrailQuery::Extent(Box::new((source, self.period)));
            extents.push(match self.finding(*node, query)? {
                Some(&TrailFinding::Extent(entries)) => Some(entries),
                _ => None,
            });
        }
        if extents.contains(&None) {
            return Ok(false);
        }
        let entries = MAX_ENTRIES * if is_contested { CONTEST_FACTOR } else { 1 };
        let room = entries / extents.into_iter().flatten().fold(1, u64::max);
        self.loops.room = (room as usize).clamp(MIN_NODES, MAX_NODES);
        Ok(true)
    }

    /// Adds a node to the region. False if it was there, or if the region is full.
    pub fn take_in(&mut self, node: NodeId) -> bool {
        if self.loops.has_no_room_for(node) {
            let room = self.loops.room;
            self.limits.insert(format!(
                "the rules were rerun at the nearest {room} nodes, so changes further off were weighed one key at a time"
            ));
            return false;
        }
        self.loops.region.insert(node)
    }

    pub fn has_taken_in(&self, node: NodeId) -> bool {
        self.loops.has(node)
    }

    /// Takes in the senders of some keys, and in turn those of each node that saw a change in what
    /// its rules read, or that stood still. The nodes of the answer's recent events come
    /// first, and then the nearest.
    pub fn take_in_upstream(&mut self, asked: &Keys) -> Result<(), Unfit> {
        let mut queue = VecDeque::from([asked.clone()]);
        let mut seen = HashSet::default();
        self.take_in(asked.0);
        for at in 0..self.graph.trails.digested.unwrap_or(0) {
            if self.graph.step_at(at).is_some_and(|it| it.record.time >= self.period.since) {
                self.take_in(self.graph.vertices[at].id.node());
            }
        }
        // Which nodes are the nearest must not depend on which logs have come.
        while self.has_read_all() && !queue.is_empty() {
            let mut next = Vec::new();
            for keys in std::mem::take(&mut queue) {
                match self.upstream(&keys, keys == *asked, &mut seen) {
                    Ok(senders) => next.extend(senders),
                    Err(Unfit::TooLarge) => return Err(Unfit::TooLarge),
                    Err(_) => {}
                }
            }
            queue.extend(next.into_iter().filter(|it| self.take_in(it.0) || self.loops.has(it.0)));
        }
        Ok(())
    }

    pub(super) fn settled(&mut self, keys: &Keys, undone: Set) -> Result<Tuples, Unfit> {
        let settled = self.settle(keys, undone);
        if settled.is_err() {
            self.loops.forget_runs();
        }
        settled
    }

    /// As far as the run has come.
    pub(super) fn held_in_loop(&mut self, keys: &Keys, undone: Set) -> Result<Tuples, Unfit> {
        let (is_belief, run) =
            (keys.1.is_message() && !keys.1.is_outgoing(), self.loops.run(undone));
        let known = match is_belief {
            true => run.beliefs.get(keys),
            false => run.derived.get(&keys.0).and_then(|it| it.get(&keys.1)),
        };
        if let Some(known) = known {
            return Ok(known.clone());
        } else if !is_belief {
            let tuples: Tuples = self.work_out(keys, Run::Without(undone))?.0.into();
            let derived = self.loops.run(undone).derived.entry(keys.0).or_default();
            return Ok(derived.entry(keys.1.clone()).or_insert(tuples).clone());
        }
        let tuples = match self.loops.start {
            Start::Nothing => Tuples::default(),
            Start::First => self.held(keys, Run::First)?.0,
        };
        let run = self.loops.run(undone);
        run.beliefs.insert(keys.clone(), tuples.clone());
        run.make_due(keys);
        Ok(tuples)
    }

    fn settle(&mut self, keys: &Keys, undone: Set) -> Result<Tuples, Unfit> {
        loop {
            let held = self.held_in_loop(keys, undone)?;
            if self.loops.run(undone).due.is_empty() {
                return Ok(held);
            }
            let mut heard = HashSet::default();
            while let Some(beliefs) = self.loops.run(undone).due.pop_front() {
                self.loops.run(undone).is_due.remove(&beliefs);
                // It may never settle on findings that have yet to come.
                if heard.insert(beliefs.clone()) || self.has_read_all() {
                    self.hear(beliefs, undone)?;
                }
            }
            // With nothing undone, a run must end as the fleet did.
            for beliefs in heard.iter().filter(|_| undone == 0) {
                if self.must_match_logs()
                    && self.held(beliefs, Run::Last)?.0 != self.loops.run(0).beliefs[beliefs]
                {
                    return Err(Unfit::Unlike);
                }
            }
        }
    }

    fn hear(&mut self, beliefs: Keys, undone: Set) -> Result<(), Unfit> {
        let tuples: Tuples = self.work_out(&beliefs, Run::Without(undone))?.0.into();
        let (node, run) = (beliefs.0, self.loops.run(undone));
        if run.beliefs.insert(beliefs, tuples.clone()) != Some(tuples) {
            run.derived.remove(&node);
            let Loops { readers, runs, .. } = &mut self.loops;
            let run = &mut runs[usize::from(undone != 0)];
            readers.get(&node).into_iter().flatten().for_each(|reader| run.make_due(reader));
        }
        Ok(())
    }

    fn sources(&mut self, node: NodeId, keys: &Pattern) -> Result<Vec<Pattern>, Unfit> {
        self.under_any_rules(node, |program| program.sources(node, keys))
    }

    /// The sends that some keys of a node could have heard, unless all was quiet there. `seen` are
    /// the beliefs whose sends have been given before.
    fn upstream(
        &mut self,
        (node, keys): &Keys,
        is_asked: bool,
        seen: &mut HashSet<Keys>,
    ) -> Result<Vec<Keys>, Unfit> {
        let (mut has_changed, mut beliefs) = (is_asked, Vec::new());
        for source in self.sources(*node, keys)? {
            let source = (*node, source);
            for course in self.courses(&source)?.into_iter().flat_map(|it| it.values()) {
                has_changed |= !course.turns.is_empty();
                // A peer that has never had anything to send is known only from an input.
                let tuples = course.turns.iter().map(|turn| &turn.tuple).chain([&course.first]);
                let named = tuples.flatten().filter(|_| !source.1.is_message());
                let named = named.flat_map(|tuple| self.graph.nodes_in(tuple));
                self.links.neighbours.entry(*node).or_default().extend(named);
            }
            beliefs
                .extend((source.1.is_message() && !self.is_layered(&source.1)).then_some(source));
        }
        let stall = self.finding(*node, TrailQuery::Stall(self.period.until))?;
        has_changed |= matches!(stall, Some(TrailFinding::Stall { had_begun: true, .. }));
        let mut sends = Vec::new();
        for beliefs in beliefs.into_iter().filter(|it| has_changed && seen.insert(it.clone())) {
            let senders =
                self.senders(&beliefs, |_, _| true)?.into_iter().filter(|it| it.can_be_asked);
            sends.extend(senders.map(|it| (it.peer, beliefs.1.mirrored(*node))));
        }
        Ok(sends)
    }
}
