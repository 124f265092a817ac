//! Lookups in a fleet's notes that do not pass over all of them.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use inquest_roster::NodeId;
use inquest_rules::{Program, Slice, Tuple, Value};
use itertools::Itertools;

use super::by_node::{Named, named_by};
use super::pairs::Pairs;
use super::unreturned::unreturned;
use super::{Flat, FleetNotes, Note, Noted, NotesQuery};

/// Each part is made when it is first needed, and lists places among the earlier notes and the changes.
#[derive(Debug, Default)]
pub(crate) struct Index {
    by_named: OnceLock<ByNamed>,
    changes_by_node: OnceLock<Vec<(NodeId, u32)>>,
    pairs: OnceLock<Pairs>,
    unreturned: OnceLock<Vec<NodeId>>,
    serial: OnceLock<u64>,
}

/// The inputs that name no node, and then those that name each node in turn.
#[derive(Debug)]
struct ByNamed {
    /// Where each of those lists starts, and the last ends.
    starts: Vec<u32>,
    /// A part of the earlier notes, or one past those for the changes, and a place in it.
    places: Vec<(u32, u32)>,
}

impl ByNamed {
    fn of(parts: &[&[Named]]) -> Self {
        let all =
            || parts.iter().zip(0..).flat_map(|(it, part)| it.iter().map(move |it| (part, it)));
        let mut starts = Vec::new();
        for (_, &(named, _)) in all() {
            starts.resize(starts.len().max(list_of(named) + 2), 0);
            starts[list_of(named)] += 1;
        }
        let mut count = 0;
        for start in &mut starts {
            count += std::mem::replace(start, count);
        }
        let (mut places, mut next) = (vec![(0, 0); count as usize], starts.clone());
        for (part, &(named, at)) in all() {
            places[next[list_of(named)] as usize] = (part, at);
            next[list_of(named)] += 1;
        }
        Self { starts, places }
    }

    fn naming(&self, node: Option<NodeId>) -> &[(u32, u32)] {
        let ends = self.starts.get(list_of(node)..).and_then(<[_]>::first_chunk);
        ends.map_or(&[], |&[start, end]| &self.places[start as usize..end as usize])
    }
}

fn list_of(named: Option<NodeId>) -> usize {
    named.map_or(0, |it| it.index() + 1)
}

impl FleetNotes {
    /// Call this after any change to its notes.
    pub fn sort(&mut self) {
        self.changes.sort_by_key(|it| (it.time, it.node, it.position));
        self.index = Index::default();
    }

    /// A number that no other notes in this process have.
    pub fn serial(&self) -> u64 {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        *self.index.serial.get_or_init(|| NEXT.fetch_add(1, Relaxed))
    }

    /// One node's notes, oldest first.
    pub fn by(&self, node: NodeId) -> impl DoubleEndedIterator<Item = &Noted> {
        let changes = self.index.changes_by_node.get_or_init(|| {
            self.changes.iter().map(|it| it.node).zip(0..).sorted_unstable().collect()
        });
        let changes = equal_to(changes, |it| it.0, node).iter();
        let earlier = self.earlier.of(node).iter();
        earlier.chain(changes.map(|it| &self.changes[it.1 as usize]))
    }

    /// The inputs that name a node, or else those that name none.
    pub fn naming(
        &self,
        names: &Program,
        node: Option<NodeId>,
    ) -> impl Iterator<Item = &Noted> + use<'_> {
        let all = self.index.by_named.get_or_init(|| {
            let changes = named_by(&self.changes, names);
            ByNamed::of(&self.earlier.named(names).chain([&*changes]).collect_vec())
        });
        all.naming(node).iter().map(|&(part, at)| {
            let earlier = self.earlier.get(part as usize, at as usize);
            earlier.unwrap_or_else(|| &self.changes[at as usize])
        })
    }

    /// The node of each input.
    pub fn givers(&self) -> impl Iterator<Item = NodeId> {
        let all = self.earlier.iter().chain(&self.changes);
        all.filter(|it| matches!(it.what, Note::Input { .. })).map(|it| it.node)
    }

    pub fn pairs(&self, names: &Program) -> &Pairs {
        self.index.pairs.get_or_init(|| Pairs::of(self, names))
    }

    /// The inputs that forbid something and stood at some time, the latest changes first.
    pub fn filters<'a>(
        &'a self,
        names: &Program,
        slice: &Slice,
    ) -> impl Iterator<Item = &'a Noted> + use<'a> {
        let tables =
            names.tables().iter().map(|it| it.id).filter(|&it| slice.negates(it)).collect_vec();
        let has_earlier = self.earlier.has_table(|it| tables.contains(&it));
        let all =
            self.changes.iter().rev().chain(self.earlier.iter().take_while(move |_| has_earlier));
        all.filter(move |it| {
            matches!(&it.what, Note::Input { tuple, present: true, .. } if tables.contains(&tuple.table()))
        })
    }

    /// See [`unreturned`]. `query` is one that they answer.
    pub fn unreturned(
        &self,
        query: &NotesQuery,
        names: &Program,
        flat: &Flat,
        rows: usize,
    ) -> &[NodeId] {
        self.index.unreturned.get_or_init(|| unreturned(self, query, names, flat, rows))
    }

    /// The earlier notes but those of inputs that have had no other value.
    pub fn eventful(&self) -> impl Iterator<Item = &Noted> {
        self.earlier.eventful()
    }
}

impl Noted {
    /// The tuples that stood before an input and after it.
    pub fn values(&self) -> impl Iterator<Item = &Tuple> {
        let both = match &self.what {
            Note::Input { tuple, present, before } => [before.as_ref(), present.then_some(tuple)],
            _ => [None, None],
        };
        both.into_iter().flatten()
    }
}

/// A copy is made in order to change the notes, so it starts afresh.
impl Clone for Index {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for Index {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Index {}

/// An input of `holder` as the node that it names would have it, were both ends alike.
pub fn mirror_image(names: &Program, tuple: &Tuple, holder: NodeId) -> Option<Tuple> {
    let values = names.values(tuple).into_iter().map(|value| match value? {
        Value::Node(_) => Some(Value::Node(holder)),
        other => Some(other),
    });
    names.tuple(tuple.table(), &values.collect::<Option<Vec<_>>>()?).ok()
}

fn equal_to<T, K: Ord>(sorted: &[T], key: impl Fn(&T) -> K, wanted: K) -> &[T] {
    let rest = &sorted[sorted.partition_point(|it| key(it) < wanted)..];
    &rest[..rest.partition_point(|it| key(it) == wanted)]
}
