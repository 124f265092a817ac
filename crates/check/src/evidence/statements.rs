//! What a node signs when it serves its log.

use inquest_log::{PageId, PageRef};
use inquest_roster::{Hash, NodeId, Statement};
use serde::{Deserialize, Serialize};

/// "These are pages of the log with this root."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    pub root: Hash,
    /// Covers each page's id and the hash of its content, in the order of the reply.
    pub digest: Hash,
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
