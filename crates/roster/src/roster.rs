use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Members, NodeId, PublicKey};

/// One version of the list of nodes, keys, addresses and program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// Counts from 0.
    pub version: u32,
    /// Indexed by [`NodeId`]. A later version only appends; a node that leaves is retired.
    pub nodes: Members,
    pub operators: Vec<Operator>,
    /// The text of the rules.
    pub program: String,
    pub timing: Timing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    pub key: PublicKey,
    /// `HOST:PORT`. Nodes with the same host are taken to fail together.
    pub address: String,
    pub standing: Standing,
}

/// The rack or site of each node that has one. Nodes in one rack are taken to fail together.
pub type Racks = BTreeMap<NodeId, String>;

impl Member {
    pub fn host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Active,
    /// Thrown out: peers retract what it told them, and it has no duties.
    Quarantined,
    /// Gone in good order. Its past stays answerable.
    Retired,
}

/// A key that may ask questions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operator {
    pub name: String,
    pub key: PublicKey,
    /// Whether it may also give inputs.
    pub may_write: bool,
}

/// The intervals that all nodes must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Timing {
    /// The longest that a tick lasts under load.
    pub tick_ms: u64,
    /// How often a node closes a block.
    pub block_ms: u64,
    /// How often notaries seal.
    pub seal_ms: u64,
    /// How long beliefs stand after the sender's last commitment.
    pub hold_ms: u64,
    /// How far back a question may be about.
    pub retention_ms: u64,
    /// How far behind its window a question follows causes, unless it says otherwise.
    pub lookback_ms: u64,
}

impl Default for Timing {
    fn default() -> Self {
        const DAY_MS: u64 = 86_400_000;
        Self {
            tick_ms: 50,
            block_ms: 1_000,
            seal_ms: 1_000,
            hold_ms: 6_000,
            retention_ms: 30 * DAY_MS,
            lookback_ms: 7 * DAY_MS,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the roster has no node `{name}`; the nearest name is `{nearest}`")]
pub struct UnknownNode {
    pub name: String,
    pub nearest: String,
}

impl Roster {
    pub fn member(&self, node: NodeId) -> Option<&Member> {
        self.nodes.get(node.index())
    }

    pub fn members(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        (0..=u16::MAX).map(NodeId).zip(self.nodes.iter())
    }

    pub fn active(&self) -> impl Iterator<Item = NodeId> {
        self.members().map(|(node, _)| node).filter(|&node| self.is_active(node))
    }

    pub fn is_retired(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| member.standing == Standing::Retired)
    }

    pub fn is_active(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| member.standing == Standing::Active)
    }

    /// A liar can log any number as a node, so one that the roster lacks gets a name too.
    pub fn name(&self, node: NodeId) -> String {
        self.member(node).map_or_else(|| format!("#{}", node.0), |member| member.name.clone())
    }

    pub fn find(&self, name: &str) -> Result<NodeId, UnknownNode> {
        let found = self.members().find(|(_, member)| member.name == name);
        found.map(|(node, _)| node).ok_or_else(|| {
            let names = self.nodes.iter().map(|member| &member.name);
            // Each comparison costs the product of the two lengths.
            let start = &name[..name.floor_char_boundary(64)];
            let plain = |name: &str| name.replace(|c: char| !c.is_alphanumeric(), "");
            let distance =
                |it: &&String| (plain(it) != plain(start), strsim::levenshtein(start, it));
            let nearest = names.min_by_key(distance);
            UnknownNode { name: name.to_owned(), nearest: nearest.cloned().unwrap_or_default() }
        })
    }
}
