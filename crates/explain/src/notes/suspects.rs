//! The notes that could have made a trial fail, and their check against the logs.
//!
//! A trial differs from what happened in one region around its edits. If the notes are true there,
//! and the edited nodes held what the model says, then the real fleet would have done as the trial did.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashSet;
use inquest_lookups::LogQuery;
use inquest_proof::MAX_TRIED;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Model, Pattern, Program, Tuple, Type, Value};
use inquest_sealed::cap::Cap;
use inquest_sealed::notes::{FleetNotes, NotesQuery, mirror_image};
use itertools::Itertools;

use super::fleet::first_misnoted;
use crate::graph::Graph;

/// How much of a region is checked, from its edits outwards.
const MAX_REGION: usize = 32;
/// Around how many of the latest inputs that are for the asked key alone.
pub(crate) const MAX_REGIONS: usize = 8;
/// How many links of those regions are tried at no cost. Each takes a trial.
const MAX_COSTS: usize = 64;
/// Each costs a log.
const SUSPECTS: Cap = Cap::new(
    256,
    "only {} of the nodes whose notes could hide a cause were held against their logs",
);

/// Finds the nodes whose noted cost for a link, or a noted reset, is all that makes a change seem idle.
pub(crate) struct Costs<'a> {
    names: &'a Program,
    asked: (NodeId, &'a Pattern),
    links_left: usize,
    work_left: u64,
}

impl<'a> Costs<'a> {
    pub fn new(names: &'a Program, asked: (NodeId, &'a Pattern)) -> Self {
        Self { names, asked, links_left: MAX_COSTS, work_left: (MAX_TRIED / 16) as u64 }
    }

    pub fn is_spent(&self) -> bool {
        self.links_left == 0 || self.work_left == 0
    }

    /// Those in the region of a `trial` that undoes a change of the link between two nodes.
    pub fn deciding(
        &mut self,
        actual: &Model,
        trial: &Model,
        [one, other]: [NodeId; 2],
    ) -> Vec<NodeId> {
        let near = region(actual, trial, &[(one, Some(other)), (other, Some(one))]).into_iter();
        let links = near.filter_map(|(node, sender)| Some([node, sender?])).unique();
        let is_heard = |&[node, sender]: &[NodeId; 2]| {
            let mut messages = trial.slice().messages().into_iter();
            messages
                .any(|it| trial.select(sender, &it.with_peer(sender).mirrored(node)).count() > 0)
        };
        let mut links = links.filter(is_heard).take(self.links_left).collect_vec();
        self.links_left -= links.len();
        links.retain(|&link| {
            let (value, (node, keys)) = (self.value_at_no_cost(trial, link), self.asked);
            value.as_ref().is_some_and(|it| it.iter().ne(actual.select(node, keys)))
                && value != self.value_at_no_cost(actual, link)
        });
        links.into_iter().map(|[node, _]| node).collect()
    }

    fn value_at_no_cost(
        &mut self,
        model: &Model,
        [node, sender]: [NodeId; 2],
    ) -> Option<Vec<Tuple>> {
        let (mut opened, (asked, keys)) = (model.clone(), self.asked);
        opened.commit();
        opened.set_session(node, sender, true);
        for table in model.slice().given().iter().filter(|it| it.is_whole_table()) {
            let links = model.select(node, table);
            let links = links.filter(|it| self.names.nodes_named(it).contains(&sender));
            let free = links.filter_map(|it| with_numbers(self.names, it, Some(0)));
            free.for_each(|it| opened.give(node, &it));
        }
        let only = (!keys.is_message()).then_some(asked);
        opened.settle_as_far_as(only, &mut self.work_left).ok()?;
        Some(opened.select(asked, keys).cloned().collect())
    }
}

