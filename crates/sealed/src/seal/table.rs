//! The rows of a seal, and the hash tree that proves one of them alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_roster::{Hash, NodeId};
use serde::{Deserialize, Serialize};

use super::Row;

/// One row for each node that has had a head sealed. Clones share their rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Arc<Row>>", into = "Vec<Arc<Row>>")]
pub struct Table(BTreeMap<NodeId, Arc<Row>>);

/// A binary hash tree with a leaf for every possible [`NodeId`]. An empty subtree hashes to zero.
#[derive(Clone, Debug)]
pub struct Tree {
    /// Leaves first, each level without its trailing empty subtrees.
    levels: Vec<Vec<Hash>>,
}

const DEPTH: usize = u16::BITS as usize;

impl Table {
    pub fn row(&self, node: NodeId) -> Option<&Row> {
        self.0.get(&node).map(Arc::as_ref)
    }

    /// In order of node.
    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.0.values().map(Arc::as_ref)
    }

    /// Replaces the row of the head's signer.
    pub fn insert(&mut self, row: Row) {
        self.0.insert(row.head.signer, Arc::new(row));
    }

    pub fn tree(&self) -> Tree {
        let width = self.0.last_key_value().map_or(0, |(node, _)| node.index() + 1);
        let mut leaves = vec![Hash::default(); width];
        for (node, row) in &self.0 {
            leaves[node.index()] = leaf(row);
        }
        let mut levels = vec![leaves];
        for depth in 0..DEPTH {
            let pairs = levels[depth].chunks(2);
            levels.push(pairs.map(|pair| parent(at(pair, 0), at(pair, 1))).collect());
        }
        Tree { levels }
    }
}

impl FromIterator<Row> for Table {
    fn from_iter<I: IntoIterator<Item = Row>>(rows: I) -> Self {
        Self(rows.into_iter().map(|row| (row.head.signer, Arc::new(row))).collect())
    }
}

impl TryFrom<Vec<Arc<Row>>> for Table {
    type Error = &'static str;

    fn try_from(rows: Vec<Arc<Row>>) -> Result<Self, Self::Error> {
        if !rows.is_sorted_by(|a, b| a.head.signer < b.head.signer) {
            return Err("the rows of a seal are out of order");
        }
        Ok(Self(rows.into_iter().map(|row| (row.head.signer, row)).collect()))
    }
}

impl From<Table> for Vec<Arc<Row>> {
    fn from(table: Table) -> Self {
        table.0.into_values().collect()
    }
}

impl Tree {
    pub fn root(&self) -> Hash {
        at(&self.levels[DEPTH], 0)
    }

    /// The siblings on the way from a node's leaf to the root.
    pub fn path(&self, node: NodeId) -> Vec<Hash> {
        (0..DEPTH).map(|depth| at(&self.levels[depth], (node.index() >> depth) ^ 1)).collect()
    }

    /// The hashes that it takes to work out the root from the `kept` rows, level by level from the leaves.
    pub(super) fn siblings(&self, kept: &Table) -> Vec<Hash> {
        let mut siblings = Vec::new();
        climb(kept, |depth, index| {
            siblings.push(at(&self.levels[depth], index));
            siblings.last().copied()
        });
        siblings
    }

    /// Whether the tree with this root has the `kept` rows.
    pub(super) fn proves(root: Hash, kept: &Table, siblings: &[Hash]) -> bool {
        let mut siblings = siblings.iter().copied();
        let top = climb(kept, |_, _| siblings.next());
        top.is_some_and(|top| top.iter().all(|it| it.1 == root)) && siblings.next().is_none()
    }

    pub(super) fn root_from(node: NodeId, row: Option<&Row>, path: &[Hash]) -> Option<Hash> {
        let path: &[Hash; DEPTH] = path.try_into().ok()?;
        let climb = |hash, (depth, &sibling): (usize, &Hash)| match (node.index() >> depth) & 1 {
            0 => parent(hash, sibling),
            _ => parent(sibling, hash),
        };
        Some(path.iter().enumerate().fold(row.map(leaf).unwrap_or_default(), climb))
    }
}

/// The top level over some rows: the root, unless there are none. `sibling` gives the other hashes by
/// their depth and index.
fn climb(
    rows: &Table,
    mut sibling: impl FnMut(usize, usize) -> Option<Hash>,
) -> Option<Vec<(usize, Hash)>> {
    let mut level = Vec::from_iter(rows.rows().map(|row| (row.head.signer.index(), leaf(row))));
    for depth in 0..DEPTH {
        let join = |pair: &[(usize, Hash)]| {
            let hash = match *pair {
                [(_, left), (_, right)] => parent(left, right),
                [(index, left)] if index % 2 == 0 => parent(left, sibling(depth, index + 1)?),
                _ => parent(sibling(depth, pair[0].0 - 1)?, pair[0].1),
            };
            Some((pair[0].0 / 2, hash))
        };
        level = level.chunk_by(|a, b| a.0 / 2 == b.0 / 2).map(join).collect::<Option<_>>()?;
    }
    Some(level)
}

fn at(level: &[Hash], index: usize) -> Hash {
    level.get(index).copied().unwrap_or_default()
}

fn leaf(row: &Row) -> Hash {
    Hash::of_value("seal row", row)
}

fn parent(left: Hash, right: Hash) -> Hash {
    if left == Hash::default() && right == Hash::default() {
        return Hash::default();
    }
    Hash::of("seal rows", [left.0, right.0].as_flattened())
}
