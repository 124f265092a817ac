//! Every version of the roster, chained from one root key.

mod archive;
mod content;
mod eras;
mod file;
mod log_ends;
mod racks;
mod stranded;

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

pub use self::archive::Archive;
use crate::amendment::{Changes, Notes};
use crate::genuine::Genuine;
use crate::{
    Amendment, Duties, Hash, LogEnds, NodeId, PublicKey, Racks, Roster, SecretKey, Signature,
    Standing, Timing,
};

/// A checked chain of roster versions. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Rosters {
    root: PublicKey,
    versions: Arc<Vec<Arc<Version>>>,
    genuine: Option<Arc<Genuine>>,
}

/// What a version means. The root's signature covers it, and a chain never goes back to an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// The only one that releases up to 0.2.0 read.
    First = 1,
    /// A node's signature covers the version's fingerprint and not just its number, and a log's
    /// witnesses are on distinct hosts.
    Second = 2,
    /// No release up to 0.3.0 reads it, so it switches on the rules that those do not follow.
    Third = 3,
    /// It adds only [left branches](crate::LeftBranch), and a chain moves to it only for one of those.
    Fourth = 4,
    /// No release up to 0.5.0 reads it. It adds [cuts](crate::Cut), and switches on the formats of
    /// seals and logs that those do not read.
    Fifth = 5,
    /// No release up to 0.6.0 reads it. It switches on the records that those would call lies.
    Sixth = 6,
}

#[derive(Debug)]
struct Version {
    roster: Roster,
    /// None for version 0.
    changes: Option<Changes>,
    notes: Notes,
    /// See [`Rosters::era_of`].
    era: u32,
    /// The last version that names an archive, or 0.
    archived: u32,
    format: Format,
    signature: Signature,
    /// Covers the root key and every version up to this one.
    fingerprint: Hash,
    racks: Arc<Racks>,
    duties: OnceLock<Arc<Duties>>,
}

/// Up to this many changed members are each compared with all the others.
const FEW_CHANGES: usize = 8;
const PAGE_BYTES: usize = 4 << 20;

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
    #[error("roster version {0} is not known here")]
    Lacks(u32),
    #[error("roster version {version} is invalid: {reason}")]
    Invalid { version: u32, reason: String },
}

impl Format {
    /// That of a new or upgraded cluster, and the last that this release reads.
    pub const LATEST: Self = Self::Sixth;
    const NEWEST_FIRST: [Self; 6] =
        [Self::Sixth, Self::Fifth, Self::Fourth, Self::Third, Self::Second, Self::First];
}

impl Rosters {
    /// Starts a cluster with `first` as version 0, in the latest format.
    pub fn found(root: &SecretKey, first: Roster) -> Result<Self, RosterError> {
        Self::found_in(Format::LATEST, root, first)
    }

    pub fn found_in(format: Format, root: &SecretKey, first: Roster) -> Result<Self, RosterError> {
        Self::empty(root.public()).extended_in(format, root, first)
    }

    /// This chain with one more version, in the [next format](Self::next_format).
    pub fn extended(&self, root: &SecretKey, next: Roster) -> Result<Self, RosterError> {
        self.extended_in(self.next_format(), root, next)
    }

    pub fn extended_in(
        &self,
        format: Format,
        root: &SecretKey,
        next: Roster,
    ) -> Result<Self, RosterError> {
        self.extended_noting(format, root, next, LogEnds::new())
    }

    /// The first format has no place for `log_ends`, and leaves them out.
    pub fn extended_noting(
        &self,
        format: Format,
        root: &SecretKey,
        next: Roster,
        mut log_ends: LogEnds,
    ) -> Result<Self, RosterError> {
        log_ends.retain(|_| format > Format::First);
        self.extended_with(format, root, next, Notes::of(log_ends))
    }

    fn extended_with(
        &self,
        format: Format,
        root: &SecretKey,
        next: Roster,
        notes: Notes,
    ) -> Result<Self, RosterError> {
        let changes = self.versions.last().map(|last| Changes::between(&last.roster, &next));
        let fingerprint = self.fingerprint_with(format, &next, changes.as_ref(), &notes);
        let mut chain = self.clone();
        chain.push(next, notes, root.sign(&fingerprint.0))?;
        Ok(chain)
    }

