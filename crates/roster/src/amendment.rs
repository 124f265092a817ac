//! A roster version as its difference from the one before, small enough to travel in every file.

use serde::{Deserialize, Serialize};

use crate::{Hash, Member, NodeId, Operator, Roster, Signature, Signed, Time, Timing};

/// How far the logs were sealed of nodes that a version takes out, or lets back in. For one that it
/// takes out, also the head that was sealed then.
pub type LogEnds = Vec<(NodeId, Time, Option<NotedHead>)>;

/// The hash of a signed head. Once its key is out, the signature no longer shows that it was sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotedHead(#[serde(with = "hex")] [u8; 32]);

impl NotedHead {
    pub fn of(head: &Signed<impl Serialize>) -> Self {
        Self(Hash::of_value("noted head", head).0)
    }
}

/// It means nothing until [`Rosters::amended`](crate::Rosters::amended) has checked its signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Wire", into = "Wire")]
pub struct Amendment {
    pub(crate) changes: Changes,
    pub(crate) log_ends: LogEnds,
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

/// Without log ends, it is encoded as in release 0.2.0.
#[derive(Serialize, Deserialize)]
struct Wire(Vec<(NodeId, Member)>, Option<Vec<Operator>>, Rest, Timing, Signature);

#[derive(Serialize, Deserialize)]
enum Rest {
    None,
    Program(String),
    LogEnds(Option<String>, LogEnds),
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

impl From<Amendment> for Wire {
    fn from(Amendment { changes, log_ends, signature }: Amendment) -> Self {
        let rest = match log_ends.is_empty() {
            true => changes.program.map_or(Rest::None, Rest::Program),
            false => Rest::LogEnds(changes.program, log_ends),
        };
        Self(changes.nodes, changes.operators, rest, changes.timing, signature)
    }
}

impl From<Wire> for Amendment {
    fn from(Wire(nodes, operators, rest, timing, signature): Wire) -> Self {
        let (program, log_ends) = match rest {
            Rest::None => (None, Vec::new()),
            Rest::Program(program) => (Some(program), Vec::new()),
            Rest::LogEnds(program, log_ends) => (program, log_ends),
        };
        Self { changes: Changes { nodes, operators, program, timing }, log_ends, signature }
    }
}
