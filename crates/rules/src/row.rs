//! A live tuple as the solver sees it, wherever it is kept.

use inquest_roster::Position;
use inquest_roster::short::Short;

use crate::{Tuple, Type};

/// A tuple in two pieces, because the engine stores a message's key apart from its peer.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub position: Position,
    /// The key, less its last `peer_len` bytes.
    pub stem: &'a [u8],
    pub tail: &'a [u8],
    pub peer_len: usize,
}

/// The columns of a row that are yet to be read.
pub(crate) struct Unread<'a> {
    now: &'a [u8],
    later: &'a [u8],
}

impl<'a> Row<'a> {
    #[inline]
    pub fn of(position: Position, tuple: &'a Tuple) -> Self {
        Self { position, stem: tuple.key(), tail: tuple.value(), peer_len: 0 }
    }

    #[inline]
    pub fn columns(&self) -> Unread<'a> {
        Unread { now: self.stem.get(1..).unwrap_or_default(), later: self.tail }
    }

    pub fn len(&self) -> usize {
        self.stem.len() + self.tail.len()
    }

    pub fn value(&self) -> &'a [u8] {
        &self.tail[self.peer_len..]
    }

    pub fn tuple(&self) -> Tuple {
        self.with_tail(self.tail)
    }

    pub fn key(&self) -> Tuple {
        self.with_tail(&self.tail[..self.peer_len])
    }

    fn with_tail(&self, tail: &[u8]) -> Tuple {
        Tuple::from_parts(Short::joined(self.stem, tail), self.stem.len() + self.peer_len)
    }
}

impl<'a> Unread<'a> {
    #[inline]
    pub fn take(&mut self, ty: Type) -> Option<&'a [u8]> {
        if self.now.is_empty() {
            self.now = std::mem::take(&mut self.later);
        }
        ty.take(&mut self.now)
    }
}