/// A tuple or key with this number in each value column that takes one. None if a column stays open.
pub(crate) fn with_numbers(names: &Program, tuple: &Tuple, number: Option<u64>) -> Option<Tuple> {
    let columns = names.table(tuple.table())?.columns.iter().zip(names.values(tuple));
    let values = columns.map(|(column, value)| {
        number.filter(|_| !column.is_key && column.ty == Type::Int).map(Value::Int).or(value)
    });
    names.tuple(tuple.table(), &values.collect::<Option<Vec<_>>>()?).ok()
}

/// Where a trial has other messages than the `actual` run: each node with the sender through which that
/// reached it. The `edited` nodes come first.
pub(crate) fn region(
    actual: &Model,
    trial: &Model,
    edited: &[(NodeId, Option<NodeId>)],
) -> Vec<(NodeId, Option<NodeId>)> {
    let sends = actual.slice().messages().iter().map(Pattern::outgoing).collect_vec();
    let (mut region, mut seen) = (Vec::new(), HashSet::default());
    let mut queue = VecDeque::from_iter(edited.iter().copied());
    while let Some((node, from)) = queue.pop_front().filter(|_| seen.len() < MAX_REGION) {
        region.push((node, from));
        if seen.insert(node) {
            let [old, new] = [actual, trial]
                .map(|model| sends.iter().flat_map(move |keys| model.select(node, keys)));
            let pairs = old.merge_join_by(new, |old, new| old.key().cmp(new.key()));
            let changed = pairs.filter(|it| it.as_ref().left() != it.as_ref().right());
            queue.extend(changed.map(|it| (it.into_left().peer(), Some(node))));
        }
    }
    region
}

/// Whether two nodes' inputs that name each other are not mirror images, in some tables.
pub(crate) fn disagree(
    model: &Model,
    names: &Program,
    tables: &[Pattern],
    [one, other]: [NodeId; 2],
) -> bool {
    let naming = |holder, named| {
        let inputs = tables.iter().flat_map(move |keys| model.select(holder, keys));
        inputs.filter(move |it| names.nodes_named(it).contains(&named))
    };
    let mirrored = naming(one, other).filter_map(|it| mirror_image(names, it, one));
    mirrored.ne(naming(other, one).cloned())
}

impl Graph<'_> {
    /// The nodes that are named by those of a node's `logged` beliefs that a model lacks.
    pub fn named_off_the_model<'a>(
        &self,
        model: &Model,
        node: NodeId,
        logged: impl Iterator<Item = &'a Tuple>,
    ) -> Vec<NodeId> {
        let others = logged.filter(|&it| model.get(node, it.key()) != Some(it));
        others.flat_map(|it| self.nodes_in(it)).collect()
    }

    /// Holds some nodes' part of the answer to a query against their records. Returns whether it has
    /// changed the `notes`, since some are false or could not be checked.
    pub fn check_notes(
        &mut self,
        query: &NotesQuery,
        notes: &mut Arc<FleetNotes>,
        nodes: &[NodeId],
    ) -> bool {
        let (wanted, read) = (self.wanted.len(), std::mem::take(&mut self.read));
        let nodes = nodes.iter().copied().unique();
        let mut nodes = SUSPECTS.take(nodes, self.cluster, &mut self.trails.limits);
        nodes.retain(|&node| {
            // What stands is found without a search, unless it is a reset.
            let resets = notes.eventful().filter(|it| it.node == node && it.values().count() == 0);
            let since = resets.map(|it| it.time.minus_ms(1)).fold(query.from, Time::min);
            let since = since.max(query.since);
            let query = LogQuery::Notes(Box::new(NotesQuery { since, ..query.clone() }));
            notes.unknown.iter().all(|it| it.0 != node)
                && self.seal.row(node).is_some()
                && self.notes_in_log(node, query).is_some_and(|found| match found {
                    Ok(found) => first_misnoted(node, found, notes, since).is_some(),
                    Err(_) => true,
                })
        });
        let before = notes.clone();
        self.compare_with_records(nodes, query, notes);
        self.keep_misnoted(query, notes);
        self.read = read;
        self.wanted.len() == wanted && !Arc::ptr_eq(&before, notes)
    }
}
