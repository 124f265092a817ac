//! Every node's tuples, and the meter on reading them.

use std::cell::Cell;
use std::cmp::Ordering;
use std::collections::{BTreeSet, btree_set};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use inquest_roster::NodeId;
use inquest_roster::short::{copy, order, same};

use super::Slice;
use super::chunked::Chunked;
use super::index::{Group, Indexes};
use crate::expr::Env;
use crate::plan::Probe;
use crate::rule::Rule;
use crate::solve::{Row, Rows, Scratch, Solver, Source};
use crate::{Table, Tuple};

/// A table with more rows than this is not passed over in search of a few.
const FEW_ROWS: usize = 64;

/// By the place of a space. Clones of a model share it until one of them writes.
pub(super) type NodeRows = Arc<[BTreeSet<ByKey>]>;

#[derive(Clone)]
pub(super) struct Tables {
    pub nodes: Chunked<NodeRows>,
    indexes: Indexes,
    /// By space. Place 0 stays empty, for spaces outside the slice.
    places: [u8; 256],
    /// How many more lookups and rows may be read. At zero, the rules are given no more rows.
    pub work_left: Cell<u64>,
}

/// One node's tuples, as the rules read them.
pub(super) struct At<'a>(pub &'a Tables, pub NodeId);

pub(super) struct Listed<'a> {
    rows: Found<'a>,
    work_left: &'a Cell<u64>,
}

enum Found<'a> {
    One(Option<&'a Tuple>),
    /// Those that start with the bytes of this key.
    From(btree_set::Range<'a, ByKey>, ByKey),
    /// Those of a group, after the one that was given last.
    Within(&'a BTreeSet<ByKey>, Group, Option<&'a ByKey>),
}

/// With the first bytes of its key after the space, which mostly decide the order.
#[derive(Clone)]
pub(super) struct ByKey(Tuple, u64);

impl Tables {
    pub fn new(slice: &Slice, nodes: usize) -> Self {
        let (mut places, mut last) = ([0; 256], 0);
        for space in (0..=u8::MAX).filter(|&space| slice.has_space(space)) {
            last += 1;
            places[usize::from(space)] = last;
        }
        let empty = NodeRows::from(vec![BTreeSet::new(); usize::from(last) + 1]);
        let (nodes, indexes) = (Chunked::new(&empty, nodes), Indexes::default());
        Self { nodes, indexes, places, work_left: Cell::new(0) }
    }

    pub fn restore(&mut self, nodes: Chunked<NodeRows>) {
        (self.nodes, self.indexes) = (nodes, Indexes::default());
    }

    #[inline]
    pub fn get(&self, node: NodeId, key: &[u8]) -> Option<&Tuple> {
        let rows = self.rows(node, *key.first()?).filter(|rows| !rows.is_empty())?;
        rows.get(&ByKey::new(Tuple::new(key, &[]))).map(|row| &row.0)
    }

    /// The tuples whose keys start with `prefix`, which has at least the space.
    pub fn starting_with<'a>(
        &'a self,
        node: NodeId,
        prefix: &[u8],
    ) -> impl Iterator<Item = &'a Tuple> + use<'a> {
        let rows = prefix.first().and_then(|&space| self.rows(node, space));
        let first = ByKey::new(Tuple::new(prefix, &[]));
        rows.map(|rows| Found::From(rows.range(&first..), first)).into_iter().flatten()
    }

    pub fn all_of(&self, node: NodeId) -> impl Iterator<Item = &Tuple> {
        self.nodes[node].iter().flatten().map(|row| &row.0)
    }

    #[inline]
    pub fn is_empty(&self, node: NodeId, space: u8) -> bool {
        self.rows(node, space).is_none_or(BTreeSet::is_empty)
    }

    /// For a node and a key that the model has. Returns what stood there.
    #[inline]
    pub fn set(&mut self, node: NodeId, tuple: Tuple, is_present: bool) -> Option<Tuple> {
        let place = usize::from(self.places[usize::from(tuple.space())]);
        let (rows, row) = (&mut Arc::make_mut(&mut self.nodes[node])[place], ByKey::new(tuple));
        self.indexes.set(node, &row, is_present);
        if is_present { rows.replace(row) } else { rows.take(&row) }.map(|row| row.0)
    }

    #[inline]
    pub fn spend(&self, work: u64) {
        self.work_left.update(|left| left.saturating_sub(work));
    }

    #[inline]
    fn rows(&self, node: NodeId, space: u8) -> Option<&BTreeSet<ByKey>> {
        self.nodes.get(node)?.get(usize::from(self.places[usize::from(space)]))
    }
}

