//! A list whose clones share all but the parts that they write to.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use inquest_roster::NodeId;

const CHUNK: usize = 32;

/// One item for each node.
#[derive(Clone)]
pub(super) struct Chunked<T> {
    chunks: Vec<Arc<[T; CHUNK]>>,
    len: usize,
}

impl<T: Clone> Chunked<T> {
    pub fn new(item: &T, len: usize) -> Self {
        let chunk = Arc::new(std::array::from_fn(|_| item.clone()));
        Self { chunks: vec![chunk; len.div_ceil(CHUNK)], len }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn get(&self, node: NodeId) -> Option<&T> {
        (node.index() < self.len).then(|| &self[node])
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().flat_map(|it| it.iter()).take(self.len)
    }

    /// The nodes whose items it does not share with a list of the same length.
    pub fn apart_from(&self, other: &Self) -> impl Iterator<Item = NodeId> {
        let pairs = self.chunks.iter().zip(&other.chunks).enumerate();
        let apart = pairs.filter(|(_, (one, other))| !Arc::ptr_eq(one, other));
        let places = apart.flat_map(|(at, _)| at * CHUNK..self.len.min((at + 1) * CHUNK));
        places.map(|at| NodeId(at as u16))
    }
}

impl<T> Chunked<Arc<T>> {
    /// The nodes that had other items in an `old` list.
    pub fn replaced_since(&self, old: &Self) -> impl Iterator<Item = NodeId> {
        self.apart_from(old).filter(move |&node| !Arc::ptr_eq(&self[node], &old[node]))
    }
}

impl<T: Clone + PartialEq> PartialEq for Chunked<T> {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.apart_from(other).all(|node| self[node] == other[node])
    }
}

impl<T> Index<NodeId> for Chunked<T> {
    type Output = T;

    #[inline]
    fn index(&self, node: NodeId) -> &T {
        &self.chunks[node.index() / CHUNK][node.index() % CHUNK]
    }
}

impl<T: Clone> IndexMut<NodeId> for Chunked<T> {
    #[inline]
    fn index_mut(&mut self, node: NodeId) -> &mut T {
        &mut Arc::make_mut(&mut self.chunks[node.index() / CHUNK])[node.index() % CHUNK]
    }
}
