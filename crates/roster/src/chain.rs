//! `roster.json`: every version of the roster, chained from one root key.

use std::collections::HashSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Amendment, Duties, Hash, PublicKey, Roster, SecretKey, Signature};

const FORMAT: u32 = 1;

/// A checked chain of roster versions. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Rosters {
    root: PublicKey,
    versions: Vec<Arc<Version>>,
}

#[derive(Debug)]
struct Version {
    roster: Roster,
    signature: Signature,
    /// Covers the root key and every version up to this one.
    fingerprint: Hash,
    duties: Duties,
}

#[derive(Debug, thiserror::Error)]
pub enum RosterError {
    #[error("not a roster: {0}")]
    Syntax(#[from] serde_json::Error),
    #[error("roster format {0} is newer than this program; upgrade inquest")]
    Format(u32),
    #[error("roster version {0} is not signed by the cluster's root key")]
    Unsigned(u32),
    #[error("roster version {0} differs from the one of that number that is known here")]
    Forked(u32),
    #[error("roster version {version} is invalid: {reason}")]
    Invalid { version: u32, reason: String },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    format: u32,
    root: PublicKey,
    versions: Vec<FileVersion>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FileVersion {
    roster: Roster,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

impl Rosters {
    /// Starts a cluster with `first` as version 0.
    pub fn found(root: &SecretKey, first: Roster) -> Result<Self, RosterError> {
        Self { root: root.public(), versions: Vec::new() }.extended(root, first)
    }

    /// This chain with one more version.
    pub fn extended(&self, root: &SecretKey, next: Roster) -> Result<Self, RosterError> {
        let signature = root.sign(&self.fingerprint_with(&next).0);
        let mut chain = self.clone();
        chain.push(next, signature)?;
        Ok(chain)
    }

    /// Every version after the first, for whoever holds an earlier form of this chain.
    pub fn amendments(&self) -> impl Iterator<Item = Amendment> {
        let pairs = self.versions.iter().zip(&self.versions[1..]);
        pairs.map(|(old, new)| Amendment::between(&old.roster, &new.roster, new.signature))
    }

    /// This chain, with the versions that it lacks of another's [`Self::amendments`].
    pub fn amended(&self, amendments: &[Amendment]) -> Result<Self, RosterError> {
        if let Some(same) = self.amendments().zip(amendments).position(|(own, other)| own != *other)
        {
            return Err(RosterError::Forked(same as u32 + 1));
        }
        let mut chain = self.clone();
        for amendment in amendments.iter().skip(self.versions.len() - 1) {
            chain.push(amendment.applied_to(chain.latest()), amendment.signature)?;
        }
        Ok(chain)
    }

    pub fn from_json(text: &str) -> Result<Self, RosterError> {
        let file: File = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
        if file.format != FORMAT {
            return Err(RosterError::Format(file.format));
        }
        let mut chain = Self { root: file.root, versions: Vec::new() };
        for FileVersion { roster, signature } in file.versions {
            chain.push(roster, Signature::from_bytes(&signature).unwrap_or_default())?;
        }
        if chain.versions.is_empty() {
            return Err(RosterError::Unsigned(0));
        }
        Ok(chain)
    }

    pub fn to_json(&self) -> String {
        let versions = self.versions.iter().map(|version| FileVersion {
            roster: version.roster.clone(),
            signature: version.signature.as_bytes().to_vec(),
        });
        let file = File { format: FORMAT, root: self.root, versions: versions.collect() };
        serde_json::to_string_pretty(&file).expect("a roster always serializes") + "\n"
    }

    /// The cluster's identity: the fingerprint of version 0.
    pub fn cluster(&self) -> Hash {
        self.versions[0].fingerprint
    }

    /// The fingerprint of the whole chain.
    pub fn fingerprint(&self) -> Hash {
        self.last().fingerprint
    }

    /// Whether this chain has all of `other`, and perhaps more.
    pub fn extends(&self, other: &Self) -> bool {
        let same_length = self.versions.get(other.versions.len() - 1);
        same_length.is_some_and(|version| version.fingerprint == other.fingerprint())
    }

    /// Whether this chain has all of `other`, and more.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.versions.len() > other.versions.len() && self.extends(other)
    }

    /// The chain as it was at `version`.
    pub fn up_to(&self, version: u32) -> Option<Self> {
        Some(Self { root: self.root, versions: self.versions.get(..=version as usize)?.to_vec() })
    }

    pub fn latest(&self) -> &Roster {
        &self.last().roster
    }

    pub fn version(&self, version: u32) -> Option<&Roster> {
        self.versions.get(version as usize).map(|version| &version.roster)
    }

    /// The root's signature of a version. Nobody else can foresee it, or make a second one.
    pub fn signature(&self, version: u32) -> Option<&Signature> {
        self.versions.get(version as usize).map(|version| &version.signature)
    }

    pub fn versions(&self) -> impl Iterator<Item = &Roster> {
        self.versions.iter().map(|version| &version.roster)
    }

    /// Duties under the latest version.
    pub fn duties(&self) -> &Duties {
        &self.last().duties
    }

    pub fn duties_at(&self, version: u32) -> Option<&Duties> {
        self.versions.get(version as usize).map(|version| &version.duties)
    }

    fn last(&self) -> &Version {
        self.versions.last().expect("a chain is never empty")
    }

    fn fingerprint_with(&self, next: &Roster) -> Hash {
        let previous = self.versions.last().map(|version| version.fingerprint);
        Hash::of_value("roster", &(self.root, previous, next))
    }

    fn push(&mut self, roster: Roster, signature: Signature) -> Result<(), RosterError> {
        let version = roster.version;
        let fingerprint = self.fingerprint_with(&roster);
        if self.root.is_weak() || !self.root.verifies(&fingerprint.0, &signature) {
            return Err(RosterError::Unsigned(version));
        }
        self.admits(&roster).map_err(|reason| RosterError::Invalid { version, reason })?;
        let duties = Duties::of(&roster);
        self.versions.push(Arc::new(Version { roster, signature, fingerprint, duties }));
        Ok(())
    }

    fn admits(&self, next: &Roster) -> Result<(), String> {
        if next.version as usize != self.versions.len() {
            return Err(format!("version {} comes next", self.versions.len()));
        }
        if next.active().next().is_none() || next.nodes.len() > usize::from(u16::MAX) {
            return Err("a cluster has from 1 to 65,535 nodes".into());
        }
        let (mut names, mut keys) = (HashSet::new(), HashSet::new());
        let nodes = next.nodes.iter().map(|node| (&node.name, node.key));
        let operators = next.operators.iter().map(|operator| (&operator.name, operator.key));
        for (name, key) in nodes.chain(operators) {
            if !names.insert(name) || !keys.insert(key) {
                return Err(format!("the name or key of `{name}` is used twice"));
            }
            if key.is_weak() {
                return Err(format!("anyone can sign for the key of `{name}`; make a real one"));
            }
        }
        let earlier = self.versions.last().map_or(&[][..], |version| &version.roster.nodes);
        for (index, old) in earlier.iter().enumerate() {
            if next.nodes.get(index).is_none_or(|new| new.name != old.name) {
                return Err(format!("`{}` lost its place; retire a node instead", old.name));
            }
        }
        Ok(())
    }
}