    /// Every version after the first, for whoever holds an earlier form of this chain.
    pub fn amendments(&self) -> impl Iterator<Item = Amendment> {
        self.amendments_after(0)
    }

    /// The versions after `known`.
    pub fn amendments_after(&self, known: u32) -> impl Iterator<Item = Amendment> {
        self.versions.iter().skip(known as usize).skip(1).filter_map(|version| {
            let (changes, notes) = (version.changes.clone()?, version.notes.clone());
            Some(Amendment { changes, notes, signature: version.signature })
        })
    }

    /// As many of the versions after `known` as fit one message, and at least one if there is any.
    pub fn page_after(&self, known: u32) -> Vec<Amendment> {
        self.page_within(known, PAGE_BYTES)
    }

    /// The same for a message of at most so many bytes.
    pub fn page_within(&self, known: u32, most_bytes: usize) -> Vec<Amendment> {
        let mut bytes = 0;
        let fits = |amendment: &Amendment| {
            let is_first = bytes == 0;
            bytes += crate::encode(amendment).len();
            is_first || bytes <= most_bytes
        };
        self.amendments_after(known).take_while(fits).collect()
    }

    /// This chain, with the versions that it lacks of another's [`Self::amendments`].
    pub fn amended(&self, amendments: &[Amendment]) -> Result<Self, RosterError> {
        self.amended_after(0, amendments)
    }

    /// This chain, with the versions that it lacks of another's [`Self::amendments_after`].
    pub fn amended_after(&self, known: u32, amendments: &[Amendment]) -> Result<Self, RosterError> {
        let Some(shared) = self.latest().version.checked_sub(known) else {
            return Err(RosterError::Lacks(known));
        };
        let mut both = self.amendments_after(known).zip(amendments);
        if let Some(same) = both.position(|(own, other)| own != *other) {
            return Err(RosterError::Forked(known + same as u32 + 1));
        }
        let mut chain = self.clone();
        for Amendment { changes, notes, signature } in amendments.iter().skip(shared as usize) {
            chain.push(changes.applied_to(chain.latest()), notes.clone(), *signature)?;
        }
        Ok(chain)
    }

    /// The format of the latest version.
    pub fn format(&self) -> Format {
        self.last().format
    }

    /// That of an ordinary change, which no running node may be unable to read. The first is read-only.
    pub fn next_format(&self) -> Format {
        self.format().max(Format::Second)
    }

    pub fn format_at(&self, version: u32) -> Option<Format> {
        self.versions.get(version as usize).map(|version| version.format)
    }

    /// The first version in `format` or a later one, or else the next version.
    pub fn first_in(&self, format: Format) -> u32 {
        self.versions.partition_point(|version| version.format < format) as u32
    }

    /// Whether there is such a version, and it is in `format` or a later one.
    pub fn has_format(&self, version: u32, format: Format) -> bool {
        self.format_at(version) >= Some(format)
    }

    /// The cluster's identity: the fingerprint of version 0.
    pub fn cluster(&self) -> Hash {
        self.versions[0].fingerprint
    }

    /// The fingerprint of the whole chain.
    pub fn fingerprint(&self) -> Hash {
        self.last().fingerprint
    }

    /// The fingerprint of the chain up to `version`.
    pub fn fingerprint_at(&self, version: u32) -> Option<Hash> {
        self.versions.get(version as usize).map(|version| version.fingerprint)
    }

    /// What a node's signature under `version` is bound to. If the root signs two versions with one
    /// number, nothing that is signed under one of them may be judged by the other.
    pub(crate) fn context(&self, version: u32) -> Hash {
        let bound = self.versions.get(version as usize).filter(|it| it.format > Format::First);
        bound.map_or(self.cluster(), |version| version.fingerprint)
    }

