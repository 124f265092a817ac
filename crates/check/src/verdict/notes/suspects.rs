//! The notes that could have made a trial fail, and their check against the logs.
//!
//! A trial differs from what happened in one region around its edits. If the notes are true there,
//! and the edited nodes held what the model says, then the real fleet would have done as the trial did.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashSet;
use inquest_log::Unread;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Model, Pattern, Program, Tuple};
use itertools::Itertools;

use super::difference;
use crate::LogQuery;
use crate::cap::Cap;
use crate::notes::{FleetNotes, NotesQuery, Unknown, mirror_image};
use crate::verdict::graph::Graph;

/// How much of a region is checked, from its edits outwards.
const MAX_REGION: usize = 32;
/// Around how many of the latest inputs that are for the asked key alone.
pub(in crate::verdict) const MAX_REGIONS: usize = 8;
/// Each costs a log.
const SUSPECTS: Cap = Cap::new(
    256,
    "only {} of the nodes whose notes could hide a cause were held against their logs",
);

/// Where a trial has other messages than the `actual` run: each node with the sender through which that
/// reached it. The `edited` nodes come first.
pub(in crate::verdict) fn region(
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
pub(in crate::verdict) fn disagree(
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
                    Ok(found) => difference(node, found, notes, since).is_some(),
                    Err(Unknown::Unread(Unread::Missing(_))) => !self.is_left_out_of_proof(node),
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
