//! A roster version as its difference from the one before, small enough to travel in every file.

use serde::{Deserialize, Serialize};

use crate::era::Recovery;
use crate::{
    Archive, Cut, Era, Format, Hash, LeftBranch, Member, NodeId, Operator, Roster, Signature,
    Signed, Time, Timing,
};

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
    pub(crate) notes: Notes,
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

/// What a version says about logs, seals and racks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Notes {
    pub log_ends: LogEnds,
    pub recovery: Option<Recovery>,
    /// The nodes that are in another rack now, or in none.
    pub racks: Vec<(NodeId, Option<String>)>,
    /// They are encoded after the rest, and only from the fourth format on.
    #[serde(skip)]
    pub branches: Vec<LeftBranch>,
    /// By ascending node. They follow those, from the fifth format on.
    #[serde(skip)]
    pub cuts: Vec<Cut>,
    /// It follows those, in a version that has one.
    #[serde(skip)]
    pub archive: Option<Archive>,
}

/// Without notes, it is encoded as in release 0.2.0.
#[derive(Serialize, Deserialize)]
struct Wire(Vec<(NodeId, Member)>, Option<Vec<Operator>>, Rest, Timing, Signature);

#[derive(Serialize, Deserialize)]
enum Rest {
    None,
    Program(String),
    LogEnds(Option<String>, LogEnds),
    Notes(Option<String>, Notes),
    Branches(Option<String>, Notes, Vec<LeftBranch>),
    Cuts(Option<String>, Notes, Vec<LeftBranch>, Vec<Cut>),
    Archive(Option<String>, Notes, Vec<LeftBranch>, Vec<Cut>, Archive),
}

impl Notes {
    pub fn of(log_ends: LogEnds) -> Self {
        Self { log_ends, ..Self::default() }
    }

    pub fn era(&self) -> Option<&Era> {
        self.recovery.as_ref()?.era.as_ref()
    }

    /// The earliest format that has a place for them.
    pub fn format(&self) -> Format {
        match self {
            Self { cuts, archive, .. } if !cuts.is_empty() || archive.is_some() => Format::Fifth,
            Self { branches, .. } if !branches.is_empty() => Format::Fourth,
            Self { recovery: Some(_), .. } => Format::Third,
            Self { racks, .. } if !racks.is_empty() => Format::Third,
            Self { log_ends, .. } if !log_ends.is_empty() => Format::Second,
            _ => Format::First,
        }
    }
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
    fn from(Amendment { changes, notes, signature }: Amendment) -> Self {
        let rest = match notes.format() {
            Format::First => changes.program.map_or(Rest::None, Rest::Program),
            Format::Second => Rest::LogEnds(changes.program, notes.log_ends),
            Format::Third => Rest::Notes(changes.program, notes),
            Format::Fourth => Rest::Branches(changes.program, notes.clone(), notes.branches),
            Format::Fifth | Format::Sixth => match notes.clone() {
                Notes { branches, cuts, archive: None, .. } => {
                    Rest::Cuts(changes.program, notes, branches, cuts)
                }
                Notes { branches, cuts, archive: Some(archive), .. } => {
                    Rest::Archive(changes.program, notes, branches, cuts, archive)
                }
            },
        };
        Self(changes.nodes, changes.operators, rest, changes.timing, signature)
    }
}

impl From<Wire> for Amendment {
    fn from(Wire(nodes, operators, rest, timing, signature): Wire) -> Self {
        let (program, notes) = match rest {
            Rest::None => (None, Notes::default()),
            Rest::Program(program) => (Some(program), Notes::default()),
            Rest::LogEnds(program, log_ends) => (program, Notes::of(log_ends)),
            Rest::Notes(program, notes) => (program, notes),
            Rest::Branches(program, notes, branches) => (program, Notes { branches, ..notes }),
            Rest::Cuts(program, notes, branches, cuts) => {
                (program, Notes { branches, cuts, ..notes })
            }
            Rest::Archive(program, notes, branches, cuts, archive) => {
                (program, Notes { branches, cuts, archive: Some(archive), ..notes })
            }
        };
        Self { changes: Changes { nodes, operators, program, timing }, notes, signature }
    }
}
