//! Every node's tuples, and the meter on reading them.

use std::cell::Cell;
use std::cmp::Ordering;
use std::collections::{BTreeSet, btree_set};

use inquest_roster::NodeId;
use inquest_roster::short::{order, same};

use super::Slice;
use crate::Tuple;
use crate::expr::Env;
use crate::plan::Probe;
use crate::solve::{Row, Rows, Source};

#[derive(Clone)]
pub(super) struct Tables {
    /// By node, and then by the place of a space. Place 0 stays empty, for spaces outside the slice.
    rows: Vec<BTreeSet<ByKey>>,
    places: [u8; 256],
    width: usize,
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
}

#[derive(Clone)]
struct ByKey(Tuple);

impl Tables {
    pub fn new(slice: &Slice, nodes: usize) -> Self {
        let (mut places, mut last) = ([0; 256], 0);
        for space in (0..=u8::MAX).filter(|&space| slice.has_space(space)) {
            last += 1;
            places[usize::from(space)] = last;
        }
        let width = usize::from(last) + 1;
        let rows = std::iter::repeat_with(BTreeSet::new).take(nodes * width).collect();
        Self { rows, places, width, work_left: Cell::new(0) }
    }

    #[inline]
    pub fn get(&self, node: NodeId, key: &[u8]) -> Option<&Tuple> {
        let rows = self.rows.get(self.place(node, *key.first()?))?;
        rows.get(&ByKey(Tuple::new(key, &[]))).map(|row| &row.0)
    }

    /// The tuples whose keys start with `prefix`, which has at least the space.
    pub fn starting_with<'a>(
        &'a self,
        node: NodeId,
        prefix: &[u8],
    ) -> impl Iterator<Item = &'a Tuple> + use<'a> {
        let rows = prefix.first().and_then(|&space| self.rows.get(self.place(node, space)));
        let first = ByKey(Tuple::new(prefix, &[]));
        rows.map(|rows| Found::From(rows.range(&first..), first)).into_iter().flatten()
    }

    #[inline]
    pub fn is_empty(&self, node: NodeId, space: u8) -> bool {
        self.rows[self.place(node, space)].is_empty()
    }

    /// For a node and a key that the model has. Returns what stood there.
    #[inline]
    pub fn set(&mut self, node: NodeId, tuple: Tuple, is_present: bool) -> Option<Tuple> {
        let place = self.place(node, tuple.space());
        let (rows, row) = (&mut self.rows[place], ByKey(tuple));
        if is_present { rows.replace(row) } else { rows.take(&row) }.map(|row| row.0)
    }

    #[inline]
    pub fn spend(&self, work: u64) {
        self.work_left.update(|left| left.saturating_sub(work));
    }

    #[inline]
    fn place(&self, node: NodeId, space: u8) -> usize {
        node.index() * self.width + usize::from(self.places[usize::from(space)])
    }
}

impl Source for At<'_> {
    type Rows<'a>
        = Listed<'a>
    where
        Self: 'a;

    #[inline]
    fn rows(&self, probe: &Probe, env: &Env) -> Listed<'_> {
        let Self(tables, node) = *self;
        let rows = &tables.rows[tables.place(node, probe.atom.space)];
        let found = if rows.is_empty() {
            Found::One(None)
        } else {
            let leading = ((1 << probe.given.trailing_ones()) - 1) & probe.atom.key_mask();
            let mut first = ByKey(Tuple::EMPTY);
            probe.atom.project(leading, env, first.0.bytes_mut());
            first.0.end_key();
            match leading == probe.atom.key_mask() {
                true => Found::One(rows.get(&first).map(|row| &row.0)),
                false => Found::From(rows.range(&first..), first),
            }
        };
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
            Self::From(rows, ByKey(first)) => rows.next().map(|row| &row.0).filter(|row| {
                row.key().get(..first.key().len()).is_some_and(|start| same(start, first.key()))
            }),
        }
    }
}

impl Ord for ByKey {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        order(self.0.key(), other.0.key())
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
