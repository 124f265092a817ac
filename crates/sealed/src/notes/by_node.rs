//! A list of notes whose copies share the part of each node.
//!
//! The fleet's links at one time differ from those at another in a few nodes. So a new period costs a pointer for each
//! node, and whatever has been worked out from a node's part is kept.

use std::sync::{Arc, OnceLock};

use inquest_roster::NodeId;
use inquest_rules::{Program, TableId};
use itertools::{EitherOrBoth, Itertools};

use super::{Note, Noted};

/// By node, and then in the order in which they were added.
#[derive(Clone, Debug, Default)]
pub struct ByNode(Vec<Part>);

#[derive(Clone, Debug)]
struct Part {
    node: NodeId,
    len: u32,
    is_eventful: bool,
    /// A bit for each table that it has a value of.
    tables: u128,
    shared: Arc<Shared>,
}

#[derive(Debug)]
struct Shared {
    notes: Box<[Noted]>,
    named: OnceLock<Box<[Named]>>,
}

/// A node that an input names, if any, and the place of that input.
pub(super) type Named = (Option<NodeId>, u32);

impl ByNode {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Noted> + Clone {
        self.0.iter().flat_map(|it| &it.shared.notes)
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|it| it.len as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, node: NodeId) -> &[Noted] {
        self.find(node).map_or(&[], |at| &self.0[at].shared.notes)
    }

    /// Makes these all the notes of a node.
    pub fn set(&mut self, node: NodeId, notes: &[Noted]) {
        match (self.find(node), notes.is_empty()) {
            (Ok(at), true) => _ = self.0.remove(at),
            (Ok(at), false) if *self.0[at].shared.notes != *notes => self.0[at] = Part::of(notes),
            (Err(at), false) => self.0.insert(at, Part::of(notes)),
            _ => {}
        }
    }

    /// In order, the nodes whose parts it does not share with another list.
    pub fn apart_from<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = NodeId> {
        let pairs = self.0.iter().merge_join_by(&other.0, |one, other| one.node.cmp(&other.node));
        let is_shared = |pair: &EitherOrBoth<&Part>| {
            pair.as_ref().both().is_some_and(|(one, other)| Arc::ptr_eq(&one.shared, &other.shared))
        };
        pairs.filter(move |it| !is_shared(it)).map(|it| it.into_left().node)
    }

    /// The memory that it takes, if it shares nothing.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..]) + self.len() * size_of::<Noted>()
    }

    /// Whether some note has a value of a table that counts.
    pub fn has_table(&self, counts: impl Fn(TableId) -> bool) -> bool {
        let tables = self.0.iter().fold(0, |all, it| all | it.tables);
        (0..u128::BITS as u8).any(|id| tables >> id & 1 == 1 && counts(TableId(id)))
    }

    /// All but those of inputs that have had no other value.
    pub(super) fn eventful(&self) -> impl Iterator<Item = &Noted> {
        let parts = self.0.iter().filter(|it| it.is_eventful);
        parts.flat_map(|it| &it.shared.notes).filter(|it| is_eventful(it))
    }

    /// For each node in order, its notes and whom they name.
    pub(super) fn named(&self, names: &Program) -> impl Iterator<Item = &[Named]> {
        let shared = self.0.iter().map(|it| &it.shared);
        shared.map(|it| &**it.named.get_or_init(|| named_by(&it.notes, names)))
    }

    /// By the places that [`Self::named`] gives.
    pub(super) fn get(&self, part: usize, at: usize) -> Option<&Noted> {
        self.0.get(part)?.shared.notes.get(at)
    }

    fn find(&self, node: NodeId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&node, |it| it.node)
    }
}

impl Part {
    fn of(notes: &[Noted]) -> Self {
        let tables = notes.iter().flat_map(Noted::values);
        Self {
            node: notes[0].node,
            len: notes.len() as u32,
            is_eventful: notes.iter().any(is_eventful),
            tables: tables.fold(0, |all, it| all | 1 << it.table().0),
            shared: Arc::new(Shared { notes: notes.into(), named: OnceLock::new() }),
        }
    }
}

impl From<Vec<Noted>> for ByNode {
    fn from(mut notes: Vec<Noted>) -> Self {
        notes.sort_by_key(|it| it.node);
        Self(notes.chunk_by(|one, other| one.node == other.node).map(Part::of).collect())
    }
}

impl<'a> IntoIterator for &'a ByNode {
    type Item = &'a Noted;
    type IntoIter = Box<dyn Iterator<Item = &'a Noted> + 'a>;

    fn into_iter(self) -> Self::IntoIter {
        Box::new(self.iter())
    }
}

impl PartialEq for ByNode {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for ByNode {}

pub(super) fn named_by(notes: &[Noted], names: &Program) -> Box<[Named]> {
    let mut all = Vec::with_capacity(notes.len());
    for (noted, at) in notes.iter().zip(0..) {
        let known = all.len();
        for named in noted.values().flat_map(|it| names.nodes_named(it)).map(|it| (Some(it), at)) {
            if !all[known..].contains(&named) {
                all.push(named);
            }
        }
        if all.len() == known && matches!(noted.what, Note::Input { .. }) {
            all.push((None, at));
        }
    }
    all.into()
}

fn is_eventful(noted: &Noted) -> bool {
    !matches!(noted.what, Note::Input { present: true, before: None, .. })
}
