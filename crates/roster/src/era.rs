//! What the root key signs after a rollback of the notaries.

use serde::{Deserialize, Serialize};

use crate::{Hash, NodeId, Position, Time};

/// The table that sealing starts again from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Era {
    pub height: u64,
    pub time: Time,
    /// The latest one that was found to have been sealed.
    pub horizon: Time,
    #[serde(with = "HexHash")]
    pub table: Hash,
    /// The nodes that did not answer the survey. Their disks may fill doubts.
    pub unheard: Vec<NodeId>,
}

/// A span in which a node's log may lack confirmed writes. It is whole up to and with `from`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Doubt {
    pub node: NodeId,
    pub from: Time,
    pub until: Time,
}

/// A branch of a log that may have been sealed, and that an era has not gone on from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LeftBranch {
    pub node: NodeId,
    /// It is read for later times. That is where it parts from the log, or where the log stopped before it began.
    pub from: Time,
    /// Its signed head, encoded.
    #[serde(with = "hex")]
    pub head: Vec<u8>,
    pub keepers: Vec<NodeId>,
}

/// Where an era goes on with a log that may have been longer. Later positions may have been used before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    pub node: NodeId,
    pub end: Position,
    /// The roster version of its head there. After a late disk, that is from before an earlier era.
    pub version: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Recovery {
    pub era: Option<Era>,
    /// They replace those of earlier versions.
    pub doubts: Vec<Doubt>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Hash")]
struct HexHash(#[serde(with = "hex")] [u8; 32]);
