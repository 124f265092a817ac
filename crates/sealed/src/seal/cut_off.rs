//! A time in which the notaries heard nothing from a node, and went on without it.

use inquest_roster::Time;
use serde::{Deserialize, Serialize};

/// It covers each time that a question could be asked about before the node's next head was sealed.
/// So it never shrinks, and every later seal says the same about those times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutOff {
    /// Where the node's sealed log ended.
    pub after: Time,
    /// The last horizon before its next head. None while it is silent.
    pub until: Option<Time>,
}

impl CutOff {
    /// A node is cut off once the horizon is this far past its head.
    pub const AFTER_MS: u64 = 18_000;
    /// How many a row lists.
    pub const MAX_IN_ROW: usize = 32;

    pub fn covers(&self, time: Time) -> bool {
        self.after < time && self.until.is_none_or(|until| time <= until)
    }
}