impl At<'_> {
    /// What some rules give for a key, from all its candidates.
    pub fn best<'r>(
        &self,
        table: &Table,
        rules: impl Iterator<Item = &'r Rule>,
        (key, gone): (&Tuple, &[Tuple]),
        scratch: &mut Scratch,
    ) -> Option<Tuple> {
        let (columns, mut best) = (&key.key()[1..], None);
        for rule in rules {
            let mut solver = Solver { gone, ..Solver::new(rule, self.1, self, scratch) };
            if rule.head.assume_bytes(columns, rule.body.known, &mut solver.scratch.env).is_some() {
                solver.solve(&rule.by_key, |it| _ = table.keep_better(&mut best, it.head()));
            }
        }
        best
    }
}

impl Source for At<'_> {
    fn solves_sums(&self) -> bool {
        true
    }

    type Rows<'a>
        = Listed<'a>
    where
        Self: 'a;

    #[inline]
    fn rows(&self, probe: &Probe, env: &Env) -> Listed<'_> {
        let Self(tables, node) = *self;
        let rows = tables.rows(node, probe.atom.space).filter(|rows| !rows.is_empty());
        let found = rows.map_or(Found::One(None), |rows| {
            let leading = ((1 << probe.given.trailing_ones()) - 1) & probe.atom.key_mask();
            if rows.len() > FEW_ROWS && leading != probe.given & probe.atom.key_mask() {
                let group = tables.indexes.group((node, rows), probe, env);
                return group.map_or(Found::One(None), |it| Found::Within(rows, it, None));
            }
            let mut first = Tuple::EMPTY;
            probe.atom.project(leading, env, first.bytes_mut());
            first.end_key();
            let first = ByKey::new(first);
            match leading == probe.atom.key_mask() {
                true => Found::One(rows.get(&first).map(|row| &row.0)),
                false => Found::From(rows.range(&first..), first),
            }
        });
        Listed { rows: found, work_left: &tables.work_left }
    }
}

impl Rows for Listed<'_> {
    #[inline]
    fn next_row(&mut self) -> Option<Row<'_>> {
        self.work_left.set(self.work_left.get().checked_sub(1)?);
        self.rows.next().map(|tuple| Row { position: 0, tuple })
    }
}

impl<'a> Iterator for Found<'a> {
    type Item = &'a Tuple;

    #[inline]
    fn next(&mut self) -> Option<&'a Tuple> {
        match self {
            Self::One(row) => row.take(),
            Self::From(rows, ByKey(first, _)) => rows.next().map(|row| &row.0).filter(|row| {
                row.key().get(..first.key().len()).is_some_and(|start| same(start, first.key()))
            }),
            Self::Within(rows, group, last) => {
                let next = group.range((last.map_or(Unbounded, Excluded), Unbounded)).next()?;
                *last = rows.get(next);
                last.map(ByKey::tuple)
            }
        }
    }
}

impl ByKey {
    pub fn tuple(&self) -> &Tuple {
        &self.0
    }

    #[inline]
    fn new(tuple: Tuple) -> Self {
        let columns = tuple.key().get(1..).unwrap_or_default();
        let mut word = [0; 8];
        copy(&mut word, &columns[..columns.len().min(8)]);
        Self(tuple, u64::from_be_bytes(word))
    }
}

impl Ord for ByKey {
    #[inline(always)]
    fn cmp(&self, other: &Self) -> Ordering {
        self.1.cmp(&other.1).then_with(|| order(self.0.key(), other.0.key()))
    }
}

impl PartialOrd for ByKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for ByKey {
    fn eq(&self, other: &Self) -> bool {
        same(self.0.key(), other.0.key())
    }
}

impl Eq for ByKey {}
