//! Rules that compute shortest paths, at about two evaluations a node and not two a link.
//!
//! ```text
//! shape      which rules those are
//! links      the least that each link adds, going by the inputs at its ends
//! search     Dijkstra's algorithm on those, which runs the rules only for an offer that could win
//! messages   works out a message when it is read, since none is stored
//! ```
//!
//! The results are those of [`Model::settle`](super::Model::settle) for any other rules.

mod links;
mod messages;
mod search;
mod shape;

use std::hash::BuildHasher;
use std::sync::Arc;

use inquest_roster::NodeId;

use self::links::{KEYED, Links};
pub(super) use self::messages::Messages;
use self::search::Search;
use self::shape::Distance;
pub(super) use self::shape::Shape;
use super::chunked::Chunked;
use super::{Model, Undo, Unsettled};
use crate::Tuple;

/// What an edited node or a changed value counts for.
const WORK_PER_NODE: u64 = 48;
/// A search that changes more values than this is worth remembering.
const MANY_CHANGES: usize = 32;

/// Where models keep the results of long searches. All that share one must have the same slice.
pub trait Recall: Send + Sync {
    fn get(&self, fingerprint: u64) -> Option<Arc<Selections>>;
    fn keep(&self, fingerprint: u64, selections: Selections);
}

/// The value that each node has selected.
#[derive(Clone)]
pub struct Selections(Chunked<Option<Selected>>);

#[derive(Clone)]
pub(super) struct Paths {
    links: Chunked<Arc<Links>>,
    selections: Selections,
    /// The sender and the receiver of each [`Pin::While`](super::Pin::While).
    watched: Vec<(NodeId, NodeId)>,
    /// Of all inputs, pins and sessions. Its key is secret, so nobody can make two alike.
    fingerprint: u64,
    /// Of all that has decided the selections. A watched link can leave several settled states.
    history: u64,
}

#[derive(Clone)]
struct Selected {
    tuple: Tuple,
    distance: Distance,
    /// The sender that it rests on.
    from: Option<NodeId>,
}

impl Paths {
    pub fn new(nodes: usize) -> Self {
        let (links, selections) =
            (Chunked::new(&Arc::default(), nodes), Chunked::new(&None, nodes));
        let selections = Selections(selections);
        Self { links, selections, watched: Vec::new(), fingerprint: 0, history: 0 }
    }

    fn value(&self, node: NodeId) -> Option<&Tuple> {
        Some(&self.selections.0.get(node)?.as_ref()?.tuple)
    }

    fn changed_since<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = NodeId> {
        let apart = self.selections.0.apart_from(&old.selections.0);
        apart.filter(|&node| self.value(node) != old.value(node))
    }
}

impl Selections {
    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        self.0.len() * size_of::<Selected>()
    }
}

impl Model<'_> {
    /// Follows the edits. The work that it counts is the same whether or not it recalls the result.
    pub(super) fn settle_paths(&mut self) -> Result<(), Unsettled> {
        let mut edited = std::mem::take(&mut self.edited);
        let Some(shape) = self.shape.clone().filter(|_| !edited.is_empty()) else { return Ok(()) };
        edited.sort_unstable();
        edited.dedup();
        self.messages.clear();
        let (before, mut doubted) = (self.paths.clone(), edited.clone());
        edited.iter().for_each(|&node| self.update_links(&shape, node, &mut doubted));

        let Paths { watched, fingerprint, history, .. } = &mut self.paths;
        let watching = watched.iter().filter(|it| edited.binary_search(&it.0).is_ok());
        doubted.extend(watching.map(|it| it.1));
        *history = KEYED.hash_one((*fingerprint, (!watched.is_empty()).then_some(*history)));
        let (history, work_left) = (*history, self.tables.work_left.replace(super::WORK_IN_EDITS));
        let recalled = self.recall.as_ref().and_then(|it| it.get(history));
        let ended = match &recalled {
            Some(selections) => {
                self.paths.selections = Selections::clone(selections);
                Ok(())
            }
            None => Search::new(self, &shape).run(&edited, &doubted),
        };
        let changes = self.paths.changed_since(&before).count();
        if let Some(recall) = &self.recall
            && (recalled.is_none() && ended.is_ok() && changes > MANY_CHANGES)
        {
            recall.keep(history, self.paths.selections.clone());
        }
        self.record(Undo::Paths(Box::new(before)));
        self.tables.work_left.set(work_left);
        self.tables.spend(WORK_PER_NODE * (edited.len() + changes) as u64);
        ended
    }
}