    /// Whether a version after `known` could make correct nodes look like liars, if the root signed
    /// another of its number. Signatures name a version of the first format by its number alone, so
    /// that is one which changes what evidence is judged by: rules, intervals or keys.
    pub fn is_confusable_after(&self, known: u32) -> bool {
        let keys = |roster: &Roster| roster.nodes.iter().map(|it| it.key).collect::<Vec<_>>();
        let intervals = |roster: &Roster| Timing { retention_ms: 0, ..roster.timing };
        let differ = |old: &Roster, new: &Roster| {
            old.program != new.program || intervals(old) != intervals(new) || keys(old) != keys(new)
        };
        let mut steps = self.versions.windows(2).skip(known as usize);
        steps.any(|it| it[1].format == Format::First && differ(&it[0].roster, &it[1].roster))
    }

    /// Whether this chain has all of `other`, and perhaps more.
    pub fn extends(&self, other: &Self) -> bool {
        self.fingerprint_at(other.latest().version) == Some(other.fingerprint())
    }

    /// Whether this chain has all of `other`, and more.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.versions.len() > other.versions.len() && self.extends(other)
    }

    /// The chain as it was at `version`.
    pub fn up_to(&self, version: u32) -> Option<Self> {
        let versions = Arc::new(self.versions.get(..=version as usize)?.to_vec());
        Some(Self { versions, ..self.clone() })
    }

    /// The same chain, under which a signature that has passed is not checked again. Its clones share that.
    pub fn remembering_signatures(self) -> Self {
        Self { genuine: Some(Arc::default()), ..self }
    }

    pub(crate) fn all_verify(&self, signed: Vec<(PublicKey, Signature, Vec<u8>)>) -> bool {
        match &self.genuine {
            Some(genuine) => genuine.all_verify(signed),
            None => PublicKey::all_verify(&signed),
        }
    }

    pub(crate) fn verifies(&self, key: PublicKey, message: &[u8], signature: &Signature) -> bool {
        match &self.genuine {
            Some(genuine) => genuine.verifies(key, message, signature),
            None => key.verifies(message, signature),
        }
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

    pub fn versions(&self) -> impl DoubleEndedIterator<Item = &Roster> {
        self.versions.iter().map(|version| &version.roster)
    }

    /// The nodes that are active in some version from `first` on, and no longer in `last`.
    pub fn left_between(&self, first: u32, last: u32) -> Vec<NodeId> {
        let was_active =
            |node| (first..last).flat_map(|it| self.version(it)).any(|it| it.is_active(node));
        let members = self.version(last).into_iter().flat_map(Roster::members);
        let excluded = members.filter(|(_, it)| it.standing != Standing::Active);
        excluded.map(|(node, _)| node).filter(|&node| was_active(node)).collect()
    }

    /// The keys that `node` has been given after `version`, the earliest first.
    pub fn later_keys(&self, node: NodeId, version: u32) -> Vec<PublicKey> {
        let key_in = |roster: &Roster| roster.member(node).map(|member| member.key);
        let then = self.version(version).and_then(key_in);
        if then.is_none() || then == key_in(self.latest()) {
            return Vec::new();
        }
        let mut keys: Vec<_> = self.versions().skip(version as usize).filter_map(key_in).collect();
        keys.dedup();
        keys.split_off(1)
    }

    /// Whether `version` has given `node` another key than it had in the `earlier` one.
    pub fn is_rotated(&self, node: NodeId, earlier: u32, version: u32) -> bool {
        let key_in = |version| Some(self.version(version)?.member(node)?.key);
        earlier < version && key_in(earlier).zip(key_in(version)).is_some_and(|(a, b)| a != b)
    }

    /// The nodes that are out, but may still have to seal that: notaries of version `sealed`, whose
    /// turn it is, or of one that they could hand over to.
    pub fn outgoing_notaries(&self, sealed: u32) -> Vec<NodeId> {
        let (latest, pending) = (self.latest(), sealed..=self.latest().version);
        let had_seat = |&node: &NodeId| {
            pending.clone().filter_map(|it| self.duties_at(it)).any(|it| it.is_notary(node))
        };
        let nodes = latest.members().map(|(node, _)| node);
        nodes.filter(|&node| !latest.is_active(node)).filter(had_seat).collect()
    }

    fn empty(root: PublicKey) -> Self {
        Self { root, versions: Arc::default(), genuine: None }
    }

    fn last(&self) -> &Version {
        self.versions.last().expect("a chain is never empty")
    }

    fn fingerprint_with(
        &self,
        format: Format,
        next: &Roster,
        changes: Option<&Changes>,
        notes: &Notes,
    ) -> Hash {
        let previous = self.versions.last().map(|version| version.fingerprint);
        let (kind, bytes) = self.content(previous, format, next, changes, notes);
        Hash::of(kind, &bytes)
    }

    fn push(
        &mut self,
        roster: Roster,
        notes: Notes,
        signature: Signature,
    ) -> Result<(), RosterError> {
        let (version, last) = (roster.version, self.versions.last());
        let changes = last.map(|last| Changes::between(&last.roster, &roster));
        let (format, fingerprint) = Format::NEWEST_FIRST
            .into_iter()
            .filter(|&format| notes.format() <= format)
            .filter(|&format| last.map_or(format != Format::Fourth, |last| last.format <= format))
            .map(|format| {
                (format, self.fingerprint_with(format, &roster, changes.as_ref(), &notes))
            })
            .find(|(_, hash)| self.is_signed(hash, &signature))
            .ok_or(RosterError::Unsigned(version))?;
        // The first version's fingerprint covers no other notes.
        if last.is_none() && notes != (Notes { racks: notes.racks.clone(), ..Notes::default() }) {
            return Err(RosterError::Unsigned(version));
        }
        self.admits(&roster, changes.as_ref())
            .map_err(|reason| RosterError::Invalid { version, reason })?;
        // A version that was read whole would share no members with the one before.
        let shared = changes.as_ref().zip(last).map(|(it, last)| it.applied_to(&last.roster));
        let (roster, duties) = (shared.unwrap_or(roster), OnceLock::new());
        let era = if notes.era().is_some() { version } else { last.map_or(0, |last| last.era) };
        let archived = notes.archive.as_ref().map_or(last.map_or(0, |it| it.archived), |_| version);
        let racks = self.racks_after(&notes);
        let version = Version {
            roster,
            changes,
            notes,
            era,
            archived,
            format,
            signature,
            fingerprint,
            racks,
            duties,
        };
        Arc::make_mut(&mut self.versions).push(Arc::new(version));
        Ok(())
    }

    fn admits(&self, next: &Roster, changes: Option<&Changes>) -> Result<(), String> {
        if next.version as usize != self.versions.len() {
            return Err(format!("version {} comes next", self.versions.len()));
        }
        if next.active().next().is_none() || next.nodes.len() > usize::from(u16::MAX) {
            return Err("a cluster has from 1 to 65,535 nodes".into());
        }
        let changed = changes.map(|changes| &changes.nodes[..]);
        if let Some((last, changed)) = self.versions.last().zip(changed) {
            let renamed = changed.iter().filter_map(|(node, new)| {
                last.roster.member(*node).filter(|old| old.name != new.name)
            });
            if let Some(old) = renamed.chain(last.roster.nodes.get(next.nodes.len())).next() {
                return Err(format!("`{}` lost its place; retire a node instead", old.name));
            }
        }
        let nodes = next.nodes.iter().map(|node| (&node.name, node.key));
        let operators = next.operators.iter().map(|operator| (&operator.name, operator.key));
        // The version before was checked, so only what is like a changed member can be wrong.
        let suspects = changed.filter(|changed| changed.len() <= FEW_CHANGES).map(|changed| {
            let changed = changed.iter().map(|(_, node)| (&node.name, node.key));
            changed.chain(operators.clone()).collect::<Vec<_>>()
        });
        let is_suspect = |(name, key): &(&String, PublicKey)| {
            suspects.as_ref().is_none_or(|all| all.iter().any(|it| it.1 == *key || it.0 == *name))
        };
        let (mut names, mut keys) = (HashSet::new(), HashSet::new());
        for (name, key) in nodes.filter(is_suspect).chain(operators) {
            if !names.insert(name) || !keys.insert(key) {
                return Err(format!("the name or key of `{name}` is used twice"));
            }
            if key.is_weak() {
                return Err(format!("anyone can sign for the key of `{name}`; make a real one"));
            }
        }
        Ok(())
    }
}
