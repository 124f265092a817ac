use serde::{Deserialize, Serialize};

/// A node's place in the roster. Numbers are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

impl NodeId {
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

/// The number of records before a given one in its node's log.
pub type Position = u64;

/// One run of a node's process, drawn at random when it starts.
///
/// A node can lose its disk between runs, so only a contradiction within one is a lie.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation(pub [u8; 8]);
