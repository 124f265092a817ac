//! The edges of a large graph, looked up on all cores.
//!
//! A graph grows on one core, which mostly waits for memory as it goes from one finding to the next. So the
//! edges that need only findings at hand and raise no doubt are first put in one table. It only saves time.

use std::ops::Range;

use foldhash::HashMap;
use inquest_lookups::{Finding, LogCheck, Outcome, Received, Step};
use inquest_proof::{Body, Id, Vertex, is_prompt};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Tuple;
use inquest_sealed::meter::FINDING_WORK;
use inquest_sealed::view::message_in;
use itertools::Itertools;
use rayon::prelude::*;
use smallvec::SmallVec;

use crate::graph::Graph;

/// The steps that have been read, by log and position.
pub(crate) struct Table<'w> {
    places: Places<'w>,
    /// None for one that could not be.
    rows: Vec<Option<Row<'w>>>,
    /// The row of each vertex that came from here.
    of_vertex: Vec<Option<u32>>,
}

struct Places<'w> {
    all: Vec<(NodeId, Position, &'w Outcome)>,
    by_log: HashMap<NodeId, Range<usize>>,
}

struct Row<'w> {
    step: &'w Step,
    time: Time,
    before: Option<&'w Tuple>,
    block: Option<Position>,
    /// The rows of its causes, and whether the first is its trigger. None if there is more to do or to say.
    causes: Option<(Causes, bool)>,
}

type Causes = SmallVec<[u32; 4]>;

impl<'w> Table<'w> {
    pub fn of(logs: &HashMap<NodeId, &'w LogCheck>) -> Self {
        let places = Places::of(logs);
        let row = |&(node, _, outcome): &(NodeId, Position, &'w Outcome)| {
            let step = step_in(outcome)?;
            let (time, before, block) =
                (step.record.time, step.before.as_ref(), step.block_for_cell());
            Some(Row { step, time, before, block, causes: places.causes_of(node, step) })
        };
        Self { rows: places.all.par_iter().map(row).collect(), places, of_vertex: Vec::new() }
    }
}

impl<'w> Places<'w> {
    fn of(logs: &HashMap<NodeId, &'w LogCheck>) -> Self {
        let steps = |(&node, &log): (&NodeId, &&'w LogCheck)| {
            let mut steps =
                log.agenda().steps().map(|(at, outcome)| (node, at, outcome)).collect_vec();
            steps.sort_by_key(|it| it.1);
            (node, steps)
        };
        let mut places = Self { all: Vec::new(), by_log: HashMap::default() };
        for (node, steps) in logs.par_iter().map(steps).collect::<Vec<_>>() {
            places.by_log.insert(node, places.all.len()..places.all.len() + steps.len());
            places.all.extend(steps);
        }
        places
    }

    fn find(&self, node: NodeId, position: Position) -> Option<(u32, &'w Step)> {
        let log = self.by_log.get(&node)?;
        let row =
            log.start + self.all[log.clone()].binary_search_by_key(&position, |it| it.1).ok()?;
        Some((row.try_into().ok()?, step_in(self.all[row].2)?))
    }

    fn causes_of(&self, node: NodeId, step: &Step) -> Option<(Causes, bool)> {
        if let Some(message) = message_in(&step.record).filter(|_| !step.standing) {
            let (row, send) = self.find(message.tuple.peer(), message.sent_at)?;
            let is_its_send = Received { receiver: node, message }.was_sent_by(&send.record);
            return (is_its_send && is_prompt(send, step))
                .then(|| (Causes::from_elem(row, 1), true));
        }
        let causes = (!step.is_baseless()).then(|| step.local_causes())?;
        let rows = causes.iter().map(|&cause| Some(self.find(node, cause)?.0));
        Some((rows.collect::<Option<_>>()?, causes.first().copied() == step.trigger()))
    }
}

impl<'w> Graph<'w> {
    /// Does what [`Graph::expand_record`] would. None if that has to do it.
    pub fn expand_by(&mut self, table: &mut Table<'w>, at: usize) -> Option<()> {
        let Vertex { id: Id::Record(node, position), body: Body::Step(_), depth, .. } =
            self.vertices[at]
        else {
            return None;
        };
        let row = table.of_vertex.get(at).copied().flatten();
        let row = row.or_else(|| Some(table.places.find(node, position)?.0))?;
        let Row { time, causes, .. } = table.rows[row as usize].as_ref()?;
        let (causes, has_trigger) =
            causes.as_ref().filter(|_| self.vertices[at].next.is_empty())?;
        for &row in causes {
            let (node, position, outcome) = table.places.all[row as usize];
            let &Row { step, before, block, .. } =
                table.rows[row as usize].as_ref().expect("a cause was read");
            let (block, count) = (block.filter(|_| self.uses_cells_at(node)), self.vertices.len());
            let new = Vertex::new(Id::Record(node, position), Body::Step(step), depth + 1, *time);
            let cause = self.insert(Vertex { before, block, ..new });
            self.vertices[at].next.push(cause);
            if cause == count {
                table.of_vertex.resize(cause, None);
                table.of_vertex.push(Some(row));
                outcome.mark_used();
                self.read.insert(node);
                self.spend(node, FINDING_WORK);
            }
        }
        let Vertex { next, trigger, .. } = &mut self.vertices[at];
        *trigger = next.first().copied().filter(|_| *has_trigger).or(*trigger);
        Some(())
    }
}

fn step_in(outcome: &Outcome) -> Option<&Step> {
    match outcome.found.as_ref()?.as_deref() {
        Ok(Finding::Step(step)) => Some(step),
        _ => None,
    }
}
