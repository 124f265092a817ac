//! A roster's list of nodes. Versions share the members that they have in common.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Member;

/// Indexed by [`NodeId::index`](crate::NodeId::index).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Members(Vec<Arc<Member>>);

impl Members {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn get(&self, index: usize) -> Option<&Member> {
        self.0.get(index).map(Arc::as_ref)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Member> + Clone {
        self.0.iter().map(Arc::as_ref)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Member> {
        self.0.iter_mut().map(Arc::make_mut)
    }

    pub fn push(&mut self, member: Member) {
        self.0.push(Arc::new(member));
    }

    /// The members that are new or changed since `old`, with their places.
    pub(crate) fn changed_since(&self, old: &Self) -> impl Iterator<Item = (usize, &Member)> {
        let changed = self.0.iter().enumerate().filter(|&(at, new)| old.0.get(at) != Some(new));
        changed.map(|(at, member)| (at, member.as_ref()))
    }
}

impl Index<usize> for Members {
    type Output = Member;

    fn index(&self, index: usize) -> &Member {
        &self.0[index]
    }
}

impl IndexMut<usize> for Members {
    fn index_mut(&mut self, index: usize) -> &mut Member {
        Arc::make_mut(&mut self.0[index])
    }
}

impl FromIterator<Member> for Members {
    fn from_iter<I: IntoIterator<Item = Member>>(members: I) -> Self {
        Self(members.into_iter().map(Arc::new).collect())
    }
}

impl<const N: usize> From<[Member; N]> for Members {
    fn from(members: [Member; N]) -> Self {
        members.into_iter().collect()
    }
}

impl Extend<Member> for Members {
    fn extend<I: IntoIterator<Item = Member>>(&mut self, members: I) {
        self.0.extend(members.into_iter().map(Arc::new));
    }
}
