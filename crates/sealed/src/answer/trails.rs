//! Bursts, folds and waits, as clients see them. docs/reference.md describes each field.

use serde::{Deserialize, Serialize};

use super::Kind;

/// A run of changes to one key with no quiet 5 s between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Burst {
    pub from: String,
    pub to: String,
    pub before: Option<String>,
    pub after: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sentence_before: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sentence_after: Option<String>,
    pub changes: u64,
    pub first: String,
    pub last: String,
    /// It began before `from`, further back than a burst is followed. `from`, `before`, `first`
    /// and `changes` are then the node's own word.
    pub cut: bool,
    /// Its verified causes, if it is one of the bursts that are explained.
    pub causes: Vec<String>,
}

/// The changes that a folded edge skips.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folded {
    pub changes: usize,
    /// The latest of them, for `why --event`.
    pub ids: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InFlight {
    pub from: String,
    pub to: String,
    pub since: String,
    pub vertex: String,
}

/// A choice, such as where a task runs, that was made again. This is its node's own word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retry {
    pub vertex: String,
    /// The latest few, oldest first.
    pub earlier: Vec<Replaced>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replaced {
    pub id: String,
    pub tuple: String,
    /// The last instant at which it stood.
    pub until: String,
    /// The record that had ended its grounds, or what it had brought about. For `why --event`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lapse: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// Where the time was spent.
    pub node: String,
    /// The other end, if a message waited. For an earlier attempt, the node that chose again. For a
    /// hold, the node at which it was, if that is another.
    pub peer: Option<String>,
    pub kind: WaitKind,
    pub ms: u64,
    pub from: String,
    /// The vertex that waited.
    pub vertex: String,
    /// Whether only the node's own log says so.
    pub self_reported: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub work: Option<Work>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitKind {
    /// From the sender's signature until the receiver logged the message.
    InFlight,
    /// From when a message was due until its sender signed it.
    Unsent,
    /// From when a choice was allowed until the application made it, as when a task runs.
    Choice,
    /// For a link to come back.
    Reset,
    /// Behind other work at the node.
    Queued,
    /// For the change that let the rules go on, such as the end of a filter.
    Held,
}

/// What a node was busy with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// The record that most of the work followed from, or one of many like it.
    pub id: String,
    pub kind: Kind,
    pub tuple: String,
    /// How many records the node logged during the wait.
    pub records: u64,
}
