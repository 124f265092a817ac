//! What accepted evidence proves.

use std::ops::Range;

use inquest_log::Read;
use inquest_roster::{Incarnation, NodeId, Position};
use serde::{Deserialize, Serialize};

use crate::Cluster;

/// How the summary of a contradiction between two incarnations ends.
const RESTARTED: &str = "; it restarted in between, and may have lost its disk";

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
    pub(crate) statements: Vec<String>,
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

/// The outcome of a claim's test. Words are only put together once it is known to hold.
pub(super) type Found = Read<Option<Finding>>;

/// A fault without the name of the node.
pub(super) struct Finding {
    kind: FaultKind,
    deed: String,
    statements: Vec<String>,
    disproves: Range<Position>,
}

impl Finding {
    /// `deed` continues a sentence that starts with the node's name.
    pub fn lie(deed: impl Into<String>, statements: impl Into<Vec<String>>) -> Self {
        let (deed, statements) = (deed.into(), statements.into());
        Self { kind: FaultKind::Lied, deed, statements, disproves: 0..0 }
    }

    pub fn loss(deed: impl Into<String>, statements: impl Into<Vec<String>>) -> Self {
        Self { kind: FaultKind::LostData, ..Self::lie(deed, statements) }
    }

    pub fn disproving(self, position: Position) -> Self {
        Self { disproves: position..position.saturating_add(1), ..self }
    }

    /// Softens a contradiction between two incarnations: the node may have lost its disk.
    pub fn between(mut self, one: Incarnation, other: Incarnation) -> Self {
        if one != other {
            self.kind = FaultKind::LostData;
            self.deed += RESTARTED;
            self.disproves = 0..0;
        }
        self
    }

    pub fn against(self, cluster: &Cluster, node: NodeId, offence: &'static str) -> Fault {
        let Self { kind, deed, statements, disproves } = self;
        let summary = format!("{} {deed}", cluster.roster().name(node));
        Fault { node, kind, offence, summary, statements, disproves }
    }
}
