//! A roster version as its difference from the one before, small enough to travel in every file.

use serde::{Deserialize, Serialize};

use crate::{Member, NodeId, Operator, Roster, Signature, Timing};

/// It means nothing until [`Rosters::amended`](crate::Rosters::amended) has checked its signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// The members that are new or changed, by ascending node.
    nodes: Vec<(NodeId, Member)>,
    operators: Option<Vec<Operator>>,
    program: Option<String>,
    timing: Timing,
    /// The root's, on the whole version.
    pub(crate) signature: Signature,
}

impl Amendment {
    pub(crate) fn between(old: &Roster, new: &Roster, signature: Signature) -> Self {
        let changed = new.members().filter(|&(node, member)| old.member(node) != Some(member));
        Self {
            nodes: changed.map(|(node, member)| (node, member.clone())).collect(),
            operators: (new.operators != old.operators).then(|| new.operators.clone()),
            program: (new.program != old.program).then(|| new.program.clone()),
            timing: new.timing,
            signature,
        }
    }

    pub(crate) fn applied_to(&self, old: &Roster) -> Roster {
        let mut nodes = old.nodes.clone();
        for (node, member) in &self.nodes {
            match nodes.get_mut(node.index()) {
                Some(listed) => *listed = member.clone(),
                None => nodes.push(member.clone()),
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
