//! What a node signs about its log, beside its heads.

use inquest_log::{PageId, PageRef};
use inquest_roster::{Hash, NodeId, Statement, Time};
use serde::{Deserialize, Serialize};

use super::fault::Finding;

/// "These are pages of the log with this root."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    pub root: Hash,
    /// Covers each page's id and the hash of its content, in the order of the reply.
    pub(crate) digest: Hash,
}

impl Served {
    pub fn of(root: Hash, pages: &[(PageId, Hash)]) -> Self {
        Self { root, digest: Hash::of_value("served pages", pages) }
    }
}

impl Statement for Served {
    const KIND: &'static str = "served";
}

/// "I cannot read this page of `owner`'s log." Evidence only if `owner` signs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Damaged {
    pub owner: NodeId,
    pub page: PageRef,
}

impl Statement for Damaged {
    const KIND: &'static str = "damaged";
}

/// "From `from` to `until`, my log lacks writes that I had taken."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LostSpan {
    /// The log is whole up to and with this time.
    pub from: Time,
    pub until: Time,
}

impl LostSpan {
    /// How many are kept under one key. With that many, any other may have been dropped.
    pub const MOST_KEPT: usize = 48;

    pub fn bears_on(&self, scope: &crate::Scope) -> bool {
        self.from < scope.to && scope.from <= self.until
    }

    pub(super) fn finding(&self) -> Finding {
        let statement = format!("its log lacks writes from {} to {}", self.from, self.until);
        Finding::loss("went on without writes that it may have confirmed", [statement])
    }
}

impl Statement for LostSpan {
    const KIND: &'static str = "lost span";
}
