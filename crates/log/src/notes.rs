//! A node's notes: its inputs and its resets, which are all that a settled fleet's state follows from.

use inquest_roster::NodeId;
use inquest_rules::Tuple;
use serde::{Deserialize, Serialize};

use crate::ResetReason;

/// What one record of a log adds to the notes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// `tuple` is the key alone unless `present`. `before` is what it replaced or removed.
    Input { tuple: Tuple, present: bool, before: Option<Tuple> },
    /// The session from `peer` ended, and took beliefs with it.
    Reset { peer: NodeId, reason: ResetReason },
    /// The first batch from `peer` after such a reset.
    Opened { peer: NodeId },
}
