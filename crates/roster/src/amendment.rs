//! A roster version as its difference from the one before, small enough to travel in every file.

use serde::{Deserialize, Serialize};

use crate::{Member, NodeId, Operator, Roster, Signature, Timing};

/// It means nothing until [`Rosters::amended`](crate::Rosters::amended) has checked its signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    pub(crate) changes: Changes,
    /// The root's, on the whole version.
    pub(crate) signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Changes {
    /// The members that are new or changed, by ascending node.
    pub nodes: Vec<(NodeId, Member)>,
    operators: Option<Vec<Operator>>,
    program: Option<String>,
    timing: Timing,
}

impl Changes {
    pub fn between(old: &Roster, new: &Roster) -> Self {
        let changed = new.nodes.changed_since(&old.nodes);
        Self {
            nodes: changed.map(|(at, member)| (NodeId(at as u16), member.clone())).collect(),
            operators: (new.operators != old.operators).then(|| new.operators.clone()),
            program: (new.program != old.program).then(|| new.program.clone()),
            timing: new.timing,
        }
    }

    pub fn applied_to(&self, old: &Roster) -> Roster {
        let mut nodes = old.nodes.clone();
        for (node, member) in &self.nodes {
            match node.index() < nodes.len() {
                true => nodes[node.index()] = member.clone(),
                false => nodes.push(member.clone()),
            }
        }
        Roster {
            version: old.version + 1,
            nodes,
            operators: self.operators.as_ref().unwrap_or(&old.operators).clone(),
            program: self.program.as_ref().unwrap_or(&old.program).clone(),
            timing: self.timing,
        }
    }
}
