//! Lookups in a fleet's notes that do not pass over all of them.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use inquest_roster::NodeId;
use inquest_rules::{Program, Slice, TableId, Tuple, Value};
use itertools::Itertools;

use super::pairs::Pairs;
use super::unreturned::unreturned;
use super::{Flat, FleetNotes, Note, Noted, NotesQuery};

/// Each part is made when it is first needed, and lists places among the earlier notes and the changes.
#[derive(Debug, Default)]
pub(crate) struct Index {
    /// By the node that an input names, if any.
    by_named: OnceLock<Vec<(Option<NodeId>, u32)>>,
    changes_by_node: OnceLock<Vec<(NodeId, u32)>>,
    eventful: OnceLock<Vec<usize>>,
    tables: OnceLock<Vec<TableId>>,
    pairs: OnceLock<Pairs>,
    unreturned: OnceLock<Vec<NodeId>>,
    serial: OnceLock<u64>,
}

impl FleetNotes {
    /// Call this after any change to its notes.
    pub fn sort(&mut self) {
        self.earlier.sort_by_key(|it| it.node);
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
        let earlier = equal_to(&self.earlier, |it| it.node, node).iter();
        earlier.chain(changes.map(|it| &self.changes[it.1 as usize]))
    }

    /// The inputs that name a node, or else those that name none.
    pub fn naming(
        &self,
        names: &Program,
        node: Option<NodeId>,
    ) -> impl Iterator<Item = &Noted> + use<'_> {
        let all = self.index.by_named.get_or_init(|| {
            let mut all = Vec::with_capacity(self.earlier.len() + self.changes.len());
            for (noted, at) in self.earlier.iter().chain(&self.changes).zip(0..) {
                let known = all.len();
                let named = noted.values().flat_map(|it| names.nodes_named(it));
                all.extend(named.map(|it| (Some(it), at)));
                if all.len() == known && matches!(noted.what, Note::Input { .. }) {
                    all.push((None, at));
                }
            }
            all.sort_unstable_by_key(|&(node, at)| {
                node.map_or(0, |it| u64::from(it.0) + 1) << 32 | u64::from(at)
            });
            all.dedup();
            all
        });
        equal_to(all, |it| it.0, node).iter().map(|&(_, at)| {
            let later = || &self.changes[at as usize - self.earlier.len()];
            self.earlier.get(at as usize).unwrap_or_else(later)
        })
    }

    /// The node of each input.
    pub fn givers(&self) -> impl Iterator<Item = NodeId> {
        let all = self.earlier.iter().chain(&self.changes);
        all.filter(|it| matches!(it.what, Note::Input { .. })).map(|it| it.node)
    }

    /// Those that its earlier notes have values of.
    pub fn tables(&self) -> &[TableId] {
        let all = || self.earlier.iter().flat_map(Noted::values).map(Tuple::table);
        self.index.tables.get_or_init(|| all().dedup().unique().collect())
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
        let has_earlier = self.tables().iter().any(|it| tables.contains(it));
        let all =
            self.changes.iter().rev().chain(if has_earlier { &self.earlier[..] } else { &[] });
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
        let is_eventful =
            |it: &Noted| !matches!(it.what, Note::Input { present: true, before: None, .. });
        let find = || self.earlier.iter().positions(is_eventful).collect();
        self.index.eventful.get_or_init(find).iter().map(|&at| &self.earlier[at])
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
