//! Keys that two branches of a log have written, in an order that nothing proves.

use inquest_roster::Time;
use inquest_rules::Tuple;
use serde::{Deserialize, Serialize};

/// A node's own word. Each stays until a client writes its key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflicts {
    /// The first few.
    pub listed: Vec<Conflict>,
    pub count: u64,
}

/// What a key holds, and what it held on the other branch. None stands for a drop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    pub kept: Option<Tuple>,
    pub other: Option<Tuple>,
    /// By the clocks of that branch.
    pub other_given: Time,
}

impl Conflicts {
    pub const MAX_LISTED: usize = 256;
}
