//! `roster.json`.
//!
//! In the first format it has every version whole. In later ones it has the first and the latest
//! whole, and each of the others as its changes.

use serde::{Deserialize, Serialize};

use super::{Archive, Format, RosterError, Rosters};
use crate::amendment::{Changes, Notes};
use crate::era::Recovery;
use crate::{Cut, LeftBranch, LogEnds, NodeId, PublicKey, Roster, Signature};

#[derive(Deserialize)]
struct Label {
    format: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    format: u32,
    root: PublicKey,
    versions: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    #[serde(skip_serializing_if = "Option::is_none")]
    roster: Option<Roster>,
    #[serde(skip_serializing_if = "Option::is_none")]
    changes: Option<Changes>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    log_ends: LogEnds,
    #[serde(skip_serializing_if = "Option::is_none")]
    recovery: Option<Recovery>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    racks: Vec<(NodeId, Option<String>)>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    branches: Vec<LeftBranch>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    cuts: Vec<Cut>,
    #[serde(skip_serializing_if = "Option::is_none")]
    archive: Option<Archive>,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

impl Rosters {
    pub fn from_json(text: &str) -> Result<Self, RosterError> {
        let text = text.trim_start_matches('\u{feff}');
        let Label { format } = serde_json::from_str(text)?;
        if !(Format::First as u32..=Format::LATEST as u32).contains(&format) {
            return Err(RosterError::Format(format));
        }
        let file: File = serde_json::from_str(text)?;
        let mut chain = Self::empty(file.root);
        for (number, entry) in (0..).zip(file.versions) {
            let Entry {
                roster,
                changes,
                log_ends,
                recovery,
                racks,
                branches,
                cuts,
                archive,
                signature,
            } = entry;
            let roster = match (roster, changes, chain.versions.last()) {
                (Some(roster), None, _) => roster,
                (None, Some(changes), Some(last)) => changes.applied_to(&last.roster),
                _ => return Err(RosterError::Unsigned(number)),
            };
            let signature = Signature::from_bytes(&signature).unwrap_or_default();
            let notes = Notes { log_ends, recovery, racks, branches, cuts, archive };
            chain.push(roster, notes, signature)?;
        }
        if chain.versions.is_empty() {
            return Err(RosterError::Unsigned(0));
        }
        Ok(chain)
    }

    pub fn to_json(&self) -> String {
        let (format, latest) = (self.format(), self.latest().version);
        let versions = self.versions.iter().map(|version| {
            let is_brief = format > Format::First && version.roster.version < latest;
            let changes = version.changes.clone().filter(|_| is_brief);
            Entry {
                roster: changes.is_none().then(|| version.roster.clone()),
                changes,
                log_ends: version.notes.log_ends.clone(),
                recovery: version.notes.recovery.clone(),
                racks: version.notes.racks.clone(),
                branches: version.notes.branches.clone(),
                cuts: version.notes.cuts.clone(),
                archive: version.notes.archive.clone(),
                signature: version.signature.as_bytes().to_vec(),
            }
        });
        let file = File { format: format as u32, root: self.root, versions: versions.collect() };
        serde_json::to_string_pretty(&file).expect("a roster always serializes") + "\n"
    }
}
