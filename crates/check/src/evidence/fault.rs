//! What accepted evidence proves.

use std::ops::Range;

use inquest_roster::{NodeId, Position};
use serde::{Deserialize, Serialize};

/// A proven fault. Only [`Evidence::verify`](super::Evidence::verify) makes one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Fault {
    pub node: NodeId,
    pub kind: FaultKind,
    /// The kind of offence, such as `does-not-follow`. Stable, for scripts.
    pub offence: &'static str,
    /// One sentence, which starts with the node's name.
    pub summary: String,
    /// What the node signed, in words. They cannot all be true.
    pub statements: Vec<String>,
    /// The records of the node's log that are shown to be false. Empty where the log is intact
    /// and the lie was told elsewhere, as in a false reply.
    pub disproves: Range<Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// It contradicted itself, or the rules, within one incarnation.
    Lied,
    /// It abandoned something that it had signed, or admits to damage. A lost disk looks like this.
    LostData,
}
